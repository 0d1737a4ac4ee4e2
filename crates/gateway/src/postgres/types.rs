//! Our types as the protocol names them.

use deltaflow_model::{Code, Error, Result, Type, Value};
use deltaflow_scalar::{binary, text};
use pgwire::api::Type as Pg;

const TYPES: [(Type, Pg); 14] = [
    (Type::Bool, Pg::BOOL),
    (Type::Int2, Pg::INT2),
    (Type::Int4, Pg::INT4),
    (Type::Int8, Pg::INT8),
    (Type::Float4, Pg::FLOAT4),
    (Type::Float8, Pg::FLOAT8),
    (Type::Numeric(None), Pg::NUMERIC),
    (Type::Text, Pg::TEXT),
    (Type::Varchar(None), Pg::VARCHAR),
    (Type::Date, Pg::DATE),
    (Type::Timestamp, Pg::TIMESTAMP),
    (Type::TimestampTz, Pg::TIMESTAMPTZ),
    (Type::Interval, Pg::INTERVAL),
    (Type::Jsonb, Pg::JSONB),
];

pub(super) fn oid(ty: Type) -> u32 {
    let is_same = |known: &Type| std::mem::discriminant(known) == std::mem::discriminant(&ty);
    TYPES.iter().find(|(known, _)| is_same(known)).expect("every type is listed").1.oid()
}

/// There is no type if the client leaves it to be inferred.
pub(super) fn from_oid(oid: u32) -> Result<Option<Type>> {
    if let Some((ty, _)) = TYPES.iter().find(|(_, pg)| pg.oid() == oid) {
        return Ok(Some(*ty));
    }
    match Pg::from_oid(oid) {
        _ if oid == 0 => Ok(None),
        Some(Pg::UNKNOWN) => Ok(None),
        Some(Pg::NAME | Pg::BPCHAR) => Ok(Some(Type::Text)),
        other => {
            let name = other.map_or_else(|| format!("with OID {oid}"), |pg| pg.name().into());
            Err(Error::new(Code::NotSupported, format!("parameters of type {name} are not supported")))
        }
    }
}

/// The bytes that a value takes in PostgreSQL, or -1 if that varies.
pub(super) fn size(ty: Type) -> i16 {
    match ty {
        Type::Bool => 1,
        Type::Int2 => 2,
        Type::Int4 | Type::Float4 | Type::Date => 4,
        Type::Int8 | Type::Float8 | Type::Timestamp | Type::TimestampTz => 8,
        Type::Interval => 16,
        Type::Numeric(_) | Type::Text | Type::Varchar(_) | Type::Jsonb => -1,
    }
}

/// A length or a precision and scale, packed as PostgreSQL packs them, or -1.
pub(super) fn modifier(ty: Type) -> i32 {
    const HEADER_BYTES: i32 = 4;
    match ty {
        Type::Numeric(Some((precision, scale))) => (i32::from(precision) << 16 | i32::from(scale)) + HEADER_BYTES,
        Type::Varchar(Some(length)) => length.cast_signed().saturating_add(HEADER_BYTES),
        _ => -1,
    }
}

pub(super) fn parse(bytes: Option<&[u8]>, ty: Type, is_binary: bool) -> Result<Value> {
    match bytes {
        None => Ok(Value::Null),
        Some(bytes) if is_binary => binary::parse(bytes, ty),
        Some(bytes) => {
            let not_utf8 = |_| Error::new(Code::InvalidText, "invalid byte sequence for encoding \"UTF8\"");
            Ok(text::parse(str::from_utf8(bytes).map_err(not_utf8)?, ty, &mut Vec::new())?.to_value())
        }
    }
}
