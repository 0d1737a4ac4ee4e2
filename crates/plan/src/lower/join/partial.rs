//! Semi, anti and outer joins: those that ask whether a row has a match at all.
//!
//! An outer join is the inner join, together with the unmatched rows padded with nulls. The request is applied to
//! each of those apart, so `LEFT JOIN ... WHERE right.id IS NULL` comes down to an anti join with no rule of its own.

use std::ops::Range;

use deltaflow_scalar::{Expr, Map};

use super::{Key, take_left_terms, take_right_terms};
use crate::exprs::{as_equality, columns_of, conjuncts, same, simplify};
use crate::lower::{Lowering, Needed, Stream, columns_read};
use crate::{JoinKind, JoinType, Relation};

impl Lowering<'_> {
    pub(in crate::lower) fn lower_partial_join(
        &mut self,
        left: &Relation,
        right: &Relation,
        kind: JoinType,
        on: &Expr,
        mut request: Map,
    ) -> Stream {
        if let Some(tighter) = tighten(left, right, kind, on, &request.filter) {
            return self.lower(&tighter, request);
        }
        let (mut terms, split) = (conjuncts([on.clone()]), left.width());
        let (mut left_filter, mut right_filter) = (Vec::new(), Vec::new());
        if kind != JoinType::Full {
            left_filter.extend(request.filter.extract_if(.., |term| can_sink(term, split)));
            right_filter = take_right_terms(&mut terms, split);
        }
        if kind == JoinType::Semi {
            left_filter.extend(take_left_terms(&mut terms, split));
        }

        let needed = Needed::new(&columns_read(&request) | &columns_of(&terms));
        let (of_left, of_right) = needed.0.split_at(needed.0.partition_point(|&column| column < split));
        let left = self.lower(left, Needed(of_left.to_vec()).request(left, left_filter));
        let of_right = Needed(of_right.iter().map(|column| column - split).collect());
        let right = self.lower(right, of_right.request(right, right_filter));
        let terms = self.simplify_condition(&left, &right, terms.iter().map(|term| needed.relocate(term)));

        let branches = match kind {
            JoinType::Semi => vec![self.matching(left, right, terms, JoinKind::Semi)],
            JoinType::Anti => vec![self.matching(left, right, terms, JoinKind::Anti)],
            _ => self.outer_branches(&left, &right, &terms, kind),
        };
        let request = needed.relocate_map(&request);
        let branches = branches.into_iter().map(|branch| self.apply(branch, request.clone())).collect();
        self.union(branches)
    }

    /// `NOT IN` comes with tests for nulls, which mostly cannot be there.
    fn simplify_condition(&self, left: &Stream, right: &Stream, terms: impl Iterator<Item = Expr>) -> Vec<Expr> {
        let nullable_in = |side: &Stream| side.columns().iter().map(|column| self.is_nullable(side, column)).collect();
        let nullable = [nullable_in(left), nullable_in(right)].map(|side: Vec<bool>| side).concat();
        conjuncts(terms.map(|term| simplify(term, &|column| nullable[column])))
    }

    fn outer_branches(&mut self, left: &Stream, right: &Stream, terms: &[Expr], kind: JoinType) -> Vec<Stream> {
        let nulls = |side: &Stream| side.types().into_iter().map(Expr::null).collect::<Vec<_>>();
        let mut branches = vec![self.join_on(left.clone(), right.clone(), terms)];
        let alone = self.matching(left.clone(), right.clone(), terms.to_vec(), JoinKind::Anti);
        branches.push(self.project(alone, [left.columns(), nulls(right)].concat()));
        if kind == JoinType::Full {
            let terms = terms.iter().map(|term| swap_sides(term, left.width(), right.width())).collect();
            let alone = self.matching(right.clone(), left.clone(), terms, JoinKind::Anti);
            branches.push(self.project(alone, [nulls(left), right.columns()].concat()));
        }
        branches
    }

    /// The left rows that have a match, for a semi join, or that have none.
    fn matching(&mut self, left: Stream, right: Stream, mut terms: Vec<Expr>, kind: JoinKind) -> Stream {
        if let ([Expr::Or(choices)], JoinKind::Anti) = (&terms[..], kind) {
            let unmatched = |left, choice: &Expr| self.matching(left, right.clone(), conjuncts([choice.clone()]), kind);
            return choices.iter().fold(left, unmatched);
        }
        let right = self.filter(right, take_right_terms(&mut terms, left.width()));
        let mut residue = terms.clone();
        let mut keys = Key::take_all(&mut residue, left.width());
        if !residue.is_empty() {
            let (matched, terms) = self.matched_values(&left, right, &terms);
            return self.matching(left, matched, terms, kind);
        }
        let right = self.project(right, keys.iter().map(|key| key.right.clone()).collect());
        let right = self.distinct(right);
        for (at, key) in keys.iter_mut().enumerate() {
            key.right = right.column(at);
        }
        self.join(left, right, keys, kind)
    }

    /// Whether a row matches depends only on the columns that `terms` read. Returns the values of those that do, and
    /// the plain equalities that find a left row's values among them.
    fn matched_values(&mut self, left: &Stream, right: Stream, terms: &[Expr]) -> (Stream, Vec<Expr>) {
        let needed = Needed::new(columns_of(terms));
        let (of_left, of_right) = needed.0.split_at(needed.0.partition_point(|&column| column < left.width()));
        let values = self.distinct(left.select(of_left.iter().copied()));
        let right = right.select(of_right.iter().map(|column| column - left.width()));
        let pairs = self.join_on(values, right, &terms.iter().map(|term| needed.relocate(term)).collect::<Vec<_>>());
        let finds = |(at, &column)| same(left.column(column), pairs.column(at).remap(|at| left.width() + at));
        (pairs.select(0..of_left.len()), of_left.iter().enumerate().map(finds).collect())
    }
}

/// An outer join need not pad the rows that `filter` would then remove.
fn tighten(left: &Relation, right: &Relation, kind: JoinType, on: &Expr, filter: &[Expr]) -> Option<Relation> {
    let (split, width) = (left.width(), left.width() + right.width());
    let needs = |side: Range<usize>| filter.iter().any(|term| term.rejects_null(&|column| side.contains(&column)));
    match kind {
        JoinType::Left if needs(split..width) => Some(left.clone().join(right.clone(), JoinType::Inner, on.clone())),
        JoinType::Full if needs(0..split) => Some(left.clone().join(right.clone(), JoinType::Left, on.clone())),
        JoinType::Full if needs(split..width) => {
            let swapped = right.clone().join(left.clone(), JoinType::Left, swap_sides(on, split, right.width()));
            Some(swapped.select((right.width()..width).chain(0..right.width())))
        }
        _ => None,
    }
}

/// An equality between columns sinks even if it can fail, since it may be the key of a join below.
fn can_sink(term: &Expr, split: usize) -> bool {
    let may_be_key = as_equality(term).is_some_and(|(a, b, _)| !a.columns().is_empty() && !b.columns().is_empty());
    (may_be_key || !term.can_fail()) && term.columns().iter().all(|&column| column < split)
}

fn swap_sides(term: &Expr, left_width: usize, right_width: usize) -> Expr {
    term.clone().remap(|column| if column < left_width { column + right_width } else { column - left_width })
}
