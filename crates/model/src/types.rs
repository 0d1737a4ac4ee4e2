//! SQL types, and the layout that each is stored in.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A SQL type, with PostgreSQL's meaning.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Type {
    /// A word: 0 or 1.
    Bool,
    /// A word: `smallint`, in the range of 16 bits.
    Int2,
    /// A word: `integer`, in the range of 32 bits.
    Int4,
    /// A word: `bigint`.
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
    /// Bytes: the text that PostgreSQL prints. It is the only type that is not stored in its SQL order, so it must be
    /// converted to a canonical form before it is sorted or compared.
    Jsonb,
    /// Bytes, in an order-preserving encoding. It has one dimension, counted from 1. No table holds one.
    Array(Element),
    /// Like an array of [`Type::Int2`], but counted from 0. PostgreSQL's catalog uses it to list an index's columns.
    Int2Vector,
}

/// What an array can hold: the types whose values are equal only when their representations are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Element {
    /// An element of a `boolean[]`.
    Bool,
    /// An element of a `smallint[]`.
    Int2,
    /// An element of an `integer[]`.
    Int4,
    /// An element of a `bigint[]`.
    Int8,
    /// An element of a `real[]`.
    Float4,
    /// An element of a `double precision[]`.
    Float8,
    /// An element of a `text[]`, which is also what an array of `varchar` holds.
    Text,
    /// An element of a `date[]`.
    Date,
    /// An element of a `timestamp[]`.
    Timestamp,
    /// An element of a `timestamptz[]`.
    TimestampTz,
}

/// Each element with its type, in the order of declaration, so that an element can index the list.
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
    /// The name that SQL refers to and that clients are shown.
    pub name: String,
    /// The SQL type of the values.
    pub ty: Type,
    /// Whether a value may be null.
    pub nullable: bool,
}

impl Type {
    /// How values of this type are stored.
    pub fn layout(self) -> Layout {
        match self {
            Self::Numeric(_) | Self::Text | Self::Varchar(_) | Self::Interval | Self::Jsonb => Layout::Bytes,
            Self::Array(_) | Self::Int2Vector => Layout::Bytes,
            Self::Bool | Self::Int2 | Self::Int4 | Self::Int8 | Self::Float4 | Self::Float8 => Layout::Word,
            Self::Date | Self::Timestamp | Self::TimestampTz => Layout::Word,
        }
    }

    /// The type of the elements, if this is an array type.
    pub fn element(self) -> Option<Self> {
        match self {
            Self::Array(element) => Some(ELEMENTS[element as usize].1),
            Self::Int2Vector => Some(Self::Int2),
            _ => None,
        }
    }

    /// The type of an array of this type, if such arrays are supported.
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
