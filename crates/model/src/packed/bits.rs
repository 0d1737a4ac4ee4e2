//! Rows of words, each word stored as its number of strides from a base, in a fixed number of bits.
//!
//! A row's words lie side by side, so that reading a row costs a cache miss or two however many columns it has.

use std::borrow::Cow;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::stride::Stride;

/// Bytes that must follow the last row, since a word is read with one load of up to this many.
const PADDING: usize = 16;
/// The widest word that an eight-byte load covers, wherever in its first byte it begins.
const MAX_NARROW_BITS: u8 = 57;

/// A list of words in as few bits each as their spread allows, any of which can be read on its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackedWords {
    field: BitField,
    rows: BitRows,
}

/// Rows of equal length, end to end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct BitRows {
    row_bits: u32,
    buffer: Bytes,
}

/// Where one word lies in each row, and how to read it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct BitField {
    base: i64,
    /// What all the distances from the base are multiples of: an hour, say, for times that are truncated to one.
    stride: u64,
    first_bit: u32,
    width: u8,
}

/// Takes lists of words, and then weaves them into rows.
pub(super) struct BitPacker<'a> {
    len: usize,
    row_bits: u32,
    /// Those that take any room.
    fields: Vec<(BitField, Stride, Cow<'a, [i64]>)>,
}

impl PackedWords {
    pub fn new(words: &[i64]) -> Self {
        let mut packer = BitPacker::new(words.len());
        Self { field: packer.add(words), rows: packer.pack(0) }
    }

    #[inline]
    pub fn get(&self, index: usize) -> i64 {
        self.rows.get(self.field, index)
    }

    pub fn unpack(&self, indices: impl Iterator<Item = usize>, into: &mut Vec<i64>) {
        self.rows.unpack(self.field, indices, into);
    }

    /// Whether every word is zero.
    #[inline]
    pub fn is_zero(&self) -> bool {
        self.field.width == 0 && self.field.base == 0
    }

    pub fn heap_bytes(&self) -> usize {
        self.rows.bytes()
    }
}

impl<'a> BitPacker<'a> {
    pub(super) fn new(len: usize) -> Self {
        Self { len, row_bits: 0, fields: Vec::new() }
    }

    /// Gives each row one more word. If they are all the same, that takes no room.
    pub(super) fn add(&mut self, words: impl Into<Cow<'a, [i64]>>) -> BitField {
        let words = words.into();
        let (base, greatest) = bounds(&words);
        let stride = Stride::common(&words, base, greatest);
        let width = u64::BITS - stride.count(greatest.abs_diff(base)).leading_zeros();
        let field = BitField { base, stride: stride.size, first_bit: self.row_bits, width: width as u8 };
        self.row_bits += width;
        if width > 0 {
            self.fields.push((field, stride, words));
        }
        field
    }

    /// Neighbouring fields are first joined into words, since it is placing a word at an odd bit that costs.
    pub(super) fn pack(self, min_bytes: usize) -> BitRows {
        let Self { len, row_bits, fields } = self;
        let bytes = (len * row_bits as usize).div_ceil(8).max(min_bytes);
        if bytes == 0 {
            return BitRows { row_bits, buffer: Bytes::from_static(&[0; PADDING]) };
        }
        let (mut buffer, mut joined) = (vec![0; bytes + PADDING], vec![0; len]);
        let mut fields = fields.iter().peekable();
        while let Some(first_bit) = fields.peek().map(|(field, ..)| field.first_bit) {
            joined.fill(0);
            while let Some((field, stride, words)) = fields.next_if(|(field, ..)| field.end_bit() - first_bit <= 64) {
                let (base, shift) = (field.base, field.first_bit - first_bit);
                let distances = joined.iter_mut().zip(words.iter().map(|word| word.wrapping_sub(base) as u64));
                match stride.size {
                    1 => distances.for_each(|(joined, distance)| *joined |= distance << shift),
                    _ => distances.for_each(|(joined, distance)| *joined |= stride.count(distance) << shift),
                }
            }
            place(&joined, first_bit as usize, row_bits as usize, &mut buffer);
        }
        BitRows { row_bits, buffer: buffer.into() }
    }
}

