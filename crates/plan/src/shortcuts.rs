//! Rewrites queries in which one change would touch every row, although few rows of the answer depend on it.

use deltaflow_ir::{Aggregate, AggregateFunction, Framed, Framing, JoinType, Operator, Ranking, Relation, Window};
use deltaflow_model::{SortKey, Type};
use deltaflow_scalar::{Expr, Function};

use crate::exprs::{as_column, inline, intern};
use crate::lower::may_really_fail;
use crate::prepare::cap;
use crate::rewrite::under_limit;

/// Returns `input` with fewer rows, among which are still those in the first `places` of each group of `window`.
///
/// In `SELECT v / sum(v) OVER () FROM s ORDER BY v LIMIT 10`, every row is joined with the total. With a top 10 below
/// that join, a new total meets ten rows. And `ORDER BY rank LIMIT 10` needs only the ranks up to 10, as does a
/// limit by the order of the ranks.
pub(crate) fn limit_early(input: Relation, window: &Window, places: u64) -> Relation {
    // The columns that break ties are part of the order.
    let mut window = window.clone();
    let declared = window.group.len() + window.order.len();
    if window.ranking == Ranking::RowNumber {
        let keys = window.keys();
        window.order.extend((0..input.width()).filter(|column| !keys.contains(column)).map(SortKey::ascending));
    }
    let columns = window.group.iter().copied().chain(window.order.iter().map(|key| key.column));
    let terms = Vec::from_iter(columns.map(|column| input.column(column)));
    limited(&input, &window, &terms, declared, places).unwrap_or(input)
}

/// Does the work of [`limit_early`]. The `terms` compute the window's group and then its order from `relation`. Those
/// after the first `declared` only break ties.
fn limited(relation: &Relation, window: &Window, terms: &[Expr], declared: usize, places: u64) -> Option<Relation> {
    match relation.operator() {
        Operator::Project { input, exprs } => {
            let terms = Vec::from_iter(terms.iter().map(|term| inline(term, exprs)));
            Some(limited(input, window, &terms, declared, places)?.project(exprs.clone()))
        }
        Operator::Join { left, right, kind: JoinType::Inner, on } if *on == Expr::boolean(true) && is_total(right) => {
            let is_early = |term: &&Expr| {
                term.columns().iter().all(|&column| column < left.width()) && !term.can_fail() && !term.mentions_now()
            };
            let terms = &terms[..terms.iter().take_while(is_early).count()];
            if terms.len() < declared {
                return None;
            }
            let fewer = limited(left, window, terms, declared, places)
                .unwrap_or_else(|| first_places(left, window, terms, places));
            Some(fewer.join(right.clone(), JoinType::Inner, on.clone()))
        }
        Operator::Number { input, window: Window { group, order, ranking } } => {
            let framing =
                Framing { group: group.clone(), order: order.clone(), calls: vec![Framed::ranking(*ranking)] };
            limited_window(relation, input, &framing, window, terms, places)
        }
        Operator::Frames { input, framing } => limited_window(relation, input, framing, window, terms, places),
        _ => None,
    }
}

/// Does the work of [`limited`] for a `relation` that applies `framing` to `input`. The limit may be by a rank of the window, or
/// by the window's own order.
fn limited_window(
    relation: &Relation,
    input: &Relation,
    framing: &Framing,
    window: &Window,
    terms: &[Expr],
    places: u64,
) -> Option<Relation> {
    let is_ascending = window.order.first().is_some_and(|key| !key.descending);
    if let Some(result) = as_column(terms.first()?).filter(|&column| column >= input.width())
        && is_ascending
        && window.group.is_empty()
        && window.ranking != Ranking::DenseRank
    {
        return cap(relation, result, places);
    }
    let fewer = under_limit(input, framing, window, terms, places).filter(|_| !terms.iter().any(may_really_fail))?;
    Some(relation.operator().map_inputs(|_| fewer.clone()).into())
}

/// The rows of `relation` in the first `places` of `window`, whose group and order are computed by `terms`. If the
/// terms end before the order does, all the rows that tie on them are kept.
fn first_places(relation: &Relation, window: &Window, terms: &[Expr], places: u64) -> Relation {
    let mut columns = relation.columns();
    let mut group = Vec::from_iter(terms.iter().map(|term| intern(&mut columns, term.clone())));
    let order = group.split_off(window.group.len());
    let order = std::iter::zip(order, &window.order).map(|(column, key)| SortKey { column, ..*key }).collect();
    let ranking = if window.ranking == Ranking::RowNumber { Ranking::Rank } else { window.ranking };
    let window = Window { group, order, ranking };
    let top = Operator::Top { input: relation.clone().project(columns), window, offset: 0, limit: Some(places) };
    Relation::from(top).select(0..relation.width())
}

/// Whether `relation` is an aggregate without keys, which always has exactly one row.
fn is_total(relation: &Relation) -> bool {
    match relation.operator() {
        Operator::Project { input, .. } => is_total(input),
        operator => matches!(operator, Operator::Aggregate { keys, .. } if keys.is_empty()),
    }
}

/// Builds an aggregation in which the clock is read once for each group, where the calls allow it.
///
/// `max(now() - at)` becomes `now() - min(at)`, which does not visit every row whenever the clock moves.
pub(crate) fn aggregate_before_clock(input: Relation, keys: Vec<usize>, mut calls: Vec<Aggregate>) -> Relation {
    let is_time = |expr: &Expr| expr.ty() == Type::TimestampTz && !expr.mentions_now();
    let mut moved = Vec::new();
    for (column, call) in (keys.len()..).zip(&mut calls) {
        let opposite = match call.function {
            AggregateFunction::Min => AggregateFunction::Max,
            AggregateFunction::Max => AggregateFunction::Min,
            _ => continue,
        };
        let Expr::Call(Function::Subtract, operands, ty) = &call.argument else { continue };
        let extreme = Expr::Column(column, Type::TimestampTz);
        let (function, time, operands) = match &operands[..] {
            [Expr::Now, time] if is_time(time) => (opposite, time.clone(), vec![Expr::Now, extreme]),
            [time, Expr::Now] if is_time(time) => (call.function, time.clone(), vec![extreme, Expr::Now]),
            _ => continue,
        };
        moved.push((column, Expr::Call(Function::Subtract, operands, *ty)));
        call.function = function;
        call.argument = time;
    }
    let groups = input.aggregate(keys, calls);
    if moved.is_empty() {
        return groups;
    }
    let mut columns = groups.columns();
    moved.into_iter().for_each(|(column, difference)| columns[column] = difference);
    groups.project(columns)
}
