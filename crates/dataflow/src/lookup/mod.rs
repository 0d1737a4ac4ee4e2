//! Answers lookups: queries that read a few rows through indexes, and install nothing.
//!
//! ```text
//!  workers ── a snapshot at each tick ──▶ TableSnapshots ──┐
//!                                                          ├─ probes ─▶ LookupRun ─▶ answer
//!  a view's changes ──▶ IndexWriter ──▶ IndexSnapshot ─────┘
//! ```
//!
//! Invariant: a probe reads immutable runs on its caller's thread. No worker does anything for it or waits for it,
//! except to read a page from disk that both need at the same moment, or for the lock of a key table. See `journal/lookups.md`.

mod run;
mod table_snapshots;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use deltaflow_ir::{IndexShape, Probe};
use deltaflow_model::containment::{self, contain};
use deltaflow_model::{Chunk, CommitTime, Layout};
use deltaflow_state::{Arrangement, Snapshot, StateFormat};

pub use self::run::{LookupBudget, LookupRun, LookupStep};
pub use self::table_snapshots::{ReadTime, SnapshotMiss, TableSnapshots};
use crate::RowStore;

/// One part of an index, as of one time. It is cheap to clone.
#[derive(Clone)]
pub struct IndexSnapshot {
    pub(crate) rows: Arc<Snapshot>,
    /// For each column of the table or view, its position in the index, unless those are the same.
    pub(crate) positions: Option<Arc<[usize]>>,
}

/// Why a probe has no rows to give.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ProbeFailure {
    /// It would have to read more than it was allowed to.
    TooLarge,
    /// This copy of the index cannot be read, for this reason.
    Unreadable(String),
}

/// Maintains an index of rows that come from outside the dataflow. It must stay on one thread.
pub struct IndexWriter(Arrangement);

impl IndexSnapshot {
    /// The rows that `probe` asks for, if they take reading no more than `max_weight`.
    pub fn probe(&self, probe: &Probe, max_weight: usize) -> Result<Chunk, ProbeFailure> {
        // A failure of the disk passes through `contain`, so that it ends a worker. Here it ends only this probe.
        let found = catch_unwind(AssertUnwindSafe(|| contain(|| self.rows.probe(probe, max_weight))));
        let found = found.unwrap_or_else(|escalation| Err(containment::describe(&*escalation).into()));
        let rows = found.map_err(ProbeFailure::Unreadable)?.ok_or(ProbeFailure::TooLarge)?;
        Ok(match &self.positions {
            Some(positions) => rows.project(positions.iter().copied()),
            None => rows,
        })
    }

    /// Whether a probe might have to wait for the disk, and so should not be made on an async thread.
    pub fn may_block(&self) -> bool {
        self.rows.may_read_disk()
    }
}

impl IndexWriter {
    /// Starts an empty index of rows with these `layouts`, whose pages share the memory and the disk of `store`.
    pub fn new(shape: &IndexShape, layouts: &[Layout], store: &RowStore) -> Self {
        let format = StateFormat::ordered(layouts, &shape.key, &shape.order);
        Self(Arrangement::new(format, store.memory(), CommitTime::default()))
    }

    /// Adds `changes`, which take effect at `time`. It [fails](containment::fail) if a merge has.
    pub fn apply(&self, time: CommitTime, changes: &Chunk) {
        self.0.apply(time, changes);
        if let Some(reason) = self.0.merge_failure() {
            containment::fail(reason);
        }
    }

    /// Does one piece of the merging that has fallen behind, and says whether there was any. Call it until there is
    /// none before the next changes are applied.
    pub fn help_to_merge(&self) -> bool {
        self.0.help_to_merge()
    }

    /// Starts the merges that no new changes would. Call it about once a second.
    pub fn tidy(&self) {
        self.0.tidy();
    }

    /// The index with every change that has been applied.
    pub fn snapshot(&self) -> IndexSnapshot {
        IndexSnapshot { rows: Arc::new(self.0.latest()), positions: None }
    }
}
