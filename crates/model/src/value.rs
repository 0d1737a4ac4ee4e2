//! One value of a row. Its meaning depends on the [`Type`](crate::Type) of its column.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// An owned value. Values of one type order as they do in SQL, with nulls last.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Value {
    /// A value of a type with [`Layout::Word`](crate::Layout::Word).
    Word(i64),
    /// A value of a type with [`Layout::Bytes`](crate::Layout::Bytes).
    Bytes(#[serde(serialize_with = "write_bytes", deserialize_with = "read_bytes")] Vec<u8>),
    /// SQL's `NULL`, of any type.
    Null,
}

/// A borrowed value, which orders as [`Value`] does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ValueRef<'a> {
    /// A value of a type with [`Layout::Word`](crate::Layout::Word).
    Word(i64),
    /// A value of a type with [`Layout::Bytes`](crate::Layout::Bytes).
    Bytes(&'a [u8]),
    /// SQL's `NULL`, of any type.
    Null,
}

impl Value {
    /// Borrows the value.
    #[inline]
    pub fn as_ref(&self) -> ValueRef<'_> {
        match self {
            Self::Word(word) => ValueRef::Word(*word),
            Self::Bytes(bytes) => ValueRef::Bytes(bytes),
            Self::Null => ValueRef::Null,
        }
    }
}

impl ValueRef<'_> {
    /// Makes an owned copy of the value.
    #[inline]
    pub fn to_value(self) -> Value {
        match self {
            Self::Word(word) => Value::Word(word),
            Self::Bytes(bytes) => Value::Bytes(bytes.to_vec()),
            Self::Null => Value::Null,
        }
    }
}

impl From<i64> for Value {
    fn from(word: i64) -> Self {
        Self::Word(word)
    }
}

impl From<&str> for Value {
    fn from(text: &str) -> Self {
        Self::Bytes(text.into())
    }
}

/// Encodes a float so that words compare as PostgreSQL's floats do: the two zeros are equal, and all NaNs are equal and
/// greater than every other value.
pub fn float_to_word(float: f64) -> i64 {
    let canonical = if float.is_nan() { f64::NAN.abs() } else { float + 0.0 };
    flip_negative(canonical.to_bits().cast_signed())
}

/// Decodes a word that [`float_to_word`] made.
pub fn word_to_float(word: i64) -> f64 {
    f64::from_bits(flip_negative(word).cast_unsigned())
}

/// Reverses the order of the negative floats, whose bit patterns grow with their magnitude. It is its own inverse.
fn flip_negative(bits: i64) -> i64 {
    if bits < 0 { bits ^ i64::MAX } else { bits }
}

/// Writes the bytes as one string. By default serde would pass them on one at a time, as a list of numbers.
pub(crate) fn write_bytes<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

fn read_bytes<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
    bytes::Bytes::deserialize(deserializer).map(Vec::from)
}
