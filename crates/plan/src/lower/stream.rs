//! A node, with a filter and a projection that are put off until something needs the rows.
//!
//! Invariant: what is put off never mentions `now()`, and is in normal form, so equal streams become equal nodes.

use deltaflow_ir::{Node, NodeId};
use deltaflow_model::Type;
use deltaflow_scalar::{Expr, Map};

use super::{Lowering, take_filters};
use crate::exprs::{as_column, conjuncts, inline, intern, is_never_true, simplify};
use crate::facts::Facts;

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

impl Lowering<'_> {
    pub(super) fn facts(&self, stream: &Stream) -> &Facts {
        &self.facts[&stream.node]
    }

    /// Whether no two rows agree on `exprs`.
    pub(super) fn is_unique_on(&self, stream: &Stream, exprs: &[Expr]) -> bool {
        self.facts(stream).is_unique_on(&stream.node_columns(exprs))
    }

    pub(super) fn is_nullable(&self, stream: &Stream, expr: &Expr) -> bool {
        let nullable = |column| self.facts(stream).is_nullable_after(&stream.map.filter, column);
        inline(expr, &stream.map.project).nullable(&nullable)
    }

    pub(super) fn is_empty(&self, stream: &Stream) -> bool {
        matches!(self.graph.node(stream.node), Node::Constant { rows, .. } if rows.is_empty())
    }

    /// Applies any request, whether or not it mentions `now()`.
    pub(super) fn apply(&mut self, stream: Stream, request: Map) -> Stream {
        if request.filter.iter().chain(&request.project).any(Expr::mentions_now) {
            self.apply_over_time(stream, request)
        } else {
            self.fuse(stream, &request)
        }
    }

    pub(super) fn filter(&mut self, stream: Stream, filter: Vec<Expr>) -> Stream {
        let project = stream.columns();
        self.apply(stream, Map { filter, project })
    }

    pub(super) fn project(&mut self, stream: Stream, project: Vec<Expr>) -> Stream {
        self.apply(stream, Map { filter: Vec::new(), project })
    }

    /// The node whose columns are exactly those of the stream.
    pub(super) fn materialize(&mut self, stream: &Stream) -> NodeId {
        let all = (0..self.graph.layouts(stream.node).len()).map(Some);
        if stream.map.filter.is_empty() && stream.map.project.iter().map(as_column).eq(all) {
            return stream.node;
        }
        self.add(Node::Map { input: stream.node, map: stream.map.clone() })
    }

    /// The same stream with nothing put off, on a node that has each of its columns once, in their order.
    pub(super) fn settle(&mut self, stream: &Stream) -> Stream {
        let (stored, map) = stream.each_column_once();
        Stream { node: self.materialize(&stored), map }
    }

    pub(super) fn union(&mut self, mut branches: Vec<Stream>) -> Stream {
        let types = branches[0].types();
        branches.retain(|branch| !self.is_empty(branch));
        match branches.len() {
            0 => self.constant(&types, Vec::new()),
            1 => branches.remove(0),
            _ => {
                let inputs = branches.iter().map(|branch| self.materialize(branch)).collect();
                Stream::of(self.add(Node::Union(inputs)), &types)
            }
        }
    }

    fn fuse(&mut self, stream: Stream, next: &Map) -> Stream {
        let nullable = |column| self.facts(&stream).is_nullable_after(&stream.map.filter, column);
        let fused = |expr: &Expr| simplify(inline(expr, &stream.map.project), &nullable);
        let filter = conjuncts(stream.map.filter.iter().cloned().chain(next.filter.iter().map(fused)));
        let project = next.project.iter().map(fused).collect();
        let fused = Stream { node: stream.node, map: Map { filter, project } };
        if self.is_empty(&fused) || fused.map.filter.iter().any(is_never_true) {
            return self.constant(&fused.types(), Vec::new());
        }
        fused
    }
}
