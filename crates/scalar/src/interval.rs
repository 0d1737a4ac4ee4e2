//! Intervals, made of months, days and microseconds. The three are kept apart because a month has no fixed length.
//!
//! In comparisons a month is 30 days. An interval is therefore encoded as its length under that rule, followed by its
//! months and days. The months and days are omitted if they follow from the length, as for the difference of two
//! timestamps.

use deltaflow_model::{Result, Type};

use crate::calendar::{DAY, SECOND};
use crate::errors;

/// A value of SQL's type `interval`. Each part has its own sign.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Interval {
    /// Calendar months. A year is twelve.
    pub months: i32,
    /// Whole days.
    pub days: i32,
    /// The time part, which may be longer than a day.
    pub micros: i64,
}

/// The values of an encoded interval's first byte. A `NEAR` length takes eight bytes, and the others take sixteen.
const FAR_BACK: u8 = 0;
const NEAR: u8 = 1;
const FAR_AHEAD: u8 = 2;

impl Interval {
    /// The length in microseconds, taking a month as 30 days.
    pub fn span(self) -> i128 {
        (30 * i128::from(self.months) + i128::from(self.days)) * i128::from(DAY) + i128::from(self.micros)
    }

    /// Appends the stored form, whose bytes sort as the intervals do.
    pub fn encode(self, out: &mut Vec<u8>) {
        let span = self.span();
        match i64::try_from(span) {
            Ok(near) => {
                out.push(NEAR);
                out.extend_from_slice(&(near ^ i64::MIN).to_be_bytes());
            }
            Err(_) => {
                out.push(if span < 0 { FAR_BACK } else { FAR_AHEAD });
                out.extend_from_slice(&span.to_be_bytes());
            }
        }
        if self != Self::of_span(span) {
            out.extend([self.months, self.days].into_iter().flat_map(i32::to_be_bytes));
        }
    }

    /// Reads what [`Self::encode`] wrote. It may panic on any other bytes.
    pub fn decode(bytes: &[u8]) -> Self {
        let (length, parts) = bytes.split_at(comparable(bytes).len());
        let span = match length[1..].try_into() {
            Ok(near) => (i64::from_be_bytes(near) ^ i64::MIN).into(),
            Err(_) => i128::from_be_bytes(length[1..].try_into().expect("an interval begins with its length")),
        };
        let &[months, days] = parts.as_chunks().0 else { return Self::of_span(span) };
        let calendar = Self { months: i32::from_be_bytes(months), days: i32::from_be_bytes(days), micros: 0 };
        Self { micros: (span - calendar.span()) as i64, ..calendar }
    }

    /// The interval of `span` microseconds, as whole days and a remainder. Months are used only if the days would
    /// overflow.
    pub fn of_span(span: i128) -> Self {
        if let Ok(near) = i64::try_from(span) {
            return Self { months: 0, days: (near / DAY) as i32, micros: near % DAY };
        }
        let clamp = |count: i128| count.clamp(i32::MIN.into(), i32::MAX.into()) as i32;
        let all_days = span / i128::from(DAY);
        let months = if i32::try_from(all_days).is_ok() { 0 } else { clamp(all_days / 30) };
        let calendar = Self { months, days: clamp(all_days - 30 * i128::from(months)), micros: 0 };
        Self { micros: (span - calendar.span()) as i64, ..calendar }
    }

    pub(crate) fn from_parts(months: i128, days: i128, micros: i128) -> Result<Self> {
        match (months.try_into(), days.try_into(), micros.try_into()) {
            (Ok(months), Ok(days), Ok(micros)) => Ok(Self { months, days, micros }),
            _ => Err(errors::out_of_range(Type::Interval)),
        }
    }

    /// `self + sign * other`.
    pub(crate) fn plus(self, sign: i64, other: Self) -> Result<Self> {
        let add = |this: i64, that: i64| i128::from(this) + i128::from(sign) * i128::from(that);
        let months = add(self.months.into(), other.months.into());
        let days = add(self.days.into(), other.days.into());
        Self::from_parts(months, days, add(self.micros, other.micros))
    }

    /// Applies `scale` to each part. A fraction of a month is carried into the days, and a fraction of a day into the
    /// time.
    pub(crate) fn scaled(self, scale: impl Fn(f64) -> f64) -> Result<Self> {
        let to_millionths = |value: f64| (value * 1e6).round_ties_even() / 1e6;
        let day_seconds = (DAY / SECOND) as f64;
        let months = scale(self.months.into());
        let days = scale(self.days.into());
        let spilt_days = to_millionths(months.fract() * 30.0);
        let spilt_seconds = to_millionths((days.fract() + spilt_days - spilt_days.trunc()) * day_seconds);
        let carried_days = (spilt_seconds / day_seconds).trunc();
        let micros = scale(self.micros as f64) + (spilt_seconds - carried_days * day_seconds) * 1e6;
        if micros.is_nan() {
            return Err(errors::out_of_range(Type::Interval));
        }
        let days = days.trunc() + spilt_days.trunc() + carried_days;
        Self::from_parts(months as i128, days as i128, micros.round_ties_even() as i128)
    }
}

/// The part of an encoded interval that SQL's comparisons look at.
pub(crate) fn comparable(bytes: &[u8]) -> &[u8] {
    match bytes.first() {
        None => bytes,
        Some(&NEAR) => &bytes[..1 + size_of::<i64>()],
        Some(_) => &bytes[..1 + size_of::<i128>()],
    }
}
