//! A set of physical nodes, with the properties that follow from each node's inputs: column layouts, tier and round.
//!
//! Invariant: a graph contains the inputs of all its nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use deltaflow_model::Layout;
use serde::{Deserialize, Serialize};

use crate::{Band, Node, NodeId, Route, Tier, Top, ViewPlan};

/// A physical plan, for one query or many. Equal sub-plans have equal ids, and so are stored once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Graph {
    nodes: BTreeMap<NodeId, Arc<Entry>>,
}

/// A node and its derived properties.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Entry {
    node: Node,
    layouts: Vec<Layout>,
    tier: Tier,
    round: usize,
}

impl Graph {
    /// Adds a node, unless the graph has it already, and returns its id. The node's inputs must be in the graph.
    pub fn add(&mut self, node: Node) -> NodeId {
        let id = node.id();
        let layouts = self.layouts_of(&node);
        let tier = self.tier_of(&node);
        let behind = node.inputs().into_iter().map(|input| self.round(input)).max().unwrap_or(0);
        let round = behind + usize::from(self.shard_exchange_of(&node).is_some());
        self.nodes.entry(id).or_insert_with(|| Arc::new(Entry { node, layouts, tier, round }));
        id
    }

    /// The node with this id. Like the other lookups, it panics if the graph lacks the node.
    pub fn node(&self, id: NodeId) -> &Node {
        &self.nodes[&id].node
    }

    /// The layout of each column of the node's output.
    pub fn layouts(&self, id: NodeId) -> &[Layout] {
        &self.nodes[&id].layouts
    }

    /// The shards on which the node runs.
    pub fn tier(&self, id: NodeId) -> Tier {
        self.nodes[&id].tier
    }

    /// The largest number of shard exchanges on any path from a table to the node.
    pub fn round(&self, id: NodeId) -> usize {
        self.nodes[&id].round
    }

    /// The node's input and its route, if the node receives rows from other shards.
    pub fn shard_exchange(&self, id: NodeId) -> Option<(NodeId, &Route)> {
        self.shard_exchange_of(self.node(id))
    }

    /// Whether the graph has a node with this id.
    pub fn contains(&self, id: NodeId) -> bool {
        self.nodes.contains_key(&id)
    }

