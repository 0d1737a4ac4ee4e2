//! Reads the notations that other systems use for values that JSON has no form for, such as timestamps and exact
//! decimals.
//!
//! Invariant: nothing is guessed. A number is read as a timestamp only if a schema or an option gives its unit.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use dashu_int::IBig;
use deltaflow_model::{Code, Error, Result, Type, ValueRef};
use deltaflow_scalar::{check_range, text};
use serde::Deserialize;

use super::builder::BatchBuilder;
use super::ndjson;

/// The longest binary decimal that is read. It holds more than the thousand digits that a `numeric` may be declared
/// with.
const MAX_DECIMAL_BYTES: usize = 1024;
/// The latest time of day, which is `24:00:00`.
const DAY_MICROS: i64 = 86_400_000_000;

/// A way of writing a value in JSON that differs from how a batch writes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Notation {
    /// A timestamp as a count since 1970. The field is the number of units in a second.
    Epoch(u32),
    /// A time of day as a count since midnight. The field is the number of units in a second.
    TimeOfDay(u32),
    /// A date as the number of days since 1970.
    Days,
    /// An interval as a number of microseconds.
    Microseconds,
    /// A decimal as a big-endian integer in Base64, with this scale. With `None`, the integer is the `value` member of
    /// an object that also has a `scale` member.
    Base64Decimal(Option<i32>),
    /// A string whose content is JSON.
    QuotedJson,
    /// Bytes as a string in Base64.
    Base64,
    /// Bytes as a string that may be in Base64 or in hexadecimal. One that could be either is not read.
    Base64UnlessHexadecimal,
}

/// Says which notation each member of an object is in.
pub struct Notations {
    declared: Vec<(String, Notation)>,
    /// The members whose schema is that of a string, or of an array of strings.
    strings: Vec<String>,
    epoch_unit: Option<u32>,
    pub(super) is_debezium: bool,
}

impl Notations {
    /// The notations of plain JSON records. With an `epoch_unit`, in units per second, numbers may stand for
    /// timestamps.
    pub fn plain(epoch_unit: Option<u32>) -> Self {
        Self { declared: Vec::new(), strings: Vec::new(), epoch_unit, is_debezium: false }
    }

    /// The notations of Debezium's change events. `declared` lists those that the event's schema gives, by member name.
    pub fn of_debezium(epoch_unit: Option<u32>, declared: Vec<(String, Notation)>) -> Self {
        Self { declared, strings: Vec::new(), epoch_unit, is_debezium: true }
    }

    /// Notes the members that are declared as strings. Debezium declares bytes so if `binary.handling.mode` is set, and
    /// does not say which mode that is.
    pub fn with_strings(self, strings: Vec<String>) -> Self {
        Self { strings, ..self }
    }

    /// Returns the notation of the member `name`, or `None` if its value is read like a value in a batch.
    #[inline]
    pub(super) fn of(&self, name: &str, json: &str, ty: Type) -> Option<Notation> {
        let declared = self.declared.iter().find(|(declared, _)| declared == name).map(|&(_, notation)| notation);
        match (declared, json.as_bytes()[0], ty) {
            (Some(Notation::Base64Decimal(_)), b'"' | b'{', _) => declared,
            (Some(Notation::TimeOfDay(_)), b'0'..=b'9', Type::Time) => declared,
            (Some(Notation::Epoch(_)), b'-' | b'0'..=b'9', Type::Timestamp | Type::TimestampTz) => declared,
            (Some(Notation::Microseconds), b'-' | b'0'..=b'9', Type::Interval) => declared,
            (None, b'-' | b'0'..=b'9', Type::Timestamp | Type::TimestampTz) => self.epoch_unit.map(Notation::Epoch),
            (None, b'-' | b'0'..=b'9', Type::Date) if self.is_debezium => Some(Notation::Days),
            (None, b'"', Type::Json | Type::Jsonb) if self.is_debezium => Some(Notation::QuotedJson),
            // Avro's bytes have become hexadecimal after `\x`, which is never Base64.
            (None, b'"', Type::Bytea) if self.is_debezium && !json.starts_with(r#""\\x"#) => {
                let is_string = self.strings.iter().any(|string| string == name);
                Some(if is_string { Notation::Base64UnlessHexadecimal } else { Notation::Base64 })
            }
            _ => None,
        }
    }

