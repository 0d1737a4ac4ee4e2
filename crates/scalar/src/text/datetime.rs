//! Dates and times in ISO 8601 order, such as `2027-01-31 09:30:00.25+01`. Other [spellings](super::spellings) are read more slowly.

use chrono::{Datelike, NaiveDate};
use deltaflow_model::{Code, DateOrder, Error, Result, Type};

use super::print_integer;
use super::spellings::DateFields;
use crate::calendar::{self, DAY, HOUR, MINUTE, SECOND};
use crate::infinity::{self, FUTURE, PAST};
use crate::zones::Zone;
use crate::{check_range, errors};

/// Appends a timestamp, in Unix microseconds, as `2027-01-01T03:00:00.25Z`, without quotes. RFC 3339 stops at the
/// years 0 and 9999; beyond them the year has a sign, as in ISO 8601. The infinities are `infinity` and `-infinity`.
pub fn print_rfc3339(micros: i64, out: &mut Vec<u8>) {
    if let Some(name) = infinity::name(micros) {
        return out.extend_from_slice(name);
    }
    let (date, time) = calendar::split(micros);
    match date.year() {
        ..0 => out.push(b'-'),
        0..10_000 => {}
        _ => out.push(b'+'),
    }
    print_date(date.year().unsigned_abs(), date, out);
    out.push(b'T');
    print_time(time as u64, out);
    out.push(b'Z');
}

pub(super) fn print(word: i64, ty: Type, out: &mut Vec<u8>) {
    if let Some(name) = infinity::name(word) {
        return out.extend_from_slice(name);
    }
    let (date, time) = if ty == Type::Date { (calendar::date(word), 0) } else { calendar::split(word) };
    let (after_christ, year) = date.year_ce();
    print_date(year, date, out);
    if ty != Type::Date {
        out.push(b' ');
        print_time(time as u64, out);
    }
    if ty == Type::TimestampTz {
        out.extend_from_slice(b"+00");
    }
    if !after_christ {
        out.extend_from_slice(b" BC");
    }
}

/// Prints an instant as the local time of `zone`, with its offset. JSON has a `T`, and always has the offset's minutes.
pub(crate) fn print_in_zone(instant: i64, zone: &Zone, is_for_json: bool, out: &mut Vec<u8>) {
    if let Some(name) = infinity::name(instant) {
        return out.extend_from_slice(name);
    }
    let local = zone.local(instant);
    let (date, time) = calendar::split(local);
    let (after_christ, year) = date.year_ce();
    print_date(year, date, out);
    out.push(if is_for_json { b'T' } else { b' ' });
    print_time(time as u64, out);
    out.push(if local < instant { b'-' } else { b'+' });
    let offset = local.abs_diff(instant);
    print_time(offset, out);
    let unwanted_bytes = match offset {
        _ if !is_for_json && offset.is_multiple_of(HOUR as u64) => ":00:00".len(),
        _ if offset.is_multiple_of(MINUTE as u64) => ":00".len(),
        _ => 0,
    };
    out.truncate(out.len() - unwanted_bytes);
    if !after_christ {
        out.extend_from_slice(b" BC");
    }
}

/// Prints hours, minutes, seconds, and as many decimals as are needed.
#[inline]
pub(super) fn print_time(micros: u64, out: &mut Vec<u8>) {
    let seconds = micros / SECOND as u64;
    let fraction = (micros % SECOND as u64) as u32;
    let [m, mm] = two_digits((seconds / 60 % 60) as u32);
    let [s, ss] = two_digits((seconds % 60) as u32);
    match seconds / 3600 {
        hours @ ..100 => out.extend_from_slice(&two_digits(hours as u32)),
        hours => print_integer(hours, 2, out),
    }
    out.extend_from_slice(&[b':', m, mm, b':', s, ss]);
    if fraction != 0 {
        out.push(b'.');
        out.extend_from_slice([fraction / 10_000, fraction / 100 % 100, fraction % 100].map(two_digits).as_flattened());
        while out.pop_if(|digit| *digit == b'0').is_some() {}
    }
}

#[inline]
fn print_date(year: u32, date: NaiveDate, out: &mut Vec<u8>) {
    if year >= 10_000 {
        print_integer(year / 10_000, 1, out);
    }
    let [[c, cc], [y, yy], [m, mm], [d, dd]] = [year / 100 % 100, year % 100, date.month(), date.day()].map(two_digits);
    out.extend_from_slice(&[c, cc, y, yy, b'-', m, mm, b'-', d, dd]);
}

