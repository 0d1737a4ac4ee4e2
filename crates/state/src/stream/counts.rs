//! Counts the numbered rows of each id, to know when the last has left.

use std::collections::VecDeque;

use deltaflow_model::{CommitTime, Diff, diffs};
use foldhash::HashMap;

use crate::table::KeyId;

/// Stands for a count that does not fit in a byte.
const LARGE: u8 = u8::MAX;

#[derive(Default)]
pub(super) struct RowCounts {
    small: Vec<u8>,
    large: HashMap<KeyId, Diff>,
    /// The ids that have no rows and are still held, each with the time at which its last row left.
    emptied: HashMap<KeyId, CommitTime>,
    /// The same, oldest first, with some that are out of date.
    in_order: VecDeque<(CommitTime, KeyId)>,
}

impl RowCounts {
    pub(super) fn bytes(&self) -> usize {
        let entries = self.large.capacity() + self.emptied.capacity() + self.in_order.capacity();
        self.small.len() + entries * size_of::<(CommitTime, KeyId)>()
    }

    #[inline]
    pub(super) fn of(&self, id: KeyId) -> Diff {
        match self.small.get(id as usize) {
            Some(&LARGE) => self.large[&id],
            small => small.map_or(0, |&count| count.into()),
        }
    }

    /// Changes a count, which may be negative for a while. Returns it as it was.
    #[inline]
    pub(super) fn add(&mut self, id: KeyId, diff: Diff) -> Diff {
        let old = self.of(id);
        let new = diffs::add(old, diff);
        self.small.resize(self.small.len().max(id as usize + 1), 0);
        let small = u8::try_from(new).unwrap_or(LARGE);
        match (std::mem::replace(&mut self.small[id as usize], small), small) {
            (_, LARGE) => _ = self.large.insert(id, new),
            (LARGE, _) => _ = self.large.remove(&id),
            _ => {}
        }
        old
    }

    /// Counts the changes that have these `ids` and `diffs` at `time`. Returns the ids that have got their first rows.
    pub(super) fn apply(&mut self, time: CommitTime, ids: &[KeyId], diffs: &[Diff]) -> Vec<KeyId> {
        let mut begun = Vec::new();
        for (&id, &diff) in ids.iter().zip(diffs) {
            let old = self.add(id, diff);
            assert!(old + diff >= 0, "only rows that a stream has leave it");
            if old == 0 {
                self.emptied.remove(&id);
                begun.push(id);
            } else if old + diff == 0 {
                self.emptied.insert(id, time);
                self.in_order.push_back((time, id));
            }
        }
        begun
    }

    /// The ids that have no rows and have yet to be [taken](Self::take_emptied).
    pub(super) fn emptied_ids(&self) -> impl Iterator<Item = KeyId> {
        self.emptied.keys().copied()
    }

    /// Forgets and returns up to `limit` of the ids whose last rows left `before` a time.
    pub(super) fn take_emptied(&mut self, before: CommitTime, limit: usize) -> Vec<KeyId> {
        let passed = self.in_order.partition_point(|&(time, _)| time < before).min(limit);
        let is_current = |&(time, id): &(CommitTime, KeyId)| {
            self.emptied.get(&id) == Some(&time) && self.emptied.remove(&id).is_some()
        };
        let ids = self.in_order.drain(..passed).filter(is_current).map(|(_, id)| id).collect();
        if self.in_order.len() < self.in_order.capacity() / 8 {
            self.in_order.shrink_to(2 * self.in_order.len());
            self.emptied.shrink_to(2 * self.emptied.len());
        }
        ids
    }
}
