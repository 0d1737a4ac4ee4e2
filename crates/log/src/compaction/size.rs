//! Estimates how large a file of some rows will be, before it is encoded.
//!
//! Long strings count in full, since they may not compress at all. The rest of a row counts a quarter of what it takes
//! in memory, since it is bit-packed. So the estimate bounds the memory that a file takes when it is read, too.

use std::ops::Range;

use deltaflow_model::{Chunk, ranges_within};

/// The largest estimated size of a file, unless it has a single row. Such a file holds about a million narrow rows. It
/// fits in memory several times over, and occupies a store's disk for only a fraction of a second.
pub(super) const FILE_BYTES: usize = 16 << 20;
/// Every row counts for at least this much, since the time that it takes to encode does not shrink with it.
pub(super) const MIN_ROW_BYTES: usize = 16;
const PACKING_RATIO: usize = 4;

/// The estimate for all of `rows`.
pub(super) fn estimate(rows: &Chunk) -> usize {
    rows.len() * fixed_bytes(rows) + rows.long_string_bytes()
}

/// The estimate for each row of a chunk.
pub(super) struct RowSizes {
    fixed: usize,
    long_strings: Vec<usize>,
}

impl RowSizes {
    pub(super) fn of(rows: &Chunk) -> Self {
        Self { fixed: fixed_bytes(rows), long_strings: rows.long_string_bytes_by_row() }
    }

    /// Splits a list of row `positions` into ranges of that list, each of which fits in a file.
    pub(super) fn files(&self, positions: impl Iterator<Item = u32>) -> Vec<Range<usize>> {
        ranges_within(FILE_BYTES, positions.map(|row| self.fixed + self.long_strings[row as usize]))
    }
}

fn fixed_bytes(rows: &Chunk) -> usize {
    MIN_ROW_BYTES.max(rows.fixed_row_bytes() / PACKING_RATIO)
}
