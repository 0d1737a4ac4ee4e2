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
use super::parquet;
use super::periods::Periods;
use super::size::{FILE_BYTES, MIN_ROW_BYTES, RowSizes, estimate};
use super::steps::CompactionSteps;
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
/// minutes at most. The limit in bytes is about what two million narrow rows take in memory. They are also applied once
/// they fill half a step.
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

/// A file of rows, which is in Parquet unless that cannot hold them. It lacks the columns that its table has gained since.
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
    /// The most memory that the rows which are worked on at once may take.
    pub step_bytes: usize,
    /// Whether files may be rewritten for anything but a purge. Both versions of each must fit on the disk for a while.
    pub may_rewrite: bool,
}

impl TableFiles {
    /// The table's blobs, in the order in which they must be applied.
    pub(super) fn blobs(&self) -> impl Iterator<Item = &BlobName> {
        self.row_files().chain(self.deferred.iter().map(|changes| &changes.blob))
    }

    pub(super) fn row_files(&self) -> impl Iterator<Item = &BlobName> {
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

        // The changes may have to be applied together with deferred ones, so each of the two gets half a step.
        let mut steps = CompactionSteps::new(&writer.table, writer.step_bytes / 2, Vec::new(), changes);
        let first = steps.next(&writer.file_store).await?;
        self.apply_or_defer(first.unwrap_or_else(|| Chunk::empty(&writer.table.layouts())), &writer).await?;
        while let Some(changes) = steps.next(&writer.file_store).await? {
            self.apply_or_defer(changes, &writer).await?;
        }
        if writer.may_rewrite {
            self.divide_some_files(&writer).await?;
            self.merge_small_files(&writer).await?;
        }
        Ok(self)
    }

    /// Reads every file, and rewrites those that hold a purged row.
    pub(super) async fn purge(mut self, purge: &Arc<Purge>, writer: &TableWriter) -> Result<Self> {
        // The changes that were deferred decide which rows the table holds, and may hold purged rows themselves.
        self.apply(Vec::new(), writer).await?;
        let rewrites = std::mem::take(&mut self.files).into_iter().map(|file| writer.purge(file, purge.clone()));
        let rewrites = rewrites.collect();
        self.files.extend(writer.together(rewrites).await?.into_iter().flatten());
        Ok(self)
    }

    async fn apply_or_defer(&mut self, changes: Chunk, writer: &TableWriter) -> Result<()> {
        let table = writer.table.clone();
        let (hits, bytes, changes) =
            offload(move || (KeySpan::hit_by(&table, &changes), estimate(&table.fields, &changes), changes)).await;
        if self.is_time_to_apply(changes.len(), bytes, hits, writer) {
            return self.apply(vec![changes], writer).await;
        }
        let fields = &writer.table.fields;
        for file in RowSizes::of(fields, &changes).files(changes.positions()) {
            let changes = changes.slice(file);
            let rows = changes.len();
            let bytes = estimate(fields, &changes);
            let blob = writer.file_store.write_changes(&writer.table, changes).await?;
            self.deferred.push(ChangeFile { blob, rows, bytes, hits, generation: writer.file_store.generation() });
        }
        Ok(())
    }

    /// Whether to apply the deferred changes now, with later ones of this many `rows` and `bytes` and with these `hits`.
    fn is_time_to_apply(&self, rows: usize, bytes: usize, hits: KeySpan, writer: &TableWriter) -> bool {
        let rows = rows + self.deferred.iter().map(|changes| changes.rows).sum::<usize>();
        let bytes = bytes + self.deferred.iter().map(|changes| changes.bytes).sum::<usize>();
        let hits = self.deferred.iter().fold(hits, |span, deferred| span.union(deferred.hits));
        let rewritten: usize = self.files.iter().filter(|file| file.keys.overlaps(hits)).map(|file| file.bytes).sum();
        if !writer.may_rewrite {
            return rewritten == 0 && self.deferred.is_empty();
        }
        let generation = writer.file_store.generation();
        let is_overdue =
            self.deferred.first().is_some_and(|first| first.generation + MAX_DEFERRED_GENERATIONS <= generation);
        let fills_step = bytes + rows * writer.table.fixed_row_bytes() > writer.step_bytes / 2;
        let is_too_much = rows >= MAX_DEFERRED_ROWS || bytes >= MAX_DEFERRED_BYTES || fills_step;
        rewritten <= SMALL_FILE_BYTES + MAX_WRITE_AMPLIFICATION * bytes || is_too_much || is_overdue
    }

