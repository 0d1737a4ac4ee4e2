//! Numerics of everyday size, computed in machine integers. See `journal/everyday-numerics.md`.
//!
//! Invariant: each operation gives the same value and scale as its namesake on [`Numeric`], or else `None`. The caller
//! then repeats it on [`Numeric`], which also reports any error.

use std::cmp::Ordering;

use deltaflow_model::Type;

use super::{Numeric, Rounding, SIGNIFICANT_DIGITS, quotient_scale};

/// The number `coefficient / 10^scale`, with a scale of at most [`Decimal::MAX_SCALE`].
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Decimal {
    pub(super) coefficient: i128,
    pub(super) scale: u32,
}

/// Every power of ten that fits in a coefficient.
pub(super) const POWERS: [u128; Decimal::MAX_SCALE as usize + 1] = {
    let mut powers = [1; _];
    let mut exponent = 1;
    while exponent < powers.len() {
        powers[exponent] = 10 * powers[exponent - 1];
        exponent += 1;
    }
    powers
};

impl Decimal {
    pub(super) const MAX_SCALE: u32 = 38;

    #[inline]
    pub(crate) fn new(coefficient: impl Into<i128>, scale: u32) -> Self {
        debug_assert!(scale <= Self::MAX_SCALE, "a decimal cannot have {scale} decimals");
        Self { coefficient: coefficient.into(), scale }
    }

    #[inline]
    fn checked(coefficient: i128, scale: u32) -> Option<Self> {
        (scale <= Self::MAX_SCALE).then_some(Self { coefficient, scale })
    }

    pub(crate) fn coefficient(self) -> i128 {
        self.coefficient
    }

    pub(crate) fn scale(self) -> u32 {
        self.scale
    }

    pub(crate) fn is_zero(self) -> bool {
        self.coefficient == 0
    }

    #[inline]
    pub(crate) fn negate(self) -> Option<Self> {
        Some(Self { coefficient: self.coefficient.checked_neg()?, ..self })
    }

    #[inline]
    pub(crate) fn abs(self) -> Option<Self> {
        Some(Self { coefficient: self.coefficient.checked_abs()?, ..self })
    }

    #[inline]
    pub(crate) fn plus(self, other: Self) -> Option<Self> {
        let (left, right, scale) = self.aligned(other)?;
        Some(Self::new(left.checked_add(right)?, scale))
    }

    #[inline]
    pub(crate) fn minus(self, other: Self) -> Option<Self> {
        self.plus(other.negate()?)
    }

    #[inline]
    pub(crate) fn times(self, other: Self) -> Option<Self> {
        Self::checked(product(self.coefficient, other.coefficient)?, self.scale + other.scale)
    }

    #[inline]
    pub(crate) fn remainder(self, divisor: Self) -> Option<Self> {
        let (dividend, divisor, scale) = self.aligned(divisor)?;
        Some(Self::new(dividend.checked_rem(divisor)?, scale))
    }

    #[inline]
    pub(crate) fn compare(self, other: Self) -> Option<Ordering> {
        self.aligned(other).map(|(left, right, _)| left.cmp(&right))
    }

    /// Divides, to the scale that PostgreSQL chooses.
    #[inline]
    pub(crate) fn over(self, divisor: Self) -> Option<Self> {
        let scale = quotient_scale(self.leading_group(), divisor.leading_group(), self.scale.max(divisor.scale));
        let (dividend, divisor) = self.fraction(divisor, scale)?;
        Self::checked(quotient(dividend, divisor, Rounding::Nearest)?, scale)
    }

    /// The result of [`Self::over`], rounded to `scale` decimals. This usually takes one division of integers.
    ///
    /// PostgreSQL rounds twice, first to its own scale `s`. Let the exact result be `a / b` units of the last wanted
    /// decimal. Unless it is a multiple of half a unit, it is at least `1 / 2b` from one, so the first rounding cannot
    /// change the second if `10^(s - scale) > b`. And `s` gives the quotient more than 16 digits, which means that
    /// `10^(s - scale) * a / b > 10^16`. So one rounding is enough whenever `a <= 10^16`.
    #[inline]
    pub(crate) fn over_rounded(self, divisor: Self, scale: u32, rounding: Rounding) -> Option<Self> {
        match self.fraction(divisor, scale) {
            Some((a, b)) if a.unsigned_abs() <= POWERS[SIGNIFICANT_DIGITS as usize] => {
                Self::checked(quotient(a, b, rounding)?, scale)
            }
            _ => self.over(divisor)?.round(scale, rounding),
        }
    }

