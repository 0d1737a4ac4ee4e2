//! Thins out ranked rows that leave only by expiring, down to those that may yet be among the first of their key.
//!
//! A row never will be if enough rows ahead of it last at least as long. Of n rows that come in no particular order,
//! that leaves about log n. They are never retracted: readers pass over those that have expired, and merges drop them.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use deltaflow_ir::Expiry;
use deltaflow_model::{CommitTime, Value};

use super::format::{Groups, RunFormat, Sorted};
use super::run::Run;

const SAMPLES: usize = 32;

#[derive(Clone, Copy, Debug)]
pub(crate) struct TopKCandidates {
    pub(crate) places: u64,
    pub(crate) expiry: Expiry,
}

impl TopKCandidates {
    /// The rising positions of those that are added, are still there at `now`, and are not outlasted among these.
    pub(crate) fn among(self, groups: &Groups, now: CommitTime) -> Vec<u32> {
        let (times, diffs) = (groups.rows.column(self.expiry.column).words(), groups.rows.diffs());
        let (mut kept, mut longest_lived) = (Vec::new(), BinaryHeap::new());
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

    /// What a merge keeps, where no one will read at a time before `since`.
    pub(super) fn thin(self, format: &RunFormat, rows: Sorted, since: CommitTime) -> Sorted {
        rows.gather(&self.among(&format.groups(rows.clone()), before(since)))
    }

    /// About how many rows of `run` such a merge would find expired, going by the last rows of some of its pages.
    pub(super) fn expired_rows(self, format: &RunFormat, run: &Run, since: CommitTime) -> usize {
        let term = format.order.iter().position(|term| term.column == self.expiry.column);
        let sample = run.pages().iter().step_by(run.pages().len().div_ceil(SAMPLES).max(1));
        let is_expired = |value: &Value| matches!(*value, Value::Word(time) if self.expiry.of(time) <= before(since));
        let expired = sample.clone().filter(|page| term.is_some_and(|term| is_expired(&page.last.values[term])));
        run.len() * expired.count() / sample.count().max(1)
    }
}

fn before(time: CommitTime) -> CommitTime {
    CommitTime(time.0.saturating_sub(1))
}
