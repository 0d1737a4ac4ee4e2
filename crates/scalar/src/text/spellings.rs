//! Dates and times in the spellings other than ISO 8601 that PostgreSQL reads, such as `Jan 8, 1999 4:05 PM EST`,
//! `1/8/99` and `19990108T040506`. Where the order is in doubt, the month comes first, as with `DateStyle = MDY`.

use chrono::{Datelike, NaiveDate};
use deltaflow_model::Type;

use super::DateOrder;
use super::datetime::{Cursor, WrittenDateTime};
use super::template::{DAYS, JULIAN_EPOCH, MONTHS};
use crate::calendar::{DAY, HOUR, MINUTE, SECOND};
use crate::zones::Zone;

/// No date is longer than this, and the limit keeps the time to refuse a text short.
const MAX_BYTES: usize = 128;

/// The abbreviations that IANA's rules give to zones with different offsets today, as they give `CST` to Chicago, Havana
/// and Shanghai.
const AMBIGUOUS_ZONES: [&str; 4] = ["CDT", "CST", "IST", "PST"];

/// What the fields that have been read so far say. Its methods return `None` for a field that does not fit.
#[derive(Default)]
pub(super) struct DateFields {
    year: Option<i64>,
    month: Option<i64>,
    day: Option<i64>,
    has_short_year: bool,
    has_year_last: bool,
    /// Whether the date is one run of digits, such as `270103`. SQL reads that with the year first, whatever its date order.
    pub is_packed: bool,
    has_month_name: bool,
    has_time: bool,
    has_zone: bool,
    is_before_christ: bool,
    /// Whether the text says `PM`, if it says that or `AM`.
    is_afternoon: Option<bool>,
    /// The time and the zone.
    written: WrittenDateTime,
    /// Why the text may not mean what it does to PostgreSQL, whatever the order of its date.
    pub doubt: Option<&'static str>,
}

/// Whether PostgreSQL passes over this character between the fields of a time or an interval, as it does over the first
/// colon of `09/Jun/2026:08:15:00`.
pub(super) fn is_gap(c: char) -> bool {
    c.is_ascii_whitespace() || c.is_ascii_punctuation() && !matches!(c, '+' | '-' | '.')
}

impl DateFields {
    /// Reads the fields of a value of type `ty`.
    pub(super) fn read(text: &str, ty: Type) -> Option<Self> {
        let text = (text.len() <= MAX_BYTES && text.is_ascii()).then(|| text.to_ascii_lowercase())?;
        let mut fields = Self::default();
        // A time needs no date, and then a run of digits is a time.
        if ty == Type::Time && text.split_ascii_whitespace().next()?.matches(['-', '/']).count() < 2 {
            fields.set_date(NaiveDate::default());
        }
        let mut rest = &*text;
        loop {
            rest = rest.trim_start_matches(is_gap);
            match rest.bytes().next() {
                None => break,
                Some(b'0'..=b'9') => fields.digits(&mut rest)?,
                Some(b'+' | b'-') => fields.offset(&mut rest)?,
                Some(b'a'..=b'z') => fields.word(&mut rest, ty)?,
                Some(_) => return None,
            }
        }
        if let Some(is_afternoon) = fields.is_afternoon {
            let hour = &mut fields.written.clock[0];
            *hour = if *hour > 12 { 99 } else { *hour % 12 + 12 * i64::from(is_afternoon) };
        }
        (ty != Type::Time || fields.has_time).then_some(fields)
    }

    /// Whether the date is three numbers, of which the first may be the day, the month or the year.
    pub(super) fn has_open_order(&self) -> bool {
        !self.has_month_name && (self.has_year_last || self.has_short_year)
    }

