//! A point in the log, with all the state that is needed to continue reading from there.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{Catalog, CatalogChange};
use deltaflow_model::CommitTime;
use serde::{Deserialize, Serialize};

use crate::entry::TickEntry;
use crate::segment::Write;
use crate::{ConnectorRecords, TickIndex};

/// A longer gap between two ticks is an outage, and counts as only this much running time.
const MAX_GAP: Duration = Duration::from_millis(250);

/// A point between two ticks. The default is the start of the log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Position {
    /// The index of the next tick.
    pub next: TickIndex,
    /// The time of the last tick.
    pub time: CommitTime,
    /// How long the log has been ticking, not counting outages.
    pub running: Duration,
    /// The catalog after the last tick.
    pub catalog: Arc<Catalog>,
    /// The connector records after the last tick.
    pub connector_records: ConnectorRecords,
}

impl Position {
    /// Widens rows to their table's current columns. The table may have gained a column since the rows were packed.
    pub(crate) fn fit(&self, (table, op, rows): Write) -> Write {
        (table, op, self.catalog.table(table).expect("only a table that exists is written to").fit(rows))
    }

    /// Advances past a tick, given the catalog change that it makes.
    pub(crate) fn advance(&mut self, entry: &TickEntry, change: Option<&CatalogChange>) {
        assert_eq!(entry.index, self.next, "ticks are read in order");
        assert!(entry.time > self.time, "tick {} at {} reopens completed time {}", entry.index, entry.time, self.time);
        assert!(
            entry.index > 0 || entry.compaction.manifest.is_none() || self.time > CommitTime::default(),
            "the log was restored from a backup after this node had found it empty: start the node again"
        );
        self.next += 1;
        self.running += entry.time.since(self.time).min(MAX_GAP);
        self.time = entry.time;
        entry.connector_records.iter().for_each(|record| self.connector_records.put_record(record, self.running));
        if let Some(change) = change {
            Arc::make_mut(&mut self.catalog).apply(change).expect("a change is tried before it is admitted");
            self.connector_records.forget_orphans(&self.catalog);
        }
    }
}
