//! Runs the replicas that compute views from the log, and keeps them running while machines fail.
//!
//! A replica follows the log through a dataflow, and writes a [`Feed`]. A gateway reads views through [`Replicas`],
//! which holds either the feed of a replica in its own process, or a mirror of the feeds of the replicas that
//! [`ClusterWorker`]s form.

mod checkpoint;
mod exchange;
mod exchange_client;
mod feed;
#[cfg(feature = "fuzz")]
pub mod fuzz;
mod host;
mod large_answers;
mod leaders;
mod lookup;
mod mirror;
mod placement;
mod pools;
mod protocol;
mod reading;
mod recompute;
mod replica;
mod replicas;
mod stats;
mod threads;
mod topology;

pub use deltaflow_dataflow::{
    BackfillStats, ChangeSet, Changes, CrashRecord, NodeStats, RowSet, RowSorter, RowStore, RowStream, SpilledBytes,
    WorkerStats,
};
pub use deltaflow_ir::Sharding;
pub use feed::{Advance, Content, Feed, FeedSubscription, Update, ViewFeed};
pub use host::{Host, memory_budget};
pub use placement::{ClusterWorker, LeaderActions, Listeners, SlotAssignment, Slots};
pub use protocol::{WorkerAddress, WorkerStatus};
pub use reading::{no_replica, unreadable};
pub use recompute::{ViewRerun, recompute, recompute_final_windows, recompute_windows};
pub use replicas::{LOCAL_NODE, Replicas};
pub use stats::{ProcessStats, TickStages};
pub use topology::Topology;

#[cfg(test)]
mod tests;
