//! Words stored as their number of strides from a base, in a fixed number of bits each.

use serde::{Deserialize, Serialize};

/// Bytes that must follow the last word of a buffer, since each word is read with one eight-byte load.
pub(super) const PADDING: usize = 8;
/// The widest word that one such load covers, wherever in its first byte it begins. Wider ones get all 64 bits.
const WIDEST_UNALIGNED: u32 = 57;

/// A list of words in as few bits each as their spread allows, any of which can be read on its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackedWords {
    bits: Bits,
    buffer: bytes::Bytes,
}

/// Where a run of words lies in a buffer, and how to read it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Bits {
    base: i64,
    /// What all the distances from the base are multiples of: an hour, say, for times that are truncated to one.
    stride: u64,
    start_byte: u32,
    width: u8,
}

impl PackedWords {
    pub fn new(words: &[i64]) -> Self {
        let mut buffer = Vec::new();
        let bits = Bits::pack(words, &mut buffer);
        Self { bits, buffer: finish(buffer) }
    }

    #[inline]
    pub fn get(&self, index: usize) -> i64 {
        self.bits.get(&self.buffer, index)
    }

    pub fn heap_bytes(&self) -> usize {
        self.buffer.len()
    }
}

impl Bits {
    /// Appends `words` to `buffer`. If they are all the same, that takes no room.
    pub(super) fn pack(words: &[i64], buffer: &mut Vec<u8>) -> Self {
        let first = words.first().copied().unwrap_or(0);
        let (base, greatest) = words.iter().fold((first, first), |(min, max), &word| (min.min(word), max.max(word)));
        let stride = Stride::common(words, base, greatest);
        let needed = u64::BITS - stride.count(greatest.abs_diff(base)).leading_zeros();
        let width = if needed > WIDEST_UNALIGNED { u64::BITS } else { needed };
        let start_byte = buffer.len().try_into().expect("a chunk's words take less than 4 GiB");
        match (width, stride.size) {
            (0, _) => {}
            (_, 1) => append(words.iter().map(|word| word.wrapping_sub(base) as u64), width, buffer),
            _ => append(words.iter().map(|word| stride.count(word.wrapping_sub(base) as u64)), width, buffer),
        }
        Self { base, stride: stride.size, start_byte, width: width as u8 }
    }

    #[inline]
    pub(super) fn get(self, buffer: &[u8], index: usize) -> i64 {
        let bit = index * usize::from(self.width);
        let at = self.start_byte as usize + bit / 8;
        let loaded = u64::from_le_bytes(buffer[at..at + 8].try_into().expect("the slice is eight bytes long"));
        let mask = !u64::MAX.unbounded_shl(self.width.into());
        self.base.wrapping_add_unsigned((loaded >> (bit % 8) & mask).wrapping_mul(self.stride))
    }

    #[inline]
    pub(super) fn unpack(self, buffer: &[u8], indices: impl Iterator<Item = usize>, into: &mut Vec<i64>) {
        match self.width {
            0 => into.extend(indices.map(move |_| self.base)),
            _ => into.extend(indices.map(move |index| self.get(buffer, index))),
        }
    }

    /// Whether every word is zero.
    pub(super) fn is_zero(self) -> bool {
        self.width == 0 && self.base == 0
    }

    /// Whether `len` words can be read from `buffer`.
    pub(super) fn fits(self, len: usize, buffer: &[u8]) -> bool {
        self.start_byte as usize + len.saturating_mul(self.width.into()).div_ceil(8) + PADDING <= buffer.len()
    }
}

/// Pads a buffer, and gives back the room that it doesn't need.
pub(super) fn finish(mut buffer: Vec<u8>) -> bytes::Bytes {
    buffer.extend([0; PADDING]);
    bytes::Bytes::copy_from_slice(&buffer)
}

fn append(words: impl ExactSizeIterator<Item = u64>, width: u32, buffer: &mut Vec<u8>) {
    let (start, bytes) = (buffer.len(), (words.len() * width as usize).div_ceil(8));
    buffer.resize(start + bytes + PADDING, 0);
    let (out, mut at, mut pending, mut pending_bits) = (&mut buffer[start..], 0, 0u64, 0);
    for word in words {
        pending |= word << pending_bits;
        pending_bits += width;
        if pending_bits >= u64::BITS {
            out[at..at + 8].copy_from_slice(&pending.to_le_bytes());
            (at, pending_bits) = (at + 8, pending_bits - u64::BITS);
            pending = word >> 1 >> (width - pending_bits - 1);
        }
    }
    out[at..at + 8].copy_from_slice(&pending.to_le_bytes());
    buffer.truncate(start + bytes);
}

/// Divides exactly by multiplying, which is many times as fast.
#[derive(Clone, Copy)]
struct Stride {
    size: u64,
    /// Of the odd part of `size`, modulo 2^64.
    inverse: u64,
}

impl Stride {
    /// Guesses the whole span, and narrows the guess at each word that doesn't fit. Most columns rule any stride out
    /// within a word or two.
    fn common(words: &[i64], base: i64, greatest: i64) -> Self {
        const SMALLEST_WORTHWHILE: u64 = 256;
        let span = greatest.abs_diff(base);
        let (mut size, mut distances) = (span, words.iter().map(|word| word.abs_diff(base)));
        while size >= SMALLEST_WORTHWHILE {
            let (stride, most) = (Self::new(size), span / size);
            match distances.find(|&distance| stride.count(distance) > most) {
                Some(misfit) => size = gcd(size, misfit),
                None => return stride,
            }
        }
        Self::new(1)
    }

    fn new(size: u64) -> Self {
        // Each round of Newton's method doubles the number of bits that are right.
        let odd = size >> size.trailing_zeros();
        let inverse = (0..5).fold(odd, |guess, _| guess.wrapping_mul(2u64.wrapping_sub(odd.wrapping_mul(guess))));
        Self { size, inverse }
    }

    /// For a `distance` that is not a multiple, this is greater than for any that is.
    #[inline]
    fn count(self, distance: u64) -> u64 {
        distance.wrapping_mul(self.inverse).rotate_right(self.size.trailing_zeros())
    }
}

fn gcd(mut left: u64, mut right: u64) -> u64 {
    while right != 0 {
        (left, right) = (right, left % right);
    }
    left
}
