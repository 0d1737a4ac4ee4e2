//! The durable log of all input, which is the system's source of truth. Everything else is a deterministic function of
//! it.
//!
//! ```text
//! Writer ── segment ──▶ BlobStore ◀──────────────────────┐
//!   │ notice                                             │ rows
//!   ▼                                                    │
//! Sequencer ── tick: a time, and segments ──▶ TickStore ──▶ Reader
//!   ▲                                            │         │
//!   │                    Writer, for its receipts ◀        │
//!   └──────────────────────── Progress ────────────────────┘
//! ```
//!
//! A batch is acknowledged only once a tick names its segment. Old segments are compacted into snapshots in Parquet,
//! which are read as a [`Base`]. [`flow_control`] explains how input is slowed to the speed of the replicas.

mod answer;
mod blob_store;
mod clock;
mod compaction;
mod compaction_lease;
mod connector_record;
mod continuity;
mod entry;
mod expiry_holds;
pub mod flow_control;
#[cfg(feature = "fuzz")]
pub mod fuzz;
mod history;
mod import;
mod lateness;
mod ledger;
mod link;
pub mod local;
mod log;
mod plain;
mod position;
mod progress;
mod reader;
mod replay;
mod reported_reads;
mod request;
mod retry;
mod segment;
mod sequencer;
mod share;
mod span;
mod tasks;
mod tick_store;
mod view_names;
mod watermark;
mod writer;

pub use answer::BatchFingerprint;
pub use blob_store::{BlobName, BlobStore};
pub use clock::{Clock, ScriptedClock, SteadyClock, SystemClock, keep_pace};
pub use compaction::continuous::{
    BackupProgress, BackupSettings, ContinuousBackup, LaterPurge, OpenBackupPlace, RecoveredMoment, TableOfMoment,
    parse_moment,
};
pub use compaction::{Base, Inventory, LogRemains, NeededBlobs, Salvaged, backup_times};
pub use connector_record::{ConnectorRecord, ConnectorRecordId, ConnectorRecords};
pub use entry::time_of_tick;
pub use expiry_holds::{ExpiryHold, SinkOffset};
pub use flow_control::pace::{LONGEST_TICK, TICK, TickPolicy, USUAL_FRESHNESS};
pub use history::{LogHistory, QueryOutline};
pub use import::{CommittedImport, ImportId, ImportPart, StagedPart};
pub use ledger::{LoadNote, RememberedLoad};
pub use link::SequencerLink;
pub use log::Log;
pub use plain::PlainTables;
pub use position::Position;
pub use progress::{ABSENCE_TIMEOUT, AppliedTicks, Progress, RESTART_TIMEOUT};
pub use reader::{LogReader, Tick};
pub use replay::Replay;
pub use segment::{Origin, Shares, Write};
pub use sequencer::Sequencer;
pub use span::{LogSpan, SpanReader};
pub use tasks::{offload, simulate_on_this_thread};
pub use tick_store::{Appended, TickIndex, TickStore};
pub use view_names::ViewNames;
pub use watermark::Watermark;
pub use writer::{Batch, Divert, NotApplied, Premises, Reading, ReadingExpiry, Receipt, Refusal, TableLease, Writer};

#[cfg(test)]
mod tests;
