//! The statements that read and change rows, and what the transaction must remember of each.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use deltaflow_cluster::{Content, unreadable};
use deltaflow_ir::{Operator, Relation};
use deltaflow_model::containment::contain;
use deltaflow_model::{Chunk, Code, CommitTime, Error, EventTime, Field, Result, Table};
use deltaflow_plan::{check_heights, check_union_branches};
use deltaflow_scalar::rules;
use deltaflow_sql::{Invocation, SelectSource, Statement, WriteEffect, WriteStatement};

use super::call::{BoundCall, CatalogLookups, StatementCall};
use super::changes::{RowOrigin, gather_within_limits};
use super::commit::conflict;
use super::overlay;
use super::read_set::ReadSet;
use super::state::{SqlNotice, SqlSession, StatementOutcome};
use super::transaction::Step;
use crate::access::{Rights, privileges};
use crate::follow::ReaderRoom;
use crate::offload::{QUICK_ROWS, offload_if};
use crate::operations::ClientProtocol;
use crate::postgres::check_unchanged;
use crate::read::Answer;

impl SqlSession {
    /// Reserves the memory that the client holds for as long as it takes to read `answer`.
    pub(crate) fn room_to_send(&mut self, answer: &Answer) -> Result<ReaderRoom> {
        let account = self.gateway.reader_account(&self.caller);
        match self.room_for_answer.take() {
            Some(room) => Ok(room),
            // Any other error would tell the client that nothing has changed.
            None if self.has_committed => account.admit_answer_of_commit(&answer.rows).map_err(|error| {
                Error::new(Code::Unavailable, "the changes have been committed, but the answer cannot be sent")
                    .with_detail(error.message)
            }),
            None => account.admit_answer(&answer.rows),
        }
    }

    /// Reserves the room to send the rows of `outcome`, if it has any, before the commit makes it too late to refuse them.
    pub(super) fn reserve_before_commit(&self, outcome: &StatementOutcome) -> Result<Option<ReaderRoom>> {
        use StatementOutcome::{CopyOut, Returned, Rows};
        let (Rows(answer) | Returned(answer, _) | CopyOut(answer, _)) = outcome else { return Ok(None) };
        match self.gateway.reader_account(&self.caller).admit_answer_of_commit(&answer.rows) {
            // A script has one answer, so a refusal would hide the commits of its earlier statements.
            Err(error) if self.has_ever_committed && self.activity.protocol == ClientProtocol::Http => {
                let message = "earlier changes have been committed, but not the last, whose answer cannot be sent";
                Err(Error::new(Code::Unavailable, message).with_detail(error.message))
            }
            room => room.map(Some),
        }
    }

    /// Executes a `SELECT`, a write, or a definition that fills its table. `is_told` says whether the client sees the
    /// outcome before the commit.
    pub(super) async fn touch_rows(
        &mut self,
        call: &StatementCall,
        BoundCall { statement, mentions, lookups, invocation }: BoundCall,
        is_told: bool,
    ) -> Result<StatementOutcome> {
        let target = if let Statement::Write(write) = &statement { Some(write.table.name.clone()) } else { None };
        let names = self.transaction.with_free_rivals(mentions.iter().chain(&target).cloned().collect(), &lookups);
        let began = Instant::now();
        let mut written = None;
        let (outcome, matters) = match statement {
            Statement::Select { fields, source, locks, assignments } => {
                // It would be too late to refuse the result once its request has committed.
                if call.described.is_some() {
                    check_unchanged(call.described.as_deref(), Some(&fields))?;
                }
                let matters = self.note_read(&source, &mentions, &lookups, locks, false);
                let reads_rows = !matches!(source, SelectSource::Rows(_));
                let answer = self.read(fields, source, matters).await?;
                self.check_names_held(&names, answer.time).await?;
                if reads_rows {
                    self.seen = self.seen.max(answer.time);
                }
                if !answer.rows.is_empty() {
                    self.set_all(assignments).await?;
                }
                (StatementOutcome::Rows(answer), matters)
            }
            Statement::CopyOut { fields, source, spelling } => {
                let matters = self.note_read(&source, &mentions, &lookups, false, false);
                let answer = self.read(fields, source, matters).await?;
                self.check_names_held(&names, answer.time).await?;
                self.seen = self.seen.max(answer.time);
                (StatementOutcome::CopyOut(answer, spelling), matters)
            }
            Statement::Write(write) => {
                // It would be too late to refuse the result once the statement has committed.
                if call.described.is_some() {
                    check_unchanged(call.described.as_deref(), write.returning.as_deref())?;
                }
                self.transaction.note_write_target(&write.table.name);
                let matters = self.note_read(&write.source, &mentions, &lookups, write.locks, true);
                let unseen = (!is_told).then(|| Box::new((call.clone(), invocation)));
                let (outcome, changes) = self.write(write, &names, matters, unseen).await?;
                if matters && is_told {
                    written = self.written_rows(&mentions, changes).await?;
                }
                (outcome, matters)
            }
            Statement::Define { tag, edits } => {
                let outcome;
                (outcome, written) = Box::pin(self.define_with_rows(call, tag, edits, invocation, is_told)).await?;
                (outcome, true)
            }
            _ => unreachable!("the statement touches no rows"),
        };
        self.warn_of_stopped_sources(&mentions);
        if matters {
            self.transaction.note_basis(mentions.into_iter().chain(target).collect(), &lookups);
            let told = if is_told { Some(outcome.digest().await?) } else { None };
            self.transaction.running_time += began.elapsed();
            self.transaction.note(Step::Read { call: call.clone(), invocation, told, written })?;
        }
        Ok(outcome)
    }

