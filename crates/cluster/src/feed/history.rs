//! The recent history of one view: its content at one time, called the base, and its changes before and after that.
//!
//! ```text
//!   since              base                 complete
//!     ├───u───u───u──────┼──u───u───u───u───────┤
//! ```
//!
//! Invariant: the view's content at any time from `since` to `complete` is the base, plus or minus the updates in
//! between. Appending an update therefore takes constant time, and a background task moves the base forward.
//!
//! Invariant: only updates up to the base are bundled, and they are earlier than all the others.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_dataflow::{ChangeSet, SortedRun};
use deltaflow_model::{CommitTime, Diff, Error, ranges_within};
use serde::{Deserialize, Serialize};

use super::bundle::UpdateBundle;
use super::content::DeferredContent;
use super::update::Update;

/// The least distance between marks. History is measured in marks rather than in time, so that an outage of any length
/// uses up only one mark.
const MARK_EVERY: Duration = Duration::from_secs(1);
/// Enough marks for the promised minute of history, with slack for restarts and for reads that are under way.
const MARKS_KEPT: usize = 68;
/// The longest that a change waits to be merged into the base, so that a large, slowly changing view has a short
/// history.
const REBASE_WITHIN: Duration = Duration::from_secs(300);
/// The most marks that are kept for a [pin](super::HistoryPin), which is an hour of them.
const MAX_PINNED_MARKS: usize = 3600;
/// The runs that are kept for pins may take this many times the size of the base, which allows for the whole view to
/// change twice.
const MAX_PINNED_BASES: usize = 4;
/// The memory that an update takes besides its rows.
const UPDATE_BYTES: usize = size_of::<Update>() + 32;
/// The same for a run, besides its blocks.
const RUN_BYTES: usize = 300;
/// The most that goes into one bundle. A reader of old changes unpacks whole bundles, and this takes under a millisecond.
const BUNDLE_BYTES: usize = 64 << 10;
/// Updates are not bundled until there are this many, since fewer would compress badly.
const MIN_BUNDLED_UPDATES: usize = 32;
/// Nor are those that readers who keep up may have yet to read.
const BUNDLED_AFTER: Duration = Duration::from_secs(2);

/// A view's content and changes, from which it can be read at any time from `outline.since` to `outline.complete`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct History {
    pub(crate) outline: Outline,
    /// The view's whole content at one time, stored as a single change from empty.
    pub(crate) base: Arc<Update>,
    /// The oldest changes, if memory has been short. The first bundle may begin with some that are no later than
    /// `outline.since`. A history must be [unbundled](Self::unbundled) before it is serialized.
    #[serde(skip)]
    pub(crate) bundles: VecDeque<Arc<UpdateBundle>>,
    /// Every other change later than `outline.since`, in order of time.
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

