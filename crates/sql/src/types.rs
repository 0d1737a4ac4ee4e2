//! Resolves the names of types.

use deltaflow_model::{Code, Error, Result, Type};
use deltaflow_scalar::array;
use deltaflow_scalar::postgres::{About, TYPES};
use itertools::Itertools;
use sqlparser::ast::{ArrayElemTypeDef, CharacterLength, DataType, ExactNumberInfo, TimezoneInfo};

use crate::errors::unsupported;
use crate::names;

const MAX_PRECISION: u64 = 1_000;
const MAX_LENGTH: u64 = 10_485_760;

/// Resolves the type of a table's column.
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
        Array(_) => return Err(unsupported("a column that is an array").with_hint("Store it as jsonb.")),
        Custom(custom, modifiers) if modifiers.is_empty() => {
            let spelling = names::builtin(custom);
            of_columns().find(|known| known.name == spelling).ok_or_else(|| unknown(name))?.ty
        }
        _ => return Err(unknown(name)),
    })
}

/// Resolves the target of a cast, which may be a column's type, an array, or a type that only the system catalog uses.
pub(crate) fn of_value(name: &DataType) -> Result<Type> {
    match name {
        DataType::Array(ArrayElemTypeDef::SquareBracket(element, _)) => array::type_of(of_value(element)?),
        DataType::Custom(custom, modifiers) if modifiers.is_empty() => match &*names::builtin(custom) {
            "oid" => Ok(Type::Int8),
            "name" | "char" | "regproc" => Ok(Type::Text),
            "int2vector" => Ok(Type::Int2Vector),
            _ => named(name),
        },
        _ => named(name),
    }
}

fn of_columns() -> impl Iterator<Item = About> {
    TYPES.into_iter().filter(|known| known.ty.element().is_none())
}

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
    Error::new(Code::UndefinedObject, message)
        .with_hint(format!("The types are {}.", of_columns().map(|known| known.name).join(", ")))
}
