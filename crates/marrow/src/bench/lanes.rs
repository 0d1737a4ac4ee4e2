//! Lets several machines, or several processes on one, drive one engine.
//!
//! Each machine or process is a lane. Lanes need only the same options to generate the traffic. The first lane leads:
//! it announces each step of the run, and it measures and checks, so it needs the others' receipts. Steps and receipts
//! go through a table in the engine, which is the one place that all lanes can reach.

use std::convert::Infallible;
use std::process::Stdio;
use std::time::Duration;

use anstream::println;
use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use deltaflow_client::ApiClient;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::process::Command;
use tokio::task::JoinSet;

use super::options::{EngineOptions, TrafficOptions};
use super::share::{self, ProcessShare, RunStep};
use crate::traffic::TrafficLane;

/// Lanes wait for each other twice in each round of the load, so this pause is short beside a round.
const POLL_EVERY: Duration = Duration::from_millis(200);
/// A message is written in pages of this size, since it may not fit in one row. A shorter page is the last.
const PAGE_BYTES: usize = 512 << 10;
/// Writing receipts is work for the engine, so it is delayed until the last measured rows have been processed.
const PAUSE_BEFORE_HANDING_IN: Duration = Duration::from_secs(1);

/// The first lane's end of its exchange with the others, of which there may be none.
pub(super) struct LeadingLane<'a> {
    client: &'a ApiClient,
    lanes: u64,
    /// How many steps all lanes have finished.
    steps: u64,
}

impl<'a> LeadingLane<'a> {
    pub(super) async fn new(client: &'a ApiClient, lane: TrafficLane) -> Result<Self> {
        if lane.count > 1 {
            let columns = "lane int, step int, page int, content text NOT NULL, PRIMARY KEY (lane, step, page)";
            // A page grows by a third in Base64.
            let options = format!("max_row_size = '{} MB'", (2 * PAGE_BYTES) >> 20);
            client.sql(&format!("CREATE TABLE bench_messages ({columns}) WITH ({options})")).await?;
        }
        Ok(Self { client, lanes: lane.count, steps: 0 })
    }

    /// Tells the other lanes what to do next.
    pub(super) async fn announce(&self, step: &RunStep) -> Result<()> {
        if self.lanes > 1 { post(self.client, 0, self.steps, step).await } else { Ok(()) }
    }

    /// Waits for the other lanes to finish the announced step, and adds what they did to `share`.
    pub(super) async fn collect(&mut self, share: &mut ProcessShare) -> Result<()> {
        for other in 1..self.lanes {
            share.add(receive(self.client, other, self.steps).await?);
        }
        self.steps += 1;
        Ok(())
    }
}

/// Runs the other lanes that `--processes` asks for, and returns only if one fails. Dropping this stops them.
pub(super) async fn run_others(client: &ApiClient, load: &TrafficOptions) -> Result<Infallible> {
    let mut others = JoinSet::new();
    for index in 1..load.processes {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("bench").args(load.shared_arguments());
        command.args(["--lane", &TrafficLane { index, ..load.lane }.to_string()]);
        command.args(["--http", &client.addresses().join(",")]);
        command.envs(client.token().map(|token| ("DELTAFLOW_TOKEN", token))).stdout(Stdio::null());
        command.envs(client.authority().map(|file| ("DELTAFLOW_AUTHORITY", file)));
        let mut process = command.kill_on_drop(true).spawn().context("starting another lane")?;
        others.spawn(async move { process.wait().await });
    }
    while let Some(status) = others.join_next().await {
        ensure!(status??.success(), "another lane has failed");
    }
    std::future::pending().await
}

/// Runs a lane other than the first: does its share of each step, and writes its receipts to the engine.
pub(super) async fn assist(load: &TrafficOptions, target: &EngineOptions) -> Result<()> {
    let client = ApiClient::trusting(target.http.clone(), target.token.clone(), target.authority.as_deref())?;
    let has_begun = "SELECT 1 FROM pg_class WHERE relname = 'bench_messages'";
    while client.sql(has_begun).await?.rows.is_empty() {
        tokio::time::sleep(POLL_EVERY).await;
    }
    let mut batches = 0;
    for number in 0.. {
        let step = receive(&client, 0, number).await?;
        let share = share::perform(&client, load, &step, &|_| ()).await?;
        batches += share.sent.len();
        let is_last = matches!(step, RunStep::Stream { .. });
        if is_last {
            tokio::time::sleep(PAUSE_BEFORE_HANDING_IN).await;
        }
        post(&client, load.lane.index, number, &share).await?;
        if is_last {
            break;
        }
    }
    println!("lane {} sent {batches} batches; lane 0 has the report", load.lane);
    Ok(())
}

async fn post(client: &ApiClient, lane: u64, step: u64, message: &impl Serialize) -> Result<()> {
    let bytes = postcard::to_stdvec(message)?;
    for page in 0..=bytes.len() / PAGE_BYTES {
        let content = BASE64_STANDARD.encode(&bytes[page * PAGE_BYTES..bytes.len().min((page + 1) * PAGE_BYTES)]);
        // The client sends a statement again if its answer is lost.
        let values = format!("({lane}, {step}, {page}, '{content}')");
        client.sql(&format!("INSERT INTO bench_messages VALUES {values} ON CONFLICT DO NOTHING")).await?;
    }
    Ok(())
}

async fn receive<T: DeserializeOwned>(client: &ApiClient, lane: u64, step: u64) -> Result<T> {
    let mut bytes = Vec::new();
    let mut page = 0;
    while bytes.len() == page * PAGE_BYTES {
        let query =
            format!("SELECT content FROM bench_messages WHERE lane = {lane} AND step = {step} AND page = {page}");
        if let Some(Value::String(content)) = client.sql(&query).await?.rows.into_iter().flatten().next() {
            bytes.extend(BASE64_STANDARD.decode(content)?);
            page += 1;
        } else {
            tokio::time::sleep(POLL_EVERY).await;
        }
    }
    postcard::from_bytes(&bytes).context("reading another lane's message: all lanes must run the same version")
}
