//! The edits of a cluster's configuration that change its shards, its stores or its etcd nodes.
//!
//! Invariant: an edit depends on the configuration and the flags alone, so every machine that makes it writes the same
//! file. Making an edit again changes nothing.

use std::collections::HashSet;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use itertools::Itertools;

use crate::sizing::{self, PAIR};
use crate::{Address, ClusterConfig, ClusterZone, NodeName, NodeRole, WorkerPool};

/// The shards that a cluster is to have, and the new workers that will form them.
#[derive(Clone, Debug, Default, clap::Args)]
#[group(skip)]
pub struct Reshard {
    /// The number of shards from now on. Give the present number to abandon a change that was interrupted.
    #[arg(long, value_name = "N")]
    pub shards: usize,
    /// How many of them are root shards [default: a fifth, if over 16].
    #[arg(long, value_name = "N")]
    pub root_shards: Option<usize>,
    /// A zone and its machines, by which to place the new workers of a cluster that is about to gain zones.
    #[arg(long = "zone", value_name = "NAME=HOSTS")]
    pub zones: Vec<ClusterZone>,
    /// The workers that will form the shards.
    #[command(flatten)]
    pub workers: NewWorkers,
}

/// The workers of a pool that is to take over.
#[derive(Clone, Debug, Default, clap::Args)]
#[group(skip)]
pub struct NewWorkers {
    /// How many processes to run once the old workers have gone [default: as many workers in each shard as before].
    #[arg(long, value_name = "N")]
    pub nodes: Option<usize>,
    /// Where the new workers go [default: beside the old].
    #[arg(long, value_delimiter = ',', value_name = "HOSTS")]
    pub worker_machines: Vec<String>,
    /// How many workers make a replica [default: as before].
    #[arg(long, value_name = "N")]
    pub processes_per_replica: Option<usize>,
    /// How many threads each new worker runs [default: as before].
    #[arg(long, value_name = "N")]
    pub threads: Option<usize>,
    /// How much memory each new worker uses [default: as before].
    #[arg(long, value_name = "SIZE", value_parser = crate::parse_memory)]
    pub memory: Option<ByteSize>,
}

/// A store that is to join a cluster.
#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub struct JoiningStore {
    /// The new store's name, which has the lowest number that no store has had, such as store-3.
    #[arg(id = "new", value_name = "NEW")]
    pub name: NodeName,
    /// Where the new store listens [default: beside the others, if they are all on one machine].
    #[arg(long, value_name = "HOST:PORT")]
    pub address: Option<Address>,
}

/// A store that is to leave a cluster.
#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub struct LeavingStore {
    /// The store that leaves, such as store-1.
    #[arg(id = "old", value_name = "OLD")]
    pub name: NodeName,
    /// Gives up its copies without waiting for them, because it is gone for good. This counts as the loss of a disk.
    #[arg(long)]
    pub lost: bool,
}

impl Reshard {
    /// Whether `pool`, which is one of those in `config`, has the shards that are asked for, and all else that a flag gives.
    pub(crate) fn is_met_by(&self, pool: &WorkerPool, config: &ClusterConfig) -> bool {
        let NewWorkers { nodes, worker_machines, processes_per_replica, threads, memory } = &self.workers;
        let others = config.nodes().filter(|(name, _)| name.role != NodeRole::Worker).count();
        let hosts = HashSet::<&String>::from_iter(pool.workers.iter().map(|worker| &worker.host));
        let asked_host = |worker| sizing::machine_of(worker, self.shards, worker_machines);
        let Ok(zoned) = config.with_zones(&self.zones) else { return false };
        let is_in_place = || {
            if zoned.zones.is_empty() {
                return worker_machines.is_empty() || hosts == (0..pool.workers.len()).map(asked_host).collect();
            }
            let mut asked = pool.clone();
            if !worker_machines.is_empty()
                && zoned.clone().place_in_zones(&mut asked, 0, worker_machines, |_| None).is_err()
            {
                return false;
            }
            zoned.is_spread(pool) && hosts == asked.workers.iter().map(|worker| &worker.host).collect()
        };
        pool.shards() == self.shards
            && self.root_shards.is_none_or(|asked| asked == pool.root_shards())
            && nodes.is_none_or(|asked| asked == others + pool.workers.len())
            && is_in_place()
            && processes_per_replica.is_none_or(|asked| asked == pool.processes_per_replica())
            && threads.is_none_or(|asked| Some(asked) == pool.threads)
            && memory.is_none_or(|asked| Some(asked) == pool.memory)
    }

