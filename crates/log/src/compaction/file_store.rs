//! Names, writes and reads the blobs that hold tables.

use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use deltaflow_model::{Chunk, Packed, Result, Table};
use deltaflow_wire::Format;

use super::packing::FilePacking;
use super::{Manifest, TABLES, parquet};
use crate::log::{damaged, unreadable};
use crate::tasks::offload;
use crate::{BlobName, Log, TickIndex};

const CHANGES_FORMAT: Format = Format::new("table changes", 3);
pub(crate) const PARQUET: &str = "parquet";
pub(super) const CHANGES: &str = "changes";

/// Access to the table files of one snapshot in progress. It is cheap to clone.
#[derive(Clone)]
pub(super) struct FileStore {
    log: Log,
    /// The tick after the manifest that compaction started from.
    needed_by: TickIndex,
    generation: u64,
    /// The epoch of the compaction lease. It keeps these blobs' names apart from those of another compactor, which may
    /// write the same bytes.
    epoch: u64,
    /// The blobs written for this generation, which has not been offered yet.
    written: Arc<Mutex<Vec<BlobName>>>,
}

/// A blob that has just been written.
pub(super) struct StoredBlob {
    pub name: BlobName,
    pub bytes: usize,
}

impl FileStore {
    /// Reads this manifest's files, and writes those of the next under the lease of this `epoch`.
    pub(super) fn new(log: Log, manifest: &Manifest, epoch: u64) -> Self {
        let needed_by = manifest.position.next;
        let generation = manifest.generation + 1;
        Self { log, needed_by, generation, epoch, written: Arc::default() }
    }

    pub(super) fn generation(&self) -> u64 {
        self.generation
    }

    pub(super) fn next_generation(&mut self) {
        self.generation += 1;
        self.written = Arc::default();
    }

    /// Deletes a blob that another has replaced, if it was never offered. A compaction that has much to catch up on may
    /// rewrite a table many times, and must not need room for every version. Any other blob is left for the sweep.
    pub(super) async fn discard(&self, blob: &BlobName) {
        if self.written().contains(blob)
            && let Err(error) = self.log.blobs.delete(std::slice::from_ref(blob)).await
        {
            tracing::debug!("a file that was replaced is left for the sweep: {error}");
        }
    }

    /// Deletes the blobs of an unfinished snapshot. A sweep would do so only after a tick with a new lease, and on a
    /// full disk that tick may need the room.
    pub(super) async fn abandon(self) {
        let written = std::mem::take(&mut *self.written());
        if let Err(error) = self.log.blobs.delete(&written).await {
            tracing::debug!("an unfinished snapshot is left for the sweep: {error}");
        }
    }

    /// Writes the rows as Parquet. Returns `None` if that cannot hold some of them.
    pub(super) async fn write_rows(&self, table: &Arc<Table>, packing: FilePacking) -> Result<Option<StoredBlob>> {
        let definition = table.clone();
        match offload(move || packing.encode(&definition.fields)).await {
            Ok(bytes) => self.put(table, PARQUET, bytes).await.map(Some),
            Err(error) => {
                tracing::debug!("some rows of \"{}\" are not stored as Parquet: {error}", table.name);
                Ok(None)
            }
        }
    }

    pub(super) async fn write_changes(&self, table: &Table, changes: Chunk) -> Result<StoredBlob> {
        self.put(table, CHANGES, offload(move || encode_changes(&changes)).await).await
    }

    /// Reads a blob of either kind, as changes. They lack any columns that the table has gained since.
    pub(super) async fn read(&self, table: &Arc<Table>, blob: &BlobName) -> Result<Chunk> {
        decode(table, blob, self.log.fetch(blob, self.needed_by).await?).await
    }

    async fn put(&self, table: &Table, extension: &str, bytes: Bytes) -> Result<StoredBlob> {
        let name = {
            let Self { generation, epoch, .. } = self;
            let mut written = self.written();
            let path = format!("{TABLES}/{}/{generation:010}-{epoch}-{}", table.id.0, written.len());
            let name = BlobName::new(&path, extension, &bytes);
            written.push(name.clone());
            name
        };
        Ok(StoredBlob { bytes: bytes.len(), name: self.log.put(name, bytes).await? })
    }

    fn written(&self) -> MutexGuard<'_, Vec<BlobName>> {
        self.written.lock().expect("nothing panics while holding this lock")
    }
}

pub(super) fn encode_changes(changes: &Chunk) -> Bytes {
    CHANGES_FORMAT.encode(&Packed::new(changes))
}

/// Decodes the `bytes` of a table's `blob`, as [`FileStore::read`] does.
pub(crate) async fn decode(table: &Arc<Table>, blob: &BlobName, bytes: Bytes) -> Result<Chunk> {
    let table = table.clone();
    let blob = blob.clone();
    let decode = move || {
        if blob.extension() == PARQUET {
            parquet::decode(&table.fields, bytes).map_err(|error| damaged(format!("cannot read {blob}: {error}")))
        } else {
            CHANGES_FORMAT.decode(&bytes).map(|changes: Packed| changes.unpack()).map_err(unreadable(&blob))
        }
    };
    offload(decode).await
}