    /// Rewrites the member `name`, a JSON array, as an SQL array literal. Its elements are in the member's notation.
    pub(super) fn array_literal(&self, name: &str, json: &str, element: Type) -> Result<String> {
        let mut unescaped = String::new();
        ndjson::array_literal(json, |item| match self.of(name, item, element) {
            Some(notation) => notation.text(item, element).map(Some),
            None => Ok(ndjson::text(item, element, &mut unescaped)?.map(str::to_owned)),
        })
    }
}

impl Notation {
    /// Fills the column's next cell with the value that `json` stands for in this notation.
    pub(super) fn push(self, json: &str, column: usize, builder: &mut BatchBuilder<'_>) -> Result<()> {
        let ty = builder.ty(column);
        match self {
            Self::Epoch(_) | Self::TimeOfDay(_) | Self::Days => builder.push(column, self.word(json, ty)),
            Self::Base64 => {
                let bytes = base64(json);
                builder.push(column, bytes.as_deref().map(ValueRef::Bytes).ok_or_else(|| invalid(json, ty)))
            }
            _ => builder.push_text(column, self.text(json, ty).as_deref().map(Some).map_err(Error::clone)),
        }
    }

    /// The text of the value that `json` stands for in this notation.
    fn text(self, json: &str, ty: Type) -> Result<String> {
        let text = match self {
            Self::Epoch(_) | Self::TimeOfDay(_) | Self::Days => Some(text::to_string(self.word(json, ty)?, ty)),
            Self::Base64 => base64(json).map(|bytes| text::to_string(ValueRef::Bytes(&bytes), ty)),
            Self::Base64UnlessHexadecimal if is_hexadecimal(json) => {
                let message =
                    "the bytes may be in hexadecimal or in Base64; leave binary.handling.mode unset in Debezium";
                return Err(Error::new(Code::InvalidText, message));
            }
            Self::Base64UnlessHexadecimal => return Self::Base64.text(json, ty),
            Self::Microseconds => Some(format!("{json} microseconds")),
            Self::Base64Decimal(scale) => decimal(json, scale),
            Self::QuotedJson => serde_json::from_str(json).ok(),
        };
        text.ok_or_else(|| invalid(json, ty))
    }

    /// The value that `json` stands for in a notation that counts days or parts of a second.
    fn word(self, json: &str, ty: Type) -> Result<ValueRef<'static>> {
        let word = match self {
            Self::Epoch(per_second) => microseconds(json, per_second),
            Self::TimeOfDay(per_second) => microseconds(json, per_second).filter(|&micros| micros <= DAY_MICROS),
            _ => json.parse().ok(),
        };
        let word = word.ok_or_else(|| invalid(json, ty))?;
        check_range(word, ty).map(|_| ValueRef::Word(word))
    }
}

fn invalid(json: &str, ty: Type) -> Error {
    Error::new(Code::InvalidText, format!("cannot read {json} as {ty}"))
}

fn is_hexadecimal(json: &str) -> bool {
    let digits = json.trim_matches('"');
    !digits.is_empty() && digits.bytes().all(|digit| matches!(digit, b'0'..=b'9' | b'a'..=b'f'))
}

fn base64(json: &str) -> Option<Vec<u8>> {
    BASE64_STANDARD.decode(serde_json::from_str::<String>(json).ok()?).ok()
}

fn microseconds(count: &str, per_second: u32) -> Option<i64> {
    let micros = match count.parse::<i64>() {
        Ok(count) => (i128::from(count) * 1_000_000).div_euclid(per_second.into()),
        Err(_) => (count.parse::<f64>().ok()? * 1e6 / f64::from(per_second)).round() as i128,
    };
    micros.try_into().ok()
}

/// Converts a Base64 decimal to text. For example, `"z8c="` with scale 2 becomes `-12345e-2`.
fn decimal(json: &str, scale: Option<i32>) -> Option<String> {
    #[derive(Deserialize)]
    struct Scaled {
        scale: i32,
        value: String,
    }
    let Scaled { scale, value } = match scale {
        Some(scale) => Scaled { scale, value: serde_json::from_str(json).ok()? },
        None => serde_json::from_str(json).ok()?,
    };
    let bytes = BASE64_STANDARD.decode(value).ok().filter(|bytes| (1..=MAX_DECIMAL_BYTES).contains(&bytes.len()))?;
    let unscaled = IBig::from_be_bytes(&bytes);
    Some(if scale == 0 { unscaled.to_string() } else { format!("{unscaled}e{}", scale.checked_neg()?) })
}
