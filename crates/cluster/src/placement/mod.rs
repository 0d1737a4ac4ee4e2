//! Makes two cells out of whichever workers are alive, with no coordinator.
//!
//! Each worker keeps asking the others what they are doing. While there are fewer than two cells, the first idle
//! worker founds one, and invites the next few to join it. A member belongs for exactly as long as its invitation's
//! connection lasts, so one that dies, pauses or is cut off ends the cell for all, and they are idle again.
//!
//! Nothing here needs agreement or a disk. Any cell computes the same from the same log, so a wrong count of cells
//! costs only time or cores. All that must hold is that two cells' processes never mix: a worker has one seat, and
//! every socket and checkpoint names its incarnation. See `journal/twins.md`.

mod census;
mod founding;
mod mesh;
mod protocol;
mod seating;
mod service;

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_model::Error;
use deltaflow_wire::{Client, ClusterId};
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::sync::{Mutex, watch};

pub use self::census::Standing;
pub(crate) use self::protocol::{Control, Request, Response};
pub use self::seating::{Founder, Seating};
use crate::Host;
use crate::cell::Cell;
use crate::checkpoint::CheckpointId;
use crate::stats::Vitals;
use crate::threads::Task;

/// The same on every node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Topology {
    pub cluster: ClusterId,
    /// Those that two cells have no need of are spares.
    pub workers: Vec<WorkerAddress>,
    pub processes_per_cell: usize,
    /// In each process.
    pub threads: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerAddress {
    pub name: String,
    /// The `host:port` for gateways and for placement.
    pub control: String,
    /// The `host:port` for the rows that a cell's processes exchange.
    pub exchange: String,
}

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
    topology: Topology,
    index: usize,
    host: Host,
    /// One for each worker, this one included.
    peers: Vec<Client<Control>>,
    seating: Seating,
    exchange: TcpListener,
    /// The cell whose first process this is.
    leading: watch::Sender<Option<Cell>>,
    vitals: Vitals,
    /// The checkpoints that could not be restored.
    passed_over: Mutex<HashSet<CheckpointId>>,
}

impl Worker {
    /// Starts worker `index` of the topology, on the current Tokio runtime.
    pub fn start(host: Host, topology: Topology, index: usize, listeners: Listeners) -> Self {
        let node = Arc::new(Node {
            peers: topology.workers.iter().map(|worker| Client::new(&worker.control, topology.cluster)).collect(),
            seating: Seating::new(index, topology.processes_per_cell),
            topology,
            index,
            host,
            exchange: listeners.exchange,
            leading: watch::Sender::default(),
            vitals: Vitals::default(),
            passed_over: Mutex::default(),
        });
        Self { task: Task::spawn(node.clone().run(listeners.control)), node }
    }

    /// Whether the cluster could now lose any worker, or else why not.
    pub fn caught_up(&self) -> Result<(), String> {
        self.node.seating.caught_up()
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
        tokio::select! {
            () = deltaflow_wire::serve::<Control, _, _>(control, self.topology.cluster, handle) => unreachable!("serving never ends"),
            error = self.seating.take_part(&*self) => error,
        }
    }

    fn standing(&self) -> Standing {
        self.seating.standing(self.leading.borrow().as_ref().map(Cell::is_caught_up))
    }
}

impl Founder for Node {
    async fn standings(&self) -> Vec<Standing> {
        let ask = async |peer: &Client<Control>| match peer.call(&Request::Standing).await {
            Ok(Response::Standing(standing)) => standing,
            _ => Standing::Absent,
        };
        futures::future::join_all(self.peers.iter().map(ask)).await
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
