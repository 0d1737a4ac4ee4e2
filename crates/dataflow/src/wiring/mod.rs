//! Connects operators: directly on one worker, and through an exchange where rows change workers.
//!
//! ```text
//! operator ─▶ outlet ─▶ queue ─▶ operator ─▶ outlet ─▶ queue ─▶ sender ══ multiplexer ══▶ receiver ─▶ queue ─▶ operator
//! ```
//!
//! A worker's share of a time is complete as soon as its own inputs' shares are, unless rows come from the others. So
//! only at exchanges do workers wait for each other. Timely carries the messages between processes, but its tracking of
//! progress, which can do far more than we need, cost a core even when idle: see `journal/progress-tracking.md`.
//!
//! # Pipelines
//!
//! A reader that keeps no state and has nothing queued bypasses its queue: it runs on each piece within the turn of the
//! operator that made the piece. So a piece goes through a chain of maps, and into a sender or a sink, while it is in the
//! cache. Each operator is still metered and contained by itself, and one that is slow or has no room falls back to its
//! queue. An operator that has no input is not visited at all (`run_queue`). See `journal/cheap-ticks.md`.
//!
//! # Bounded work
//!
//! However many rows change at one time, and however far a view lags, the queues take a fixed amount of memory and no
//! view waits long for its turn. Three things see to that.
//!
//! - **Backpressure.** An operator's output is drawn a piece at a time, and only while some reader has room (`outlet`).
//! - **Spilling.** What must be queued all the same goes to disk once the worker's pool is full ([`crate::buffer`]).
//! - **Scheduling.** The operators of cheap views run first, and costly views share what is left (`scheduler`).
//!
//! Backpressure cannot deadlock, because a full queue still takes the changes that its operator needs in order to go
//! on: those of any time before the one that it has work at, and those of a time that it cannot begin without them.
//! Take the earliest time at which any operator has work, and of those operators the one furthest downstream. None of
//! its readers has work at that time or before, so each of them takes what it sends, and it can run. A reader is asked
//! again after each queue's worth, so that it is not sent a whole turn's output when it lacked only a few rows.

mod backfill;
mod channel;
mod cost;
mod credit;
mod exchange;
mod fair_queue;
mod frontier_board;
mod harness;
mod local_workers;
mod multiplexer;
mod outlet;
mod queue;
mod run_queue;
mod scheduler;
mod scrambler;
#[cfg(test)]
mod tests;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use deltaflow_ir::NodeId;
use deltaflow_model::work::WorkAccount;

pub(crate) use self::backfill::Backfill;
pub(crate) use self::channel::{Channel, Network};
use self::cost::OperatorDemand;
pub(crate) use self::cost::ViewOperators;
pub(crate) use self::credit::Credit;
pub(crate) use self::frontier_board::{FrontierBoard, FrontierPosts, PostedFrontier};
pub(crate) use self::harness::{Harness, Inlet};
pub(crate) use self::local_workers::LocalWorkers;
pub(crate) use self::multiplexer::Multiplexer;
pub(crate) use self::outlet::{Outlet, Subscription};
pub(crate) use self::scheduler::{Running, Scheduler};
pub(crate) use self::scrambler::Scrambler;

/// The work done for one operator on one worker.
#[derive(Default)]
pub(crate) struct Meter {
    /// The node that the work is for, unless the engine could not run without it.
    pub(crate) node: Option<NodeId>,
    pub(crate) busy: Cell<Duration>,
    pub(crate) cost: OperatorDemand,
    pub(crate) work: WorkAccount,
    pub(crate) updates: Cell<u64>,
    /// How many of those a stateless operator has been handed, but has yet to evaluate.
    pub(crate) unevaluated: Cell<u64>,
    /// What `updates` was when the operator last completed a time.
    pub(crate) updates_at_last_time: Cell<u64>,
    /// How many rows each join and series has made while the operator's backfill was read. A filter may drop them all.
    pub(crate) backfill_rows: RefCell<BTreeMap<NodeId, u64>>,
    /// The size of the changes that the operator has yet to process, whether they are in memory or on disk.
    pub(crate) queued_bytes: Cell<usize>,
    /// The size of the operator's state after its last turn. It is measured only while the disk refuses writes.
    pub(crate) state_bytes: Cell<usize>,
    /// Whether its input has waited for room since this was last reported.
    pub(crate) lacks_room: Cell<bool>,
    /// Why the operator has stopped for good. It accepts no more input, and its frontier stays where it was.
    pub(crate) failure: OnceCell<String>,
}

impl Meter {
    /// The most rows that one join or series has made for the operator's backfill.
    pub(crate) fn most_backfill_rows(&self) -> u64 {
        self.backfill_rows.borrow().values().copied().max().unwrap_or(0)
    }
}
