//! One store: a folder of blobs, served to the cluster.
//!
//! Invariant: a store confirms a write only once it is synced, and denies having a blob only once it has caught up
//! under the reader's layout. A blob leaves the inventory only if it is deleted, is not on the disk, or fails its checksum.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use deltaflow_log::{BlobName, BlobStore, Log, NeededBlobs, TickStore};
use deltaflow_model::{Code, Result};
use deltaflow_wire::{Accept, ClusterId, Replies};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SetOnce, watch};

use super::copy_backoff::CopyBackoff;
use super::recent::{Blob, Recent};
use super::repair::RepairProgress;
use super::{BlobRequest, BlobResponse, StoreProtocol, Stores};
use crate::{Witness, unavailable};

/// The limit on concurrent writes, each of which occupies a thread while it syncs.
const MAX_WRITES_AT_ONCE: usize = 48;

/// The server that keeps one node's copies of blobs, and repairs them from the other stores.
pub struct Store {
    /// This store's index among `peers`.
    pub(super) number: usize,
    pub(super) peers: Stores,
    ticks: Arc<dyn TickStore>,
    pub(super) disk: Arc<dyn BlobStore>,
    /// The blobs on the disk. Peers ask for the list every few seconds, which is too often to walk the folder.
    pub(super) inventory: Mutex<BTreeSet<BlobName>>,
    /// The blobs of the inventory whose last read failed without showing whether they are intact.
    pub(super) unreadable: Mutex<BTreeSet<BlobName>>,
    /// The blobs that have left the inventory, but that the disk has failed to delete. No sweep will name them again.
    undeleted: Mutex<BTreeSet<BlobName>>,
    pub(super) needed: tokio::sync::Mutex<NeededBlobs>,
    pub(super) progress: Mutex<RepairProgress>,
    pub(super) losses: watch::Sender<SuspectedLosses>,
    /// Set once every file has been read since the start.
    pub(super) scrubbed: SetOnce<()>,
    pub(super) repairing: tokio::sync::Mutex<()>,
    pub(super) copy_backoff: CopyBackoff,
    recent: Mutex<Recent>,
    writes: Arc<Semaphore>,
    /// The witness that shares this store's disk.
    witness: OnceLock<Arc<Witness>>,
}

/// Counts the reasons to think that the store lacks a blob: its start, and each copy found missing or damaged since.
#[derive(Clone, Copy)]
pub(super) struct SuspectedLosses {
    pub(super) raised: u64,
    /// The value of `raised` when the last successful repair began.
    pub(super) settled: u64,
    /// The version of the layout under which that repair ran. A later one may assign more blobs to the store.
    pub(super) layout_version: u64,
}

impl SuspectedLosses {
    /// Whether some suspected loss has not been repaired yet.
    pub(super) fn remain(&self) -> bool {
        self.settled < self.raised
    }
}

impl Store {
    /// Opens store `number` of `peers`. It only reads `ticks`, to learn which blobs the log needs and which layout is
    /// in force. A store that the layout does not name yet holds nothing until it does.
    pub async fn open(
        disk: Arc<dyn BlobStore>,
        number: usize,
        peers: Stores,
        ticks: Arc<dyn TickStore>,
    ) -> Result<Arc<Self>> {
        let inventory = Mutex::new(disk.list("").await?.into_iter().collect());
        let needed = NeededBlobs::new(Log { blobs: Arc::new(peers.clone()), ticks: ticks.clone() });
        Ok(Arc::new(Self {
            number,
            peers,
            ticks,
            disk,
            inventory,
            unreadable: Mutex::default(),
            undeleted: Mutex::default(),
            needed: needed.into(),
            progress: Mutex::default(),
            losses: watch::Sender::new(SuspectedLosses { raised: 1, settled: 0, layout_version: 0 }),
            scrubbed: SetOnce::new(),
            repairing: Default::default(),
            copy_backoff: CopyBackoff::default(),
            recent: Mutex::default(),
            writes: Arc::new(Semaphore::new(MAX_WRITES_AT_ONCE)),
            witness: OnceLock::new(),
        }))
    }

