//! Sends traffic open loop: a batch leaves when it is due, whatever became of the ones before.
//!
//! A sender that waited for each answer would ease off just when the engine struggles, and so hide the struggle. This
//! one waits only when all its producers are busy, and even then every delay is counted from the time that was due.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result};
use deltaflow_client::{Client, Producer, Upload};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::check::Applied;
use crate::clock::{now_ms, sleep_until};
use crate::traffic::{Dispatch, Traffic};

/// Batches under way at once, and also made ahead: more than a second's worth.
pub(crate) const STREAMING: usize = 256;
/// The same for batches that are all overdue, and large.
pub(crate) const LOADING: usize = 12;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Sent {
    pub applied: Applied,
    /// How late the batch left through no fault of the engine's.
    pub own_delay_ms: u64,
    /// From when it was due until it had its receipt.
    pub receipt_ms: u64,
}

/// Sends every batch, by the producers in turn, and tells `record` of each that was applied, in no particular order.
pub(crate) async fn send(
    producers: Vec<Producer>,
    traffic: Traffic,
    dispatches: impl Iterator<Item = Dispatch> + Send + 'static,
    mut record: impl FnMut(Sent),
) -> Result<()> {
    let mut uploads = make_ahead(traffic, dispatches, producers.len());
    let mut idle = VecDeque::from(producers);
    let mut under_way = JoinSet::new();
    // From the moment that the engine makes us wait until we are early again, lateness is its doing.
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
            let receipt = producer.send(&upload).await.with_context(|| format!("sending {:?}", dispatch.cargo))?;
            let receipt_ms = now_ms().saturating_sub(dispatch.due_ms());
            let sent = |receipt| Sent { applied: Applied { dispatch, receipt }, own_delay_ms, receipt_ms };
            Ok((producer, receipt.map(sent)))
        });
    }
    while let Some(finished) = under_way.join_next().await {
        settle(finished?, &mut record)?;
    }
    Ok(())
}

/// Producers that share the client's connections.
pub(crate) fn pool(client: &Client, size: usize) -> Vec<Producer> {
    (0..size).map(|_| producer(client)).collect()
}

/// A producer whose name no other has, on any machine.
pub(crate) fn producer(client: &Client) -> Producer {
    static MADE: AtomicU64 = AtomicU64::new(0);
    let name = format!("marrow-{}-{}-{}", now_ms(), std::process::id(), MADE.fetch_add(1, Ordering::Relaxed));
    Producer::new(client.clone(), name)
}

fn settle(outcome: Result<(Producer, Option<Sent>)>, record: impl FnMut(Sent)) -> Result<Producer> {
    let (producer, sent) = outcome?;
    sent.map(record);
    Ok(producer)
}

/// Makes the batches on a thread of their own, so that making a large one delays none of its neighbours.
fn make_ahead(
    traffic: Traffic,
    dispatches: impl Iterator<Item = Dispatch> + Send + 'static,
    ahead: usize,
) -> mpsc::Receiver<(Dispatch, Upload)> {
    let (made, uploads) = mpsc::channel(ahead);
    std::thread::spawn(move || {
        for dispatch in dispatches {
            let rows = traffic.rows(&dispatch);
            if rows.len() > 0 && made.blocking_send((dispatch, rows.encode())).is_err() {
                return;
            }
        }
    });
    uploads
}
