//! The groups of shards on which a node can run.

use deltaflow_model::Table;
use serde::{Deserialize, Serialize};

/// The shards that run a node. A node whose inputs are on different tiers runs on the one that is declared later here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Tier {
    /// Every shard has all of the node's rows, because they come from replicated tables and constants alone.
    Every,
    /// The node's rows are partitioned among the root shards.
    Roots,
    /// The node's rows are partitioned among the leaf shards.
    Leaves,
}

impl Tier {
    pub(crate) fn of_table(table: &Table) -> Self {
        if table.replicated { Self::Every } else { Self::Leaves }
    }
}
