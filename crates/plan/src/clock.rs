//! Solves comparisons for `now()`: at which instants can `date_trunc('day', now()) - interval '1 hour' > #2` turn?
//!
//! Everything is measured in microseconds, a date as its midnight. `moving > fixed` is then `moving >= fixed + 1`, so
//! one question is enough: when does `moving` reach a value? It is answered by undoing `moving` a call at a time.

use deltaflow_model::{Type, Value};
use deltaflow_scalar::{Coercion, Comparison, Expr, Function, TimeFunction, Unit};

use crate::exprs::{call, case};

const DAY_MICROS: i64 = 86_400_000_000;

/// One end of a row's life: `now() >= from`, or `now() < until`.
pub(crate) enum Bound {
    From(Expr),
    Until(Expr),
}

impl Bound {
    pub(crate) fn of(term: &Expr) -> Option<Self> {
        match oriented(term)? {
            (Expr::Now, Comparison::Ge, from) => Some(Self::From(from)),
            (Expr::Now, Comparison::Lt, until) => Some(Self::Until(until)),
            _ => None,
        }
    }

    pub(crate) fn at(&self) -> &Expr {
        let (Self::From(at) | Self::Until(at)) = self;
        at
    }
}

/// Restates as [`Bound`]s each comparison that can be. Unlike date arithmetic, they cannot overflow.
pub(crate) fn solve_for_now(mut expr: Expr) -> Expr {
    expr.rewrite(&mut |part| {
        if let Some(solved) = solve(part) {
            *part = solved;
        }
    });
    expr
}

/// Instants between which `expr` is constant, or `None` if it is not known to be.
pub(crate) fn turning_points(expr: &Expr) -> Option<Vec<Expr>> {
    if *expr == Expr::Now {
        return None;
    }
    gather(expr.children().map(turning_points)).or_else(|| match expr {
        Expr::Call(Function::Compare(_) | Function::Same | Function::In, operands, _) => {
            gather(operands[1..].iter().map(|other| meeting_points(&operands[0], other)))
        }
        _ => None,
    })
}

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

fn solve(term: &Expr) -> Option<Expr> {
    let (moving, comparison, fixed) = oriented(term)?;
    let (moving, comparison, fixed) = as_instants(moving, comparison, fixed)?;
    let reaching = |value: Expr| <[Expr; 1]>::try_from(crossings(&moving, value)?).ok();
    let ([reached], [passed]) = (reaching(fixed.clone())?, reaching(shift(fixed, 1))?);
    let (since, before) = (|at| Expr::Now.compare(Comparison::Ge, at), |at| Expr::Now.compare(Comparison::Lt, at));
    Some(match comparison {
        Comparison::Ge => since(reached),
        Comparison::Gt => since(passed),
        Comparison::Lt => before(reached),
        Comparison::Le => before(passed),
        Comparison::Eq => Expr::and([since(reached), before(passed)]),
        Comparison::Ne => Expr::or([before(reached), since(passed)]),
    })
}

/// The instants at which any comparison between the two can turn.
fn meeting_points(left: &Expr, right: &Expr) -> Option<Vec<Expr>> {
    let (moving, comparison, fixed) = oriented(&left.clone().compare(Comparison::Eq, right.clone()))?;
    let (moving, _, fixed) = as_instants(moving, comparison, fixed)?;
    let choices: Vec<&Expr> = match &moving {
        Expr::Coalesce(_) | Expr::Case(..) | Expr::Call(Function::Greatest | Function::Least, ..) => {
            moving.children().collect()
        }
        _ => return Some([crossings(&moving, fixed.clone())?, crossings(&moving, shift(fixed, 1))?].concat()),
    };
    gather(choices.into_iter().map(|choice| turning_points(choice).or_else(|| meeting_points(choice, &fixed))))
}

/// A comparison with `now()` on one side only, with that side first.
fn oriented(term: &Expr) -> Option<(Expr, Comparison, Expr)> {
    let Expr::Call(Function::Compare(comparison), sides, _) = term else { return None };
    match (sides[0].mentions_now(), sides[1].mentions_now()) {
        (true, false) => Some((sides[0].clone(), *comparison, sides[1].clone())),
        (false, true) => Some((sides[1].clone(), comparison.flipped(), sides[0].clone())),
        _ => None,
    }
}

/// Turns a comparison of spans, such as `now() - born > age`, into one of instants.
fn as_instants(moving: Expr, comparison: Comparison, fixed: Expr) -> Option<(Expr, Comparison, Expr)> {
    if is_instant(&moving) {
        return Some((moving, comparison, as_timestamp(fixed)));
    }
    let (ends, span) = difference(&moving, fixed)?;
    match (ends[0].mentions_now(), ends[1].mentions_now()) {
        (true, false) => Some((ends[0].clone(), comparison, shift_by(as_timestamp(ends[1].clone()), span))),
        (false, true) => {
            Some((ends[1].clone(), comparison.flipped(), shift_by(as_timestamp(ends[0].clone()), negate(span))))
        }
        _ => None,
    }
}

/// The two instants whose difference `moving` is, and `fixed` in microseconds.
fn difference(moving: &Expr, fixed: Expr) -> Option<(&[Expr], Expr)> {
    match moving {
        Expr::Call(Function::Canonical, operand, _) => difference(&operand[0], fixed),
        Expr::Call(Function::Subtract, ends, Type::Interval) if is_instant(&ends[0]) => {
            let (months, rest) = months_and_micros(fixed);
            Some((ends, call("+", [times(months, 30 * DAY_MICROS), rest]).fold()))
        }
        Expr::Call(Function::Subtract, ends, Type::Int4) if is_instant(&ends[0]) => {
            Some((ends, times(fixed, DAY_MICROS)))
        }
        _ => None,
    }
}

