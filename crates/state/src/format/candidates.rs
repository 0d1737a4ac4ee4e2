//! Prunes the input of a top-k whose rows leave only by expiring, down to the rows that can still enter the top k.
//!
//! A row can never enter the top k if k rows that sort before it expire no earlier than it does. Of n rows in random
//! order, about log n remain candidates. If the oldest rows sort first, k remain for each millisecond. Candidates are
//! never retracted, since their arrangement is [self-expiring](crate::run::expiry).

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::format::{Groups, StateFormat};

impl StateFormat {
    /// If this format keeps only candidates, returns the ascending positions of the additions in `groups` that are
    /// not outlasted by k additions that sort before them.
    ///
    /// For example, with k = 1 and rows that expire, in sort order, at 5, 3, 9 and 9, the first and third are kept.
    pub fn candidates_among(&self, groups: &Groups) -> Option<Vec<u32>> {
        let (places, expiry) = self.candidates_for.zip(self.expiry)?;
        let times = groups.rows.column(expiry.column).words();
        let diffs = groups.rows.diffs();
        let mut kept = Vec::new();
        let mut longest_lived = BinaryHeap::new();
        // The heap holds the k latest expiries among the rows kept so far, with the earliest of them on top.
        for group in 0..groups.len() {
            longest_lived.clear();
            for row in groups.rows_of(group).filter(|&row| diffs[row] > 0) {
                let expires_at = expiry.of(times[row]);
                let is_full = longest_lived.len() as u64 == places;
                let is_outlasted = is_full && longest_lived.peek().is_some_and(|&Reverse(time)| time >= expires_at);
                if !is_outlasted {
                    kept.push(row as u32);
                    if is_full {
                        longest_lived.pop();
                    }
                    longest_lived.push(Reverse(expires_at));
                }
            }
        }
        Some(kept)
    }
}
