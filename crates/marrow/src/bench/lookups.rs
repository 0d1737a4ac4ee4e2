//! Looks parcels up while the stream runs, as the customers who track them do.
//!
//! Each lookup is sent when it is due, whether or not earlier ones have been answered, so a stall counts against every
//! lookup that it delays.

use std::ops::Range;
use std::time::Instant;

use anyhow::{Context, Result};
use deltaflow_client::ApiClient;
use tokio::task::JoinSet;

use super::options::TrafficOptions;
use crate::check::ParcelAnswer;
use crate::clock::sleep_until;
use crate::parcel_id::ParcelId;

/// A lookup of one parcel's scans.
pub(super) struct TimedLookup {
    /// From the request until the whole answer had come, rounded up.
    pub took_ms: u64,
    pub answer: ParcelAnswer,
}

/// Makes the lookups that `load` asks for during `measured_ms`, and returns the outcome of each. The traffic's own clock was
/// at zero at `origin_ms`.
pub(super) async fn track_parcels(
    client: ApiClient,
    load: TrafficOptions,
    origin_ms: u64,
    measured_ms: Range<u64>,
) -> Vec<Result<TimedLookup>> {
    let traffic = load.traffic();
    let staleness = load.lookup_staleness.map(|ms| format!("&max_staleness={ms}ms")).unwrap_or_default();
    let mut lookups = JoinSet::new();
    for number in 0..load.lookups * load.seconds {
        let due_ms = measured_ms.start + number * 1000 / load.lookups;
        let parcel = traffic.held_parcel(due_ms - origin_ms, number);
        let id = ParcelId::new(parcel, load.barcodes);
        let path = format!("/v1/tables/scans/rows?where.parcel_id=eq.{id}{staleness}");
        sleep_until(due_ms).await;
        lookups.spawn(look_up(client.clone(), parcel, path, Instant::now()));
    }
    lookups.join_all().await
}

async fn look_up(client: ApiClient, parcel: i64, path: String, began: Instant) -> Result<TimedLookup> {
    let body = client.fetch(&path).await?.with_context(|| format!("{path} is gone"))?;
    let took_ms = began.elapsed().as_micros().div_ceil(1000) as u64;
    Ok(TimedLookup { took_ms, answer: ParcelAnswer::parse(parcel, &body)? })
}
