//! A point in the log, with all the state that is needed to continue reading from there.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::Catalog;
use deltaflow_model::CommitTime;
use serde::{Deserialize, Serialize};

use crate::entry::TickEntry;
use crate::segment::{Header, Write};
use crate::{
    BackupProgress, CommittedImport, ConnectorRecords, ExpiryHold, LaterPurge, LogHistory, TickIndex, ViewNames,
};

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
    /// Which log this is, if that is known, and what has lately happened to it.
    pub history: Option<Arc<LogHistory>>,
    /// The expired rows that the log keeps for sinks of final windows.
    pub expiry_holds: Arc<Vec<ExpiryHold>>,
    /// The time at which the log began again from a backup, or zero if it never did.
    pub restored_at: CommitTime,
    /// The imports that were committed lately, oldest first.
    pub imports: Arc<Vec<CommittedImport>>,
    /// The time of the last tick, if `time` is that of a step of the next one's imports.
    pub steps_after: Option<CommitTime>,
    /// How far the continuous backup has got, if there is one.
    pub backup: Option<Arc<BackupProgress>>,
    /// The purges that it has yet to get. They are kept here so that it gets them even if it misses their ticks.
    pub unshipped_purges: Arc<Vec<LaterPurge>>,
}

impl Position {
    /// A copy for a shard's checkpoints, which lacks the tokens and the conditions of purges.
    pub fn without_secrets(&self) -> Self {
        Self { catalog: self.catalog.without_tokens().into(), unshipped_purges: Arc::default(), ..self.clone() }
    }

    /// Widens rows to their table's current columns. The table may have gained a column since the rows were packed.
    pub(crate) fn fit(&self, (table, op, rows): Write) -> Write {
        (table, op, self.catalog.table(table).expect("only a table that exists is written to").fit(rows))
    }

    /// The time of the last whole tick.
    pub(crate) fn last_tick_time(&self) -> CommitTime {
        self.steps_after.unwrap_or(self.time)
    }

    /// Advances to the `time` of a step of the next tick's imports, which is not their last.
    pub(crate) fn advance_within_tick(&mut self, time: CommitTime) {
        self.steps_after = Some(self.last_tick_time());
        self.time = time;
    }

    /// Advances past a tick, given the header of the segment whose catalog change it makes.
    pub(crate) fn advance(&mut self, entry: &TickEntry, changing: Option<&Header>) {
        self.time = self.steps_after.take().unwrap_or(self.time);
        assert_eq!(entry.index, self.next, "ticks are read in order");
        assert!(entry.time > self.time, "tick {} at {} reopens completed time {}", entry.index, entry.time, self.time);
        assert!(
            entry.index > 0 || entry.compaction.manifest.is_none() || self.time > CommitTime::default(),
            "the log was restored from a backup after this node had found it empty: start the node again"
        );
        // A position of release 0.3.0 has no holds. Its sinks get theirs before the outage of the upgrade passes.
        if self.expiry_holds.is_empty() && entry.time.since(self.time) > MAX_GAP {
            self.follow_sinks(&self.catalog.clone());
        }
        if entry.index == 0 {
            self.restored_at = self.time.saturating_add(self.catalog.clock_delay());
        }
        self.backup.clone_from(&entry.backup);
        let is_unshipped = |purge: &LaterPurge| entry.backup.as_ref().is_some_and(|it| !it.covers(purge.time));
        if !self.unshipped_purges.iter().all(is_unshipped) {
            Arc::make_mut(&mut self.unshipped_purges).retain(is_unshipped);
        }
        self.lapse_holds(entry.compaction.holds_lapsed_through);
        self.note_tick(entry);
        self.note_imports(entry);
        self.next += 1;
        self.running += entry.time.since(self.time).min(MAX_GAP);
        self.time = entry.time;
        for record in &entry.connector_records {
            self.connector_records.put_record(record, self.running);
            self.release_delivered(record);
        }
        if let Some(change) = changing.and_then(Header::change) {
            let before = self.catalog.clone();
            let catalog = Arc::make_mut(&mut self.catalog);
            catalog.apply(change).expect("a change is tried before it is admitted");
            catalog.record_commit_time(entry.time);
            self.connector_records.forget_orphans(&self.catalog);
            if self.backup.is_some() {
                Arc::make_mut(&mut self.unshipped_purges).extend(LaterPurge::among(change, entry.time, &self.catalog));
            }
            if self.catalog.version() != before.version() {
                self.note_view_names(&before, change, changing.is_some_and(Header::is_mixed));
                self.follow_sinks(&before);
                self.note_ended_queries(&before);
            }
        }
    }
}
