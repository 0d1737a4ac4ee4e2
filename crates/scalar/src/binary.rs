//! Values in the binary format of PostgreSQL's protocol: big-endian, with time counted from the year 2000.

use deltaflow_model::{Code, Error, Result, Type, Value, ValueRef, float_to_word, word_to_float};

use crate::calendar::DAY;
use crate::infinity::{FUTURE, PAST, if_finite};
use crate::numeric::{self, NAN, Numeric};
use crate::{Interval, array, check_range, record, text};

const DAYS_TO_2000: i64 = 10_957;
const JSONB_VERSION: u8 = 1;
/// The values of the sign field of a numeric.
const POSITIVE: u16 = 0;
const NEGATIVE: u16 = 0x4000;
const NOT_A_NUMBER: u16 = 0xc000;

/// Parses a value of type `ty`, given without its length prefix. Fails if it is malformed or out of range.
pub fn parse(bytes: &[u8], ty: Type) -> Result<Value> {
    let word = match ty {
        Type::Bool => i64::from(exactly(bytes, ty)? != [0]),
        Type::Int2 => i16::from_be_bytes(exactly(bytes, ty)?).into(),
        Type::Int4 => i32::from_be_bytes(exactly(bytes, ty)?).into(),
        Type::Oid | Type::RegProc => u32::from_be_bytes(exactly(bytes, ty)?).into(),
        Type::Int8 | Type::Time => i64::from_be_bytes(exactly(bytes, ty)?),
        Type::Float4 => float_to_word(f32::from_be_bytes(exactly(bytes, ty)?).into()),
        Type::Float8 => float_to_word(f64::from_be_bytes(exactly(bytes, ty)?)),
        Type::Date => match i32::from_be_bytes(exactly(bytes, ty)?) {
            i32::MAX => return Ok(FUTURE.into()),
            i32::MIN => return Ok(PAST.into()),
            days => i64::from(days) + DAYS_TO_2000,
        },
        Type::Timestamp | Type::TimestampTz => match i64::from_be_bytes(exactly(bytes, ty)?) {
            infinity @ (PAST | FUTURE) => return Ok(infinity.into()),
            micros => micros.saturating_add(DAYS_TO_2000 * DAY),
        },
        Type::SingleByte if bytes == [0] => return Ok(Value::Bytes(Vec::new())),
        Type::Text
        | Type::Varchar(_)
        | Type::Char(_)
        | Type::SingleByte
        | Type::Name
        | Type::Json
        | Type::Enum(_)
        | Type::Record => {
            return Ok(text::parse(str::from_utf8(bytes).map_err(|_| malformed(ty))?, ty, &mut Vec::new())?.to_value());
        }
        Type::Uuid => return Ok(Value::Bytes(exactly::<16>(bytes, ty)?.into())),
        Type::Bytea => return Ok(Value::Bytes(bytes.into())),
        Type::Jsonb => {
            let json = bytes.strip_prefix(&[JSONB_VERSION]).and_then(|json| str::from_utf8(json).ok());
            return Ok(text::parse(json.ok_or_else(|| malformed(ty))?, ty, &mut Vec::new())?.to_value());
        }
        Type::Array(_) | Type::Int2Vector => return array::parse_binary(bytes, ty).ok_or_else(|| malformed(ty))?,
        Type::Numeric(_) => return parse_numeric(bytes, ty),
        Type::Interval => return Ok(parse_interval(exactly(bytes, ty)?)),
    };
    check_range(word, ty).map(Value::Word)
}

