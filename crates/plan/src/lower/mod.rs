//! Turns a relation into nodes, in one pass from the top.
//!
//! Each operator is handed a *request*: the filter and the projection that its reader would apply to it. It asks its
//! own inputs for as little as will do, which is how filters sink and unread columns vanish. It answers with a
//! [`Stream`], a node with a filter and a projection still to apply, so whoever keeps state can choose between a
//! narrow copy of its own and a whole one that others share (`sharing.rs`).
//!
//! Invariant: an expression that can fail is never moved below an operator that might have removed the failing row,
//! unless it is the key of a join.

mod aggregate;
mod apply;
mod barriers;
mod context;
mod demand;
mod frames;
mod join;
mod placement;
mod recursion;
mod request;
mod sets;
mod sharing;
mod stream;
mod time;
mod top;

use std::collections::{BTreeSet, HashMap};

use deltaflow_ir::{Graph, JoinType, Node, NodeId, Operator, Relation, SharingCandidates};
use deltaflow_model::{Type, Value, ViewId};
use deltaflow_scalar::{Comparison, Expr, Map};

pub use self::aggregate::aggregate_over_frame;
use self::context::Lowering;
pub(crate) use self::context::LoweringContext;
pub(crate) use self::demand::{Sharing, SharingDemand};
use self::request::everything;
use self::stream::Stream;
use crate::exprs::{conjuncts, inline_map, is_never_true, opaque_columns};

pub(crate) struct Lowered {
    /// Has `root` and what it reads, among nodes that were only considered.
    pub(crate) graph: Graph,
    pub(crate) root: NodeId,
    pub(crate) candidates: SharingCandidates,
}

/// Plans a relation that has been [prepared](crate::prepare).
pub(crate) fn lower(relation: &Relation, context: LoweringContext<'_>) -> Lowered {
    let mut lowering = Lowering {
        context,
        graph: Graph::default(),
        facts: HashMap::new(),
        barriers: barriers::find(relation),
        repeated: barriers::repeated(relation),
        lowered_barriers: HashMap::new(),
        assigned_workers: HashMap::new(),
        candidates: SharingCandidates::new(),
    };
    let stream = lowering.lower(relation, everything(relation));
    let root = lowering.materialize(&stream);
    Lowered { graph: lowering.graph, root, candidates: lowering.candidates }
}

impl Lowering<'_> {
    /// The rows of `relation` with `request` applied.
    fn lower(&mut self, relation: &Relation, request: Map) -> Stream {
        if request.filter.iter().any(is_never_true) {
            return self.constant(&request.project.iter().map(Expr::ty).collect::<Vec<_>>(), Vec::new());
        }
        if !self.barriers.contains(relation) {
            return self.lower_operator(relation, request);
        }
        if !self.lowered_barriers.contains_key(relation) {
            let stream = self.lower_operator(relation, everything(relation));
            let stream = self.settle(&stream);
            self.lowered_barriers.insert(relation.clone(), stream);
        }
        self.apply(self.lowered_barriers[relation].clone(), request)
    }

    fn lower_operator(&mut self, relation: &Relation, request: Map) -> Stream {
        match relation.operator() {
            Operator::Table(table) => {
                let node = self.add(Node::Table((**table).clone()));
                self.apply(Stream::of(node, relation.types()), request)
            }
            Operator::View { id, types } => {
                let rows = self.view(*id, types);
                self.apply(rows, request)
            }
            Operator::Constant { types, rows } => {
                let rows = self.constant(types, rows.clone());
                self.apply(rows, request)
            }
            Operator::Filter { input, predicate } => {
                let filter = conjuncts(request.filter.into_iter().chain([predicate.clone()]));
                self.lower(input, Map { filter, ..request })
            }
            Operator::Project { input, exprs } => self.lower(input, inline_map(&request, exprs)),
            Operator::Join { kind: JoinType::Inner, .. } => self.lower_inner_joins(relation, request),
            Operator::Join { .. } => self.lower_partial_join(relation, request),
            Operator::Aggregate { input, keys, aggregates } => self.lower_aggregate(input, keys, aggregates, request),
            Operator::Distinct { input } => self.lower_distinct(input, request),
            Operator::Top { input, window, offset, limit } => self.lower_top(input, window, *offset, *limit, request),
            Operator::Number { input, window } => self.lower_number(input, window, request),
            Operator::Frames { input, framing } => self.lower_frames(input, framing, request),
            Operator::Series { input, count } => self.lower_series(input, *count, request),
            Operator::Recursion { seed, edges, on, next, all } => {
                let rows = self.recursion(seed, edges, Map { filter: vec![on.clone()], project: next.clone() }, *all);
                self.apply(rows, request)
            }
            Operator::Union { inputs } => {
                let branches = inputs.iter().map(|input| self.lower(input, request.clone())).collect();
                self.union(branches)
            }
            Operator::Except { left, right, all } => self.lower_set(sets::Keep::Except, left, right, *all, request),
            Operator::Intersect { left, right, all } => {
                self.lower_set(sets::Keep::Intersect, left, right, *all, request)
            }
        }
    }

    /// A materialized view is read from the nodes that it has, and not planned again.
    fn view(&mut self, id: ViewId, types: &[Type]) -> Stream {
        let LoweringContext { graph, views, .. } = self.context;
        let rows = &views[&id].rows;
        for node in graph.reachable([rows.node]) {
            self.add(graph.node(node).clone());
        }
        let instance = opaque_columns(graph.layouts(rows.node)).into_iter().zip(&rows.instance);
        let is_ours =
            |(key, value): (Expr, &Value)| Expr::Literal(value.clone(), key.ty()).compare(Comparison::Eq, key);
        let project = types.iter().zip(rows.instance.len()..).map(|(&ty, column)| Expr::Column(column, ty)).collect();
        Stream { node: rows.node, map: Map { filter: conjuncts(instance.map(is_ours)), project } }
    }
}

impl Lowered {
    /// The nodes that might have been narrow, and are whole.
    pub(crate) fn whole_nodes(&self) -> BTreeSet<NodeId> {
        self.graph.reachable([self.root]).into_iter().filter(|node| self.candidates.contains_key(node)).collect()
    }
}
