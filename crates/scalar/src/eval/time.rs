//! Functions of dates, timestamps and intervals.

use chrono::NaiveDate;
use deltaflow_model::{Code, Error, Result, Type, ValueRef, is_infinite_time, round_time};

use super::call::{Call, Output, written};
use super::{Evaluated, MAX_GROWTH_BYTES};
use crate::calendar::{self, DAY, HOUR, MINUTE, SECOND, Unit};
use crate::infinity::{self, FUTURE, PAST, if_finite};
use crate::numeric::Numeric;
use crate::types::TypeFamily;
use crate::zones::Zone;
use crate::{Interval, TimeFunction, array, check_range, errors, text};

pub(super) fn apply(function: TimeFunction, call: &Call<'_>) -> Evaluated {
    use TimeFunction::*;
    match (function, call.family_of(0)) {
        (DateTrunc(unit), TypeFamily::Interval) => call.map(|interval| truncate_interval(interval, unit)),
        (DateTrunc(unit), _) => truncate(unit, call),
        (Extract(unit), TypeFamily::Interval) => extract_from_interval(unit, call),
        (Extract(Unit::Epoch), TypeFamily::Date) => call.map(|days| infinity::distance(days, 0) * (DAY / SECOND)),
        (Extract(unit), TypeFamily::Date) => {
            map_field(unit, call, |days| i64::from(calendar::field(calendar::date(days), unit)))
        }
        (Extract(Unit::Hour), TypeFamily::Time) => call.map(|time: i64| time / HOUR),
        (RoundTime(decimals), _) => call.map(|at| round_time(at, call.ty, decimals)),
        (MakeTime, _) => call.map3(make_time),
        (Extract(unit), _) => extract(unit, call),
        (DateBin, _) => {
            match call.arguments[0].as_interval().filter(|&interval| calendar::is_ordinary(interval)).map(stride) {
                Some(Ok(stride)) => {
                    Call { columns: &call.columns[1..], ..*call }.map2(|at, origin| bin(stride, at, origin))
                }
                _ => call.map3(|interval, at, origin| match bin(stride(interval)?, at, origin) {
                    start if calendar::is_ordinary(interval) || is_infinite_time(at) => Ok(start),
                    start => check_range(start, call.ty),
                }),
            }
        }
        (Shift, _) if infinity::is_time(call.ty) => call.map2(|at, by| if_finite(at, |at| at.saturating_add(by))),
        (Shift, _) => call.map2(i64::saturating_add),
        (Finite, _) => call.map(|at| if is_infinite_time(at) { Err(errors::infinite_time()) } else { Ok(at) }),
        (Age, _) => call.map2(calendar::age),
        (ToChar, TypeFamily::Interval) => call
            .map2(|interval, template: &str| (!template.is_empty()).then(|| text::format_interval(interval, template))),
        (TimeSeries, _) => with_zone(call, 3, |zone| call.map3(|first, last, step| series(first, last, step, zone))),
        (ToChar, _) => with_zone(call, 2, |zone| {
            call.map2(|at, template: &str| {
                (!template.is_empty() && !is_infinite_time(at))
                    .then(|| written(move |out| text::format_timestamp(at, call.type_of(0), template, zone, out)))
            })
        }),
        (PrintInZone | JsonInZone, family) => with_zone(call, 1, |zone| {
            let zone = zone.expect("the call has a zone");
            let is_for_json = function == JsonInZone;
            match family {
                TypeFamily::Array => call.map(|instants| text::local::print_each(instants, zone, is_for_json)),
                _ => call.map(|at| written(move |out| text::print_in_zone(at, zone, is_for_json, out))),
            }
        }),
        (ParseInZone(order), _) => with_zone(call, 1, |zone| {
            call.map(|text| text::local::parse(text, call.ty, zone, order, &mut Vec::new()).map(ValueRef::to_value))
        }),
        (LocalCrossing(which), _) => in_zone(call, |zone, at| zone.local_crossings(at)[usize::from(which)]),
        (InstantCrossing(which), _) => in_zone(call, |zone, at| zone.instant_crossings(at)[usize::from(which)]),
        (ToTimestamp, _) => call.map(from_epoch),
        (MakeDate, _) => call.map3(make_date),
        (MakeTimestamp, _) => call.strictly(|row| {
            let [year, month, day, hour, minute] = [0, 1, 2, 3, 4].map(|argument| call.reader(argument).read(row));
            let time = make_time(hour, minute, call.reader(5).read(row))?;
            check_range(make_date(year, month, day)? * DAY + time, call.ty)
        }),
        (FromChar, _) => {
            with_zone(call, 2, |zone| call.map2(|text, template| text::scan_timestamp(text, template, call.ty, zone)))
        }
        (JustifyHours, _) => call.map(|Interval { months, days, micros }| {
            let (days, micros) = carry(days.into(), micros, DAY);
            Interval::from_parts(months.into(), days, micros)
        }),
        (JustifyInterval, _) => call.map(|interval: Interval| {
            let days = interval.span() / i128::from(DAY);
            let micros = interval.span() % i128::from(DAY);
            Interval::from_parts(days / 30, days % 30, micros)
        }),
        (InZone, _) if call.ty == Type::Timestamp => in_zone(call, Zone::local),
        (InZone, _) => in_zone(call, Zone::instant),
        (TruncInZone(unit), _) => in_zone(call, |zone, at| {
            let local = zone.local(at);
            match unit.length().expect("only units truncate").micros {
                _ if is_infinite_time(at) => at,
                // A unit shorter than a day keeps the offset, so an hour that occurs twice stays two separate hours.
                length @ 1.. => at - local.rem_euclid(length),
                _ if unit == Unit::Day => zone.instant(local - local.rem_euclid(DAY)),
                _ => zone.instant(calendar::midnight(calendar::beginning(calendar::split(local).0, unit))),
            }
        }),
        (JustifyDays, _) => call.map(|Interval { months, days, micros }| {
            let (months, days) = carry(months.into(), days.into(), 30);
            Interval::from_parts(months, days, micros.into())
        }),
    }
}

