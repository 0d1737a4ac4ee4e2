//! SQL types, and the layout that each is stored in.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::EnumType;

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
    /// Bytes: the text that PostgreSQL prints. It is not [stored in order](Type::is_stored_in_order).
    Jsonb,
    /// Bytes: the elements, one after another. It has one dimension, counted from 1.
    Array(Element),
    /// Like an array of [`Type::Int2`], but counted from 0. PostgreSQL's catalog uses it to list an index's columns.
    Int2Vector,
    /// Bytes: sixteen of them.
    Uuid,
    /// Bytes, as they are.
    Bytea,
    /// Bytes: JSON text, as it was written.
    Json,
    /// A word: microseconds since midnight, up to and including a whole day.
    Time,
    /// Bytes: UTF-8, in which trailing spaces do not count. If the type has a length, a value is stored without them
    /// and is padded to that length when it is printed. Otherwise it is stored as it prints.
    Char(Option<u32>),
    /// Bytes: a rank and a label. See [`EnumType`].
    Enum(&'static EnumType),
    /// Bytes: a sort key in letters, a space, and the text of a row such as `(1,a)`. No table holds one.
    Record,
    /// A word: `oid`, the unsigned 32-bit number of an object in PostgreSQL's catalog. No table holds one.
    Oid,
    /// Bytes: `"char"`, at most one character, which PostgreSQL's catalog uses for codes. No table holds one.
    SingleByte,
    /// A word: `regproc`, the OID of a function, which is printed as the function's name. No table holds one.
    RegProc,
    /// As [`Type::Text`]. It is the type of the names in PostgreSQL's catalog. No table holds one.
    Name,
}

/// Declares [`Element`], which has a variant for each type that is not an array, and the conversions between the two.
macro_rules! elements {
    ($($variant:ident$(($name:ident: $modifier:ty))?),*) => {
        /// What an array can hold: any type but another array.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub enum Element {
            $(#[doc = concat!("An element of [`Type::", stringify!($variant), "`].")] $variant$(($modifier))?,)*
        }

        impl Type {
            /// The type of the elements, if this is an array type.
            pub fn element(self) -> Option<Self> {
                match self {
                    $(Self::Array(Element::$variant$(($name))?) => Some(Self::$variant$(($name))?),)*
                    Self::Int2Vector => Some(Self::Int2),
                    _ => None,
                }
            }

            /// The type of an array of this type, unless this is an array type itself.
            pub const fn array(self) -> Option<Self> {
                match self {
                    $(Self::$variant$(($name))? => Some(Self::Array(Element::$variant$(($name))?)),)*
                    Self::Array(_) | Self::Int2Vector => None,
                }
            }
        }
    };
}

elements!(
    Bool, Int2, Int4, Int8, Float4, Float8, Text, Date, Timestamp, TimestampTz, Numeric(digits: Option<(u16, u16)>),
    Varchar(length: Option<u32>), Interval, Jsonb, Uuid, Bytea, Json, Time, Char(length: Option<u32>),
    Enum(definition: &'static EnumType), Record, Oid, SingleByte, RegProc, Name
);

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
            Self::Array(_) | Self::Int2Vector | Self::SingleByte | Self::Name => Layout::Bytes,
            Self::Uuid | Self::Bytea | Self::Json | Self::Char(_) | Self::Enum(_) | Self::Record => Layout::Bytes,
            Self::Bool | Self::Int2 | Self::Int4 | Self::Int8 | Self::Float4 | Self::Float8 => Layout::Word,
            Self::Date | Self::Timestamp | Self::TimestampTz | Self::Time | Self::Oid | Self::RegProc => Layout::Word,
        }
    }

    /// Whether a value that is less than another in SQL is also less as it is stored. A value of any other type must be
    /// converted to a canonical form before it is sorted or compared.
    pub fn is_stored_in_order(self) -> bool {
        match self.element() {
            Some(
                Self::Text | Self::Varchar(_) | Self::Char(Some(_)) | Self::Enum(_) | Self::SingleByte | Self::Name,
            ) => true,
            Some(element) => element.layout() == Layout::Word,
            None => self != Self::Jsonb,
        }
    }

    /// Whether this is one of the types that only PostgreSQL's catalog uses, or an array of one.
    pub fn is_of_catalog(self) -> bool {
        self == Self::Int2Vector
            || matches!(self.element().unwrap_or(self), Self::Oid | Self::SingleByte | Self::RegProc | Self::Name)
    }

    /// The definition of the enum type that this type is, or is an array of.
    pub fn enum_type(self) -> Option<&'static EnumType> {
        if let Self::Enum(definition) | Self::Array(Element::Enum(definition)) = self { Some(definition) } else { None }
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
            Self::Array(_) => write!(f, "{}[]", self.element().expect("it is an array")),
            Self::Uuid => f.write_str("uuid"),
            Self::Record => f.write_str("record"),
            Self::Bytea => f.write_str("bytea"),
            Self::Json => f.write_str("json"),
            Self::Time => f.write_str("time without time zone"),
            Self::Char(None) => f.write_str("bpchar"),
            Self::Char(Some(length)) => write!(f, "character({length})"),
            Self::Enum(definition) => f.write_str(definition.name()),
            Self::Int2Vector => f.write_str("int2vector"),
            Self::Oid => f.write_str("oid"),
            Self::SingleByte => f.write_str("\"char\""),
            Self::Name => f.write_str("name"),
            Self::RegProc => f.write_str("regproc"),
        }
    }
}
