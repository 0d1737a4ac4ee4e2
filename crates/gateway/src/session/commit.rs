//! Commits a transaction as if all of it had run at its stamp, although it locked nothing while it ran.
//!
//! The log accepts the rows only if the tables in the read set are unchanged. If they have changed, we take a lease on
//! those tables, which keeps other writers out for a moment, and run the statements again. That is the same transaction
//! as long as each statement gives the result that the client has already seen. Otherwise the commit is refused.
//!
//! Invariant: a commit is tried again only when the log has said that it was not applied.
//! See `journal/changing-rows-that-were-read.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use deltaflow_catalog::{CatalogChange, Edit, Item};
use deltaflow_log::{LONGEST_TICK, Origin, TableLease};
use deltaflow_model::{Code, Error, Result, Table, TableId};
use deltaflow_sql::Invocation;
use futures::FutureExt;

use super::call::StatementCall;
use super::changes::takes_same_rows;
use super::digest::OutcomeDigest;
use super::rerun::Rerun;
use super::shadow_lease::ShadowViews;
use super::shadow_view::ShadowPlan;
use super::state::{SqlSession, StatementOutcome};
use super::trail::Trail;
use super::transaction::{MAX_RACES, Step};
use crate::access::RateUnit;
use crate::operations::ClientProtocol;

/// The length of the table lease for each attempt to run a transaction again. A lease ends with its commit, so the
/// length matters only to slow statements, and if this node fails.
const TABLE_LEASE_MS: [u64; 4] = [500, 1_000, 2_000, 3_000];
/// The longest lease, which is shorter than the time for which a segment may wait to be admitted.
const MAX_TABLE_LEASE: Duration = Duration::from_secs(3);
/// How far ahead each attempt [chooses its stamp](super::rerun), as a multiple of the time that the attempt before it took
/// and a margin in milliseconds. The lease lasts until the stamp, so the first is tight, and the last outlasts a stall.
const STAMP_LEADS: [(f64, u64); 4] = [(1.25, 10), (1.5, 100), (2.0, 500), (3.0, 2_000)];
/// How often statements run again with a later `now()`, because their rows turned late on their way to the log.
pub(crate) const MAX_RETIMINGS: usize = 3;
/// How often a transaction builds its shadow views, if others keep dropping them. Each time may take as long as the first.
const MAX_SHADOW_BUILDS: usize = 3;

impl SqlSession {
    /// Uses up the [identity](crate::single_runs) of the script with these `calls`, unless it only reads.
    pub(crate) async fn claim_run(&self, origin: Origin, calls: &[StatementCall]) -> Result<()> {
        if !calls.iter().all(|call| call.parsed.changes_nothing()) {
            let is_remedy = calls.iter().all(|call| call.parsed.changes_nothing() || call.parsed.is_remedy());
            self.interruptible(self.gateway.claim_run(origin, is_remedy)).await?;
        }
        Ok(())
    }

    /// Commits the transaction, and leaves it empty whether or not that succeeds. If the statements had to run again,
    /// returns the new outcome of the last one, if it has a new one. It `is_early` if its request goes on.
    pub(super) async fn commit(&mut self, is_early: bool) -> Result<Option<StatementOutcome>> {
        let definitions = self.transaction.definitions();
        let texts = definitions.iter().map(|call| &**call.parsed.excerpt());
        let audited = (!definitions.is_empty()).then(|| self.gateway.audit.definitions(&self.activity, texts));
        let before = self.transaction.head().catalog.clone();
        let outcome = self.persist().await;
        if let Some(audited) = audited {
            audited.settle(&outcome).await;
        }
        let revokes = |edit: &Edit| matches!(edit, Edit::Access(edit) if before.access().is_narrowed_by(edit));
        if outcome.is_ok() && self.transaction.edits().iter().any(revokes) {
            self.gateway.spread_rights(self.gateway.writer.latest().time).boxed().await;
        }
        if outcome.is_ok() {
            let effect = std::mem::take(&mut self.transaction.effect);
            self.gateway.counters.rows.accepted.fetch_add(effect.rows() as u64, Relaxed);
            if self.activity.protocol == ClientProtocol::Http {
                self.committed.add(effect);
            }
        }
        match is_early && outcome.is_ok() {
            true => self.transaction.carry_on(),
            false => self.transaction.discard(),
        }
        outcome
    }

