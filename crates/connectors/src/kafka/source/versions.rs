//! Finds the events that are older than one which their row has had already, as those are that Debezium repeats after a crash.
//!
//! Invariant: an event is passed over only if a later one of the same key has been applied. So forgetting a key
//! lets a row go back for a moment but loses nothing.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};

/// The versions of at least this many keys are kept, and of at most twice as many, which take about 25 MB.
pub(super) const KEYS_PER_GENERATION: usize = 200_000;

/// When PostgreSQL made a change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct EventVersion {
    pub lsn: u64,
    pub last_commit: u64,
    pub committed_ms: u64,
}

/// By the hash of its key, the latest version of each row that has changed lately, and whether its last event was outdated.
#[derive(Default)]
pub(super) struct RecentVersions {
    generations: [HashMap<u64, (EventVersion, bool)>; 2],
}

impl RecentVersions {
    /// Notes an event of `key`, and returns whether it is outdated.
    pub(super) fn is_outdated(&mut self, key: u64, version: EventVersion) -> bool {
        let later = self.take(key).map(|(latest, _)| latest).filter(|latest| version.precedes(latest));
        self.put(key, later.unwrap_or(version), later.is_some());
        later.is_some()
    }

    /// The same for a tombstone, which has no version, and shares the fate of the delete before it.
    pub(super) fn is_tombstone_outdated(&mut self, key: u64, may_follow_compaction: bool) -> bool {
        let Some((latest, is_outdated)) = self.take(key).filter(|_| !may_follow_compaction) else { return false };
        self.put(key, latest, false);
        is_outdated
    }

    fn take(&mut self, key: u64) -> Option<(EventVersion, bool)> {
        self.generations.iter_mut().find_map(|generation| generation.remove(&key))
    }

    fn put(&mut self, key: u64, latest: EventVersion, is_outdated: bool) {
        if self.generations[0].len() == KEYS_PER_GENERATION {
            self.generations[1] = std::mem::take(&mut self.generations[0]);
        }
        self.generations[0].insert(key, (latest, is_outdated));
    }
}

impl EventVersion {
    /// A version that whatever precedes either of the two precedes too.
    pub(super) fn join(self, other: Self) -> Self {
        Self {
            lsn: self.lsn.max(other.lsn),
            last_commit: self.last_commit.max(other.last_commit),
            committed_ms: self.committed_ms.max(other.committed_ms),
        }
    }

    /// All three measures must agree. An insert may be logged before the delete that it waits for, Debezium may give an
    /// old last commit after a restart, and another server has other positions.
    pub(super) fn precedes(&self, other: &Self) -> bool {
        self.lsn < other.lsn && self.last_commit <= other.last_commit && self.committed_ms <= other.committed_ms
    }
}
