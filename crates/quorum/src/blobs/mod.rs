//! Stores each blob durably, on at least two of three stores or in a bucket.
//!
//! A blob's name selects its three stores. Since the name also determines the bytes, copies cannot disagree, and
//! replication is only a matter of counting them. See `journal/two-of-three-stores.md`.
//!
//! When the layout gains or loses a store, some blobs are assigned to other stores, which copy them. Every request
//! carries the version of its sender's layout, and a store confirms no write for an earlier version than its own. So a
//! store that has listed all the others under the new layout has seen every blob that the old one placed. See
//! `journal/changing-stores.md`.

mod bucket;
mod client;
mod copy_backoff;
mod recent;
mod repair;
mod store;

use std::collections::BTreeSet;

use bytes::Bytes;
use deltaflow_ir::Place;
use deltaflow_log::BlobName;
use deltaflow_model::Result;
use deltaflow_wire::{Format, Protocol};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use bucket::Bucket;
pub use client::Stores;
pub use store::Store;

use crate::ClusterLayout;

/// How many stores are assigned to each blob.
pub(crate) const COPIES: usize = 3;
/// How many of a blob's stores must have synced it before it counts as durable.
const QUORUM: usize = 2;

/// The stores that keep a blob, in the order in which to ask them. Rendezvous hashing spreads the blobs over all
/// stores, and reassigns only a fair share of them when a store comes or goes.
///
/// With zones, only the first store of each zone is taken, so that losing a zone loses one copy.
fn assigned_stores(name: &BlobName, layout: &ClusterLayout) -> impl Iterator<Item = usize> + use<> {
    let hash = |&store: &usize| xxh3_64_with_seed(name.as_str().as_bytes(), store as u64);
    let mut zones = BTreeSet::new();
    let is_first_of_zone = |store: &usize| layout.store_zones.get(store).is_none_or(|zone| zones.insert(zone));
    layout.active_stores().sorted_by_cached_key(hash).filter(is_first_of_zone).take(COPIES).collect_vec().into_iter()
}

pub(crate) struct StoreProtocol;

impl Protocol for StoreProtocol {
    const FORMAT: Format = Format::tagged("store protocol");
    /// The version of the sender's layout, and what it asks for.
    type Request = (u64, BlobRequest);
    type Response = Result<BlobResponse>;
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum BlobRequest {
    Put(BlobName, Bytes),
    Get(BlobName),
    /// Lists the blobs in `folder`, or in all folders if it is empty.
    List {
        folder: String,
    },
    Delete(Vec<BlobName>),
    /// Fails unless the store has a synced copy.
    Confirm(BlobName),
    /// Reads the parts of a segment that one shard needs.
    GetShares(BlobName, Place),
    /// Does nothing, to show that the store is running.
    Ping,
    /// Fails unless the store holds, intact, its share of all that the log needs and all that the other stores hold.
    Repair,
    /// Asks whether the disk is short of room, and would not be with so many bytes more.
    NeedsRoomOf(u64),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum BlobResponse {
    Done,
    Found(Bytes),
    /// The store does not have the blob. Only a store that has caught up says this.
    Missing,
    Names(Vec<BlobName>),
    Shares(Vec<Bytes>),
    /// The sender chose this store by an earlier layout than this one, and must choose again.
    Outdated(Box<ClusterLayout>),
    NeedsRoom(bool),
}
