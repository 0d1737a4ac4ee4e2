//! Splits a join's condition into equality keys and filters on either side.

use deltaflow_scalar::{Comparison, Expr};

use crate::exprs::{as_equality, same};
use crate::lower::stream::Stream;

/// An equality between the two sides of a join. Each expression reads its own side's columns.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::lower) struct Key {
    pub(in crate::lower) right: Expr,
    pub(in crate::lower) left: Expr,
    pub(in crate::lower) nulls_match: bool,
}

impl Key {
    /// Reads `term` as a key, given which columns belong to each side. The columns keep their numbers.
    pub(in crate::lower) fn find(
        term: &Expr,
        is_left: impl Fn(usize) -> bool,
        is_right: impl Fn(usize) -> bool,
    ) -> Option<Self> {
        let (first, second, nulls_match) = as_equality(term).filter(|_| !term.mentions_now())?;
        let reads_only = |expr: &Expr, is_side: &dyn Fn(usize) -> bool| {
            let columns = expr.columns();
            !columns.is_empty() && columns.into_iter().all(is_side)
        };
        let fits = |(left, right): &(&Expr, &Expr)| reads_only(left, &is_left) && reads_only(right, &is_right);
        let (left, right) = [(first, second), (second, first)].into_iter().find(fits)?;
        Some(Self { left: left.clone(), right: right.clone(), nulls_match })
    }

    /// Removes and returns the keys among `terms`, which read `split` left columns followed by the right ones.
    pub(in crate::lower) fn take_all(terms: &mut Vec<Expr>, split: usize) -> Vec<Self> {
        let mut keys = Vec::new();
        terms.retain(|term| {
            let Some(key) = Self::find(term, |column| column < split, |column| column >= split) else { return true };
            keys.push(Self { right: key.right.remap(|column| column - split), ..key });
            false
        });
        keys
    }

    /// The key as a condition on `split` left columns followed by the right ones.
    pub(super) fn into_term(self, split: usize) -> Expr {
        let right = self.right.remap(|column| split + column);
        if self.nulls_match { same(self.left, right) } else { self.left.compare(Comparison::Eq, right) }
    }

    /// Keys that match the first `count` columns of `side` with the same columns of the other side. Null matches null.
    pub(in crate::lower) fn leading(side: &Stream, count: usize) -> Vec<Self> {
        (0..count).map(|at| Self { left: side.column(at), right: side.column(at), nulls_match: true }).collect()
    }
}

/// Removes and returns the terms that cannot fail and read only the left side, whose columns are those below `split`.
pub(super) fn take_left_terms(terms: &mut Vec<Expr>, split: usize) -> Vec<Expr> {
    terms.extract_if(.., |term| !term.can_fail() && term.columns().iter().all(|&column| column < split)).collect()
}

/// Removes and returns the terms that cannot fail and read only the right side, renumbered for that side's columns.
pub(in crate::lower) fn take_right_terms(terms: &mut Vec<Expr>, split: usize) -> Vec<Expr> {
    let taken = terms.extract_if(.., |term| !term.can_fail() && term.columns().iter().all(|&column| column >= split));
    taken.map(|term| term.remap(|column| column - split)).collect()
}
