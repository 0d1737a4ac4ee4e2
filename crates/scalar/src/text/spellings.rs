//! Dates and times in the spellings other than ISO 8601 that PostgreSQL reads, such as `Jan 8, 1999 4:05 PM EST`,
//! `1/8/99` and `19990108T040506`. Where the order is in doubt, the month comes first, as with `DateStyle = MDY`.

use chrono::{Datelike, NaiveDate};
use deltaflow_model::Type;

use super::datetime::{Cursor, WrittenDateTime};
use super::template::{DAYS, JULIAN_EPOCH, MONTHS};
use crate::calendar::{DAY, HOUR, MINUTE, SECOND};
use crate::zones::Zone;

/// No date is longer than this, and the limit keeps the time to refuse a text short.
const MAX_BYTES: usize = 128;

/// What the fields that have been read so far say. Its methods return `None` for a field that does not fit.
#[derive(Default)]
struct DateFields {
    year: Option<i64>,
    month: Option<i64>,
    day: Option<i64>,
    has_short_year: bool,
    has_month_name: bool,
    has_time: bool,
    has_zone: bool,
    is_before_christ: bool,
    /// Whether the text says `PM`, if it says that or `AM`.
    is_afternoon: Option<bool>,
    /// The time and the zone.
    written: WrittenDateTime,
}

/// Reads a value of type `ty`, without checking that its fields are in range.
pub(super) fn read(text: &str, ty: Type) -> Option<WrittenDateTime> {
    let text = (text.len() <= MAX_BYTES && text.is_ascii()).then(|| text.to_ascii_lowercase())?;
    let mut fields = DateFields::default();
    // A time needs no date, and then a run of digits is a time.
    if ty == Type::Time && text.split_ascii_whitespace().next()?.matches(['-', '/']).count() < 2 {
        fields.set_date(NaiveDate::default());
    }
    let mut rest = &*text;
    loop {
        rest = rest.trim_start_matches(|c: char| c == ',' || c.is_ascii_whitespace());
        match rest.bytes().next() {
            None => break,
            Some(b'0'..=b'9') => fields.digits(&mut rest)?,
            Some(b'+' | b'-') => fields.offset(&mut rest)?,
            Some(b'a'..=b'z') => fields.word(&mut rest)?,
            Some(_) => return None,
        }
    }
    if ty == Type::Time && !fields.has_time {
        return None;
    }

    let year = match fields.year? {
        year @ 1.. if fields.is_before_christ => Some(1 - year),
        year @ 0..70 if fields.has_short_year => Some(2000 + year),
        year if fields.has_short_year => Some(1900 + year),
        year => (year != 0).then_some(year),
    };
    if let Some(is_afternoon) = fields.is_afternoon {
        let hour = &mut fields.written.clock[0];
        *hour = if *hour > 12 { 99 } else { *hour % 12 + 12 * i64::from(is_afternoon) };
    }
    Some(WrittenDateTime { year, month: fields.month?, day: fields.day?, ..fields.written })
}

impl DateFields {
    /// Reads a field that begins with a digit.
    fn digits(&mut self, rest: &mut &str) -> Option<()> {
        let whole = *rest;
        let digits = take(rest, |c| c.is_ascii_digit());
        match rest.chars().next() {
            Some(':') => {
                let mut cursor = Cursor(whole.as_bytes());
                first_time(&mut self.has_time)?;
                cursor.time(&mut self.written)?;
                *rest = &whole[whole.len() - cursor.0.len()..];
                Some(())
            }
            Some(separator @ ('-' | '/' | '.'))
                if rest[1..].trim_start_matches(char::is_alphanumeric).starts_with(separator) && !self.has_date() =>
            {
                *rest = whole;
                let is_numeric = !whole[digits.len() + 1..].starts_with(char::is_alphabetic);
                self.date(take(rest, |c| {
                    c == separator || c.is_ascii_digit() || (c.is_ascii_alphabetic() && !is_numeric)
                }))
            }
            // A year and a day of that year, as in `1999.008`.
            Some('.') if digits.len() == 4 && self.year.is_none() => {
                *rest = &rest[1..];
                let day = Some(take(rest, |c| c.is_ascii_digit())).filter(|day| day.len() == 3)?;
                self.set_date(NaiveDate::from_yo_opt(digits.parse().ok()?, day.parse().ok()?)?);
                Some(())
            }
            _ if self.has_date() && matches!(digits.len(), 4 | 6) => {
                first_time(&mut self.has_time)?;
                self.written.clock =
                    [0, 2, 4].map(|at| digits.get(at..at + 2).and_then(|pair| pair.parse().ok()).unwrap_or(0));
                self.written.fraction = take_fraction(rest);
                Some(())
            }
            _ if digits.len() >= 6 && [self.year, self.month, self.day] == [None; 3] => {
                let packed: i64 = digits.parse().ok()?;
                self.has_short_year = digits.len() == 6;
                [self.year, self.month, self.day] = [packed / 10_000, packed / 100 % 100, packed % 100].map(Some);
                Some(())
            }
            _ => self.number(digits),
        }
    }

