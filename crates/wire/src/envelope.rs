//! The envelope around everything that is stored, so that a damaged, foreign or newer file is detected before it is
//! used.
//!
//! ```text
//! "DFLW" | length of kind: u8 | kind | version: u16 | payload | XXH3 of all that: u64
//! ```
//!
//! Version 0 stands for the [tagged](deltaflow_tagged) encoding, which evolves without a version.

use bytes::Bytes;
use deltaflow_tagged::{TaggedError, UnknownFields};
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

const MAGIC: &[u8; 4] = b"DFLW";
const TAGGED: u16 = 0;

/// The kind of data that some bytes hold, and the version of its encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Format {
    kind: &'static str,
    version: u16,
}

/// Why some bytes could not be decoded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    /// The checksum is wrong, or the bytes cannot be parsed.
    #[error("the data is damaged, or is not DeltaFlow's")]
    Damaged,
    /// The envelope is intact, but holds another kind of data.
    #[error("expected a {expected}, but found a {found}")]
    WrongKind {
        /// The kind that the reader asked for.
        expected: &'static str,
        /// The kind that the envelope states.
        found: String,
    },
    /// The envelope is intact and of the right kind, but another release wrote it.
    #[error("this {kind} has format version {found}, but this release of DeltaFlow knows only version {known}")]
    UnknownVersion {
        /// The kind of the data.
        kind: &'static str,
        /// The version that the envelope states.
        found: u16,
        /// The version that this release reads and writes.
        known: u16,
    },
    /// The envelope is intact, but holds a field or a variant that this release lacks. The text names it.
    #[error("another release of DeltaFlow wrote this, and this one does not know `{0}`")]
    UnknownTag(String),
}

impl Format {
    /// The number of bytes of an envelope that follow its payload.
    const TRAILER_BYTES: usize = size_of::<u64>();

    /// Defines a format whose types may gain fields and variants. `kind` appears in error messages, and has at most 255
    /// bytes.
    pub const fn tagged(kind: &'static str) -> Self {
        assert!(kind.len() <= u8::MAX as usize);
        Self { kind, version: TAGGED }
    }

    /// Defines a format in which fields and variants are known by their positions, so that any change needs a new
    /// `version`. It is more compact, and is meant for rows in bulk and for what can be computed again.
    pub const fn new(kind: &'static str, version: u16) -> Self {
        assert!(version != TAGGED);
        Self { version, ..Self::tagged(kind) }
    }

    /// Serializes `value` and wraps it in an envelope.
    pub fn encode<T: Serialize + ?Sized>(self, value: &T) -> Bytes {
        self.encode_with_capacity(value, 0)
    }

    /// Like [`encode`](Self::encode), but begins with room for so many `bytes`. A buffer that grows is held twice while
    /// it is moved, which matters for a large value.
    pub fn encode_with_capacity<T: Serialize + ?Sized>(self, value: &T, bytes: usize) -> Bytes {
        let mut buffer = self.header();
        buffer.reserve(bytes);
        close(match self.version {
            TAGGED => deltaflow_tagged::append(buffer, value),
            _ => postcard::to_io(value, buffer).expect("our own types always serialize"),
        })
    }

    /// Checks an envelope and deserializes its payload.
    pub fn decode<T: DeserializeOwned>(self, sealed: &[u8]) -> Result<T, FormatError> {
        let payload = self.open(sealed)?;
        match self.version {
            TAGGED => Ok(deltaflow_tagged::decode(payload, UnknownFields::Refuse)?),
            _ => postcard::from_bytes(payload).map_err(|_| FormatError::Damaged),
        }
    }

    /// Wraps a payload that has an encoding of its own.
    pub fn seal(self, payload: &[u8]) -> Bytes {
        let mut bytes = self.header();
        bytes.reserve(payload.len() + Self::TRAILER_BYTES);
        bytes.extend_from_slice(payload);
        close(bytes)
    }

    /// Returns the payload, if the envelope is intact and has exactly this kind and version.
    pub fn open(self, sealed: &[u8]) -> Result<&[u8], FormatError> {
        let (kind, version, payload) = split(sealed).ok_or(FormatError::Damaged)?;
        if kind != self.kind.as_bytes() {
            return Err(FormatError::WrongKind { expected: self.kind, found: String::from_utf8_lossy(kind).into() });
        }
        if version != self.version {
            return Err(FormatError::UnknownVersion { kind: self.kind, found: version, known: self.version });
        }
        Ok(payload)
    }

    fn header(self) -> Vec<u8> {
        [MAGIC.as_slice(), &[self.kind.len() as u8], self.kind.as_bytes(), &self.version.to_le_bytes()].concat()
    }
}

impl FormatError {
    /// Whether the data is intact, but is in the format of another release.
    pub fn is_of_another_release(&self) -> bool {
        matches!(self, Self::UnknownVersion { .. } | Self::UnknownTag(_))
    }
}

impl From<TaggedError> for FormatError {
    fn from(error: TaggedError) -> Self {
        match error {
            TaggedError::Unknown(tag) => Self::UnknownTag(tag),
            TaggedError::Malformed(_) => Self::Damaged,
        }
    }
}

/// Checks that an envelope is intact, whatever its kind and version.
pub fn verify(sealed: &[u8]) -> Result<(), FormatError> {
    split(sealed).map(drop).ok_or(FormatError::Damaged)
}

/// The kind, version and payload of an intact envelope.
fn split(sealed: &[u8]) -> Option<(&[u8], u16, &[u8])> {
    let (&kind_length, rest) = checked(sealed)?.strip_prefix(MAGIC)?.split_first()?;
    let (kind, rest) = rest.split_at_checked(kind_length.into())?;
    let (version, payload) = rest.split_first_chunk()?;
    Some((kind, u16::from_le_bytes(*version), payload))
}

/// Appends a checksum to `bytes`.
pub(crate) fn close(mut bytes: Vec<u8>) -> Bytes {
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes.into()
}

/// Strips the checksum that [`close`] appended, or returns `None` if it does not match.
pub(crate) fn checked(closed: &[u8]) -> Option<&[u8]> {
    let (bytes, checksum) = closed.split_last_chunk()?;
    (xxh3_64(bytes) == u64::from_le_bytes(*checksum)).then_some(bytes)
}
