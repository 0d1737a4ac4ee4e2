//! Stores in memory, for tests that run hours of the log in a moment.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use deltaflow_model::{Code, Error, Result};
use tokio::sync::Notify;

use crate::{Appended, BlobName, BlobStore, Log, TickIndex, TickStore};

/// Both stores in memory. Deleting and trimming only hide data, so that a test can still ask what really happened.
#[derive(Clone, Default)]
pub(crate) struct Memory {
    contents: Arc<Mutex<Contents>>,
    appended: Arc<Notify>,
    sees_everything: bool,
    cannot_deny: bool,
    reads_take: Duration,
    compaction_writes_take: Duration,
    /// While this is set, ticks cannot be appended through this handle or its clones.
    pub(super) cannot_append: Arc<AtomicBool>,
    /// Whether blobs cannot be read, or cannot be written, through this handle.
    refuses_reads: bool,
    refuses_writes: bool,
    refuses_deletions: bool,
    may_be_shared: bool,
}

#[derive(Default)]
struct Contents {
    blobs: BTreeMap<BlobName, Bytes>,
    deleted: BTreeMap<BlobName, Bytes>,
    reads: BTreeMap<BlobName, usize>,
    ticks: Vec<Bytes>,
    trimmed: TickIndex,
    capacity_bytes: Option<usize>,
    wanted_bytes: u64,
}

impl Memory {
    pub(crate) fn log(&self) -> Log {
        Log { blobs: Arc::new(self.clone()), ticks: Arc::new(self.clone()) }
    }

    /// A new log that keeps its blobs in these stores, as in a bucket.
    pub(super) fn as_bucket(&self) -> Log {
        Log { blobs: Arc::new(Self { may_be_shared: true, ..self.clone() }), ..Self::default().log() }
    }

    /// The log as if nothing had ever been removed.
    pub(super) fn history(&self) -> Log {
        Self { sees_everything: true, ..self.clone() }.log()
    }

    /// The log as seen while too few stores have caught up to say that a blob does not exist.
    pub(super) fn without_denials(&self) -> Log {
        Self { cannot_deny: true, ..self.clone() }.log()
    }

    /// The log as seen from where each blob takes this long to read.
    pub(super) fn distant(&self, reads_take: Duration) -> Log {
        Self { reads_take, ..self.clone() }.log()
    }

    /// The stores as seen from a node of its own, where each blob of a snapshot takes this long to write.
    pub(super) fn slow_to_compact(&self, compaction_writes_take: Duration) -> Self {
        Self { compaction_writes_take, cannot_append: Arc::default(), ..self.clone() }
    }

    /// Refuses from now on any table's file that would take the blobs more than `bytes` beyond their present size.
    pub(crate) fn leave_room_for(&self, bytes: usize) {
        let capacity_bytes = self.blob_bytes() + bytes;
        self.with(|contents| contents.capacity_bytes = Some(capacity_bytes));
    }

    /// Has the stores say that they are short of this much room.
    pub(super) fn want_room_for(&self, bytes: u64) {
        self.with(|contents| contents.wanted_bytes = bytes);
    }

    /// The stores as seen from a node that cannot read blobs, or cannot write them.
    pub(super) fn refusing(&self, refuses_reads: bool, refuses_writes: bool) -> Log {
        Self { refuses_reads, refuses_writes, ..self.clone() }.log()
    }

    /// The stores as seen from a node that has no right to delete blobs.
    pub(super) fn refusing_deletions(&self) -> Log {
        Self { refuses_deletions: true, ..self.clone() }.log()
    }

    /// The size of the largest blob that has ever been in a folder.
    pub(super) fn largest_ever(&self, folder: &str) -> usize {
        self.with(|contents| {
            let blobs = contents.blobs.iter().chain(&contents.deleted);
            blobs.filter(|(name, _)| name.as_str().starts_with(folder)).map(|(_, bytes)| bytes.len()).max().unwrap()
        })
    }

    /// The size of all the blobs that have ever been in a folder.
    pub(crate) fn bytes_ever(&self, folder: &str) -> usize {
        self.bytes_ever_with(|name| name.as_str().starts_with(folder))
    }

    /// The size of all the blobs that have ever had a name that `counts`.
    pub(super) fn bytes_ever_with(&self, counts: impl Fn(&BlobName) -> bool) -> usize {
        self.with(|contents| {
            let blobs = contents.blobs.iter().chain(&contents.deleted);
            blobs.filter(|(name, _)| counts(name)).map(|(_, bytes)| bytes.len()).sum()
        })
    }

