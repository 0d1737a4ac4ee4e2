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
        let is_wanted = self.cells_beside(me).filter(|cell| cell.fits).count() < self.seats.cells_a_side();
        let members = Vec::from_iter(self.free_beside(me, &[]).take(self.seats.processes_per_cell));
        (is_wanted && self.seats.fit(&members) && members[0] == me).then_some(members)
    }

    /// Whether there are cells enough without the one that `me` leads, as after a partition has healed. A cell that has
    /// yet to catch up doesn't count.
    pub(super) fn is_surplus(&self, me: usize) -> bool {
        let Some(mine) = self.cell_of(me) else { return false };
        let precedence = |cell: &Cell<'_>| (!cell.fits, !cell.caught_up, cell.leader);
        let is_better = |cell: &Cell<'_>| cell.caught_up && precedence(cell) < precedence(&mine);
        self.cells_beside(me).filter(is_better).count() >= self.seats.cells_a_side()
    }

    /// Whether the cell that `me` leads is of an old shape, and should now give its workers to one of the new. Twins
    /// take turns at this, and each leaves the other to carry on.
    pub(super) fn should_make_way(&self, me: usize) -> bool {
        let Some(mine) = self.cell_of(me).filter(|mine| !mine.fits) else { return false };
        let carries_on = |cell: Cell<'_>| cell.caught_up && (cell.fits || cell.leader > me || !mine.caught_up);
        self.cells().any(carries_on)
            && self.cells().all(|cell| cell.caught_up || !cell.fits)
            && self.free_beside(me, mine.members).count() >= self.seats.processes_per_cell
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

    /// Those who could join a cell on this worker's side, if the `released` were idle too.
    fn free_beside(&self, me: usize, released: &[usize]) -> impl Iterator<Item = usize> {
        let is_invited = move |worker: &usize| self.cells().any(|cell| cell.members.contains(worker));
        let is_idle = move |worker: &usize| self.standings.get(*worker) == Some(&Standing::Idle) && !is_invited(worker);
        let is_free = move |worker: &usize| is_idle(worker) || released.contains(worker);
        (0..self.seats.staying).filter(is_free).filter(move |&worker| self.seats.are_on_one_side(worker, me))
    }
}

#[cfg(test)]
#[path = "census_tests.rs"]
mod tests;
