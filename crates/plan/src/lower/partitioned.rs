//! Lets a grouping read a stream where a join has already partitioned it, so that the stream is exchanged only once.
//!
//! An arrangement has exactly the rows of its input, so the rule is always exact. It applies if the grouping includes
//! the column by which the arrangement is partitioned. The groups are then placed as the join's rows are, and other joins
//! by that column read them in place. See `journal/groupings-beside-joins.md`.

use deltaflow_ir::{Node, NodeId, Route, RoutedInput};
use itertools::Itertools;

use super::context::Lowering;
use super::stream::Stream;
use crate::exprs::as_column;

impl Lowering<'_> {
    /// Calls `plan`, which groups rows by the columns `group`, with `rows` or with a better placed equivalent.
    pub(super) fn group_where_partitioned(
        &mut self,
        rows: &Stream,
        group: &[usize],
        plan: impl Fn(&mut Self, &Stream) -> Stream,
    ) -> Stream {
        let arrangements = self.arrangements_within(rows, group);
        let exchanging = plan(self, rows);
        if arrangements.is_empty() || matches!(self.graph.node(exchanging.node), Node::Derive { .. }) {
            return exchanging;
        }

        // If an older query keeps these very groups, reading those is cheaper still.
        self.depends_on_demand = true;
        self.shares(exchanging.node, 0.0);
        match arrangements.into_iter().find(|&arranged| self.is_built(arranged)) {
            Some(arranged) if !self.is_built(exchanging.node) => {
                self.shares(arranged, 0.0);
                plan(self, &rows.on(arranged))
            }
            _ => exchanging,
        }
    }

    /// If `rows` read a stream and would have to move, its whole arrangement by each column of `group`.
    ///
    /// A join salts a stream unless its other side is a stream too. So a column by which one of these is built identifies
    /// entities, and spreads the groups evenly.
    fn arrangements_within(&mut self, rows: &Stream, group: &[usize]) -> Vec<NodeId> {
        let columns = Vec::from_iter(group.iter().filter_map(|&at| as_column(&rows.map.project[at])).sorted().dedup());
        let is_stream = matches!(self.graph.node(rows.node), Node::Table(table) if table.key.is_empty());
        let facts = self.facts(rows);
        if !is_stream || facts.small || facts.is_placed_within(&columns) {
            return Vec::new();
        }
        let expiry = facts.expiry;
        let arrange = |column| {
            let input = RoutedInput { node: rows.node, route: Route::Hash(vec![column]) };
            self.add(Node::Arrange { input, key: vec![column], expiry, is_ordered: false })
        };
        columns.into_iter().map(arrange).collect()
    }
}
