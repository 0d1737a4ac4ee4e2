//! Converts numerics to and from decimal digits.

use std::fmt;

use dashu_int::ops::{BitTest, UnsignedAbs};
use dashu_int::{IBig, UBig};
use deltaflow_model::{Code, Error, Result, Type};

use super::{MAX_SCALE, MAX_WHOLE_DIGITS, Numeric, charge_for_bits, ten_to};
use crate::{errors, work};

impl Numeric {
    /// Reads `-12.50`, `.5` or `1e-3`.
    pub(crate) fn parse(text: &str) -> Result<Self> {
        let trimmed = text.trim_ascii();
        let unsigned = trimmed.strip_prefix(['+', '-']).unwrap_or(trimmed);
        let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let digits = || whole.bytes().chain(fraction.bytes());
        let well_formed = digits().next().is_some() && digits().all(|digit| digit.is_ascii_digit());
        let exponent = exponent.parse::<i32>().ok().filter(|_| well_formed).ok_or_else(|| unreadable(text))?;

        let scale = fraction.len() as i64 - i64::from(exponent);
        let significant = digits().skip_while(|&digit| digit == b'0').count() as i64;
        if scale > MAX_SCALE.into() || significant - scale > MAX_WHOLE_DIGITS.into() {
            return Err(errors::numeric_overflow());
        }
        let magnitude = from_digits(digits().map(|digit| (digit - b'0').into()), 10);
        Ok(Self::shifted(trimmed.starts_with('-'), magnitude, -scale as i32, scale.max(0) as u32))
    }

    pub(crate) fn print(&self, out: &mut Vec<u8>) {
        if self.is_negative() {
            out.push(b'-');
        }
        self.with_digits(|digits| {
            let (whole, fraction) = digits.split_at(digits.len().saturating_sub(self.scale as usize));
            out.extend_from_slice(if whole.is_empty() { b"0" } else { whole });
            if self.scale > 0 {
                out.push(b'.');
                out.resize(out.len() + self.scale as usize - fraction.len(), b'0');
                out.extend_from_slice(fraction);
            }
        });
    }

    /// The number `magnitude * 10^exponent`, less any digits beyond `scale`.
    pub(crate) fn shifted(negative: bool, magnitude: UBig, exponent: i32, scale: u32) -> Self {
        let signed = if negative { -IBig::from(magnitude) } else { magnitude.into() };
        match exponent + scale as i32 {
            0 => Self::new(signed, scale),
            shift @ 1.. => Self::new(signed * ten_to(shift as u32), scale),
            shift => Self::new(signed / ten_to(shift.unsigned_abs()), scale),
        }
    }

    /// Calls `emit` for each digit in base `10^width`, from the first to the last that is not zero. It passes the
    /// digit, the power of the base that the digit stands for, and whether the digit is the last.
    pub(crate) fn for_each_group(&self, width: i32, mut emit: impl FnMut(u16, i32, bool)) {
        self.with_digits(|digits| {
            let Some(last) = digits.iter().rposition(|&digit| digit != b'0') else { return };
            let first_power = digits.len() as i32 - self.scale as i32 - 1;
            let digit = |power: i32| digits.get((first_power - power) as usize).map_or(0, |digit| digit - b'0');
            let last_place = (first_power - last as i32).div_euclid(width);
            for place in (last_place..=first_power.div_euclid(width)).rev() {
                let powers = (width * place..width * (place + 1)).rev();
                emit(powers.fold(0, |group, power| 10 * group + u16::from(digit(power))), place, place == last_place);
            }
        });
    }

    /// Calls `read` with the decimal digits of the coefficient, in ASCII.
    pub(super) fn with_digits<T>(&self, read: impl FnOnce(&[u8]) -> T) -> T {
        let magnitude = (&self.coefficient).unsigned_abs();
        match u64::try_from(&magnitude) {
            Ok(small) => read(itoa::Buffer::new().format(small).as_bytes()),
            Err(_) => {
                charge_for_bits(magnitude.bit_len());
                read(magnitude.to_string().as_bytes())
            }
        }
    }
}

impl fmt::Display for Numeric {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut text = Vec::new();
        self.print(&mut text);
        f.write_str(&String::from_utf8_lossy(&text))
    }
}

/// The number with these `digits` in `base`. Most of the arithmetic is done in one machine word.
pub(crate) fn from_digits(digits: impl Iterator<Item = u16>, base: u64) -> UBig {
    let mut number = UBig::ZERO;
    let mut word = 0;
    let mut word_base = 1_u64;
    for digit in digits {
        if word_base.checked_mul(base).is_none() {
            work::spend(number.bit_len() / 64);
            (number, word, word_base) = (number * word_base + word, 0, 1);
        }
        (word, word_base) = (word * base + u64::from(digit), word_base * base);
    }
    if number.is_zero() { word.into() } else { number * word_base + word }
}

fn unreadable(text: &str) -> Error {
    match text.trim_ascii().parse::<f64>() {
        Ok(float) if float.is_infinite() && !text.contains(|c: char| c.is_ascii_digit()) => infinite(),
        Ok(float) if !float.is_nan() => errors::numeric_overflow(),
        _ => errors::invalid_text(Type::Numeric(None), text),
    }
}

pub(crate) fn infinite() -> Error {
    Error::new(Code::NotSupported, "a numeric cannot be infinite").with_hint("Use double precision.")
}
