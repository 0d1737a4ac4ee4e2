//! A chunk in few bytes, from which any row can still be read without unpacking the others.
//!
//! This is the form of rows at rest and on the wire: in arrangements, checkpoints, segments and feeds. Words are
//! stored as their distance from the column's least, in as many bits as the greatest needs. Strings that repeat or are
//! long are stored once each, and referred to by number.

mod bits;
mod column;
mod dictionary;
mod stride;
mod texts;

use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use self::bits::{BitField, BitPacker, BitRows};
pub use self::bits::{PackedWords, bounds};
use self::column::PackedColumn;
use crate::size::fixed_row_bytes;
use crate::{Chunk, ColumnBuilder, Diff, Layout, Value, weight};

/// Equal values take no room, so a few bytes could stand for more rows than memory holds. The buffer is padded to rule
/// that out.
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
    /// Each with its position in the packed chunks.
    columns: Vec<(usize, ColumnBuilder)>,
    diffs: Vec<Diff>,
}

impl Packed {
    pub fn new(chunk: &Chunk) -> Self {
        Self::of_rows(chunk, 0..chunk.len())
    }

    pub fn of_rows(chunk: &Chunk, rows: Range<usize>) -> Self {
        let (len, mut packer) = (rows.len(), BitPacker::new(rows.len()));
        let columns =
            chunk.columns().iter().map(|column| PackedColumn::new(column, rows.clone(), &mut packer)).collect();
        let diffs = packer.add(&chunk.diffs()[rows]);
        Self { len, columns, diffs, rows: packer.pack(min_bytes(len, chunk.width())) }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn layouts(&self) -> Vec<Layout> {
        self.columns.iter().map(PackedColumn::layout).collect()
    }

    pub fn unpack(&self) -> Chunk {
        let mut unpacker = Unpacker::new(self.columns.iter().map(PackedColumn::layout).enumerate(), self.len);
        unpacker.push(self, 0..self.len);
        unpacker.finish()
    }

    pub fn get(&self, column: usize, row: usize) -> Value {
        self.columns[column].get(&self.rows, row)
    }

    /// Brings `row` into the cache, provided that the result is used. In a tight loop, the misses overlap.
    #[inline]
    pub fn touch(&self, row: usize) -> u8 {
        self.rows.touch(row)
    }

    pub fn heap_bytes(&self) -> usize {
        self.rows.bytes() + self.columns.iter().map(PackedColumn::heap_bytes).sum::<usize>()
    }

    /// About how many bytes the rows take once unpacked. A long string counts once, since the rows that have it share it.
    pub fn unpacked_bytes(&self) -> usize {
        let fixed = self.len * fixed_row_bytes(self.columns.iter().map(PackedColumn::layout));
        fixed + self.columns.iter().map(PackedColumn::long_string_bytes).sum::<usize>()
    }

    /// The [`weight`] of the rows once unpacked.
    pub fn weight(&self) -> usize {
        weight(self.len, self.unpacked_bytes())
    }

    /// Whether every row can be read without going astray.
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
    /// For about `len` rows of these `columns`, each given by its position and layout.
    pub fn new(columns: impl Iterator<Item = (usize, Layout)>, len: usize) -> Self {
        let columns = columns.map(|(position, layout)| (position, ColumnBuilder::new(layout, len))).collect();
        Self { columns, diffs: Vec::with_capacity(len) }
    }

    #[inline]
    pub fn push(&mut self, packed: &Packed, rows: impl Iterator<Item = usize> + Clone) {
        for (position, builder) in &mut self.columns {
            packed.columns[*position].unpack(&packed.rows, rows.clone(), builder);
        }
        packed.rows.unpack(packed.diffs, rows, &mut self.diffs);
    }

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
        let (len, columns, diffs, rows) = Deserialize::deserialize(deserializer)?;
        let packed = Self { len, columns, diffs, rows };
        packed.is_valid().then_some(packed).ok_or_else(|| serde::de::Error::custom("a packed chunk is malformed"))
    }
}
