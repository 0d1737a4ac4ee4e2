//! Numerics as bytes that sort as the numbers do.
//!
//! ```text
//! 12.50  =  C0     19      64      00 02
//!           place  2*12+1  2*50    scale
//! ```
//! The first byte orders numbers by the place of their first digit, in base 100. Each digit is doubled, and all but
//! the last have one added, so that no number is the beginning of another. A negative number has those bytes inverted.
//! The scale comes last, where it only breaks ties. Up to 22 digits take at most 15 bytes, which a column holds inline.

use super::decimal::{POWERS, divide, shifted};
use super::{Decimal, NAN, Numeric, from_digits};

const ZERO: u8 = 0x80;
/// The first byte of a number from 1 to 100. Those of nearby places lie on either side.
const UNITS: u8 = 0xc0;
const NEARBY: i32 = 62;
/// The first bytes of numbers whose place is further than `NEARBY` from the units. The place follows in four bytes.
const TINY: u8 = 0x81;
const HUGE: u8 = 0xff;

impl Numeric {
    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        match self.to_decimal() {
            Some(decimal) => decimal.encode(out),
            None => self.encode_any(out),
        }
    }

    /// Encodes a number of any size.
    pub(super) fn encode_any(&self, out: &mut Vec<u8>) {
        let start = out.len();
        self.for_each_group(2, |digit, place, last| {
            if out.len() == start {
                encode_place(place, out);
            }
            out.push(2 * digit as u8 + u8::from(!last));
        });
        if self.is_zero() {
            out.push(ZERO);
        } else if self.is_negative() {
            out[start..].iter_mut().for_each(|byte| *byte = !*byte);
        }
        out.extend_from_slice(&(self.scale as u16).to_be_bytes());
    }

    pub(crate) fn decode(bytes: &[u8]) -> Self {
        if let Some(decimal) = Decimal::decode(bytes) {
            return decimal.into();
        }
        assert!(bytes != NAN, "a NaN is never decoded");
        let (number, scale) = bytes.split_last_chunk().expect("a numeric ends with its scale");
        let negative = number[0] < ZERO;
        let mut bytes = number.iter().map(|&byte| if negative { !byte } else { byte });
        let mut next = || bytes.next().expect("a numeric begins with its place");
        let place = match next() {
            TINY | HUGE => i32::from_be_bytes([next(), next(), next(), next()]),
            nearby => i32::from(nearby) - i32::from(UNITS),
        };
        let exponent = if bytes.len() == 0 { 0 } else { 2 * (place + 1 - bytes.len() as i32) };
        let magnitude = from_digits(bytes.map(|byte| (byte / 2).into()), 100);
        Self::shifted(negative, magnitude, exponent, u16::from_be_bytes(*scale).into())
    }
}

impl Decimal {
    /// The most digits in base 100 that are sure to fit in a coefficient.
    const MAX_PAIRS: usize = 19;

    #[inline]
    pub(crate) fn encode(self, out: &mut Vec<u8>) {
        // Take the digits from the last to the first. With an odd scale, the last digit lacks its second half.
        let mut bytes = [0; Self::MAX_PAIRS + 3];
        let mut start = bytes.len();
        let mut rest = self.coefficient.unsigned_abs();
        let mut place = -(self.scale.div_ceil(2) as i32) - 1;
        let mut is_half = self.scale % 2 == 1;
        while rest != 0 {
            let (higher, digit) = if is_half { divide(rest, 10) } else { divide(rest, 100) };
            let digit = if is_half { 10 * digit as u8 } else { digit as u8 };
            let is_last = start == bytes.len();
            if digit != 0 || !is_last {
                start -= 1;
                bytes[start] = 2 * digit + u8::from(!is_last);
            }
            rest = higher;
            place += 1;
            is_half = false;
        }
        start -= 1;
        bytes[start] = if self.is_zero() { ZERO } else { (i32::from(UNITS) + place) as u8 };
        if self.coefficient < 0 {
            bytes = bytes.map(|byte| !byte);
        }
        out.extend_from_slice(&bytes[start..]);
        out.extend_from_slice(&(self.scale as u16).to_be_bytes());
    }

    /// Reads an encoded numeric, unless it has too many digits.
    #[inline]
    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let ([first, digits @ ..], scale) = bytes.split_last_chunk()? else { return None };
        let scale = u32::from(u16::from_be_bytes(*scale));
        let inversion = if *first < ZERO { u8::MAX } else { 0 };
        let first = first ^ inversion;
        if matches!(first, TINY | HUGE) || digits.len() > Self::MAX_PAIRS || scale > Self::MAX_SCALE {
            return None;
        }
        if first == ZERO {
            return Some(Self::new(0, scale));
        }
        let magnitude = digits.iter().fold(0, |number, byte| 100 * number + u128::from((byte ^ inversion) / 2));
        let last_place = i32::from(first) - i32::from(UNITS) + 1 - digits.len() as i32;
        let magnitude = match 2 * last_place + scale as i32 {
            missing @ 0.. => shifted(magnitude as i128, missing as u32)?,
            surplus => divide(magnitude, *POWERS.get(surplus.unsigned_abs() as usize)?).0 as i128,
        };
        Some(Self::new(if inversion == 0 { magnitude } else { -magnitude }, scale))
    }
}

/// The part of an encoded numeric that SQL's comparisons look at.
pub(crate) fn comparable(bytes: &[u8]) -> &[u8] {
    &bytes[..bytes.len().saturating_sub(size_of::<u16>())]
}

/// At most how many zeros an encoded numeric is printed with, besides the digits that it stores.
pub(crate) fn implied_zeros(bytes: &[u8]) -> usize {
    let (number, scale) = bytes.split_last_chunk().expect("a numeric ends with its scale");
    let byte = |at: usize| if number[0] < ZERO { !number[at] } else { number[at] };
    let place = match byte(0) {
        _ if bytes == NAN => 0,
        HUGE => i32::from_be_bytes([1, 2, 3, 4].map(byte)) as usize,
        first => first.saturating_sub(UNITS).into(),
    };
    2 * place + usize::from(u16::from_be_bytes(*scale))
}

fn encode_place(place: i32, out: &mut Vec<u8>) {
    if place.abs() <= NEARBY {
        out.push((i32::from(UNITS) + place) as u8);
    } else {
        out.push(if place < 0 { TINY } else { HUGE });
        out.extend_from_slice(&place.to_be_bytes());
    }
}
