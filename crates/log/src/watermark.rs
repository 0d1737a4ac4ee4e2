//! Tells a subscriber or a sink the `sealed` that goes with each `complete`.
//!
//! Invariant: `sealed` never goes back, and it never relies on a lateness that the log may have relaxed meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{Catalog, Item, View};
use deltaflow_model::{Code, CommitTime, Error, EventTime, LATENESS_GRACE, Result, Table, TableId};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::{Position, Writer};

/// How long to wait for a log that is further behind than [`LATENESS_GRACE`]. After an outage it is, for a moment.
const LOG_TIMEOUT: Duration = Duration::from_secs(5);

/// The sealed time of some views.
pub struct Watermark {
    log: watch::Receiver<Position>,
    /// Every table that the views read, as of the catalog's `version` or a later one.
    tables: BTreeMap<TableId, Arc<Table>>,
    version: u64,
    declared: Option<EventTime>,
}

impl Watermark {
    /// Creates the watermark of no views.
    pub fn new(writer: &Writer) -> Self {
        Self { log: writer.positions(), tables: BTreeMap::new(), version: 0, declared: None }
    }

    /// Goes by the tables that `views` read in `catalog`, in place of any earlier ones.
    pub fn set_views(&mut self, catalog: &Catalog, views: &[Arc<View>]) {
        let tables = views.iter().flat_map(|view| catalog.tables_read_by(view));
        self.tables = tables.map(|table| (table.id, table.clone())).collect();
        self.version = 0;
    }

    /// The sealed time at `complete` in Unix milliseconds, or `None` if no table limits lateness. The times that are
    /// asked for must not fall. Fails if the views have come to read a table that takes later rows.
    pub async fn at(&mut self, complete: CommitTime) -> Result<Option<i64>> {
        let is_recent = |known: &Position| known.time.saturating_add(LATENESS_GRACE) >= complete;
        if !self.follow_log(is_recent) && self.sealed(complete).is_some() {
            if !timeout(LOG_TIMEOUT, self.log.wait_for(is_recent)).await.is_ok_and(|known| known.is_ok()) {
                return Err(Error::new(Code::Unavailable, "this node cannot reach the log, to check what is sealed")
                    .with_hint("Resume at another node, after the last time that was complete."));
            }
            self.follow_log(is_recent);
        }
        let sealed = self.sealed(complete);
        if sealed < self.declared {
            return Err(Error::new(Code::HistoryGone, "a view has been changed to take later rows than were sealed")
                .with_hint("Start again from the view's present content."));
        }
        self.declared = sealed;
        Ok(sealed.map(|sealed| sealed.0.div_euclid(1000)))
    }

    fn sealed(&self, complete: CommitTime) -> Option<EventTime> {
        self.tables.values().filter_map(|table| table.sealed(complete)).min()
    }

    /// Updates the tables to the latest position that has been read, and returns whether that `is_recent`.
    fn follow_log(&mut self, is_recent: impl Fn(&Position) -> bool) -> bool {
        let latest = self.log.borrow();
        let catalog = &latest.catalog;
        if std::mem::replace(&mut self.version, catalog.version()) != catalog.version() {
            for table in self.tables.values_mut() {
                // A table that has been truncated has a new id.
                if let Some(later) =
                    catalog.table(table.id).or_else(|| catalog.get(&table.name).and_then(Item::as_table))
                {
                    table.clone_from(later);
                }
            }
        }
        is_recent(&latest)
    }
}
