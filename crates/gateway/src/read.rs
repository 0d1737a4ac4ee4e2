//! Reads views and runs ad-hoc queries.
//!
//! Invariant: every read is given a `head` that was fetched from the log after its request arrived. The read resolves
//! names in that catalog and answers at that time or later, so no gateway's answer is older than one that another
//! gateway has already given. Only a client that [accepts stale answers](crate::recent_heads) is given an older head.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use deltaflow_catalog::{Catalog, Item, View};
use deltaflow_cluster::{Content, RowSet, RowSorter, RowStore, unreadable};
use deltaflow_ir::Relation;
use deltaflow_log::Position;
use deltaflow_memory::MemoryClass;
use deltaflow_model::containment::contain;
use deltaflow_model::{Chunk, Code, CommitTime, Error, Field, Layout, Result, SortKey, Type, Value};
use deltaflow_scalar::MAX_PRECISION;
use tokio::sync::Semaphore;

use crate::Gateway;
use crate::access::{Principal, Rights, is_row_error};
use crate::budget::Allowance;
use crate::follow::PIECE_BYTES;
use crate::offload::{QUICK_ROWS, offload, offload_if};
use crate::recent_heads::{REFUSE_AFTER, too_stale};

/// A reader holds a block of each run of a sorted answer, so they are merged down to this many.
const MAX_SORTED_RUNS: usize = 4;
/// A large answer is sorted in turns of this length, between which other work gets the thread, and the read can be
/// cancelled.
const SORTING_TURN: Duration = Duration::from_millis(20);

/// Limits the large answers that are sorted at once. More would only divide the same memory into shorter runs.
static SORTS: Semaphore = Semaphore::const_new(2);

/// Rows in their order, as of one complete time. A row's diff is how many times it is listed.
pub(crate) struct Answer {
    pub time: CommitTime,
    pub fields: Vec<Field>,
    /// The rows, which may have more columns after those of `fields`.
    pub rows: RowSet,
}

/// How recent an answer must be.
#[derive(Clone, Copy)]
pub(crate) struct Freshness {
    /// The earliest time that will do. It is the time of a tick, at which the read's catalog was in force.
    pub at_least: CommitTime,
    /// Whether the client has limited the answer's staleness, and so would rather be refused than wait for that time.
    pub may_be_stale: bool,
}

impl Freshness {
    /// Awaits `wait`, which waits for the time that will do, but not for long if the client would rather be refused.
    pub(crate) async fn bound<T>(self, wait: impl Future<Output = Result<T>>) -> Result<T> {
        if !self.may_be_stale {
            return wait.await;
        }
        tokio::time::timeout(REFUSE_AFTER, wait).await.unwrap_or_else(|_| Err(too_stale()))
    }
}

impl Gateway {
    /// Reads a materialized view in its order, at the time `as_of` or else at its latest complete time.
    pub(crate) async fn read_view(
        &self,
        head: &Position,
        view: &View,
        freshness: Freshness,
        as_of: Option<CommitTime>,
    ) -> Result<Answer> {
        let content = self.view_content(head, view, freshness, as_of).await?;
        self.sorted(content, view.fields.clone(), view.order.clone()).await
    }

    /// Like [`Self::read_view`], but the rows are in no order, and have the columns that only the view's order needs.
    pub(crate) async fn view_content(
        &self,
        head: &Position,
        view: &View,
        freshness: Freshness,
        as_of: Option<CommitTime>,
    ) -> Result<Content> {
        if let Some(time) = as_of {
            head.check_view_had_name(&view.name, time)?;
        }
        let content = self.replicas.while_live(async {
            let feed = freshness.bound(self.replicas.view(view.id, freshness.at_least)).await?;
            let time = match as_of {
                Some(time) => declared(time, head)?,
                None => freshness.bound(feed.reach(freshness.at_least)).await?,
            };
            feed.read_as_of(time).await
        });
        unbroken(content.await?).map_err(|error| explain_broken(error, &head.catalog, view))
    }

    /// Says in the `error` of a query which of the views with these `names` is broken, if one is.
    pub(crate) fn naming_broken_view(&self, catalog: &Catalog, names: &BTreeSet<String>, error: Error) -> Error {
        let is_broken = |view: &&Arc<View>| self.replicas.view_if_heard(view.id).is_some_and(|feed| feed.is_broken());
        match names.iter().filter_map(|name| catalog.get(name)?.as_view()).find(is_broken) {
            Some(view) if error.detail.is_none() && is_row_error(&error) => explain_broken(error, catalog, view),
            _ => error,
        }
    }

