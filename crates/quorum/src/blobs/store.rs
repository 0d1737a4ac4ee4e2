//! One store: a folder of blobs, served to the cluster.
//!
//! Invariant: a store confirms a write only once it is synced, and denies having a blob only once it has caught up. A
//! blob leaves the inventory only if it is deleted, is not on the disk, or fails its checksum.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use deltaflow_log::{BlobName, BlobStore, Log, NeededBlobs, TickStore};
use deltaflow_model::{Code, Result};
use deltaflow_wire::{Accept, ClusterId, Replies};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SetOnce, watch};

use super::recent::{Blob, Recent};
use super::repair::RepairProgress;
use super::{BlobRequest, BlobResponse, StoreProtocol, Stores};
use crate::unavailable;

/// The limit on concurrent writes, each of which occupies a thread while it syncs.
const MAX_WRITES_AT_ONCE: usize = 48;

/// The server that keeps one node's copies of blobs, and repairs them from the other stores.
pub struct Store {
    /// This store's index among `peers`.
    pub(super) number: usize,
    pub(super) peers: Stores,
    pub(super) disk: Arc<dyn BlobStore>,
    /// The blobs on the disk. Peers ask for the list every few seconds, which is too often to walk the folder.
    pub(super) inventory: Mutex<BTreeSet<BlobName>>,
    /// The blobs of the inventory whose last read failed without showing whether they are intact.
    pub(super) unreadable: Mutex<BTreeSet<BlobName>>,
    pub(super) needed: tokio::sync::Mutex<NeededBlobs>,
    pub(super) progress: Mutex<RepairProgress>,
    pub(super) losses: watch::Sender<SuspectedLosses>,
    /// Set once every file has been read since the start.
    pub(super) scrubbed: SetOnce<()>,
    pub(super) repairing: tokio::sync::Mutex<()>,
    recent: Mutex<Recent>,
    writes: Arc<Semaphore>,
}

/// Counts the reasons to think that the store lacks a blob: its start, and each copy found missing or damaged since.
#[derive(Clone, Copy)]
pub(super) struct SuspectedLosses {
    pub(super) raised: u64,
    /// The value of `raised` when the last successful repair began.
    pub(super) settled: u64,
}

impl SuspectedLosses {
    /// Whether some suspected loss has not been repaired yet.
    pub(super) fn remain(&self) -> bool {
        self.settled < self.raised
    }
}

impl Store {
    /// Opens store `number` of `peers`. It only reads `ticks`, to learn which blobs the log needs.
    pub async fn open(
        disk: Arc<dyn BlobStore>,
        number: usize,
        peers: Stores,
        ticks: Arc<dyn TickStore>,
    ) -> Result<Arc<Self>> {
        let inventory = Mutex::new(disk.list("").await?.into_iter().collect());
        let needed = NeededBlobs::new(Log { blobs: Arc::new(peers.clone()), ticks });
        Ok(Arc::new(Self {
            number,
            peers,
            disk,
            inventory,
            unreadable: Mutex::default(),
            needed: needed.into(),
            progress: Mutex::default(),
            losses: watch::Sender::new(SuspectedLosses { raised: 1, settled: 0 }),
            scrubbed: SetOnce::new(),
            repairing: Default::default(),
            recent: Mutex::default(),
            writes: Arc::new(Semaphore::new(MAX_WRITES_AT_ONCE)),
        }))
    }

    /// Serves requests, repairs and scrubs, until the future is dropped.
    pub async fn run(self: Arc<Self>, listener: impl Accept, cluster: ClusterId) {
        let store = self.clone();
        let serving = deltaflow_wire::serve(listener, cluster, move |request, replies: Replies<StoreProtocol>| {
            let store = store.clone();
            async move { replies.send(&store.answer(request).await).await }
        });
        tokio::join!(serving, self.keep_repairing(), self.keep_scrubbing());
    }

