//! x

use std::collections::{BTreeMap, HashMap, HashSet};

use deltaflow_ir::{AssignedWorker, Graph, Node, NodeId, Relation, SharingCandidates, ViewPlan};
use deltaflow_model::{Type, Value, ViewId};
use deltaflow_scalar::Expr;

use super::demand::Sharing;
use super::stream::Stream;
use crate::facts::Facts;

/// What a query is planned beside.
#[derive(Clone, Copy)]
pub(crate) struct LoweringContext<'a> {
    pub(crate) graph: &'a Graph,
    pub(crate) views: &'a BTreeMap<ViewId, ViewPlan>,
    pub(crate) sharing: Sharing<'a>,
    /// Whether to take every node whole regardless, to learn what the query candidates for.
    pub(crate) is_survey: bool,
    /// Whether the query is one of hundreds: see `threshold.rs`.
    pub(crate) places_per_query: bool,
}

pub(super) struct Lowering<'a> {
    pub(super) context: LoweringContext<'a>,
    pub(super) graph: Graph,
    pub(super) facts: HashMap<NodeId, Facts>,
    pub(super) barriers: HashSet<Relation>,
    pub(super) repeated: HashSet<Relation>,
    pub(super) lowered_barriers: HashMap<Relation, Stream>,
    /// For a node, and a filter on it.
    pub(super) assigned_workers: HashMap<(NodeId, Vec<Expr>), AssignedWorker>,
    pub(super) candidates: SharingCandidates,
}

impl Lowering<'_> {
    pub(super) fn constant(&mut self, types: &[Type], rows: Vec<Vec<Value>>) -> Stream {
        Stream::of(self.add(Node::Constant { layouts: types.iter().map(|ty| ty.layout()).collect(), rows }), types)
    }

    pub(super) fn add(&mut self, node: Node) -> NodeId {
        let id = self.graph.add(node);
        if !self.facts.contains_key(&id) {
            let facts = Facts::of(id, &self.graph, |input| &self.facts[&input]);
            self.facts.insert(id, facts);
        }
        id
    }
}
