//! The groups of shards on which a node can run.

use deltaflow_model::Table;
use serde::{Deserialize, Serialize};

/// The shards that run a node. A node that reads two tiers is on the later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Tier {
    /// Each shard has all of its rows, since they come from replicated tables and constants alone.
    Every,
    Roots,
    Leaves,
}

impl Tier {
    pub(crate) fn of_table(table: &Table) -> Self {
        if table.replicated { Self::Every } else { Self::Leaves }
    }
}
