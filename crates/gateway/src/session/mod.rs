//! Carries out one client's statements, for either protocol.
//!
//! Invariant: what a transaction defines and changes is held here, unseen by others, until it commits. Outside `BEGIN`
//! and `COMMIT`, the statements of one request are a transaction too, which commits at [`SqlSession::finish`]. Only a
//! script over HTTP, whose response lists its commits, also commits before each read. Each read sees all that was committed
//! before it began, as PostgreSQL's `READ COMMITTED` does. See `journal/transactions-held-in-the-gateway.md` and
//! `journal/a-request-is-one-transaction.md`.

mod call;
mod changes;
mod commit;
mod committed;
mod control;
mod digest;
mod expiry;
mod initial_rows;
mod overlay;
mod parse;
mod prepared;
mod purge;
mod purged_facts;
mod read_basis;
mod read_set;
mod rerun;
mod rows;
mod savepoints;
mod shadow_lease;
mod shadow_view;
mod snapshot;
mod state;
mod tokens;
mod traced_facts;
mod trail;
mod transaction;
mod written;

use std::sync::Arc;

use deltaflow_catalog::{Edit, Item, Privilege};
use deltaflow_log::Position;
use deltaflow_model::{Chunk, Code, CommitTime, Error, Result, Table, Type, Value};
use deltaflow_sql::{
    Control, Description, OperatorCommand, Parsed, Resuming, SelectSource, Statement, Subscribed, WriteStatement,
};
use prometheus::HistogramTimer;

use self::call::BoundCall;
use self::commit::keeps_changing;
use self::purge::{purge_among, purge_in_transaction};
use self::transaction::{MAX_RACES, Step};
use crate::access::{RateUnit, ReadGrants};
use crate::follow::suspended_views;
use crate::live::QueryText;
use crate::operations::ClientProtocol;
use crate::read::Answer;
use crate::transaction_memory::TransactionAllowance;
pub(crate) use deltaflow_sql::Settings;

pub(crate) use self::call::{MAX_SCRIPT_BYTES, StatementCall};
pub(crate) use self::commit::MAX_RETIMINGS;
pub(crate) use self::committed::CommittedWork;
pub(crate) use self::expiry::changes_with_time;
pub(crate) use self::state::{Block, SqlNotice, SqlSession, StatementOutcome, Subscribe, SubscribeTarget, check_name};

impl SqlSession {
    /// Executes one statement. After an error from here, or from anywhere else in the client's request, call
    /// [`Self::fail`].
    pub(crate) async fn execute(&mut self, call: &StatementCall) -> Result<StatementOutcome> {
        let _timer = self.begin(call, true).await;
        self.perform(call, true).await
    }

    /// Executes a statement whose outcome the client will never see, so that a commit may run it again with another
    /// outcome.
    pub(crate) async fn execute_unseen(&mut self, call: &StatementCall) -> Result<StatementOutcome> {
        let _timer = self.begin(call, true).await;
        self.perform(call, false).await
    }

    /// Executes the last statement of a request, and [finishes](Self::finish) the request before returning the outcome.
    /// A `COPY FROM` is left unfinished, since its rows are yet to come.
    pub(crate) async fn execute_last(&mut self, call: &StatementCall) -> Result<StatementOutcome> {
        // Over HTTP, the last statement has been counted as the request.
        let _timer = self.begin(call, self.activity.protocol == ClientProtocol::Postgres).await;
        let steps = self.transaction.steps.len();
        let outcome = self.perform(call, self.block != Block::Outside).await?;
        if let StatementOutcome::CopyIn(_) = outcome {
            return Ok(outcome);
        }
        // If the commit had to run this statement again, the client gets the outcome of that run.
        let is_step = self.transaction.steps.len() > steps;
        let commits = self.block == Block::Outside && !self.transaction.is_empty();
        let room = if commits { self.reserve_before_commit(&outcome)? } else { None };
        let mut outcome = self.conclude(false).await?.filter(|_| is_step).unwrap_or(outcome);
        self.has_committed |= commits;
        self.room_for_answer = room;
        match &mut outcome {
            StatementOutcome::Returned(answer, _) => answer.time = answer.time.max(self.time()),
            // These are new tokens, which take effect at the commit.
            StatementOutcome::Rows(answer) if is_step && !call.parsed.changes_nothing() => answer.time = self.time(),
            _ => {}
        }
        Ok(outcome)
    }

