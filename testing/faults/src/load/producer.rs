//! The clients that write.
//!
//! Invariant: a batch is resent until its fate is known, so a run that ends well leaves nothing in doubt.

use std::time::{Duration, Instant};

use futures::future::join_all;
use reqwest::Method;
use tokio::task::JoinSet;

use super::{Client, nap};
use crate::batch::{Batch, BatchName};
use crate::record::{Event, Exchange, clock};
use crate::schema::{FLOOD_ROWS, Table};

/// The rows of a wave differ only in a counter of 15 bits at most.
const BULK_ROW_BYTES: u64 = 2;

/// Sends small batches, with the resends and the misused names that a real producer might send.
pub(super) async fn produce(mut client: Client) {
    let producer = format!("till-{}", client.shared.fresh_number());
    let mut applied: Vec<Batch> = Vec::new();
    for count in 0.. {
        if client.shared.stop.is_cancelled() {
            break;
        }
        // Sequences may come in any order: these go 1, 0, 3, 2.
        let batch = Batch::draw(BatchName { producer: producer.clone(), sequence: count ^ 1 }, &mut client.rng);
        if deliver_nervously(&mut client, &batch).await {
            applied.push(batch);
        }
        let reach = [3, 60, applied.len()][client.rng.usize(..3)];
        if let Some(old) = client.rng.choice(&applied[applied.len().saturating_sub(reach)..]) {
            match client.rng.u8(..30) {
                0 => drop(attempt(&mut client, &old.impostor(), true, None).await),
                1..4 => drop(attempt(&mut client, old, false, None).await),
                _ => {}
            }
        }
        nap(client.rng.u64(..30)).await;
    }
}

/// Sends bulk at a steady rate, or as near to it as eight connections get.
pub(super) async fn pour(mut client: Client, rows_per_second: u32) {
    const CONNECTIONS: u32 = 8;
    let period = Duration::from_secs(FLOOD_ROWS as u64) * CONNECTIONS / rows_per_second;
    let pourers = (0..CONNECTIONS).map(|place| (place, client.fork())).map(async |(place, mut client)| {
        let mut turns = tokio::time::interval_at((Instant::now() + period * place / CONNECTIONS).into(), period);
        while client.shared.stop.run_until_cancelled(turns.tick()).await.is_some() {
            send_wave(&mut client, Table::Flood).await;
        }
    });
    join_all(pourers).await;
}

pub(super) async fn overload(mut client: Client) {
    // Resending whatever is merely queued would offer far more than three times, and measure less than capacity.
    client.min_wait = Duration::from_secs(10);
    let measured_until = Instant::now() + Duration::from_secs(2);
    let mut senders = JoinSet::new();
    for mut sender in (0..64).map(|_| client.fork()) {
        senders.spawn(async move {
            let mut waves = 0;
            while Instant::now() < measured_until {
                send_wave(&mut sender, Table::Flood).await;
                waves += 1;
            }
            waves
        });
    }
    let waves: u32 = senders.join_all().await.iter().sum();
    let capacity = waves as f64 / (2.0 + measured_until.elapsed().as_secs_f64());
    let rows_per_second = capacity * FLOOD_ROWS as f64;
    client.shared.record(Event::Note(format!("it takes {rows_per_second:.0} rows a second; offering thrice that")));

    let mut turns = tokio::time::interval(Duration::from_secs_f64(1.0 / (3.0 * capacity)));
    let mut senders = JoinSet::new();
    for mut sender in (0..(2.0 * 3.0 * capacity) as u32).map(|_| client.fork()) {
        turns.tick().await;
        senders.spawn(async move { send_wave(&mut sender, Table::Flood).await });
    }
    senders.join_all().await;
}

pub(super) async fn send_wave(client: &mut Client, table: Table) {
    let wave = client.shared.fresh_number();
    let batch = Batch::wave(table, BatchName { producer: format!("wave-{wave}"), sequence: 1 }, wave);
    client.shared.record(Event::Sending(batch.clone()));
    deliver(client, &batch).await;
    client.shared.volume.lock().note_written(batch.copies().unwrap_or(1) as u64 * BULK_ROW_BYTES);
}

/// Tells whether the batch was applied.
pub(super) async fn deliver_nervously(client: &mut Client, batch: &Batch) -> bool {
    let first_sent = clock();
    client.shared.record(Event::Sending(batch.clone()));
    match client.rng.u8(..12) {
        0 => {
            let hang_up_after = Duration::from_millis(client.rng.u64(..30));
            attempt(client, batch, false, Some(hang_up_after)).await;
        }
        1 => {
            let mut rival = client.fork();
            tokio::join!(attempt(client, batch, false, None), attempt(&mut rival, batch, false, None));
        }
        _ => {}
    }
    let Some(stamp) = deliver(client, batch).await.time() else { return false };
    let mut acknowledged = client.shared.acknowledged.lock();
    *acknowledged = (first_sent.max(acknowledged.0), stamp.max(acknowledged.1));
    true
}

async fn deliver(client: &mut Client, batch: &Batch) -> Exchange {
    loop {
        let exchange = attempt(client, batch, false, None).await;
        if !exchange.is_in_doubt() {
            return exchange;
        }
        nap(if exchange.status == Some(429) { 1_000 } else { 40 }).await;
    }
}

async fn attempt(client: &mut Client, batch: &Batch, is_impostor: bool, limit: Option<Duration>) -> Exchange {
    let (content_type, body) = batch.encode();
    let request = client
        .request(Method::POST, &batch.path())
        .header("Content-Type", content_type)
        .header("Deltaflow-Producer", &batch.name.producer)
        .header("Deltaflow-Sequence", batch.name.sequence)
        .body(body);
    let exchange = client.call(request, limit.unwrap_or(client.time_limit())).await;
    client.shared.record(Event::Wrote { batch: batch.name.clone(), is_impostor, exchange: exchange.clone() });
    exchange
}
