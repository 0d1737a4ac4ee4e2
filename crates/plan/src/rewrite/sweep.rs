//! Gives each left row the least or the greatest value among the right rows that meet one inequality, without pairs.
//!
//! The rows of both sides go into one window, partitioned by the join's keys, in an order in which the right rows that
//! match a left row are exactly those before it. For `r.t < l.t`, with right rows at 1 and 5 and left rows at 3 and 5:
//!
//! ```text
//! order          r1  l3  l5  r5
//! greatest r.t    1   1   1   5
//! ```
//!
//! Invariant: each left row comes out once for each of its copies, with nulls if it has no match.

use deltaflow_ir::{Edge, Fold, Framed, Framing, JoinType, Operator, Relation};
use deltaflow_model::{SortKey, Type};
use deltaflow_scalar::{Comparison, Expr};

use super::sides::{JoinedSides, SideKey, SideSplit, are_alike, filtered, is_less, uncanonical};
use crate::clock::is_instant;
use crate::exprs::{case, intern};

/// An inequality between a value of each side, or between a row of values of each side as in `(t, id) < (u, id)`.
#[derive(Clone)]
pub(super) struct SweepBound {
    /// The left and the right values, in a form that is stored in order. Each reads its own side's columns.
    pub(super) values: Vec<[Expr; 2]>,
    /// Whether the right rows that match are the lesser ones.
    pub(super) looks_back: bool,
    is_strict: bool,
}

/// A sweep that is being planned.
pub(super) struct SideSweep {
    left: Relation,
    /// The right rows that can match. The keys, the bound and the wanted values read their columns.
    pub(super) right: Relation,
    pub(super) keys: Vec<SideKey>,
    pub(super) bound: SweepBound,
    /// Each wanted value, and whether its greatest is wanted.
    extremes: Vec<(Expr, bool)>,
}

impl SweepBound {
    pub(super) fn of(term: &Expr, split: SideSplit) -> Option<Self> {
        if let Some((left, how, right)) = split.ordered(term) {
            let values = Expr::canonical_together(vec![left.clone(), split.on_right(right)]).try_into().ok()?;
            let is_strict = matches!(how, Comparison::Lt | Comparison::Gt);
            return Some(Self { values: vec![values], looks_back: !is_less(how), is_strict });
        }

        // A comparison of rows is `a < b OR (a = b AND rest)`, with the terms in any order.
        let Expr::Or(choices) = term else { return None };
        let ([first, Expr::And(tied)] | [Expr::And(tied), first]) = &choices[..] else { return None };
        let [this, that] = &tied[..] else { return None };
        let first = Self::of(first, split).filter(|first| first.is_strict && first.values.len() == 1)?;
        [[this, that], [that, this]].into_iter().find_map(|[tie, rest]| {
            let (left, how, right) = split.compared(tie)?;
            let is_tie = how == Comparison::Eq && [left.clone(), split.on_right(right)] == first.values[0];
            let rest = Self::of(rest, split).filter(|rest| is_tie && rest.looks_back == first.looks_back)?;
            Some(Self { values: [&first.values[..], &rest.values].concat(), ..rest })
        })
    }

    /// The right value that the rows are ordered by first.
    pub(super) fn time(&self) -> &Expr {
        &self.values[0][1]
    }

    /// Whether this extreme of `value` is the time of the nearest match.
    pub(super) fn is_nearest(&self, value: &Expr, is_greatest: bool) -> bool {
        uncanonical(value) == uncanonical(self.time()) && is_greatest == self.looks_back
    }
}

impl SideSweep {
    /// Begins a sweep of `join` by `bound`. The caller sees to the join's other comparisons, and also to its
    /// [left condition](JoinedSides::left_condition) if the join keeps the rows that have no match.
    pub(super) fn new(join: &JoinedSides, bound: SweepBound) -> Self {
        let keys = join.keys();
        let compared = keys.iter().filter(|key| !key.nulls_match).map(|key| &key.right).chain([bound.time()]);
        let right = join.right_rows().filter(Expr::and(compared.map(|value| !value.clone().test_null())));
        let left = match join.kind {
            JoinType::Inner | JoinType::Semi => filtered(join.left.clone(), join.left_condition()),
            _ => join.left.clone(),
        };
        Self { left, right, keys, bound, extremes: Vec::new() }
    }