    /// Applies the deferred changes and then the `latest`. Only files whose keys they may hit are rewritten.
    async fn apply(&mut self, latest: Vec<Chunk>, writer: &TableWriter) -> Result<()> {
        let deferred = std::mem::take(&mut self.deferred).into_iter().map(|changes| changes.blob).collect();
        let mut steps = CompactionSteps::new(&writer.table, writer.step_bytes, deferred, latest);
        while let Some(changes) = steps.next(&writer.file_store).await? {
            let table = writer.table.clone();
            let (hits, net) =
                offload(move || (KeySpan::hit_by(&table, &changes), Arc::new(NetChanges::of(&table, &changes)))).await;

            let hit = self.files.extract_if(.., |file| file.keys.overlaps(hits));
            let rewrites = hit.map(|file| writer.remove(file, net.clone()).boxed());
            let jobs = [writer.write(net.added.clone()).boxed()].into_iter().chain(rewrites).collect();
            self.files.extend(writer.together(jobs).await?.into_iter().flatten());
        }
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
            self.files.retain(|file| !group.contains(&file.blob));
            let mut steps = CompactionSteps::new(&writer.table, writer.step_bytes, group.to_vec(), Vec::new());
            while let Some(rows) = steps.next(&writer.file_store).await? {
                self.files.extend(writer.write(rows).await?);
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
        let table = self.table.clone();
        let step_bytes = self.step_bytes;
        let (survivors, filter) = offload(move || {
            // Without a key, a row is identified by all of its columns, also those that it was written without.
            if table.key.is_empty() && rows.width() < table.fields.len() {
                let pieces = table.fit_in_pieces(rows.clone(), step_bytes.min(FILE_BYTES));
                let survivors = pieces.map(|piece| net.remove_from(&piece).project(0..rows.width()));
                return (Chunk::concat(&Vec::from_iter(survivors)), None);
            }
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
        let table = self.table.clone();
        let (files, rows) = offload(move || (periods.split(&table, &rows), Arc::new(rows))).await;
        let jobs = files.into_iter().map(|positions| self.write_one(rows.clone(), positions)).collect();
        Ok(self.together(jobs).await?.concat())
    }

    /// Writes one Parquet file. Any rows that Parquet cannot hold go to a second file, in the format of changes.
    async fn write_one(&self, rows: Arc<Chunk>, positions: Vec<u32>) -> Result<Vec<RowFile>> {
        let gather = move || if positions.len() == rows.len() { Chunk::clone(&rows) } else { rows.gather(&positions) };
        let rows = offload(gather).await;
        if let Some(blob) = self.file_store.write_rows(&self.table, rows.clone()).await? {
            return Ok(vec![self.describe(blob, rows).await]);
        }
        let table = self.table.clone();
        let [fit, mut unfit] = offload(move || {
            let is_fit = parquet::can_encode(&table.fields, &rows);
            [true, false].map(|wanted| rows.filter(|row| is_fit[row] == wanted))
        })
        .await;
        let mut files = Vec::new();
        if !fit.is_empty() {
            match self.file_store.write_rows(&self.table, fit.clone()).await? {
                Some(blob) => files.push(self.describe(blob, fit).await),
                None => unfit.append(&fit),
            }
        }
        if !unfit.is_empty() {
            let blob = self.file_store.write_changes(&self.table, unfit.clone()).await?;
            files.push(self.describe(blob, unfit).await);
        }
        Ok(files)
    }

    async fn describe(&self, blob: BlobName, rows: Chunk) -> RowFile {
        let table = self.table.clone();
        let periods = self.periods;
        offload(move || RowFile {
            blob,
            rows: rows.len(),
            bytes: estimate(&table.fields, &rows),
            keys: KeySpan::of(&table, &rows),
            newest: periods.newest(&rows),
            filter: None,
        })
        .await
    }

    async fn together<T>(&self, jobs: Vec<impl Future<Output = Result<T>>>) -> Result<Vec<T>> {
        stream::iter(jobs).buffer_unordered(self.concurrency).try_collect().await
    }
}
