//! Exact decimal numbers, which keep their scale through arithmetic as PostgreSQL's do: `1.50 * 2.0` is `3.000`.
//!
//! There is no infinity, and [`nan`] has the one value that is no number. Up to 38 digits need no allocation.

mod decimal;
mod digits;
mod elementary;
mod encoding;
mod nan;

use dashu_int::ops::{BitTest, DivRem, UnsignedAbs};
use dashu_int::{IBig, UBig};
use deltaflow_model::{Result, Type};

pub(crate) use decimal::Decimal;
pub(crate) use digits::{from_digits, infinite};
pub(crate) use encoding::{comparable, implied_zeros};
pub(crate) use nan::NAN;

use crate::{errors, work};

/// The number `coefficient / 10^scale`.
#[derive(Clone, Debug, Default)]
pub(crate) struct Numeric {
    coefficient: IBig,
    scale: u32,
}

/// The maximum numbers of digits before the point and after it.
const MAX_WHOLE_DIGITS: i32 = 131_072;
const MAX_SCALE: i32 = 16_383;
/// The maximum number of digits in all.
pub(crate) const MAX_DIGITS: usize = (MAX_WHOLE_DIGITS + MAX_SCALE) as usize;
/// The highest precision that a type may declare. A computed type has this precision when only its scale is known.
pub const MAX_PRECISION: u16 = 1000;
/// The minimum number of significant digits in an inexact result.
const SIGNIFICANT_DIGITS: i32 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rounding {
    /// Rounds to the nearest value, and halves away from zero.
    Nearest,
    TowardZero,
    Up,
    Down,
}

impl Numeric {
    pub(crate) fn new(coefficient: impl Into<IBig>, scale: u32) -> Self {
        Self { coefficient: coefficient.into(), scale }
    }

    /// The exact value of a float, or `None` if the float is not finite.
    pub(crate) fn exactly(float: f64) -> Option<Self> {
        let (mantissa, exponent) = dashu_base::FloatEncoding::decode(float).ok()?;
        if mantissa == 0 {
            return Some(Self::default());
        }
        let zeros = mantissa.trailing_zeros();
        let mantissa = IBig::from(mantissa >> zeros);
        let exponent = i32::from(exponent) + zeros as i32;
        let shift = exponent.unsigned_abs();
        Some(match exponent {
            0.. => Self::new(mantissa << shift as usize, 0),
            _ => Self::new(mantissa * UBig::from(5_u8).pow(shift as usize), shift),
        })
    }

    pub(crate) fn scale(&self) -> u32 {
        self.scale
    }

    pub(crate) fn is_zero(&self) -> bool {
        self.coefficient.is_zero()
    }

    pub(crate) fn is_negative(&self) -> bool {
        self.coefficient < IBig::ZERO
    }

    pub(crate) fn negate(self) -> Self {
        Self::new(-self.coefficient, self.scale)
    }

    pub(crate) fn abs(self) -> Self {
        Self::new(self.coefficient.unsigned_abs(), self.scale)
    }

    pub(crate) fn sign(self) -> Self {
        Self::new(self.coefficient.signum(), 0)
    }

    pub(crate) fn plus(self, other: Self) -> Self {
        let (left, right, scale) = self.aligned(other);
        Self::new(left + right, scale)
    }

    pub(crate) fn minus(self, other: Self) -> Self {
        self.plus(other.negate())
    }

    pub(crate) fn times(self, other: Self) -> Self {
        let product = Self::new(self.coefficient * other.coefficient, self.scale + other.scale);
        if product.scale > MAX_SCALE as u32 { product.round(MAX_SCALE, Rounding::Nearest) } else { product }
    }

    /// Divides, to the scale that PostgreSQL chooses.
    pub(crate) fn over(self, divisor: Self) -> Result<Self> {
        let scale = quotient_scale(self.leading_group(), divisor.leading_group(), self.scale.max(divisor.scale));
        self.divide(divisor, scale, Rounding::Nearest)
    }

    pub(crate) fn divide(self, divisor: Self, scale: u32, rounding: Rounding) -> Result<Self> {
        if divisor.is_zero() {
            return Err(errors::division_by_zero());
        }
        let (dividend, divisor, _) = self.aligned(divisor);
        Ok(Self::new(quotient(dividend * ten_to(scale), &divisor, rounding), scale))
    }

    pub(crate) fn remainder(self, divisor: Self) -> Result<Self> {
        if divisor.is_zero() {
            return Err(errors::division_by_zero());
        }
        let (dividend, divisor, scale) = self.aligned(divisor);
        Ok(Self::new(dividend % divisor, scale))
    }

    /// Rounds or pads to `scale` decimals. A negative scale rounds to tens, hundreds and so on.
    pub(crate) fn round(self, scale: i32, rounding: Rounding) -> Self {
        let scale = scale.clamp(-MAX_WHOLE_DIGITS - 1, MAX_SCALE);
        let coefficient = match self.scale as i32 - scale {
            0 => self.coefficient,
            missing @ ..0 => self.coefficient * ten_to(missing.unsigned_abs()),
            surplus => quotient(self.coefficient, &ten_to(surplus as u32), rounding),
        };
        match scale {
            0.. => Self::new(coefficient, scale as u32),
            _ => Self::new(coefficient * ten_to(scale.unsigned_abs()), 0),
        }
    }

    /// The same number with no more decimals than it needs.
    pub(crate) fn trim(self) -> Self {
        let zeros = self.with_digits(|digits| digits.iter().rev().take_while(|&&digit| digit == b'0').count());
        let scale = if self.is_zero() { 0 } else { self.scale.saturating_sub(zeros as u32) };
        self.round(scale as i32, Rounding::TowardZero)
    }

