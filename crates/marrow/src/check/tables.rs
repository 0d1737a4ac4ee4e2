//! What the tables and the two plain views must hold at one time, worked out from nothing but the ledger.

use foldhash::{HashMap, HashSet};
use itertools::Itertools;

use super::Applied;
use crate::clock::{Micros, SECOND, micros};
use crate::rows::{Hub, Manifest, Route, Rows, Scan};
use crate::traffic::Traffic;

#[derive(Default)]
pub(super) struct Tables {
    pub now: Micros,
    pub hubs: HashMap<i32, Hub>,
    pub routes: HashMap<i32, Route>,
    pub manifests: HashMap<i64, Manifest>,
    pub scans: Vec<Scan>,
    pub latest_scans: HashMap<i64, Scan>,
}

/// A scan with what it joins to.
pub(super) struct Joined<'a> {
    pub scan: &'a Scan,
    pub manifest: &'a Manifest,
    pub route: &'a Route,
}

impl Tables {
    pub(super) fn replay(traffic: &Traffic, ledger: &[Applied], time: u64) -> Self {
        let mut tables = Self { now: micros(time), ..Self::default() };
        let expired_by = |retention_s: u32| micros(time) - Micros::from(retention_s) * SECOND;
        let stamped = ledger.iter().filter(|entry| entry.receipt.stamp <= time);
        // Left to double, this would be the largest thing in a large run, twice over.
        tables.scans.reserve_exact(stamped.clone().map(|entry| entry.receipt.accepted as usize).sum());
        for entry in stamped.sorted_by_key(|entry| (entry.receipt.stamp, entry.receipt.order)) {
            let refused = entry.receipt.refused.iter().map(|refused| refused.row).collect();
            tables.apply(traffic.rows(&entry.dispatch), &refused, expired_by(traffic.schema.retention_s));
        }

        tables.manifests.retain(|_, manifest| manifest.created_at > expired_by(traffic.schema.manifest_retention_s()));

        let recency = |scan: &Scan| (scan.scanned_at, scan.device_id, scan.hub_id, scan.kind.name());
        for scan in &tables.scans {
            let latest = tables.latest_scans.entry(scan.parcel_id).or_insert(*scan);
            *latest = std::cmp::max_by_key(*latest, *scan, recency);
        }
        tables
    }

    /// The view `parcels`.
    pub(super) fn parcels(&self) -> impl Iterator<Item = Joined<'_>> {
        self.latest_scans.values().filter_map(|scan| self.join(scan))
    }

    pub(super) fn join<'a>(&'a self, scan: &'a Scan) -> Option<Joined<'a>> {
        let manifest = self.manifests.get(&scan.parcel_id)?;
        Some(Joined { scan, manifest, route: self.routes.get(&manifest.route_id)? })
    }

    fn apply(&mut self, rows: Rows, refused: &HashSet<usize>, scans_expired_by: Micros) {
        match rows {
            Rows::Hubs(hubs) => self.hubs.extend(accepted(hubs, refused).map(|hub| (hub.hub_id, hub))),
            Rows::Routes(routes) => self.routes.extend(accepted(routes, refused).map(|route| (route.route_id, route))),
            Rows::Manifests(manifests) => self.manifests.extend(accepted(manifests, refused).map(|m| (m.parcel_id, m))),
            Rows::Cancellations(parcels) => {
                for parcel in accepted(parcels, refused) {
                    self.manifests.remove(&parcel);
                }
            }
            Rows::Scans(scans) => {
                self.scans.extend(accepted(scans, refused).filter(|scan| scan.scanned_at > scans_expired_by))
            }
        }
    }
}

fn accepted<R>(rows: Vec<R>, refused: &HashSet<usize>) -> impl Iterator<Item = R> {
    rows.into_iter().enumerate().filter(|(index, _)| !refused.contains(index)).map(|(_, row)| row)
}
