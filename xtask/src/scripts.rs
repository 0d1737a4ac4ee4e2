//! Lints the Python, JavaScript and TypeScript files, and checks the types of the Python files that are not tests.
//!
//! The files of `scripts/unchecked-files.txt` are left out. The console's own test checks TypeScript's types.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;

use crate::step::{Step, root, tools};

const UNCHECKED: &str = include_str!("../../scripts/unchecked-files.txt");

/// One step for each tool that has files to check.
pub(crate) fn checks() -> Vec<Step> {
    let python = files(&["*.py"]);
    let typed = Vec::from_iter(python.iter().filter(|path| !is_test(path)).cloned());
    let javascript = files(&["*.js", "*.mjs", "*.ts", "*.tsx"]);

    let mut ruff = Command::new(tools().join("python-lints/bin/ruff"));
    ruff.args(["check", "--no-cache"]);
    let mut mypy = Command::new(tools().join("python-lints/bin/mypy"));
    mypy.args(["--disallow-untyped-defs", "--ignore-missing-imports", "--follow-imports=silent"]);
    mypy.arg("--cache-dir=target/mypy");
    let mut eslint = Command::new(tools().join("eslint/node_modules/.bin/eslint"));
    eslint.args(["--max-warnings=0", "--config=scripts/eslint.config.mjs"]).env("ESLINT_HOME", tools().join("eslint"));

    let mut steps = Vec::new();
    for (name, mut command, files) in [("ruff", ruff, python), ("mypy", mypy, typed), ("eslint", eslint, javascript)] {
        if !files.is_empty() {
            command.args(files).current_dir(root());
            steps.push(Step { name: name.into(), command });
        }
    }
    steps
}

/// The files that match one of git's `patterns` and are to be checked, whether or not they have been committed.
fn files(patterns: &[&str]) -> Vec<String> {
    let mut git = Command::new("git");
    git.args(["ls-files", "-z", "--cached", "--others", "--exclude-standard"]).args(patterns).current_dir(root());
    let output = git.output().expect("git runs");
    assert!(output.status.success(), "the lints need a checkout of git");
    let unchecked = BTreeSet::from_iter(UNCHECKED.lines());
    let listing = String::from_utf8(output.stdout).expect("paths are UTF-8");
    let paths = listing.split_terminator('\0');
    paths.filter(|path| !unchecked.contains(path) && root().join(path).exists()).map(String::from).collect()
}

fn is_test(path: &str) -> bool {
    Path::new(path).iter().any(|part| part == "testing" || part == "tests")
}
