//! Splits a batch that is too large for a gateway into parts.
//!
//! Invariant: where a part ends, and what is sent for it, depend only on the rows up to that point. So every run makes
//! the same parts, whatever memory its gateway has, and correcting a later row changes no earlier part.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::{Array, ArrayRef, RecordBatch, UInt64Array, make_array};
use arrow_schema::DataType;
use arrow_select::take::take;
use bytes::Bytes;

use super::batches::FileBatch;
use crate::arrow_stream;

/// The most rows in a part. Any gateway has room for the cells of this many, even in a table of 1,600 columns.
const MAX_PART_ROWS: usize = 250;
/// A part ends with the row that takes it past this size. Even if that is the largest row that a table may have, the part
/// fits in the 20 MiB that any gateway accepts.
const ENOUGH_PART_BYTES: usize = 3 << 20;

/// The number of rows and the body of each part of `batch`.
pub(super) fn of(batch: &FileBatch) -> impl Iterator<Item = (usize, Bytes)> {
    let mut first = 0;
    std::iter::from_fn(move || {
        let max_rows = MAX_PART_ROWS.min(batch.rows - first);
        if max_rows == 0 {
            return None;
        }
        let body_of = |rows: usize| match &batch.columns {
            Some(columns) => encode(&columns.slice(first, rows)),
            None => {
                [&batch.body[..batch.ends[0]], &batch.body[batch.ends[first]..batch.ends[first + rows]]].concat().into()
            }
        };
        let is_short = |rows: &usize| body_of(*rows).len() < ENOUGH_PART_BYTES;
        // The search first doubles its bound, so that it never encodes many more rows than the part will have.
        let mut bound = 1;
        while bound < max_rows && is_short(&bound) {
            bound = max_rows.min(2 * bound);
        }
        let rows = 1 + Vec::from_iter(1..bound).partition_point(is_short);
        let body = body_of(rows);
        first += rows;
        Some((rows, body))
    })
}

/// Encodes a slice of a batch, without anything that it shares with the batch's other rows.
fn encode(slice: &RecordBatch) -> Bytes {
    let every_row = UInt64Array::from_iter_values(0..slice.num_rows() as u64);
    let columns = slice.schema_ref().fields().iter().zip(slice.columns()).map(|(field, column)| {
        let copy = take(column, &every_row, None).expect("the rows are the column's own");
        (field.name(), unshared(copy), true)
    });
    arrow_stream(&RecordBatch::try_from_iter_with_nullable(columns).expect("the columns are equally long"))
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
