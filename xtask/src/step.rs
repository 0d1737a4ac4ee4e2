//! Runs commands one after another.

use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Instant;

/// A command that must succeed.
pub(crate) struct Step {
    pub(crate) name: String,
    pub(crate) command: Command,
}

impl Step {
    pub(crate) fn cargo(arguments: &str) -> Self {
        Self { name: format!("cargo {arguments}"), command: cargo(arguments) }
    }

    pub(crate) fn with(mut self, variable: &str, value: &str) -> Self {
        self.command.env(variable, value);
        self
    }

    /// Runs the command, and returns a line for the summary.
    fn run(mut self) -> Outcome {
        eprintln!("$ {}", self.name);
        let began = Instant::now();
        let status = self.command.status().inspect_err(|error| eprintln!("cannot run {}: {error}", self.name));
        Outcome { passed: status.is_ok_and(|it| it.success()), seconds: began.elapsed().as_secs(), name: self.name }
    }
}

struct Outcome {
    name: String,
    seconds: u64,
    passed: bool,
}

/// Whether all steps succeed. It carries on after a failure, so that one run shows everything there is to fix.
pub(crate) fn run_in_turn(steps: impl IntoIterator<Item = Step>) -> bool {
    let outcomes = Vec::from_iter(steps.into_iter().map(Step::run));
    eprintln!();
    for Outcome { name, seconds, passed } in &outcomes {
        eprintln!("{:6} {seconds:5} s  {name}", if *passed { "ok" } else { "FAILED" });
    }
    outcomes.iter().all(|outcome| outcome.passed)
}

pub(crate) fn cargo(arguments: &str) -> Command {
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

pub(crate) fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("xtask is in the repository")
}

/// The folder in which `scripts/setup.sh` installs tools.
pub(crate) fn tools() -> PathBuf {
    let cache = env::var_os("XDG_CACHE_HOME").map(PathBuf::from).or_else(|| Some(env::home_dir()?.join(".cache")));
    cache.expect("there is a home folder").join("deltaflow/tools")
}
