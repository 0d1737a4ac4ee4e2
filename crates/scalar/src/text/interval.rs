//! Intervals in words (`1 year 2 mons -3 days 04:05:06`, `1.5 hours ago`) and in ISO 8601 (`P1Y2MT3H`).

use std::str::FromStr;

use deltaflow_model::{Code, Error, Result, Type};

use super::datetime::print_time;
use super::print_integer;
use super::spellings::is_gap;
use crate::calendar::{DAY, Unit};
use crate::{Interval, errors};

pub(super) fn print(interval: Interval, out: &mut Vec<u8>) {
    let Interval { months, days, micros } = interval;
    let start = out.len();
    let mut after_negative = false;
    // A part that follows a negative one shows its sign, so that the minus does not seem to apply to both.
    let mut begin_part = |negative: bool, out: &mut Vec<u8>| {
        out.extend((out.len() > start).then_some(b' '));
        out.extend(if negative { Some(b'-') } else { after_negative.then_some(b'+') });
        after_negative = negative;
    };
    for (count, unit) in [(months / 12, " year"), (months % 12, " mon"), (days, " day")] {
        if count != 0 {
            begin_part(count < 0, out);
            print_integer(count.unsigned_abs(), 1, out);
            out.extend(unit.bytes().chain((count != 1).then_some(b's')));
        }
    }
    if micros != 0 || out.len() == start {
        begin_part(micros < 0, out);
        print_time(micros.unsigned_abs(), out);
    }
}

impl FromStr for Interval {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let trimmed = text.trim_ascii();
        let mut total = Total::default();
        let understood = match trimmed.strip_prefix('P') {
            Some(designated) if designated.contains(is_gap) => None,
            Some(designated) => total.add_iso(designated),
            None => total.add_words(trimmed),
        };
        understood.filter(|()| !total.units.is_empty()).ok_or_else(|| errors::invalid_text(Type::Interval, text))?;
        Self::from_parts(total.months, total.days, total.micros).map_err(|_| {
            Error::new(Code::DatetimeOverflow, format!("interval field value out of range: {}", errors::quoted(text)))
        })
    }
}

/// The sum of the parts of an interval that have been parsed. Its methods return `None` for invalid text.
#[derive(Default)]
struct Total {
    months: i128,
    days: i128,
    micros: i128,
    /// The units seen so far. A unit may not occur twice.
    units: Vec<Unit>,
}

impl Total {
    fn add_words(&mut self, mut text: &str) -> Option<()> {
        // PostgreSQL lets a clock replace the time that follows it, such as the 12 hours of `1:00 1.5 days`.
        let mut micros_after_clock = None;
        loop {
            micros_after_clock.is_none_or(|micros| micros == self.micros).then_some(())?;
            let sign = take(&mut text, |c| c == '+' || c == '-');
            let amount = take(&mut text, |c| c.is_ascii_digit() || matches!(c, '.' | ':' | '-'));
            let negative = ["", "+", "-"].contains(&sign).then_some(sign == "-")?;
            if amount.is_empty() {
                return self.finish(text).filter(|()| sign.is_empty());
            } else if amount.contains(':') {
                self.add_clock(negative, amount)?;
                micros_after_clock = Some(self.micros);
            } else if let Some((years, months)) = amount.split_once('-') {
                months.parse::<u8>().ok().filter(|&months| months < 12)?;
                self.add(negative, years, Unit::Year)?;
                self.add(negative, months, Unit::Month)?;
            } else {
                if runs_on(text) {
                    return None;
                }
                let unit = match take(&mut text, |c| c.is_ascii_alphabetic()) {
                    "" if text.is_empty() => Unit::Second,
                    "" if text.split_ascii_whitespace().next()?.contains(':') => Unit::Day,
                    name => Unit::parse(name).filter(|&unit| unit != Unit::Quarter)?,
                };
                self.add(negative, amount, unit)?;
            }
        }
    }

    fn finish(&mut self, rest: &str) -> Option<()> {
        if rest.trim_end_matches(is_gap).eq_ignore_ascii_case("ago") {
            (self.months, self.days, self.micros) = (-self.months, -self.days, -self.micros);
            return Some(());
        }
        rest.is_empty().then_some(())
    }