    /// Lists the statement as the session's work, and waits for its turn if it `is_counted` against the role's rate.
    /// The timer measures how long the statement takes after that.
    async fn begin(&self, call: &StatementCall, is_counted: bool) -> HistogramTimer {
        self.activity.begin_statement(call.parsed.excerpt().clone());
        if is_counted {
            self.gateway.pace(&self.caller, RateUnit::Requests, 1).await;
        }
        self.gateway.monitor.latencies.statements.start_timer()
    }

    /// Executes one statement. `is_told` says whether the client sees this outcome before the commit.
    async fn perform(&mut self, call: &StatementCall, is_told: bool) -> Result<StatementOutcome> {
        if let Some(answer) = self.run_prepared(call).await? {
            return Ok(StatementOutcome::Rows(answer));
        }
        // The future is boxed, since it is large and a prepared lookup has no use for it.
        Box::pin(self.bind_and_perform(call, is_told)).await
    }

    async fn bind_and_perform(&mut self, call: &StatementCall, is_told: bool) -> Result<StatementOutcome> {
        for _ in 0..MAX_RACES {
            if let Some(outcome) = self.attempt(call, is_told).await? {
                return Ok(outcome);
            }
        }
        Err(keeps_changing())
    }

    /// Binds and executes a statement, or returns `None` if it has done nothing and must be bound again.
    async fn attempt(&mut self, call: &StatementCall, is_told: bool) -> Result<Option<StatementOutcome>> {
        let call = &StatementCall { settings: self.settings.clone(), ..call.clone() };
        if purge_among(self.transaction.edits()).is_some() {
            return Err(purge_in_transaction());
        }
        let was_ticking = self.gateway.writer.is_ticking();
        let bound = self.bind(call).await?;
        self.read_grants = ReadGrants::of(&self.caller, &self.transaction.head().catalog, &bound.mentions);
        // The head can be read while nobody ticks, and its time is then that at which the outage began.
        if matches!(
            bound.statement,
            Statement::Write(_) | Statement::CopyIn(_) | Statement::Define { .. } | Statement::Issue(_)
        ) {
            if !was_ticking && self.transaction.now.is_none() {
                self.interruptible(self.gateway.writer.wait_until_ticking()).await?;
                return Ok(None);
            }
            self.transaction.check_now().await?;
        }
        let is_lone_query = !self.is_in_block() && matches!(bound.statement, Statement::Select { locks: false, .. });
        if !is_lone_query && !matches!(bound.statement, Statement::Session(_)) {
            self.transaction.fix_now(bound.invocation.now, was_ticking);
        }
        if !matches!(bound.statement, Statement::Session(_)) {
            self.gateway.check_room_to_keep(&self.caller, self.transaction.calls())?;
        }
        let outcome = match bound.statement {
            Statement::Define { .. }
            | Statement::Write(_)
            | Statement::CopyIn(_)
            | Statement::Issue(_)
            | Statement::Operate(OperatorCommand::RestoreTable { .. })
            | Statement::Select { locks: true, .. }
                if self.settings.is_read_only() =>
            {
                Err(Error::new(Code::ReadOnly, "cannot change or lock anything in a read-only transaction"))
            }
            Statement::Session(control) => self.control(control).await,
            Statement::Define { tag, edits } if !call.parsed.fills_table() => {
                let purge = purge_among(&edits).cloned();
                if let Some(purge) = &purge {
                    if self.block != Block::Outside || !self.transaction.is_empty() {
                        return Err(purge_in_transaction());
                    }
                    let method = self.interruptible(self.gateway.least_purge_method(purge)).await?;
                    self.transaction.least_purge_method = method;
                }
                let edits = self.transaction.with_purge_method(edits);
                let notices = cost_notices(&edits).await;
                let notices = Vec::from_iter(notices.into_iter().chain(edits.iter().filter_map(inexact_notice)));
                self.transaction.define(call.clone(), edits)?;
                self.transaction.note(Step::Define(call.clone()))?;
                self.notices.extend(notices);
                if purge.is_some() {
                    self.commit_early().await?;
                }
                Ok(StatementOutcome::Done(tag.into()))
            }
            Statement::Select { .. } | Statement::CopyOut { .. } | Statement::Write(_) | Statement::Define { .. } => {
                let gateway = self.gateway.clone();
                let caller = self.caller.clone();
                let catalog = self.transaction.head().catalog.clone();
                let mentions = bound.mentions.clone();
                let run = async {
                    match self.is_in_snapshot(&bound.statement) {
                        true => Box::pin(self.read_snapshot(call, bound, is_told)).await,
                        false => self.touch_rows(call, bound, is_told).await,
                    }
                };
                match gateway.while_granted(&caller, &catalog, &mentions, Box::pin(run)).await {
                    Err(error) if self.gateway.was_overtaken(self.transaction.head(), &error).await? => {
                        return self.refresh().await.map(|()| None);
                    }
                    outcome => {
                        let outcome = outcome.map_err(|it| gateway.naming_broken_view(&catalog, &mentions, it));
                        if let Ok(StatementOutcome::Rows(answer) | StatementOutcome::CopyOut(answer, _)) = &outcome {
                            self.warn_of_skipped_rows(&mentions, answer.time).await;
                        } else if outcome.is_ok() {
                            self.warn_of_skipped_rows(&mentions, self.seen).await;
                        }
                        outcome.map_err(|it| gateway.as_seen_by(&caller, self.transaction.catalog(), &mentions, it))
                    }
                }
            }
            Statement::Verify(view) => {
                let head = self.committed_head("verify")?;
                self.interruptible(self.gateway.verify(head, view, &self.activity)).await.map(StatementOutcome::Rows)
            }
            Statement::ListErrors(view) => {
                let head = self.committed_head("list errors")?;
                match self.interruptible(Box::pin(self.gateway.failing_rows(head, view))).await {
                    Err(error) if self.gateway.was_overtaken(self.transaction.head(), &error).await? => {
                        return self.refresh().await.map(|()| None);
                    }
                    outcome => outcome.map(StatementOutcome::Rows),
                }
            }
            Statement::CopyIn(copy) => Ok(StatementOutcome::CopyIn(copy)),
            Statement::Subscribe { to, resuming, copy } => {
                if let Subscribed::Views { is_all: true, .. } = to {
                    let suspended = suspended_views(self.transaction.catalog(), &self.gateway.rights(&self.caller)?);
                    self.notices.extend(suspended.iter().map(|view| SqlNotice {
                        message: format!("view \"{view}\" is suspended, and is left out of the subscription"),
                        hint: "Resume it, and subscribe again.",
                    }));
                }
                self.subscribe(call, to, resuming, copy).map(StatementOutcome::Subscribe)
            }
            Statement::Issue(issue) => self.issue(call, issue).await.map(StatementOutcome::Rows),
            Statement::ListConnectors { kind, fields } => {
                let head = self.transaction.head();
                let rows = deltaflow_connectors::list(head, self.transaction.catalog(), kind, &fields);
                Ok(StatementOutcome::Rows(Answer { time: head.time, fields, rows: rows.into() }))
            }
            Statement::Operate(command) => {
                let operation = self.gateway.operate(&self.activity, command.clone(), self.time());
                let (outcome, notice) = match command {
                    OperatorCommand::RestoreTable { .. } if self.is_in_block() || !self.transaction.is_empty() => {
                        return Err(Error::new(Code::NotSupported, "RESTORE TABLE cannot run inside a transaction"));
                    }
                    OperatorCommand::RestoreTable { .. } => {
                        let restored = self.interruptible(operation).await?;
                        self.refresh().await.map(|()| restored)?
                    }
                    _ => operation.await?,
                };
                self.notices.extend(notice);
                Ok(outcome)
            }
            Statement::ListBackfills(fields) => {
                let catalog = self.transaction.catalog().clone();
                let rows = self.gateway.list_backfills(&catalog).await;
                Ok(StatementOutcome::Rows(Answer { time: self.time(), fields, rows: rows.into() }))
            }
            Statement::Explain { relation, is_query, verbose, analyze } => {
                let catalog = self.transaction.catalog().clone();
                let lookup = self.gateway.explain_lookup(&catalog, is_query.then_some(&relation)).await;
                let plan =
                    self.interruptible(self.gateway.explain(catalog, relation, self.time(), verbose, analyze)).await?;
                let plan = lookup.map_or_else(String::new, |lookup| lookup + "As a materialized view:\n") + &plan;
                Ok(StatementOutcome::Rows(Answer::text(self.time(), "QUERY PLAN", plan.trim_end())))
            }
        };
        outcome.map(Some)
    }

