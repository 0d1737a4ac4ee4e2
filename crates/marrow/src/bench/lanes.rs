//! Lets several machines drive one engine.
//!
//! The traffic needs no coordination beyond a seed and a start time. But the first lane, which measures and checks,
//! needs the others' receipts. They leave them in a table of the engine's, the one place that all lanes can reach.

use std::time::Duration;

use anyhow::{Context, Result};

use super::options::{Load, Target};
use super::trial;
use crate::client::Client;
use crate::sender::Sent;
use crate::traffic::Lane;

const POLL_EVERY: Duration = Duration::from_millis(500);

pub(super) async fn prepare(client: &Client, lane: Lane) -> Result<()> {
    if lane.count > 1 {
        client.sql("CREATE TABLE bench_ledgers (lane int PRIMARY KEY, ledger text NOT NULL)").await?;
    }
    Ok(())
}

/// All that a lane other than the first does.
pub(super) async fn assist(load: &Load, target: &Target) -> Result<()> {
    let client = Client::new(target.http.clone(), target.token.clone())?;
    let begin_ms = 1000 * load.start_at.context("--lane needs --start-at")?;
    let ledger = trial::stream(&client, load, begin_ms).await?;
    let json = serde_json::to_string(&ledger)?;
    client.sql(&format!("INSERT INTO bench_ledgers VALUES ({}, '{json}')", load.lane.index)).await?;
    println!("lane {} sent {} batches; lane 0 has the report", load.lane, ledger.len());
    Ok(())
}

/// Waits for the other lanes to finish, and returns what they sent.
pub(super) async fn collect(client: &Client, lane: Lane) -> Result<Vec<Sent>> {
    let mut sent = Vec::new();
    for other in 1..lane.count {
        let query = format!("SELECT ledger FROM bench_ledgers WHERE lane = {other}");
        let ledger = loop {
            match client.sql(&query).await?.rows.into_iter().flatten().next() {
                Some(ledger) => break ledger,
                None => tokio::time::sleep(POLL_EVERY).await,
            }
        };
        sent.extend(serde_json::from_str::<Vec<Sent>>(ledger.as_str().context("a ledger is text")?)?);
    }
    Ok(sent)
}
