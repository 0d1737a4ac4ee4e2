//! How the engine and the collector send commands to the workers.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};

use deltaflow_ir::{Graph, NodeId, Route, TableIndex, ViewPlan};
use deltaflow_model::{TableId, ViewId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::collector::SinkLane;
use crate::shard_exchange::Arrival;
use crate::table_input::TableInput;
use crate::wiring::LocalWorkers;
use crate::{Command, Opening, SavedBackfills};

/// Stands for the number of the install that restores a partial checkpoint, of which an engine has at most one.
pub(crate) const PARTIAL_INSTALL: u64 = u64::MAX;

/// One worker's part of a [`Command`].
pub(crate) type CommandPart = Command<Vec<(TableId, TableInput)>, Installation>;

/// What a worker is told by the engine or by the collector.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum WorkerCommand {
    Part(CommandPart),
    /// Rows from other shards, which the collector has routed to this worker.
    Arrived(Vec<Arrival>),
    /// The collector's echo of this worker's [marker](crate::collector::CollectorEvent::Marker), if it has one.
    Echo(Option<(SinkLane, u64)>),
}

/// An [`Install`](crate::Install), with its graph sharded.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Installation {
    /// How many installs came before. The state to restore waits under this number in the engine's context.
    pub(crate) number: u64,
    /// Whether that state is from a partial checkpoint, and so waits under [`PARTIAL_INSTALL`] instead.
    pub(crate) is_partial: bool,
    pub(crate) graph: Arc<Graph>,
    pub(crate) tables: Vec<NodeId>,
    /// All the indexes of tables, if they change.
    pub(crate) indexes: Option<BTreeMap<TableIndex, NodeId>>,
    pub(crate) views: Vec<(ViewId, ViewPlan, Opening)>,
    /// All the nodes that are to run although no view reads them.
    pub(crate) held: Vec<NodeId>,
    pub(crate) backfilling: Vec<(ViewId, Vec<NodeId>)>,
    pub(crate) sliced: Vec<NodeId>,
    /// The backfills to resume, if this is the first install after a checkpoint was restored.
    pub(crate) resumed: SavedBackfills,
    /// What the new nodes first send between shards.
    pub(crate) opening: Opening,
    pub(crate) rescaling_routes: RescalingRoutes,
}

/// The nodes that take over state from a replica of another size, each with the route to its workers.
pub(crate) type RescalingRoutes = BTreeMap<NodeId, Route>;

/// What one worker of the first process is sent for one command.
pub(crate) struct CommandDelivery {
    pub(crate) own: Option<WorkerCommand>,
    /// The commands that the first worker forwards to those of other processes.
    pub(crate) forwarded: Vec<(usize, WorkerCommand)>,
}

/// The channels to the workers of the first process.
#[derive(Clone)]
pub(crate) struct WorkerCommands {
    /// One lock covers them all, so that every worker gets the commands of two senders in the same order.
    pub(crate) senders: Arc<Mutex<Vec<mpsc::Sender<CommandDelivery>>>>,
    pub(crate) workers: Arc<LocalWorkers>,
}

impl WorkerCommand {
    /// Whether every worker gets a part of the command. The first worker announces no other.
    pub(crate) fn is_for_all(&self) -> bool {
        matches!(self, Self::Part(_))
    }

    fn is_empty(&self) -> bool {
        matches!(self, Self::Echo(None)) || matches!(self, Self::Arrived(arrivals) if arrivals.is_empty())
    }
}

impl WorkerCommands {
    /// Sends one command for each worker, by worker index. A worker is not woken for a command that is empty.
    pub(crate) fn send(&self, mut commands: Vec<WorkerCommand>) {
        let senders = self.senders.lock();
        let remote = (senders.len()..).zip(commands.split_off(senders.len()));
        let mut forwarded = Vec::from_iter(remote.filter(|(_, command)| !command.is_empty()));
        for (worker, command) in commands.into_iter().enumerate() {
            let own = Some(command).filter(|command| !command.is_empty());
            if own.is_some() || !forwarded.is_empty() {
                // If the worker is gone, its failure has already been reported.
                drop(senders[worker].send(CommandDelivery { own, forwarded: std::mem::take(&mut forwarded) }));
                self.workers.wake(worker);
            }
        }
    }
}
