//! Reads and recognises Parquet batches that have more in one column than Arrow's offsets can address, which is 2 GiB.
//!
//! Invariant: such a batch has the rows and the sequence of any other, so the rest of its file is sent as it would be
//! anyway. See `journal/bugs/bug-found-474-parquet-batch-of-over-two-gibibytes.md`.

use std::fs::File;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use arrow_array::RecordBatch;
use itertools::Itertools;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ArrowReaderOptions, ParquetRecordBatchReaderBuilder};
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

use super::exact::ExactReader;
use crate::arrow_stream;

/// This many of the largest rows that a table may have take 1 GB. A file's name and its parts depend on this number, so
/// a later release must use the same.
const SLICE_ROWS: usize = 64;
/// The most combinations of columns that are hashed. Each is a question to the engine for each batch. Eight columns have
/// this many.
const MAX_COMBINATIONS: usize = 255;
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
    pub(super) fn slices(&self) -> Result<ExactReader> {
        ExactReader::new(self, SLICE_ROWS, Some(self.rows.len()))
    }

    /// Prepares to read `batch_rows` at a time, from the range's first row to the end of the file.
    pub(super) fn reader_from_start(
        &self,
        batch_rows: usize,
        options: ArrowReaderOptions,
    ) -> Result<ParquetRecordBatchReaderBuilder<File>> {
        let mut reader = ParquetRecordBatchReaderBuilder::try_new_with_options(self.file.try_clone()?, options)?
            .with_batch_size(batch_rows);
        if !self.columns.is_empty() {
            let mask = ProjectionMask::roots(reader.parquet_schema(), self.columns.iter().copied());
            reader = reader.with_projection(mask);
        }
        Ok(if self.rows.start > 0 { reader.with_offset(self.rows.start) } else { reader })
    }

    /// Reads these `columns` of the rows at once.
    pub(super) fn read(&self, columns: Vec<usize>) -> Result<RecordBatch> {
        let mut reader =
            Self { columns, ..self.clone() }.reader_from_start(self.rows.len(), ArrowReaderOptions::new())?.build()?;
        Ok(reader.next().context("it has no rows")??)
    }

    /// The hash that names a file which begins with these rows, if they are too large to read at once.
    pub(super) fn hash_of_slices(&self, seed: u64) -> Result<u64> {
        let mut hasher = Xxh3::with_seed(seed);
        for slice in self.slices()? {
            hasher.update(&arrow_stream(&slice?.plain));
        }
        Ok(hasher.digest())
    }

    /// Every hash that can name the file if the columns that cannot be read at once are ignored, since it is then known by
    /// just those that its table has at the time. A table loses no column, so it has never had more than `table_width`.
    /// Returns `None` if there are too many to compute.
    pub(super) fn hashes_of_other_columns(&self, seed: u64, table_width: usize) -> Result<Option<Vec<u64>>> {
        let width = self.reader_from_start(SLICE_ROWS, ArrowReaderOptions::new())?.schema().fields().len();
        let mut readable = Vec::new();
        let mut sizes_bytes = Vec::new();
        let mut combinations = Vec::new();
        for column in 0..width {
            let Ok(rows) = self.read(vec![column]) else { continue };
            readable.push(column);
            sizes_bytes.push(arrow_stream(&rows).len());
            let all = (0..readable.len()).powerset().skip(1).take_while(|kept| kept.len() <= table_width);
            combinations = all.take(MAX_COMBINATIONS + 1).collect_vec();
            let combined_bytes: usize = combinations.iter().flatten().map(|&column| sizes_bytes[column]).sum();
            if combinations.len() > MAX_COMBINATIONS || combined_bytes > MAX_COMBINED_BYTES {
                return Ok(None);
            }
        }
        if readable.is_empty() {
            return Ok(Some(Vec::new()));
        }
        let rows = self.read(readable)?;
        let hash = |kept: Vec<usize>| Ok(xxh3_64_with_seed(&arrow_stream(&rows.project(&kept)?), seed));
        combinations.into_iter().map(hash).collect::<Result<_>>().map(Some)
    }
}

/// Whether reading failed because a column was too large. Parquet's reader says so only in words.
pub(super) fn is_overflow(error: &anyhow::Error) -> bool {
    let message = error.to_string();
    message.contains("index overflow decoding") || message.contains("offset overflow building dictionary")
}
