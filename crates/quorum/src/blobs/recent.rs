//! An in-memory cache of the blobs that a store received most recently.
//!
//! Every shard asks for its share of each segment a moment after it was written. Without the cache, each such read
//! would wake a thread to read the disk.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use deltaflow_ir::Place;
use deltaflow_log::{BlobName, Shares};
use deltaflow_model::Result;

const MAX_BYTES: usize = 48 << 20;
const MAX_BLOBS: usize = 256;

#[derive(Default)]
pub(super) struct Recent {
    blobs: HashMap<BlobName, Arc<Blob>>,
    /// The names and sizes of the blobs, oldest first. Some may already have been removed from `blobs`.
    order: VecDeque<(BlobName, usize)>,
    bytes: usize,
}

pub(super) struct Blob {
    bytes: Bytes,
    /// The segment split into shares, which is done when the first shard asks.
    shares: OnceLock<Result<Shares>>,
}

impl Recent {
    pub(super) fn insert(&mut self, name: &BlobName, bytes: &[u8]) {
        // A copy, since the original is a slice of a socket's buffer and would keep all of that alive.
        self.blobs.insert(name.clone(), Blob::new(Bytes::copy_from_slice(bytes)));
        self.order.push_back((name.clone(), bytes.len()));
        self.bytes += bytes.len();
        while (self.bytes > MAX_BYTES || self.order.len() > MAX_BLOBS)
            && let Some((oldest, bytes)) = self.order.pop_front()
        {
            self.blobs.remove(&oldest);
            self.bytes -= bytes;
        }
    }

    pub(super) fn get(&self, name: &BlobName) -> Option<Arc<Blob>> {
        self.blobs.get(name).cloned()
    }

    pub(super) fn remove(&mut self, name: &BlobName) {
        self.blobs.remove(name);
    }
}

impl Blob {
    pub(super) fn new(bytes: Bytes) -> Arc<Self> {
        Arc::new(Self { bytes, shares: OnceLock::new() })
    }

    pub(super) fn bytes(&self) -> Bytes {
        self.bytes.clone()
    }

    pub(super) fn shares(&self, name: &BlobName, place: Place) -> Result<Vec<Bytes>> {
        if !name.holds_rows() {
            return Shares::cut(name, &self.bytes, place);
        }
        let shares = self.shares.get_or_init(|| Shares::of(name, &self.bytes));
        shares.as_ref().map(|shares| shares.needed_at(place)).map_err(Clone::clone)
    }
}
