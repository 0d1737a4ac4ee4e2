//! Lets a join read the node that already stores a side's rows by the join key, and not a copy of them.
//!
//! A keyed table, a top 1 and a sum are arranged by their keys. A join reads such a node *in place*, and what lies
//! between the two is applied after the lookup:
//!
//! - a projection, always;
//! - a filter, if it is [dense](Lowering::is_dense), or if an inner join looks up one row (`pair.rs`);
//! - a temporal filter that rows never leave (`window.rs`).
//!
//! `dimensions/mod.rs` likewise defers a join with a small table. See `journal/no-copy-under-the-same-key.md`.

use deltaflow_ir::{JoinKind, Node, Route};
use deltaflow_scalar::{Expr, Map};

use super::pair::Side;
use crate::exprs::{as_column, case, conjuncts, inline, inline_map};
use crate::lower::context::Lowering;
use crate::lower::stream::Stream;

/// The fraction of a node's rows from which a filtered copy costs as much work as it saves. In the units of
/// `estimate.rs`, each change takes 2 to be joined in place, and each that passes takes 6 to be stored and joined.
const DENSE: f64 = 0.3;

impl Lowering<'_> {
    /// Whether so many rows pass the stream's filter that it is cheaper to join them all than to store those that pass.
    pub(in crate::lower) fn is_dense(&self, rows: &Stream) -> bool {
        self.estimate(rows).rows >= DENSE * self.facts(rows).estimate.rows
    }

    /// If the right side of a semi or anti join is a projection of a node that can be read in place, makes it read that
    /// node. `distinct` projects the latest copy of each key in this way. The join skips changes to the other columns.
    pub(super) fn without_projection(&self, sides: [Side; 2], kind: JoinKind) -> [Side; 2] {
        let [left, right] = &sides;
        let Node::Map { input, map } = self.graph.node(right.rows.node) else { return sides };
        if kind.has_right_columns() || !map.filter.is_empty() || map.can_fail() {
            return sides;
        }
        let rows = Stream { node: *input, map: inline_map(&right.rows.map, &map.project) };
        let key = right.key.iter().map(|part| inline(part, &map.project)).collect();
        let direct = [left.clone(), Side { rows, key, can_defer: right.can_defer }];
        if right.can_defer && self.looks_up_in_place(&direct, kind) { direct } else { sides }
    }

    /// Plans a semi, anti or left join whose right side has a filter, by testing the row that each left row finds.
    /// Returns `None` if a filtered copy is needed or is cheaper.
    ///
    /// `a ANTI JOIN (b WHERE p)` becomes `a LEFT JOIN b WHERE (b was found AND p) IS NOT TRUE`.
    ///
    /// Both sides must be unique on the key. Otherwise a right row that changes without passing the filter, such as a
    /// count that is still too low, would be joined with many left rows each time.
    pub(super) fn filter_after_lookup(&mut self, [left, right]: &[Side; 2], kind: JoinKind) -> Option<Stream> {
        let Map { filter, project } = &right.rows.map;
        let is_cheaper = !filter.is_empty() && self.is_dense(&right.rows) && self.is_unique_on_key(left);
        if kind == JoinKind::Inner || !is_cheaper || right.rows.map.can_fail() {
            return None;
        }

        // Look up the unfiltered rows.
        let lookup = if kind == JoinKind::Semi { JoinKind::Inner } else { JoinKind::Left };
        let unfiltered = Side { rows: Stream::of(right.rows.node, &[]), key: right.key.clone(), can_defer: true };
        let sides = [left.clone(), unfiltered];
        let was_found = self.was_found(&right.rows).filter(|_| self.looks_up_in_place(&sides, lookup))?;
        let [left, stored] = self.arrange_both(sides, lookup);
        assert_eq!(stored.node, right.rows.node, "the right side is read in place");
        let mut rows = left.on(self.add(Node::Join { left: left.node, right: stored.node, kind: lookup }));

        // A row that was found and fails the filter counts as no match.
        let split = self.graph.layouts(left.node).len();
        let moved = |expr: &Expr| expr.clone().remap(|column| split + column);
        let is_match = moved(&Expr::and(filter.iter().cloned().chain([was_found]))).test_true();
        if kind == JoinKind::Left {
            let if_match = |expr: &Expr| case(is_match.clone(), moved(expr), Expr::null(expr.ty()));
            rows.map.project.extend(project.iter().map(if_match));
        } else {
            let is_kept = if kind == JoinKind::Semi { is_match } else { !is_match };
            rows.map.filter = conjuncts(rows.map.filter.into_iter().chain([is_kept]));
        }
        Some(rows)
    }

    /// Whether no two rows of the side's node agree on the key.
    pub(super) fn is_unique_on_key(&self, side: &Side) -> bool {
        self.facts(&side.rows).is_unique_on(&Vec::from_iter(side.key.iter().filter_map(as_column)))
    }

    /// Whether the right side's node has one row for a key, is arranged by it, and is where the left rows will be.
    fn looks_up_in_place(&self, sides: &[Side; 2], kind: JoinKind) -> bool {
        let right = &sides[1];
        let key: Option<Vec<usize>> = right.key.iter().map(as_column).collect();
        key.is_some()
            && key == self.graph.arranged_by(right.rows.node)
            && self.is_unique_on_key(right)
            && self.routes(sides, kind)[1] == Route::Stay
    }
}
