//! Splits a batch that is too large for a gateway into parts.
//!
//! Invariant: parts end where they did in [earlier releases](super::earlier), whose loads are recognised by their last part.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::Result;
use arrow_array::cast::AsArray;
use arrow_array::{Array, ArrayRef, RecordBatch, UInt64Array, make_array};
use arrow_schema::{DataType, Schema};
use arrow_select::take::take;
use bytes::Bytes;
use itertools::{Either, Itertools};
use tokio::task::block_in_place;

use super::batches::FileBatch;
use crate::arrow_stream;

/// The most rows in a part. Any gateway has room for the cells of this many, even in a table of 1,600 columns.
const MAX_PART_ROWS: usize = 250;
/// A part ends with the row that takes it past this size. Even if that is the largest row that a table may have, the part
/// fits in the 20 MiB that any gateway accepts.
const ENOUGH_PART_BYTES: usize = 3 << 20;

/// The number of rows and the body of each part that an earlier release made of `batch`.
pub(super) fn as_sent_earlier(batch: &FileBatch) -> Result<impl Iterator<Item = Result<(usize, Bytes)>>> {
    if let Some(range) = &batch.oversized {
        let mut slices = range.slices()?;
        let slices = std::iter::from_fn(move || block_in_place(|| slices.next()));
        let parts_of =
            |slice: RecordBatch| split(slice.num_rows(), move |first, rows| encode_marked(&slice.slice(first, rows)));
        return Ok(Either::Left(slices.map(move |slice| Ok(parts_of(slice?.exact().clone()))).flatten_ok()));
    }
    let parts = split(batch.rows, |first, rows| match &batch.columns {
        Some(columns) => arrow_stream(&detached(&columns.exact().slice(first, rows))),
        None => {
            [&batch.body[..batch.ends[0]], &batch.body[batch.ends[first]..batch.ends[first + rows]]].concat().into()
        }
    });
    Ok(Either::Right(parts.map(Ok)))
}

/// The parts of `total_rows`, given the body for any first row and number of rows.
pub(super) fn split(
    total_rows: usize,
    body_of: impl Fn(usize, usize) -> Bytes,
) -> impl Iterator<Item = (usize, Bytes)> {
    let mut first = 0;
    std::iter::from_fn(move || {
        let max_rows = MAX_PART_ROWS.min(total_rows - first);
        if max_rows == 0 {
            return None;
        }
        let is_short = |rows: &usize| body_of(first, *rows).len() < ENOUGH_PART_BYTES;
        // The search first doubles its bound, so that it never encodes many more rows than the part will have.
        let mut bound = 1;
        while bound < max_rows && is_short(&bound) {
            bound = max_rows.min(2 * bound);
        }
        let rows = 1 + Vec::from_iter(1..bound).partition_point(is_short);
        let body = body_of(first, rows);
        first += rows;
        Some((rows, body))
    })
}

/// Encodes a part of an oversized batch, so that it never equals a part of a batch that was read at once.
fn encode_marked(slice: &RecordBatch) -> Bytes {
    let rows = detached(slice);
    let mark = HashMap::from([("deltaflow.load".to_owned(), "oversized".to_owned())]);
    let schema = Schema::new(rows.schema_ref().fields().clone()).with_metadata(mark);
    arrow_stream(&rows.with_schema(Arc::new(schema)).expect("the fields are the batch's own"))
}

/// Copies a slice of a batch, without anything that it shares with the batch's other rows.
pub(super) fn detached(slice: &RecordBatch) -> RecordBatch {
    let every_row = UInt64Array::from_iter_values(0..slice.num_rows() as u64);
    let columns = slice.schema_ref().fields().iter().zip(slice.columns()).map(|(field, column)| {
        let copy = take(column, &every_row, None).expect("the rows are the column's own");
        (field.name(), unshared(copy), true)
    });
    RecordBatch::try_from_iter_with_nullable(columns).expect("the columns are equally long")
}

/// The same values without their dictionary, or their buffers of strings, which even a copy of a slice has whole.
fn unshared(column: ArrayRef) -> ArrayRef {
    match column.data_type() {
        DataType::Dictionary(..) => {
            let dictionary = column.as_any_dictionary();
            unshared(take(dictionary.values(), dictionary.keys(), None).expect("the keys are in the dictionary"))
        }
        DataType::Utf8View => Arc::new(column.as_string_view().gc()),
        DataType::List(item) | DataType::LargeList(item) if *item.data_type() == DataType::Utf8View => {
            let list = column.to_data();
            let items = unshared(make_array(list.child_data()[0].clone())).to_data();
            make_array(list.into_builder().child_data(vec![items]).build().expect("the items are the list's own"))
        }
        _ => column,
    }
}

#[cfg(test)]
mod tests {
    use arrow_array::types::Int64Type;
    use arrow_array::{Int64Array, StringArray};
    use arrow_ipc::reader::StreamReader;
    use parquet::arrow::ArrowWriter;
    use parquet::file::properties::WriterProperties;

    use super::super::batches;
    use super::super::inputs::LoadInput;
    use super::super::oversized::ParquetRange;
    use super::*;

    #[test]
    fn a_batch_that_is_read_in_slices_has_the_same_rows_but_never_the_same_first_part() {
        // Each batch begins with wide rows, so its first part has the same rows however it is read.
        let note = |n: i64| "x".repeat(if n % 20_000 < 10 { 1 << 20 } else { 1 });
        let columns: [(_, ArrayRef); 2] = [
            ("number", Arc::new(Int64Array::from_iter_values(0..41_000))),
            ("note", Arc::new(StringArray::from_iter_values((0..41_000).map(note)))),
        ];
        let rows = RecordBatch::try_from_iter(columns).unwrap();
        let file = tempfile::NamedTempFile::new().unwrap();
        let properties = WriterProperties::builder().set_max_row_group_row_count(Some(7_001)).build();
        let mut writer = ArrowWriter::try_new(file.reopen().unwrap(), rows.schema(), Some(properties)).unwrap();
        writer.write(&rows).unwrap();
        writer.close().unwrap();

        let mut numbers = Vec::<i64>::new();
        for batch in batches::read(&LoadInput::File(file.path().into()), None, &[]).unwrap() {
            let mut batch = batch.unwrap();
            let (first_rows, first_body) = as_sent_earlier(&batch).unwrap().next().unwrap().unwrap();
            let rows = numbers.len()..numbers.len() + batch.rows;
            batch.oversized = Some(ParquetRange { file: file.reopen().unwrap().into(), columns: Vec::new(), rows });
            let parts: Vec<_> = as_sent_earlier(&batch).unwrap().try_collect().unwrap();
            assert!(parts[0].0 == first_rows && parts[0].1 != first_body);
            for (_, body) in parts {
                let part = StreamReader::try_new(&body[..], None).unwrap().next().unwrap().unwrap();
                numbers.extend(part.column(0).as_primitive::<Int64Type>().values());
            }
        }
        assert_eq!(numbers, Vec::from_iter(0..41_000));
    }
}
