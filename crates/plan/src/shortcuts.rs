//! Rewrites queries in which one change would touch every row, although few rows of the answer depend on it.

use deltaflow_ir::{Aggregate, AggregateFunction, JoinType, Operator, Ranking, Relation, Window};
use deltaflow_model::{SortKey, Type};
use deltaflow_scalar::{Expr, Function};

use crate::exprs::{as_column, inline, intern};
use crate::prepare::cap;

/// Returns `input` with fewer rows, among which are still those in the first `places` of each group of `window`.
///
/// In `SELECT v / sum(v) OVER () FROM s ORDER BY v LIMIT 10`, every row is joined with the total. With a top 10 below
/// that join, a new total meets ten rows. And `ORDER BY rank LIMIT 10` needs only the ranks up to 10.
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
        Operator::Number { input, .. } if window.group.is_empty() && window.ranking != Ranking::DenseRank => {
            let is_by_rank = as_column(terms.first()?) == Some(input.width()) && !window.order[0].descending;
            is_by_rank.then(|| cap(relation, input.width(), places))?
        }
        _ => None,
    }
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
