//! Mathematical functions. Those of floats come from libraries and not the system, so that every node gets the same bits.
//! Where the C library under PostgreSQL nearly always gives the nearest double, they come from `pxfm`, which always does.

use deltaflow_model::{Code, Error, Result, Type};

use super::Evaluated;
use super::arithmetic::{checked_float, checked_integer};
use super::call::Call;
use crate::numeric::{Numeric, Rounding};
use crate::types::TypeFamily;
use crate::{MathFunction, errors};

pub(super) fn apply(function: MathFunction, call: &Call<'_>) -> Evaluated {
    match call.family_of(0) {
        _ if function == MathFunction::WidthBucket => width_bucket(call),
        TypeFamily::Integer => of_integers(function, call),
        TypeFamily::Float => of_floats(function, call),
        _ => of_numerics(function, call),
    }
}

fn of_integers(function: MathFunction, call: &Call<'_>) -> Evaluated {
    use MathFunction::*;
    let ty = call.ty;
    // As in C, a smallint is shifted as an integer, and only the low bits of the distance count.
    let distance = move |bits: i64| bits & if ty == Type::Int8 { 63 } else { 31 };
    match function {
        Abs => call.map(|a: i64| checked_integer(a.checked_abs(), ty)),
        Gcd => call.map2(|a, b| checked_integer(gcd(a, b).try_into().ok(), ty)),
        Lcm => call
            .map2(|a, b| checked_integer((i128::from(a) * i128::from(b) / gcd(a, b).max(1)).abs().try_into().ok(), ty)),
        BitAnd => call.map2(|a: i64, b: i64| a & b),
        BitOr => call.map2(|a: i64, b: i64| a | b),
        BitXor => call.map2(|a: i64, b: i64| a ^ b),
        BitNot => call.map(|a: i64| !a),
        ShiftRight => call.map2(|a: i64, bits| a >> distance(bits)),
        ShiftLeft => call.map2(|a: i64, bits| match (a << distance(bits), ty) {
            (shifted, Type::Int2) => i64::from(shifted as i16),
            (shifted, Type::Int4) => i64::from(shifted as i32),
            (shifted, _) => shifted,
        }),
        _ => unreachable!("{function:?} takes no integers"),
    }
}

fn gcd(a: i64, b: i64) -> i128 {
    if b == 0 { i128::from(a).abs() } else { gcd(b, a.wrapping_rem(b)) }
}

/// Computes `width_bucket`. A value before the first bound is in bucket 0, and one at or past the second bound is in
/// bucket `count + 1`.
fn width_bucket(call: &Call<'_>) -> Evaluated {
    let invalid =
        || errors::invalid_argument("width_bucket needs a number, two different finite bounds and a positive count");
    call.strictly(|row| {
        let readers = [0, 1, 2].map(|argument| call.reader(argument));
        let count = call.reader(3).read::<i64>(row);
        let passed = if call.family_of(0) == TypeFamily::Float {
            let [value, low, high]: [f64; 3] = readers.map(|reader| reader.read(row));
            let passed =
                if value == high { count as f64 } else { (count as f64 * (value - low) / (high - low)).floor() };
            (low != high && low.is_finite() && high.is_finite() && !passed.is_nan()).then_some(passed as i64)
        } else {
            let [value, low, high]: [Numeric; 3] = readers.map(|reader| reader.read(row));
            let passed = value.minus(low.clone()).times(count.into()).divide(high.minus(low), 0, Rounding::Down).ok();
            passed.map(|passed| passed.to_integer().unwrap_or(if passed.is_negative() { -1 } else { count }))
        };
        checked_integer(Some(passed.filter(|_| count > 0).ok_or_else(invalid)?.clamp(-1, count) + 1), Type::Int4)
    })
}