fn series(first: i64, last: i64, step: Interval, zone: Option<&Zone>) -> Result<Vec<u8>> {
    if step.span() == 0 {
        return Err(errors::invalid_argument("step size cannot equal zero"));
    }
    let mut series = Vec::new();
    let mut next = first;
    while if step.span() > 0 { next <= last } else { next >= last } {
        array::push(ValueRef::Word(next), &mut series);
        if series.len() > MAX_GROWTH_BYTES {
            return Err(Error::new(Code::TooLarge, "a series with such a step may have only about 14,000 rows"));
        }
        next = zone.map_or_else(|| calendar::shift(next, 1, step), |zone| zone.shift(next, step))?;
    }
    Ok(series)
}

/// Calls `compute` with the session's zone, if the binder has added it as the argument at this `position`. All rows have
/// the same one.
fn with_zone(call: &Call<'_>, position: usize, compute: impl Fn(Option<&Zone>) -> Evaluated) -> Evaluated {
    if call.arguments.len() <= position {
        return compute(None);
    }
    let name = (0..call.len).find_map(|row| call.present(position, row)).unwrap_or("UTC");
    compute(Some(&Zone::named(name).expect("the binder has checked the zone")))
}

/// Applies `convert` to a time and a time zone. A constant zone is looked up only once.
fn in_zone(call: &Call<'_>, convert: impl Fn(&Zone, i64) -> i64) -> Evaluated {
    match call.arguments[1].as_text().map(Zone::named) {
        Some(Ok(zone)) => call.map(|at| convert(&zone, at)),
        _ => call.map2(|at, zone| Zone::named(zone).map(|zone| convert(&zone, at))),
    }
}

/// Computes `date_trunc` of a timestamp. Each unit has its own loop, in which the compiler turns the division into a
/// multiplication.
fn truncate(unit: Unit, call: &Call<'_>) -> Evaluated {
    fn floor<const LENGTH: i64>(at: i64) -> i64 {
        if_finite(at, |at| at.saturating_sub(at.rem_euclid(LENGTH)))
    }
    match unit {
        Unit::Microsecond => call.unchanged(),
        Unit::Millisecond => call.map(floor::<1000>),
        Unit::Second => call.map(floor::<SECOND>),
        Unit::Minute => call.map(floor::<MINUTE>),
        Unit::Hour => call.map(floor::<HOUR>),
        Unit::Day => call.map(floor::<DAY>),
        _ => call.map(|at| if_finite(at, |at| calendar::midnight(calendar::beginning(calendar::split(at).0, unit)))),
    }
}

fn truncate_interval(Interval { months, days, micros }: Interval, unit: Unit) -> Interval {
    match unit.length().expect("only units truncate") {
        Interval { months: one @ 1.., .. } => Interval { months: months - months % one, days: 0, micros: 0 },
        Interval { micros: one @ 1.., .. } => Interval { months, days, micros: micros - micros % one },
        _ => Interval { months, days, micros: 0 },
    }
}