#[inline]
fn two_digits(number: u32) -> [u8; 2] {
    [b'0' + (number / 10) as u8, b'0' + (number % 10) as u8]
}

/// Parses a date or a timestamp. As in PostgreSQL, a `date` ignores the time, and a `timestamp` ignores the zone. A
/// text that has no zone is in `zone`, or else in UTC.
pub(super) fn parse(text: &str, ty: Type, zone: Option<&Zone>, order: Option<DateOrder>) -> Result<i64> {
    let cursor = Cursor(text.trim_ascii().as_bytes());
    let written = if ty == Type::Time { cursor.time_of_day() } else { cursor.timestamp() };
    let ordered = |fields: DateFields| fields.in_order(order.filter(|_| !fields.is_packed));
    match written.or_else(|| DateFields::read(text, ty).and_then(ordered)) {
        Some(written) => written.word(text, ty, zone),
        None => parse_name(text, ty),
    }
}

pub(super) fn parse_name(text: &str, ty: Type) -> Result<i64> {
    let refusal = errors::invalid_text(ty, text);
    match text.trim_ascii().to_ascii_lowercase().as_str() {
        "epoch" if ty != Type::Time => Ok(0),
        "infinity" | "+infinity" if ty != Type::Time => Ok(FUTURE),
        "-infinity" if ty != Type::Time => Ok(PAST),
        "now" | "today" | "tomorrow" | "yesterday" => Err(refusal.with_hint("Use now().")),
        _ => Err(refusal.with_hint(if ty == Type::Time {
            "Write it as 09:30:00."
        } else {
            "Write it as 2027-01-31 09:30:00+01."
        })),
    }
}

/// The fields of a timestamp, not yet checked.
#[derive(Clone, Default)]
pub(super) struct WrittenDateTime {
    /// The year, where 0 is 1 BC. It is `None` if the text names a year that does not exist.
    pub year: Option<i64>,
    pub month: i64,
    pub day: i64,
    pub clock: [i64; 3],
    pub fraction: i64,
    pub offset: Option<i64>,
    /// A zone that was given by its name, in place of `offset`.
    pub zone: Option<Zone>,
    /// That name, if several zones go by it. It means the reader's own zone if that is one of them.
    pub ambiguous_zone: Option<&'static str>,
}

impl WrittenDateTime {
    /// The value of type `ty` that the fields stand for. They have been read from `text`, and are in `zone` unless they
    /// have their own.
    pub(super) fn word(&self, text: &str, ty: Type, zone: Option<&Zone>) -> Result<i64> {
        let overflow =
            |what: &str| Error::new(Code::DatetimeOverflow, format!("{what} out of range: {}", errors::quoted(text)));
        let (days, time) = self.validate().ok_or_else(|| overflow("date/time field value"))?;
        let word = match ty {
            Type::Date => days,
            Type::Time => time,
            Type::Timestamp => days * DAY + time,
            _ if let Some(offset) = self.offset => days * DAY + time - offset,
            _ if let Some(own) = self.ambiguous_zone.and_then(|name| zone?.known_as(name)) => {
                own.instant(days * DAY + time)
            }
            _ => self.zone.as_ref().or(zone).map_or(days * DAY + time, |zone| zone.instant(days * DAY + time)),
        };
        check_range(word, ty).map_err(|_| overflow(if ty == Type::Date { "date" } else { "timestamp" }))
    }

    /// Checks the fields, and returns the days since 1970 and the microseconds since midnight. `24:00:00` and a leap
    /// second carry into the next day or minute.
    fn validate(&self) -> Option<(i64, i64)> {
        let date = NaiveDate::from_ymd_opt(self.year?.try_into().ok()?, self.month as u32, self.day as u32)?;
        let [hour, minute, second] = self.clock;
        let time = hour * HOUR + minute * MINUTE + second * SECOND + self.fraction;
        (minute < 60 && second <= 60 && time <= DAY).then(|| (date.to_epoch_days().into(), time))
    }
}

/// The part of the text that has not been parsed yet.
pub(super) struct Cursor<'a>(pub &'a [u8]);