    /// Gives a notice for each of the tables and views with these `names` that may lack some of a source's rows.
    fn warn_of_stopped_sources(&mut self, names: &BTreeSet<String>) {
        for (name, trouble) in deltaflow_connectors::stale_among(&self.gateway.writer.latest(), names) {
            let message = format!("\"{name}\" may be out of date, since a source of its rows {trouble}");
            if self.notices.iter().all(|notice| notice.message != message) {
                self.notices.push(SqlNotice { message, hint: "SHOW SOURCES says why." });
            }
        }
    }

    /// Gives a notice for each of the views with these `names` that lacks rows at `time`, because they cause errors.
    pub(super) async fn warn_of_skipped_rows(&mut self, names: &BTreeSet<String>, time: CommitTime) {
        for (name, count) in self.gateway.skipped_rows_of(&self.transaction.head().catalog, names, time).await {
            let notice = crate::skipped_rows::skipped_notice(name, count);
            if self.notices.iter().all(|known| known.message != notice.message) {
                self.notices.push(notice);
            }
        }
    }

    /// Adds a read to the read set if it belongs there, and returns whether it must be repeated if the transaction runs
    /// again. A plain `SELECT` is locked if it reads a table that the transaction has both read and changed. Otherwise it
    /// is repeated only if it may see rows that the transaction has computed, since the client might act on rows that
    /// are never committed.
    pub(super) fn note_read(
        &mut self,
        source: &SelectSource,
        mentions: &BTreeSet<String>,
        lookups: &CatalogLookups,
        locks: bool,
        writes: bool,
    ) -> bool {
        let catalog = self.transaction.catalog();
        let mut locks = locks || self.settings.is_serializable();
        let is_plain = !(locks || writes);
        let names: BTreeSet<String> = match source {
            SelectSource::Rows(_) if mentions.is_empty() && !(locks && lookups.reads_catalog) => return false,
            // A plain view may consist of constants.
            SelectSource::Rows(_) => BTreeSet::new(),
            _ if is_plain && self.transaction.steps.is_empty() => BTreeSet::new(),
            SelectSource::View(id) => catalog.tables_under(&self.view(*id).relation),
            SelectSource::Query { relation, .. } => catalog.tables_under(relation),
        };
        self.rely_on_own_retentions(&names);
        let head = self.transaction.head().clone();
        let transaction = &mut self.transaction;
        transaction.has_read = true;
        let tables = Vec::from_iter(names.iter().filter_map(|name| transaction.committed_table(name)));
        if is_plain {
            locks = tables.iter().any(|table| transaction.read_set.is_read_and_changed(table));
            if !locks {
                return names.iter().any(|name| transaction.changes.is_computed(name));
            }
        }
        if locks {
            mentions.iter().for_each(|name| transaction.rely_on_definition(name));
        }
        transaction.read_set.read(&head, tables, locks);
        true
    }

