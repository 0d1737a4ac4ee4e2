//! Infers the scale of a call's numeric result. If all values have the same scale, equal values have equal bytes, so
//! they can be grouped and joined without conversion.

use deltaflow_model::Type;

use crate::numeric::{MAX_PRECISION, numeric_type, scale_of, whole_digits_of};
use crate::{Expr, Function, MathFunction};

/// The result type of a call that returns a numeric.
pub(super) fn result_type(function: Function, arguments: &[Expr]) -> Type {
    digits(function, arguments).map_or(Type::Numeric(None), |(whole_digits, scale)| numeric_type(whole_digits, scale))
}

/// The maximum number of digits before the result's point and the exact number after it, if they are known.
fn digits(function: Function, arguments: &[Expr]) -> Option<(i32, i32)> {
    use MathFunction::*;
    let whole = |index: usize| whole_digits_of(arguments[index].ty()).unwrap_or(MAX_PRECISION.into()).max(0);
    let scale = |index: usize| scale_of(arguments[index].ty());
    match function {
        Function::Add | Function::Subtract => Some((whole(0).max(whole(1)) + 1, scale(0)?.max(scale(1)?))),
        Function::Multiply => Some((whole(0) + whole(1), scale(0)? + scale(1)?)),
        Function::Modulo => Some((whole(0).min(whole(1)), scale(0)?.max(scale(1)?))),
        Function::Negate | Function::NullIf | Function::Math(Abs) => Some((whole(0), scale(0)?)),
        Function::Math(Sign) => Some((1, 0)),
        Function::Math(Div) => Some((MAX_PRECISION.into(), 0)),
        Function::Math(Round | Trunc | Ceil | Floor) => {
            Some((whole(0) + 1, arguments.get(1).map_or(Some(0), Expr::as_word)?.clamp(0, MAX_PRECISION.into()) as i32))
        }
        _ => None,
    }
}
