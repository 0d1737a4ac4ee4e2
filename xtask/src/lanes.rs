//! Divides the test programs into lanes that run at the same time. See `journal/a-quick-loop.md`.
//!
//! Cargo runs one test program after another, and those that start clusters spend most of their time waiting. Programs
//! of different lanes must use different ranges of ports.

use std::collections::BTreeSet;
use std::thread;

use serde_json::Value;

use crate::step::{Step, cargo, run_in_lanes, run_in_turn};

/// The fault suite starts nineteen clusters at once and gives them deadlines, so nothing runs beside it.
const ALONE: &str = "faults";
/// This program takes longest, and mostly waits, so it begins a lane. The unit tests and the lints follow it.
const LONGEST: &str = "cluster";
/// These keep every core busy, and so get only the time that the tests with deadlines leave.
const IN_BACKGROUND: [&str; 6] = ["expressions", "known_issues", "large", "oracle", "schedules", "sharding"];
/// A smaller machine runs one program at a time.
const CORES_FOR_LANES: usize = 24;
const TEST: &str = "test --workspace --locked --no-fail-fast";

/// Whether every test passes, and each of `also`, which have no deadlines.
pub(crate) fn all_pass(also: Vec<Step>) -> bool {
    if thread::available_parallelism().is_ok_and(|cores| cores.get() < CORES_FOR_LANES) {
        return run_in_turn(also.into_iter().chain([Step::cargo(TEST)]));
    }
    if !run_in_turn([Step::cargo(&format!("{TEST} --no-run"))]) {
        return false;
    }
    let mut others = test_programs();
    for name in [ALONE, LONGEST].into_iter().chain(IN_BACKGROUND) {
        assert!(others.remove(name), "there is no test program {name}");
    }
    let passed_alone = run_in_turn([run_programs([ALONE])]);
    let mut first = vec![run_programs([LONGEST])];
    first.extend(["--lib --bins", "--doc"].map(|targets| Step::cargo(&format!("{TEST} {targets}"))));
    first.extend(also.into_iter().map(Step::in_background));
    let lanes = vec![first, vec![run_programs(others)], vec![run_programs(IN_BACKGROUND).in_background()]];
    run_in_lanes(lanes) && passed_alone
}

fn run_programs(names: impl IntoIterator<Item = impl AsRef<str>>) -> Step {
    let targets = String::from_iter(names.into_iter().map(|name| format!(" --test {}", name.as_ref())));
    Step::cargo(&format!("{TEST}{targets}"))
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
