//! One table's files, and how changes get into them.
//!
//! Invariant: the Parquet files hold plain rows, with no tombstones or old versions, so any tool can read them.
//!
//! Each covers a short span of event time, so expiry deletes whole files and rewrites none. An upsert or a delete does
//! mean rewriting the file that it hits. Where that would cost far more than the changes themselves, they are set aside
//! until enough have gathered, and meanwhile the Parquet files show the table as it was a little earlier.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_model::{Chunk, CommitTime, EventTime, Result, Table};
use serde::{Deserialize, Serialize};

use super::net::{KeySpan, Net};
use super::shelf::Shelf;
use crate::BlobName;
use crate::tasks::offload;

/// A table's retention is cut into this many periods, and no file holds rows from two.
const PERIODS: u32 = 16;
const SHORTEST_PERIOD: Duration = Duration::from_secs(5);
const FILE_ROWS: usize = 1 << 20;
/// Files with fewer rows are merged, once there are enough of them in a period.
const SMALL_FILE_ROWS: usize = 100_000;
const SMALL_FILES_MERGED: usize = 8;
/// Changes are set aside if they would have more than this many rows rewritten for each of theirs,
const REWRITES_A_CHANGE: usize = 4;
/// but no more of them than fit in memory, and for no more than ten minutes' worth of folds.
const MAX_DEFERRED_ROWS: usize = 2_000_000;
const MAX_DEFERRED_GENERATIONS: u64 = 60;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct TableFiles {
    files: Vec<RowFile>,
    /// To be applied to the files' rows, in order.
    deferred: Vec<ChangeFile>,
}

#[derive(Clone, Serialize, Deserialize)]
struct RowFile {
    blob: BlobName,
    rows: usize,
    keys: KeySpan,
    /// The latest event time in it. Without a retention, the end of time.
    newest: EventTime,
}

#[derive(Clone, Serialize, Deserialize)]
struct ChangeFile {
    blob: BlobName,
    rows: usize,
    /// The keys of the earlier rows that it may remove.
    hits: KeySpan,
    generation: u64,
}

impl TableFiles {
    /// In the order that they apply.
    pub(super) fn blobs(&self) -> impl Iterator<Item = &BlobName> {
        self.parquet().chain(self.deferred.iter().map(|changes| &changes.blob))
    }

    pub(super) fn parquet(&self) -> impl Iterator<Item = &BlobName> {
        self.files.iter().map(|file| &file.blob)
    }

    /// Takes in some changes, and lets go of what has expired by `now`.
    pub(super) async fn absorb(
        &mut self,
        table: &Arc<Table>,
        changes: Chunk,
        now: CommitTime,
        shelf: &mut Shelf,
    ) -> Result<()> {
        let periods = Periods::new(table, now);
        self.files.retain(|file| periods.of(file.newest).is_some());

        let hits = KeySpan::hit_by(table, &changes);
        let all_hits = self.deferred.iter().fold(hits, |span, deferred| span.union(deferred.hits));
        if self.is_time_to_apply(changes.len(), all_hits, shelf.generation()) {
            self.apply(table, changes, all_hits, periods, shelf).await?;
        } else if !changes.is_empty() {
            let (rows, generation) = (changes.len(), shelf.generation());
            self.deferred.push(ChangeFile { blob: shelf.write_changes(table, changes).await?, rows, hits, generation });
        }
        self.merge_small_files(table, periods, shelf).await
    }

    fn is_time_to_apply(&self, new_rows: usize, hits: KeySpan, generation: u64) -> bool {
        let changed = new_rows + self.deferred.iter().map(|changes| changes.rows).sum::<usize>();
        let rewritten: usize = self.files.iter().filter(|file| file.keys.overlaps(hits)).map(|file| file.rows).sum();
        let is_overdue =
            self.deferred.first().is_some_and(|first| first.generation + MAX_DEFERRED_GENERATIONS <= generation);
        rewritten <= SMALL_FILE_ROWS + REWRITES_A_CHANGE * changed || changed >= MAX_DEFERRED_ROWS || is_overdue
    }