/// The instants at which `moving >= value` can turn. If there is just one, it is false before and true from then on.
fn crossings(moving: &Expr, value: Expr) -> Option<Vec<Expr>> {
    let Expr::Call(function, operands, ty) = moving else { return (*moving == Expr::Now).then(|| vec![value]) };
    let (inner, values) = match (function, &operands[..]) {
        (Function::Cast, [inner]) if *ty == Type::Date => (inner, vec![round_up(value, Unit::Day)?]),
        (Function::Cast, [inner]) => (inner, vec![value]),
        (Function::Time(TimeFunction::DateTrunc(unit)), [inner]) => (inner, vec![round_up(value, *unit)?]),
        (Function::Add, [inner, step]) if !step.mentions_now() => (inner, undo_step(value, step.clone())),
        (Function::Subtract, [inner, step]) if !step.mentions_now() => (inner, undo_step(value, negate(step.clone()))),
        _ => return None,
    };
    if !is_instant(moving) || !is_instant(inner) {
        return None;
    }
    gather(values.into_iter().map(|value| crossings(inner, value)))
}

/// The values of `x` at which `x + step >= value` can turn. `step` is an interval, or a number of days.
///
/// Adding months is not monotonic: the 29th, 30th and 31st may all land on the 28th, each at its own time of day.
fn undo_step(value: Expr, step: Expr) -> Vec<Expr> {
    if step.ty() != Type::Interval {
        return vec![shift_by(value, times(step, -DAY_MICROS))];
    }
    let (months, rest) = months_and_micros(step);
    let value = shift_by(value, negate(rest));
    if months == Expr::bigint(0) {
        return vec![value];
    }
    let plain = call("-", [value.clone(), call("*", [interval("1 month"), months])]).fold();
    let is_month_end = truncate(shift(value.clone(), 4 * DAY_MICROS), Unit::Month).compare(Comparison::Gt, value);
    let midnight = truncate(plain.clone(), Unit::Day);
    let near = (1..=4).flat_map(|days| [&midnight, &plain].map(|start| shift(start.clone(), days * DAY_MICROS)));
    near.map(|point| case(is_month_end.clone(), point, plain.clone())).chain([plain.clone()]).collect()
}

/// The first start of a `unit` that is not before `value`.
fn round_up(value: Expr, unit: Unit) -> Option<Expr> {
    let length = if unit == Unit::Quarter { "3 months".to_owned() } else { format!("1 {unit:?}") };
    let length = Expr::parse(&length, Type::Interval).ok()?;
    Some(as_timestamp(call("+", [truncate(shift(value, -1), unit), length])))
}

/// An instant as a timestamp, with whatever constant was added to it as a shift.
fn as_timestamp(value: Expr) -> Expr {
    if let Expr::Call(function @ (Function::Add | Function::Subtract), operands, _) = &value
        && let [start, step @ Expr::Literal(Value::Bytes(_), Type::Interval)] = &operands[..]
        && let (Expr::Literal(Value::Word(0), _), micros) = months_and_micros(step.clone())
    {
        return shift_by(as_timestamp(start.clone()), if *function == Function::Add { micros } else { negate(micros) });
    }
    value.cast(Type::TimestampTz, Coercion::Implicit).expect("it is an instant").fold()
}

fn shift(value: Expr, micros: i64) -> Expr {
    let (start, earlier) = split_offset(&value);
    match earlier.saturating_add(micros) {
        0 => start.clone(),
        total => start.clone().shift(Expr::bigint(total)).fold(),
    }
}

fn shift_by(value: Expr, micros: Expr) -> Expr {
    if let Expr::Literal(Value::Word(micros), _) = micros { shift(value, micros) } else { value.shift(micros) }
}

fn split_offset(value: &Expr) -> (&Expr, i64) {
    match value {
        Expr::Call(Function::Time(TimeFunction::Shift), operands, _)
            if let Expr::Literal(Value::Word(micros), _) = operands[1] =>
        {
            (&operands[0], micros)
        }
        _ => (value, 0),
    }
}

/// In UTC every day is as long as any other.
fn months_and_micros(interval: Expr) -> (Expr, Expr) {
    let [months, days, micros] = interval.split_interval();
    (months.fold(), call("+", [times(days, DAY_MICROS), micros]).fold())
}

fn truncate(value: Expr, unit: Unit) -> Expr {
    Expr::Call(Function::Time(TimeFunction::DateTrunc(unit)), vec![value], Type::TimestampTz)
}

fn times(count: Expr, factor: i64) -> Expr {
    call("*", [count, Expr::bigint(factor)]).fold()
}

fn negate(value: Expr) -> Expr {
    call("-", [value]).fold()
}

fn interval(text: &str) -> Expr {
    Expr::parse(text, Type::Interval).expect("the planner's own intervals are well formed")
}

fn is_instant(expr: &Expr) -> bool {
    matches!(expr.ty(), Type::Date | Type::Timestamp | Type::TimestampTz)
}

fn gather(lists: impl Iterator<Item = Option<Vec<Expr>>>) -> Option<Vec<Expr>> {
    Some(lists.collect::<Option<Vec<_>>>()?.concat())
}
