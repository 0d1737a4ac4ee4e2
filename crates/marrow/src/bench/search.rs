//! Finds the highest rate that the engine sustains. The rate is doubled or halved until one trial passes and one fails,
//! and the gap is then bisected. Each trial starts a new engine.

use std::time::Duration;

use anyhow::{Context, Result};

use super::options::{EngineOptions, MAX_RATE, TrafficOptions};
use super::report::TrialReport;
use super::trial;
use crate::figures::grouped;

const DEFAULT_P99_MS: u64 = 1000;
/// An engine that is this far behind at the end has missed any sensible limit.
const GRACE: Duration = Duration::from_secs(10);
const MIN_RATE: u64 = 1000;

/// Returns the best trial that held, or else the first with a wrong answer.
pub(super) async fn highest_rate(
    load: &TrafficOptions,
    target: &EngineOptions,
    p99_ms: Option<u64>,
) -> Result<TrialReport> {
    let p99_ms = p99_ms.unwrap_or(DEFAULT_P99_MS);
    let mut best = None;
    let mut too_high = None;
    let mut next = Some(load.rate);
    while let Some(rate) = next {
        let report = trial::run(&TrafficOptions { rate, ..load.clone() }, target, GRACE).await?;
        eprintln!("== {} scans a second: {}", grouped(rate), outcome(report.as_ref()));
        match report {
            Some(report) if !report.answers.wrong.is_empty() => return Ok(report),
            Some(report) if report.holds(p99_ms) => best = Some(report),
            _ => too_high = Some(rate),
        }
        next = next_rate(best.as_ref().map(|best: &TrialReport| best.offered_rate), too_high);
    }
    best.with_context(|| format!("no rate was held with a p99 within {p99_ms} ms"))
}

/// Returns the rate to try next, or `None` once the highest rate is known to within a tenth.
fn next_rate(held: Option<u64>, too_high: Option<u64>) -> Option<u64> {
    match (held, too_high) {
        (Some(held), Some(too_high)) => (too_high - held > held / 10).then_some(held.midpoint(too_high)),
        (Some(held), None) => (held < MAX_RATE).then_some(MAX_RATE.min(2 * held)),
        (None, too_high) => too_high.map(|rate| rate / 2).filter(|&rate| rate >= MIN_RATE),
    }
}

fn outcome(report: Option<&TrialReport>) -> String {
    let Some((report, live)) = report.and_then(|report| Some((report, report.live?))) else {
        return "too far behind to finish".into();
    };
    let caveat = if report.fell_behind_itself() { ", but the benchmark sent late" } else { "" };
    format!("p99 {} ms{caveat}", live.p99_ms)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_search_ends_within_a_tenth_of_the_truth_from_either_side() {
        for (truth, first) in [(137_000, 20_000), (3_000, 400_000), (MAX_RATE, 50_000)] {
            let mut held = None;
            let mut too_high = None;
            let mut next = Some(first);
            while let Some(rate) = next {
                *(if rate <= truth { &mut held } else { &mut too_high }) = Some(rate);
                next = next_rate(held, too_high);
            }
            assert!(held.is_some_and(|held| held <= truth && truth <= held + held / 10), "{held:?} for {truth}");
        }
    }
}