    /// Asks for an extreme of `value`, which must be stored in order. Returns its column in [`Self::rows`].
    pub(super) fn extreme(&mut self, value: Expr, is_greatest: bool) -> Expr {
        let ty = value.ty();
        Expr::Column(self.left.width() + intern(&mut self.extremes, (value, is_greatest)), ty)
    }

    /// Whether a new right row is likely to cost no more than it would in `join`.
    ///
    /// The right rows hold running extremes too. A new row that is the greatest so far and comes early in the order
    /// revises them all, where the join would only meet the left rows, which may be few. That cannot happen to the
    /// nearest time. It is rare if new rows come last, and no loss if the sides have the same rows.
    pub(super) fn pays(&self, join: &JoinedSides) -> bool {
        fn source(mut side: &Relation) -> &Relation {
            while let Operator::Project { input, .. } | Operator::Distinct { input } = side.operator() {
                side = input;
            }
            side
        }
        let time = self.bound.time().ty();
        let is_like_time = is_instant(time) || self.extremes.iter().any(|(value, _)| are_alike(value.ty(), time));
        self.wants_only_nearest() || self.bound.looks_back && is_like_time || source(&self.left) == source(&join.right)
    }

    fn wants_only_nearest(&self) -> bool {
        self.extremes.iter().all(|(value, is_greatest)| self.bound.is_nearest(value, *is_greatest))
    }

    /// Each left row, followed by the extremes that were asked for.
    pub(super) fn rows(self) -> Relation {
        // Each column of the union is given as its value for a left row and its value for a right row.
        let mut columns = Vec::from_iter(self.keys.iter().map(|key| [key.left.clone(), key.right.clone()]));
        let mut order = Vec::new();
        for (at, [left, right]) in self.bound.values.iter().enumerate() {
            // Among rows that tie so far, one with a null matches none. So it goes before or after them all.
            if at > 0 {
                let place = |value: &Expr, place| case(value.clone().test_null(), Expr::bigint(place), Expr::bigint(0));
                order.push(SortKey::ascending(columns.len()));
                columns.push([place(left, -1), place(right, 1)]);
            }
            order.push(SortKey { column: columns.len(), descending: !self.bound.looks_back, nulls_first: true });
            columns.push([left.clone(), right.clone()]);
        }
        let marker = columns.len();
        order.push(SortKey { column: marker, descending: false, nulls_first: self.bound.is_strict });
        columns.push([Expr::null(Type::Bool), Expr::boolean(true)]);

        // Neither kind of call makes the window store further columns to break its ties.
        let mut calls = Vec::new();
        for (value, is_greatest) in &self.extremes {
            let column = match value == self.bound.time() && self.wants_only_nearest() {
                true => self.keys.len(),
                false => intern(&mut columns, [Expr::null(value.ty()), value.clone()]),
            };
            let (fold, end) = match is_greatest {
                _ if self.wants_only_nearest() => (Fold::Last { column, marker: Some(marker) }, Edge::Rows(0)),
                true => (Fold::Greatest(column), Edge::Ties(0)),
                false => (Fold::Least(column), Edge::Ties(0)),
            };
            calls.push(Framed { fold, start: Edge::Unbounded, end });
        }
        let first_kept = columns.len();
        columns.extend(self.left.columns().into_iter().map(|column| [column.clone(), Expr::null(column.ty())]));

        let (of_left, of_right) = columns.into_iter().map(|[left, right]| (left, right)).unzip();
        let inputs = vec![self.left.project(of_left), self.right.project(of_right)];
        let framing = Framing { group: (0..self.keys.len()).collect(), order, calls };
        let both = Relation::from(Operator::Union { inputs }).framed(framing);
        both.clone().filter(both.column(marker).test_null()).select(first_kept..both.width())
    }
}