    /// Rounds or pads to `scale` decimals.
    #[inline]
    pub(crate) fn round(self, scale: u32, rounding: Rounding) -> Option<Self> {
        let coefficient = match scale.checked_sub(self.scale) {
            Some(missing) => shifted(self.coefficient, missing)?,
            None => quotient(self.coefficient, POWERS[(self.scale - scale) as usize] as i128, rounding)?,
        };
        Self::checked(coefficient, scale)
    }

    /// The same number with no more decimals than it needs.
    #[inline]
    pub(crate) fn trim(mut self) -> Self {
        while self.scale > 0 {
            let (tens, units) = divide(self.coefficient.unsigned_abs(), 10);
            if units != 0 {
                break;
            }
            self = Self::new(self.coefficient.signum() * tens as i128, self.scale - 1);
        }
        self
    }

    /// The number as a column of the numeric type `ty` would hold it.
    #[inline]
    pub(crate) fn fit(self, ty: Type) -> Option<Self> {
        let Type::Numeric(Some((precision, scale))) = ty else { return Some(self) };
        let limit = POWERS.get(usize::from(precision)).copied().unwrap_or(u128::MAX);
        self.round(scale.into(), Rounding::Nearest).filter(|rounded| rounded.coefficient.unsigned_abs() < limit)
    }

    /// The nearest float, if both the coefficient and the power of ten are exact as floats. The division's own
    /// rounding is then the only one.
    #[inline]
    pub(crate) fn to_float(self) -> Option<f64> {
        let is_exact = self.coefficient.unsigned_abs() < 1 << f64::MANTISSA_DIGITS && self.scale <= f64::DIGITS;
        is_exact.then(|| self.coefficient as i64 as f64 / POWERS[self.scale as usize] as i64 as f64)
    }

    /// Two integers whose exact quotient is the coefficient of `self / divisor` at `scale` decimals.
    #[inline]
    fn fraction(self, divisor: Self, scale: u32) -> Option<(i128, i128)> {
        let wanted = scale + divisor.scale;
        Some(match wanted.checked_sub(self.scale) {
            Some(missing) => (shifted(self.coefficient, missing)?, divisor.coefficient),
            None => (self.coefficient, shifted(divisor.coefficient, self.scale - wanted)?),
        })
    }

    /// The place and the value of the first digit, in base 10,000.
    #[inline]
    fn leading_group(self) -> (i32, u32) {
        let magnitude = self.coefficient.unsigned_abs();
        let Some(first) = u64::try_from(magnitude).map_or_else(|_| magnitude.checked_ilog10(), u64::checked_ilog10)
        else {
            return (0, 0);
        };
        let place = (first as i32 - self.scale as i32).div_euclid(4);
        let leading = match 4 * place + self.scale as i32 {
            dropped @ 0.. => divide(magnitude, POWERS[dropped as usize]).0,
            missing => magnitude * POWERS[missing.unsigned_abs() as usize],
        };
        (place, leading as u32)
    }

    /// Both coefficients at the larger of the two scales, and that scale.
    #[inline]
    fn aligned(self, other: Self) -> Option<(i128, i128, u32)> {
        let scale = self.scale.max(other.scale);
        Some((shifted(self.coefficient, scale - self.scale)?, shifted(other.coefficient, scale - other.scale)?, scale))
    }
}

impl From<Decimal> for Numeric {
    fn from(decimal: Decimal) -> Self {
        Self::new(decimal.coefficient, decimal.scale)
    }
}

impl Numeric {
    /// The same number as a decimal, if it is small enough.
    pub(super) fn to_decimal(&self) -> Option<Decimal> {
        Decimal::checked(i128::try_from(&self.coefficient).ok()?, self.scale)
    }
}

/// `coefficient * 10^places`.
#[inline]
pub(super) fn shifted(coefficient: i128, places: u32) -> Option<i128> {
    if places == 0 { Some(coefficient) } else { product(coefficient, *POWERS.get(places as usize)? as i128) }
}

