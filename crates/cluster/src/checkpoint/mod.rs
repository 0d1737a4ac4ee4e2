//! Saves a replica's state as it runs, so that a restart replays seconds of the log and recomputes nothing.
//!
//! A checkpoint has one part for each process. A part is a manifest, which points into data files that it shares with
//! the parts before it: state is immutable runs and updates, so only the new ones are written. Where memory is
//! short, workers read their cold pages from these same files.
//!
//! Invariant: a checkpoint is only ever a short cut. Every byte is checked when it is read, and whatever is wrong with
//! one, the answer is to pass it over. See `journal/checkpoints.md`.

mod choice;
mod folder;
mod leases;
mod load;
pub(crate) mod manifest;
mod save;

use std::hash::{BuildHasher, RandomState};

use deltaflow_catalog::Build;
use deltaflow_dataflow::WorkerState;
use deltaflow_ir::Place;
use deltaflow_log::Position;
use deltaflow_model::{CommitTime, ViewId};
use serde::{Deserialize, Serialize};

pub(crate) use self::choice::{CheckpointChoice, choose};
pub(crate) use self::folder::{CheckpointFolder, PieceStream};
pub(crate) use self::load::PartLoader;
pub(crate) use self::save::CheckpointLedger;
use crate::exchange::OutboxSnapshot;
use crate::feed::History;

/// One life of a replica, from its forming to its first failure. Nothing from two of them is ever mixed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Incarnation {
    pub(crate) nonce: u64,
    pub(crate) processes: usize,
    /// In each process.
    pub(crate) threads: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct CheckpointId {
    pub(crate) time: CommitTime,
    pub(crate) by: Incarnation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct PartId {
    pub(crate) checkpoint: CheckpointId,
    pub(crate) process: usize,
}

/// One process's share of a checkpoint.
#[derive(Default)]
pub(crate) struct CheckpointPart {
    pub(crate) workers: Vec<WorkerState>,
    /// In the first process's part alone.
    pub(crate) head: Option<CheckpointHead>,
}

/// What a replica holds outside its dataflow. Its plans follow from the position's catalog.
pub(crate) struct CheckpointHead {
    pub(crate) place: Place,
    /// It may be later than the position knows of, since a build replays the ticks before its own.
    pub(crate) build: Build,
    pub(crate) position: Position,
    /// Each is complete at the position, or later. A view that was not is left out, and begins afresh.
    pub(crate) views: Vec<(ViewId, History)>,
    pub(crate) messages: OutboxSnapshot,
}

impl Incarnation {
    pub(crate) fn new(processes: usize, threads: usize) -> Self {
        Self { nonce: nonce(), processes, threads }
    }

    pub(crate) fn is_shaped_like(self, other: Self) -> bool {
        (self.processes, self.threads) == (other.processes, other.threads)
    }
}

/// A number that no other call, here or on another machine, is likely to give.
pub(crate) fn nonce() -> u64 {
    RandomState::new().hash_one(())
}

#[cfg(test)]
mod tests;