    /// How many times a blob has been read.
    pub(super) fn reads_of(&self, name: &BlobName) -> usize {
        self.with(|contents| contents.reads.get(name).copied().unwrap_or(0))
    }

    pub(crate) fn names(&self, folder: &str) -> Vec<BlobName> {
        self.with(|contents| contents.blobs.keys().filter(|name| name.as_str().starts_with(folder)).cloned().collect())
    }

    pub(super) fn bytes(&self) -> usize {
        self.with(|contents| {
            contents.blobs.values().chain(&contents.ticks[contents.trimmed as usize..]).map(Bytes::len).sum()
        })
    }

    /// The size of the segments and snapshots, which are what holds rows.
    pub(super) fn blob_bytes(&self) -> usize {
        self.with(|contents| contents.blobs.values().map(Bytes::len).sum())
    }

    fn with<T>(&self, action: impl FnOnce(&mut Contents) -> T) -> T {
        action(&mut self.contents.lock().unwrap())
    }
}

#[async_trait]
impl BlobStore for Memory {
    async fn put(&self, name: &BlobName, bytes: Bytes) -> Result<()> {
        name.verify(&bytes)?;
        if self.refuses_writes {
            return Err(Error::new(Code::Unavailable, "cut off"));
        }
        let capacity_bytes =
            self.with(|contents| contents.capacity_bytes).filter(|_| name.as_str().starts_with("tables"));
        if capacity_bytes.is_some_and(|capacity| self.blob_bytes() + bytes.len() > capacity) {
            return Err(Error::new(Code::DiskFull, "the disk is full"));
        }
        if !self.compaction_writes_take.is_zero() && !name.as_str().starts_with(crate::segment::FOLDER) {
            tokio::time::sleep(self.compaction_writes_take).await;
        }
        self.with(|contents| contents.blobs.insert(name.clone(), bytes));
        Ok(())
    }

    async fn get(&self, name: &BlobName) -> Result<Option<Bytes>> {
        if self.refuses_reads {
            return Err(Error::new(Code::Unavailable, "cut off"));
        }
        if !self.reads_take.is_zero() {
            tokio::time::sleep(self.reads_take).await;
        }
        if self.cannot_deny && !self.with(|contents| contents.blobs.contains_key(name)) {
            return Err(Error::new(Code::Unavailable, "still catching up"));
        }
        Ok(self.with(|contents| {
            *contents.reads.entry(name.clone()).or_default() += 1;
            contents.blobs.get(name).or_else(|| contents.deleted.get(name).filter(|_| self.sees_everything)).cloned()
        }))
    }

    async fn needs_room_of(&self, bytes: u64) -> bool {
        self.with(|contents| (1..=bytes).contains(&contents.wanted_bytes))
    }

    async fn list(&self, folder: &str) -> Result<Vec<BlobName>> {
        Ok(self.names(folder))
    }

    async fn delete(&self, names: &[BlobName]) -> Result<()> {
        if self.refuses_deletions {
            return Err(Error::new(Code::Unavailable, "access denied"));
        }
        self.with(|contents| {
            contents.deleted.extend(names.iter().filter_map(|name| contents.blobs.remove_entry(name)))
        });
        Ok(())
    }

    fn may_be_shared(&self) -> bool {
        self.may_be_shared
    }
}

#[async_trait]
impl TickStore for Memory {
    async fn append(&self, index: TickIndex, tick: Bytes) -> Result<Appended> {
        if self.cannot_append.load(Ordering::Relaxed) {
            return Err(Error::new(Code::Unavailable, "cut off"));
        }
        let ticks = &mut self.contents.lock().unwrap().ticks;
        if index != ticks.len() as u64 {
            return Ok(Appended::Lost);
        }
        ticks.push(tick);
        self.appended.notify_waiters();
        Ok(Appended::Won)
    }

    async fn read(&self, from: TickIndex) -> Result<Vec<Bytes>> {
        while self.head().await? <= from {
            self.appended.notified().await;
        }
        self.with(|contents| {
            if from < contents.trimmed && !self.sees_everything {
                return Err(Error::new(Code::HistoryGone, "trimmed"));
            }
            Ok(contents.ticks[from as usize..].iter().take(64).cloned().collect())
        })
    }

    async fn head(&self) -> Result<TickIndex> {
        Ok(self.with(|contents| contents.ticks.len() as u64))
    }

    async fn trim(&self, before: TickIndex) -> Result<()> {
        self.with(|contents| {
            assert!(before < contents.ticks.len() as u64, "the last tick is never trimmed");
            contents.trimmed = contents.trimmed.max(before);
        });
        Ok(())
    }
}
