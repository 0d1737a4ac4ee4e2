//! The rights to read a table at earlier times. While there are none, nothing is logged.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use deltaflow_model::CommitTime;

use super::snapshot::TableSnapshot;
use super::{KeyGroup, SharedTable};
use crate::run::Run;

/// Keeps a [`KeyTable`](super::KeyTable) readable just before each time from some time on. It holds every change since, so
/// it should be advanced or dropped as soon as it can be.
pub(crate) struct TableReader {
    table: Arc<SharedTable>,
    since: CommitTime,
}

/// Keeps a table readable just before one time.
pub(super) struct SnapshotPin {
    pub(super) table: Arc<SharedTable>,
    pub(super) before: CommitTime,
    /// The image of that time, once it has been made.
    pub(super) image: OnceLock<Vec<Arc<Run>>>,
}

/// The times that are held in one table.
#[derive(Default)]
pub(super) struct PinnedTimes {
    pub(super) readers: TimeCounts,
    pub(super) snapshots: TimeCounts,
}

/// A multiset of times.
#[derive(Default)]
pub(crate) struct TimeCounts(BTreeMap<CommitTime, usize>);

impl TableReader {
    pub(super) fn new(table: &Arc<SharedTable>, since: CommitTime) -> Self {
        table.pins.lock().readers.add(since);
        Self { table: Arc::clone(table), since }
    }

    /// The table with all its changes before `time` and no others. Changes before `time` that are still to come will show.
    pub(crate) fn before(&self, time: CommitTime) -> TableSnapshot {
        assert!(time >= self.since, "a reader from {:?} on was asked for {time:?}", self.since);
        self.table.pins.lock().snapshots.add(time);
        let pin = SnapshotPin { table: Arc::clone(&self.table), before: time, image: OnceLock::new() };
        TableSnapshot { table: Arc::clone(&self.table), pin: Some(Arc::new(pin)) }
    }

    pub(crate) fn group(&self) -> KeyGroup {
        self.table.store.read().group.clone()
    }

    /// Gives up the times before `time`. Snapshots that have been taken stay readable.
    pub(crate) fn advance_to(&mut self, time: CommitTime) {
        if time > self.since {
            let readers = &mut self.table.pins.lock().readers;
            readers.add(time);
            readers.remove(std::mem::replace(&mut self.since, time));
        }
    }
}

impl Clone for TableReader {
    fn clone(&self) -> Self {
        Self::new(&self.table, self.since)
    }
}

impl Drop for TableReader {
    fn drop(&mut self) {
        self.table.pins.lock().readers.remove(self.since);
    }
}

impl Drop for SnapshotPin {
    fn drop(&mut self) {
        self.table.pins.lock().snapshots.remove(self.before);
    }
}

impl PinnedTimes {
    /// Whether anyone may read the table as it was before a change at `time`.
    pub(super) fn precede(&self, time: CommitTime) -> bool {
        self.readers.times().take(1).chain(self.snapshots.times().take(1)).any(|before| before <= time)
    }
}

impl TimeCounts {
    /// The distinct times, in ascending order.
    pub(crate) fn times(&self) -> impl Iterator<Item = CommitTime> {
        self.0.keys().copied()
    }

    pub(super) fn contains(&self, time: CommitTime) -> bool {
        self.0.contains_key(&time)
    }

    pub(crate) fn add(&mut self, time: CommitTime) {
        *self.0.entry(time).or_default() += 1;
    }

    pub(crate) fn remove(&mut self, time: CommitTime) {
        match self.0.get_mut(&time).expect("a time is released as often as it was held") {
            1 => _ = self.0.remove(&time),
            count => *count -= 1,
        }
    }
}
