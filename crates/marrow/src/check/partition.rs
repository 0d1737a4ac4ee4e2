//! Works out from the ledger alone what the tables must hold at one time, for one range of parcels at a time.
//!
//! Invariant: every scan and manifest is in exactly one [`ParcelPartition`], together with all others of its parcel.

use std::ops::Range;

use foldhash::{HashMap, HashSet};
use itertools::Itertools;

use super::AppliedBatch;
use crate::clock::{Micros, SECOND, micros};
use crate::parcel_id::ParcelId;
use crate::rows::{GeneratedRows, HubRow, ManifestRow, RouteRow, ScanRow};
use crate::traffic::{BatchContent, ParcelTraffic};

/// The batches that had been applied at one time, in the order in which they were.
pub(super) struct SortedLedger<'a> {
    traffic: &'a ParcelTraffic,
    now: Micros,
    /// Each batch, and a range that includes its parcels.
    batches: Vec<(&'a AppliedBatch, Range<u64>)>,
}

/// Where the live scans of a range of parcels are.
#[derive(Default)]
struct ScanPlaces {
    /// The index of each batch that has some, and how many it has.
    batches: Vec<(u32, u32)>,
    /// Their positions in those batches.
    positions: Vec<u32>,
}

/// The tables `hubs` and `routes`, and the value of `now()`.
pub(super) struct NetworkTables {
    pub now: Micros,
    pub hubs: HashMap<i32, HubRow>,
    pub routes: HashMap<i32, RouteRow>,
}

/// The rows of `scans` and `manifests` for a range of parcels.
pub(super) struct ParcelPartition<'a> {
    pub network: &'a NetworkTables,
    /// How many rows were applied to make the partition, including those since replaced or expired.
    pub applied_rows: u64,
    barcodes: bool,
    /// The scans, ordered by parcel.
    scans: Vec<ScanRow>,
    parcels: Vec<StoredParcel>,
}

#[derive(Clone, Default)]
struct StoredParcel {
    manifest: Option<ManifestRow>,
    scans: Range<usize>,
    latest: Option<ScanRow>,
}

/// All that the tables hold about one parcel.
pub(super) struct ParcelRecord<'a> {
    pub manifest: Option<&'a ManifestRow>,
    pub scans: &'a [ScanRow],
    /// The parcel's row in the view `latest_scans`.
    pub latest: Option<&'a ScanRow>,
}

/// A row of the view `parcels`.
pub(super) struct JoinedScan<'a> {
    pub scan: &'a ScanRow,
    pub manifest: &'a ManifestRow,
    pub route: &'a RouteRow,
}

impl<'a> SortedLedger<'a> {
    pub(super) fn new(traffic: &'a ParcelTraffic, ledger: &'a [AppliedBatch], time: u64) -> Self {
        let stamped = ledger.iter().filter(|batch| batch.receipt.stamp <= time);
        let sorted = stamped.sorted_by_key(|batch| (batch.receipt.stamp, batch.receipt.order));
        let batches = sorted.map(|batch| (batch, traffic.parcels_in(&batch.dispatch))).collect();
        Self { traffic, now: micros(time), batches }
    }

    /// Returns a number that is above that of every parcel.
    pub(super) fn parcels_end(&self) -> u64 {
        self.batches.iter().map(|(_, parcels)| parcels.end).max().unwrap_or(0)
    }

    /// Returns how many rows about parcels the engine acknowledged.
    pub(super) fn acknowledged_rows(&self) -> u64 {
        let about_parcels = self.batches.iter().filter(|(_, parcels)| !parcels.is_empty());
        about_parcels.map(|(batch, _)| batch.receipt.accepted).sum()
    }

