//! Shows that the checks can fail, by planting bugs and expecting each to be caught.
//!
//! A bug is a patch in `tests/mutants`. The text before its diff says what it breaks, and which call of cargo must fail.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

const CHECK: &str = "Caught by: cargo ";

pub(crate) fn all_are_caught(filter: &str) -> bool {
    let scratch = root().join("target/mutants");
    git(root(), &["worktree", "add", "--quiet", "--force", "--detach", &scratch.join("tree").to_string_lossy()]);
    let missed = patches().iter().filter(|patch| name(patch).contains(filter) && !is_caught(patch, &scratch)).count();
    git(root(), &["worktree", "remove", "--force", &scratch.join("tree").to_string_lossy()]);
    missed == 0
}

fn is_caught(patch: &Path, scratch: &Path) -> bool {
    let (text, tree) = (fs::read_to_string(patch).expect("a patch is text"), scratch.join("tree"));
    let check = text.lines().find_map(|line| line.strip_prefix(CHECK)).expect("a patch names its check");
    git(&tree, &["apply", "--unidiff-zero", &patch.to_string_lossy()]);
    let mut cargo = crate::cargo(check);
    let output = cargo.current_dir(&tree).env("CARGO_TARGET_DIR", scratch.join("target")).output().expect("cargo runs");
    git(&tree, &["checkout", "--quiet", "."]);

    let (said, complaints) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    let symptom = said.lines().find(|line| line.starts_with("seed ") || line.ends_with("FAILED"));
    match symptom {
        Some(symptom) => println!("caught  {}: {symptom:.200}", name(patch)),
        None if output.status.success() => println!("MISSED  {}", name(patch)),
        None => println!("BROKEN  {}\n{complaints}", name(patch)),
    }
    symptom.is_some()
}

fn patches() -> Vec<PathBuf> {
    let folder = fs::read_dir(root().join("tests/mutants")).expect("there are mutants");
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

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("this package is in a workspace")
}

#[test]
fn every_mutant_still_applies() {
    patches().iter().for_each(|patch| git(root(), &["apply", "--check", "--unidiff-zero", &patch.to_string_lossy()]));
}
