//! Properties of types: their families, their ranges, and which are subtypes of which.

use std::ops::RangeInclusive;

use deltaflow_model::{Result, Type};

use crate::calendar::{DATES, DAY, TIMESTAMPS};
use crate::errors;

/// Types of one family share a representation and a unit, so their values compare with no cast.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TypeFamily {
    Bool,
    Integer,
    Float,
    Numeric,
    Text,
    Date,
    Timestamp,
    Interval,
    Json,
    Array,
    Uuid,
    Bytea,
    Time,
    Char,
    Enum,
    Record,
}

impl TypeFamily {
    pub(crate) fn of(ty: Type) -> Self {
        match ty {
            Type::Bool => Self::Bool,
            Type::Int2 | Type::Int4 | Type::Int8 | Type::Oid | Type::RegProc => Self::Integer,
            Type::Float4 | Type::Float8 => Self::Float,
            Type::Numeric(_) => Self::Numeric,
            Type::Text | Type::Varchar(_) | Type::SingleByte | Type::Name => Self::Text,
            Type::Date => Self::Date,
            Type::Timestamp | Type::TimestampTz => Self::Timestamp,
            Type::Interval => Self::Interval,
            Type::Jsonb | Type::Json => Self::Json,
            Type::Uuid => Self::Uuid,
            Type::Record => Self::Record,
            Type::Bytea => Self::Bytea,
            Type::Time => Self::Time,
            Type::Char(_) => Self::Char,
            Type::Enum(_) => Self::Enum,
            Type::Array(_) | Type::Int2Vector => Self::Array,
        }
    }
}

/// Fails if a word is outside the range of `ty`. A value that was not parsed from text or binary must pass this check.
#[inline]
pub fn check_range(word: i64, ty: Type) -> Result<i64> {
    if range(ty).contains(&word) { Ok(word) } else { Err(errors::out_of_range(ty)) }
}

#[inline]
pub(crate) fn range(ty: Type) -> RangeInclusive<i64> {
    match ty {
        Type::Bool => 0..=1,
        Type::Time => 0..=DAY,
        Type::Int2 => i16::MIN.into()..=i16::MAX.into(),
        Type::Int4 => i32::MIN.into()..=i32::MAX.into(),
        Type::Oid | Type::RegProc => 0..=u32::MAX.into(),
        Type::Date => DATES.start..=DATES.end - 1,
        Type::Timestamp | Type::TimestampTz => TIMESTAMPS.start..=TIMESTAMPS.end - 1,
        _ => i64::MIN..=i64::MAX,
    }
}

/// Whether every value of `from` is a value of `to` just as it is stored.
pub(crate) fn is_subtype(from: Type, to: Type) -> bool {
    match (from, to) {
        (Type::Int2Vector, Type::Array(_)) => false,
        (Type::Numeric(Some((precision, scale))), Type::Numeric(Some((to_precision, to_scale)))) => {
            scale == to_scale && precision <= to_precision
        }
        (Type::Varchar(Some(length)) | Type::Char(Some(length)), Type::Varchar(Some(to_length)))
        | (Type::Char(Some(length)), Type::Char(Some(to_length))) => length <= to_length,
        (Type::Enum(this), Type::Enum(that)) => this.id() == that.id() && this.is_part_of(that),
        (Type::Numeric(_), Type::Numeric(None))
        | (Type::Text | Type::Varchar(_) | Type::Char(Some(_)), Type::Text | Type::Varchar(None))
        | (Type::Text | Type::Varchar(_), Type::Char(None))
        | (Type::Jsonb, Type::Json)
        | (Type::Int2, Type::Int4 | Type::Int8)
        | (Type::Int4 | Type::Oid | Type::RegProc, Type::Int8)
        | (Type::SingleByte | Type::Name, Type::Text | Type::Varchar(None))
        | (Type::Float4, Type::Float8)
        | (Type::Timestamp | Type::TimestampTz, Type::Timestamp | Type::TimestampTz) => true,
        (_, Type::Array(_)) if let (Some(from), Some(to)) = (from.element(), to.element()) => is_subtype(from, to),
        _ => from == to,
    }
}
