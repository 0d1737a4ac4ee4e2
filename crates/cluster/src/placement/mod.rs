//! Makes two replicas out of whichever of a shard's workers are alive, with no coordinator.
//!
//! Each worker that is idle or leads keeps asking the others what they are doing. While there are fewer than two replicas,
//! the first idle worker founds one, and invites the next few to join it. A member belongs for exactly as long as its
//! invitation's connection lasts, so one that dies, pauses or is cut off ends the replica for all, and they are idle
//! again.
//!
//! Nothing here needs agreement or a disk. Any replica computes the same from the same log, so a wrong count of replicas
//! costs only time or cores. All that must hold is that two replicas' processes never mix: a worker has one seat, and
//! every socket and checkpoint names its incarnation. See `journal/twins.md`.

mod census;
mod founding;
mod legacy;
mod mesh;
mod protocol;
mod seating;
mod seats;
mod service;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_model::Error;
use deltaflow_wire::{Client, ClusterId};
use tokio::net::TcpListener;
use tokio::sync::{Mutex, watch};

pub use self::census::Standing;
use self::legacy::PassedOver;
pub(crate) use self::protocol::{Control, Request, Response};
pub use self::seating::{Founder, Seating};
pub(crate) use self::seats::REPLICAS;
pub use self::seats::Seats;
use crate::replica::Replica;
use crate::stats::Vitals;
use crate::threads::Task;
use crate::{Host, Topology, WorkerAddress};

/// Bound to a worker's two addresses.
pub struct Listeners {
    pub control: TcpListener,
    pub exchange: TcpListener,
}

/// A node in the worker's role. It stops when dropped.
pub struct Worker {
    node: Arc<Node>,
    task: Task,
}

struct Node {
    topology: watch::Receiver<Topology>,
    cluster: ClusterId,
    name: String,
    host: Host,
    /// By address, so that one census after another uses the same links.
    peers: parking_lot::Mutex<HashMap<String, Client<Control>>>,
    seating: Seating,
    exchange: TcpListener,
    /// The replica whose first process this is, and its members.
    leading: watch::Sender<Option<(Replica, Vec<usize>)>>,
    vitals: Vitals,
    passed_over: Mutex<PassedOver>,
}

impl Worker {
    /// Starts worker `index` of the topology, on the current Tokio runtime. Workers may be added and drained later.
    pub fn start(host: Host, topology: watch::Receiver<Topology>, index: usize, listeners: Listeners) -> Self {
        let first = topology.borrow().clone();
        let (place, rank) = first.post_of(index);
        let node = Arc::new(Node {
            topology,
            cluster: first.cluster,
            name: first.workers[index].name.clone(),
            peers: Default::default(),
            seating: Seating::new(rank),
            host: host.at(place),
            exchange: listeners.exchange,
            leading: watch::Sender::default(),
            vitals: Vitals::default(),
            passed_over: Mutex::default(),
        });
        Self { task: Task::spawn(node.clone().run(listeners.control)), node }
    }

    /// Whether the cluster could now lose any worker of this one's shard, or else why not.
    ///
    /// Its replicas must have caught up with the log, and each of their processes must have a checkpoint on its own disk.
    /// The reason names the workers that are at fault, since this one may be well.
    pub async fn caught_up(&self) -> Result<(), String> {
        let shard = self.node.shard();
        let questions = shard.iter().map(async |worker| self.node.peer(worker).call(&Request::CheckpointTrouble).await);
        let (replicas, answers) = tokio::join!(Seating::caught_up(&*self.node), futures::future::join_all(questions));

        let mut silent = Vec::new();
        let mut troubles = Vec::new();
        for (worker, answer) in shard.iter().zip(answers) {
            match answer {
                Ok(Response::CheckpointTrouble(trouble)) => {
                    troubles.extend(trouble.map(|it| format!("{} {it}", worker.name)))
                }
                _ => silent.push(worker.name.as_str()),
            }
        }
        match replicas {
            Err(why_not) if silent.is_empty() => Err(why_not),
            Err(why_not) => Err(format!("no answer from {}, and {why_not}", silent.join(", "))),
            // A silent worker is then a spare, which the replicas do without.
            Ok(()) => troubles.into_iter().next().map_or(Ok(()), Err),
        }
    }

    /// The feed of the replica that it leads.
    #[cfg(test)]
    pub(crate) fn feed(&self) -> Option<crate::Feed> {
        self.node.leading.borrow().as_ref().map(|(replica, _)| replica.feed.clone())
    }

    /// Resolves if the log can't be read, for a reason that trying again won't cure. The process should then exit.
    pub async fn failed(&self) -> Error {
        self.task.failed().await
    }
}

impl Node {
    async fn run(self: Arc<Self>, control: TcpListener) -> Error {
        let node = self.clone();
        let handle = move |request, replies| service::handle(node.clone(), request, replies);
        let own_id = self.cluster.qualified(self.name.as_bytes());
        tokio::select! {
            () = deltaflow_wire::serve::<Control, _, _>(control, own_id, handle) => unreachable!("serving never ends"),
            error = self.seating.take_part(&*self) => error,
        }
    }

    fn standing(&self) -> Standing {
        match &*self.leading.borrow() {
            Some((replica, members)) => {
                Standing::Leading { members: members.clone(), trails: replica.vitals.lock().trails() }
            }
            None => self.seating.standing(),
        }
    }

    /// By rank, this worker included.
    fn shard(&self) -> Vec<WorkerAddress> {
        self.topology.borrow().shard(self.host.place.shard).cloned().collect()
    }

    fn peer(&self, worker: &WorkerAddress) -> Client<Control> {
        self.peers.lock().entry(worker.control.clone()).or_insert_with(|| worker.client(self.cluster)).clone()
    }
}

impl Founder for Node {
    fn seats(&self) -> Seats {
        self.topology.borrow().seats(self.host.place.shard)
    }

    async fn standings(&self) -> Vec<Standing> {
        let ask = async |worker| match self.peer(&worker).call(&Request::Standing).await {
            Ok(Response::Standing(standing)) => standing,
            _ => Standing::Absent,
        };
        futures::future::join_all(self.shard().into_iter().map(ask)).await
    }

    async fn lead(&self, members: Vec<usize>) -> Error {
        founding::found(self, members, &mut *self.passed_over.lock().await).await
    }

    fn step_down(&self) {
        self.leading.send_replace(None);
        *self.vitals.lock() = Default::default();
    }

    fn lag(&self) -> Option<Duration> {
        self.vitals.lock().lag
    }
}
