//! The inputs and the working state of one lowering pass.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use deltaflow_ir::{AssignedWorker, Graph, Node, NodeId, Relation, SharingCandidates, Statistics, ViewPlan};
use deltaflow_model::{Type, Value, ViewId};
use deltaflow_scalar::Expr;

use super::demand::Sharing;
use super::stream::Stream;
use crate::facts::Facts;

/// What lowering needs to know about the other views.
#[derive(Clone, Copy)]
pub(crate) struct LoweringContext<'a> {
    /// The nodes of the existing views.
    pub(crate) graph: &'a Graph,
    /// The plans of the existing views.
    pub(crate) views: &'a BTreeMap<ViewId, ViewPlan>,
    /// Which whole nodes to use.
    pub(crate) sharing: Sharing<'a>,
    /// Whether to use every whole node regardless of `sharing`, to find the query's sharing candidates.
    pub(crate) is_survey: bool,
    /// Whether each grouping runs on one assigned worker. See `placement.rs`.
    pub(crate) places_per_query: bool,
    /// Whether the groupings that look light run on a third of the workers, unless each runs on one.
    pub(crate) narrows_light_groupings: bool,
    /// The figures from which sizes and rates are estimated.
    pub(crate) statistics: &'a Statistics,
}

/// The state of lowering one query.
pub(super) struct Lowering<'a> {
    pub(super) context: LoweringContext<'a>,
    /// Every node that has been considered so far.
    pub(super) graph: Graph,
    pub(super) facts: HashMap<NodeId, Facts>,
    /// The parts of the query that no request is pushed into. See `barriers.rs`.
    pub(super) barriers: HashSet<Relation>,
    /// The barriers that only keep joins from taking them apart. A request is pushed into them all the same.
    pub(super) barriers_for_now: HashSet<Relation>,
    pub(super) lowered_barriers: HashMap<Relation, Stream>,
    /// The stream of each constant that has been lowered.
    pub(super) lowered_constants: HashMap<Relation, Stream>,
    /// The inputs of joins that have been lowered on trial, for their facts. See `dimensions/find.rs`.
    pub(super) probes: HashMap<Relation, Stream>,
    /// The worker that groups the rows of a node that pass a filter, by that node and filter.
    pub(super) assigned_workers: HashMap<(NodeId, Vec<Expr>), AssignedWorker>,
    pub(super) candidates: SharingCandidates,
    /// Whether the candidates depend on those of other queries, as in `derive.rs` and `dimensions/chain.rs`.
    pub(super) depends_on_demand: bool,
    /// The candidates that the plan uses, and that stand for no node.
    pub(super) used_candidates: BTreeSet<NodeId>,
    /// For each node that appends a shared expression, the sharing candidate that stands for it. See `computed.rs`.
    pub(super) shared_expressions: HashMap<NodeId, NodeId>,
}

impl Lowering<'_> {
    /// A stream of fixed rows.
    pub(super) fn constant(&mut self, types: &[Type], rows: Vec<Vec<Value>>) -> Stream {
        Stream::of(self.add(Node::Constant { layouts: types.iter().map(|ty| ty.layout()).collect(), rows }), types)
    }

    /// Adds a node to the graph, and derives its facts.
    pub(super) fn add(&mut self, node: Node) -> NodeId {
        let id = self.graph.add(node);
        if !self.facts.contains_key(&id) {
            let facts = Facts::of(id, &self.graph, self.context.statistics, |input| &self.facts[&input]);
            self.facts.insert(id, facts);
        }
        id
    }
}
