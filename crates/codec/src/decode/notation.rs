//! Reads the notations that other systems use for values that JSON has no form for, such as timestamps and exact
//! decimals.
//!
//! Invariant: nothing is guessed. A number is read as a timestamp only if a schema or an option gives its unit.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use dashu_int::IBig;
use deltaflow_model::{Code, Error, Result, Type, ValueRef};
use deltaflow_scalar::check_range;
use serde::Deserialize;

use super::builder::BatchBuilder;

/// The longest binary decimal that is read. It holds more than the thousand digits that a `numeric` may be declared
/// with.
const MAX_DECIMAL_BYTES: usize = 1024;

/// A way of writing a value in JSON that differs from how a batch writes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Notation {
    /// A timestamp as a count since 1970. The field is the number of units in a second.
    Epoch(u32),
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
}

/// Says which notation each member of an object is in.
pub struct Notations {
    declared: Vec<(String, Notation)>,
    epoch_unit: Option<u32>,
    is_debezium: bool,
}

impl Notations {
    /// The notations of plain JSON records. With an `epoch_unit`, in units per second, numbers may stand for
    /// timestamps.
    pub fn plain(epoch_unit: Option<u32>) -> Self {
        Self { declared: Vec::new(), epoch_unit, is_debezium: false }
    }

    /// The notations of Debezium's change events. `declared` lists those that the event's schema gives, by member name.
    pub fn of_debezium(epoch_unit: Option<u32>, declared: Vec<(String, Notation)>) -> Self {
        Self { declared, epoch_unit, is_debezium: true }
    }

    /// Returns the notation of the member `name`, or `None` if its value is read like a value in a batch.
    #[inline]
    pub(super) fn of(&self, name: &str, json: &str, ty: Type) -> Option<Notation> {
        let declared = self.declared.iter().find(|(declared, _)| declared == name).map(|&(_, notation)| notation);
        match (declared, json.as_bytes()[0], ty) {
            (Some(Notation::Base64Decimal(_)), b'"' | b'{', _) => declared,
            (Some(Notation::Epoch(_)), b'-' | b'0'..=b'9', Type::Timestamp | Type::TimestampTz) => declared,
            (Some(Notation::Microseconds), b'-' | b'0'..=b'9', Type::Interval) => declared,
            (None, b'-' | b'0'..=b'9', Type::Timestamp | Type::TimestampTz) => self.epoch_unit.map(Notation::Epoch),
            (None, b'-' | b'0'..=b'9', Type::Date) if self.is_debezium => Some(Notation::Days),
            (None, b'"', Type::Json | Type::Jsonb) if self.is_debezium => Some(Notation::QuotedJson),
            (None, b'"', Type::Bytea) if self.is_debezium => Some(Notation::Base64),
            _ => None,
        }
    }
}

impl Notation {
    /// Fills the column's next cell with the value that `json` stands for in this notation.
    pub(super) fn push(self, json: &str, column: usize, builder: &mut BatchBuilder<'_>) -> Result<()> {
        let ty = builder.ty(column);
        let invalid = || Error::new(Code::InvalidText, format!("cannot read {json} as {ty}"));
        let mut push_word =
            |count: Option<i64>| builder.push(column, count.ok_or_else(invalid).and_then(|it| word(it, ty)));
        let text = match self {
            Self::Epoch(per_second) => return push_word(microseconds(json, per_second)),
            Self::Days => return push_word(json.parse().ok()),
            Self::Base64 => {
                let bytes =
                    serde_json::from_str::<String>(json).ok().and_then(|text| BASE64_STANDARD.decode(text).ok());
                return builder.push(column, bytes.as_deref().map(ValueRef::Bytes).ok_or_else(invalid));
            }
            Self::Microseconds => Some(format!("{json} microseconds")),
            Self::Base64Decimal(scale) => decimal(json, scale),
            Self::QuotedJson => serde_json::from_str(json).ok(),
        };
        builder.push_text(column, text.as_deref().map(Some).ok_or_else(invalid))
    }
}

fn word(word: i64, ty: Type) -> Result<ValueRef<'static>> {
    check_range(word, ty).map(|_| ValueRef::Word(word))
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
