//! Reads the tables from a snapshot, for a replica that has no checkpoint to start from.

use std::sync::Arc;

use deltaflow_catalog::{Catalog, Purge};
use deltaflow_model::{Chunk, Code, CommitTime, Error, NARROW_ROW_BYTES, Op, Result, Table, TableId};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};

use super::file_store::FileStore;
use super::manifest::{Manifest, SnapshotRef};
use super::net::NetChanges;
use crate::compaction_lease::CompactionLease;
use crate::segment::Write;
use crate::tasks::offload;
use crate::{BlobName, Log, Position, TickIndex};

const FILES_AT_ONCE: usize = 3;
/// The greatest weight of a batch: 100,000 narrow rows, or 25 MB of wide ones.
const BATCH_WEIGHT: usize = 100_000;

/// Every table's content at a position. Pin it with [`Progress::keep_from`](crate::Progress::keep_from) while reading.
pub struct Base {
    /// The position at which the snapshot was taken, and from which to read ticks afterwards.
    pub position: Position,
    writes: BoxStream<'static, Result<Write>>,
}

impl Log {
    /// The tables as of a position at least a minute of running time old, or the very start of a young log.
    pub async fn base(&self) -> Result<Base> {
        let last = self.last_manifest().await?;
        self.open_base(self.past_foreign_purges(&last, last.base()).await?, |_| true).await
    }

    /// The `next` of a base that is no later than [`base`](Self::base), nor than any checkpoint of the last ten minutes
    /// that the log is kept for.
    pub async fn base_before_pins(&self) -> Result<TickIndex> {
        let last = self.last_manifest().await?;
        Ok(self.past_foreign_purges(&last, last.base_before_pins()).await?.next)
    }

    /// The base whose position has this `next`, or `None` if it is no longer kept.
    pub async fn base_at(&self, next: TickIndex) -> Result<Option<Base>> {
        let last = self.last_manifest().await?;
        let Some(snapshot_ref) = last.base_at(next) else { return Ok(None) };
        if self.past_foreign_purges(&last, snapshot_ref.clone()).await?.next != next {
            return Ok(None);
        }
        self.open_base(snapshot_ref, |_| true).await.map(Some)
    }

    /// The base of just these tables, from the latest snapshot.
    pub(crate) async fn latest_base(&self, tables: &[TableId]) -> Result<Base> {
        self.open_base(self.last_manifest().await?.snapshot_ref(), |table| tables.contains(&table)).await
    }

    /// The position of the last snapshot that is no later than `time`, if the log still has it.
    pub(crate) async fn snapshot_before(&self, time: CommitTime) -> Result<Position> {
        let last = self.last_manifest().await?;
        let found = last.kept().filter(|snapshot| snapshot.time <= time).last().ok_or_else(trimmed)?;
        Ok(self.manifest(found.manifest, found.next).await?.position)
    }

    /// The base of just these tables, from the snapshot whose position has this `next`.
    pub(crate) async fn base_of_tables_at(&self, next: TickIndex, tables: &[TableId]) -> Result<Base> {
        let found = self.last_manifest().await?.kept().find(|snapshot| snapshot.next == next).ok_or_else(trimmed)?;
        self.open_base(found, |table| tables.contains(&table)).await
    }

    /// The first snapshot from `wanted` on that already lacks the rows of each purge that this release cannot
    /// [repeat](Purge::is_repeatable). No sequencer starts unless the `last` one does.
    async fn past_foreign_purges(&self, last: &Manifest, wanted: SnapshotRef) -> Result<SnapshotRef> {
        let is_past = |earlier: &Catalog| last.position.catalog.purges_since(earlier).all(|it| it.is_repeatable());
        if is_past(&Catalog::default()) {
            return Ok(wanted);
        }
        for snapshot in Vec::from_iter(last.kept().filter(|snapshot| snapshot.next >= wanted.next)) {
            if is_past(&self.manifest(snapshot.manifest.clone(), snapshot.next).await?.position.catalog) {
                return Ok(snapshot);
            }
        }
        Ok(last.snapshot_ref())
    }

    async fn open_base(&self, snapshot_ref: SnapshotRef, is_wanted: impl Fn(TableId) -> bool) -> Result<Base> {
        let manifest = self.manifest(snapshot_ref.manifest, snapshot_ref.next).await?;

        let mut blobs: Vec<(Arc<Table>, BlobName, Vec<Arc<Purge>>)> = Vec::new();
        for table in manifest.position.catalog.stored_tables().filter(|table| is_wanted(table.id)) {
            let Some(files) = manifest.tables.get(&table.id) else { continue };
            blobs.extend(files.blobs().map(|blob| (table.clone(), blob.clone(), files.purges_of(blob))));
        }
        let file_store = FileStore::new(self.clone(), &manifest, CompactionLease::default().epoch);
        let read = move |(table, blob, purges): (Arc<Table>, BlobName, Vec<Arc<Purge>>)| {
            let file_store = file_store.clone();
            async move {
                let pieces =
                    table.fit_in_pieces(file_store.read(&table, &blob).await?, BATCH_WEIGHT * NARROW_ROW_BYTES);
                let writes = stream::iter(pieces).then(move |changes| {
                    let table = table.clone();
                    let purges = purges.clone();
                    offload(move || Purge::leave_out(purges.iter(), as_writes(&table, &changes)))
                });
                Ok(writes.flat_map(stream::iter).map(Ok)) as Result<_>
            }
        };
        let writes = stream::iter(blobs).map(read).buffered(FILES_AT_ONCE).try_flatten().boxed();
        Ok(Base { position: manifest.position, writes })
    }
}

impl Base {
    /// Returns the next batch, or `None` at the end. Applied in order to empty tables, the batches give the tables'
    /// content, and perhaps some expired rows. Cancel safe.
    pub async fn next(&mut self) -> Result<Option<Write>> {
        self.writes.try_next().await
    }
}

fn trimmed() -> Error {
    Error::new(Code::HistoryGone, "the log no longer has the ticks of that time")
}

/// Batches that have the effect of `changes`. Mixed ones are netted, since each batch costs its reader a tick.
pub(super) fn as_writes(table: &Table, changes: &Chunk) -> Vec<Write> {
    let parts = if changes.diffs().iter().all(|&diff| diff > 0) {
        vec![(Op::Upsert, changes.clone())]
    } else {
        let net = NetChanges::of(table, changes);
        vec![(Op::Delete, net.unused_deletes()), (Op::Upsert, net.added)]
    };
    let mut writes = Vec::new();
    for (op, rows) in parts.into_iter().filter(|(_, rows)| !rows.is_empty()) {
        writes.extend(rows.pieces(BATCH_WEIGHT).map(|rows| (table.id, op, rows)));
    }
    writes
}
