//! Reads the tables from a snapshot, for a replica that has no checkpoint to start from.

use std::sync::Arc;

use deltaflow_catalog::{Catalog, Purge};
use deltaflow_ir::{Place, Tier};
use deltaflow_model::{Chunk, Code, CommitTime, Error, NARROW_ROW_BYTES, Op, Result, Table, TableId};
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};

use super::manifest::{Manifest, SnapshotRef};
use super::net::NetChanges;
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
    log: Log,
    /// The files to read, until reading has begun.
    unread: Vec<BaseFile>,
    writes: Option<BoxStream<'static, Result<Write>>>,
}

struct BaseFile {
    table: Arc<Table>,
    blob: BlobName,
    /// The purges whose rows the file may still hold.
    purges: Vec<Arc<Purge>>,
    grouped_by: Vec<usize>,
    /// The shard whose groups of the file are enough.
    place: Option<Place>,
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

        let mut unread = Vec::new();
        for table in manifest.position.catalog.stored_tables().filter(|table| is_wanted(table.id)) {
            let Some(files) = manifest.tables.get(&table.id) else { continue };
            unread.extend(files.grouped_blobs().map(|(blob, grouped_by)| BaseFile {
                table: table.clone(),
                blob: blob.clone(),
                purges: files.purges_of(blob),
                grouped_by: grouped_by.into(),
                place: None,
            }));
        }
        Ok(Base { position: manifest.position, log: self.clone(), unread, writes: None })
    }
}

impl BaseFile {
    async fn read(self, log: Log, needed_by: TickIndex) -> Result<impl Stream<Item = Result<Write>>> {
        let Self { table, blob, purges, place, .. } = self;
        let rows = log.fetch_table_file(&blob, place, needed_by).await?.decode(&table).await?;
        let writes = stream::iter(table.fit_in_pieces(rows, BATCH_WEIGHT * NARROW_ROW_BYTES)).then(move |changes| {
            let table = table.clone();
            let purges = purges.clone();
            offload(move || Purge::leave_out(purges.iter(), as_writes(&table, &changes)))
        });
        Ok(writes.flat_map(stream::iter).map(Ok))
    }
}

impl Base {
    /// Leaves out most of the rows of `table` that the shard at `place` does not hold, if it places them by this definition.
    /// Call it before reading.
    pub fn narrow(&mut self, table: &Table, place: Place) {
        if table.replicated {
            return;
        }
        self.unread.retain(|file| file.table.id != table.id || place.is_in(Tier::Leaves));
        let placement = table.placement();
        let grouped = self.unread.iter_mut().filter(|file| file.table.id == table.id && file.grouped_by == placement);
        grouped.filter(|file| !file.grouped_by.is_empty()).for_each(|file| file.place = Some(place));
    }

    /// Returns the next batch, or `None` at the end. Applied in order to empty tables, the batches give the tables'
    /// content, and perhaps some expired rows. Cancel safe.
    pub async fn next(&mut self) -> Result<Option<Write>> {
        let begin = || {
            let log = self.log.clone();
            let needed_by = self.position.next;
            let reads =
                stream::iter(std::mem::take(&mut self.unread)).map(move |file| file.read(log.clone(), needed_by));
            reads.buffered(FILES_AT_ONCE).try_flatten().boxed()
        };
        self.writes.get_or_insert_with(begin).try_next().await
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
