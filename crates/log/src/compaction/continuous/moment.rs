//! Reads one moment of a continuous backup: a base, and the ticks from there up to that moment.

use std::sync::Arc;

use bytes::Bytes;
use deltaflow_catalog::{Catalog, Purge};
use deltaflow_model::{Chunk, Code, CommitTime, Error, Op, Result, Table, TableId, Type, ValueRef};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};

use super::imported::numbered_files;
use super::place::{BaseName, ContinuousBackup, ShipmentName, TICKS_PER_FOLDER, TableMask, first_folder_with};
use super::purges::{PurgeSet, mask_of};
use super::shipment::{CATALOG_MASK, Shipment};
use crate::compaction::Manifest;
use crate::compaction::backup::fetch;
use crate::compaction::base::as_writes;
use crate::compaction::file_store::decode;
use crate::entry::TickEntry;
use crate::lateness::print;
use crate::log::unreadable;
use crate::reader::Fetched;
use crate::tasks::offload;
use crate::{BlobName, TickIndex, Write};

const SHIPMENTS_AT_ONCE: usize = 8;
/// Shipments are written several at a time, by one sequencer or two, so a few may be there without the one before them.
const MAX_OVERTAKING_SHIPMENTS: usize = 16;

/// A base, and the shipments that follow it without a gap.
pub(super) struct BackupMoment {
    backup: ContinuousBackup,
    pub base: Manifest,
    /// Each shipment, with the first tick that is taken from it.
    shipments: Vec<(ShipmentName, TickIndex)>,
    /// The time that was asked for, or the last that the shipments reach if that is earlier.
    pub time: CommitTime,
    /// Says so if that is because a shipment has been lost.
    pub lost: Option<Error>,
}

/// Some shipments that follow each other. The fields are those of a [`BackupMoment`].
struct ShipmentChain {
    shipments: Vec<(ShipmentName, TickIndex)>,
    reached: CommitTime,
    lost: Option<Error>,
}

/// One table as it was at some moment.
pub struct TableOfMoment {
    /// Its definition then.
    pub table: Arc<Table>,
    /// Applied in order to an empty table with those columns, that key and that version column, these give its rows.
    pub writes: BoxStream<'static, Result<(Op, Chunk)>>,
}

impl ContinuousBackup {
    /// The last moment that can be recovered.
    pub async fn end(&self) -> Result<Option<CommitTime>> {
        let Some(last) = self.bases.last() else { return Ok(None) };
        Ok(Some(self.shipments_after(last, CommitTime::END).await?.reached))
    }

    /// The table that had this `name` at `time`, without the rows that have been purged since.
    pub async fn table_at(&self, name: &str, time: CommitTime) -> Result<TableOfMoment> {
        let moment = self.moment_from(self.bases_for(Some(time)).await?[0], time).await?;
        let (catalog, cleared) = moment.catalog().await?;
        let table = catalog.tables().find(|table| table.name == name).cloned().ok_or_else(|| {
            Error::new(Code::UndefinedTable, format!("there was no table \"{name}\" at {}", describe(time)))
        })?;
        let purges = Arc::new(self.unerased_purges(CommitTime::END, false).await?);
        let writes = moment.dated_writes_to(table.clone(), catalog.table_origin(table.id), purges);

        // Files keep expired rows for a while.
        let expiry = table.expired_through(time).and_then(|through| Purge::of_rows_through(&table, through));
        let mut gone = Vec::from_iter(cleared.into_iter().filter(|(_, purge)| purge.table.id == table.id));
        gone.extend(expiry.map(|purge| (time, purge)));
        let unexpired = writes.map_ok(move |(written, op, rows)| {
            let later = Vec::from_iter(gone.iter().filter(|(at, _)| *at >= written).map(|(_, purge)| purge.clone()));
            stream::iter(Purge::erase_from(&later, op, rows)).map(Ok)
        });
        Ok(TableOfMoment { table, writes: unexpired.try_flatten().boxed() })
    }

    /// The bases from which this `time`, or else the latest, may be recovered. The best is first, and there is at least one.
    pub(super) async fn bases_for(&self, time: Option<CommitTime>) -> Result<Vec<&BaseName>> {
        let bases = Vec::from_iter(self.bases.iter().rev().filter(|base| time.is_none_or(|time| base.time <= time)));
        let Some(best) = bases.first() else {
            let first = self.bases.first().map(|first| format!("Its first moment is {}.", describe(first.time)));
            return Err(lacks(time, first.unwrap_or_else(|| "It is empty.".into())));
        };
        let Some(time) = time else { return Ok(bases) };
        let ShipmentChain { shipments, reached, .. } = self.shipments_after(best, time).await?;
        if reached < time {
            let next = self.bases.iter().find(|base| base.time > time);
            let resumes = next.map(|next| format!(", and goes on from {}", describe(next.time))).unwrap_or_default();
            return Err(lacks(Some(time), format!("It reaches up to {}{resumes}.", describe(reached))));
        }
        // The start of a log has no time of its own.
        if let Some((first, _)) = shipments.first().filter(|_| best.time == CommitTime::default()) {
            let began = self.read_shipment(first).await?.into_ticks().next().map_or(time, |(tick, _)| tick.time);
            if time < began {
                return Err(lacks(Some(time), format!("Its first moment is {}.", describe(began))));
            }
        }
        Ok(bases)
    }

