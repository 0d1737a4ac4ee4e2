//! Reads Parquet batches that have more in one column than Arrow's offsets can address, which is 2 GiB.
//!
//! Invariant: such a batch has the rows and the sequence of any other, so the rest of its file is sent as it would be
//! anyway. See `journal/bugs/bug-found-474-parquet-batch-of-over-two-gibibytes.md`.

use std::fs::File;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ArrowReaderOptions, ParquetRecordBatchReaderBuilder};

use super::exact::ExactReader;

/// This many of the largest rows that a table may have take 1 GB.
const SLICE_ROWS: usize = 64;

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
}

/// Whether reading failed because a column was too large. Parquet's reader says so only in words.
pub(super) fn is_overflow(error: &anyhow::Error) -> bool {
    let message = error.to_string();
    message.contains("index overflow decoding") || message.contains("offset overflow building dictionary")
}