/// Multiplies. Factors that fit in 64 bits take one instruction, and need no check.
#[inline]
fn product(a: i128, b: i128) -> Option<i128> {
    match (i64::try_from(a), i64::try_from(b)) {
        (Ok(a), Ok(b)) => Some(i128::from(a) * i128::from(b)),
        _ => a.checked_mul(b),
    }
}

/// The quotient and the remainder. Operands that fit in 64 bits take one instruction, and wider ones a library call.
#[inline]
pub(super) fn divide(dividend: u128, divisor: u128) -> (u128, u128) {
    let quotient = match (u64::try_from(dividend), u64::try_from(divisor)) {
        (Ok(dividend), Ok(divisor)) => (dividend / divisor).into(),
        _ => dividend / divisor,
    };
    (quotient, dividend - quotient * divisor)
}

#[inline]
fn quotient(dividend: i128, divisor: i128, rounding: Rounding) -> Option<i128> {
    let is_negative = (dividend < 0) != (divisor < 0);
    let divisor = Some(divisor.unsigned_abs()).filter(|&divisor| divisor != 0)?;
    let (truncated, remainder) = divide(dividend.unsigned_abs(), divisor);
    let is_away = match rounding {
        Rounding::Nearest => remainder >= divisor - remainder,
        Rounding::TowardZero => false,
        Rounding::Up => remainder != 0 && !is_negative,
        Rounding::Down => remainder != 0 && is_negative,
    };
    let magnitude = i128::try_from(truncated + u128::from(is_away)).ok()?;
    Some(if is_negative { -magnitude } else { magnitude })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Numbers beside the powers of ten and of two, where digits carry and integers overflow.
    fn edges() -> impl Iterator<Item = Decimal> {
        let tens = [0, 1, 3, 4, 8, 15, 16, 17, 19, 20, 37].map(|exponent| POWERS[exponent] as i128);
        let centres = tens.into_iter().chain([6, 60, 5 * tens[6], 1 << 63, 1 << 64, i128::MAX - 1]);
        let coefficients = centres.flat_map(|centre| [centre - 1, centre, centre + 1, -centre, 1 - centre]);
        coefficients.flat_map(|coefficient| [0, 1, 6, 17, 38].map(|scale| Decimal::new(coefficient, scale)))
    }

    fn assert_agree(decimal: Option<Decimal>, numeric: impl FnOnce() -> Numeric, operands: &[Decimal]) {
        if let Some(decimal) = decimal {
            assert_eq!(Numeric::from(decimal).to_string(), numeric().to_string(), "for {operands:?}");
        }
    }

    #[test]
    fn decimals_agree_with_numerics() {
        let roundings = [(0, Rounding::Down), (0, Rounding::Up), (0, Rounding::Nearest), (2, Rounding::TowardZero)];
        for a in edges() {
            let this = || Numeric::from(a);
            assert_agree(Some(a.trim()), || this().trim(), &[a]);
            let money = Type::Numeric(Some((6, 2)));
            assert_agree(a.fit(money), || this().fit(money).unwrap(), &[a]);
            for (scale, rounding) in roundings {
                assert_agree(a.round(scale, rounding), || this().round(scale as i32, rounding), &[a]);
            }
            for b in edges() {
                let quotient = || this().over(b.into()).unwrap();
                assert_agree(a.minus(b), || this().minus(b.into()), &[a, b]);
                assert_agree(a.times(b), || this().times(b.into()), &[a, b]);
                assert_agree(a.remainder(b), || this().remainder(b.into()).unwrap(), &[a, b]);
                assert_agree(a.over(b), quotient, &[a, b]);
                for (scale, rounding) in roundings {
                    let rounded = || quotient().round(scale as i32, rounding);
                    assert_agree(a.over_rounded(b, scale, rounding), rounded, &[a, b]);
                }
            }
        }
    }

    #[test]
    fn decimals_are_stored_as_numerics_are() {
        for decimal in edges() {
            let mut expected = Vec::new();
            Numeric::from(decimal).encode_any(&mut expected);
            let mut encoded = Vec::new();
            decimal.encode(&mut encoded);
            assert_eq!(encoded, expected, "for {decimal:?}");
            assert_agree(Decimal::decode(&encoded), || decimal.into(), &[decimal]);
            assert!(Decimal::decode(&encoded).is_some() || decimal.coefficient.unsigned_abs() > POWERS[36]);
        }
    }
}