    pub(super) fn network(&self) -> NetworkTables {
        let mut network = NetworkTables { now: self.now, hubs: HashMap::default(), routes: HashMap::default() };
        for (batch, _) in self.batches.iter().filter(|(_, parcels)| parcels.is_empty()) {
            match self.traffic.rows(&batch.dispatch) {
                GeneratedRows::Hubs(hubs) => network.hubs.extend(accepted(hubs, batch).map(|hub| (hub.hub_id, hub))),
                GeneratedRows::Routes(routes) => {
                    network.routes.extend(accepted(routes, batch).map(|r| (r.route_id, r)))
                }
                rows => assert_eq!(rows.len(), 0, "{:?} has parcels", batch.dispatch),
            }
        }
        network
    }

    /// Returns how many parcels each scan picks among.
    pub(super) fn live_parcels(&self) -> u64 {
        self.traffic.live_parcels
    }

    /// Makes the rows of the `wanted` parcels again, in partitions of 2^`bits` parcels. One pass finds the scans of them all.
    pub(super) fn partitions<'n>(
        &self,
        wanted: Range<u64>,
        bits: u32,
        network: &'n NetworkTables,
    ) -> impl Iterator<Item = ParcelPartition<'n>> {
        let parcels = wanted.end - wanted.start;
        let mut places = Vec::from_iter((0..parcels.div_ceil(1 << bits)).map(|_| ScanPlaces::default()));
        for (index, batch) in self.batches_about(&wanted).filter(|(_, batch)| is_all_live_scans(batch)) {
            for (parcel, position) in self.traffic.scanned_parcels(&batch.dispatch).zip(0..) {
                let offset = parcel.wrapping_sub(wanted.start);
                if offset < parcels {
                    places[(offset >> bits) as usize].note(index, position);
                }
            }
        }
        let firsts = wanted.clone().step_by(1 << bits);
        firsts
            .zip(places)
            .map(move |(first, places)| self.partition(first..wanted.end.min(first + (1 << bits)), &places, network))
    }

    /// The batches that may have rows of the `wanted` parcels, with their indices.
    fn batches_about(&self, wanted: &Range<u64>) -> impl Iterator<Item = (u32, &AppliedBatch)> {
        let about =
            (0..).zip(&self.batches).filter(|(_, (_, range))| range.start < wanted.end && wanted.start < range.end);
        about.map(|(index, (batch, _))| (index, *batch))
    }

    fn partition<'n>(
        &self,
        wanted: Range<u64>,
        places: &ScanPlaces,
        network: &'n NetworkTables,
    ) -> ParcelPartition<'n> {
        let schema = &self.traffic.schema;
        let expired_by = |retention_s: u32| self.now - Micros::from(retention_s) * SECOND;
        let is_wanted = |parcel: i64| wanted.contains(&(parcel as u64));
        let position = |parcel: i64| (parcel as u64 - wanted.start) as usize;
        let mut parcels = vec![StoredParcel::default(); (wanted.end - wanted.start) as usize];
        let mut scans = Vec::new();
        let mut applied_rows = 0;

        let mut positions = &places.positions[..];
        let live_scans = places.batches.iter().map(|&(index, count)| {
            let (batch, _) = self.batches[index as usize];
            let positions = positions.split_off(..count as usize).expect("each scan has a position");
            (batch, GeneratedRows::Scans(self.traffic.scans_at(&batch.dispatch, positions)))
        });
        // These are applied in order, since a later manifest replaces an earlier one.
        let others = self.batches_about(&wanted).filter(|(_, batch)| !is_all_live_scans(batch)).map(|(_, batch)| {
            match batch.dispatch.content == BatchContent::Reroutes && batch.receipt.refused.is_empty() {
                true => (batch, GeneratedRows::Manifests(self.traffic.reroutes_of(&batch.dispatch, &wanted))),
                false => (batch, self.traffic.rows(&batch.dispatch)),
            }
        });
        for (batch, rows) in live_scans.chain(others) {
            match rows {
                GeneratedRows::Manifests(manifests) => {
                    for manifest in accepted(manifests, batch).filter(|manifest| is_wanted(manifest.parcel_id)) {
                        applied_rows += 1;
                        let is_held = manifest.created_at > expired_by(schema.manifest_retention_s());
                        parcels[position(manifest.parcel_id)].manifest = is_held.then_some(manifest);
                    }
                }
                GeneratedRows::Cancellations(cancelled) => {
                    for parcel in accepted(cancelled, batch).filter(|&parcel| is_wanted(parcel)) {
                        applied_rows += 1;
                        parcels[position(parcel)].manifest = None;
                    }
                }
                GeneratedRows::Scans(rows) => {
                    for scan in accepted(rows, batch).filter(|scan| is_wanted(scan.parcel_id)) {
                        applied_rows += 1;
                        scans.extend((scan.scanned_at > expired_by(schema.retention_s)).then_some(scan));
                    }
                }
                GeneratedRows::Hubs(_) | GeneratedRows::Routes(_) => unreachable!("the network has no parcels"),
            }
        }

        // Bring each parcel's scans together, and find its latest.
        scans.sort_unstable_by_key(|scan| scan.parcel_id);
        let recency = |scan: &&ScanRow| (scan.scanned_at, scan.device_id, scan.hub_id, scan.kind.name());
        let mut first = 0;
        for of_parcel in scans.chunk_by(|a, b| a.parcel_id == b.parcel_id) {
            let parcel = &mut parcels[position(of_parcel[0].parcel_id)];
            parcel.scans = first..first + of_parcel.len();
            parcel.latest = of_parcel.iter().max_by_key(recency).copied();
            first = parcel.scans.end;
        }
        ParcelPartition { network, applied_rows, barcodes: schema.barcodes, scans, parcels }
    }
}

