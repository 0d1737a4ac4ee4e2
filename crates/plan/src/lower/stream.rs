//! A node, with a filter and a projection that are put off until something needs the rows.
//!
//! Invariant: what is put off never mentions `now()`, and is in normal form, so equal streams become equal nodes.

use deltaflow_ir::NodeId;
use deltaflow_model::Type;
use deltaflow_scalar::{Expr, Map};

use super::request::take_filters;
use crate::exprs::{as_column, intern};

#[derive(Clone, Debug)]
pub(super) struct Stream {
    pub(super) node: NodeId,
    pub(super) map: Map,
}

impl Stream {
    /// The first columns of `node`, which have these types.
    pub(super) fn of(node: NodeId, types: &[Type]) -> Self {
        let project = types.iter().enumerate().map(|(index, &ty)| Expr::Column(index, ty)).collect();
        Self { node, map: Map { filter: Vec::new(), project } }
    }

    pub(super) fn width(&self) -> usize {
        self.map.project.len()
    }

    pub(super) fn types(&self) -> Vec<Type> {
        self.map.project.iter().map(Expr::ty).collect()
    }

    pub(super) fn column(&self, index: usize) -> Expr {
        Expr::Column(index, self.map.project[index].ty())
    }

    pub(super) fn columns(&self) -> Vec<Expr> {
        (0..self.width()).map(|index| self.column(index)).collect()
    }

    pub(super) fn select(&self, columns: impl IntoIterator<Item = usize>) -> Self {
        self.with_project(columns.into_iter().map(|column| self.map.project[column].clone()).collect())
    }

    /// The same rows, with other expressions over the node's columns.
    pub(super) fn with_project(&self, project: Vec<Expr>) -> Self {
        Self { node: self.node, map: Map { filter: self.map.filter.clone(), project } }
    }

    /// The same columns, from a node whose columns are those of this one.
    pub(super) fn on(&self, node: NodeId) -> Self {
        Self { node, map: self.map.clone() }
    }

    /// A stream with each of these columns once, in their order, and what makes this one of it.
    pub(super) fn each_column_once(&self) -> (Self, Map) {
        let mut stored = Vec::new();
        let store = |expr: &Expr| Expr::Column(intern(&mut stored, expr.clone()), expr.ty());
        let project = self.map.project.iter().map(store).collect();
        (self.with_project(stored), Map { filter: Vec::new(), project })
    }

    /// A stream that cannot fail, and what makes this one of it.
    pub(super) fn split_before_failures(&self) -> (Self, Map) {
        let mut later = self.map.clone();
        let filter = take_filters(&mut later, |_| true);
        let mut project = Vec::new();
        for expr in later.filter.iter_mut().chain(&mut later.project) {
            *expr = expr.clone().substitute(|at, ty| Expr::Column(intern(&mut project, Expr::Column(at, ty)), ty));
        }
        (Self { node: self.node, map: Map { filter, project } }, later)
    }

    /// The column of the node that `expr`, which reads the stream, simply is.
    pub(super) fn node_column(&self, expr: &Expr) -> Option<usize> {
        as_column(&self.map.project[as_column(expr)?])
    }

    /// The node's column for one of a stream that has been [settled](Lowering::settle).
    pub(super) fn settled_column(&self, column: usize) -> usize {
        as_column(&self.map.project[column]).expect("the stream is settled")
    }

    pub(super) fn node_columns(&self, exprs: &[Expr]) -> Vec<usize> {
        exprs.iter().filter_map(|expr| self.node_column(expr)).collect()
    }
}
