//! Runs each `testing/engine/stories/*.story` against a real server, whose clock the story sets.
//!
//! A story is a list of paragraphs. Each has a command, a line of `---`, and what came of the command: its answer or
//! its error, and then every change that it caused in any materialized view. Lines that begin with `#` are comments.
//!
//! | command                    | what it does                                                         |
//! | -------------------------- | -------------------------------------------------------------------- |
//! | any SQL                    | `POST /v1/sql`                                                       |
//! | `send TABLE[?OPTIONS]`     | posts the lines below it as CSV, such as `send scans?op=delete`      |
//! | `at 09:20`                 | sets the clock; it may stand alone, or on the line before a command  |
//! | `sealed VIEW`              | shows how far the view is sealed                                     |
//! | `restart`                  | crashes the server and starts it again; subscriptions resume         |
//!
//! A story begins at 09:00 on 1 January 2027, and a time of that day is written `09:15` in rows, or `'09:15'` in SQL.
//! You write the commands, and `cargo xtask bless` records the rest.

mod client;
mod clock;
mod stage;

use std::path::Path;

use anyhow::{Result, ensure};
use itertools::Itertools;
use libtest_mimic::{Arguments, Trial};

use crate::stage::Stage;

/// Every story must come out the same on each.
const WORKER_COUNTS: [usize; 2] = [1, 3];

fn main() -> Result<()> {
    let mut trials = Vec::new();
    for entry in Path::new(env!("CARGO_MANIFEST_DIR")).join("stories").read_dir()? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "story") {
            let name = path.file_name().unwrap_or_default().display().to_string();
            trials.push(Trial::test(name, move || check(&path).map_err(|error| format!("{error:#}").into())));
        }
    }
    trials.sort_by(|this, that| this.name().cmp(that.name()));
    libtest_mimic::run(&Arguments::from_args(), trials).exit()
}

fn check(path: &Path) -> Result<()> {
    let mut story = std::fs::read_to_string(path)?;
    let mut bless = std::env::var_os("BLESS").is_some();
    for workers in WORKER_COUNTS {
        let told = tell(&story, workers)?;
        if std::mem::take(&mut bless) {
            std::fs::write(path, &told)?;
            story.clone_from(&told);
        }
        for (recorded, seen) in paragraphs(&story).zip(paragraphs(&told)) {
            ensure!(recorded == seen, "the story has\n\n{recorded}\n\nbut {workers} worker(s) gave\n\n{seen}\n");
        }
    }
    Ok(())
}

/// The story, with what really followed each command.
fn tell(story: &str, workers: usize) -> Result<String> {
    let mut stage = Stage::new(workers)?;
    let mut told = Vec::new();
    for paragraph in paragraphs(story) {
        let written = paragraph.lines().take_while(|line| *line != "---").join("\n");
        let command = written.lines().filter(|line| !line.starts_with('#')).join("\n");
        if command.is_empty() {
            told.push(written);
        } else {
            let outcome;
            (stage, outcome) = stage.perform(&command).map_err(|error| error.context(command))?;
            told.push(format!("{written}\n---\n{outcome}"));
        }
    }
    Ok(told.join("\n\n") + "\n")
}

fn paragraphs(story: &str) -> impl Iterator<Item = &str> {
    story.split("\n\n").map(str::trim).filter(|paragraph| !paragraph.is_empty())
}
