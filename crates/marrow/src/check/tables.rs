//! What the tables and the two plain views must hold at one time, worked out from nothing but the ledger.

use foldhash::{HashMap, HashSet};
use itertools::Itertools;

use super::AppliedBatch;
use crate::clock::{Micros, SECOND, micros};
use crate::rows::{GeneratedRows, HubRow, ManifestRow, RouteRow, ScanRow};
use crate::traffic::ParcelTraffic;

#[derive(Default)]
pub(super) struct RebuiltTables {
    pub now: Micros,
    pub hubs: HashMap<i32, HubRow>,
    pub routes: HashMap<i32, RouteRow>,
    pub manifests: HashMap<i64, ManifestRow>,
    pub scans: Vec<ScanRow>,
    pub latest_scans: HashMap<i64, ScanRow>,
}

/// A scan together with the rows that it joins.
pub(super) struct JoinedScan<'a> {
    pub scan: &'a ScanRow,
    pub manifest: &'a ManifestRow,
    pub route: &'a RouteRow,
}

impl RebuiltTables {
    pub(super) fn replay(traffic: &ParcelTraffic, ledger: &[AppliedBatch], time: u64) -> Self {
        let mut tables = Self { now: micros(time), ..Self::default() };
        let expired_by = |retention_s: u32| micros(time) - Micros::from(retention_s) * SECOND;
        let stamped = ledger.iter().filter(|entry| entry.receipt.stamp <= time);
        // The space is reserved exactly, because this is a large run's largest allocation and doubling would waste half
        // of it.
        tables.scans.reserve_exact(stamped.clone().map(|entry| entry.receipt.accepted as usize).sum());
        for entry in stamped.sorted_by_key(|entry| (entry.receipt.stamp, entry.receipt.order)) {
            let refused = entry.receipt.refused.iter().map(|refused| refused.row).collect();
            tables.apply(traffic.rows(&entry.dispatch), &refused, expired_by(traffic.schema.retention_s));
        }

        tables.manifests.retain(|_, manifest| manifest.created_at > expired_by(traffic.schema.manifest_retention_s()));

        let recency = |scan: &ScanRow| (scan.scanned_at, scan.device_id, scan.hub_id, scan.kind.name());
        for scan in &tables.scans {
            let latest = tables.latest_scans.entry(scan.parcel_id).or_insert(*scan);
            *latest = std::cmp::max_by_key(*latest, *scan, recency);
        }
        tables
    }

    /// Returns the rows of the view `parcels`.
    pub(super) fn parcels(&self) -> impl Iterator<Item = JoinedScan<'_>> {
        self.latest_scans.values().filter_map(|scan| self.join(scan))
    }

    pub(super) fn join<'a>(&'a self, scan: &'a ScanRow) -> Option<JoinedScan<'a>> {
        let manifest = self.manifests.get(&scan.parcel_id)?;
        Some(JoinedScan { scan, manifest, route: self.routes.get(&manifest.route_id)? })
    }

    fn apply(&mut self, rows: GeneratedRows, refused: &HashSet<usize>, scans_expired_by: Micros) {
        match rows {
            GeneratedRows::Hubs(hubs) => self.hubs.extend(accepted(hubs, refused).map(|hub| (hub.hub_id, hub))),
            GeneratedRows::Routes(routes) => {
                self.routes.extend(accepted(routes, refused).map(|route| (route.route_id, route)))
            }
            GeneratedRows::Manifests(manifests) => {
                self.manifests.extend(accepted(manifests, refused).map(|m| (m.parcel_id, m)))
            }
            GeneratedRows::Cancellations(parcels) => {
                for parcel in accepted(parcels, refused) {
                    self.manifests.remove(&parcel);
                }
            }
            GeneratedRows::Scans(scans) => {
                self.scans.extend(accepted(scans, refused).filter(|scan| scan.scanned_at > scans_expired_by))
            }
        }
    }
}

fn accepted<R>(rows: Vec<R>, refused: &HashSet<usize>) -> impl Iterator<Item = R> {
    rows.into_iter().enumerate().filter(|(index, _)| !refused.contains(index)).map(|(_, row)| row)
}