    /// All nodes in the order of their ids. Use [`reachable`](Self::reachable) to visit inputs first.
    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        self.nodes.iter().map(|(&id, entry)| (id, &entry.node))
    }

    /// The key by which a join can look up the node's rows, if there is one.
    pub fn arranged_by(&self, id: NodeId) -> Option<Vec<usize>> {
        match self.node(id) {
            Node::Table(table) if !table.key.is_empty() => Some(table.key.clone()),
            Node::Table(table) => table.stream_key().map(<[usize]>::to_vec),
            Node::Arrange { key, .. } => Some(key.clone()),
            Node::List { .. } => Some((0..self.layouts(id).len() - 1).collect()),
            Node::Percentiles { input, .. } => Some((0..self.layouts(input.node).len() - 1).collect()),
            Node::Sum { keys, .. } => Some((0..*keys).collect()),
            Node::Top { top: Top { group, .. }, .. } | Node::Number { group, .. } => Some(group.clone()),
            _ => None,
        }
    }

    /// The `roots` and every node that they read, directly or not. Each node comes once, after its inputs.
    pub fn reachable(&self, roots: impl IntoIterator<Item = NodeId>) -> Vec<NodeId> {
        let mut order = Vec::new();
        let mut seen = BTreeSet::new();
        let mut stack: Vec<(NodeId, bool)> = roots.into_iter().map(|root| (root, false)).collect();
        while let Some((id, inputs_done)) = stack.pop() {
            if inputs_done {
                order.push(id);
            } else if seen.insert(id) {
                stack.push((id, true));
                stack.extend(self.node(id).inputs().into_iter().map(|input| (input, false)));
            }
        }
        order
    }

    /// Copies `roots`, and every node that they read, from the graph `other`.
    pub fn import(&mut self, other: &Self, roots: impl IntoIterator<Item = NodeId>) {
        other.reachable(roots).into_iter().for_each(|id| self.share(other, id));
    }

    /// Adds one node of the graph `other`, whose inputs must be here. The two graphs share its memory.
    pub fn share(&mut self, other: &Self, id: NodeId) {
        self.nodes.entry(id).or_insert_with(|| Arc::clone(&other.nodes[&id]));
    }

    /// Adds the nodes that `plan` needs from the graph `other`, whose ids may be those of another release. Returns the
    /// plan with the ids that the nodes have here.
    pub fn adopt(&mut self, other: &Self, plan: &ViewPlan) -> ViewPlan {
        let mut ids: BTreeMap<NodeId, NodeId> = BTreeMap::new();
        for id in other.reachable(plan.nodes()) {
            let node = other.node(id).with_inputs(|input| ids[&input]);
            ids.insert(id, self.add(node));
        }
        let mut plan = plan.clone();
        plan.errors.iter_mut().chain([&mut plan.rows]).for_each(|selection| selection.node = ids[&selection.node]);
        plan
    }

    /// Removes the nodes that are not reachable from `roots`.
    pub fn retain(&mut self, roots: impl IntoIterator<Item = NodeId>) {
        let needed: BTreeSet<_> = self.reachable(roots).into_iter().collect();
        self.nodes.retain(|id, _| needed.contains(id));
    }

    /// An input that every shard has in full needs no exchange, since each shard can filter out its own part.
    fn shard_exchange_of<'a>(&self, node: &'a Node) -> Option<(NodeId, &'a Route)> {
        let route = node.route().filter(|route| matches!(route, Route::Across { .. }))?;
        Some((node.inputs()[0], route)).filter(|&(input, _)| self.tier(input) != Tier::Every)
    }

    fn tier_of(&self, node: &Node) -> Tier {
        match (node, node.route()) {
            (Node::Table(table), _) => Tier::of_table(table),
            (_, Some(Route::Across { to, .. })) => *to,
            _ => node.inputs().into_iter().map(|input| self.tier(input)).max().unwrap_or(Tier::Every),
        }
    }

    fn layouts_of(&self, node: &Node) -> Vec<Layout> {
        let all_but = |input: NodeId, last: usize| {
            let layouts = self.layouts(input);
            layouts[..layouts.len() - last].to_vec()
        };
        match node {
            Node::Table(table) => table.layouts(),
            Node::Constant { layouts, .. } => layouts.clone(),
            Node::Map { map, .. } => map.project.iter().map(|expr| expr.ty().layout()).collect(),
            Node::Failures { input, blame, .. } => {
                blame.iter().map(|&column| self.layouts(*input)[column]).chain([Layout::Word, Layout::Bytes]).collect()
            }
            Node::Broadcast { input } | Node::OnWorker { input, .. } => all_but(*input, 0),
            Node::Matched { input, .. } => all_but(*input, 0),
            Node::Repeat { input } => all_but(*input, 1),
            Node::Temporal { input } | Node::SharedTemporal { input, .. } => all_but(*input, 2),
            Node::Clock { input, .. } | Node::Series { input, .. } => [self.layouts(*input), &[Layout::Word]].concat(),
            Node::Union(inputs) => self.layouts(inputs[0]).to_vec(),
            Node::Join { left, right, kind } if kind.has_right_columns() => {
                [self.layouts(*left), self.layouts(*right)].concat()
            }
            Node::Join { left, .. } => self.layouts(*left).to_vec(),
            Node::BandJoin { points, intervals, .. } => {
                let keys = self.arranged_by(*intervals).expect("a band join's inputs are arranged").len();
                let intervals = self.layouts(*intervals);
                let kept = Band::output_columns(keys, intervals.len()).map(|column| intervals[column]);
                self.layouts(*points).iter().copied().chain(kept).collect()
            }
            Node::Percentiles { input, percentiles } => {
                let (value, keys) = self.layouts(input.node).split_last().expect("percentiles are of a column");
                [keys, &vec![*value; percentiles.len()], &vec![Layout::Word; 2 + percentiles.len()]].concat()
            }
            Node::Arrange { input, .. } | Node::Distinct { input } | Node::Top { input, .. } | Node::List { input } => {
                all_but(input.node, 0)
            }
            Node::Sum { input, keys, widened } => {
                let columns = all_but(input.node, *widened);
                let (keys, summed) = columns.split_at(*keys);
                [keys, &[Layout::Word], summed, &vec![Layout::Bytes; *widened]].concat()
            }
            Node::Window { input, framing, .. } => {
                let layouts = self.layouts(input.node);
                layouts.iter().copied().chain(framing.layouts(layouts)).collect()
            }
            Node::Recursion { input, recursion } => {
                [&self.layouts(input.node)[..recursion.step.project.len()], &[Layout::Word, Layout::Bytes]].concat()
            }
            Node::Derive { derivation, .. } => {
                let (graph, storing) = derivation.storing_node();
                graph.layouts(storing).to_vec()
            }
            Node::Number { input, .. } => [self.layouts(input.node), &[Layout::Word]].concat(),
        }
    }
}