impl ScanPlaces {
    fn note(&mut self, batch: u32, position: u32) {
        match self.batches.last_mut() {
            Some((last, count)) if *last == batch => *count += 1,
            _ => self.batches.push((batch, 1)),
        }
        self.positions.push(position);
    }
}

impl ParcelPartition<'_> {
    pub(super) fn scans(&self) -> impl ExactSizeIterator<Item = &ScanRow> {
        self.scans.iter()
    }

    pub(super) fn manifests(&self) -> impl Iterator<Item = &ManifestRow> {
        self.parcels.iter().filter_map(|parcel| parcel.manifest.as_ref())
    }

    /// Returns the rows of the view `latest_scans`.
    pub(super) fn latest_scans(&self) -> impl Iterator<Item = &ScanRow> {
        self.parcels.iter().filter_map(|parcel| parcel.latest.as_ref())
    }

    /// Returns the rows of the view `parcels`.
    pub(super) fn parcels(&self) -> impl Iterator<Item = JoinedScan<'_>> {
        self.records().filter_map(|record| {
            let manifest = record.manifest?;
            Some(JoinedScan { scan: record.latest?, manifest, route: self.network.routes.get(&manifest.route_id)? })
        })
    }

    pub(super) fn records(&self) -> impl Iterator<Item = ParcelRecord<'_>> {
        self.parcels.iter().map(|parcel| ParcelRecord {
            manifest: parcel.manifest.as_ref(),
            scans: &self.scans[parcel.scans.clone()],
            latest: parcel.latest.as_ref(),
        })
    }

    /// Returns the value that the tables hold for the parcel of this number.
    pub(super) fn id(&self, parcel: i64) -> ParcelId {
        ParcelId::new(parcel, self.barcodes)
    }
}

/// A receipt names refused rows by their positions in the whole batch, so a batch that has any is made whole.
fn is_all_live_scans(batch: &AppliedBatch) -> bool {
    batch.dispatch.content == BatchContent::Scans && batch.receipt.refused.is_empty()
}

/// Leaves out the rows of a batch that the engine refused.
pub(super) fn accepted<R>(rows: Vec<R>, batch: &AppliedBatch) -> impl Iterator<Item = R> + use<R> {
    let refused: HashSet<usize> = batch.receipt.refused.iter().map(|refused| refused.row).collect();
    rows.into_iter().enumerate().filter(move |(index, _)| !refused.contains(index)).map(|(_, row)| row)
}
