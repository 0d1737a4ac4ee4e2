//! What one worker makes of what all the workers are doing.

use serde::{Deserialize, Serialize};

/// A cell and its twin.
const CELLS: usize = 2;

/// What a worker is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// Dead, paused or cut off, as far as can be told.
    Absent,
    Idle,
    Assisting,
    Leading {
        caught_up: bool,
    },
}

/// By worker.
#[derive(Clone, Debug)]
pub(super) struct Census(pub(super) Vec<Standing>);

impl Census {
    pub(super) fn all_answered(&self) -> bool {
        !self.0.contains(&Standing::Absent)
    }

    /// The members of the cell that worker `me` should found, if any, with itself first.
    pub(super) fn cell_to_found(&self, me: usize, processes: usize) -> Option<Vec<usize>> {
        let cells = self.0.iter().filter(|standing| matches!(standing, Standing::Leading { .. })).count();
        let members: Vec<usize> = self.those(Standing::Idle).take(processes).collect();
        (cells < CELLS && members.len() == processes && members[0] == me).then_some(members)
    }

    /// Whether the cell that `me` leads should make way, as after a partition has healed. It never does so for a cell
    /// that has yet to catch up.
    pub(super) fn is_surplus(&self, me: usize) -> bool {
        self.those(Standing::Leading { caught_up: true }).take_while(|&leader| leader != me).count() >= CELLS
    }

    pub(super) fn any_caught_up(&self) -> bool {
        self.0.contains(&Standing::Leading { caught_up: true })
    }

    /// Whether as many cells are caught up as these workers can make, or else why not.
    pub(super) fn is_whole(&self, processes: usize) -> Result<(), String> {
        let wanted = CELLS.min(self.0.len() / processes);
        match self.those(Standing::Leading { caught_up: true }).count() {
            caught_up if caught_up >= wanted => Ok(()),
            caught_up => Err(format!("{caught_up} of {wanted} cells have caught up with the log")),
        }
    }

    fn those(&self, standing: Standing) -> impl Iterator<Item = usize> {
        (0..self.0.len()).filter(move |&worker| self.0[worker] == standing)
    }
}

#[cfg(test)]
mod tests {
    use super::Standing::{Absent, Assisting, Idle};
    use super::*;

    const CURRENT: Standing = Standing::Leading { caught_up: true };
    const BEHIND: Standing = Standing::Leading { caught_up: false };

    #[test]
    fn the_first_idle_worker_replaces_a_lost_cell_using_a_spare() {
        let census = Census(vec![Absent, Idle, CURRENT, Assisting, Idle, Idle]);
        assert_eq!(census.cell_to_found(1, 2), Some(vec![1, 4]));
        assert_eq!(census.cell_to_found(4, 2), None);
    }

    #[test]
    fn no_cell_is_founded_short_of_members_or_beside_two_others() {
        assert_eq!(Census(vec![Absent, Idle, CURRENT, Assisting]).cell_to_found(1, 2), None);
        assert_eq!(Census(vec![Idle, BEHIND, CURRENT]).cell_to_found(0, 1), None);
    }

    #[test]
    fn of_three_cells_one_makes_way_and_only_for_two_that_are_caught_up() {
        let surplus = |census: Vec<_>| (0..3).filter(|&me| Census(census.clone()).is_surplus(me)).collect::<Vec<_>>();
        assert_eq!(surplus(vec![CURRENT, CURRENT, CURRENT]), [2]);
        assert_eq!(surplus(vec![BEHIND, CURRENT, CURRENT]), [0]);
        assert_eq!(surplus(vec![BEHIND, BEHIND, CURRENT]), [0; 0]);
    }
}
