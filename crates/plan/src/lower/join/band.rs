//! Plans the inner joins whose conditions are not only equalities, so that a changed row does not meet the whole other
//! side.
//!
//! A comparison with `<` or `>` becomes a band join, and an `OR` of equalities becomes a union of ordinary joins. See
//! `journal/reading-in-order.md`.

use std::collections::BTreeSet;

use deltaflow_ir::{Band, BandEdge, JoinKind, Node, NodeId, Route, RoutedInput, Window};
use deltaflow_model::{Layout, Type};
use deltaflow_scalar::{Comparison, Expr, Function, Map};

use super::key::Key;
use super::pair::Side;
use crate::exprs::{columns_of, conjuncts, inline, inline_map, intern};
use crate::lower::context::Lowering;
use crate::lower::stream::Stream;
use crate::rewrite::fails_only_by_overflow;

/// The most choices of an `OR` that are joined separately. Each stores both sides once more.
const MAX_CHOICES: usize = 8;

/// A join whose condition has been partly enforced.
pub(super) struct ConditionalJoin {
    /// The left columns followed by the right ones. Those that nothing reads may be null.
    pub(super) pairs: Stream,
    /// The terms of the condition that every pair satisfies.
    pub(super) enforced: Vec<Expr>,
}

/// A term that compares a point, on one side of a join, with a bound on the other side.
#[derive(Clone)]
pub(super) struct PointBound<'a> {
    term: &'a Expr,
    /// The side of the point: 0 for the left, and 1 for the right.
    side: usize,
    /// The point, over the columns of its own side.
    point: Expr,
    /// The bound, over the columns of its own side.
    bound: Expr,
    is_lower: bool,
    edge: BandEdge,
}

