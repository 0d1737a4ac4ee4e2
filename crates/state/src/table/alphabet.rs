//! Spells short keys in as few bits for each character as all of a group's keys need.
//!
//! Each byte gets the next *symbol* when it is first seen. Keys of digits then take four bits for a character, and keys of 32
//! letters and digits take five. A prefix that keys share takes none, since [slots](super::slots) leave out what all rows agree in.
//!
//! ```text
//! first word:    | the last eight symbols |
//! second word:   | the seven before those | 1 | a symbol's width less one, 3 bits | the length, 4 bits |
//! ```
//!
//! Invariant: a symbol never changes its meaning, and a spelling says how wide its symbols are. So a key is never spelled
//! again, and one key may have several spellings, which must be read before they are compared.

use super::text::TextWords;

/// Marks a spelling. No other second word of a string has this bit.
const SPELLED: i64 = 0x80;
const VIEW_BYTES: u32 = u128::BITS / u8::BITS;

/// The bytes that some keys have had.
pub(super) struct KeyAlphabet {
    symbols: [Option<u8>; 256],
    bytes: [u8; 256],
    len: usize,
}

impl KeyAlphabet {
    pub(super) fn new() -> Self {
        Self { symbols: [None; 256], bytes: [0; 256], len: 0 }
    }

    /// Spells the short string that has this [`number`](deltaflow_model::Strings::inline).
    #[inline]
    pub(super) fn spell(&mut self, number: u128) -> TextWords {
        let len = number as u8;
        let mut symbols = [0; VIEW_BYTES as usize];
        let last_first = number.to_be_bytes().into_iter().take(len.into()).rev();
        symbols.iter_mut().zip(last_first).for_each(|(symbol, byte)| *symbol = self.symbol_of(byte));
        let bits = (self.len.saturating_sub(1) | 1).ilog2() + 1;
        let join = |symbols: &[u8]| symbols.iter().rev().fold(0, |word, &symbol| word << bits | i64::from(symbol));
        [join(&symbols[..8]), join(&symbols[8..15]) << u8::BITS | SPELLED | i64::from(bits - 1) << 4 | i64::from(len)]
    }

    /// The number of the string that `text` spells, if it is a spelling.
    #[inline(always)]
    pub(super) fn read(&self, [first, second]: TextWords) -> Option<u128> {
        if second & SPELLED == 0 {
            return None;
        }
        let len = second as u32 & 0xf;
        let bits = (second as u32 >> 4 & 7) + 1;
        let mask = u8::MAX >> (u8::BITS - bits);
        let part = |word: i64, symbols: u32| {
            let byte = |at: u32| u64::from(self.bytes[usize::from((word >> (at * bits)) as u8 & mask)]);
            u128::from((0..symbols).fold(0, |bytes, at| bytes | byte(at) << (at * u8::BITS)))
        };
        let bytes = part(second >> u8::BITS, 7) << u64::BITS | part(first, 8);
        Some(bytes.unbounded_shl(u8::BITS * (VIEW_BYTES - len)) | u128::from(len))
    }

    #[inline]
    fn symbol_of(&mut self, byte: u8) -> u8 {
        *self.symbols[usize::from(byte)].get_or_insert_with(|| {
            self.bytes[self.len] = byte;
            self.len += 1;
            (self.len - 1) as u8
        })
    }
}

#[test]
fn every_spelling_reads_as_its_key_however_the_alphabet_has_grown_since() {
    for seed in 0..20 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut bytes = Vec::from_iter(0..=u8::MAX);
        random.shuffle(&mut bytes);
        let mut alphabet = KeyAlphabet::new();
        let mut keys = deltaflow_model::Strings::with_capacity(0);
        for key in 0..3000 {
            keys.push(&Vec::from_iter((0..random.usize(..16)).map(|_| bytes[random.usize(..=key / 10).min(255)])));
        }
        let spellings = Vec::from_iter((0..keys.len()).map(|key| alphabet.spell(keys.inline(key).unwrap())));
        assert_eq!(alphabet.len, 256, "seed {seed}");
        assert!(
            spellings.iter().enumerate().all(|(key, &text)| alphabet.read(text) == keys.inline(key)),
            "seed {seed}"
        );
    }
}
