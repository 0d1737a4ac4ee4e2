//! Estimates what reading a value will cost, in one pass over its bytes and before any of that cost is paid.
//!
//! The length of a value is a poor guide to its cost. `9e131071` stands for 131,072 digits, and a `jsonb` value is read
//! once for each level of its nesting. An estimate depends on the bytes alone, so a value that is refused for its cost
//! is refused on every machine and under any load. `journal/the-cost-of-decoding.md` compares estimates with timings.

use deltaflow_model::Type;

use crate::array;
use crate::json::MAX_DEPTH;
use crate::numeric::MAX_DIGITS;

/// Each element of an array, and each key and value in a `jsonb` value, takes a few allocations.
const ELEMENT_NANOS: usize = 150;
/// One pass of the JSON parser takes at most this long for each byte.
const JSON_BYTE_NANOS: usize = 4;
/// Dates, times and intervals are split into words, which takes at most this long for each byte.
const WORDY_BYTE_NANOS: usize = 32;

/// An upper estimate of what one value costs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cost {
    /// How much longer the value becomes when its numbers are written out in full, as every reader will get them.
    pub growth_bytes: usize,
    /// The time that parsing takes, in nanoseconds of a typical core.
    pub nanos: usize,
}

impl Cost {
    /// The cost of [`text::parse`](crate::text::parse).
    #[inline]
    pub fn of_text(text: &[u8], ty: Type) -> Self {
        let nanos = match ty {
            Type::Text | Type::Varchar(_) | Type::Char(None) | Type::SingleByte | Type::Name => 10 + text.len(),
            // Every reader gets the padding.
            Type::Char(Some(length)) => {
                return Self { growth_bytes: (length as usize).saturating_sub(text.len()), nanos: 10 + 2 * text.len() };
            }
            Type::Oid => 20 + 4 * text.len(),
            Type::RegProc => 1_000 + text.len(),
            Type::Uuid | Type::Bytea | Type::Enum(_) | Type::Record => 100 + 4 * text.len(),
            Type::Bool | Type::Int2 | Type::Int4 | Type::Int8 | Type::Float4 | Type::Float8 => 20 + 4 * text.len(),
            Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz | Type::Interval => {
                WORDY_BYTE_NANOS * text.len()
            }
            Type::Array(_) | Type::Int2Vector => return Self::of_array(text, ty),
            Type::Numeric(_) => return Self::of_decimal(text),
            Type::Json | Type::Jsonb => return Self::of_json(text),
        };
        Self { growth_bytes: 0, nanos }
    }

    /// The cost of [`binary::parse`](crate::binary::parse).
    pub fn of_binary(bytes: &[u8], ty: Type) -> Self {
        match (ty, bytes) {
            // The header gives the place of the first digit, in base 10,000, and the number of decimals.
            (Type::Numeric(_), &[_, _, place_high, place_low, _, _, scale_high, scale_low, ..]) => {
                let place = usize::from(i16::from_be_bytes([place_high, place_low]).unsigned_abs());
                let scale = usize::from(u16::from_be_bytes([scale_high, scale_low]));
                Self::of_digits(2 * bytes.len(), 4 * place + scale)
            }
            (Type::Json | Type::Jsonb, _) => Self::of_json(bytes),
            (Type::Array(_), _) => {
                // The elements follow a header of five numbers, and each has its length before it.
                let mut rest = bytes.get(20..).unwrap_or_default();
                let elements = std::iter::from_fn(|| {
                    let length = i32::from_be_bytes(rest.split_off(..4)?.try_into().ok()?);
                    rest.split_off(..length.max(0) as usize)
                });
                Self::of_elements(elements.map(|element| Self::of_binary(element, array::element_type(ty))))
            }
            _ => Self { growth_bytes: 0, nanos: WORDY_BYTE_NANOS * bytes.len() },
        }
    }

    /// The elements are split off to price them, which costs no more than a pass over a `jsonb` value.
    fn of_array(text: &[u8], ty: Type) -> Self {
        let element = array::element_type(ty);
        let splitting = Self { growth_bytes: 0, nanos: (ELEMENT_NANOS / 2 + WORDY_BYTE_NANOS) * text.len() };
        if !matches!(element, Type::Numeric(_) | Type::Json | Type::Jsonb | Type::Char(_)) {
            return splitting;
        }
        let items = str::from_utf8(text).ok().and_then(array::items).unwrap_or_default();
        Self::of_elements(items.iter().flatten().map(|item| Self::of_text(item.as_bytes(), element)).chain([splitting]))
    }

    fn of_elements(costs: impl Iterator<Item = Self>) -> Self {
        costs.fold(Self { growth_bytes: 0, nanos: 0 }, |total, cost| Self {
            growth_bytes: total.growth_bytes + cost.growth_bytes,
            nanos: total.nanos + cost.nanos + ELEMENT_NANOS,
        })
    }

    fn of_decimal(text: &[u8]) -> Self {
        let exponent = text.iter().position(|byte| byte.eq_ignore_ascii_case(&b'e')).and_then(|at| {
            let exponent: i64 = str::from_utf8(text[at + 1..].trim_ascii()).ok()?.parse().ok()?;
            // A number with a larger exponent is refused before any arithmetic is done.
            usize::try_from(exponent.unsigned_abs()).ok().filter(|&zeros| zeros <= MAX_DIGITS + text.len())
        });
        Self::of_digits(text.len(), exponent.unwrap_or(0))
    }

    /// Converting between decimal and binary takes time that grows with the square of the number of digits.
    fn of_digits(written: usize, implied: usize) -> Self {
        let digits = (written + implied).min(MAX_DIGITS);
        Self { growth_bytes: implied, nanos: 100 + 4 * written + 20 * digits + digits * digits / 1024 }
    }

    /// Invalid JSON gets some estimate too. The parser refuses it in its first pass.
    fn of_json(json: &[u8]) -> Self {
        let mut cost = Self { growth_bytes: 0, nanos: ELEMENT_NANOS };
        let mut depth = 0_usize;
        let mut rest = json;
        while let Some(&first) = rest.first() {
            // Find the length of the next token, and add what that kind of token costs.
            let mut length = 1;
            match first {
                b'"' => {
                    while length < rest.len() && rest[length] != b'"' {
                        length += if rest[length] == b'\\' { 2 } else { 1 };
                    }
                    length = rest.len().min(length + 1);
                }
                b'0'..=b'9' => {
                    length = rest
                        .iter()
                        .take_while(|byte| matches!(byte, b'0'..=b'9' | b'.' | b'e' | b'E' | b'+' | b'-'))
                        .count();
                    let number = Self::of_decimal(&rest[..length]);
                    cost.growth_bytes += number.growth_bytes;
                    cost.nanos += number.nanos;
                }
                b'[' | b'{' => {
                    depth += 1;
                    cost.nanos += ELEMENT_NANOS;
                }
                b']' | b'}' => depth = depth.saturating_sub(1),
                b',' | b':' => cost.nanos += ELEMENT_NANOS,
                _ => {}
            }
            // The token is read once to validate the whole value, and once more for each level that encloses it.
            cost.nanos += JSON_BYTE_NANOS * length * (depth.min(MAX_DEPTH) + 1);
            rest = &rest[length..];
        }
        cost
    }
}
