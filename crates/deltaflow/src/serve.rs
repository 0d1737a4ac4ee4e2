//! `deltaflow serve`: the log, its sequencer, one cell and a gateway in one process, durable in one folder.

use std::net::SocketAddr;
use std::path::PathBuf;

use crate::process;

/// Beyond this, workers spend more on telling each other of their progress than they gain.
const MOST_DEFAULT_WORKERS: usize = 8;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The folder that holds everything. It is made if it is missing.
    #[arg(long, value_name = "DIR")]
    pub data: PathBuf,
    /// Where to serve the HTTP API. Port 0 picks a free one.
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7070")]
    pub http: SocketAddr,
    /// Where to serve the PostgreSQL protocol. Port 0 picks a free one.
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7432")]
    pub pg: SocketAddr,
    /// The secret that clients must present. Without one, whoever can connect may do anything.
    #[arg(long, env = "DELTAFLOW_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// How many threads maintain the views.
    #[arg(long, value_name = "N", default_value_t = default_workers())]
    pub workers: usize,
}

/// Serves until the operator interrupts, or a part fails.
pub async fn run(_options: Options) -> anyhow::Result<()> {
    todo!()
}

/// Half the cores, which leaves the rest to the gateway and the log.
pub fn default_workers() -> usize {
    (process::cores() / 2).clamp(1, MOST_DEFAULT_WORKERS)
}
