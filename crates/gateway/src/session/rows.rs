//! The statements that read and change rows, and what the transaction must remember of each.

use std::collections::BTreeSet;

use deltaflow_cluster::{Content, unreadable};
use deltaflow_ir::{Operator, Relation};
use deltaflow_model::containment::contain;
use deltaflow_model::{Code, CommitTime, Error, Field, Result};
use deltaflow_plan::{check_heights, check_union_branches};
use deltaflow_sql::{SelectSource, Statement, WriteEffect, WriteStatement};

use super::call::StatementCall;
use super::overlay;
use super::state::{SqlSession, StatementOutcome};
use super::transaction::Step;
use crate::access::privileges;
use crate::offload::{QUICK_ROWS, offload_if};
use crate::read::Answer;

impl SqlSession {
    /// Executes a `SELECT` or a write that was bound at `now`. `is_told` says whether the client sees the outcome
    /// before the commit.
    pub(super) async fn touch_rows(
        &mut self,
        call: &StatementCall,
        statement: Statement,
        now: CommitTime,
        is_told: bool,
    ) -> Result<StatementOutcome> {
        let (outcome, matters) = match statement {
            Statement::Select { fields, source, locks, assignments } => {
                let matters = self.note_read(&source, locks, false);
                let reads_rows = !matches!(source, SelectSource::Rows(_));
                let answer = self.read(fields, source).await?;
                if reads_rows {
                    self.seen = self.seen.max(answer.time);
                }
                if !answer.rows.is_empty() {
                    self.set_all(assignments).await?;
                }
                (StatementOutcome::Rows(answer), matters)
            }
            Statement::CopyOut { fields, source, spelling } => {
                let matters = self.note_read(&source, false, false);
                let answer = self.read(fields, source).await?;
                self.seen = self.seen.max(answer.time);
                (StatementOutcome::CopyOut(answer, spelling), matters)
            }
            Statement::Write(write) => {
                self.transaction.read_set.note_write_target(&write.table.name);
                let matters = self.note_read(&write.source, false, true);
                (self.write(write, matters).await?, matters)
            }
            _ => unreachable!("the statement touches no rows"),
        };
        if matters {
            self.transaction.note(Step::Read { call: call.clone(), now, told: is_told.then(|| outcome.digest()) })?;
        }
        Ok(outcome)
    }

    /// Adds a read to the read set if it belongs there, and returns whether it must be repeated if the transaction runs
    /// again. A plain `SELECT` must be repeated only if it may see rows that the transaction has computed, since the
    /// client might otherwise act on rows that are never committed.
    fn note_read(&mut self, source: &SelectSource, locks: bool, writes: bool) -> bool {
        let catalog = self.transaction.catalog();
        let locks = locks || self.settings.is_serializable();
        let is_plain = !(locks || writes);
        let tables: BTreeSet<String> = match source {
            SelectSource::Rows(_) => return false,
            _ if is_plain && self.transaction.is_empty() => BTreeSet::new(),
            SelectSource::View(id) => catalog.tables_under(&self.view(*id).relation),
            SelectSource::Query { relation, .. } => catalog.tables_under(relation),
        };
        let head = self.transaction.head().clone();
        let transaction = &mut self.transaction;
        transaction.has_read = true;
        let sees_own_rows =
            |table: &String| transaction.read_set.depends_on(table) && transaction.changes.touches(table);
        if is_plain {
            return tables.iter().any(sees_own_rows);
        }
        transaction.read_set.read(&head, tables, locks);
        true
    }

    async fn write(&mut self, write: WriteStatement, has_read: bool) -> Result<StatementOutcome> {
        let (time, rows) = match &write.source {
            SelectSource::Rows(rows) => (self.time(), rows.clone()),
            SelectSource::Query { relation, .. } => {
                // The rows are sorted, so that their order does not depend on the workers.
                let Content { time, rows, .. } = self.query(relation).await?;
                self.seen = self.seen.max(time);
                let is_long = rows.is_large() || rows.len() > QUICK_ROWS;
                (time, offload_if(is_long, move || contain(|| rows.to_chunk().sort(&[]))).await.map_err(unreadable)?)
            }
            SelectSource::View(_) => unreachable!("a write has its own columns"),
        };
        let WriteEffect { changes, returned } = write.effect(&rows)?;
        match has_read {
            true => {
                self.transaction.relies_on(privileges(write.verb), &write.table);
                self.transaction.changes.add(write.table, &changes)?;
            }
            false => self.transaction.insert(write.table, changes)?,
        }
        let verb = write.verb.tag();
        Ok(match write.returning {
            Some(fields) => StatementOutcome::Returned(Answer { time, fields, rows: returned.into() }, verb),
            None => StatementOutcome::Done(format!("{verb} {}", returned.diffs().iter().sum::<i64>())),
        })
    }

    async fn read(&self, fields: Vec<Field>, source: SelectSource) -> Result<Answer> {
        let head = self.transaction.head();
        let (relation, order) = match source {
            SelectSource::Rows(rows) => return Ok(Answer { time: head.time, fields, rows: rows.into() }),
            SelectSource::Query { relation, order } => (relation, order),
            SelectSource::View(id) => {
                let view = self.view(id);
                if self.transaction.is_empty() {
                    let answer = self.interruptible(self.gateway.read_view(head, &view, self.freshness(), None)).await;
                    return Ok(Answer { fields, ..self.unless_revoked(answer, |answer| answer.time).await? });
                }
                (Operator::View { id, types: view.relation.types().to_vec() }.into(), view.order.clone())
            }
        };
        let content = self.unless_revoked(self.query(&relation).await, |content| content.time).await?;
        self.interruptible(self.gateway.sorted(content, fields, order)).await
    }

    async fn query(&self, relation: &Relation) -> Result<Content> {
        // To show a transaction its own rows, a view is replaced by its query, which the caller may have no right to.
        let relation = overlay::apply(relation, &self.transaction);
        let rights = self.gateway.rights(&self.caller)?;
        rights.check_query(&relation, self.transaction.catalog()).map_err(|_| behind_a_view())?;
        // The binder checked neither the queries that replaced views nor the views that are hidden from the role.
        check_union_branches(self.transaction.catalog(), &relation)?;
        if !self.transaction.is_empty() {
            check_heights(&relation).map_err(|error| error.with_hint("COMMIT first, and then read the view."))?;
        }
        let head = self.transaction.head();
        if let Some(plan) = self.gateway.plan_lookup(&self.caller, &head.catalog, &relation, Vec::new()).await?
            && let Some(content) = self.interruptible(self.gateway.lookup(&plan, &[], self.freshness())).await?
        {
            return Ok(content);
        }
        self.interruptible(self.gateway.query(relation, self.freshness(), &rights)).await
    }
}

impl StatementOutcome {
    /// A hash of the outcome, which is equal for two outcomes that tell the client the same.
    pub(super) fn digest(&self) -> u64 {
        match self {
            Self::Done(tag) => xxhash_rust::xxh3::xxh3_64(tag.as_bytes()),
            Self::Rows(answer) | Self::Returned(answer, _) | Self::CopyOut(answer, _) => answer.rows.checksum(),
            _ => unreachable!("no other outcome depends on rows"),
        }
    }
}

/// The error for a table that the role may not read. It does not name the table, since the role may not know that it
/// exists.
fn behind_a_view() -> Error {
    Error::new(Code::Forbidden, "permission denied for a table behind a view that this transaction has changed")
        .with_hint("COMMIT first, and then read the view.")
}
