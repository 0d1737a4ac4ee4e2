//! Reads and recognises Parquet batches that have more in one column than Arrow's offsets can address, which is 2 GiB.
//!
//! Invariant: such a batch has the rows and the sequence of any other, so the rest of its file is sent as it would be
//! anyway. See `journal/bug-found-474-parquet-batch-of-over-two-gibibytes.md`.

use std::fs::File;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use arrow_array::RecordBatch;
use itertools::Itertools;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder};
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

use crate::arrow_stream;

/// This many of the largest rows that a table may have take 1 GB. A file's name and its parts depend on this number, so
/// a later release must use the same.
const SLICE_ROWS: usize = 64;
/// Every combination of up to this many columns is hashed, which is at most 255 questions to the engine for each batch.
const MAX_COMBINED_COLUMNS: usize = 8;
/// The most that may be encoded to hash those combinations. It takes some seconds.
const MAX_COMBINED_BYTES: usize = 8 << 30;

/// Some rows and columns of a Parquet file. All readers of a file share its position, so only one may read at a time.
#[derive(Clone)]
pub(super) struct ParquetRange {
    pub file: Arc<File>,
    /// The positions of the columns, or none for all of them.
    pub columns: Vec<usize>,
    pub rows: Range<usize>,
}

impl ParquetRange {
    /// Reads the rows a few at a time.
    pub(super) fn slices(&self) -> Result<ParquetRecordBatchReader> {
        Ok(self.reader_from_start(SLICE_ROWS)?.with_limit(self.rows.len()).build()?)
    }

    /// Prepares to read `batch_rows` at a time, from the range's first row to the end of the file.
    pub(super) fn reader_from_start(&self, batch_rows: usize) -> Result<ParquetRecordBatchReaderBuilder<File>> {
        let mut reader = ParquetRecordBatchReaderBuilder::try_new(self.file.try_clone()?)?.with_batch_size(batch_rows);
        if !self.columns.is_empty() {
            let mask = ProjectionMask::roots(reader.parquet_schema(), self.columns.iter().copied());
            reader = reader.with_projection(mask);
        }
        Ok(if self.rows.start > 0 { reader.with_offset(self.rows.start) } else { reader })
    }

    /// Reads these `columns` of the rows at once.
    pub(super) fn read(&self, columns: Vec<usize>) -> Result<RecordBatch> {
        let mut reader = Self { columns, ..self.clone() }.reader_from_start(self.rows.len())?.build()?;
        Ok(reader.next().context("it has no rows")??)
    }

    /// How many rows the whole file has.
    pub(super) fn file_rows(&self) -> Result<u64> {
        Ok(self.reader_from_start(SLICE_ROWS)?.metadata().file_metadata().num_rows().try_into()?)
    }

    /// The hash that names a file which begins with these rows, if they are too large to read at once.
    pub(super) fn hash_of_slices(&self, seed: u64) -> Result<u64> {
        let mut hasher = Xxh3::with_seed(seed);
        for slice in self.slices()? {
            hasher.update(&arrow_stream(&slice?));
        }
        Ok(hasher.digest())
    }

    /// Every hash that can name the file if the columns that cannot be read at once are ignored, since it is then known by
    /// just those that its table has at the time. Returns `None` if there are too many to compute.
    pub(super) fn hashes_of_other_columns(&self, seed: u64) -> Result<Option<Vec<u64>>> {
        let width = self.reader_from_start(SLICE_ROWS)?.schema().fields().len();
        let mut readable = Vec::new();
        let mut readable_bytes = 0;
        for column in 0..width {
            if let Ok(rows) = self.read(vec![column]) {
                readable.push(column);
                readable_bytes += arrow_stream(&rows).len();
            }
            // Each column is in half of the combinations.
            if readable.len() > MAX_COMBINED_COLUMNS || (readable_bytes << readable.len()) / 2 > MAX_COMBINED_BYTES {
                return Ok(None);
            }
        }
        if readable.is_empty() {
            return Ok(Some(Vec::new()));
        }
        let rows = self.read(readable)?;
        let hash = |kept: Vec<usize>| Ok(xxh3_64_with_seed(&arrow_stream(&rows.project(&kept)?), seed));
        (0..rows.num_columns()).powerset().skip(1).map(hash).collect::<Result<_>>().map(Some)
    }
}

/// Whether reading failed because a column was too large. Parquet's reader says so only in words.
pub(super) fn is_overflow(error: &anyhow::Error) -> bool {
    let message = error.to_string();
    message.contains("index overflow decoding") || message.contains("offset overflow building dictionary")
}