    async fn persist(&mut self) -> Result<Option<StatementOutcome>> {
        if !self.transaction.changes.is_empty()
            && self.gateway.limits(&self.caller).is_some_and(|it| it.rows_per_second.is_some())
        {
            let rows = self.transaction.changes.writes().iter().map(|(_, _, rows)| rows.len()).sum();
            self.interruptible(self.gateway.pace(&self.caller, RateUnit::Rows, rows).map(Ok)).await?;
        }
        let mut last = self.backfill_shadow_views().await?;
        // This comes last, since sinks wait from here until the commit.
        Box::pin(self.find_purged_facts()).await?;
        self.gateway.make_room_for_input(self.transaction.changes.bytes()).await;
        for _ in 0..MAX_RETIMINGS {
            match self.commit_or_run_again().await {
                Err(error)
                    if matches!(error.code, Code::TooLate | Code::Conflict)
                        && self.transaction.move_now_if_outdated() =>
                {
                    last = self.run_again().await?;
                }
                Err(error) if error.code == Code::Conflict && self.transaction.has_unheld_sinks() => {
                    Box::pin(self.find_purged_facts()).await?;
                }
                outcome => return Ok(outcome?.or(last)),
            }
        }
        Ok(self.commit_or_run_again().await?.or(last))
    }

    async fn commit_or_run_again(&mut self) -> Result<Option<StatementOutcome>> {
        // Try without a lease first, which succeeds unless another writer or the passing of time has changed what was read.
        if self.transaction.commit(None).await? {
            return Ok(None);
        }
        let mut took = self.transaction.running_time;
        // Otherwise keep other writers out of those tables, for longer at each attempt, and run the statements again.
        for (lease_ms, (factor, margin_ms)) in TABLE_LEASE_MS.into_iter().zip(STAMP_LEADS) {
            let lead = took.mul_f64(factor) + Duration::from_millis(margin_ms);
            let lead = Some(lead).filter(|&lead| self.transaction.read_set.lasts_less_than(lead));
            let length = Duration::from_millis(lease_ms).max(2 * lead.unwrap_or_default()).min(MAX_TABLE_LEASE);
            let table_lease = self.lease_tables(length).await?;
            // Without the tick that grants a lease, the head of the log may be an idle tick behind the clock.
            let lead = lead.map(|lead| if table_lease.is_some() { lead } else { lead + LONGEST_TICK });
            let began = Instant::now();
            let last = self.rerun(self.transaction.checked_tables(), lead).await?;
            if self.transaction.commit(table_lease).await? {
                return Ok(last);
            }
            took = began.elapsed();
        }
        if self.transaction.has_outlived_reads() {
            return Err(conflict().with_detail("What it read keeps changing or expiring before it can commit."));
        }
        let detail =
            "Others keep writing to the tables that it read, and it takes too long for them to be made to wait.";
        Err(conflict().with_detail(detail))
    }

