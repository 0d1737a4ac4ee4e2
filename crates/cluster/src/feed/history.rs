//! The recent history of one view: its content at one time, called the base, and its changes before and after that.
//!
//! ```text
//!   since              base                 complete
//!     ├───u───u───u──────┼──u───u───u───u───────┤
//! ```
//!
//! Invariant: the view's content at any time from `since` to `complete` is the base, plus or minus the updates in
//! between. Appending an update therefore takes constant time, and a background task moves the base forward.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use deltaflow_dataflow::Changes;
use deltaflow_model::{Chunk, CommitTime, Diff, Error, diffs};
use serde::{Deserialize, Serialize};

use super::update::Update;

/// The least distance between marks. History is measured in marks rather than in time, so that an outage of any length
/// uses up only one mark.
const MARK_EVERY: Duration = Duration::from_secs(1);
/// Enough marks for the promised minute of history, with slack for restarts and for reads that are under way.
const MARKS_KEPT: usize = 68;
/// The longest that a change waits to be merged into the base, so that a large, slowly changing view has a short
/// history.
const REBASE_WITHIN: Duration = Duration::from_secs(300);
/// An update costs about as much to unpack as this many rows, however few it has.
const UPDATE_WEIGHT_ROWS: usize = 16;

/// A view's content and changes, from which it can be read at any time from `outline.since` to `outline.complete`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct History {
    pub(crate) outline: Outline,
    /// The view's whole content at one time, stored as a single change from empty.
    pub(crate) base: Arc<Update>,
    /// Every change later than `outline.since`, in order of time.
    pub(crate) updates: VecDeque<Arc<Update>>,
}

/// The times and checksum of a history, without its rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Outline {
    /// The earliest time at which the view can be read.
    pub(crate) since: CommitTime,
    /// The latest time at which the view is complete.
    pub(crate) complete: CommitTime,
    /// The checksum of the view's content at `since`.
    checksum_since: u64,
    /// Times at which the view was complete, at least [`MARK_EVERY`] apart.
    marks: VecDeque<CommitTime>,
}

/// A view's whole content at one time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Content {
    /// The complete time as of which the view was read.
    pub time: CommitTime,
    /// The view's rows, consolidated and in no particular order.
    pub rows: Chunk,
    /// The errors that computing the view has raised, with their counts. While there are any, reads should fail.
    pub errors: Vec<(Diff, Error)>,
}

/// The base and updates that add up to a view's [`Content`], so that they can be summed without holding a lock.
pub(super) struct DeferredContent {
    time: CommitTime,
    base: Arc<Update>,
    updates: Vec<Arc<Update>>,
}

impl History {
    pub(super) fn begin(time: CommitTime, content: &Changes) -> Self {
        let base = Arc::new(Update::new(time, content, 0));
        let outline = Outline { since: time, complete: time, checksum_since: base.checksum(), marks: [time].into() };
        Self { outline, base, updates: VecDeque::new() }
    }

    /// Appends `updates`, which must be all the changes after the current complete time and up to `through`.
    pub(super) fn extend(&mut self, updates: impl IntoIterator<Item = Arc<Update>>, through: CommitTime) {
        let Outline { complete, marks, .. } = &mut self.outline;
        assert!(through > *complete, "{through} reopens completed time {complete}");
        let mut last = *complete;
        for update in updates {
            assert!(last < update.time() && update.time() <= through, "a change at {} is out of order", update.time());
            last = update.time();
            self.updates.push_back(update);
        }
        *complete = through;
        if marks.back().is_none_or(|&mark| through.since(mark) >= MARK_EVERY) {
            marks.push_back(through);
        }
    }

    /// The updates later than `after`, and no later than `through`.
    pub(crate) fn between(&self, after: CommitTime, through: CommitTime) -> impl Iterator<Item = &Arc<Update>> {
        let end = self.count_through(through);
        self.updates.range(self.count_through(after).min(end)..end)
    }

    /// Whether the history is as long as it gets.
    pub(super) fn is_full(&self) -> bool {
        self.outline.marks.len() >= MARKS_KEPT
    }

    pub(super) fn checksum_at(&self, time: CommitTime) -> u64 {
        let last = self.count_through(time).checked_sub(1);
        last.map_or(self.outline.checksum_since, |last| self.updates[last].checksum())
    }

    /// Returns a complete time one or two marks after `after`, or else the latest, so that a reader advances in small
    /// steps.
    pub(super) fn stride(&self, after: CommitTime) -> CommitTime {
        let Outline { marks, complete, .. } = &self.outline;
        let far_enough = after.saturating_add(MARK_EVERY);
        marks.get(marks.partition_point(|&mark| mark < far_enough)).copied().unwrap_or(*complete)
    }

