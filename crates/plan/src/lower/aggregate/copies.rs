//! Finds the groupings whose sums of integers need more than 64 bits on the way to their totals.
//!
//! Invariant: 2^32 values of 32 bits have a sum that fits, in whatever order workers add them. A table is far from having
//! so many in one group, but a join of two small ones can make them.

use std::collections::{BTreeSet, HashSet};

use deltaflow_ir::{JoinKind, JoinType, Node, NodeId, Operator, Relation};
use deltaflow_model::{Type, ViewId};
use deltaflow_scalar::Expr;

use crate::exprs::{as_column, as_equality, conjuncts};
use crate::lower::context::Lowering;
use crate::lower::is_unique_on;

impl Lowering<'_> {
    /// Whether `rows` come from a join in which a row of either side may have many partners.
    pub(super) fn may_be_multiplied(&mut self, rows: &Relation) -> bool {
        has_multiplier(rows, |id, types| {
            let node = self.view(id, types).node;
            self.has_multiplying_node(node)
        })
    }

    /// The same for the rows of a materialized view, which are known only as a `node`.
    fn has_multiplying_node(&self, node: NodeId) -> bool {
        let is_unique =
            |side: NodeId| self.graph.arranged_by(side).is_some_and(|key| self.facts[&side].is_unique_on(&key));
        let mut seen = HashSet::new();
        let mut unvisited = vec![node];
        while let Some(id) = unvisited.pop() {
            match *self.graph.node(id) {
                Node::Sum { .. } | Node::Distinct { .. } => {}
                Node::Join { left, right, kind: JoinKind::Inner } if !is_unique(left) && !is_unique(right) => {
                    return true;
                }
                Node::BandJoin { .. } => return true,
                ref other => unvisited.extend(other.inputs().into_iter().filter(|&input| seen.insert(input))),
            }
        }
        false
    }
}

fn has_multiplier(rows: &Relation, mut is_in_view: impl FnMut(ViewId, &[Type]) -> bool) -> bool {
    let mut seen = HashSet::new();
    // Each relation, and the equalities that its rows are known to meet.
    let mut unvisited = vec![(rows, Vec::<Expr>::new())];
    while let Some((relation, mut terms)) = unvisited.pop() {
        if !seen.insert((relation, terms.clone())) {
            continue;
        }
        let equalities = |of: &Expr| conjuncts([of.clone()]).into_iter().filter(|term| as_equality(term).is_some());
        match relation.operator() {
            Operator::Aggregate { .. } | Operator::Distinct { .. } => {}
            Operator::View { id, types } if is_in_view(*id, types) => return true,
            Operator::Filter { input, predicate } => {
                terms.extend(equalities(predicate));
                unvisited.push((input, terms));
            }
            Operator::Join { left, kind: JoinType::Semi | JoinType::Anti, .. } => unvisited.push((left, terms)),
            Operator::Join { left, right, on, .. } => {
                terms.extend(equalities(on));
                let split = left.width();
                let pinned = |is_right: bool| {
                    let sides = terms.iter().filter_map(as_equality).flat_map(|(a, b, _)| [(a, b), (b, a)]);
                    let is_own = |column: &usize| (*column >= split) == is_right;
                    let own = sides.filter(|(_, other)| !other.columns().iter().any(is_own));
                    let columns = own.filter_map(|(own, _)| as_column(own)).filter(is_own);
                    BTreeSet::from_iter(columns.map(|column| if is_right { column - split } else { column }))
                };
                if !is_unique_on(left, &pinned(false)) && !is_unique_on(right, &pinned(true)) {
                    return true;
                }
                terms.retain(|term| term.columns().last() < Some(&split));
                unvisited.extend([(left, terms), (right, Vec::new())]);
            }
            other => unvisited.extend(other.inputs().into_iter().map(|input| (input, Vec::new()))),
        }
    }
    false
}
