//! A shipment is the blob that holds some consecutive ticks with their segments.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use deltaflow_catalog::{Catalog, CatalogChange, Edit, Purge};
use deltaflow_ir::Sharding;
use deltaflow_model::{CommitTime, Result, Table, TableId};
use deltaflow_wire::{Format, FormatError};
use serde::{Deserialize, Serialize};

use super::place::{ShipmentSpan, TableMask};
use super::purges::{PurgeSet, mask_of};
use crate::entry::{Admission, TickEntry};
use crate::log::unreadable;
use crate::segment::{Header, Segment, SegmentPayload, Shares};
use crate::share::{Accepted, Share};

const FORMAT: Format = Format::tagged("shipment");
const OUTLINE_FORMAT: Format = Format::tagged("shipment outline");

/// The bit of a [`TableMask`] that stands for changes of the catalog.
pub(super) const CATALOG_MASK: TableMask = 1;

#[derive(Default)]
pub(super) struct Shipment {
    outline: ShipmentOutline,
    /// The segments of each tick. One that is there for its change of the catalog lacks its rows.
    segments: Vec<Vec<Bytes>>,
}

/// The part of a shipment that is compressed, since ticks repeat each other.
#[derive(Default, Serialize, Deserialize)]
struct ShipmentOutline {
    ticks: Vec<TickEntry>,
    /// The definition and the origin of each table that is written to or purged.
    tables: BTreeMap<TableId, (Arc<Table>, TableId)>,
}

#[derive(Serialize, Deserialize)]
struct StoredShipment {
    outline: Bytes,
    segments: Vec<Vec<Bytes>>,
}

impl Shipment {
    /// Adds a tick that follows this `catalog`, with a header and the bytes for each of its segments.
    pub(super) fn push(&mut self, entry: TickEntry, headers: &[Arc<Header>], mut bytes: Vec<Bytes>, catalog: &Catalog) {
        let written = headers[..entry.admitted.len()].iter().flat_map(|header| header.tables().iter().copied());
        let purged = entry.change_in(headers).into_iter().flat_map(|change| &change.edits).filter_map(purge_in);
        for table in written.chain(purged.map(|purge| purge.table.id)).filter_map(|id| catalog.table(id)) {
            self.outline.tables.insert(table.id, (table.clone(), catalog.table_origin(table.id)));
        }
        if let (Some(header), Some(change)) = (entry.change.as_ref().and(headers.last()), bytes.last_mut()) {
            *change = encode_segment(header.clone(), Vec::new());
        }
        self.outline.ticks.push(entry);
        self.segments.push(bytes);
    }

    /// What the shipment holds, or `None` if it is empty.
    pub(super) fn span(&self) -> Option<ShipmentSpan> {
        let ShipmentOutline { ticks, tables } = &self.outline;
        let changes = if ticks.iter().any(|tick| tick.change.is_some()) { CATALOG_MASK } else { 0 };
        let tables = tables.values().fold(changes, |mask, (table, origin)| mask | mask_of(&table.name, *origin));
        let last = ticks.last()?;
        Some(ShipmentSpan { first: ticks[0].index, next: last.index + 1, time: last.time, tables })
    }

    /// The ticks that commit imports.
    pub(super) fn importing_ticks(&self) -> Vec<TickEntry> {
        self.outline.ticks.iter().filter(|tick| tick.imports().next().is_some()).cloned().collect()
    }

    /// The definition and the origin of a table that is written to.
    pub(super) fn table(&self, id: TableId) -> (Arc<Table>, TableId) {
        self.outline.tables[&id].clone()
    }

    /// Each tick, with the bytes of its segments.
    pub(super) fn into_ticks(self) -> impl Iterator<Item = (TickEntry, Vec<Bytes>)> {
        self.outline.ticks.into_iter().zip(self.segments)
    }

