//! `deltaflow load`: sends a file to a table, so that running it again carries on where it stopped.
//!
//! The command keeps no state. The producer's name is derived from the table and the file's first batch, and each
//! batch's sequence number from its position in the file, so the engine recognises a batch that is sent again. A file
//! with a different first batch counts as another file. `--again` adds a label to the producer's name, so that the same
//! file counts as a new one.

mod batches;

use std::path::PathBuf;
use std::time::SystemTime;

use anstream::println;
use anyhow::{Context, Result, bail};
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::batches::{FileBatch, FileFormat};
use crate::producer::{Refused, UploadOutcome};
use crate::{BatchProducer, BatchUpload, ConnectOptions};

const MAX_REFUSALS_SHOWN: u64 = 10;

/// The number of digits after the tilde in a token that `CREATE TOKEN` made.
const SECRET_DIGITS: usize = 48;

/// The arguments of `deltaflow load`.
#[derive(Clone, Debug, clap::Args)]
pub struct LoadOptions {
    /// A table that exists.
    table: String,
    /// The file to load. Its columns are matched with the table's by name.
    file: PathBuf,
    /// The file's format. By default it is taken from the file's extension.
    #[arg(long)]
    format: Option<FileFormat>,
    /// Leaves out malformed rows, in place of stopping at the first batch that has one. Refused rows are then no failure.
    #[arg(long)]
    skip_bad_rows: bool,
    /// Loads the file even if it was loaded before. To carry on after an interruption, give the label that this prints.
    #[arg(long, value_name = "LABEL", require_equals = true)]
    again: Option<Option<u64>>,
    #[command(flatten)]
    target: ConnectOptions,
}

/// Counts of the file's rows, by what happened to them.
#[derive(Default)]
struct LoadTally {
    passed: u64,
    loaded: u64,
    refused: u64,
    /// Rows that were loaded so long ago that the engine can no longer compare them with the file.
    unchecked: u64,
}

/// Loads the file. Fails if rows were refused without `--skip-bad-rows`, or if nothing was loaded.
pub async fn run(LoadOptions { table, file, format, skip_bad_rows, again, target }: LoadOptions) -> Result<()> {
    let client = target.connect().await?;
    let id = client.definition(&table).await?.id;
    let mut batches =
        batches::read(&file, format).with_context(|| format!("cannot read {}", file.display()))?.peekable();
    let beginning = batches.peek().and_then(|first| first.as_ref().ok()).map_or(&[][..], |first| &first.body);
    // A role's token may use only producers that begin with its own name.
    let owner = client.token().and_then(|token| token.split_once('~')).filter(|(_, it)| it.len() == SECRET_DIGITS);
    let owner = owner.map(|(name, _)| format!("{name}/")).unwrap_or_default();
    let label = again.map_or(String::new(), |label| format!("-{}", label.unwrap_or_else(new_label)));
    let mut producer =
        BatchProducer::new(client, format!("{owner}load-{:016x}{label}", xxh3_64_with_seed(beginning, id)));

    let path = format!("/v1/tables/{table}/rows");
    let mut tally = LoadTally::default();
    let path = if skip_bad_rows { path + "?on_error=skip" } else { path };
    let bar =
        ProgressBar::new(1000).with_style(ProgressStyle::with_template("{wide_bar} {percent:>3}% {msg}, {eta} left")?);
    for batch in batches {
        let FileBatch { body, content_type, rows, progress } = batch?;
        let outcome = producer.offer(&BatchUpload { path: path.clone(), content_type, body }).await;
        let refused = match outcome.with_context(|| format!("sending the batch from row {}", tally.passed + 1))? {
            UploadOutcome::Applied(receipt) => {
                tally.loaded += if receipt.duplicate { 0 } else { receipt.accepted };
                receipt.refused
            }
            UploadOutcome::AppliedLongAgo => {
                tally.unchecked += rows as u64;
                Vec::new()
            }
            UploadOutcome::Refused(problem) if problem.code == "bad_row" && !skip_bad_rows => {
                bar.suspend(|| tally.note(&problem.rows));
                bail!("{}. Mend the file or add --skip-bad-rows, and run this again", tally.so_far());
            }
            UploadOutcome::Conflict => bail!(
                "{}, but what follows is not as it was when it was loaded. Put new rows in a file of their own",
                tally.so_far()
            ),
            UploadOutcome::Refused(problem) => problem.rows,
        };
        bar.suspend(|| tally.note(&refused));
        tally.passed += rows as u64;
        bar.set_message(format!("{} rows", HumanCount(tally.passed)));
        bar.set_position((1000.0 * progress) as u64);
    }
    bar.finish_and_clear();
    let [loaded, before, refused] =
        [tally.loaded, tally.passed - tally.loaded - tally.refused, tally.refused].map(HumanCount);
    println!("{loaded} rows loaded, {before} loaded before, {refused} refused");
    if tally.unchecked > 0 {
        println!(
            "The first {} were passed over unchecked. Any edits to them are not loaded.",
            HumanCount(tally.unchecked)
        );
    }
    if tally.refused > 0 && tally.refused < tally.passed {
        println!("To add those, put them in a file of their own: a mended copy of this one may repeat the rest.");
    }
    // A script must not take it for success when the table may not hold what the file says.
    if tally.loaded == 0 && tally.passed > tally.refused {
        bail!("nothing was loaded, because this file was loaded before. To load it once more, add --again");
    }
    if tally.refused > 0 && (tally.loaded == 0 || !skip_bad_rows) {
        bail!("{refused} rows of the file are not in the table");
    }
    Ok(())
}

/// Picks a label for `--again` that no earlier load has used, and tells the user.
fn new_label() -> u64 {
    let label = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    eprintln!("If this is interrupted, carry on with --again={label}");
    label
}

impl LoadTally {
    fn so_far(&self) -> String {
        match self.passed {
            0 => "no rows are loaded".into(),
            rows => format!("the first {} rows are loaded", HumanCount(rows)),
        }
    }

    /// Counts and prints the refused rows of the batch that follows the rows passed so far.
    fn note(&mut self, refusals: &[Refused]) {
        for Refused { row, message } in refusals {
            self.refused += 1;
            if self.refused <= MAX_REFUSALS_SHOWN {
                eprintln!("row {}: {message}", self.passed + *row as u64 + 1);
            }
        }
    }
}