    /// The last moment up to `time` that can be reached from a `base`.
    pub(super) async fn moment_from(&self, base: &BaseName, time: CommitTime) -> Result<BackupMoment> {
        let ShipmentChain { shipments, reached, lost } = self.shipments_after(base, time).await?;
        let base = self.read_base(base).await?;
        Ok(BackupMoment { backup: self.clone(), base, shipments, time: reached.min(time), lost })
    }

    /// The shipments that lead from a `base` to `time`, or as far towards it as they go.
    async fn shipments_after(&self, base: &BaseName, time: CommitTime) -> Result<ShipmentChain> {
        let mut chain = ShipmentChain { shipments: Vec::new(), reached: base.time, lost: None };
        let mut next = base.next;
        let mut beyond_gap = 0;
        let mut folder = first_folder_with(next);
        while chain.reached < time && folder <= next / TICKS_PER_FOLDER + 1 {
            for shipment in self.shipments_in(folder).await?.0 {
                let span = shipment.span;
                if chain.reached < time && (span.first..span.next).contains(&next) {
                    chain.shipments.push((shipment, std::mem::replace(&mut next, span.next)));
                    chain.reached = span.time;
                } else if chain.reached < time && span.first > next {
                    beyond_gap += 1;
                }
            }
            folder += 1;
        }
        let lost = || Error::new(Code::Damaged, format!("the backup has lost the shipment with tick {next}"));
        Ok(ShipmentChain { lost: (beyond_gap > MAX_OVERTAKING_SHIPMENTS).then(lost), ..chain })
    }

    /// Reads a shipment, or the one that an erasure has put in its place meanwhile.
    pub(super) async fn read_shipment(&self, name: &ShipmentName) -> Result<Shipment> {
        let bytes = match self.store.get(&name.blob).await? {
            Some(bytes) => bytes,
            None => {
                let (listed, _) = self.shipments_in(name.span.first / TICKS_PER_FOLDER).await?;
                let rewritten = listed.iter().filter(|it| it.span == name.span).max_by_key(|it| it.erased_through);
                fetch(&*self.store, &rewritten.unwrap_or(name).blob).await?
            }
        };
        offload(move || Shipment::decode(&bytes)).await.map_err(unreadable(&name.blob))
    }
}

