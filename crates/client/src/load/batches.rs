//! Splits a file into batches.
//!
//! Invariant: where a batch ends depends only on the bytes before that point, so correcting a later row changes no
//! earlier batch.

use std::collections::HashSet;
use std::fs::File;
use std::io::{BufRead, Cursor, Read};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use arrow_array::{RecordBatch, RecordBatchReader};
use arrow_schema::Fields;
use bytes::Bytes;
use clap::ValueEnum;
use csv_core::ReadRecordResult;
use deltaflow_codec::decode::{CsvSeparators, HEADER_BYTES, folded_name};
use encoding_rs::Encoding;
use itertools::Itertools;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

use super::exact::{ExactReader, has_julian_days};
use super::inputs::{InputProgress, LoadInput, OpenInput};
use super::oversized::{ParquetRange, is_overflow};
use super::rows::RangeIndex;
use super::texts;
use crate::arrow_stream;
use crate::producer::ARROW;

pub(super) const CSV: &str = "text/csv";
pub(super) const NDJSON: &str = "application/x-ndjson";

/// The most rows in a batch. One that a gateway finds too large is sent in [parts](super::parts).
const MAX_BATCH_ROWS: usize = 20_000;
/// A batch of text ends with the row that takes it past this size.
pub(super) const ENOUGH_BYTES: usize = 8 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(super) enum FileFormat {
    #[value(alias = "tsv")]
    Csv,
    #[value(aliases = ["jsonl", "json"])]
    Ndjson,
    Parquet,
}

/// What the command says about how its files are written.
#[derive(Clone, Copy)]
pub(super) struct FileDialect {
    pub format: Option<FileFormat>,
    pub encoding: Option<&'static Encoding>,
    pub separators: CsvSeparators,
}

pub(super) struct FileBatch {
    pub body: Bytes,
    /// The same rows, if they are from a Parquet file.
    pub columns: Option<RecordBatch>,
    /// If the rows are text, where in the body the header ends, and then where each row does.
    pub ends: Vec<usize>,
    /// The rows, if they are too large to read at once. The body then has just their schema.
    pub oversized: Option<ParquetRange>,
    /// The index of the frame that a Parquet file was written from, if no column holds it.
    pub index: Option<RangeIndex>,
    pub content_type: &'static str,
    /// The byte between the fields, if the rows are CSV.
    pub delimiter: u8,
    pub rows: usize,
    /// The fraction of the file that has been read once this batch is sent, from 0 to 1.
    pub progress: f64,
}

pub(super) type Batches = Box<dyn Iterator<Item = Result<FileBatch>> + Send>;

/// A CSV or NDJSON file. Its text is sent as it is, in UTF-8, so that only the engine interprets the values.
struct TextFile {
    file: Box<dyn BufRead + Send>,
    /// The CSV parser that the engine uses, so that both agree on where rows end. It is `None` for NDJSON.
    csv: Option<csv_core::Reader>,
    delimiter: u8,
    header: Vec<u8>,
    progress: InputProgress,
}

/// Opens `input` as a sequence of batches. Of a Parquet file only the `wanted` columns are read, if any are given.
/// Opening and reading both block.
pub(super) fn read(input: &LoadInput, dialect: FileDialect, wanted: &[String]) -> Result<Batches> {
    let OpenInput { mut bytes, magic, file, mut progress } = input.open()?;
    let by_extension = || FileFormat::from_str(&input.extension()?, true).ok();
    let format = dialect.format.or_else(by_extension).or((magic == b"PAR1").then_some(FileFormat::Parquet));
    if format == Some(FileFormat::Parquet) {
        // Parquet's index is at its end, so a stream is first copied to a temporary file.
        let mut seekable = file.as_ref().map_or_else(tempfile::tempfile, File::open)?;
        if file.is_none() {
            std::io::copy(&mut bytes, &mut seekable)?;
        }
        return parquet(seekable, wanted);
    }

    // The start of the text shows whether it is JSON, whether that is one array, and what parts the fields of CSV.
    let mut bytes = texts::in_utf_8(bytes, &magic, dialect.encoding);
    let mut start = Vec::new();
    bytes.by_ref().take(HEADER_BYTES as u64).read_to_end(&mut start)?;
    let first = start.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&start).trim_ascii_start().first().copied();
    let format = format.or(matches!(first, Some(b'{' | b'[')).then_some(FileFormat::Ndjson));
    let format = format.context("no extension says what it is, so give --format")?;
    let delimiter = dialect.separators.delimiter_of(&start);
    bytes = Box::new(Cursor::new(start).chain(bytes));
    if format == FileFormat::Ndjson && first == Some(b'[') {
        OpenInput { bytes, progress, .. } = texts::array_as_lines(bytes).context("it is not one JSON array")?;
    }
    let csv = (format == FileFormat::Csv).then(|| csv_core::ReaderBuilder::new().delimiter(delimiter).build());
    let mut text = TextFile { file: bytes, csv, delimiter, header: Vec::new(), progress };
    if format == FileFormat::Csv {
        let mut header = Vec::new();
        text.read_row(&mut header)?;
        text.header = header;
    }
    Ok(Box::new(std::iter::from_fn(move || text.read_batch().transpose())))
}

