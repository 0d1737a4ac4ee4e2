//! Decides which of a shard's workers may be in a replica together.
//!
//! Invariant: if the shard's machines can be split into two sides that each have enough workers for a replica, then
//! each replica is drawn from one side. So the two replicas never share a machine, however many failures and repairs
//! there have been. With zones, each zone is a side, and the replicas are on any two of them while
//! two can hold one.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use itertools::Itertools;

use crate::topology::{REPLICAS, Topology};

/// The interval at which workers poll each other's status. Many workers may share a machine, so the interval grows by this
/// much for every [`WORKERS_PER_POLL_STEP`] workers in the cluster.
const POLL_MEMBERSHIP_EVERY: Duration = Duration::from_millis(200);
const WORKERS_PER_POLL_STEP: usize = 200;

/// The shape that a shard's replicas should have, and which workers may fill them.
#[derive(Clone, Debug)]
pub struct Slots {
    pub(super) processes_per_replica: usize,
    /// The number of workers that stay. Workers of this rank and beyond are being drained.
    pub(super) staying: usize,
    /// The interval at which workers poll each other's status.
    pub(super) poll_every: Duration,
    /// The side of each worker, by rank. It is empty if any workers may be in a replica together.
    sides: Vec<usize>,
    /// Whether the sides are zones. Only then may a replica stand in beside the other, since it can be on another machine.
    pub(super) has_zones: bool,
}

impl Slots {
    /// Splits a shard's machines into two sides. `machines` names each worker's machine, by rank.
    ///
    /// Each machine goes to the side that has fewer workers so far. For example, workers on the machines `m n m n` get
    /// the sides `0 1 0 1`.
    pub fn new(machines: &[&str], staying: usize, processes_per_replica: usize, poll_every: Duration) -> Self {
        let mut side_of = HashMap::new();
        let mut sizes = [0; REPLICAS];
        let mut choose_side = |machine| {
            let side = usize::from(sizes[1] < sizes[0]);
            sizes[side] += machines[..staying].iter().filter(|&&other| other == machine).count();
            side
        };
        let mut sides =
            Vec::from_iter(machines.iter().map(|&it| *side_of.entry(it).or_insert_with(|| choose_side(it))));
        // Where each worker has a machine to itself, sides would only keep a spare from joining either replica.
        if side_of.len() == machines.len() || sizes.iter().any(|&size| size < processes_per_replica) {
            sides.clear();
        }
        Self { processes_per_replica, staying, poll_every, sides, has_zones: false }
    }

    /// Makes a side of each zone. `zones` names each worker's zone, by rank.
    pub fn in_zones(zones: &[&str], staying: usize, processes_per_replica: usize, poll_every: Duration) -> Self {
        let sides = zones.iter().filter_map(|zone| zones.iter().position(|first| first == zone)).collect();
        Self { processes_per_replica, staying, poll_every, sides, has_zones: true }
    }

    /// The slots of one `shard` of the topology.
    pub(super) fn of_shard(topology: &Topology, shard: usize) -> Self {
        let machines = Vec::from_iter(topology.shard(shard).map(|worker| worker.machine.as_str()));
        let staying = (shard..topology.workers.len() - topology.draining).step_by(topology.sharding.shards()).count();
        let poll_every = POLL_MEMBERSHIP_EVERY * topology.workers.len().div_ceil(WORKERS_PER_POLL_STEP) as u32;
        if topology.zones.is_empty() {
            return Self::new(&machines, staying, topology.processes_per_replica, poll_every);
        }
        let zones = topology.zones.iter().skip(shard).step_by(topology.sharding.shards()).map(String::as_str);
        Self::in_zones(&zones.collect_vec(), staying, topology.processes_per_replica, poll_every)
    }

    pub(super) fn are_on_one_side(&self, worker: usize, other: usize) -> bool {
        self.sides.get(worker) == self.sides.get(other)
    }

    /// A number that two replicas share if they count as one, because their leaders are on one side.
    pub(super) fn seat_of(&self, leader: usize) -> usize {
        self.sides.get(leader).copied().unwrap_or(leader)
    }

    /// Whether a replica is wanted on the side of worker `me`, besides those that these `leaders` lead.
    pub(super) fn has_room(&self, me: usize, leaders: impl Iterator<Item = usize>) -> bool {
        let listed = leaders.filter(|&leader| self.sides.is_empty() || leader < self.sides.len());
        let taken = BTreeSet::from_iter(listed.map(|leader| self.seat_of(leader)));
        taken.len() < REPLICAS && self.sides.get(me).is_none_or(|side| !taken.contains(side))
    }

    /// Whether a replica of these workers has the current shape: the right size, on one side, and with none draining.
    pub(super) fn fit(&self, members: &[usize]) -> bool {
        let belongs = |&member: &usize| member < self.staying && self.are_on_one_side(member, members[0]);
        members.len() == self.processes_per_replica && members.iter().all(belongs)
    }
}
