//! Words stored as their distance from a base, in a fixed number of bits each.

use serde::{Deserialize, Serialize};

/// Bytes that must follow the last word of a buffer, since each word is read with one eight-byte load.
pub(super) const PADDING: usize = 8;
/// The widest word that one such load covers, wherever in its first byte it begins. Wider ones get all 64 bits.
const WIDEST_UNALIGNED: u32 = 57;

/// Where a run of words lies in a buffer, and how to read it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Bits {
    base: i64,
    start_byte: u32,
    width: u8,
}

impl Bits {
    /// Appends `words` to `buffer`. If they are all the same, that takes no room.
    pub(super) fn pack(words: &[i64], buffer: &mut Vec<u8>) -> Self {
        let first = words.first().copied().unwrap_or(0);
        let (base, greatest) = words.iter().fold((first, first), |(min, max), &word| (min.min(word), max.max(word)));
        let needed = u64::BITS - greatest.abs_diff(base).leading_zeros();
        let width = if needed > WIDEST_UNALIGNED { u64::BITS } else { needed };
        let start = buffer.len();
        if width > 0 {
            let end = start + (words.len() * width as usize).div_ceil(8);
            buffer.resize(end + PADDING, 0);
            let (mut pending, mut pending_bits, mut at) = (0u64, 0, start);
            for &word in words {
                pending |= word.abs_diff(base) << pending_bits;
                buffer[at..at + 8].copy_from_slice(&pending.to_le_bytes());
                let whole_bytes = (pending_bits + width) / 8;
                pending = pending.unbounded_shr(8 * whole_bytes);
                pending_bits = (pending_bits + width) % 8;
                at += whole_bytes as usize;
            }
            buffer.truncate(end);
        }
        Self { base, start_byte: start.try_into().expect("a chunk's words take less than 4 GiB"), width: width as u8 }
    }

    #[inline]
    pub(super) fn get(self, buffer: &[u8], index: usize) -> i64 {
        let bit = index * usize::from(self.width);
        let at = self.start_byte as usize + bit / 8;
        let loaded = u64::from_le_bytes(buffer[at..at + 8].try_into().expect("the slice is eight bytes long"));
        let mask = !u64::MAX.unbounded_shl(self.width.into());
        self.base.wrapping_add_unsigned(loaded >> (bit % 8) & mask)
    }

    #[inline]
    pub(super) fn unpack(self, buffer: &[u8], indices: impl Iterator<Item = usize>, into: &mut Vec<i64>) {
        match self.width {
            0 => into.extend(indices.map(|_| self.base)),
            _ => into.extend(indices.map(|index| self.get(buffer, index))),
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
