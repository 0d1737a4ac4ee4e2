//! Describes each type as PostgreSQL's catalog and protocol do.

use deltaflow_model::Element as E;
use deltaflow_model::Type::{self, *};

/// A row of `pg_type`.
#[derive(Clone, Copy)]
pub struct About {
    /// The type, without a length, precision or scale.
    pub ty: Type,
    /// The type's name, which also names a result column that is only a cast to the type.
    pub name: &'static str,
    /// The number by which clients know the type.
    pub oid: u32,
    /// The bytes that a value takes in PostgreSQL, or -1 if that varies.
    pub size: i16,
    /// The letter in `typcategory`, such as `N` for the numeric types.
    pub category: &'static str,
}

/// Every supported type.
pub const TYPES: [About; 25] = [
    row(Bool, "bool", 16, 1, "B"),
    row(Int2, "int2", 21, 2, "N"),
    row(Int4, "int4", 23, 4, "N"),
    row(Int8, "int8", 20, 8, "N"),
    row(Float4, "float4", 700, 4, "N"),
    row(Float8, "float8", 701, 8, "N"),
    row(Numeric(None), "numeric", 1700, -1, "N"),
    row(Text, "text", 25, -1, "S"),
    row(Varchar(None), "varchar", 1043, -1, "S"),
    row(Date, "date", 1082, 4, "D"),
    row(Timestamp, "timestamp", 1114, 8, "D"),
    row(TimestampTz, "timestamptz", 1184, 8, "D"),
    row(Interval, "interval", 1186, 16, "T"),
    row(Jsonb, "jsonb", 3802, -1, "U"),
    row(Array(E::Bool), "_bool", 1000, -1, "A"),
    row(Array(E::Int2), "_int2", 1005, -1, "A"),
    row(Array(E::Int4), "_int4", 1007, -1, "A"),
    row(Array(E::Int8), "_int8", 1016, -1, "A"),
    row(Array(E::Float4), "_float4", 1021, -1, "A"),
    row(Array(E::Float8), "_float8", 1022, -1, "A"),
    row(Array(E::Text), "_text", 1009, -1, "A"),
    row(Array(E::Date), "_date", 1182, -1, "A"),
    row(Array(E::Timestamp), "_timestamp", 1115, -1, "A"),
    row(Array(E::TimestampTz), "_timestamptz", 1185, -1, "A"),
    row(Int2Vector, "int2vector", 22, -1, "A"),
];

/// Looks up a type in [`TYPES`], ignoring its length, precision and scale.
pub fn about(ty: Type) -> About {
    TYPES.into_iter().find(|known| known.ty == unconstrained(ty)).expect("every type is listed")
}

/// The same type without a length, precision or scale.
pub fn unconstrained(ty: Type) -> Type {
    match ty {
        Numeric(_) => Numeric(None),
        Varchar(_) => Varchar(None),
        _ => ty,
    }
}

/// The type modifier: a length, or a precision and a scale, packed as PostgreSQL packs them, or -1 if there is none. A
/// computed numeric may have a known scale, but clients are told that it has none, as in PostgreSQL.
pub fn modifier(ty: Type) -> i32 {
    const HEADER_BYTES: i32 = 4;
    match ty {
        Numeric(Some((crate::MAX_PRECISION, _))) => -1,
        Numeric(Some((precision, scale))) => (i32::from(precision) << 16 | i32::from(scale)) + HEADER_BYTES,
        Varchar(Some(length)) => length.cast_signed().saturating_add(HEADER_BYTES),
        _ => -1,
    }
}

const fn row(ty: Type, name: &'static str, oid: u32, size: i16, category: &'static str) -> About {
    About { ty, name, oid, size, category }
}
