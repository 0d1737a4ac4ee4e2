//! Finds the nodes whose state can be repartitioned when a shard's number of workers changes.

use std::collections::BTreeMap;

use deltaflow_ir::{Graph, Node, NodeId, Route, Statistics};

use crate::facts::{Facts, Placement};

/// For each node whose state can be repartitioned, the route that takes its input's rows to their new workers.
///
/// Three kinds of node are left out, and must be recomputed. One no longer has the columns by which its rows were placed.
/// Another is either phase of a two-phase top-k, since different workers would have chosen different candidates. The
/// third is a top-k that sweeps, which stores only some of its input.
pub fn rescaling_routes(graph: &Graph) -> BTreeMap<NodeId, Route> {
    let mut facts = BTreeMap::new();
    for id in graph.reachable(graph.iter().map(|(id, _)| id)) {
        facts.insert(id, Facts::of(id, graph, &Statistics::new(), |input| &facts[&input]));
    }
    let is_partial = |id: NodeId| {
        matches!(graph.node(id), Node::Top { input, top }
                if input.route == Route::Stay && !facts[&input.node].is_placed_within(&top.group))
    };
    let route_of = |(id, node): (NodeId, &Node)| {
        if let Node::Table(table) = node {
            return Some((id, Route::Hash(table.placement())));
        }
        let route = node.route()?;
        let input = node.inputs()[0];
        match (route, &facts[&input].placement) {
            _ if is_partial(id) || is_partial(input) || graph.sweeps(id) => None,
            (Route::Stay, Placement::Hashed(by)) => Some((id, Route::by(by.clone(), facts[&input].worker))),
            (Route::Stay, _) => None,
            (route, _) => Some((id, route.clone())),
        }
    };
    graph.iter().filter_map(route_of).collect()
}
