//! Rewrites the queries that would list every pair of rows, or visit every row at every change, for a small answer.
//!
//! Each module has one rule, and states the conditions under which it is exact. See `journal/quadratic-plans.md`.
//!
//! Invariant: a rule changes neither the rows of a query nor how its ties are broken. Nor does it make a row without a match fail.

mod ages;
mod arrays;
mod differences;
mod elapsed;
mod extremes;
mod hops;
mod leading;
mod means;
mod nearest;
mod panes;
mod periods;
mod prefixes;
mod ranks;
mod sides;
mod sweep;
mod witnesses;

use deltaflow_ir::{Aggregate, AggregateFunction, JoinType, Operator, Ranking, Relation};
use deltaflow_scalar::{Expr, Function, TextFunction};

pub(crate) use self::ages::order_without_clock;
pub(crate) use self::elapsed::ElapsedUnits;
pub(crate) use self::leading::{cap_frames, under_limit};
pub(crate) use self::panes::HopPanes;
pub(crate) use self::periods::{PeriodCase, implied_bounds, period_cases, without_overflow};
pub(crate) use self::ranks::cap_behind_expression;
pub(crate) use self::sides::fails_only_by_overflow;

/// Applies the rules for joins and for hopping windows to a prepared relation.
///
/// It runs after literals have become parameters, since a parameter cannot be lifted through the union of a sweep.
/// It also runs after failing rows have been matched with their partners, which a sweep would hide.
pub(crate) fn avoid_pairs(relation: &Relation) -> Relation {
    if !relation.parts().iter().any(|part| matches!(part.operator(), Operator::Join { .. } | Operator::Union { .. })) {
        return relation.clone();
    }
    rewrite_parts(relation, |part| match part.operator() {
        Operator::Join { kind: JoinType::Semi | JoinType::Anti, .. } => {
            arrays::join_on_elements(part).or_else(|| witnesses::of_exists(part))
        }
        Operator::Join { .. } | Operator::Filter { .. } => arrays::join_on_elements(part),
        Operator::Distinct { input } => witnesses::of_distinct(input),
        Operator::Aggregate { input, keys, aggregates } => {
            extremes::of_groups(input, keys, aggregates).or_else(|| panes::count_first_panes(input, keys, aggregates))
        }
        Operator::Top { input, window, offset, limit: Some(limit) } => {
            nearest::candidates(input, window, offset.saturating_add(*limit))
                .map(|fewer| part.operator().map_inputs(|_| fewer.clone()).into())
        }
        _ => None,
    })
}

/// Whether some rule finds the pairs of a join by a call of `function` on its two sides, even if that call can fail.
pub(crate) fn may_narrow_join(function: Function) -> bool {
    matches!(
        function,
        Function::Subtract | Function::Array(_) | Function::Text(TextFunction::Like | TextFunction::StartsWith)
    )
}

/// Applies the rules that have to see the query before its failing rows are set apart.
pub(crate) fn before_errors_travel(relation: &Relation) -> Relation {
    let has = |test: fn(&Operator) -> bool| relation.parts().into_iter().any(|part| test(part.operator()));
    let has_frames = has(|operator| matches!(operator, Operator::Frames { .. }));
    let has_union = has(|operator| matches!(operator, Operator::Union { .. }));
    rewrite_parts(relation, |part| {
        let only_ends = |input: &Relation, read: Vec<Expr>| {
            leading::only_ends(input, &read).map(|fewer| part.operator().map_inputs(|_| fewer.clone()).into())
        };
        let is_extreme = |call: &Aggregate| matches!(call.function, AggregateFunction::Min | AggregateFunction::Max);
        match part.operator() {
            Operator::Filter { input, predicate } => means::forgive_compared_value(input, predicate),
            Operator::Distinct { input } if has_frames => only_ends(input, input.columns()),
            Operator::Top { input, window, offset: 0, limit: Some(1) }
                if has_frames && window.ranking == Ranking::RowNumber =>
            {
                only_ends(input, input.columns())
            }
            Operator::Aggregate { input, keys, aggregates } => {
                let read = keys.iter().map(|&key| input.column(key));
                let read = read.chain(aggregates.iter().flat_map(Aggregate::exprs).cloned());
                let fewer = (has_frames && aggregates.iter().all(is_extreme)).then(|| only_ends(input, read.collect()));
                fewer.flatten().or_else(|| has_union.then(|| hops::for_panes(input, keys, aggregates))?)
            }
            _ => None,
        }
    })
}

/// Replaces each part of `relation` for which `rule` gives another, from the leaves up.
fn rewrite_parts(relation: &Relation, rule: impl Fn(&Relation) -> Option<Relation>) -> Relation {
    relation.rewrite(|original, operator| {
        let part = if original.operator().inputs() == operator.inputs() { original.clone() } else { operator.into() };
        rule(&part).unwrap_or(part)
    })
}