    /// The value of `now()` in the transaction.
    pub(crate) fn now(&self) -> CommitTime {
        self.transaction.now.unwrap_or_else(|| self.time())
    }

    /// Whether a statement that is the last of its request would be the only one to change anything in its transaction.
    pub(crate) fn has_nothing_to_commit(&self) -> bool {
        self.block == Block::Outside && self.transaction.is_empty() && self.transaction.steps.is_empty()
    }

    /// Whether the transaction knows `table` by this very definition.
    pub(crate) fn knows(&self, table: &Arc<Table>) -> bool {
        self.transaction.catalog().table(table.id) == Some(table)
    }

    /// Returns an empty allowance for the rows that a statement collects before it adds them to the transaction.
    pub(crate) fn statement_allowance(&self) -> TransactionAllowance {
        self.gateway.transaction_allowance(&self.caller, self.transaction.changes.bytes())
    }

    /// Adds the rows of a `COPY FROM` to the transaction.
    pub(crate) async fn insert(&mut self, table: Arc<Table>, rows: Chunk) -> Result<()> {
        // A `COPY` may have been kept open since before the right was revoked.
        self.gateway.rights(&self.caller)?.check(Privilege::Insert, &table.name)?;
        self.check_constraints(&table, &rows).await?;
        self.warn_of_expired(&table, &rows);
        self.transaction.insert(table, rows, None)
    }

