//! The names of types.

use deltaflow_model::{Code, Error, Result, Type};
use sqlparser::ast::{CharacterLength, DataType, ExactNumberInfo, TimezoneInfo};

use crate::names;

const MAX_PRECISION: u64 = 1_000;
const MAX_LENGTH: u64 = 10_485_760;

pub(crate) fn named(name: &DataType) -> Result<Type> {
    use DataType::*;
    Ok(match name {
        Bool | Boolean => Type::Bool,
        SmallInt(None) | Int2(None) => Type::Int2,
        Int(None) | Integer(None) | Int4(None) => Type::Int4,
        BigInt(None) | Int8(None) => Type::Int8,
        Real | Float4 | Float(ExactNumberInfo::Precision(1..=24)) => Type::Float4,
        DoublePrecision | Float8 | Float(ExactNumberInfo::None | ExactNumberInfo::Precision(25..=53)) => Type::Float8,
        Numeric(bounds) | Decimal(bounds) | Dec(bounds) => numeric(bounds)?,
        Text => Type::Text,
        Varchar(length) | CharacterVarying(length) | CharVarying(length) => varchar(length.as_ref())?,
        Date => Type::Date,
        Timestamp(None | Some(6), TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => Type::Timestamp,
        Timestamp(None | Some(6), TimezoneInfo::Tz | TimezoneInfo::WithTimeZone) => Type::TimestampTz,
        Interval { fields: None, precision: None } => Type::Interval,
        JSONB => Type::Jsonb,
        Custom(custom, modifiers) if modifiers.is_empty() => {
            let spelling = names::builtin(custom);
            ALL.into_iter().find(|&ty| short_name(ty) == spelling).ok_or_else(|| unknown(name))?
        }
        _ => return Err(unknown(name)),
    })
}

/// Without a length, precision or scale.
pub(crate) fn unconstrained(ty: Type) -> Type {
    match ty {
        Type::Numeric(_) => Type::Numeric(None),
        Type::Varchar(_) => Type::Varchar(None),
        _ => ty,
    }
}

/// Its name in PostgreSQL's catalog, which is also the name of a column that is just a cast to it.
pub(crate) fn short_name(ty: Type) -> &'static str {
    match ty {
        Type::Bool => "bool",
        Type::Int2 => "int2",
        Type::Int4 => "int4",
        Type::Int8 => "int8",
        Type::Float4 => "float4",
        Type::Float8 => "float8",
        Type::Numeric(_) => "numeric",
        Type::Text => "text",
        Type::Varchar(_) => "varchar",
        Type::Date => "date",
        Type::Timestamp => "timestamp",
        Type::TimestampTz => "timestamptz",
        Type::Interval => "interval",
        Type::Jsonb => "jsonb",
    }
}

const ALL: [Type; 14] = {
    use Type::*;
    [
        Bool,
        Int2,
        Int4,
        Int8,
        Float4,
        Float8,
        Numeric(None),
        Text,
        Varchar(None),
        Date,
        Timestamp,
        TimestampTz,
        Interval,
        Jsonb,
    ]
};

fn numeric(bounds: &ExactNumberInfo) -> Result<Type> {
    let (precision, scale) = match *bounds {
        ExactNumberInfo::None => return Ok(Type::Numeric(None)),
        ExactNumberInfo::Precision(precision) => (precision, 0),
        ExactNumberInfo::PrecisionAndScale(precision, scale) => (precision, scale),
    };
    if !(1..=MAX_PRECISION).contains(&precision) {
        Err(invalid(format!("NUMERIC precision {precision} must be between 1 and {MAX_PRECISION}")))
    } else if !(0..=precision.cast_signed()).contains(&scale) {
        Err(invalid(format!("NUMERIC scale {scale} must be between 0 and precision {precision}")))
    } else {
        Ok(Type::Numeric(Some((precision as u16, scale as u16))))
    }
}

fn varchar(length: Option<&CharacterLength>) -> Result<Type> {
    match length {
        None => Ok(Type::Varchar(None)),
        Some(&CharacterLength::IntegerLength { length: length @ 1..=MAX_LENGTH, unit: None }) => {
            Ok(Type::Varchar(Some(length as u32)))
        }
        Some(_) => Err(invalid(format!("length for type varchar must be between 1 and {MAX_LENGTH}"))),
    }
}

fn invalid(message: String) -> Error {
    Error::new(Code::InvalidArgument, message)
}

fn unknown(name: &DataType) -> Error {
    let message = format!("type \"{}\" does not exist", name.to_string().to_lowercase());
    Error::new(Code::UndefinedObject, message).with_hint(format!("The types are {}.", ALL.map(short_name).join(", ")))
}
