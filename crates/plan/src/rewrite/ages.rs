//! Sorts by a row's time in place of its age, as in `ORDER BY now() - at DESC LIMIT 50`.
//!
//! The order then stays the same as the clock moves, and `ties.rs` computes the age for the kept rows alone. Each step
//! from the time to the age must be strictly monotonic, unable to fail, and null only for a null. So the same rows tie,
//! and nulls keep their place. An age that is rounded, as by `floor`, has other ties at each moment, and is left alone.

use deltaflow_model::Type;
use deltaflow_scalar::{Expr, Function, TimeFunction, Unit};

use super::differences::counts_seconds;
use super::sides::is_integer;
use crate::clock::is_instant;
use crate::exprs::{call, fails_itself};

/// The divisors whose quotients have enough decimals to tell microseconds apart in any age. 3,600 is not among them,
/// since its quotients tie from an age of 11,400 years.
const SHARP_DIVISORS: [i64; 2] = [60, 86_400];

/// A value without `now()` that sorts rows as `age` does, and whether it does so in reverse.
pub(crate) fn order_without_clock(age: &Expr) -> Option<(&Expr, bool)> {
    let Expr::Call(function, operands, ty) = age else { return None };
    let is_clock = |expr: &Expr| expr.columns().is_empty() && !expr.can_fail() && !expr.nullable(&|_| true);
    let is_exact = |ty| is_instant(ty) || is_integer(ty) || matches!(ty, Type::Numeric(_));
    match (function, &operands[..]) {
        _ if !age.mentions_now() || fails_itself(age) => None,
        (Function::Canonical | Function::Time(TimeFunction::Extract(Unit::Epoch)), [inner]) => {
            order_without_clock(inner)
        }
        (Function::Cast, [inner]) if *ty == Type::Numeric(None) => order_without_clock(inner),
        (Function::Divide, [seconds, divisor]) if counts_seconds(seconds) => {
            let is = |&sharp| call("=", [divisor.clone(), Expr::bigint(sharp)]).fold() == Expr::boolean(true);
            order_without_clock(seconds).filter(|_| SHARP_DIVISORS.iter().any(is))
        }
        (Function::Subtract, [end, start]) if is_exact(end.ty()) && is_exact(start.ty()) => {
            let (time, is_reversed) =
                if is_clock(end) { (start, true) } else { is_clock(start).then_some((end, false))? };
            (!time.mentions_now()).then_some((time, is_reversed))
        }
        _ => None,
    }
}