    /// Collects what is needed to compute the view's content at `time`.
    pub(super) fn deferred_read(&self, time: CommitTime) -> DeferredContent {
        let from = time.min(self.base.time());
        let to = time.max(self.base.time());
        DeferredContent { time, base: self.base.clone(), updates: self.between(from, to).cloned().collect() }
    }

    /// Whether the base should be moved forward. That is so once the later updates outweigh it, which keeps the
    /// amortized cost of a change constant, or once the oldest of them has waited for [`REBASE_WITHIN`].
    pub(super) fn wants_rebase(&self) -> bool {
        let pending = || self.between(self.base.time(), self.outline.complete);
        pending().next().is_some_and(|oldest| self.outline.complete.since(oldest.time()) > REBASE_WITHIN)
            || pending().map(|update| update.weight() + UPDATE_WEIGHT_ROWS).sum::<usize>() > self.base.weight()
    }

    pub(super) fn rebase(&mut self, base: Arc<Update>) {
        if base.time() > self.base.time() {
            assert_eq!(base.checksum(), self.checksum_at(base.time()), "content is the sum of its changes");
            self.base = base;
        }
    }

    /// Drops the updates that are older than the oldest mark to be kept, unless they are later than the base.
    pub(super) fn trim(&mut self) {
        let marks = &mut self.outline.marks;
        marks.drain(..marks.len().saturating_sub(MARKS_KEPT));
        debug_assert!(!marks.is_empty(), "a history begins with a mark, and trimming keeps the latest");
        let oldest_mark = marks[0];
        let since = match self.between(self.base.time(), oldest_mark).next() {
            Some(_) => self.base.time(),
            None => oldest_mark,
        };
        if since > self.outline.since {
            self.outline.checksum_since = self.checksum_at(since);
            self.outline.since = since;
            self.updates.drain(..self.count_through(since));
        }
    }

    /// The number of updates at `time` or earlier.
    fn count_through(&self, time: CommitTime) -> usize {
        // Nearly every call is about the last tick or two, and a binary search would miss the CPU cache at each step.
        let near_end = self.updates.iter().rev().take(3).position(|update| update.time() <= time);
        near_end
            .map_or_else(|| self.updates.partition_point(|update| update.time() <= time), |n| self.updates.len() - n)
    }
}

impl DeferredContent {
    pub(super) fn weight(&self) -> usize {
        self.updates.iter().fold(self.base.weight(), |sum, update| sum + update.weight() + UPDATE_WEIGHT_ROWS)
    }

    /// Sums the base and the updates.
    ///
    /// For example, with a base at time 10 and updates at 8, 10 and 12, the content at 12 is the base plus the update
    /// at 12, and the content at 8 is the base minus the update at 10.
    pub(super) fn read(self) -> Content {
        let Changes { rows, errors } = self.base.changes();
        if self.updates.is_empty() {
            return Content { time: self.time, rows, errors };
        }
        let sign = if self.time < self.base.time() { -1 } else { 1 };
        let mut parts = vec![rows];
        let mut errors = errors;
        for changes in self.updates.iter().map(|update| update.changes()) {
            parts.push(if sign < 0 { changes.rows.negate() } else { changes.rows });
            errors.extend(changes.errors.into_iter().map(|(diff, error)| (sign * diff, error)));
        }
        let rows = Chunk::concat(&parts).consolidate();
        assert!(rows.diffs().iter().all(|&copies| copies > 0), "a view lacks a row that it lost by {}", self.time);
        // This panics if the diffs overflow, so that readers can count or consolidate the rows without checking again.
        diffs::volume(rows.diffs());
        Content { time: self.time, rows, errors: consolidate(errors) }
    }
}

impl Content {
    /// Returns the changes that turn the first `width` columns of `earlier` into those of this content.
    pub fn less(self, earlier: Self, width: usize) -> Changes {
        let rows = Chunk::concat(&[earlier.rows.project(0..width).negate(), self.rows.project(0..width)]).consolidate();
        let mut errors = self.errors;
        for (copies, error) in earlier.errors {
            match errors.iter_mut().find(|(_, known)| *known == error) {
                Some((known, _)) => *known = diffs::add(*known, -copies),
                None => errors.push((-copies, error)),
            }
        }
        errors.retain(|(copies, _)| *copies != 0);
        Changes { rows, errors }
    }

    pub(super) fn pack(self) -> Arc<Update> {
        Arc::new(Update::new(self.time, &Changes { rows: self.rows, errors: self.errors }, 0))
    }
}

fn consolidate(errors: Vec<(Diff, Error)>) -> Vec<(Diff, Error)> {
    let mut sums = BTreeMap::new();
    for (diff, error) in errors {
        let (sum, _) = sums.entry((error.code, error.message.clone())).or_insert((0, error));
        *sum = diffs::add(*sum, diff);
    }
    sums.into_values().filter(|(diff, _)| *diff != 0).collect()
}
