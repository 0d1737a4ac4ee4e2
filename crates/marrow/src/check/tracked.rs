//! The queries that customers' pages subscribe to, and the check of their summed changes against the ledger.

use std::collections::BTreeMap;

use anyhow::Result;
use chrono::DateTime;
use deltaflow_client::CompletedTime;
use foldhash::HashMap;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::AppliedBatch;
use super::content::RowsFingerprint;
use super::partition::accepted;
use crate::clock::{Micros, SECOND, micros};
use crate::parcel_id::ParcelId;
use crate::rows::{GeneratedRows, ScanRow};
use crate::traffic::ParcelTraffic;

/// The view that the pages of customers read: each customer's [`NEWEST_PARCELS`] newest parcels.
pub(crate) const TRACKED_VIEW: &str = "CREATE MATERIALIZED VIEW newest_parcels AS
    SELECT customer_id, parcel_id, route_id FROM (
      SELECT *, row_number() OVER (PARTITION BY customer_id ORDER BY created_at DESC, parcel_id DESC) AS place
        FROM manifests) ranked
     WHERE place <= 10";
const NEWEST_PARCELS: usize = 10;
/// How many wrong subscriptions are described.
const MAX_DESCRIBED: usize = 10;

/// What one page follows.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum TrackedThing {
    /// All the scans of the parcel with this number.
    Parcel(i64),
    /// The newest parcels of this customer.
    Customer(i32),
}

/// The sum of all the changes that one page was sent.
#[derive(Serialize, Deserialize)]
pub(crate) struct TrackedSum {
    pub thing: TrackedThing,
    complete: u64,
    rows: RowsFingerprint,
}

/// The rows that the tables hold about the things which pages followed.
#[derive(Default)]
struct TrackedRows {
    scans: HashMap<i64, Vec<ScanRow>>,
    /// For each customer, the route of each parcel, in the order of booking.
    routes: HashMap<i32, BTreeMap<(Micros, ParcelId), i32>>,
    /// The customer of each of those parcels, and when it was booked.
    bookings: HashMap<i64, (i32, Micros)>,
}

impl TrackedThing {
    /// The query that shows the thing, and the value of its parameter.
    pub(crate) fn query(self, barcodes: bool) -> (&'static str, Value) {
        match self {
            Self::Parcel(number) => (
                "SELECT device_id, hub_id, scanned_at FROM scans WHERE parcel_id = $1",
                ParcelId::new(number, barcodes).to_string().into(),
            ),
            Self::Customer(id) => {
                ("SELECT parcel_id::text, route_id FROM newest_parcels WHERE customer_id = $1", id.into())
            }
        }
    }
}

impl TrackedSum {
    pub(crate) fn new(thing: TrackedThing) -> Self {
        Self { thing, complete: 0, rows: RowsFingerprint::default() }
    }

    pub(crate) fn add(&mut self, progress: &CompletedTime) -> Result<()> {
        self.complete = progress.complete;
        for changes in &progress.changes {
            if let TrackedThing::Parcel(_) = self.thing {
                for (diff, (device, hub, at)) in changes.rows::<(i32, i32, &str)>()? {
                    self.rows
                        .add(&format!("{device} {hub} {}", DateTime::parse_from_rfc3339(at)?.timestamp_micros()), diff);
                }
            } else {
                for (diff, (parcel, route)) in changes.rows::<(&str, i32)>()? {
                    self.rows.add(&format!("{parcel} {route}"), diff);
                }
            }
        }
        Ok(())
    }
}

/// Replays the ledger, and compares each sum with the right answer at the last time that its page saw complete. Returns
/// a sentence for each of the first few that differ.
pub(crate) fn wrong_tracked_sums(traffic: &ParcelTraffic, ledger: &[AppliedBatch], sums: &[TrackedSum]) -> Vec<String> {
    let mut rows = TrackedRows::default();
    for sum in sums {
        match sum.thing {
            TrackedThing::Parcel(number) => drop(rows.scans.insert(number, Vec::new())),
            TrackedThing::Customer(id) => drop(rows.routes.insert(id, BTreeMap::new())),
        }
    }
    let mut batches = ledger.iter().sorted_by_key(|batch| (batch.receipt.stamp, batch.receipt.order)).peekable();
    let wrong = sums.iter().sorted_by_key(|sum| sum.complete).filter_map(|sum| {
        while let Some(batch) = batches.next_if(|batch| batch.receipt.stamp <= sum.complete) {
            rows.apply(traffic, batch);
        }
        let how = sum.rows.difference(rows.answer(traffic, sum))?;
        Some(format!("at {}, the subscription to {:?} {how}", sum.complete, sum.thing))
    });
    wrong.take(MAX_DESCRIBED).collect()
}

impl TrackedRows {
    fn apply(&mut self, traffic: &ParcelTraffic, batch: &AppliedBatch) {
        let id = |number| ParcelId::new(number, traffic.schema.barcodes);
        match traffic.rows(&batch.dispatch) {
            GeneratedRows::Scans(scans) => {
                accepted(scans, batch)
                    .for_each(|scan| self.scans.get_mut(&scan.parcel_id).map_or((), |it| it.push(scan)));
            }
            GeneratedRows::Manifests(manifests) => {
                for manifest in accepted(manifests, batch) {
                    if let Some(routes) = self.routes.get_mut(&manifest.customer_id) {
                        routes.insert((manifest.created_at, id(manifest.parcel_id)), manifest.route_id);
                        self.bookings.insert(manifest.parcel_id, (manifest.customer_id, manifest.created_at));
                    }
                }
            }
            GeneratedRows::Cancellations(parcels) => {
                for parcel in accepted(parcels, batch) {
                    if let Some((customer, created_at)) = self.bookings.remove(&parcel) {
                        self.routes.entry(customer).or_default().remove(&(created_at, id(parcel)));
                    }
                }
            }
            GeneratedRows::Hubs(_) | GeneratedRows::Routes(_) => {}
        }
    }

    fn answer(&self, traffic: &ParcelTraffic, sum: &TrackedSum) -> RowsFingerprint {
        let is_held = |at: Micros, retention_s: u32| at > micros(sum.complete) - Micros::from(retention_s) * SECOND;
        let mut answer = RowsFingerprint::default();
        match sum.thing {
            TrackedThing::Parcel(number) => {
                for scan in
                    self.scans[&number].iter().filter(|scan| is_held(scan.scanned_at, traffic.schema.retention_s))
                {
                    answer.add(&format!("{} {} {}", scan.device_id, scan.hub_id, scan.scanned_at), 1);
                }
            }
            TrackedThing::Customer(id) => {
                let newest = self.routes[&id].iter().rev().take(NEWEST_PARCELS);
                for ((_, parcel), route) in
                    newest.filter(|((at, _), _)| is_held(*at, traffic.schema.manifest_retention_s()))
                {
                    answer.add(&format!("{parcel} {route}"), 1);
                }
            }
        }
        answer
    }
}
