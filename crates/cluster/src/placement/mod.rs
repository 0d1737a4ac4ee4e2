//! Forms two replicas out of whichever of a shard's workers are alive, with no coordinator.
//!
//! Each worker that is idle or leads a replica keeps polling the others for their status. While there are fewer than
//! two replicas, the first idle worker forms one, and invites the next few to join it. A member belongs to the replica
//! for exactly as long as the connection of its invitation lasts. So a member that dies, pauses or is cut off ends the
//! replica, and the other members become idle again.
//!
//! A worker that answers but does nothing is not waited for. An idle one that lets its turn pass is passed over, and a
//! replica that is stuck ends once the other has caught up. A spare takes its place without waiting for that.
//!
//! Placement needs neither consensus nor a disk. All replicas compute the same results from the same log, so a wrong
//! number of replicas costs only time or cores. The one requirement is that two replicas' processes never mix: a worker
//! has one slot, and every socket and checkpoint names its incarnation. See `journal/two-replicas.md`.

mod catching_up;
mod fetching;
mod formation;
mod membership;
mod mesh;
mod recovery;
mod service;
mod shortcut;
mod slot_assignment;
mod slots;
mod spare;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_dataflow::STATE_VERSION;
use deltaflow_log::Writer;
use deltaflow_model::Error;
use deltaflow_wire::{Client, ClusterId};
use tokio::net::TcpListener;
use tokio::sync::{Mutex, watch};
use tokio::time::timeout;

use self::recovery::SkippedCheckpoints;
pub use self::slot_assignment::{LeaderActions, SlotAssignment};
pub use self::slots::Slots;
use crate::large_answers::UnfetchedAnswers;
use crate::protocol::{WorkerProtocol, WorkerRequest, WorkerResponse, WorkerStatus};
use crate::replica::{Replica, head};
use crate::stats::SharedHealth;
use crate::threads::BackgroundTask;
use crate::{Host, Topology, WorkerAddress};

/// A replica that has been out of touch with the log or with another shard for this long is stuck. That is longer than
/// a failover of either takes.
const STUCK_AFTER: Duration = Duration::from_secs(10);
/// A worker tells its state version from memory. One that takes longer is taken to have this one's until the next poll.
const VERSION_TIMEOUT: Duration = Duration::from_millis(500);
/// What is wrong with a worker whose disk hangs, as the predicate of a sentence.
const DISK_HANGS: &str = "has a disk that does not answer";

/// The listening sockets at a worker's two addresses.
pub struct Listeners {
    /// Accepts requests from gateways and other workers.
    pub control: TcpListener,
    /// Accepts the connections over which the processes of one replica exchange rows.
    pub exchange: TcpListener,
}

/// A node in the worker's role. It stops when dropped.
pub struct ClusterWorker {
    node: Arc<WorkerNode>,
    task: BackgroundTask,
    _disk_probe: BackgroundTask,
}

/// The state that a worker's tasks share.
struct WorkerNode {
    topology: watch::Receiver<Topology>,
    cluster: ClusterId,
    name: String,
    host: Host,
    /// A client for each other worker, so that successive polls reuse their connections.
    peers: parking_lot::Mutex<HashMap<WorkerAddress, Client<WorkerProtocol>>>,
    slot_assignment: SlotAssignment,
    exchange: TcpListener,
    /// The replica that this worker leads, if any, and the ranks of its members.
    leading: watch::Sender<Option<(Replica, Vec<usize>)>>,
    health: SharedHealth,
    /// Follows the log while the worker leads a replica, or may be about to. A new one must first read all that has happened
    /// since the last snapshot, which can take longer than [`STUCK_AFTER`], so it outlasts an attempt that is given up.
    writer: parking_lot::Mutex<Option<Writer>>,
    skipped: Mutex<SkippedCheckpoints>,
    unfetched_answers: UnfetchedAnswers,
}

impl ClusterWorker {
    /// Starts worker `index` of the topology, on the current Tokio runtime. Workers may be added and drained later.
    pub fn start(host: Host, topology: watch::Receiver<Topology>, index: usize, listeners: Listeners) -> Self {
        let first = topology.borrow().clone();
        let (place, rank) = first.place_and_rank_of(index);
        let node = Arc::new(WorkerNode {
            topology: topology.clone(),
            cluster: first.cluster,
            name: first.workers[index].name.clone(),
            peers: Default::default(),
            slot_assignment: SlotAssignment::new(rank),
            host: host.at(place, topology),
            exchange: listeners.exchange,
            leading: watch::Sender::default(),
            health: SharedHealth::default(),
            writer: Default::default(),
            skipped: Mutex::default(),
            unfetched_answers: UnfetchedAnswers::default(),
        });
        let _disk_probe = BackgroundTask::spawn(node.host.clone().keep_probing_disk());
        Self { task: BackgroundTask::spawn(node.clone().run(listeners.control)), _disk_probe, node }
    }

