//! Marrow's traffic without a clock or a network, for measuring one part of the engine alone.

use bytes::Bytes;
use deltaflow_client::arrow_stream;

use crate::Schema;
use crate::rows::Rows;
use crate::traffic::{Dispatch, Lane, Traffic};

pub struct Batch {
    /// When it would be sent, in Unix milliseconds.
    pub due_ms: u64,
    pub table: String,
    pub deletes: bool,
    /// In Arrow's stream format.
    pub body: Bytes,
}

/// The opening rows, all due at `start_ms`, and then `rate` scans a second for `length_ms`, by rising due time.
pub fn batches(schema: Schema, rate: u64, start_ms: u64, length_ms: u64) -> impl Iterator<Item = Batch> {
    let traffic = Traffic { seed: 1, rate, schema, trucks: 1, steady: false };
    let batch = move |dispatch: Dispatch| {
        let rows = traffic.rows(&dispatch);
        let (deletes, (table, rows)) = (matches!(rows, Rows::Cancellations(_)), rows.to_arrow());
        Batch { due_ms: dispatch.due_ms(), table: table.into(), deletes, body: arrow_stream(&rows) }
    };
    traffic.opening(start_ms).chain(traffic.stream(start_ms, 0..length_ms, Lane::ONLY)).map(batch)
}
