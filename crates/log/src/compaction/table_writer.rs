//! Reads, writes and rewrites the files of a table's rows, one file at a time.
//!
//! Invariant: the Parquet files hold plain rows, with no old versions, so any tool can read them. Only a table with a
//! version column has tombstones, which are rows with a mark.

use std::sync::Arc;

use deltaflow_catalog::Purge;
use deltaflow_model::{Chunk, EventTime, Result, Table};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::file_store::{FileStore, StoredBlob};
use super::key_bounds::KeyBounds;
use super::key_filter::KeyFilter;
use super::net::{KeySpan, NetChanges};
use super::packing::FilePacking;
use super::parquet;
use super::periods::Periods;
use super::size::{FILE_BYTES, estimate};
use super::slot_groups;
use super::versioned::VersionedChanges;
use crate::BlobName;
use crate::import::StagedFile;
use crate::tasks::offload;

/// Reads and writes one table's files.
pub(super) struct TableWriter {
    pub table: Arc<Table>,
    pub periods: Periods,
    pub file_store: FileStore,
    /// How many files are read or written at once.
    pub concurrency: usize,
    /// The most memory that the rows which are worked on at once may take.
    pub step_bytes: usize,
    /// How much may be rewritten for one snapshot, beyond what its changes pay for.
    pub burst_bytes: usize,
    /// Whether files may be rewritten many at a time. Both versions of each must fit on the disk for a while.
    pub may_rewrite: bool,
    /// How many shards read the files.
    pub shards: usize,
}

/// A file of rows, which is in Parquet unless that cannot hold them. It lacks the columns that its table has gained since.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct RowFile {
    pub blob: BlobName,
    pub rows: usize,
    /// An estimate of the rows' size before compression.
    pub bytes: usize,
    /// The size of the blob, or zero if a release before 0.5.0 wrote it.
    stored_bytes: usize,
    pub keys: KeySpan,
    /// The latest event time in the file, or the largest possible time if the table has no retention.
    pub newest: EventTime,
    /// The columns by whose routing slots the rows are [grouped](slot_groups), or none if they are not.
    pub grouped_by: Vec<usize>,
    /// The filter of the file's keys, if this compactor has read the file for changes that did not hit it.
    #[serde(skip)]
    filter: Option<Arc<KeyFilter>>,
}

impl RowFile {
    /// A staged `file`, as one of the files of a `table` that only grows.
    pub(super) fn adopt(table: &Table, file: &StagedFile) -> Self {
        let &StagedFile { ref blob, rows, bytes, stored_bytes, newest, is_grouped, .. } = file;
        let grouped_by = if is_grouped { table.placement() } else { Vec::new() };
        Self { blob: blob.clone(), rows, bytes, stored_bytes, keys: KeySpan::EMPTY, newest, grouped_by, filter: None }
    }

    /// The room that the file takes in a store. If that was not recorded, this may be several times too much.
    pub(super) fn room(&self) -> u64 {
        (if self.stored_bytes == 0 { self.bytes } else { self.stored_bytes }) as u64
    }
}

impl TableWriter {
    pub(super) async fn read(&self, blob: &BlobName) -> Result<Chunk> {
        self.file_store.read(&self.table, blob).await
    }

