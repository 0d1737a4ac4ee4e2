//! `VERIFY`: compares a view, as its readers get it, with its text bound again and computed from the log.

use std::collections::BTreeMap;
use std::fmt::Write;

use deltaflow_catalog::{Catalog, View};
use deltaflow_cluster::{ChangeSet, Content, RowStore, recompute, unreadable};
use deltaflow_ir::Relation;
use deltaflow_log::Position;
use deltaflow_model::containment::contain;
use deltaflow_model::{Chunk, Code, CommitTime, Error, Field, Result, Value, ValueRef, ViewId, diffs};
use deltaflow_scalar::text;
use deltaflow_sql::{Statement, bind_stored_text};

use crate::Gateway;
use crate::offload::offload;
use crate::operations::SessionActivity;
use crate::read::Answer;

const MAX_EXAMPLES: usize = 20;

impl Gateway {
    /// Verifies one view, and returns one row with the time, the expected number of rows, the number of differences and
    /// some examples.
    pub(crate) async fn verify(&self, head: Position, id: ViewId, session: &SessionActivity) -> Result<Answer> {
        let view = head.catalog.view(id).expect("it was just bound").clone();
        session.report_progress("waiting for another VERIFY at this gateway".into());
        let _alone = self.verifying.lock().await;
        let catalog = head.catalog.clone();
        let queries = offload(move || bind_texts(&catalog, id)).await?;
        session.report_progress("reading the view".into());
        let tables = Vec::from_iter(head.catalog.stored_tables_under(&view.relation).iter().map(|table| table.id));
        let statistics = self.replicas.statistics(tables.clone(), CommitTime::default()).await;
        let held_rows: u64 = tables.iter().filter_map(|table| statistics.get(table)).map(|table| table.rows).sum();
        let replay = self.writer.replay(tables.clone()).await?;
        let at_least = self.writer.head().await?.time;
        let held =
            self.replicas.while_live(async { self.replicas.view(id, head.time).await?.read(at_least).await }).await?;
        let time = held.time;
        // A view may outlast a purge, whose rows the replay would leave in.
        let later = self.writer.head().await?.catalog;
        if later.purges_since(&head.catalog).any(|purge| tables.contains(&purge.table.id)) {
            let message = "one of the view's tables was purged while it was being verified";
            return Err(Error::new(Code::Unavailable, message).with_hint("Send it again."));
        }
        let report = |loaded_rows: u64| {
            session.report_progress(format!(
                "recomputing: loaded {loaded_rows} of about {} rows",
                held_rows.max(loaded_rows)
            ));
        };
        let store = self.replicas.row_store().clone();
        let expected = recompute(replay, head.catalog, queries, held.time, &store, report).await?;

        let compare = move || {
            let count: i64 = expected.rows.stream().map(|rows| diffs::sum(rows.diffs())).sum();
            let surplus = differences(held, expected, view.fields.len(), &store);
            let of_rows = surplus.rows.stream().map(|rows| diffs::volume(rows.diffs()));
            let differences: i64 = of_rows.chain(surplus.errors.iter().map(|(diff, _)| diff.abs())).sum();
            [time.0.cast_signed().into(), count.into(), differences.into(), Value::from(&*examples(&view, &surplus))]
        };
        let row = offload(|| contain(compare)).await.map_err(unreadable)?;
        let fields = Statement::verdict_fields();
        let layouts = Vec::from_iter(fields.iter().map(|field| field.ty.layout()));
        Ok(Answer { time, rows: Chunk::from_rows(&layouts, [(row, 1)]).into(), fields })
    }
}

/// Binds the text of a view, and that of each materialized view that it reads.
fn bind_texts(catalog: &Catalog, id: ViewId) -> Result<BTreeMap<ViewId, Relation>> {
    let view = |id| catalog.view(id).expect("whatever a view reads exists");
    let ids = catalog.views_under(&view(id).relation).into_keys().chain([id]);
    ids.map(|id| Ok((id, bind_stored_text(catalog, view(id))?))).collect()
}

/// What the view has beyond what is `expected`. If both fail they agree, since two plans may meet a failing row at
/// different steps, and a view that fails shows no rows.
fn differences(held: Content, expected: Content, width: usize, store: &RowStore) -> ChangeSet {
    if held.errors.is_empty() || expected.errors.is_empty() {
        return held.less(expected, width, store);
    }
    ChangeSet { rows: held.rows.chunk().filter(|_| false).into(), errors: Vec::new() }
}

/// Returns a line for each of the first few rows of which the view has too many copies, or too few.
fn examples(view: &View, ChangeSet { rows, errors }: &ChangeSet) -> String {
    let rows = rows.stream().next().unwrap_or_else(|| rows.chunk().clone()).sort(&[]);
    let mut lines = String::new();
    let print = |(value, field): (ValueRef<'_>, &Field)| {
        let mut printed = Vec::new();
        if value == ValueRef::Null {
            printed.extend(b"null")
        } else {
            text::print(value, field.ty, &mut printed)
        }
        String::from_utf8_lossy(&printed).into_owned()
    };
    let row =
        |at| (rows.diffs()[at], format!("({})", Vec::from_iter(rows.row(at).zip(&view.fields).map(print)).join(", ")));
    let errors = errors.iter().map(|(diff, error)| (*diff, format!("error: {error}")));
    for (diff, what) in errors.chain((0..rows.len()).map(row)).take(MAX_EXAMPLES) {
        let fault = if diff > 0 { "too many" } else { "too few" };
        writeln!(lines, "{} {fault}: {what}", diff.abs()).expect("a string takes any text");
    }
    lines
}

#[cfg(test)]
mod tests {
    use deltaflow_catalog::{Edit, Item};
    use deltaflow_model::Layout;

    use super::*;

    #[test]
    fn a_difference_is_shown_whichever_side_it_is_on() {
        let sql = deltaflow_sql::parse("CREATE VIEW v AS SELECT 1 AS n").unwrap();
        let Ok(Statement::Define { edits, .. }) = sql[0].bind(&Catalog::default(), &[], CommitTime(0)) else {
            panic!()
        };
        let Edit::Create(Item::View(view)) = &edits[0] else { panic!() };
        let content = |rows: [(i64, i64); 2], errors| {
            let rows = Chunk::from_rows(&[Layout::Word], rows.map(|(n, copies)| ([Value::from(n)], copies)));
            Content { time: CommitTime(0), rows: rows.into(), errors }
        };
        let held = content([(1, 1), (2, 3)], Vec::new());
        let expected = content([(2, 1), (3, 1)], vec![(1, Error::new(Code::DivisionByZero, "division by zero"))]);
        assert_eq!(
            examples(view, &differences(held, expected, 1, &RowStore::unbounded())),
            "1 too few: error: division by zero\n1 too many: (1)\n2 too many: (2)\n1 too few: (3)\n"
        );
    }
}
