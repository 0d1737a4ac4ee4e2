//! Builds the test programs, and divides their tests into jobs, each of which is one process.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;

use super::output_of;
use crate::step::{Step, cargo};

/// The programs that only compute. Any other may start a server, which takes a peer for dead after 750 ms of silence.
const WITHOUT_DEADLINES: [&str; 8] =
    ["expressions", "large", "oracle", "plans", "schedules", "sharding", "step_memory", "wide_ticks"];
/// The modules whose tests must share a process, because they build something once, in a folder that they all read.
const SHARING_A_PROCESS: [&str; 2] = ["cluster clients::", "cluster packaging::"];

/// One process of the queue.
pub(super) struct Job {
    /// The program and the test, as in `api tls::a_test`. The unit tests of a crate have its name as their program's.
    pub(super) name: String,
    pub(super) kind: JobKind,
    pub(super) command: Command,
    pub(super) test_count: usize,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum JobKind {
    /// A test that may fail if it is kept waiting for a core or for the disk.
    WithDeadlines,
    /// A test that may take as long as it likes.
    Computing,
    /// A lint, or the doc tests. Most of these lock cargo's build folder, so they run one at a time.
    Chore,
}

impl Job {
    pub(super) fn chore(step: Step) -> Self {
        Self { name: format!("chore {}", step.name), kind: JobKind::Chore, command: step.command, test_count: 1 }
    }

    /// A test program also succeeds if it finds no test of the given name, so we read how many have passed.
    pub(super) fn has_run_its_tests(&self, output: &str) -> bool {
        self.kind == JobKind::Chore || output.contains(&format!("test result: ok. {} passed;", self.test_count))
    }
}

/// What the command line asks for.
#[derive(Default)]
pub(super) struct Selection {
    /// Cargo's options that choose test programs. With none, all are built.
    targets: Vec<String>,
    /// A job runs if its name contains one of these, or if there are none.
    filters: Vec<String>,
    pub(super) cores: Option<usize>,
}

impl Selection {
    pub(super) fn parse(arguments: &[String]) -> Option<Self> {
        let mut selection = Self::default();
        let mut arguments = arguments.iter();
        while let Some(argument) = arguments.next() {
            match argument.as_str() {
                "--lib" | "--bins" => selection.targets.push(argument.clone()),
                "--test" => selection.targets.push(format!("--test={}", arguments.next()?)),
                "--cores" => selection.cores = Some(arguments.next()?.parse().ok().filter(|&cores| cores > 0)?),
                _ if argument.starts_with('-') => return None,
                _ => selection.filters.push(argument.clone()),
            }
        }
        Some(selection)
    }

    pub(super) fn has_all_programs(&self) -> bool {
        self.targets.is_empty()
    }

    pub(super) fn includes(&self, job: &Job) -> bool {
        self.filters.is_empty() || self.filters.iter().any(|filter| job.name.contains(filter))
    }

    /// The same tests without the queue. Cargo matches filters against the names of tests alone.
    pub(super) fn plain_cargo_test(&self) -> Step {
        let mut step = Step::cargo(&format!("test --workspace --locked --no-fail-fast {}", self.targets.join(" ")));
        step.command.arg("--").args(&self.filters);
        step
    }

    /// The jobs of the selected programs, or `None` if one of those cannot be built or listed.
    pub(super) fn build_and_list(&self) -> Option<Vec<Job>> {
        let mut build = cargo("test --workspace --locked --no-run --message-format=json-render-diagnostics");
        let messages = output_of(build.args(&self.targets))?;
        let messages = messages.lines().filter_map(|line| serde_json::from_str(line).ok());
        let programs = messages.filter_map(|message| TestProgram::built_in(&message));
        let jobs: Option<Vec<_>> = programs.map(|program| program.jobs()).collect();
        Some(jobs?.into_iter().flatten().collect())
    }
}

struct TestProgram {
    name: String,
    executable: PathBuf,
    package_folder: PathBuf,
}

impl TestProgram {
    /// The test program that one of cargo's messages announces, if it does.
    fn built_in(message: &Value) -> Option<Self> {
        let executable = message["executable"].as_str().filter(|_| message["profile"]["test"] == true)?;
        let name = message["target"]["name"].as_str()?;
        Some(Self {
            // A package's program and its library may have the same name.
            name: if message["target"]["kind"][0] == "bin" { format!("{name}-bin") } else { name.into() },
            executable: executable.into(),
            package_folder: Path::new(message["manifest_path"].as_str()?).parent()?.into(),
        })
    }

    fn jobs(&self) -> Option<Vec<Job>> {
        let mut tests_by_job: BTreeMap<String, Vec<String>> = BTreeMap::new();
        for test in &self.list(&[])? - &self.list(&["--ignored"])? {
            let name = format!("{} {test}", self.name);
            let module = SHARING_A_PROCESS.into_iter().find(|module| name.starts_with(module));
            tests_by_job.entry(module.map_or(name, String::from)).or_default().push(test);
        }
        let kind = if WITHOUT_DEADLINES.contains(&&*self.name) { JobKind::Computing } else { JobKind::WithDeadlines };
        let jobs = tests_by_job.into_iter().map(|(name, tests)| {
            let mut command = self.command();
            // Output that the program captured would be lost if it hung or crashed.
            command.args(["--nocapture", "--color=never", "--exact"]).args(&tests);
            Job { name, kind, command, test_count: tests.len() }
        });
        Some(jobs.collect())
    }

    fn list(&self, options: &[&str]) -> Option<BTreeSet<String>> {
        let listing = output_of(self.command().args(["--list", "--format=terse"]).args(options))?;
        Some(listing.lines().filter_map(|line| line.strip_suffix(": test")).map(String::from).collect())
    }

    /// Runs the program where `cargo test` would.
    fn command(&self) -> Command {
        let mut command = Command::new(&self.executable);
        command.current_dir(&self.package_folder).env("CARGO_MANIFEST_DIR", &self.package_folder);
        command
    }
}