    /// Takes out the rows of the `purges`, and their conditions.
    pub(super) fn erase(&mut self, purges: &PurgeSet, through: CommitTime) -> Result<()> {
        let ShipmentOutline { ticks, tables } = &self.outline;
        for (entry, segments) in ticks.iter().zip(&mut self.segments) {
            for (admission, bytes) in entry.admitted.iter().zip(&mut *segments) {
                let erased = erase_rows(bytes, admission, tables, |table, origin| purges.of(table, origin, entry.time));
                *bytes = erased.map_err(unreadable(&admission.segment))?;
            }
            if let Some((name, bytes)) = entry.change.as_ref().zip(segments.last_mut()) {
                assert!(entry.time <= through, "a later purge still needs its condition");
                *bytes = erase_conditions(bytes).map_err(unreadable(name))?;
            }
        }
        Ok(())
    }

    pub(super) fn encode(self) -> Bytes {
        let outline = zstd::bulk::compress(&OUTLINE_FORMAT.encode(&self.outline), 1);
        let outline = outline.expect("compressing in memory cannot fail").into();
        FORMAT.encode(&StoredShipment { outline, segments: self.segments })
    }

    pub(super) fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        let StoredShipment { outline, segments } = FORMAT.decode(bytes)?;
        let outline = zstd::decode_all(&outline[..]).map_err(|_| FormatError::Damaged)?;
        Ok(Self { outline: OUTLINE_FORMAT.decode(&outline)?, segments })
    }
}

/// A segment without the rows of the purges that `purges_of` gives for each table. It also loses the batches that were passed
/// over, which may be copies of those rows.
fn erase_rows(
    bytes: &Bytes,
    admission: &Admission,
    tables: &BTreeMap<TableId, (Arc<Table>, TableId)>,
    purges_of: impl Fn(&Arc<Table>, TableId) -> Vec<Arc<Purge>>,
) -> Result<Bytes, FormatError> {
    let Segment { header, shares } = Segment::decode(bytes)?;
    let purges = |id: &TableId| tables.get(id).map(|(table, origin)| purges_of(table, *origin)).unwrap_or_default();
    if header.import().is_some() || header.tables().iter().all(|id| purges(id).is_empty()) {
        return Ok(bytes.clone());
    }
    let place = (0..).find(|&place| admission.passed_over(place).is_none()).expect("few batches are passed over");
    let mut kept = Vec::new();
    for share in shares.0 {
        for (id, op, rows) in Share::decode(&share)?.applied(admission) {
            let (table, _) = tables.get(&id).ok_or(FormatError::Damaged)?;
            let erased = Purge::erase_from(&purges(&id), op, table.fit(rows));
            kept.extend(erased.into_iter().map(|(op, rows)| Accepted { place, table, op, rows }));
        }
    }
    Ok(encode_segment(header, Share::partition(&kept, Sharding::WHOLE)))
}

/// A segment whose purges remove nothing, and so do not say what they have removed.
fn erase_conditions(bytes: &Bytes) -> Result<Bytes, FormatError> {
    let header = Header::decode(bytes)?;
    let SegmentPayload::Change(change) = &header.payload else { return Ok(bytes.clone()) };
    let erase = |edit: &Edit| match edit {
        Edit::Purge(purge) => Edit::Purge(purge.of_nothing().into()),
        Edit::PreparePurge(purge) => Edit::PreparePurge(purge.of_nothing().into()),
        other => other.clone(),
    };
    let change = CatalogChange { version: change.version, edits: change.edits.iter().map(erase).collect() };
    let header = Header { judged_at: header.judged_at, payload: SegmentPayload::Change(change.into()) };
    Ok(encode_segment(header.into(), Vec::new()))
}

fn purge_in(edit: &Edit) -> Option<&Arc<Purge>> {
    if let Edit::Purge(purge) | Edit::PreparePurge(purge) = edit { Some(purge) } else { None }
}

fn encode_segment(header: Arc<Header>, shares: Vec<Bytes>) -> Bytes {
    Segment { header, shares: Shares(shares) }.encode("shipped").1
}
