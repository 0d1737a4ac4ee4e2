//! Notices when compaction may have removed a delete before the source read it.
//!
//! Compaction leaves gaps in the offsets, and so do transactions. A gap is harmless while no tombstone can have been in
//! it, and a tombstone stays for `delete.retention.ms` after it was written. So the source records when it had last read
//! all that the topic held, since whatever it has yet to read was written later.
//!
//! Invariant: if offsets are missing and that time is longer ago than tombstones are kept, their partition is reported.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use deltaflow_model::{Code, CommitTime, Error};

use super::batch::{RecordContext, SourceRecord};
use super::offsets::Offsets;
use crate::kafka::client::TopicCleanup;

/// The ends of the partitions are sampled four times within the retention of tombstones, but within these limits. Each
/// sample takes a request for each partition, and a commit.
const MIN_SAMPLE_PAUSE: Duration = Duration::from_millis(250);
const MAX_SAMPLE_PAUSE: Duration = Duration::from_mins(10);

/// Follows the gaps in the offsets of a topic whose records can delete rows. It does no I/O.
pub(super) struct CompactionWatch {
    cleanup: TopicCleanup,
    sampled_at: CommitTime,
    /// The end of each partition at `sampled_at` or later, until the source has read that far.
    sampled_ends: Option<Vec<i64>>,
    /// The first gap in each partition since the last report.
    gaps: BTreeMap<usize, Range<i64>>,
    /// The partitions that have been reported since the source last caught up.
    reported: BTreeSet<usize>,
    /// Where each partition ended when it last had a gap. The records that replaced the missing ones are before that.
    compacted_before: BTreeMap<usize, i64>,
}

impl CompactionWatch {
    /// Starts with the `ends` that the partitions had at the time `at`, or later, and from these `offsets`.
    pub(super) fn new(cleanup: TopicCleanup, at: CommitTime, ends: Vec<i64>, offsets: &Offsets) -> Self {
        Self {
            cleanup,
            sampled_at: at,
            sampled_ends: Some(ends),
            gaps: BTreeMap::new(),
            reported: BTreeSet::new(),
            compacted_before: offsets.compacted_before.clone(),
        }
    }

    pub(super) fn needs_sample(&self, now: CommitTime) -> bool {
        let pause = (self.cleanup.tombstone_retention / 4).clamp(MIN_SAMPLE_PAUSE, MAX_SAMPLE_PAUSE);
        self.sampled_ends.is_none() && now.since(self.sampled_at) >= pause
    }

    /// Notes the topic's settings, and the `ends` that its partitions had at the time `at`, or later.
    pub(super) fn sample(&mut self, cleanup: TopicCleanup, at: CommitTime, ends: Vec<i64>) {
        self.cleanup = cleanup;
        self.sampled_at = at;
        self.sampled_ends = Some(ends);
    }

    pub(super) fn may_compact(&self) -> bool {
        self.cleanup.may_compact
    }

    /// Notes that compaction has emptied some `offsets` of a partition that ends at `end`.
    pub(super) fn skip(&mut self, partition: usize, offsets: Range<i64>, end: i64) {
        self.compacted_before.insert(partition, end);
        self.gaps.entry(partition).or_insert(offsets);
    }

    /// Whether the record at `offset` may have replaced records that were not read.
    pub(super) fn may_follow_compaction(&self, partition: usize, offset: i64) -> bool {
        self.compacted_before.get(&partition).is_some_and(|&end| offset < end)
    }

    /// Notes in `offsets` which of the records after them may have done so.
    pub(super) fn note_in(&self, offsets: &mut Offsets) {
        offsets.compacted_before.clone_from(&self.compacted_before);
        offsets.compacted_before.retain(|&partition, &mut end| offsets.next[partition] < end);
    }

    /// Takes the gaps that may have held a tombstone, for a source that had `caught_up_at` that time.
    pub(super) fn take_doubtful_gaps(
        &mut self,
        caught_up_at: CommitTime,
        now: CommitTime,
    ) -> Vec<(SourceRecord<'static>, Error)> {
        let is_too_long_ago = now.since(caught_up_at) >= self.cleanup.tombstone_retention;
        let gaps = std::mem::take(&mut self.gaps).into_iter();
        let report = |(partition, gap): (usize, Range<i64>)| {
            let why = format!(
                "offsets from {} on are missing from a compacted topic that has not been read to its end within its \
                 delete.retention.ms, so deletes may have been missed",
                gap.start
            );
            let context = RecordContext { may_hide_deletes: true, ..RecordContext::default() };
            let record = SourceRecord { partition, offset: gap.start, context, ..SourceRecord::default() };
            (record, Error::new(Code::HistoryGone, why))
        };
        gaps.filter(|(partition, _)| is_too_long_ago && self.reported.insert(*partition)).map(report).collect()
    }

    /// Moves `caught_up_at` to the time of the sample, if `offsets` have reached its ends.
    pub(super) fn catch_up(&mut self, offsets: &mut Offsets) {
        let is_reached = |(partition, end): (usize, &i64)| offsets.next.get(partition).unwrap_or(&0) >= end;
        if self.sampled_ends.take_if(|ends| ends.iter().enumerate().all(is_reached)).is_some() {
            offsets.caught_up_at = offsets.caught_up_at.max(self.sampled_at);
            self.reported.clear();
        }
    }
}
