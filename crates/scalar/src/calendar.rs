//! Dates and timestamps in the Gregorian calendar, in UTC.
//!
//! Input is accepted only within [`DATES`], which ends well short of what 64 bits can hold. Adding an interval of
//! [ordinary](is_ordinary) size therefore cannot fail, so a filter such as `at + '1 hour' > now()` needs no operator
//! that tracks errors. [`crate::drift`] keeps many such additions from using up the margin.

use std::ops::Range;

use chrono::{Datelike, Months, NaiveDate};
use deltaflow_model::{Result, Type, is_infinite_time};
use serde::{Deserialize, Serialize};

use crate::{Interval, errors};

pub(crate) const SECOND: i64 = 1_000_000;
pub(crate) const MINUTE: i64 = 60 * SECOND;
pub(crate) const HOUR: i64 = 60 * MINUTE;
pub(crate) const DAY: i64 = 24 * HOUR;

/// The accepted dates, in days since 1970: from 4714 BC, as in PostgreSQL, to the year 200,000.
pub(crate) const DATES: Range<i64> = -2_440_588..72_328_972;
/// The accepted timestamps, in microseconds since the Unix epoch.
pub const TIMESTAMPS: Range<i64> = DATES.start * DAY..DATES.end * DAY;
/// The longest [ordinary](is_ordinary) number of days, which is a little over a century.
pub(crate) const MAX_ORDINARY_DAYS: i64 = 40_000;

/// A unit of time, or a field of a timestamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Unit {
    /// As a field, the seconds of the minute, in microseconds.
    Microsecond,
    /// As a field, the seconds of the minute, in milliseconds.
    Millisecond,
    /// As a field, the seconds of the minute, with their fraction.
    Second,
    /// As a field, the minute of the hour.
    Minute,
    /// As a field, the hour of the day.
    Hour,
    /// As a field, the day of the month.
    Day,
    /// A week that starts on Monday. As a field, its ISO 8601 number.
    Week,
    /// As a field, the month of the year, from 1.
    Month,
    /// Three months. As a field, the quarter of the year, from 1.
    Quarter,
    /// As a field, the year, where -1 is 1 BC.
    Year,
    /// Ten years, starting with a year that ends in 0.
    Decade,
    /// A hundred years, starting with a year such as 2001.
    Century,
    /// A thousand years, starting with a year such as 2001.
    Millennium,
    // The remaining variants are only fields: they can be extracted, but have no length.
    /// The day of the week, from 0 for Sunday.
    Dow,
    /// The day of the week, from 1 for Monday.
    IsoDow,
    /// The day of the year, from 1.
    Doy,
    /// The year that the ISO 8601 week belongs to.
    IsoYear,
    /// The seconds since 1970, or the length of an interval in seconds.
    Epoch,
}

impl Unit {
    pub(crate) fn parse(name: &str) -> Option<Self> {
        Some(match name.to_ascii_lowercase().as_str() {
            "microsecond" | "microseconds" | "us" | "usec" | "usecs" => Self::Microsecond,
            "millisecond" | "milliseconds" | "ms" | "msec" | "msecs" => Self::Millisecond,
            "second" | "seconds" | "s" | "sec" | "secs" => Self::Second,
            "minute" | "minutes" | "m" | "min" | "mins" => Self::Minute,
            "hour" | "hours" | "h" | "hr" | "hrs" => Self::Hour,
            "day" | "days" | "d" => Self::Day,
            "week" | "weeks" | "w" => Self::Week,
            "month" | "months" | "mon" | "mons" => Self::Month,
            "quarter" | "qtr" => Self::Quarter,
            "year" | "years" | "y" | "yr" | "yrs" => Self::Year,
            "decade" | "decades" | "dec" | "decs" => Self::Decade,
            "century" | "centuries" | "c" | "cent" => Self::Century,
            "millennium" | "millenniums" | "millennia" | "mil" | "mils" => Self::Millennium,
            "dow" => Self::Dow,
            "isodow" => Self::IsoDow,
            "doy" => Self::Doy,
            "isoyear" => Self::IsoYear,
            "epoch" => Self::Epoch,
            _ => return None,
        })
    }

    /// Whether the field has no greatest value, unlike one that comes round again. PostgreSQL gives an infinite time the
    /// numeric `Infinity` for such a field, and null for any other.
    pub(crate) fn grows_forever(self) -> bool {
        matches!(self, Self::Year | Self::Decade | Self::Century | Self::Millennium | Self::IsoYear | Self::Epoch)
    }

    /// The length of the unit, or `None` if it is only a field.
    pub(crate) fn length(self) -> Option<Interval> {
        let (months, days, micros) = match self {
            Self::Microsecond => (0, 0, 1),
            Self::Millisecond => (0, 0, 1000),
            Self::Second => (0, 0, SECOND),
            Self::Minute => (0, 0, MINUTE),
            Self::Hour => (0, 0, HOUR),
            Self::Day => (0, 1, 0),
            Self::Week => (0, 7, 0),
            Self::Month => (1, 0, 0),
            Self::Quarter => (3, 0, 0),
            Self::Year => (12, 0, 0),
            Self::Decade => (120, 0, 0),
            Self::Century => (1200, 0, 0),
            Self::Millennium => (12000, 0, 0),
            Self::Dow | Self::IsoDow | Self::Doy | Self::IsoYear | Self::Epoch => return None,
        };
        Some(Interval { months, days, micros })
    }
}

