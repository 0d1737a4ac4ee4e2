//! Undoes the arithmetic around a count of days or seconds, as in `floor(extract(epoch FROM now() - at) / 60) > n`.
//!
//! Invariant: the count reaches the resulting threshold exactly when the whole expression, with all its rounding,
//! reaches the given one, unless the result has a [`Blur`]. Whatever cannot be undone so is left to the clock.

use deltaflow_model::{Type, Value};
use deltaflow_scalar::{Expr, Function, MathFunction, TimeFunction, Unit};

use super::invert::is_instant;
use super::micros::{DAY, as_numeric, number, times, whole};
use crate::exprs::{call, case, fails_itself};

/// The decimals of a count of seconds.
const MICROSECOND_DECIMALS: u16 = 6;

/// The most by which one division rounds, as a share of its quotient.
const QUOTIENT_ERROR: f64 = 0.5e-16;

/// The longest run of multiplications and divisions that is undone. With constants between 1e-100 and 1e100, none of its
/// quotients then runs out of decimals.
const MAX_SCALINGS: usize = 8;

/// The greatest dividend that is undone. Its blur is small beside the margin of the longest span.
const MAX_DIVIDEND: f64 = 1e26;

/// The condition that a number is at least `value`, or above it if `is_strict`. Both are expressions over the row.
pub(super) struct NumberThreshold {
    value: Expr,
    is_strict: Expr,
}

/// A condition on a difference of two dates or on `extract(epoch ...)`, which is what remains when all is undone.
pub(super) struct CountThreshold<'a> {
    pub(super) count: &'a Expr,
    /// The least length or time in microseconds that reaches the threshold.
    pub(super) micros: Expr,
    /// Whether the original condition holds when the count reaches `micros`, rather than when it does not.
    pub(super) is_rising: bool,
    pub(super) blur: Option<Blur<'a>>,
}

/// A dividend that can be so great that its quotient does not tell its neighbouring values apart.
pub(super) struct Blur<'a> {
    pub(super) dividend: &'a Expr,
    /// The value of the dividend that is nearest to the threshold.
    pub(super) nearest: Expr,
    /// The threshold is exact if `nearest` is less than this, whatever its sign.
    pub(super) sharp_below: f64,
    /// The furthest from `nearest` that rounding can decide the condition.
    pub(super) widest: f64,
}

impl NumberThreshold {
    pub(super) fn new(value: Expr, is_strict: bool) -> Self {
        Self { value: as_numeric(value), is_strict: Expr::boolean(is_strict) }
    }

