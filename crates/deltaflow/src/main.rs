//! The `deltaflow` command.

#[cfg(test)]
mod command_reference;
#[cfg(target_os = "linux")]
mod decompression;
#[cfg(target_os = "linux")]
mod record_batch;

use std::process::ExitCode;

use anstream::print;
use clap::{CommandFactory, Parser};
use deltaflow::{backup, certify, cluster, demo, node, process, serve};
use deltaflow_client::{load, verify, watch};
use deltaflow_marrow::bench;

#[global_allocator]
static ALLOCATOR: deltaflow_allocator::CachingAllocator = deltaflow_allocator::CachingAllocator;

/// Keeps standing SQL queries exactly right, by passing along only changes.
#[derive(Parser)]
#[command(name = "deltaflow", version)]
enum CommandLine {
    /// Runs the whole engine in one process.
    Serve(serve::ServeOptions),
    /// Shows the engine at work on a parcel carrier's 600 views.
    Demo(demo::DemoOptions),
    /// Sends CSV, NDJSON or Parquet files to a table. If it is stopped, run it again: no row is loaded twice.
    Load(load::LoadOptions),
    /// Imports files of history into a table, all of them or none. It is faster than `load`, but views wait while they take it in.
    Import(load::import::ImportOptions),
    /// Shows a view as a live table.
    Watch(watch::WatchOptions),
    /// Works a view out afresh from its stored tables, and checks that it is what readers are given.
    Verify(verify::VerifyOptions),
    /// Copies all that a running engine holds, as of one time, to a folder or a bucket. `--restore` starts from it.
    Backup(backup::BackupOptions),
    /// Runs one node of a cluster.
    Node(Box<node::NodeOptions>),
    /// Runs a cluster on this machine, or this machine's share of one.
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Makes the certificates for a cluster that spans machines.
    Certify(certify::CertifyOptions),
    /// Measures freshness and cost under Marrow's load, and checks the answers.
    Bench(Box<bench::BenchOptions>),
    /// Prints a script that teaches a shell to complete these commands.
    Completions { shell: clap_complete::Shell },
}

fn main() -> ExitCode {
    // Huge pages stay off until the process's size is known, since parsing the arguments alone would occupy three of
    // them.
    process::use_huge_pages(false);
    let command = CommandLine::parse();
    // These two commands write to the terminal themselves, and routine log lines would get in their way.
    let logging = if matches!(command, CommandLine::Demo(_) | CommandLine::Cluster(_)) {
        "error"
    } else {
        "warn,deltaflow=info,audit=info"
    };
    let size = if let CommandLine::Node(options) = &command { options.size() } else { process::ProcessSize::Usual };
    process::run(logging, size, async {
        match command {
            CommandLine::Serve(options) => serve::run(options).await,
            CommandLine::Demo(options) => demo::run(options).await,
            CommandLine::Load(options) => load::run(options).await,
            CommandLine::Import(options) => load::import::run(options).await,
            CommandLine::Verify(options) => verify::run(options).await,
            CommandLine::Backup(options) => backup::run(options).await,
            CommandLine::Watch(options) => watch::run(options).await,
            CommandLine::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut CommandLine::command(), "deltaflow", &mut script);
                print!("{}", String::from_utf8(script)?);
                Ok(())
            }
            CommandLine::Certify(options) => certify::run(options),
            CommandLine::Node(options) => node::run(*options).await,
            CommandLine::Cluster(command) => cluster::run(command).await,
            CommandLine::Bench(options) => tokio::select! {
                outcome = bench::run(*options) => outcome,
                _ = process::interrupted() => anyhow::bail!("interrupted"),
            },
        }
    })
}

#[test]
fn the_command_line_is_well_formed() {
    CommandLine::command().debug_assert();
}