impl Lowering<'_> {
    /// Joins two streams on `keys`, and on those of the other `terms` that can narrow the search. The terms read the
    /// left columns followed by the right ones, and `read` has the columns that are needed apart from them.
    pub(super) fn join_by_condition(
        &mut self,
        left: Stream,
        right: Stream,
        keys: Vec<Key>,
        terms: &[Expr],
        read: &BTreeSet<usize>,
    ) -> ConditionalJoin {
        match self.join_by_cases([&left, &right], &keys, terms, read) {
            Some(pairs) => ConditionalJoin { pairs, enforced: Vec::new() },
            None => self.join_in_one_case(left, right, keys, terms, read),
        }
    }

    /// Like [`Self::join_by_condition`], with one band join at most.
    pub(super) fn join_in_one_case(
        &mut self,
        left: Stream,
        right: Stream,
        keys: Vec<Key>,
        terms: &[Expr],
        read: &BTreeSet<usize>,
    ) -> ConditionalJoin {
        if !self.has_constant([&left, &right]) {
            let candidates = self.with_implied_bounds([&left, &right], &keys, terms);
            let bounds = self.choose_bounds([&left, &right], &keys, &candidates);
            if !bounds.is_empty() {
                let enforced = Vec::from_iter(bounds.iter().map(|bound| bound.term.clone()));
                let mut read = read.clone();
                read.extend(columns_of(terms.iter().filter(|term| !enforced.contains(term))));
                return ConditionalJoin { pairs: self.band_join(left, right, keys, &bounds, &read), enforced };
            }
            let disjunction = terms.iter().find_map(|term| Some((term, keyed_choices(term, left.width())?)));
            if let Some((term, choices)) = disjunction.filter(|_| keys.is_empty()) {
                return ConditionalJoin {
                    pairs: self.join_each(&left, &right, &choices),
                    enforced: vec![term.clone()],
                };
            }
        }
        ConditionalJoin { pairs: self.join(left, right, keys, JoinKind::Inner), enforced: Vec::new() }
    }

    /// If a semi or an anti join's only `terms` beyond its `keys` are one comparison, keeps of each key the `right` row
    /// that is easiest to match. For example, a row has a match under `left.v < right.v` if it has one with the
    /// greatest `right.v`.
    pub(super) fn loosest_bounds(&mut self, right: Stream, keys: &[Key], terms: &[Expr], split: usize) -> Stream {
        let [term] = terms else { return right };
        let on_left_point = PointBound::both_ways(term, split).into_iter().find(|bound| bound.side == 0);
        let Some(PointBound { bound, is_lower, .. }) = on_left_point else { return right };
        let width = right.width();
        let ranked_by = keys.iter().map(|key| key.right.clone()).chain([bound.canonical()]);
        let columns = right.columns().into_iter().chain(ranked_by).collect();
        let rows = self.project(right, columns);
        let window = Window::extreme((width..width + keys.len()).collect(), width + keys.len(), !is_lower);
        self.top(&rows, &window, 1).select(0..width)
    }

    /// The union of one join for each of `choices`. A pair that satisfies several comes only from the first of them.
    fn join_each(&mut self, left: &Stream, right: &Stream, choices: &[Expr]) -> Stream {
        let branch = |at: usize| {
            let not_earlier = choices[..at].iter().map(|earlier| !earlier.clone().test_true());
            let terms = Vec::from_iter(not_earlier.chain([choices[at].clone()]));
            self.join_on(left.clone(), right.clone(), &terms, left.width() + right.width())
        };
        let branches = (0..choices.len()).map(branch).collect();
        self.union(branches)
    }

    /// Whether a side is a constant. That is small and never changes, so nothing is gained by an order.
    pub(super) fn has_constant(&self, sides: [&Stream; 2]) -> bool {
        sides.iter().any(|side| matches!(self.graph.node(side.node), Node::Constant { .. }))
    }

    /// Returns the one or two bounds of one point for which a band join pays, or none.
    pub(super) fn choose_bounds<'a>(
        &self,
        sides: [&Stream; 2],
        keys: &[Key],
        terms: &'a [Expr],
    ) -> Vec<PointBound<'a>> {
        let key = [0, 1].map(|side| Vec::from_iter(keys.iter().map(|key| [&key.left, &key.right][side].clone())));
        let is_unique = [0, 1].map(|side| self.is_unique_on(sides[side], &key[side]));

        // A band join stores narrow copies of both sides, where an ordinary join may share whole ones. So with a key,
        // it is used only if a key probably has many points, and its intervals are many or change all the time.
        let pays_with_points_on = |side: usize| {
            let points = sides[side];
            let is_partitioned_by_key = self.facts(points).is_placed_within(&points.node_columns(&key[side]));
            match self.computing_node(sides[1 - side].node) {
                _ if is_unique[side] => false,
                _ if keys.is_empty() => true,
                Node::Sum { .. } | Node::Percentiles { .. } => true,
                // The window of a sweep gives each row a narrow interval.
                Node::Window { input, .. } if matches!(self.computing_node(input.node), Node::Union(_)) => true,
                Node::Top { .. } => !is_partitioned_by_key,
                _ => !is_partitioned_by_key && !is_unique[1 - side],
            }
        };
        let bounds = terms.iter().flat_map(|term| PointBound::both_ways(term, sides[0].width()));
        let mut bounds = Vec::from_iter(bounds.filter(|bound| pays_with_points_on(bound.side)));
        bounds.sort_by_key(|bound| bound.side);

        let band = bounds.iter().filter(|lower| lower.is_lower).find_map(|lower| {
            let is_upper =
                |upper: &&PointBound| !upper.is_lower && upper.side == lower.side && upper.point == lower.point;
            Some(vec![lower.clone(), bounds.iter().find(is_upper)?.clone()])
        });
        band.unwrap_or_else(|| bounds.into_iter().take(1).collect())
    }

    /// The node that computes the rows of `id`, looking through projections, indexes and the left sides of joins.
    fn computing_node(&self, mut id: NodeId) -> &Node {
        loop {
            id = match self.graph.node(id) {
                Node::Map { input, .. } | Node::Join { left: input, .. } | Node::Matched { input, .. } => *input,
                Node::Arrange { input, .. } => input.node,
                node => return node,
            }
        }
    }

    fn band_join(
        &mut self,
        left: Stream,
        right: Stream,
        mut keys: Vec<Key>,
        bounds: &[PointBound],
        read: &BTreeSet<usize>,
    ) -> Stream {
        keys.sort();
        keys.dedup();
        let split = left.width();
        let (right, _) = self.without_null_keys(&left, right, &keys);
        let of_points = bounds[0].side;

        // Put the point and its bounds in a form whose stored order is that of SQL. A null among them matches nothing.
        let compared = std::iter::once(&bounds[0].point).chain(bounds.iter().map(|bound| &bound.bound));
        let mut limits = Expr::canonical_together(compared.cloned().collect());
        let point = limits.remove(0);
        let mut streams = [left, right];
        for (side, values) in [(of_points, std::slice::from_ref(&point)), (1 - of_points, &limits)] {
            let nullable = values.iter().filter(|value| self.is_nullable(&streams[side], value));
            let guards = nullable.map(|value| !value.clone().test_null()).collect();
            streams[side] = self.filter(streams[side].clone(), guards);
        }
        let end = |is_lower: bool| match bounds.iter().position(|bound| bound.is_lower == is_lower) {
            Some(at) => (bounds[at].edge, limits[at].clone()),
            None => (BandEdge::Unbounded, Expr::null(point.ty())),
        };
        let (lower, lower_bound) = end(true);
        let (upper, upper_bound) = end(false);
        let length_class = match bounds.len() == 2 && point.ty().layout() == Layout::Word {
            true => Expr::Call(Function::LengthClass, vec![lower_bound.clone(), upper_bound.clone()], Type::Int8),
            false => Expr::bigint(Band::ANY_LENGTH),
        };

        // Arrange each side by the key, with the columns that order it next.
        let sides = [0, 1].map(|side| {
            let rows = streams[side].clone();
            let key = keys.iter().map(|key| inline([&key.left, &key.right][side], &rows.map.project)).collect();
            Side { rows, key, can_defer: true }
        });
        let routes = self.routes(&sides, JoinKind::Inner);
        let is_read = |side: usize| move |column: usize| read.contains(&(side * split + column));
        let points = self.arrange_in_order(&sides[of_points], &[point], is_read(of_points), &routes[of_points]);
        let interval = [length_class, lower_bound, upper_bound];
        let other = 1 - of_points;
        let intervals = self.arrange_in_order(&sides[other], &interval, is_read(other), &routes[other]);
        let node =
            self.add(Node::BandJoin { points: points.node, intervals: intervals.node, band: Band { lower, upper } });

        // Restate the intervals' deferred map over the output, in which their key is the same as the points'.
        let first_kept = self.graph.layouts(points.node).len();
        let moved = |column| if column < keys.len() { column } else { first_kept + column - Band::INTERVAL_COLUMNS };
        let move_all = |exprs: Vec<Expr>| Vec::from_iter(exprs.into_iter().map(|expr| expr.remap(moved)));
        let filter = conjuncts(points.map.filter.into_iter().chain(move_all(intervals.map.filter)));
        let mut columns = [points.map.project, move_all(intervals.map.project)];
        columns.rotate_left(of_points);
        Stream { node, map: Map { filter, project: columns.concat() } }
    }

    /// Arranges `side` with these columns: its key, the values of `ordering`, and whatever else is read. Returns the
    /// side as a stream over that arrangement. The stream does not read an interval's `ordering` columns.
    fn arrange_in_order(
        &mut self,
        side: &Side,
        ordering: &[Expr],
        is_read: impl Fn(usize) -> bool,
        route: &Route,
    ) -> Stream {
        let rows = &side.rows;
        let mut project = side.key.clone();
        project.extend(ordering.iter().map(|value| inline(value, &rows.map.project).fold()));
        let kept = |(column, expr): (usize, &Expr)| if is_read(column) { expr.clone() } else { Expr::null(expr.ty()) };
        let rows = rows.with_project(rows.map.project.iter().enumerate().map(kept).collect());

        // As in an ordinary join, expressions that can fail are evaluated afterwards, unless the search needs one.
        let (stored, later) = match rows.map.can_fail() && !project.iter().any(Expr::can_fail) {
            true => rows.split_before_failures(),
            false => (rows.clone(), Map { filter: Vec::new(), project: rows.columns() }),
        };
        let reusable = if ordering.len() == Band::INTERVAL_COLUMNS { side.key.len() } else { project.len() };
        let mut others = Vec::new();
        let store = |expr: &Expr| match project[..reusable].iter().position(|leading| leading == expr) {
            _ if matches!(expr, Expr::Literal(..)) => expr.clone(),
            Some(column) => Expr::Column(column, expr.ty()),
            None => Expr::Column(project.len() + intern(&mut others, expr.clone()), expr.ty()),
        };
        let map = inline_map(&later, &Vec::from_iter(stored.map.project.iter().map(store)));
        let node = self.materialize(&stored.with_project([project, others].concat()));
        let key = Vec::from_iter(0..side.key.len());
        let input = RoutedInput { node, route: route.clone() };
        Stream { node: self.add(Node::Arrange { input, key, expiry: self.facts[&node].expiry, is_ordered: true }), map }
    }
}

