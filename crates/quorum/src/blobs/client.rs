//! The client of the stores. It writes to three and waits for two, and reads from whichever answers first.
//!
//! Invariant: no call waits for a single store, except to conclude that a blob does not exist.

use std::future::ready;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use deltaflow_ir::Place;
use deltaflow_log::{BlobName, BlobStore, Shares};
use deltaflow_model::{Code, Error, Result};
use deltaflow_wire::verify;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use itertools::Itertools;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::{BlobRequest, BlobResponse, COPIES, QUORUM, StoreProtocol, assigned_stores};
use crate::hedge::{Hedging, hedged};
use crate::layout::Connections;
use crate::{ClusterLayout, CurrentLayout, unavailable};

/// The timeout for a store whose disk has stalled. A store that is dead or paused fails a call much sooner.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a client takes to replace a link that it has found to be dead.
const REDIALLED_WITHIN: Duration = Duration::from_millis(100);
/// How many bytes of durable blobs may still be on their way to their third store. It is two of a table's largest files.
const MAX_TRAILING_BYTES: usize = 32 << 20;
/// The least time for which a deletion waits for the last store, after all the others have answered.
const LAST_DELETION_TIMEOUT: Duration = Duration::from_millis(200);
/// How long a snapshot waits to hear whether a store is short of room.
const ROOM_TIMEOUT: Duration = Duration::from_secs(2);

/// All of a cluster's stores, used as one.
#[derive(Clone)]
pub struct Stores {
    connections: Arc<Connections<StoreProtocol>>,
    reads: Arc<Hedging>,
    /// A permit for each byte that may yet be added to the trailing writes.
    trailing_bytes: Arc<Semaphore>,
    /// The zone that this process is in, if it has one.
    own_zone: watch::Receiver<Option<String>>,
}

/// The stores of one version of the layout.
#[derive(Clone)]
pub(super) struct StoreSet {
    pub(super) layout: Arc<ClusterLayout>,
    stores: Stores,
}

impl Stores {
    /// Creates a client that connects on demand to whichever stores the layout names.
    pub fn connect(layout: &CurrentLayout) -> Self {
        let trailing_bytes = Arc::new(Semaphore::new(MAX_TRAILING_BYTES));
        let own_zone = watch::channel(None).1;
        Self { connections: Connections::new(layout), reads: Arc::default(), trailing_bytes, own_zone }
    }

    /// Has each read begin with the copy in `own_zone`, since traffic between zones is slower and is often charged for.
    pub fn in_zone(self, own_zone: watch::Receiver<Option<String>>) -> Self {
        Self { own_zone, ..self }
    }

    /// Fails unless the stores that `layout` assigns blobs to answer. Those of one zone need not, unless they are new, since
    /// every blob has two stores elsewhere. The stores of a lost zone can thus be replaced one after another.
    pub(crate) async fn check_reachable(&self, layout: &ClusterLayout) -> Result<()> {
        let stores = self.under(Arc::new(layout.clone()));
        let ping = async |store| Some((store, stores.ask(store, &BlobRequest::Ping).await.err()?));
        let silent = Vec::from_iter(join_all(layout.active_stores().map(ping)).await.into_iter().flatten());
        let current = self.layout().get();
        let numbers = || silent.iter().map(|(store, _)| store);
        match silent.last() {
            Some((_, error)) if !current.share_a_zone(numbers()) || !layout.share_a_zone(numbers()) => {
                Err(error.clone())
            }
            _ => Ok(()),
        }
    }

    pub(super) fn layout(&self) -> &CurrentLayout {
        &self.connections.layout
    }

    /// The stores of the current layout.
    pub(super) fn current(&self) -> StoreSet {
        self.under(self.layout().get())
    }

    fn under(&self, layout: Arc<ClusterLayout>) -> StoreSet {
        StoreSet { layout, stores: self.clone() }
    }

    /// Runs `attempt` on the stores of the current layout, and again if that changes meanwhile.
    async fn with_current<F: Future>(&self, attempt: impl Fn(StoreSet) -> F) -> F::Output {
        self.layout().retry_on_change(|layout| attempt(self.under(layout))).await
    }
}

impl StoreSet {
    /// Lists the blobs that one store has in `folder`.
    pub(super) async fn names_on(&self, store: usize, folder: &str) -> Result<Vec<BlobName>> {
        match self.ask(store, &BlobRequest::List { folder: folder.into() }).await? {
            BlobResponse::Names(names) => Ok(names),
            _ => Err(unavailable(format!("store {store} did not list its blobs"))),
        }
    }

