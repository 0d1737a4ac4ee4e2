//! Encodes short strings that seldom repeat, such as tracking numbers, in a few bits per character.
//!
//! The least byte at each position is stored once, in a *base*. Each byte is stored as its distance from that, which is
//! its *symbol*, in as many bits as the greatest distance needs. So digits take four bits, and digits mixed with
//! capitals take six. For example, `MR7A`, `MR0A` and `MR5C` give:
//!
//! ```text
//! base       M R 0 A
//! symbols    0 0 7 0,  0 0 0 0,  0 0 5 2       three bits each
//! ```
//!
//! Eight symbols are packed or unpacked at once by shifts and masks, with no table and no loop over the characters.
//!
//! Where neighbouring rows are equal, as the rows of one key are in an arrangement, each stretch of them has one code,
//! and a row holds only the number of its stretch.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::bits::{BitField, BitPacker, BitRows};
use crate::Strings;

/// With fewer rows, a second buffer for the stretches costs about as much as it saves.
const MIN_ROWS_FOR_STRETCHES: usize = 64;

/// A column of short strings. Each is handled as its [inline view](Strings::inline), of which the length is one byte.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Symbols {
    /// The least byte at each position of the views.
    base: u128,
    /// The width of a symbol, which is at most eight.
    bits: u8,
    /// The symbols of each half of a view. Those of the second half are reversed, so that a shared prefix and a shared
    /// suffix both become leading zeros, which take no room.
    code: [BitField; 2],
    /// If this is set, the codes are in it, and not in the rows.
    stretches: Option<Stretches>,
}

/// One code for each stretch of equal rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Stretches {
    /// The field that has the number of a row's stretch.
    number: BitField,
    len: usize,
    codes: BitRows,
}

impl Symbols {
    /// Adds to `packer` the fields for some `rows` of `strings`, which must all be short.
    pub(super) fn new(strings: &Strings, rows: Range<usize>, packer: &mut BitPacker<'_>) -> Self {
        let mut views = Vec::from_iter(rows.map(|row| strings.inline(row).expect("the strings are short")));
        let mut least = [u8::MAX; 16];
        for view in views.iter().map(|view| view.to_ne_bytes()) {
            least = std::array::from_fn(|at| least[at].min(view[at]));
        }
        let base = u128::from_ne_bytes(least);
        // No byte of a view is below that of the base, so a subtraction never borrows from the next byte.
        let used_bits = views.iter().fold(0, |bits, view| bits | (view - base)).to_ne_bytes();
        let bits = (u8::BITS - used_bits.iter().fold(0, |all, bits| all | bits).leading_zeros()) as u8;
        let code_bits = usize::from(bits) * used_bits.iter().filter(|&&bits| bits != 0).count();

        // A stretch's number takes about eleven bits, so stretches must spare more than that.
        let stretches = views.len().min(1) + views.windows(2).filter(|pair| pair[0] != pair[1]).count();
        let mut number = None;
        if views.len() >= MIN_ROWS_FOR_STRETCHES && (views.len() - stretches) * code_bits > 16 * views.len() {
            let mut numbers = vec![0; views.len()];
            (1..views.len()).for_each(|row| numbers[row] = numbers[row - 1] + i64::from(views[row] != views[row - 1]));
            number = Some(packer.add(numbers));
            views.dedup();
        }

        let width = SymbolWidth::new(bits);
        let first = Vec::from_iter(views.iter().map(|view| width.pack(((view - base) >> 64) as u64)));
        let second = Vec::from_iter(views.iter().map(|view| width.pack(((view - base) as u64).swap_bytes())));
        let mut stretch_packer = BitPacker::new(views.len());
        let code = [first, second].map(|words| match number {
            Some(_) => stretch_packer.add(words),
            None => packer.add(words),
        });
        let stretches =
            number.map(|number| Stretches { number, len: views.len(), codes: stretch_packer.pack(views.len()) });
        Self { base, bits, code, stretches }
    }

    /// Returns a function from a row of `packed` to its inline view.
    #[inline]
    pub(super) fn reader(&self, packed: &BitRows) -> impl Fn(usize) -> u128 {
        let decode = self.decoder();
        #[inline(always)]
        move |row| match &self.stretches {
            Some(Stretches { number, codes, .. }) => decode(codes, packed.get(*number, row) as usize),
            None => decode(packed, row),
        }
    }

    /// Prefetches the codes of some `rows` of `packed`, unless the rows themselves hold them.
    #[inline]
    pub(super) fn prefetch(&self, packed: &BitRows, rows: impl Iterator<Item = usize>) {
        if let Some(Stretches { number, codes, .. }) = &self.stretches {
            rows.map(|row| packed.get(*number, row) as usize).for_each(|stretch| codes.prefetch(stretch..stretch + 1));
        }
    }

