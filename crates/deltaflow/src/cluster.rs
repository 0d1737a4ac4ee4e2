//! `deltaflow cluster`: a whole cluster on this machine.

use std::path::PathBuf;

use anyhow::ensure;
use clap::builder::NonEmptyStringValueParser;
use deltaflow_launcher::{LocalCluster, NodeName, Shape};

use crate::process;

#[derive(Clone, Debug, clap::Subcommand)]
pub enum Command {
    /// Starts every node that isn't running, and waits until they have all caught up.
    Up {
        /// The folder that holds the cluster. If there is none in it, one is made.
        dir: PathBuf,
        #[command(flatten)]
        shape: Shape,
        /// The secret that clients must present. Without one, whoever can connect may do anything.
        #[arg(long, env = "DELTAFLOW_TOKEN", hide_env_values = true, value_parser = NonEmptyStringValueParser::new())]
        token: Option<String>,
    },
    /// Starts one node if it isn't running, and waits until the cluster could lose another.
    Start { dir: PathBuf, name: NodeName },
    /// Stops every node. Their data stays, and `up` resumes from it.
    Down { dir: PathBuf },
    /// Lists the nodes, and fails unless they have all caught up.
    Status { dir: PathBuf },
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Up { dir, shape, token } => {
            let cluster = LocalCluster::open_or_create(&dir, &shape, process::cores())?;
            cluster.start(&cluster.names(), token.as_deref())?;
            cluster.wait_for(&cluster.names()).await?;
            let listing = cluster.listing()?;
            println!("{} nodes are ready", listing.nodes.len());
            println!("HTTP:     {}\nPostgres: {}", listing.http.join(", "), listing.pg.join(", "));
            Ok(())
        }
        Command::Start { dir, name } => {
            let cluster = LocalCluster::open(&dir)?;
            cluster.start(&[name], None)?;
            cluster.wait_for(&[name]).await?;
            println!("{name} has caught up");
            Ok(())
        }
        Command::Down { dir } => LocalCluster::open(&dir)?.stop().await,
        Command::Status { dir } => {
            let nodes = LocalCluster::open(&dir)?.status().await?;
            println!("{:<14}{:>8}  {:<16}STATE", "NODE", "PID", "ADDRESS");
            for (node, state) in &nodes {
                let state = state.as_ref().map_or_else(String::as_str, |()| "caught up");
                println!("{:<14}{:>8}  {:<16}{state}", node.name, node.process.pid, node.address);
            }
            ensure!(nodes.iter().all(|(_, state)| state.is_ok()), "not every node has caught up");
            Ok(())
        }
    }
}
