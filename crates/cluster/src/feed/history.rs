//! What is known of one view: its content at one time, and its changes on either side of that.
//!
//! ```text
//!   since              base                 complete
//!     ├───u───u───u──────┼──u───u───u───u───────┤
//! ```
//!
//! Invariant: the view's content at any time from `since` to `complete` is the base, plus or minus the updates in
//! between. Appending is therefore constant work, and the base is moved up by whoever has computed a later one.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use deltaflow_dataflow::Changes;
use deltaflow_model::{Chunk, CommitTime, Diff, Error, diffs};
use serde::{Deserialize, Serialize};

use super::update::Update;

/// History is measured in marks, not by the clock, so that downtime of any length uses up only one.
const MARK_EVERY: Duration = Duration::from_secs(1);
/// The promised minute, and slack for restarts and for readers on their way.
const MARKS_KEPT: usize = 68;
/// Even a trickle of changes to a large view is folded in this soon, so that its history stays short.
const REBASE_WITHIN: Duration = Duration::from_secs(300);
/// An update costs about as much to unpack as this many rows, however few it has.
const UPDATE_WEIGHT_ROWS: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct History {
    pub(crate) outline: Outline,
    /// The whole content at its time, as one change from nothing.
    pub(crate) base: Arc<Update>,
    /// Every change later than `since`, by rising time.
    pub(crate) updates: VecDeque<Arc<Update>>,
}

/// The part of a history that is not rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Outline {
    pub(crate) since: CommitTime,
    pub(crate) complete: CommitTime,
    checksum_since: u64,
    /// Times at which the view was complete, at least [`MARK_EVERY`] apart.
    marks: VecDeque<CommitTime>,
}

/// A view's whole content at one time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Content {
    pub time: CommitTime,
    /// Consolidated, in no particular order.
    pub rows: Chunk,
    /// While there are any, reads of the view should fail.
    pub errors: Vec<(Diff, Error)>,
}

/// All that is needed to work out a [`Content`], so that the work is done with no lock held.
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

    /// Takes in all the changes from `complete` to `through`.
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

    pub(super) fn checksum_at(&self, time: CommitTime) -> u64 {
        let last = self.count_through(time).checked_sub(1);
        last.map_or(self.outline.checksum_since, |last| self.updates[last].checksum())
    }

    /// A complete time later than `after`, and not so much later that the changes up to it are a burden.
    pub(super) fn stride(&self, after: CommitTime) -> CommitTime {
        let Outline { marks, complete, .. } = &self.outline;
        let far_enough = after.saturating_add(MARK_EVERY);
        marks.get(marks.partition_point(|&mark| mark < far_enough)).copied().unwrap_or(*complete)
    }

    pub(super) fn deferred_read(&self, time: CommitTime) -> DeferredContent {
        let (from, to) = (time.min(self.base.time()), time.max(self.base.time()));
        DeferredContent { time, base: self.base.clone(), updates: self.between(from, to).cloned().collect() }
    }

    /// Whether the updates since the base outweigh it, so that moving it up costs a constant for each change.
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

    /// Forgets what is older than the promised minute, unless the base still needs it.
    pub(super) fn trim(&mut self) {
        let marks = &mut self.outline.marks;
        marks.drain(..marks.len().saturating_sub(MARKS_KEPT));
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

    fn count_through(&self, time: CommitTime) -> usize {
        // Nearly every question is about the last tick or two, and a search would miss the cache at each step.
        let near_end = self.updates.iter().rev().take(3).position(|update| update.time() <= time);
        near_end
            .map_or_else(|| self.updates.partition_point(|update| update.time() <= time), |n| self.updates.len() - n)
    }
}

impl DeferredContent {
    pub(super) fn weight(&self) -> usize {
        self.updates.iter().fold(self.base.weight(), |sum, update| sum + update.weight() + UPDATE_WEIGHT_ROWS)
    }

    pub(super) fn read(self) -> Content {
        let Changes { rows, errors } = self.base.changes();
        if self.updates.is_empty() {
            return Content { time: self.time, rows, errors };
        }
        let sign = if self.time < self.base.time() { -1 } else { 1 };
        let (mut parts, mut errors) = (vec![rows], errors);
        for changes in self.updates.iter().map(|update| update.changes()) {
            parts.push(if sign < 0 { changes.rows.negate() } else { changes.rows });
            errors.extend(changes.errors.into_iter().map(|(diff, error)| (sign * diff, error)));
        }
        let rows = Chunk::concat(&parts).consolidate();
        assert!(rows.diffs().iter().all(|&copies| copies > 0), "a view lacks a row that it lost by {}", self.time);
        // Readers may count the rows, or drop columns and consolidate them again, with no fear of overflow.
        diffs::volume(rows.diffs());
        Content { time: self.time, rows, errors: consolidate(errors) }
    }
}

impl Content {
    /// The changes to the first `width` columns that lead here from `earlier`.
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
