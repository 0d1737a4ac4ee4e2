//! The files of [imports](crate::import) in a continuous backup. They may be many gigabytes, so they lie beside their tick's shipment.
//!
//! A file is named by its tick and its number there, so an erasure can rewrite it without changing the tick. The version that has been
//! rewritten last is the one that counts.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use deltaflow_catalog::Purge;
use deltaflow_model::{Chunk, Code, CommitTime, Error, Result, Table};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;

use super::place::{ContinuousBackup, numbers_in};
use crate::compaction::backup::BLOBS_AT_ONCE;
use crate::compaction::file_store::{CHANGES, PARQUET, decode, encode_changes};
use crate::compaction::packing::FilePacking;
use crate::compaction::table_files::erase_changes;
use crate::entry::TickEntry;
use crate::import::{Import, StagedFile};
use crate::retry::retry_while_unavailable;
use crate::tasks::offload;
use crate::{BlobName, Log, TickIndex};

const FOLDER: &str = "imported";

/// The files of one tick's imports, by their numbers, as the place listed them.
#[derive(Clone)]
pub(super) struct ImportedFiles {
    backup: ContinuousBackup,
    tick: TickIndex,
    files: Arc<BTreeMap<usize, ImportedFile>>,
}

#[derive(Clone)]
struct ImportedFile {
    blob: BlobName,
    /// The time of the last purge that has changed it.
    erased_through: CommitTime,
    rows: usize,
}

/// Each imported file of a tick, with its number and its import.
pub(super) fn numbered_files(entry: &TickEntry) -> Vec<(usize, Arc<Import>, StagedFile)> {
    let files = entry.imports().flat_map(|import| import.files.iter().map(move |file| (import, file)));
    files.enumerate().map(|(number, (import, file))| (number, import.clone(), file.clone())).collect()
}

impl ContinuousBackup {
    /// Lists the files of a tick. It asks nothing of the place if the tick has none.
    pub(super) async fn imported_by(&self, entry: &TickEntry) -> Result<ImportedFiles> {
        let unlisted = ImportedFiles { backup: self.clone(), tick: entry.index, files: Arc::default() };
        if entry.imported_files().next().is_none() { Ok(unlisted) } else { unlisted.listed_again().await }
    }

    /// Copies those of a tick's files from the `log` that the place lacks.
    pub(super) async fn ship_imported(&self, entry: &TickEntry, log: &Log) -> Result<()> {
        let held = &self.imported_by(entry).await?;
        let copy = |(number, _, file): (usize, _, StagedFile)| async move {
            let bytes = log.fetch(&file.blob, held.tick).await?;
            held.put(number, CommitTime::default(), file.rows, file.blob.extension(), bytes).await
        };
        let mut lacking = numbered_files(entry);
        lacking.retain(|(number, ..)| !held.files.contains_key(number));
        stream::iter(lacking).map(copy).buffer_unordered(BLOBS_AT_ONCE).try_collect().await
    }

    /// Deletes the files of the ticks before `first`, and those that have been rewritten.
    pub(super) async fn prune_imported(&self, first: TickIndex) -> Result<()> {
        let listed = self.store.list(FOLDER).await?.into_iter().map(|blob| (numbers_in(&blob), blob));
        let listed = listed.filter(|(numbers, _)| numbers.len() == 4).sorted().collect_vec();
        let versions = listed.chunk_by(|(this, _), (that, _)| this[..2] == that[..2]);
        let garbage = versions.flat_map(|all| if all[0].0[0] < first { all } else { &all[..all.len() - 1] });
        self.store.delete(&Vec::from_iter(garbage.map(|(_, blob)| blob.clone()))).await
    }
}

