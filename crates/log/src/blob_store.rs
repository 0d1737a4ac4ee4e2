//! Where bytes rest: a folder, two of three disks, or a bucket.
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

use crate::segment::{ROWS_EXTENSION, Shares};

/// Holds immutable blobs. Every call may be repeated, and ends by itself, with [`Code::Unavailable`] if need be.
#[async_trait]
pub trait BlobStore: Send + Sync + 'static {
    /// Returns once the blob is durable. After an error it may or may not exist.
    async fn put(&self, name: &BlobName, bytes: Bytes) -> Result<()>;

    /// Returns bytes that have passed [`BlobName::verify`], or `None` if there is surely no such blob.
    async fn get(&self, name: &BlobName) -> Result<Option<Bytes>>;

    /// The [`Shares`] of a segment that a replica needs. A store that can pick them out before they travel should.
    async fn get_shares(&self, segment: &BlobName, place: Place) -> Result<Option<Vec<Bytes>>> {
        self.get(segment).await?.map(|bytes| Ok(Shares::of(segment, &bytes)?.needed_at(place))).transpose()
    }

    /// The blobs under a top-level `folder`, at any depth and in any order. It serves only to find garbage, so it may
    /// miss some, or name some that were deleted.
    async fn list(&self, folder: &str) -> Result<Vec<BlobName>>;

    /// A copy that is missed, or that comes back with an old disk, will be listed and deleted again.
    async fn delete(&self, names: &[BlobName]) -> Result<()>;
}

/// A relative path, `FOLDER/STEM.CHECKSUM.EXTENSION`, that is safe to use as a file's name or an object's key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct BlobName(String);

impl BlobName {
    /// Names `bytes`. `path` is `FOLDER/STEM`.
    pub fn new(path: &str, extension: &str, bytes: &[u8]) -> Self {
        format!("{path}.{:016x}.{extension}", xxh3_64(bytes)).parse().expect("our own blob names are well formed")
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Whether it is new input: what a disk that is nearly full should refuse first, and what replicas are about to read.
    pub fn holds_rows(&self) -> bool {
        self.extension() == ROWS_EXTENSION
    }

    pub(crate) fn extension(&self) -> &str {
        self.0.rsplit('.').next().unwrap_or_default()
    }

    /// The number that the log puts first in a stem, by which it can tell garbage without reading it.
    pub(crate) fn number(&self) -> Option<u64> {
        self.number_at(0)
    }

    /// For a blob of a fold, the epoch of the lease that it was written under.
    pub(crate) fn epoch(&self) -> Option<u64> {
        self.number_at(1)
    }

    fn number_at(&self, place: usize) -> Option<u64> {
        let stem = self.0.rsplit('/').next()?.split('.').next()?;
        stem.split('-').nth(place)?.parse().ok()
    }

    /// Whether these are the bytes that were named.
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
