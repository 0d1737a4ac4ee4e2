//! Finds the rows of a stream that expire at each tick, in the arrangement that holds them by key.
//!
//! Only the rows that expire soon are also kept in order of time. Each slab is sorted on the merge thread shortly before
//! it begins to expire:
//!
//! ```text
//!             released    sort begins       horizon
//!   expired      │   sorted   │  being sorted  │  only by key
//! ```
//!
//! Invariant: a change to a row that expires before the horizon is either in the snapshot that a sort read, or was
//! added to the schedule of late changes, and never both. None of this is saved: a restored queue sorts its slab again.

use std::sync::Arc;

use deltaflow_model::{Chunk, CommitTime};

use super::time_sort::TimeSort;
use super::{SLABS, Slabs};
use crate::arrangement::Arrangement;
use crate::format::StateFormat;
use crate::memory::MemoryBudget;
use crate::run::Run;
use crate::run::cursor::MergeCursor;
use crate::run::mark::RowMark;
use crate::snapshot::Snapshot;
use crate::tick_gaps::TickGaps;
use crate::trace::merge_thread::{self, BackgroundJob};
use crate::trace::stepwise::Stepwise;

/// The writer of one part of a [stream](crate::stream), which makes the retraction of each row when it expires.
pub(crate) struct ExpiryQueue {
    rows: Arrangement,
    by_time: Arc<StateFormat>,
    memory: Arc<MemoryBudget>,
    /// The retractions that were due by this time have been given out, or are in `releasing`.
    released: CommitTime,
    releasing: Option<MergeCursor>,
    /// The runs of finished sorts, each with the end of its sort's times.
    sorted: Vec<(CommitTime, Arc<Run>)>,
    /// The schedule of the changes that came after their slab's sort had begun, and the last time at which one is due.
    late: Option<(CommitTime, Arrangement)>,
    /// No retraction in `sorted` or `late` is due before this time. It lets an idle table skip the search.
    soonest: CommitTime,
    /// The sort in progress, and the first of its times.
    sort: Option<(CommitTime, Arc<Stepwise<TimeSort>>)>,
    horizon: CommitTime,
    /// Unless a sort is in progress, no row expires from the horizon up to this time.
    next_unsorted: CommitTime,
}

impl ExpiryQueue {
    /// Takes over the writing of `rows`, which have no reader yet, and whose retractions have been made up to `now`.
    pub(crate) fn new(rows: &Arrangement, now: CommitTime) -> Self {
        // No other worker retracts these rows, so every step of this one counts as a tick.
        Self::writing(rows.clone().minding(&TickGaps::default()), now)
    }

    /// A queue that has yet to sort any of the `rows`.
    fn writing(rows: Arrangement, now: CommitTime) -> Self {
        Self {
            by_time: Arc::new(StateFormat::schedule(&rows.format().layouts)),
            memory: Arc::clone(rows.in_runs().memory()),
            rows,
            released: now,
            releasing: None,
            sorted: Vec::new(),
            late: None,
            soonest: CommitTime::END,
            sort: None,
            horizon: now.next(),
            next_unsorted: now.next(),
        }
    }

    /// Returns some of the retractions that are due by `now`, or `None` once there are no more. A piece is empty if the
    /// call had to sort rows instead, as after an outage. Call this to the end before applying new rows at that time.
    pub(crate) fn next_due(&mut self, now: CommitTime) -> Option<Chunk> {
        loop {
            if let Some(due) = self.releasing.as_mut().and_then(Iterator::next) {
                return Some(due.project(0..due.width() - 1));
            }
            self.releasing = None;
            self.drop_released();
            self.keep_sorting(now);
            let sorted_through = self.sort.as_ref().map_or(now, |(first, _)| now.min(CommitTime(first.0 - 1)));
            if self.released < sorted_through {
                self.release_through(sorted_through);
            } else {
                let (_, sort) = self.sort.as_ref().filter(|_| self.released < now)?;
                sort.advance();
                return Some(Chunk::empty(&self.rows.format().layouts));
            }
        }
    }

    /// Does what [`Arrangement::apply`] does. It must be called at each time at which retractions have been given out,
    /// although the `changes` need not include them.
    pub(crate) fn apply(&mut self, now: CommitTime, changes: &Chunk) -> Chunk {
        let expiry = self.rows.format().expiry.expect("a stream's rows expire");
        let mut has_late_rows = false;
        for due in expiry.of_each(changes) {
            has_late_rows |= now < due && due < self.horizon;
            self.next_unsorted = self.next_unsorted.min(if due < self.horizon { CommitTime::END } else { due });
        }
        if has_late_rows {
            let due = Vec::from_iter(expiry.of_each(changes).map(|due| if now < due { due } else { CommitTime::END }));
            self.add_late(now, &retractions(changes, &due, self.horizon));
            self.soonest = due.into_iter().fold(self.soonest, Ord::min);
        }
        self.rows.apply(now, changes)
    }