    async fn apply(
        &mut self,
        table: &Arc<Table>,
        latest: Chunk,
        hits: KeySpan,
        periods: Periods,
        shelf: &mut Shelf,
    ) -> Result<()> {
        let mut changes = Vec::new();
        for deferred in std::mem::take(&mut self.deferred) {
            changes.push(shelf.read(table, &deferred.blob).await?);
        }
        changes.push(latest);
        let definition = table.clone();
        let mut net = offload(move || Net::of(&definition, &Chunk::concat(&changes))).await;

        for file in std::mem::take(&mut self.files) {
            if file.keys.overlaps(hits) {
                let rows = shelf.read(table, &file.blob).await?;
                let survivors;
                (survivors, net) = offload(move || (net.remove_from(&rows), net)).await;
                if survivors.len() < file.rows {
                    self.write(table, survivors, periods, shelf).await?;
                    continue;
                }
            }
            self.files.push(file);
        }
        self.write(table, net.added, periods, shelf).await
    }

    async fn merge_small_files(&mut self, table: &Arc<Table>, periods: Periods, shelf: &mut Shelf) -> Result<()> {
        let mut small: BTreeMap<Option<i64>, Vec<BlobName>> = BTreeMap::new();
        for file in self.files.iter().filter(|file| file.rows < SMALL_FILE_ROWS) {
            small.entry(periods.of(file.newest)).or_default().push(file.blob.clone());
        }
        for group in small.values().flat_map(|blobs| blobs.chunks_exact(SMALL_FILES_MERGED)) {
            let mut parts = Vec::new();
            for blob in group {
                parts.push(shelf.read(table, blob).await?);
            }
            self.files.retain(|file| !group.contains(&file.blob));
            self.write(table, offload(move || Chunk::concat(&parts)).await, periods, shelf).await?;
        }
        Ok(())
    }

    async fn write(&mut self, table: &Arc<Table>, rows: Chunk, periods: Periods, shelf: &mut Shelf) -> Result<()> {
        for rows in offload(move || periods.split(&rows)).await {
            let (count, keys, newest) = (rows.len(), KeySpan::of(table, &rows), periods.newest(&rows));
            self.files.push(RowFile { blob: shelf.write_rows(table, rows).await?, rows: count, keys, newest });
        }
        Ok(())
    }
}

/// Sorts a table's rows by when they will expire. Without a retention there is one period, which never ends.
#[derive(Clone, Copy)]
struct Periods {
    column: Option<usize>,
    length_micros: i64,
    expired_through: EventTime,
    /// All rows dated far ahead share a period, or a batch of absurd dates could make a file of each row.
    last: i64,
}

impl Periods {
    fn new(table: &Table, now: CommitTime) -> Self {
        let (now, retention) = (now.as_event_time(), table.retention.unwrap_or(Duration::MAX));
        let length_micros = EventTime(0).saturating_add((retention / PERIODS).max(SHORTEST_PERIOD)).0;
        let column = table.event_time.filter(|_| table.retention.is_some());
        Self { column, length_micros, expired_through: now.saturating_sub(retention), last: now.0 / length_micros + 2 }
    }

    /// `None` if it has expired.
    fn of(self, time: EventTime) -> Option<i64> {
        (time > self.expired_through).then(|| time.0.div_euclid(self.length_micros).min(self.last))
    }

    fn newest(self, rows: &Chunk) -> EventTime {
        let newest = self.column.and_then(|column| rows.column(column).words().iter().max());
        EventTime(newest.copied().unwrap_or(i64::MAX))
    }

    /// The rows that have not expired, a file's worth at a time.
    fn split(self, rows: &Chunk) -> Vec<Chunk> {
        let Some(column) = self.column else { return rows.pieces(FILE_ROWS).collect() };
        let mut periods: BTreeMap<i64, Vec<u32>> = BTreeMap::new();
        for (row, &time) in rows.positions().zip(rows.column(column).words()) {
            if let Some(period) = self.of(EventTime(time)) {
                periods.entry(period).or_default().push(row);
            }
        }
        periods.values().flat_map(|period| period.chunks(FILE_ROWS)).map(|file| rows.gather(file)).collect()
    }
}
