//! Helpers for requests: the filter and the projection that a reader asks of its input, as a [`Map`].

use std::collections::BTreeSet;

use deltaflow_ir::Relation;
use deltaflow_scalar::{Expr, Map};

use crate::exprs::{columns_of, conjuncts};

/// The request for all the rows and columns of `relation`.
pub(super) fn everything(relation: &Relation) -> Map {
    Map { filter: Vec::new(), project: relation.columns() }
}

/// The columns that a reader needs from a relation. The reader gets them renumbered by their positions in this list.
///
/// With `Needed(vec![2, 5])`, the relation's column 5 is column 1 of the lowered stream.
#[derive(Clone, Debug)]
pub(super) struct Needed(pub(super) Vec<usize>);

impl Needed {
    pub(super) fn new(columns: BTreeSet<usize>) -> Self {
        Self(columns.into_iter().collect())
    }

    /// The request for the needed columns of the rows that pass `filter`.
    pub(super) fn request(&self, relation: &Relation, filter: Vec<Expr>) -> Map {
        Map { filter: conjuncts(filter), project: self.0.iter().map(|&column| relation.column(column)).collect() }
    }

    /// The new number of one of the relation's columns.
    pub(super) fn position(&self, column: usize) -> usize {
        self.0.iter().position(|&needed| needed == column).expect("every column that is read was asked for")
    }

    /// Rewrites an expression over the relation's columns to use the new numbers.
    pub(super) fn relocate(&self, expr: &Expr) -> Expr {
        expr.clone().remap(|column| self.position(column))
    }

    pub(super) fn relocate_map(&self, map: &Map) -> Map {
        let relocate_all = |exprs: &[Expr]| exprs.iter().map(|expr| self.relocate(expr)).collect();
        Map { filter: relocate_all(&map.filter), project: relocate_all(&map.project) }
    }
}

/// Removes and returns the filter terms that can be pushed down: those that cannot fail, and read only columns that
/// pass `may_read`.
pub(super) fn take_filters(request: &mut Map, may_read: impl Fn(usize) -> bool) -> Vec<Expr> {
    request.filter.extract_if(.., |term| !term.can_fail() && term.columns().into_iter().all(&may_read)).collect()
}

pub(super) fn columns_read(map: &Map) -> BTreeSet<usize> {
    columns_of(map.filter.iter().chain(&map.project))
}

/// For each term of `filter` that can fail, a term that cannot, and that rejects the rows which that term rejects
/// without failing. It can be pushed down, to keep those rows from a join's key or a series' count that can fail.
pub(super) fn guards(filter: &[Expr]) -> Vec<Expr> {
    let guard = |term: &Expr| Expr::Coalesce(vec![term.clone().test_true().or_null(), Expr::boolean(true)]);
    filter.iter().filter(|term| term.can_fail() && !term.mentions_now()).map(guard).collect()
}
