//! Values as text, read and written as PostgreSQL does with `DateStyle = ISO` and the time zone UTC. [`LocalTime`] has
//! the same for other sessions.

pub(crate) mod bytes;
mod datetime;
mod digits;
mod interval;
pub(crate) mod local;
mod scan;
mod spellings;
mod template;
mod time_format;

use std::io::Write;
use std::num::IntErrorKind;

pub(crate) use datetime::print_in_zone;
pub use datetime::print_rfc3339;
pub use deltaflow_model::DateOrder;
use deltaflow_model::{Code, EnumType, Error, Result, Type, ValueRef, float_to_word, word_to_float};
pub(crate) use digits::{check_number_template, format_float, format_nan, format_number, scan_number};
pub use local::LocalTime;
pub(crate) use scan::{check_scan_template, scan_timestamp};
pub use template::template_resolution;
pub(crate) use template::{format_interval, format_timestamp};
pub use time_format::{TimeFormat, count_in_micros};

use crate::numeric::{NAN, Numeric, implied_zeros};
use crate::{Interval, array, check_range, errors, json, record, regproc};

/// Reads `text` for a column of type `ty`, rounding or refusing to fit it. RFC 3339 timestamps are understood too.
/// Text is borrowed, and a numeric or an interval is encoded in `scratch`, so nothing is allocated.
pub fn parse<'a>(text: &'a str, ty: Type, scratch: &'a mut Vec<u8>) -> Result<ValueRef<'a>> {
    scratch.clear();
    match ty {
        Type::Bool => return parse_boolean(text).map(|boolean| ValueRef::Word(boolean.into())),
        Type::Int2 | Type::Int4 | Type::Int8 | Type::Oid => return parse_integer(text, ty).map(ValueRef::Word),
        Type::RegProc => return parse_integer(text, ty).or_else(|_| regproc::oid_of(text)).map(ValueRef::Word),
        Type::SingleByte => return fit(first_chars(text, 1), ty).map(|text| ValueRef::Bytes(text.as_bytes())),
        Type::Float4 | Type::Float8 => return parse_float(text, ty).map(float_to_word).map(ValueRef::Word),
        Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz => {
            return datetime::parse(text, ty, None, None).map(ValueRef::Word);
        }
        Type::Text | Type::Varchar(_) | Type::Char(_) | Type::Name => {
            return fit(text, ty).map(|text| ValueRef::Bytes(text.as_bytes()));
        }
        Type::Numeric(_) if text.trim_ascii().eq_ignore_ascii_case("nan") => scratch.extend(NAN),
        Type::Numeric(_) => Numeric::parse(text)?.fit(ty)?.encode(scratch),
        Type::Interval => text.parse::<Interval>()?.encode(scratch),
        Type::Enum(definition) => {
            let message = || format!("invalid input value for enum {ty}: {}", errors::quoted(text));
            return definition.value(text).map(ValueRef::Bytes).ok_or_else(|| Error::new(Code::InvalidText, message()));
        }
        Type::Record => return Err(Error::new(Code::NotSupported, "reading a row from text is not supported")),
        Type::Uuid => bytes::parse_uuid(text, scratch)?,
        Type::Bytea => bytes::parse_bytea(text, scratch)?,
        Type::Json => return json::check(text).map(|()| ValueRef::Bytes(text.as_bytes())),
        Type::Jsonb => json::normalise(text, scratch)?,
        Type::Array(_) | Type::Int2Vector => array::parse_text(text, ty, scratch, parse)?,
    }
    Ok(ValueRef::Bytes(scratch))
}