    /// Succeeds if the cluster could now lose any worker of this worker's shard, and otherwise says why it could not.
    ///
    /// The shard's replicas must have caught up with the log and with each other's views, and each of their processes
    /// must have a checkpoint on its own disk. The reason names the workers that are at fault, since this one may be healthy. In a
    /// standby pool every view must be fresh too, so that the pool could take over unnoticed.
    pub async fn caught_up(&self) -> Result<(), String> {
        if self.node.host.folder.disk.is_hung() {
            return Err(format!("{} {DISK_HANGS}", self.node.name));
        }
        let shard = self.node.shard();
        let requests =
            shard.iter().map(async |worker| self.node.peer(worker).call(&WorkerRequest::CheckpointTrouble).await);
        let (replicas, answers) =
            tokio::join!(SlotAssignment::caught_up(&*self.node), futures::future::join_all(requests));

        let mut silent = Vec::new();
        let mut troubles = Vec::new();
        for (worker, answer) in shard.iter().zip(answers) {
            match answer {
                Ok(WorkerResponse::CheckpointTrouble(trouble)) => {
                    troubles.extend(trouble.map(|it| format!("{} {it}", worker.name)))
                }
                _ => silent.push(worker.name.as_str()),
            }
        }
        match replicas {
            // A standby pool takes long to catch up, and its workers' reasons say how far it has got.
            Err(_) if silent.is_empty() && !troubles.is_empty() && !self.node.host.is_serving() => {
                Err(troubles.remove(0))
            }
            Err(why_not) if silent.is_empty() => {
                Err(troubles.iter().take(1).fold(why_not, |all, it| all + ", and " + it))
            }
            Err(why_not) => Err(format!("no answer from {}, and {why_not}", silent.join(", "))),
            // The replicas are complete, so a worker that did not answer is a spare and does not matter.
            Ok(()) => troubles.into_iter().next().map_or(Ok(()), Err),
        }
    }

    /// The feed of the replica that this worker leads.
    #[cfg(test)]
    pub(crate) fn feed(&self) -> Option<crate::Feed> {
        self.node.leading.borrow().as_ref().map(|(replica, _)| replica.feed.clone())
    }

    #[cfg(test)]
    pub(crate) fn exchange(&self) -> Option<crate::exchange::ExchangeEndpoint> {
        self.node.leading.borrow().as_ref().map(|(replica, _)| replica.exchange.clone())
    }

    #[cfg(test)]
    pub(crate) fn health(&self) -> SharedHealth {
        self.node.health.clone()
    }

    #[cfg(test)]
    pub(crate) fn host(&self) -> &Host {
        &self.node.host
    }

    /// Resolves if the log can't be read, for a reason that trying again won't cure. The process should then exit.
    pub async fn failed(&self) -> Error {
        self.task.failed().await
    }
}

impl WorkerNode {
    async fn run(self: Arc<Self>, control: TcpListener) -> Error {
        let node = self.clone();
        let handle = move |request, replies| service::handle(node.clone(), request, replies);
        let own_id = self.cluster.qualified(self.name.as_bytes());
        tokio::select! {
            () = deltaflow_wire::serve::<WorkerProtocol, _, _>(control, own_id, handle) => unreachable!("serving never ends"),
            error = self.slot_assignment.take_part(&*self) => error,
            error = self.host.clone().keep_erasing() => error,
            error = self.clone().keep_clearing_while_spare() => error,
        }
    }

    fn status(&self) -> WorkerStatus {
        let disk_hangs = self.host.folder.disk.is_hung();
        match &*self.leading.borrow() {
            Some((replica, members)) => {
                let health = replica.health.lock();
                let is_stuck = disk_hangs || !health.hung_members.is_empty() || health.cut_off_for() > STUCK_AFTER;
                WorkerStatus::Leading { members: members.clone(), trails: health.trails(), is_stuck }
            }
            None => match self.slot_assignment.status() {
                WorkerStatus::Idle if disk_hangs => WorkerStatus::Absent,
                status => status,
            },
        }
    }

    /// The workers of this worker's shard by rank, itself included.
    fn shard(&self) -> Vec<WorkerAddress> {
        self.topology.borrow().shard(self.host.place.shard).cloned().collect()
    }

    fn writer(&self) -> Writer {
        self.writer.lock().get_or_insert_with(|| Writer::start(self.host.log.clone(), self.host.link.clone())).clone()
    }

    fn peer(&self, worker: &WorkerAddress) -> Client<WorkerProtocol> {
        self.peers.lock().entry(worker.clone()).or_insert_with(|| worker.client(self.cluster)).clone()
    }
}

impl LeaderActions for WorkerNode {
    fn slots(&self) -> Slots {
        Slots::of_shard(&self.topology.borrow(), self.host.place.shard)
    }

    async fn statuses(&self) -> Vec<WorkerStatus> {
        let ask = async |worker| match self.peer(&worker).call(&WorkerRequest::Status).await {
            Ok(WorkerResponse::Status(status)) => status,
            _ => WorkerStatus::Absent,
        };
        futures::future::join_all(self.shard().into_iter().map(ask)).await
    }

    async fn of_other_version(&self, workers: Vec<usize>) -> Vec<usize> {
        // With several shards, a replica of another version could not exchange rows with the rest.
        if !self.host.place.is_whole() {
            return Vec::new();
        }
        let shard = self.shard();
        let ask = async |rank: usize| {
            let peer = self.peer(shard.get(rank)?);
            match timeout(VERSION_TIMEOUT, peer.call(&WorkerRequest::StateVersion)).await.ok()? {
                Ok(WorkerResponse::StateVersion(version)) => (version != STATE_VERSION).then_some(rank),
                _ => None,
            }
        };
        futures::future::join_all(workers.into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    async fn lead(&self, members: Vec<usize>) -> Error {
        formation::form(self, members, &mut *self.skipped.lock().await).await
    }

    async fn reach_log(&self) {
        // The writer may be waiting for a slow blob that a new one, which begins at a later snapshot, would not need.
        let kept = self.writer();
        let new = Writer::start(self.host.log.clone(), self.host.link.clone());
        let first = tokio::select! {
            _ = head(&kept) => &kept,
            _ = head(&new) => &new,
        };
        *self.writer.lock() = Some(first.clone());
    }

    fn stop_following_log(&self) {
        self.writer.lock().take();
    }

    fn step_down(&self) {
        self.leading.send_replace(None);
        *self.health.lock() = Default::default();
    }

    fn lag(&self) -> Option<Duration> {
        let health = self.health.lock();
        health.lag.filter(|_| !health.is_opening)
    }
}
