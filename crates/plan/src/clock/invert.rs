//! Finds when an expression of `now()` reaches a value, by inverting the expression one call at a time.
//!
//! To solve `date_trunc('day', now()) - interval '1 hour' >= x`, first undo the subtraction, which gives
//! `date_trunc('day', now()) >= x + '1 hour'`. Then undo the truncation: `now() >=` the first midnight at or after
//! that.
//!
//! The value's representation follows the type of the remaining expression: a timestamp for a timestamp or a date, a
//! count of microseconds for an interval, and a numeric for a number.

use deltaflow_model::{Type, Value};
use deltaflow_scalar::{Comparison, Expr, Function, MathFunction, TimeFunction, Unit};

use super::micros::{
    DAY, as_numeric, as_span, as_timestamp, instant, months_and_micros, negate, number, shift, shift_by, times, whole,
};
use crate::exprs::{call, case};

/// The instants at which `moving >= value` can change its result.
pub(super) struct TurningPoints {
    pub(super) points: Vec<Expr>,
    /// For a single point: true if the comparison holds from that point on, and false if it holds until then.
    is_rising: bool,
}

/// The kinds of value that can be inverted, each with its own representation.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Domain {
    Instant,
    Span,
    Number,
}

impl TurningPoints {
    /// The turning points of `moving >= fixed`, and those of `moving > fixed`.
    pub(super) fn of_both(moving: &Expr, fixed: &Expr) -> Option<[Self; 2]> {
        let domain = Domain::of(moving).filter(|&domain| Domain::of(fixed) == Some(domain))?;
        let value = match domain {
            Domain::Instant => as_timestamp(fixed.clone()),
            Domain::Span => as_span(fixed.clone()),
            Domain::Number => as_numeric(fixed.clone()),
        };
        Some([Self::of(moving, value.clone())?, Self::of(moving, domain.next(value))?])
    }

    /// The comparison as a bound on `now()`, if it has exactly one turning point.
    pub(super) fn into_condition(self) -> Option<Expr> {
        let [at] = self.points.try_into().ok()?;
        Some(Expr::Now.compare(if self.is_rising { Comparison::Ge } else { Comparison::Lt }, at))
    }

    /// The turning points of `moving >= value`. Undoes the outermost call, of which only one operand may mention
    /// `now()`.
    fn of(moving: &Expr, value: Expr) -> Option<Self> {
        let Expr::Call(function, operands, ty) = moving else {
            return (*moving == Expr::Now).then(|| Self { points: vec![value.fold()], is_rising: true });
        };
        if operands.iter().filter(|operand| operand.mentions_now()).count() != 1 {
            return None;
        }
        match (Domain::of(moving)?, Domain::of(&operands[0])?, function, &operands[..]) {
            (.., Function::Canonical, [inner]) => Self::of(inner, value),
            (Domain::Instant, Domain::Instant, ..) => Self::of_instant(*function, operands, *ty, value),
            (Domain::Span, Domain::Instant, Function::Subtract, [end, start]) => Self::of_difference(end, start, value),
            (Domain::Number, Domain::Instant, Function::Subtract, [end, start]) => {
                Self::of_difference(end, start, whole(times(call("ceil", [value]), DAY)))
            }
            (Domain::Number, domain, Function::Time(TimeFunction::Extract(Unit::Epoch)), [inner]) => {
                let micros = whole(times(value, 1_000_000));
                Self::of(inner, if domain == Domain::Instant { shift_by(instant(0), micros) } else { micros })
            }
            (Domain::Number, Domain::Number, ..) => Self::of_number(*function, operands, *ty, value),
            _ => None,
        }
    }

    /// Undoes a call that takes an instant and returns one.
    fn of_instant(function: Function, operands: &[Expr], ty: Type, value: Expr) -> Option<Self> {
        let values = match (function, operands) {
            (Function::Cast, _) if ty == Type::Date => vec![round_up(value, Unit::Day)?],
            (Function::Cast, _) => vec![value],
            (Function::Time(TimeFunction::DateTrunc(unit)), _) => vec![round_up(value, unit)?],
            (Function::Add, [_, step]) if !step.mentions_now() => undo_step(value, step.clone()),
            (Function::Subtract, [_, step]) if !step.mentions_now() => undo_step(value, negate(step.clone())),
            _ => return None,
        };
        let all = values.into_iter().map(|value| Self::of(&operands[0], value)).collect::<Option<Vec<_>>>()?;
        all.into_iter().reduce(|this, that| Self { points: [this.points, that.points].concat(), ..this })
    }

    /// The turning points of `end - start >= micros`, where one of the two instants mentions `now()`.
    fn of_difference(end: &Expr, start: &Expr, micros: Expr) -> Option<Self> {
        if end.mentions_now() {
            return Self::of(end, shift_by(as_timestamp(start.clone()), micros));
        }
        Self::until_past(start, shift_by(as_timestamp(end.clone()), negate(micros)))
    }

