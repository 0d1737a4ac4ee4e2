//! Encodes short strings that are drawn from a small alphabet, such as tracking numbers, in a few bits per character.
//!
//! Bytes that are the same in every string are stored once, in a *template*. Each other byte is stored as its position
//! in the alphabet of those bytes. For example, `MR7A`, `MR0A` and `MRC7` give:
//!
//! ```text
//! template   M R _ _
//! alphabet   0 7 A C       two bits for each symbol
//! codes      1 2,  0 2,  3 1
//! ```
//!
//! Where neighbouring rows are equal, as the rows of one key are in an arrangement, each stretch of them has one code,
//! and a row holds only the number of its stretch.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::bits::{BitField, BitPacker, BitRows};
use crate::Strings;

/// With fewer rows, the template and the alphabet cost about as much as they save.
pub(super) const MIN_ROWS: usize = 64;

/// A column of short strings. Each is handled as its [inline view](Strings::inline), of which the length is one byte.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Symbols {
    /// The bytes that all views share, and zero elsewhere.
    template: [u8; 16],
    /// The positions of the other bytes.
    varying: Vec<u8>,
    alphabet: Vec<u8>,
    /// The two words of a code. The first has as many symbols as fit in it, and the second has the rest.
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
    /// Adds to `packer` the fields for some `rows` of `strings`, which must all be short. There must be at least one.
    pub(super) fn new(strings: &Strings, rows: Range<usize>, packer: &mut BitPacker<'_>) -> Self {
        let mut views = Vec::from_iter(rows.map(|row| strings.inline(row).expect("the strings are short")));
        let differences = views.iter().fold(0, |bits, view| bits | (view ^ views[0])).to_be_bytes();
        let varying = Vec::from_iter((0..16u8).filter(|&at| differences[usize::from(at)] != 0));
        let mut template = views[0].to_be_bytes();
        varying.iter().for_each(|&at| template[usize::from(at)] = 0);

        // A stretch's number takes about as many bits as two or three symbols, so stretches must spare more than that.
        let stretches = 1 + views.windows(2).filter(|pair| pair[0] != pair[1]).count();
        let mut number = None;
        if (views.len() - stretches) * varying.len() > 3 * views.len() {
            let mut numbers = vec![0; views.len()];
            (1..views.len()).for_each(|row| numbers[row] = numbers[row - 1] + i64::from(views[row] != views[row - 1]));
            number = Some(packer.add(numbers));
            views.dedup();
        }

        let mut is_used = [false; 256];
        for view in views.iter().map(|view| view.to_be_bytes()) {
            varying.iter().for_each(|&at| is_used[usize::from(view[usize::from(at & 15)])] = true);
        }
        let alphabet = Vec::from_iter((0..=u8::MAX).filter(|&byte| is_used[usize::from(byte)]));
        let mut symbol_of = [0; 256];
        alphabet.iter().zip(0..).for_each(|(&byte, symbol)| symbol_of[usize::from(byte)] = symbol);

        let bits = symbol_bits(&alphabet);
        let words = by_word(&varying, bits).map(|positions| {
            let word = |view: [u8; 16]| {
                let symbols = positions.iter().map(|&at| symbol_of[usize::from(view[usize::from(at & 15)])]);
                symbols.fold(0i64, |word, symbol| word << bits | symbol)
            };
            Vec::from_iter(views.iter().map(|view| word(view.to_be_bytes())))
        });
        let mut stretch_packer = BitPacker::new(views.len());
        let code = words.map(|words| if number.is_some() { stretch_packer.add(words) } else { packer.add(words) });
        let stretches =
            number.map(|number| Stretches { number, len: views.len(), codes: stretch_packer.pack(views.len()) });
        Self { template, varying, alphabet, code, stretches }
    }

    /// Returns a function from a row of `packed` to its inline view.
    #[inline]
    pub(super) fn reader(&self, packed: &BitRows) -> impl Fn(usize) -> u128 {
        let decode = self.decoder();
        move |row| match &self.stretches {
            Some(Stretches { number, codes, .. }) => decode(codes, packed.get(*number, row) as usize),
            None => decode(packed, row),
        }
    }

    pub(super) fn heap_bytes(&self) -> usize {
        self.varying.len() + self.alphabet.len() + self.stretches.as_ref().map_or(0, |it| it.codes.bytes())
    }

    /// Whether each of `len` rows can be read without going out of bounds, and is a well-formed view.
    pub(super) fn is_valid(&self, packed: &BitRows, len: usize) -> bool {
        let (codes, count) = self.stretches.as_ref().map_or((packed, len), |it| (&it.codes, it.len));
        let is_numbered = |Stretches { number, .. }: &Stretches| {
            count <= len
                && packed.holds(len, *number)
                && (0..len).all(|row| (packed.get(*number, row) as usize) < count)
        };
        let is_bounded = self.varying.len() <= 16
            && self.alphabet.len() <= 256
            && self.code.iter().all(|&word| codes.holds(count, word))
            && self.stretches.as_ref().is_none_or(is_numbered);
        if !is_bounded {
            return false;
        }
        // Strings of one length are all well-formed if the template is, and no byte past their end varies.
        let has_one_length = self.varying.iter().all(|&at| at < self.template[15].min(15));
        if has_one_length {
            return Strings::is_inline(u128::from_be_bytes(self.template));
        }
        let decode = self.decoder();
        (0..count).all(|row| Strings::is_inline(decode(codes, row)))
    }

    /// Returns a function from a row that holds a code to its inline view.
    #[inline]
    fn decoder(&self) -> impl Fn(&BitRows, usize) -> u128 {
        let bits = symbol_bits(&self.alphabet);
        let words = by_word(&self.varying, bits);
        move |codes, row| {
            let mut view = self.template;
            for (positions, field) in words.into_iter().zip(self.code).filter(|(positions, _)| !positions.is_empty()) {
                let mut word = codes.get(field, row) as usize;
                for &at in positions.iter().rev() {
                    view[usize::from(at & 15)] = self.alphabet.get(word & ((1 << bits) - 1)).copied().unwrap_or(0);
                    word >>= bits;
                }
            }
            u128::from_be_bytes(view)
        }
    }
}

/// How many bits a symbol of `alphabet` takes, which is between one and eight.
fn symbol_bits(alphabet: &[u8]) -> u32 {
    alphabet.len().next_power_of_two().ilog2().max(1)
}

/// Divides the `varying` positions between the two words of a code.
fn by_word(varying: &[u8], bits: u32) -> [&[u8]; 2] {
    varying.split_at(varying.len().min((u64::BITS / bits) as usize)).into()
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
    fn a_tracking_number_takes_five_bits_a_character_and_is_stored_once_for_its_neighbours() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut symbol = || b"0123456789ABCDEFGHJKMNPQRSTVWXYZ"[random.usize(..32)];
        let barcodes = Vec::from_iter((0..2000).map(|_| [&b"MR"[..], &[(); 12].map(|()| symbol())].concat()));
        assert!(bytes_per_string(barcodes.iter().cloned()) < 7.8);
        assert!(bytes_per_string((0..2000).map(|row| barcodes[row / 5].clone())) < 3.0);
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
