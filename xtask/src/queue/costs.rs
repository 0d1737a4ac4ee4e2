//! What each job took when it was last recorded, in `testing/costs.tsv`.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display};
use std::fs;
use std::path::{Path, PathBuf};

use super::jobs::Job;
use super::results_folder;
use crate::step::root;

const HEADER: &str =
    "# Written by `cargo xtask record-costs`: job, seconds, CPU seconds, peak MiB, MiB written to disk.";
/// The guess for a test of a program that has never been recorded.
const UNKNOWN: Cost = Cost { wall_s: 30.0, cpu_s: 30.0, memory_mib: 1024.0, written_mib: 0.0 };

/// What a job took, with all the processes that it started.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Cost {
    pub(super) wall_s: f64,
    pub(super) cpu_s: f64,
    pub(super) memory_mib: f64,
    pub(super) written_mib: f64,
}

impl Cost {
    pub(super) fn parse(text: &str) -> Option<Self> {
        let numbers: Vec<f64> = text.split('\t').map(|number| number.parse().ok()).collect::<Option<_>>()?;
        let [wall_s, cpu_s, memory_mib, written_mib] = numbers.try_into().ok()?;
        Some(Self { wall_s, cpu_s, memory_mib, written_mib })
    }
}

impl Display for Cost {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:.1}\t{:.1}\t{:.0}\t{:.0}", self.wall_s, self.cpu_s, self.memory_mib, self.written_mib)
    }
}

/// Costs by the name of the job.
pub(super) struct CostTable(BTreeMap<String, Cost>);

impl CostTable {
    pub(super) fn recorded() -> Self {
        Self::parse(&fs::read_to_string(recorded_file()).unwrap_or_default())
    }

    fn parse(text: &str) -> Self {
        let rows = text.lines().filter_map(|line| line.split_once('\t'));
        Self(rows.filter_map(|(name, cost)| Some((name.into(), Cost::parse(cost)?))).collect())
    }

    /// A new test is guessed to cost as much as the upper quartile of its module, or else of its program.
    pub(super) fn expected(&self, job: &str) -> Cost {
        let like_those_in = |scope_end: Option<usize>| self.upper_quartile(&job[..=scope_end?]);
        let guess = || like_those_in(job.rfind(':')).or_else(|| like_those_in(job.find(' ')));
        self.0.get(job).copied().or_else(guess).unwrap_or(UNKNOWN)
    }

    fn upper_quartile(&self, prefix: &str) -> Option<Cost> {
        let mut costs = Vec::from_iter(self.0.iter().filter(|(name, _)| name.starts_with(prefix)).map(|row| *row.1));
        costs.sort_by(|a, b| a.cpu_s.total_cmp(&b.cpu_s));
        costs.get(costs.len() * 3 / 4).copied()
    }

    pub(super) fn insert(&mut self, job: &str, cost: Cost) {
        self.0.insert(job.into(), cost);
    }

    pub(super) fn forget_tests_other_than(&mut self, tests: &[Job]) {
        let names = BTreeSet::from_iter(tests.iter().map(|test| &test.name));
        self.0.retain(|name, _| names.contains(name) || name.starts_with("chore "));
    }

    /// Saves the table where [`record_last_run`] finds it. A full disk is left for the tests to report.
    pub(super) fn save_as_last_run(&self) {
        let rows = String::from_iter(self.0.iter().map(|(name, cost)| format!("{name}\t{cost}\n")));
        fs::write(last_run_file(), format!("{HEADER}\n{rows}")).ok();
    }
}

/// Replaces the recorded costs with those of the last run here, or of the run in another checkout's `file`.
pub(crate) fn record_last_run(file: Option<&Path>) -> bool {
    let file = file.map_or_else(last_run_file, PathBuf::from);
    let copied = fs::copy(&file, recorded_file());
    copied.inspect_err(|error| eprintln!("cannot copy {}: {error}; run ./test first", file.display())).is_ok()
}

fn recorded_file() -> PathBuf {
    root().join("testing/costs.tsv")
}

fn last_run_file() -> PathBuf {
    results_folder().join("costs.tsv")
}

#[test]
fn a_new_test_is_expected_to_cost_what_its_neighbours_do() {
    let table = CostTable::parse("# A header.\napi a::x\t1\t1\t9\t0\napi b::x\t2\t2\t9\t0\napi b::y\t3\t3\t9\t0\n");
    assert_eq!(table.expected("api b::x").cpu_s, 2.0);
    assert_eq!(table.expected("api a::new").cpu_s, 1.0);
    assert_eq!(table.expected("api c::new").cpu_s, 3.0);
    assert_eq!(table.expected("other a::x"), UNKNOWN);
}