    async fn answer(self: &Arc<Self>, request: BlobRequest) -> Result<BlobResponse> {
        match request {
            BlobRequest::Put(name, bytes) => {
                name.verify(&bytes)?;
                // Cache the blob before it is synced, so that the slowest of the three stores can already serve
                // readers.
                if name.holds_rows() {
                    self.recent.lock().insert(&name, &bytes);
                }
                self.write(name, bytes).await.map(|()| BlobResponse::Done)
            }
            BlobRequest::Get(name) => {
                Ok(self.find(&name).await?.map_or(BlobResponse::Missing, |blob| BlobResponse::Found(blob.bytes())))
            }
            BlobRequest::GetShares(name, place) => match self.find(&name).await? {
                Some(segment) => segment.shares(&name, place).map(BlobResponse::Shares),
                None => Ok(BlobResponse::Missing),
            },
            BlobRequest::Confirm(name) if self.inventory.lock().contains(&name) => Ok(BlobResponse::Done),
            BlobRequest::Confirm(name) => Err(unavailable(format!("store {} no longer has {name}", self.number))),
            BlobRequest::List { folder } => {
                let is_inside =
                    |name: &&BlobName| folder.is_empty() || name.as_str().split('/').next() == Some(&folder);
                Ok(BlobResponse::Names(self.inventory.lock().iter().filter(is_inside).cloned().collect()))
            }
            BlobRequest::Delete(names) => {
                for name in &names {
                    self.inventory.lock().remove(name);
                    self.recent.lock().remove(name);
                }
                self.disk.delete(&names).await.map(|()| BlobResponse::Done)
            }
        }
    }

    /// Reads a blob. It returns `None` only if the store was caught up both before and after the read.
    async fn find(&self, name: &BlobName) -> Result<Option<Arc<Blob>>> {
        if let Some(blob) = self.recent.lock().get(name) {
            return Ok(Some(blob));
        }
        let has_caught_up = || !self.losses.borrow().remain();
        let had_caught_up = has_caught_up();
        match self.read(name).await? {
            Some(bytes) => Ok(Some(Blob::new(bytes))),
            None if had_caught_up && has_caught_up() => Ok(None),
            None => Err(unavailable(format!("store {} is still catching up", self.number))),
        }
    }

    /// Writes a blob whose bytes have been verified. Once begun, the write finishes even if the caller gives up, so
    /// that the inventory stays accurate.
    pub(super) async fn write(self: &Arc<Self>, name: BlobName, bytes: Bytes) -> Result<()> {
        let store = self.clone();
        let turn = self.writes.clone().acquire_owned().await;
        let writing = tokio::spawn(async move {
            let _turn = turn;
            store.disk.put(&name, bytes).await?;
            store.inventory.lock().insert(name);
            Ok(())
        });
        writing.await.unwrap_or_else(|_| Err(unavailable("the store is stopping")))
    }

    /// Reads a blob from the disk. A copy that is missing or fails its checksum is removed from the inventory, so that
    /// the next repair replaces it.
    ///
    /// Any other error may be transient, as a lack of file descriptors is. That copy stays listed, since it may be the
    /// only one, and the next repair reads it again.
    pub(super) async fn read(&self, name: &BlobName) -> Result<Option<Bytes>> {
        let was_listed = self.inventory.lock().contains(name);
        let outcome = self.disk.get(name).await;
        match &outcome {
            Ok(Some(_)) => _ = self.unreadable.lock().remove(name),
            _ if !was_listed => {}
            Err(error) if error.code != Code::Damaged => {
                if self.unreadable.lock().insert(name.clone()) {
                    tracing::warn!("this store will read its copy again: {error}");
                }
            }
            Ok(None) | Err(_) => {
                if self.inventory.lock().remove(name) {
                    tracing::warn!("this store's copy of {name} is missing or damaged");
                    self.losses.send_modify(|losses| losses.raised += 1);
                }
            }
        }
        outcome
    }
}
