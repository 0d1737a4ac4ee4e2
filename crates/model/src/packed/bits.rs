//! Bit-packs rows of words. Each word is stored as its number of strides from a base, in a fixed number of bits.
//!
//! A row's words lie side by side, so reading a row costs one or two cache misses however many columns it has.
//!
//! For example, take many rows in which the first column is one of 1000, 4600 and 8200, the second is always 7, and the
//! third runs from -2 to 5:
//!
//! ```text
//! column   base   stride   width   first bit
//! first    1000     3600       2           0
//! second      7        1       0           2     a constant takes no bits
//! third      -2        1       3           2
//! ```
//!
//! Each row takes 5 bits, so row `n` starts at bit `5 * n`. The row (8200, 7, 1) stores 2 and 3, and a value is read
//! back as `base + stride * stored`.

use std::borrow::Cow;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::stride::Stride;
use crate::prefetch_at;

/// The bytes that must follow the last row, since a word is read with one load of up to this many bytes.
const PADDING: usize = 16;
/// The processor prefetches a longer stretch by itself, once it sees it being read in order.
const MAX_PREFETCHED_BYTES: usize = 256;
/// The widest word that an eight-byte load covers, wherever in its first byte it begins.
const MAX_NARROW_BITS: u8 = 57;

/// A list of words, each in as few bits as the list's range allows. Any word can be read without unpacking the others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackedWords {
    field: BitField,
    rows: BitRows,
}

/// Rows of `row_bits` bits each, end to end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct BitRows {
    row_bits: u32,
    buffer: Bytes,
}

/// Where one word lies in each row, and how to read it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct BitField {
    /// The least of the words.
    base: i64,
    /// A common divisor of all the distances from the base, such as an hour for times that are truncated to hours.
    stride: u64,
    /// The offset of the field within a row, in bits.
    first_bit: u32,
    /// The number of bits, which is zero if all the words are equal.
    width: u8,
}

/// Collects columns of words, and then packs them into rows.
pub(super) struct BitPacker<'a> {
    len: usize,
    row_bits: u32,
    /// The columns that take at least one bit, each with its field and its stride.
    fields: Vec<(BitField, Stride, Cow<'a, [i64]>)>,
}

impl PackedWords {
    /// Packs `words`.
    pub fn new(words: &[i64]) -> Self {
        let mut packer = BitPacker::new(words.len());
        Self { field: packer.add(words), rows: packer.pack(0) }
    }

    /// Reads the word at `index`. If all the words are equal, any index gives that word, and an empty list gives zero.
    #[inline(always)]
    pub fn get(&self, index: usize) -> i64 {
        self.rows.get(self.field, index)
    }

    /// Prefetches the words at `indices`, which may be out of bounds.
    #[inline(always)]
    pub fn prefetch(&self, indices: Range<usize>) {
        self.rows.prefetch(indices);
    }

    /// Appends the words at `indices` to `into`.
    pub fn unpack(&self, indices: impl Iterator<Item = usize>, into: &mut Vec<i64>) {
        self.rows.unpack(self.field, indices, into);
    }

    /// Whether every word is zero.
    #[inline]
    pub fn is_zero(&self) -> bool {
        self.field.width == 0 && self.field.base == 0
    }

    /// The size of the packed buffer.
    pub fn heap_bytes(&self) -> usize {
        self.rows.bytes()
    }
}

impl<'a> BitPacker<'a> {
    /// Starts packing `len` rows.
    pub(super) fn new(len: usize) -> Self {
        Self { len, row_bits: 0, fields: Vec::new() }
    }

