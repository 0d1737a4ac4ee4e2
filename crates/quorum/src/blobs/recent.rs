//! The blobs that a store was last given, kept in memory.
//!
//! Every cell asks for every segment a moment after it was written. From the disk, each such read would wake a thread.

use std::collections::{HashMap, VecDeque};

use bytes::Bytes;
use deltaflow_log::BlobName;

const MOST_BYTES: usize = 16 << 20;
const MOST_BLOBS: usize = 256;

#[derive(Default)]
pub(super) struct Recent {
    blobs: HashMap<BlobName, Bytes>,
    /// Oldest first, each with its size. Some may have been removed.
    order: VecDeque<(BlobName, usize)>,
    bytes: usize,
}

impl Recent {
    pub(super) fn insert(&mut self, name: &BlobName, bytes: &[u8]) {
        // A copy, since the original is a slice of a socket's buffer and would keep all of that alive.
        self.blobs.insert(name.clone(), Bytes::copy_from_slice(bytes));
        self.order.push_back((name.clone(), bytes.len()));
        self.bytes += bytes.len();
        while (self.bytes > MOST_BYTES || self.order.len() > MOST_BLOBS)
            && let Some((oldest, bytes)) = self.order.pop_front()
        {
            self.blobs.remove(&oldest);
            self.bytes -= bytes;
        }
    }

    pub(super) fn get(&self, name: &BlobName) -> Option<Bytes> {
        self.blobs.get(name).cloned()
    }

    pub(super) fn remove(&mut self, name: &BlobName) {
        self.blobs.remove(name);
    }
}