    /// Returns the rows of `source`, of which the first `width` columns are to be written, and the time that they are of.
    /// The statement's `names` still hold at that time.
    pub(super) async fn rows_to_write(
        &mut self,
        source: &SelectSource,
        names: &BTreeSet<String>,
        width: usize,
    ) -> Result<(CommitTime, Chunk)> {
        let (relation, order) = match source {
            SelectSource::Rows(rows) => return Ok((self.time(), rows.clone())),
            SelectSource::Query { relation, order } => (relation, order.clone()),
            SelectSource::View(_) => unreachable!("a write has its own columns"),
        };
        let Content { time, rows, .. } = self.query(relation, true).await?;
        self.check_names_held(names, time).await?;
        self.seen = self.seen.max(time);
        if self.settings.reads_from_snapshot() && self.is_in_block() {
            let catalog = self.transaction.head().catalog.clone();
            self.transaction.snapshot.get_or_insert((time, catalog));
        }
        // The rows are sorted even if they have no order, so that their order does not depend on the workers.
        let is_long = rows.is_large() || rows.len() > QUICK_ROWS;
        let mut room = self.statement_allowance();
        let sort = move || contain(|| gather_within_limits(&rows, width, &mut room).map(|rows| rows.sort(&order)));
        Ok((time, offload_if(is_long, sort).await.map_err(unreadable)??))
    }

    /// Fails if one of the rows that `changes` add violates a `CHECK` constraint of `table`.
    pub(super) async fn check_constraints(&self, table: &Arc<Table>, changes: &Chunk) -> Result<()> {
        if table.checks.is_empty() {
            return Ok(());
        }
        let table = table.clone();
        let added = table.without_tombstones(&changes.filter(|row| changes.diffs()[row] > 0));
        let check = move || rules::violations(&table, &added).next().map_or(Ok(()), |(_, error)| Err(error));
        self.interruptible(self.gateway.interpret(&self.caller, check)).await
    }

    /// Tells the client if `changes` add rows that are past the retention of `table`, and so are not stored.
    pub(super) fn warn_of_expired(&mut self, table: &Table, changes: &Chunk) {
        let Some(column) = table.event_time.filter(|_| !changes.is_empty()) else { return };
        let now = self.gateway.writer.latest().time.max(self.time());
        let rows = changes.column(column).words().iter().zip(changes.diffs());
        let count: i64 =
            rows.filter(|&(&time, &diff)| diff > 0 && table.expires_at(EventTime(time)) <= now).map(|it| it.1).sum();
        let subject = match count {
            0 => return,
            1 => "1 row is".into(),
            _ => format!("{count} rows are"),
        };
        let message = format!("{subject} past the retention of \"{}\", and so not stored", table.name);
        // A statement that runs again must not say so twice.
        if self.notices.iter().all(|notice| notice.message != message) {
            let hint = "Make the retention longer, or give the table a lateness to have such rows refused.";
            self.notices.push(SqlNotice { message, hint });
        }
    }

    /// Adds the changes of a statement to the transaction, and returns them with its outcome.
    async fn write(
        &mut self,
        write: WriteStatement,
        names: &BTreeSet<String>,
        has_read: bool,
        unseen: Option<Box<(StatementCall, Invocation)>>,
    ) -> Result<(StatementOutcome, Chunk)> {
        let (time, rows) = self.rows_to_write(&write.source, names, write.table.fields.len()).await?;
        let WriteEffect { changes, returned } = write.effect(&rows)?;
        self.check_constraints(&write.table, &changes).await?;
        self.warn_of_expired(&write.table, &changes);
        match has_read {
            true => {
                self.transaction.relies_on(privileges(write.verb), &write.table);
                self.transaction.changes.add(write.table, &changes, RowOrigin::Computed)?;
            }
            false => self.transaction.insert(write.table, changes.clone(), unseen)?,
        }
        let verb = write.verb.tag();
        let outcome = match write.returning {
            Some(fields) => StatementOutcome::Returned(Answer { time, fields, rows: returned.into() }, verb),
            None => StatementOutcome::Done(format!("{verb} {}", returned.diffs().iter().sum::<i64>())),
        };
        Ok((outcome, changes))
    }

