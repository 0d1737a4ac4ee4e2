//! One view's changes at one time, in the form in which they are kept in memory, sent and saved.

use std::hash::{Hash, Hasher};

use bytes::Bytes;
use deltaflow_dataflow::Changes;
use deltaflow_model::{CommitTime, Diff, Error, diffs, weight};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// A view's consolidated changes at one time. All readers of a feed share the same object.
///
/// The rows are packed into a single buffer, since a minute of 600 views is most of a million updates, and most of
/// those are a few rows each.
#[derive(Debug, Serialize, Deserialize)]
pub struct Update {
    time: CommitTime,
    /// The checksum of the view's whole content before this update.
    checksum_before: u64,
    /// The checksum of the view's whole content after this update.
    checksum: u64,
    rows: usize,
    /// The net change in the number of errors that the view holds.
    errors: Diff,
    packed: Bytes,
    #[serde(skip)]
    encodings: Mutex<Encodings>,
}

/// A cache of an update as encoded for subscribers, by format.
#[derive(Debug)]
enum Encodings {
    Kept(Vec<(u8, Bytes)>),
    /// The cache has been freed, since every subscriber that keeps up has read the update.
    Released,
}

impl Update {
    pub(super) fn new(time: CommitTime, changes: &Changes, checksum_before: u64) -> Self {
        let mut packed = postcard::to_stdvec(changes).expect("changes are plain data");
        packed.shrink_to_fit();
        Self {
            time,
            checksum_before,
            checksum: checksum_before.wrapping_add(checksum(changes)),
            rows: changes.rows.len() + changes.errors.len(),
            errors: changes.errors.iter().map(|&(diff, _)| diff).fold(0, diffs::add),
            packed: packed.into(),
            encodings: Mutex::default(),
        }
    }

    /// The time at which the changes take effect.
    pub fn time(&self) -> CommitTime {
        self.time
    }

    /// Unpacks the changes.
    pub fn changes(&self) -> Changes {
        postcard::from_bytes(&self.packed).expect("an update holds what was packed into it")
    }

    /// Returns the changes as `encode` writes them. While the update is recent, `encode` is called only once for each
    /// `format`, however many subscribers ask.
    pub fn encoded(&self, format: u8, encode: impl FnOnce(&Changes) -> Bytes) -> Bytes {
        let mut encodings = self.encodings.lock();
        let Encodings::Kept(kept) = &mut *encodings else {
            drop(encodings);
            return encode(&self.changes());
        };
        if let Some((_, encoded)) = kept.iter().find(|(kept_as, _)| *kept_as == format) {
            return encoded.clone();
        }
        let encoded = encode(&self.changes());
        kept.push((format, encoded.clone()));
        encoded
    }

    pub(super) fn release_encodings(&self) {
        *self.encodings.lock() = Encodings::Released;
    }

    pub(super) fn checksum_before(&self) -> u64 {
        self.checksum_before
    }

    pub(super) fn checksum(&self) -> u64 {
        self.checksum
    }

    /// How many rows and errors change.
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// The [weight](deltaflow_model::weight) of the changes, estimated from their packed size.
    pub fn weight(&self) -> usize {
        weight(self.rows, self.packed.len())
    }

    /// The net change in the number of errors that the view holds.
    pub(super) fn errors(&self) -> Diff {
        self.errors
    }

    /// The approximate size of the update on the wire.
    pub fn bytes(&self) -> usize {
        self.packed.len() + 4 * size_of::<u64>()
    }
}

impl Default for Encodings {
    fn default() -> Self {
        Self::Kept(Vec::new())
    }
}

/// An additive checksum of rows and errors: the checksum of a view's content is the sum of those of its changes.
fn checksum(changes: &Changes) -> u64 {
    let term = |(diff, error): &(Diff, Error)| {
        let mut hasher = xxhash_rust::xxh3::Xxh3Default::new();
        error.message.hash(&mut hasher);
        (hasher.finish() | 1).wrapping_mul(*diff as u64)
    };
    changes.errors.iter().map(term).fold(changes.rows.checksum(), u64::wrapping_add)
}