    /// If the transaction replaces a materialized view or revises a table, creates the shadow views and waits until they
    /// have caught up. Returns the new outcome of the last step, if that had to run again meanwhile.
    ///
    /// In the end it does without those that others keep dropping. Their views are then backfilled after the commit.
    async fn backfill_shadow_views(&mut self) -> Result<Option<StatementOutcome>> {
        let mut last = None;
        let is_revision = matches!(self.transaction.edits(), [Edit::Revise(_), ..]);
        let is_replacement = |edit: &Edit| matches!(edit, Edit::Replace(view) if view.materialized);
        let mut builds = 0;
        for _ in 0..MAX_RACES {
            if builds == MAX_SHADOW_BUILDS || !is_revision && !self.transaction.edits().iter().any(is_replacement) {
                break;
            }
            if !self.transaction.refresh().await? {
                last = self.run_again().await?;
            }
            let draft = self.transaction.catalog().clone();
            let edits = self.transaction.edits();
            let head = self.transaction.head();
            let plan = match is_revision {
                true => self.gateway.shadows_of_revision(edits, head, &draft, builds > 0).boxed().await,
                false => ShadowPlan::of_replacements(edits, &head.catalog, &draft),
            };
            let Some(ShadowPlan { views, edits, awaited }) = plan else { break };
            let version = draft.version();
            let sliceable = draft.unplanned_views().map(|view| view.id).collect();
            let plans = self.transaction.choose_plans(draft, sliceable).await?;
            let held =
                self.transaction.shadow_views.get_or_insert_with(|| ShadowViews::hold(&self.gateway.writer).into());
            let edits = [vec![held.begin(views)], edits, plans].concat();
            // Without shadow views, readers wait for the backfill, but no view is held twice.
            if self.gateway.check_memory_for(&self.transaction.head().catalog, &edits).await.is_err() {
                break;
            }
            if self.gateway.writer.change_catalog(CatalogChange { version, edits }).await?.is_some() {
                match self.interruptible(self.gateway.catch_up_shadows(&awaited, &self.activity)).await {
                    Ok(true) => break,
                    Ok(false) => builds += 1,
                    Err(error) if self.gateway.was_replaced(self.transaction.head(), &error).await? => builds += 1,
                    // There may be no room for two of each view, which is no reason to keep the rows.
                    Err(error) if is_revision && error.code == Code::ViewSuspended => break,
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(last)
    }

    /// Takes a lease of `length` on the tables in the read set. A role that may not does without one, if the conflict
    /// may have been with the passing of time alone.
    async fn lease_tables(&self, length: Duration) -> Result<Option<TableLease>> {
        let reading = self.transaction.read_set.reading();
        let tables = reading.map(|reading| reading.tables).unwrap_or_default();
        // Without this check, anyone who may read a view could hold up the input of all the tables behind it.
        let rights = self.gateway.rights(&self.caller)?;
        let catalog = &self.transaction.head().catalog;
        if !tables.iter().filter_map(|&id| catalog.table(id)).all(|table| rights.may_hold(&table.name)) {
            if self.transaction.has_outlived_reads() {
                return Ok(None);
            }
            return Err(
                conflict().with_detail("Others have written to a table that this role may not make them wait for.")
            );
        }
        self.interruptible(self.gateway.writer.lease_tables(tables, length)).await.map(Some)
    }

    /// Moves the transaction to the head of the log, and runs its steps again if others have redefined what they rely on.
    pub(super) async fn refresh(&mut self) -> Result<()> {
        if !self.transaction.refresh().await? {
            Box::pin(self.run_again()).await?;
        }
        Ok(())
    }

    /// Runs the transaction's steps again at the head of the log, and returns the new outcome of the last step, if it has
    /// one. Fails if a result that the client has already seen would differ.
    pub(super) async fn run_again(&mut self) -> Result<Option<StatementOutcome>> {
        self.rerun(BTreeMap::new(), None).await
    }

    /// Like [`Self::run_again`], after the log has checked these `tables`. With a `lead`, they are read as of a stamp that
    /// is so far ahead.
    async fn rerun(
        &mut self,
        tables: BTreeMap<TableId, Arc<Table>>,
        lead: Option<Duration>,
    ) -> Result<Option<StatementOutcome>> {
        // A serializable transaction keeps its read set when it goes back to a savepoint, so that set must cover the steps.
        if self.transaction.read_set.has_undone_reads || self.savepoints.iter().any(|it| it.settings.is_serializable())
        {
            return Err(conflict().with_detail("What it read or changed may have been changed by others."));
        }
        tracing::debug!(?lead, "a transaction runs again");
        let steps = std::mem::take(&mut self.transaction.steps);
        // A query may change settings, which later statements may have changed again.
        let settings = (self.settings.clone(), self.settings_on_commit.clone());
        let mut races = 0;
        let outcome = loop {
            races += 1;
            match self.replay(&steps, tables.clone(), lead).await {
                Err(error) => match self.gateway.was_overtaken(self.transaction.head(), &error).await {
                    Ok(true) if races == MAX_RACES => break Err(keeps_changing()),
                    Ok(true) => {}
                    other => break other.and(Err(error)),
                },
                outcome => break outcome,
            }
        };
        (self.settings, self.settings_on_commit) = settings;
        outcome
    }

    async fn replay(
        &mut self,
        steps: &Trail<Step>,
        tables: BTreeMap<TableId, Arc<Table>>,
        lead: Option<Duration>,
    ) -> Result<Option<StatementOutcome>> {
        self.transaction.restart();
        self.transaction.refresh().await?;
        self.transaction.read_set.rerun = Rerun { tables, stamp: lead.map(|lead| self.time().saturating_add(lead)) };
        let mut last = None;
        let mut rewritten = Vec::new();
        let mut saved = Vec::new();
        self.copy_for_savepoints(&mut saved);
        for step in steps.iter().cloned() {
            last = match step {
                Step::Define(call) => {
                    let edits = self.transaction.bind_definition(&call).await?;
                    self.transaction.define(call.clone(), edits)?;
                    self.transaction.note(Step::Define(call))?;
                    None
                }
                Step::Insert { table, rows, unseen } => {
                    let later = self.transaction.catalog().get(&table.name).and_then(Item::as_table);
                    match (later.filter(|later| takes_same_rows(&table, later)).cloned(), unseen) {
                        (Some(later), unseen) => {
                            let rows = later.fit(rows);
                            if later.checks != table.checks {
                                self.check_constraints(&later, &rows).await?;
                            }
                            self.transaction.insert(later, rows, unseen)?;
                            None
                        }
                        (None, Some(unseen)) => Some(self.repeat(unseen.0, unseen.1, None).await?),
                        (None, None) => {
                            let detail = format!("Others have dropped or redefined table \"{}\".", table.name);
                            return Err(conflict().with_detail(detail));
                        }
                    }
                }
                Step::Read { call, invocation, told, written } => {
                    let outcome = self.repeat(call, invocation, told).await?;
                    let second = self.transaction.steps.last().and_then(Step::written);
                    rewritten.extend(written.filter(|first| second.is_none_or(|second| second.digest != first.digest)));
                    Some(outcome)
                }
            };
            // What allows other rows than the first run's may yet be rolled back, so later savepoints keep those.
            if rewritten.is_empty() {
                self.copy_for_savepoints(&mut saved);
            }
        }
        // Only now is it known which tables the read set has.
        for first in rewritten {
            self.check_rewritten(&first).await?;
        }
        self.savepoints.iter_mut().zip(saved).for_each(|(savepoint, copy)| savepoint.transaction = copy);
        Ok(last)
    }

    /// Runs one statement again. Fails unless its outcome has the digest that the client was `told`.
    async fn repeat(
        &mut self,
        call: StatementCall,
        invocation: Invocation,
        told: Option<OutcomeDigest>,
    ) -> Result<StatementOutcome> {
        let differs = || {
            let detail = "What it read has been changed or has expired, and one of its statements would now give another answer.";
            conflict().with_detail(detail)
        };
        let bound = self.transaction.bind_invoked(&call, invocation).await;
        // The statement could be bound before, so it is others' definitions that stand in its way now.
        let is_conflict = |error: &Error| told.is_some() && error.code != Code::Forbidden;
        let bound = bound.map_err(|error| if is_conflict(&error) { differs() } else { error })?;
        let count = self.transaction.steps.len();
        let mentions = bound.mentions.clone();
        let outcome = self.touch_rows(&call, bound, told.is_some()).await;
        let outcome =
            outcome.map_err(|it| self.gateway.as_seen_by(&self.caller, self.transaction.catalog(), &mentions, it))?;
        let written =
            self.transaction.steps.last().filter(|_| self.transaction.steps.len() > count).and_then(Step::written);
        // This statement must stay exactly one step, even if it would not be recorded now.
        self.transaction.steps.truncate(count);
        self.transaction.steps.push(Step::Read { call, invocation, told, written });
        if told.is_some() && told != Some(outcome.digest().await?) { Err(differs()) } else { Ok(outcome) }
    }
}

pub(super) fn keeps_changing() -> Error {
    conflict().with_detail("Others keep redefining what it reads.")
}

pub(super) fn conflict() -> Error {
    Error::new(Code::Conflict, "could not serialize access due to concurrent update")
        .with_hint("Run the transaction again.")
}
