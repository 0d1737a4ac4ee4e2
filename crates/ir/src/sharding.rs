//! Shares one graph among many shards.
//!
//! ```text
//!  rows ─▶ leaves ══ partial sums, candidates ══▶ root_shards ══ each view's changes ══▶ its front
//!           ╚═╝ large joins, latest rows           ╚═╝ later rounds
//! ```
//!
//! Every shard knows the whole graph, and runs the nodes of its [`Tier`] on its share of the rows. Wherever rows changed
//! workers they may now change shards too, so any plan can be cut, however deep. See `journal/the-cut.md`.
//!
//! Invariant: what a shard sends to another depends on the log and the [`Sharding`], and not on how many workers it has.

use std::ops::Range;

use deltaflow_model::{Chunk, Table, ViewId};
use serde::{Deserialize, Serialize};

use crate::{Among, Route, Tier};

/// How many shards there are, not counting twins. They are numbered from 0, leaves first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sharding {
    pub leaves: usize,
    /// With none, the leaves merge among themselves. That spreads the work best, but each then writes to all the others.
    pub root_shards: usize,
}

/// One shard of a cut. The default is a shard that does everything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Place {
    pub sharding: Sharding,
    pub shard: usize,
}

impl Sharding {
    pub const WHOLE: Self = Self { leaves: 1, root_shards: 0 };

    pub fn shards(self) -> usize {
        self.leaves + self.root_shards
    }

    pub fn shards_of(self, tier: Tier) -> Range<usize> {
        match tier {
            Tier::Every => 0..self.shards(),
            Tier::Roots if self.root_shards > 0 => self.leaves..self.shards(),
            Tier::Roots | Tier::Leaves => 0..self.leaves,
        }
    }

    /// The shards that hold views.
    pub fn owners(self) -> Range<usize> {
        self.shards_of(Tier::Roots)
    }

    /// The one shard that puts the view together and publishes it.
    pub fn owner_of(self, view: ViewId) -> usize {
        self.owners().start + (view.0 % self.owners().len() as u64) as usize
    }

    /// The share of each shard of `tier` that gets any.
    pub fn divide(self, rows: &Chunk, route: &Route, tier: Tier) -> Vec<(usize, Chunk)> {
        let shards = self.shards_of(tier);
        let shares = route.divide(rows, Among::Shards(shards.len()));
        shares.into_iter().map(|(index, rows)| (shards.start + index, rows)).collect()
    }

    /// The rows of `table` laid end to end by the shard that holds them, and where each shard's are.
    pub fn partition_table(self, table: &Table, rows: &Chunk) -> (Chunk, Vec<(usize, Range<usize>)>) {
        let (route, tier) = placement(table);
        route.partition(rows, Among::Shards(self.shards_of(tier).len()))
    }
}

impl Default for Sharding {
    fn default() -> Self {
        Self::WHOLE
    }
}

impl Place {
    pub fn is_whole(self) -> bool {
        self.sharding.shards() == 1
    }

    pub fn is_in(self, tier: Tier) -> bool {
        self.sharding.shards_of(tier).contains(&self.shard)
    }

    pub fn is_owner_of(self, view: ViewId) -> bool {
        self.sharding.owner_of(view) == self.shard
    }

    /// What [`Sharding::divide`] gives this shard.
    pub fn share(self, rows: &Chunk, route: &Route, tier: Tier) -> Chunk {
        let shards = self.sharding.shards_of(tier);
        match self.is_in(tier) {
            true => route.share(rows, Among::Shards(shards.len()), self.shard - shards.start),
            false => rows.slice(0..0),
        }
    }

    /// The rows of `table` that this shard needs, in their order.
    pub fn share_of_table(self, table: &Table, rows: &Chunk) -> Chunk {
        let (route, tier) = placement(table);
        self.share(rows, &route, tier)
    }
}

fn placement(table: &Table) -> (Route, Tier) {
    (if table.replicated { Route::All } else { Route::Hash(table.placement()) }, Tier::of_table(table))
}
