//! Checks the engine's answers against a recomputation that shares no code with it.
//!
//! The ledger says which batches were acknowledged, under which stamps. From it we make their rows again, one range of
//! parcels at a time, and answer every view with plain loops. Each answer must equal both the sum of the changes that
//! the subscription sent and a read at the same time. See `journal/a-long-run.md`.

mod answers;
mod content;
mod lookups;
mod partition;
mod recompute;
mod tracked;

use std::cell::Cell;

use anyhow::{Context, Result};
use deltaflow_client::{ApiClient, BatchReceipt, CompletedTime};
use foldhash::HashMap;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use self::content::{RowsFingerprint, ViewContent};
pub(crate) use self::lookups::ParcelAnswer;
use self::partition::SortedLedger;
pub(crate) use self::tracked::{TRACKED_VIEW, TrackedSum, TrackedThing, wrong_tracked_sums};
use crate::MarrowSchema;
use crate::traffic::{Dispatch, ParcelTraffic};

/// How many views are read at once. The reads must end within the minute of history that the engine keeps, and each
/// holds a whole response in memory.
const CONCURRENT_READS: usize = 4;

/// An entry of the ledger: a batch of which some rows were applied.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AppliedBatch {
    pub dispatch: Dispatch,
    pub receipt: BatchReceipt,
}

/// The sum of a subscription's changes, for the views that will be checked.
pub(crate) struct Sums {
    views: HashMap<String, RowsFingerprint>,
    complete: u64,
}

#[derive(Debug, Serialize)]
pub(crate) struct CheckVerdict {
    pub views: usize,
    pub rows: u64,
    /// How many scans the tables held.
    pub held_scans: u64,
    /// How many views were checked by their subscription alone, because their history was gone before they were read.
    pub unread_views: usize,
    /// One sentence for each answer that differs.
    pub wrong: Vec<String>,
}

/// The name of a view, and its content, unless the engine no longer had its time or the read failed.
type ViewRead = (String, Result<Option<ViewContent>>);

impl Sums {
    pub(crate) fn of(views: impl IntoIterator<Item = String>) -> Self {
        Self { views: views.into_iter().map(|view| (view, RowsFingerprint::default())).collect(), complete: 0 }
    }

    pub(crate) fn add(&mut self, progress: &CompletedTime) -> Result<()> {
        self.complete = progress.complete;
        for changes in &progress.changes {
            let Some(fingerprint) = self.views.get_mut(&changes.view) else { continue };
            for (diff, row) in changes.rows::<&RawValue>()? {
                fingerprint.add(row.get(), diff);
            }
        }
        Ok(())
    }
}

/// Judges the views as of the last time in `sums`, which must be recent enough for the engine to read at. Each of
/// `parcels` is judged at its own time.
pub(crate) async fn judge(
    client: &ApiClient,
    traffic: ParcelTraffic,
    ledger: Vec<AppliedBatch>,
    sums: Sums,
    late_views: bool,
    parcels: Vec<ParcelAnswer>,
) -> Result<CheckVerdict> {
    // The late views are read first, since no subscription covers them.
    let late = if late_views { traffic.schema.late_view_names() } else { Vec::new() };
    let time = sums.complete;
    let views = stream::iter(late.into_iter().chain(traffic.schema.view_names()));
    // Once the engine has failed to answer, a read would only wait, so the other views are not read.
    let has_failed = Cell::new(false);
    let reads = views.map(async |view| {
        let content = if has_failed.get() { Ok(None) } else { read(client, &view, time).await };
        has_failed.update(|before| before || content.is_err());
        (view, content)
    });
    let reads: Vec<ViewRead> = reads.buffer_unordered(CONCURRENT_READS).collect().await;
    let check = move || {
        let mut verdict = compare(&traffic, &ledger, &reads, &sums, recompute::PARTITION_BITS);
        verdict.wrong.extend(lookups::differences(&traffic, &ledger, &parcels));
        verdict
    };
    Ok(tokio::task::spawn_blocking(check).await?)
}

/// Compares the summed changes with reads at the same time, without a recomputation. Returns a sentence for each view
/// that differs.
pub(crate) async fn differences_from_reads(client: &ApiClient, sums: &Sums) -> Result<Vec<String>> {
    let mut wrong = Vec::new();
    for (view, summed) in &sums.views {
        let content = read(client, view, sums.complete).await?.with_context(|| format!("{view} was read too late"))?;
        if let Some(difference) = summed.difference(content.fingerprint) {
            wrong.push(format!("at {}, beside a read, a subscription to {view} {difference}", sums.complete));
        }
    }
    Ok(wrong)
}

/// Waits for the late views to catch up, and returns a time at which all had.
pub(crate) async fn await_late_views(client: &ApiClient, schema: &MarrowSchema) -> Result<u64> {
    let mut time = 0;
    for view in schema.late_view_names() {
        time = client.read(&view, None).await?.time;
    }
    Ok(time)
}

/// Reads a view as of `time`. Returns `None` if the engine no longer has that time.
async fn read(client: &ApiClient, view: &str, time: u64) -> Result<Option<ViewContent>> {
    #[derive(Deserialize)]
    struct UnparsedAnswer<'a> {
        #[serde(borrow)]
        rows: Vec<&'a RawValue>,
    }
    let body = client.fetch(&format!("/v1/views/{view}?as_of={time}")).await;
    let Some(body) = body.with_context(|| format!("reading {view}"))? else { return Ok(None) };
    let summarise = move || {
        let mut content = ViewContent::default();
        serde_json::from_slice::<UnparsedAnswer>(&body)?.rows.iter().for_each(|row| content.add(row.get()));
        Ok(Some(content))
    };
    tokio::task::spawn_blocking(summarise).await?
}

fn compare(
    traffic: &ParcelTraffic,
    ledger: &[AppliedBatch],
    reads: &[ViewRead],
    sums: &Sums,
    partition_bits: u32,
) -> CheckVerdict {
    let ledger = SortedLedger::new(traffic, ledger, sums.complete);
    let mut right = recompute::run(&ledger, answers::all(&traffic.schema), partition_bits);
    let mut verdict =
        CheckVerdict { views: reads.len(), rows: 0, held_scans: right.held_scans, unread_views: 0, wrong: Vec::new() };
    let acknowledged = ledger.acknowledged_rows();
    if acknowledged != right.applied_rows {
        verdict.wrong.push(format!("the receipts count {acknowledged} rows in place of {}", right.applied_rows));
    }
    for (view, read) in reads {
        let right = right.views.0.remove(view).unwrap_or_default();
        let summed = sums.views.get(view);
        verdict.rows += right.fingerprint.rows as u64;
        let of_read = match (read, summed) {
            (Err(why), _) => Some(format!("failed: {why:#}")),
            (Ok(Some(read)), _) => read.difference(&right),
            (Ok(None), Some(_)) => {
                verdict.unread_views += 1;
                None
            }
            (Ok(None), None) => Some("came too late, so the view is unchecked".into()),
        };
        let of_subscription = summed.and_then(|summed| summed.difference(right.fingerprint));
        for (source, difference) in [("a read", of_read), ("the subscription", of_subscription)] {
            verdict.wrong.extend(difference.map(|how| format!("at {}, {source} of {view} {how}", sums.complete)));
        }
    }
    verdict
}

#[cfg(test)]
mod tests;
