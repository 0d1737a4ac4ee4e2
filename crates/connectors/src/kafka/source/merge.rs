//! Puts the records of all partitions in the order in which they were written.
//!
//! A key moves to another partition when its topic gains some, and a snapshot spans them all. So a table whose rows
//! replace each other cannot take the partitions in whatever order they arrive.
//!
//! Invariant: a record is given only once each other partition has a later one waiting, or has been read up to an end
//! that it had after that record was written. A partition's own records keep their order.

use std::borrow::Cow;
use std::collections::VecDeque;

use super::batch::RecordContext;
use super::offsets::RecordDigest;

/// The records that wait take about this much together. A paused partition loses what the client had fetched ahead, so
/// each may hold at least the second size, however many there are.
const MAX_WAITING_BYTES: usize = 16 << 20;
const MIN_PARTITION_BYTES: usize = 256 << 10;

/// A record that has been polled.
pub(super) struct PolledRecord<'a> {
    pub partition: usize,
    pub digest: RecordDigest,
    pub timestamp_ms: i64,
    pub parts: [Option<Cow<'a, [u8]>>; 2],
    pub context: RecordContext,
}

/// Holds records back until it is their turn. It does no I/O.
#[derive(Default)]
pub(super) struct PartitionMerge(Vec<MergedPartition>);

#[derive(Default)]
struct MergedPartition {
    waiting: VecDeque<PolledRecord<'static>>,
    waiting_bytes: usize,
    is_paused: bool,
    /// Every record before this offset has been polled.
    reached: i64,
    /// The end that the partition had before it was first fetched from, and the one in the latest sample.
    first_end: i64,
    end: i64,
    /// The records before this offset had been written when that sample was asked for.
    covered: i64,
    /// What `covered` and `end` were in the oldest sample whose records have not all been given.
    overdue: i64,
    rivals_end: i64,
}

impl PartitionMerge {
    pub(super) fn is_empty(&self) -> bool {
        self.0.iter().all(|partition| partition.waiting.is_empty())
    }

    pub(super) fn holds(&self, partition: usize) -> bool {
        self.0.get(partition).is_some_and(|it| !it.waiting.is_empty())
    }

    pub(super) fn push(&mut self, record: PolledRecord<'_>) {
        let PolledRecord { partition: index, digest, timestamp_ms, parts, context } = record;
        let parts = parts.map(|part| part.map(|bytes| Cow::Owned(bytes.into_owned())));
        let record = PolledRecord { partition: index, digest, timestamp_ms, parts, context };
        let partition = self.partition(index);
        partition.reached = digest.0 + 1;
        partition.waiting_bytes += record.bytes();
        partition.waiting.push_back(record);
    }

    /// Notes that all of a `partition` before `offset` has been polled.
    pub(super) fn reach(&mut self, partition: usize, offset: i64) {
        let partition = self.partition(partition);
        partition.reached = partition.reached.max(offset);
    }

    /// Notes that a fetch has come to the end of a `partition`, whose last offsets may have no records.
    pub(super) fn reach_end(&mut self, partition: usize) {
        let end = self.partition(partition).first_end;
        self.reach(partition, end);
    }

    /// Whether the earliest record waits for a sample of the partitions' ends.
    pub(super) fn needs_sample(&self) -> bool {
        self.earliest().is_some_and(|record| record.digest.0 >= self.0[record.partition].covered)
    }

    /// Takes the `ends` of all partitions, which were asked for after the last record was pushed.
    pub(super) fn sample(&mut self, ends: &[i64]) {
        let has_overdue = self.fronts().any(|record| self.is_overdue(record));
        for (index, &end) in ends.iter().enumerate() {
            if index == self.0.len() {
                self.0.push(MergedPartition { first_end: end, ..MergedPartition::default() });
            }
            let partition = &mut self.0[index];
            partition.covered = std::mem::replace(&mut partition.end, end).max(partition.reached);
            if !has_overdue {
                partition.overdue = partition.covered;
                partition.rivals_end = end;
            }
        }
    }

    /// Takes the earliest record, unless an earlier one may be on its way.
    pub(super) fn pop(&mut self) -> Option<PolledRecord<'static>> {
        let is_settled = self.0.iter().all(|it| !it.waiting.is_empty() || it.reached >= it.end);
        if is_settled && !self.needs_sample() { self.pop_at_once() } else { None }
    }

    /// Takes the earliest of the records that have come.
    pub(super) fn pop_at_once(&mut self) -> Option<PolledRecord<'static>> {
        let index = self.earliest()?.partition;
        let partition = &mut self.0[index];
        partition.waiting.pop_front().inspect(|record| partition.waiting_bytes -= record.bytes())
    }

    /// Returns whether a `partition` should be paused, if that has changed.
    pub(super) fn pause_change(&mut self, partition: usize) -> Option<bool> {
        let share_bytes = (MAX_WAITING_BYTES / self.0.len().max(1)).max(MIN_PARTITION_BYTES);
        let partition = self.partition(partition);
        let pauses = partition.waiting_bytes > if partition.is_paused { share_bytes / 4 } else { share_bytes };
        (std::mem::replace(&mut partition.is_paused, pauses) != pauses).then_some(pauses)
    }

    /// Discards the records of a `partition` that will be read again from `offset`.
    pub(super) fn rewind(&mut self, partition: usize, offset: i64) {
        let partition = self.partition(partition);
        partition.waiting.clear();
        partition.waiting_bytes = 0;
        partition.reached = offset;
    }

    fn earliest(&self) -> Option<&PolledRecord<'static>> {
        // A record that is dated in the future need not wait for those that are known to have been written after it.
        let rivals = self.fronts().filter(|record| record.digest.0 < self.0[record.partition].rivals_end);
        let overdue = rivals.min_by_key(|record| record.timestamp_ms).filter(|record| self.is_overdue(record));
        overdue.or_else(|| self.fronts().min_by_key(|record| record.timestamp_ms))
    }

    fn fronts(&self) -> impl Iterator<Item = &PolledRecord<'static>> {
        self.0.iter().filter_map(|partition| partition.waiting.front())
    }

    fn is_overdue(&self, record: &PolledRecord<'_>) -> bool {
        record.digest.0 < self.0[record.partition].overdue
    }

    fn partition(&mut self, index: usize) -> &mut MergedPartition {
        self.0.resize_with(self.0.len().max(index + 1), MergedPartition::default);
        &mut self.0[index]
    }
}

impl PolledRecord<'_> {
    fn bytes(&self) -> usize {
        size_of::<Self>() + self.parts.iter().flatten().map(|part| part.len()).sum::<usize>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_that_is_dated_in_the_future_waits_only_for_those_that_may_be_older() {
        let record = |partition, offset: i64, timestamp_ms| PolledRecord {
            partition,
            digest: serde_json::from_value(serde_json::json!([offset, 0])).unwrap(),
            timestamp_ms,
            parts: [None, None],
            context: RecordContext::default(),
        };
        let mut merge = PartitionMerge::default();
        merge.push(record(0, 0, i64::MAX));
        let mut given = Vec::new();
        for offset in 0..4 {
            merge.push(record(1, offset, offset));
            merge.sample(&[1, offset + 1]);
            given.extend(merge.pop().map(|record| record.partition));
        }
        assert_eq!(given, [1, 0, 1, 1]);
    }
}
