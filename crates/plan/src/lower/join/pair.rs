//! Joins two streams on their keys: decides on which workers the rows meet, and which copy of each side is stored.

use std::collections::BTreeSet;

use deltaflow_ir::{JoinKind, Node, NodeId, Route, RoutedInput};
use deltaflow_scalar::{Expr, Map};

use super::key::Key;
use crate::estimate::{Estimate, JoinSide};
use crate::exprs::{SELECTIVE, as_column, case, conjuncts, inline, inline_map, opaque_columns, selectivity};
use crate::facts::Placement;
use crate::lower::context::Lowering;
use crate::lower::stream::Stream;
use crate::shares::far_outnumbers;

/// The changes per second from which a join side is guarded against hot keys. It is half the rate that `estimate.rs`
/// assumes for a keyed table, so such a table counts as busy if at least half of its rows pass the filter.
const BUSY_RATE: f64 = 50.0;

/// A join multiplies rows if its output is this many times as large as both of its inputs together. The factor leaves
/// room for the error of distinct counts, so that a join on a column that happens to be unique does not count.
const MULTIPLYING: f64 = 2.0;

/// One input of a join.
#[derive(Clone)]
pub(super) struct Side {
    pub(super) rows: Stream,
    /// The join key, over the columns of the stream's node.
    pub(super) key: Vec<Expr>,
    /// Whether the stream's filter may be applied after the join.
    pub(super) can_defer: bool,
}

/// The option of arranging a side's node with all its rows and columns, so that other queries can share it.
struct Whole {
    arranged: NodeId,
    /// The cost of a narrow copy, as a fraction of the whole arrangement's cost.
    fraction: f64,
    /// Whether to use the whole arrangement even if the join itself is not shared.
    is_preferred: bool,
}

