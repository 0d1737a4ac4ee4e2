//! x

use std::collections::BTreeSet;

use deltaflow_ir::{Graph, NodeId, SharingCandidates};

pub(super) const WHOLE: u32 = 1000;

/// The candidates of all standing queries, added up.
pub(crate) struct SharingDemand(pub(super) SharingCandidates);

/// Which nodes to take whole, besides those that a query needs all of.
#[derive(Clone, Copy)]
pub(crate) enum Sharing<'a> {
    /// Those that are wanted enough. This is how a choice is made.
    By(&'a SharingDemand),
    /// Those that were chosen.
    These(&'a BTreeSet<NodeId>),
    /// Those that are there, for a query that will soon be gone.
    Existing(&'a Graph),
}

impl SharingDemand {
    pub(crate) fn of<'a>(queries: impl Iterator<Item = &'a SharingCandidates>) -> Self {
        let mut totals = SharingCandidates::new();
        for (&node, cost) in queries.flatten() {
            *totals.entry(node).or_default() += cost;
        }
        Self(totals)
    }

    /// Notes that these are built, and so cost nothing more.
    pub(crate) fn fulfil<'a>(&mut self, nodes: impl IntoIterator<Item = &'a NodeId>) {
        self.0.extend(nodes.into_iter().map(|&node| (node, WHOLE)));
    }
}
