//! How far each partition of a sink's topic has got.
//!
//! A transaction should take effect on all partitions or none, but a broker that is killed during a commit can lose the
//! commit marker of some of them. The transaction stays open there until the sink aborts it, and those partitions then
//! lack changes that the others have:
//!
//! ```text
//! partition 0:  changes at 10, mark 10 | changes at 20, mark 20
//! partition 1:  changes at 10, mark 10 | (aborted)
//! ```
//!
//! The sink resumes after 10, sends the changes at 20 to partition 1 alone, and sends everything later to both.

use deltaflow_model::CommitTime;

use super::records::{KafkaMark, RecordSubject};

/// The last committed mark of each partition that the topic's latest mark was sent to.
#[derive(Clone, Default)]
pub(super) struct SinkProgress {
    marks: Vec<Option<KafkaMark>>,
}

impl SinkProgress {
    /// Takes the last committed mark of every partition. Partitions that were added after the latest mark are ignored.
    pub(super) fn new(mut marks: Vec<Option<KafkaMark>>) -> Self {
        let latest = marks.iter().flatten().max_by_key(|mark| mark.complete);
        marks.truncate(latest.map_or(0, |mark| mark.partitions));
        Self { marks }
    }

    /// The latest mark on any partition.
    pub(super) fn latest(&self) -> Option<KafkaMark> {
        self.marks.iter().flatten().copied().max_by_key(|mark| mark.complete)
    }

    /// The mark after which changes must be sent again. There is none if a partition has no mark, or if partitions were
    /// added between the marks, since we then cannot tell which partition a change went to.
    pub(super) fn oldest(&self) -> Option<KafkaMark> {
        let is_comparable = |mark: &Option<KafkaMark>| mark.is_some_and(|mark| mark.partitions == self.marks.len());
        let oldest = self.marks.iter().flatten().copied().min_by_key(|mark| mark.complete);
        oldest.filter(|_| self.marks.iter().all(is_comparable))
    }

    /// Whether any partition has a mark at `time` or later.
    pub(super) fn has_reached(&self, time: CommitTime) -> bool {
        self.marks.iter().flatten().any(|mark| mark.complete >= time)
    }

    /// The partition that a change must go to, in a transaction that ends with `mark`, or `None` if it is there already.
    pub(super) fn destination(&self, subject: &RecordSubject, time: CommitTime, mark: &KafkaMark) -> Option<usize> {
        if !self.has_reached(time) {
            return Some(subject.partition(mark.partitioner, mark.partitions));
        }
        let partition = subject.partition(mark.partitioner, self.marks.len());
        self.marks[partition].is_none_or(|mark| mark.complete < time).then_some(partition)
    }
}
