//! The fuzzer's entry points to the batch decoders. Whatever a decoder accepts is also written as JSON, as it would be
//! for a subscriber.

use bytes::Bytes;
use deltaflow_model::{Op, Table};

use crate::decode::BatchFormat;
use crate::json::{Bigints, RowWriter};

/// Decodes `body` as NDJSON and as one JSON document, and panics if an accepted row is written as invalid JSON.
pub fn ndjson(body: &[u8], table: &Table, op: Op) {
    decode(BatchFormat::Ndjson, body, table, op);
    decode(BatchFormat::Json, body, table, op);
}

/// Decodes `body` as CSV, and panics if an accepted row is written as invalid JSON.
pub fn csv(body: &[u8], table: &Table, op: Op) {
    decode(BatchFormat::Csv, body, table, op);
}

/// Decodes `body` as an Arrow stream, and panics if an accepted row is written as invalid JSON.
pub fn arrow(body: &[u8], table: &Table, op: Op) {
    decode(BatchFormat::Arrow, body, table, op);
}

fn decode(format: BatchFormat, body: &[u8], table: &Table, op: Op) {
    if let Ok(decoded) = format.decode(Bytes::copy_from_slice(body), table, op) {
        // A subscriber is sent a piece at a time, so the JSON of all the rows is never held at once.
        for row in 0..decoded.rows.len() {
            let mut json = Vec::new();
            RowWriter { fields: &table.fields, bigints: Bigints::Number }.row(&decoded.rows, row, &mut json);
            serde_json::from_slice::<serde::de::IgnoredAny>(&json).expect("we write valid JSON");
        }
    }
}
