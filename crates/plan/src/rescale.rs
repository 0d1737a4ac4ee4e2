//! Finds the nodes whose state can be sorted out again, when a shard's number of workers changes.

use std::collections::BTreeMap;

use deltaflow_ir::{Graph, Node, NodeId, Route};

use crate::facts::{Facts, Placement};

/// For each such node, the route that takes its input's rows to troute_of workers.
///
/// That leaves out what has lost the columns that placed it, and each worker's own candidates for a `Top` together
/// with the node that holds them, since other workers would have had other candidates.
pub fn rescaling_routes(graph: &Graph) -> BTreeMap<NodeId, Route> {
    let mut facts = BTreeMap::new();
    for id in graph.reachable(graph.iter().map(|(id, _)| id)) {
        facts.insert(id, Facts::of(id, graph, |input| &facts[&input]));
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
            _ if is_partial(id) || is_partial(input) => None,
            (Route::Stay, Placement::Hashed(by)) => Some((id, Route::by(by.clone(), facts[&input].worker))),
            (Route::Stay, _) => None,
            (route, _) => Some((id, route.clone())),
        }
    };
    graph.iter().filter_map(route_of).collect()
}
