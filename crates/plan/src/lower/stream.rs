//! A node together with a deferred filter and projection, which become a node only when something needs the rows.
//!
//! Invariant: the deferred expressions never mention `now()` and are in normal form, so equal streams become equal
//! nodes.

use deltaflow_ir::NodeId;
use deltaflow_model::Type;
use deltaflow_scalar::{Expr, Map};

use super::request::take_filters;
use crate::exprs::{as_column, intern};

/// The rows of `node` with `map` applied. The stream's columns are the expressions of `map.project`.
#[derive(Clone, Debug)]
pub(super) struct Stream {
    pub(super) node: NodeId,
    pub(super) map: Map,
}

impl Stream {
    /// A stream of the first columns of `node`, which have these `types`.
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

    /// A stream with the same node and filter, and a new projection over the node's columns.
    pub(super) fn with_project(&self, project: Vec<Expr>) -> Self {
        Self { node: self.node, map: Map { filter: self.map.filter.clone(), project } }
    }

    /// The same stream, followed by null columns of these `types`.
    pub(super) fn padded(mut self, types: &[Type]) -> Self {
        self.map.project.extend(types.iter().map(|&ty| Expr::null(ty)));
        self
    }

    /// A stream with the same filter and projection over another node, which must have this node's columns.
    pub(super) fn on(&self, node: NodeId) -> Self {
        Self { node, map: self.map.clone() }
    }

    /// Returns a stream without duplicate columns, and the map that restores this stream's columns from it.
    pub(super) fn each_column_once(&self) -> (Self, Map) {
        let mut stored = Vec::new();
        let store = |expr: &Expr| Expr::Column(intern(&mut stored, expr.clone()), expr.ty());
        let project = self.map.project.iter().map(store).collect();
        (self.with_project(stored), Map { filter: Vec::new(), project })
    }

    /// Returns a stream whose expressions cannot fail, and the map that computes this stream from it.
    pub(super) fn split_before_failures(&self) -> (Self, Map) {
        let mut later = self.map.clone();
        let filter = take_filters(&mut later, |_| true);
        let mut project = Vec::new();
        for expr in later.filter.iter_mut().chain(&mut later.project) {
            *expr = expr.clone().substitute(|at, ty| Expr::Column(intern(&mut project, Expr::Column(at, ty)), ty));
        }
        (Self { node: self.node, map: Map { filter, project } }, later)
    }

    /// The node's column that `expr` refers to, if `expr` is a column of the stream that is copied from the node.
    pub(super) fn node_column(&self, expr: &Expr) -> Option<usize> {
        as_column(&self.map.project[as_column(expr)?])
    }

    /// The node's column for a `column` of a settled stream, which only copies columns.
    pub(super) fn settled_column(&self, column: usize) -> usize {
        as_column(&self.map.project[column]).expect("the stream is settled")
    }

    /// Applies [`Self::node_column`] to each of `exprs`, and skips those that are not plain columns.
    pub(super) fn node_columns(&self, exprs: &[Expr]) -> Vec<usize> {
        exprs.iter().filter_map(|expr| self.node_column(expr)).collect()
    }
}
