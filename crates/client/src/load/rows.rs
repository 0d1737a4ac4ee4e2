//! Turns the batches of a file into the rows that are sent: without a spreadsheet's empty rows, and with a frame's index.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use arrow_array::{ArrayRef, Int64Array, RecordBatch};
use bytes::Bytes;
use deltaflow_codec::decode::{MAX_BYTES, folded_name};
use itertools::{Either, Itertools};
use serde::Deserialize;

use super::batches::{self, CSV, FileBatch, FileDialect};
use super::inputs::LoadInput;
use super::parts;
use crate::arrow_stream;
use crate::import::joined_stream;
use crate::producer::ARROW;

/// Some consecutive rows of a file.
pub(super) struct FileRows {
    pub content_type: &'static str,
    pub rows: usize,
    /// How many lines among them had only separators. Those are not rows.
    pub empty_rows: usize,
    /// The body of all the rows, unless no gateway would take it.
    pub whole: Option<Bytes>,
    /// The fraction of the file that has been read, from 0 to 1.
    pub progress: f64,
    source: RowsAsRead,
}

enum RowsAsRead {
    /// The text, where in it the header ends, and then where each row does.
    Text(Bytes, Vec<usize>),
    Columns(RecordBatch),
}

/// An evenly spaced index, which pandas writes into a Parquet file's metadata in place of a column.
#[derive(Clone, Deserialize)]
pub(super) struct RangeIndex {
    pub name: String,
    start: i64,
    stop: i64,
    step: i64,
}

/// How the files of one command are read.
#[derive(Clone)]
pub(super) struct FileReading {
    pub dialect: FileDialect,
    /// The names of the table's columns.
    pub columns: Vec<String>,
    pub ignores_extra_columns: bool,
}

impl FileReading {
    /// Opens `input` as rows to send. Opening and reading both block.
    pub(super) fn rows(&self, input: &LoadInput) -> Result<impl Iterator<Item = Result<FileRows>> + Send + use<>> {
        let reading = self.clone();
        let mut next_row = 0;
        let mut rows_of = move |mut batch: FileBatch| -> Result<_> {
            let index = batch.index.take().filter(|index| reading.has_column(&index.name));
            let mut first_row = next_row;
            next_row += batch.rows;
            let progress = batch.progress;
            let mut indexed = move |rows: &RecordBatch, is_whole| {
                let rows = index.as_ref().map_or_else(|| rows.clone(), |index| index.add_to(rows, first_row));
                first_row += rows.num_rows();
                FileRows::of_columns(rows, is_whole, progress)
            };
            Ok(match (&batch.oversized, &batch.columns) {
                (Some(range), _) => Either::Left(range.slices()?.map_ok(move |slice| indexed(&slice, false))),
                (None, Some(rows)) => Either::Right([Ok(indexed(rows, true))].into_iter()),
                (None, None) => Either::Right([Ok(FileRows::of_text(&batch))].into_iter()),
            })
        };
        let batches = batches::read(input, self.dialect, if self.ignores_extra_columns { &self.columns } else { &[] })?;
        Ok(batches.map(move |batch| rows_of(batch?)).flatten_ok().map(|rows| rows?))
    }

    /// Whether a field of this `name` may fill a column.
    pub(super) fn has_column(&self, name: &str) -> bool {
        self.columns.iter().map(|column| folded_name(column)).contains(&folded_name(name))
    }
}

impl FileBatch {
    /// The text of each row, if they are text.
    fn lines(&self) -> impl Iterator<Item = &[u8]> {
        self.ends.iter().tuple_windows().map(|(&start, &end)| &self.body[start..end])
    }

    fn is_empty(&self, line: &[u8]) -> bool {
        self.content_type == CSV && line.iter().all(|byte| [self.delimiter, b'\r', b'\n'].contains(byte))
    }
}

impl FileRows {
    fn of_columns(rows: RecordBatch, is_whole: bool, progress: f64) -> Self {
        let whole = is_whole.then(|| arrow_stream(&rows)).filter(|body| body.len() <= MAX_BYTES);
        Self {
            content_type: ARROW,
            rows: rows.num_rows(),
            empty_rows: 0,
            whole,
            progress,
            source: RowsAsRead::Columns(rows),
        }
    }

