//! Finds when an expression of `now()` reaches a value, by inverting the expression one call at a time.
//!
//! To solve `date_trunc('day', now()) - interval '1 hour' >= x`, first undo the subtraction, which gives
//! `date_trunc('day', now()) >= x + '1 hour'`. Then undo the truncation: `now() >=` the first midnight at or after
//! that.
//!
//! The value's representation follows the type of the remaining expression: a timestamp for a timestamp or a date, and
//! a count of microseconds for an interval. `numbers.rs` undoes the arithmetic on numbers.

use deltaflow_model::Type;
use deltaflow_scalar::{Comparison, Expr, Function, TimeFunction, Unit};
use itertools::Itertools;

use super::doubt::ClockDoubt;
use super::micros::{
    DAY, LONGEST_SPAN, as_span, as_timestamp, instant, months_and_micros, months_of, negate, shift, shift_by, times,
};
use super::numbers::{CountThreshold, NumberThreshold, is_exact_number, overflows};
use super::zones::LocalMonths;
use crate::exprs::{call, case};

/// The instants at which `moving >= value` can change its result.
pub(super) struct TurningPoints {
    pub(super) points: Vec<Expr>,
    /// For a single point: true if the comparison holds from that point on, and false if it holds until then.
    is_rising: bool,
}

impl TurningPoints {
    /// The turning points of `moving >= fixed`, and those of `moving > fixed`.
    pub(super) fn of_both(moving: &Expr, fixed: &Expr) -> Option<[Self; 2]> {
        let both = |test: fn(Type) -> bool| test(moving.ty()) && test(fixed.ty());
        if both(is_exact_number) {
            let of = |is_strict| Self::of_count(NumberThreshold::new(fixed.clone(), is_strict).undo(moving)?);
            return Some([of(false)?, of(true)?]);
        }
        let [value, next] = if both(is_instant) {
            let value = as_timestamp(fixed.clone());
            [value.clone(), shift(value, 1)]
        } else if both(|ty| ty == Type::Interval) {
            let value = as_span(fixed.clone());
            [value.clone(), value.shift_count(1).fold()]
        } else {
            return None;
        };
        Some([Self::of(moving, value)?, Self::of(moving, next)?])
    }

    /// The instants at which the arithmetic of `moving` begins or ceases to overflow, if they are known.
    pub(super) fn of_overflows(moving: &Expr) -> Option<Vec<Expr>> {
        let is_never_passed = |limit: &CountThreshold<'_>| {
            limit.micros.as_word().is_some_and(|micros| micros.abs() >= LONGEST_SPAN && (micros > 0) == limit.is_rising)
        };
        let points = overflows(moving)?.into_iter().filter(|limit| !is_never_passed(limit)).map(|limit| {
            // A row comes into doubt before it reaches such a limit. Until then it overflows always or never.
            let is_always_in_doubt =
                ClockDoubt::of_quotient(&limit).is_some_and(|doubt| doubt.rows == Expr::boolean(true));
            Some(if is_always_in_doubt { vec![instant(0)] } else { Self::of_count(limit)?.points })
        });
        Some(points.collect::<Option<Vec<_>>>()?.concat())
    }

    /// The comparison as a bound on `now()`, if it has exactly one turning point.
    pub(super) fn into_condition(self) -> Option<Expr> {
        let [at] = self.points.try_into().ok()?;
        Some(Expr::Now.compare(if self.is_rising { Comparison::Ge } else { Comparison::Lt }, at))
    }

    /// The turning points of `moving >= value`. Undoes the outermost call, of which only one operand may mention
    /// `now()`.
    pub(super) fn of(moving: &Expr, value: Expr) -> Option<Self> {
        let Expr::Call(function, operands, ty) = moving else {
            return (*moving == Expr::Now).then(|| Self { points: vec![value.fold()], is_rising: true });
        };
        if operands.iter().filter(|operand| operand.mentions_now()).count() != 1 {
            return None;
        }
        match (function, &operands[..]) {
            (Function::Canonical, [inner]) => Self::of(inner, value),
            _ if !is_instant(operands[0].ty()) => None,
            _ if is_instant(*ty) => Self::of_instant(moving, value),
            (Function::Subtract, [end, start]) if *ty == Type::Interval => Self::of_difference(end, start, value),
            _ => None,
        }
    }

    /// The turning points of a condition on a count of days or seconds.
    pub(super) fn of_count(CountThreshold { count, micros, is_rising, .. }: CountThreshold<'_>) -> Option<Self> {
        let reached = match Vec::from_iter(count.children())[..] {
            [end, start] => Self::of_difference(end, start, micros),
            [time] if is_instant(time.ty()) => Self::of(time, shift_by(instant(0), micros)),
            [span] if span.ty() == Type::Interval => Self::of(span, micros),
            _ => None,
        }?;
        Some(Self { is_rising: reached.is_rising == is_rising, ..reached })
    }

    /// Undoes a call that takes an instant and returns one.
    fn of_instant(moving: &Expr, value: Expr) -> Option<Self> {
        let &Expr::Call(function, ref operands, ty) = moving else { return None };
        if let Some(months) = LocalMonths::of(moving) {
            return Self::of(months.start, shift_by(value, months.count()));
        }
        let values = match (function, &operands[..]) {
            (Function::Time(TimeFunction::InZone), [_, zone]) if !zone.mentions_now() => {
                // A row's second and third crossings are left to its doubt. Those of a constant are known now.
                let crossings = moving.zone_crossings(&value)?;
                let count = if crossings.iter().all(|it| matches!(it, Expr::Literal(..))) { 3 } else { 1 };
                crossings.into_iter().take(count).dedup().collect()
            }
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
        let past = Self::of(start, shift(shift_by(as_timestamp(end.clone()), negate(micros)), 1))?;
        Some(Self { is_rising: !past.is_rising, ..past })
    }
}

pub(crate) fn is_instant(ty: Type) -> bool {
    matches!(ty, Type::Date | Type::Timestamp | Type::TimestampTz)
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
    let plain = call("-", [value.clone(), months_of(months)]).fold();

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
