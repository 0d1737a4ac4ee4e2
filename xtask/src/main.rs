//! The project's chores, so that what CI does is one command that anyone can run.

mod fuzz;
mod mutants;

use std::env;
use std::process::{Command, ExitCode};
use std::time::Instant;

const USAGE: &str = "\
usage: cargo xtask CHORE

  check            everything that CI checks: lint, then the tests
  lint             formatting, clippy and the links in doc comments
  bless [FILTER]   records the story scripts' output anew; read the diff before you commit it
  fixtures         records this release's formats, and a data folder and a backup that it wrote
  fuzz TARGET      searches for five minutes for an input that breaks a parser; libFuzzer's options may follow
  mutants [FILTER] plants each bug of testing/mutants in a copy of the last commit, and expects it to be caught";

/// A call of cargo, and a variable to set for it.
type Step<'a> = (&'a str, Option<(&'a str, &'a str)>);

const LINT: [Step; 3] = [
    ("fmt --all --check", None),
    ("clippy --workspace --all-targets --locked --keep-going -- --deny warnings", None),
    (
        "doc --workspace --no-deps --document-private-items --locked --keep-going",
        Some(("RUSTDOCFLAGS", "--deny warnings")),
    ),
];
const FIXTURES: Step = ("test --workspace --test formats --test api _release", Some(("RECORD_FIXTURES", "1")));
const TEST: Step = ("test --workspace --locked --no-fail-fast", None);

fn main() -> ExitCode {
    let arguments: Vec<String> = env::args().skip(1).collect();
    match arguments.split_first().map(|(chore, filter)| (chore.as_str(), filter)) {
        Some(("check", [])) => run_all(LINT.into_iter().chain([TEST])),
        Some(("lint", [])) => run_all(LINT),
        Some(("bless", filter)) => {
            run_all([(&*format!("test --workspace {}", filter.join(" ")), Some(("BLESS", "1")))])
        }
        Some(("fixtures", [])) => run_all([FIXTURES]),
        Some(("fuzz", [target, options @ ..])) => verdict(fuzz::finds_nothing(target, options)),
        Some(("mutants", filter)) => verdict(mutants::all_are_caught(filter)),
        _ => {
            eprintln!("{USAGE}");
            ExitCode::FAILURE
        }
    }
}

/// Carries on after a failure, so that one run shows everything there is to fix.
fn run_all<'a>(steps: impl IntoIterator<Item = Step<'a>>) -> ExitCode {
    let failed: Vec<Step> = steps.into_iter().filter(|&step| !succeeds(step)).collect();
    for (arguments, _) in &failed {
        eprintln!("FAILED: cargo {arguments}");
    }
    verdict(failed.is_empty())
}

fn verdict(passed: bool) -> ExitCode {
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn succeeds((arguments, variable): Step) -> bool {
    eprintln!("$ cargo {arguments}");
    let began = Instant::now();
    let status = cargo(arguments).envs(variable).status().expect("cargo started this program");
    eprintln!("({} s)\n", began.elapsed().as_secs());
    status.success()
}

fn cargo(arguments: &str) -> Command {
    let mut cargo = Command::new(env!("CARGO"));
    cargo.args(arguments.split_whitespace());
    // `cargo run` describes this package in variables that some build scripts watch, which would make them run again.
    for (name, _) in
        env::vars().filter(|(name, _)| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_"))
    {
        cargo.env_remove(name);
    }
    cargo
}