    fn add_late(&mut self, now: CommitTime, retractions: &Chunk) {
        let empty = || Arrangement::new(self.by_time.alike(), &self.memory, now);
        let late = self.late.take().map_or_else(empty, |(_, late)| late);
        late.forget_before(self.released);
        late.apply(now, retractions);
        while late.help_to_merge() {}
        self.late = Some((CommitTime(self.horizon.0 - 1), late));
    }

    fn release_through(&mut self, last: CommitTime) {
        let first = std::mem::replace(&mut self.released, last).next();
        if last >= self.soonest {
            let mut runs = Vec::from_iter(self.sorted.iter().map(|(_, run)| Arc::clone(run)));
            self.late.iter().for_each(|(_, late)| runs.extend_from_slice(late.latest().runs()));
            let schedule = Snapshot::of_runs(&self.by_time, runs, CommitTime::default());
            self.soonest = schedule.first_due_after(last);
            self.releasing = Some(schedule.between(&RowMark::of_time(first), &RowMark::of_time(last)));
        }
    }

    fn drop_released(&mut self) {
        self.sorted.retain(|&(end, _)| end > self.released.next());
        self.late.take_if(|(last, _)| *last <= self.released);
        let late_bytes = self.late.iter().map(|(_, late)| late.size().bytes);
        self.rows.count_cached_bytes(self.sorted.iter().map(|(_, run)| run.bytes()).chain(late_bytes).sum());
    }

    /// Takes the result of the sort in progress, if it is over, and begins the next if its rows expire within half a slab.
    fn keep_sorting(&mut self, now: CommitTime) {
        if let Some((first, sort)) = self.sort.take_if(|(_, sort)| sort.is_over()) {
            let mut sort = sort.outcome().unwrap_or_else(|reason| panic!("{reason}"));
            self.sorted.extend(sort.runs.drain(..).map(|run| (self.horizon, run)));
            self.soonest = self.soonest.min(first);
            self.next_unsorted = self.next_unsorted.min(sort.next_expiry);
        }
        let cut = self.rows.in_runs().slab_cut().expect("a stream is cut into slabs");
        // A stream that has grown fast would keep a second copy of all the rows before the horizon that it chose while small.
        let is_horizon_far = self.horizon.0 > now.0.saturating_add(SLABS_SORTED_WHILE_SMALL / 2 * cut.width_ms());
        if is_horizon_far && Slabs::suit(self.rows.size(), &self.memory) {
            *self = Self::writing(self.rows.clone(), self.released);
        }
        if self.sort.is_none() && self.next_unsorted.0 <= now.0.saturating_add(cut.width_ms() / 2) {
            let first = std::mem::replace(&mut self.next_unsorted, CommitTime::END);
            // Each sort makes a pass over the runs that are not sealed, and those are all there are of a small stream.
            let later_slabs = if Slabs::suit(self.rows.size(), &self.memory) { 0 } else { SLABS_SORTED_WHILE_SMALL };
            let last = (first.0 + later_slabs * cut.width_ms()).max(now.0.min(first.0 + MIN_OVERDUE_MS));
            self.horizon = cut.end_of_width(CommitTime(last));
            let sort = Arc::new(TimeSort::job(self.rows.latest(), &self.by_time, &self.memory, first..self.horizon));
            if sort.weight() < MIN_BACKGROUND_WEIGHT {
                sort.complete()
            } else {
                merge_thread::hand_over(&sort)
            }
            self.sort = Some((first, sort));
        }
    }
}

/// A stream that is too small to be cut is sorted this many slabs further ahead.
const SLABS_SORTED_WHILE_SMALL: u64 = SLABS as u64 / 3;
/// Rows that are overdue are sorted at least this much time at once.
const MIN_OVERDUE_MS: u64 = 1000;
/// A lighter sort is done on the worker, since it takes less time than waking the merge thread.
const MIN_BACKGROUND_WEIGHT: usize = 1024;

/// The retractions of those `rows` that are `due` before `end`, as a schedule holds them.
pub(super) fn retractions(rows: &Chunk, due: &[CommitTime], end: CommitTime) -> Chunk {
    let times = Vec::from_iter(due.iter().map(|time| time.0 as i64));
    rows.with_columns([rows.columns(), &[times.into()]].concat()).filter(|row| due[row] < end).negate()
}
