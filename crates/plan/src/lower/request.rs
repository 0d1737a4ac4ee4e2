//! x

use std::collections::BTreeSet;

use deltaflow_ir::Relation;
use deltaflow_scalar::{Expr, Map};

use crate::exprs::{columns_of, conjuncts};

pub(super) fn everything(relation: &Relation) -> Map {
    Map { filter: Vec::new(), project: relation.columns() }
}

/// The columns that a reader needs of a relation, which it gets side by side, in their order.
#[derive(Clone, Debug)]
pub(super) struct Needed(pub(super) Vec<usize>);

impl Needed {
    pub(super) fn new(columns: BTreeSet<usize>) -> Self {
        Self(columns.into_iter().collect())
    }

    pub(super) fn request(&self, relation: &Relation, filter: Vec<Expr>) -> Map {
        Map { filter: conjuncts(filter), project: self.0.iter().map(|&column| relation.column(column)).collect() }
    }

    pub(super) fn position(&self, column: usize) -> usize {
        self.0.iter().position(|&needed| needed == column).expect("every column that is read was asked for")
    }

    pub(super) fn relocate(&self, expr: &Expr) -> Expr {
        expr.clone().remap(|column| self.position(column))
    }

    pub(super) fn relocate_map(&self, map: &Map) -> Map {
        let relocate_all = |exprs: &[Expr]| exprs.iter().map(|expr| self.relocate(expr)).collect();
        Map { filter: relocate_all(&map.filter), project: relocate_all(&map.project) }
    }
}

/// Takes from `request` the terms that cannot fail and read only columns that pass `may_read`.
pub(super) fn take_filters(request: &mut Map, may_read: impl Fn(usize) -> bool) -> Vec<Expr> {
    request.filter.extract_if(.., |term| !term.can_fail() && term.columns().into_iter().all(&may_read)).collect()
}

pub(super) fn columns_read(map: &Map) -> BTreeSet<usize> {
    columns_of(map.filter.iter().chain(&map.project))
}
