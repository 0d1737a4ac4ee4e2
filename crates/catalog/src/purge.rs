//! Removes the rows that match a condition from a table, without involving any worker.
//!
//! A purge replaces every view that reads its table and begins a new [`Build`](crate::Build), so every shard restarts
//! from the log's table files. While a shard replays the log up to the purge's tick, it already omits the purged rows.
//! No client can observe this early removal, because the views that would have shown the rows are never built. See
//! `journal/leaving-a-poisoned-log.md`.

use std::sync::Arc;

use deltaflow_model::{Chunk, Column, Op, Table, ValueRef};
use deltaflow_scalar::{Expr, Map};
use serde::{Deserialize, Serialize};

/// Removes the rows that a table holds at one tick, and for which a condition is true.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purge {
    /// The table, with the columns that it had at the purge's tick.
    pub table: Arc<Table>,
    /// A boolean expression that depends on the row alone. A row on which it fails is kept.
    pub condition: Expr,
}

impl Purge {
    /// The `rows` that the purge does not remove, in their original order.
    pub fn remove_from(&self, rows: &Chunk) -> Chunk {
        let is_purged = self.matches(rows);
        rows.filter(|row| !is_purged[row])
    }

    /// For each of the `rows`, whether the condition is true.
    fn matches(&self, rows: &Chunk) -> Vec<bool> {
        // Each row carries its position through the filter as its diff.
        let numbered = self.table.fit(rows.clone()).with_diffs(rows.positions().map(i64::from).collect());
        let passed = Map { filter: vec![self.condition.clone()], project: Vec::new() }.prepare().apply(&numbered).rows;
        let mut matches = vec![false; rows.len()];
        for &position in passed.diffs() {
            matches[position as usize] = true;
        }
        matches
    }

    /// The batches to apply in place of one that came before the purge, so that the table never holds a purged row.
    ///
    /// In a table with a key, a purged row has still replaced its predecessor, so it becomes a delete. If the rows `(1, 'ok')`
    /// and then `(1, 'bad')` were written, and `'bad'` is purged, no row must be left with the key 1.
    pub(crate) fn rewrite(&self, op: Op, rows: Chunk) -> Vec<(Op, Chunk)> {
        let key = &self.table.key;

        // Filtering is enough if the condition treats all writes of a row alike: without a key, or if it reads only the
        // key.
        if key.is_empty() || self.condition.columns().iter().all(|column| key.contains(column)) {
            return vec![(op, self.remove_from(&rows))];
        }
        if op == Op::Delete {
            return vec![(op, rows)];
        }

        // Keep only the last write for each key. After that, the order of the rows no longer matters.
        let (mut last_rows, groups) = rows.group(key.iter().copied());
        for (row, group) in rows.positions().zip(groups) {
            last_rows[group as usize] = row;
        }
        let rows = rows.gather(&last_rows);
        let is_purged = self.matches(&rows);

        // Turn the purged rows into deletes. Those have nulls outside the key, so the harmful values go no further.
        let purged = rows.filter(|row| is_purged[row]);
        let key_or_nulls = |(at, layout)| match key.contains(&at) {
            true => purged.column(at).clone(),
            false => Column::repeat(layout, ValueRef::Null, purged.len()),
        };
        let deletes = purged.with_columns(purged.layouts().into_iter().enumerate().map(key_or_nulls).collect());
        vec![(Op::Delete, deletes), (Op::Upsert, rows.filter(|row| !is_purged[row]))]
    }
}