    /// Undoes a call that takes numbers and returns one.
    fn of_number(function: Function, operands: &[Expr], ty: Type, value: Expr) -> Option<Self> {
        let is_numeric = matches!(ty, Type::Numeric(_));
        let less = |left: Expr, right: &Expr| call("-", [left, as_numeric(right.clone())]);
        match (function, operands) {
            (Function::Cast, [inner]) if keeps_decimals(inner.ty(), ty) => Self::of(inner, value),
            (Function::Cast, [inner]) if !is_numeric => Self::of(inner, least_that_rounds_to(call("ceil", [value]))),
            (Function::Math(MathFunction::Floor), [inner]) => Self::of(inner, call("ceil", [value])),
            (Function::Add, [inner, other] | [other, inner]) if inner.mentions_now() => {
                Self::of(inner, less(value, other))
            }
            (Function::Subtract, [inner, other]) if inner.mentions_now() => {
                Self::of(inner, call("+", [value, as_numeric(other.clone())]))
            }
            (Function::Subtract, [other, inner]) => Self::until_past(inner, less(as_numeric(other.clone()), &value)),
            (Function::Multiply, [inner, factor] | [factor, inner]) if is_positive(factor) => {
                let precise = call("round", [value, Expr::Literal(30.into(), Type::Int4)]);
                Self::of(inner, call("/", [precise, as_numeric(factor.clone())]))
            }
            (Function::Divide, [inner, divisor]) if is_numeric && is_positive(divisor) => {
                Self::of(inner, call("*", [value, divisor.clone()]))
            }
            _ => None,
        }
    }

    /// The turning points of `moving <= value`.
    fn until_past(moving: &Expr, value: Expr) -> Option<Self> {
        let past = Self::of(moving, Domain::of(moving)?.next(value))?;
        Some(Self { is_rising: !past.is_rising, ..past })
    }
}

impl Domain {
    /// The domain of an expression's type. Floats have none, since their rounding cannot be undone.
    fn of(expr: &Expr) -> Option<Self> {
        match expr.ty() {
            Type::Date | Type::Timestamp | Type::TimestampTz => Some(Self::Instant),
            Type::Interval => Some(Self::Span),
            Type::Int2 | Type::Int4 | Type::Int8 | Type::Numeric(_) => Some(Self::Number),
            _ => None,
        }
    }

    /// A value above `value`, and so close that nothing made from a count of microseconds falls between them.
    fn next(self, value: Expr) -> Expr {
        match self {
            Self::Instant => shift(value, 1),
            Self::Span => call("+", [value, Expr::bigint(1)]).fold(),
            Self::Number => call("+", [value, number("1e-20")]).fold(),
        }
    }
}

/// The values of `x` at which `x + step >= value` can change between true and false. `step` is an interval, or a number
/// of days.
///
/// Adding months is not monotonic: the 29th, 30th and 31st may all land on the 28th, each at its own time of day. Away
/// from a month's end all the candidates are equal, so the row is still stored just once.
fn undo_step(value: Expr, step: Expr) -> Vec<Expr> {
    if step.ty() != Type::Interval {
        return vec![shift_by(value, times(step, -DAY))];
    }
    let (months, rest) = months_and_micros(step);
    let value = shift_by(value, negate(rest));
    if months == Expr::bigint(0) {
        return vec![value];
    }
    let month = Expr::parse("1 month", Type::Interval).expect("it is an interval");
    let plain = call("-", [value.clone(), call("*", [month, months])]).fold();

    // Near a month's end, each of the next four midnights, and the same time on each of those days, may be a point.
    let is_month_end = truncate(shift(value.clone(), 4 * DAY), Unit::Month).compare(Comparison::Gt, value);
    let midnight = truncate(plain.clone(), Unit::Day);
    let near = (1..=4).flat_map(|days| [&midnight, &plain].map(|start| shift(start.clone(), days * DAY)));
    near.map(|point| case(is_month_end.clone(), point, plain.clone())).chain([plain.clone()]).collect()
}

/// The first start of a `unit` that is not before `value`.
fn round_up(value: Expr, unit: Unit) -> Option<Expr> {
    let length = if unit == Unit::Quarter { "3 months".to_owned() } else { format!("1 {unit:?}") };
    let length = Expr::parse(&length, Type::Interval).ok()?;
    Some(as_timestamp(call("+", [truncate(shift(value, -1), unit), length])))
}

fn truncate(value: Expr, unit: Unit) -> Expr {
    Expr::Call(Function::Time(TimeFunction::DateTrunc(unit)), vec![value], Type::TimestampTz)
}

/// The least numeric that rounds to `integer`, given that halves round away from zero.
fn least_that_rounds_to(integer: Expr) -> Expr {
    let half_below = call("-", [integer.clone(), number("0.5")]);
    case(call(">", [integer, number("0")]), half_below.clone(), Domain::Number.next(half_below))
}

/// Whether a cast between these types of number never rounds.
fn keeps_decimals(from: Type, to: Type) -> bool {
    let scale = |ty| if let Type::Numeric(fixed) = ty { fixed.map_or(u16::MAX, |(_, scale)| scale) } else { 0 };
    scale(from) <= scale(to)
}

fn is_positive(constant: &Expr) -> bool {
    let is_literal = matches!(constant, Expr::Literal(Value::Word(_) | Value::Bytes(_), _));
    is_literal && call(">", [constant.clone(), number("0")]).fold() == Expr::boolean(true)
}
