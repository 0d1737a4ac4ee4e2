//! Our types as PostgreSQL's catalog and protocol know them.

use deltaflow_model::Element as E;
use deltaflow_model::Type::{self, *};

/// A row of `pg_type`.
#[derive(Clone, Copy)]
pub struct About {
    pub ty: Type,
    /// Which is also the name of a column that is just a cast to it.
    pub name: &'static str,
    pub oid: u32,
    /// The bytes that a value takes in PostgreSQL, or -1 if that varies.
    pub size: i16,
    /// A letter that types of a kind share.
    pub category: &'static str,
}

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

pub fn about(ty: Type) -> About {
    TYPES.into_iter().find(|known| known.ty == unconstrained(ty)).expect("every type is listed")
}

/// Without a length, precision or scale.
pub fn unconstrained(ty: Type) -> Type {
    match ty {
        Numeric(_) => Numeric(None),
        Varchar(_) => Varchar(None),
        _ => ty,
    }
}

/// A length or a precision and scale, packed as PostgreSQL packs them, or -1. A computed numeric may have a known
/// scale, but to clients it has none, as in PostgreSQL.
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
