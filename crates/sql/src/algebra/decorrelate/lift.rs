//! Moves correlated conditions up through a relation, until they can be the condition of a join.
//!
//! Any condition passes through filters, projections and inner joins. Only an equality passes through a grouping
//! operator, by becoming one more of its keys: `max(x) WHERE k = outer.k` is `max(x) GROUP BY k`, joined on `k`.

use std::collections::HashMap;

use deltaflow_ir::{JoinType, Operator, Relation};
use deltaflow_scalar::{Comparison, Expr, Function};
use itertools::Itertools;

use super::{Correlation, LiftedRows, for_each_key, or_empty, shifted};
use crate::algebra::cardinality::reads_row;
use crate::algebra::rows::{expressions, joined};
use crate::algebra::{project, size};

/// The maximum number of parts in a lifted expression. Lifting inlines projections, which can double an expression at
/// each step.
const MAX_OUTPUT_SIZE: usize = 200;

impl Correlation<'_> {
    /// Lifts the whole inner relation, or returns `None` if some condition cannot be moved to the top.
    pub(super) fn lift(&self) -> Option<LiftedRows> {
        self.lift_part(self.inner)
    }

    /// Lifts an aggregation without `GROUP BY`, which has a row even where no row meets the condition. So the result
    /// must be left-joined, and its outputs are also right for an outer row that finds no match.
    pub(super) fn lift_total(&self) -> Option<LiftedRows> {
        let (total, exprs) = match self.inner.operator() {
            Operator::Project { input, exprs } => (input, exprs.clone()),
            _ => (self.inner, self.inner.columns()),
        };
        let Operator::Aggregate { input, keys, aggregates } = total.operator() else { return None };
        if !keys.is_empty() || !self.parts.contains(&input) {
            return None;
        }
        let mut lifted = self.lift_grouping(total, self.lift_part(input)?)?;
        lifted.outputs = aggregates.iter().zip(lifted.outputs).map(|(call, value)| or_empty(call, value)).collect();
        Some(LiftedRows { outputs: exprs.into_iter().map(|expr| lifted.read(expr)).collect(), ..lifted })
    }

    /// Lifts the part `root` of the inner relation, working from its leaves upwards.
    pub(super) fn lift_part(&self, root: &Relation) -> Option<LiftedRows> {
        let mut done: HashMap<&Relation, LiftedRows> = HashMap::new();
        let whole = |relation: &Relation| LiftedRows::after_keys(relation.clone(), 0, Vec::new());
        for part in self.parts.iter().take_while_inclusive(|part| **part != root) {
            let lifted = self.lift_operator(part, |input| done.get(input).cloned().unwrap_or_else(|| whole(input)))?;
            if lifted.outputs.iter().any(|output| size(output) > MAX_OUTPUT_SIZE) {
                return None;
            }
            done.insert(part, lifted);
        }
        Some(done.remove(root).unwrap_or_else(|| whole(root)))
    }

    fn lift_operator(&self, part: &Relation, lifted: impl Fn(&Relation) -> LiftedRows) -> Option<LiftedRows> {
        match part.operator() {
            Operator::Filter { input, predicate } => {
                let mut input = lifted(input);
                let (correlated, local) = self.split(input.read(predicate.clone()));
                if !local.is_empty() {
                    input.relation = input.relation.filter(Expr::and(local));
                }
                input.condition.extend(correlated);
                Some(input)
            }
            Operator::Project { input, exprs } => {
                let input = lifted(input);
                Some(LiftedRows { outputs: exprs.iter().map(|expr| input.read(expr.clone())).collect(), ..input })
            }
            Operator::Join { right, kind, .. } if *kind != JoinType::Inner && self.parts.contains(&right) => None,
            Operator::Join { kind: JoinType::Full, .. } => None,
            Operator::Join { left, right, kind, on } => self.lift_join(lifted(left), lifted(right), *kind, on),
            Operator::Aggregate { keys, .. } if keys.is_empty() => None,
            Operator::Aggregate { input, .. } | Operator::Distinct { input } => self.lift_grouping(part, lifted(input)),
            Operator::Top { input, .. } | Operator::Number { input, .. } => self.lift_grouping(part, lifted(input)),
            Operator::Frames { input, .. } | Operator::Series { input, .. } => self.lift_grouping(part, lifted(input)),
            _ => None,
        }
    }

    fn lift_join(&self, left: LiftedRows, right: LiftedRows, kind: JoinType, on: &Expr) -> Option<LiftedRows> {
        let left_outputs = left.outputs.len();
        let shift = left.relation.width();
        let mut both = left;
        both.outputs.extend(right.outputs.into_iter().map(|output| shifted(output, shift)));
        both.condition.extend(right.condition.into_iter().map(|term| shifted(term, shift)));
        let (correlated, local) = self.split(both.read(on.clone()));
        if kind != JoinType::Inner && !correlated.is_empty() {
            return None;
        }
        if matches!(kind, JoinType::Semi | JoinType::Anti) {
            both.outputs.truncate(left_outputs);
        }
        both.condition.extend(correlated);
        Some(LiftedRows { relation: joined(both.relation, right.relation, kind, Expr::and(local)), ..both })
    }

    /// Lifts conditions through a grouping operator. Each one that reads the row must be an equality, whose inner side
    /// becomes a key.
    fn lift_grouping(&self, part: &Relation, input: LiftedRows) -> Option<LiftedRows> {
        if expressions(part).into_iter().chain(&input.outputs).any(|expr| self.touches(expr)) {
            return None;
        }
        let mut keys = Vec::new();
        let mut condition = Vec::new();
        for term in input.condition {
            if reads_row(&term) {
                let (key, _, outer) = self.compared(term).filter(|(_, how, _)| *how == Comparison::Eq)?;
                condition.push(Expr::Column(keys.len(), key.ty()).compare(Comparison::Eq, outer));
                keys.push(key);
            } else {
                condition.push(term);
            }
        }
        let count = keys.len();
        let keyed = project(input.relation, [keys, input.outputs].concat());
        Some(LiftedRows::after_keys(for_each_key(part, keyed, count, |expr| shifted(expr, count)), count, condition))
    }

    /// Splits a comparison of an inner value with an outer value into the inner side, the operator and the outer side.
    pub(super) fn compared(&self, term: Expr) -> Option<(Expr, Comparison, Expr)> {
        let Expr::Call(Function::Compare(how), sides, _) = term else { return None };
        let (left, right) = sides.into_iter().collect_tuple()?;
        let (inner, how, outer) = if reads_row(&left) { (left, how, right) } else { (right, how.flipped(), left) };
        (!self.touches(&inner) && !reads_row(&outer)).then_some((inner, how, outer))
    }

    /// Splits a predicate into the conjuncts that are correlated and those that are not.
    fn split(&self, predicate: Expr) -> (Vec<Expr>, Vec<Expr>) {
        predicate.conjuncts().into_iter().partition(|term| self.touches(term))
    }
}
