//! Runs plans on worker threads, with their state in differential traces.
//!
//! ```text
//!             Command                                                       EngineReport
//! Engine::send ──▶ worker 0 ══▶ every worker: tables ─▶ operators ══▶ worker 0 ──▶ collector ──▶
//! ```
//!
//! Invariant: what is reported for a view is a function of the commands alone, whatever the number of workers and
//! however they are scheduled. Start reading at [`Engine`], then `worker`, then any of the `operators`.

mod arrangement;
mod buffer;
mod collector;
mod context;
mod crash_record;
mod engine;
mod inbox;
mod lookup;
mod operators;
mod peer;
mod protocol;
mod row_set;
mod shard_exchange;
mod table_sketch;
mod tick_gaps;
mod wiring;
mod worker;
mod worker_commands;

pub use arrangement::{
    BlockContents, DirectoryLoader, Lease, Membership, MemoryBudget, Page, PageBlock, PageFile, PageHeaders,
    PageIndexes, Run, RunDirectory, SavedStripe, StripeVersion,
};
pub use buffer::{Buffer, BufferPool, Spillable};
pub use crash_record::CrashRecord;
pub use engine::{Engine, Shape};
pub use inbox::Inbox;
pub use lookup::{
    IndexSnapshot, IndexWriter, LookupBudget, LookupRun, LookupStep, ProbeFailure, ReadTime, SnapshotMiss,
    TableSnapshots,
};
pub(crate) use protocol::BackfillPosition;
pub use protocol::{
    BackfillStats, BackfillStatus, ChangeSet, Changes, Command, EngineReport, HeldNodes, NodeStats, Opening,
    OutputSize, RescalingState, STATE_VERSION, SavedBackfills, TraceId, ViewBackfill, WorkerState, WorkerStats,
};
pub use row_set::{EncodedRows, RowSet, RowSorter, RowStore, RowStream, SortedRun, SortedRunBuilder, SpilledBytes};
pub use shard_exchange::ExchangeMessage;
pub use table_sketch::{TableSketch, TableSketches, statistics_of};

/// The size that one view's distinct errors may have at any time. A reader sees only the first, so a feed never spills them.
pub const MAX_ERROR_BYTES: usize = 32 << 20;

/// Ends the reason for a failure that a worker with a larger budget need not have.
pub const MORE_MEMORY_HINT: &str = ", or give the workers more --memory";

/// About how many rows an operator handles before the worker may turn to another: enough to amortize the fixed cost of
/// a chunk, and few enough to stay in cache. It is a [weight](deltaflow_model::weight), so for wide rows it is 2 MiB.
const PIECE_WEIGHT: usize = 8192;