    /// The configuration in which the new workers are the standby pool. `host` gives the address of each new worker in
    /// turn, if they are to have addresses of their own.
    pub(crate) fn begin(&self, old: &ClusterConfig, host: impl Fn(usize) -> Option<String>) -> Result<ClusterConfig> {
        let serving = old.serving_pool();
        ensure!(self.shards > 0, "a cluster has at least one shard");
        ensure!(serving.draining.is_none(), "workers are being drained; run `deltaflow cluster resize` again first");
        let others = old.nodes().filter(|(name, _)| name.role != NodeRole::Worker).count();
        let per_replica = self.workers.processes_per_replica.unwrap_or(serving.processes_per_replica());
        let min_workers = PAIR * per_replica * self.shards;
        let as_before = (serving.workers.len() / serving.shards() * self.shards).max(min_workers);
        let count = self.workers.nodes.map_or(as_before, |nodes| nodes.saturating_sub(others));
        ensure!(count >= min_workers, "for each shard to have two replicas it needs {} nodes", others + min_workers);

        let machines = match &self.workers.worker_machines[..] {
            [] => serving.workers.iter().map(|worker| worker.host.clone()).unique().collect(),
            machines => machines.to_vec(),
        };
        let usual_host =
            |worker| host(worker).unwrap_or_else(|| sizing::machine_of(worker, self.shards, &machines).clone());
        // The lowest numbers that are free are used, so that they do not grow with every change.
        let first_worker = if count <= serving.first_worker { 0 } else { serving.first_worker + serving.workers.len() };
        let mut standby = WorkerPool {
            first_worker,
            workers: old.free_addresses(count, usual_host)?,
            shards: Some(self.shards),
            root_shards: self.root_shards.or_else(|| sizing::root_shards(self.shards)),
            draining: None,
            processes_per_replica: Some(per_replica),
            threads: self.workers.threads.or(serving.threads),
            memory: self.workers.memory.or(serving.memory),
        };
        let mut zoned = old.with_zones(&self.zones)?;
        ensure!(
            old.zones.is_empty() || zoned == *old,
            "to change this cluster's zones, run `deltaflow cluster set-zones`"
        );
        // Workers that are all in one zone cannot be replaced beside themselves.
        let must_move = self.workers.worker_machines.is_empty()
            && machines.iter().map(|machine| zoned.zone_of(machine)).all_equal();
        let everywhere = Vec::from_iter(zoned.zones.iter().flat_map(|zone| &zone.hosts).cloned());
        zoned.place_in_zones(
            &mut standby,
            0,
            if must_move { &everywhere } else { &self.workers.worker_machines },
            host,
        )?;
        ensure!(zoned.zones.is_empty() || zoned.is_spread(&standby), "give --worker-machines in at least two zones");
        // A cluster gains zones only once all its roles are spread.
        let next = if old.zones.is_empty() { old.clone() } else { zoned };
        Ok(ClusterConfig { standby: Some(standby), ..next })
    }
}

impl ClusterConfig {
    /// The configuration in which the standby pool serves, and the serving pool stands by.
    pub(crate) fn with_pools_swapped(&self) -> Self {
        let Some(standby) = self.standby.clone() else { return self.clone() };
        self.followed_by(self.with_pools(standby, Some(self.serving_pool())))
    }

    /// The configuration that has the pools and the versions of `later`, which is another machine's.
    pub(crate) fn with_pools_of(&self, later: &Self) -> Self {
        let Self { layout_version, cluster_version, .. } = *later;
        Self { layout_version, cluster_version, ..self.with_pools(later.serving_pool(), later.standby.clone()) }
    }

    fn with_pools(&self, serving: WorkerPool, standby: Option<WorkerPool>) -> Self {
        let WorkerPool { first_worker, workers, shards, root_shards, draining, processes_per_replica, threads, memory } =
            serving;
        Self {
            first_worker: Some(first_worker),
            workers,
            shards,
            root_shards,
            draining,
            processes_per_replica,
            threads,
            memory,
            standby,
            ..self.clone()
        }
    }

