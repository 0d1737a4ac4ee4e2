//! Plans a join on periods as a union of band joins, one for each case that `rewrite/periods.rs` tells apart.
//!
//! Invariant: the union has each pair that passes the join's condition once. The caller still tests that condition.

use std::collections::BTreeSet;

use deltaflow_scalar::Expr;
use itertools::Itertools;

use super::key::{Key, take_left_terms, take_right_terms};
use crate::exprs::columns_of;
use crate::lower::context::Lowering;
use crate::lower::stream::Stream;
use crate::rewrite::{PeriodCase, implied_bounds, period_cases, without_overflow};

/// The most cases of one join. Each stores a part of both sides. Periods that overlap and may both be open take five.
const MAX_CASES: usize = 6;

impl Lowering<'_> {
    /// The `terms` of a join's condition, followed by the bounds that they imply unless they have both already.
    pub(super) fn with_implied_bounds(&self, sides: [&Stream; 2], keys: &[Key], terms: &[Expr]) -> Vec<Expr> {
        let implied = self.nullable_columns(sides, terms).map(|it| implied_bounds(terms, sides[0].width(), &it));
        let implied = implied.filter(|it| !it.is_empty() && self.choose_bounds(sides, keys, terms).len() < 2);
        implied.map_or_else(|| terms.to_vec(), |it| without_overflow([terms, &it].concat(), sides[0].width()))
    }

    /// Joins the two `sides` case by case, or returns `None` if their condition has just one.
    pub(super) fn join_by_cases(
        &mut self,
        sides: [&Stream; 2],
        keys: &[Key],
        terms: &[Expr],
        read: &BTreeSet<usize>,
    ) -> Option<Stream> {
        let split = sides[0].width();
        let nullable = self.nullable_columns(sides, terms)?;
        let mut waiting = vec![(Vec::new(), terms.to_vec())];
        let mut cases = Vec::new();
        let mut has_band = false;
        while let Some((tests, terms)) = waiting.pop() {
            let terms = without_overflow(self.with_implied_bounds(sides, keys, &terms), split);
            let is_band = self.choose_bounds(sides, keys, &terms).len() == 2;
            let may_divide = !is_band && cases.len() + waiting.len() + 2 <= MAX_CASES;
            let part = |PeriodCase { test, terms }| ([&tests[..], &[test]].concat(), terms);
            match may_divide.then(|| period_cases(&terms, split, &nullable)).flatten() {
                Some(parts) => waiting.extend(parts.map(part)),
                None => cases.push((tests, terms)),
            }
            has_band |= is_band;
        }
        if cases.len() == 1 || !has_band {
            return None;
        }

        let read = read | &columns_of(terms);
        let branch = |(mut tests, terms): (Vec<Expr>, Vec<Expr>)| {
            let left = self.filter(sides[0].clone(), take_left_terms(&mut tests, split));
            let right = self.filter(sides[1].clone(), take_right_terms(&mut tests, split));
            let join = self.join_in_one_case(left, right, keys.to_vec(), &terms, &read);
            tests.retain(|test| !join.enforced.contains(test));
            self.filter(join.pairs, tests)
        };
        let branches = cases.into_iter().map(branch).collect();
        Some(self.union(branches))
    }

    /// Whether each column of a pair may be null. Returns `None` if there are no `terms` to find bounds in, or if a
    /// side has an expression that must wait until the join has removed the rows on which it fails.
    fn nullable_columns(&self, sides: [&Stream; 2], terms: &[Expr]) -> Option<Vec<bool>> {
        let columns = sides.iter().flat_map(|side| side.columns().into_iter().map(|it| self.is_nullable(side, &it)));
        let is_mixed = |term: &Expr| !term.columns().iter().map(|&column| column < sides[0].width()).all_equal();
        (!self.has_constant(sides) && terms.iter().any(is_mixed) && !sides.iter().any(|side| side.map.can_fail()))
            .then(|| columns.collect())
    }
}
