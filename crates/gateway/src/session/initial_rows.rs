//! The statements that define a table and fill it: `CREATE TABLE AS`, and an `ALTER TABLE` that adds a constraint.
//!
//! Each is one step of its transaction, which reads as an `INSERT ... SELECT` does and runs again as a whole. So it is
//! atomic, its rows are checked as any others are, and it is limited in size as any transaction is.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{Edit, Item};
use deltaflow_ir::Operator;
use deltaflow_model::{Chunk, Code, CommitTime, Error, Field, Result, Table, Type};
use deltaflow_scalar::{Coercion, Expr, Map, drift};
use deltaflow_sql::{Invocation, SelectSource, Statement};

use super::call::{BoundCall, CatalogLookups, StatementCall};
use super::changes::RowOrigin;
use super::state::{SqlSession, StatementOutcome};
use super::written::WrittenRows;

/// How long a copy waits for a sink of sessions, which needs about a second to take up a view that has been replaced.
const SINK_TIMEOUT: Duration = Duration::from_secs(15);

impl SqlSession {
    /// Makes the `edits` of the definition in `call`, and inserts the rows that its query gives just before them.
    pub(super) async fn define_with_rows(
        &mut self,
        call: &StatementCall,
        tag: &'static str,
        edits: Vec<Edit>,
        invocation: Invocation,
        is_told: bool,
    ) -> Result<(StatementOutcome, Option<Arc<WrittenRows>>)> {
        let (table, is_copy) = match edits.first() {
            Some(Edit::Create(Item::Table(table))) => (table.clone(), false),
            Some(Edit::Recreate(table)) => (table.clone(), true),
            // `IF [NOT] EXISTS` has found nothing to do, which a change to the catalog may make untrue.
            _ => {
                let lookups = CatalogLookups { search_path: Vec::new(), types: Vec::new(), reads_catalog: true };
                self.transaction.note_basis(BTreeSet::new(), &lookups);
                return Ok((StatementOutcome::Done(tag.into()), None));
            }
        };
        let query = call.parsed.initial_rows()?.expect("the statement fills a table");
        let query = StatementCall { parsed: Arc::new(query), ..call.clone() };
        let BoundCall { statement, mentions, lookups, .. } =
            self.transaction.bind_invoked(&query, Invocation { fixes_now: true, ..invocation }).await?;
        let Statement::Select { mut source, fields, locks, .. } = statement else {
            return Err(Error::new(Code::NotSupported, "filling a table from anything but a query is not supported"));
        };
        // The definition is bound again whenever the catalog changes, and must go on meaning this table.
        mentions.iter().chain([&table.name]).for_each(|name| self.transaction.rely_on_definition(name));
        self.transaction.note_basis(mentions.iter().chain([&table.name]).cloned().collect(), &lookups);
        self.note_read(&source, &mentions, &lookups, locks, true);
        if let SelectSource::View(id) = source {
            let relation = Operator::View { id, types: self.view(id).relation.types().to_vec() }.into();
            source = SelectSource::Query { relation, order: Vec::new() };
        }
        // A copy must remember the same deletes.
        if let Some(Item::Table(old)) = self.transaction.catalog().get(&table.name)
            && is_copy
            && old.versioning.is_some()
        {
            source = SelectSource::Query { relation: Operator::Table(old.clone()).into(), order: Vec::new() };
        }
        let width = table.fields.len();
        let names = self.transaction.with_free_rivals(mentions.clone(), &lookups);
        let (time, rows) = self.rows_to_write(&source, &names, width).await?;
        if is_copy {
            self.check_sinks_need_no_more(&table, time.max(self.transaction.read_set.rerun.stamp.unwrap_or(time)))
                .await?;
        }
        let mut rows = rows.project(0..if is_copy { width } else { fields.len() });
        if !is_copy {
            rows = table.fit(with_padding(&rows, &fields, &table)?);
            drift::check_stored(&table, &rows, None)?;
        }
        let count: i64 = rows.diffs().iter().sum();
        if is_copy && !table.key.is_empty() && rows.group(table.key.iter().copied()).0.len() as i64 != count {
            let message = format!("could not add the primary key, since rows of \"{}\" share a key", table.name);
            return Err(Error::new(Code::DuplicateKey, message));
        }
        self.check_constraints(&table, &rows).await?;
        let arrivals = self.transaction.changes.arrivals_at(&table.name);
        self.transaction.define(call.clone(), edits)?;
        if is_copy {
            self.transaction.changes.add_copy(table, &rows, arrivals)?;
            return Ok((StatementOutcome::Done(tag.into()), None));
        }
        self.transaction.changes.add(table, &rows, RowOrigin::Computed)?;
        let written = if is_told { self.written_rows(&mentions, rows).await? } else { None };
        Ok((StatementOutcome::Done(format!("SELECT {count}")), written))
    }

    /// Fails if a sink may need rows of `table` that have expired at `time`.
    async fn check_sinks_need_no_more(&mut self, table: &Table, time: CommitTime) -> Result<()> {
        let Err(refusal) = self.transaction.head().check_archived(table, time) else { return Ok(()) };
        if !self.transaction.head().has_sink_of_sessions(table) {
            return Err(refusal);
        }
        let began = self.transaction.head().time;
        let mut positions = self.gateway.writer.positions();
        let caught_up = positions.wait_for(|it| it.time >= began && it.check_archived(table, time).is_ok());
        let has_caught_up = matches!(tokio::time::timeout(SINK_TIMEOUT, caught_up).await, Ok(Ok(_)));
        if has_caught_up { Ok(()) } else { Err(refusal) }
    }
}

/// The `rows` of a query with these `fields`, as `table` stores them. A `char(n)` that loses its length keeps its spaces.
fn with_padding(rows: &Chunk, fields: &[Field], table: &Table) -> Result<Chunk> {
    let stored = |(column, (given, stored)): (usize, (&Field, &Field))| match stored.ty.element().unwrap_or(stored.ty) {
        Type::Char(None) => Expr::Column(column, given.ty).cast(stored.ty, Coercion::Explicit),
        _ => Ok(Expr::Column(column, given.ty)),
    };
    let project = fields.iter().zip(&table.fields).enumerate().map(stored).collect::<Result<_>>()?;
    let padded = Map { filter: Vec::new(), project }.prepare().apply(rows);
    padded.failures.into_iter().next().map_or(Ok(padded.rows), |(_, error)| Err(error))
}