    /// Restates this condition on `moving` as one on the count inside it.
    pub(super) fn undo(self, moving: &Expr) -> Option<CountThreshold<'_>> {
        let Expr::Call(function, operands, ty) = moving else { return None };
        if operands.iter().filter(|operand| operand.mentions_now()).count() != 1 {
            return None;
        }
        let reaches =
            |micros| Some(CountThreshold { count: moving, micros: whole(micros), is_rising: true, blur: None });
        let with = |operator, left: &Expr, right: &Expr| call(operator, [left, right].map(Expr::clone).map(as_numeric));
        match (function, &operands[..]) {
            (Function::Time(TimeFunction::Extract(Unit::Epoch)), _) => {
                reaches(Self { value: times(self.value, 1_000_000), ..self }.least_integer())
            }
            (Function::Subtract, [end, _]) if end.ty() == Type::Date => reaches(times(self.least_integer(), DAY)),
            _ if !operands.iter().all(|operand| is_exact_number(operand.ty())) || !is_exact_number(*ty) => None,
            (Function::Canonical, [inner]) => self.undo(inner),
            (Function::Cast, [inner]) if keeps_decimals(inner.ty(), *ty) => self.undo(inner),
            (Function::Cast, [inner]) if !matches!(ty, Type::Numeric(_)) => {
                // Halves round away from zero: 2.5 reaches 3, but -2.5 does not reach -2.
                let integer = self.least_integer();
                let is_strict = call("<=", [integer.clone(), number("0")]).fold();
                Self { value: call("-", [integer, number("0.5")]), is_strict }.undo(inner)
            }
            (Function::Math(MathFunction::Floor), [inner]) => Self::new(self.least_integer(), false).undo(inner),
            (Function::Add, [inner, other] | [other, inner]) if inner.mentions_now() => {
                Self { value: with("-", &self.value, other), ..self }.undo(inner)
            }
            (Function::Subtract, [inner, other]) if inner.mentions_now() => {
                Self { value: with("+", &self.value, other), ..self }.undo(inner)
            }
            (Function::Subtract, [other, inner]) => {
                let past = Self { value: with("-", other, &self.value), is_strict: !self.is_strict }.undo(inner)?;
                Some(CountThreshold { is_rising: !past.is_rising, ..past })
            }
            _ => self.undo_scaling(moving),
        }
    }

    /// Undoes a run of multiplications and divisions by positive constants, such as `x / 60 / 60`.
    ///
    /// A quotient is rounded, so `20 / 30.0 * 30.0` is a little over 20. But `x` has only so many decimals. So this finds
    /// the value of `x` that is nearest to the threshold, and runs the arithmetic on it. Either that value passes, or
    /// the next one is the first that does. That holds while rounding is less than half the distance between values.
    fn undo_scaling(self, moving: &Expr) -> Option<CountThreshold<'_>> {
        let mut inner = moving;
        let mut steps = Vec::new();
        while let Some((operand, operator, constant)) = as_scaling(inner) {
            steps.push((operator, as_numeric(constant.clone())));
            inner = operand;
        }
        let decimals = decimals_of(inner).filter(|_| (1..=MAX_SCALINGS).contains(&steps.len()))?;
        let is_scaled = inner.any(&|part| as_scaling(part).is_some() && part.mentions_now());
        let divisions = steps.iter().filter(|(operator, _)| *operator == "/").count();
        let greatest = magnitude(inner);
        if divisions > 0 && (is_scaled || decimals > MICROSECOND_DECIMALS || greatest > MAX_DIVIDEND) {
            return None;
        }

        // A quotient has at least the decimals of its dividend, so the added zero makes this one precise enough.
        let constants = |of| steps.iter().filter(move |(operator, _)| *operator == of).map(|(_, by)| by.clone());
        let mut estimate = constants("/").fold(self.value.clone(), |value, divisor| call("*", [value, divisor]));
        if let Some(factor) = constants("*").reduce(|this, that| call("*", [this, that]).fold()) {
            let zero = number(&format!("0.{}", "0".repeat(usize::from(decimals) + 2)));
            estimate = call("/", [call("+", [estimate, zero]), factor]);
        }
        let nearest = call("round", [estimate, Expr::Literal(i64::from(decimals).into(), Type::Int4)]).fold();
        let scaled = steps.into_iter().rev().fold(nearest.clone(), |value, (operator, by)| call(operator, [value, by]));
        let falls_short = |comparison| call(comparison, [scaled.clone(), self.value.clone()]);
        let is_strict = case(self.is_strict.clone(), falls_short("<="), falls_short("<")).fold();
        let threshold = Self { value: nearest.clone(), is_strict }.undo(inner)?;
        if divisions == 0 {
            return Some(threshold);
        }
        let error = divisions as f64 * QUOTIENT_ERROR;
        let sharp_below = 0.45 / 10_f64.powi(decimals.into()) / error;
        let blur = Blur { dividend: inner, nearest, sharp_below, widest: greatest * error };
        Some(CountThreshold { blur: (greatest >= 0.9 * sharp_below).then_some(blur), ..threshold })
    }

    /// The least integer that meets the condition, as a numeric.
    fn least_integer(self) -> Expr {
        let above = call("+", [call("floor", [self.value.clone()]), number("1")]);
        case(!self.is_strict, call("ceil", [self.value]), above).fold()
    }
}

