//! Saves a replica's state as it runs, so that a restart replays seconds of the log and recomputes nothing.
//!
//! A checkpoint has one part for each process. A part is a manifest that points into data files, which it shares with
//! earlier parts. State consists of immutable runs and updates, so only the new ones are written. Workers read their
//! cold pages from these same files, and after a restart every page is cold.
//!
//! Invariant: a checkpoint only saves time, and is never the only copy of anything. Every byte is checked when it is
//! read. A checkpoint with a defect that shows when it is opened is skipped. A page that proves damaged later ends the
//! replica, and its file is deleted, so that no checkpoint that needs it is opened again. See `journal/checkpoints.md`
//! and `journal/state-in-files.md`.

mod choice;
mod decoding;
mod disk_watch;
mod erasure;
mod folder;
mod load;
pub(crate) mod manifest;
mod save;
mod transfer;
mod warming;

use std::hash::{BuildHasher, RandomState};

use deltaflow_catalog::Build;
use deltaflow_dataflow::WorkerState;
use deltaflow_ir::Place;
use deltaflow_log::Position;
use deltaflow_model::{CommitTime, ViewId};
use serde::{Deserialize, Serialize};

pub(crate) use self::choice::{CheckpointChoice, choose};
pub(crate) use self::folder::CheckpointFolder;
pub(crate) use self::load::PartLoader;
pub(crate) use self::save::CheckpointLedger;
pub(crate) use self::transfer::Download;
use crate::exchange::OutboxSnapshot;
use crate::feed::History;

/// Identifies one replica from its formation to its first failure. State from two incarnations is never mixed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Incarnation {
    pub(crate) nonce: u64,
    pub(crate) processes: usize,
    /// The number of worker threads in each process.
    pub(crate) threads: usize,
}

/// Identifies a checkpoint by the tick at which it was taken and the incarnation that took it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct CheckpointId {
    pub(crate) time: CommitTime,
    pub(crate) by: Incarnation,
}

/// Identifies one process's part of a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct PartId {
    pub(crate) checkpoint: CheckpointId,
    pub(crate) process: usize,
}

/// The state that one process saves in a checkpoint.
#[derive(Default)]
pub(crate) struct CheckpointPart {
    pub(crate) workers: Vec<WorkerState>,
    /// The replica's state outside its dataflow. Only the first process's part has it.
    pub(crate) head: Option<CheckpointHead>,
}

/// The state that a replica holds outside its dataflow. Plans are not saved, since they follow from the catalog at
/// `position`.
pub(crate) struct CheckpointHead {
    pub(crate) place: Place,
    /// The pool of workers that took the checkpoint. Two pools may have equal builds, but each has its own slices and
    /// exchange messages.
    pub(crate) pool: usize,
    /// The build that the replica belongs to. It may be later than the build in the catalog at `position`, since a new
    /// build replays ticks from before the one that announced it.
    pub(crate) build: Build,
    pub(crate) position: Position,
    /// Each view's history, complete at `position` or later. A view that is missing is computed again after a restore.
    pub(crate) views: Vec<(ViewId, History)>,
    /// The outgoing exchange messages that other shards may still ask for.
    pub(crate) messages: OutboxSnapshot,
}

impl Incarnation {
    pub(crate) fn new(processes: usize, threads: usize) -> Self {
        Self { nonce: nonce(), processes, threads }
    }

    /// Whether the two have the same numbers of processes and threads, so that state moves between them without
    /// rescaling.
    pub(crate) fn is_shaped_like(self, other: Self) -> bool {
        (self.processes, self.threads) == (other.processes, other.threads)
    }
}

/// Returns a random number that no other call, here or on another machine, is likely to return.
pub(crate) fn nonce() -> u64 {
    RandomState::new().hash_one(())
}

#[cfg(test)]
mod tests;
