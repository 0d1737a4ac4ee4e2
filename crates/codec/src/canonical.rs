//! Chooses one form for values that are equal in SQL but are written differently, for those who compare them as bytes: Kafka
//! does so with keys, and `deltaflow load` with the rows of files.

use deltaflow_model::{Result, Type, Value, ValueRef};
use deltaflow_scalar::{Interval, array, text};

/// Whether two values of this type can be equal and yet be written differently.
pub fn has_several_forms(ty: Type) -> bool {
    matches!(ty.element().unwrap_or(ty), Type::Numeric(None) | Type::Interval | Type::Jsonb | Type::Char(None))
}

/// Returns the one form of all the values that equal `value`: a number has no trailing zeros, a `bpchar` has no trailing
/// spaces, and an interval is whole days and a remainder.
pub fn canonical(value: ValueRef<'_>, ty: Type) -> Result<Value> {
    let bytes = match value {
        ValueRef::Bytes(bytes) if has_several_forms(ty) => bytes,
        _ => return Ok(value.to_value()),
    };
    if let Some(element) = ty.element() {
        let items: Vec<Value> = array::elements(bytes, ty).map(|it| canonical(it, element)).collect::<Result<_>>()?;
        return Ok(array::of(items.iter().map(Value::as_ref)));
    } else if ty == Type::Interval {
        let mut encoded = Vec::new();
        Interval::of_span(Interval::decode(bytes).span()).encode(&mut encoded);
        return Ok(Value::Bytes(encoded));
    }
    let written = text::to_string(value, ty);
    let plain = match ty {
        Type::Jsonb => &json_without_trailing_zeros(&written),
        Type::Char(_) => written.trim_end_matches(' '),
        _ => without_trailing_zeros(&written),
    };
    Ok(text::parse(plain, ty, &mut Vec::new())?.to_value())
}

/// Turns `{"1.0": [1.0]}` into `{"1.0": [1]}`. The numbers of a `jsonb` have no exponents.
fn json_without_trailing_zeros(mut json: &str) -> String {
    let mut plain = String::new();
    while let Some(start) = json.find(|letter: char| letter == '"' || letter.is_ascii_digit()) {
        plain += &json[..start];
        let mut values = serde_json::Deserializer::from_str(&json[start..]).into_iter::<&serde_json::value::RawValue>();
        let token = values.next().and_then(Result::ok).expect("stored JSON is valid").get();
        plain += if token.starts_with('"') { token } else { without_trailing_zeros(token) };
        json = &json[start + token.len()..];
    }
    plain + json
}

/// Turns `1.50` into `1.5`, and `1.00` into `1`.
pub fn without_trailing_zeros(number: &str) -> &str {
    let has_decimals = number.contains('.') && !number.contains('e');
    if has_decimals { number.trim_end_matches('0').trim_end_matches('.') } else { number }
}
