//! Roots, powers and logarithms of numerics, each to the scale that PostgreSQL would choose.

use std::f64::consts::{LN_10, LOG10_E};

use dashu_int::IBig;
use dashu_int::ops::{BitTest, SquareRoot, UnsignedAbs};
use deltaflow_model::{Code, Error, Result};

use super::{Numeric, Rounding, charge_for_bits, inexact_scale, ten_to};
use crate::errors;

/// Extra digits that intermediate results carry, to absorb their rounding errors.
const GUARD_DIGITS: u32 = 24;
/// The least argument for which `exp` overflows. It also bounds the work that `exp` does.
const MAX_EXPONENT: f64 = 6000.0;

impl Numeric {
    pub(crate) fn sqrt(self) -> Result<Self> {
        let scale = inexact_scale(2 * self.leading_group().0 + 1, self.scale);
        self.sqrt_to(scale)
    }

    /// The square root of a variance, at the variance's own scale.
    pub(crate) fn deviation(self) -> Result<Self> {
        let scale = self.scale;
        self.sqrt_to(scale)
    }

    fn sqrt_to(self, scale: u32) -> Result<Self> {
        if self.is_negative() {
            return Err(errors::negative_root());
        }
        Ok(self.root(scale + 1).nearest(scale))
    }

    pub(crate) fn exp(self) -> Result<Self> {
        let scale = inexact_scale((self.to_float() * LOG10_E).clamp(-2000.0, 2000.0) as i32, self.scale);
        self.exp_to(scale)
    }

    pub(crate) fn ln(self) -> Result<Self> {
        let scale = inexact_scale(self.ln_magnitude()?, self.scale);
        Ok(self.ln_to(scale + GUARD_DIGITS).nearest(scale))
    }

    pub(crate) fn log(self, base: Self) -> Result<Self> {
        let base_magnitude = base.ln_magnitude()?;
        let magnitude = self.ln_magnitude()?;
        let scale = inexact_scale(magnitude - base_magnitude, self.scale.max(base.scale));
        let working = scale + GUARD_DIGITS + 2 * base_magnitude.unsigned_abs();
        self.ln_to(working).divide(base.ln_to(working), scale, Rounding::Nearest)
    }

    pub(crate) fn power(self, exponent: Self) -> Result<Self> {
        let exponent_scale = exponent.scale;
        let exponent = exponent.trim();
        let whole = exponent.to_integer().and_then(|whole| i32::try_from(whole).ok()).filter(|_| exponent.scale == 0);
        if self.is_zero() && exponent.is_negative() {
            return Err(errors::zero_to_negative_power());
        }
        if self.is_negative() && exponent.scale > 0 {
            return Err(errors::complex_power());
        }
        if self.is_zero() || exponent.is_zero() {
            let scale = inexact_scale(0, if whole.is_some() { self.scale } else { 0 });
            return Ok(Self::from(i64::from(exponent.is_zero())).nearest(scale));
        }
        let logarithm = self.clone().abs().rough_ln() * exponent.to_float();
        let scale = match whole {
            Some(_) => inexact_scale(0, self.scale),
            None => inexact_scale((logarithm * LOG10_E).max(-2000.0) as i32, self.scale.max(exponent_scale)),
        };
        match whole {
            Some(whole)
                if whole.unsigned_abs() as usize * (self.coefficient.bit_len() + self.scale as usize) < 1 << 15 =>
            {
                self.small_power(whole, scale)
            }
            _ if logarithm < MAX_EXPONENT => self.power_by_logarithm(exponent, logarithm, scale),
            _ => Err(Error::new(Code::TooLarge, "a power of a numeric may have at most 2,600 digits")),
        }
    }

    fn small_power(self, exponent: i32, scale: u32) -> Result<Self> {
        let times = exponent.unsigned_abs();
        let power = Self::new(self.coefficient.pow(times as usize), self.scale * times);
        if exponent < 0 { Self::from(1).divide(power, scale, Rounding::Nearest) } else { Ok(power.nearest(scale)) }
    }

