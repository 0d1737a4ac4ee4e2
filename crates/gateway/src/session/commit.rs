//! Commits a transaction as if all of it had run at its stamp, although it locked nothing while it ran.
//!
//! The log accepts the rows only if the tables in the read set are unchanged. If they have changed, we take a lease on
//! those tables, which keeps other writers out for a moment, and run the statements again. That is the same transaction
//! as long as each statement gives the result that the client has already seen. Otherwise the commit is refused.
//!
//! Invariant: a commit is tried again only when the log has said that it was not applied.
//! See `journal/changing-rows-that-were-read.md`.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{CatalogChange, Edit, Item};
use deltaflow_log::TableLease;
use deltaflow_model::{Code, Error, Result};
use deltaflow_sql::Statement;
use futures::FutureExt;

use super::changes::find_again;
use super::shadow_view::{ShadowViews, shadow_views_for};
use super::state::{SqlSession, StatementOutcome};
use super::transaction::Step;
use crate::access::RateUnit;

/// The length of the table lease for each attempt to run a transaction again. A lease ends with its commit, so the
/// length matters only to slow statements, and if this node fails. The longest is shorter than the time for which a
/// segment may wait to be admitted.
const TABLE_LEASE_MS: [u64; 4] = [500, 1_000, 2_000, 3_000];

impl SqlSession {
    /// Commits the transaction, and leaves it empty whether or not that succeeds. If the statements had to run again,
    /// returns the new outcome of the last one that read rows.
    pub(super) async fn commit(&mut self) -> Result<Option<StatementOutcome>> {
        let definitions = self.transaction.definitions();
        let texts = definitions.iter().map(|call| &**call.parsed.excerpt());
        let audited = (!definitions.is_empty()).then(|| self.gateway.audit.definitions(&self.activity, texts));
        let outcome = self.persist().await;
        if let Some(audited) = audited {
            audited.settle(&outcome);
        }
        self.transaction.discard();
        outcome
    }

    async fn persist(&mut self) -> Result<Option<StatementOutcome>> {
        if !self.transaction.changes.is_empty()
            && self.gateway.limits(&self.caller).is_some_and(|it| it.rows_per_second.is_some())
        {
            let rows = self.transaction.changes.writes().iter().map(|(_, _, rows)| rows.len()).sum();
            self.interruptible(self.gateway.pace(&self.caller, RateUnit::Rows, rows).map(Ok)).await?;
        }
        self.backfill_shadow_views().await?;
        // Try without a lease first, which succeeds unless another writer has changed a table in the read set.
        if self.transaction.commit(None).await? {
            return Ok(None);
        }
        // Otherwise keep other writers out of those tables, for longer at each attempt, and run the statements again.
        for length in TABLE_LEASE_MS.map(Duration::from_millis) {
            let table_lease = self.lease_tables(length).await?;
            let last = self.run_again().await?;
            if self.transaction.commit(Some(table_lease)).await? {
                return Ok(last);
            }
        }
        let detail =
            "Others keep writing to the tables that it read, and it takes too long for them to be made to wait.";
        Err(conflict().with_detail(detail))
    }

    /// If the transaction replaces a materialized view, creates the shadow views and waits until they have caught up.
    async fn backfill_shadow_views(&mut self) -> Result<()> {
        while self.transaction.edits().iter().any(|edit| matches!(edit, Edit::Replace(view) if view.materialized)) {
            self.transaction.refresh().await?;
            let draft = self.transaction.catalog().clone();
            let edits = self.transaction.edits();
            let Some(views) = shadow_views_for(edits, &draft) else { break };
            let version = draft.version();
            let ids = views.iter().map(|view| view.id).collect();
            let sliceable = draft.unplanned_views().map(|view| view.id).collect();
            let plans = self.transaction.choose_plans(draft, sliceable).await?;
            let edits = views.into_iter().map(|view| Edit::Create(Item::View(Arc::new(view)))).chain(plans).collect();
            if self.gateway.writer.change_catalog(CatalogChange { version, edits }).await?.is_some() {
                let shadow_views = ShadowViews { gateway: self.gateway.clone(), views: ids };
                self.interruptible(shadow_views.catch_up(&self.activity)).await?;
                self.transaction.shadow_views = Some(shadow_views);
                break;
            }
        }
        Ok(())
    }

    /// Takes a lease of `length` on the tables in the read set.
    async fn lease_tables(&self, length: Duration) -> Result<TableLease> {
        let reading = self.transaction.read_set.reading(&self.transaction.head().catalog);
        let tables = reading.map(|reading| reading.tables).unwrap_or_default();
        // Without this check, anyone who may read a view could hold up the input of all the tables behind it.
        let rights = self.gateway.rights(&self.caller)?;
        let catalog = &self.transaction.head().catalog;
        if !tables.iter().filter_map(|&id| catalog.table(id)).all(|table| rights.may_hold(&table.name)) {
            return Err(
                conflict().with_detail("Others have written to a table that this role may not make them wait for.")
            );
        }
        self.interruptible(self.gateway.writer.lease_tables(tables, length)).await
    }

    /// Runs the transaction's steps again at the head of the log, and returns the outcome of the last step that reads
    /// rows. Fails if a result that the client has already seen would differ.
    pub(super) async fn run_again(&mut self) -> Result<Option<StatementOutcome>> {
        let steps = std::mem::take(&mut self.transaction.steps);
        let mut last = None;
        let shadow_views = self.transaction.shadow_views.take();
        let statistics = self.transaction.statistics.take();
        self.transaction.discard();
        self.transaction.shadow_views = shadow_views;
        self.transaction.statistics = statistics;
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
                    // Savepoints count steps, so this statement must stay exactly one step, even if it would not be
                    // recorded now.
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