impl Cursor<'_> {
    pub(super) fn timestamp(mut self) -> Option<WrittenDateTime> {
        // What follows a hyphen directly after the date is more likely a time of day than an offset.
        let mut written = self.date().filter(|_| !self.0.starts_with(b"-"))?;
        if (self.eat("T") || self.skip_spaces()) && self.0.first().is_some_and(u8::is_ascii_digit) {
            self.time(&mut written)?;
        }
        self.skip_spaces();
        let unread = self.0.len();
        written.offset = Some(self.offset()?).filter(|_| self.0.len() < unread);
        self.skip_spaces();
        if self.eat("BC") {
            written.year = written.year.filter(|&year| year > 0).map(|year| 1 - year);
        } else {
            self.eat("AD");
        }
        self.0.is_empty().then_some(written)
    }

    fn time_of_day(mut self) -> Option<WrittenDateTime> {
        let mut written = WrittenDateTime { year: Some(1970), month: 1, day: 1, ..WrittenDateTime::default() };
        self.time(&mut written)?;
        self.skip_spaces();
        self.offset()?;
        self.0.is_empty().then_some(written)
    }

    fn date(&mut self) -> Option<WrittenDateTime> {
        let sign = self.sign();
        let (year, month, day) = match self.number(8)? {
            (packed, 8) => (packed / 10_000, packed / 100 % 100, packed % 100),
            (year, 3..) => (year, self.after_separator()?, self.after_separator()?),
            _ => return None,
        };
        let year = sign.map(|sign| sign * year).or((year != 0).then_some(year));
        Some(WrittenDateTime { year, month, day, ..WrittenDateTime::default() })
    }

    fn after_separator(&mut self) -> Option<i64> {
        if self.eat("-") || self.eat("/") { Some(self.number(2)?.0) } else { None }
    }

    pub(super) fn time(&mut self, written: &mut WrittenDateTime) -> Option<()> {
        written.clock[0] = self.number(2)?.0;
        self.eat(":").then_some(())?;
        written.clock[1] = self.number(2)?.0;
        if self.eat(":") {
            written.clock[2] = self.number(2)?.0;
            if self.eat(".") {
                written.fraction = self.fraction();
            }
        } else if self.eat(".") {
            // With a fraction, two numbers are minutes and seconds.
            written.clock.rotate_right(1);
            written.fraction = self.fraction();
        }
        Some(())
    }

    /// Reads the digits after a point as microseconds. More than six digits are rounded through a float, as in
    /// PostgreSQL.
    pub(super) fn fraction(&mut self) -> i64 {
        let (digits, count) = self.number(15).unwrap_or_default();
        while self.number(15).is_some() {}
        match 6_u32.checked_sub(count) {
            Some(missing) => digits * 10_i64.pow(missing),
            None => (digits as f64 / 10_i64.pow(count) as f64 * 1e6).round_ties_even() as i64,
        }
    }

    pub(super) fn offset(&mut self) -> Option<i64> {
        if self.eat("Z") || self.eat("UTC") || self.eat("GMT") {
            return Some(0);
        }
        let Some(sign) = self.sign() else { return Some(0) };
        self.skip_spaces();
        // Three digits are one of hours and two of minutes.
        let is_short = self.0.iter().take_while(|byte| byte.is_ascii_digit()).count() == 3;
        let hours = self.number(if is_short { 1 } else { 2 })?.0;
        let [minutes, seconds] = [(); 2].map(|()| {
            self.eat(":");
            self.number(2).unwrap_or_default().0
        });
        (hours < 16 && minutes < 60 && seconds < 60)
            .then(|| sign * (hours * HOUR + minutes * MINUTE + seconds * SECOND))
    }

    fn sign(&mut self) -> Option<i64> {
        self.eat("+").then_some(1).or_else(|| self.eat("-").then_some(-1))
    }

    /// Reads a number of one to `most` digits, and returns it with its number of digits.
    #[inline]
    fn number(&mut self, most: u32) -> Option<(i64, u32)> {
        let mut number = 0;
        let mut count = 0;
        while count < most
            && let [digit @ b'0'..=b'9', rest @ ..] = self.0
        {
            (number, count, self.0) = (10 * number + i64::from(digit - b'0'), count + 1, rest);
        }
        (count > 0).then_some((number, count))
    }

    #[inline]
    fn eat(&mut self, word: &str) -> bool {
        let found = self.0.get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word.as_bytes()));
        if found {
            self.0 = &self.0[word.len()..];
        }
        found
    }

    fn skip_spaces(&mut self) -> bool {
        let before = self.0.len();
        self.0 = self.0.trim_ascii_start();
        self.0.len() < before
    }
}
