//! The project's chores, so that what CI does is one command that anyone can run.

mod fuzz;
mod mutants;
mod queue;
mod scripts;
mod step;

use std::env;
use std::path::Path;
use std::process::ExitCode;

use self::step::{Step, cargo, run_in_turn};

const USAGE: &str = "\
usage: cargo xtask CHORE

  check [FILTER..] everything that CI checks: the tests and the lints; it takes the options of test
  test [FILTER..]  every test whose program and name contain a filter, as in 'api tls::', from one queue
                   --test NAME, --lib and --bins choose the programs to build, and --cores N limits the load
  record-costs     records in testing/costs.tsv what each test took in the last run, or in the run whose file follows
  lint             formatting, clippy, the links in doc comments, Ruff, mypy and ESLint
  bless [FILTER]   records the story scripts' output anew; read the diff before you commit it
  fixtures         records this release's formats, and the folders and a backup that it wrote
  fuzz TARGET      searches for five minutes for an input that breaks a parser; libFuzzer's options may follow
  mutants [FILTER] plants each bug of testing/mutants in a copy of the last commit, and expects it to be caught";
const FIXTURES: &str = "test --workspace --test formats --test cluster -- each_others_data every_release";

fn main() -> ExitCode {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let passed = match arguments.split_first().map(|(chore, filter)| (chore.as_str(), filter)) {
        Some(("check", selection)) => queue::all_pass(selection, lints()),
        Some(("test", selection)) => queue::all_pass(selection, Vec::new()),
        Some(("record-costs", file @ ([] | [_]))) => queue::record_last_run(file.first().map(Path::new)),
        Some(("supervise", [timeout_s, program, arguments @ ..])) => {
            queue::supervisor::supervise(timeout_s, program, arguments)
        }
        Some(("lint", [])) => run_in_turn(lints()),
        Some(("bless", filter)) => {
            run_in_turn([Step::cargo(&format!("test --workspace {}", filter.join(" "))).with("BLESS", "1")])
        }
        Some(("fixtures", [])) => run_in_turn([Step::cargo(FIXTURES).with("RECORD_FIXTURES", "1")]),
        Some(("fuzz", [target, options @ ..])) => fuzz::finds_nothing(target, options),
        Some(("mutants", filter)) => mutants::all_are_caught(filter),
        _ => {
            eprintln!("{USAGE}");
            false
        }
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn lints() -> Vec<Step> {
    let rust = [
        Step::cargo("fmt --all --check"),
        Step::cargo("clippy --workspace --all-targets --locked --keep-going -- --deny warnings"),
        Step::cargo("doc --workspace --no-deps --document-private-items --locked --keep-going")
            .with("RUSTDOCFLAGS", "--deny warnings"),
    ];
    rust.into_iter().chain(scripts::checks()).collect()
}
