//! Applies changes to the files of one table.
//!
//! Invariant: the Parquet files hold plain rows, with no tombstones or old versions, so any tool can read them.
//!
//! An upsert or a delete means rewriting the file that it hits. Where that would cost far more than the changes
//! themselves, the changes are deferred until there are enough of them, and meanwhile the Parquet files show the table
//! as it was a little earlier.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltaflow_catalog::Purge;
use deltaflow_model::{Chunk, EventTime, Result, Table};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::file_store::FileStore;
use super::key_filter::KeyFilter;
use super::net::{KeySpan, NetChanges};
use super::periods::Periods;
use super::size::{FILE_BYTES, MIN_ROW_BYTES, RowSizes, estimate};
use crate::BlobName;
use crate::tasks::offload;

/// Smaller files are merged, once there are enough of them in a period. It is the size of 100,000 narrow rows. Like
/// every size here, it is an [`estimate`].
const SMALL_FILE_BYTES: usize = 100_000 * MIN_ROW_BYTES;
const SMALL_FILES_MERGED: usize = 8;
/// How many files are divided into periods at a time, when a table has been given a retention. That is a few million
/// rows, which delays a snapshot by about a second.
const FILES_DIVIDED_AT_ONCE: usize = 4;
const _: () = assert!(SMALL_FILES_MERGED * SMALL_FILE_BYTES <= FILE_BYTES, "small files merge into one");
/// Changes are deferred if applying them would rewrite more than this many bytes for each byte of changes.
const MAX_WRITE_AMPLIFICATION: usize = 4;
/// Deferred changes are applied once they reach any of these limits, so that they fit in memory and wait for ten
/// minutes at most. The limit in bytes is about what two million narrow rows take in memory.
const MAX_DEFERRED_ROWS: usize = 2_000_000;
const MAX_DEFERRED_BYTES: usize = 128 << 20;
const MAX_DEFERRED_GENERATIONS: u64 = 60;

/// The files that hold one table.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct TableFiles {
    files: Vec<RowFile>,
    /// Changes that have yet to be applied to the files' rows, in order.
    deferred: Vec<ChangeFile>,
}

/// A Parquet file of rows.
#[derive(Clone, Serialize, Deserialize)]
struct RowFile {
    blob: BlobName,
    rows: usize,
    bytes: usize,
    keys: KeySpan,
    /// The latest event time in the file, or the largest possible time if the table has no retention.
    newest: EventTime,
    /// The filter of the file's keys, if this compactor has read the file for changes that did not hit it.
    #[serde(skip)]
    filter: Option<Arc<KeyFilter>>,
}

/// A file of deferred changes.
#[derive(Clone, Serialize, Deserialize)]
struct ChangeFile {
    blob: BlobName,
    rows: usize,
    bytes: usize,
    /// The keys of the earlier rows that these changes may remove.
    hits: KeySpan,
    generation: u64,
}

/// Reads and writes one table's files.
pub(super) struct TableWriter {
    pub table: Arc<Table>,
    pub periods: Periods,
    pub file_store: FileStore,
    /// How many files are read or written at once.
    pub concurrency: usize,
}

impl TableFiles {
    /// The table's blobs, in the order in which they must be applied.
    pub(super) fn blobs(&self) -> impl Iterator<Item = &BlobName> {
        self.parquet().chain(self.deferred.iter().map(|changes| &changes.blob))
    }

    pub(super) fn parquet(&self) -> impl Iterator<Item = &BlobName> {
        self.files.iter().map(|file| &file.blob)
    }

    /// Adds the files of further rows of a table that only grows.
    pub(super) fn extend(&mut self, appended: Self) {
        assert!(appended.deferred.is_empty(), "changes that hit no file are never deferred");
        self.files.extend(appended.files);
    }

