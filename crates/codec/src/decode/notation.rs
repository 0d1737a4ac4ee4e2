//! The ways in which other systems write values that JSON has no form for.
//!
//! Invariant: nothing is guessed. A number is a timestamp only if somebody has said what it counts.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use dashu_int::IBig;
use deltaflow_model::{Code, Error, Result, Type, ValueRef};
use deltaflow_scalar::check_range;
use serde::Deserialize;

use super::BatchBuilder;

/// More than the thousand digits that a `numeric` may be declared with.
const MAX_DECIMAL_BYTES: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Notation {
    /// A count since 1970, at this many to the second.
    Epoch(u32),
    /// Since 1970.
    Days,
    Microseconds,
    /// A big-endian integer, with this scale. With none, it is the `value` of an object that also has its `scale`.
    Base64Decimal(Option<i32>),
    /// A string whose content is JSON.
    QuotedJson,
}

/// Which notation each member of an object is in.
pub struct Notations {
    declared: Vec<(String, Notation)>,
    epoch_unit: Option<u32>,
    is_debezium: bool,
}

impl Notations {
    pub fn plain(epoch_unit: Option<u32>) -> Self {
        Self { declared: Vec::new(), epoch_unit, is_debezium: false }
    }

    pub fn of_debezium(epoch_unit: Option<u32>, declared: Vec<(String, Notation)>) -> Self {
        Self { declared, epoch_unit, is_debezium: true }
    }

    /// None if the value is to be read as one in a batch is.
    #[inline]
    pub(super) fn of(&self, name: &str, json: &str, ty: Type) -> Option<Notation> {
        let declared = self.declared.iter().find(|(declared, _)| declared == name).map(|&(_, notation)| notation);
        match (declared, json.as_bytes()[0], ty) {
            (Some(Notation::Base64Decimal(_)), b'"' | b'{', _) => declared,
            (Some(Notation::Epoch(_)), b'-' | b'0'..=b'9', Type::Timestamp | Type::TimestampTz) => declared,
            (Some(Notation::Microseconds), b'-' | b'0'..=b'9', Type::Interval) => declared,
            (None, b'-' | b'0'..=b'9', Type::Timestamp | Type::TimestampTz) => self.epoch_unit.map(Notation::Epoch),
            (None, b'-' | b'0'..=b'9', Type::Date) if self.is_debezium => Some(Notation::Days),
            (None, b'"', Type::Jsonb) if self.is_debezium => Some(Notation::QuotedJson),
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
