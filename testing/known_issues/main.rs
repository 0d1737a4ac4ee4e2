//! Runs the reproduction of each known issue, and expects it to fail. `docs/reference/known-issues.md` describes them.
//!
//! A reproduction is a script that ends by printing `BUG`, or `OK` if the engine behaved. Once a bug is fixed, its script
//! is deleted, and a test in the suite for its subject takes its place.
//!
//! The seeded test of a filling disk runs here too, since it needs the same rig and isolation. It must print `OK`.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Instant;
use std::{fs, thread};

use deltaflow_tests::{skipping, tools};
use libtest_mimic::{Arguments, Failed, Trial};

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/known_issues");
/// The scripts that run only when they are asked for, each as its id and the reason.
const ON_REQUEST: &str = include_str!("on-request.txt");
/// A reproduction may start a whole cluster, or take up to 6 GB.
const CORES_PER_SCRIPT: usize = 3;
const MEMORY_BYTES_PER_SCRIPT: u64 = 8 << 30;
/// The test of a filling disk is divided into this many parts, which run side by side.
const FILLING_DISK_PARTS: usize = 4;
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
        let mut listed = ON_REQUEST.lines().filter_map(|line| line.split_once(' '));
        let is_on_request = listed.any(|(id, _)| name.starts_with(&format!("{id}-")));
        Trial::test(name, move || expect_bug(&script)).with_ignored_flag(is_skipped || is_on_request)
    });
    let filling_disk = (0..FILLING_DISK_PARTS)
        .map(|part| Trial::test(format!("filling-disk-{part}"), move || fill_disk(part)).with_ignored_flag(is_skipped));
    let full_disk = ["once_on_full_disk", "holds_on_full_disk"].map(|name| {
        Trial::test(name.replace('_', "-"), move || expect_ok(&format!("{name}.py"), &[])).with_ignored_flag(is_skipped)
    });
    libtest_mimic::run(&arguments, filling_disk.chain(full_disk).chain(trials).collect()).exit();
}

fn fill_disk(part: usize) -> Result<(), Failed> {
    expect_ok("filling_disk.py", &[format!("{part}/{FILLING_DISK_PARTS}")])
}

fn expect_ok(script: &str, arguments: &[String]) -> Result<(), Failed> {
    let output = run(&Path::new(FOLDER).join(script), arguments);
    if output.lines().any(|line| line.starts_with("OK:")) { Ok(()) } else { Err(output.into()) }
}

/// Fails unless the script shows its bug. One that errs or runs out of time has shown nothing.
fn expect_bug(script: &Path) -> Result<(), Failed> {
    let began = Instant::now();
    let output = run(script, &[]);
    let is_verdict = |line: &&str| ["BUG:", "OK:", "ERROR:"].iter().any(|verdict| line.starts_with(verdict));
    let verdict = output.lines().rfind(is_verdict).unwrap_or("ERROR: the script was stopped before its verdict");
    println!("{}, after {:.0?}: {verdict}", script.file_stem().unwrap().display(), began.elapsed());
    match verdict.split(':').next() {
        Some("BUG") => Ok(()),
        Some("OK") => Err(format!("{output}\nIf the bug is fixed, delete this script and its known issue.").into()),
        _ => Err(format!("{output}\nThe script reached no verdict.").into()),
    }
}

/// Runs a script, and returns all that it printed.
fn run(script: &Path, arguments: &[String]) -> String {
    let scratch = tempfile::Builder::new().permissions(PermissionsExt::from_mode(0o755)).tempdir().unwrap();
    let mut command = Command::new("timeout");
    command.args(["--signal=KILL", TIMEOUT_SECONDS]);
    command.args(["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]);
    command.args(["bash", "-c", ISOLATE, "isolated"]).arg(tools::folder().join("known-issues/bin/python")).arg(script);
    command.args(arguments).env("DELTAFLOW", env!("CARGO_BIN_EXE_deltaflow")).env("TMPDIR", scratch.path());
    command
        .env("PYTHONPATH", format!("{FOLDER}/lib:{FOLDER}/../../clients/python"))
        .env("PYTHONDONTWRITEBYTECODE", "1");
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
