//! Finds the nodes whose state can be dealt out again, when a shard's number of workers changes.

use std::collections::BTreeMap;

use crate::facts::{Facts, Placement};
use crate::{Graph, Node, NodeId, Route};

impl Graph {
    /// For each such node, the route that takes its input's rows to their workers.
    ///
    /// That leaves out what has lost the columns that placed it, and each worker's own candidates for a `Top` together
    /// with the node that holds them, since other workers would have had other candidates.
    pub fn heirs(&self) -> BTreeMap<NodeId, Route> {
        let mut facts = BTreeMap::new();
        for id in self.reachable(self.iter().map(|(id, _)| id)) {
            facts.insert(id, Facts::of(id, self, |input| &facts[&input]));
        }
        let is_partial = |id: NodeId| {
            matches!(self.node(id), Node::Top { input, top }
                if input.route == Route::Stay && !facts[&input.node].is_placed_within(&top.group))
        };
        let heir = |(id, node): (NodeId, &Node)| {
            if let Node::Table(table) = node {
                return Some((id, Route::Hash(table.placement())));
            }
            let (route, input) = (node.route()?, node.inputs()[0]);
            match (route, &facts[&input].placement) {
                _ if is_partial(id) || is_partial(input) => None,
                (Route::Stay, Placement::Hashed(by)) => Some((id, Route::by(by.clone(), facts[&input].home))),
                (Route::Stay, _) => None,
                (route, _) => Some((id, route.clone())),
            }
        };
        self.iter().filter_map(heir).collect()
    }
}
