//! Finds the barriers of a relation: the parts into which no request is pushed.
//!
//! Pushing requests down makes copies. A part is lowered once for each of its readers, and a projected expression is
//! inlined once for each mention. Nested a few dozen deep, either takes exponential time. A barrier is lowered once,
//! with all its rows and columns, so planning takes time in proportion to the query's text.

use std::collections::{HashMap, HashSet};

use deltaflow_ir::{Operator, Relation};
use deltaflow_scalar::Expr;

use crate::clock::turning_points;

/// A part with several readers becomes a barrier if it has more operators than this.
const MAX_OPERATORS: usize = 64;
/// A part becomes a barrier if inlining would give one of its columns more terms than this.
const MAX_TERMS: usize = 500;

/// The size of a part, with everything down to the nearest barriers inlined.
struct Bulk {
    operators: usize,
    /// The number of terms in each column's expression.
    terms: Vec<usize>,
}

/// Returns the barriers among the parts of `root`, and those of them that are barriers only because they use `now()`.
pub(super) fn find(root: &Relation) -> [HashSet<Relation>; 2] {
    let parts = root.parts();
    let mut readers: HashMap<&Relation, usize> = HashMap::new();
    for input in parts.iter().flat_map(|part| part.operator().inputs()) {
        *readers.entry(input).or_default() += 1;
    }
    let mut barriers = HashSet::new();
    let mut for_now = HashSet::new();
    let mut bulks = HashMap::new();
    for part in parts {
        let mut bulk = Bulk::of(part, &bulks);
        let is_copied = readers.get(part).is_some_and(|&count| count > 1) && bulk.operators > MAX_OPERATORS;
        if is_copied || bulk.terms.iter().any(|&terms| terms > MAX_TERMS) {
            barriers.insert(part.clone());
            bulk = Bulk { operators: 1, terms: vec![1; part.width()] };
        } else if projects_now(part) {
            barriers.insert(part.clone());
            for_now.insert(part.clone());
        }
        bulks.insert(part, bulk);
    }
    [barriers, for_now]
}

/// Whether `part` is a projection that uses `now()` in a solvable way. Its columns may be keys of a join, which they could
/// not be if they were inlined into the join's condition. An unsolvable projection such as `now() - at` is still inlined,
/// since the comparison that reads it may make it solvable.
pub(super) fn projects_now(part: &Relation) -> bool {
    let Operator::Project { exprs, .. } = part.operator() else { return false };
    exprs.iter().any(Expr::mentions_now) && exprs.iter().all(|expr| turning_points(expr).is_some())
}

impl Bulk {
    fn of(part: &Relation, known: &HashMap<&Relation, Self>) -> Self {
        let inputs: Vec<&Self> = part.operator().inputs().into_iter().map(|input| &known[input]).collect();
        let terms = match part.operator() {
            Operator::Project { exprs, .. } => exprs.iter().map(|expr| inputs[0].terms_of(expr)).collect(),
            Operator::Filter { .. } | Operator::Join { .. } => {
                inputs.iter().flat_map(|input| input.terms.iter().copied()).take(part.width()).collect()
            }

            // The other operators may turn a filter on any output column into a filter on any input column.
            _ => vec![inputs.iter().flat_map(|input| &input.terms).copied().max().unwrap_or(1); part.width()],
        };
        Self { operators: 1 + inputs.iter().map(|input| input.operators).sum::<usize>(), terms }
    }

    fn terms_of(&self, expr: &Expr) -> usize {
        match expr {
            Expr::Column(index, _) => self.terms[*index],
            _ => 1 + expr.children().map(|child| self.terms_of(child)).sum::<usize>(),
        }
    }
}