    /// Adds a column with one word per row, and returns the field from which to read it.
    pub(super) fn add(&mut self, words: impl Into<Cow<'a, [i64]>>) -> BitField {
        let words = words.into();
        debug_assert_eq!(words.len(), self.len, "a column has one word per row");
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

    /// Packs the columns into a buffer of at least `min_bytes`.
    ///
    /// Writing a word at an unaligned bit is the costly step, so neighbouring fields are first joined into 64-bit
    /// words.
    pub(super) fn pack(self, min_bytes: usize) -> BitRows {
        let Self { len, row_bits, fields } = self;
        let bytes = (len * row_bits as usize).div_ceil(8).max(min_bytes);
        if bytes == 0 {
            return BitRows { row_bits, buffer: Bytes::from_static(&[0; PADDING]) };
        }
        let mut buffer = vec![0; bytes + PADDING];
        let mut joined = vec![0; len];
        let mut fields = fields.iter().peekable();
        while let Some(first_bit) = fields.peek().map(|(field, ..)| field.first_bit) {
            // Join as many of the next fields as fit in 64 bits. No field is wider than that, so at least one does.
            joined.fill(0);
            while let Some((field, stride, words)) = fields.next_if(|(field, ..)| field.end_bit() - first_bit <= 64) {
                let base = field.base;
                let shift = field.first_bit - first_bit;
                let distances = joined.iter_mut().zip(words.iter().map(|word| word.wrapping_sub(base) as u64));
                match stride.size {
                    1 => distances.for_each(|(joined, distance)| *joined |= distance << shift),
                    _ => distances.for_each(|(joined, distance)| *joined |= stride.count(distance) << shift),
                }
            }
            // Write the joined word into each row.
            place(&joined, first_bit as usize, row_bits as usize, &mut buffer);
        }
        BitRows { row_bits, buffer: buffer.into() }
    }
}

impl BitRows {
    /// Reads one field of one row.
    #[inline(always)]
    pub(super) fn get(&self, field: BitField, row: usize) -> i64 {
        if field.width > MAX_NARROW_BITS { self.read::<16>(field, row) } else { self.read::<8>(field, row) }
    }

    /// Appends one field of each of `rows` to `into`.
    #[inline]
    pub(super) fn unpack(&self, field: BitField, rows: impl Iterator<Item = usize>, into: &mut Vec<i64>) {
        let buffer = &self.buffer[..];
        let row_bits = self.row_bits;
        match field.width {
            0 => into.extend(rows.map(move |_| field.base)),
            1..=MAX_NARROW_BITS => into.extend(rows.map(move |row| read::<8>(buffer, row_bits, field, row))),
            _ => into.extend(rows.map(move |row| read::<16>(buffer, row_bits, field, row))),
        }
    }

    /// Prefetches some consecutive `rows`, and the few bytes after them that a read also loads.
    #[inline(always)]
    pub(super) fn prefetch(&self, rows: Range<usize>) {
        let start = rows.start * self.row_bits as usize / 8;
        let bytes = rows.len() * self.row_bits as usize / 8 + 8;
        prefetch_at(self.buffer.as_ptr().addr() + start, bytes.min(MAX_PREFETCHED_BYTES));
    }

    pub(super) fn bytes(&self) -> usize {
        self.buffer.len()
    }

    /// Whether `field` can be read in each of `len` rows without leaving the buffer.
    pub(super) fn holds(&self, len: usize, field: BitField) -> bool {
        let is_in_row =
            field.width <= 64 && u64::from(field.first_bit) + u64::from(field.width) <= self.row_bits.into();
        is_in_row && len.saturating_mul(self.row_bits as usize).div_ceil(8) + PADDING <= self.buffer.len()
    }

    #[inline(always)]
    fn read<const BYTES: usize>(&self, field: BitField, row: usize) -> i64 {
        read::<BYTES>(&self.buffer, self.row_bits, field, row)
    }
}

impl BitField {
    fn end_bit(self) -> u32 {
        self.first_bit + u32::from(self.width)
    }
}

/// The least and the greatest of `words`, or two zeros if there are none.
pub fn bounds(words: &[i64]) -> (i64, i64) {
    let widen = |(least, greatest): (i64, i64), word: i64| (least.min(word), greatest.max(word));
    let first = words.first().copied().unwrap_or(0);
    // Keep two independent accumulators, so that a comparison need not wait for the previous one.
    let (pairs, rest) = words.as_chunks();
    let (even, odd) =
        pairs.iter().fold(((first, first), (first, first)), |(even, odd), &[a, b]| (widen(even, a), widen(odd, b)));
    [odd.0, odd.1].iter().chain(rest).copied().fold(even, widen)
}

/// Reads one field with a single load of `BYTES` bytes, which must cover the field wherever in a byte it begins.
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

/// Writes each of `words` into its row of `buffer`, from the row's `first_bit` on. Those bits must still be zero.
fn place(words: &[u64], first_bit: usize, row_bits: usize, buffer: &mut [u8]) {
    let (cells, _) = buffer.as_chunks_mut::<8>();
    let mut bit = first_bit;
    for &word in words {
        // A word may straddle two cells. The second shift is done in two steps because a shift by 64 would overflow.
        let parts = [word << (bit % 64), word >> 1 >> (63 - bit % 64)];
        for (cell, part) in cells[bit / 64..bit / 64 + 2].iter_mut().zip(parts) {
            *cell = (u64::from_le_bytes(*cell) | part).to_le_bytes();
        }
        bit += row_bits;
    }
}
