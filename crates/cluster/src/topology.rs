//! The list of a pool's workers, and the shard that each belongs to.
//!
//! ```text
//!   workers   0 1 2 3 4 5 6 7 8 9 …      are assigned in turn to
//!   shards    0 1 2 0 1 2 0 1 2 0 …      each of which forms two replicas
//! ```
//!
//! Invariant: the sharding is fixed for a pool's life, and workers come and go only at the end of the list. So a
//! worker never changes shards, and nodes that hold different versions of the topology still agree on each worker's
//! shard. A cluster changes its sharding by having a second pool take over.

use deltaflow_ir::{Place, Sharding};
use deltaflow_wire::ClusterId;

use crate::protocol::WorkerAddress;

/// The number of replicas that each shard forms.
pub(crate) const REPLICAS: usize = 2;

/// One pool's workers and the shape of their replicas. It is the same on every node, except briefly during a change.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Topology {
    /// The id with which the pool's workers are greeted.
    pub cluster: ClusterId,
    /// The number that identifies the pool in the log, which is that of its first worker.
    pub pool: usize,
    /// Whether the log names this pool as the one that serves. A standby pool computes the same views, but it holds
    /// back no input and suspends no view.
    pub is_serving: bool,
    /// How the computation is divided among shards.
    pub sharding: Sharding,
    /// All workers, which are assigned to the shards in turn. Those that a shard's two replicas do not need are spares.
    pub workers: Vec<WorkerAddress>,
    /// The zone of each of the `workers`. It is empty in a cluster without zones.
    pub zones: Vec<String>,
    /// How many workers at the end of the list are leaving, and so join no new replica.
    pub draining: usize,
    /// How many workers form one replica.
    pub processes_per_replica: usize,
    /// The number of worker threads in each process.
    pub threads: usize,
    /// The memory budget of each process.
    pub memory_bytes: usize,
}

impl Topology {
    /// Whether `other` describes the same pool, though perhaps with other workers or in another role.
    pub(crate) fn is_same_pool(&self, other: &Self) -> bool {
        self.pool == other.pool && self.sharding == other.sharding
    }

    /// A worker's shard, and its rank in that shard.
    pub(crate) fn place_and_rank_of(&self, worker: usize) -> (Place, usize) {
        (Place { sharding: self.sharding, shard: worker % self.sharding.shards() }, worker / self.sharding.shards())
    }

    /// The workers of one shard, by rank.
    pub(crate) fn shard(&self, shard: usize) -> impl ExactSizeIterator<Item = &WorkerAddress> {
        self.workers.iter().skip(shard).step_by(self.sharding.shards())
    }
}