/// The conditions under which a step of `moving`'s arithmetic overflows. `None` if a step can fail in another way.
pub(super) fn overflows(moving: &Expr) -> Option<Vec<CountThreshold<'_>>> {
    let mut thresholds = Vec::new();
    let mut step = moving;
    while is_exact_number(step.ty()) {
        if fails_itself(step) {
            let (least, most) = match step.ty() {
                Type::Int2 => (i16::MIN.into(), i16::MAX.into()),
                Type::Int4 => (i32::MIN.into(), i32::MAX.into()),
                Type::Int8 => (i64::MIN, i64::MAX),
                _ => return None,
            };
            let fits = NumberThreshold::new(Expr::bigint(least), false).undo(step)?;
            thresholds.push(CountThreshold { is_rising: !fits.is_rising, ..fits });
            thresholds.push(NumberThreshold::new(Expr::bigint(most), true).undo(step)?);
        }
        step = step.children().find(|operand| operand.mentions_now())?;
    }
    Some(thresholds)
}

/// Whether `ty` is an integer or a numeric. The rounding of floats cannot be undone.
pub(super) fn is_exact_number(ty: Type) -> bool {
    matches!(ty, Type::Int2 | Type::Int4 | Type::Int8 | Type::Numeric(_))
}

/// Reads `expr` as an operand, an operator and a positive constant. A division of integers does not count.
fn as_scaling(expr: &Expr) -> Option<(&Expr, &'static str, &Expr)> {
    let Expr::Call(function, operands, ty) = expr else { return None };
    match (function, &operands[..]) {
        _ if !is_exact_number(*ty) => None,
        (Function::Multiply, [inner, factor] | [factor, inner]) if is_positive(factor) => Some((inner, "*", factor)),
        (Function::Divide, [inner, divisor]) if matches!(ty, Type::Numeric(_)) && is_positive(divisor) => {
            Some((inner, "/", divisor))
        }
        _ => None,
    }
}

/// A bound on the absolute value of an exact number, which may be infinite.
fn magnitude(expr: &Expr) -> f64 {
    use Function::{Add, Canonical, Cast, Math, Subtract, Time};
    /// More seconds than the calendar has.
    const CALENDAR: f64 = 1e13;
    let is_calendar_time = |time: &Expr| {
        is_instant(time.ty()) || matches!(time, Expr::Call(Subtract, ends, _) if is_instant(ends[0].ty()))
    };
    let of_type = match expr.ty() {
        Type::Int2 | Type::Int4 => -f64::from(i32::MIN),
        Type::Int8 => -(i64::MIN as f64),
        Type::Numeric(Some((precision, scale))) => 10_f64.powi(i32::from(precision) - i32::from(scale)),
        _ => f64::INFINITY,
    };
    of_type.min(match expr {
        Expr::Call(Time(TimeFunction::Extract(Unit::Epoch)), of, _) if is_calendar_time(&of[0]) => CALENDAR,
        Expr::Call(Add | Subtract | Cast | Canonical | Math(MathFunction::Floor), operands, _) => {
            1.0 + operands.iter().map(magnitude).sum::<f64>()
        }
        _ => f64::INFINITY,
    })
}

/// How many decimals every value of `expr` has, if that is known.
fn decimals_of(expr: &Expr) -> Option<u16> {
    match (expr, expr.ty()) {
        (Expr::Call(Function::Cast, from, _), Type::Numeric(None)) => decimals_of(&from[0]),
        (Expr::Call(Function::Math(MathFunction::Floor), ..), _) => Some(0),
        (_, ty) => decimals_of_type(ty),
    }
}

fn decimals_of_type(ty: Type) -> Option<u16> {
    if let Type::Numeric(fixed) = ty { fixed.map(|(_, scale)| scale) } else { Some(0) }
}

/// Whether a cast between these types of number never rounds.
fn keeps_decimals(from: Type, to: Type) -> bool {
    decimals_of_type(from).unwrap_or(u16::MAX) <= decimals_of_type(to).unwrap_or(u16::MAX)
}

/// Whether `constant` is a positive literal of no extreme size.
fn is_positive(constant: &Expr) -> bool {
    let is_literal = matches!(constant, Expr::Literal(Value::Word(_) | Value::Bytes(_), _));
    let is = |comparison, limit| call(comparison, [constant.clone(), number(limit)]).fold() == Expr::boolean(true);
    is_literal && is(">", "1e-100") && is("<", "1e100")
}
