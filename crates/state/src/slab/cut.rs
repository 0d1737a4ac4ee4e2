//! Says which slab a row belongs to, by the time at which it expires.

use std::sync::Arc;

use deltaflow_ir::Expiry;
use deltaflow_model::{CommitTime, bounds};

use super::SLABS;
use crate::format::Sorted;
use crate::run::Run;

/// Slabs of equal width, and after them one for all the rows that are dated far ahead. A slab is named by its end.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SlabCut {
    expiry: Expiry,
    /// A fraction of the retention, doubled as often as it takes if most rows are dated ahead.
    width_ms: u64,
    /// The start of the last slab. It moves once in [`SLABS`] widths, and that slab may then be cut again.
    far_from: CommitTime,
}

impl SlabCut {
    pub(super) fn new(expiry: Expiry) -> Self {
        Self { expiry, width_ms: least_width_ms(expiry), far_from: CommitTime::END }
    }

    /// The end of the slab of the rows that expire at `time`.
    pub(crate) fn slab_of(self, time: CommitTime) -> CommitTime {
        if time < self.far_from { self.end_of_width(time) } else { CommitTime::END }
    }

    /// The end that the slab of `time` has, or will have once that time is no longer far ahead.
    pub(super) fn end_of_width(self, time: CommitTime) -> CommitTime {
        CommitTime((time.0 / self.width_ms + 1) * self.width_ms)
    }

    pub(super) fn width_ms(self) -> u64 {
        self.width_ms
    }

    /// The slab of a typical row of `run`.
    pub(super) fn home_of(self, run: &Run) -> CommitTime {
        self.slab_of(run.typical_expiry())
    }

    /// Whether `run` has rows of more than one slab.
    pub(super) fn divides(self, run: &Run) -> bool {
        self.slab_of(run.first_expiry()) != self.slab_of(run.last_expiry())
    }

    /// Calls `take` with each slab that some of the `sorted` rows belong to, and those rows.
    pub(crate) fn divide(self, sorted: Sorted, mut take: impl FnMut(CommitTime, Sorted)) {
        let times = sorted.rows.column(self.expiry.column).words();
        let Some(&middle) = times.get(times.len() / 2) else { return };
        let slab_of = |time: i64| self.slab_of(self.expiry.of(time));
        let (first, last) = bounds(times);
        if slab_of(first) == slab_of(last) {
            return take(slab_of(first), sorted);
        }

        // Usually one slab has nearly all the rows, and those are found without dividing or sorting.
        let usual = slab_of(middle);
        let start = CommitTime(usual.0 - self.width_ms);
        let is_usual = |&row: &u32| (start..usual).contains(&self.expiry.of(times[row as usize]));
        let (most, mut others): (Vec<u32>, Vec<u32>) = match usual {
            CommitTime::END => (Vec::new(), sorted.rows.positions().collect()),
            _ => sorted.rows.positions().partition(is_usual),
        };
        if !most.is_empty() {
            take(usual, sorted.gather(&most));
        }
        let slab_of_row = |row: u32| slab_of(times[row as usize]);
        others.sort_by_cached_key(|&row| slab_of_row(row));
        for rows in others.chunk_by(|&this, &that| slab_of_row(this) == slab_of_row(that)) {
            take(slab_of_row(rows[0]), sorted.gather(rows));
        }
    }

    /// Fits the cut to the rows of `runs` as of `now`. Rows that are dated ahead, as bookings are, stay for longer than
    /// the retention. The two tests leave a gap, so that the width does not go back and forth.
    pub(super) fn adapt(&mut self, runs: &[Arc<Run>], now: CommitTime) {
        let expired_by = |ms: u64| runs.iter().map(|run| run.expired_rows(CommitTime(ms))).sum::<usize>();
        let gone = expired_by(now.0);
        let live = runs.iter().map(|run| run.len()).sum::<usize>() - gone;
        let within = |ms: u64| expired_by(now.0.saturating_add(ms)) - gone;
        while self.span_ms() < MAX_SPAN_MS && 4 * within(self.span_ms() / 4 * 5) < 3 * live {
            self.width_ms *= 2;
        }
        while self.width_ms > least_width_ms(self.expiry) && 8 * within(self.span_ms() / 2) > 7 * live {
            self.width_ms /= 2;
        }
        self.far_from = CommitTime((now.0 / self.span_ms() + 3).saturating_mul(self.span_ms()));
    }

    fn span_ms(self) -> u64 {
        self.width_ms * SLABS as u64
    }
}

/// A thousand years, which keeps the arithmetic from overflowing.
const MAX_SPAN_MS: u64 = 1 << 45;

fn least_width_ms(expiry: Expiry) -> u64 {
    (expiry.retention.as_millis().clamp(1, MAX_SPAN_MS.into()) as u64).div_ceil(SLABS as u64)
}
