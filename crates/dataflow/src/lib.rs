//! Runs plans on worker threads, with their state in differential traces.
//!
//! ```text
//!             Command                                                 EngineReport
//! Engine::send ══▶ every worker: tables ─▶ operators ─▶ sinks ══▶ collector ──▶
//! ```
//!
//! Invariant: what is reported for a view is a function of the commands alone, whatever the number of workers and
//! however they are scheduled. Start reading at [`Engine`], then `worker`, then any of the `operators`.

mod buffer;
#[cfg(test)]
mod built_in_data;
mod collector;
mod context;
mod crash_record;
mod engine;
mod inbox;
mod lookup;
mod operators;
mod peer;
mod pipelines;
mod protocol;
mod row_set;
mod shard_exchange;
mod table_input;
mod table_sketch;
mod wiring;
mod worker;
mod worker_commands;

pub use buffer::{Buffer, BufferPool, Spillable};
pub use crash_record::CrashRecord;
use deltaflow_state::PIECE_WEIGHT;
pub use deltaflow_state::{MemoryBudget, TableSizes};
pub use engine::{Engine, Shape};
pub use inbox::Inbox;
pub use lookup::{
    IndexSnapshot, IndexWriter, LookupBudget, LookupRun, LookupStep, ProbeFailure, ReadTime, SnapshotMiss,
    TableSnapshots,
};
pub(crate) use protocol::BackfillPosition;
pub use protocol::{
    BackfillStats, BackfillStatus, ChangeSet, Changes, Command, EngineReport, HeldNodes, Install, NodeStats, Opening,
    OutputSize, RescalingState, STATE_VERSION, SavedBackfills, TraceId, ViewBackfill, WorkerState, WorkerStats,
};
pub use row_set::{EncodedRows, RowSet, RowSorter, RowStore, RowStream, SortedRun, SortedRunBuilder, SpilledBytes};
pub use shard_exchange::ExchangeMessage;
pub use table_sketch::{TableSketch, TableSketches, have_kept_rows, statistics_of};

/// The size that one view's distinct errors may have at any time. A reader sees only the first, so a feed never spills them.
pub const MAX_ERROR_BYTES: usize = 32 << 20;

/// Ends the reason for a failure that a worker with a larger budget need not have.
pub const MORE_MEMORY_HINT: &str = ", or give the workers more --memory";
