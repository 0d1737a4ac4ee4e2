//! The nodes that a view or a one-off query is charged for.

use deltaflow_model::ViewId;
use deltaflow_plan::{Cut, Graph, Node, NodeId, ViewPlan};

pub(super) struct Footprint {
    /// Those that it keeps alive.
    pub(super) nodes: Vec<NodeId>,
    /// Those that it reads, which would be there without it.
    pub(super) tables: Vec<NodeId>,
}

impl Footprint {
    /// By the names that the nodes have once they are `cut`, as in the workers' statistics.
    pub(super) fn of(views: &[(ViewId, ViewPlan)], graph: &Graph, cut: Cut) -> Vec<(ViewId, Self)> {
        let mut views = views.to_vec();
        let graph = cut.apply(graph.clone(), views.iter_mut().map(|(_, plan)| plan));
        let footprint = |(view, plan): (ViewId, ViewPlan)| {
            let reachable = graph.reachable(plan.nodes()).into_iter();
            let (tables, nodes) = reachable.partition(|&node| matches!(graph.node(node), Node::Table(_)));
            (view, Self { nodes, tables })
        };
        views.into_iter().map(footprint).collect()
    }
}