    /// Sorts the rows by `order`, which may name columns beyond `fields`, and then by all their columns.
    pub(crate) async fn sorted(&self, content: Content, fields: Vec<Field>, order: Vec<SortKey>) -> Result<Answer> {
        let Content { time, rows, .. } = content;
        let rows = if !rows.is_large() {
            let sorted = offload_if(rows.len() > QUICK_ROWS, move || rows.chunk().sort(&order)).await;
            sorted.project(0..fields.len()).into()
        } else if order.iter().enumerate().all(|(column, &key)| key == SortKey::ascending(column)) {
            // The runs are in this order already, and so are shared with other readers.
            rows
        } else {
            sort_large(rows, order, self.replicas.row_store()).await?
        };
        Ok(Answer { time, fields, rows })
    }

    /// Charges the `rows` that a limited role does not share with other readers to the budget for answers, while they
    /// are sent. What fits in one piece is free, since every reader may hold a piece anyway.
    pub(crate) fn room_to_send(&self, caller: &Principal, rows: &RowSet) -> Result<Option<Allowance>> {
        // No answer is charged more than half the budget, so that a view of any size can be read.
        let bytes = rows.unshared_bytes().min(self.memory.limit_bytes(MemoryClass::SortedAnswers) / 2);
        if caller.limited().is_none() || bytes <= PIECE_BYTES {
            return Ok(None);
        }
        // Each token may be sent one answer however slowly others read theirs. Its rows go to disk if memory is short.
        let mut first = self.answer_allowance(caller);
        first.overdraw(bytes);
        if first.0.holders_other_bytes() == Some(0) {
            return Ok(Some(first));
        }
        drop(first);
        self.room_for_answer(caller, bytes).map(Some)
    }

    /// Charges `bytes` to the budget for answers that are being sent.
    pub(crate) fn room_for_answer(&self, caller: &Principal, bytes: usize) -> Result<Allowance> {
        let mut allowance = self.answer_allowance(caller);
        allowance.grow(bytes).map_err(|_| {
            Error::new(Code::Overloaded, "this node holds as many rows for slow readers as it may")
                .with_hint("Try again shortly, or at another node.")
        })?;
        Ok(allowance)
    }

    /// Runs an ad-hoc query as a dataflow, within the memory limit of the caller's role.
    pub(crate) async fn query(&self, relation: Relation, freshness: Freshness, rights: &Rights) -> Result<Content> {
        self.counters.queries.fetch_add(1, Ordering::Relaxed);
        let max_bytes = rights.limits().map(|limits| limits.query_bytes);
        unbroken(self.replicas.while_live(self.replicas.query(relation, freshness.at_least, max_bytes)).await?)
    }

    /// The catalog at the `time` of a read's answer.
    pub(crate) async fn catalog_at(&self, freshness: Freshness, time: CommitTime) -> Result<Arc<Catalog>> {
        self.read_log_through(freshness, time).await?;
        Ok(self.writer.catalog_at(time))
    }

    /// Waits until this gateway has read the log up to the `time` of a read's answer. The workers are seldom ahead of it,
    /// unless it is cut off from the log.
    pub(crate) async fn read_log_through(&self, freshness: Freshness, time: CommitTime) -> Result<()> {
        let mut log = self.writer.positions();
        if log.borrow().time >= time {
            Ok(())
        } else if freshness.may_be_stale {
            let reach = async { log.wait_for(|known| known.time >= time).await.map(drop).map_err(|_| too_stale()) };
            freshness.bound(reach).await
        } else {
            self.writer.head().await.map(drop)
        }
    }

    /// Fails if one of the `names` that a read resolved at `head` had another meaning or other columns by the `time` of its
    /// answer, which is then not true at that time. [`Self::was_overtaken`] says that such a read is to be made again.
    pub(crate) async fn check_names_held(
        &self,
        head: &Position,
        names: impl IntoIterator<Item = &String>,
        freshness: Freshness,
        time: CommitTime,
    ) -> Result<()> {
        let then = self.catalog_at(freshness, time).await?;
        let has_passed = |name: &String| {
            let [bound, later] = [&head.catalog, &then].map(|catalog| catalog.get(name));
            bound.map(Item::id) != self.writer.id_at(name, time) || bound.map(Item::fields) != later.map(Item::fields)
        };
        if then.version() > head.catalog.version() && names.into_iter().any(has_passed) {
            return Err(name_has_passed());
        }
        Ok(())
    }

    /// Whether a read may have failed only because a table or a view was replaced, revised or dropped after `head`, and so is
    /// worth making again, with what its names mean now. It fails if the log cannot say, since the `error` may then be untrue.
    pub(crate) async fn was_overtaken(&self, head: &Position, error: &Error) -> Result<bool> {
        let has_dropped = |later: Position| {
            head.catalog.materialized_views().any(|view| later.catalog.view(view.id).is_none())
                || head.catalog.tables().any(|table| later.catalog.table(table.id).is_none())
        };
        Ok(self.was_replaced(head, error).await? || is_of_lost_input(error) && has_dropped(self.writer.head().await?))
    }