/// Appends the value without its length prefix. A null appends nothing.
pub fn print(value: ValueRef<'_>, ty: Type, out: &mut Vec<u8>) {
    match (value, ty) {
        (ValueRef::Null, _) => {}
        (ValueRef::Word(word), Type::Bool) => out.push(word as u8),
        (ValueRef::Word(word), Type::Int2) => out.extend((word as i16).to_be_bytes()),
        (ValueRef::Word(word), Type::Int4 | Type::Oid | Type::RegProc) => out.extend((word as i32).to_be_bytes()),
        (ValueRef::Bytes([]), Type::SingleByte) => out.push(0),
        (ValueRef::Word(word), Type::Float4) => out.extend((word_to_float(word) as f32).to_be_bytes()),
        (ValueRef::Word(word), Type::Float8) => out.extend(word_to_float(word).to_be_bytes()),
        (ValueRef::Word(FUTURE), Type::Date) => out.extend(i32::MAX.to_be_bytes()),
        (ValueRef::Word(PAST), Type::Date) => out.extend(i32::MIN.to_be_bytes()),
        (ValueRef::Word(word), Type::Date) => out.extend(((word - DAYS_TO_2000) as i32).to_be_bytes()),
        (ValueRef::Word(word), Type::Timestamp | Type::TimestampTz) => {
            out.extend(if_finite(word, |word| word.saturating_sub(DAYS_TO_2000 * DAY)).to_be_bytes());
        }
        (ValueRef::Word(word), _) => out.extend(word.to_be_bytes()),
        (ValueRef::Bytes(NAN), Type::Numeric(_)) => out.extend([0, 0, NOT_A_NUMBER, 0].map(u16::to_be_bytes).concat()),
        (ValueRef::Bytes(bytes), Type::Numeric(_)) => print_numeric(&Numeric::decode(bytes), out),
        (ValueRef::Bytes(bytes), Type::Interval) => {
            let Interval { months, days, micros } = Interval::decode(bytes);
            out.extend(micros.to_be_bytes().into_iter().chain(days.to_be_bytes()).chain(months.to_be_bytes()));
        }
        (ValueRef::Bytes(json), Type::Jsonb) => out.extend([JSONB_VERSION].iter().chain(json)),
        (ValueRef::Bytes(bytes), Type::Array(_) | Type::Int2Vector) => array::print_binary(bytes, ty, out),
        (ValueRef::Bytes(bytes), Type::Record) => record::print_binary(bytes, out),
        (_, Type::Char(_) | Type::Enum(_)) => text::print(value, ty, out),
        (ValueRef::Bytes(bytes), _) => out.extend_from_slice(bytes),
    }
}

/// Writes the number of digits, the place of the first digit, the sign and the scale, and then the digits in base
/// 10,000.
fn print_numeric(number: &Numeric, out: &mut Vec<u8>) {
    let mut digits = Vec::new();
    let mut first_place = None;
    number.for_each_group(4, |digit, place, _| {
        first_place.get_or_insert(place);
        digits.push(digit);
    });
    let sign = if number.is_negative() { NEGATIVE } else { POSITIVE };
    let header = [digits.len() as u16, first_place.unwrap_or(0) as u16, sign, number.scale() as u16];
    out.extend(header.into_iter().chain(digits).flat_map(u16::to_be_bytes));
}

fn parse_numeric(bytes: &[u8], ty: Type) -> Result<Value> {
    let (pairs, []) = bytes.as_chunks() else { return Err(malformed(ty)) };
    let words: Vec<u16> = pairs.iter().map(|&pair| u16::from_be_bytes(pair)).collect();
    let &[count, first_place, sign, scale @ ..0x4000, ref digits @ ..] = &words[..] else { return Err(malformed(ty)) };
    if sign == NOT_A_NUMBER {
        return Ok(Value::Bytes(NAN.into()));
    } else if ![POSITIVE, NEGATIVE].contains(&sign) {
        return Err(numeric::infinite());
    }
    if digits.len() != usize::from(count) || digits.iter().any(|&digit| digit >= 10_000) {
        return Err(malformed(ty));
    }
    let exponent = 4 * (i32::from(first_place.cast_signed()) + 1 - i32::from(count));
    let magnitude = numeric::from_digits(digits.iter().copied(), 10_000);
    let mut encoded = Vec::new();
    Numeric::shifted(sign == NEGATIVE, magnitude, exponent, scale.into()).fit(ty)?.encode(&mut encoded);
    Ok(Value::Bytes(encoded))
}

fn parse_interval(bytes: [u8; 16]) -> Value {
    let parts = i128::from_be_bytes(bytes);
    let mut encoded = Vec::new();
    Interval { micros: (parts >> 64) as i64, days: (parts >> 32) as i32, months: parts as i32 }.encode(&mut encoded);
    Value::Bytes(encoded)
}

fn exactly<const N: usize>(bytes: &[u8], ty: Type) -> Result<[u8; N]> {
    bytes.try_into().map_err(|_| malformed(ty))
}

fn malformed(ty: Type) -> Error {
    Error::new(Code::InvalidText, format!("incorrect binary data format for type {ty}"))
}