/// Appends what PostgreSQL would send in its text format; nothing for a null.
pub fn print(value: ValueRef<'_>, ty: Type, out: &mut Vec<u8>) {
    match (value, ty) {
        (ValueRef::Null, _) => {}
        (ValueRef::Word(word), Type::Bool) => out.push(if word == 0 { b'f' } else { b't' }),
        (ValueRef::Word(word), Type::Float4 | Type::Float8) => print_float(word_to_float(word), ty, out),
        (ValueRef::Word(word), Type::Date | Type::Timestamp | Type::TimestampTz) => datetime::print(word, ty, out),
        (ValueRef::Word(word), Type::Time) => datetime::print_time(word as u64, out),
        (ValueRef::Word(word), Type::RegProc) if let Some(name) = regproc::name_of(word) => out.extend(name.bytes()),
        (ValueRef::Word(word), _) => print_integer(word, 1, out),
        (ValueRef::Bytes(NAN), Type::Numeric(_)) => out.extend_from_slice(b"NaN"),
        (ValueRef::Bytes(bytes), Type::Numeric(_)) => Numeric::decode(bytes).print(out),
        (ValueRef::Bytes(bytes), Type::Interval) => interval::print(Interval::decode(bytes), out),
        (ValueRef::Bytes(bytes), Type::Array(_) | Type::Int2Vector) => array::print_text(bytes, ty, out),
        (ValueRef::Bytes(bytes), Type::Record) => out.extend_from_slice(&bytes[record::key(bytes).len() + 1..]),
        (ValueRef::Bytes(bytes), Type::Uuid) => bytes::print_uuid(bytes, out),
        (ValueRef::Bytes(bytes), Type::Bytea) => {
            out.extend_from_slice(b"\\x");
            bytes::print_hex(bytes, out);
        }
        (ValueRef::Bytes(bytes), Type::Enum(_)) => out.extend_from_slice(EnumType::label(bytes)),
        (ValueRef::Bytes(bytes), Type::Char(Some(length))) => {
            let characters = bytes.iter().filter(|&&byte| crate::eval::starts_char(byte)).count();
            out.extend_from_slice(bytes);
            out.resize(out.len() + (length as usize).saturating_sub(characters), b' ');
        }
        (ValueRef::Bytes(bytes), _) => out.extend_from_slice(bytes),
    }
}

/// At most how many zeros and spaces a value is printed with that it does not store, as `1e-9999` has thousands. The
/// rest of what is printed is in proportion to the stored size.
pub fn padding_bytes(value: ValueRef<'_>, ty: Type) -> usize {
    match (value, ty) {
        (ValueRef::Bytes(bytes), Type::Numeric(_)) => implied_zeros(bytes),
        (ValueRef::Bytes(_), Type::Char(Some(length))) => length as usize,
        (ValueRef::Bytes(bytes), Type::Array(_))
            if let Some(inner @ (Type::Numeric(_) | Type::Char(_))) = ty.element() =>
        {
            array::elements(bytes, ty).map(|element| padding_bytes(element, inner)).sum()
        }
        _ => 0,
    }
}

/// Like [`print()`], but returns a new string.
pub fn to_string(value: ValueRef<'_>, ty: Type) -> String {
    let mut text = Vec::new();
    print(value, ty, &mut text);
    String::from_utf8(text).expect("values print as UTF-8")
}

/// The first `count` characters, or all if there are fewer.
pub(crate) fn first_chars(text: &str, count: usize) -> &str {
    text.char_indices().nth(count).map_or(text, |(end, _)| &text[..end])
}

/// The text as a column of type `ty` would hold it. Fails if that would truncate anything but spaces.
pub(crate) fn fit(text: &str, ty: Type) -> Result<&str> {
    let kept = match ty {
        _ if text.as_bytes().contains(&0) => {
            return Err(Error::new(Code::InvalidText, "text cannot contain the character 0x00"));
        }
        Type::Varchar(Some(length)) if text.len() > length as usize => first_chars(text, length as usize),
        Type::Char(Some(length)) => first_chars(text, length as usize).trim_end_matches(' '),
        _ => return Ok(text),
    };
    if text[kept.len()..].bytes().any(|byte| byte != b' ') {
        return Err(Error::new(Code::StringTooLong, format!("value too long for type {ty}")));
    }
    Ok(kept)
}