impl Lowering<'_> {
    /// Joins two streams on `keys`. Unless it is an inner join, `right` must be unique on its keys.
    pub(in crate::lower) fn join(&mut self, left: Stream, right: Stream, mut keys: Vec<Key>, kind: JoinKind) -> Stream {
        if self.is_empty(&left) || self.is_empty(&right) {
            return match kind {
                JoinKind::Inner => self.constant(&[left.types(), right.types()].concat(), Vec::new()),
                JoinKind::Semi => self.constant(&left.types(), Vec::new()),
                JoinKind::Anti => left,
                JoinKind::Left => left.padded(&right.types()),
            };
        }
        if let Some(pairs) = self.join_before_window(&left, &right, &keys, kind) {
            return pairs;
        }

        // Normalize the keys, so that equivalent joins become the same node.
        let surplus = if kind == JoinKind::Inner { self.take_surplus(&left, &right, &mut keys) } else { Vec::new() };
        self.order_keys(&left, &right, &mut keys);
        let right = self.grouped_for_lookup(&left, &right, &keys).unwrap_or(right);
        let (right, has_nulls_removed) = self.without_null_keys(&left, right, &keys);

        // Arrange both sides by the key, and join the arrangements.
        let side = |rows: Stream, key: fn(&Key) -> &Expr, can_defer| Side {
            key: keys.iter().map(|pair| inline(key(pair), &rows.map.project)).collect(),
            rows,
            can_defer,
        };
        let can_defer = match kind {
            JoinKind::Inner => right.map.filter.is_empty() || !has_nulls_removed,
            JoinKind::Semi | JoinKind::Anti => right.map.filter.is_empty(),
            JoinKind::Left => right.map.filter.is_empty() && self.null_unless_matched(&right).is_some(),
        };
        let sides = [side(left, |key| &key.left, true), side(right, |key| &key.right, can_defer)];
        let sides = self.without_projection(sides, kind);
        if !has_nulls_removed && let Some(rows) = self.filter_after_lookup(&sides, kind) {
            return rows;
        }
        if surplus.is_empty()
            && let Some(rows) = self.keep_matched(&sides, kind)
        {
            return rows;
        }
        let [left, right] = self.arrange_both(sides, kind);
        let node = self.add(Node::Join { left: left.node, right: right.node, kind });

        // Carry both sides' deferred maps over to the join's output.
        match kind {
            JoinKind::Inner => self.filter(Stream { node, map: self.side_by_side(&left, &right) }, surplus),
            JoinKind::Semi | JoinKind::Anti => left.on(node),
            JoinKind::Left => {
                let split = self.graph.layouts(left.node).len();
                let columns = self.null_unless_matched(&right).expect("the projection was otherwise not deferred");
                let mut rows = left.on(node);
                rows.map.project.extend(columns.into_iter().map(|column| column.remap(|at| split + at)));
                rows
            }
        }
    }

    /// The projection of `right`, rewritten to give nulls for the row of nulls that a left join pads with. Returns
    /// `None` if that row cannot be told from a real one.
    fn null_unless_matched(&self, right: &Stream) -> Option<Vec<Expr>> {
        let was_found = self.was_found(right);
        let guarded = |expr: &Expr| match expr {
            Expr::Column(..) => Some(expr.clone()),
            _ => Some(case(was_found.clone()?, expr.clone(), Expr::null(expr.ty()))),
        };
        right.map.project.iter().map(guarded).collect()
    }

    /// A test that tells the rows of the node of `right` from a row of nulls, if there is one.
    pub(super) fn was_found(&self, right: &Stream) -> Option<Expr> {
        let never_null = self.facts(right).nullable.iter().position(|&nullable| !nullable)?;
        Some(!opaque_columns(self.graph.layouts(right.node)).swap_remove(never_null).test_null())
    }

    /// Whether enough queries would store `left` for this join that a whole copy is kept for them all.
    pub(in crate::lower) fn shares_left_side(&mut self, left: &Stream, right: &Stream, keys: &[Key]) -> bool {
        let pairs = self.surveying(|this| this.join(left.clone(), right.clone(), keys.to_vec(), JoinKind::Inner));
        match *self.graph.node(pairs.node) {
            Node::Join { left: whole, .. } => self.shares(whole, 0.0),
            Node::Temporal { .. } => true,
            _ => false,
        }
    }

    /// Filters out the right rows with a null key, if the left key may be null too. A join node matches null with null,
    /// which SQL's `=` does not. Also returns whether a filter was added.
    pub(super) fn without_null_keys(&mut self, left: &Stream, right: Stream, keys: &[Key]) -> (Stream, bool) {
        let could_meet =
            |key: &&Key| !key.nulls_match && self.is_nullable(left, &key.left) && self.is_nullable(&right, &key.right);
        let guards: Vec<Expr> = keys.iter().filter(could_meet).map(|key| !key.right.clone().test_null()).collect();
        let has_guards = !guards.is_empty();
        (self.filter(right, guards), has_guards)
    }

    /// If some of the keys are enough to find one row on the right, removes the others and returns them as a filter on
    /// the joined rows. The join is then the same as in every other query that makes this lookup.
    ///
    /// This is not done if the right row aggregates many left rows, as in `price = max(price)`. Every change to that
    /// row would then be joined with all of them.
    fn take_surplus(&self, left: &Stream, right: &Stream, keys: &mut Vec<Key>) -> Vec<Expr> {
        let is_within =
            |key: &Key, unique: &BTreeSet<usize>| right.node_column(&key.right).is_some_and(|c| unique.contains(&c));
        let is_enough = |unique: &&BTreeSet<usize>| {
            let (left_key, right_key): (Vec<Expr>, Vec<Expr>) = keys
                .iter()
                .filter(|key| is_within(key, unique))
                .map(|key| (key.left.clone(), key.right.clone()))
                .unzip();
            let is_in_place = self.facts(left).is_placed_within(&left.node_columns(&left_key));
            self.is_unique_on(right, &right_key)
                && (is_in_place || matches!(self.graph.node(right.node), Node::Table(_)))
        };
        let Some(unique) = self.facts(right).keys.iter().find(is_enough) else { return Vec::new() };
        keys.extract_if(.., |key| !is_within(key, unique)).map(|key| key.into_term(left.width())).collect()
    }

    /// Sorts the keys, or puts them in the order by which one side is already arranged.
    fn order_keys(&self, left: &Stream, right: &Stream, keys: &mut Vec<Key>) {
        keys.sort();
        keys.dedup();
        let fitted = |rows: &Stream, side: fn(&Key) -> &Expr| -> Option<Vec<Key>> {
            let key_on = |column| keys.iter().find(|key| rows.node_column(side(key)) == Some(column)).cloned();
            let fitted: Vec<Key> = self.graph.arranged_by(rows.node)?.into_iter().map(key_on).collect::<Option<_>>()?;
            keys.iter().all(|key| fitted.contains(key)).then_some(fitted)
        };
        if let Some(fitted) = fitted(right, |key| &key.right).or_else(|| fitted(left, |key| &key.left)) {
            *keys = fitted;
        }
    }

    /// Returns each side as a stream over a node that is arranged by the join key, either whole or narrow.
    pub(super) fn arrange_both(&mut self, sides: [Side; 2], kind: JoinKind) -> [Stream; 2] {
        let routes = self.routes(&sides, kind);

        // A whole arrangement defers the side's filter, which must not wait until the join has multiplied the rows.
        let multiplies = kind == JoinKind::Inner && self.multiplies(&sides);
        let is_common = [0, 1].map(|at| self.is_common_side(&sides[at], &sides[1 - at]));
        let wholes = [0, 1].map(|at| {
            let must_filter_first = multiplies && !sides[at].rows.map.filter.is_empty() && !is_common[at];
            if must_filter_first { None } else { self.whole(&sides[at], &routes[at], at == 1) }
        });
        let join_is_shared = match &wholes {
            [Some(left), Some(right)] => {
                let join = self.add(Node::Join { left: left.arranged, right: right.arranged, kind });
                self.shares(join, left.fraction.min(right.fraction))
            }
            _ => false,
        };
        [0, 1].map(|at| match &wholes[at] {
            Some(whole) if join_is_shared || whole.is_preferred || is_common[at] => sides[at].rows.on(whole.arranged),
            _ => self.narrow(&sides[at], &routes[at]),
        })
    }

    /// Whether both sides filter one stream by its key, and `side` keeps so many more rows that it is best read in place.
    fn is_common_side(&self, side: &Side, other: &Side) -> bool {
        let Node::Table(table) = self.graph.node(side.rows.node) else { return false };
        let is_by_key = |side: &Side| {
            let key: Option<Vec<usize>> = side.key.iter().map(as_column).collect();
            key.is_some() && key.as_deref() == table.stream_key()
        };
        let is_common = |figures| far_outnumbers(figures, &side.rows.map.filter, &other.rows.map.filter);
        other.rows.node == side.rows.node
            && [side, other].into_iter().all(is_by_key)
            && self.context.statistics.get(&table.id).is_some_and(is_common)
    }

    /// Whether an inner join of the sides' nodes, without their filters, would have many more rows than they do.
    fn multiplies(&self, sides: &[Side; 2]) -> bool {
        let [left, right] = sides.each_ref().map(|Side { rows, key, .. }| {
            let facts = self.facts(rows);
            let is_unique = facts.is_unique_on(&key.iter().filter_map(as_column).collect::<Vec<_>>());
            let key = key.iter().map(|part| facts.estimate.values_of(part)).collect();
            JoinSide { estimate: &facts.estimate, key, is_unique }
        });
        Estimate::of_join(&left, &right, JoinKind::Inner).rows
            > MULTIPLYING * (left.estimate.rows + right.estimate.rows)
    }

    /// Chooses a route for each side that moves as few rows as possible. The routes name positions in the key.
    pub(super) fn routes(&self, [left, right]: &[Side; 2], kind: JoinKind) -> [Route; 2] {
        // `placed` gives the positions in the key by which a side is already partitioned, if there are any.
        let placed = |side: &Side| -> Option<Vec<usize>> {
            let Placement::Hashed(by) = &self.facts(&side.rows).placement else { return None };
            by.iter().map(|&column| side.key.iter().position(|part| as_column(part) == Some(column))).collect()
        };
        let whole_key: Vec<usize> = (0..left.key.len()).collect();
        let [left_worker, right_worker] = [left, right].map(|side| self.facts(&side.rows).worker);
        if left_worker == right_worker && placed(left).is_some() && placed(left) == placed(right) {
            return [Route::Stay, Route::Stay];
        }

        // The placement of a side on one assigned worker is ignored, since the other side must not all move there.
        match (placed(left).filter(|_| left_worker.is_none()), placed(right).filter(|_| right_worker.is_none())) {
            _ if self.facts(&right.rows).small => [Route::Stay, Route::All],
            _ if self.facts(&left.rows).small && kind == JoinKind::Inner => [Route::All, Route::Stay],
            _ if whole_key.is_empty() => [Route::Stay, Route::All],
            (Some(by), _) if !by.is_empty() => [Route::Stay, Route::Hash(by)],
            _ if self.may_have_hot_keys(left) && self.is_cheap_to_copy(right, left) => {
                [Route::Scatter(whole_key.clone()), Route::Cover(whole_key)]
            }
            // Follow the right side's placement only if it uses the whole key or is a table's own. Part of a key might
            // spread the faster left side unevenly.
            (_, Some(by)) if by.len() == whole_key.len() || self.is_table_by_key(right) => {
                [Route::Hash(by), Route::Stay]
            }
            _ => [Route::Hash(whole_key.clone()), Route::Hash(whole_key)],
        }
    }

    /// Whether to spread each key of a side over several workers. That costs a few copies of the other side, so it is
    /// done only for a busy side that is not unique on the key. See `journal/hot-keys-in-joins.md`.
    fn may_have_hot_keys(&self, side: &Side) -> bool {
        self.estimate(&side.rows).rate >= BUSY_RATE && !self.is_unique_on_key(side)
    }

    /// Whether a few copies of the `right` side cost little beside the `left` side's rows. They do not if the join
    /// looks up rows of a second stream, which is a side whose rows expire or that changes nearly as fast as the left
    /// one.
    fn is_cheap_to_copy(&self, right: &Side, left: &Side) -> bool {
        /// Salting makes a few copies of each change, so below this ratio of rates they would outnumber the left side's
        /// changes.
        const MIN_RATIO: f64 = 4.0;
        let facts = self.facts(&right.rows);
        let is_lookup = self.is_unique_on_key(right);
        let is_stream =
            facts.expiry.is_some() || facts.estimate.rate * MIN_RATIO > self.facts(&left.rows).estimate.rate;
        !(is_lookup && is_stream)
    }

    fn is_table_by_key(&self, side: &Side) -> bool {
        let key = side.key.iter().map(as_column);
        matches!(self.graph.node(side.rows.node), Node::Table(table) if table.key.iter().copied().map(Some).eq(key))
    }

    /// The whole arrangement for `side`. `None` if its key is not made of plain columns, or its filter cannot be
    /// deferred.
    fn whole(&mut self, side: &Side, route: &Route, is_right: bool) -> Option<Whole> {
        let key: Vec<usize> = side.key.iter().map(as_column).collect::<Option<_>>().filter(|_| side.can_defer)?;
        let rows = &side.rows;
        let facts = self.facts(&side.rows);
        let is_lookup = is_right && facts.is_unique_on(&key);
        let is_table_in_place = matches!(self.graph.node(rows.node), Node::Table(_)) && facts.is_placed_within(&key);
        let arranged = self.arrange(rows.node, key, route);
        let passing = selectivity(&rows.map.filter);

        // If the node is already arranged, or is a table whose rows with equal keys are already on one worker, dropping
        // columns saves nothing.
        let fraction = match arranged == rows.node || is_table_in_place {
            true if is_lookup => 1.0,
            true => passing,
            false => self.fraction(rows),
        };
        let is_there = arranged == rows.node || self.shares(arranged, fraction);
        let is_dense = passing >= SELECTIVE || arranged == rows.node && self.is_dense(rows);
        Some(Whole { arranged, fraction, is_preferred: is_there && (is_lookup || is_dense) })
    }

    /// Arranges a narrow copy of `side`. Expressions that can fail are evaluated after the join, as they are with a
    /// whole arrangement, so that sharing never changes a view's errors.
    pub(super) fn narrow(&mut self, side: &Side, route: &Route) -> Stream {
        let (stored, later) = if side.can_defer && side.rows.map.can_fail() && !side.key.iter().any(Expr::can_fail) {
            side.rows.split_before_failures()
        } else {
            (side.rows.clone(), Map { filter: Vec::new(), project: side.rows.columns() })
        };
        let mut rows = self.settle(&stored.with_project([&side.key[..], &stored.map.project].concat()));
        let key = rows.map.project.drain(..side.key.len()).filter_map(|part| as_column(&part)).collect();
        Stream { node: self.arrange(rows.node, key, route), map: inline_map(&later, &rows.map.project) }
    }

    /// Returns a node with the rows of `node` arranged by `key`. The `route` names positions in the key.
    pub(super) fn arrange(&mut self, node: NodeId, key: Vec<usize>, route: &Route) -> NodeId {
        let columns = |positions: &[usize]| positions.iter().map(|&at| key[at]).collect();
        let route = match route {
            Route::Stay if self.graph.arranged_by(node).as_ref() == Some(&key) => return node,
            Route::Hash(positions) => Route::Hash(columns(positions)),
            Route::Scatter(positions) => Route::Scatter(columns(positions)),
            Route::Cover(positions) => Route::Cover(columns(positions)),
            other => other.clone(),
        };
        self.add(Node::Arrange {
            input: RoutedInput { node, route },
            key,
            expiry: self.facts[&node].expiry,
            is_ordered: false,
        })
    }

    /// The deferred maps of both sides, restated over the columns of their join. The left key stands for the right one
    /// too.
    fn side_by_side(&self, left: &Stream, right: &Stream) -> Map {
        let [left_key, right_key] = [left, right].map(|side| self.graph.arranged_by(side.node).unwrap_or_default());
        let split = self.graph.layouts(left.node).len();
        let moved =
            |column| right_key.iter().position(|&part| part == column).map_or(split + column, |at| left_key[at]);
        let both = |this: &[Expr], that: &[Expr]| -> Vec<Expr> {
            this.iter().cloned().chain(that.iter().map(|expr| expr.clone().remap(moved))).collect()
        };
        Map {
            filter: conjuncts(both(&left.map.filter, &right.map.filter)),
            project: both(&left.map.project, &right.map.project),
        }
    }
}
