//! Stores each blob durably, on at least two of three stores or in a bucket.
//!
//! A blob's name selects its three stores. Since the name also determines the bytes, copies cannot disagree, and
//! replication is only a matter of counting them. See `journal/two-of-three-stores.md`.

mod bucket;
mod client;
mod recent;
mod repair;
mod store;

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

/// How many stores are assigned to each blob.
const COPIES: usize = 3;
/// How many of a blob's stores must have synced it before it counts as durable.
const QUORUM: usize = 2;

/// The stores that keep a blob, in the order in which to ask them. Rendezvous hashing spreads the blobs over all
/// stores.
fn assigned_stores(name: &BlobName, stores: usize) -> impl Iterator<Item = usize> + use<> {
    (0..stores).k_smallest_by_key(COPIES, |&store| xxh3_64_with_seed(name.as_str().as_bytes(), store as u64))
}

pub(crate) struct StoreProtocol;

impl Protocol for StoreProtocol {
    const FORMAT: Format = Format::new("store protocol", 2);
    type Request = BlobRequest;
    type Response = Result<BlobResponse>;
}

#[derive(Serialize, Deserialize)]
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
}

#[derive(Serialize, Deserialize)]
pub(crate) enum BlobResponse {
    Done,
    Found(Bytes),
    /// The store does not have the blob. Only a store that has caught up says this.
    Missing,
    Names(Vec<BlobName>),
    Shares(Vec<Bytes>),
}
