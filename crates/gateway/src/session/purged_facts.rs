//! Finds what sinks have written into tables from the rows that a purge removes.
//!
//! A sink cannot tell a purged row from one that has expired, since both just leave its view. So the purge's statement
//! asks which of the view's rows would be gone without its rows, and purges their keys at the same tick. The sink then
//! writes whatever the view still has for them. Rows that have left the view are [traced](super::traced_facts) instead.
//!
//! Invariant: both sides of that question are of one time, so no row that merely expires is taken for a purged one. The sinks
//! write nothing from after that time until the commit. A purge that may not find all such rows is refused, unless the sink allows it. See `journal/sinks-into-tables.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{Catalog, CatalogChange, Edit, Item, Purge, PurgeMethod, TableSink};
use deltaflow_ir::{JoinType, Operator, Relation};
use deltaflow_model::{Code, Error, Result, Table, Value, ValueRef};
use deltaflow_scalar::{Comparison, Expr, postgres};

use super::purge::purge_among;
use super::shadow_lease::ShadowViews;
use super::traced_facts::FactLineage;
use super::transaction::Transaction;
use super::{SqlNotice, SqlSession};
use crate::offload::offload_if;

/// The most keys that one purge takes out of the tables of sinks. They are part of a tick's change, and so are held whole.
const MAX_KEYS: usize = 100_000;
/// How long a purge that rebuilds the workers waits for those keys. Its rows may be what holds the view up.
const REMEDY_TIMEOUT: Duration = Duration::from_secs(30);

/// What to purge, by the name of its table.
#[derive(Clone, Default)]
pub(super) struct PurgedFacts(BTreeMap<String, PurgedRows>);

/// The rows of one table that meet any of some conditions, or have one of some keys.
#[derive(Clone, Default, PartialEq)]
struct PurgedRows {
    conditions: BTreeSet<Expr>,
    keys: BTreeSet<Vec<Value>>,
}

impl PurgedRows {
    fn of(purge: &Purge) -> Self {
        let conditions =
            if let Expr::Or(terms) = &purge.condition { terms.clone() } else { vec![purge.condition.clone()] };
        Self { conditions: conditions.into_iter().collect(), keys: BTreeSet::new() }
    }

    fn condition(&self) -> Expr {
        if self.conditions.is_empty() { Expr::boolean(false) } else { Expr::or(self.conditions.iter().cloned()) }
    }

    /// Divides the `rows` of a `table` into those that are purged and the others. The table may lack its latest columns.
    fn divide(&self, rows: &Relation, table: &Table) -> [Relation; 2] {
        let within = |column, ty| if column < rows.width() { Expr::Column(column, ty) } else { Expr::null(ty) };
        let matches = self.condition().substitute(within).or_null().test_true();
        let [purged, kept] = [matches.clone(), !matches].map(|test| rows.clone().filter(test));
        if self.keys.is_empty() {
            return [purged, kept];
        }
        let types = Vec::from_iter(table.key.iter().map(|&column| table.fields[column].ty));
        let same =
            |(at, &column)| rows.column(column).compare(Comparison::Eq, Expr::Column(rows.width() + at, types[at]));
        let on = Expr::and(table.key.iter().enumerate().map(same));
        let keys = Relation::from(Operator::Constant { types, rows: self.keys.iter().cloned().collect() });
        let [listed, kept] =
            [JoinType::Semi, JoinType::Anti].map(|kind| kept.clone().join(keys.clone(), kind, on.clone()));
        [Operator::Union { inputs: vec![purged, listed] }.into(), kept]
    }
}

impl PurgedFacts {
    /// Makes in `draft` the purges that go with the statement's own `purge`, and returns their edits.
    pub(super) fn edit(&self, purge: Option<&Arc<Purge>>, draft: &mut Catalog) -> Result<Vec<Edit>> {
        let Some(purge) = purge else { return Ok(Vec::new()) };
        let own = PurgedRows::of(purge);
        let mut edits = Vec::new();
        let facts = self.0.iter().filter(|(name, _)| **name != purge.table.name);
        for (name, rows) in facts.chain([(&purge.table.name, &own)]) {
            let filled = draft.table_sinks().find(|(_, sink)| sink.table == *name).map(|(_, it)| it.table_in(draft));
            let tables = filled.filter(|table| table.id != purge.table.id).into_iter().chain(draft.spools_of(name));
            for table in Vec::from_iter(tables.map(|table| table.id)) {
                let keys = rows.keys.iter().cloned().collect();
                for edit in draft.purge_edits_with(table, rows.condition(), keys, PurgeMethod::Retract) {
                    draft.edit(&edit)?;
                    edits.push(edit);
                }
            }
        }
        Ok(edits)
    }

