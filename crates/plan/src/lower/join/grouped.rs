//! Computes the groups that a join looks up on the workers where the join runs, so that it needs no copy of them.
//!
//! A correlated subquery becomes such a grouping. Two things would make the join copy its output. The grouping may have
//! been assigned to a few workers, and its group for null must be removed if the left key can be null too. Both are
//! settled below the grouping instead. That is exact because rows with a null key affect only the group for null, provided
//! that nothing computed from them can fail. See `journal/groupings-beside-joins.md`.

use std::collections::BTreeSet;

use deltaflow_ir::{Node, NodeId, Route, RoutedInput};
use deltaflow_scalar::Map;

use super::key::Key;
use crate::exprs::opaque_columns;
use crate::lower::context::Lowering;
use crate::lower::stream::Stream;

impl Lowering<'_> {
    /// A stream with all the rows of `right` that can match under `keys`, over a grouping that is partitioned by them.
    /// `None` if `right` is not a grouping by those keys, or if a copy of it is cheaper.
    pub(super) fn grouped_for_lookup(&mut self, left: &Stream, right: &Stream, keys: &[Key]) -> Option<Stream> {
        let mut node = self.graph.node(right.node).clone();
        let is_suited = match &node {
            // A filtered copy hides the many changes of a sum that do not cross its threshold.
            Node::Sum { .. } => right.map.filter.is_empty(),
            Node::Top { top, .. } => top.limit == 1 && top.can_prune_batches(),
            _ => false,
        };
        let columns: Vec<usize> = keys.iter().map(|key| right.node_column(&key.right)).collect::<Option<_>>()?;
        let group = self.graph.arranged_by(right.node).filter(|group| is_suited && !group.is_empty())?;
        let is_large = |side: &Stream| !self.facts(side).small;
        let runs_everywhere = is_large(left) && is_large(right) && self.facts(left).worker.is_none();
        if !runs_everywhere || BTreeSet::from_iter(&group) != BTreeSet::from_iter(&columns) {
            return None;
        }

        let input = node.input_mut()?;
        let rows = self.on_all_workers(input.node);
        if rows.map.can_fail() {
            return None;
        }
        let restated = |(key, &column): (&Key, &usize)| Key { right: rows.column(column), ..key.clone() };
        let keys = Vec::from_iter(keys.iter().zip(&columns).map(restated));
        let (rows, has_nulls_removed) = self.without_null_keys(left, rows, &keys);

        // A grouping that was given a third of the workers looks light, and so does its copy.
        let is_on_one_worker = self.context.places_per_query && input.route.assigned_worker().is_some();
        if !has_nulls_removed && !is_on_one_worker {
            return None;
        }
        let rows = self.materialize(&rows);
        let facts = &self.facts[&rows];
        let route = if facts.worker.is_none() { facts.route_to(&group) } else { Route::Hash(group) };
        *input = RoutedInput { node: rows, route };
        Some(right.on(self.add(node)))
    }

    /// The rows of `node`, without the broadcast that takes them to an assigned worker.
    fn on_all_workers(&self, node: NodeId) -> Stream {
        let mut rows = match self.graph.node(node) {
            Node::Map { input, map } => Stream { node: *input, map: map.clone() },
            _ => Stream { node, map: Map { filter: Vec::new(), project: opaque_columns(self.graph.layouts(node)) } },
        };
        while let Node::OnWorker { input, .. } | Node::Broadcast { input } = self.graph.node(rows.node) {
            rows.node = *input;
        }
        rows
    }
}