fn parse_boolean(text: &str) -> Result<bool> {
    let word = text.trim_ascii();
    let abbreviates = |name: &str| name.get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word));
    match (
        ["true", "yes", "on", "1"].into_iter().any(abbreviates),
        ["false", "no", "off", "0"].into_iter().any(abbreviates),
    ) {
        (is_true, is_false) if is_true != is_false => Ok(is_true),
        _ => Err(errors::invalid_text(Type::Bool, text)),
    }
}

fn parse_integer(text: &str, ty: Type) -> Result<i64> {
    let too_large =
        || Error::new(Code::OutOfRange, format!("value {} is out of range for type {ty}", errors::quoted(text)));
    let read = |digits: &str| match digits.parse() {
        Ok(integer) => check_range(integer, ty).map(Some).map_err(|_| too_large()),
        Err(error) if matches!(error.kind(), IntErrorKind::PosOverflow | IntErrorKind::NegOverflow) => Err(too_large()),
        Err(_) => Ok(None),
    };
    let trimmed = text.trim_ascii();
    if let Some(integer) = read(trimmed)? {
        return Ok(integer);
    }
    // PostgreSQL reads from the left, so digits that overflow are reported before any junk after them.
    let sign = usize::from(trimmed.starts_with(['+', '-']));
    let digits = trimmed.bytes().skip(sign).take_while(u8::is_ascii_digit).count();
    read(&trimmed[..sign + digits])?;
    Err(errors::invalid_text(ty, text))
}

pub(crate) fn parse_float(text: &str, ty: Type) -> Result<f64> {
    let trimmed = text.trim_ascii();
    let parsed = if ty == Type::Float4 { trimmed.parse::<f32>().map(f64::from) } else { trimmed.parse() };
    let float = parsed.map_err(|_| errors::invalid_text(ty, text))?;
    let mut mantissa = trimmed.bytes().take_while(|byte| !byte.eq_ignore_ascii_case(&b'e'));
    if (float == 0.0 || float.is_infinite()) && mantissa.any(|byte| matches!(byte, b'1'..=b'9')) {
        return Err(Error::new(Code::OutOfRange, format!("{} is out of range for type {ty}", errors::quoted(text))));
    }
    Ok(float)
}

/// Prints the fewest digits that parse back to the same float. Of two that are equally near it takes the even one, as
/// PostgreSQL, JavaScript and Python do and the standard library does not.
fn print_float(float: f64, ty: Type, out: &mut Vec<u8>) {
    let single = float as f32;
    let mut buffer = ryu::Buffer::new();
    let (shortest, is_plain) = match ty {
        _ if float.is_nan() => return out.extend_from_slice(b"NaN"),
        _ if float.is_infinite() => ("Infinity", true),
        _ if float == 0.0 => ("0", true),
        Type::Float4 => (buffer.format(single.abs()), (1e-4..1e6).contains(&single.abs())),
        _ => (buffer.format(float.abs()), (1e-4..1e15).contains(&float.abs())),
    };
    out.extend(float.is_sign_negative().then_some(b'-'));
    if is_plain {
        return out.extend_from_slice(shortest.trim_end_matches(".0").as_bytes());
    }
    // The point moves to after the first digit, so `1500000.0` becomes `1.5e+06` and `0.000015` becomes `1.5e-05`.
    let (mantissa, exponent) = shortest.split_once('e').unwrap_or((shortest, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits = [whole, fraction].concat();
    let digits = digits.trim_start_matches('0');
    let exponent =
        exponent.parse::<i32>().expect("it is an exponent") + digits.len() as i32 - fraction.len() as i32 - 1;
    let (first, rest) = digits.trim_end_matches('0').split_at(1);
    let point = if rest.is_empty() { "" } else { "." };
    write!(out, "{first}{point}{rest}e{exponent:+03}").expect("a vector takes all that is written");
}

/// Prints an integer, padded with zeros to at least `width` digits.
#[inline]
fn print_integer(integer: impl itoa::Integer, width: usize, out: &mut Vec<u8>) {
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(integer).as_bytes();
    out.resize(out.len() + width.saturating_sub(digits.len()), b'0');
    out.extend_from_slice(digits);
}