    /// Reads a whole date with separators, such as `8-jan-99`. The name of a month settles what the numbers are.
    fn date(&mut self, field: &str) -> Option<()> {
        let (names, numbers): (Vec<&str>, Vec<&str>) =
            field.split(['-', '/', '.']).partition(|part| part.starts_with(char::is_alphabetic));
        names.into_iter().try_for_each(|name| self.month_name(month(name)?))?;
        numbers.into_iter().try_for_each(|digits| self.number(digits))?;
        self.has_date().then_some(())
    }

    /// Takes a lone number for the next part of the date. Only a year can have more than two digits.
    fn number(&mut self, digits: &str) -> Option<()> {
        let number = digits.parse::<i32>().ok().map(i64::from)?;
        let is_long = digits.len() > 2;
        match (self.year, self.month, self.day) {
            (None, None, None) if is_long => self.year = Some(number),
            (None, Some(_), None) if is_long && self.has_month_name => self.year = Some(number),
            (_, None, _) => self.month = Some(number),
            (_, _, None) => self.day = Some(number),
            (None, ..) => {
                self.year = Some(number);
                self.has_short_year = !is_long;
            }
            _ => return None,
        }
        Some(())
    }

    fn month_name(&mut self, month: i64) -> Option<()> {
        first_time(&mut self.has_month_name)?;
        // A number before the name was the day after all.
        if let Some(day) = self.month.replace(month) {
            self.day.replace(day).is_none().then_some(())?;
        }
        Some(())
    }

    fn offset(&mut self, rest: &mut &str) -> Option<()> {
        first_time(&mut self.has_zone)?;
        let mut cursor = Cursor(rest.as_bytes());
        self.written.offset = cursor.offset()?;
        *rest = &rest[rest.len() - cursor.0.len()..];
        Some(())
    }

    /// Reads a field that begins with a letter.
    fn word(&mut self, rest: &mut &str) -> Option<()> {
        let whole = *rest;
        let word = take(rest, |c| c.is_ascii_alphabetic());
        let is_before_digit = rest.starts_with(|c: char| c.is_ascii_digit());
        match word {
            "t" if is_before_digit && self.has_date() => {}
            "j" if is_before_digit && !self.has_date() => {
                let days = i64::from(take(rest, |c| c.is_ascii_digit()).parse::<i32>().ok()?) - JULIAN_EPOCH;
                self.set_date(NaiveDate::from_epoch_days(days as i32)?);
                if rest.starts_with('.') {
                    first_time(&mut self.has_time)?;
                    let time = take_fraction(rest) * (DAY / SECOND);
                    self.written.clock = [time / HOUR, time / MINUTE % 60, time / SECOND % 60];
                    self.written.fraction = time % SECOND;
                }
            }
            "am" | "pm" => self.is_afternoon.replace(word == "pm").is_none().then_some(())?,
            "bc" => first_time(&mut self.is_before_christ)?,
            "ad" | "at" | "on" => {}
            _ if month(word).is_some() && rest.starts_with(['-', '/', '.']) => {
                *rest = whole;
                self.date(take(rest, |c| c.is_ascii_alphanumeric() || "-/.".contains(c)))?;
            }
            _ if let Some(month) = month(word) => self.month_name(month)?,
            _ if DAYS.iter().any(|day| abbreviates(word, day)) => {}
            _ => {
                *rest = whole;
                first_time(&mut self.has_zone)?;
                self.written.zone =
                    Some(Zone::named(take(rest, |c| c.is_ascii_alphanumeric() || "/_+-:".contains(c))).ok()?);
            }
        }
        Some(())
    }

    fn has_date(&self) -> bool {
        self.year.and(self.month).and(self.day).is_some()
    }

    fn set_date(&mut self, date: NaiveDate) {
        let (is_common_era, year) = date.year_ce();
        self.is_before_christ = !is_common_era;
        [self.year, self.month, self.day] = [year, date.month(), date.day()].map(|part| Some(part.into()));
    }
}

/// Sets a flag, and returns `None` if it was set already.
fn first_time(flag: &mut bool) -> Option<()> {
    (!std::mem::replace(flag, true)).then_some(())
}

fn month(word: &str) -> Option<i64> {
    MONTHS.iter().zip(1..).find(|(name, _)| abbreviates(word, name)).map(|(_, number)| number)
}

fn abbreviates(word: &str, name: &str) -> bool {
    let is_customary = word.len() == 3 || word.len() == name.len() || ["sept", "tues", "thur", "thurs"].contains(&word);
    is_customary && name.get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word))
}

fn take<'a>(rest: &mut &'a str, wanted: impl Fn(char) -> bool) -> &'a str {
    let (run, after) = rest.split_at(rest.find(|c| !wanted(c)).unwrap_or(rest.len()));
    *rest = after;
    run
}

/// Takes a point and the digits after it, if there is one, as millionths.
fn take_fraction(rest: &mut &str) -> i64 {
    let Some(after) = rest.strip_prefix('.') else { return 0 };
    *rest = after;
    Cursor(take(rest, |c| c.is_ascii_digit()).as_bytes()).fraction()
}
