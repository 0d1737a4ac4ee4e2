//! Rewrites a graph for a sharded cluster: chooses a tier for each node, and marks the routes that are shard exchanges.
//!
//! For a grouped count over a partitioned table, the table and its `Map` stay on the leaves. The `Sum` moves to the
//! root shards, and its route becomes a [`Route::Across`].
//!
//! Invariant: a node's new form follows from that node and its inputs alone, so views share the same work as before.

use std::collections::BTreeMap;

use deltaflow_ir::{Graph, JoinKind, Node, NodeId, Route, RoutedInput, Sharding, Statistics, Tier, ViewPlan};

use crate::facts::{Facts, Placement};

/// The state of one pass over a graph, which visits inputs first.
struct Rewriting<'a> {
    /// The tier that merges partial results: the root shards, or the leaves if there are none.
    merging: Tier,
    old: &'a Graph,
    /// The facts of the old nodes.
    facts: BTreeMap<NodeId, Facts>,
    new: Graph,
    /// The new form of each old node, on its default tier. A join or a union may add a copy on another tier.
    rewritten: BTreeMap<NodeId, NodeId>,
}

/// The graph that the shards of `sharding` run in place of `graph`. The `plans` are updated to refer to the new graph.
/// Table nodes keep their ids.
pub fn shard_graph<'a>(sharding: Sharding, graph: Graph, plans: impl IntoIterator<Item = &'a mut ViewPlan>) -> Graph {
    if sharding.shards() == 1 {
        return graph;
    }
    let merging = if sharding.root_shards > 0 { Tier::Roots } else { Tier::Leaves };
    let mut rewriting =
        Rewriting { merging, old: &graph, facts: BTreeMap::new(), new: Graph::default(), rewritten: BTreeMap::new() };
    graph.reachable(graph.iter().map(|(id, _)| id)).into_iter().for_each(|id| rewriting.visit(id));
    for selection in plans.into_iter().flat_map(|plan| std::iter::once(&mut plan.rows).chain(&mut plan.errors)) {
        selection.node = rewriting.rewritten[&selection.node];
    }
    rewriting.new
}

impl Rewriting<'_> {
    fn visit(&mut self, id: NodeId) {
        self.facts.insert(id, Facts::of(id, self.old, &Statistics::new(), |input| &self.facts[&input]));
        let node = self.old.node(id);
        let new = match node {
            Node::Join { .. } | Node::BandJoin { .. } | Node::Union(_) => {
                let tier = self.meeting_place(node);
                let node = node.with_inputs(|input| self.brought_to(tier, input));
                self.new.add(node)
            }
            Node::Matched { input: old_input, key, among } => {
                let tier = self.meeting_place(node);
                let [input, among] = [old_input, among].map(|&side| self.brought_to(tier, side));
                if self.new.can_be_swept(input) {
                    self.new.add(Node::Matched { input, key: key.clone(), among })
                } else {
                    // Rows that expire in another shard cannot be swept, so they are stored for an ordinary join.
                    let input = RoutedInput { node: input, route: Route::Stay };
                    let expiry = self.facts[old_input].expiry;
                    let left = self.new.add(Node::Arrange { input, key: key.clone(), expiry, is_ordered: false });
                    self.new.add(Node::Join { left, right: among, kind: JoinKind::Semi })
                }
            }
            _ => self.routed_to(self.suited_tier(node), id),
        };
        self.rewritten.insert(id, new);
    }

    /// Moves a node to the merging tier if its output is probably much smaller than its input. A node's tier must not
    /// depend on one view's statistics, so the guess goes by the kind of operator. A wrong guess only costs speed.
    fn suited_tier(&self, node: &Node) -> Tier {
        let from = node.inputs().first().map_or(Tier::Every, |&input| self.tier(input));
        let is_table = |id| matches!(self.old.node(id), Node::Table(_));
        let shrinks = match node {
            Node::Sum { .. } | Node::Distinct { .. } => true,
            // A grouped top-k directly over a table, such as each parcel's latest scan, is about as large as the table.
            Node::Top { input, top } if !top.group.is_empty() => {
                let is_over_table = match self.old.node(input.node) {
                    Node::Top { input: first_phase, .. } => is_table(first_phase.node),
                    _ => is_table(input.node),
                };
                !is_over_table || !self.is_second_phase(node)
            }
            _ => matches!(node.route(), Some(Route::Hash(by) | Route::Assigned { by, .. }) if by.is_empty()),
        };
        if shrinks { from.min(self.merging) } else { from }
    }

    /// The tier for a join or a union. An input that is already partitioned on some tier keeps that tier if possible.
    fn meeting_place(&self, node: &Node) -> Tier {
        let claim = |side: NodeId| match self.free_input(side) {
            None => (self.tier(side) != Tier::Every, self.tier(side)),
            Some(RoutedInput { node, route: Route::All }) => (false, self.tier(*node).min(self.merging)),
            Some(input) => (false, self.tier(input.node)),
        };
        node.inputs().into_iter().map(claim).max().expect("it has inputs").1
    }

    /// A new node with the rows of the old node `id` on `tier`, partitioned as the old node's facts promise.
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
        let input = RoutedInput { node: self.rewritten[&id], route };
        let is_ordered = matches!(self.old.node(id), Node::Arrange { is_ordered: true, .. });
        self.new.add(Node::Arrange { input, key, expiry: self.facts[&id].expiry, is_ordered })
    }

    /// The new form of the old node `id`. If that node routes its input, the route now leads to `tier`.
    fn routed_to(&mut self, tier: Tier, id: NodeId) -> NodeId {
        let old = self.old.node(id);
        let mut node = old.with_inputs(|input| self.rewritten[&input]);

        // Each shard first computes its own top-k, so what it sends does not depend on how its workers divide the rows.
        let in_each_shard = self.is_second_phase(old).then(|| self.new.add(node.clone()));
        if let Node::Top { top, .. } = &mut node
            && in_each_shard.is_some()
            && tier != Tier::Every
        {
            *top = top.among_winners();
        }

        // Turn the route into a shard exchange, unless every shard has all the rows that it needs.
        if let Some(input) = node.input_mut().filter(|input| input.route != Route::Stay) {
            let is_here_already = self.new.tier(input.node) == Tier::Every && input.route == Route::All;
            if tier != Tier::Every && !is_here_already {
                let route = Route::Across { to: tier, route: Box::new(input.route.clone()) };
                *input = RoutedInput { node: in_each_shard.unwrap_or(input.node), route };
            }
        }
        self.new.add(node)
    }

    /// Whether `node` is a top-k over each worker's candidates, or a top-k that one worker computes for a whole shard.
    fn is_second_phase(&self, node: &Node) -> bool {
        let Node::Top { input, top } = node else { return false };
        let is_chosen = matches!(self.old.node(input.node), Node::Top { input, .. } if input.route == Route::Stay);
        input.route.assigned_worker().is_some() || input.route != Route::Stay && (is_chosen || top.can_prune_batches())
    }

    /// The input of an `Arrange` that moves its rows anyway, and so can run on any tier. `None` for other nodes.
    fn free_input(&self, id: NodeId) -> Option<&RoutedInput> {
        match self.old.node(id) {
            Node::Arrange { input, .. } if input.route != Route::Stay => Some(input),
            _ => None,
        }
    }

    /// The default tier of an old node.
    fn tier(&self, old: NodeId) -> Tier {
        self.new.tier(self.rewritten[&old])
    }
}
