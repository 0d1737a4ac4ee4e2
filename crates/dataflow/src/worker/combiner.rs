//! Adds up the partial sums of a wide time before they leave for other shards.
//!
//! Each piece of a backfill is summed by itself, which gains nothing if there are more groups than a piece has rows.
//! Summed over a whole slice, millions of rows may become a few hundred thousand.
//!
//! Invariant: a combiner holds the rows of one time, and at most twice [`MAX_COMBINED_WEIGHT`] of them.

use deltaflow_model::{Chunk, CommitTime};

use crate::PIECE_WEIGHT;
use crate::operators::Preparation;

/// Rows are combined only once they weigh this much, which is more than a worker has at an ordinary tick.
const MIN_COMBINED_WEIGHT: usize = 4 * PIECE_WEIGHT;
/// Combined rows of this weight are sent. Grouping twice as many takes some 20 ms, which is as long as a step should be.
const MAX_COMBINED_WEIGHT: usize = 24 * PIECE_WEIGHT;

/// Holds back the partial sums of the earliest unfinished time. Those of later times pass.
pub(super) struct Combiner {
    combine: Preparation,
    time: CommitTime,
    held: Vec<Chunk>,
    held_weight: usize,
    /// The weight of the rows that the last combination left.
    combined_weight: usize,
    /// Whether the sums at `time` have turned out to be of too many groups, so that the rest of them pass too.
    has_given_up: bool,
}

impl Combiner {
    pub(super) fn new(combine: Preparation) -> Self {
        let time = CommitTime::END;
        Self { combine, time, held: Vec::new(), held_weight: 0, combined_weight: 0, has_given_up: false }
    }

    /// Takes some partial sums at `time`, and returns those that should be sent now, each with their time.
    pub(super) fn add(&mut self, time: CommitTime, rows: Chunk) -> Vec<(CommitTime, Chunk)> {
        if time > self.time || time == self.time && self.has_given_up {
            return vec![(time, rows)];
        }
        let mut ready = if time < self.time { self.take_before(CommitTime::END) } else { Vec::new() };
        self.time = time;
        self.held_weight += rows.heap_weight();
        self.held.push(rows);
        // Combining whenever the weight has doubled groups each row twice on average, however many there are.
        if self.held_weight >= MIN_COMBINED_WEIGHT.max(2 * self.combined_weight) {
            let combined = (self.combine)(Chunk::concat(&self.held));
            self.held_weight = combined.heap_weight();
            self.combined_weight = self.held_weight;
            self.held = vec![combined];
            if self.combined_weight > MAX_COMBINED_WEIGHT {
                ready.extend(self.take_before(CommitTime::END));
                self.time = time;
                self.has_given_up = true;
            }
        }
        ready
    }

    /// Whether the combiner is waiting for some time to be complete.
    pub(super) fn has_open_time(&self) -> bool {
        self.time != CommitTime::END
    }

    /// Returns the sums that are held, if their time is before `frontier`.
    pub(super) fn take_before(&mut self, frontier: CommitTime) -> Vec<(CommitTime, Chunk)> {
        if self.time >= frontier {
            return Vec::new();
        }
        let time = std::mem::replace(&mut self.time, CommitTime::END);
        self.held_weight = 0;
        self.combined_weight = 0;
        self.has_given_up = false;
        self.held.drain(..).flat_map(|rows| rows.pieces(MIN_COMBINED_WEIGHT)).map(|rows| (time, rows)).collect()
    }
}

#[cfg(test)]
mod tests {
    use deltaflow_model::diffs;

    use super::*;

    /// The number of rows that are sent for a million rows of this many groups, and the sum of their diffs.
    fn sent(groups: i64) -> (usize, i64) {
        let mut combiner = Combiner::new(Box::new(|rows| rows.consolidate()));
        let mut sent = Vec::new();
        for piece in 0..1000 {
            let keys = Vec::from_iter((piece * 1000..(piece + 1) * 1000).map(|row| row % groups));
            sent.extend(combiner.add(CommitTime(5), Chunk::new(vec![keys.into()], vec![1; 1000])));
            assert!(combiner.held_weight <= 2 * MAX_COMBINED_WEIGHT + 1000);
        }
        sent.extend(combiner.take_before(CommitTime(6)));
        (sent.iter().map(|(_, rows)| rows.len()).sum(), sent.iter().map(|(_, rows)| diffs::sum(rows.diffs())).sum())
    }

    #[test]
    fn sums_are_combined_across_pieces_unless_their_groups_are_too_many_to_hold() {
        assert!(matches!(sent(50_000), (..=100_000, 1_000_000)));
        assert_eq!(sent(1_000_000), (1_000_000, 1_000_000));
    }
}
