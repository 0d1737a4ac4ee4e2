//! The engines that the suite can start.

/// Which processes to run.
#[derive(Clone, Copy, PartialEq, Debug, clap::ValueEnum)]
pub enum Shape {
    /// `deltaflow serve`.
    Serve,
    /// The smallest cluster: twelve nodes, in which a cell is one process.
    Cluster,
    /// Fifteen nodes: cells of two processes, and a spare.
    WideCluster,
    /// Fifteen nodes: two squads that share the work, and a spare.
    Squads,
    /// Seventeen nodes: two such squads, and a third that only merges what they find, as in the largest clusters.
    Mergers,
    /// Twenty-five nodes: five such squads, two that merge, and a spare.
    ManySquads,
}

/// How a cluster's workers are arranged.
#[derive(Clone, Copy)]
pub(crate) struct Layout {
    pub workers: usize,
    pub squads: usize,
    pub mergers: usize,
    pub processes_per_cell: usize,
}

impl Shape {
    pub(crate) fn layout(self) -> Layout {
        match self {
            Self::Serve | Self::Cluster => Layout { workers: 2, squads: 1, mergers: 0, processes_per_cell: 1 },
            Self::WideCluster => Layout { workers: 5, squads: 1, mergers: 0, processes_per_cell: 2 },
            Self::Squads => Layout { workers: 5, squads: 2, mergers: 0, processes_per_cell: 1 },
            Self::Mergers => Layout { workers: 7, squads: 3, mergers: 1, processes_per_cell: 1 },
            Self::ManySquads => Layout { workers: 15, squads: 7, mergers: 2, processes_per_cell: 1 },
        }
    }
}
