//! Decides when all the rows of a snapshot of Debezium's have come.
//!
//! A producer sends to each partition by itself, so the read that is marked as the last can overtake others. Compaction
//! can remove that mark, and Debezium does not resume a blocking snapshot that was cut short.
//!
//! Invariant: a snapshot whose rows Debezium counts is whole only once that count has been read, unless the topic has one
//! partition. See `journal/following-debezium.md`.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::batch::SourceRecord;
use super::history::EventFacts;
use super::notifications::SnapshotCount;

/// A snapshot that is not known to be whole is given up after this many events of the stream, so that their keys are
/// not kept for ever. It is far more than can overtake a record on the way to Kafka.
const MAX_LATER_EVENTS: u64 = 100_000;

/// A snapshot that has begun, at whose end the rows that it lacks must go.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct RowReplacement {
    /// The first offset since its beginning, for each partition that has had a record.
    pub from: BTreeMap<usize, i64>,
    /// Whether the table had no rows from upstream before it.
    pub is_initial: bool,
    /// Its [upstream table](EventFacts::table), if Debezium sends a notification with the number of its rows.
    pub counted_table: Option<u32>,
    /// When Debezium made the read that came first.
    pub sent_ms: Option<u64>,
    has_first: bool,
    has_last: bool,
    /// Whether it may have ended without that mark.
    may_lack_last: bool,
    /// Whether its one read so far is marked as the first, as the only row of the first of several tables is.
    is_only_first: bool,
    /// Whether compaction may have removed some of its reads.
    has_gaps: bool,
    /// How many rows it has had. A read that the producer has sent twice counts once.
    reads: u64,
    /// The offset after the last record, for each partition that may get more reads.
    reached: BTreeMap<usize, i64>,
    /// The partitions that have had a record which follows all their reads.
    passed: BTreeSet<usize>,
    /// How many events of the stream have come since.
    later_events: u64,
}

/// What is to be done about the rows that a snapshot lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SnapshotEnd {
    /// They have been deleted upstream.
    Whole,
    /// The topic will never show whether they have.
    Doubtful,
}

impl RowReplacement {
    /// The snapshot of which this `record`, with these `facts`, is the first to come.
    pub(super) fn beginning_with(record: SourceRecord<'_>, facts: &EventFacts, is_initial: bool) -> Self {
        let counted_table = (record.context.is_counted && facts.sent_ms.is_some()).then_some(facts.table);
        Self { is_initial, counted_table, sent_ms: facts.sent_ms, ..Self::default() }
    }

    /// Follows a `record`, whose row `is_new` if no record since the beginning has had its key.
    pub(super) fn follow(&mut self, record: SourceRecord<'_>, facts: Option<&EventFacts>, is_new: bool) {
        let SourceRecord { partition, offset, context, .. } = record;
        let begins = self.from.is_empty();
        let begins_partition = *self.from.entry(partition).or_insert(offset) == offset;
        let follows_gap = !self.passed.contains(&partition)
            && self.reached.insert(partition, offset + 1) != Some(offset)
            && context.may_follow_compaction;
        self.has_gaps |= follows_gap;
        if let Some(read) = facts.and_then(|facts| facts.read) {
            // The only row of a table is marked as its last.
            self.has_first |= read.is_first || begins && read.is_last || begins_partition && follows_gap;
            self.has_last |= read.is_last;
            self.is_only_first = begins && read.is_first;
            self.reads += u64::from(is_new);
            self.passed.extend(read.is_last.then_some(partition));
            return;
        }
        self.may_lack_last |= follows_gap || self.is_only_first;
        // An event from before the snapshot may have been held up on its way, and a tombstone has no time.
        if facts.is_some_and(|facts| facts.sent_ms >= self.sent_ms) {
            self.later_events += 1;
            self.passed.extend((self.has_last || self.sent_ms.is_some()).then_some(partition));
        }
    }

    /// Whether its beginning and its end have been read, or may have had no mark in the topic.
    pub(super) fn has_ended(&self) -> bool {
        self.has_first && (self.has_last || self.may_lack_last || self.is_only_first && self.counted_table.is_some())
    }

    /// Whether the stream has long gone on without its beginning or its end.
    pub(super) fn is_abandoned(&self) -> bool {
        !self.has_ended() && self.later_events > MAX_LATER_EVENTS
    }