/// The date of a timestamp, and the microseconds since its midnight.
#[inline]
pub(crate) fn split(timestamp: i64) -> (NaiveDate, i64) {
    (date(timestamp.div_euclid(DAY)), timestamp.rem_euclid(DAY))
}

#[inline]
pub(crate) fn date(days: i64) -> NaiveDate {
    let nearest = if days < 0 { NaiveDate::MIN } else { NaiveDate::MAX };
    i32::try_from(days).ok().and_then(NaiveDate::from_epoch_days).unwrap_or(nearest)
}

#[inline]
pub(crate) fn midnight(date: NaiveDate) -> i64 {
    i64::from(date.to_epoch_days()) * DAY
}

/// The year as people count it, with no year zero: -1 is 1 BC.
pub(crate) fn without_year_zero(year: i32) -> i32 {
    if year > 0 { year } else { year - 1 }
}

/// Whether an interval is so short that adding it many times cannot take an accepted timestamp beyond 64 bits.
pub(crate) fn is_ordinary(interval: Interval) -> bool {
    [31 * i64::from(interval.months), interval.days.into(), interval.micros / DAY].into_iter().all(are_ordinary_days)
}

/// Whether a number of days is short in the sense of [`is_ordinary`].
pub(crate) fn are_ordinary_days(days: i64) -> bool {
    (-MAX_ORDINARY_DAYS..=MAX_ORDINARY_DAYS).contains(&days)
}

/// Computes `timestamp + sign * interval`. If the new month is too short for the day, its last day is used.
pub(crate) fn shift(timestamp: i64, sign: i64, interval: Interval) -> Result<i64> {
    if is_infinite_time(timestamp) {
        return Ok(timestamp);
    }
    let (date, time) = split(timestamp);
    let months = Months::new(interval.months.unsigned_abs());
    let moved = match sign * i64::from(interval.months) {
        0.. => date.checked_add_months(months).unwrap_or(NaiveDate::MAX),
        _ => date.checked_sub_months(months).unwrap_or(NaiveDate::MIN),
    };
    let start = i128::from(midnight(moved) + time);
    let end = start + i128::from(sign) * Interval { months: 0, ..interval }.span();
    let in_range = |instant: i128| i64::try_from(instant).is_ok_and(|instant| TIMESTAMPS.contains(&instant));
    if !(is_ordinary(interval) || [start, end].into_iter().all(in_range)) {
        return Err(errors::out_of_range(Type::Timestamp));
    }
    Ok(end.clamp(i64::MIN.into(), i64::MAX.into()) as i64)
}

/// The beginning of the week, month or longer `unit` that holds `date`.
pub(crate) fn beginning(date: NaiveDate, unit: Unit) -> NaiveDate {
    let first_of = |year: i32, month0: u32| NaiveDate::from_ymd_opt(year, month0 + 1, 1);
    let counted_from_one = |years: i32| (date.year() - 1).div_euclid(years) * years + 1;
    let beginning = match unit {
        Unit::Week => date.week(chrono::Weekday::Mon).checked_first_day(),
        Unit::Month => date.with_day(1),
        Unit::Quarter => first_of(date.year(), date.month0() / 3 * 3),
        Unit::Year => date.with_ordinal(1),
        Unit::Decade => first_of(date.year().div_euclid(10) * 10, 0),
        Unit::Century => first_of(counted_from_one(100), 0),
        Unit::Millennium => first_of(counted_from_one(1000), 0),
        _ => unreachable!("{unit:?} is not a run of days"),
    };
    beginning.unwrap_or(NaiveDate::MIN)
}

/// Extracts the field `unit` from a date.
pub(crate) fn field(date: NaiveDate, unit: Unit) -> i32 {
    let counted_from_one = |years: i32| without_year_zero((date.year() - 1).div_euclid(years) + 1);
    match unit {
        Unit::Day => date.day() as i32,
        Unit::Week => date.iso_week().week() as i32,
        Unit::Month => date.month() as i32,
        Unit::Quarter => date.quarter() as i32,
        Unit::Year => counted_from_one(1),
        Unit::Decade => date.year().div_euclid(10),
        Unit::Century => counted_from_one(100),
        Unit::Millennium => counted_from_one(1000),
        Unit::Dow => date.weekday().num_days_from_sunday() as i32,
        Unit::IsoDow => date.weekday().number_from_monday() as i32,
        Unit::Doy => date.ordinal() as i32,
        Unit::IsoYear => without_year_zero(date.iso_week().year()),
        _ => unreachable!("{unit:?} is not a field of a date"),
    }
}

/// The difference of two timestamps in years, months and days, as one would state an age.
pub(crate) fn age(later: i64, earlier: i64) -> Interval {
    if later < earlier {
        let Interval { months, days, micros } = age(earlier, later);
        return Interval { months: -months, days: -days, micros: -micros };
    }
    let (to, to_time) = split(later);
    let (from, from_time) = split(earlier);
    let days = to.day() as i32 - from.day() as i32 - i32::from(to_time < from_time);
    let months = 12 * (to.year() - from.year()) + to.month() as i32 - from.month() as i32 - i32::from(days < 0);
    let borrowed = if days < 0 { from.num_days_in_month().into() } else { 0 };
    Interval { months, days: days + borrowed, micros: (to_time - from_time).rem_euclid(DAY) }
}
