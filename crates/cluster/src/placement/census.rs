//! What one worker makes of what all the workers of its squad are doing.

use std::time::Duration;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::seats::{CELLS, Seats};

/// A twin that trails the other by more than this could not yet take over unnoticed. It allows for the quarter of a second
/// between a cell's looks at the log.
const LEVEL_WITHIN: Duration = Duration::from_millis(350);

/// What a worker is doing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// Dead, paused or cut off, as far as can be told.
    Absent,
    Idle,
    Assisting,
    Leading {
        /// Itself first.
        members: Vec<usize>,
        /// How far it trails the log, if that is so little that it counts as caught up.
        trails: Option<Duration>,
    },
}

#[derive(Clone, Debug)]
pub(super) struct Census {
    pub(super) seats: Seats,
    /// By rank.
    pub(super) standings: Vec<Standing>,
}

struct Cell<'a> {
    leader: usize,
    members: &'a [usize],
    caught_up: bool,
    trails: Option<Duration>,
    /// If not, it was founded before workers were added or drained.
    fits: bool,
}

impl Census {
    pub(super) fn all_answered(&self) -> bool {
        !self.standings.contains(&Standing::Absent)
    }

    /// The members of the cell that worker `me` should found, if any, with itself first.
    pub(super) fn cell_to_found(&self, me: usize) -> Option<Vec<usize>> {
        let members = Vec::from_iter(self.free_beside(me, &[]).take(self.seats.processes_per_cell));
        if self.is_wanted_beside(me) && self.seats.fit(&members) && members[0] == me {
            return Some(members);
        }
        self.temporary_twin().filter(|members| members[0] == me)
    }

    /// The members of a cell of any shape, its leader first, that would let a lone cell of an old shape make way.
    ///
    /// Say that four workers in cells of two are to become two in cells of one, and the cell of workers 2 and 3 has just
    /// ended. The other cell holds both workers that stay, and must not stop while it has no twin. So worker 3, though
    /// it is draining, founds one. The highest ranks are taken, since those are the least needed by the new cells.
    fn temporary_twin(&self) -> Option<Vec<usize>> {
        let lone = self.cells().exactly_one().ok().filter(|cell| !cell.fits)?;
        if self.could_found(&[]) {
            return None;
        }
        let mut members = Vec::new();
        for worker in (0..self.standings.len()).rev().filter(|&worker| self.is_idle(worker)) {
            // A worker is taken only if the lone cell could still be replaced without it.
            let mut without_members = self.clone();
            members.iter().chain([&worker]).for_each(|&member| without_members.standings[member] = Standing::Assisting);
            if members.len() < self.seats.processes_per_cell && without_members.could_found(lone.members) {
                members.push(worker);
            }
        }
        (!members.is_empty()).then_some(members)
    }

    /// Whether there are cells enough without the one that `me` leads, as after a partition has healed. A cell that has
    /// yet to catch up doesn't count, and nor does one of an old shape, which may be about to make way.
    pub(super) fn is_surplus(&self, me: usize) -> bool {
        let Some(mine) = self.cell_of(me) else { return false };
        let precedence = |cell: &Cell<'_>| (!cell.fits, !cell.caught_up, cell.leader);
        let is_better = |cell: &Cell<'_>| cell.fits && cell.caught_up && precedence(cell) < precedence(&mine);
        self.cells_beside(me).filter(is_better).count() >= self.seats.cells_a_side()
    }

    /// Whether the cell that `me` leads is of an old shape, and should now give its workers to one of the new. Twins
    /// take turns at this, and each leaves the other to carry on.
    ///
    /// If every worker outside the cell is gone, it makes way all the same. That costs a pause, but until then the squad
    /// could not lose a worker, and nothing else would ever change that.
    pub(super) fn should_make_way(&self, me: usize) -> bool {
        let Some(mine) = self.cell_of(me).filter(|mine| !mine.fits) else { return false };
        let goes_later = |cell: &Cell<'_>| cell.leader > me || !self.is_in_the_way(cell);
        let carries_on = |cell: Cell<'_>| cell.caught_up && (cell.fits || goes_later(&cell) || !mine.caught_up);
        let is_gone = |worker: usize| worker >= self.seats.staying && self.standings[worker] == Standing::Absent;
        let is_all_that_is_left =
            (0..self.standings.len()).all(|worker| mine.members.contains(&worker) || is_gone(worker));
        (self.cells().any(carries_on) || is_all_that_is_left)
            && self.cells().all(|cell| cell.caught_up || !cell.fits)
            && self.is_in_the_way(&mine)
    }