fn parquet(file: File, wanted: &[String]) -> Result<Batches> {
    let contents = ParquetRecordBatchReaderBuilder::try_new(file.try_clone()?)?;
    let fields = contents.schema().fields();
    let length_rows = usize::try_from(contents.metadata().file_metadata().num_rows())?;
    let metadata = contents.schema().metadata();
    let index = metadata.get("pandas").and_then(|pandas| RangeIndex::described_by(pandas, length_rows));
    let index = index.filter(|index| positions_of(fields, std::slice::from_ref(&index.name)).is_empty());
    let is_julian = metadata.get("org.apache.spark.legacyDateTime").is_some()
        || metadata.get("org.apache.spark.legacyINT96").is_some()
        || metadata.get("org.apache.spark.sql.parquet.row.metadata").is_some()
            && metadata.get("org.apache.spark.version").is_none_or(|version| version.starts_with("2."));
    // The engine cannot read every type that Parquet has, even to ignore it. If no column is wanted, it says so.
    let columns = positions_of(fields, wanted);
    let mut next = ParquetRange { file: Arc::new(file), columns, rows: 0..MAX_BATCH_ROWS };
    let mut reader = Some(ExactReader::new(&next, MAX_BATCH_ROWS, None)?);
    let mut read_batch = move || {
        let current = match &mut reader {
            Some(reader) => reader,
            None => reader.insert(ExactReader::new(&next, MAX_BATCH_ROWS, None)?),
        };
        let start = next.rows.start;
        next.rows.end = length_rows.min(start + MAX_BATCH_ROWS);
        let schema = current.plain.schema();
        let (columns, oversized) = match current.next().transpose() {
            Ok(None) => return Ok(None),
            Ok(Some(columns)) if is_julian && columns.columns().iter().any(has_julian_days) => bail!(
                "Spark wrote it in the Julian calendar, and it has a day before 1582-10-15, which would be read as another. \
                 Write it again with Spark 3 or later, in the rebase mode CORRECTED"
            ),
            Ok(Some(columns)) => (Some(columns), None),
            Err(error) if is_overflow(&error) && !next.rows.is_empty() => {
                // The reader has stopped within the batch, so another must begin after it.
                reader = None;
                (None, Some(next.clone()))
            }
            Err(error) => return Err(error),
        };
        let rows = columns.as_ref().map_or(next.rows.len(), RecordBatch::num_rows);
        next.rows.start += rows;
        Ok(Some(FileBatch {
            body: arrow_stream(columns.as_ref().unwrap_or(&RecordBatch::new_empty(schema))),
            index: index.clone(),
            oversized,
            content_type: ARROW,
            delimiter: b',',
            rows,
            columns,
            ends: Vec::new(),
            progress: next.rows.start as f64 / length_rows as f64,
        }))
    };
    Ok(Box::new(std::iter::from_fn(move || read_batch().transpose())))
}

/// The positions of the `fields` that are among the `wanted` names.
fn positions_of(fields: &Fields, wanted: &[String]) -> Vec<usize> {
    let wanted: HashSet<String> = wanted.iter().map(|name| folded_name(name)).collect();
    fields.iter().positions(|field| wanted.contains(&folded_name(field.name()))).collect()
}

impl TextFile {
    fn read_batch(&mut self) -> Result<Option<FileBatch>> {
        let mut body = self.header.clone();
        let mut rows = 0;
        let mut ends = vec![body.len()];
        while rows < MAX_BATCH_ROWS && body.len() < ENOUGH_BYTES && self.read_row(&mut body)? {
            rows += 1;
            ends.push(body.len());
        }
        let content_type = if self.csv.is_some() { CSV } else { NDJSON };
        let progress = self.progress.fraction();
        Ok((rows > 0).then(|| FileBatch {
            body: body.into(),
            columns: None,
            ends,
            oversized: None,
            index: None,
            content_type,
            delimiter: self.delimiter,
            rows,
            progress,
        }))
    }

    /// Appends the next row to `body`, with any blank lines before it. Returns `false` at the end of the file.
    fn read_row(&mut self, body: &mut Vec<u8>) -> Result<bool> {
        match &mut self.csv {
            Some(parser) => read_record(parser, &mut self.file, body),
            None => read_line(&mut self.file, body),
        }
    }
}

/// Appends one CSV record to `body`. Counting quotes would not find the record's end, because a quote inside an
/// unquoted field, as in `5" nails`, does not open a quoted string.
fn read_record(parser: &mut csv_core::Reader, file: &mut impl BufRead, body: &mut Vec<u8>) -> Result<bool> {
    let mut fields = [0; 256];
    let mut ends = [0; 16];
    loop {
        let input = file.fill_buf()?;
        let (result, read, ..) = parser.read_record(input, &mut fields, &mut ends);
        body.extend_from_slice(&input[..read]);
        file.consume(read);
        if let ReadRecordResult::Record | ReadRecordResult::End = result {
            return Ok(result == ReadRecordResult::Record);
        }
    }
}

fn read_line(file: &mut impl BufRead, body: &mut Vec<u8>) -> Result<bool> {
    loop {
        let start = body.len();
        if file.read_until(b'\n', body)? == 0 {
            return Ok(false);
        }
        let line = body.strip_prefix("\u{feff}".as_bytes()).filter(|_| start == 0).unwrap_or(&body[start..]);
        if !line.trim_ascii().is_empty() {
            return Ok(true);
        }
    }
}