impl History {
    pub(super) fn begin(time: CommitTime, content: &ChangeSet) -> Self {
        let base = Arc::new(Update::new(time, content, 0));
        let outline = Outline { since: time, complete: time, checksum_since: base.checksum(), marks: [time].into() };
        Self { outline, base, bundles: VecDeque::new(), updates: VecDeque::new() }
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

    /// The updates later than `after`, and no later than `through`. Those that are bundled are unpacked.
    pub(crate) fn between(&self, after: CommitTime, through: CommitTime) -> impl Iterator<Item = Arc<Update>> {
        let after = after.max(self.outline.since);
        let skipped = self.bundles.iter().rposition(|bundle| bundle.last() <= after).map_or(0, |at| at + 1);
        let bundles = self.bundles.range(skipped..).take_while(move |bundle| bundle.first() <= through);
        let bundled = bundles.flat_map(|it| it.updates()).filter(move |it| after < it.time() && it.time() <= through);
        bundled.chain(self.loose_between(after, through).cloned())
    }

    /// The same, without the updates that are bundled.
    pub(super) fn loose_between(&self, after: CommitTime, through: CommitTime) -> impl Iterator<Item = &Arc<Update>> {
        let end = self.count_through(through);
        self.updates.range(self.count_through(after).min(end)..end)
    }

    /// The updates that are later than the base.
    pub(super) fn since_base(&self) -> impl Iterator<Item = &Arc<Update>> {
        self.loose_between(self.base.time(), self.outline.complete)
    }

    /// The same history without bundles.
    pub(crate) fn unbundled(&self) -> Self {
        let updates = self.between(self.outline.since, self.outline.complete).collect();
        Self { outline: self.outline.clone(), base: self.base.clone(), bundles: VecDeque::new(), updates }
    }

    /// The time through which updates are worth bundling, if any are.
    pub(super) fn bundling_end(&self) -> Option<CommitTime> {
        let time = self.base.time().min(self.outline.complete.saturating_sub(BUNDLED_AFTER));
        Some(time).filter(|&time| self.count_through(time) >= MIN_BUNDLED_UPDATES)
    }

    /// The oldest loose updates, in groups that would each make a bundle. They end before any that has yet to spill.
    pub(super) fn due_bundles(&self) -> Vec<Vec<Arc<Update>>> {
        let Some(end) = self.bundling_end() else { return Vec::new() };
        let due = self.loose_between(self.outline.since, end).take_while(|update| update.spillable_bytes() == 0);
        let due = Vec::from_iter(due.cloned());
        let groups = ranges_within(BUNDLE_BYTES, due.iter().map(|update| update.bytes_without_runs()));
        groups.into_iter().filter(|group| !group.is_empty()).map(|group| due[group].to_vec()).collect()
    }

    /// Makes all the bundles that are due.
    pub(crate) fn bundle(&mut self) {
        self.due_bundles().iter().for_each(|updates| self.take_bundle(UpdateBundle::of(updates)));
    }

    /// Puts `bundle` in the place of the oldest loose updates, unless they have changed since it was made of them.
    pub(super) fn take_bundle(&mut self, bundle: UpdateBundle) {
        if self.updates.front().is_some_and(|it| it.time() == bundle.first()) && bundle.last() <= self.base.time() {
            self.updates.drain(..self.count_through(bundle.last()));
            self.updates.shrink_to(2 * self.updates.len() + MIN_BUNDLED_UPDATES);
            self.bundles.push_back(Arc::new(bundle));
        }
    }

    /// The loose update at exactly `time`, if there is one.
    pub(super) fn update_at(&self, time: CommitTime) -> Option<&Arc<Update>> {
        self.updates.get(self.count_through(time).checked_sub(1)?).filter(|update| update.time() == time)
    }

    /// The changes whose sum is the errors that the view holds at its complete time.
    pub(crate) fn changes_to_errors(&self) -> impl Iterator<Item = Vec<(Diff, Error)>> {
        std::iter::once(&self.base).chain(self.since_base()).map(|update| update.unpack().errors)
    }

    /// Whether the history is as long as it gets.
    pub(super) fn is_full(&self) -> bool {
        self.outline.marks.len() >= MARKS_KEPT
    }

    pub(super) fn checksum_at(&self, time: CommitTime) -> u64 {
        let last = self.count_through(time).checked_sub(1);
        let bundled = || self.bundles.iter().rev().find_map(|bundle| bundle.checksum_at(time.max(self.outline.since)));
        last.map(|last| self.updates[last].checksum()).or_else(bundled).unwrap_or(self.outline.checksum_since)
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
        DeferredContent { time, base: self.base.clone(), updates: self.between(from, to).collect() }
    }

    /// Whether the base should be moved forward. That is so once the later updates outweigh it, which keeps the
    /// amortized cost of a change low, or weigh more than `max_weight`, which bounds what each reader has to sort, or
    /// once the oldest of them has waited for [`REBASE_WITHIN`].
    pub(super) fn wants_rebase(&self, max_weight: usize) -> bool {
        self.since_base().next().is_some_and(|oldest| self.outline.complete.since(oldest.time()) > REBASE_WITHIN)
            || self.since_base().map(|update| update.cost()).sum::<usize>() > self.base.weight().min(max_weight)
    }

    pub(super) fn rebase(&mut self, base: Arc<Update>) {
        if base.time() > self.base.time() {
            assert_eq!(base.checksum(), self.checksum_at(base.time()), "content is the sum of its changes");
            self.base = base;
        }
    }

    /// The memory that the updates take and that spilling them would not free.
    pub(super) fn unspillable_bytes(&self) -> usize {
        let bytes = |update: &Arc<Update>| {
            UPDATE_BYTES + update.bytes_without_runs() - update.spillable_bytes() + RUN_BYTES * update.runs().len()
        };
        let bundle_bytes =
            |it: &Arc<UpdateBundle>| it.bytes_without_runs() + RUN_BYTES * it.runs_after(CommitTime(0)).count();
        self.updates.iter().map(bytes).chain(self.bundles.iter().map(bundle_bytes)).sum()
    }

    /// Puts `update` in the place of the one at the same time, if that is still kept.
    pub(super) fn replace(&mut self, update: Arc<Update>) {
        let at = self.count_through(update.time()).checked_sub(1);
        if let Some(kept) = at.map(|at| &mut self.updates[at]).filter(|kept| kept.time() == update.time()) {
            *kept = update;
        }
    }

    /// Drops the updates that are older than the oldest mark to be kept, unless they are later than the base.
    ///
    /// Older marks are kept for the earliest of the `pinned` times that can be afforded. The memory that this takes is
    /// deducted from `allowance_bytes`.
    pub(super) fn trim(&mut self, pinned: &[CommitTime], allowance_bytes: &mut usize) {
        let usual = self.outline.marks.len().saturating_sub(MARKS_KEPT);
        let first_kept = self.first_pinned_mark(usual, pinned, allowance_bytes);
        let marks = &mut self.outline.marks;
        marks.drain(..first_kept);
        debug_assert!(!marks.is_empty(), "a history begins with a mark, and trimming keeps the latest");
        let oldest_mark = marks[0];
        let since = match self.loose_between(self.base.time(), oldest_mark).next() {
            Some(_) => self.base.time(),
            None => oldest_mark,
        };
        if since > self.outline.since {
            self.outline.checksum_since = self.checksum_at(since);
            self.outline.since = since;
            self.updates.drain(..self.count_through(since));
            self.bundles.retain(|bundle| bundle.last() > since);
        }
    }

    /// The index of the earliest mark that some pin needs and that is within the limits, or else the `usual` index.
    fn first_pinned_mark(&self, usual: usize, pinned: &[CommitTime], allowance_bytes: &mut usize) -> usize {
        let marks = &self.outline.marks;
        let Some(&earliest) = pinned.iter().min() else { return usual };
        let mut first = usual;
        let mut memory_bytes = 0;
        let mut charged_bytes = 0;
        let mut run_bytes = 0;
        // Walk back a mark at a time, adding up what it would cost to keep the updates from there on.
        for mark in (0..usual).rev().take(MAX_PINNED_MARKS).take_while(|&mark| earliest < marks[mark + 1]) {
            // A bundle is kept for as long as its last update is.
            let [from, to] = [mark, mark + 1].map(|at| self.bundles.partition_point(|it| it.last() <= marks[at]));
            for bundle in self.bundles.range(from..to) {
                memory_bytes += bundle.bytes_without_runs();
                run_bytes += bundle.runs_after(CommitTime(0)).map(|run| run.packed_bytes()).sum::<usize>();
            }
            for update in self.loose_between(marks[mark], marks[mark + 1]) {
                memory_bytes += update.bytes_without_runs() + UPDATE_BYTES;
                run_bytes += update.bytes() - update.bytes_without_runs();
            }
            if memory_bytes > *allowance_bytes || run_bytes > MAX_PINNED_BASES * self.base.bytes() + *allowance_bytes {
                break;
            }
            if pinned.iter().any(|time| (marks[mark]..marks[mark + 1]).contains(time)) {
                first = mark;
                charged_bytes = memory_bytes;
            }
        }
        *allowance_bytes -= charged_bytes;
        first
    }

    /// The base, and then the loose updates in order of time.
    pub(crate) fn base_and_updates(&self) -> impl Iterator<Item = &Arc<Update>> {
        std::iter::once(&self.base).chain(&self.updates)
    }

    /// The runs of the base, and then those of all updates in order of time. They are sent and saved in this order.
    pub(crate) fn runs(&self) -> impl Iterator<Item = &Arc<SortedRun>> {
        let bundled = self.bundles.iter().flat_map(|bundle| bundle.runs_after(self.outline.since));
        self.base.runs().iter().chain(bundled).chain(self.updates.iter().flat_map(|update| update.runs()))
    }

    /// The number of loose updates at `time` or earlier.
    fn count_through(&self, time: CommitTime) -> usize {
        // Nearly every call is about the last tick or two, and a binary search would miss the CPU cache at each step.
        let near_end = self.updates.iter().rev().take(3).position(|update| update.time() <= time);
        near_end
            .map_or_else(|| self.updates.partition_point(|update| update.time() <= time), |n| self.updates.len() - n)
    }
}
