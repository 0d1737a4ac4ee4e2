//! Sizes the slices of one backfill, and says when its node has worked one off.

use std::cell::OnceCell;
use std::time::{Duration, Instant};

use deltaflow_ir::SliceBound;
use deltaflow_model::CommitTime;
use deltaflow_state::Snapshot;

use crate::BackfillPosition;

/// The rows of the first slice. They are few, since a join or a series may make any number of rows out of each.
const FIRST_SLICE_ROWS: usize = 64;
/// The most that a slice may be larger or smaller than the one before. The fifth may then have four million rows.
const MAX_GROWTH: f64 = 16.0;
/// A node that trails the last tick by less than this is keeping up, as a fresh view does.
const KEEPING_UP_WITHIN: Duration = Duration::from_millis(300);

/// Sizes the slices of one backfill from the time that the last one took on this worker.
pub(super) struct SlicePace {
    /// The time of the last slice that the node must complete before this shard proposes another.
    pub(super) last_slice: CommitTime,
    /// The tick that the node must reach to have worked off what queued behind that slice. It is known once the slice is.
    pub(super) backlog_end: Option<CommitTime>,
    /// The bounds of this shard's slices since the last measurement.
    unmeasured: Option<(SliceBound, SliceBound)>,
    /// The time that had been spent on the node at the last measurement.
    busy: Duration,
    pub(super) rows: usize,
    /// When this worker first gathered the backfill's statistics, and how many rows had been read by then.
    pub(super) first_seen: OnceCell<(Instant, u64)>,
}

impl SlicePace {
    pub(super) fn new(now: CommitTime) -> Self {
        Self {
            last_slice: now,
            backlog_end: None,
            unmeasured: None,
            busy: Duration::ZERO,
            rows: FIRST_SLICE_ROWS,
            first_seen: Default::default(),
        }
    }

    /// Notes that a slice at `now` has moved the backfill from `before` to `after`.
    pub(super) fn note_slice(
        &mut self,
        now: CommitTime,
        before: &BackfillPosition,
        after: &BackfillPosition,
        shard: usize,
    ) {
        // A slice of the next round, from a shard that was ready sooner, is not waited for. Otherwise shards would take
        // turns instead of working at once.
        let own_round = after.shards[shard].0;
        let is_awaited = |(old, new): (&(u64, SliceBound), &(u64, SliceBound))| old != new && new.0 <= own_round;
        if before.shards.iter().zip(&after.shards).any(is_awaited) || after.least_bound() == SliceBound::END {
            self.last_slice = now;
            self.backlog_end = None;
        }
        let start = self.unmeasured.map_or(before.bound_of(shard), |(start, _)| start);
        self.unmeasured = Some((start, after.bound_of(shard)));
    }

    /// Whether a node with this `frontier` has worked off the last slice and the changes that queued behind it.
    pub(super) fn is_ready(&mut self, frontier: CommitTime, now: CommitTime) -> bool {
        let backlog_end = || if now.since(frontier) < KEEPING_UP_WITHIN { self.last_slice } else { now };
        self.backlog_end = self.backlog_end.or((frontier > self.last_slice).then(backlog_end));
        self.backlog_end.is_some_and(|end| frontier > end)
    }

    /// Sizes the next slice to take `work`, given the `sources` and the time that has been spent on the node in all.
    pub(super) fn measure(&mut self, sources: &[(u32, Snapshot)], busy: Duration, work: Duration) {
        let Some((start, end)) = self.unmeasured.take() else { return };
        let taken = busy.saturating_sub(std::mem::replace(&mut self.busy, busy));
        let rows = rows_between(sources, start, end);
        if rows > 0 {
            let growth = work.div_duration_f64(taken).clamp(1.0 / MAX_GROWTH, MAX_GROWTH);
            self.rows = (rows as f64 * growth).ceil() as usize;
        }
    }
}

/// The stored updates of `sources` that lie from `start` up to `end`.
pub(super) fn rows_between(sources: &[(u32, Snapshot)], start: SliceBound, end: SliceBound) -> usize {
    sources.iter().filter_map(|(source, rows)| Some(rows.updates_among(start.ranks_until(end, *source)?))).sum()
}
