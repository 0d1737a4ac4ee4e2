//! Finds how often an expression of `now()` can change, for expressions whose turning points are unknown.
//!
//! `extract(hour FROM now())` has the same value for any time as for the start of that time's hour. One hour is the
//! expression's *grain*: rows need to be evaluated again only when a new hour begins.

use deltaflow_model::Type;
use deltaflow_scalar::{Comparison, Expr, Function, TimeFunction, Unit, text};

use super::micros::{DAY, RECENT, instant, months_and_micros};
use super::solve::turning_points;
use crate::exprs::{call, intern};

/// One millisecond, the resolution of `now()`. All the lengths here are in microseconds.
const TICK: i64 = 1000;
const SECOND: i64 = 1000 * TICK;
const MINUTE: i64 = 60 * SECOND;
const QUARTER_HOUR: i64 = 15 * MINUTE;
const HOUR: i64 = 60 * MINUTE;

/// Replaces `now()` with `clock` in each part of `exprs` that has no known turning points. Returns the grain, in
/// milliseconds, to which `clock` must give the time. `has_odd_zone` says whether the rows pass [`is_in_odd_zone`].
pub(crate) fn read_clock<'a>(exprs: impl Iterator<Item = &'a mut Expr>, clock: &Expr, has_odd_zone: bool) -> u64 {
    in_ticks(exprs.map(|expr| replace(expr, clock, false)).fold(0, gcd), has_odd_zone)
}

/// Like [`read_clock`], for rows whose turning points cannot be trusted, so that every `now()` is replaced.
pub(crate) fn read_clock_everywhere(exprs: Vec<&mut Expr>, clock: &Expr) -> u64 {
    let has_odd_zone = is_in_odd_zone(exprs.iter().map(|expr| &**expr)) != Expr::boolean(false);
    in_ticks(exprs.into_iter().map(|expr| replace(expr, clock, true)).fold(0, gcd), has_odd_zone)
}

fn in_ticks(micros: i64, has_odd_zone: bool) -> u64 {
    let micros = if has_odd_zone { gcd(micros, MINUTE) } else { micros };
    (if micros % TICK == 0 { micros / TICK } else { 1 }).unsigned_abs()
}

/// The condition that `exprs` read `now()` in a zone that is not a whole number of quarter hours from UTC. Only an
/// offset such as `+00:07` can be that, and every offset is a whole number of minutes.
pub(crate) fn is_in_odd_zone<'a>(exprs: impl Iterator<Item = &'a Expr>) -> Expr {
    let mut tests = Vec::new();
    let mut note = |part: &Expr| {
        if let Expr::Call(Function::Time(function), operands, _) = part
            && let (TimeFunction::InZone | TimeFunction::TruncInZone(_), [time, zone])
            | (TimeFunction::ToChar, [time, _, zone]) = (function, &operands[..])
            && time.mentions_now()
            && !zone.mentions_now()
        {
            let local =
                Expr::Call(Function::Time(TimeFunction::InZone), vec![instant(RECENT), zone.clone()], Type::Timestamp);
            let excess = call("%", [local.relabel(Type::Int8), Expr::bigint(QUARTER_HOUR)]);
            intern(&mut tests, excess.compare(Comparison::Ne, Expr::bigint(0)).or_null().test_true());
        }
    };
    exprs.for_each(|expr| expr.visit(&mut note));
    Expr::or(tests).fold()
}

/// Does the replacement in one expression. Returns the grain in microseconds, or zero if nothing was replaced.
fn replace(expr: &mut Expr, clock: &Expr, is_everywhere: bool) -> i64 {
    if !is_everywhere && turning_points(expr).is_some() {
        return 0;
    }
    let Some(grain) = grain_of(expr) else {
        return expr.children_mut().map(|child| replace(child, clock, is_everywhere)).fold(0, gcd);
    };
    expr.replace_now(clock);
    grain
}

/// The grain in microseconds, if `expr` is `now()` or a call that discards the finer part of `now()`.
fn grain_of(expr: &Expr) -> Option<i64> {
    let Expr::Call(function, operands, ty) = expr else { return (*expr == Expr::Now).then_some(TICK) };
    let (instant, grain) = match (function, &operands[..]) {
        (Function::Cast, [instant]) if *ty == Type::Date => (instant, DAY),
        (Function::Time(TimeFunction::DateTrunc(Unit::Second)), [instant]) => (instant, SECOND),
        (Function::Time(TimeFunction::DateTrunc(unit) | TimeFunction::Extract(unit)), [instant]) => match unit {
            Unit::Microsecond | Unit::Millisecond | Unit::Second | Unit::Epoch => return None,
            Unit::Minute => (instant, MINUTE),
            Unit::Hour => (instant, HOUR),
            _ => (instant, DAY),
        },
        (Function::Time(TimeFunction::TruncInZone(unit)), [instant, zone])
            if *unit >= Unit::Minute && !zone.mentions_now() =>
        {
            (instant, if *unit == Unit::Minute { MINUTE } else { QUARTER_HOUR })
        }
        (Function::Time(TimeFunction::ToChar), [instant, template, _zone]) => {
            (instant, text::template_resolution(template.as_text()?).clamp(TICK, QUARTER_HOUR))
        }
        (Function::Time(TimeFunction::ToChar), [instant, template]) => {
            (instant, text::template_resolution(template.as_text()?).max(TICK))
        }
        (Function::Time(TimeFunction::DateBin), [stride, instant, origin]) => {
            (instant, gcd(fixed_length(stride)?, origin.as_word()?))
        }
        _ => return None,
    };
    Some(gcd(grain, offset(instant)?)).filter(|&grain| grain > 0)
}

/// If `instant` is `now()` plus some constants, returns a length that divides all those constants.
fn offset(instant: &Expr) -> Option<i64> {
    match instant {
        Expr::Now => Some(0),
        // Every named time zone is a whole number of quarter hours from UTC, and changes only on a quarter hour.
        Expr::Call(Function::Time(TimeFunction::InZone), operands, _) if !operands[1].mentions_now() => {
            Some(gcd(offset(&operands[0])?, QUARTER_HOUR))
        }
        Expr::Call(Function::Cast, operands, Type::Timestamp | Type::TimestampTz) => offset(&operands[0]),
        Expr::Call(Function::Add | Function::Subtract, operands, Type::Timestamp | Type::TimestampTz) => {
            Some(gcd(offset(&operands[0])?, fixed_length(&operands[1])?))
        }
        _ => None,
    }
}

/// A length in microseconds that divides any shift by a literal `interval`. Months move a time by whole days.
fn fixed_length(interval: &Expr) -> Option<i64> {
    let months = interval.as_interval()?.months;
    let micros = months_and_micros(interval.clone()).1.as_word()?;
    Some(if months == 0 { micros } else { gcd(micros, DAY) })
}

fn gcd(this: i64, that: i64) -> i64 {
    if that == 0 { this.checked_abs().unwrap_or(1) } else { gcd(that, this.wrapping_rem(that)) }
}
