//! Describes each type as PostgreSQL's catalog and protocol do.

use deltaflow_model::Type::{self, *};

pub use crate::regproc::functions_of;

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

/// The first OID of a user's object. It is the same as in PostgreSQL, since tools use it to tell those from system
/// objects.
pub const FIRST_USER_OID: u32 = 16_384;
/// A table has three OIDs: its own, that of its key's index, and that of its key's constraint. An enum type uses the
/// second for its array type.
const OIDS_PER_OBJECT: u32 = 3;

/// Declares [`TYPES`] from a line for each type, which ends with the OID of its array type.
macro_rules! types {
    ($($ty:expr, $name:literal, $oid:literal, $size:literal, $category:literal, $array_oid:literal;)*) => {
        /// Every built-in type.
        pub const TYPES: &[About] = &[
            $(row($ty, $name, $oid, $size, $category),)*
            $(row($ty.array().expect("it is no array"), concat!("_", $name), $array_oid, -1, "A"),)*
            row(Int2Vector, "int2vector", 22, -1, "A"),
        ];
    };
}

types! {
    Bool, "bool", 16, 1, "B", 1000;
    Int2, "int2", 21, 2, "N", 1005;
    Int4, "int4", 23, 4, "N", 1007;
    Int8, "int8", 20, 8, "N", 1016;
    Float4, "float4", 700, 4, "N", 1021;
    Float8, "float8", 701, 8, "N", 1022;
    Numeric(None), "numeric", 1700, -1, "N", 1231;
    Text, "text", 25, -1, "S", 1009;
    Varchar(None), "varchar", 1043, -1, "S", 1015;
    Char(None), "bpchar", 1042, -1, "S", 1014;
    Date, "date", 1082, 4, "D", 1182;
    Time, "time", 1083, 8, "D", 1183;
    Timestamp, "timestamp", 1114, 8, "D", 1115;
    TimestampTz, "timestamptz", 1184, 8, "D", 1185;
    Interval, "interval", 1186, 16, "T", 1187;
    Json, "json", 114, -1, "U", 199;
    Jsonb, "jsonb", 3802, -1, "U", 3807;
    Uuid, "uuid", 2950, 16, "U", 2951;
    Bytea, "bytea", 17, -1, "U", 1001;
    Oid, "oid", 26, 4, "N", 1028;
    SingleByte, "char", 18, 1, "Z", 1002;
    Name, "name", 19, 64, "S", 1003;
    RegProc, "regproc", 24, 4, "N", 1008;
}

/// Describes a type, ignoring its length, precision and scale. An array of an enum is given its element's name.
pub fn about(ty: Type) -> About {
    match (ty, ty.enum_type()) {
        (Record, _) => row(ty, "record", 2249, -1, "P"),
        (Array(_), _) if ty.element() == Some(Record) => row(ty, "_record", 2287, -1, "P"),
        (Enum(_), Some(definition)) => row(ty, definition.name(), user_oid(definition.id()), 4, "E"),
        (_, Some(definition)) => row(ty, definition.name(), user_oid(definition.id()) + 1, -1, "A"),
        _ => *TYPES.iter().find(|known| known.ty == unconstrained(ty)).expect("every type is listed"),
    }
}

/// The OID of the table, view, type or schema that has this id in the catalog.
pub fn user_oid(id: u64) -> u32 {
    FIRST_USER_OID.wrapping_add((id as u32).wrapping_mul(OIDS_PER_OBJECT))
}

/// The same type without a length, precision or scale.
pub fn unconstrained(ty: Type) -> Type {
    match ty {
        Numeric(_) => Numeric(None),
        Varchar(_) => Varchar(None),
        Char(_) => Char(None),
        Array(_) => ty.element().and_then(|element| unconstrained(element).array()).expect("it is an array"),
        _ => ty,
    }
}

/// The type modifier: a length, or a precision and a scale, packed as PostgreSQL packs them, or -1 if there is none. A
/// computed numeric may have a known scale, but clients are told that it has none, as in PostgreSQL.
pub fn modifier(ty: Type) -> i32 {
    const HEADER_BYTES: i32 = 4;
    match ty.element().unwrap_or(ty) {
        Numeric(Some((crate::MAX_PRECISION, _))) => -1,
        Numeric(Some((precision, scale))) => (i32::from(precision) << 16 | i32::from(scale)) + HEADER_BYTES,
        Varchar(Some(length)) | Char(Some(length)) => length.cast_signed().saturating_add(HEADER_BYTES),
        _ => -1,
    }
}

/// Whether clients are told of the two as one type. They are not told of an inferred scale, nor of an enum's version.
pub fn is_same_type(this: Type, that: Type) -> bool {
    match (this, that, this.element().zip(that.element())) {
        (Enum(this), Enum(that), _) => this.id() == that.id(),
        (_, _, Some((this, that))) => is_same_type(this, that),
        _ => unconstrained(this) == unconstrained(that) && modifier(this) == modifier(that),
    }
}

/// Whether the `new` columns have the names of the `old` ones, and [the same types](is_same_type).
pub fn have_same_columns(old: &[deltaflow_model::Field], new: &[deltaflow_model::Field]) -> bool {
    old.len() == new.len() && old.iter().zip(new).all(|(old, new)| old.name == new.name && is_same_type(old.ty, new.ty))
}

const fn row(ty: Type, name: &'static str, oid: u32, size: i16, category: &'static str) -> About {
    About { ty, name, oid, size, category }
}

/// The words that need quotes when they are names, separated by spaces.
pub const RESERVED: &str = "all analyse analyze and any array as asc asymmetric authorization between bigint binary bit \
    boolean both case cast char character check coalesce collate collation column concurrently constraint create cross \
    current_catalog current_date current_role current_schema current_time current_timestamp current_user dec decimal \
    default deferrable desc distinct do else end except exists extract false fetch float for foreign freeze from full \
    grant greatest group grouping having ilike in initially inner inout int integer intersect interval into is isnull \
    join lateral leading least left like limit localtime localtimestamp national natural nchar none normalize not \
    notnull null nullif numeric offset on only or order out outer overlaps overlay placing position precision primary \
    real references returning right row select session_user setof similar smallint some substring symmetric table \
    tablesample then time timestamp to trailing treat trim true union unique user using values varchar variadic \
    verbose when where window with";

/// The name as SQL must spell it.
pub fn quoted(name: &str) -> String {
    let is_plain = name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        && name.starts_with(|first: char| !first.is_ascii_digit())
        && !RESERVED.split(' ').any(|word| word == name);
    if is_plain { name.into() } else { format!("\"{}\"", name.replace('"', "\"\"")) }
}