    /// Drops the expired files, applies or defers `changes`, and merges small files.
    pub(super) async fn absorb(mut self, changes: Vec<Chunk>, writer: TableWriter) -> Result<Self> {
        self.files.retain(|file| writer.periods.of(file.newest).is_some());

        let table = writer.table.clone();
        let (hits, changes) = offload(move || {
            let changes = if changes.is_empty() { Chunk::empty(&table.layouts()) } else { Chunk::concat(&changes) };
            (KeySpan::hit_by(&table, &changes), changes)
        })
        .await;
        let generation = writer.file_store.generation();
        let all_hits = self.deferred.iter().fold(hits, |span, deferred| span.union(deferred.hits));
        if self.is_time_to_apply(&changes, all_hits, generation) {
            self.apply(changes, all_hits, &writer).await?;
        } else {
            for file in RowSizes::of(&changes).files(changes.positions()) {
                let changes = changes.slice(file);
                let rows = changes.len();
                let bytes = estimate(&changes);
                let blob = writer.file_store.write_changes(&writer.table, changes).await?;
                self.deferred.push(ChangeFile { blob, rows, bytes, hits, generation });
            }
        }
        self.divide_some_files(&writer).await?;
        self.merge_small_files(&writer).await.map(|()| self)
    }

    /// Reads every file, and rewrites those that hold a purged row.
    pub(super) async fn purge(mut self, purge: &Arc<Purge>, writer: &TableWriter) -> Result<Self> {
        // The changes that were deferred decide which rows the table holds, and may hold purged rows themselves.
        if let Some(hits) = self.deferred.iter().map(|changes| changes.hits).reduce(KeySpan::union) {
            self.apply(Chunk::empty(&writer.table.layouts()), hits, writer).await?;
        }
        let rewrites = std::mem::take(&mut self.files).into_iter().map(|file| writer.purge(file, purge.clone()));
        let rewrites = rewrites.collect();
        self.files.extend(writer.together(rewrites).await?.into_iter().flatten());
        Ok(self)
    }

    fn is_time_to_apply(&self, latest: &Chunk, hits: KeySpan, generation: u64) -> bool {
        let rows = latest.len() + self.deferred.iter().map(|changes| changes.rows).sum::<usize>();
        let bytes = estimate(latest) + self.deferred.iter().map(|changes| changes.bytes).sum::<usize>();
        let rewritten: usize = self.files.iter().filter(|file| file.keys.overlaps(hits)).map(|file| file.bytes).sum();
        let is_overdue =
            self.deferred.first().is_some_and(|first| first.generation + MAX_DEFERRED_GENERATIONS <= generation);
        let is_too_much = rows >= MAX_DEFERRED_ROWS || bytes >= MAX_DEFERRED_BYTES;
        rewritten <= SMALL_FILE_BYTES + MAX_WRITE_AMPLIFICATION * bytes || is_too_much || is_overdue
    }

    /// Applies the deferred changes and then the `latest`. Only files whose keys overlap `hits` are rewritten.
    async fn apply(&mut self, latest: Chunk, hits: KeySpan, writer: &TableWriter) -> Result<()> {
        let mut changes = Vec::new();
        for deferred in std::mem::take(&mut self.deferred) {
            changes.push(writer.read(&deferred.blob).await?);
            writer.file_store.discard(&deferred.blob).await;
        }
        changes.push(latest);
        let table = writer.table.clone();
        let net = Arc::new(offload(move || NetChanges::of(&table, &Chunk::concat(&changes))).await);

        let hit = self.files.extract_if(.., |file| file.keys.overlaps(hits));
        let rewrites = hit.map(|file| writer.remove(file, net.clone()).boxed());
        let jobs = [writer.write(net.added.clone()).boxed()].into_iter().chain(rewrites).collect();
        self.files.extend(writer.together(jobs).await?.into_iter().flatten());
        Ok(())
    }