fn extract(unit: Unit, call: &Call<'_>) -> Evaluated {
    match unit {
        Unit::Microsecond => map_field(unit, call, |at| at.rem_euclid(MINUTE)),
        Unit::Millisecond => map_field(unit, call, |at| Numeric::new(at.rem_euclid(MINUTE), 3)),
        Unit::Second => map_field(unit, call, |at| Numeric::new(at.rem_euclid(MINUTE), 6)),
        Unit::Minute => map_field(unit, call, |at| at.rem_euclid(HOUR) / MINUTE),
        Unit::Hour => map_field(unit, call, |at| at.rem_euclid(DAY) / HOUR),
        Unit::Epoch => map_field(unit, call, |at| Numeric::new(at, 6)),
        _ => map_field(unit, call, |at| i64::from(calendar::field(calendar::split(at).0, unit))),
    }
}

/// Computes the `field` of each time. An infinite one has none, and is taken for 1970 where a check must have refused it.
#[inline]
fn map_field<O: Output>(unit: Unit, call: &Call<'_>, field: impl Fn(i64) -> O) -> Evaluated {
    let is_checked = unit.grows_forever();
    call.map(|at| if is_infinite_time(at) { is_checked.then(|| field(0)) } else { Some(field(at)) })
}

fn extract_from_interval(unit: Unit, call: &Call<'_>) -> Evaluated {
    match unit {
        Unit::Millisecond => call.map(|interval: Interval| Numeric::new(interval.micros % MINUTE, 3)),
        Unit::Second => call.map(|interval: Interval| Numeric::new(interval.micros % MINUTE, 6)),
        // Here a whole year is 365.25 days, and not twelve months of 30.
        Unit::Epoch => call.map(|interval: Interval| {
            Numeric::new(interval.span() + i128::from(interval.months / 12) * i128::from(5 * DAY + 6 * HOUR), 6)
        }),
        _ => call.map(|Interval { months, days, micros }| match unit {
            Unit::Microsecond => micros % MINUTE,
            Unit::Minute => micros % HOUR / MINUTE,
            Unit::Hour => micros / HOUR,
            Unit::Day => days.into(),
            Unit::Month => (months % 12).into(),
            Unit::Quarter => (months % 12 / 3 + 1).into(),
            _ => (months / unit.length().expect("the other fields are years").months).into(),
        }),
    }
}

/// The width of `date_bin`'s bins in microseconds. Fails unless it is positive and has no months.
pub(crate) fn stride(interval: Interval) -> Result<i64> {
    match i64::try_from(interval.span()) {
        _ if interval.months != 0 => {
            Err(Error::new(Code::NotSupported, "timestamps cannot be binned into intervals containing months or years"))
        }
        Ok(stride @ 1..) => Ok(stride),
        Ok(_) => Err(Error::new(Code::DatetimeOverflow, "stride must be greater than zero")),
        Err(_) => Err(errors::out_of_range(Type::Interval)),
    }
}

#[inline]
fn bin(stride: i64, at: i64, origin: i64) -> i64 {
    if_finite(at, |at| at.saturating_sub(at.saturating_sub(origin).rem_euclid(stride)))
}

/// Computes `to_timestamp` of Unix seconds. PostgreSQL shifts them to the year 2000 before it scales them, which
/// affects rounding.
fn from_epoch(seconds: f64) -> Result<i64> {
    const SECONDS_TO_2000: i64 = 946_684_800;
    if seconds.is_infinite() {
        return Ok(if seconds > 0.0 { FUTURE } else { PAST });
    }
    let micros = ((seconds - SECONDS_TO_2000 as f64) * 1e6).round_ties_even();
    let micros = if micros.is_nan() { i64::MAX } else { micros as i64 };
    check_range(micros.saturating_add(SECONDS_TO_2000 * SECOND), Type::TimestampTz)
}

fn make_time(hour: i64, minute: i64, seconds: f64) -> Result<i64> {
    let micros = (seconds * 1e6).round_ties_even();
    let time = ((0..=24).contains(&hour) && (0..60).contains(&minute) && (0.0..=60e6).contains(&micros))
        .then(|| hour * HOUR + minute * MINUTE + micros as i64)
        .filter(|&time| time <= DAY);
    time.ok_or_else(|| Error::new(Code::DatetimeOverflow, "time field value out of range"))
}

fn make_date(year: i64, month: i64, day: i64) -> Result<i64> {
    let date =
        NaiveDate::from_ymd_opt((year + i64::from(year < 0)) as i32, month as u32, day as u32).filter(|_| year != 0);
    let impossible =
        || Error::new(Code::DatetimeOverflow, format!("date field value out of range: {year}-{month:02}-{day:02}"));
    check_range(date.ok_or_else(impossible)?.to_epoch_days().into(), Type::Date)
}

/// Moves whole multiples of `base` from `small` into `large`, and leaves the two with one sign.
fn carry(large: i128, small: i64, base: i64) -> (i128, i128) {
    let total = large * i128::from(base) + i128::from(small);
    (total / i128::from(base), total % i128::from(base))
}
