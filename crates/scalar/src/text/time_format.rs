//! Reads the dates and timestamps of files, batches and records, which other programs have written.
//!
//! Invariant: nothing is guessed. Where SQL reads `03.01.2027` with the month first, and `1799401201` as a day in the
//! year 179940, a [`TimeFormat`] refuses them unless it says what they mean. See `journal/reading-other-peoples-files.md`.

use deltaflow_model::{Code, DateOrder, Error, Result, Type, ValueRef};

use super::datetime::{self, Cursor};
use super::spellings::DateFields;
use crate::calendar::SECOND;
use crate::{SessionZone, array, check_range, errors};

/// What is known about how an input writes its times. By default nothing is.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TimeFormat {
    /// Without this, a date is read only if no order gives another date.
    pub date_order: Option<DateOrder>,
    /// The units per second of a number in a timestamp column, such as 1000 for milliseconds.
    pub epoch_unit: Option<u32>,
    /// The zone of a time in a `timestamptz` column that has none of its own. Without this, it is UTC.
    pub zone: Option<SessionZone>,
}

impl TimeFormat {
    /// The values of the option `date_order`.
    pub const DATE_ORDERS: [(&str, DateOrder); 3] =
        [("dmy", DateOrder::DayFirst), ("mdy", DateOrder::MonthFirst), ("ymd", DateOrder::YearFirst)];
    /// The values of the option `epoch_unit`, each with its units per second.
    pub const EPOCH_UNITS: [(&str, u32); 4] =
        [("seconds", 1), ("milliseconds", 1_000), ("microseconds", 1_000_000), ("nanoseconds", 1_000_000_000)];

    /// Like [`super::parse`], except for dates and timestamps that can be read in several ways.
    #[inline]
    pub fn parse<'a>(&self, text: &'a str, ty: Type, scratch: &'a mut Vec<u8>) -> Result<ValueRef<'a>> {
        match ty {
            Type::Date | Type::Timestamp | Type::TimestampTz => self.parse_time(text, ty).map(ValueRef::Word),
            Type::Array(_) => {
                scratch.clear();
                array::parse_text(text, ty, scratch, |item, ty, scratch| self.parse(item, ty, scratch))?;
                Ok(ValueRef::Bytes(scratch))
            }
            _ => super::parse(text, ty, scratch),
        }
    }

    fn parse_time(&self, text: &str, ty: Type) -> Result<i64> {
        let text = text.trim_ascii();
        if is_number(text) { self.parse_number(text, ty) } else { self.parse_date(text, ty) }
    }

    /// Reads a count since 1970, or a date without separators, such as `20270103`.
    fn parse_number(&self, text: &str, ty: Type) -> Result<i64> {
        let may_be_date = (text.len() == 8 || text.len() == 6 && self.date_order.is_some())
            && text.bytes().all(|byte| byte.is_ascii_digit());
        let date = may_be_date.then(|| self.parse_date(text, ty).ok()).flatten();
        match (date, self.epoch_unit.filter(|_| ty != Type::Date)) {
            (Some(date), None) => Ok(date),
            (None, Some(per_second)) => {
                let micros = count_in_micros(text, per_second).ok_or_else(|| errors::invalid_text(ty, text))?;
                check_range(micros, ty)
            }
            (Some(_), Some(_)) => Err(doubt(text, "may be a date or a count since 1970; write a date with hyphens")),
            (None, None) if ty == Type::Date => Err(doubt(
                text,
                "is a number, not a date; only a timestamp column takes one, with the option epoch_unit",
            )),
            (None, None) => Err(doubt(
                text,
                "is a number of an unknown unit; set the option epoch_unit (--epoch-unit for load) to seconds, \
                 milliseconds, microseconds or nanoseconds",
            )),
        }
    }

    fn parse_date(&self, text: &str, ty: Type) -> Result<i64> {
        // An instant is stored in UTC even in a `timestamp`, as it is from Arrow, where SQL would ignore its zone.
        let stored = if ty == Type::Timestamp { Type::TimestampTz } else { ty };
        let zone = self.zone.as_ref().filter(|_| ty == Type::TimestampTz).map(|zone| &zone.rules);
        if let Some(written) = Cursor(text.as_bytes()).timestamp() {
            return written.word(text, stored, zone);
        }
        let Some(fields) = DateFields::read(text, ty) else { return datetime::parse_name(text, ty) };
        if let Some(reason) = fields.doubt {
            return Err(doubt(text, reason));
        }
        let read =
            |order| fields.in_order(order).ok_or_else(|| errors::invalid_text(ty, text))?.word(text, stored, zone);
        if self.date_order.is_some() || !fields.has_open_order() {
            return read(self.date_order);
        }
        // For example, `13.01.2027` and `03.03.2027` have one meaning, and `03.01.2027` has two.
        let mut meanings = Self::DATE_ORDERS.into_iter().filter_map(|(_, order)| read(Some(order)).ok());
        // `31/04/27` is more likely a day that does not exist than one in 2031.
        let has_usual_order = || read(None).or_else(|_| read(Some(DateOrder::DayFirst))).is_ok();
        match meanings.next() {
            Some(first) if has_usual_order() && meanings.all(|other| other == first) => Ok(first),
            Some(_) => Err(doubt(
                text,
                "can be read as more than one date; set the option date_order (--date-order for load) to dmy, mdy or ymd",
            )),
            None => read(None),
        }
    }
}

/// Whether `text` is a number as JSON writes one.
#[inline]
fn is_number(text: &str) -> bool {
    // A date in ISO's order fails the first test, which is quick.
    let digits = text.strip_prefix('-').unwrap_or(text).trim_start_matches(|c: char| c.is_ascii_digit());
    matches!(digits.bytes().next(), None | Some(b'.' | b'e' | b'E')) && text.parse::<f64>().is_ok()
}

/// Converts a `count` of units, of which a second has `per_second`, to microseconds. Whole units are converted exactly.
pub fn count_in_micros(count: &str, per_second: u32) -> Option<i64> {
    let micros = match count.parse::<i64>() {
        Ok(count) => (i128::from(count) * i128::from(SECOND)).div_euclid(per_second.into()),
        Err(_) => (count.parse::<f64>().ok()? * SECOND as f64 / f64::from(per_second)).round() as i128,
    };
    micros.try_into().ok()
}

#[cold]
fn doubt(text: &str, reason: &str) -> Error {
    Error::new(Code::InvalidText, format!("{} {reason}", errors::quoted(text)))
}
