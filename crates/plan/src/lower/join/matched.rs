//! Spares a join its copy of a large input, if all that it asks of a small table is whether that has a key.
//!
//! A view of `parcels JOIN routes` often reads no column of the routes. The join then removes only the parcels of unknown
//! routes, and no change to a known route concerns it. See `journal/matched-rows.md`.

use deltaflow_ir::{JoinKind, Node, Route};

use super::pair::Side;
use crate::exprs::{as_column, columns_of};
use crate::facts::is_reference;
use crate::lower::context::Lowering;
use crate::lower::stream::Stream;

impl Lowering<'_> {
    /// Plans an inner or a semi join as a [`Node::Matched`], if that is exact and is likely to pay.
    pub(super) fn keep_matched(&mut self, [left, right]: &[Side; 2], kind: JoinKind) -> Option<Stream> {
        let key: Vec<usize> = right.key.iter().map(as_column).collect::<Option<_>>()?;
        let reads_only_key = columns_of(&right.rows.map.project).iter().all(|column| key.contains(column));
        let only_filters = kind == JoinKind::Semi || kind == JoinKind::Inner && reads_only_key;
        if !only_filters || !self.has_steady_keys(right) || !self.would_be_copied(left) {
            return None;
        }

        // Find the rows that the join would store, and the small table's keys by themselves.
        let stored = self.narrow(left, &Route::Stay);
        let Node::Arrange { input, key: own_key, .. } = self.graph.node(stored.node).clone() else { return None };
        if input.route != Route::Stay || !self.graph.can_be_swept(input.node) {
            return None;
        }
        let keys = self.materialize(&right.rows.with_project(right.key.clone()));
        let among = self.arrange(keys, (0..key.len()).collect(), &Route::All);
        let mut rows = stored.on(self.add(Node::Matched { input: input.node, key: own_key.clone(), among }));

        // The left key stands for the right one.
        if kind == JoinKind::Inner {
            let moved = |column| own_key[key.iter().position(|&part| part == column).expect("only the key is read")];
            rows.map.project.extend(right.rows.map.project.iter().map(|expr| expr.clone().remap(moved)));
        }
        Some(rows)
    }

    /// Whether `side` has all the rows of a small table of reference data, by its key. Such keys seldom go.
    fn has_steady_keys(&self, side: &Side) -> bool {
        let table = match self.graph.node(side.rows.node) {
            Node::Map { input, map } if map.filter.is_empty() && !map.can_fail() => self.graph.node(*input),
            node => node,
        };
        matches!(table, Node::Table(table) if is_reference(table) && table.key.len() == side.key.len())
            && side.rows.map.filter.is_empty()
            && self.facts(&side.rows).small
            && self.is_unique_on_key(side)
    }

    /// Whether a join would store a copy of `side` that is large. Among hundreds of different queries, dozens share each copy.
    fn would_be_copied(&self, side: &Side) -> bool {
        let key: Option<Vec<usize>> = side.key.iter().map(as_column).collect();
        let is_in_place = key.is_some() && key == self.graph.arranged_by(side.rows.node);
        !is_in_place && !self.facts(&side.rows).small && !self.context.places_per_query
    }
}
