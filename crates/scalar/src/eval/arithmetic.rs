//! `+ - * / %` on numbers and times. Nothing wraps round or silently becomes infinite.

use deltaflow_model::{Result, Type, is_infinite_time};

use super::Evaluated;
use super::call::Call;
use crate::calendar::{self, DAY};
use crate::infinity::{distance, if_finite};
use crate::numeric::{Numeric, whole_digits_of};
use crate::types::{TypeFamily, range};
use crate::{Interval, check_range, errors};

/// Computes `a + sign * b`, which is both addition and subtraction.
pub(super) fn add(sign: i64, call: &Call<'_>) -> Evaluated {
    match (call.family_of(0), call.family_of(1)) {
        (TypeFamily::Integer, _) if sign > 0 => integers(call, |a, b| Ok(a.checked_add(b))),
        (TypeFamily::Integer, _) => integers(call, |a, b| Ok(a.checked_sub(b))),
        (TypeFamily::Float, _) => call.map2(|a: f64, b: f64| {
            checked_float(a + sign as f64 * b, call.ty, a.is_infinite() || b.is_infinite(), true)
        }),
        (TypeFamily::Numeric, _) => call.map2(if sign > 0 { Numeric::plus } else { Numeric::minus }),
        (TypeFamily::Interval, _) => call.map2(|a: Interval, b| a.plus(sign, b)),
        (TypeFamily::Time, TypeFamily::Time) => {
            call.map2(|a: i64, b: i64| Interval { months: 0, days: 0, micros: a - b })
        }
        (TypeFamily::Time, _) => {
            call.map2(|time: i64, interval: Interval| (time + sign * (interval.micros % DAY)).rem_euclid(DAY))
        }
        (TypeFamily::Date, TypeFamily::Date) => call.map2(distance),
        (TypeFamily::Date, _) => call.map2(|date: i64, days: i64| match if_finite(date, |date| date + sign * days) {
            moved if calendar::are_ordinary_days(days) || is_infinite_time(date) => Ok(moved),
            moved => check_range(moved, Type::Date),
        }),
        (_, TypeFamily::Timestamp) => call.map2(|a, b| Interval::of_span(distance(a, b).into())),
        _ => shift(sign, call),
    }
}

pub(super) fn multiply(call: &Call<'_>) -> Evaluated {
    match call.family_of(0) {
        TypeFamily::Integer => integers(call, |a, b| Ok(a.checked_mul(b))),
        TypeFamily::Float => call.map2(|a: f64, b: f64| {
            checked_float(a * b, call.ty, a.is_infinite() || b.is_infinite(), a == 0.0 || b == 0.0)
        }),
        // A factor with a bounded number of digits can lengthen the product only a little, so the size needs no check.
        TypeFamily::Numeric if (0..2).any(|side| whole_digits_of(call.type_of(side)).is_some()) => {
            call.map2(Numeric::times)
        }
        TypeFamily::Numeric => call.map2(|a: Numeric, b| a.times(b).bounded()),
        _ => call.map2(|interval: Interval, factor: f64| interval.scaled(|part| part * factor)),
    }
}

pub(super) fn divide(call: &Call<'_>) -> Evaluated {
    match call.family_of(0) {
        TypeFamily::Integer => integers(call, |a, b| Ok(a.checked_div(nonzero(b)?))),
        TypeFamily::Float => call.map2(|a: f64, b: f64| match a {
            _ if a.is_nan() => Ok(a),
            _ => checked_float(a / nonzero(b)?, call.ty, a.is_infinite(), a == 0.0 || b.is_infinite()),
        }),
        TypeFamily::Numeric => call.map2(Numeric::over),
        _ => call.map2(|interval: Interval, divisor: f64| {
            nonzero(divisor).and_then(|_| interval.scaled(|part| part / divisor))
        }),
    }
}

pub(super) fn modulo(call: &Call<'_>) -> Evaluated {
    match call.family_of(0) {
        TypeFamily::Integer => call.map2(|a: i64, b| nonzero(b).map(|b| a.wrapping_rem(b))),
        _ => call.map2(Numeric::remainder),
    }
}

pub(super) fn negate(call: &Call<'_>) -> Evaluated {
    match call.family_of(0) {
        TypeFamily::Integer => call.map(|a: i64| checked_integer(a.checked_neg(), call.ty)),
        TypeFamily::Float => call.map(|a: f64| -a),
        TypeFamily::Numeric => call.map(Numeric::negate),
        _ => call.map(|interval| Interval::default().plus(-1, interval)),
    }
}

/// Fails if an integer operation overflowed 64 bits, which `None` stands for, or the range of `ty`.
#[inline]
pub(super) fn checked_integer(integer: Option<i64>, ty: Type) -> Result<i64> {
    integer.ok_or_else(|| errors::out_of_range(ty)).and_then(|integer| check_range(integer, ty))
}

/// Rounds a float to `ty`. Fails on overflow or underflow: a result that is infinite or zero when that is not allowed.
#[inline]
pub(super) fn checked_float(float: f64, ty: Type, may_be_infinite: bool, may_be_zero: bool) -> Result<f64> {
    match if ty == Type::Float4 { f64::from(float as f32) } else { float } {
        rounded if rounded.is_infinite() && !may_be_infinite => Err(errors::out_of_range(ty)),
        0.0 if !may_be_zero => Err(errors::underflow()),
        rounded => Ok(rounded),
    }
}

#[inline]
fn integers(call: &Call<'_>, operation: impl Fn(i64, i64) -> Result<Option<i64>>) -> Evaluated {
    let ty = call.ty;
    let range = range(call.ty);
    call.map2(move |a, b| {
        operation(a, b)?.filter(|result| range.contains(result)).ok_or_else(|| errors::out_of_range(ty))
    })
}

#[inline]
fn nonzero<T: Default + PartialEq>(divisor: T) -> Result<T> {
    if divisor == T::default() { Err(errors::division_by_zero()) } else { Ok(divisor) }
}

/// Adds an interval to a timestamp. The interval is nearly always a literal without months, which is a plain addition.
fn shift(sign: i64, call: &Call<'_>) -> Evaluated {
    match call.arguments[1].as_interval() {
        Some(interval @ Interval { months: 0, days, micros }) if calendar::is_ordinary(interval) => {
            let offset = sign * (i64::from(days) * DAY + micros);
            call.map(move |timestamp| if_finite(timestamp, |timestamp| timestamp.saturating_add(offset)))
        }
        _ => call.map2(|timestamp, interval| calendar::shift(timestamp, sign, interval)),
    }
}
