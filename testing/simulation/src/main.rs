//! A cluster's whole log in one thread, under faults drawn from a seed.
//!
//! The real sequencers, writers, readers, stores, witnesses and placement talk the real protocols and write real files.
//! What is simulated lies beneath them: the network, the clocks, what a sync has made durable, and etcd. Every choice
//! comes from one generator, so a seed replays exactly. See `journal/simulating-the-log.md`.
//!
//! ```text
//! cargo run --release -p deltaflow-simulation -- 0..100000     many schedules, on every core
//! cargo run --release -p deltaflow-simulation -- 42            one, with every node's log
//! ```

mod batch;
mod check;
mod clients;
mod cluster;
mod disk;
mod etcd;
mod faults;
mod history;
mod machine;
mod mishaps;
mod network;
mod operator;
mod schedule;
mod system;
mod worker;
mod zones;

use std::ops::Range;
use std::process::ExitCode;

use clap::{Parser, ValueEnum};

use crate::mishaps::Mishap;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Options {
    /// One seed, or a range such as `0..1000`.
    #[arg(value_parser = parse_seeds)]
    seeds: Seeds,
    /// Leaves out the nodes' logs.
    #[arg(long)]
    quiet: bool,
    /// Runs each seed of the range twice, and fails if the two differ.
    #[arg(long)]
    twice: bool,
    /// Has an operator add, retire and replace stores while the faults go on.
    #[arg(long)]
    reshape: bool,
    /// Has the nodes of one host share a disk and a clock, so that they forget together and are wrong together.
    #[arg(long)]
    hosts: bool,
    /// Puts the machines in three zones, and loses each in turn. With --reshape, the operator keeps changing the zones.
    #[arg(long, conflicts_with = "hosts")]
    zones: bool,
    /// Plays one of a few sequences of faults, such as two wrong clocks or a flipped bit in etcd.
    #[arg(long, conflicts_with_all = ["reshape", "hosts", "zones"])]
    mishaps: bool,
    /// Plays this sequence of faults.
    #[arg(long, conflicts_with_all = ["reshape", "hosts", "zones", "mishaps"])]
    mishap: Option<Mishap>,
    /// Gives up on the range after this many failures.
    #[arg(long, default_value_t = 8)]
    failures: usize,
}

#[derive(Clone)]
enum Seeds {
    One(u64),
    Many(Range<u64>),
}

fn main() -> ExitCode {
    let options = Options::parse();
    match options.seeds {
        Seeds::One(seed) => {
            let mishaps = if options.mishaps { &Mishap::DRAWN } else { options.mishap.as_slice() }.to_vec();
            let summary = system::run_alone(seed, !options.quiet, async |scratch| {
                schedule::run(scratch, options.reshape, options.hosts, options.zones, &mishaps).await
            });
            println!("{}", serde_json::json!(summary));
            ExitCode::SUCCESS
        }
        Seeds::Many(seeds) => {
            let mishap = options.mishap.and_then(|mishap| mishap.to_possible_value());
            let mishap = mishap.map(|value| format!("--mishap={}", value.get_name()));
            let flags = [
                mishap.as_deref(),
                options.reshape.then_some("--reshape"),
                options.hosts.then_some("--hosts"),
                options.zones.then_some("--zones"),
                options.mishaps.then_some("--mishaps"),
            ];
            batch::run(seeds, &Vec::from_iter(flags.into_iter().flatten()), options.twice, options.failures)
        }
    }
}

fn parse_seeds(text: &str) -> Result<Seeds, std::num::ParseIntError> {
    Ok(match text.split_once("..") {
        Some((first, end)) => Seeds::Many(first.parse()?..end.parse()?),
        None => Seeds::One(text.parse()?),
    })
}
