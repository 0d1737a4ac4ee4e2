//! The dataflow nodes that a view or an ad-hoc query is charged for.

use std::collections::HashSet;

use deltaflow_ir::{Graph, Node, NodeId, Place, Tier, ViewPlan};
use deltaflow_model::{TableId, ViewId};

pub(super) struct Footprint {
    /// The nodes that the view keeps alive, other than tables.
    pub(super) nodes: Vec<NodeId>,
    /// The nodes that supply the view's input: tables, or in a root shard the nodes that other shards send rows to.
    pub(super) sources: Vec<NodeId>,
    /// The tables that the view reads, in whichever shard.
    pub(super) tables: Vec<TableId>,
}

impl Footprint {
    pub(super) fn all_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.iter().chain(&self.sources).copied()
    }

    /// Whether the view keeps any of the `needed` nodes alive. It takes those out, so that one view stays for each node.
    pub(super) fn keeps_any_of(&self, needed: &mut HashSet<NodeId>) -> bool {
        self.all_nodes().filter(|node| needed.remove(node)).count() > 0
    }

    /// Computes the footprint of each view. Nodes have the ids that they get after sharding, as in the workers'
    /// statistics.
    pub(super) fn of(views: &[(ViewId, ViewPlan)], graph: &Graph, place: Place) -> Vec<(ViewId, Self)> {
        let mut views = views.to_vec();
        let graph = deltaflow_plan::shard_graph(place.sharding, graph.clone(), views.iter_mut().map(|(_, plan)| plan));
        let footprint = |(view, plan): (ViewId, ViewPlan)| {
            let reachable = graph.reachable(plan.nodes()).into_iter();
            let (mut sources, mut nodes): (Vec<_>, Vec<_>) =
                reachable.partition(|&node| matches!(graph.node(node), Node::Table(_)));
            let table_of = |&node| if let Node::Table(table) = graph.node(node) { Some(table.id) } else { None };
            let tables = sources.iter().filter_map(table_of).collect();
            sources.extend(
                nodes.iter().filter(|&&node| !place.is_in(Tier::Leaves) && graph.shard_exchange(node).is_some()),
            );
            nodes.extend(plan.nodes().filter_map(|root| Some(deltaflow_plan::staging_node(&graph, root)?.id())));
            (view, Self { nodes, sources, tables })
        };
        views.into_iter().map(footprint).collect()
    }
}
