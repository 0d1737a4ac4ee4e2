//! Shows that the checks can fail, by planting bugs and expecting each to be caught.
//!
//! A bug is a patch in `testing/mutants`. The text before its diff says what it breaks, and which commands must then
//! fail: calls of `cargo`, or of the fault suite as `faults`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use crate::step::root;

const CHECK: &str = "Caught by: ";

pub(crate) fn all_are_caught(filters: &[String]) -> bool {
    let scratch = root().join("target/mutants");
    git(root(), &["worktree", "add", "--quiet", "--force", "--detach", &scratch.join("tree").to_string_lossy()]);
    let is_wanted = |patch: &Path| filters.is_empty() || filters.iter().any(|filter| name(patch).contains(filter));
    let missed = patches().iter().filter(|patch| is_wanted(patch) && !is_caught(patch, &scratch)).count();
    git(root(), &["worktree", "remove", "--force", &scratch.join("tree").to_string_lossy()]);
    missed == 0
}

fn is_caught(patch: &Path, scratch: &Path) -> bool {
    let text = fs::read_to_string(patch).expect("a patch is text");
    let tree = scratch.join("tree");
    let checks: Vec<&str> = text.lines().filter_map(|line| line.strip_prefix(CHECK)).collect();
    assert!(!checks.is_empty(), "{} names no check", name(patch));
    git(&tree, &["apply", "--unidiff-zero", &patch.to_string_lossy()]);
    let missed = checks.into_iter().filter(|check| !report(&name(patch), &run(check, scratch))).count();
    git(&tree, &["checkout", "--quiet", "."]);
    missed == 0
}

fn run(check: &str, scratch: &Path) -> Output {
    let cargo = |arguments: &str| {
        let mut cargo = crate::cargo(arguments);
        cargo.current_dir(scratch.join("tree")).env("CARGO_TARGET_DIR", scratch.join("target"));
        cargo.output().expect("cargo runs")
    };
    let Some(options) = check.strip_prefix("faults ") else { return cargo(check.trim_start_matches("cargo ")) };
    let built = cargo("build --release -p deltaflow -p deltaflow-faults");
    if !built.status.success() {
        return built;
    }
    // The run is meant to fail, so nobody wants its evidence.
    let evidence = scratch.join("evidence");
    let mut suite = Command::new(scratch.join("target/release/faults"));
    suite.args(options.split_whitespace()).arg("--bin").arg(scratch.join("target/release/deltaflow"));
    let output = suite.args(["--base-port", "24100", "--out"]).arg(&evidence).output().expect("the fault suite runs");
    fs::remove_dir_all(evidence).ok();
    output
}

/// Says whether the check failed for the bug, rather than for want of compiling.
fn report(mutant: &str, output: &Output) -> bool {
    let said = String::from_utf8_lossy(&output.stdout);
    let complaints = String::from_utf8_lossy(&output.stderr);
    let is_symptom =
        |line: &&str| line.starts_with("seed ") || line.starts_with("VIOLATED") || line.ends_with("FAILED");
    let symptom = said.lines().find(is_symptom);
    match symptom {
        Some(symptom) => println!("caught  {mutant}: {symptom:.200}"),
        None if output.status.success() => println!("MISSED  {mutant}"),
        None => println!("BROKEN  {mutant}\n{complaints}"),
    }
    symptom.is_some()
}

fn patches() -> Vec<PathBuf> {
    let folder = fs::read_dir(root().join("testing/mutants")).expect("there are mutants");
    let mut patches: Vec<_> = folder.flatten().map(|entry| entry.path()).collect();
    patches.sort();
    patches
}

fn name(patch: &Path) -> String {
    patch.file_stem().unwrap_or_default().to_string_lossy().into()
}

fn git(folder: &Path, arguments: &[&str]) {
    let status = Command::new("git").args(arguments).current_dir(folder).status().expect("git is installed");
    assert!(status.success(), "git {} failed", arguments.join(" "));
}

#[test]
fn every_mutant_still_applies() {
    patches().iter().for_each(|patch| git(root(), &["apply", "--check", "--unidiff-zero", &patch.to_string_lossy()]));
}