    /// The query for the keys under which the view of `sink` has a row that it is about to lose, other than the rows
    /// that have been `found` already.
    fn lost_by(&self, sink: &TableSink, found: &PurgedRows, catalog: &Catalog) -> Result<Relation> {
        let view = catalog.require_materialized_view(&sink.view)?;
        let columns = sink.columns(catalog)?;
        let present = Relation::from(Operator::View { id: view.id, types: view.relation.types().to_vec() });
        let purged = catalog.without_views(&present).rewrite(|part, operator| match &operator {
            Operator::Table(table) if let Some(rows) = self.0.get(&table.name) => {
                let [_, kept] = rows.divide(part, table);
                kept
            }
            _ => operator.into(),
        });
        let lost = Relation::from(Operator::Except { left: present, right: purged, all: true });
        let table = sink.table_in(catalog);
        let [_, others] = found.divide(&lost.project(columns.into_iter().map(Expr::or_null).collect()), table);
        Ok(others.select(table.key.iter().copied()))
    }
}

impl Transaction {
    /// Whether the transaction purges a table from which sinks fill others, and they are free to write.
    pub(super) fn has_unheld_sinks(&self) -> bool {
        let catalog = &self.head().catalog;
        purge_among(self.edits()).is_some_and(|purge| {
            catalog.table_sinks_reading(&purge.table.name).next().is_some()
                && !self.shadow_views.as_ref().is_some_and(|lease| lease.holds_sinks(purge.table.id, catalog))
        })
    }
}

impl SqlSession {
    /// If the transaction purges a table from which sinks fill others, has them wait, and notes what goes with the purge.
    pub(super) async fn find_purged_facts(&mut self) -> Result<()> {
        let purge = purge_among(self.transaction.edits()).filter(|_| self.transaction.has_unheld_sinks());
        let Some(table) = purge.map(|purge| purge.table.id) else { return Ok(()) };
        let version = self.transaction.head().catalog.version();
        let writer = &self.gateway.writer;
        let lease = self.transaction.shadow_views.get_or_insert_with(|| ShadowViews::hold(writer).into());
        writer.change_catalog(CatalogChange { version, edits: vec![lease.hold_sinks(table)] }).await?;
        self.refresh().await?;
        if let Some(purge) = purge_among(self.transaction.edits()).cloned() {
            self.transaction.purged_facts = self.facts_of(&purge).await?;
        }
        Ok(())
    }

    /// Finds what goes with `purge`, in the tables that sinks fill from its table and in those that are filled from them.
    async fn facts_of(&mut self, purge: &Purge) -> Result<PurgedFacts> {
        let catalog = self.transaction.head().catalog.clone();
        let mut facts = PurgedFacts([(purge.table.name.clone(), PurgedRows::of(purge))].into());
        let mut unvisited = vec![purge.table.name.clone()];
        while let Some(table) = unvisited.pop() {
            for (connector, sink) in catalog.table_sinks_reading(&table) {
                let mut found = self.facts_from(&table, (&connector.name, sink), &facts, purge).await?;
                if let Some(known) = facts.0.get(&sink.table) {
                    found.conditions.extend(known.conditions.iter().cloned());
                    found.keys.extend(known.keys.iter().cloned());
                }
                if found != *facts.0.get(&sink.table).unwrap_or(&PurgedRows::default()) {
                    facts.0.insert(sink.table.clone(), found);
                    unvisited.push(sink.table.clone());
                }
                if facts.0.values().map(|rows| rows.keys.len()).sum::<usize>() > MAX_KEYS {
                    let message = format!("the purge would take over {MAX_KEYS} rows out of table \"{}\"", sink.table);
                    return Err(Error::new(Code::TooLarge, message).with_hint(
                        "Purge fewer rows at a time. Or drop the sink, purge both tables, and create it again.",
                    ));
                }
            }
        }
        Ok(facts)
    }