    fn of_text(batch: &FileBatch) -> Self {
        let &FileBatch { ref body, ref ends, content_type, progress, .. } = batch;
        let mut text = body[..ends[0]].to_vec();
        let mut kept_ends = vec![text.len()];
        for row in batch.lines().filter(|line| !batch.is_empty(line)) {
            text.extend_from_slice(row);
            kept_ends.push(text.len());
        }
        let text = Bytes::from(text);
        Self {
            content_type,
            rows: kept_ends.len() - 1,
            empty_rows: ends.len() - kept_ends.len(),
            whole: Some(text.clone()).filter(|body| body.len() <= MAX_BYTES),
            progress,
            source: RowsAsRead::Text(text, kept_ends),
        }
    }

    /// The number of rows and the body of each [part](super::parts), from the row `start` on.
    pub(super) fn parts(&self, start: usize) -> impl Iterator<Item = (usize, Bytes)> {
        parts::split(self.rows - start, move |first, rows| self.body_of(start + first..start + first + rows))
    }

    /// The body of a `range` of the rows of some consecutive `batches` of one file, counted from the first one's start.
    pub(super) fn joined_body<'a>(batches: impl IntoIterator<Item = &'a Self>, range: Range<usize>) -> Bytes {
        let mut text = Vec::new();
        let mut columns = Vec::new();
        let mut start = 0;
        for batch in batches {
            let own = |row: usize| row.saturating_sub(start).min(batch.rows);
            let rows = own(range.start)..own(range.end);
            start += batch.rows;
            match &batch.source {
                _ if rows.is_empty() => {}
                RowsAsRead::Columns(all) if rows.len() == batch.rows => columns.push(all.clone()),
                RowsAsRead::Columns(all) => columns.push(parts::detached(all, rows)),
                RowsAsRead::Text(all, ends) => {
                    text.extend_from_slice(&all[..if text.is_empty() { ends[0] } else { 0 }]);
                    text.extend_from_slice(&all[ends[rows.start]..ends[rows.end]]);
                }
            }
        }
        if columns.is_empty() { text.into() } else { joined_stream(&columns) }
    }

    /// The body of just these `rows`, of which there must be some.
    pub(super) fn body_of(&self, rows: impl Iterator<Item = usize>) -> Bytes {
        match &self.source {
            RowsAsRead::Columns(columns) => arrow_stream(&parts::detached(columns, rows)),
            RowsAsRead::Text(text, ends) => {
                let lines = rows.map(|row| &text[ends[row]..ends[row + 1]]);
                Vec::from_iter([&text[..ends[0]]].into_iter().chain(lines)).concat().into()
            }
        }
    }
}

impl RangeIndex {
    /// The index that pandas' `metadata` describes, if it is a range, has a name, and still fits a file of so many `rows`.
    pub(super) fn described_by(metadata: &str, rows: usize) -> Option<Self> {
        #[derive(Deserialize)]
        struct PandasMetadata {
            index_columns: [RangeIndex; 1],
        }
        let PandasMetadata { index_columns: [index] } = serde_json::from_str(metadata).ok()?;
        let length = || index.stop.abs_diff(index.start).div_ceil(index.step.unsigned_abs());
        (index.step != 0 && length() == rows as u64).then_some(index)
    }

    fn add_to(&self, rows: &RecordBatch, first_row: usize) -> RecordBatch {
        let value = |row: usize| self.start.wrapping_add(self.step.wrapping_mul(row as i64));
        let values: ArrayRef =
            Arc::new(Int64Array::from_iter_values((first_row..first_row + rows.num_rows()).map(value)));
        let names = rows.schema_ref().fields().iter().map(|field| field.name());
        let columns = names.zip(rows.columns().iter().cloned()).chain([(&self.name, values)]);
        RecordBatch::try_from_iter(columns).expect("the columns are equally long")
    }
}
