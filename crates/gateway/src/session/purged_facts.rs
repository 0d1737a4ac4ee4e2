//! Finds what sinks have written into tables from the rows that a purge removes.
//!
//! A sink cannot tell a purged row from one that has expired, since both just leave its view. So the purge's statement
//! asks which of the view's rows would be gone without its rows, and purges their keys at the same tick. The sink then
//! writes whatever the view still has for them.
//!
//! Invariant: both sides of that question are of one time, so no row that merely expires is taken for a purged one. See
//! `journal/sinks-into-tables.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use deltaflow_catalog::{Catalog, Edit, Purge, PurgeMethod, TableSink};
use deltaflow_ir::{JoinType, Operator, Relation};
use deltaflow_model::{Code, Error, Result, Table, Value, ValueRef};
use deltaflow_scalar::{Comparison, Expr};

use super::{SqlNotice, SqlSession};
use crate::offload::offload_if;

/// The most keys that one purge takes out of the tables of sinks. They are part of a tick's change, and so are held whole.
const MAX_KEYS: usize = 100_000;
/// How long a purge that rebuilds the workers waits for those keys. Its rows may be what holds the view up.
const REMEDY_TIMEOUT: Duration = Duration::from_secs(30);

/// The keys to purge, by the name of their table.
#[derive(Clone, Default)]
pub(super) struct PurgedFacts(BTreeMap<String, BTreeSet<Vec<Value>>>);

impl PurgedFacts {
    /// Makes the purges in `draft`, and returns their edits.
    pub(super) fn edit(&self, draft: &mut Catalog) -> Result<Vec<Edit>> {
        let mut edits = Vec::new();
        for (name, keys) in &self.0 {
            let Some((_, sink)) = draft.table_sinks().find(|(_, sink)| sink.table == *name) else { continue };
            let keys = keys.iter().cloned().collect();
            for edit in
                draft.purge_edits_with(sink.table_in(draft).id, Expr::boolean(false), keys, PurgeMethod::Retract)
            {
                draft.edit(&edit)?;
                edits.push(edit);
            }
        }
        Ok(edits)
    }

    /// The `rows` of a `table`, without those that `purge` and these keys remove.
    fn remaining(&self, rows: Relation, table: &Table, purge: &Purge) -> Relation {
        if table.id == purge.table.id {
            return rows
                .filter(!Expr::Coalesce(vec![purge.condition_within(table.fields.len()), Expr::boolean(false)]));
        }
        let Some(keys) = self.0.get(&table.name) else { return rows };
        let types = Vec::from_iter(table.key.iter().map(|&column| table.fields[column].ty));
        let same =
            |(at, &column)| rows.column(column).compare(Comparison::Eq, Expr::Column(rows.width() + at, types[at]));
        let on = Expr::and(table.key.iter().enumerate().map(same));
        rows.join(Operator::Constant { types, rows: keys.iter().cloned().collect() }.into(), JoinType::Anti, on)
    }

    /// The query for the keys under which the view of `sink` has a row that it is about to lose.
    fn lost_by(&self, sink: &TableSink, purge: &Purge, catalog: &Catalog) -> Result<Relation> {
        let view = catalog.require_materialized_view(&sink.view)?;
        let columns = sink.columns(catalog)?;
        let present = Relation::from(Operator::View { id: view.id, types: view.relation.types().to_vec() });
        let purged = catalog.without_views(&present).rewrite(|_, operator| match &operator {
            Operator::Table(table) => self.remaining(operator.clone().into(), table, purge),
            _ => operator.into(),
        });
        let key = sink.table_in(catalog).key.iter().map(|&column| columns[column].clone()).collect();
        Ok(Relation::from(Operator::Except { left: present, right: purged, all: true }).project(key).distinct())
    }
}

impl SqlSession {
    /// Finds what goes with `purge`, in the tables that sinks fill from its table and in those that are filled from them.
    pub(super) async fn facts_of(&mut self, purge: &Purge) -> Result<PurgedFacts> {
        let catalog = self.transaction.head().catalog.clone();
        let mut facts = PurgedFacts::default();
        let mut unvisited = vec![purge.table.name.clone()];
        while let Some(table) = unvisited.pop() {
            for (_, sink) in catalog.table_sinks_reading(&table) {
                let lost = self.keys_of(facts.lost_by(sink, purge, &catalog)?, sink, purge).await?;
                if lost.is_empty() {
                    continue;
                }
                let keys = facts.0.entry(sink.table.clone()).or_default();
                let known = keys.len();
                keys.extend(lost);
                unvisited.extend((keys.len() > known).then(|| sink.table.clone()));
                if facts.0.values().map(BTreeSet::len).sum::<usize>() > MAX_KEYS {
                    let message = format!("the purge would take over {MAX_KEYS} rows out of table \"{}\"", sink.table);
                    return Err(Error::new(Code::TooLarge, message).with_hint(
                        "Purge fewer rows at a time. Or drop the sink, purge both tables, and create it again.",
                    ));
                }
            }
        }
        Ok(facts)
    }

    /// The keys that `query` gives for the table of `sink`, or one more than is allowed. A purge that must do without the
    /// workers or the view gets none, and a notice.
    async fn keys_of(&mut self, query: Relation, sink: &TableSink, purge: &Purge) -> Result<Vec<Vec<Value>>> {
        let head = self.transaction.head().clone();
        let replicas = &self.gateway.replicas;
        let is_running = head.catalog.is_running(head.catalog.require_materialized_view(&sink.view)?.id);
        let is_remedy = purge.method() == PurgeMethod::Rebuild;
        let ask = self.interruptible(replicas.while_live(replicas.query(query, head.time, None)));
        let content = match is_running && (replicas.is_ready() || !is_remedy) {
            true if is_remedy => tokio::time::timeout(REMEDY_TIMEOUT, ask).await.ok().and_then(Result::ok),
            true => Some(ask.await?),
            false => None,
        };
        let table = sink.table_in(&head.catalog);
        let hint = "Purge them from that table too.";
        let Some(content) = content else {
            let message =
                format!("table \"{}\" keeps what came of the purged rows, since its view cannot be read", table.name);
            self.notices.push(SqlNotice { message, hint });
            return Ok(Vec::new());
        };
        let message =
            format!("table \"{}\" keeps any rows that had left view \"{}\" before the purge", table.name, sink.view);
        if sink.ignores_deletes && self.notices.iter().all(|notice| notice.message != message) {
            self.notices.push(SqlNotice { message, hint });
        }
        // Times are rounded as the sink rounds them. A row that breaks the view has not been written.
        let precisions =
            table.key.iter().enumerate().filter_map(|(at, column)| Some((at, *table.precisions.get(column)?)));
        let fields = table.key.iter().map(|&column| table.fields[column].clone()).collect();
        let of_keys = Table { precisions: precisions.collect(), ..Table::new(table.id, "", fields) };
        let gather = move || {
            let pieces =
                content.rows.stream().filter(|piece| !piece.is_empty()).map(|piece| of_keys.round_times(piece));
            let keys = pieces.flat_map(|piece| {
                Vec::from_iter((0..piece.len()).map(|row| Vec::from_iter(piece.row(row).map(ValueRef::to_value))))
            });
            keys.take(MAX_KEYS + 1).collect()
        };
        Ok(offload_if(true, gather).await)
    }
}
