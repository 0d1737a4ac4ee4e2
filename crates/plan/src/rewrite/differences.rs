//! Derives bounds for a band join from a limit on a difference, such as `abs(a.t - b.t) < 5`.
//!
//! The bounds only narrow the search, and the original term still tests each pair. So they need only hold whenever
//! the term does: they include their ends, and their arithmetic saturates or is exact.

use deltaflow_model::Type;
use deltaflow_scalar::{Comparison, Expr, Function, MathFunction, TimeFunction, Unit};

use super::sides::{are_alike, is_integer, is_less, uncanonical};
use crate::clock::{as_span, is_instant, whole};
use crate::exprs::call;

/// Comparisons that are true whenever `value how limit` is, if `value` measures a difference.
pub(super) fn bounds_of_difference(value: &Expr, how: Comparison, limit: &Expr) -> Option<Vec<Expr>> {
    undo(uncanonical(value), is_less(how), uncanonical(limit).clone(), false)
}

/// Undoes the outermost call of `value`, which `is_below` the `limit` or else above it. If `is_absolute`, so is its negation.
fn undo(value: &Expr, is_below: bool, limit: Expr, is_absolute: bool) -> Option<Vec<Expr>> {
    let Expr::Call(function, operands, ty) = value else { return None };
    let is_decimal = matches!((ty, limit.ty()), (Type::Numeric(_), Type::Numeric(_)));
    let loosened = |limit: Expr| call("+", [limit, Expr::bigint(if is_below { 1 } else { -1 })]);
    match (function, &operands[..]) {
        (Function::Math(MathFunction::Abs), [inner]) if is_below => undo(inner, true, limit, true),
        (Function::Cast, [inner]) if *ty == Type::Numeric(None) && matches!(inner.ty(), Type::Numeric(_)) => {
            undo(inner, is_below, limit, is_absolute)
        }
        // The quotient of a count of seconds is rounded by far less than the second that is added to the limit.
        (Function::Divide, [seconds, divisor @ Expr::Literal(..)]) if is_decimal && counts_seconds(seconds) => {
            let holds = |how, end| call(how, [divisor.clone(), Expr::bigint(end)]).fold() == Expr::boolean(true);
            (holds(">", 0) && holds("<", 100_000_000)).then_some(())?;
            undo(seconds, is_below, loosened(call("*", [limit, divisor.clone()])), is_absolute)
        }
        (Function::Time(TimeFunction::Extract(Unit::Epoch)), [span]) if is_decimal && span.ty() == Type::Interval => {
            let micros = loosened(call("*", [limit, Expr::bigint(1_000_000)]));
            undo(span, is_below, whole(micros), is_absolute)
        }
        (Function::Subtract, [end, start]) => {
            // A bound must not fail, and the term itself still checks the times of each pair that is found.
            let [end, start] = [end, start].map(|time| time.checked_time().unwrap_or(time));
            let mut bounds = between(end, start, is_below, limit.clone(), is_absolute)?;
            if is_absolute {
                bounds.extend(between(start, end, is_below, limit, true)?);
            }
            Some(bounds)
        }
        _ => None,
    }
}

/// Whether `expr` is an `extract(epoch ...)`, perhaps cast or without its sign.
pub(super) fn counts_seconds(expr: &Expr) -> bool {
    match expr {
        Expr::Call(Function::Cast | Function::Math(MathFunction::Abs), inner, _) => counts_seconds(&inner[0]),
        _ => matches!(expr, Expr::Call(Function::Time(TimeFunction::Extract(Unit::Epoch)), ..)),
    }
}

/// A bound on `end` and a bound on `start`, given that `end - start` `is_below` the `limit` or else above it.
fn between(end: &Expr, start: &Expr, is_below: bool, limit: Expr, is_absolute: bool) -> Option<Vec<Expr>> {
    let [for_end, for_start] = match (end.ty(), start.ty()) {
        // A difference with a `NaN` is above any number, and any difference is below a `NaN`.
        (Type::Numeric(_), Type::Numeric(_)) if if is_below { limit.may_be_nan() } else { start.may_be_nan() } => {
            return is_below.then(|| vec![end.clone().compare(Comparison::Le, call("+", [start.clone(), limit]))]);
        }
        (Type::Numeric(_), Type::Numeric(_)) => {
            [call("+", [start.clone(), limit.clone()]), call("-", [end.clone(), limit])]
        }
        // A rounded distance is at least half the true one. With a NaN or an infinity it is below no finite limit.
        // A modest limit is lost in the rounding of the greatest floats, so the bounds cannot overflow.
        (Type::Float8, Type::Float8) => {
            let is_modest = call("<", [call("abs", [limit.clone()]), Expr::bigint(i64::MAX)]).fold();
            (is_absolute && is_modest == Expr::boolean(true)).then_some(())?;
            let twice = call("+", [limit.clone(), limit]).fold();
            [call("+", [start.clone(), twice.clone()]), call("-", [end.clone(), twice])].map(Expr::or_null)
        }
        (ty, other) if are_alike(ty, other) && (is_integer(ty) || is_instant(ty)) => {
            let limit = if limit.ty() == Type::Interval { as_span(limit) } else { limit };
            let ty = if is_integer(ty) { Type::Int8 } else { ty };
            let shift = |value: Expr, by: Expr| Expr::Call(Function::Time(TimeFunction::Shift), vec![value, by], ty);
            // `~limit` is `-limit - 1`, and cannot overflow.
            let inverse = is_integer(limit.ty()).then(|| call("~", [limit.clone()]).fold())?;
            [shift(start.clone(), limit), shift(shift(end.clone(), inverse), Expr::bigint(i64::from(!is_below)))]
        }
        _ => return None,
    };
    let how = if is_below { Comparison::Le } else { Comparison::Ge };
    Some(vec![end.clone().compare(how, for_end), start.clone().compare(how.flipped(), for_start)])
}
