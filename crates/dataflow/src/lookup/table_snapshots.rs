//! The recent snapshots of the tables' indexes, which the workers of one process publish for lookups to read.
//!
//! Invariant: a snapshot is published for a tick only once its index has completed that tick. So a probe finds what a
//! query at that time would, whichever replica it is sent to.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_ir::{Among, Probe, TableIndex};
use deltaflow_model::CommitTime;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::IndexSnapshot;

/// How long a snapshot is kept, in commit time. A lookup's probes are all made at one time, within a few round trips or
/// one failover. Keeping a snapshot keeps the runs that have since been merged.
const KEPT_FOR: Duration = Duration::from_secs(1);
/// At most this many are kept. That is more than a second of the shortest ticks, but each step of an import takes only a millisecond.
const MAX_KEPT: usize = 128;
/// An index that has had no snapshot for this long since it was installed is backfilling, and is not waited for. A
/// small one takes a few ticks.
const BACKFILL_WAIT: Duration = Duration::from_secs(2);

/// A handle to the snapshots of one process of a replica. Clones refer to the same snapshots.
#[derive(Clone)]
pub struct TableSnapshots(Arc<SharedSnapshots>);

struct SharedSnapshots {
    /// The indexes of this process's workers among those of the replica.
    own_workers: Range<usize>,
    replica_workers: Among,
    /// What each of this process's workers has published, or `None` once the engine has stopped.
    published: Mutex<Option<Vec<WorkerSnapshots>>>,
    changed: Notify,
}

#[derive(Default)]
struct WorkerSnapshots {
    /// The worker's last tick. It has installed every index that was created before that time.
    now: CommitTime,
    indexes: BTreeMap<TableIndex, RecentSnapshots>,
}

struct RecentSnapshots {
    installed_at: CommitTime,
    /// When the last snapshot was added.
    published_at: Instant,
    /// One snapshot for each tick, oldest first.
    snapshots: VecDeque<(CommitTime, IndexSnapshot)>,
}

/// The time as of which an index is to be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadTime {
    /// The latest time that is complete, once that is this one or later.
    AtLeast(CommitTime),
    /// This time, which is that of a tick.
    Exactly(CommitTime),
}

/// Why a process has no snapshot of an index to give, and would not have one after waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotMiss {
    /// The index is backfilling, or has been dropped.
    NoIndex,
    /// The time that was asked for is too long ago.
    Expired,
    /// The engine has stopped.
    Stopped,
}

impl ReadTime {
    /// The earliest time that suits.
    pub fn earliest(self) -> CommitTime {
        let (Self::AtLeast(time) | Self::Exactly(time)) = self;
        time
    }
}

impl TableSnapshots {
    pub(crate) fn new(own_workers: Range<usize>, replica_workers: Among) -> Self {
        let published = Mutex::new(Some(own_workers.clone().map(|_| WorkerSnapshots::default()).collect()));
        Self(Arc::new(SharedSnapshots { own_workers, replica_workers, published, changed: Notify::new() }))
    }

    /// This process's index in its replica, and the number of the replica's processes.
    pub fn process(&self) -> (usize, usize) {
        let threads = self.0.own_workers.len();
        (self.0.own_workers.start / threads, self.0.replica_workers.count() / threads)
    }

    /// Waits until this process's workers have completed a time that suits `when`. Returns that time, and for each
    /// worker that may hold rows for `probe`, its snapshot and its share of the probe.
    pub async fn find(
        &self,
        index: &TableIndex,
        probe: &Probe,
        when: ReadTime,
    ) -> Result<(CommitTime, Vec<(IndexSnapshot, Probe)>), SnapshotMiss> {
        let mut shares = probe.divide(self.0.replica_workers);
        shares.retain(|(worker, _)| self.0.own_workers.contains(worker));
        let threads = Vec::from_iter(shares.iter().map(|(worker, _)| worker - self.0.own_workers.start));
        loop {
            let changed = self.0.changed.notified();
            if let Some((time, snapshots)) = self.find_now(index, &threads, when)? {
                return Ok((time, snapshots.into_iter().zip(shares.into_iter().map(|(_, share)| share)).collect()));
            }
            changed.await;
        }
    }

    /// Records that `worker` has been given the tick at `now`.
    pub(crate) fn note_tick(&self, worker: usize, now: CommitTime) {
        self.update(worker, |published| published.now = now);
    }

    /// Starts `index` afresh on `worker`.
    pub(crate) fn begin(&self, worker: usize, index: TableIndex) {
        self.update(worker, |published| {
            let recent = RecentSnapshots {
                installed_at: published.now,
                published_at: Instant::now(),
                snapshots: VecDeque::new(),
            };
            published.indexes.insert(index, recent)
        });
    }

    /// Ends `index` on `worker`.
    pub(crate) fn end(&self, worker: usize, index: &TableIndex) {
        self.update(worker, |published| published.indexes.remove(index));
    }

    /// Adds the snapshot of `index` on `worker` as of the tick at `time`, which is later than any before.
    pub(crate) fn publish(&self, worker: usize, index: &TableIndex, time: CommitTime, snapshot: IndexSnapshot) {
        self.update(worker, |published| {
            let RecentSnapshots { snapshots, published_at, .. } =
                published.indexes.get_mut(index).expect("the index has begun");
            *published_at = Instant::now();
            snapshots.push_back((time, snapshot));
            let expired = snapshots.partition_point(|(taken, _)| time.since(*taken) > KEPT_FOR);
            Vec::from_iter(snapshots.drain(..expired.max(snapshots.len().saturating_sub(MAX_KEPT))))
        });
    }