impl BackupMoment {
    /// The ticks after the base. Shipments that have nothing for these `tables` are left out, unless that is `None`.
    pub(super) fn ticks(&self, tables: Option<TableMask>) -> BoxStream<'static, Result<Fetched>> {
        let is_wanted = |(name, _): &&(ShipmentName, _)| tables.is_none_or(|tables| name.span.tables & tables != 0);
        let wanted = Vec::from_iter(self.shipments.iter().filter(is_wanted).cloned());
        let backup = self.backup.clone();
        let time = self.time;
        let read = move |(name, first): (ShipmentName, TickIndex)| {
            let backup = backup.clone();
            async move {
                let ticks = backup.read_shipment(&name).await?.into_ticks();
                Ok::<_, Error>(
                    stream::iter(ticks.filter(move |(tick, _)| tick.index >= first && tick.time <= time)).map(Ok),
                )
            }
        };
        let decode = |(entry, segments): (TickEntry, Vec<Bytes>)| Fetched::decode_apart(entry, segments);
        stream::iter(wanted).map(read).buffered(SHIPMENTS_AT_ONCE).try_flatten().and_then(decode).boxed()
    }

    /// The catalog at the moment, and each clearing of expired rows since the base, with its time.
    pub(super) async fn catalog(&self) -> Result<(Catalog, Vec<(CommitTime, Arc<Purge>)>)> {
        let mut cleared = Vec::new();
        let note = |time, before: &Catalog, after: &Catalog| {
            cleared.extend(after.clearings_since(before).into_iter().map(|purge| (time, purge)))
        };
        let catalog = self.follow_catalog(note).await?;
        Ok((catalog, cleared))
    }

    /// The catalog at the moment. It gives `note` the time of each change since the base, and the catalogs before and after it.
    pub(super) async fn follow_catalog(&self, mut note: impl FnMut(CommitTime, &Catalog, &Catalog)) -> Result<Catalog> {
        let mut catalog = Catalog::clone(&self.base.position.catalog);
        let mut ticks = self.ticks(Some(CATALOG_MASK));
        while let Some(tick) = ticks.try_next().await? {
            let time = tick.entry.time;
            // A transaction's definitions count from the stamp of its rows.
            if let Some(change) = tick.entry.change_in(&tick.headers).filter(|_| !tick.is_half() || time < self.time) {
                let before = catalog.clone();
                catalog.apply(change)?;
                catalog.record_commit_time(time);
                note(time, &before, &catalog);
            }
        }
        Ok(catalog)
    }

    /// The writes that give a `table` its rows at the moment, without those of the `purges`.
    pub(super) fn writes_to(
        &self,
        table: Arc<Table>,
        origin: TableId,
        purges: Arc<PurgeSet>,
    ) -> BoxStream<'static, Result<(Op, Chunk)>> {
        self.dated_writes_to(table, origin, purges).map_ok(|(_, op, rows)| (op, rows)).boxed()
    }

    /// The same, each with the first time at which a purge would concern it.
    fn dated_writes_to(
        &self,
        table: Arc<Table>,
        origin: TableId,
        purges: Arc<PurgeSet>,
    ) -> BoxStream<'static, Result<(CommitTime, Op, Chunk)>> {
        let blobs = Vec::from_iter(self.base.tables.get(&table.id).into_iter().flat_map(|it| it.blobs()).cloned());
        let read = {
            let table = table.clone();
            let store = self.backup.store.clone();
            let after_base = self.base.position.time.next();
            move |blob: BlobName| {
                let table = table.clone();
                let store = store.clone();
                async move {
                    let changes = decode(&table, &blob, fetch(&*store, &blob).await?).await?;
                    Ok((after_base, offload(move || as_writes(&table, &table.fit(changes))).await))
                }
            }
        };
        let of_tick = {
            let table = table.clone();
            let backup = self.backup.clone();
            move |tick: Fetched| writes_of_tick(backup.clone(), table.clone(), tick)
        };
        // A table that has been renamed since is found by its origin.
        let ticks = self.ticks(Some(mask_of(&table.name, origin))).and_then(of_tick).try_flatten();
        let erase = move |(time, mut writes): (CommitTime, Vec<Write>)| {
            writes.retain(|&(id, ..)| id == table.id);
            let table = table.clone();
            let purges = purges.of(&table, origin, time);
            offload(move || {
                let erased =
                    writes.into_iter().flat_map(|(_, op, rows)| Purge::erase_from(&purges, op, table.fit(rows)));
                Ok(stream::iter(Vec::from_iter(erased.map(|(op, rows)| Ok((time, op, rows))))))
            })
        };
        stream::iter(blobs).map(read).buffered(2).chain(ticks).and_then(erase).try_flatten().boxed()
    }
}

/// The batches of a `tick` with its time, after one batch or more for each file that it imports into the `table`.
async fn writes_of_tick(
    backup: ContinuousBackup,
    table: Arc<Table>,
    tick: Fetched,
) -> Result<BoxStream<'static, Result<(CommitTime, Vec<Write>)>>> {
    let time = tick.entry.time;
    let imported = backup.imported_by(&tick.entry).await?;
    let mut files = numbered_files(&tick.entry);
    files.retain(|(_, import, _)| import.table == table.id);
    let read = move |(number, ..): (usize, _, _)| {
        let imported = imported.clone();
        let table = table.clone();
        async move {
            let changes = imported.read(number, &table).await?;
            Ok((time, offload(move || as_writes(&table, &table.fit(changes))).await))
        }
    };
    Ok(stream::iter(files).then(read).chain(stream::iter([Ok((time, tick.batches))])).boxed())
}

/// Reads a stamp, or a date with a time of day, which is in UTC unless it names a zone.
pub fn parse_moment(text: &str) -> Result<CommitTime> {
    if let Ok(stamp) = text.parse() {
        return Ok(CommitTime(stamp));
    }
    match deltaflow_scalar::text::parse(text, Type::TimestampTz, &mut Vec::new()) {
        Ok(ValueRef::Word(micros)) if (0..i64::MAX).contains(&micros) => Ok(CommitTime(micros as u64 / 1000)),
        _ => Err(Error::new(Code::InvalidArgument, format!("{text:?} is not a moment"))
            .with_hint("Give a stamp such as 1798761600050, or a time such as 2027-01-01T09:30:00Z.")),
    }
}

/// A time as a stamp, and as a date with a time of day.
pub(super) fn describe(time: CommitTime) -> String {
    format!("{time} ({})", print(time.as_event_time()))
}

fn lacks(time: Option<CommitTime>, hint: String) -> Error {
    let moment = time.map_or("any moment".into(), |time| format!("the moment {}", describe(time)));
    Error::new(Code::UndefinedObject, format!("the continuous backup does not have {moment}")).with_hint(hint)
}