    /// Returns the types of a statement's parameters and result. The protocol decides the columns of a subscription.
    pub(crate) async fn describe(&mut self, parsed: Arc<Parsed>, declared: Vec<Option<Type>>) -> Result<Description> {
        // A refresh may fail, and drivers ignore the errors of statements that clean up, such as `ROLLBACK TO` and `RELEASE`.
        if self.block != Block::Failed && !parsed.controls_session() {
            self.refresh().await?;
        }
        let catalog = self.gateway.rights(&self.caller)?.visible(self.transaction.catalog());
        let settings = self.settings.clone();
        self.gateway.interpret(&self.caller, move || parsed.describe(&settings, &catalog, &declared)).await
    }

    /// Returns what a statement with parameters of these `types` would subscribe to, or `None` if it is not a
    /// subscription.
    pub(crate) async fn subscription(&self, call: &StatementCall, types: &[Type]) -> Result<Option<Subscribe>> {
        if !call.parsed.is_subscription() {
            return Ok(None);
        }
        let call = &StatementCall { parameters: types.iter().map(|&ty| (Value::Null, ty)).collect(), ..call.clone() };
        let Statement::Subscribe { to, resuming, copy } = self.transaction.bind(call, false).await?.statement else {
            return Ok(None);
        };
        self.subscribe(call, to, resuming, copy).map(Some)
    }

    /// Ends a client's request, and commits the transaction unless a transaction block is open.
    pub(crate) async fn finish(&mut self) -> Result<()> {
        self.conclude(false).await.map(drop)
    }

    /// Commits within a script over HTTP. `now()` and what `SET LOCAL` has set last to its end, as in PostgreSQL. The
    /// PostgreSQL protocol has no way to report such a commit beside a later error, so there this does nothing.
    async fn commit_early(&mut self) -> Result<()> {
        if self.activity.protocol == ClientProtocol::Http {
            let local = self.settings.clone();
            self.conclude(true).await?;
            self.settings = local;
        }
        Ok(())
    }

    async fn conclude(&mut self, is_early: bool) -> Result<Option<StatementOutcome>> {
        if self.block != Block::Outside {
            return Ok(None);
        }
        let has_changes = !self.transaction.is_empty();
        let purge =
            purge_among(self.transaction.edits()).map(|it| (it.clone(), self.transaction.head().catalog.clone()));
        let access = self.transaction.head().catalog.access();
        let revokes = |edit: &Edit| matches!(edit, Edit::Access(edit) if access.is_revoked_by(edit));
        let must_last = purge.is_some() || self.transaction.edits().iter().any(revokes);
        let last = self.commit(is_early).await?;
        if has_changes {
            self.has_ever_committed = true;
            self.seen = self.seen.max(self.time());
        }
        self.settle(self.settings_on_commit.clone());
        if must_last {
            self.notices.extend(self.gateway.backup_notice().await);
        }
        if let Some((purge, before)) = purge {
            let notice = Box::pin(self.purge_notice(&purge, &before)).await;
            self.notices.extend(notice);
        }
        Ok(last)
    }

    /// Handles an error: rolls back the transaction unless it has a savepoint to return to, and marks an open block as
    /// failed.
    pub(crate) fn fail(&mut self) {
        if self.savepoints.is_empty() {
            self.transaction.discard();
        }
        self.settle(self.settings_on_rollback.clone());
        if self.block == Block::Open {
            self.block = Block::Failed;
        }
    }

