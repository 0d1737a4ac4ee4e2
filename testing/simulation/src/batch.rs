//! Runs many seeds, each in its own process, so that no run can affect the next.

use std::ops::Range;
use std::process::{Command, ExitCode};
use std::time::Instant;

use parking_lot::Mutex;

use crate::schedule::Summary;

pub(crate) fn run(seeds: Range<u64>, flags: &[&str], twice: bool, max_failures: usize) -> ExitCode {
    let began = Instant::now();
    let seeds = Mutex::new(seeds);
    let passed = Mutex::new(Vec::new());
    let failed = Mutex::new(0);
    let unclaimed = || seeds.lock().next().filter(|_| *failed.lock() < max_failures);
    let work = || {
        while let Some(seed) = unclaimed() {
            let arguments = Vec::from_iter([seed.to_string()].into_iter().chain(flags.iter().map(|&flag| flag.into())));
            match if twice { run_twice(&arguments) } else { run_once(&arguments) } {
                Ok(summary) => passed.lock().push(summary),
                Err(reason) => {
                    *failed.lock() += 1;
                    println!(
                        "seed {seed}: {reason}\n    replay: cargo run -p deltaflow-simulation -- {}",
                        arguments.join(" ")
                    );
                }
            }
        }
    };
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|threads| (0..cores).for_each(|_| drop(threads.spawn(work))));

    let passed = passed.into_inner();
    let failed = failed.into_inner();
    let total = |count: fn(&Summary) -> u64| passed.iter().map(count).sum::<u64>();
    println!(
        "{} passed, {failed} failed in {} s: {} faults, {} bad disks, {} layout changes, {} ticks, {} simulated seconds",
        passed.len(),
        began.elapsed().as_secs(),
        total(|summary| summary.faults),
        total(|summary| summary.bad_disks),
        total(|summary| summary.layout_changes),
        total(|summary| summary.ticks),
        total(|summary| summary.seconds),
    );
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run_twice(arguments: &[String]) -> Result<Summary, String> {
    let first = run_once(arguments)?;
    let second = run_once(arguments)?;
    if first == second { Ok(first) } else { Err(format!("it ran as {first:?}, and then as {second:?}")) }
}

fn run_once(arguments: &[String]) -> Result<Summary, String> {
    let ourselves = std::env::current_exe().expect("this program has a path");
    let output = Command::new(ourselves).args(arguments).arg("--quiet").output().expect("it can be run");
    serde_json::from_slice(&output.stdout)
        .map_err(|_| format!("{} ({})", String::from_utf8_lossy(&output.stderr).trim(), output.status))
}