    /// Returns the files that hold the rows of `file` that the changes in `net` do not remove.
    pub(super) async fn remove(&self, file: RowFile, net: Arc<NetChanges>) -> Result<Vec<RowFile>> {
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

    /// Like [`Self::remove`], for a table with a version column.
    pub(super) async fn remove_older(&self, file: RowFile, changes: Arc<VersionedChanges>) -> Result<Vec<RowFile>> {
        let asked = changes.clone();
        if let Some(filter) = file.filter.clone()
            && offload(move || filter.rules_out(&asked.wanted)).await
        {
            return Ok(vec![file]);
        }
        let rows = self.read(&file.blob).await?;
        let key = self.table.key.clone();
        let (survivors, filter) = offload(move || {
            let survivors = changes.remove_from(&rows);
            let filter = || Arc::new(KeyFilter::new(key.clone(), rows.hashes(key.iter().copied())));
            let filter = (survivors.len() == rows.len()).then(filter);
            (survivors, filter)
        })
        .await;
        self.replace(RowFile { filter, ..file }, survivors).await
    }

    /// Returns the files that hold the rows of `file` that are not purged.
    pub(super) async fn purge(&self, file: RowFile, purge: Arc<Purge>) -> Result<Vec<RowFile>> {
        let rows = self.read(&file.blob).await?;
        self.replace(file, offload(move || purge.remove_from(&rows)).await).await
    }

    /// Returns the files that hold the rows of `file`, each with the one key range that it is in.
    pub(super) async fn divide(&self, file: RowFile, bounds: &KeyBounds) -> Result<Vec<(usize, RowFile)>> {
        if let Some(range) = bounds.range_of(file.keys) {
            return Ok(vec![(range, file)]);
        }
        let mut files = Vec::new();
        for (range, piece) in bounds.split(&self.table, self.read(&file.blob).await?).await.into_iter().enumerate() {
            files.extend(self.write(piece).await?.into_iter().map(|file| (range, file)));
        }
        self.file_store.discard(&file.blob).await;
        Ok(files)
    }

    /// Returns the files that hold the `survivors` among the rows of `file`, which is that file if all survive.
    async fn replace(&self, file: RowFile, survivors: Chunk) -> Result<Vec<RowFile>> {
        if survivors.len() == file.rows {
            return Ok(vec![file]);
        }
        self.file_store.discard(&file.blob).await;
        self.write(survivors).await
    }

    pub(super) async fn write(&self, rows: Chunk) -> Result<Vec<RowFile>> {
        let periods = self.periods;
        let table = self.table.clone();
        let (files, rows) = offload(move || (periods.split(&table, &rows), Arc::new(rows))).await;
        let jobs = files.into_iter().map(|positions| self.write_one(rows.clone(), positions)).collect();
        Ok(self.together(jobs).await?.concat())
    }

    /// Writes one Parquet file. Any rows that Parquet cannot hold go to a second file, in the format of changes.
    async fn write_one(&self, rows: Arc<Chunk>, positions: Vec<u32>) -> Result<Vec<RowFile>> {
        let table = self.table.clone();
        let groups = slot_groups::count(&table, positions.len(), self.shards);
        let packing = offload(move || FilePacking::choose(&table, &rows, positions, groups, true)).await;
        let rows = packing.rows.clone();
        let grouped_by = if packing.is_grouped() { self.table.placement() } else { Vec::new() };
        if let Some(blob) = self.file_store.write_rows(&self.table, packing).await? {
            return Ok(vec![RowFile { grouped_by, ..self.describe(blob, rows).await }]);
        }
        let table = self.table.clone();
        let [fit, mut unfit] = offload(move || {
            let is_fit = parquet::can_encode(&table.fields, &rows);
            [true, false].map(|wanted| rows.filter(|row| is_fit[row] == wanted))
        })
        .await;
        let mut files = Vec::new();
        if !fit.is_empty() {
            match self.file_store.write_rows(&self.table, FilePacking::plain(fit.clone())).await? {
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

    async fn describe(&self, blob: StoredBlob, rows: Chunk) -> RowFile {
        let table = self.table.clone();
        let periods = self.periods;
        offload(move || RowFile {
            blob: blob.name,
            stored_bytes: blob.bytes,
            rows: rows.len(),
            bytes: estimate(&table.fields, &rows),
            keys: KeySpan::of(&table, &rows),
            newest: periods.newest(&rows),
            grouped_by: Vec::new(),
            filter: None,
        })
        .await
    }

    pub(super) async fn together<T>(&self, jobs: Vec<impl Future<Output = Result<T>>>) -> Result<Vec<T>> {
        stream::iter(jobs).buffer_unordered(self.concurrency).try_collect().await
    }
}
