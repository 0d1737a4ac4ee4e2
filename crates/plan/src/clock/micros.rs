//! Arithmetic on instants and spans in plain microseconds. In UTC every day is as long as any other.

use deltaflow_model::{Type, Value};
use deltaflow_scalar::{Coercion, Expr, Function, TimeFunction};

use crate::exprs::call;

pub(super) const DAY: i64 = 86_400_000_000;

pub(crate) fn instant(micros: i64) -> Expr {
    Expr::Literal(micros.into(), Type::TimestampTz)
}

/// Reads an instant as a column and a number of microseconds after it.
pub(crate) fn offset_from_column(instant: &Expr) -> Option<(usize, i64)> {
    match split_offset(instant) {
        (Expr::Column(column, _), micros) => Some((*column, micros)),
        _ => None,
    }
}

/// An instant as a timestamp, with whatever constant was added to it as a shift. So `t + '1 hour' > now()` comes to
/// the same bound as `t > now() - '1 hour'`.
pub(super) fn as_timestamp(value: Expr) -> Expr {
    if let Expr::Call(function @ (Function::Add | Function::Subtract), operands, _) = &value
        && let [start, step @ Expr::Literal(Value::Bytes(_), Type::Interval)] = &operands[..]
        && let (Expr::Literal(Value::Word(0), _), micros) = months_and_micros(step.clone())
    {
        return shift_by(as_timestamp(start.clone()), if *function == Function::Add { micros } else { negate(micros) });
    }
    match value.ty() {
        Type::Date => value.cast(Type::TimestampTz, Coercion::Implicit).expect("a date is an instant").fold(),
        _ => value,
    }
}

/// Intervals compare as if a month had 30 days.
pub(super) fn as_span(interval: Expr) -> Expr {
    let (months, rest) = months_and_micros(interval);
    call("+", [times(months, 30 * DAY), rest]).fold()
}

pub(super) fn months_and_micros(interval: Expr) -> (Expr, Expr) {
    let [months, days, micros] = interval.split_interval();
    (months.fold(), call("+", [times(days, DAY), micros]).fold())
}

pub(super) fn shift(value: Expr, micros: i64) -> Expr {
    let (start, earlier) = split_offset(&value);
    match earlier.saturating_add(micros) {
        0 => start.clone(),
        total => start.clone().shift(Expr::bigint(total)).fold(),
    }
}

pub(super) fn shift_by(value: Expr, micros: Expr) -> Expr {
    match micros.as_word() {
        Some(micros) => shift(value, micros),
        None => value.shift(micros),
    }
}

pub(super) fn times(count: Expr, factor: i64) -> Expr {
    call("*", [count, Expr::bigint(factor)]).fold()
}

pub(super) fn negate(value: Expr) -> Expr {
    call("-", [value]).fold()
}

fn split_offset(value: &Expr) -> (&Expr, i64) {
    match value {
        Expr::Call(Function::Time(TimeFunction::Shift), operands, _) if let Some(micros) = operands[1].as_word() => {
            (&operands[0], micros)
        }
        _ => (value, 0),
    }
}
