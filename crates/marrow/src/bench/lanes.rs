//! Lets several machines, or several processes on one, drive one engine.
//!
//! The traffic needs no coordination beyond a seed and a start time. But the first lane, which measures and checks,
//! needs the others' receipts. They leave them in a table of the engine's, the one place that all lanes can reach.

use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use deltaflow_client::Client;
use serde_json::Value;
use tokio::process::Command;
use tokio::task::JoinSet;

use super::options::{Load, Target};
use super::share::{self, Share};
use crate::traffic::Lane;

const POLL_EVERY: Duration = Duration::from_millis(500);
/// Small batches leave more receipts than fit in one statement. An empty page follows the last.
const PAGE_BYTES: usize = 4 << 20;
/// Handing in receipts is work for the engine, which should not weigh on the last rows that are measured.
const PAUSE_BEFORE_HANDING_IN: Duration = Duration::from_secs(1);

pub(super) async fn prepare(client: &Client, lane: Lane) -> Result<()> {
    if lane.count > 1 {
        let columns = "lane int, page int, content text NOT NULL, PRIMARY KEY (lane, page)";
        client.sql(&format!("CREATE TABLE bench_shares ({columns})")).await?;
    }
    Ok(())
}

/// Runs the other lanes that `--processes` asks for, to their end. Dropping this stops them.
pub(super) async fn run_others(client: &Client, load: &Load, begin_ms: u64) -> Result<()> {
    let mut others = JoinSet::new();
    for index in 1..load.processes {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("bench").args(load.shared_arguments()).args(["--lane", &Lane { index, ..load.lane }.to_string()]);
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

/// All that a lane other than the first does.
pub(super) async fn assist(load: &Load, target: &Target) -> Result<()> {
    let client = Client::trusting(target.http.clone(), target.token.clone(), target.authority.as_deref())?;
    let begin_ms = 1000 * load.start_at.context("--lane needs --start-at")?;
    let share = share::perform(&client, load, begin_ms).await?;
    tokio::time::sleep(PAUSE_BEFORE_HANDING_IN).await;
    for (page, bytes) in postcard::to_stdvec(&share)?.chunks(PAGE_BYTES).chain([&[][..]]).enumerate() {
        let (lane, content) = (load.lane.index, BASE64_STANDARD.encode(bytes));
        client.sql(&format!("INSERT INTO bench_shares VALUES ({lane}, {page}, '{content}')")).await?;
    }
    println!("lane {} sent {} batches; lane 0 has the report", load.lane, share.streamed.len());
    Ok(())
}

/// Waits for the other lanes to finish, and adds what they did to `share`.
pub(super) async fn collect(client: &Client, lane: Lane, share: &mut Share) -> Result<()> {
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

async fn await_page(client: &Client, lane: u64, page: u64) -> Result<Vec<u8>> {
    let query = format!("SELECT content FROM bench_shares WHERE lane = {lane} AND page = {page}");
    loop {
        if let Some(Value::String(content)) = client.sql(&query).await?.rows.into_iter().flatten().next() {
            return Ok(BASE64_STANDARD.decode(content)?);
        }
        tokio::time::sleep(POLL_EVERY).await;
    }
}
