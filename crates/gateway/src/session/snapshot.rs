//! `REPEATABLE READ`: answers each read of a transaction as of its first.
//!
//! Tables keep no history, so a later read is made as usual, and the log is then asked whether any table behind it has
//! been written to since. If one has, or if time may have changed the answer, the read is made again from the history of
//! its materialized views. Nothing is leased, so a transaction that only reads delays no writer. One that writes is checked as a serializable one is.
//!
//! Invariant: until the transaction changes something, an answer that the client sees holds at the snapshot's time.

use std::collections::BTreeSet;

use deltaflow_catalog::{Catalog, Item};
use deltaflow_ir::{Operator, Relation};
use deltaflow_log::Reading;
use deltaflow_model::{Chunk, Code, CommitTime, Error, Result, SortKey, TableId, Type, ViewId};
use deltaflow_scalar::Expr;
use deltaflow_sql::{SelectSource, Statement};
use foldhash::HashMap;
use futures::FutureExt;

use super::call::{BoundCall, StatementCall};
use super::commit::conflict;
use super::expiry::{clocked_tables, ids_under, reads_clock};
use super::overlay::constant_of;
use super::state::{SqlSession, StatementOutcome};
use super::transaction::Step;
use crate::read::Answer;

/// The most rows, and the most bytes of their values, that are taken from a view's history for one query. The rows
/// become constants of the query, which the workers copy and hash while they plan it.
const MAX_ROWS: i64 = 50_000;
const MAX_VALUE_BYTES: usize = 4 << 20;

impl SqlSession {
    /// Whether `statement` must be answered by [`Self::read_snapshot`].
    pub(super) fn is_in_snapshot(&self, statement: &Statement) -> bool {
        self.settings.reads_from_snapshot()
            && self.is_in_block()
            && self.transaction.is_empty()
            && matches!(statement, Statement::Select { .. } | Statement::CopyOut { .. })
    }

    /// Executes a `SELECT` or a `COPY TO` as of the transaction's snapshot, which the first that reads a table takes.
    pub(super) async fn read_snapshot(
        &mut self,
        call: &StatementCall,
        bound: BoundCall,
        is_told: bool,
    ) -> Result<StatementOutcome> {
        let (Statement::Select { source, .. } | Statement::CopyOut { source, .. }) = &bound.statement else {
            unreachable!("the statement only reads");
        };
        let mut source = source.clone();
        let catalog = self.transaction.head().catalog.clone();
        let items = items_behind(&catalog, &bound.mentions);
        if let Some((_, then)) = &self.transaction.snapshot
            && !items.iter().all(|item| then.get(item.name()).is_some_and(|earlier| means_the_same(earlier, item)))
        {
            return Err(changed());
        }
        let mut outcome = self.touch_rows(call, bound, is_told).await?;
        let (StatementOutcome::Rows(answer) | StatementOutcome::CopyOut(answer, _)) = &mut outcome else {
            unreachable!("the statement gives rows");
        };
        if items.is_empty() {
            return Ok(outcome);
        }
        let (time, _) = *self.transaction.snapshot.get_or_insert((answer.time, catalog));
        if answer.time == time || matches!(source, SelectSource::Rows(_)) {
            if let SelectSource::Query { relation, .. } = source {
                self.transaction.read_set.deadlines.note_whole(relation);
            }
            return Ok(outcome);
        }
        // A plain view with `EMIT FINAL` and an archive's view go by the time of the read, which is to be the snapshot's.
        let mut is_read_again = false;
        if let SelectSource::Query { relation, order } = &mut source
            && clocked_tables(&self.transaction.head().catalog, relation).is_some()
        {
            *relation = with_clock_at(relation, time);
            *answer = self.answer_like(answer, relation.clone(), order.clone()).await?;
            is_read_again = true;
        }
        let tables = Vec::from_iter(items.iter().filter_map(Item::as_table).map(|table| table.id));
        let reading = Some(Reading { tables, time, expires: None });
        if self.gateway.writer.transact_if(Vec::new(), items, reading, None).await?.is_none()
            || self.may_have_aged(&source, answer.time).await?
        {
            *answer = match self.read_history(answer, source, time).await {
                Err(error) if matches!(error.code, Code::HistoryGone | Code::Conflict) => return Err(changed()),
                earlier => earlier?,
            };
            is_read_again = true;
        }
        // A commit that runs the statement again must compare with the answer that the client gets.
        if is_read_again && let Some(Step::Read { told: Some(told), .. }) = self.transaction.steps.last_mut() {
            *told = outcome.digest().await?;
        }
        Ok(outcome)
    }