fn of_floats(function: MathFunction, call: &Call<'_>) -> Evaluated {
    use MathFunction::*;
    const RADIANS_PER_DEGREE: f64 = std::f64::consts::PI / 180.0;
    let scaled = |a: f64, result: f64| checked_float(result, Type::Float8, a.is_infinite(), a == 0.0);
    let partial = |function: fn(f64) -> f64| {
        call.map(|a: f64| match function(a) {
            result if result.is_nan() && !a.is_nan() => Err(Error::new(Code::OutOfRange, "input is out of range")),
            result => Ok(result),
        })
    };
    match function {
        Abs => call.map(f64::abs),
        Sign => call.map(|a: f64| f64::from(i8::from(a > 0.0) - i8::from(a < 0.0))),
        Round => call.map(f64::round_ties_even),
        Trunc => call.map(f64::trunc),
        Ceil => call.map(f64::ceil),
        Floor => call.map(f64::floor),
        Sqrt => call.map(|a: f64| if a < 0.0 { Err(errors::negative_root()) } else { Ok(a.sqrt()) }),
        Cbrt => call.map(libm::cbrt),
        Power => call.map2(power),
        Exp => call.map(|a: f64| checked_float(pxfm::f_exp(a), Type::Float8, a.is_infinite(), a.is_infinite())),
        Ln => call.map(|a| positive(a).map(pxfm::f_log)),
        Log => call.map(|a| positive(a).map(libm::log10)),
        Sin => partial(pxfm::f_sin),
        Cos => partial(pxfm::f_cos),
        Tan => partial(pxfm::f_tan),
        Asin => partial(pxfm::f_asin),
        Acos => partial(pxfm::f_acos),
        Atan => call.map(pxfm::f_atan),
        Asinh => call.map(libm::asinh),
        Acosh => partial(|a| if a < 1.0 { f64::NAN } else { libm::acosh(a) }),
        Atanh => partial(libm::atanh),
        Sinh => call.map(libm::sinh),
        Cosh => call.map(libm::cosh),
        Tanh => call.map(libm::tanh),
        Atan2 => call.map2(pxfm::f_atan2),
        Radians => call.map(|a: f64| scaled(a, a * RADIANS_PER_DEGREE)),
        Degrees => call.map(|a: f64| scaled(a, a / RADIANS_PER_DEGREE)),
        _ => unreachable!("{function:?} takes no floats"),
    }
}

fn of_numerics(function: MathFunction, call: &Call<'_>) -> Evaluated {
    use MathFunction::*;
    let round = |rounding| {
        let number = call.reader(0);
        call.strictly(|row| {
            number.read::<Numeric>(row).round(call.optional::<i64>(1, row).unwrap_or(0) as i32, rounding)
        })
    };
    match function {
        Abs => call.map(Numeric::abs),
        Sign => call.map(Numeric::sign),
        Round => round(Rounding::Nearest),
        Trunc => round(Rounding::TowardZero),
        Ceil => round(Rounding::Up),
        Floor => round(Rounding::Down),
        Div => call.map2(|a: Numeric, b| a.divide(b, 0, Rounding::TowardZero)),
        Scale => call.map(|a: Numeric| i64::from(a.scale())),
        TrimScale => call.map(Numeric::trim),
        Sqrt => call.map(Numeric::sqrt),
        Deviation => call.map(Numeric::deviation),
        Power => call.map2(Numeric::power),
        Exp => call.map(Numeric::exp),
        Ln => call.map(Numeric::ln),
        Log if call.columns.len() == 1 => call.map(|a: Numeric| a.log(10.into())),
        Log => call.map2(|base, a: Numeric| a.log(base)),
        _ => unreachable!("{function:?} takes no numerics"),
    }
}

fn positive(float: f64) -> Result<f64> {
    if float <= 0.0 { Err(errors::bad_logarithm(float == 0.0)) } else { Ok(float) }
}

fn power(base: f64, exponent: f64) -> Result<f64> {
    if base == 0.0 && exponent < 0.0 {
        return Err(errors::zero_to_negative_power());
    }
    if base < 0.0 && exponent.floor() < exponent {
        return Err(errors::complex_power());
    }
    let unbounded = base.is_infinite() || exponent.is_infinite();
    checked_float(pxfm::f_pow(base, exponent), Type::Float8, unbounded, unbounded || base == 0.0)
}
