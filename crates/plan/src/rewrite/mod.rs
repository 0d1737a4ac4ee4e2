//! Rewrites the queries that would list every pair of rows, or visit every row at every change, for a small answer.
//!
//! Each module has one rule, and states the conditions under which it is exact. See `journal/quadratic-plans.md`.
//!
//! Invariant: a rule changes neither the rows of a query nor how its ties are broken. It may compute arithmetic that can
//! only overflow for rows that have no match, as a band join does, but nothing else that can fail.

mod ages;
mod arrays;
mod differences;
mod extremes;
mod nearest;
mod periods;
mod ranks;
mod sides;
mod sweep;
mod witnesses;

use deltaflow_ir::{JoinType, Operator, Relation};

pub(crate) use self::ages::order_without_clock;
pub(crate) use self::periods::{PeriodCase, implied_bounds, period_cases};
pub(crate) use self::ranks::cap_behind_expression;
pub(crate) use self::sides::fails_only_by_overflow;

/// Applies the rules for joins to a prepared relation.
///
/// It runs after literals have become parameters, since a parameter cannot be lifted through the union of a sweep.
pub(crate) fn avoid_pairs(relation: &Relation) -> Relation {
    if !relation.parts().iter().any(|part| matches!(part.operator(), Operator::Join { .. })) {
        return relation.clone();
    }
    relation.rewrite(|original, operator| {
        let part = if original.operator().inputs() == operator.inputs() { original.clone() } else { operator.into() };
        let rewritten = match part.operator() {
            Operator::Join { kind: JoinType::Semi | JoinType::Anti, .. } => {
                arrays::join_on_elements(&part).or_else(|| witnesses::of_exists(&part))
            }
            Operator::Join { .. } | Operator::Filter { .. } => arrays::join_on_elements(&part),
            Operator::Distinct { input } => witnesses::of_distinct(input),
            Operator::Aggregate { input, keys, aggregates } => extremes::of_groups(input, keys, aggregates),
            Operator::Top { input, window, offset, limit: Some(limit) } => {
                nearest::candidates(input, window, offset.saturating_add(*limit))
                    .map(|fewer| part.operator().map_inputs(|_| fewer.clone()).into())
            }
            _ => None,
        };
        rewritten.unwrap_or(part)
    })
}
