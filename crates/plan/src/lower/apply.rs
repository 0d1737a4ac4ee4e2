//! Operations on streams: applying filters and projections, and turning the deferred ones into nodes.

use deltaflow_ir::{Node, NodeId};
use deltaflow_scalar::{Expr, Map};

use super::context::Lowering;
use super::stream::Stream;
use crate::estimate::Estimate;
use crate::exprs::{as_column, conjuncts, inline, is_contradictory, is_never_true, simplify};
use crate::facts::Facts;

impl Lowering<'_> {
    /// The facts of the stream's node, before the stream's own filter and projection.
    pub(super) fn facts(&self, stream: &Stream) -> &Facts {
        &self.facts[&stream.node]
    }

    /// The estimate for the stream's own rows and columns, after its filter and projection.
    pub(super) fn estimate(&self, stream: &Stream) -> Estimate {
        self.facts(stream).estimate.mapped(&stream.map)
    }

    /// Whether no two rows of `stream` agree on all of `exprs`.
    pub(super) fn is_unique_on(&self, stream: &Stream, exprs: &[Expr]) -> bool {
        self.facts(stream).is_unique_on(&stream.node_columns(exprs))
    }

    pub(super) fn is_nullable(&self, stream: &Stream, expr: &Expr) -> bool {
        let nullable = |column| self.facts(stream).is_nullable_after(&stream.map.filter, column);
        inline(expr, &stream.map.project).nullable(&nullable)
    }

    /// Whether `stream` is known never to have rows.
    pub(super) fn is_empty(&self, stream: &Stream) -> bool {
        matches!(self.graph.node(stream.node), Node::Constant { rows, .. } if rows.is_empty())
    }

    /// Applies `request` to `stream`. The request is deferred unless it mentions `now()`.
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

    /// Returns a node whose rows are exactly those of `stream`, adding a `Map` if one is needed.
    pub(super) fn materialize(&mut self, stream: &Stream) -> NodeId {
        let all = (0..self.graph.layouts(stream.node).len()).map(Some);
        if stream.map.filter.is_empty() && stream.map.project.iter().map(as_column).eq(all) {
            return stream.node;
        }
        let Stream { node: input, map } = self.with_shared_expressions(stream).unwrap_or_else(|| stream.clone());
        self.add(Node::Map { input, map })
    }

    /// An equivalent stream that only copies columns, from a node that holds each distinct column once, in order.
    pub(super) fn settle(&mut self, stream: &Stream) -> Stream {
        let (stored, map) = stream.each_column_once();
        Stream { node: self.materialize(&stored), map }
    }

    /// The `UNION ALL` of at least one stream. Empty branches are dropped.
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

    /// Composes `next` with the stream's deferred map.
    fn fuse(&mut self, stream: Stream, next: &Map) -> Stream {
        let nullable = |column| self.facts(&stream).is_nullable_after(&stream.map.filter, column);
        let inlined = |expr: &Expr| inline(expr, &stream.map.project);
        let terms = next.filter.iter().map(|term| simplify(inlined(term), &nullable, &[]));
        let filter = conjuncts(stream.map.filter.iter().cloned().chain(terms));

        // A value that can fail is recognized among the others only once they are all in their simplest form.
        let computed = Vec::from_iter(next.project.iter().map(|expr| simplify(inlined(expr), &nullable, &[])));
        let again =
            |expr: &Expr| if expr.can_fail() { simplify(expr.clone(), &nullable, &computed) } else { expr.clone() };
        let project = computed.iter().map(again).collect();
        let fused = Stream { node: stream.node, map: Map { filter, project } };
        if self.is_empty(&fused) || fused.map.filter.iter().any(is_never_true) || is_contradictory(&fused.map.filter) {
            return self.constant(&fused.types(), Vec::new());
        }
        fused
    }
}
