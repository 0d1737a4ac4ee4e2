//! Shares one graph among many cells.
//!
//! ```text
//!  rows ─▶ leaves ══ partial sums, candidates ══▶ mergers ══ each view's changes ══▶ its front
//!           ╚═╝ large joins, latest rows           ╚═╝ later rounds
//! ```
//!
//! Every cell knows the whole graph, and runs the nodes of its [`Tier`] on its share of the rows. Wherever rows changed
//! workers they may now change cells too, so any plan can be cut, however deep. See `journal/the-cut.md`.
//!
//! Invariant: what a cell sends to another depends on the log and the [`Cut`], and not on how many workers it has.

mod rewrite;

use std::ops::Range;

use deltaflow_model::{Chunk, Table, ViewId};
use serde::{Deserialize, Serialize};

use crate::{Among, Route};

/// How many cells there are, not counting twins. They are numbered from 0, leaves first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cut {
    pub leaves: usize,
    /// With none, the leaves merge among themselves. That spreads the work best, but each then writes to all the others.
    pub mergers: usize,
}

/// One cell of a cut. The default is a cell that does everything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Place {
    pub cut: Cut,
    pub cell: usize,
}

/// The cells that run a node. A node that reads two tiers is on the later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Tier {
    /// Each cell has all of its rows, since they come from replicated tables and constants alone.
    Every,
    Mergers,
    Leaves,
}

impl Cut {
    pub const WHOLE: Self = Self { leaves: 1, mergers: 0 };

    pub fn cells(self) -> usize {
        self.leaves + self.mergers
    }

    pub fn cells_of(self, tier: Tier) -> Range<usize> {
        match tier {
            Tier::Every => 0..self.cells(),
            Tier::Mergers if self.mergers > 0 => self.leaves..self.cells(),
            Tier::Mergers | Tier::Leaves => 0..self.leaves,
        }
    }

    /// The cells that hold views.
    pub fn fronts(self) -> Range<usize> {
        self.cells_of(Tier::Mergers)
    }

    /// The one cell that puts the view together and publishes it.
    pub fn front_of(self, view: ViewId) -> usize {
        self.fronts().start + (view.0 % self.fronts().len() as u64) as usize
    }

    /// The share of each cell of `tier` that gets any.
    pub fn divide(self, rows: &Chunk, route: &Route, tier: Tier) -> Vec<(usize, Chunk)> {
        let cells = self.cells_of(tier);
        let shares = route.divide(rows, Among::Cells(cells.len()));
        shares.into_iter().map(|(index, rows)| (cells.start + index, rows)).collect()
    }

    /// The rows of `table` laid end to end by the cell that holds them, and where each cell's are.
    pub fn deal_table(self, table: &Table, rows: &Chunk) -> (Chunk, Vec<(usize, Range<usize>)>) {
        let (route, tier) = placement(table);
        route.deal(rows, Among::Cells(self.cells_of(tier).len()))
    }
}

impl Default for Cut {
    fn default() -> Self {
        Self::WHOLE
    }
}

impl Place {
    pub fn is_whole(self) -> bool {
        self.cut.cells() == 1
    }

    pub fn is_in(self, tier: Tier) -> bool {
        self.cut.cells_of(tier).contains(&self.cell)
    }

    pub fn is_front_of(self, view: ViewId) -> bool {
        self.cut.front_of(view) == self.cell
    }

    /// What [`Cut::divide`] gives this cell.
    pub fn share(self, rows: &Chunk, route: &Route, tier: Tier) -> Chunk {
        let cells = self.cut.cells_of(tier);
        match self.is_in(tier) {
            true => route.share(rows, Among::Cells(cells.len()), self.cell - cells.start),
            false => rows.slice(0..0),
        }
    }

    /// The rows of `table` that this cell needs, in their order.
    pub fn share_of_table(self, table: &Table, rows: &Chunk) -> Chunk {
        let (route, tier) = placement(table);
        self.share(rows, &route, tier)
    }
}

impl Tier {
    pub(crate) fn of_table(table: &Table) -> Self {
        if table.replicated { Self::Every } else { Self::Leaves }
    }
}

fn placement(table: &Table) -> (Route, Tier) {
    (if table.replicated { Route::All } else { Route::Hash(table.placement()) }, Tier::of_table(table))
}
