//! Splits a batch that is too large for a gateway into parts.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::{Array, ArrayRef, RecordBatch, UInt64Array, make_array};
use arrow_schema::DataType;
use arrow_select::take::take;
use bytes::Bytes;

/// The most rows in a part. Any gateway has room for the cells of this many, even in a table of 1,600 columns.
const MAX_PART_ROWS: usize = 250;
/// A part ends with the row that takes it past this size. Even if that is the largest row that a table may have, the part
/// fits in the 20 MiB that any gateway accepts.
const ENOUGH_PART_BYTES: usize = 3 << 20;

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

/// Copies some `rows` of a `batch`, without anything that they share with its other rows.
pub(super) fn detached(batch: &RecordBatch, rows: impl Iterator<Item = usize>) -> RecordBatch {
    let rows = UInt64Array::from_iter_values(rows.map(|row| row as u64));
    let columns = batch.schema_ref().fields().iter().zip(batch.columns()).map(|(field, column)| {
        let copy = take(column, &rows, None).expect("the rows are the column's own");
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