    /// Adds a time such as `4:05`, which is hours and minutes, or `4:05.6`, which is minutes and seconds.
    fn add_clock(&mut self, negative: bool, clock: &str) -> Option<()> {
        let parts: Vec<&str> = clock.split(':').collect();
        let [hours, minutes, seconds] = match parts[..] {
            [minutes, seconds] if seconds.contains('.') => ["0", minutes, seconds],
            [hours, minutes] => [hours, minutes, "0"],
            [hours, minutes, seconds] => [hours, minutes, seconds],
            _ => return None,
        };
        (!hours.contains('.') && minutes.parse::<u8>().ok()? < 60 && seconds.parse::<f64>().ok()? < 61.0)
            .then_some(())?;
        self.add(negative, hours, Unit::Hour)?;
        self.add(negative, minutes, Unit::Minute)?;
        self.add(negative, seconds, Unit::Second)
    }

    fn add_iso(&mut self, text: &str) -> Option<()> {
        let (date, time) = text.split_once('T').unwrap_or((text, ""));
        let date_units = [("Y", Unit::Year), ("M", Unit::Month), ("W", Unit::Week), ("D", Unit::Day)];
        let time_units = [("H", Unit::Hour), ("M", Unit::Minute), ("S", Unit::Second)];
        for (mut text, units) in [(date, &date_units[..]), (time, &time_units[..])] {
            while !text.is_empty() {
                let amount = take(&mut text, |c| !c.is_ascii_alphabetic());
                let letter = take(&mut text, |c| c.is_ascii_alphabetic());
                let &(_, unit) = units.iter().find(|(known, _)| *known == letter)?;
                self.add(amount.starts_with('-'), amount.strip_prefix('-').unwrap_or(amount), unit)?;
            }
        }
        Some(())
    }

    /// Adds `amount` of `unit`. A fraction of a year is rounded to months. A fraction of a month or a week is carried
    /// into days, and from there into the time.
    fn add(&mut self, negative: bool, amount: &str, unit: Unit) -> Option<()> {
        let one = unit.length().filter(|_| !self.units.contains(&unit))?;
        self.units.push(unit);
        let (whole, decimals) = amount.split_at(amount.find('.').unwrap_or(amount.len()));
        let whole: u64 = if whole.is_empty() && decimals.len() > 1 { 0 } else { whole.parse().ok()? };
        let fraction: f64 = if decimals.len() > 1 { decimals.parse().ok()? } else { 0.0 };
        let (months, days) = match unit {
            Unit::Month => (0.0, fraction * 30.0),
            _ => ((fraction * f64::from(one.months)).round_ties_even(), fraction * f64::from(one.days)),
        };
        let micros = fraction * one.micros as f64 + days.fract() * DAY as f64;
        let micros = micros.trunc() + f64::from(micros.fract() > 0.5);
        let part = |each: i64, extra: f64| {
            (i128::from(whole) * i128::from(each) + extra as i128) * if negative { -1 } else { 1 }
        };
        self.months += part(one.months.into(), months);
        self.days += part(one.days.into(), days);
        self.micros += part(one.micros, micros);
        Some(())
    }
}

/// Whether `text` begins with a unit that runs into the next amount, as in `2 days3 hours`, which PostgreSQL takes for a
/// malformed date. It allows that only for the few units that it also knows from dates, as in `2d3h`.
fn runs_on(text: &str) -> bool {
    let (unit, rest) = text.split_at(text.find(|c: char| !c.is_ascii_alphabetic()).unwrap_or(text.len()));
    let is_known_from_dates =
        ["y", "mon", "d", "h", "m", "s", "dec"].iter().any(|known| unit.eq_ignore_ascii_case(known));
    match rest.bytes().next() {
        _ if unit.is_empty() => false,
        Some(b'0'..=b'9' | b'+') => !is_known_from_dates,
        next => matches!(next, Some(b'-' | b'.' | b'/')),
    }
}

/// Takes the first run of `wanted` characters off `text`, with the spaces and punctuation around it.
fn take<'a>(text: &mut &'a str, wanted: impl Fn(char) -> bool) -> &'a str {
    let start = text.trim_start_matches(is_gap);
    let (run, rest) = start.split_at(start.find(|c| !wanted(c)).unwrap_or(start.len()));
    *text = rest.trim_start_matches(is_gap);
    run
}
