//! Checks that a plan which serves several views cannot harm one of them with rows that it does not ask for.
//!
//! Such a plan works on the rows of every parameter value, and up to the loosest threshold. That is harmless in a node
//! whose work and state are in proportion to its input, and whose errors name the instance that they belong to. Any
//! other node is a *hazard*.
//!
//! Invariant: a view shares a plan only if each of the plan's hazards is also in the plan that it would have alone.

use std::collections::BTreeSet;

use deltaflow_ir::{JoinKind, KeyFunction, Node, NodeId, Operator, Relation};

use crate::Planner;
use crate::exprs::matches_pattern;
use crate::failures;
use crate::lower::{Lowered, LoweringContext, lower};

/// The largest limit that may be kept for other views or values. So many rows of a group take a few megabytes.
const MAX_SHARED_LIMIT: u64 = 10_000;

impl Planner {
    /// The hazards of `shared`, which has so many `parameters`. `query` is the prepared query of one of its views.
    pub(crate) fn hazards(&self, shared: &Lowered, parameters: usize, query: &Relation) -> BTreeSet<NodeId> {
        // A series that the query does not have copies a partial result for a few shared bounds.
        let has_series = query.parts().into_iter().any(|part| matches!(part.operator(), Operator::Series { .. }));
        let foreign = self.nodes_read_by(query);
        let own = shared.graph.reachable([shared.root]).into_iter().filter(|id| !foreign.contains(id));
        let errors = failures::sources(&mut shared.graph.clone(), shared.root, parameters, &self.ends_of(query));
        let unblamed = errors.into_iter().filter(|(_, blamed)| blamed.len() < parameters).map(|(node, _)| node);
        own.filter(|&id| is_unbounded(shared, id, has_series)).chain(unblamed).collect()
    }

    /// Whether a prepared `query` would have all these `hazards` if it were planned alone.
    pub(crate) fn has_alone(&self, query: &Relation, hazards: &BTreeSet<NodeId>, context: LoweringContext<'_>) -> bool {
        hazards.is_empty() || {
            let Lowered { mut graph, root, .. } = lower(query, context);
            let errors = failures::sources(&mut graph, root, 0, &self.ends_of(query)).into_iter().map(|(node, _)| node);
            hazards.is_subset(&graph.reachable([root]).into_iter().chain(errors).collect())
        }
    }
}

/// Whether a few rows can cost the node `id` any amount of work or memory.
fn is_unbounded(plan: &Lowered, id: NodeId, has_series: bool) -> bool {
    let is_lookup = |side: &NodeId| plan.facts[side].is_unique_on(&plan.graph.arranged_by(*side).unwrap_or_default());
    match plan.graph.node(id) {
        Node::Map { map, .. } => map.filter.iter().chain(&map.project).any(|expr| expr.any(&matches_pattern)),
        Node::Join { left, right, kind: JoinKind::Inner } => !is_lookup(left) && !is_lookup(right),
        Node::Top { top, .. } => top.limit > MAX_SHARED_LIMIT,
        Node::Derive { derivation, .. } => match &derivation.function {
            KeyFunction::Distinct => false,
            KeyFunction::Top(top) => top.limit > MAX_SHARED_LIMIT,
            KeyFunction::Window(_) => true,
        },
        Node::Series { .. } => has_series,
        Node::BandJoin { .. }
        | Node::Clock { .. }
        | Node::List { .. }
        | Node::Recursion { .. }
        | Node::Window { .. } => true,
        _ => false,
    }
}
