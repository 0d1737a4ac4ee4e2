//! The recent history of a live query's answer for one set of parameter values.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltaflow_model::{CommitTime, Diff, Value};

/// What the allocator and a reference count add to the size of a row or an error.
const ALLOCATION_BYTES: usize = 24;

/// One element of an answer.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum AnswerPart {
    /// Present while the parameter values have a lease. Without it, the answer has no rows whatever the tables hold.
    Maintained,
    /// A row, as a serialized list of values. That takes a fraction of the memory of a chunk with one row.
    Row(Arc<[u8]>),
    Error(Arc<RowError>),
}

/// An error that some row causes.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct RowError {
    pub(super) message: String,
    /// The error belongs to the answers whose parameters, given by position, have these values.
    pub(super) parameters: Vec<(usize, Value)>,
}

/// A change in the number of copies of one part of an answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct AnswerChange {
    pub(super) time: CommitTime,
    pub(super) diff: Diff,
    pub(super) part: AnswerPart,
}

/// Changes in order of time, whose sum up to any time from `since` on is the answer at that time.
#[derive(Default)]
pub(super) struct AnswerLog {
    changes: Vec<AnswerChange>,
    since: CommitTime,
    bytes: usize,
    /// Whether the rows have been discarded for their size, so that the log has only the other parts.
    is_oversized: bool,
}

impl AnswerLog {
    pub(super) fn since(&self) -> CommitTime {
        self.since
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn is_oversized(&self) -> bool {
        self.is_oversized
    }

    pub(super) fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    /// The changes later than `after`, and no later than `through`. With no `after`, they add up to the whole answer.
    pub(super) fn between(&self, after: Option<CommitTime>, through: CommitTime) -> &[AnswerChange] {
        let end = self.changes.partition_point(|change| change.time <= through);
        &self.changes[self.changes[..end].partition_point(|change| Some(change.time) <= after)..end]
    }

    pub(super) fn is_maintained_at(&self, time: CommitTime) -> bool {
        let markers = self.between(None, time).iter().filter(|change| change.part == AnswerPart::Maintained);
        markers.map(|change| change.diff).sum::<Diff>() > 0
    }

    pub(super) fn push(&mut self, change: AnswerChange) {
        debug_assert!(self.changes.last().is_none_or(|last| last.time <= change.time), "changes come in order");
        if !(self.is_oversized && matches!(change.part, AnswerPart::Row(_))) {
            self.bytes += change.bytes();
            self.changes.push(change);
        }
    }

    /// Adds up the changes until `time`, after which no earlier time can be read.
    ///
    /// For example, compacting `[+a at 1, +b at 2, -a at 3, +c at 9]` through 5 leaves `[+b at 3, +c at 9]`, since 3.
    pub(super) fn compact_through(&mut self, time: CommitTime) {
        let old = self.between(None, time);
        let Some(since) = old.last().map(|last| last.time).filter(|&last| last > self.since) else { return };
        let count = old.len();
        let summed = sum(old).into_iter().map(|(part, diff)| AnswerChange { time: since, diff, part });
        self.changes = summed.chain(self.changes.drain(count..)).collect();
        self.since = since;
        self.bytes = self.changes.iter().map(AnswerChange::bytes).sum();
    }

    /// Discards the rows, and ignores new ones until the answer is no longer maintained.
    pub(super) fn discard_rows(&mut self) {
        self.is_oversized = true;
        self.changes.retain(|change| !matches!(change.part, AnswerPart::Row(_)));
        self.changes.shrink_to_fit();
        self.bytes = self.changes.iter().map(AnswerChange::bytes).sum();
    }

    /// Starts to keep rows again if the answer is not maintained at `latest`, the last time that has been pushed. Such
    /// an answer has no rows, so the discarded ones are not missed.
    pub(super) fn recover(&mut self, latest: CommitTime) {
        if self.is_oversized && !self.is_maintained_at(latest) {
            self.compact_through(latest);
            self.is_oversized = false;
        }
    }
}

impl AnswerChange {
    pub(super) fn bytes(&self) -> usize {
        let owned_bytes = match &self.part {
            AnswerPart::Maintained => 0,
            AnswerPart::Row(row) => row.len(),
            AnswerPart::Error(error) => {
                let values = error.parameters.iter().map(|(_, value)| super::value_bytes(value));
                size_of::<RowError>() + error.message.len() + values.sum::<usize>()
            }
        };
        size_of::<Self>() + ALLOCATION_BYTES + owned_bytes
    }
}

/// The net change in each part, without the parts that cancel.
pub(super) fn sum<'a>(changes: impl IntoIterator<Item = &'a AnswerChange>) -> BTreeMap<AnswerPart, Diff> {
    let mut sums = BTreeMap::<AnswerPart, Diff>::new();
    for change in changes {
        let sum = sums.entry(change.part.clone()).or_default();
        *sum = sum.wrapping_add(change.diff);
    }
    sums.retain(|_, diff| *diff != 0);
    sums
}

#[cfg(test)]
mod tests {
    use super::*;

    fn row(time: u64, diff: Diff, name: &str) -> AnswerChange {
        AnswerChange { time: CommitTime(time), diff, part: AnswerPart::Row(name.as_bytes().into()) }
    }

    fn marker(time: u64, diff: Diff) -> AnswerChange {
        AnswerChange { time: CommitTime(time), diff, part: AnswerPart::Maintained }
    }

    #[test]
    fn compaction_keeps_the_answer_at_every_later_time() {
        let mut log = AnswerLog::default();
        [row(1, 1, "a"), row(2, 1, "b"), row(3, -1, "a"), row(9, 1, "c")].into_iter().for_each(|it| log.push(it));
        log.compact_through(CommitTime(5));
        assert_eq!(log.since(), CommitTime(3));
        assert_eq!(log.between(None, CommitTime(9)), [row(3, 1, "b"), row(9, 1, "c")]);
        assert_eq!(log.between(Some(CommitTime(3)), CommitTime(8)), []);
    }

    #[test]
    fn an_oversized_answer_starts_afresh_once_its_lease_has_ended() {
        let mut log = AnswerLog::default();
        [marker(1, 1), row(1, 1, "a")].into_iter().for_each(|change| log.push(change));
        log.discard_rows();
        log.recover(CommitTime(2));
        assert!(log.is_oversized());

        [marker(3, -1), row(3, -1, "a")].into_iter().for_each(|change| log.push(change));
        log.recover(CommitTime(3));
        assert!(!log.is_oversized() && log.is_empty() && log.since() == CommitTime(3));
    }
}
