//! The `deltaflow` command.

use std::process::ExitCode;

use clap::{CommandFactory, Parser};
use deltaflow::{backup, certify, cluster, demo, node, process, serve};
use deltaflow_client::{load, verify, watch};
use deltaflow_marrow::bench;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Keeps standing SQL queries exactly right, by passing along only changes.
#[derive(Parser)]
#[command(name = "deltaflow", version)]
enum Command {
    /// Runs the whole engine in one process.
    Serve(serve::Options),
    /// Shows the engine at work on a parcel carrier's 600 views.
    Demo(demo::Options),
    /// Sends a CSV, NDJSON or Parquet file to a table. If it is stopped, run it again: no row is loaded twice.
    Load(load::Options),
    /// Shows a view as a live table.
    Watch(watch::Options),
    /// Works a view out afresh from its stored tables, and checks that it is what readers are given.
    Verify(verify::Options),
    /// Copies all that a running engine holds, as of one time, to a folder or a bucket. `--restore` starts from it.
    Backup(backup::Options),
    /// Runs one node of a cluster.
    Node(Box<node::Options>),
    /// Runs a cluster on this machine, or this machine's share of one.
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Makes the certificates for a cluster that spans machines.
    Certify(certify::Options),
    /// Measures freshness and cost under Marrow's load, and checks the answers.
    Bench(Box<bench::Options>),
    /// Prints a script that teaches a shell to complete these commands.
    Completions { shell: clap_complete::Shell },
}

fn main() -> ExitCode {
    // Until its size is known. Merely finding that out would take three of them, for good.
    process::use_huge_pages(false);
    let command = Command::parse();
    // These two speak to the terminal themselves, and routine news would get in their way.
    let logging =
        if matches!(command, Command::Demo(_) | Command::Cluster(_)) { "error" } else { "warn,deltaflow=info" };
    let size = if let Command::Node(options) = &command { options.size() } else { process::Size::Usual };
    process::run(logging, size, async {
        match command {
            Command::Serve(options) => serve::run(options).await,
            Command::Demo(options) => demo::run(options).await,
            Command::Load(options) => load::run(options).await,
            Command::Verify(options) => verify::run(options).await,
            Command::Backup(options) => backup::run(options).await,
            Command::Watch(options) => watch::run(options).await,
            Command::Completions { shell } => {
                clap_complete::generate(shell, &mut Command::command(), "deltaflow", &mut std::io::stdout());
                Ok(())
            }
            Command::Certify(options) => certify::run(options),
            Command::Node(options) => node::run(*options).await,
            Command::Cluster(command) => cluster::run(command).await,
            Command::Bench(options) => tokio::select! {
                outcome = bench::run(*options) => outcome,
                _ = process::interrupted() => anyhow::bail!("interrupted"),
            },
        }
    })
}

#[test]
fn the_command_line_is_well_formed() {
    Command::command().debug_assert();
}
