//! The list of a cluster's workers, and the shard that each belongs to.
//!
//! ```text
//!   workers   0 1 2 3 4 5 6 7 8 9 …      are assigned in turn to
//!   shards    0 1 2 0 1 2 0 1 2 0 …      each of which forms two replicas
//! ```
//!
//! Invariant: the sharding is fixed for a cluster's life, and workers come and go only at the end of the list. So a
//! worker never changes shards, and nodes that hold different versions of the topology still agree on each worker's
//! shard.

use std::time::Duration;

use deltaflow_ir::{Place, Sharding};
use deltaflow_wire::{Client, ClusterId};
use serde::{Deserialize, Serialize};

use crate::placement::{Slots, WorkerProtocol};

/// Workers look at each other this often, and less so for each further few hundred of them, who may share a machine.
const POLL_MEMBERSHIP_EVERY: Duration = Duration::from_millis(200);
const WORKERS_PER_POLL_STEP: usize = 200;

/// The cluster's workers and the shape of their replicas. It is the same on every node, except briefly during a change.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Topology {
    /// The id with which the cluster's nodes identify themselves to each other.
    pub cluster: ClusterId,
    /// How the computation is divided among shards.
    pub sharding: Sharding,
    /// All workers, which are assigned to the shards in turn. Those that a shard's two replicas do not need are spares.
    pub workers: Vec<WorkerAddress>,
    /// How many workers at the end of the list are leaving, and so join no new replica.
    pub draining: usize,
    /// How many workers form one replica.
    pub processes_per_replica: usize,
    /// The number of worker threads in each process.
    pub threads: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerAddress {
    pub name: String,
    /// Workers with the same one may all be lost at once.
    pub machine: String,
    /// The `host:port` for gateways, for other replicas and for placement.
    pub control: String,
    /// The `host:port` for the rows that a replica's processes exchange.
    pub exchange: String,
}

impl Topology {
    /// A worker's shard, and its rank in that shard.
    pub(crate) fn place_and_rank_of(&self, worker: usize) -> (Place, usize) {
        (Place { sharding: self.sharding, shard: worker % self.sharding.shards() }, worker / self.sharding.shards())
    }

    /// The workers of one shard, by rank.
    pub(crate) fn shard(&self, shard: usize) -> impl ExactSizeIterator<Item = &WorkerAddress> {
        self.workers.iter().skip(shard).step_by(self.sharding.shards())
    }

    pub(crate) fn slots(&self, shard: usize) -> Slots {
        let machines = Vec::from_iter(self.shard(shard).map(|worker| worker.machine.as_str()));
        let staying = (shard..self.workers.len() - self.draining).step_by(self.sharding.shards()).count();
        let poll_every = POLL_MEMBERSHIP_EVERY * self.workers.len().div_ceil(WORKERS_PER_POLL_STEP) as u32;
        Slots::new(&machines, staying, self.processes_per_replica, poll_every)
    }
}

impl WorkerAddress {
    /// The greeting names the worker, so a node whose list is in another order can't take it for one of another shard.
    pub(crate) fn client(&self, cluster: ClusterId) -> Client<WorkerProtocol> {
        Client::on_demand(&self.control, cluster.qualified(self.name.as_bytes()))
    }
}
