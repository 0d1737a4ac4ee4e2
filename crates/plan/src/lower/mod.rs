//! Turns a logical plan into physical nodes, in one recursive pass from the root.
//!
//! Each operator receives a *request*: the filter and the projection that its reader would apply to it. It requests as
//! little as possible from its own inputs, which pushes filters down and prunes unread columns. It returns a
//! [`Stream`], which is a node with a filter and a projection still to be applied. A stateful reader can thus choose
//! between a *narrow* copy with only the rows and columns that it needs, and a *whole* copy that other queries can
//! share (`sharing.rs`).
//!
//! Each module adds the methods for its operators to [`Lowering`], and they recurse through [`Lowering::lower`].
//!
//! Invariant: an expression that can fail is never moved below an operator that might have removed the failing row,
//! unless it is the key of a join. `carried/` moves errors up through the operators that store rows, and `partners.rs`
//! keeps the rows that a join would remove from the keys that can fail.

mod aggregate;
mod apply;
mod barriers;
mod carried;
mod computed;
mod context;
mod copied;
mod demand;
mod derive;
mod dimensions;
mod frames;
mod join;
mod limit_above;
mod magnitudes;
mod partitioned;
mod partners;
mod placement;
mod recent;
mod recursion;
mod request;
mod sets;
mod sharing;
mod stream;
mod time;
mod top;
mod unread;

use std::collections::{BTreeSet, HashMap};

use deltaflow_ir::{Graph, JoinType, Node, NodeId, Operator, Relation, SharingCandidates};
use deltaflow_model::{Type, ViewId};
use deltaflow_scalar::{Expr, Map};

pub use self::aggregate::aggregate_over_frame;
use self::context::Lowering;
pub(crate) use self::context::LoweringContext;
pub(crate) use self::demand::{Sharing, SharingDemand};
use self::dimensions::Reader;
pub(crate) use self::join::is_unique_on;
pub use self::magnitudes::may_really_fail;
use self::request::everything;
use self::stream::Stream;
use crate::exprs::{conjuncts, inline_map, instance_filter, is_never_true};
use crate::facts::Facts;
use crate::{failures, rewrite};

/// The result of lowering one query.
pub(crate) struct Lowered {
    /// Contains `root` and the nodes below it, and also nodes that were considered and rejected.
    pub(crate) graph: Graph,
    /// The node whose rows are the query's result.
    pub(crate) root: NodeId,
    /// What is known of each node of `graph`.
    pub(crate) facts: HashMap<NodeId, Facts>,
    /// The whole nodes that the query could share.
    pub(crate) candidates: SharingCandidates,
    /// Whether the candidates depend on those of other queries, as in `derive.rs` and `dimensions/chain.rs`.
    pub(crate) depends_on_demand: bool,
    /// The candidates that the plan uses, and that stand for no node.
    used_candidates: BTreeSet<NodeId>,
    /// For each node that appends a shared expression, the candidate that stands for it.
    shared_expressions: HashMap<NodeId, NodeId>,
}

/// Whether the plan of a prepared relation has hidden columns for errors that travel with their rows.
pub(crate) fn carries_errors(relation: &Relation) -> bool {
    carried::carry_errors(relation) != *relation
}

/// Plans a relation that has been [prepared](crate::prepare).
pub(crate) fn lower(relation: &Relation, context: LoweringContext<'_>) -> Lowered {
    let relation = join::regroup_joins(&rewrite::before_errors_travel(relation));
    let relation = &rewrite::avoid_pairs(&partners::drop_failing_strays(&carried::carry_errors(&relation)));
    let [barriers, barriers_for_now] = barriers::find(relation);
    let mut lowering = Lowering {
        context,
        graph: Graph::default(),
        facts: HashMap::new(),
        barriers,
        barriers_for_now,
        lowered_barriers: HashMap::new(),
        lowered_constants: HashMap::new(),
        probes: HashMap::new(),
        assigned_workers: HashMap::new(),
        candidates: SharingCandidates::new(),
        depends_on_demand: false,
        used_candidates: BTreeSet::new(),
        shared_expressions: HashMap::new(),
    };
    let stream = lowering.lower(relation, everything(relation));
    let root = lowering.materialize(&stream);
    Lowered {
        graph: lowering.graph,
        root,
        facts: lowering.facts,
        candidates: lowering.candidates,
        depends_on_demand: lowering.depends_on_demand,
        used_candidates: lowering.used_candidates,
        shared_expressions: lowering.shared_expressions,
    }
}

impl Lowering<'_> {
    /// Lowers `relation`, and returns its rows with `request` applied.
    fn lower(&mut self, relation: &Relation, request: Map) -> Stream {
        if request.filter.iter().any(is_never_true) {
            return self.constant(&request.project.iter().map(Expr::ty).collect::<Vec<_>>(), Vec::new());
        }
        if self.barriers_for_now.contains(relation) || !self.barriers.contains(relation) {
            return self.lower_operator(relation, request);
        }

        // A barrier is lowered once, with all its rows and columns. Each reader applies its request on top.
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
                let node = self.narrowed_through_copy(node, &request.filter);
                self.apply(Stream::of(node, relation.types()), request)
            }
            Operator::View { id, types } => {
                let rows = self.view(*id, types);
                self.apply(rows, request)
            }
            Operator::Constant { types, rows } => {
                // A table of the system catalog is a long constant that a query may read dozens of times.
                if !self.lowered_constants.contains_key(relation) {
                    let stream = self.constant(types, rows.clone());
                    self.lowered_constants.insert(relation.clone(), stream);
                }
                self.apply(self.lowered_constants[relation].clone(), request)
            }
            Operator::Filter { input, predicate } => {
                let filter = conjuncts(request.filter.into_iter().chain([predicate.clone()]));
                self.lower(input, Map { filter, ..request })
            }
            Operator::Project { input, exprs } => self.lower(input, inline_map(&request, exprs)),
            Operator::Join { kind, .. } => match self.lower_with_dimensions(relation, &request, Reader::Rows) {
                Some(rows) => rows,
                None if *kind == JoinType::Inner => self.lower_inner_joins(relation, request),
                None => self.lower_partial_join(relation, request),
            },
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

    /// Reads a materialized view from its existing nodes, without planning the view again.
    fn view(&mut self, id: ViewId, types: &[Type]) -> Stream {
        let LoweringContext { graph, views, .. } = self.context;
        let plan = &views[&id];
        let rows = &plan.rows;
        for node in graph.reachable([rows.node]) {
            self.add(graph.node(node).clone());
        }
        let project = types.iter().zip(rows.instance.len()..).map(|(&ty, column)| Expr::Column(column, ty)).collect();
        match failures::own_rows(graph, plan) {
            Some(own) => Stream { node: self.add(own), map: Map { filter: Vec::new(), project } },
            None => Stream { node: rows.node, map: Map { filter: instance_filter(graph, rows), project } },
        }
    }
}

impl Lowered {
    /// The sharing candidates that the plan actually uses.
    pub(crate) fn whole_nodes(&self) -> BTreeSet<NodeId> {
        let candidate = |node| self.shared_expressions.get(&node).copied().unwrap_or(node);
        let used = self.graph.reachable([self.root]).into_iter().map(candidate);
        used.filter(|node| self.candidates.contains_key(node)).chain(self.used_candidates.iter().copied()).collect()
    }
}