    /// Whether the passing of time may have changed the answer of `source` between the snapshot and `answered_at`.
    async fn may_have_aged(&mut self, source: &SelectSource, answered_at: CommitTime) -> Result<bool> {
        let (time, then) = self.transaction.snapshot.clone().expect("the transaction has read");
        let from = time.min(answered_at);
        let through = time.max(answered_at);
        let catalog = self.transaction.head().catalog.clone();
        let query = match source {
            SelectSource::Rows(_) => return Ok(false),
            SelectSource::Query { relation, .. } => relation.clone(),
            &SelectSource::View(id) => Operator::View { id, types: self.view(id).relation.types().to_vec() }.into(),
        };
        let expires =
            |id: &TableId| [&then, &catalog].iter().any(|it| it.table(*id).is_some_and(|it| it.retention.is_some()));
        // These are the tables for which only the workers can tell.
        let mut doubtful = BTreeSet::new();
        for part in query.parts() {
            match part.operator() {
                Operator::Table(table)
                    if expires(&table.id) && !self.outlasts_expiry(&query, table, through).await? =>
                {
                    doubtful.insert(table.id);
                }
                &Operator::View { id, .. } => {
                    let tables = Vec::from_iter(ids_under(&catalog, part).into_iter().filter(expires));
                    let is_clocked = reads_clock(&catalog, part);
                    if tables.is_empty() && !is_clocked {
                        continue;
                    }
                    let replicas = &self.gateway.replicas;
                    let has_changed = async { replicas.view(id, through).await?.has_changed(from, through).await };
                    match self.interruptible(replicas.while_live(has_changed)).await {
                        Ok(false) => {}
                        Err(error) if error.code != Code::HistoryGone => return Err(error),
                        Err(_) if !is_clocked => doubtful.extend(tables),
                        _ => return Ok(true),
                    }
                }
                _ => {}
            }
        }
        let doubtful = Vec::from_iter(doubtful);
        if !self.interruptible(self.gateway.replicas.have_kept_rows(&doubtful, from, through).map(Ok)).await? {
            return Ok(true);
        }
        self.transaction.read_set.deadlines.note_whole(query);
        Ok(false)
    }

    /// Computes the `latest` answer of `source` again, from what its views held at `time`.
    async fn read_history(&self, latest: &Answer, source: SelectSource, time: CommitTime) -> Result<Answer> {
        let fields = latest.fields.clone();
        let head = self.transaction.head();
        let (relation, order) = match source {
            SelectSource::Rows(_) => unreachable!("constants are in no table"),
            SelectSource::Query { relation, order } => (relation, order),
            SelectSource::View(id) => {
                let view = self.view(id);
                let answer = self.gateway.read_view(head, &view, self.freshness(), Some(time));
                return Ok(Answer { fields, ..self.interruptible(answer).await? });
            }
        };
        let mut rewritten: HashMap<&Relation, Relation> = HashMap::default();
        for part in relation.parts() {
            let earlier = match part.operator() {
                Operator::Table(_) => return Err(changed()),
                Operator::View { id, types } => self.view_as_of(*id, time).await?.select(0..types.len()),
                operator => operator.map_inputs(|input| rewritten[input].clone()).into(),
            };
            rewritten.insert(part, earlier);
        }
        self.answer_like(latest, rewritten[&relation].clone(), order).await
    }

    /// Runs a `query` that has the columns of the `latest` answer.
    async fn answer_like(&self, latest: &Answer, query: Relation, order: Vec<SortKey>) -> Result<Answer> {
        let rights = self.gateway.rights(&self.caller)?;
        let content = self.interruptible(self.gateway.query(query, self.freshness(), &rights)).await?;
        self.interruptible(self.gateway.sorted(content, latest.fields.clone(), order)).await
    }

    /// A constant relation with the rows that a view had at `time`.
    async fn view_as_of(&self, id: ViewId, time: CommitTime) -> Result<Relation> {
        let view = self.view(id);
        let content = self.gateway.view_content(self.transaction.head(), &view, self.freshness(), Some(time));
        let rows = self.interruptible(content).await?.rows;
        if rows.value_bytes() > MAX_VALUE_BYTES {
            return Err(changed());
        }
        let gather = move || {
            let pieces = Vec::from_iter(rows.stream());
            let rows = if pieces.is_empty() { rows.chunk().filter(|_| false) } else { Chunk::concat(&pieces) };
            let is_small = rows.diffs().iter().sum::<i64>() <= MAX_ROWS;
            is_small.then(|| constant_of(view.relation.types().to_vec(), &rows)).ok_or_else(changed)
        };
        self.gateway.interpret(&self.caller, gather).await
    }
}

/// `query` with `time` in place of each `now()`.
fn with_clock_at(query: &Relation, time: CommitTime) -> Relation {
    let now = Expr::Literal(time.as_event_time().0.into(), Type::TimestampTz);
    query.rewrite(|_, mut operator| {
        operator.exprs_mut().into_iter().for_each(|expr| expr.replace_now(&now));
        operator.into()
    })
}

/// The tables and views with these `names`, and all that those views read.
pub(super) fn items_behind(catalog: &Catalog, names: &BTreeSet<String>) -> Vec<Item> {
    let mut seen = BTreeSet::new();
    let mut items = Vec::new();
    let mut unvisited = Vec::from_iter(names);
    while let Some(name) = unvisited.pop() {
        if let Some(item) = catalog.get(name).filter(|_| seen.insert(name)) {
            unvisited.extend(item.as_view().into_iter().flat_map(|view| &view.dependencies));
            items.push(item.clone());
        }
    }
    items
}

/// Whether two definitions give the same rows, provided that nothing behind them has changed. A view's id says nothing
/// about that, since it changes whenever the view is planned again.
pub(super) fn means_the_same(earlier: &Item, later: &Item) -> bool {
    let is_same = match (earlier, later) {
        (Item::Table(earlier), Item::Table(later)) => (earlier.id, earlier.revision) == (later.id, later.revision),
        (Item::View(earlier), Item::View(later)) => {
            (&earlier.sql, &earlier.dependencies, &earlier.resolution)
                == (&later.sql, &later.dependencies, &later.resolution)
        }
        _ => false,
    };
    is_same && earlier.fields() == later.fields()
}

fn changed() -> Error {
    conflict()
        .with_detail("What this statement reads has changed or expired since the transaction's first read.")
        .with_hint("Use READ COMMITTED, or read only small materialized views, within a minute of the first.")
}
