//! Turns the log into views, and keeps doing so while machines fail.
//!
//! A cell follows the log through a dataflow, and writes a [`Feed`]. A gateway reads that through [`Cells`]: either
//! the feed of a cell in its own process, or a mirror of those of the two twin cells that [`Worker`]s form.

mod cell;
mod cells;
mod checkpoint;
mod feed;
mod mirror;
mod placement;
mod stats;
mod threads;

use std::time::Duration;

pub use cells::Cells;
pub use deltaflow_dataflow::{Changes, NodeStats, WorkerStats};
pub use feed::{Advance, Content, Feed, Subscription, Update, View};
pub use placement::{Listeners, Topology, Worker, WorkerAddress};
pub use stats::ProcessStats;

/// A restart replays about this much of the log.
const CHECKPOINT_EVERY: Duration = Duration::from_secs(5);

#[cfg(test)]
mod tests;
