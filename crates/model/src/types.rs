//! SQL types, and the layout that each is stored in.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A SQL type, with PostgreSQL's meaning.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Type {
    /// A word: 0 or 1.
    Bool,
    Int2,
    Int4,
    Int8,
    /// A word, by [`float_to_word`](crate::float_to_word) of the widened value.
    Float4,
    /// A word, by [`float_to_word`](crate::float_to_word).
    Float8,
    /// Bytes, in an order-preserving encoding. Holds its `(precision, scale)`, if every value is known to have them.
    Numeric(Option<(u16, u16)>),
    /// Bytes: UTF-8.
    Text,
    /// As [`Type::Text`], with at most this many characters.
    Varchar(Option<u32>),
    /// A word: days since the Unix epoch.
    Date,
    /// A word: microseconds since the Unix epoch.
    Timestamp,
    /// A word: microseconds since the Unix epoch. The time zone is always UTC.
    TimestampTz,
    /// Bytes, in an order-preserving encoding.
    Interval,
    /// Bytes: the text that PostgreSQL prints. Alone among the types it is not stored in its SQL order, so whoever sorts or
    /// compares it first asks for a canonical form.
    Jsonb,
    /// Bytes, in an order-preserving encoding. It has one dimension, counted from 1. No table holds one.
    Array(Element),
    /// As an array of [`Type::Int2`], but counted from 0. PostgreSQL's catalog lists an index's columns so.
    Int2Vector,
}

/// What an array can hold: the types whose values are equal only when their representations are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Element {
    Bool,
    Int2,
    Int4,
    Int8,
    Float4,
    Float8,
    Text,
    Date,
    Timestamp,
    TimestampTz,
}

const ELEMENTS: [(Element, Type); 10] = [
    (Element::Bool, Type::Bool),
    (Element::Int2, Type::Int2),
    (Element::Int4, Type::Int4),
    (Element::Int8, Type::Int8),
    (Element::Float4, Type::Float4),
    (Element::Float8, Type::Float8),
    (Element::Text, Type::Text),
    (Element::Date, Type::Date),
    (Element::Timestamp, Type::Timestamp),
    (Element::TimestampTz, Type::TimestampTz),
];

/// How values are stored. Either way, their natural order is their SQL order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Layout {
    /// One `i64`.
    Word,
    /// A string of bytes.
    Bytes,
}

/// A named column of a table, a view or an answer.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Field {
    pub name: String,
    pub ty: Type,
    pub nullable: bool,
}

impl Type {
    pub fn layout(self) -> Layout {
        match self {
            Self::Numeric(_) | Self::Text | Self::Varchar(_) | Self::Interval | Self::Jsonb => Layout::Bytes,
            Self::Array(_) | Self::Int2Vector => Layout::Bytes,
            Self::Bool | Self::Int2 | Self::Int4 | Self::Int8 | Self::Float4 | Self::Float8 => Layout::Word,
            Self::Date | Self::Timestamp | Self::TimestampTz => Layout::Word,
        }
    }

    /// The type of its elements, if it is an array.
    pub fn element(self) -> Option<Self> {
        match self {
            Self::Array(element) => Some(ELEMENTS[element as usize].1),
            Self::Int2Vector => Some(Self::Int2),
            _ => None,
        }
    }

    /// The type of an array of it, if there is one.
    pub fn array(self) -> Option<Self> {
        let wanted = if matches!(self, Self::Varchar(_)) { Self::Text } else { self };
        ELEMENTS.into_iter().find(|&(_, ty)| ty == wanted).map(|(element, _)| Self::Array(element))
    }
}

/// The name that PostgreSQL prints.
impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Bool => f.write_str("boolean"),
            Self::Int2 => f.write_str("smallint"),
            Self::Int4 => f.write_str("integer"),
            Self::Int8 => f.write_str("bigint"),
            Self::Float4 => f.write_str("real"),
            Self::Float8 => f.write_str("double precision"),
            Self::Numeric(None) => f.write_str("numeric"),
            Self::Numeric(Some((precision, scale))) => write!(f, "numeric({precision},{scale})"),
            Self::Text => f.write_str("text"),
            Self::Varchar(None) => f.write_str("character varying"),
            Self::Varchar(Some(length)) => write!(f, "character varying({length})"),
            Self::Date => f.write_str("date"),
            Self::Timestamp => f.write_str("timestamp without time zone"),
            Self::TimestampTz => f.write_str("timestamp with time zone"),
            Self::Interval => f.write_str("interval"),
            Self::Jsonb => f.write_str("jsonb"),
            Self::Array(element) => write!(f, "{}[]", ELEMENTS[*element as usize].1),
            Self::Int2Vector => f.write_str("int2vector"),
        }
    }
}
