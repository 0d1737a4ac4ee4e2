//! The protocol in which gateways and other workers send requests to a worker.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use deltaflow_catalog::Build;
use deltaflow_dataflow::{Changes, EncodedRows, TableSketch};
use deltaflow_ir::Relation;
use deltaflow_model::{CommitTime, Result, TableId};
use deltaflow_state::Extent;
use deltaflow_wire::{Client, ClusterId, Format, Protocol};
use serde::{Deserialize, Serialize};

use crate::checkpoint::{CheckpointChoice, CheckpointId, Incarnation, PartId};
use crate::exchange::OutboxMessage;
use crate::feed::Positions;
use crate::large_answers::LargeAnswer;
use crate::lookup::{ProbeOutcome, TableProbe};
use crate::replica::Condition;
use crate::stats::{ProcessStats, Usage};

/// The protocol served at a worker's control address.
pub(crate) struct WorkerProtocol;

impl Protocol for WorkerProtocol {
    const FORMAT: Format = Format::tagged("worker conversation");
    /// The timeout is generous, since giving up on a member restarts its whole replica, and the other replica serves
    /// meanwhile.
    const SILENCE: Duration = Duration::from_secs(3);
    type Request = WorkerRequest;
    type Response = WorkerResponse;
}

/// A worker's name, its machine, and where it listens.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WorkerAddress {
    /// The name of the worker's node, such as `worker-0`.
    pub name: String,
    /// The worker's failure domain: workers on the same machine may all be lost at once.
    pub machine: String,
    /// The `host:port` at which the worker serves gateways and other workers.
    pub control: String,
    /// The `host:port` for the rows that the processes of one replica exchange.
    pub exchange: String,
}

/// A request to a worker. A worker that cannot serve a request ends the stream without a response.
#[derive(Serialize, Deserialize)]
pub(crate) enum WorkerRequest {
    /// Asks for the worker's [`WorkerStatus`].
    Status,
    /// Asks for the worker's [`ProcessStats`].
    Stats,
    /// Asks which checkpoint parts the worker holds.
    Parts,
    /// Asks for a stream of the pieces of one checkpoint part, other than those that are `held` already.
    Fetch { part: PartId, held: Vec<Extent> },
    /// Invites the worker to run `process` of a replica. It streams [`MemberReport`]s for as long as it does so. A worker
    /// of another [`STATE_VERSION`](deltaflow_dataflow::STATE_VERSION) refuses, since its plans and rows may differ.
    Join { config: ReplicaConfig, process: usize, state_version: u32 },
    /// Asks for a stream of feed messages, for a feed whose views have reached these times.
    Follow(Positions),
    /// Asks for a stream of the exchange messages for the shard `to` that are later than `after`, with periodic reports
    /// of the sender's checkpoint time. It is refused as [`Self::Join`] is.
    Collect { to: usize, build: Build, after: CommitTime, state_version: u32 },
    /// Runs an ad-hoc query on the replica that the worker leads.
    Query { relation: Relation, at_least: CommitTime, max_bytes: Option<u64> },
    /// Asks whether the worker could restart from its own disk, and in a standby pool whether it could take over.
    CheckpointTrouble,
    /// Asks how the replica that the worker leads is doing with its views.
    Condition,
    /// Asks for the worker's sketches of these tables, if possible as of the tick `at_least` or later.
    Sketches { tables: Vec<TableId>, at_least: CommitTime },
    /// Probes the worker's share of a table, if it runs this `process` of a replica that has so many `processes`.
    Probe { probe: TableProbe, process: usize, processes: usize },
    /// Asks for the worker's [`STATE_VERSION`](deltaflow_dataflow::STATE_VERSION).
    StateVersion,
    /// Asks for a stream of the rows of a [`LargeAnswer`].
    AnswerRows { ticket: u64 },
}

