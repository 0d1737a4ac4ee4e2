//! Runs the reproduction of each known issue, and expects it to fail. `docs/reference/known-issues.md` describes them.
//!
//! A reproduction is a script that ends by printing `BUG`, or `OK` if the engine behaved. Once a bug is fixed, its script
//! is deleted, and a test in the suite for its subject takes its place.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{fs, thread};

use deltaflow_tests::{skipping, tools};
use libtest_mimic::{Arguments, Failed, Trial};

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/known_issues");
/// The ids of the bugs that show in every run. Any other depends on a race, or on the speed or the size of the machine,
/// so its verdict is printed but cannot fail the suite.
const REPEATABLE: &str = include_str!("repeatable.txt");
/// A reproduction may start a whole cluster, or take up to 6 GB.
const CORES_PER_SCRIPT: usize = 3;
const MEMORY_BYTES_PER_SCRIPT: u64 = 8 << 30;
const TIMEOUT_SECONDS: &str = "420";
/// Gives a script a network with no route out, in which every port is free, and ends its processes when it ends.
const ISOLATE: &str = r#"ip link set lo up && mount -t sysfs sysfs /sys && mkdir -p /run/netns &&
    mount -t tmpfs tmpfs /run/netns && { "$@" & wait $!; }"#;

fn main() {
    let mut arguments = Arguments::from_args();
    arguments.test_threads.get_or_insert_with(scripts_at_once);
    let is_skipped = !rustix::process::geteuid().is_root() && !skipping::is_forbidden();
    let trials = scripts().into_iter().map(|script| {
        let name = script.file_stem().unwrap().to_str().unwrap().to_owned();
        Trial::test(name.clone(), move || expect_bug(&name, &script)).with_ignored_flag(is_skipped)
    });
    libtest_mimic::run(&arguments, trials.collect()).exit();
}

fn expect_bug(name: &str, script: &Path) -> Result<(), Failed> {
    let output = run(script);
    let is_verdict = |line: &&str| ["BUG:", "OK:", "ERROR:"].iter().any(|verdict| line.starts_with(verdict));
    let verdict = output.lines().rfind(is_verdict).unwrap_or("ERROR: the script was stopped before its verdict");
    if verdict.starts_with("BUG:") {
        Ok(())
    } else if REPEATABLE.lines().any(|id| name.starts_with(&format!("{id}-"))) {
        Err(format!("{output}\nThe bug did not show. If it is fixed, delete this script and its known issue.").into())
    } else {
        println!("{name} did not show its bug in this run: {verdict}");
        Ok(())
    }
}

/// Runs a script, and returns all that it printed.
fn run(script: &Path) -> String {
    let scratch = tempfile::Builder::new().permissions(PermissionsExt::from_mode(0o755)).tempdir().unwrap();
    let mut command = Command::new("timeout");
    command.args(["--signal=KILL", TIMEOUT_SECONDS]);
    command.args(["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]);
    command.args(["bash", "-c", ISOLATE, "isolated"]).arg(tools::folder().join("known-issues/bin/python")).arg(script);
    command.env("DELTAFLOW", env!("CARGO_BIN_EXE_deltaflow")).env("TMPDIR", scratch.path());
    command.env("PYTHONPATH", Path::new(FOLDER).join("lib")).env("PYTHONDONTWRITEBYTECODE", "1");
    command.env("DELTAFLOW_SOURCE", Path::new(FOLDER).join("../.."));
    // A peak of memory shows the bug already, so the crashes that follow from it are not played out.
    command.env("PEAK_ONLY", "1");
    let output = command.stdin(Stdio::null()).output().unwrap();
    [output.stderr, output.stdout].map(|bytes| String::from_utf8_lossy(&bytes).into_owned()).concat()
}

/// The reproductions, which are named for their bugs' ids, as in `found/found-351-dead-witness-and-a-stopped-clock.py`.
fn scripts() -> Vec<PathBuf> {
    let list = |folder: &Path| fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path());
    let is_script = |path: &PathBuf| {
        let name = path.file_name().unwrap().to_str().unwrap();
        name.ends_with(".py") && name.split('-').nth(1).is_some_and(|number| number.parse::<u32>().is_ok())
    };
    let mut scripts = Vec::from_iter(list(Path::new(FOLDER)).flat_map(|folder| list(&folder)).filter(is_script));
    // The highest folders have the longest scripts, so they start first.
    scripts.sort_by(|a, b| b.cmp(a));
    scripts
}

fn scripts_at_once() -> usize {
    let memory = fs::read_to_string("/proc/meminfo").unwrap();
    let memory_kib: u64 = memory.split_whitespace().nth(1).unwrap().parse().unwrap();
    let by_cores = thread::available_parallelism().unwrap().get() / CORES_PER_SCRIPT;
    by_cores.min(((memory_kib << 10) / MEMORY_BYTES_PER_SCRIPT) as usize).max(1)
}
