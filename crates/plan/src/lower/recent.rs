//! Carries a bound on `now()` to the rows that it implies are recent too, so that a stream's old rows are not stored.
//!
//! - If `a.at` is within the last minute and `b.at >= a.at - '1 second'`, then `b.at` is within the last 61 seconds.
//! - If the newest row of a group is wanted only while it is recent, then no row that is not recent can matter.
//!
//! Both rules are exact. But a temporal filter stores each recent row, so they apply only where that is likely to be far
//! less than they save. See `journal/reserves.md`.

use std::time::Duration;

use deltaflow_ir::{Node, Operator, Relation, Route, RoutedInput, Window};
use deltaflow_model::{SortKey, Table, Type};
use deltaflow_scalar::{Comparison, Expr, Function};
use itertools::Itertools;

use super::context::Lowering;
use crate::clock::{Bound, as_timestamp, offset_from_column};
use crate::exprs::as_column;

/// A bound is carried only to a stream whose retention is at least this many times as long.
const RETENTIONS_PER_WINDOW: u32 = 16;
/// The longest bound that is carried below a top-k. Its groups may be few, and it then stores far less than the filter.
const MAX_WINDOW_BELOW_TOP: Duration = Duration::from_mins(5);

/// The bounds on the columns of one `input` of a join that its `filter` implies, by comparing them with other columns that
/// have bounds. The input's columns are numbered from `first`.
pub(super) fn bounds_across_join(input: &Relation, first: usize, filter: &[Expr]) -> Vec<Expr> {
    let bounds = Vec::from_iter(filter.iter().filter_map(recency));
    let mut implied = Vec::new();
    for ((later, later_micros), (earlier, earlier_micros)) in filter.iter().filter_map(ordered_instants) {
        let Some(own) = later.checked_sub(first).filter(|&own| own < input.width()) else { continue };
        let Some(&(_, micros)) = bounds.iter().find(|&&(column, _)| column == earlier) else { continue };
        // A stream that has a key is joined where it is stored.
        let is_copied = |table: &Table| table.stream_key().is_none();
        let is_bounded = bounds.iter().any(|&(column, _)| (first..first + input.width()).contains(&column));
        let micros = micros.checked_add(later_micros).and_then(|micros| micros.checked_sub(earlier_micros));
        if let Some(micros) = micros.filter(|_| !is_bounded)
            && stream_of(input, own).is_some_and(|(table, _)| is_copied(table) && far_outlasts(table, micros))
        {
            let at = Expr::Column(later, Type::TimestampTz);
            implied.push(Bound::Until(if micros == 0 { at } else { at.shift(Expr::bigint(micros)) }).as_term());
        }
    }
    implied
}

impl Lowering<'_> {
    /// If the newest rows of each group of `input`, which selects columns of a table, are wanted only while they are recent,
    /// takes that bound out of the `filter` and returns the rows that pass it. It does not if another query has all the
    /// rows ranked anyway.
    pub(super) fn only_recent(
        &mut self,
        input: &Relation,
        window: &Window,
        filter: &mut Vec<Expr>,
    ) -> Option<Relation> {
        let newest = window.order.first().filter(|key| key.descending && !window.group.is_empty())?;
        let (table, column) = stream_of(input, newest.column)?;
        // A null that came first would win, and then fail the filter.
        if input.types()[newest.column] != Type::TimestampTz || newest.nulls_first && table.fields[column].nullable {
            return None;
        }
        let is_brief = |micros| i128::from(micros) <= MAX_WINDOW_BELOW_TOP.as_micros().cast_signed();
        let applies = |(bounded, micros)| bounded == newest.column && is_brief(micros) && far_outlasts(table, micros);
        let bound = filter.iter().position(|term| recency(term).is_some_and(applies));

        // This sharing candidate stands for all the table's rows, ranked in these groups.
        let group = window.group.iter().filter_map(|&at| Some(stream_of(input, at)?.1)).sorted().collect();
        let node = RoutedInput { node: Node::Table(table.clone()).id(), route: Route::All };
        let order = vec![SortKey { column, ..*newest }];
        let ranked = Node::Number { input: node, group, order, ranking: window.ranking }.id();
        if self.shares(ranked, if bound.is_some() { 0.0 } else { 1.0 }) {
            self.used_candidates.insert(ranked);
            return None;
        }
        Some(input.clone().filter(filter.remove(bound?)))
    }
}

/// Reads `term` as `now() < column + micros`.
fn recency(term: &Expr) -> Option<(usize, i64)> {
    let Bound::Until(until) = Bound::of(term)? else { return None };
    offset_from_column(&until).filter(|_| !until.can_fail())
}

/// If `term` implies that one instant is no earlier than another, returns those, each as a column and an offset.
fn ordered_instants(term: &Expr) -> Option<((usize, i64), (usize, i64))> {
    let Expr::Call(Function::Compare(comparison), sides, _) = term else { return None };
    let instant = |side: &Expr| {
        let is_instant = side.ty() == Type::TimestampTz && !side.mentions_now();
        is_instant.then(|| offset_from_column(&as_timestamp(side.clone()))).flatten()
    };
    let (left, right) = instant(&sides[0]).zip(instant(&sides[1]))?;
    match comparison {
        Comparison::Ge | Comparison::Gt => Some((left, right)),
        Comparison::Le | Comparison::Lt => Some((right, left)),
        _ => None,
    }
}

/// If `relation` has rows of a table that only grows, and its `column` is one of that table's, returns both.
fn stream_of(mut relation: &Relation, mut column: usize) -> Option<(&Table, usize)> {
    loop {
        relation = match relation.operator() {
            Operator::Table(table) => return table.only_grows().then_some((table, column)),
            Operator::Filter { input, predicate } if !predicate.mentions_now() && !predicate.can_fail() => input,
            Operator::Project { input, exprs } if !exprs.iter().any(Expr::can_fail) => {
                column = as_column(&exprs[column])?;
                input
            }
            _ => return None,
        };
    }
}

/// Whether `table` holds its rows for far longer than so many `micros`.
fn far_outlasts(table: &Table, micros: i64) -> bool {
    let window = Duration::from_micros(micros.max(0).unsigned_abs());
    table.retention.is_none_or(|retention| retention / RETENTIONS_PER_WINDOW >= window)
}
