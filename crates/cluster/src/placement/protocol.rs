//! What gateways and other workers say to a worker.

use std::time::Duration;

use bytes::Bytes;
use deltaflow_catalog::Build;
use deltaflow_ir::Relation;
use deltaflow_model::{CommitTime, Result};
use deltaflow_wire::{Format, Protocol};
use serde::{Deserialize, Serialize};

use super::membership::WorkerStatus;
use crate::WorkerAddress;
use crate::checkpoint::{CheckpointChoice, Incarnation, PartId};
use crate::exchange::OutboxMessage;
use crate::feed::{Content, Positions};
use crate::replica::Condition;
use crate::stats::{ProcessStats, Usage};

pub(crate) struct WorkerProtocol;

impl Protocol for WorkerProtocol {
    const FORMAT: Format = Format::new("worker conversation", 10);
    /// Giving up on a member costs its whole replica a restart, and while we wait the twin is doing the work.
    const SILENCE: Duration = Duration::from_secs(3);
    type Request = WorkerRequest;
    type Response = WorkerResponse;
}

/// A worker that is in no position to answer a request just ends it.
#[derive(Serialize, Deserialize)]
pub(crate) enum WorkerRequest {
    Status,
    Stats,
    /// Which parts of checkpoints it holds.
    Parts,
    /// A stream of the pieces of one.
    Fetch(PartId),
    /// A stream of [`MemberReport`] that lasts as long as the worker is this process of this replica.
    Join {
        config: ReplicaConfig,
        process: usize,
    },
    /// A stream of bulletins, for a feed that has got this far.
    Follow(Positions),
    /// A stream of the letters for the replica `to` that are later than `after`, and now and then of what has been saved.
    Collect {
        to: usize,
        build: Build,
        after: CommitTime,
    },
    Query {
        relation: Relation,
        at_least: CommitTime,
        most_bytes: Option<u64>,
    },
    /// Whether it could restart from its own disk.
    CheckpointTrouble,
    /// How the replica that it leads is doing with its views.
    Condition,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum WorkerResponse {
    Status(WorkerStatus),
    Stats(ProcessStats),
    Parts(Vec<PartId>),
    Piece(Bytes),
    MemberReport(MemberReport),
    /// The end of an encoded bulletin. A view may be larger than any message, so pieces of it may have come before.
    FeedMessage {
        end: Bytes,
        caught_up: bool,
    },
    Message(OutboxMessage),
    /// The replica needs no letter of this time or earlier, even if it restarts.
    Saved {
        through: CommitTime,
        caught_up: bool,
    },
    /// The letters that were asked for have been released.
    TooOld,
    Answer(Result<Content>),
    /// None from a worker whose checkpoints are in order, and from one that is in no replica.
    CheckpointTrouble(Option<String>),
    Condition(Condition),
}

/// All that a process must know to take its place in a replica.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReplicaConfig {
    pub(super) incarnation: Incarnation,
    /// By rank, as the founder knows it. The others may have yet to hear of new workers.
    pub(super) shard: Vec<WorkerAddress>,
    /// The rank of the worker that is each process.
    pub(super) members: Vec<usize>,
    /// With none, the replica starts from the log's tables.
    pub(super) start_from: Option<CheckpointChoice>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum MemberReport {
    /// Its part of the charter's checkpoint can't be had, for this reason.
    CannotRestore(String),
    /// It is done with its part of the latest checkpoint, saved or not.
    PartSaved,
    Usage(Usage),
}

impl ReplicaConfig {
    pub(super) fn member(&self, process: usize) -> &WorkerAddress {
        &self.shard[self.members[process]]
    }
}
