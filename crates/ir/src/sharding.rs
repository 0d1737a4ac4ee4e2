//! How a cluster divides one graph and its rows among shards.
//!
//! ```text
//!  rows ─▶ leaf shards ══ partial sums, candidates ══▶ root shards ══ each view's changes ══▶ its owner
//!           ╚═╝ large joins, latest rows                ╚═╝ later rounds
//! ```
//!
//! Every shard knows the whole graph, and runs the nodes of its [`Tier`] on its partition of the rows. Wherever rows
//! move between workers they may also move between shards, so a plan of any depth can be sharded. See
//! `journal/sharding-a-plan.md`.
//!
//! Invariant: what one shard sends to another depends on the log and the [`Sharding`], and not on its number of
//! workers.

use std::ops::Range;

use deltaflow_model::{Chunk, Table, ViewId};
use serde::{Deserialize, Serialize};

use crate::{Among, Partition, Route, Tier};

/// How many shards a cluster has, however many replicas each has. Shards are numbered from 0, leaves first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sharding {
    /// The number of leaf shards, among which the rows of tables are partitioned.
    pub leaves: usize,
    /// The number of root shards, which merge the leaves' partial results. With none, the leaves do the merging. That
    /// spreads the work best, but every leaf then sends to every other.
    pub root_shards: usize,
}

/// Identifies one shard of a cluster. The default is the only shard of an unsharded cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Place {
    /// The cluster's shards.
    pub sharding: Sharding,
    /// This shard's number, which is below [`Sharding::shards`].
    pub shard: usize,
}

impl Sharding {
    /// A single shard, which runs everything.
    pub const WHOLE: Self = Self { leaves: 1, root_shards: 0 };

    /// The total number of leaf and root shards.
    pub fn shards(self) -> usize {
        self.leaves + self.root_shards
    }

    /// The numbers of the shards that run the nodes of `tier`.
    pub fn shards_of(self, tier: Tier) -> Range<usize> {
        match tier {
            Tier::Every => 0..self.shards(),
            Tier::Roots if self.root_shards > 0 => self.leaves..self.shards(),
            Tier::Roots | Tier::Leaves => 0..self.leaves,
        }
    }

    /// The numbers of the shards that can own views.
    pub fn owners(self) -> Range<usize> {
        self.shards_of(Tier::Roots)
    }

    /// The view's owner: the one shard that collects the view's changes and publishes them.
    pub fn owner_of(self, view: ViewId) -> usize {
        self.owners().start + (view.0 % self.owners().len() as u64) as usize
    }

    /// Splits `rows` among the shards of `tier`. Shards that get no rows are left out.
    pub fn divide(self, rows: &Chunk, route: &Route, tier: Tier) -> Vec<(usize, Chunk)> {
        let shards = self.shards_of(tier);
        let shares = route.divide(rows, Among::Shards(shards.len()));
        shares.into_iter().map(|(index, rows)| (shards.start + index, rows)).collect()
    }

    /// Sorts `rows` of `table` by the shard that holds them, and returns each shard's range. Every shard's range covers
    /// all the rows of a replicated table.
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
    /// Whether this is the cluster's only shard.
    pub fn is_whole(self) -> bool {
        self.sharding.shards() == 1
    }

    /// Whether this shard runs the nodes of `tier`.
    pub fn is_in(self, tier: Tier) -> bool {
        self.sharding.shards_of(tier).contains(&self.shard)
    }

    /// Whether this shard is the view's [owner](Sharding::owner_of).
    pub fn is_owner_of(self, view: ViewId) -> bool {
        self.sharding.owner_of(view) == self.shard
    }

    /// The destinations of rows within this shard, if it has this many `workers`. For a number of processes with equal
    /// numbers of workers, it gives the process whose worker would get each row.
    pub fn workers(self, workers: usize) -> Among {
        Among::Workers { workers, shards: self.tier_shards().len() }
    }

    /// The keys that one `worker` of this shard's `workers` holds, of the rows that are partitioned among its tier.
    pub fn partition(self, worker: usize, workers: usize) -> Partition {
        let shards = self.tier_shards();
        Partition::nth((self.shard - shards.start) * workers + worker, shards.len() * workers)
    }

    /// The shards among which this one divides the slots: the leaves, or else the roots.
    fn tier_shards(self) -> Range<usize> {
        self.sharding.shards_of(if self.is_in(Tier::Leaves) { Tier::Leaves } else { Tier::Roots })
    }

    /// The rows that [`Sharding::divide`] would give to this shard.
    pub fn share(self, rows: &Chunk, route: &Route, tier: Tier) -> Chunk {
        let shards = self.sharding.shards_of(tier);
        match self.is_in(tier) {
            true => route.share(rows, Among::Shards(shards.len()), self.shard - shards.start),
            false => rows.slice(0..0),
        }
    }

    /// The `rows` of `table` that this shard holds, in their original order.
    pub fn share_of_table(self, table: &Table, rows: &Chunk) -> Chunk {
        let (route, tier) = placement(table);
        self.share(rows, &route, tier)
    }
}

/// How a table's rows are routed, and to which tier.
fn placement(table: &Table) -> (Route, Tier) {
    (if table.replicated { Route::All } else { Route::Hash(table.placement()) }, Tier::of_table(table))
}