    /// Whether a cell of the present shape could be founded once `cell` has ended. If two old cells each hold a part of
    /// every possible new one, both count.
    fn is_in_the_way(&self, cell: &Cell<'_>) -> bool {
        let old_cells = || self.cells().filter(|cell| !cell.fits);
        let in_old_cells = Vec::from_iter(old_cells().flat_map(|cell| cell.members).copied());
        let must_all_end = self.all_answered() && !old_cells().any(|cell| self.could_found(cell.members));
        self.could_found(if must_all_end { &in_old_cells } else { cell.members })
    }

    pub(super) fn has_senior(&self, me: usize) -> bool {
        self.cells().any(|cell| cell.leader < me || cell.caught_up)
    }

    pub(super) fn any_caught_up(&self) -> bool {
        self.cells().any(|cell| cell.caught_up)
    }

    /// Whether as many cells are caught up, and level with each other, as these workers can make, or else why not.
    pub(super) fn is_whole(&self) -> Result<(), String> {
        let wanted = CELLS.min(self.seats.staying / self.seats.processes_per_cell);
        if self.cells().any(|cell| !cell.fits) {
            return Err("its cells are changing size".into());
        }
        // A leader takes some seconds to notice that a member has lost its power and started again.
        let assists = |member: &usize| self.standings.get(*member) == Some(&Standing::Assisting);
        let intact = self.cells().filter(|cell| cell.members[1..].iter().all(assists));
        match intact.filter_map(|cell| cell.trails).k_smallest(wanted).collect_vec()[..] {
            ref caught_up if caught_up.len() < wanted => {
                Err(format!("{} of {wanted} cells have caught up with the log", caught_up.len()))
            }
            [first, .., last] if last - first > LEVEL_WITHIN => {
                Err(format!("one cell is still {:.1?} behind its twin", last - first))
            }
            _ => Ok(()),
        }
    }

    fn cell_of(&self, leader: usize) -> Option<Cell<'_>> {
        let Standing::Leading { members, trails } = self.standings.get(leader)? else { return None };
        Some(Cell { leader, members, caught_up: trails.is_some(), trails: *trails, fits: self.seats.fit(members) })
    }

    fn cells(&self) -> impl Iterator<Item = Cell<'_>> {
        (0..self.standings.len()).filter_map(|leader| self.cell_of(leader))
    }

    fn cells_beside(&self, me: usize) -> impl Iterator<Item = Cell<'_>> {
        self.cells().filter(move |cell| self.seats.are_on_one_side(cell.leader, me))
    }

    /// Whether a cell of the present shape is wanted and could be founded, if the `released` workers were idle too.
    fn could_found(&self, released: &[usize]) -> bool {
        (0..self.seats.staying).any(|founder| {
            self.is_wanted_beside(founder)
                && self.free_beside(founder, released).count() >= self.seats.processes_per_cell
        })
    }

    /// Whether this worker's side has too few cells of the present shape.
    fn is_wanted_beside(&self, me: usize) -> bool {
        self.cells_beside(me).filter(|cell| cell.fits).count() < self.seats.cells_a_side()
    }

    /// Those who could join a cell on this worker's side, if the `released` were idle too.
    fn free_beside(&self, me: usize, released: &[usize]) -> impl Iterator<Item = usize> {
        let is_free = move |worker: &usize| self.is_idle(*worker) || released.contains(worker);
        (0..self.seats.staying).filter(is_free).filter(move |&worker| self.seats.are_on_one_side(worker, me))
    }

    /// Whether the worker is in no cell, and has not been invited to one.
    fn is_idle(&self, worker: usize) -> bool {
        self.standings.get(worker) == Some(&Standing::Idle) && !self.cells().any(|cell| cell.members.contains(&worker))
    }
}

#[cfg(test)]
#[path = "census_tests.rs"]
mod tests;
