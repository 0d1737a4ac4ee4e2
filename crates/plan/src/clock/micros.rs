//! Arithmetic on instants and spans in plain microseconds. In UTC every day is as long as any other.

use deltaflow_model::{Type, Value};
use deltaflow_scalar::{Coercion, Expr, Function, TimeFunction, Unit};

use crate::exprs::{call, fails_itself};

/// The length of a day in microseconds.
pub(super) const DAY: i64 = 86_400_000_000;

/// A count of microseconds that is longer than any span between `now()` and a timestamp.
pub(super) const LONGEST_SPAN: i64 = 9_000_000_000_000_000_000;

/// The start of 2020, by when every named zone had given up its odd offset.
pub(super) const RECENT: i64 = 1_577_836_800_000_000;

/// A timestamp literal for this many microseconds since the Unix epoch.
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

/// Converts an instant to a timestamp, and a constant interval that is added to it to a shift in microseconds. `t + '1
/// hour' > now()` then gives the same bound as `t > now() - '1 hour'`, and the two can share nodes.
pub(crate) fn as_timestamp(value: Expr) -> Expr {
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

/// An interval's length in microseconds. As in PostgreSQL's comparisons, a month counts as 30 days.
pub(crate) fn as_span(interval: Expr) -> Expr {
    let [months, days, micros] = interval.split_interval().map(as_numeric);
    whole(call("+", [call("+", [times(months, 30 * DAY), times(days, DAY)]), micros]))
}

/// Converts a whole numeric count of microseconds to a bigint. A count beyond [`LONGEST_SPAN`] is cut down to that,
/// and so is `NaN`.
pub(crate) fn whole(micros: Expr) -> Expr {
    let exact = micros.clone().without_nan().cast(Type::Int8, Coercion::Explicit).expect("it is a number");
    if !fails_itself(&exact) && !micros.columns().is_empty() {
        let if_nan = micros.may_be_nan().then(|| (micros.test_nan(), Expr::bigint(LONGEST_SPAN)));
        return Expr::Case(Vec::from_iter(if_nan), Box::new(exact)).fold();
    }
    let beyond = |comparison, limit| (call(comparison, [micros.clone(), Expr::bigint(limit)]), Expr::bigint(limit));
    Expr::Case(vec![beyond(">", LONGEST_SPAN), beyond("<", -LONGEST_SPAN)], Box::new(exact)).fold()
}

pub(super) fn as_numeric(value: Expr) -> Expr {
    value.cast(Type::Numeric(None), Coercion::Implicit).expect("it is a number").fold()
}

pub(super) fn number(text: &str) -> Expr {
    Expr::parse(text, Type::Numeric(None)).expect("the planner's own numbers are well formed")
}

/// Splits an interval into its months and the rest, in microseconds.
pub(super) fn months_and_micros(interval: Expr) -> (Expr, Expr) {
    let has_none = !interval.may_have_months();
    let [months, days, micros] = interval.split_interval();
    (if has_none { Expr::bigint(0) } else { months.fold() }, call("+", [times(days, DAY), micros]).fold())
}

/// The interval of this `count` of months.
pub(super) fn months_of(count: Expr) -> Expr {
    call("*", [Expr::parse("1 month", Type::Interval).expect("it is an interval"), count])
}

/// The first whole millisecond that is not before an instant. `now()` is always a whole millisecond.
pub(crate) fn next_tick(value: Expr) -> Expr {
    Expr::Call(Function::Time(TimeFunction::DateTrunc(Unit::Millisecond)), vec![shift(value, 999)], Type::TimestampTz)
}

/// Adds `micros` to an instant, merging it with any constant shift that the instant already has.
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

/// Splits an instant into a base and a constant shift in microseconds, which may be zero.
pub(crate) fn split_offset(value: &Expr) -> (&Expr, i64) {
    match value {
        Expr::Call(Function::Time(TimeFunction::Shift), operands, _) if let Some(micros) = operands[1].as_word() => {
            (&operands[0], micros)
        }
        _ => (value, 0),
    }
}
