//! Checks the answers to lookups of one parcel's scans, each at its own time.

use std::num::NonZero;
use std::thread;

use anyhow::Result;
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use serde::Deserialize;
use serde_json::value::RawValue;

use super::AppliedBatch;
use super::content::{RowsFingerprint, TimestampCell, json_row};
use super::partition::accepted;
use crate::clock::{Micros, SECOND, micros};
use crate::parcel_id::ParcelId;
use crate::rows::{GeneratedRows, ScanRow};
use crate::traffic::ParcelTraffic;

/// How many wrong lookups are described. One mistake in the engine may spoil thousands.
const MAX_DESCRIBED: usize = 10;

/// The scans that the engine said a parcel had at one time.
pub(crate) struct ParcelAnswer {
    parcel: i64,
    time: u64,
    scans: RowsFingerprint,
}

/// A scan, and the stamp of its batch.
type StampedScan = (u64, ScanRow);

impl ParcelAnswer {
    /// Summarises the body of a response.
    pub(crate) fn parse(parcel: i64, body: &[u8]) -> Result<Self> {
        #[derive(Deserialize)]
        struct UnparsedScans<'a> {
            time: u64,
            #[serde(borrow)]
            rows: Vec<&'a RawValue>,
        }
        let UnparsedScans { time, rows } = serde_json::from_slice(body)?;
        let mut scans = RowsFingerprint::default();
        rows.iter().for_each(|row| scans.add(row.get(), 1));
        Ok(Self { parcel, time, scans })
    }

    /// Returns how many scans the answer had.
    pub(crate) fn scans(&self) -> u64 {
        self.scans.rows as u64
    }
}

/// Returns a sentence for each of the first few answers that differ from what the ledger implies.
pub(super) fn differences(traffic: &ParcelTraffic, ledger: &[AppliedBatch], answers: &[ParcelAnswer]) -> Vec<String> {
    if answers.is_empty() {
        return Vec::new();
    }
    let scans = scans_by_parcel(traffic, ledger, &answers.iter().map(|answer| answer.parcel).collect());
    let difference = |ParcelAnswer { parcel, time, scans: given }: &ParcelAnswer| {
        let id = ParcelId::new(*parcel, traffic.schema.barcodes);
        let expired_by = micros(*time) - Micros::from(traffic.schema.retention_s) * SECOND;
        let mut right = RowsFingerprint::default();
        for (stamp, scan) in scans.get(parcel).into_iter().flatten() {
            if stamp <= time && scan.scanned_at > expired_by {
                let at = TimestampCell(scan.scanned_at);
                right.add(&json_row(&[&id, &scan.device_id, &scan.hub_id, &scan.kind, &at]), 1);
            }
        }
        given.difference(right).map(|how| format!("at {time}, a lookup of parcel {id} {how}"))
    };
    answers.iter().filter_map(difference).take(MAX_DESCRIBED).collect()
}

/// Makes every batch again, on all cores, and keeps the scans of the `wanted` parcels.
fn scans_by_parcel(
    traffic: &ParcelTraffic,
    ledger: &[AppliedBatch],
    wanted: &HashSet<i64>,
) -> HashMap<i64, Vec<StampedScan>> {
    let threads = thread::available_parallelism().map_or(1, NonZero::get);
    let search = |first: usize| {
        let mut found = Vec::new();
        for batch in ledger.iter().skip(first).step_by(threads) {
            if let GeneratedRows::Scans(scans) = traffic.rows(&batch.dispatch) {
                let scans = accepted(scans, batch).filter(|scan| wanted.contains(&scan.parcel_id));
                found.extend(scans.map(|scan| (batch.receipt.stamp, scan)));
            }
        }
        found
    };
    let mut by_parcel: HashMap<i64, Vec<StampedScan>> = HashMap::default();
    thread::scope(|scope| {
        let searches = (0..threads).map(|first| scope.spawn(move || search(first))).collect_vec();
        for stamped in searches.into_iter().flat_map(|search| search.join().expect("generating rows doesn't panic")) {
            by_parcel.entry(stamped.1.parcel_id).or_default().push(stamped);
        }
    });
    by_parcel
}
