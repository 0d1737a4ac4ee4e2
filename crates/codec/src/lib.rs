//! Converts between rows and the formats in which clients and connectors send and receive them.
//!
//! [`decode`] reads NDJSON, CSV and Arrow into the rows of a table. [`json`] writes rows as JSON.
//! [`avro`] reads and writes Avro, for Kafka.
//!
//! Invariant: this crate does no I/O and starts no threads. Its callers choose where the work runs.

pub mod avro;
mod binary_decimal;
pub mod canonical;
pub mod decode;
#[cfg(feature = "fuzz")]
pub mod fuzz;
pub mod json;