    /// How a snapshot that [has ended](Self::has_ended) in a topic of so many `partitions` did so, or `None` if more of its
    /// rows may come. Its `count` is asked for only if it is needed. A source that `may_diverge` waits only until the
    /// snapshot `is_silent`.
    pub(super) fn end(
        &self,
        partitions: usize,
        count: impl FnOnce() -> Option<SnapshotCount>,
        is_silent: bool,
        may_diverge: bool,
    ) -> Option<SnapshotEnd> {
        if partitions == 1 && self.has_last {
            return Some(SnapshotEnd::Whole);
        }
        let is_passed = self.passed.len() == partitions;
        let is_over = is_passed || is_silent;
        let gives_up = self.later_events > MAX_LATER_EVENTS || may_diverge && is_silent;
        match count()? {
            SnapshotCount::Rows(rows) if self.reads >= rows => Some(SnapshotEnd::Whole),
            _ if !self.has_last && !self.may_lack_last => None,
            SnapshotCount::Rows(_) if self.has_gaps => is_over.then_some(SnapshotEnd::Whole),
            SnapshotCount::Rows(_) => (is_passed || gives_up).then_some(SnapshotEnd::Doubtful),
            SnapshotCount::Awaited => gives_up.then_some(SnapshotEnd::Doubtful),
            SnapshotCount::Absent if self.has_last || self.is_only_first && !self.has_gaps => {
                is_over.then_some(SnapshotEnd::Whole)
            }
            SnapshotCount::Absent => is_over.then_some(SnapshotEnd::Doubtful),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::SnapshotCount::{Absent, Awaited, Rows};
    use super::SnapshotEnd::{Doubtful, Whole};
    use super::*;
    use crate::kafka::source::batch::RecordContext;
    use crate::kafka::source::history::SnapshotRead;

    /// Each record is its partition and a letter: `f`irst, `r`ead, `l`ast, `u`pdate, or `o`ld update. A dash is a removed one.
    fn end_of(records: &str, partitions: usize, count: SnapshotCount, is_silent: bool) -> Option<SnapshotEnd> {
        let mut replacement = RowReplacement { sent_ms: Some(1), ..RowReplacement::default() };
        let mut next = vec![0; partitions];
        let mut context = RecordContext::default();
        for (partition, kind) in records.split(' ').map(|record| record.split_at(1)) {
            let partition: usize = partition.parse().unwrap();
            next[partition] += 1;
            context.may_follow_compaction |= kind == "-";
            let read = SnapshotRead { snapshot: 0, is_first: kind == "f", is_last: kind == "l" };
            let read = "frl".contains(kind).then_some(read);
            let sent_ms = Some(u64::from(kind != "o"));
            let facts = EventFacts {
                table: 0,
                committed_ms: None,
                sent_ms,
                version: None,
                read,
                columns: None,
                keyless_row: None,
            };
            if kind != "-" {
                let record = SourceRecord { partition, offset: next[partition], context, ..SourceRecord::default() };
                replacement.follow(record, Some(&facts), true);
            }
        }
        replacement.end(partitions, || Some(count), is_silent, false).filter(|_| replacement.has_ended())
    }

    #[test]
    fn no_silence_ends_a_snapshot_whose_counted_rows_have_yet_to_come() {
        assert_eq!(end_of("0f 0l", 2, Rows(3), true), None);
        assert_eq!(end_of("0f 0l", 2, Awaited, true), None);
        assert_eq!(end_of("0f 0l 1r", 2, Rows(3), false), Some(Whole));
        assert_eq!(end_of("0f 0l 1u", 2, Rows(3), false), Some(Doubtful));
        assert_eq!(end_of("0f 0l 1o", 2, Absent, false), None);
        assert_eq!(end_of("0f 0l 1u", 2, Absent, false), Some(Whole));
    }

    #[test]
    fn compaction_does_not_make_a_snapshot_whole_that_was_cut_short() {
        assert_eq!(end_of("0f 0r 0u 0- 0u", 1, Absent, true), None);
        assert_eq!(end_of("0f 0r 0- 0u", 1, Absent, true), Some(Doubtful));
        assert_eq!(end_of("0f 0r 0- 0u", 1, Rows(3), true), Some(Whole));
        assert_eq!(end_of("0r 0- 0r 0l", 1, Absent, true), None);
        assert_eq!(end_of("0- 0r 0l", 1, Absent, true), Some(Whole));
    }
}