impl ImportedFiles {
    async fn listed_again(&self) -> Result<Self> {
        let parse = |blob: BlobName| {
            let [_, number, erased_through, rows] = numbers_in(&blob)[..] else { return None };
            Some((
                number as usize,
                ImportedFile { blob, erased_through: CommitTime(erased_through), rows: rows as usize },
            ))
        };
        let listed = self.backup.store.list(&format!("{FOLDER}/{:012}", self.tick)).await?;
        let files = listed.into_iter().filter_map(parse).sorted_by_key(|(_, file)| file.erased_through);
        let mut latest = BTreeMap::new();
        latest.extend(files);
        Ok(Self { files: Arc::new(latest), ..self.clone() })
    }

    async fn put(&self, number: usize, erased: CommitTime, rows: usize, extension: &str, bytes: Bytes) -> Result<()> {
        let tick = self.tick;
        self.backup.put(&format!("{FOLDER}/{tick:012}/{tick}-{number}-{erased}-{rows}"), extension, bytes).await
    }

    /// Reads a file, or the one that an erasure has put in its place meanwhile.
    async fn fetch(&self, number: usize) -> Result<(ImportedFile, Bytes)> {
        let get = async |listed: &Self| match listed.files.get(&number) {
            Some(file) => Ok::<_, Error>(self.backup.store.get(&file.blob).await?.map(|bytes| (file.clone(), bytes))),
            None => Ok(None),
        };
        let found = match get(self).await? {
            None => get(&self.listed_again().await?).await?,
            found => found,
        };
        let lacking = || format!("the backup lacks file {number} of the import at tick {}", self.tick);
        found.ok_or_else(|| Error::new(Code::Damaged, lacking()))
    }

    /// The changes that a file makes to its `table`.
    pub(super) async fn read(&self, number: usize, table: &Arc<Table>) -> Result<Chunk> {
        let (file, bytes) = self.fetch(number).await?;
        decode(table, &file.blob, bytes).await
    }

    /// Rewrites a file of this `table` if it has rows of the `purges`, the last of which was made at `through`.
    pub(super) async fn erase(
        &self,
        number: usize,
        table: Arc<Table>,
        purges: Vec<Arc<Purge>>,
        through: CommitTime,
    ) -> Result<()> {
        if purges.is_empty() || self.files.get(&number).is_some_and(|file| file.erased_through >= through) {
            return Ok(());
        }
        let changes = self.read(number, &table).await?;
        let rewrite = move || {
            let changes = erase_changes(&table, &purges, changes)?;
            let is_plain = !changes.is_empty() && changes.diffs().iter().all(|&diff| diff > 0);
            Some(match is_plain.then(|| FilePacking::plain(changes.clone()).encode(&table.fields)) {
                Some(Ok(bytes)) => (changes.len(), PARQUET, bytes),
                _ => (changes.len(), CHANGES, encode_changes(&changes)),
            })
        };
        match offload(rewrite).await {
            Some((rows, extension, bytes)) => self.put(number, through, rows, extension, bytes).await,
            None => Ok(()),
        }
    }

    /// Copies the files to a new `log`, and has the `entry` name them as they now are.
    pub(super) async fn copy_into(&self, log: &Log, entry: &mut TickEntry) -> Result<()> {
        let copy = |(number, _, staged): (usize, _, StagedFile)| async move {
            let (file, bytes) = self.fetch(number).await?;
            let (path, _) = staged.blob.as_str().split_once('.').expect("a blob's name has its checksum");
            let blob = BlobName::new(path, file.blob.extension(), &bytes);
            retry_while_unavailable(|| log.blobs.put(&blob, bytes.clone())).await?;
            let is_grouped = staged.is_grouped && blob == staged.blob;
            Ok::<_, Error>(StagedFile { blob, rows: file.rows, stored_bytes: bytes.len(), is_grouped, ..staged })
        };
        let copies: Vec<_> =
            stream::iter(numbered_files(entry)).map(copy).buffered(BLOBS_AT_ONCE).try_collect().await?;
        let mut copies = copies.into_iter();
        for import in entry.admitted.iter_mut().filter_map(|admission| admission.import.as_mut()) {
            Arc::make_mut(import).files = copies.by_ref().take(import.files.len()).filter(|it| it.rows > 0).collect();
        }
        Ok(())
    }
}