    /// Reads a blob from one store, and verifies it against its name.
    pub(super) async fn read_from(&self, store: usize, name: &BlobName) -> Result<Option<Bytes>> {
        match self.ask(store, &BlobRequest::Get(name.clone())).await? {
            BlobResponse::Found(bytes) => name.verify(&bytes).map(|()| Some(bytes)),
            _ => Ok(None),
        }
    }

    /// Reads from one store the shares of a segment that `place` needs. The store has verified the segment against its
    /// name, and each share has a checksum of its own.
    async fn shares_from(&self, store: usize, segment: &BlobName, place: Place) -> Result<Option<Vec<Bytes>>> {
        match self.ask(store, &BlobRequest::GetShares(segment.clone(), place)).await? {
            BlobResponse::Shares(shares) if shares.iter().all(|share| verify(share).is_ok()) => Ok(Some(shares)),
            BlobResponse::Missing => Ok(None),
            _ => Err(unavailable(format!("store {store} sent a damaged share of {segment}"))),
        }
    }

    /// Makes a hedged read from the stores of a blob. The blob counts as absent only if a quorum of them say so.
    ///
    /// If they cannot tell, the other stores are asked too, since an earlier layout may have assigned the blob to those.
    async fn read<T, F>(&self, name: &BlobName, from: impl Fn(usize) -> F) -> Result<Option<T>>
    where
        F: Future<Output = Result<Option<T>>>,
    {
        let hedging = &self.stores.reads;
        let is_remote = |store: &usize| self.layout.store_zones.get(store) != self.stores.own_zone.borrow().as_ref();
        let reads =
            assigned_stores(name, &self.layout).sorted_by_cached_key(is_remote).map(|store| hedging.time(from(store)));
        let mut answers = pin!(hedged(reads, hedging.delay()));
        let mut denials = 0;
        let mut failures = Vec::new();
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(Some(found)) => return Ok(Some(found)),
                Ok(None) => denials += 1,
                Err(error) => failures.push(error),
            }
        }
        if denials >= QUORUM {
            return Ok(None);
        }
        let is_assigned = |store: &usize| assigned_stores(name, &self.layout).contains(store);
        let others = Vec::from_iter(self.layout.member_stores().filter(|store| !is_assigned(store)));
        let mut answers = pin!(hedged(others.into_iter().map(&from), hedging.delay()));
        while let Some(answer) = answers.next().await {
            if let Ok(Some(found)) = answer {
                return Ok(Some(found));
            }
        }
        Err(combine_errors(format!("cannot read {name}"), &failures))
    }

    /// Succeeds once a quorum of the stores that `synced` a blob confirm that they still have it. The first store might
    /// have lost its disk and caught up before the second had a copy to give it.
    async fn confirm_copies(&self, name: &BlobName, synced: Vec<usize>) -> Result<()> {
        let request = BlobRequest::Confirm(name.clone());
        let answers: FuturesUnordered<_> = synced.into_iter().map(|store| self.ask(store, &request)).collect();
        match answers.filter(|answer| ready(answer.is_ok())).take(QUORUM).count().await {
            QUORUM => Ok(()),
            _ => Err(unavailable("a store was lost meanwhile")),
        }
    }

    /// Sends a request, and retries once. A link to a store that lost power looks alive until it is used, even if the
    /// store is back by then. If another store is down, that stale link must not count as a second failure.
    async fn ask_twice(&self, store: usize, request: &BlobRequest) -> Result<BlobResponse> {
        match self.ask(store, request).await {
            Err(error) if error.code == Code::Unavailable => {
                sleep(REDIALLED_WITHIN).await;
                self.ask(store, request).await
            }
            answer => answer,
        }
    }

    pub(super) async fn ask(&self, store: usize, request: &BlobRequest) -> Result<BlobResponse> {
        let client = self.stores.connections.to(&self.layout.stores[store], &store.to_string());
        match timeout(CALL_TIMEOUT, client.call(&(self.layout.version, request.clone()))).await {
            Ok(Ok(Ok(BlobResponse::Outdated(later)))) => {
                self.stores.layout().adopt(&later);
                Err(unavailable("the cluster's stores have changed"))
            }
            Ok(Ok(answer)) => answer,
            Ok(Err(error)) => Err(unavailable(format!("the store at {}: {error}", client.address()))),
            Err(_) => Err(unavailable(format!("the store at {} is too slow", client.address()))),
        }
    }

    /// Writes a blob to its three stores, and waits for two.
    async fn write(&self, name: &BlobName, bytes: Bytes) -> Result<()> {
        // Each write is a task of its own, so that the third can continue after this function returns.
        let write = |store| {
            let stores = self.clone();
            let request = BlobRequest::Put(name.clone(), bytes.clone());
            AbortOnDropHandle::new(tokio::spawn(async move { stores.ask_twice(store, &request).await.map(|_| store) }))
        };
        let mut writes: FuturesUnordered<_> = assigned_stores(name, &self.layout).map(write).collect();
        let mut synced = Vec::new();
        let mut failures = Vec::new();
        let mut confirmations = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(outcome) = confirmations.next() => match outcome {
                    Ok(()) => {
                        // A store that is far behind is left to fetch the blob in its next repair.
                        let size = bytes.len().min(MAX_TRAILING_BYTES) as u32;
                        if let Ok(room) = self.stores.trailing_bytes.clone().try_acquire_many_owned(size) {
                            tokio::spawn(writes.count().map(|_| drop(room)));
                        }
                        return Ok(());
                    }
                    Err(error) => failures.push(error),
                },
                Some(Ok(outcome)) = writes.next() => match outcome {
                    Ok(store) => {
                        synced.push(store);
                        if synced.len() >= QUORUM {
                            confirmations.push(self.confirm_copies(name, synced.clone()));
                        }
                    }
                    Err(error) => failures.push(error),
                },
                else => break,
            }
        }
        // A store that is away may stay away, and then only room on the others helps.
        let error = combine_errors(format!("cannot write {name} to {QUORUM} stores"), &failures);
        let lacks_room = failures.iter().any(|failure| failure.code == Code::DiskFull);
        Err(if lacks_room { Error { code: Code::DiskFull, ..error } } else { error })
    }
}