    /// The number as a column of the numeric type `ty` would hold it.
    pub(crate) fn fit(self, ty: Type) -> Result<Self> {
        let Type::Numeric(Some((precision, scale))) = ty else { return Ok(self) };
        let rounded = self.round(scale.into(), Rounding::Nearest);
        if rounded.with_digits(<[u8]>::len) > precision.into() {
            return Err(errors::field_overflow(precision, scale));
        }
        Ok(rounded)
    }

    /// Fails if the number has too many digits. Every operation that can grow a number without limit ends with this
    /// check.
    pub(crate) fn bounded(self) -> Result<Self> {
        let surely_small = self.coefficient.bit_len() < 3 * MAX_WHOLE_DIGITS as usize;
        if surely_small || self.whole_digits() <= MAX_WHOLE_DIGITS { Ok(self) } else { Err(errors::numeric_overflow()) }
    }

    /// The nearest integer, if it fits.
    pub(crate) fn to_integer(&self) -> Option<i64> {
        self.clone().round(0, Rounding::Nearest).coefficient.try_into().ok()
    }

    /// The nearest float, which may be infinite.
    pub(crate) fn to_float(&self) -> f64 {
        let quickly = self.to_decimal().and_then(Decimal::to_float);
        quickly.unwrap_or_else(|| self.to_string().parse().expect("digits are a float"))
    }

    /// The `n` for which `10^(n-1) <= |self| < 10^n`.
    pub(crate) fn whole_digits(&self) -> i32 {
        self.with_digits(<[u8]>::len) as i32 - self.scale as i32
    }

    /// The place and the value of the first digit, in base 10,000.
    fn leading_group(&self) -> (i32, u32) {
        if self.is_zero() {
            return (0, 0);
        }
        let first = self.whole_digits() - 1;
        let leading = self.with_digits(|digits| {
            let padded = digits.iter().chain(std::iter::repeat(&b'0')).take(first.rem_euclid(4) as usize + 1);
            padded.fold(0, |group, digit| 10 * group + u32::from(digit - b'0'))
        });
        (first.div_euclid(4), leading)
    }

    /// Both coefficients at the larger of the two scales, and that scale.
    fn aligned(self, other: Self) -> (IBig, IBig, u32) {
        let scale = self.scale.max(other.scale);
        let widen = |number: Self| match scale - number.scale {
            0 => number.coefficient,
            missing => number.coefficient * ten_to(missing),
        };
        (widen(self), widen(other), scale)
    }
}

impl From<i64> for Numeric {
    fn from(integer: i64) -> Self {
        Self::new(integer, 0)
    }
}

/// The type of numerics that have this scale, and at most this many digits before the point.
pub(crate) fn numeric_type(whole_digits: i32, scale: i32) -> Type {
    let precision = (whole_digits.max(0) + scale).clamp(1, MAX_PRECISION.into()) as u16;
    Type::Numeric((scale < MAX_PRECISION.into()).then_some((precision, scale as u16)))
}

/// The maximum number of digits before the point in a value of an exact type, if the type has one.
pub(crate) fn whole_digits_of(ty: Type) -> Option<i32> {
    match ty {
        Type::Int2 => Some(5),
        Type::Int4 => Some(10),
        Type::Int8 => Some(19),
        Type::Numeric(Some((precision @ ..MAX_PRECISION, scale))) => Some(i32::from(precision) - i32::from(scale)),
        _ => None,
    }
}

/// The scale of every value of an exact type, if they all have one.
pub(crate) fn scale_of(ty: Type) -> Option<i32> {
    match ty {
        Type::Int2 | Type::Int4 | Type::Int8 => Some(0),
        Type::Numeric(Some((_, scale))) => Some(scale.into()),
        _ => None,
    }
}

/// The scale that PostgreSQL gives a quotient. It counts digits in groups of four, so each operand is given by the
/// place and the value of its first digit in base 10,000.
fn quotient_scale(dividend: (i32, u32), divisor: (i32, u32), operand_scale: u32) -> u32 {
    let place = dividend.0 - divisor.0 - i32::from(dividend.1 <= divisor.1);
    inexact_scale(4 * place, operand_scale)
}

/// The scale for an inexact result of about `10^magnitude`, whose operands had `operand_scale` decimals.
fn inexact_scale(magnitude: i32, operand_scale: u32) -> u32 {
    (SIGNIFICANT_DIGITS - magnitude).max(operand_scale as i32).min(MAX_PRECISION.into()) as u32
}

/// Charges the [work] of multiplying, dividing or printing numbers of this many bits, which grows faster than linearly.
fn charge_for_bits(bits: usize) {
    let words = bits / 64;
    if words > 2 {
        work::spend(16 * words * words.isqrt());
    }
}

fn ten_to(power: u32) -> IBig {
    let large = || {
        charge_for_bits(3 * power as usize);
        IBig::from(10).pow(power as usize)
    };
    10_u128.checked_pow(power).map_or_else(large, IBig::from)
}

fn quotient(dividend: IBig, divisor: &IBig, rounding: Rounding) -> IBig {
    charge_for_bits(dividend.bit_len());
    let negative = dividend.sign() != divisor.sign();
    let (truncated, remainder) = dividend.div_rem(divisor);
    let away = match rounding {
        _ if remainder.is_zero() => false,
        Rounding::Nearest => remainder.unsigned_abs() << 1 >= divisor.unsigned_abs(),
        Rounding::TowardZero => false,
        Rounding::Up => !negative,
        Rounding::Down => negative,
    };
    truncated + i8::from(away) * if negative { -1 } else { 1 }
}
