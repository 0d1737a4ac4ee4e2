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
mod service;

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_model::{Code, Error};
use deltaflow_wire::{Client, ClusterId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, watch};

use self::census::{Census, Standing};
pub(crate) use self::protocol::{Control, Request, Response};
use crate::Host;
use crate::cell::Cell;
use crate::stats::Vitals;
use crate::threads::Task;

const CENSUS_EVERY: Duration = Duration::from_millis(200);
/// A census older than this proves nothing: the process may have been paused since.
const CENSUS_HOLDS_FOR: Duration = Duration::from_millis(1500);
/// When all workers start together, waiting this long for the rest lets each find its own checkpoint's other parts.
const MUSTER: Duration = Duration::from_secs(2);
/// Only the faster twin paces input. The slower is started again from the other's checkpoint once it has lost this much
/// ground, or it would be ever less use, and keep ever more of the log.
const GROUND_LOST_AT_MOST: Duration = Duration::from_secs(120);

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
    /// Its one permit is held while this worker is part of a cell.
    seat: Semaphore,
    exchange: TcpListener,
    /// The cell whose first process this is.
    leading: watch::Sender<Option<Cell>>,
    vitals: Vitals,
    /// The latest, and when it began.
    census: Mutex<Option<(Instant, Census)>>,
}

impl Worker {
    /// Starts worker `index` of the topology, on the current Tokio runtime.
    pub fn start(host: Host, topology: Topology, index: usize, listeners: Listeners) -> Self {
        let node = Arc::new(Node {
            peers: topology.workers.iter().map(|worker| Client::new(&worker.control, topology.cluster)).collect(),
            topology,
            index,
            host,
            seat: Semaphore::new(1),
            exchange: listeners.exchange,
            leading: watch::Sender::default(),
            vitals: Vitals::default(),
            census: Mutex::default(),
        });
        Self { task: Task::spawn(node.clone().run(listeners.control)), node }
    }

    /// Whether the cluster could now lose any worker, or else why not.
    pub fn caught_up(&self) -> Result<(), String> {
        let census = self.node.census.lock();
        let (_, census) = census
            .as_ref()
            .filter(|(at, _)| at.elapsed() < CENSUS_HOLDS_FOR)
            .ok_or("it is looking for the other workers")?;
        census.is_whole(self.node.topology.processes_per_cell)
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
            error = self.take_part() => error,
        }
    }

    async fn take_part(&self) -> Error {
        let (started, mut passed_over) = (Instant::now(), HashSet::new());
        loop {
            let census = self.take_census().await;
            if let Some(members) = census.cell_to_found(self.index, self.topology.processes_per_cell)
                && (census.all_answered() || started.elapsed() > MUSTER)
                && let Ok(_seat) = self.seat.try_acquire()
            {
                let error = tokio::select! {
                    error = founding::found(self, members, &mut passed_over) => error,
                    reason = self.reason_to_disband() => Error::new(Code::Cancelled, reason),
                };
                self.leading.send_replace(None);
                *self.vitals.lock() = Default::default();
                if matches!(error.code, Code::Damaged | Code::UnknownVersion) {
                    return error;
                }
                tracing::warn!("the cell has ended: {error}");
            }
            tokio::time::sleep(CENSUS_EVERY).await;
        }
    }

    /// Resolves when the cluster would be better off without the cell that this worker leads.
    async fn reason_to_disband(&self) -> &'static str {
        let mut least_lag = Duration::MAX;
        loop {
            let census = self.take_census().await;
            if census.is_surplus(self.index) {
                return "two other cells are at work";
            }
            if let Some(lag) = self.vitals.lock().lag {
                least_lag = least_lag.min(lag);
                if lag - least_lag > GROUND_LOST_AT_MOST && census.any_caught_up() {
                    return "it keeps falling behind its twin";
                }
            }
            tokio::time::sleep(CENSUS_EVERY).await;
        }
    }

    async fn take_census(&self) -> Census {
        let began = Instant::now();
        let ask = async |peer: &Client<Control>| match peer.call(&Request::Standing).await {
            Ok(Response::Standing(standing)) => standing,
            _ => Standing::Absent,
        };
        let census = Census(futures::future::join_all(self.peers.iter().map(ask)).await);
        *self.census.lock() = Some((began, census.clone()));
        census
    }

    fn standing(&self) -> Standing {
        match &*self.leading.borrow() {
            Some(cell) => Standing::Leading { caught_up: cell.is_caught_up() },
            None if self.seat.available_permits() == 0 => Standing::Assisting,
            None => Standing::Idle,
        }
    }
}
