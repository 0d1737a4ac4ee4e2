//! The defaults for a cluster's shape. The figures are from `journal/shards.md`.

use crate::config::{MAX_PROCESSES_PER_REPLICA, TICKS_MS};

/// How many copies there are of anything that needs no quorum: replicas, gateways and sequencers.
pub(crate) const PAIR: usize = 2;
/// A replica's leader is connected to both replicas of every other shard, and also to its own shard, the log and the
/// gateways. This limit keeps it within 128 peers.
const MAX_SHARDS: usize = 50;
/// One failed process restarts its whole replica, so replicas are kept this small for as long as shards can be added.
const PROCESSES_PER_REPLICA: usize = 4;
/// Each other process of a replica costs two threads and, over time, 4 MB. This size keeps a leader within 20 threads
/// and 64 MB.
const SMALL_REPLICA: usize = 7;
/// Beyond this many shards, it pays to make a fifth of them root shards, so that the leaf shards send only to those.
const MAX_EQUAL_SHARDS: usize = 16;
const SHARDS_PER_ROOT_SHARD: usize = 5;
const MAX_THREADS_PER_REPLICA: usize = 12;
/// The CPU time that a worker spends on each tick, with slack. Each shard that its replica sends to adds
/// [`TICK_COST_PER_SHARD_US`].
const TICK_COST_US: usize = 12_000;
const TICK_COST_PER_SHARD_US: usize = 200;
const USUAL_TICK_MS: u64 = 50;

/// The number of shards that leaves each with two replicas and a spare.
pub(crate) fn shards(workers: usize, processes_per_replica: Option<usize>) -> usize {
    let with_a_spare = PAIR * processes_per_replica.unwrap_or(PROCESSES_PER_REPLICA) + 1;
    (workers / with_a_spare).clamp(1, MAX_SHARDS)
}

/// The number of root shards, or `None` if the cluster is small enough to need none.
pub(crate) fn root_shards(shards: usize) -> Option<usize> {
    (shards > MAX_EQUAL_SHARDS).then_some(shards / SHARDS_PER_ROOT_SHARD)
}

/// The size of a replica in a shard of `shard` workers. It leaves one spare, or one for each replica if they are on
/// different machines and so cannot share it. To keep replicas small, up to a fifth of the workers may be spares.
pub(crate) fn processes_per_replica(shard: usize, machines: usize) -> usize {
    let most = SMALL_REPLICA.max(shard * 4 / 5 / PAIR).min(MAX_PROCESSES_PER_REPLICA);
    (shard.saturating_sub(machines.min(PAIR)) / PAIR).clamp(1, most)
}

/// The threads for each worker, where `active` workers on one machine are in replicas.
///
/// If there is only one machine, some cores are left for the other roles. A single shard gets more threads than it
/// needs to keep up, since a restarted replica catches up only with its spare capacity.
pub(crate) fn threads(cores: usize, active: usize, machines: usize, shards: usize) -> usize {
    let cores = match (machines, shards) {
        (1, 1) => (cores * 3 / 4).min(PAIR * MAX_THREADS_PER_REPLICA),
        (1, _) => cores / PAIR,
        _ => cores,
    };
    (cores / active).max(1)
}

/// A tick interval long enough for the machine's cores to pay the fixed cost of each tick, or `None` if the default is.
pub(crate) fn tick_ms(cores: usize, active: usize, shards: usize) -> Option<u64> {
    let cost_us = active * (TICK_COST_US + shards * TICK_COST_PER_SHARD_US) / cores;
    let tick_ms = (cost_us as u64 / 1000).next_multiple_of(USUAL_TICK_MS).min(*TICKS_MS.end());
    (shards > 1 && tick_ms > USUAL_TICK_MS).then_some(tick_ms)
}

/// The machine for a worker. Each shard gets an even number of machines, and as few as will use them all. So a
/// replica's exchange seldom leaves its machine, and losing a machine affects few replicas.
///
/// For example, with two shards and four machines, shard 0 alternates between machines 0 and 1, and shard 1 between 2
/// and 3.
pub(crate) fn machine_of(worker: usize, shards: usize, machines: &[String]) -> &String {
    let shard = worker % shards;
    let rank = worker / shards;
    let spread = (machines.len() / shards / PAIR).max(1) * PAIR;
    &machines[(shard * spread + rank % spread) % machines.len()]
}
