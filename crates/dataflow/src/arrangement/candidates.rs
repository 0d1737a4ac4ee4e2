//! Prunes the input of a top-k whose rows leave only by expiring, down to the rows that can still enter the top k.
//!
//! A row can never enter the top k if k rows that sort before it expire no earlier than it does. Of n rows in random
//! order, about log n remain candidates. Candidates are never retracted: readers skip the expired ones, and merges drop
//! them.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use deltaflow_model::{CommitTime, Value};

use super::format::{Groups, RunFormat, Sorted, TopKCandidates};
use super::run::Run;

/// How many pages of a run are sampled to estimate its number of expired rows.
const SAMPLES: usize = 32;

impl TopKCandidates {
    /// Returns the ascending positions of the rows of `groups` that are insertions, have not expired at `now`, and are
    /// not outlasted by k rows that sort before them.
    ///
    /// For example, with k = 1 and rows that expire, in sort order, at 5, 3, 9 and 9, the first and third are kept.
    pub(crate) fn among(self, groups: &Groups, now: CommitTime) -> Vec<u32> {
        let times = groups.rows.column(self.expiry.column).words();
        let diffs = groups.rows.diffs();
        let mut kept = Vec::new();
        let mut longest_lived = BinaryHeap::new();
        // The heap holds the k latest event times among the rows kept so far, with the earliest of them on top.
        for group in 0..groups.len() {
            longest_lived.clear();
            for row in groups.rows_of(group).filter(|&row| diffs[row] > 0) {
                let is_full = longest_lived.len() as u64 == self.places;
                let is_outlasted = is_full && longest_lived.peek().is_some_and(|&Reverse(time)| time >= times[row]);
                if !is_outlasted && self.expiry.of(times[row]) > now {
                    kept.push(row as u32);
                    if is_full {
                        longest_lived.pop();
                    }
                    longest_lived.push(Reverse(times[row]));
                }
            }
        }
        kept
    }

    /// Returns the rows that a merge keeps, given that no reader will ask for a time before `since`.
    pub(super) fn thin(self, format: &RunFormat, rows: Sorted, since: CommitTime) -> Sorted {
        rows.gather(&self.among(&format.groups(rows.clone()), before(since)))
    }

    /// Estimates how many rows of `run` a merge at `since` would drop as expired, from the last rows of a sample of
    /// pages.
    pub(super) fn expired_rows(self, format: &RunFormat, run: &Run, since: CommitTime) -> usize {
        let term = format.order.iter().position(|term| term.column == self.expiry.column);
        let sample = run.pages().iter().step_by(run.pages().len().div_ceil(SAMPLES).max(1));
        let is_expired = |value: &Value| matches!(*value, Value::Word(time) if self.expiry.of(time) <= before(since));
        let expired =
            sample.clone().filter(|page| term.and_then(|term| page.last.values.get(term)).is_some_and(is_expired));
        run.len() * expired.count() / sample.count().max(1)
    }
}

fn before(time: CommitTime) -> CommitTime {
    CommitTime(time.0.saturating_sub(1))
}