    fn power_by_logarithm(self, exponent: Self, logarithm: f64, scale: u32) -> Result<Self> {
        let negative = self.is_negative() && exponent.coefficient.bit(0);
        let whole_digits = (logarithm * LOG10_E) as u32 + exponent.whole_digits().max(0) as u32;
        let magnitude = self.abs().ln_to(scale + GUARD_DIGITS + whole_digits).times(exponent).exp_to(scale)?;
        Ok(if negative { magnitude.negate() } else { magnitude })
    }

    /// Computes `exp` to `scale` decimals. It halves the argument until the Taylor series converges quickly, and then
    /// squares the sum once for each halving.
    fn exp_to(self, scale: u32) -> Result<Self> {
        let rough = self.to_float();
        if rough.abs() >= MAX_EXPONENT {
            return if rough < 0.0 { Ok(Self::new(0, scale)) } else { Err(errors::numeric_overflow()) };
        }
        const HALVINGS: usize = 20;
        let working = scale + GUARD_DIGITS + (rough * LOG10_E) as u32;
        let one = ten_to(working);
        let small = self.nearest(working).coefficient / (1 << HALVINGS);
        let mut sum = IBig::ZERO;
        let mut term = one.clone();
        let mut index = 0;
        while !term.is_zero() {
            charge_for_bits(one.bit_len());
            index += 1;
            sum += &term;
            term = term * &small / &one / index;
        }
        let result = (0..HALVINGS).fold(sum, |root, _| &root * &root / &one);
        Ok(Self::new(result, working).nearest(scale))
    }

    /// Computes `ln` to `working` decimals. It takes square roots until the argument is near 1, where the series for
    /// `ln x = 2 atanh((x - 1) / (x + 1))` converges quickly.
    fn ln_to(mut self, working: u32) -> Self {
        let mut doublings = 1;
        while self.rough_ln().abs() > 0.01 {
            let leading_zeros = (-self.whole_digits()).max(0) as u32;
            (self, doublings) = (self.root(working + leading_zeros), doublings + 1);
        }
        let one = ten_to(working);
        let near_one = self.nearest(working).coefficient;
        let mut power = (&near_one - &one) * &one / (near_one + &one);
        let square = &power * &power / &one;
        let mut sum = IBig::ZERO;
        let mut index = 1;
        while !power.is_zero() {
            charge_for_bits(one.bit_len());
            sum += &power / index;
            (power, index) = (power * &square / &one, index + 2);
        }
        Self::new(sum << doublings, working)
    }

    /// Estimates the decimal order of magnitude of the natural logarithm. Fails unless the number is positive.
    fn ln_magnitude(&self) -> Result<i32> {
        if self.is_zero() || self.is_negative() {
            return Err(errors::bad_logarithm(self.is_zero()));
        }
        let excess = self.clone().minus(1.into());
        Ok(match excess.to_float().abs() {
            _ if excess.is_zero() => 0,
            ..=0.1 => excess.whole_digits() - 1,
            _ => libm::log10(self.rough_ln().abs()) as i32,
        })
    }

    /// The approximate logarithm of a positive number, which may be beyond the range of floats.
    fn rough_ln(&self) -> f64 {
        let excess = self.clone().minus(1.into()).to_float();
        if excess.abs() < 0.5 {
            return libm::log1p(excess);
        }
        let fraction = Self::new(self.coefficient.clone(), self.with_digits(<[u8]>::len) as u32);
        libm::log(fraction.to_float()) + f64::from(self.whole_digits()) * LN_10
    }

    /// The square root, truncated to `scale` decimals.
    fn root(self, scale: u32) -> Self {
        let square = Self::shifted(false, self.coefficient.unsigned_abs(), -(self.scale as i32), 2 * scale);
        Self::new(square.coefficient.unsigned_abs().sqrt(), scale)
    }

    fn nearest(self, scale: u32) -> Self {
        self.round(scale as i32, Rounding::Nearest)
    }
}