    /// Finds the rows that `sink` has made of those that the table with this `name` is known to lose.
    async fn facts_from(
        &mut self,
        name: &str,
        (sink_name, sink): (&str, &TableSink),
        facts: &PurgedFacts,
        purge: &Purge,
    ) -> Result<PurgedRows> {
        let catalog = self.transaction.head().catalog.clone();
        let source = catalog.get(name).and_then(Item::as_table).expect("a view reads it");
        let purged = &facts.0[name];
        let [purged_rows, _] = purged.divide(&Relation::of_table(source), source);
        let mut found = PurgedRows::default();
        let mut queries = Vec::new();
        let mut is_restated = true;
        for lineage in FactLineage::all(sink, name, &catalog)? {
            let restated = Vec::from_iter(purged.conditions.iter().filter_map(|it| lineage.restate(it)));
            if restated.len() < purged.conditions.len() || !purged.keys.is_empty() {
                is_restated = false;
                let tables = catalog.spools_of(&sink.table).chain([sink.table_in(&catalog)]);
                queries.extend(tables.filter_map(|table| lineage.keys_from(purged_rows.clone(), table)));
            }
            found.conditions.extend(restated);
        }
        let is_running = catalog.is_running(catalog.require_materialized_view(&sink.view)?.id);
        queries.extend(is_running.then(|| facts.lost_by(sink, &found, &catalog)).transpose()?);
        let mut is_searched = is_running;
        if !is_restated && sink.ignores_deletes {
            self.accept_partial_purge(
                sink_name,
                sink,
                &format!("rows that had left view \"{}\" before the purge", sink.view),
            )?;
        }
        if !queries.is_empty() {
            let keys =
                self.keys_of(Relation::from(Operator::Union { inputs: queries }).distinct(), sink, purge).await?;
            is_searched &= keys.is_some();
            found.keys.extend(keys.into_iter().flatten());
        }
        if !is_restated && !is_searched {
            self.accept_partial_purge(sink_name, sink, "what came of the purged rows, since its view cannot be read")?;
        }
        Ok(found)
    }

    /// Fails because the table of the `sink` with this `name` may keep `what`, or gives a notice if the sink allows that.
    fn accept_partial_purge(&mut self, name: &str, sink: &TableSink, what: &str) -> Result<()> {
        let message = format!("table \"{}\" may keep {what}", sink.table);
        if !sink.allows_partial_purges {
            let hint = format!(
                "Nothing has been purged. Purge by columns that the view passes on to that table. To go ahead as it is, run \
                 ALTER SINK {} SET (partial_purges = 'allow'), and purge the rest from that table yourself.",
                postgres::quoted(name)
            );
            return Err(Error::new(Code::DependentObjects, format!("cannot purge all: {message}")).with_hint(hint));
        } else if self.notices.iter().all(|notice| notice.message != message) {
            let hint = "That table lacks a column that the condition reads. Purge its rows by the columns that it has.";
            self.notices.push(SqlNotice { message, hint });
        }
        Ok(())
    }

    /// The keys that `query` gives for the table of `sink`, or one more than is allowed. A purge that must do without the
    /// workers gets `None`.
    async fn keys_of(&mut self, query: Relation, sink: &TableSink, purge: &Purge) -> Result<Option<Vec<Vec<Value>>>> {
        let head = self.transaction.head().clone();
        let replicas = &self.gateway.replicas;
        let ask = self.interruptible(replicas.while_live(replicas.query(query, head.time, None)));
        let content = match purge.method() {
            PurgeMethod::Rebuild if !replicas.is_ready() => None,
            PurgeMethod::Rebuild => tokio::time::timeout(REMEDY_TIMEOUT, ask).await.ok().and_then(Result::ok),
            _ => Some(ask.await?),
        };
        let Some(content) = content else { return Ok(None) };
        let table = sink.table_in(&head.catalog);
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
        Ok(Some(offload_if(true, gather).await))
    }
}