#[async_trait]
impl BlobStore for Stores {
    async fn put(&self, name: &BlobName, bytes: Bytes) -> Result<()> {
        let bytes = &bytes;
        self.with_current(|stores| async move { stores.write(name, bytes.clone()).await }).await
    }

    async fn get(&self, name: &BlobName) -> Result<Option<Bytes>> {
        self.with_current(|stores| async move { stores.read(name, |store| stores.read_from(store, name)).await }).await
    }

    async fn get_shares(&self, segment: &BlobName, place: Place) -> Result<Option<Vec<Bytes>>> {
        if place.is_whole() {
            // The whole segment is needed, so the stores are spared splitting it.
            return self.get(segment).await?.map(|bytes| Ok(Shares::of(segment, &bytes)?.needed_at(place))).transpose();
        }
        let read = |stores: StoreSet| async move {
            stores.read(segment, |store| stores.shares_from(store, segment, place)).await
        };
        self.with_current(read).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<BlobName>> {
        let stores = self.current();
        let listings = join_all(stores.layout.member_stores().map(|store| stores.names_on(store, folder))).await;
        Ok(listings.into_iter().flatten().flatten().unique().collect())
    }

    async fn delete(&self, names: &[BlobName]) -> Result<()> {
        let request = BlobRequest::Delete(names.to_vec());
        let stores = self.current();
        let delete = |store| {
            let stores = stores.clone();
            let request = request.clone();
            tokio::spawn(async move { stores.ask(store, &request).await })
        };
        let began = Instant::now();
        let mut deletions: FuturesUnordered<_> = stores.layout.member_stores().map(delete).collect();
        while deletions.len() > 1 {
            deletions.next().await;
        }
        // One stalled disk must not hold up compaction. Its deletion goes on, or is repeated by a later sweep.
        timeout(began.elapsed().max(LAST_DELETION_TIMEOUT), deletions.next()).await.ok();
        Ok(())
    }

    /// One store that is short of room stops no write, so a second must be short too, or out of reach.
    async fn needs_room_of(&self, bytes: u64) -> bool {
        let stores = self.current();
        let count = stores.layout.active_stores().count().max(COPIES);
        let request = BlobRequest::NeedsRoomOf(bytes * COPIES as u64 / count as u64);
        let ask = async |store| match timeout(ROOM_TIMEOUT, stores.ask(store, &request)).await {
            Ok(Ok(BlobResponse::NeedsRoom(needs))) => Some(needs),
            _ => None,
        };
        let answers = join_all(stores.layout.active_stores().map(ask)).await;
        answers.contains(&Some(true)) && answers.iter().filter(|&&it| it != Some(false)).count() > COPIES - QUORUM
    }
}

/// Combines the stores' errors. The code says damage only if they all do, since otherwise a retry may help.
fn combine_errors(message: String, failures: &[Error]) -> Error {
    let code = failures.iter().map(|failure| failure.code).all_equal_value().unwrap_or(Code::Unavailable);
    Error::new(code, message).with_detail(failures.iter().join("; "))
}
