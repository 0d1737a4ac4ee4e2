//! A chunk in few bytes, from which any row can still be read without unpacking the others.
//!
//! This is the form of rows at rest and on the wire: in arrangements, checkpoints, segments and feeds. A word is stored
//! as its distance from the least in its column, in as many bits as the greatest distance needs (`bits` has an
//! example). Strings that repeat or are long are stored once each in a dictionary, and rows hold their positions in it.

mod bits;
mod column;
mod dictionary;
mod stride;
mod symbols;
mod texts;

use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use self::bits::{BitField, BitPacker, BitRows};
pub use self::bits::{PackedWords, bounds};
use self::column::PackedColumn;
use crate::size::fixed_row_bytes;
use crate::{Chunk, ColumnBuilder, Diff, Layout, Value, prefetch, weight};

/// The buffer is padded so that a byte never stands for more values than this. Equal values take no bits, so a few
/// bytes of hostile input could otherwise unpack into more rows than memory holds.
const MAX_VALUES_PER_BYTE: usize = 4096;

/// An immutable, bit-packed [`Chunk`].
#[derive(Clone, Debug)]
pub struct Packed {
    len: usize,
    columns: Box<[PackedColumn]>,
    diffs: BitField,
    rows: BitRows,
}

/// Gathers some rows from each of several [`Packed`] chunks into one [`Chunk`].
pub struct Unpacker {
    /// The output columns, each with its position in the packed chunks.
    columns: Vec<(usize, ColumnBuilder)>,
    diffs: Vec<Diff>,
}

impl Packed {
    /// Packs all the rows of `chunk`.
    pub fn new(chunk: &Chunk) -> Self {
        Self::of_rows(chunk, 0..chunk.len())
    }

    /// Packs a range of the rows of `chunk`.
    pub fn of_rows(chunk: &Chunk, rows: Range<usize>) -> Self {
        let len = rows.len();
        let mut packer = BitPacker::new(rows.len());
        let columns =
            chunk.columns().iter().map(|column| PackedColumn::new(column, rows.clone(), &mut packer)).collect();
        let diffs = packer.add(&chunk.diffs()[rows]);
        Self { len, columns, diffs, rows: packer.pack(min_bytes(len, chunk.width())) }
    }

    /// The number of rows.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether there are no rows.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The layout of each column.
    pub fn layouts(&self) -> Vec<Layout> {
        self.columns.iter().map(PackedColumn::layout).collect()
    }

    /// Unpacks every row. Use an [`Unpacker`] to read only some rows or columns.
    pub fn unpack(&self) -> Chunk {
        let mut unpacker = Unpacker::new(self.columns.iter().map(PackedColumn::layout).enumerate(), self.len);
        unpacker.push(self, 0..self.len);
        unpacker.finish()
    }

    /// Reads one value, without unpacking any other.
    pub fn get(&self, column: usize, row: usize) -> Value {
        self.columns[column].get(&self.rows, row)
    }

    /// Reads one value of a column of words without nulls, which is faster than [`get`](Self::get). Any other column gives
    /// `None`.
    #[inline]
    pub fn plain_word(&self, column: usize, row: usize) -> Option<i64> {
        self.columns[column].plain_word(&self.rows, row)
    }

    /// Reads the diff of one row.
    #[inline]
    pub fn diff(&self, row: usize) -> Diff {
        self.rows.get(self.diffs, row)
    }

    /// The memory that the packed rows and their dictionaries take.
    pub fn heap_bytes(&self) -> usize {
        self.rows.bytes() + self.columns.iter().map(PackedColumn::heap_bytes).sum::<usize>()
    }

    /// About how many bytes the rows take once unpacked. A long string counts once, since the rows that have it share
    /// it.
    pub fn unpacked_bytes(&self) -> usize {
        let fixed = self.len * fixed_row_bytes(self.columns.iter().map(PackedColumn::layout));
        fixed + self.columns.iter().map(PackedColumn::long_string_bytes).sum::<usize>()
    }

    /// The [`weight`] of the rows once unpacked.
    pub fn weight(&self) -> usize {
        weight(self.len, self.unpacked_bytes())
    }

    /// Deserializes rows that this program packed itself, and whose checksum has been verified. The usual check of each
    /// row is left out, since it costs more than reading the bytes. Malformed rows would panic when they were read.
    pub fn deserialize_own<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (len, columns, diffs, rows) = Deserialize::deserialize(deserializer)?;
        Ok(Self { len, columns, diffs, rows })
    }

    /// Whether every row can be read without going out of bounds. Deserializing checks this.
    fn is_valid(&self) -> bool {
        let Self { len, columns, diffs, rows } = self;
        let is_padded = min_bytes(*len, columns.len()) <= rows.bytes() && u32::try_from(*len).is_ok();
        is_padded && rows.holds(*len, *diffs) && columns.iter().all(|column| column.is_valid(rows, *len))
    }
}

fn min_bytes(rows: usize, columns: usize) -> usize {
    rows.saturating_mul(columns + 1) / MAX_VALUES_PER_BYTE
}

impl Unpacker {
    /// Prepares to gather about `len` rows of these `columns`, each given by its position and layout.
    pub fn new(columns: impl Iterator<Item = (usize, Layout)>, len: usize) -> Self {
        let columns = columns.map(|(position, layout)| (position, ColumnBuilder::new(layout, len))).collect();
        Self { columns, diffs: Vec::with_capacity(len) }
    }

    /// Appends the `rows` of `packed`, in the given order.
    #[inline]
    pub fn push(&mut self, packed: &Packed, rows: impl Iterator<Item = usize> + Clone) {
        for (position, builder) in &mut self.columns {
            packed.columns[*position].unpack(&packed.rows, rows.clone(), builder);
        }
        packed.rows.unpack(packed.diffs, rows, &mut self.diffs);
    }

    /// Appends a few scattered rows from each of many packed chunks, none of which is likely to be in the CPU cache.
    /// It does what [`push`](Self::push) does for each part in turn, but with the cache misses overlapped.
    pub fn push_scattered(&mut self, parts: &[(&Packed, &[u32])]) {
        for (packed, rows) in parts {
            self.columns.iter().for_each(|(position, _)| prefetch(&packed.columns[*position]));
            rows.iter().for_each(|&row| packed.rows.prefetch(row as usize..row as usize + 1));
        }
        let with_dictionaries = self.columns.iter().filter(|(_, builder)| builder.layout() == Layout::Bytes);
        for (position, _) in with_dictionaries.clone() {
            parts.iter().for_each(|(packed, _)| packed.columns[*position].prefetch_encoding());
        }
        for (position, _) in with_dictionaries {
            parts.iter().for_each(|(packed, rows)| packed.columns[*position].prefetch_values(&packed.rows, rows));
        }
        for (packed, rows) in parts {
            self.push(packed, rows.iter().map(|&row| row as usize));
        }
    }

    /// Returns all the rows that were appended.
    pub fn finish(self) -> Chunk {
        Chunk::new(self.columns.into_iter().map(|(_, builder)| builder.finish()).collect(), self.diffs)
    }
}

impl Serialize for Packed {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.len, &self.columns, &self.diffs, &self.rows).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Packed {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let packed = Self::deserialize_own(deserializer)?;
        packed.is_valid().then_some(packed).ok_or_else(|| serde::de::Error::custom("a packed chunk is malformed"))
    }
}
