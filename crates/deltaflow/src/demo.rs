//! `deltaflow demo`: an engine or a cluster in a temporary folder, with Marrow's demo as its client.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anstream::println;
use anyhow::{Context, Result};
use clap::Parser;
use deltaflow_launcher::{ClusterShape, LocalCluster};
use deltaflow_log::SystemClock;
use deltaflow_marrow::demo::{Demo, Nodes};
use tempfile::TempDir;

use crate::process;
use crate::serve::{self, Server};

/// The default rate for each worker thread, in scans a second. It is low enough to leave a laptop usable.
const SCANS_PER_WORKER: u64 = 2_500;
/// How long to wait before deleting the folder. A stopped engine may still be writing files, and a file that appears
/// during the deletion would make it fail.
const LAST_WRITES: Duration = Duration::from_millis(250);

/// The arguments of `deltaflow demo`.
#[derive(Clone, Debug, clap::Args)]
pub struct DemoOptions {
    /// Scans a second. The default suits this machine.
    #[arg(long, default_value_t = default_rate(), value_parser = clap::value_parser!(u64).range(100..=1_000_000))]
    rate: u64,
    /// Stops after this long, in place of waiting for Ctrl-C.
    #[arg(long)]
    seconds: Option<u64>,
    /// Runs a cluster of twelve processes, whose nodes the board can kill. It needs etcd.
    #[arg(long)]
    cluster: bool,
    /// The first of the cluster's ports.
    #[arg(long, value_name = "PORT", default_value_t = 7070, requires = "cluster")]
    base_port: u16,
}

/// Parses an empty command line to obtain the defaults of `cluster up`.
#[derive(Parser)]
struct DefaultClusterOptions {
    #[command(flatten)]
    shape: ClusterShape,
}

struct DemoCluster(LocalCluster);

/// Runs until the time is up or the operator interrupts, and then deletes the folder.
pub async fn run(options: DemoOptions) -> Result<()> {
    let folder = TempDir::with_prefix("deltaflow-demo-").context("cannot make a temporary folder")?;
    let outcome = match options.cluster {
        true => on_a_cluster(&options, folder.path()).await,
        false => in_this_process(&options, folder.path()).await,
    };
    println!("\nStopping, and deleting {}.", folder.path().display());
    tokio::time::sleep(LAST_WRITES).await;
    outcome
}

async fn in_this_process(options: &DemoOptions, folder: &Path) -> Result<()> {
    let http = usual_or_any(7070);
    let pg = usual_or_any(7432);
    let workers = serve::default_workers();
    let engine = serve::ServeOptions { http, pg, ..serve::ServeOptions::local(folder.into(), workers) };
    let server = Server::start(&engine, Arc::new(SystemClock))?;
    let demo = options.demo(vec![server.http.to_string()], server.pg.to_string());
    tokio::select! {
        outcome = demo.run(None::<&DemoCluster>) => outcome,
        failure = server.failed() => Err(failure),
        outcome = process::interrupted() => outcome,
    }
}

async fn on_a_cluster(options: &DemoOptions, folder: &Path) -> Result<()> {
    let shape = ClusterShape { base_port: options.base_port, ..DefaultClusterOptions::parse_from([""]).shape };
    let nodes = DemoCluster(LocalCluster::open_or_create(folder, &shape)?);
    let show = async {
        nodes.0.start(&nodes.0.names(), None)?;
        nodes.0.wait_for(&nodes.0.names()).await?;
        let mut listing = nodes.0.listing()?;
        options.demo(listing.http, listing.pg.swap_remove(0)).run(Some(&nodes)).await
    };
    let outcome = tokio::select! {
        outcome = show => outcome,
        outcome = process::interrupted() => outcome,
    };
    nodes.0.stop().await.and(outcome)
}

impl DemoOptions {
    fn demo(&self, http: Vec<String>, pg: String) -> Demo {
        Demo { http, pg, rate: self.rate, length: self.seconds.map(Duration::from_secs) }
    }
}

impl Nodes for DemoCluster {
    async fn kill(&self, name: &str) -> Result<()> {
        let listing = self.0.listing()?;
        let node = listing.nodes.iter().find(|node| node.name.to_string() == name);
        node.with_context(|| format!("There is no node called {name}."))?.process.kill().await;
        Ok(())
    }

    async fn revive(&self, name: &str) -> Result<()> {
        let names = Vec::from_iter(self.0.names().into_iter().filter(|node| node.to_string() == name));
        self.0.start(&names, None)?;
        self.0.wait_for(&names).await
    }
}

fn default_rate() -> u64 {
    SCANS_PER_WORKER * serve::default_workers() as u64
}

/// Returns the local address with `port` if that is free, and otherwise with port 0, which picks any free port.
fn usual_or_any(port: u16) -> SocketAddr {
    let is_free = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
    (Ipv4Addr::LOCALHOST, if is_free { port } else { 0 }).into()
}
