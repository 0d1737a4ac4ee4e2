//! What a cluster's shape is when the operator doesn't say. The figures are from `journal/squads.md`.

use crate::roster::{MOST_PROCESSES_PER_CELL, TICKS_MS};

/// Of whatever needs no quorum.
pub(crate) const PAIR: usize = 2;
/// A cell's first process is in touch with both twins of every other squad, and with its own squad, the log and the
/// gateways besides. This keeps it within 128 peers.
const MOST_SQUADS: usize = 50;
/// A failure costs a whole cell its place, so cells are kept this small for as long as there may be more squads.
const PROCESSES_PER_CELL: usize = 4;
/// For each other process of the cell, timely takes two threads and in time 4 MB. This keeps a leader within 20 and 64.
const SMALL_CELL: usize = 7;
/// Beyond so many squads, it pays to have a fifth of them merge for the others, who then write to those alone.
const MOST_EQUAL_SQUADS: usize = 16;
const SQUADS_A_MERGER: usize = 5;
const MOST_THREADS_PER_CELL: usize = 12;
/// What a worker takes of a core for each tick, and more for each squad that its cell writes to, with slack.
const TICK_COST_US: usize = 12_000;
const TICK_COST_A_SQUAD_US: usize = 200;
const USUAL_TICK_MS: u64 = 50;

pub(crate) fn squads(workers: usize, processes_per_cell: Option<usize>) -> usize {
    let with_a_spare = PAIR * processes_per_cell.unwrap_or(PROCESSES_PER_CELL) + 1;
    (workers / with_a_spare).clamp(1, MOST_SQUADS)
}

pub(crate) fn mergers(squads: usize) -> Option<usize> {
    (squads > MOST_EQUAL_SQUADS).then_some(squads / SQUADS_A_MERGER)
}

/// Leaves a spare, or one for each twin if they are on different machines, since then they can't share it. To keep
/// cells small, up to a fifth may be spares.
pub(crate) fn processes_per_cell(squad: usize, machines: usize) -> usize {
    let most = SMALL_CELL.max(squad * 4 / 5 / PAIR).min(MOST_PROCESSES_PER_CELL);
    (squad.saturating_sub(machines.min(PAIR)) / PAIR).clamp(1, most)
}

/// For each of the workers that are `seated` on one machine. If it is the only one, some of it is left for the rest. A
/// lone pair of twins gets more than it needs to keep up, since one that has failed catches up only by what is spare.
pub(crate) fn threads(cores: usize, seated: usize, machines: usize, squads: usize) -> usize {
    let cores = match (machines, squads) {
        (1, 1) => (cores * 3 / 4).min(PAIR * MOST_THREADS_PER_CELL),
        (1, _) => cores / PAIR,
        _ => cores,
    };
    (cores / seated).max(1)
}

/// `None` if the usual tick will do.
pub(crate) fn tick_ms(cores: usize, seated: usize, squads: usize) -> Option<u64> {
    let cost_us = seated * (TICK_COST_US + squads * TICK_COST_A_SQUAD_US) / cores;
    let tick_ms = (cost_us as u64 / 1000).next_multiple_of(USUAL_TICK_MS).min(*TICKS_MS.end());
    (squads > 1 && tick_ms > USUAL_TICK_MS).then_some(tick_ms)
}

/// Gives each squad an even number of machines, and as few as will use them all. So a cell's exchange seldom leaves its
/// machine, and a machine that is lost takes few cells with it.
pub(crate) fn machine_of(worker: usize, squads: usize, machines: &[String]) -> &String {
    let (squad, rank, spread) = (worker % squads, worker / squads, (machines.len() / squads / PAIR).max(1) * PAIR);
    &machines[(squad * spread + rank % spread) % machines.len()]
}