    /// Has this store delete nothing unless the `witness` on its disk [is in step](Witness::is_in_step). The files of
    /// another history would look like garbage.
    pub fn share_disk_with(&self, witness: Arc<Witness>) {
        self.witness.set(witness).ok();
    }

    /// Serves requests, repairs and scrubs, until the future is dropped.
    pub async fn run(self: Arc<Self>, listener: impl Accept, cluster: ClusterId) {
        let store = self.clone();
        let own_id = cluster.qualified(self.number.to_string().as_bytes());
        let serving =
            deltaflow_wire::serve(listener, own_id, move |(version, request), replies: Replies<StoreProtocol>| {
                let store = store.clone();
                async move { replies.send(&store.answer_under(version, request).await).await }
            });
        tokio::join!(serving, self.keep_repairing(), self.keep_scrubbing());
    }

    /// Answers a request whose sender has the layout of this `version`.
    ///
    /// A confirmation and a denial are counted towards a quorum of the blob's stores, so they are given only for this
    /// store's own layout. A listing is given only once no confirmation for an earlier layout can follow it.
    async fn answer_under(self: &Arc<Self>, version: u64, request: BlobRequest) -> Result<BlobResponse> {
        let layout = self.peers.layout();
        let is_behind = || layout.get().version < version;
        let behind = || unavailable(format!("store {} has yet to learn of layout {version}", self.number));
        if is_behind() && matches!(request, BlobRequest::List { .. } | BlobRequest::Repair) {
            // The witnesses' answers carry the layout.
            self.ticks.head().await?;
            if is_behind() {
                return Err(behind());
            }
        }
        let is_confirmation = matches!(request, BlobRequest::Confirm(_));
        let was_behind = is_behind();
        let response = self.answer(request).await?;
        let is_denial = matches!(response, BlobResponse::Missing);
        // The layout is looked at after the inventory, so a blob that is confirmed is in every listing for a later one.
        let own = layout.get();
        if own.version > version && (is_confirmation || is_denial) {
            Ok(BlobResponse::Outdated(Box::new((*own).clone())))
        } else if was_behind && is_denial {
            Err(behind())
        } else {
            Ok(response)
        }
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
            BlobRequest::Delete(_) if self.witness.get().is_some_and(|witness| !witness.is_in_step()) => {
                Err(unavailable(format!("store {} has yet to compare its log with the others'", self.number)))
            }
            BlobRequest::Delete(names) => self.delete(names).await.map(|()| BlobResponse::Done),
            BlobRequest::NeedsRoomOf(bytes) => Ok(BlobResponse::NeedsRoom(self.disk.needs_room_of(bytes).await)),
            BlobRequest::Ping => Ok(BlobResponse::Done),
            BlobRequest::Repair => self.repair_own_share().await.map(|()| BlobResponse::Done),
        }
    }

    /// Deletes these blobs, and those whose deletion has failed before.
    async fn delete(&self, mut names: Vec<BlobName>) -> Result<()> {
        for name in &names {
            self.inventory.lock().remove(name);
            self.recent.lock().remove(name);
        }
        let undeleted = std::mem::take(&mut *self.undeleted.lock());
        names.extend(undeleted.into_iter().filter(|name| !self.inventory.lock().contains(name)));
        self.disk.delete(&names).await.inspect_err(|_| self.undeleted.lock().extend(names))
    }

    /// The version of the current layout, if the store has caught up under it and suspects no loss.
    pub(super) fn caught_up_under(&self) -> Option<u64> {
        let losses = *self.losses.borrow();
        Some(self.peers.layout().get().version).filter(|&version| version == losses.layout_version && !losses.remain())
    }

    /// Reads a blob. It returns `None` only if the store was caught up both before and after the read.
    async fn find(&self, name: &BlobName) -> Result<Option<Arc<Blob>>> {
        if let Some(blob) = self.recent.lock().get(name) {
            return Ok(Some(blob));
        }
        let before = self.caught_up_under();
        match self.read(name).await? {
            Some(bytes) => Ok(Some(Blob::new(bytes))),
            None if before.is_some() && before == self.caught_up_under() => Ok(None),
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
