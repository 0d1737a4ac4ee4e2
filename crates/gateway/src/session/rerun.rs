//! Runs a transaction's statements again as of a stamp that is chosen beforehand.
//!
//! Rows that expire all the time leave no gap to commit in, and no lease stops the clock. But what time does to a table
//! is known in advance. So we choose a stamp a little ahead, and read the tables as they will be then, if nobody writes.
//! The log gives the transaction exactly that stamp, or reports a conflict.
//!
//! Invariant: the passing of time no longer changes what a rewritten query reads of the tables that the rerun covers.
//! See `journal/transactions-beside-expiry.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use deltaflow_catalog::Catalog;
use deltaflow_ir::{Operator, Relation};
use deltaflow_model::{CommitTime, Table, TableId, Type, ViewId};
use deltaflow_scalar::Expr;

use super::expiry::{clocked_tables, expired_at_stamp, unexpired};

/// What a run of a transaction's statements knows from a commit that had a conflict. It is empty for any other run.
#[derive(Clone, Default)]
pub(super) struct Rerun {
    /// The tables that the log checked, as the whole transaction leaves their definitions.
    pub tables: BTreeMap<TableId, Arc<Table>>,
    /// The stamp as of which those are read, if one has been chosen.
    pub stamp: Option<CommitTime>,
}

impl Rerun {
    pub(super) fn covers(&self, table: TableId) -> bool {
        self.tables.contains_key(&table)
    }

    /// Whether `table` is read as of a chosen stamp.
    pub(super) fn is_at_stamp(&self, table: TableId) -> bool {
        self.stamp.is_some() && self.covers(table)
    }

    /// Rewrites `query`, which mentions only what is `committed`, to give now what it would give at the chosen stamp. A
    /// materialized view is replaced by its query if that has to be rewritten.
    pub(super) fn at_stamp(&self, query: Relation, committed: &Catalog) -> Relation {
        let Some(stamp) = self.stamp else { return query };
        let now = Expr::Literal(stamp.as_event_time().0.into(), Type::TimestampTz);
        let rewrite = |query: &Relation, replaced: &BTreeMap<ViewId, Relation>| {
            let matters =
                |tables: BTreeSet<TableId>| tables.is_empty() || tables.iter().any(|&table| self.covers(table));
            let sets_clock = clocked_tables(committed, query).is_some_and(matters);
            query.rewrite(|part, mut operator| {
                let replacement = match &operator {
                    Operator::Table(table) => committed.table(table.id).and_then(|table| self.rows_at(table, stamp)),
                    Operator::View { id, .. } => replaced.get(id).cloned(),
                    _ => None,
                };
                if sets_clock {
                    operator.exprs_mut().into_iter().for_each(|expr| expr.replace_now(&now));
                }
                replacement.map_or_else(|| operator.into(), |rows| rows.select(0..part.width()))
            })
        };
        let mut replaced = BTreeMap::new();
        for (id, view) in committed.views_under(&query) {
            let rewritten = rewrite(view, &replaced);
            if rewritten != *view {
                replaced.insert(id, rewritten);
            }
        }
        rewrite(&query, &replaced)
    }

    /// The rows that the `committed` table has at `stamp`, if it is covered and has a retention.
    fn rows_at(&self, committed: &Arc<Table>, stamp: CommitTime) -> Option<Relation> {
        let last = self.tables.get(&committed.id).filter(|_| committed.retention.is_some())?;
        // A longer retention takes effect a millisecond before the stamp, and saves the rows that were due at the stamp.
        let cutoff = committed.expired_through(stamp).min(expired_at_stamp(last, stamp));
        let cutoff = cutoff.max(committed.expired_through(CommitTime(stamp.0 - 1)));
        Some(unexpired(Operator::Table(committed.clone()).into(), committed, cutoff))
    }
}