    /// The configuration in which blobs are assigned to the `joining` store, and no more to the `leaving` one. A
    /// witness in the leaving store moves to another. `own_host` is the joining store's host, if it is to have its own.
    pub(crate) fn with_stores_changed(
        &self,
        joining: Option<&JoiningStore>,
        leaving: Option<&LeavingStore>,
        own_host: Option<String>,
    ) -> Result<Self> {
        ensure!(self.bucket.is_none(), "this cluster keeps its rows in a bucket, and has no stores");
        let mut next = self.clone();
        if let Some(joining) = joining {
            next.add_store(joining, own_host)?;
        }
        if let Some(&LeavingStore { name, lost }) = leaving {
            let is_store = name.role == NodeRole::Store && name.number < self.stores.len();
            ensure!(is_store, "this cluster has no store named {name}");
            if lost {
                next.retire_store(name.number);
            } else if !self.retired_stores.contains(&name.number) {
                let other = next.retiring_store.replace(name.number).filter(|&other| other != name.number);
                ensure!(other.is_none(), "store-{} is retiring; see that through first", other.unwrap_or_default());
            }
            next.move_witness_from(name.number)?;
        }
        Ok(self.followed_by(next))
    }

    /// The configuration in which the store with this `number` has left.
    pub(crate) fn with_store_retired(&self, number: usize) -> Self {
        let mut next = self.clone();
        next.retire_store(number);
        self.followed_by(next)
    }

    /// The configuration that asks for this cluster version.
    pub(crate) fn with_cluster_version(&self, version: u32) -> Self {
        if self.layout().cluster_version >= version {
            return self.clone();
        }
        Self { cluster_version: Some(version), layout_version: Some(self.layout_version() + 1), ..self.clone() }
    }

    /// The configuration in which the etcd node with this `name` is at `address`.
    pub(crate) fn with_etcd_moved(&self, name: NodeName, address: &Address) -> Result<Self> {
        let mut next = self.clone();
        let member = next.etcd.get_mut(name.number).filter(|_| name.role == NodeRole::Etcd);
        *member.with_context(|| format!("this cluster has no etcd node named {name}"))? = address.clone();
        Ok(self.followed_by(next))
    }

    /// Adds a store, or keeps one that is retiring.
    fn add_store(&mut self, JoiningStore { name, address }: &JoiningStore, own_host: Option<String>) -> Result<()> {
        let next_name = NodeName { role: NodeRole::Store, number: self.stores.len() };
        if *name == next_name {
            let beside = || self.stores.iter().map(|store| store.host.clone()).all_equal_value().ok();
            let address = match (address, own_host.or_else(beside)) {
                (Some(address), _) => address.clone(),
                (None, Some(host)) => self.free_addresses(1, |_| host.clone())?.remove(0),
                (None, None) => anyhow::bail!("the stores are on several machines, so give the new one an --address"),
            };
            self.stores.push(address);
            return Ok(());
        }
        let present = self.address(*name).ok().filter(|_| name.role == NodeRole::Store);
        let is_as_asked = present.is_some_and(|present| address.as_ref().is_none_or(|asked| asked == present));
        ensure!(is_as_asked, "a new store must be named {next_name}");
        self.retiring_store.take_if(|retiring| *retiring == name.number);
        Ok(())
    }

    fn retire_store(&mut self, number: usize) {
        self.retiring_store.take_if(|retiring| *retiring == number);
        self.retired_stores.insert(number);
    }

    /// If the store with this `number` runs a witness, gives that to the newest store that stays and has none, in a
    /// zone that has no other.
    fn move_witness_from(&mut self, number: usize) -> Result<()> {
        let mut witnesses = self.witness_numbers();
        let stays = |store: &usize| Some(*store) != self.retiring_store && !self.retired_stores.contains(store);
        let zones = self.store_zones();
        let taken =
            Vec::from_iter(witnesses.iter().filter(|&&other| other != number).filter_map(|other| zones.get(other)));
        let candidates = (0..self.stores.len()).filter(stays).filter(|store| !witnesses.contains(store));
        let successor = candidates.max_by_key(|store| zones.get(store).is_some_and(|zone| !taken.contains(&zone)));
        if let Some(witness) = witnesses.iter_mut().find(|witness| **witness == number) {
            *witness =
                successor.context("three stores must stay\nhint: `deltaflow cluster replace-store` adds one.")?;
            self.witnesses = Some(witnesses);
        }
        Ok(())
    }

    /// Gives `next` the next version of the layout, if its layout differs from this one.
    pub(crate) fn followed_by(&self, next: Self) -> Self {
        if next.layout() == self.layout() {
            return next;
        }
        Self { layout_version: Some(self.layout_version() + 1), ..next }
    }
}