impl BitRows {
    #[inline]
    pub(super) fn get(&self, field: BitField, row: usize) -> i64 {
        if field.width > MAX_NARROW_BITS { self.read::<16>(field, row) } else { self.read::<8>(field, row) }
    }

    #[inline]
    pub(super) fn unpack(&self, field: BitField, rows: impl Iterator<Item = usize>, into: &mut Vec<i64>) {
        let (buffer, row_bits) = (&self.buffer[..], self.row_bits);
        match field.width {
            0 => into.extend(rows.map(move |_| field.base)),
            1..=MAX_NARROW_BITS => into.extend(rows.map(move |row| read::<8>(buffer, row_bits, field, row))),
            _ => into.extend(rows.map(move |row| read::<16>(buffer, row_bits, field, row))),
        }
    }

    /// The first and last byte of `row`, mixed.
    #[inline]
    pub(super) fn touch(&self, row: usize) -> u8 {
        let [start, end] = [row, row + 1].map(|row| row * self.row_bits as usize / 8);
        self.buffer[start] ^ self.buffer[end]
    }

    pub(super) fn bytes(&self) -> usize {
        self.buffer.len()
    }

    /// Whether `field` can be read in each of `len` rows.
    pub(super) fn holds(&self, len: usize, field: BitField) -> bool {
        let is_in_row =
            field.width <= 64 && u64::from(field.first_bit) + u64::from(field.width) <= self.row_bits.into();
        is_in_row && len.saturating_mul(self.row_bits as usize).div_ceil(8) + PADDING <= self.buffer.len()
    }

    #[inline]
    fn read<const BYTES: usize>(&self, field: BitField, row: usize) -> i64 {
        read::<BYTES>(&self.buffer, self.row_bits, field, row)
    }
}

impl BitField {
    fn end_bit(self) -> u32 {
        self.first_bit + u32::from(self.width)
    }
}

/// The least and the greatest of `words`.
pub fn bounds(words: &[i64]) -> (i64, i64) {
    let widen = |(least, greatest): (i64, i64), word: i64| (least.min(word), greatest.max(word));
    let first = words.first().copied().unwrap_or(0);
    // Two at a time, so that a comparison need not wait for the one before.
    let (pairs, rest) = words.as_chunks();
    let (even, odd) =
        pairs.iter().fold(((first, first), (first, first)), |(even, odd), &[a, b]| (widen(even, a), widen(odd, b)));
    [odd.0, odd.1].iter().chain(rest).copied().fold(even, widen)
}

#[inline(always)]
fn read<const BYTES: usize>(buffer: &[u8], row_bits: u32, field: BitField, row: usize) -> i64 {
    let bit = row * row_bits as usize + field.first_bit as usize;
    let mut loaded = [0; 16];
    loaded[..BYTES].copy_from_slice(&buffer[bit / 8..bit / 8 + BYTES]);
    let loaded = u128::from_le_bytes(loaded);
    let word = if BYTES == 8 { loaded as u64 >> (bit % 8) } else { (loaded >> (bit % 8)) as u64 };
    let mask = !u64::MAX.unbounded_shl(field.width.into());
    field.base.wrapping_add_unsigned((word & mask).wrapping_mul(field.stride))
}

/// Sets the bits of each of `words` in its row, from `first_bit` on.
fn place(words: &[u64], first_bit: usize, row_bits: usize, buffer: &mut [u8]) {
    let (cells, _) = buffer.as_chunks_mut::<8>();
    let mut bit = first_bit;
    for &word in words {
        let parts = [word << (bit % 64), word >> 1 >> (63 - bit % 64)];
        for (cell, part) in cells[bit / 64..bit / 64 + 2].iter_mut().zip(parts) {
            *cell = (u64::from_le_bytes(*cell) | part).to_le_bytes();
        }
        bit += row_bits;
    }
}
