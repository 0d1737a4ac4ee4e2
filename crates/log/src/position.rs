//! A point in the log, with all the state that is needed to continue reading from there.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{Archive, Catalog, ConnectorId};
use deltaflow_model::{Code, CommitTime, Error, EventTime, Result, Table};
use serde::{Deserialize, Serialize};

use crate::entry::TickEntry;
use crate::segment::{Header, Write};
use crate::{ConnectorRecordId, ConnectorRecords, TickIndex, ViewNames};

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
    /// When views took their names and when they were lost, if any has done either.
    pub view_names: Option<Arc<ViewNames>>,
}

impl Position {
    /// The start of the first window that the `archive`, which has the id `connector`, has yet to store.
    pub fn next_window(&self, connector: ConnectorId, archive: &Archive) -> EventTime {
        match self.connector_records.get(ConnectorRecordId::offsets(connector)) {
            Some((record, _)) => {
                EventTime(String::from_utf8_lossy(&record.note).parse().expect("an archive's offset is a number"))
            }
            None => archive.first_window(&self.catalog),
        }
    }

    /// Fails if an archive may still need rows of `table` that have expired at `time`, which is no earlier than this
    /// position. An archive never goes back, so a copy of the rows that the table has at `time` is otherwise all it needs.
    pub fn check_archived(&self, table: &Table, time: CommitTime) -> Result<()> {
        let mut archives = self.catalog.archives().filter(|(_, archive)| archive.windows.tables.contains(&table.name));
        // The caller's transaction may have altered the retention, so the committed one is looked at too.
        let deadline =
            |archive: &Archive, next| archive.windows.deadline(&self.catalog, next).min(table.expires_at(next));
        match archives.find(|(sink, archive)| deadline(archive, self.next_window(sink.id, archive)) <= time) {
            Some((sink, _)) => {
                let message = format!("cannot alter \"{}\" while sink \"{}\" is behind", table.name, sink.name);
                Err(Error::new(Code::DependentObjects, message)
                    .with_detail("The sink has yet to archive rows that have expired, and they would be lost.")
                    .with_hint("Let the sink catch up first."))
            }
            None => Ok(()),
        }
    }

    /// The rows of `table` with this event time or an earlier one may leave the log. They have expired, and every archive
    /// has stored their windows.
    pub(crate) fn discardable_through(&self, table: &Table) -> Option<EventTime> {
        let archives = self.catalog.archives().filter(|(_, archive)| archive.windows.tables.contains(&table.name));
        let archived = archives.map(|(connector, archive)| self.next_window(connector.id, archive).0.saturating_sub(1));
        Some(archived.map(EventTime).fold(table.expired_through(self.time)?, Ord::min))
    }

    /// Widens rows to their table's current columns. The table may have gained a column since the rows were packed.
    pub(crate) fn fit(&self, (table, op, rows): Write) -> Write {
        (table, op, self.catalog.table(table).expect("only a table that exists is written to").fit(rows))
    }

    /// Advances past a tick, given the header of the segment whose catalog change it makes.
    pub(crate) fn advance(&mut self, entry: &TickEntry, changing: Option<&Header>) {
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
        if let Some(change) = changing.and_then(Header::change) {
            let before = self.catalog.clone();
            let catalog = Arc::make_mut(&mut self.catalog);
            catalog.apply(change).expect("a change is tried before it is admitted");
            catalog.record_commit_time(entry.time);
            self.connector_records.forget_orphans(&self.catalog);
            if self.catalog.version() != before.version() {
                self.note_view_names(&before, change, changing.is_some_and(Header::is_mixed));
            }
        }
    }
}
