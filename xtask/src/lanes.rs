//! Divides the test programs into lanes that run at the same time. See `journal/a-quick-loop.md`.
//!
//! Only programs that start no server share the machine. A server takes a peer for dead after 750 ms of silence, and
//! syncs at every tick, so the others run one at a time, with the disk and the cores to themselves.

use std::collections::BTreeSet;
use std::process::Command;
use std::thread;

use serde_json::Value;

use crate::step::{Step, cargo, run_in_lanes, run_in_turn};

/// The programs that only compute, in two lanes of about the same length. The lints make a third.
const WITHOUT_DEADLINES: [&[&str]; 2] = [&["expressions", "oracle", "sharding"], &["large", "schedules"]];
/// The programs that start a server for each test, and inject no fault of a disk. Dozens of those servers share one disk,
/// so a test that writes gigabytes could hold up the others' syncs for longer than a commit may take.
const WITH_DATA_IN_MEMORY: [&str; 2] = ["api", "writes"];
const MEMORY_FOLDER: &str = "/dev/shm";
const MEMORY_FOLDER_BYTES: u64 = 24 << 30;
/// A smaller machine runs one program at a time.
const CORES_FOR_LANES: usize = 24;
const TEST: &str = "test --workspace --locked --no-fail-fast";

/// Whether every test passes, and each of `also`, which have no deadlines.
pub(crate) fn all_pass(also: Vec<Step>) -> bool {
    if thread::available_parallelism().is_ok_and(|cores| cores.get() < CORES_FOR_LANES) {
        return run_in_turn(also.into_iter().chain([Step::cargo(TEST)]));
    }
    // The build leaves gigabytes unwritten, and the first tests' syncs would queue behind them.
    let sync = Step { name: "sync".into(), command: Command::new("sync") };
    if !run_in_turn([Step::cargo(&format!("{TEST} --no-run")), sync]) {
        return false;
    }
    let mut others = test_programs();
    for name in WITHOUT_DEADLINES.concat().into_iter().chain(WITH_DATA_IN_MEMORY) {
        assert!(others.remove(name), "there is no test program {name}");
    }
    let passed_alone = run_in_turn([
        with_data_in_memory(run_programs(WITH_DATA_IN_MEMORY)),
        run_programs(others),
        Step::cargo(&format!("{TEST} --lib --bins")),
    ]);
    let mut lanes = Vec::from(WITHOUT_DEADLINES.map(|names| vec![run_programs(names)]));
    lanes.push(Vec::from_iter([Step::cargo(&format!("{TEST} --doc"))].into_iter().chain(also)));
    run_in_lanes(lanes) && passed_alone
}

fn run_programs(names: impl IntoIterator<Item = impl AsRef<str>>) -> Step {
    let targets = String::from_iter(names.into_iter().map(|name| format!(" --test {}", name.as_ref())));
    Step::cargo(&format!("{TEST}{targets}"))
}

fn with_data_in_memory(step: Step) -> Step {
    let has_room = rustix::fs::statvfs(MEMORY_FOLDER).is_ok_and(|it| it.f_bavail * it.f_frsize >= MEMORY_FOLDER_BYTES);
    if has_room { step.with("TMPDIR", MEMORY_FOLDER) } else { step }
}

/// The names of all the workspace's integration tests.
fn test_programs() -> BTreeSet<String> {
    let output = cargo("metadata --no-deps --format-version 1").output().expect("cargo runs");
    let metadata: Value = serde_json::from_slice(&output.stdout).expect("cargo describes the workspace");
    let list = |value: &Value| value.as_array().cloned().expect("cargo gives a list");
    let targets = list(&metadata["packages"]).into_iter().flat_map(|package| list(&package["targets"]));
    let tests = targets.filter(|target| target["kind"][0] == "test");
    tests.map(|target| target["name"].as_str().expect("a target has a name").to_owned()).collect()
}
