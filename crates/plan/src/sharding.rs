//! Chooses a tier for each node, and marks the routes by which rows change shards.
//!
//! Invariant: a node's new form follows from that node and its inputs, so views share after the cut as they did before.

use std::collections::BTreeMap;

use deltaflow_ir::{Graph, Node, NodeId, Route, RoutedInput, Sharding, Tier, ViewPlan};

use crate::facts::{Facts, Placement};

struct Rewriting<'a> {
    /// The tier that merges.
    merging: Tier,
    old: &'a Graph,
    facts: BTreeMap<NodeId, Facts>,
    new: Graph,
    /// Where each old node runs if no reader says otherwise.
    rewritten: BTreeMap<NodeId, NodeId>,
}

/// The graph that shards of this cut run in place of `graph`. The `plans` are made to refer to it, and tables keep
/// their ids.
pub fn shard_graph<'a>(sharding: Sharding, graph: Graph, plans: impl IntoIterator<Item = &'a mut ViewPlan>) -> Graph {
    if sharding.shards() == 1 {
        return graph;
    }
    let merging = if sharding.root_shards > 0 { Tier::Roots } else { Tier::Leaves };
    let (facts, new, rewritten) = Default::default();
    let mut rewriting = Rewriting { merging, old: &graph, facts, new, rewritten };
    graph.reachable(graph.iter().map(|(id, _)| id)).into_iter().for_each(|id| rewriting.visit(id));
    for selection in plans.into_iter().flat_map(|plan| std::iter::once(&mut plan.rows).chain(&mut plan.errors)) {
        selection.node = rewriting.rewritten[&selection.node];
    }
    rewriting.new
}

impl Rewriting<'_> {
    fn visit(&mut self, id: NodeId) {
        self.facts.insert(id, Facts::of(id, self.old, |input| &self.facts[&input]));
        let node = self.old.node(id);
        let new = match node {
            Node::Join { .. } | Node::Union(_) => {
                let tier = self.meeting_place(node);
                let node = node.with_inputs(|input| self.brought_to(tier, input));
                self.new.add(node)
            }
            _ => self.routed_to(self.suited_tier(node), id),
        };
        self.rewritten.insert(id, new);
    }

    /// With no statistics, this goes by what each operator is usually for. A wrong guess costs speed alone.
    fn suited_tier(&self, node: &Node) -> Tier {
        let from = node.inputs().first().map_or(Tier::Every, |&input| self.tier(input));
        let is_table = |id| matches!(self.old.node(id), Node::Table(_));
        let shrinks = match node {
            Node::Sum { .. } | Node::Distinct { .. } => true,
            // "The latest row of each thing" is as large as a table.
            Node::Top { input, top } if !top.group.is_empty() => {
                !self.old.node(input.node).inputs().into_iter().any(is_table) || !self.is_second_round(node)
            }
            _ => matches!(node.route(), Some(Route::Hash(by) | Route::Assigned { by, .. }) if by.is_empty()),
        };
        if shrinks { from.min(self.merging) } else { from }
    }

    /// Rows that have a place already stay there if they can.
    fn meeting_place(&self, node: &Node) -> Tier {
        let claim = |side: NodeId| match self.free_input(side) {
            None => (self.tier(side) != Tier::Every, self.tier(side)),
            Some(RoutedInput { node, route: Route::All }) => (false, self.tier(*node).min(self.merging)),
            Some(input) => (false, self.tier(input.node)),
        };
        node.inputs().into_iter().map(claim).max().expect("it has inputs").1
    }

    /// The node's rows on `tier`, placed there as its facts say.
    fn brought_to(&mut self, tier: Tier, id: NodeId) -> NodeId {
        if self.free_input(id).is_some() {
            return self.routed_to(tier, id);
        } else if self.tier(id) == tier {
            return self.rewritten[&id];
        }
        let by = match &self.facts[&id].placement {
            Placement::Hashed(by) => by.clone(),
            _ => (0..self.old.layouts(id).len()).collect(),
        };
        let key = self.old.arranged_by(id).unwrap_or_else(|| by.clone());
        let route = Route::Across { to: tier, route: Box::new(Route::by(by, self.facts[&id].worker)) };
        self.new.add(Node::Arrange { input: RoutedInput { node: self.rewritten[&id], route }, key })
    }

    /// The node, with its route leading to `tier` if it has one.
    fn routed_to(&mut self, tier: Tier, id: NodeId) -> NodeId {
        let old = self.old.node(id);
        let mut node = old.with_inputs(|input| self.rewritten[&input]);
        // Each shard cuts its own rows too, so that what it sends doesn't depend on how they lie among its workers.
        let in_each_shard = self.is_second_round(old).then(|| self.new.add(node.clone()));
        if let Node::Top { top, .. } = &mut node
            && in_each_shard.is_some()
            && tier != Tier::Every
        {
            *top = top.among_winners();
        }
        if let Some(input) = node.input_mut().filter(|input| input.route != Route::Stay) {
            let is_here_already = self.new.tier(input.node) == Tier::Every && input.route == Route::All;
            if tier != Tier::Every && !is_here_already {
                let route = Route::Across { to: tier, route: Box::new(input.route.clone()) };
                *input = RoutedInput { node: in_each_shard.unwrap_or(input.node), route };
            }
        }
        self.new.add(node)
    }

    /// Whether it chooses among the rows that each worker has chosen, or has one worker choose for a whole shard.
    fn is_second_round(&self, node: &Node) -> bool {
        let Node::Top { input, .. } = node else { return false };
        let is_chosen = matches!(self.old.node(input.node), Node::Top { input, .. } if input.route == Route::Stay);
        input.route.assigned_worker().is_some() || input.route != Route::Stay && is_chosen
    }

    /// The input of a node that only copies rows to where they are to be joined, and so will do on any tier.
    fn free_input(&self, id: NodeId) -> Option<&RoutedInput> {
        match self.old.node(id) {
            Node::Arrange { input, .. } if input.route != Route::Stay => Some(input),
            _ => None,
        }
    }

    fn tier(&self, old: NodeId) -> Tier {
        self.new.tier(self.rewritten[&old])
    }
}
