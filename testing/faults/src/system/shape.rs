//! The engines that the suite can start.

/// Which processes to run.
#[derive(Clone, Copy, PartialEq, Debug, clap::ValueEnum)]
pub enum Shape {
    /// `deltaflow serve`.
    Serve,
    /// The smallest cluster: twelve nodes, in which a replica is one process.
    Cluster,
    /// Fifteen nodes: replicas of two processes, and a spare.
    WideCluster,
    /// Fifteen nodes: two shards that share the work, and a spare.
    Shards,
    /// Seventeen nodes: two such shards, and a third that only merges what they find, as in the largest clusters.
    RootShards,
    /// Twenty-five nodes: five such shards, two that merge, and a spare.
    ManyShards,
    /// Eighteen nodes in three zones: five stores, and two shards with a spare each.
    Zones,
}

/// How a cluster's workers are arranged.
#[derive(Clone, Copy)]
pub(crate) struct Layout {
    pub workers: usize,
    pub shards: usize,
    pub root_shards: usize,
    pub processes_per_replica: usize,
}

impl Shape {
    pub(crate) fn stores(self) -> usize {
        if self == Self::Zones { 5 } else { 3 }
    }

    pub(crate) fn layout(self) -> Layout {
        match self {
            Self::Serve | Self::Cluster => Layout { workers: 2, shards: 1, root_shards: 0, processes_per_replica: 1 },
            Self::WideCluster => Layout { workers: 5, shards: 1, root_shards: 0, processes_per_replica: 2 },
            Self::Shards => Layout { workers: 5, shards: 2, root_shards: 0, processes_per_replica: 1 },
            Self::RootShards => Layout { workers: 7, shards: 3, root_shards: 1, processes_per_replica: 1 },
            Self::Zones => Layout { workers: 6, shards: 2, root_shards: 0, processes_per_replica: 1 },
            Self::ManyShards => Layout { workers: 15, shards: 7, root_shards: 2, processes_per_replica: 1 },
        }
    }
}
