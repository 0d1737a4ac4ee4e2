//! Alters a table without a second copy of it, by having the workers start again from the log.
//!
//! A replica that replays the log up to a *reload* gives the table from the start the definition that it has at the reload,
//! and leaves out the rows that are gone by then. So it makes none of the copies that the statements in between called for.
//!
//! Invariant: no view or query that read the table before its reload exists afterwards, so nobody sees it altered early.
//! See `journal/room-for-copies.md`.

use std::sync::Arc;

use deltaflow_model::{CommitTime, Table, TableId};

use crate::{Catalog, Purge};

impl Catalog {
    /// The tables that were reloaded after the catalog `earlier`, each as it was defined at its last reload.
    pub fn reloaded_since<'a>(&'a self, earlier: &Self) -> impl Iterator<Item = &'a Arc<Table>> + use<'a> {
        let since = earlier.restarts;
        self.reloads.values().filter(move |(restarts, _)| *restarts > since).map(|(_, table)| table)
    }

    /// The purges that stand for the expiry of rows by their table's reload. They hold for the rows that the log has by
    /// the tick after `time`, at which it has the catalog `earlier`.
    pub fn expiries_by_reload(&self, earlier: &Self, time: CommitTime) -> Vec<Arc<Purge>> {
        let expiry = |table: &Arc<Table>| {
            let expired = table.retention.map(|retention| time.as_event_time().saturating_sub(retention));
            let through = expired.max(table.cleared_since(earlier.table(table.id)?))?;
            Purge::of_rows_through(table, through)
        };
        self.reloaded_since(earlier).filter_map(expiry).collect()
    }

    /// Begins a new build for all pools. The views that read the table restart under new ids, and the queries end.
    pub(crate) fn reload(&mut self, id: TableId) {
        self.restarts += 1;
        let Some(table) = self.table(id).cloned() else { return };
        self.renew_views_keeping_suspensions(&table.name);
        Arc::make_mut(&mut self.ad_hoc_queries).retain(|_, query| query.tables().all(|it| it != id));
        Arc::make_mut(&mut self.reloads).insert(id, (self.restarts, table));
    }

    /// Gives the record of each reload the commit time that its table has just been given.
    pub(crate) fn date_reloads(&mut self) {
        let undated = self.reloads.values().filter(|(_, table)| table.limits_since() == CommitTime::END);
        for table in Vec::from_iter(undated.filter_map(|(_, table)| self.table(table.id).cloned())) {
            Arc::make_mut(&mut self.reloads).entry(table.id).and_modify(|(_, recorded)| *recorded = table);
        }
    }
}
