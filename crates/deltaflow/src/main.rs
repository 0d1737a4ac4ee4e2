//! The `deltaflow` command.

use std::process::ExitCode;

use clap::Parser;
use deltaflow::{process, serve};
use deltaflow_marrow::bench;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Keeps standing SQL queries exactly right, by passing along only changes.
#[derive(Parser)]
#[command(name = "deltaflow", version)]
enum Command {
    /// Runs the whole engine in one process.
    Serve(serve::Options),
    /// Measures freshness and cost under Marrow's load, and checks the answers.
    Bench(Box<bench::Options>),
}

fn main() -> ExitCode {
    let command = Command::parse();
    process::run(async {
        match command {
            Command::Serve(options) => serve::run(options).await,
            Command::Bench(options) => tokio::select! {
                outcome = bench::run(*options) => outcome,
                _ = process::interrupted() => anyhow::bail!("interrupted"),
            },
        }
    })
}