    /// Like [`Self::was_overtaken`], but what has been dropped does not count.
    pub(crate) async fn was_replaced(&self, head: &Position, error: &Error) -> Result<bool> {
        if *error == name_has_passed() {
            return Ok(true);
        }
        if !is_of_lost_input(error) {
            return Ok(false);
        }
        let is_replaced = |later: &Catalog| {
            head.catalog.materialized_views().any(|view| {
                later.successor(&view.name, head.catalog.origin(view.id)).is_some_and(|next| next.id != view.id)
            }) || head.catalog.tables().any(|table| later.get(&table.name).is_some_and(|next| next.id() != table.id.0))
        };
        let is_revised = |later: &Catalog| {
            head.catalog.tables().any(|table| later.table(table.id).is_some_and(|next| next.revision > table.revision))
        };
        self.writer.head().await.map(|later| is_replaced(&later.catalog) || is_revised(&later.catalog))
    }
}

impl Answer {
    /// Makes an answer with one text column, and a row for each line of `text`.
    pub(crate) fn text(time: CommitTime, name: &str, text: &str) -> Self {
        let rows = Chunk::from_rows(&[Layout::Bytes], text.split('\n').map(|line| ([Value::from(line)], 1)));
        Self { time, fields: vec![Field { name: name.into(), ty: Type::Text, nullable: false }], rows: rows.into() }
    }
}

fn is_of_lost_input(error: &Error) -> bool {
    matches!(error.code, Code::UndefinedTable | Code::ViewSuspended)
}

fn name_has_passed() -> Error {
    Error::new(Code::UndefinedTable, "a table or view was replaced while it was being read")
}

/// Sorts a set of any size by `order`, through the disk if need be.
async fn sort_large(rows: RowSet, order: Vec<SortKey>, store: &RowStore) -> Result<RowSet> {
    let _permit = SORTS.acquire().await.expect("the semaphore is never closed");
    let mut unread = rows.stream();
    let mut sorter = RowSorter::new(store, rows.chunk()).ordered_by(order);
    loop {
        let turn = move || {
            let began = Instant::now();
            let mut has_more = true;
            while has_more && began.elapsed() < SORTING_TURN {
                has_more = unread.next().map(|rows| sorter.push(rows)).is_some() || sorter.step(MAX_SORTED_RUNS);
            }
            (unread, sorter, has_more)
        };
        let has_more;
        (unread, sorter, has_more) = offload(|| contain(turn)).await.map_err(unreadable)?;
        if !has_more {
            return offload(|| contain(|| sorter.finish_within(MAX_SORTED_RUNS))).await.map_err(unreadable);
        }
    }
}

/// Returns the type that clients are told. A computed numeric may have a known scale, but to clients it is a plain
/// `numeric`, as in PostgreSQL.
pub(crate) fn outward(ty: Type) -> Type {
    if matches!(ty, Type::Numeric(Some((MAX_PRECISION, _)))) { Type::Numeric(None) } else { ty }
}

/// Checks that a client's `time` is not beyond the head of the log. Such a time is a mistake, such as microseconds for
/// milliseconds, and waiting for it would hide that.
pub(crate) fn declared(time: CommitTime, head: &Position) -> Result<CommitTime> {
    if time <= head.time {
        return Ok(time);
    }
    Err(Error::new(Code::BadRequest, format!("time {time} has not come yet: the log is at {}", head.time))
        .with_hint("Give a time that was declared complete, in milliseconds since the Unix epoch."))
}

/// Adds what to do to an `error` that a row causes in `view`. Errors of the node or of the whole view have their own
/// hints.
pub(crate) fn explain_broken(error: Error, catalog: &Catalog, view: &View) -> Error {
    if matches!(error.code, Code::Unavailable | Code::UndefinedTable | Code::ViewSuspended | Code::Damaged) {
        return error;
    }
    let detail = format!("A row breaks view \"{}\", so it has no answer at this time.", view.name);
    error.with_detail(detail).with_hint(how_to_mend(catalog, view))
}

/// The hint for a view in which a row causes an error.
fn how_to_mend(catalog: &Catalog, view: &View) -> String {
    let is_append_only = |name: &String| catalog.get(name).and_then(Item::as_table).is_some_and(|it| it.append_only);
    let mut hint =
        String::from("SHOW ERRORS FROM the view lists the row. Delete or replace it, and the view will recover.");
    if catalog.tables_under(&view.relation).iter().any(is_append_only) {
        hint += " If its table is append-only, an administrator can remove it with PURGE FROM table WHERE condition.";
    }
    hint
}

/// Returns the content, or its first error if some row causes one.
fn unbroken(content: Content) -> Result<Content> {
    match content.errors.iter().find(|(copies, _)| *copies > 0) {
        Some((_, error)) => Err(error.clone()),
        None => Ok(content),
    }
}
