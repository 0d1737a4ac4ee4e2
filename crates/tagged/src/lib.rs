//! The encoding of whatever one release writes and another may read. Fields and variants are tagged with their names.
//!
//! A field whose value is *empty* is left out, and a field that is absent is read as empty. The empty values are zero,
//! `false`, `None`, a string or collection with nothing in it, and a struct or tuple of empty values. An enum has none.
//! So a type may gain a field, anywhere, if the field's empty value means what the type meant without it. An enum may
//! gain a variant, anywhere. See `journal/upgrades.md`.
//!
//! Invariant: a value that uses nothing new has the same bytes in a new release as in the old one. So the old release can
//! read it, and a hash of those bytes identifies the value in both.
//!
//! ```text
//! value = a byte below NUMBER, which is that number. Zero stands for every empty value.
//!       | NUMBER varint
//!       | BYTES length bytes
//!       | SOME value
//!       | LIST value* END               a map lists its keys and values in turn
//!       | STRUCT (name value)* END
//!       | VARIANT name value
//! name  = a byte below NUMBER, and that many bytes
//! ```

mod reader;
#[cfg(test)]
mod tests;
mod writer;

use std::fmt;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::reader::TaggedReader;
use crate::writer::TaggedWriter;

const EMPTY: u8 = 0;
const NUMBER: u8 = 0xf9;
const BYTES: u8 = 0xfa;
const SOME: u8 = 0xfb;
const LIST: u8 = 0xfc;
const STRUCT: u8 = 0xfd;
const VARIANT: u8 = 0xfe;
const END: u8 = 0xff;

/// What a reader does about a field that it does not know, and that is not empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnknownFields {
    /// Fail, since the field may change the meaning of the others.
    Refuse,
    /// Read on without the field.
    Skip,
}

/// Why some bytes could not be read as a value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TaggedError {
    /// The value has a field or a variant that this release lacks. The text names it.
    #[error("`{0}` is not known to this release")]
    Unknown(String),
    /// The bytes are not an encoding of the type, for this reason.
    #[error("{0}")]
    Malformed(String),
}

/// A field or a variant, written as `Struct.field`, `Enum::Variant` or `Enum::Variant.field`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tag<'a> {
    owner: &'a str,
    variant: Option<&'a str>,
    field: Option<&'a str>,
}

/// Encodes `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    append(Vec::new(), value)
}

/// Encodes `value` at the end of `bytes`.
pub fn append<T: Serialize + ?Sized>(bytes: Vec<u8>, value: &T) -> Vec<u8> {
    TaggedWriter::run(bytes, value, None)
}

/// Calls `visit` with each field and variant that the encoding of `value` mentions.
pub fn visit_tags<T: Serialize + ?Sized>(value: &T, mut visit: impl FnMut(Tag<'static>)) {
    TaggedWriter::run(Vec::new(), value, Some(&mut visit));
}

/// Estimates what one decoded copy of `value` takes in memory, from its fields and variants and the length of the rest.
pub fn decoded_bytes<T: Serialize + ?Sized>(value: &T) -> usize {
    /// What a field or a variant of a bound query was measured to take on average, besides its encoding.
    const TAG_BYTES: usize = 24;
    let mut tags = 0;
    let encoded_bytes = TaggedWriter::run(Vec::new(), value, Some(&mut |_| tags += 1)).len();
    encoded_bytes + tags * TAG_BYTES
}

/// Decodes a value that takes up all of `bytes`. A variant that is not known is always an error.
pub fn decode<T: DeserializeOwned>(bytes: &[u8], unknown_fields: UnknownFields) -> Result<T, TaggedError> {
    TaggedReader::run(bytes, unknown_fields)
}

/// Runs one step of a recursion, on a new stack if need be. An expression may be thousands of levels deep.
fn with_room_on_stack<T>(step: impl FnOnce() -> T) -> T {
    // The first figure is room for the frames between two steps, in a build without optimization.
    stacker::maybe_grow(128 << 10, 2 << 20, step)
}

impl<'a> Tag<'a> {
    /// The name of the struct or the enum.
    pub fn owner(self) -> &'a str {
        self.owner
    }

    /// The tag of a type as a whole, from which those of its members are derived.
    fn of(owner: &'a str) -> Self {
        Self { owner, variant: None, field: None }
    }

    fn variant(self, variant: &'a str) -> Self {
        Self { variant: Some(variant), ..self }
    }

    fn field(self, field: &'a str) -> Self {
        Self { field: Some(field), ..self }
    }
}

impl fmt::Display for Tag<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.owner)?;
        self.variant.map_or(Ok(()), |variant| write!(f, "::{variant}"))?;
        self.field.map_or(Ok(()), |field| write!(f, ".{field}"))
    }
}

impl serde::de::Error for TaggedError {
    fn custom<T: fmt::Display>(reason: T) -> Self {
        Self::Malformed(reason.to_string())
    }
}

impl serde::ser::Error for TaggedError {
    fn custom<T: fmt::Display>(reason: T) -> Self {
        Self::Malformed(reason.to_string())
    }
}