    /// Frees the earlier snapshots of each index of `worker` that has stood within an import for [`KEPT_FOR`] by `now`. The replica
    /// holds an import back for want of memory, and commit time then stands still, so they would not expire.
    pub(crate) fn release_held_import(&self, worker: usize, now: Instant) {
        let thread = worker - self.0.own_workers.start;
        let mut garbage = Vec::new();
        if let Some(published) = self.0.published.lock().as_mut() {
            let is_held = |(_, recent): &(&TableIndex, &RecentSnapshots)| {
                let mut times = recent.snapshots.iter().rev().map(|&(time, _)| time);
                let is_step = times.next().zip(times.next()).is_some_and(|(last, before)| before.next() == last);
                is_step && now.saturating_duration_since(recent.published_at) >= KEPT_FOR
            };
            for index in Vec::from_iter(published[thread].indexes.iter().filter(is_held).map(|it| it.0.clone())) {
                // A lookup reads at the time that the slowest worker has reached.
                let reached = |other: &WorkerSnapshots| Some(other.indexes.get(&index)?.snapshots.back()?.0);
                let complete = published.iter().map(reached).min().flatten();
                let snapshots = &mut published[thread].indexes.get_mut(&index).expect("it was just listed").snapshots;
                let earlier = snapshots.partition_point(|&(time, _)| Some(time) < complete);
                garbage.extend(snapshots.drain(..earlier));
            }
        }
    }

    /// Frees the snapshots, and fails every probe that waits for one or comes later.
    pub(crate) fn close(&self) {
        let published = self.0.published.lock().take();
        self.0.changed.notify_waiters();
        drop(published);
    }

    /// Changes what `worker` has published. What `change` returns is dropped after the lock is released, since freeing
    /// a large run takes long.
    fn update<T>(&self, worker: usize, change: impl FnOnce(&mut WorkerSnapshots) -> T) {
        let thread = worker - self.0.own_workers.start;
        let garbage = self.0.published.lock().as_mut().map(|published| change(&mut published[thread]));
        self.0.changed.notify_waiters();
        drop(garbage);
    }

    /// The time to read at and the snapshot of each of `threads`, or `None` if some are yet to come.
    fn find_now(
        &self,
        index: &TableIndex,
        threads: &[usize],
        when: ReadTime,
    ) -> Result<Option<(CommitTime, Vec<IndexSnapshot>)>, SnapshotMiss> {
        let published = self.0.published.lock();
        let published = published.as_ref().ok_or(SnapshotMiss::Stopped)?;
        let earliest = when.earliest();
        let mut recents = Vec::with_capacity(threads.len());
        let mut complete = CommitTime::END;
        for WorkerSnapshots { now, indexes } in threads.iter().map(|&thread| &published[thread]) {
            let Some(RecentSnapshots { installed_at, snapshots, .. }) = indexes.get(index) else {
                return if *now > earliest { Err(SnapshotMiss::NoIndex) } else { Ok(None) };
            };
            let Some(&(latest, _)) = snapshots.back() else {
                return if now.since(*installed_at) > BACKFILL_WAIT { Err(SnapshotMiss::NoIndex) } else { Ok(None) };
            };
            complete = complete.min(latest);
            recents.push(snapshots);
        }
        if complete < earliest {
            return Ok(None);
        }
        let time = if when == ReadTime::Exactly(earliest) || threads.is_empty() { earliest } else { complete };
        let at_time = |snapshots: &VecDeque<(CommitTime, IndexSnapshot)>| {
            snapshots.iter().rfind(|(taken, _)| *taken == time).map(|(_, snapshot)| snapshot.clone())
        };
        let snapshots = recents.into_iter().map(at_time).collect::<Option<_>>().ok_or(SnapshotMiss::Expired)?;
        Ok(Some((time, snapshots)))
    }
}

#[cfg(test)]
mod tests {
    use deltaflow_ir::IndexShape;
    use deltaflow_model::{Layout, TableId};

    use super::*;
    use crate::{IndexWriter, RowStore};

    #[test]
    fn an_import_that_is_held_back_keeps_only_the_snapshots_that_a_new_lookup_may_read() {
        let index = TableIndex { table: TableId(0), shape: IndexShape { key: vec![0], order: Vec::new() } };
        let rows = IndexWriter::new(&index.shape, &[Layout::Word], &RowStore::unbounded());
        // The first worker has done 20 ticks that are this far apart, and the second 18. Each then waits for so long.
        let kept = |gap_ms: u64, wait: Duration| {
            let shared = TableSnapshots::new(0..2, Among::Workers { workers: 2, shards: 1 });
            let began = Instant::now();
            for (worker, ticks) in [20, 18].into_iter().enumerate() {
                shared.begin(worker, index.clone());
                (0..ticks).for_each(|tick| shared.publish(worker, &index, CommitTime(tick * gap_ms), rows.snapshot()));
            }
            let now = if wait.is_zero() { began } else { Instant::now() + wait };
            (0..2).for_each(|worker| shared.release_held_import(worker, now));
            let latest = shared.find_now(&index, &[0, 1], ReadTime::AtLeast(CommitTime(0))).unwrap().unwrap();
            assert_eq!(latest.0, CommitTime(17 * gap_ms));
            let published = shared.0.published.lock();
            Vec::from_iter(published.iter().flatten().map(|worker| worker.indexes[&index].snapshots.len()))
        };
        assert_eq!([kept(1, KEPT_FOR), kept(1, Duration::ZERO), kept(10, KEPT_FOR)], [[3, 1], [20, 18], [20, 18]]);
    }
}