    /// Binds a statement against the head of the log, unless it only adds to a transaction that already has changes.
    /// The commit detects a stale catalog, so a long run of inserts need not ask the log for each one.
    async fn bind(&mut self, call: &StatementCall) -> Result<BoundCall> {
        let is_in_block = self.is_in_block();
        if self.block != Block::Outside || !self.transaction.is_empty() {
            let held = self.transaction.bind(call, is_in_block).await;
            let has_changes = !self.transaction.is_empty();
            match held.as_ref().map(|bound| &bound.statement) {
                Ok(Statement::Session(Control::Commit | Control::Rollback | Control::RollbackTo(_))) => return held,
                _ if self.block == Block::Failed => return Err(aborted()),
                Ok(Statement::Session(_)) => return held,
                Ok(Statement::Define { .. }) if has_changes && !call.parsed.fills_table() => return held,
                Ok(Statement::Write(WriteStatement { source: SelectSource::Rows(_), .. }))
                    if has_changes && held.as_ref().is_ok_and(|bound| bound.mentions.is_empty()) =>
                {
                    return held;
                }
                Ok(Statement::Select { locks: false, .. } | Statement::Subscribe { .. })
                | Ok(Statement::Verify(_) | Statement::ListErrors(_)) => self.commit_early().await?,
                _ => {}
            }
        }
        // Only a query that locks nothing may be stale, and which kind a query is shows once it is bound.
        let max_staleness = self.settings.max_staleness().filter(|_| !self.settings.is_serializable());
        if max_staleness.is_some() && call.parsed.is_query() && self.transaction.is_empty() {
            self.transaction.refresh_for_read(max_staleness).await?;
            let bound = self.transaction.bind(call, is_in_block).await;
            if let Ok(BoundCall { statement: Statement::Select { locks: false, .. }, .. }) = bound {
                return bound;
            }
        }
        self.refresh().await?;
        self.transaction.bind(call, is_in_block).await
    }

    fn subscribe(&self, call: &StatementCall, to: Subscribed, resuming: Resuming, copy: bool) -> Result<Subscribe> {
        let head = self.committed_head("subscribe")?;
        let target = match to {
            Subscribed::Views { ids, is_all } => {
                let ids = ids.into_iter().filter(|&id| !is_all || head.catalog.suspension(id).is_none());
                SubscribeTarget::Views { views: ids.map(|id| self.view(id)).collect(), is_all }
            }
            Subscribed::Query { text, search_path, locale, fields } => {
                let (values, declared) = call.parameters.iter().map(|(value, ty)| (value.clone(), Some(*ty))).unzip();
                SubscribeTarget::Query { text: QueryText { sql: text, declared, search_path, locale }, values, fields }
            }
        };
        Ok(Subscribe { head, target, resuming, copy })
    }

    /// Returns the head of the log for a statement that sees only committed data, and fails if the transaction has
    /// changes.
    fn committed_head(&self, verb: &str) -> Result<Position> {
        if !self.transaction.is_empty() {
            return Err(Error::new(
                Code::NotSupported,
                format!("cannot {verb} in a transaction that has made changes"),
            )
            .with_hint("COMMIT first: it would show only what is committed."));
        }
        Ok(self.transaction.head().clone())
    }
}

/// The error for a statement in a transaction block that has failed.
pub(crate) fn aborted() -> Error {
    let message = "current transaction is aborted, commands ignored until end of transaction block";
    Error::new(Code::TransactionFailed, message).with_hint("Send ROLLBACK.")
}

/// Returns the warnings about the materialized views that `edits` create.
async fn cost_notices(edits: &[Edit]) -> Vec<SqlNotice> {
    let mut notices = Vec::new();
    for edit in edits {
        if let Edit::Create(Item::View(view)) | Edit::Replace(view) = edit
            && view.materialized
        {
            let relation = view.relation.clone();
            let found = tokio::task::spawn_blocking(move || deltaflow_plan::cost_notices(&relation)).await;
            notices.extend(found.into_iter().flatten().map(|notice| SqlNotice {
                message: format!("in materialized view \"{}\", {}", view.name, notice.problem),
                hint: notice.hint,
            }));
        }
    }
    notices
}

/// Says what it means if an `edit` stores a source of Debezium's events that is not exact.
fn inexact_notice(edit: &Edit) -> Option<SqlNotice> {
    let Edit::Connect(source) = edit else { return None };
    let deltaflow_catalog::Flow::KafkaSource(inflow) = &source.flow else { return None };
    (inflow.is_exact() == Some(false)).then(|| SqlNotice {
        message: format!("source \"{}\" is not exact, so its table may differ from the one upstream", source.name),
        hint: match inflow.needs_evidence {
            true => "It passes over the events that it refuses, unless it has on_divergence = 'stop'.",
            false => {
                "Nothing will show a migration, a failover, a missed delete or a Debezium that has stopped. \
                 The guide to Debezium says how to make it exact."
            }
        },
    })
}