    pub(super) fn heap_bytes(&self) -> usize {
        self.stretches.as_ref().map_or(0, |it| it.codes.bytes())
    }

    /// Whether each of `len` rows can be read without going out of bounds, and is a well-formed view.
    pub(super) fn is_valid(&self, packed: &BitRows, len: usize) -> bool {
        let (codes, count) = self.stretches.as_ref().map_or((packed, len), |it| (&it.codes, it.len));
        let is_numbered = |Stretches { number, .. }: &Stretches| {
            count <= len
                && packed.holds(len, *number)
                && (0..len).all(|row| (packed.get(*number, row) as usize) < count)
        };
        let is_bounded = self.bits <= 8
            && self.code.iter().all(|&word| codes.holds(count, word))
            && self.stretches.as_ref().is_none_or(is_numbered);
        is_bounded && {
            let decode = self.decoder();
            (0..count).all(|row| Strings::is_inline(decode(codes, row)))
        }
    }

    /// Returns a function from a row that holds a code to its inline view.
    #[inline]
    fn decoder(&self) -> impl Fn(&BitRows, usize) -> u128 {
        let Self { base, code, .. } = *self;
        let width = SymbolWidth::new(self.bits);
        #[inline(always)]
        move |codes, row| {
            let first = width.unpack(codes.get(code[0], row));
            let second = width.unpack(codes.get(code[1], row)).swap_bytes();
            base.wrapping_add(u128::from(first) << 64 | u128::from(second))
        }
    }
}

/// Converts between eight symbols that have a byte each and the same symbols side by side. It takes three steps, each
/// of which joins or parts neighbouring groups of one, two or four symbols.
#[derive(Clone, Copy)]
struct SymbolWidth {
    bits: u32,
    /// For each step, the bits of the lower group of every pair.
    masks: [u64; 3],
}

impl SymbolWidth {
    #[inline]
    fn new(bits: u8) -> Self {
        let ones = |symbols: u8| (1u64 << (symbols * bits)) - 1;
        Self { bits: bits.into(), masks: [ones(1) * 0x0001_0001_0001_0001, ones(2) * 0x0000_0001_0000_0001, ones(4)] }
    }

    #[inline]
    fn pack(self, bytes: u64) -> i64 {
        let join = |word: u64, step: usize| {
            let mask = self.masks[step];
            word & mask | (word >> (8 << step) & mask) << (self.bits << step)
        };
        (0..3).fold(bytes, join) as i64
    }

    #[inline]
    fn unpack(self, symbols: i64) -> u64 {
        let part = |word: u64, step: usize| {
            let mask = self.masks[step];
            word & mask | (word >> (self.bits << step) & mask) << (8 << step)
        };
        (0..3).rev().fold(symbols as u64, part)
    }
}

#[cfg(test)]
mod tests {
    use crate::{Chunk, Layout, Packed, Value};

    /// Packs `strings`, checks that they come back through the stored form, and returns the bytes that each takes.
    fn bytes_per_string(strings: impl Iterator<Item = Vec<u8>>) -> f64 {
        let rows = Chunk::from_rows(&[Layout::Bytes], strings.map(|string| ([Value::Bytes(string)], 1)));
        let packed: Packed = postcard::from_bytes(&postcard::to_stdvec(&Packed::new(&rows)).unwrap()).unwrap();
        assert_eq!(packed.unpack(), rows);
        assert!((0..rows.len()).all(|row| packed.get(0, row) == rows.column(0).get(row).to_value()));
        packed.heap_bytes() as f64 / rows.len() as f64
    }

    #[test]
    fn a_tracking_number_takes_six_bits_a_character_and_is_stored_once_for_its_neighbours() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut symbol = || b"0123456789ABCDEFGHJKMNPQRSTVWXYZ"[random.usize(..32)];
        let barcodes = Vec::from_iter((0..2000).map(|_| [&b"MR"[..], &[(); 12].map(|()| symbol())].concat()));
        assert!(bytes_per_string(barcodes.iter().cloned()) < 9.2);
        assert!(bytes_per_string((0..2000).map(|row| barcodes[row / 5].clone())) < 3.2);
    }

    #[test]
    fn strings_of_any_length_and_alphabet_come_back() {
        let mut random = fastrand::Rng::with_seed(2);
        for greatest_byte in [0, 1, 2, 15, 16, 100, 255] {
            for (lengths, repeats) in [(0..=15, 1), (15..=15, 1), (3..=9, 3), (8..=8, 2)] {
                let mut string =
                    || Vec::from_iter((0..random.usize(lengths.clone())).map(|_| random.u8(..=greatest_byte)));
                bytes_per_string((0..300).flat_map(|_| vec![string(); repeats]));
            }
        }
    }
}
