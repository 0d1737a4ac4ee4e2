//! Blobs on two of three stores, or in a bucket.
//!
//! A blob's name picks its three homes. Since the name also fixes the bytes, copies can't disagree, and replication is
//! only a matter of counting them. See `journal/two-of-three-stores.md`.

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

const COPIES: usize = 3;
const QUORUM: usize = 2;

/// The stores that keep a blob, in the order to ask them. Any three may be chosen, so more stores share the load.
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
    /// An empty `folder` means all of them.
    List {
        folder: String,
    },
    Delete(Vec<BlobName>),
    /// Fails unless the store has a synced copy.
    Confirm(BlobName),
    GetShares(BlobName, Place),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum BlobResponse {
    Done,
    Found(Bytes),
    /// Only a store that has caught up says this.
    Missing,
    Names(Vec<BlobName>),
    Shares(Vec<Bytes>),
}
