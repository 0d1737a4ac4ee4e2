//! One cell of a row. It takes a [`Type`](crate::Type) to say what a value means.

use serde::{Deserialize, Serialize};

/// An owned cell. Values of one type order as SQL does, with nulls last.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Value {
    Word(i64),
    Bytes(Vec<u8>),
    Null,
}

/// A borrowed cell, which orders as [`Value`] does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ValueRef<'a> {
    Word(i64),
    Bytes(&'a [u8]),
    Null,
}

impl Value {
    pub fn as_ref(&self) -> ValueRef<'_> {
        match self {
            Self::Word(word) => ValueRef::Word(*word),
            Self::Bytes(bytes) => ValueRef::Bytes(bytes),
            Self::Null => ValueRef::Null,
        }
    }
}

impl ValueRef<'_> {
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

/// Stores a float so that words compare as PostgreSQL's floats do: the two zeros are one, and so is every NaN, which
/// is greater than all else.
pub fn float_to_word(float: f64) -> i64 {
    let canonical = if float.is_nan() { f64::NAN.abs() } else { float + 0.0 };
    flip_negative(canonical.to_bits().cast_signed())
}

pub fn word_to_float(word: i64) -> f64 {
    f64::from_bits(flip_negative(word).cast_unsigned())
}

/// Negative floats grow in magnitude as their bits grow, which is the wrong way round.
fn flip_negative(bits: i64) -> i64 {
    if bits < 0 { bits ^ i64::MAX } else { bits }
}
