//! Decides which nodes of a worker share a [`KeyGroup`], and makes the arrangements of those that are new.
//!
//! The members are tables with a primary key, streams, and top 1s. Two of them belong together if one is a top 1 of all the
//! other's rows by its key, or if a join reads both in place. Then they have largely the same keys.
//!
//! Invariant: no answer and no image depends on who shares a group. So a member that holds keys stays where it is until the next
//! restart, and workers and replicas need not agree.

use std::collections::{BTreeMap, BTreeSet};

use deltaflow_ir::{Graph, KeyFunction, Node, NodeId, Route};
use deltaflow_scalar::Expr;
use deltaflow_state::{Arrangement, KeyGroup, StateFormat, StateImage};

use super::running::RunningGraph;
use crate::TraceId;
use crate::context::EngineContext;
use crate::operators::{self, StateRole};

/// A member takes some bytes for each key of its group, even one that it lacks, so a group has no more members than this.
const MAX_MEMBERS: usize = 8;

/// The members of a worker's graph that belong together.
struct MemberSets {
    /// The format of each member's output.
    formats: BTreeMap<NodeId, StateFormat>,
    /// Each member is in one set, and a set's stream comes first.
    sets: Vec<Vec<NodeId>>,
}

/// Regroups the running members for the `new` nodes, which are in the graph already. Returns the output of each new member,
/// which has been restored from the `images`.
pub(super) fn arrange(
    running: &RunningGraph,
    context: &EngineContext,
    new: &[NodeId],
    images: &BTreeMap<TraceId, StateImage>,
) -> BTreeMap<TraceId, Arrangement> {
    let graph = &running.graph;
    let mut outputs = BTreeMap::new();
    if !new.iter().any(|&id| {
        matches!(graph.node(id), Node::Table(_) | Node::Top { .. } | Node::Join { .. } | Node::Derive { .. })
    }) {
        return outputs;
    }
    let nodes = Vec::from_iter(graph.iter().filter(|&(id, _)| running.place.is_in(graph.tier(id))));
    let MemberSets { mut formats, sets } = MemberSets::new(graph, nodes.iter().copied());
    let counted = BTreeSet::from_iter(nodes.iter().filter_map(|(_, node)| match node {
        Node::Derive { source, derivation } if derivation.function == KeyFunction::Distinct => Some(*source),
        _ => None,
    }));
    let output = |id: &NodeId| running.nodes.get(id).map(|node| &node.arrangements[&StateRole::Output]);
    for set in sets {
        let older = || set.iter().filter_map(output).filter(|member| member.group().is_some());
        let anchor = older().find(|member| member.holds_keys()).or_else(|| older().next());
        let group = anchor.and_then(Arrangement::group);
        let group = group.unwrap_or_else(|| KeyGroup::new(&formats[&set[0]], &context.memory, context.key_tables));
        for &id in &set {
            let trace = TraceId { node: id, role: StateRole::Output };
            let member = output(&id).unwrap_or_else(|| {
                let format = formats.remove(&id).expect("a member is in one set");
                let image = images.get(&trace).cloned().unwrap_or_default();
                outputs.entry(trace).or_insert(Arrangement::member(format, &group, running.now, image))
            });
            member.join(&group);
            member.number_rows(set.len() > 1 || counted.contains(&id));
        }
    }
    outputs
}

impl MemberSets {
    fn new<'a>(graph: &Graph, nodes: impl Iterator<Item = (NodeId, &'a Node)> + Clone) -> Self {
        let format = |(id, node): (NodeId, &Node)| {
            let is_candidate =
                matches!(node, Node::Table(_)) || matches!(node, Node::Top { .. }) && operators::has_key_table(node);
            let format = is_candidate.then(|| operators::formats(graph, id).remove(&StateRole::Output))??;
            (operators::has_key_table(node) || format.may_be_numbered()).then_some((id, format))
        };
        let formats = BTreeMap::from_iter(nodes.clone().filter_map(format));
        let mut this = Self { sets: formats.keys().map(|&id| vec![id]).collect(), formats };
        // A top 1 gains the most from its source's ids, so those pairs go first.
        for (id, source) in nodes.clone().filter_map(|(id, _)| Some((id, source_of_top(graph, id)?))) {
            this.unite(id, source);
        }
        for (_, node) in nodes {
            // A top of some of a table's rows may have very few of its keys.
            let is_dense = |id: NodeId| match graph.node(id) {
                Node::Top { input, .. } => {
                    matches!(graph.node(unfiltered(graph, input.node, Vec::new()).0), Node::Table(_))
                }
                _ => true,
            };
            if let &Node::Join { left, right, .. } = node
                && is_dense(left)
                && is_dense(right)
            {
                this.unite(left, right);
            }
        }
        this
    }

    /// Puts two nodes in one set, if both are members and may share their keys.
    fn unite(&mut self, this: NodeId, that: NodeId) {
        let [Some(this), Some(that)] = [this, that].map(|id| self.sets.iter().position(|set| set.contains(&id))) else {
            return;
        };
        let [first, second] = [this, that].map(|set| &self.formats[&self.sets[set][0]]);
        let layouts = |format: &StateFormat| Vec::from_iter(format.key.iter().map(|&column| format.layouts[column]));
        // Each stream's image has ids of its own.
        let is_possible = this != that && layouts(first) == layouts(second) && !(first.is_stream && second.is_stream);
        if is_possible && self.sets[this].len() + self.sets[that].len() <= MAX_MEMBERS {
            let (kept, added) = if second.is_stream { (that, this) } else { (this, that) };
            let members = self.sets[added].clone();
            self.sets[kept].extend(members);
            self.sets.swap_remove(added);
        }
    }
}

/// The arranged node of whose every row `id` is a top by that node's key, if there is one.
fn source_of_top(graph: &Graph, id: NodeId) -> Option<NodeId> {
    let Node::Top { input, top } = graph.node(id) else { return None };
    let (source, key) = unfiltered(graph, input.node, top.group.clone());
    (input.route == Route::Stay && graph.arranged_by(source) == Some(key)).then_some(source)
}

/// Follows `id` back through the maps that keep every row and copy these `columns`. Returns the node that it comes to, and where
/// that has them.
fn unfiltered(graph: &Graph, id: NodeId, columns: Vec<usize>) -> (NodeId, Vec<usize>) {
    let Node::Map { input, map } = graph.node(id) else { return (id, columns) };
    let copied = |&column: &usize| if let Expr::Column(at, _) = map.project[column] { Some(at) } else { None };
    match columns.iter().map(copied).collect::<Option<_>>().filter(|_| map.filter.is_empty()) {
        Some(copied) => unfiltered(graph, *input, copied),
        None => (id, columns),
    }
}
