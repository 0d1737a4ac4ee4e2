//! A Kafka source's position in its topic.

use std::collections::BTreeMap;

use deltaflow_catalog::ConnectorId;
use deltaflow_log::Position;
use deltaflow_model::CommitTime;
use rdkafka::Message;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::history::EventHistory;
use crate::offsets::{committed_note, committed_refusals};

/// How far a source has read.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Offsets {
    /// The offset of the next record to read, by partition.
    pub next: Vec<i64>,
    /// The last record before `next`, for each partition in which that is known.
    pub last: BTreeMap<usize, RecordDigest>,
    /// A time by which the topic had no record at or after `next`. It is zero if that is unknown.
    pub caught_up_at: CommitTime,
    /// For each partition whose next records may have replaced ones that compaction removed unread, where those end.
    pub compacted_before: BTreeMap<usize, i64>,
    pub history: EventHistory,
    /// How many records the source has set aside, apart from those that were only too late or too early.
    pub refusals: u64,
}

/// A record's offset, and a hash of its timestamp, key and value, none of which compaction changes. The span ends with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RecordDigest(pub i64, u64, #[serde(default)] pub Option<ReadSpan>);

/// An offset from which on every record has been read, and the latest of their timestamps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ReadSpan(pub i64, pub i64);

/// Where a partition stood before one of its records was read.
#[derive(Clone, Copy)]
pub(super) struct PartitionOffset {
    partition: usize,
    next: i64,
    last: Option<RecordDigest>,
}

impl Offsets {
    /// Returns the committed offsets, or `None` if the source has never reached its topic.
    pub(super) fn at(position: &Position, source: ConnectorId) -> Option<Self> {
        const IS_VALID: &str = "only the source writes its offsets";
        // Earlier releases wrote only the first line, or the first two.
        let mut lines = committed_note(position, source)?.lines();
        Some(Self {
            next: serde_json::from_str(lines.next().expect(IS_VALID)).expect(IS_VALID),
            last: serde_json::from_str(lines.next().unwrap_or("{}")).expect(IS_VALID),
            caught_up_at: CommitTime(lines.next().unwrap_or("0").parse().expect(IS_VALID)),
            // The fourth line is no longer used.
            compacted_before: serde_json::from_str(lines.nth(1).unwrap_or("{}")).expect(IS_VALID),
            history: serde_json::from_str(lines.next().unwrap_or("{}")).expect(IS_VALID),
            refusals: committed_refusals(position, source),
        })
    }

    /// The text that the log stores. Earlier releases stored only its first lines.
    pub(super) fn encode(&self) -> String {
        let next = format!("[{}]", itertools::join(&self.next, ", "));
        let last = serde_json::json!(self.last);
        let compacted_before = serde_json::json!(self.compacted_before);
        format!(
            "{next}\n{last}\n{}\n{{}}\n{compacted_before}\n{}\n{}",
            self.caught_up_at.0,
            serde_json::json!(self.history),
            self.refusals
        )
    }

    /// Moves `partition` past a `record`, and returns where it stood.
    pub(super) fn advance(&mut self, partition: usize, mut record: RecordDigest) -> PartitionOffset {
        let next = std::mem::replace(&mut self.next[partition], record.0 + 1);
        if let Some((span, earlier)) = record.2.as_mut().zip(self.last.get(&partition).and_then(|last| last.2)) {
            *span = ReadSpan(earlier.0, earlier.1.max(span.1));
        }
        PartitionOffset { partition, next, last: self.last.insert(partition, record) }
    }

    /// The offsets as they were before the latest records, given what [`Self::advance`] returned for each, in order.
    pub(super) fn before(&self, records: &[PartitionOffset]) -> Self {
        let mut offsets = self.clone();
        for &PartitionOffset { partition, next, last } in records.iter().rev() {
            offsets.next[partition] = next;
            match last {
                Some(last) => offsets.last.insert(partition, last),
                None => offsets.last.remove(&partition),
            };
        }
        offsets
    }

    /// Where to begin reading `partition`, so that its last record comes again and can be compared.
    pub(super) fn start_of(&self, partition: usize) -> i64 {
        self.last.get(&partition).map_or(self.next[partition], |last| last.0)
    }
}

impl RecordDigest {
    pub(super) fn of(record: &impl Message) -> Self {
        let timestamp = record.timestamp().to_millis().unwrap_or_default();
        let add = |hash, part: Option<&[u8]>| xxh3_64_with_seed(part.unwrap_or_default(), hash);
        let hash = [record.key(), record.payload()].into_iter().fold(timestamp as u64, add);
        Self(record.offset(), hash, Some(ReadSpan(record.offset(), timestamp)))
    }

    pub(super) fn is_of_same_record(self, other: Self) -> bool {
        self.0 == other.0 && self.1 == other.1
    }
}
