//! Tells the offsets of transactions' markers from those that compaction has emptied.
//!
//! The client passes over both in the same way, but it logs where each fetch began, where it ended and how many entries
//! it had, markers included.
//!
//! Invariant: offsets count as occupied only if a fetch had an entry for each. A line that is not understood proves nothing.

use std::collections::BTreeMap;
use std::ops::Range;

/// What a consumer's log has said of its fetches, by partition. The consumer must have been given `debug = fetch`.
#[derive(Default)]
pub(super) struct FetchHistory(BTreeMap<usize, PartitionFetches>);

/// Each map has the end of a range of offsets by its start.
#[derive(Default)]
struct PartitionFetches {
    asked_from: Option<i64>,
    occupied: BTreeMap<i64, i64>,
    with_aborted: BTreeMap<i64, i64>,
}

impl FetchHistory {
    /// Takes a line of the log. Returns `None` if it is about something else.
    pub(super) fn note(&mut self, line: &str) -> Option<()> {
        if let Some((_, rest)) = line.split_once("Fetch topic ") {
            self.0.entry(number(rest, " [", "]")? as usize).or_default().asked_from = number(rest, "at offset ", " ");
            return Some(());
        }
        // A line about the inside of a compressed batch has a word before "message(s)".
        let rest = line.split_once("Enqueue ")?.1.split_once(' ')?.1.strip_prefix("message(s)")?;
        let partition = self.0.get_mut(&(number(rest, " [", "]")? as usize))?;
        let start = partition.asked_from.take()?;
        let end = number(rest, "last_offset ", ",")?.checked_add(1)?;
        if number(rest, "ctrl msgs, ", " aborted")? > 0 {
            partition.with_aborted.insert(start, end.max(start + 1));
        } else if end.checked_sub(start) == number(rest, "bytes, ", " ops") {
            partition.occupy(start..end);
        }
        Some(())
    }

    /// Whether each of these `offsets` is known to hold a record or a marker.
    pub(super) fn are_occupied(&self, partition: usize, offsets: &Range<i64>) -> bool {
        let before = self.0.get(&partition).and_then(|it| it.occupied.range(..=offsets.start).next_back());
        before.is_some_and(|(_, &end)| end >= offsets.end)
    }

    /// Whether a fetch of some of these `offsets` passed over the records of an aborted transaction.
    pub(super) fn may_be_aborted(&self, partition: usize, offsets: &Range<i64>) -> bool {
        self.0
            .get(&partition)
            .is_some_and(|it| it.with_aborted.range(..offsets.end).any(|(_, &end)| end > offsets.start))
    }

    /// Takes over the occupied offsets that an `other` consumer has found.
    pub(super) fn learn_from(&mut self, other: &Self) {
        for (&partition, fetches) in &other.0 {
            fetches.occupied.iter().for_each(|(&start, &end)| self.0.entry(partition).or_default().occupy(start..end));
        }
    }

    /// Forgets what lies before the `next` offset of each partition.
    pub(super) fn forget_before(&mut self, next: &[i64]) {
        for (&partition, fetches) in &mut self.0 {
            for ranges in [&mut fetches.occupied, &mut fetches.with_aborted] {
                ranges.retain(|_, end| next.get(partition).is_none_or(|next| *end > *next));
            }
        }
    }
}

impl PartitionFetches {
    /// Adds a range, and joins it with those that it touches.
    fn occupy(&mut self, Range { mut start, mut end }: Range<i64>) {
        while let Some((&from, &to)) = self.occupied.range(..=end).next_back().filter(|(_, to)| **to >= start) {
            self.occupied.remove(&from);
            start = start.min(from);
            end = end.max(to);
        }
        self.occupied.insert(start, end);
    }
}

fn number(line: &str, before: &str, after: &str) -> Option<i64> {
    line.split_once(before)?.1.split_once(after)?.0.parse().ok()
}
