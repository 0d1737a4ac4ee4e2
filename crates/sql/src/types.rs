//! Resolves the names of types.

use deltaflow_catalog::Catalog;
use deltaflow_model::{Code, EnumType, Error, Result, Type};
use deltaflow_scalar::postgres::TYPES;
use itertools::Itertools;
use sqlparser::ast::{ArrayElemTypeDef, CharacterLength, DataType, ExactNumberInfo, ObjectName, TimezoneInfo};

use crate::errors::{no_sequences, refuse_any, unsupported};
use crate::names;

const MAX_PRECISION: u64 = 1_000;
const MAX_LENGTH: u64 = 10_485_760;
/// The longest `char(n)`. Its padding is not stored, so no limit on the size of rows or values counts it.
const MAX_PADDED_LENGTH: u64 = 1_024;
/// The types that PostgreSQL has and we lack, so that one of them is not taken for a misspelling.
const LACKING: &str = "aclitem bigserial bit box char cid cidr circle citext datemultirange daterange hstore inet \
    int4multirange int4range int8multirange int8range jsonpath line lseg macaddr macaddr8 money name nummultirange \
    numrange oid oidvector path pg_lsn pg_snapshot point polygon record refcursor regconfig regoper regoperator \
    regproc regprocedure regrole serial serial2 serial4 serial8 smallserial tid timetz trigger tsmultirange tsquery \
    tsrange tstzmultirange tstzrange tsvector txid_snapshot unknown varbit void xid xid8 xml";

/// Resolves the type of a table's column.
pub(crate) fn named(catalog: &Catalog, name: &DataType) -> Result<Type> {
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
        Varchar(length) | CharacterVarying(length) | CharVarying(length) => {
            Type::Varchar(characters(length, MAX_LENGTH)?)
        }
        Char(length) | Character(length) => Type::Char(characters(length, MAX_PADDED_LENGTH)?.or(Some(1))),
        Date => Type::Date,
        Time(_, TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => Type::Time,
        Timestamp(_, TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => Type::Timestamp,
        Timestamp(_, TimezoneInfo::Tz | TimezoneInfo::WithTimeZone) => Type::TimestampTz,
        Interval { fields: None, precision: None | Some(6) } => Type::Interval,
        JSON => Type::Json,
        JSONB => Type::Jsonb,
        Uuid => Type::Uuid,
        Bytea => Type::Bytea,
        Array(element) => array_of(element, |element| named(catalog, element))?,
        Custom(custom, modifiers) if modifiers.is_empty() => {
            let spelling = names::builtin(custom);
            match TYPES.iter().find(|known| known.name == spelling && !known.ty.is_of_catalog()) {
                Some(known) => known.ty,
                None => Type::Enum(enum_named(catalog, custom)?),
            }
        }
        Custom(custom, _) => return Err(unknown(&names::builtin(custom))),
        _ => return Err(unsupported(format_args!("the type {}", name.to_string().to_lowercase()))),
    })
}

/// Resolves the target of a cast, which may be a column's type, or a type that only the system catalog uses.
pub(crate) fn of_value(catalog: &Catalog, name: &DataType) -> Result<Type> {
    match name {
        DataType::Array(element) => array_of(element, |element| of_value(catalog, element)),
        DataType::Custom(custom, modifiers) if modifiers.is_empty() => match &*names::builtin(custom) {
            "oid" => Ok(Type::Oid),
            "name" => Ok(Type::Name),
            "char" => Ok(Type::SingleByte),
            "regproc" => Ok(Type::RegProc),
            "int2vector" => Ok(Type::Int2Vector),
            _ => named(catalog, name),
        },
        _ => named(catalog, name),
    }
}

/// The number of decimals of a second that a type such as `timestamp(3)` keeps, unless it keeps all six.
pub(crate) fn time_precision(name: &DataType) -> Option<u8> {
    match *name {
        DataType::Time(Some(decimals @ ..6), _) | DataType::Timestamp(Some(decimals @ ..6), _) => Some(decimals as u8),
        _ => None,
    }
}

/// The current version of an enum type.
pub(crate) fn enum_named(catalog: &Catalog, name: &ObjectName) -> Result<&'static EnumType> {
    if let Some(known) = catalog.known_type(&names::parts(name)) {
        return Ok(known);
    }
    let types = &catalog.namespace().types;
    let found = names::search(catalog, &names::parts(name), |name| types.contains_key(name));
    found.ok().and_then(|found| types.get(&found).copied()).ok_or_else(|| match names::relation(catalog, name) {
        Ok(relation) if catalog.get(&relation).is_some() => unsupported(format_args!("the row type of \"{relation}\"")),
        _ => unknown(&names::builtin(name)),
    })
}

/// The name in `ty` or in its element, unless the parser knows that type.
pub(crate) fn custom_name(ty: &DataType) -> Option<&ObjectName> {
    match ty {
        DataType::Custom(name, _) => Some(name),
        DataType::Array(ArrayElemTypeDef::SquareBracket(element, _) | ArrayElemTypeDef::Qualified(element, _)) => {
            custom_name(element)
        }
        _ => None,
    }
}

/// As in PostgreSQL, the size and the number of dimensions in the name of an array type mean nothing.
fn array_of(name: &ArrayElemTypeDef, resolve: impl Fn(&DataType) -> Result<Type>) -> Result<Type> {
    let (ArrayElemTypeDef::SquareBracket(element, _) | ArrayElemTypeDef::Qualified(element, _)) = name else {
        return Err(unsupported("this spelling of an array type"));
    };
    refuse_any(&[(time_precision(element).is_some(), "an array of times with a precision")])?;
    resolve(element).map(|ty| ty.array().unwrap_or(ty))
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

fn characters(length: &Option<CharacterLength>, most: u64) -> Result<Option<u32>> {
    match *length {
        None => Ok(None),
        Some(CharacterLength::IntegerLength { length, unit: None }) if (1..=most).contains(&length) => {
            Ok(Some(length as u32))
        }
        Some(_) => Err(invalid(format!("the length of this type must be between 1 and {most}"))),
    }
}

fn invalid(message: String) -> Error {
    Error::new(Code::InvalidArgument, message)
}

fn unknown(name: &str) -> Error {
    if name.contains("serial") && LACKING.split_whitespace().any(|lacking| lacking == name) {
        return no_sequences();
    }
    let hint = format!(
        "The types are {}, enums and arrays.",
        TYPES
            .iter()
            .filter(|known| known.ty.element().is_none() && !known.ty.is_of_catalog())
            .map(|known| known.name)
            .join(", ")
    );
    if LACKING.split_whitespace().any(|lacking| lacking == name) {
        return unsupported(format_args!("the type {name}")).with_hint(hint);
    }
    Error::new(Code::UndefinedObject, format!("type \"{name}\" does not exist")).with_hint(hint)
}
