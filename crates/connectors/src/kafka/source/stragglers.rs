//! Waits for the rows of a snapshot that reach the topic after the one which Debezium has marked as the last.
//!
//! A producer sends to each partition by itself, so without the shipped configuration, which has Debezium count them, only
//! silence shows that a quiet partition has had all its rows.
//!
//! Invariant: the wait ends only once the topic has been read to the ends that it had a while after the latest of those rows.

use std::time::{Duration, Instant};

use deltaflow_model::Table;

use super::batch::SourceBatch;

/// A producer that has rows waiting sends some with each round trip, and this is many of those.
const SILENCE: Duration = Duration::from_secs(3);
/// A table with a lateness would not take a deleted row back, so its wait also outlasts the election of a partition's leader.
const SILENCE_WITH_LATENESS: Duration = Duration::from_secs(30);

/// Follows the batches of one reader.
pub(super) struct StragglerWatch {
    silence: Duration,
    last_read_at: Instant,
    /// The sum of the partitions' ends when the silence had lasted long enough.
    ends: Option<u64>,
}

impl StragglerWatch {
    pub(super) fn new(table: &Table, now: Instant) -> Self {
        let silence = if table.lateness.is_some() { SILENCE_WITH_LATENESS } else { SILENCE };
        Self { silence, last_read_at: now, ends: None }
    }

    /// Takes the `batch` that has been read `now`, and returns whether no more rows of a snapshot are to be expected.
    pub(super) fn is_over_after(&mut self, batch: &SourceBatch, now: Instant) -> bool {
        if batch.facts.values().any(|facts| facts.read.is_some()) {
            self.last_read_at = now;
            self.ends = None;
        }
        let reached = batch.offsets.next.iter().sum::<i64>() as u64;
        now - self.last_read_at >= self.silence && reached >= *self.ends.get_or_insert(reached + batch.records_behind)
    }
}