impl<'a> PointBound<'a> {
    /// Reads `term` as a bound on a left point and as a bound on a right point, if it compares the two sides. The left
    /// columns are those below `split`.
    fn both_ways(term: &'a Expr, split: usize) -> Vec<Self> {
        let Expr::Call(Function::Compare(comparison), operands, _) = term else { return Vec::new() };
        let side_of = |operand: &Expr| {
            let columns = operand.columns();
            let [first, last] = [columns.first()?, columns.last()?].map(|&column| usize::from(column >= split));
            (first == last && operand.ty().is_stored_in_order() && fails_only_by_overflow(operand)).then_some(first)
        };
        let read_as = |point: usize, comparison: Comparison| {
            let side = side_of(&operands[point])?;
            side_of(&operands[1 - point]).filter(|&other| other != side && !term.mentions_now())?;
            let own =
                |operand: usize| operands[operand].clone().remap(|column| column.checked_sub(split).unwrap_or(column));
            let (is_lower, edge) = match comparison {
                Comparison::Gt => (true, BandEdge::Exclusive),
                Comparison::Ge => (true, BandEdge::Inclusive),
                Comparison::Lt => (false, BandEdge::Exclusive),
                Comparison::Le => (false, BandEdge::Inclusive),
                Comparison::Eq | Comparison::Ne => return None,
            };
            Some(Self { term, side, point: own(point), bound: own(1 - point), is_lower, edge })
        };
        [read_as(0, *comparison), read_as(1, comparison.flipped())].into_iter().flatten().collect()
    }
}

/// The choices of `term`, if it is an `OR` or an `IN` in which each choice has a key between the two sides.
fn keyed_choices(term: &Expr, split: usize) -> Option<Vec<Expr>> {
    let choices = match term {
        Expr::Or(choices) if choices.len() <= MAX_CHOICES => choices.clone(),
        Expr::Call(Function::In, operands, _) if operands.len() <= 1 + MAX_CHOICES => {
            operands[1..].iter().map(|item| operands[0].clone().compare(Comparison::Eq, item.clone())).collect()
        }
        _ => return None,
    };
    let has_key = |choice: &Expr| !Key::take_all(&mut conjuncts([choice.clone()]), split).is_empty();
    (!term.can_fail() && !term.mentions_now() && choices.iter().all(has_key)).then_some(choices)
}
