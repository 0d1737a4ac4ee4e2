//! `deltaflow demo`: an engine in a temporary folder, with Marrow's demo as its client.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use deltaflow_log::SystemClock;
use deltaflow_marrow::demo::Demo;
use tempfile::TempDir;

use crate::process;
use crate::serve::{self, Server};

/// Gentle enough to leave a laptop usable.
const SCANS_PER_WORKER: u64 = 2_500;
/// A stopped engine doesn't wait for the files that it was writing, and one that appears late would foil the deleting.
const LAST_WRITES: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Scans a second. The default suits this machine.
    #[arg(long, default_value_t = default_rate(), value_parser = clap::value_parser!(u64).range(100..=1_000_000))]
    rate: u64,
    /// Stops after this long, in place of waiting for Ctrl-C.
    #[arg(long)]
    seconds: Option<u64>,
}

/// Runs until the time is up or the operator interrupts, and then deletes the folder.
pub async fn run(options: Options) -> anyhow::Result<()> {
    let folder = TempDir::with_prefix("deltaflow-demo-").context("cannot make a temporary folder")?;
    let (http, pg, workers) = (usual_or_any(7070), usual_or_any(7432), serve::default_workers());
    let engine = serve::Options { data: folder.path().into(), http, pg, token: None, workers, memory: None };
    let server = Server::start(&engine, Arc::new(SystemClock))?;

    let length = options.seconds.map(Duration::from_secs);
    let demo = Demo { http: server.http, pg: server.pg, rate: options.rate, length };
    let outcome = tokio::select! {
        outcome = demo.run() => outcome,
        failure = server.failed() => Err(failure),
        outcome = process::interrupted() => outcome,
    };
    drop(server);
    println!("\nStopping, and deleting {}.", folder.path().display());
    tokio::time::sleep(LAST_WRITES).await;
    outcome
}

fn default_rate() -> u64 {
    SCANS_PER_WORKER * serve::default_workers() as u64
}

/// The port that `serve` uses by default, unless something else has it.
fn usual_or_any(port: u16) -> SocketAddr {
    let is_free = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
    (Ipv4Addr::LOCALHOST, if is_free { port } else { 0 }).into()
}
