//! What the tables call a parcel: its serial number, or a barcode that is derived from that number.

use std::fmt;

const PREFIX: &[u8] = b"MR";
/// The 32 symbols of a barcode. Each stands for five bits.
const SYMBOLS: &[u8; 32] = b"0123456789ABCDEFGHJKMNPQRSTVWXYZ";
const DIGITS: usize = 12;

/// A value of the column `parcel_id`. Values of one kind sort as they do in SQL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ParcelId {
    Serial(i64),
    Barcode(Barcode),
}

/// A tracking number of 14 characters. Parcels that were booked together have barcodes that are far apart, so in every
/// index the live parcels lie scattered among the old ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Barcode([u8; PREFIX.len() + DIGITS]);

impl ParcelId {
    pub(crate) fn new(number: i64, is_barcode: bool) -> Self {
        if is_barcode { Self::Barcode(Barcode::of(number)) } else { Self::Serial(number) }
    }
}

impl Barcode {
    /// Returns the barcode of a parcel. Each step can be undone within 60 bits, so no two parcels share one.
    pub(crate) fn of(number: i64) -> Self {
        let mut mixed = number as u64;
        for multiplier in [0xBF58_476D_1CE4_E5B9, 0x94D0_49BB_1331_11EB] {
            mixed = mixed.wrapping_mul(multiplier) & ((1 << (5 * DIGITS)) - 1);
            mixed ^= mixed >> 30;
        }
        let mut text = [0; PREFIX.len() + DIGITS];
        text[..PREFIX.len()].copy_from_slice(PREFIX);
        for digit in 0..DIGITS {
            text[PREFIX.len() + digit] = SYMBOLS[(mixed >> (5 * digit)) as usize % SYMBOLS.len()];
        }
        Self(text)
    }
}

impl AsRef<str> for Barcode {
    fn as_ref(&self) -> &str {
        str::from_utf8(&self.0).expect("a barcode is ASCII")
    }
}

impl fmt::Display for ParcelId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Serial(number) => number.fmt(f),
            Self::Barcode(barcode) => f.write_str(barcode.as_ref()),
        }
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn barcodes_are_distinct_and_in_no_order() {
        let barcodes = (0..100_000).map(Barcode::of).collect_vec();
        assert!(barcodes.iter().sorted().tuple_windows().all(|(a, b)| a != b));
        let rising = barcodes.iter().tuple_windows().filter(|(a, b)| a < b).count();
        assert!((49_000..51_000).contains(&rising), "{rising}");
    }
}