    async fn read(&mut self, fields: Vec<Field>, source: SelectSource, matters: bool) -> Result<Answer> {
        let (relation, order) = match source {
            SelectSource::Rows(rows) => return Ok(Answer { time: self.time(), fields, rows: rows.into() }),
            SelectSource::Query { relation, order } => (relation, order),
            SelectSource::View(id) => {
                let view = self.view(id);
                let relation = Operator::View { id, types: view.relation.types().to_vec() }.into();
                if self.transaction.is_empty() && self.transaction.read_set.rerun.stamp.is_none() {
                    if matters {
                        self.rely_on_views(&relation).await?;
                    }
                    let head = self.transaction.head();
                    let answer = self.interruptible(self.gateway.read_view(head, &view, self.freshness(), None)).await;
                    return Ok(Answer { fields, ..self.unless_revoked(answer, |answer| answer.time).await? });
                }
                (relation, view.order.clone())
            }
        };
        let content = self.query(&relation, matters).await;
        let content = self.unless_revoked(content, |content| content.time).await?;
        self.interruptible(self.gateway.sorted(content, fields, order)).await
    }

    /// Answers a query as the transaction sees it. If it `matters`, the commit may have to check that the answer still holds.
    async fn query(&mut self, relation: &Relation, matters: bool) -> Result<Content> {
        let own_bytes = overlay::estimate_bytes(relation, &self.transaction);
        let room = (own_bytes > 0).then(|| self.gateway.charge_statement(&self.caller, own_bytes));
        let _room = room.transpose().map_err(|error| {
            error.with_hint("The statement reads many rows that its own transaction has changed. COMMIT first.")
        })?;
        if matters {
            self.rely_on_own_rows(relation);
        }
        // To show a transaction its own rows, a view is replaced by its query, which the caller may have no right to.
        let relation = overlay::apply(relation, &self.transaction);
        let rights = self.gateway.rights(&self.caller)?;
        rights.check_query(&relation, self.transaction.catalog()).map_err(|_| behind_a_view())?;
        let at_stamp = self.transaction.read_set.rerun.at_stamp(relation.clone(), &self.transaction.head().catalog);
        // The binder checked neither the queries that replaced views nor the views that are hidden from the role.
        check_union_branches(self.transaction.catalog(), &at_stamp)?;
        if !self.transaction.is_empty() || at_stamp != relation {
            check_heights(&at_stamp).map_err(|error| error.with_hint("COMMIT first, and then read the view."))?;
        }
        match self.query_committed(&at_stamp, &rights, matters).await {
            // An error in data may quote a row that a view hides from the role.
            Err(error)
                if error.code.sqlstate().starts_with("22")
                    && rights.check_query(&at_stamp, self.transaction.catalog()).is_err() =>
            {
                Err(conflict().with_detail("One of its statements would fail at its stamp."))
            }
            outcome => outcome,
        }
    }

    /// Answers a query that mentions only what is committed, as a lookup if it can be one.
    async fn query_committed(&mut self, relation: &Relation, rights: &Rights, matters: bool) -> Result<Content> {
        if matters {
            self.rely_on_views(relation).await?;
        }
        let catalog = self.transaction.head().catalog.clone();
        if let Some(plan) = self.gateway.plan_lookup(&self.caller, &catalog, relation, Vec::new()).await?
            && let Some((content, probed)) =
                self.interruptible(self.gateway.lookup_with_inputs(&plan, &[], self.freshness())).await?
        {
            let ReadSet { deadlines, rerun, .. } = &mut self.transaction.read_set;
            for (id, rows) in probed.iter().filter(|(id, _)| matters && !rerun.is_at_stamp(*id)) {
                catalog.table(*id).into_iter().for_each(|table| deadlines.note_rows(table, rows));
            }
            return Ok(content);
        }
        if matters {
            self.rely_on_scans(relation).await?;
        }
        self.interruptible(self.gateway.query(catalog.guarded(relation.clone()), self.freshness(), rights)).await
    }
}

/// The error for a table that the role may not read. It does not name the table, since the role may not know that it
/// exists.
fn behind_a_view() -> Error {
    Error::new(Code::Forbidden, "permission denied for a table behind a view that this transaction has changed")
        .with_hint("COMMIT first, and then read the view.")
}
