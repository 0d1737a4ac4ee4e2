//! Every type's text and binary form. Whatever is accepted must survive being printed and read again in both.

use deltaflow_model::{Element, Type, Value};
use deltaflow_scalar::{binary, text};

const TYPES: [Type; 21] = [
    Type::Bool,
    Type::Int2,
    Type::Int4,
    Type::Int8,
    Type::Float4,
    Type::Float8,
    Type::Numeric(None),
    Type::Numeric(Some((5, 2))),
    Type::Text,
    Type::Varchar(Some(3)),
    Type::Date,
    Type::Timestamp,
    Type::TimestampTz,
    Type::Interval,
    Type::Jsonb,
    Type::Array(Element::Text),
    Type::Array(Element::Float4),
    Type::Array(Element::TimestampTz),
    Type::Int2Vector,
    Type::Oid,
    Type::RegProc,
];

pub(crate) fn text(bytes: &[u8]) {
    let Ok(input) = str::from_utf8(bytes) else { return };
    for ty in TYPES {
        if let Ok(value) = text::parse(input, ty, &mut Vec::new()) {
            check_round_trips(&value.to_value(), ty);
        }
    }
}

pub(crate) fn binary(bytes: &[u8]) {
    for ty in TYPES {
        if let Ok(value) = binary::parse(bytes, ty) {
            check_round_trips(&value, ty);
        }
    }
}

/// Checks that a value survives being written and read again. Table files rely on this, since they hold some types as
/// text.
fn check_round_trips(value: &Value, ty: Type) {
    let printed = text::to_string(value.as_ref(), ty);
    let read = text::parse(&printed, ty, &mut Vec::new()).map(|value| value.to_value());
    assert_eq!(read.as_ref(), Ok(value), "{ty} {printed}");

    let mut sent = Vec::new();
    binary::print(value.as_ref(), ty, &mut sent);
    assert_eq!(binary::parse(&sent, ty).as_ref(), Ok(value), "{ty} {printed}, in binary");
}
