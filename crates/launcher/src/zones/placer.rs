//! Chooses machines for new nodes, so that the cluster can lose any zone.
//!
//! Invariant: the choice does not depend on the order in which the machines are given.

use std::cmp::Reverse;

use anyhow::{Result, ensure};
use itertools::Itertools;

use crate::sizing::PAIR;
use crate::{Address, ClusterConfig, WorkerPool};

/// Moves nodes to the machines that suit them, and keeps count of the nodes on each.
pub(crate) struct Placer {
    /// The configuration that says which zone each host is in.
    zoned: ClusterConfig,
    /// Ordered by zone, and then by host.
    machines: Vec<Machine>,
}

struct Machine {
    zone: String,
    host: String,
    workers: usize,
    other_nodes: usize,
}

impl Placer {
    /// Starts with no node on any of the `hosts`. Fails unless `zoned` has a zone for each.
    pub(crate) fn new<'a>(zoned: &ClusterConfig, hosts: impl IntoIterator<Item = &'a String>) -> Result<Self> {
        let mut machines = Vec::new();
        for host in hosts.into_iter().unique() {
            let zone = zoned.known_zone_of(host)?.to_owned();
            machines.push(Machine { zone, host: host.clone(), workers: 0, other_nodes: 0 });
        }
        ensure!(!machines.is_empty(), "the zones have no machines");
        machines.sort_by(|one, other| (&one.zone, &one.host).cmp(&(&other.zone, &other.host)));
        Ok(Self { zoned: zoned.clone(), machines })
    }

    /// Places the nodes of one role. The first of them get a zone each, and the rest get a machine each if they can.
    pub(crate) fn spread(&mut self, nodes: &mut [Address]) {
        for node in 0..nodes.len() {
            let crowding = |machine: &Machine| {
                let in_zone = self.count_in(&machine.zone, &nodes[..node]);
                let on_machine = nodes[..node].iter().filter(|other| other.host == machine.host).count();
                (in_zone > 0, on_machine, in_zone, machine.other_nodes)
            };
            let best = self.machines.iter().map(crowding).position_min().expect("there is a machine");
            self.machines[best].other_nodes += 1;
            nodes[node].host.clone_from(&self.machines[best].host);
        }
    }

    /// Places the workers of `pool`, but for the first `kept`, which stay where they are.
    ///
    /// In each zone a shard takes no more than its share of the machines, so that a replica's exchange seldom leaves its
    /// machine.
    pub(crate) fn spread_workers(&mut self, pool: &mut WorkerPool, kept: usize) {
        let shards = pool.shards();
        let share = (self.machines.len() / shards / PAIR).max(1);
        for machine in &mut self.machines {
            machine.workers = pool.workers.iter().take(kept).filter(|worker| worker.host == machine.host).count();
        }
        for worker in kept..pool.workers.len() {
            let placed = Vec::from_iter(pool.workers[..worker].iter().skip(worker % shards).step_by(shards).cloned());
            let unplaced = (pool.workers.len() - worker).div_ceil(shards);
            let zone =
                self.zone_for_worker(worker % shards, &placed, unplaced, pool.processes_per_replica()).to_owned();
            let is_used = |machine: &Machine| placed.iter().any(|other| other.host == machine.host);
            let may_widen = self.machines.iter().filter(|it| it.zone == zone && is_used(it)).count() < share;
            let candidates = self.machines.iter_mut().filter(|it| it.zone == zone && (may_widen || is_used(it)));
            let best = candidates.min_by_key(|machine| machine.workers).expect("each zone has a machine");
            best.workers += 1;
            pool.workers[worker].host.clone_from(&best.host);
        }
    }

    /// The zone for the next worker of a `shard` that has the `placed` workers, and is to get `unplaced` more.
    ///
    /// Two zones are filled in turn, so that the shard can shrink from the end of its list. Spares go to a third zone if
    /// they suffice for a whole replica there, and otherwise stand beside the replicas.
    fn zone_for_worker(&self, shard: usize, placed: &[Address], unplaced: usize, per_replica: usize) -> &str {
        let load = |zone: &[Machine]| zone.iter().map(|it| it.workers).sum::<usize>() as f64 / zone.len() as f64;
        let mut zones = Vec::from_iter(self.machines.chunk_by(|one, next| one.zone == next.zone));
        // If every shard settled ties alike, the last would find the emptiest zone to be the one that it is in already.
        let first = (shard + placed.len()) % zones.len();
        zones.rotate_left(first);
        let by_load = zones.into_iter().sorted_by(|a, b| load(a).total_cmp(&load(b)));
        let sizes = by_load.map(|machines| (machines[0].zone.as_str(), self.count_in(&machines[0].zone, placed)));
        let sizes = Vec::from_iter(sizes.sorted_by_key(|&(_, size)| Reverse(size)));
        let has_two = sizes.iter().take(PAIR).all(|&(_, size)| size >= per_replica);
        let has_third = has_two && sizes.get(PAIR).is_some_and(|&(_, size)| size + unplaced >= per_replica);
        let open = sizes.into_iter().take(PAIR + usize::from(has_third));
        open.min_by_key(|&(_, size)| size).expect("there is a zone").0
    }

    fn count_in(&self, zone: &str, nodes: &[Address]) -> usize {
        nodes.iter().filter(|node| self.zoned.zone_of(&node.host) == Some(zone)).count()
    }
}

impl ClusterConfig {
    /// Moves each of `nodes` to the host of its own that `own_host` gives it, if any. That joins the zone that it was in.
    pub(crate) fn isolate_in_zones(&mut self, nodes: &mut [Address], own_host: impl Fn(usize) -> Option<String>) {
        let zones = Vec::from_iter(nodes.iter().map(|node| self.zone_of(&node.host).map(String::from)));
        for (number, (node, zone)) in nodes.iter_mut().zip(zones).enumerate() {
            if let Some((host, zone)) = own_host(number).zip(zone) {
                self.put_in_zone(&host, &zone);
                node.host = host;
            }
        }
    }

    /// Places the workers of `pool` after the first `kept` by the zones, if there are any. They go to `machines`, or else
    /// beside the serving workers.
    pub(crate) fn place_in_zones(
        &mut self,
        pool: &mut WorkerPool,
        kept: usize,
        machines: &[String],
        own_host: impl Fn(usize) -> Option<String>,
    ) -> Result<()> {
        if !self.zones.is_empty() {
            let present = self.workers.iter().map(|worker| &worker.host).filter(|_| machines.is_empty());
            Placer::new(self, machines.iter().chain(present))?.spread_workers(pool, kept);
            self.isolate_in_zones(&mut pool.workers[kept..], own_host);
        }
        Ok(())
    }
}
