//! Sends traffic open loop: a batch leaves when it is due, whatever became of the ones before.
//!
//! A sender that waited for each answer would slow down when the engine is overloaded, and so hide the overload. This
//! sender waits only when all its producers are busy, and even then it counts every delay from the batch's due time.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result};
use deltaflow_client::{ApiClient, BatchProducer, BatchUpload};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::check::AppliedBatch;
use crate::clock::{now_ms, sleep_until};
use crate::traffic::{Dispatch, ParcelTraffic};

/// How many live batches may be in flight, and how many are generated ahead. It is more than a second's worth.
pub(crate) const STREAMING: usize = 256;
/// The same limit as [`STREAMING`] for the initial load, whose batches are large and all overdue.
pub(crate) const LOADING: usize = 12;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SentBatch {
    pub applied: AppliedBatch,
    /// How late the batch was sent because of the sender itself, rather than the engine.
    pub own_delay_ms: u64,
    /// The time from when the batch was due until its receipt arrived.
    pub receipt_ms: u64,
}

/// Sends every batch, by the producers in turn, and tells `record` of each that was applied, in no particular order.
pub(crate) async fn send(
    producers: Vec<BatchProducer>,
    traffic: ParcelTraffic,
    dispatches: impl Iterator<Item = Dispatch> + Send + 'static,
    mut record: impl FnMut(SentBatch),
) -> Result<()> {
    let mut uploads = make_ahead(traffic, dispatches, producers.len());
    let mut idle = VecDeque::from(producers);
    let mut under_way = JoinSet::new();
    // Once the engine has made the sender wait, delays count against the engine until the sender is ahead of time
    // again.
    let mut held_up = false;

    while let Some((dispatch, upload)) = uploads.recv().await {
        held_up &= dispatch.due_ms() <= now_ms();
        sleep_until(dispatch.due_ms()).await;
        while let Some(finished) = under_way.try_join_next() {
            idle.push_back(settle(finished?, &mut record)?);
        }
        held_up |= idle.is_empty();
        let mut producer = match idle.pop_front() {
            Some(producer) => producer,
            None => settle(under_way.join_next().await.expect("no producer is idle")?, &mut record)?,
        };
        let own_delay_ms = if held_up { 0 } else { now_ms().saturating_sub(dispatch.due_ms()) };
        under_way.spawn(async move {
            let receipt = producer.send(&upload).await.with_context(|| format!("sending {:?}", dispatch.content))?;
            let receipt_ms = now_ms().saturating_sub(dispatch.due_ms());
            let sent = |receipt| SentBatch { applied: AppliedBatch { dispatch, receipt }, own_delay_ms, receipt_ms };
            Ok((producer, receipt.map(sent)))
        });
    }
    while let Some(finished) = under_way.join_next().await {
        settle(finished?, &mut record)?;
    }
    Ok(())
}

/// Creates `size` producers that share the client's connections.
pub(crate) fn pool(client: &ApiClient, size: usize) -> Vec<BatchProducer> {
    (0..size).map(|_| producer(client)).collect()
}

/// Creates a producer whose name is unique across machines.
pub(crate) fn producer(client: &ApiClient) -> BatchProducer {
    BatchProducer::new(client.clone(), producer_name())
}

pub(crate) fn producer_name() -> String {
    static MADE: AtomicU64 = AtomicU64::new(0);
    format!("marrow-{}-{}-{}", now_ms(), std::process::id(), MADE.fetch_add(1, Ordering::Relaxed))
}

fn settle(outcome: Result<(BatchProducer, Option<SentBatch>)>, record: impl FnMut(SentBatch)) -> Result<BatchProducer> {
    let (producer, sent) = outcome?;
    sent.map(record);
    Ok(producer)
}

/// Makes the batches on a thread of their own, so that making a large one delays none of its neighbours.
fn make_ahead(
    traffic: ParcelTraffic,
    dispatches: impl Iterator<Item = Dispatch> + Send + 'static,
    ahead: usize,
) -> mpsc::Receiver<(Dispatch, BatchUpload)> {
    let (made, uploads) = mpsc::channel(ahead);
    std::thread::spawn(move || {
        for dispatch in dispatches {
            let rows = traffic.rows(&dispatch);
            if rows.len() > 0 && made.blocking_send((dispatch, rows.encode(traffic.schema.barcodes))).is_err() {
                return;
            }
        }
    });
    uploads
}
