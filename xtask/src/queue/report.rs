//! Prints what happened. Often only the end of CI's output survives, so the evidence of failures comes last.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use super::costs::Cost;
use super::jobs::Job;
use crate::step::root;

const SLOWEST_SHOWN: usize = 20;
/// The last lines of a failed job's output that are printed, and those of each server's log that it left.
const OUTPUT_LINES: usize = 80;
const SERVER_LOG_LINES: usize = 8;
const LINE_CHARACTERS: usize = 600;
/// Every node logs this about each of its peers while a cluster is taken down, which would fill the end of its log.
const TEARDOWN_NOISE: &str = "out of touch with";

/// How a job ended.
pub(super) struct Outcome<'a> {
    pub(super) job: &'a Job,
    pub(super) cost: Cost,
    /// All that the job printed, if it failed.
    pub(super) failure: Option<String>,
    pub(super) log: PathBuf,
    pub(super) scratch: PathBuf,
}

impl Outcome<'_> {
    fn line(&self) -> String {
        let verdict = if self.failure.is_some() { "FAILED" } else { "ok" };
        format!("{verdict:6} {:6.1} s {:7.1} s of CPU  {}", self.cost.wall_s, self.cost.cpu_s, self.job.name)
    }
}

pub(super) fn print_progress(outcome: &Outcome, finished: usize, total: usize, elapsed: Duration) {
    println!("[{:4} s {finished:4}/{total}] {}", elapsed.as_secs(), outcome.line());
}

pub(super) fn print_summary(outcomes: &[Outcome], elapsed: Duration) {
    let mut by_time = Vec::from_iter(outcomes);
    by_time.sort_by(|a, b| b.cost.wall_s.total_cmp(&a.cost.wall_s));
    println!("\nThe slowest jobs:");
    by_time.iter().take(SLOWEST_SHOWN).for_each(|outcome| println!("{}", outcome.line()));

    let (passed, failed): (Vec<_>, Vec<_>) = outcomes.iter().partition(|outcome| outcome.failure.is_none());
    for outcome in &failed {
        println!("\n===== {}", outcome.line());
        println!("Its output is in {}, and its files in {}.", outcome.log.display(), outcome.scratch.display());
        for log in server_logs(outcome) {
            let text = String::from_utf8_lossy(&fs::read(&log).unwrap_or_default()).into_owned();
            print_tail(&log, text.lines().filter(|line| !line.contains(TEARDOWN_NOISE)), SERVER_LOG_LINES);
        }
        print_tail(&outcome.log, outcome.failure.as_deref().unwrap_or_default().lines(), OUTPUT_LINES);
    }
    println!();
    failed.iter().for_each(|outcome| println!("{}", outcome.line()));
    let cpu_s: f64 = outcomes.iter().map(|outcome| outcome.cost.cpu_s).sum();
    println!("The queue took {} s, and {cpu_s:.0} s of CPU.", elapsed.as_secs());
    let passed_count: usize = passed.iter().map(|outcome| outcome.job.test_count).sum();
    println!("{passed_count} passed, {} failed", failed.len());
}

/// The logs that a test has left in its temporary folder, or in a folder of `target/tmp` that its output names, as the
/// fault suite's does.
fn server_logs(outcome: &Outcome) -> BTreeSet<PathBuf> {
    let list = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let words = outcome.failure.as_deref().unwrap_or_default().split_whitespace().map(Path::new);
    let folders = words.filter(|word| word.starts_with(root().join("target/tmp"))).chain([&*outcome.scratch]);
    let files = folders.flat_map(list).flat_map(|entry| list(&entry).chain([entry]).collect::<Vec<_>>());
    files.filter(|file| file.extension().is_some_and(|extension| extension == "log")).collect()
}

fn print_tail<'a>(file: &Path, lines: impl Iterator<Item = &'a str>, count: usize) {
    println!("--- the end of {}", file.display());
    let lines = Vec::from_iter(lines);
    lines[lines.len().saturating_sub(count)..].iter().for_each(|line| println!("{line:.LINE_CHARACTERS$}"));
}
