//! A pool: a list of workers that is divided into shards, and that computes every view.
//!
//! A cluster has one pool that serves. While its number of shards is being changed it also has a standby pool, which
//! computes the same views until it can take over.

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use crate::config::{MAX_PROCESSES_PER_REPLICA, in_bytes};
use crate::{Address, NodeName, NodeRole};

/// The keys of a cluster's configuration that describe a pool of workers. [`ClusterConfig`](crate::ClusterConfig) says
/// what each means, and has the same keys for the serving pool.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
pub struct WorkerPool {
    /// The number in the name of the first worker. It also identifies the pool.
    pub first_worker: usize,
    /// The workers' addresses.
    pub workers: Vec<Address>,
    /// The number of shards, root shards included.
    pub shards: Option<usize>,
    /// How many of the shards are root shards.
    pub root_shards: Option<usize>,
    /// How many workers, at the end of the list, are to leave their replicas.
    pub draining: Option<usize>,
    /// How many workers make a replica.
    pub processes_per_replica: Option<usize>,
    /// How many threads each worker runs.
    pub threads: Option<usize>,
    /// How much memory each worker uses.
    #[serde(serialize_with = "in_bytes")]
    pub memory: Option<ByteSize>,
}

impl WorkerPool {
    /// The number of shards, root shards included.
    pub fn shards(&self) -> usize {
        self.shards.unwrap_or(1)
    }

    /// The number of root shards.
    pub fn root_shards(&self) -> usize {
        self.root_shards.unwrap_or(0)
    }

    /// How many workers form one replica.
    pub fn processes_per_replica(&self) -> usize {
        self.processes_per_replica.unwrap_or(1)
    }

    /// The names of the pool's workers, in the order of their list.
    pub fn names(&self) -> impl Iterator<Item = NodeName> + use<> {
        let numbers = self.first_worker..self.first_worker + self.workers.len();
        numbers.map(|number| NodeName { role: NodeRole::Worker, number })
    }

    /// The place in the pool's list of the worker with this `name`, if it belongs to the pool.
    pub fn index_of(&self, name: NodeName) -> Option<usize> {
        let index = name.number.checked_sub(self.first_worker);
        index.filter(|&index| name.role == NodeRole::Worker && index < self.workers.len())
    }

    /// Fails, naming the key at fault, unless each shard can form a replica.
    pub(crate) fn check(&self) -> Result<()> {
        let per_replica = self.processes_per_replica();
        ensure!(
            (1..=MAX_PROCESSES_PER_REPLICA).contains(&per_replica),
            "a replica has 1 to {MAX_PROCESSES_PER_REPLICA} processes"
        );
        ensure!(self.root_shards() < self.shards(), "some of the `shards` must not be `root-shards`");
        let min_count = per_replica * self.shards() + self.draining.unwrap_or(0);
        ensure!(
            self.workers.len() >= min_count,
            "the cluster needs at least {min_count} `workers`, to form a replica in each shard"
        );
        ensure!(self.threads != Some(0), "a worker needs at least one thread");
        Ok(())
    }
}
