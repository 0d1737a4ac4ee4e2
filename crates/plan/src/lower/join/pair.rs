//! Joins two streams on their keys: decides where the rows meet, and which copy of each side is stored.

use std::collections::BTreeSet;

use deltaflow_ir::{JoinKind, Node, NodeId, Route, RoutedInput};
use deltaflow_scalar::{Expr, Map};

use super::key::Key;
use crate::exprs::{as_column, conjuncts, inline, inline_map, selectivity};
use crate::facts::Placement;
use crate::lower::context::Lowering;
use crate::lower::stream::Stream;

/// A filter that passes fewer rows than this saves more in probes than a copy of those rows costs.
const SELECTIVE: f64 = 0.5;

/// The rate of a table of things, if most of its rows pass the filter.
const BUSY: f64 = 50.0;

struct Side {
    rows: Stream,
    /// Over the columns of the stream's node.
    key: Vec<Expr>,
    /// Whether its filter may wait until after the join.
    can_defer: bool,
}

/// A side whose node is arranged as it is, with all its rows and columns.
struct Whole {
    arranged: NodeId,
    /// What a narrow copy would cost beside it.
    fraction: f64,
    is_preferred: bool,
}

impl Lowering<'_> {
    /// For a semi or an anti join, `right` is unique on its keys.
    pub(in crate::lower) fn join(&mut self, left: Stream, right: Stream, mut keys: Vec<Key>, kind: JoinKind) -> Stream {
        if self.is_empty(&left) || self.is_empty(&right) {
            return match kind {
                JoinKind::Inner => self.constant(&[left.types(), right.types()].concat(), Vec::new()),
                JoinKind::Semi => self.constant(&left.types(), Vec::new()),
                JoinKind::Anti => left,
            };
        }
        if let Some(pairs) = self.join_before_window(&left, &right, &keys, kind) {
            return pairs;
        }
        let surplus = if kind == JoinKind::Inner { self.take_surplus(&left, &right, &mut keys) } else { Vec::new() };
        self.order_keys(&left, &right, &mut keys);
        let (right, has_nulls_removed) = self.without_null_keys(&left, right, &keys);
        let side = |rows: Stream, key: fn(&Key) -> &Expr, can_defer| Side {
            key: keys.iter().map(|pair| inline(key(pair), &rows.map.project)).collect(),
            rows,
            can_defer,
        };
        let can_defer = right.map.filter.is_empty() || kind == JoinKind::Inner && !has_nulls_removed;
        let sides = [side(left, |key| &key.left, true), side(right, |key| &key.right, can_defer)];
        let [left, right] = self.arrange_both(sides, kind);
        let node = self.add(Node::Join { left: left.node, right: right.node, kind });
        if kind != JoinKind::Inner {
            return left.on(node);
        }
        let pairs = Stream { node, map: self.side_by_side(&left, &right) };
        self.filter(pairs, surplus)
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

    /// Nodes match null with null and `=` does not, but it is enough that one side has none.
    fn without_null_keys(&mut self, left: &Stream, right: Stream, keys: &[Key]) -> (Stream, bool) {
        let could_meet =
            |key: &&Key| !key.nulls_match && self.is_nullable(left, &key.left) && self.is_nullable(&right, &key.right);
        let guards: Vec<Expr> = keys.iter().filter(could_meet).map(|key| !key.right.clone().test_null()).collect();
        let has_guards = !guards.is_empty();
        (self.filter(right, guards), has_guards)
    }

    /// If some of the keys are enough to find one row on the right, returns the others as a filter on the pairs. The
    /// join is then the same as in every other query that makes this lookup.
    ///
    /// Not so for a row that sums up many left rows, as in `price = max(price)`: its every change would meet them all.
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

    /// Puts the keys in the order that one side is arranged by already, if either is.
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

    /// Each side again, on a node that is arranged by its key.
    fn arrange_both(&mut self, sides: [Side; 2], kind: JoinKind) -> [Stream; 2] {
        let routes = self.routes(&sides, kind);
        let wholes = [0, 1].map(|at| self.whole(&sides[at], &routes[at], at == 1));
        let join_is_shared = match &wholes {
            [Some(left), Some(right)] => {
                let join = self.add(Node::Join { left: left.arranged, right: right.arranged, kind });
                self.shares(join, left.fraction.min(right.fraction))
            }
            _ => false,
        };
        [0, 1].map(|at| match &wholes[at] {
            Some(whole) if join_is_shared || whole.is_preferred => sides[at].rows.on(whole.arranged),
            _ => self.narrow(&sides[at], &routes[at]),
        })
    }

    /// Moves as few rows as it can. The routes name positions in the key.
    fn routes(&self, [left, right]: &[Side; 2], kind: JoinKind) -> [Route; 2] {
        let placed = |side: &Side| -> Option<Vec<usize>> {
            let Placement::Hashed(by) = &self.facts(&side.rows).placement else { return None };
            by.iter().map(|&column| side.key.iter().position(|part| as_column(part) == Some(column))).collect()
        };
        let whole_key: Vec<usize> = (0..left.key.len()).collect();
        let [left_worker, right_worker] = [left, right].map(|side| self.facts(&side.rows).worker);
        if left_worker == right_worker && placed(left).is_some() && placed(left) == placed(right) {
            return [Route::Stay, Route::Stay];
        }
        // A side that one worker has all of must not draw the other there.
        match (placed(left).filter(|_| left_worker.is_none()), placed(right).filter(|_| right_worker.is_none())) {
            _ if self.facts(&right.rows).small => [Route::Stay, Route::All],
            _ if self.facts(&left.rows).small && kind == JoinKind::Inner => [Route::All, Route::Stay],
            _ if whole_key.is_empty() => [Route::Stay, Route::All],
            (Some(by), _) if !by.is_empty() => [Route::Stay, Route::Hash(by)],
            _ if self.may_have_hot_keys(left) => [Route::Scatter(whole_key.clone()), Route::Cover(whole_key)],
            // JoinPart of the key would spread the faster side worse than all of it, to save moving the slower one.
            (_, Some(by)) if by.len() == whole_key.len() || self.is_table_by_key(right) => {
                [Route::Hash(by), Route::Stay]
            }
            _ => [Route::Hash(whole_key.clone()), Route::Hash(whole_key)],
        }
    }

    /// Guarding against them costs a few copies of the other side, so it is only for a busy side. See
    /// `journal/hot-keys-in-joins.md`.
    fn may_have_hot_keys(&self, Side { rows, key, .. }: &Side) -> bool {
        let is_busy = self.facts(rows).rate * selectivity(&rows.map.filter) >= BUSY;
        is_busy && !self.facts(rows).is_unique_on(&key.iter().filter_map(as_column).collect::<Vec<_>>())
    }

    fn is_table_by_key(&self, side: &Side) -> bool {
        let key = side.key.iter().map(as_column);
        matches!(self.graph.node(side.rows.node), Node::Table(table) if table.key.iter().copied().map(Some).eq(key))
    }

    fn whole(&mut self, side: &Side, route: &Route, is_right: bool) -> Option<Whole> {
        let key: Vec<usize> = side.key.iter().map(as_column).collect::<Option<_>>().filter(|_| side.can_defer)?;
        let rows = &side.rows;
        let facts = self.facts(&side.rows);
        let is_lookup = is_right && facts.is_unique_on(&key);
        let is_table_in_place = matches!(self.graph.node(rows.node), Node::Table(_)) && facts.is_placed_within(&key);
        let arranged = self.arrange(rows.node, key, route);
        let passing = selectivity(&rows.map.filter);
        // The columns of such a side come free, or are sure to be wanted by someone.
        let fraction = match arranged == rows.node || is_table_in_place {
            true if is_lookup => 1.0,
            true => passing,
            false => self.fraction(rows),
        };
        let is_there = arranged == rows.node || self.shares(arranged, fraction);
        Some(Whole { arranged, fraction, is_preferred: is_there && (is_lookup || passing >= SELECTIVE) })
    }

    /// What can fail waits for the join, as it would with a whole side, so that sharing never changes a view's errors.
    fn narrow(&mut self, side: &Side, route: &Route) -> Stream {
        let (stored, later) = if side.can_defer && side.rows.map.can_fail() && !side.key.iter().any(Expr::can_fail) {
            side.rows.split_before_failures()
        } else {
            (side.rows.clone(), Map { filter: Vec::new(), project: side.rows.columns() })
        };
        let mut rows = self.settle(&stored.with_project([&side.key[..], &stored.map.project].concat()));
        let key = rows.map.project.drain(..side.key.len()).filter_map(|part| as_column(&part)).collect();
        Stream { node: self.arrange(rows.node, key, route), map: inline_map(&later, &rows.map.project) }
    }

    fn arrange(&mut self, node: NodeId, key: Vec<usize>, route: &Route) -> NodeId {
        let columns = |positions: &[usize]| positions.iter().map(|&at| key[at]).collect();
        let route = match route {
            Route::Stay if self.graph.arranged_by(node).as_ref() == Some(&key) => return node,
            Route::Hash(positions) => Route::Hash(columns(positions)),
            Route::Scatter(positions) => Route::Scatter(columns(positions)),
            Route::Cover(positions) => Route::Cover(columns(positions)),
            other => other.clone(),
        };
        self.add(Node::Arrange { input: RoutedInput { node, route }, key })
    }

    /// What both sides have put off, over the columns of their join. The left key stands for the right one too.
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
