//! What a cluster's shape is when the operator doesn't say. The figures are from `journal/squads.md`.

use crate::config::{MAX_PROCESSES_PER_REPLICA, TICKS_MS};

/// Of whatever needs no quorum.
pub(crate) const PAIR: usize = 2;
/// A replica's first process is in touch with both twins of every other shard, and with its own shard, the log and the
/// gateways besides. This keeps it within 128 peers.
const MAX_SHARDS: usize = 50;
/// A failure costs a whole replica its place, so replicas are kept this small for as long as there may be more shards.
const PROCESSES_PER_REPLICA: usize = 4;
/// For each other process of the replica, timely takes two threads and in time 4 MB. This keeps a leader within 20 and 64.
const SMALL_REPLICA: usize = 7;
/// Beyond so many shards, it pays to have a fifth of them merge for the others, who then write to those alone.
const MAX_EQUAL_SHARDS: usize = 16;
const SHARDS_PER_ROOT_SHARD: usize = 5;
const MAX_THREADS_PER_REPLICA: usize = 12;
/// What a worker takes of a core for each tick, and more for each shard that its replica writes to, with slack.
const TICK_COST_US: usize = 12_000;
const TICK_COST_PER_SHARD_US: usize = 200;
const USUAL_TICK_MS: u64 = 50;

pub(crate) fn shards(workers: usize, processes_per_replica: Option<usize>) -> usize {
    let with_a_spare = PAIR * processes_per_replica.unwrap_or(PROCESSES_PER_REPLICA) + 1;
    (workers / with_a_spare).clamp(1, MAX_SHARDS)
}

pub(crate) fn root_shards(shards: usize) -> Option<usize> {
    (shards > MAX_EQUAL_SHARDS).then_some(shards / SHARDS_PER_ROOT_SHARD)
}

/// Leaves a spare, or one for each twin if they are on different machines, since then they can't share it. To keep
/// replicas small, up to a fifth may be spares.
pub(crate) fn processes_per_replica(shard: usize, machines: usize) -> usize {
    let most = SMALL_REPLICA.max(shard * 4 / 5 / PAIR).min(MAX_PROCESSES_PER_REPLICA);
    (shard.saturating_sub(machines.min(PAIR)) / PAIR).clamp(1, most)
}

/// For each of the workers that are `active` on one machine. If it is the only one, some of it is left for the rest. A
/// lone pair of twins gets more than it needs to keep up, since one that has failed catches up only by what is spare.
pub(crate) fn threads(cores: usize, active: usize, machines: usize, shards: usize) -> usize {
    let cores = match (machines, shards) {
        (1, 1) => (cores * 3 / 4).min(PAIR * MAX_THREADS_PER_REPLICA),
        (1, _) => cores / PAIR,
        _ => cores,
    };
    (cores / active).max(1)
}

/// `None` if the usual tick will do.
pub(crate) fn tick_ms(cores: usize, active: usize, shards: usize) -> Option<u64> {
    let cost_us = active * (TICK_COST_US + shards * TICK_COST_PER_SHARD_US) / cores;
    let tick_ms = (cost_us as u64 / 1000).next_multiple_of(USUAL_TICK_MS).min(*TICKS_MS.end());
    (shards > 1 && tick_ms > USUAL_TICK_MS).then_some(tick_ms)
}

/// Gives each shard an even number of machines, and as few as will use them all. So a replica's exchange seldom leaves its
/// machine, and a machine that is lost takes few replicas with it.
pub(crate) fn machine_of(worker: usize, shards: usize, machines: &[String]) -> &String {
    let (shard, rank, spread) = (worker % shards, worker / shards, (machines.len() / shards / PAIR).max(1) * PAIR);
    &machines[(shard * spread + rank % spread) % machines.len()]
}
