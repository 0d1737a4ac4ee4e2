//! Counts what became of a file's rows, and reports it.

use std::fmt;

use anstream::println;
use anyhow::{Result, bail};
use indicatif::HumanCount;

use crate::producer::Refused;

const MAX_REFUSALS_SHOWN: u64 = 10;

/// Counts of rows, by what happened to them.
#[derive(Default)]
pub(super) struct LoadTally {
    pub passed: u64,
    pub loaded: u64,
    refused: u64,
    /// Those of the `refused` rows that this run has met.
    newly_refused: u64,
    /// Those of the `loaded` rows that were already past the table's retention.
    pub expired: u64,
    /// The lines that had only separators.
    pub empty: u64,
}

impl fmt::Display for LoadTally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [loaded, before, refused] =
            [self.loaded, self.passed - self.loaded - self.refused, self.refused].map(HumanCount);
        write!(f, "{loaded} rows loaded, {before} loaded before, {refused} refused")
    }
}

impl LoadTally {
    /// The counts of a file of which earlier runs have `sent` so many rows, and `stored` some of those.
    pub(super) fn after(sent: u64, stored: u64) -> Self {
        Self { passed: sent, refused: sent.saturating_sub(stored), ..Self::default() }
    }

    pub(super) fn add(&mut self, other: &Self) {
        self.passed += other.passed;
        self.loaded += other.loaded;
        self.refused += other.refused;
        self.expired += other.expired;
        self.empty += other.empty;
    }

    /// Prints the counts of a whole command, and fails if the table may not hold what the files say.
    pub(super) fn conclude(&self, skip_bad_rows: bool) -> Result<()> {
        println!("{self}");
        if self.expired > 0 {
            println!(
                "{} of the loaded rows were past the table's retention, and are not stored.",
                HumanCount(self.expired)
            );
        }
        if self.empty > 0 {
            println!("{} lines had only commas, and were skipped.", HumanCount(self.empty));
        }
        if self.refused > 0 && self.refused < self.passed {
            println!("To add the refused rows, put them in a file of their own.");
        }
        if self.loaded == 0 && self.passed > self.refused {
            bail!("nothing was loaded, because this file was loaded before. To load it once more, add --again");
        }
        if self.refused > 0 && (self.loaded == 0 || !skip_bad_rows) {
            bail!("{} rows of the file are not in the table", HumanCount(self.refused));
        }
        Ok(())
    }

    pub(super) fn so_far(&self) -> String {
        match self.passed {
            0 => "no rows are loaded".into(),
            rows => format!("the first {} rows are loaded", HumanCount(rows)),
        }
    }

    /// Counts and prints the refused rows of the batch that follows the rows passed so far, and of which these rows were `sent`.
    pub(super) fn note(&mut self, refusals: &[Refused], sent: &[usize]) {
        for Refused { row, message } in refusals {
            self.refused += 1;
            self.newly_refused += 1;
            if self.newly_refused <= MAX_REFUSALS_SHOWN {
                let row = sent.get(*row).unwrap_or(row);
                eprintln!("row {}: {}", self.passed + *row as u64 + 1, message.replace(char::is_control, " "));
            }
        }
    }
}
