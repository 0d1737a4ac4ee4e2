//! The interface to blob storage, which may be a folder, a quorum of disks or a bucket.
//!
//! A blob's name ends in the checksum of its bytes. So a name can never come to mean other bytes, whoever holds a copy
//! can check it, and the bytes need no wrapper: a table's file is plain Parquet.

use std::fmt;
use std::str::FromStr;

use async_trait::async_trait;
use bytes::Bytes;
use deltaflow_ir::Place;
use deltaflow_model::{Code, Error, Result};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::import::PART_EXTENSION;
use crate::segment::{ROWS_EXTENSION, Shares};

/// Holds immutable blobs. Every call may be repeated, and ends by itself, with [`Code::Unavailable`] if the store can't
/// be reached.
#[async_trait]
pub trait BlobStore: Send + Sync + 'static {
    /// Returns once the blob is durable. After an error it may or may not exist.
    async fn put(&self, name: &BlobName, bytes: Bytes) -> Result<()>;

    /// Returns bytes that have passed [`BlobName::verify`], or `None` if there is surely no such blob.
    async fn get(&self, name: &BlobName) -> Result<Option<Bytes>>;

    /// The [`Shares`] of a segment or of a table's file that one shard needs. A remote store should override this to send only those.
    async fn get_shares(&self, segment: &BlobName, place: Place) -> Result<Option<Vec<Bytes>>> {
        self.get(segment).await?.map(|bytes| Shares::cut(segment, &bytes, place)).transpose()
    }

    /// The blobs under a top-level `folder`, at any depth and in any order. It serves only to find garbage, so it may
    /// miss some, or name some that were deleted.
    async fn list(&self, folder: &str) -> Result<Vec<BlobName>>;

    /// Deletes blobs. A copy that is missed, or that comes back with an old disk, will be listed and deleted again.
    async fn delete(&self, names: &[BlobName]) -> Result<()>;

    /// Whether the store is short of room, and would not be without blobs of this size. A bucket never is.
    async fn needs_room_of(&self, _bytes: u64) -> bool {
        false
    }

    /// Whether another log could be given the same place by mistake. Such a store's listings miss no blob that was put.
    fn may_be_shared(&self) -> bool {
        false
    }
}

/// A relative path, `FOLDER/STEM.CHECKSUM.EXTENSION`, that is safe to use as a file's name or an object's key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct BlobName(String);

impl BlobName {
    /// The name for a blob that holds `bytes`. `path` is `FOLDER/STEM`.
    pub fn new(path: &str, extension: &str, bytes: &[u8]) -> Self {
        format!("{path}.{:016x}.{extension}", xxh3_64(bytes)).parse().expect("our own blob names are well formed")
    }

    /// The name as a relative path.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Whether the blob is a segment of rows, or announces staged ones. A nearly full disk refuses those first, and they
    /// are read soon after they are written.
    pub fn holds_rows(&self) -> bool {
        matches!(self.extension(), ROWS_EXTENSION | PART_EXTENSION)
    }

    /// The name without its folders, its checksum and its extension.
    pub(crate) fn stem(&self) -> &str {
        self.0.rsplit('/').next().and_then(|file| file.split('.').next()).unwrap_or_default()
    }

    pub(crate) fn extension(&self) -> &str {
        self.0.rsplit('.').next().unwrap_or_default()
    }

    /// The first number in the stem: a segment's admission deadline, or a snapshot's generation. Garbage is identified
    /// by it.
    pub(crate) fn number(&self) -> Option<u64> {
        self.number_at(0)
    }

    /// For a blob of a snapshot, the epoch of the lease that it was written under.
    pub(crate) fn epoch(&self) -> Option<u64> {
        self.number_at(1)
    }

    pub(crate) fn number_at(&self, place: usize) -> Option<u64> {
        self.stem().split('-').nth(place)?.parse().ok()
    }

    /// Fails with [`Code::Damaged`] unless `bytes` match the checksum in the name.
    pub fn verify(&self, bytes: &[u8]) -> Result<()> {
        if checksum_in(&self.0) == Some(xxh3_64(bytes)) {
            return Ok(());
        }
        Err(Error::new(Code::Damaged, format!("{self} is damaged: its bytes do not match its checksum"))
            .with_hint("Restore the file from a backup."))
    }
}

impl TryFrom<String> for BlobName {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        let is_plain = |part: &str| {
            let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
            !part.is_empty() && !part.starts_with('.') && part.bytes().all(allowed)
        };
        if text.contains('/') && text.split('/').all(is_plain) && checksum_in(&text).is_some() {
            Ok(Self(text))
        } else {
            Err(Error::new(Code::BadRequest, format!("{text:?} is not the name of a blob")))
        }
    }
}

impl FromStr for BlobName {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        text.to_owned().try_into()
    }
}

impl fmt::Display for BlobName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

fn checksum_in(name: &str) -> Option<u64> {
    let digits = name.rsplit('.').nth(1).filter(|digits| digits.len() == 16)?;
    u64::from_str_radix(digits, 16).ok()
}
