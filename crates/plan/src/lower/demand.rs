//! Adds up how much all queries together would gain from each shared node. `sharing.rs` explains the rule.

use std::collections::BTreeSet;

use deltaflow_ir::{Graph, NodeId, SharingCandidates};

/// The cost of a whole node. The costs of narrow copies are in thousandths of it.
pub(super) const WHOLE: u32 = 1000;

/// The sharing candidates of all standing queries, with their costs added up.
pub(crate) struct SharingDemand(pub(super) SharingCandidates);

/// Which whole nodes to use, besides those of which the query needs every row and column anyway.
#[derive(Clone, Copy)]
pub(crate) enum Sharing<'a> {
    /// Use the nodes whose total demand reaches their cost. A new choice is made this way.
    By(&'a SharingDemand),
    /// Use the nodes that a recorded choice lists.
    These(&'a BTreeSet<NodeId>),
    /// Use the nodes that are already running. This is for ad-hoc queries, which are too brief to justify new ones.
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

    /// Records that `nodes` are built, so that they cost later queries nothing.
    pub(crate) fn fulfil<'a>(&mut self, nodes: impl IntoIterator<Item = &'a NodeId>) {
        self.0.extend(nodes.into_iter().map(|&node| (node, WHOLE)));
    }
}
