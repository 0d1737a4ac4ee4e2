//! Shows that a float which is computed from integers stays in range, as in `floor(grams::float8 / 1000)::bigint`.
//!
//! Such an expression needs no guard against the rows that a join excludes (`partners.rs`). Its errors are still tracked.

use std::ops::RangeInclusive;

use deltaflow_model::{Type, word_to_float};
use deltaflow_scalar::{Expr, Function, MathFunction};

use crate::exprs::fails_itself;

/// Results within this range are far from underflow and overflow, however they are rounded.
const ORDINARY: RangeInclusive<f64> = 1e-200..=1e200;

/// Like [`Expr::can_fail`], without the parts that are sure to stay in range.
pub fn may_really_fail(expr: &Expr) -> bool {
    expr.can_fail() && (expr.children().any(may_really_fail) || fails_itself(expr) && !stays_in_range(expr))
}

/// Whether `expr` is a division of floats, or a cast of one to an integer, that succeeds whenever its operands do.
pub(super) fn stays_in_range(expr: &Expr) -> bool {
    match expr {
        Expr::Call(Function::Divide, _, Type::Float8) => magnitudes(expr).is_some(),
        Expr::Call(Function::Cast, from, to) if from[0].ty() == Type::Float8 => {
            magnitudes(&from[0]).zip(limit_of(*to)).is_some_and(|([_, most], limit)| 2.0 * most < limit)
        }
        _ => false,
    }
}

/// Bounds on the absolute value of `expr`, unless that is zero.
fn magnitudes(expr: &Expr) -> Option<[f64; 2]> {
    use MathFunction::{Abs, Ceil, Floor, Round, Trunc};
    if let Some(limit) = limit_of(expr.ty()) {
        return Some([1.0, limit]);
    }
    let bounds = match expr {
        Expr::Literal(_, Type::Float8) => [word_to_float(expr.as_word()?).abs(); 2],
        Expr::Call(function, operands, Type::Float8) => {
            let [least, most] = magnitudes(operands.first()?)?;
            match (function, &operands[1..]) {
                (Function::Cast | Function::Negate | Function::Math(Abs), []) | (Function::NullIf, _) => [least, most],
                (Function::Math(Ceil | Floor | Round | Trunc), []) => [1.0, most + 1.0],
                (Function::Multiply, [factor]) => magnitudes(factor).map(|[low, high]| [least * low, most * high])?,
                (Function::Divide, [divisor]) if is_never_zero(divisor) => {
                    magnitudes(divisor).map(|[low, high]| [least / high, most / low])?
                }
                _ => return None,
            }
        }
        _ => return None,
    };
    bounds.iter().all(|bound| ORDINARY.contains(bound)).then_some(bounds)
}

/// Whether a `divisor` is a literal other than zero, or the customary `nullif(x, 0)`.
fn is_never_zero(divisor: &Expr) -> bool {
    match divisor {
        // Any other number may be rounded to zero.
        Expr::Call(Function::Cast, from, _) => limit_of(from[0].ty()).is_some() && is_never_zero(&from[0]),
        Expr::Call(Function::NullIf, operands, _) => operands[1].as_word() == Some(0),
        _ => divisor.as_word().is_some_and(|word| word != 0),
    }
}

/// The largest absolute value of an integer type.
fn limit_of(ty: Type) -> Option<f64> {
    match ty {
        Type::Int2 => Some(-f64::from(i16::MIN)),
        Type::Int4 => Some(-f64::from(i32::MIN)),
        Type::Int8 => Some(-(i64::MIN as f64)),
        _ => None,
    }
}