    /// The time, if the numbers of its date are in this `order`, or else in PostgreSQL's. Its fields may be out of range.
    pub(super) fn in_order(&self, order: Option<DateOrder>) -> Option<WrittenDateTime> {
        let [year, month, day] = [self.year?, self.month?, self.day?];
        let [first, second, third] = if self.has_year_last { [month, day, year] } else { [year, month, day] };
        let [year, month, day] = match order {
            Some(DateOrder::YearFirst) if self.has_month_name && self.has_short_year => [day, month, year],
            Some(order) if self.has_open_order() => match order {
                DateOrder::DayFirst => [third, second, first],
                DateOrder::MonthFirst => [third, first, second],
                DateOrder::YearFirst => self.has_short_year.then_some([first, second, third])?,
            },
            _ => [year, month, day],
        };
        let year = match year {
            1.. if self.is_before_christ => Some(1 - year),
            0..70 if self.has_short_year => Some(2000 + year),
            _ if self.has_short_year => Some(1900 + year),
            _ => (year != 0).then_some(year),
        };
        Some(WrittenDateTime { year, month, day, ..self.written.clone() })
    }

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
            // Until the date is complete, a separator after a number belongs to it, and is never the sign of a zone.
            Some(separator @ ('-' | '/' | '.')) if !(self.has_date() || separator == '.' && is_decimal(rest)) => {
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
                self.is_packed = true;
                if !matches!(digits.len(), 6 | 8) {
                    self.doubt =
                        Some("begins with a number that is no date; only a bare number can be read by epoch_unit");
                }
                [self.year, self.month, self.day] = [packed / 10_000, packed / 100 % 100, packed % 100].map(Some);
                Some(())
            }
            _ => self.number(digits),
        }
    }

    /// Reads a whole date with separators, such as `8-jan-99`. The name of a month settles what the numbers are.
    fn date(&mut self, field: &str) -> Option<()> {
        let (names, numbers): (Vec<&str>, Vec<&str>) =
            field.split_terminator(['-', '/', '.', '_']).partition(|part| part.starts_with(char::is_alphabetic));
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
                self.has_year_last = true;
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
        self.written.offset = Some(cursor.offset()?);
        *rest = &rest[rest.len() - cursor.0.len()..];
        Some(())
    }

    /// Reads a field that begins with a letter.
    fn word(&mut self, rest: &mut &str, ty: Type) -> Option<()> {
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
            // PostgreSQL takes `PM-2` for a zone in POSIX's form, which nobody means.
            "am" | "pm" | "bc" | "ad" | "at" | "on" if rest.starts_with('-') => return None,
            "am" | "pm" => self.is_afternoon.replace(word == "pm").is_none().then_some(())?,
            "bc" => first_time(&mut self.is_before_christ)?,
            "ad" | "at" | "on" => {}
            _ if month(word).is_some() && rest.starts_with(['-', '/', '.']) => {
                *rest = whole;
                self.date(take(rest, |c| c.is_ascii_alphanumeric() || "-/._".contains(c)))?;
            }
            _ if let Some(month) = month(word) => self.month_name(month)?,
            _ if DAYS.iter().any(|day| abbreviates(word, day)) => (!rest.starts_with('-')).then_some(())?,
            _ => {
                *rest = whole;
                first_time(&mut self.has_zone)?;
                // Only a name that goes on with one of these characters is more than its letters.
                let goes_on = whole[word.len()..].starts_with(|c: char| c.is_ascii_digit() || "/+-".contains(c));
                let name = take(rest, |c| c.is_ascii_alphanumeric() || goes_on && "/_+-:".contains(c));
                self.written.zone = Some(Zone::named(name).ok()?);
                // POSIX counts hours west of Greenwich, so to PostgreSQL `UTC+1` is an hour behind UTC.
                let is_posix = name[word.len()..].starts_with(['+', '-'])
                    && name.contains(['1', '2', '3', '4', '5', '6', '7', '8', '9']);
                self.written.ambiguous_zone = AMBIGUOUS_ZONES.into_iter().find(|it| it.eq_ignore_ascii_case(name));
                if ty != Type::Date && (is_posix || self.written.ambiguous_zone.is_some()) {
                    self.doubt = Some("has a zone with more than one meaning; write just the offset, as in +01:00");
                }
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

/// Whether `rest` is a point and digits that no second point follows.
fn is_decimal(rest: &str) -> bool {
    let after = rest[1..].trim_start_matches(|c: char| c.is_ascii_digit());
    after.len() + 1 < rest.len() && !after.starts_with('.')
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
