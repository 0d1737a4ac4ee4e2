//! Computes `min` and `max` under an inequality by a sweep, as in `(SELECT max(r.t) FROM r WHERE r.t < l.t)`.
//!
//! The groups must depend on the left row alone. A group's extreme is then the extreme of those of its left rows, so
//! the grouping stays as it is, and reads one row for each left row. Copies of a row make no difference to an extreme.
//!
//! A sweep compares values as they are stored, so it is not used for one that has several forms, as `1.0` and `1.00` do.
//! That case and a second bound are left to `nearest.rs`, which keeps every pair that ties for the extreme.

use deltaflow_ir::{Aggregate, AggregateFunction, JoinType, Ranking, Relation};
use deltaflow_model::SortKey;
use deltaflow_scalar::Expr;
use itertools::Itertools;

use super::nearest::first_pairs;
use super::sides::{JoinedSides, inline_small, is_harmless};
use super::sweep::{SideSweep, SweepBound};
use crate::exprs::case;

/// Rewrites the aggregation of some `pairs`.
pub(super) fn of_groups(pairs: &Relation, keys: &[usize], calls: &[Aggregate]) -> Option<Relation> {
    let is_extreme = |call: &Aggregate| matches!(call.function, AggregateFunction::Min | AggregateFunction::Max);
    if keys.is_empty() || calls.is_empty() || !calls.iter().all(is_extreme) {
        return None;
    }
    let mut join = JoinedSides::of(pairs).filter(JoinedSides::can_summarize)?;
    let read = keys.iter().map(|&key| pairs.column(key)).chain(calls.iter().map(Aggregate::filtered_argument));
    join.columns = inline_small(&read.collect_vec(), &join.columns)?;
    let wants_greatest = calls.iter().map(|call| call.function == AggregateFunction::Max).collect_vec();

    let fewer = join.both_ways().find_map(|join| {
        let (group, arguments) = join.columns.split_at(keys.len());
        let has_pairs = matches!(join.kind, JoinType::Inner | JoinType::Left);
        if !has_pairs || !group.iter().all(|key| join.split().is_left(key)) {
            return None;
        }
        one_row_each(&join, keys.len(), &wants_greatest).or_else(|| {
            let of_right = arguments.iter().zip(&wants_greatest).filter(|(value, _)| !join.split().is_left(value));
            let (value, &descending) = of_right.exactly_one().ok()?;
            first_pairs(&join, value, SortKey { column: 0, descending, nulls_first: false }, Ranking::Rank, 1)
        })
    })?;
    let calls = calls.iter().zip(keys.len()..).map(|(call, at)| Aggregate::new(call.function, fewer.column(at)));
    Some(fewer.clone().aggregate((0..keys.len()).collect(), calls.collect()))
}

/// The columns of `join` once for each left row that it keeps, with their extremes for those after the first `keys`.
fn one_row_each(join: &JoinedSides, keys: usize, wants_greatest: &[bool]) -> Option<Relation> {
    let split = join.split();
    let bound = SweepBound::of(join.comparisons().into_iter().exactly_one().ok()?, split)?;
    let mut sweep = SideSweep::new(join, bound.clone());
    let mut columns = join.columns.clone();
    for (value, &is_greatest) in columns[keys..].iter_mut().zip(wants_greatest).filter(|(it, _)| !split.is_left(it)) {
        // A left join also computes the value for the nulls that pad a row.
        let ignores_padding = join.kind == JoinType::Inner || value.propagates_null(&|column| column >= split.0);
        if !(split.is_right(value) && is_harmless(value) && value.clone().canonical() == *value && ignores_padding) {
            return None;
        }
        *value = sweep.extreme(split.on_right(value), is_greatest);
        if join.kind == JoinType::Left {
            *value = case(join.left_condition(), value.clone(), Expr::null(value.ty())).fold();
        }
    }
    let is_kept = match join.kind {
        JoinType::Inner => !sweep.extreme(bound.time().clone(), bound.looks_back).test_null(),
        _ => Expr::boolean(true),
    };
    (columns != join.columns && sweep.pays(join)).then(|| sweep.rows().filter(is_kept).project(columns))
}