/// A worker's response, or one item of a stream of responses.
#[derive(Serialize, Deserialize)]
pub(crate) enum WorkerResponse {
    Status(WorkerStatus),
    Stats(ProcessStats),
    Parts(Vec<PartId>),
    /// One piece of a checkpoint part, or a leading fragment of an encoded feed message.
    Piece(Bytes),
    MemberReport(MemberReport),
    /// The end of an encoded feed message. A history may be larger than any response, so [`Self::Piece`]s may precede
    /// it.
    FeedMessage {
        end: Bytes,
        caught_up: bool,
        /// Whether the replica has lost touch with the log or with another shard, so that a query might not finish.
        is_cut_off: bool,
    },
    Message(OutboxMessage),
    /// The replica needs no exchange message of this time or earlier, even if it restarts.
    Saved {
        through: CommitTime,
        caught_up: bool,
        /// Whether the replica has lost touch with the log or with another shard.
        is_cut_off: bool,
        /// Whether the replica has no state, and waits for another to take a checkpoint.
        awaits_checkpoint: bool,
    },
    /// The exchange messages that were asked for have been released.
    TooOld,
    /// The time as of which a query was answered, and its rows.
    Answer(Result<(CommitTime, Changes)>),
    /// What is wrong with the worker's checkpoints. It is `None` if nothing is, or if the worker is in no replica.
    CheckpointTrouble(Option<String>),
    Condition(Condition),
    Sketches(Vec<TableSketch>),
    Probed(ProbeOutcome),
    StateVersion(u32),
    /// This takes the place of a large [`Self::Answer`].
    LargeAnswer(LargeAnswer),
    /// The next blocks of a [`LargeAnswer`].
    AnswerRows(Vec<EncodedRows>),
}

/// What a worker is doing, as seen by the other workers of its shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WorkerStatus {
    /// The worker did not answer, so it is dead, paused or cut off. An idle worker whose disk hangs says this too.
    Absent,
    /// The worker is in no replica.
    Idle,
    /// The worker is a member of a replica that another worker leads.
    Assisting,
    /// The worker leads a replica.
    Leading {
        /// The ranks of the replica's members, the leader first.
        members: Vec<usize>,
        /// How far the replica trails the log, or `None` if it has not caught up or lacks a view that another serves.
        trails: Option<Duration>,
        /// Whether the replica has long been cut off from the log or from another shard, or one of its disks hangs.
        is_stuck: bool,
    },
}

/// Everything that a process must know to join a replica.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReplicaConfig {
    pub(crate) incarnation: Incarnation,
    /// The shard's workers by rank, as the leader knows them. The members may not have learned of new workers yet.
    pub(crate) shard: Vec<WorkerAddress>,
    /// The rank of the worker that runs each process.
    pub(crate) members: Vec<usize>,
    /// The checkpoint to restore. Without one, the replica starts from the log's tables.
    pub(crate) start_from: Option<CheckpointChoice>,
    /// The partial checkpoint of which the members are to load their parts.
    pub(crate) partial: Option<CheckpointId>,
    /// Whether the members are only to copy their parts of that checkpoint to their own disks, and then to leave.
    pub(crate) only_fetches: bool,
}

/// What a member of a replica reports to its leader.
#[derive(Serialize, Deserialize)]
pub(crate) enum MemberReport {
    /// The member cannot restore its part of the chosen checkpoint, for this reason.
    CannotRestore(RestoreFailure),
    /// The member has saved its part of the latest checkpoint.
    PartSaved,
    Usage(Usage),
    /// The member's disk has begun or ceased to hang.
    DiskHangs(bool),
    /// The member cannot connect to this process of the replica.
    CannotReach(usize),
    /// The member's disk did not take its part of the latest checkpoint.
    PartFailed,
    /// The member has abandoned the latest checkpoint.
    PartAbandoned,
    /// Whether the member has loaded its part of the partial checkpoint that it was asked for.
    PartialLoaded(bool),
    /// The member has its part of the checkpoint on its own disk, which is all that it was invited for.
    Fetched,
}

impl WorkerAddress {
    /// A client for this worker. The handshake includes the worker's name, so a node whose list of workers is in
    /// another order cannot mistake it for a worker of another shard.
    pub(crate) fn client(&self, cluster: ClusterId) -> Client<WorkerProtocol> {
        Client::on_demand(&self.control, cluster.qualified(self.name.as_bytes()))
    }
}

impl ReplicaConfig {
    pub(crate) fn member(&self, process: usize) -> &WorkerAddress {
        &self.shard[self.members[process]]
    }
}

/// Why a process could not start from a checkpoint.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RestoreFailure {
    pub(crate) reason: String,
    pub(crate) obstacle: RestoreObstacle,
}

/// What kept a process from restoring a checkpoint, which decides what is tried next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RestoreObstacle {
    /// The process's own disk would not take the checkpoint, so no other could be fetched either.
    NoDiskSpace,
    /// A file on the process's own disk was damaged and has been deleted. Another node may be able to supply it.
    DamagedFile,
    /// The checkpoint is unusable, or its holder did not deliver it.
    Checkpoint,
}

impl From<io::ErrorKind> for RestoreObstacle {
    fn from(kind: io::ErrorKind) -> Self {
        match kind {
            io::ErrorKind::StorageFull => Self::NoDiskSpace,
            io::ErrorKind::InvalidData => Self::DamagedFile,
            _ => Self::Checkpoint,
        }
    }
}
