//! Runs the sources and sinks that the catalog defines. Every gateway node stands by for each connector, and the
//! node that holds a connector's lease runs it.
//!
//! ```text
//!  other system ──▶ source ── rows, refused records and offsets, at one stamp ──▶ log
//!  other system ◀── sink ◀─── changes and complete times, in one transaction ─── replicas
//!           log ◀── archive ◀── sealed windows ────────────────────────────────── replicas
//! ```
//!
//! Apart from `archive`, the top-level modules are common to all connectors. Each external system has a folder: `kafka` and `postgres`.
//!
//! Invariant: the lease only avoids duplicate work, and correctness never depends on it. The log fences two instances
//! of a source, and the external system fences two instances of a sink. So after any error an instance is dropped, and
//! the next instance finds out where to resume. See `journal/kafka.md` and `journal/postgres-connectors.md`.

// A few of the common parts are used only by the Kafka connectors.
#![cfg_attr(not(feature = "kafka"), allow(dead_code))]

mod archive;
mod context;
mod final_windows;
#[cfg(feature = "kafka")]
mod kafka;
mod lease;
mod offsets;
mod open_sessions;
mod postgres;
mod refused;
mod report;
mod runner;
mod secrets;
mod status;
mod table_sink;
mod thread;

pub use context::{ConnectorContext, RowCounters};
#[cfg(feature = "kafka")]
pub use kafka::limits::KafkaLimits;
pub use postgres::source::check_dropped_sources;
pub use runner::serve;
pub use status::{ConnectorStatus, list, stale_among};
