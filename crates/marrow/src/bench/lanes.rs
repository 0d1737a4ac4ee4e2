//! Lets several machines, or several processes on one, drive one engine.
//!
//! Each machine or process is a lane. Lanes need only a common seed and start time to generate the traffic. The first
//! lane measures and checks, so it needs the others' receipts. They write those to a table in the engine, which is the
//! one place that all lanes can reach.

use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use deltaflow_client::ApiClient;
use serde_json::Value;
use tokio::process::Command;
use tokio::task::JoinSet;

use super::options::{EngineOptions, TrafficOptions};
use super::share::{self, ProcessShare};
use crate::traffic::TrafficLane;

const POLL_EVERY: Duration = Duration::from_millis(500);
/// Receipts are written in pages of this size, since they may not fit in one statement. An empty page marks the end.
const PAGE_BYTES: usize = 4 << 20;
/// Writing receipts is work for the engine, so it is delayed until the last measured rows have been processed.
const PAUSE_BEFORE_HANDING_IN: Duration = Duration::from_secs(1);

pub(super) async fn prepare(client: &ApiClient, lane: TrafficLane) -> Result<()> {
    if lane.count > 1 {
        let columns = "lane int, page int, content text NOT NULL, PRIMARY KEY (lane, page)";
        client.sql(&format!("CREATE TABLE bench_shares ({columns})")).await?;
    }
    Ok(())
}

/// Runs the other lanes that `--processes` asks for, to their end. Dropping this stops them.
pub(super) async fn run_others(client: &ApiClient, load: &TrafficOptions, begin_ms: u64) -> Result<()> {
    let mut others = JoinSet::new();
    for index in 1..load.processes {
        let mut command = Command::new(std::env::current_exe()?);
        command
            .arg("bench")
            .args(load.shared_arguments())
            .args(["--lane", &TrafficLane { index, ..load.lane }.to_string()]);
        command.args(["--start-at", &(begin_ms / 1000).to_string(), "--http", &client.addresses().join(",")]);
        command.envs(client.token().map(|token| ("DELTAFLOW_TOKEN", token))).stdout(Stdio::null());
        command.envs(client.authority().map(|file| ("DELTAFLOW_AUTHORITY", file)));
        let mut process = command.kill_on_drop(true).spawn().context("starting another lane")?;
        others.spawn(async move { process.wait().await });
    }
    while let Some(status) = others.join_next().await {
        ensure!(status??.success(), "another lane has failed");
    }
    Ok(())
}

/// Runs a lane other than the first: sends its share of the load, and writes its receipts to the engine.
pub(super) async fn assist(load: &TrafficOptions, target: &EngineOptions) -> Result<()> {
    let client = ApiClient::trusting(target.http.clone(), target.token.clone(), target.authority.as_deref())?;
    let begin_ms = 1000 * load.start_at.context("--lane needs --start-at")?;
    let share = share::perform(&client, load, begin_ms).await?;
    tokio::time::sleep(PAUSE_BEFORE_HANDING_IN).await;
    for (page, bytes) in postcard::to_stdvec(&share)?.chunks(PAGE_BYTES).chain([&[][..]]).enumerate() {
        let lane = load.lane.index;
        let content = BASE64_STANDARD.encode(bytes);
        client.sql(&format!("INSERT INTO bench_shares VALUES ({lane}, {page}, '{content}')")).await?;
    }
    println!("lane {} sent {} batches; lane 0 has the report", load.lane, share.streamed.len());
    Ok(())
}

/// Waits for the other lanes to finish, and adds what they did to `share`.
pub(super) async fn collect(client: &ApiClient, lane: TrafficLane, share: &mut ProcessShare) -> Result<()> {
    for other in 1..lane.count {
        let mut bytes = Vec::new();
        for page in 0.. {
            match await_page(client, other, page).await? {
                end if end.is_empty() => break,
                content => bytes.extend(content),
            }
        }
        share.add(postcard::from_bytes(&bytes).context("reading another lane's receipts")?);
    }
    Ok(())
}

async fn await_page(client: &ApiClient, lane: u64, page: u64) -> Result<Vec<u8>> {
    let query = format!("SELECT content FROM bench_shares WHERE lane = {lane} AND page = {page}");
    loop {
        if let Some(Value::String(content)) = client.sql(&query).await?.rows.into_iter().flatten().next() {
            return Ok(BASE64_STANDARD.decode(content)?);
        }
        tokio::time::sleep(POLL_EVERY).await;
    }
}
