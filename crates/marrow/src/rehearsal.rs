//! Marrow's traffic without a clock or a network, for measuring one part of the engine alone.

use bytes::Bytes;
use deltaflow_client::arrow_stream;

use crate::MarrowSchema;
use crate::rows::GeneratedRows;
use crate::traffic::{Dispatch, ParcelTraffic, TrafficLane};

/// One encoded batch of Marrow's traffic.
pub struct RehearsalBatch {
    /// When the batch would be sent, in Unix milliseconds.
    pub due_ms: u64,
    /// The name of the table that the batch is for.
    pub table: String,
    /// Whether the batch holds keys to delete, rather than rows to upsert.
    pub deletes: bool,
    /// The rows, in Arrow's stream format.
    pub body: Bytes,
}

/// Returns the initial rows, all due at `start_ms`, and then `rate` scans a second for `length_ms`, in order of due
/// time. Each parcel is scanned for as long as `schema` says.
pub fn batches(schema: MarrowSchema, rate: u64, start_ms: u64, length_ms: u64) -> impl Iterator<Item = RehearsalBatch> {
    let traffic = ParcelTraffic::new(rate, schema).with_whole_journeys();
    let batch = move |dispatch: Dispatch| {
        let rows = traffic.rows(&dispatch);
        let deletes = matches!(rows, GeneratedRows::Cancellations(_));
        let (table, rows) = rows.to_arrow(schema.barcodes);
        RehearsalBatch { due_ms: dispatch.due_ms(), table: table.into(), deletes, body: arrow_stream(&rows) }
    };
    traffic
        .opening(start_ms, TrafficLane::ONLY)
        .chain(traffic.stream(start_ms, 0..length_ms, TrafficLane::ONLY))
        .map(batch)
}
