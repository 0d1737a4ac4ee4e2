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
use deltaflow_wire::{Client, ClusterId, verify};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use itertools::Itertools;
use tokio::time::{sleep, timeout};

use super::{BlobRequest, BlobResponse, COPIES, QUORUM, StoreProtocol, assigned_stores};
use crate::hedge::{Hedging, hedged};
use crate::unavailable;

/// The timeout for a store whose disk has stalled. A store that is dead or paused fails a call much sooner.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a client takes to replace a link that it has found to be dead.
const REDIALLED_WITHIN: Duration = Duration::from_millis(100);

/// All of a cluster's stores, used as one.
#[derive(Clone)]
pub struct Stores {
    clients: Arc<[Client<StoreProtocol>]>,
    reads: Arc<Hedging>,
}

impl Stores {
    /// Creates a client that connects on demand. Every node must list the same stores, at least three, in the same
    /// order.
    pub fn connect(addresses: &[String], cluster: ClusterId) -> Self {
        assert!(addresses.len() >= COPIES, "a cluster has at least {COPIES} stores");
        let clients = addresses.iter().map(|address| Client::on_demand(address, cluster)).collect();
        Self { clients, reads: Arc::default() }
    }

    pub(super) fn len(&self) -> usize {
        self.clients.len()
    }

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
    async fn read<T, F>(&self, name: &BlobName, from: impl Fn(usize) -> F) -> Result<Option<T>>
    where
        F: Future<Output = Result<Option<T>>>,
    {
        let reads = assigned_stores(name, self.len()).map(|store| self.reads.time(from(store)));
        let mut answers = pin!(hedged(reads, self.reads.delay()));
        let mut denials = 0;
        let mut failures = Vec::new();
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(Some(found)) => return Ok(Some(found)),
                Ok(None) => denials += 1,
                Err(error) => failures.push(error),
            }
        }
        if denials >= QUORUM { Ok(None) } else { Err(combine_errors(format!("cannot read {name}"), &failures)) }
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

    async fn ask(&self, store: usize, request: &BlobRequest) -> Result<BlobResponse> {
        let client = &self.clients[store];
        match timeout(CALL_TIMEOUT, client.call(request)).await {
            Ok(Ok(answer)) => answer,
            Ok(Err(error)) => Err(unavailable(format!("the store at {}: {error}", client.address()))),
            Err(_) => Err(unavailable(format!("the store at {} is too slow", client.address()))),
        }
    }
}

#[async_trait]
impl BlobStore for Stores {
    async fn put(&self, name: &BlobName, bytes: Bytes) -> Result<()> {
        // Each write is a task of its own, so that the third continues after this function returns.
        let write = |store| {
            let stores = self.clone();
            let request = BlobRequest::Put(name.clone(), bytes.clone());
            tokio::spawn(async move { stores.ask_twice(store, &request).await.map(|_| store) })
        };
        let mut writes: FuturesUnordered<_> = assigned_stores(name, self.len()).map(write).collect();
        let mut synced = Vec::new();
        let mut failures = Vec::new();
        let mut confirmations = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(outcome) = confirmations.next() => match outcome {
                    Ok(()) => return Ok(()),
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
        Err(combine_errors(format!("cannot write {name} to {QUORUM} stores"), &failures))
    }

    async fn get(&self, name: &BlobName) -> Result<Option<Bytes>> {
        self.read(name, |store| self.read_from(store, name)).await
    }

    async fn get_shares(&self, segment: &BlobName, place: Place) -> Result<Option<Vec<Bytes>>> {
        if place.is_whole() {
            // The whole segment is needed, so the stores are spared splitting it.
            return self.get(segment).await?.map(|bytes| Ok(Shares::of(segment, &bytes)?.needed_at(place))).transpose();
        }
        self.read(segment, |store| self.shares_from(store, segment, place)).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<BlobName>> {
        let listings = join_all((0..self.len()).map(|store| self.names_on(store, folder))).await;
        Ok(listings.into_iter().flatten().flatten().unique().collect())
    }

    async fn delete(&self, names: &[BlobName]) -> Result<()> {
        let request = BlobRequest::Delete(names.to_vec());
        join_all((0..self.len()).map(|store| self.ask(store, &request))).await;
        Ok(())
    }
}

/// Combines the stores' errors. The code says damage or a full disk only if they all do, since otherwise a retry may
/// help.
fn combine_errors(message: String, failures: &[Error]) -> Error {
    let code = failures.iter().map(|failure| failure.code).all_equal_value().unwrap_or(Code::Unavailable);
    Error::new(code, message).with_detail(failures.iter().join("; "))
}
