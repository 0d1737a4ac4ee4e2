//! Estimates how large a file of some rows will be, before it is encoded.
//!
//! Long strings count in full, since they may not compress at all. The rest of a row counts a quarter of what it takes
//! in memory, since it is bit-packed. So the estimate bounds the memory that a file takes when it is read, too.
//! A value that is stored as it prints also counts for the zeros and spaces that printing adds.

use std::ops::Range;

use deltaflow_model::{Chunk, Field, Type, ranges_within};
use deltaflow_scalar::text::padding_bytes;

/// The largest estimated size of a file, unless it has a single row. Such a file holds about a million narrow rows. It
/// fits in memory several times over, and occupies a store's disk for only a fraction of a second.
pub(super) const FILE_BYTES: usize = 16 << 20;
/// Every row counts for at least this much, since the time that it takes to encode does not shrink with it.
const MIN_ROW_BYTES: usize = 16;
/// Smaller files are merged, once there are enough of them. It is the size of 100,000 narrow rows.
pub(super) const SMALL_FILE_BYTES: usize = 100_000 * MIN_ROW_BYTES;
pub(super) const SMALL_FILES_MERGED: usize = 8;
const _: () = assert!(SMALL_FILES_MERGED * SMALL_FILE_BYTES <= FILE_BYTES, "small files merge into one");
/// A row takes at most this many times its estimate in memory.
pub(super) const PACKING_RATIO: usize = 4;
/// Padding of up to this much, as every numeric of up to 38 digits has, is covered by the fixed part of the estimate.
const ORDINARY_PADDING_BYTES: usize = 40;

/// The estimate for all of `rows`.
pub(super) fn estimate(fields: &[Field], rows: &Chunk) -> usize {
    let padding: usize = paddings(fields, rows).map(|(_, bytes)| bytes).sum();
    rows.len() * fixed_bytes(rows) + rows.long_string_bytes() + padding
}

/// The estimate for each row of a chunk.
pub(super) struct RowSizes {
    fixed: usize,
    variable: Vec<usize>,
}

impl RowSizes {
    pub(super) fn of(fields: &[Field], rows: &Chunk) -> Self {
        let mut variable = rows.long_string_bytes_by_row();
        paddings(fields, rows).for_each(|(row, bytes)| variable[row] += bytes);
        Self { fixed: fixed_bytes(rows), variable }
    }

    /// Splits a list of row `positions` into ranges of that list, each of which fits in a file.
    pub(super) fn files(&self, positions: impl Iterator<Item = u32>) -> Vec<Range<usize>> {
        ranges_within(FILE_BYTES, positions.map(|row| self.fixed + self.variable[row as usize]))
    }
}

/// The row and the padding of each value that has more than is ordinary.
fn paddings(fields: &[Field], rows: &Chunk) -> impl Iterator<Item = (usize, usize)> {
    let printed =
        fields.iter().zip(rows.columns()).filter(|(field, _)| matches!(field.ty, Type::Numeric(_) | Type::Array(_)));
    let paddings =
        printed.flat_map(|(field, column)| column.iter().map(|value| padding_bytes(value, field.ty)).enumerate());
    paddings.filter(|&(_, bytes)| bytes > ORDINARY_PADDING_BYTES)
}

fn fixed_bytes(rows: &Chunk) -> usize {
    MIN_ROW_BYTES.max(rows.fixed_row_bytes() / PACKING_RATIO)
}
