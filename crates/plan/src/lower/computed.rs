//! Computes once an expression that several queries need of the same rows, such as a computed column of a plain view.
//!
//! Plain views are inlined, so the expression is recognized by its form. The shared node is a `Map` that appends the
//! value to the rows, and it is built by the rule of `sharing.rs`. See `journal/shared-expressions-and-thresholds.md`.
//!
//! Invariant: only an expression that cannot fail is shared, because the shared node computes it for every row. Of an
//! expression that can fail, the parts that cannot are shared. A regular expression is shared only by queries that match it against every row.

use deltaflow_ir::{Node, NodeId};
use deltaflow_model::Type;
use deltaflow_scalar::{Expr, Map};

use super::context::Lowering;
use super::stream::Stream;
use crate::exprs::{intern, matches_pattern, opaque_columns, selectivity};

/// The most subexpressions of one `Map` that are considered. Each is copied and hashed, and they may contain each other.
const MAX_CANDIDATES: usize = 16;

/// An expression is shared once the queries together would compute it this many times for each row.
const EVALUATIONS_TO_SHARE: f64 = 2.0;

impl Lowering<'_> {
    /// An equivalent stream that reads the shared expressions as columns. `None` if the stream has none.
    pub(super) fn with_shared_expressions(&mut self, stream: &Stream) -> Option<Stream> {
        let mut candidates = Vec::new();
        stream.map.filter.iter().chain(&stream.map.project).for_each(|expr| find_candidates(expr, &mut candidates));
        // A pattern is matched only against the rows that the query itself would match it against.
        let is_filtered = |expr: &Expr| stream.map.filter.iter().any(|term| !term.any(&|part| part == expr));
        candidates.retain(|expr| !(expr.any(&matches_pattern) && is_filtered(expr)));
        if candidates.is_empty()
            || matches!(self.graph.node(stream.node), Node::OnWorker { .. } | Node::Constant { .. })
        {
            return None;
        }

        // Record what this query would gain from each candidate.
        let mut built = Vec::new();
        for expr in candidates {
            let others = stream.map.filter.iter().filter(|term| !term.any(&|part| part == expr));
            let fraction = selectivity(&others.cloned().collect::<Vec<_>>()) / EVALUATIONS_TO_SHARE;
            let whole = self.graph.add(self.extension(stream.node, expr));
            if self.shares(whole, fraction) && self.is_built(whole) {
                built.push((expr, whole));
            }
        }

        // If an older query computes this very map by itself, reading that keeps the state above it shared as well.
        let unshared = self.graph.add(Node::Map { input: stream.node, map: stream.map.clone() });
        self.shares(unshared, 0.0);
        if self.is_built(unshared) {
            return None;
        }

        // Append the outermost of the built expressions, in an order that does not depend on the query.
        let mut outermost = Vec::new();
        for expr in stream.map.filter.iter().chain(&stream.map.project) {
            find_outermost(expr, &built, &mut outermost);
        }
        outermost.sort();
        let width = self.graph.layouts(stream.node).len();
        let mut shared = stream.clone();
        for &(expr, whole) in &outermost {
            shared.node = self.add(self.extension(shared.node, expr));
            self.shared_expressions.insert(shared.node, whole);
        }
        shared.map.filter.iter_mut().chain(&mut shared.map.project).for_each(|expr| replace(expr, &outermost, width));
        (!outermost.is_empty()).then_some(shared)
    }

    /// The node that appends `expr` to the rows of `input`.
    fn extension(&self, input: NodeId, expr: &Expr) -> Node {
        let project = opaque_columns(self.graph.layouts(input)).into_iter().chain([expr.clone()]).collect();
        Node::Map { input, map: Map { filter: Vec::new(), project } }
    }
}

/// An expression, and the id of the node that appends only that expression to the rows.
type SharedExpression<'a> = (&'a Expr, NodeId);

/// Collects the parts of `expr` that may be worth sharing. A numeric or an interval is not, because encoding and
/// decoding it costs more than the arithmetic that gives it.
fn find_candidates<'a>(expr: &'a Expr, candidates: &mut Vec<&'a Expr>) {
    if candidates.len() < MAX_CANDIDATES && expr.is_costly() {
        if !matches!(expr.ty(), Type::Numeric(_) | Type::Interval) && !expr.can_fail() {
            intern(candidates, expr);
        }
        expr.children().for_each(|child| find_candidates(child, candidates));
    }
}

fn find_outermost<'a>(expr: &Expr, built: &[SharedExpression<'a>], outermost: &mut Vec<SharedExpression<'a>>) {
    match built.iter().find(|(shared, _)| *shared == expr) {
        Some(&found) => _ = intern(outermost, found),
        None => expr.children().for_each(|child| find_outermost(child, built, outermost)),
    }
}

/// Replaces each of the `appended` expressions with its column, the first of which is `first_column`.
fn replace(expr: &mut Expr, appended: &[SharedExpression<'_>], first_column: usize) {
    match appended.iter().position(|(shared, _)| *shared == expr) {
        Some(at) => *expr = Expr::Column(first_column + at, expr.ty()),
        None => expr.children_mut().for_each(|child| replace(child, appended, first_column)),
    }
}