    /// Rewrites a few of the files that are older than the table's retention, so that they can expire by periods too.
    async fn divide_some_files(&mut self, writer: &TableWriter) -> Result<()> {
        let undivided = self.files.extract_if(.., |file| writer.periods.is_undivided(file.newest));
        for file in Vec::from_iter(undivided.take(FILES_DIVIDED_AT_ONCE)) {
            let rows = writer.read(&file.blob).await?;
            self.files.extend(writer.write(rows).await?);
            writer.file_store.discard(&file.blob).await;
        }
        Ok(())
    }

    async fn merge_small_files(&mut self, writer: &TableWriter) -> Result<()> {
        let mut small: BTreeMap<Option<i64>, Vec<BlobName>> = BTreeMap::new();
        for file in self.files.iter().filter(|file| file.bytes < SMALL_FILE_BYTES) {
            small.entry(writer.periods.of(file.newest)).or_default().push(file.blob.clone());
        }
        for group in small.values().flat_map(|blobs| blobs.chunks_exact(SMALL_FILES_MERGED)) {
            let parts = writer.together(group.iter().map(|blob| writer.read(blob)).collect()).await?;
            self.files.retain(|file| !group.contains(&file.blob));
            self.files.extend(writer.write(offload(move || Chunk::concat(&parts)).await).await?);
            for blob in group {
                writer.file_store.discard(blob).await;
            }
        }
        Ok(())
    }
}

impl TableWriter {
    async fn read(&self, blob: &BlobName) -> Result<Chunk> {
        self.file_store.read(&self.table, blob).await
    }

    /// Returns the files that hold the rows of `file` that the changes in `net` do not remove.
    async fn remove(&self, file: RowFile, net: Arc<NetChanges>) -> Result<Vec<RowFile>> {
        let changes = net.clone();
        if let Some(filter) = file.filter.clone()
            && offload(move || filter.rules_out(&changes.wanted)).await
        {
            return Ok(vec![file]);
        }
        let rows = self.read(&file.blob).await?;
        let (survivors, filter) = offload(move || {
            let survivors = net.remove_from(&rows);
            let filter = (survivors.len() == rows.len()).then(|| Arc::new(net.filter_of(&rows)));
            (survivors, filter)
        })
        .await;
        self.replace(RowFile { filter, ..file }, survivors).await
    }

    /// Returns the files that hold the rows of `file` that are not purged.
    async fn purge(&self, file: RowFile, purge: Arc<Purge>) -> Result<Vec<RowFile>> {
        let rows = self.read(&file.blob).await?;
        self.replace(file, offload(move || purge.remove_from(&rows)).await).await
    }

    /// Returns the files that hold the `survivors` among the rows of `file`, which is that file if all survive.
    async fn replace(&self, file: RowFile, survivors: Chunk) -> Result<Vec<RowFile>> {
        if survivors.len() == file.rows {
            return Ok(vec![file]);
        }
        self.file_store.discard(&file.blob).await;
        self.write(survivors).await
    }

    async fn write(&self, rows: Chunk) -> Result<Vec<RowFile>> {
        let periods = self.periods;
        let (files, rows) = offload(move || (periods.split(&rows), Arc::new(rows))).await;
        self.together(files.into_iter().map(|positions| self.write_one(rows.clone(), positions)).collect()).await
    }

    async fn write_one(&self, rows: Arc<Chunk>, positions: Vec<u32>) -> Result<RowFile> {
        let table = self.table.clone();
        let periods = self.periods;
        let count = positions.len();
        let (keys, newest, bytes, rows) = offload(move || {
            let rows = if count == rows.len() { Chunk::clone(&rows) } else { rows.gather(&positions) };
            (KeySpan::of(&table, &rows), periods.newest(&rows), estimate(&rows), rows)
        })
        .await;
        let blob = self.file_store.write_rows(&self.table, rows).await?;
        Ok(RowFile { blob, rows: count, bytes, keys, newest, filter: None })
    }

    async fn together<T>(&self, jobs: Vec<impl Future<Output = Result<T>>>) -> Result<Vec<T>> {
        stream::iter(jobs).buffer_unordered(self.concurrency).try_collect().await
    }
}
