//! The fault suite's command line.

use std::path::PathBuf;
use std::process::ExitCode;
use std::thread;

use anyhow::Result;
use clap::Parser;
use deltaflow_faults::{Options, Verdict, check, expected_rows, run};

/// Breaks a running DeltaFlow, and checks what its clients saw against its promises
#[derive(Parser)]
enum Command {
    /// Runs the engine under load and faults, and checks the record
    Run {
        #[command(flatten)]
        options: Box<Options>,
        /// How many engines to break at once, each with the next seed and the next 150 ports
        #[arg(long, default_value_t = 1, conflicts_with = "http")]
        jobs: u16,
    },
    /// Checks a record again
    Check { record: PathBuf },
    /// Prints what a view should have held at some time, going by a record
    Expect { record: PathBuf, view: String, time: i64 },
}

fn main() -> Result<ExitCode> {
    let verdict = match Command::parse() {
        Command::Run { options, jobs } => run_at_once(&options, jobs)?,
        Command::Check { record } => check(&record)?,
        Command::Expect { record, view, time } => {
            expected_rows(&record, &view, time)?.iter().for_each(|row| println!("{row}"));
            return Ok(ExitCode::SUCCESS);
        }
    };
    println!("{verdict}");
    Ok(if verdict.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn run_at_once(first: &Options, jobs: u16) -> Result<Verdict> {
    let nth =
        |job| Options { seed: first.seed + u64::from(job), base_port: first.base_port + 150 * job, ..first.clone() };
    thread::scope(|scope| {
        let runs: Vec<_> = (0..jobs).map(nth).map(|options| scope.spawn(move || run(&options))).collect();
        let mut total = Verdict::default();
        for run in runs {
            total.merge(run.join().expect("a run doesn't panic")?);
        }
        Ok(total)
    })
}
