//! Self-expiring arrangements, whose rows leave at a time that one of their columns gives, with no retraction stored.
//!
//! If every row is retracted by its expiry, then the content at a tick is the sum of the changes to those rows that have
//! not expired by that tick. The changes to all other rows can be left out, or dropped at leisure:
//!
//! ```text
//! tick                 10            20            30
//! changes              +a(25) +b(90) +c(28)        -a(25) -c(28)
//! stored               +a(25) +b(90) +c(28)        nothing
//! a snapshot shows     a b           a b c         b
//! ```
//!
//! So a snapshot has a time, and hides the rows that expired before it. A page or a run whose rows have all expired is
//! passed over without being read, and is dropped without being rewritten. Merges drop the other expired rows.
//!
//! Invariant: a snapshot hides a row only once the writer has been given its retraction, which readers therefore get as
//! an ordinary change. Nothing is dropped that some reader's next snapshot could show.
//!
//! Invariant: in a unique format, a row expires no sooner than the one that it replaces. Otherwise the older row would
//! come back when the newer one was dropped. See `journal/self-expiring-arrangements.md`.

use std::ops::Range;
use std::sync::Arc;

use deltaflow_ir::Expiry;
use deltaflow_model::{Chunk, CommitTime};
use serde::{Deserialize, Serialize};

use super::format::{RunFormat, Sorted};
use super::run::Run;

/// How many pages of a run are sampled to estimate its number of expired rows.
const SAMPLES: usize = 32;

/// When the rows of one page expire.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct PageExpiries {
    pub(super) first: CommitTime,
    pub(super) last: CommitTime,
    /// The expiry of a random row. The other two say little of most rows, since any one row may be far from the rest.
    sampled: CommitTime,
}

impl PageExpiries {
    /// The expiries of a `range` of `rows`, which is not empty. They are [`CommitTime::END`] if rows do not expire.
    pub(super) fn of(expiry: Option<Expiry>, rows: &Chunk, range: Range<usize>) -> Self {
        let Some(expiry) = expiry else {
            return Self { first: CommitTime::END, last: CommitTime::END, sampled: CommitTime::END };
        };
        let times = &rows.column(expiry.column).words()[range];
        let (first, last) = times.iter().fold((i64::MAX, i64::MIN), |(first, last), &it| (first.min(it), last.max(it)));
        let sampled = times[fastrand::usize(..times.len())];
        Self { first: expiry.of(first), last: expiry.of(last), sampled: expiry.of(sampled) }
    }
}

impl RunFormat {
    /// Returns the rows of `sorted` that expire before `time`, if there are any.
    pub(super) fn only_expired(&self, sorted: &Sorted, time: CommitTime) -> Option<Sorted> {
        let expired = self.positions_by_expiry(&sorted.rows, |expiry| expiry < time)?;
        (!expired.is_empty()).then(|| sorted.gather(&expired))
    }

    /// Returns `sorted` without the rows that expire before `time`, or `None` if it has no such row.
    pub(super) fn without_expired(&self, sorted: &Sorted, time: CommitTime) -> Option<Sorted> {
        let kept = self.positions_by_expiry(&sorted.rows, |expiry| expiry >= time)?;
        (kept.len() < sorted.rows.len()).then(|| sorted.gather(&kept))
    }

    /// The positions of the `rows` whose expiry `is_wanted`, or `None` if rows do not expire.
    fn positions_by_expiry(&self, rows: &Chunk, is_wanted: impl Fn(CommitTime) -> bool) -> Option<Vec<u32>> {
        let expiries = self.expiry?.of_each(rows);
        let mut positions = vec![0; rows.len()];
        let mut len = 0;
        // Keys are in no order of time, so a branch on the test would be mispredicted half of the time.
        for (row, expiry) in (0..).zip(expiries) {
            positions[len] = row;
            len += usize::from(is_wanted(expiry));
        }
        positions.truncate(len);
        Some(positions)
    }
}

impl Run {
    /// Estimates how many of the run's rows expire before `time`, from a sample of its pages.
    pub(super) fn expired_rows(&self, time: CommitTime) -> usize {
        let sample = self.pages().iter().step_by(self.pages().len().div_ceil(SAMPLES).max(1));
        let sampled_rows: usize = sample.clone().map(|page| page.len).sum();
        let expired_rows: usize = sample.filter(|page| page.expiries.sampled < time).map(|page| page.len).sum();
        self.len() * expired_rows / sampled_rows.max(1)
    }

    /// The first of `positions` whose page has a row that expires at `time` or later, or else their end.
    pub(super) fn skip_expired_pages(&self, positions: Range<usize>, time: CommitTime) -> usize {
        if self.first_expiry() >= time {
            return positions.start;
        }
        let expired = self.extents(positions.clone()).take_while(|(page, _)| page.expiries.last < time);
        positions.start + expired.map(|(_, rows)| rows.len()).sum::<usize>()
    }
}

/// Removes those of `runs` whose rows all expire before `time`.
pub(super) fn drop_expired_runs(runs: &mut Vec<Arc<Run>>, time: CommitTime) {
    runs.retain(|run| run.last_expiry() >= time);
}
