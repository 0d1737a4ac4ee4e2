//! `deltaflow bench`: measures freshness under Marrow's load, and checks the answers.
//!
//! Freshness runs from when a row was due to be sent until a subscriber to all the views sees its stamp complete. So it
//! includes every queue, resend and restart on the way. See `journal/benchmark.md`.

mod dashboards;
mod disk;
mod engine;
mod history;
mod importer;
mod lanes;
mod lookups;
mod minutes;
mod options;
mod report;
mod search;
mod share;
mod trackers;
mod trial;
mod usage;
mod watcher;

use std::time::Duration;

use anstream::{print, println};
use anyhow::{Context, Result, bail, ensure};

pub use self::options::BenchOptions;
use self::report::TrialReport;

/// Runs the benchmark and prints its report. Fails if an answer was wrong or a limit was missed. Dropping this future
/// stops the engine that it started.
///
/// The future is boxed so that the benchmark is compiled in this crate (`journal/a-quick-loop.md`).
#[inline(never)]
pub fn run(options: BenchOptions) -> futures::future::LocalBoxFuture<'static, Result<()>> {
    Box::pin(measure_and_report(options))
}

async fn measure_and_report(mut options: BenchOptions) -> Result<()> {
    options.load.lane.count *= options.load.processes;
    let BenchOptions { load, target, .. } = &options;
    if options.sql {
        print!("{}", load.traffic().schema.sql());
        return Ok(());
    }
    ensure!(target.kill_after.is_none_or(|after| after < load.seconds), "--kill-after must be less than --seconds");
    ensure!(load.producers.is_none_or(|count| count >= load.lane.count), "there must be a producer for each lane");
    if !load.lane.is_first() {
        return lanes::assist(load, target).await;
    }

    let report = if options.find_max {
        search::highest_rate(load, target, options.max_p99_ms).await?
    } else {
        // A long run has more receipts to collect, and is too costly to end unchecked.
        let grace = trial::LONG_GRACE.max(Duration::from_secs(load.seconds / 2));
        trial::run(load, target, grace).await?.context("the engine fell too far behind to finish")?
    };
    println!("{report}");
    if let Some(path) = &options.json {
        let json = serde_json::to_string_pretty(&report)?;
        std::fs::write(path, json).with_context(|| format!("writing {}", path.display()))?;
    }
    judge(&report, options.max_p99_ms)
}

fn judge(report: &TrialReport, max_p99_ms: Option<u64>) -> Result<()> {
    ensure!(report.answers.wrong.is_empty(), "the engine gave wrong answers");
    match max_p99_ms {
        Some(limit_ms) if !report.holds(limit_ms) => bail!("the engine didn't hold the rate within {limit_ms} ms"),
        _ => Ok(()),
    }
}
