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

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use deltaflow_model::{Chunk, CommitTime};

use crate::format::{Sorted, StateFormat};
use crate::run::Run;

/// How many pages of a run are sampled to estimate its number of expired rows.
const SAMPLES: usize = 32;

impl StateFormat {
    /// Returns the rows of `sorted` that expire before `time`, if there are any.
    pub(crate) fn only_expired(&self, sorted: &Sorted, time: CommitTime) -> Option<Sorted> {
        let expired = self.positions_by_expiry(&sorted.rows, |expiry| expiry < time)?;
        (!expired.is_empty()).then(|| sorted.gather(&expired))
    }

    /// Returns `sorted` without the rows that expire before `time`, or `None` if it has no such row.
    pub(crate) fn without_expired(&self, sorted: &Sorted, time: CommitTime) -> Option<Sorted> {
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
    pub(crate) fn expired_rows(&self, time: CommitTime) -> usize {
        let sample = self.pages().iter().step_by(self.pages().len().div_ceil(SAMPLES).max(1));
        let sampled_rows: usize = sample.clone().map(|page| page.len).sum();
        let expired_rows: usize = sample.filter(|page| page.expiries.sampled < time).map(|page| page.len).sum();
        self.len() * expired_rows / sampled_rows.max(1)
    }

    /// The median of the expiries of three of the run's rows, of which there must be at least one.
    pub(crate) fn typical_expiry(&self) -> CommitTime {
        let pages = self.pages();
        let mut samples = [0, pages.len() / 2, pages.len() - 1].map(|page| pages[page].expiries.sampled);
        samples.sort_unstable();
        samples[1]
    }

    /// Estimates how many of the run's rows expire at one of these `times`. The pages' samples would miss fewer rows than
    /// a page has, and an even spread would miss a burst, so this takes the greater of the two.
    pub(crate) fn rows_expiring(&self, times: &RangeInclusive<CommitTime>) -> usize {
        let first = self.first_expiry().max(*times.start());
        let Some(overlap) = self.last_expiry().min(*times.end()).0.checked_sub(first.0) else { return 0 };
        let share = (overlap + 1) as f64 / (self.last_expiry().0 - self.first_expiry().0 + 1) as f64;
        let sampled = self.pages().iter().filter(|page| times.contains(&page.expiries.sampled)).map(|page| page.len);
        sampled.sum::<usize>().max((share * self.len() as f64) as usize)
    }

    /// The first of `positions` whose page has a row that expires at `time` or later, or else their end.
    pub(crate) fn skip_expired_pages(&self, positions: Range<usize>, time: CommitTime) -> usize {
        if self.first_expiry() >= time {
            return positions.start;
        }
        let expired = self.extents(positions.clone()).take_while(|(page, _)| page.expiries.last < time);
        positions.start + expired.map(|(_, rows)| rows.len()).sum::<usize>()
    }
}

/// Removes those of `runs` whose rows all expire before `time`.
pub(crate) fn drop_expired_runs(runs: &mut Vec<Arc<Run>>, time: CommitTime) {
    runs.retain(|run| run.last_expiry() >= time);
}

/// Whether all the rows of `runs` expire before `time`. A merge of them is then cancelled, since one that waits for room
/// would hold that room for good.
pub(crate) fn have_expired(runs: &[Arc<Run>], time: CommitTime) -> bool {
    runs.iter().all(|run| run.last_expiry() < time)
}
