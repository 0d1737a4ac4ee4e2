//! Commits a transaction as if all of it had run at its stamp, though it locked nothing while it did run.
//!
//! The log takes its rows only if the tables that they rest on are as they were read. If they are not, we take a turn
//! at those tables, which keeps other writers out for a moment, and run the statements again. That is the same
//! transaction so long as each tells the client what it did before: if one would not, the commit is refused.
//!
//! Invariant: a commit is tried again only when the log has said that it was not applied.
//! See `journal/changing-rows-that-were-read.md`.

use std::time::Duration;

use deltaflow_log::TableLease;
use deltaflow_model::{Code, Error, Result};
use deltaflow_sql::Statement;

use super::changes::find_again;
use super::transaction::Step;
use super::{SqlSession, StatementOutcome};

/// A turn ends with its commit, so these matter only to slow statements, and if this node fails. The longest is short of
/// the time for which a segment may wait to be admitted.
const TURNS_MS: [u64; 4] = [500, 1_000, 2_000, 3_000];

impl SqlSession {
    /// Leaves the transaction empty, whatever comes of it. If it was run again, gives what came of its last read.
    pub(super) async fn commit(&mut self) -> Result<Option<StatementOutcome>> {
        let outcome = self.persist().await;
        self.transaction.discard();
        outcome
    }

    async fn persist(&mut self) -> Result<Option<StatementOutcome>> {
        self.rehearse().await?;
        if self.transaction.commit(None).await? {
            return Ok(None);
        }
        for length in TURNS_MS.map(Duration::from_millis) {
            let turn = self.lease_tables(length).await?;
            let last = self.run_again().await?;
            if self.transaction.commit(Some(turn)).await? {
                return Ok(last);
            }
        }
        let detail =
            "Others keep writing to the tables that it read, and it takes too long for them to be made to wait.";
        Err(conflict().with_detail(detail))
    }

    async fn lease_tables(&self, length: Duration) -> Result<TableLease> {
        let reading = self.transaction.basis.reading(&self.transaction.head().catalog);
        let tables = reading.map(|reading| reading.tables).unwrap_or_default();
        // Or whoever may read a view could hold up the input of all the tables behind it.
        let (rights, catalog) = (self.gateway.rights(&self.caller)?, &self.transaction.head().catalog);
        if !tables.iter().filter_map(|&id| catalog.table(id)).all(|table| rights.may_hold(&table.name)) {
            return Err(
                conflict().with_detail("Others have written to a table that this role may not make them wait for.")
            );
        }
        self.interruptible(self.gateway.writer.lease_tables(tables, length)).await
    }

    pub(super) async fn run_again(&mut self) -> Result<Option<StatementOutcome>> {
        let (steps, mut last) = (std::mem::take(&mut self.transaction.steps), None);
        let shadow_views = self.transaction.shadow_views.take();
        self.transaction.discard();
        self.transaction.shadow_views = shadow_views;
        self.transaction.refresh().await?;
        for step in steps {
            match step {
                Step::Define(call) => {
                    let Statement::Define { edits, .. } = self.transaction.bind(&call).await? else {
                        unreachable!("a definition means a definition in any catalog");
                    };
                    self.transaction.define(call, edits)?;
                }
                Step::Insert(table, rows) => {
                    self.transaction.insert(find_again(&table, self.transaction.catalog())?, rows)?;
                }
                Step::Read { call, now, told } => {
                    let statement = self.transaction.bind_at(&call, now).await?;
                    let count = self.transaction.steps.len();
                    let outcome = self.touch_rows(&call, statement, now, told.is_some()).await?;
                    // Savepoints count steps, so this stays one even if it would no longer be taken for one.
                    self.transaction.steps.truncate(count);
                    self.transaction.steps.push(Step::Read { call, now, told });
                    if told.is_some_and(|told| told != outcome.digest()) {
                        let detail = "Others have changed what it read, and one of its statements would now give another answer.";
                        return Err(conflict().with_detail(detail));
                    }
                    last = Some(outcome);
                }
            }
        }
        Ok(last)
    }
}

pub(super) fn conflict() -> Error {
    Error::new(Code::Conflict, "could not serialize access due to concurrent update")
        .with_hint("Run the transaction again.")
}
