//! The nodes that a view or a one-off query is charged for.

use deltaflow_plan::{Graph, Node, NodeId, ViewPlan};

#[derive(Clone)]
pub(super) struct Footprint {
    /// Those that it keeps alive.
    pub(super) nodes: Vec<NodeId>,
    /// Those that it reads, which would be there without it.
    pub(super) tables: Vec<NodeId>,
}

impl Footprint {
    pub(super) fn of(graph: &Graph, plan: &ViewPlan) -> Self {
        let reachable = graph.reachable(plan.selections().map(|selection| selection.node));
        let (tables, nodes) = reachable.into_iter().partition(|&node| matches!(graph.node(node), Node::Table(_)));
        Self { nodes, tables }
    }
}
