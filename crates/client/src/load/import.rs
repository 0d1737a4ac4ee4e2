//! `deltaflow import`: stages files as the parts of one import, several at once, and then commits them all.
//!
//! The import is named by the files' places and contents, so the same command imports nothing a second time.

use std::collections::BTreeSet;
use std::ops::Range;

use anstream::println;
use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::HumanCount;
use itertools::Itertools;
use serde_json::json;
use tokio::sync::mpsc;
use tokio::task::{block_in_place, spawn_blocking};
use xxhash_rust::xxh3::xxh3_128;

use super::inputs::{self, LoadInput};
use super::queries::BatchQuery;
use super::rows::{FileReading, FileRows};
use super::sender::{owned_name, progress_bar};
use super::{FileOptions, LoadListing, new_label};
use crate::{BatchUpload, BulkImport, ConnectOptions, PartReceipt, Refused, percent_encoded};

/// A part ends with the batch that takes it to either limit. A batch has at most 20,000 rows.
const PART_ROWS: usize = 900_000;
const PART_BYTES: usize = 24 << 20;
/// How many refused rows of a part are shown.
const SHOWN_ROWS: usize = 10;

/// The arguments of `deltaflow import`.
#[derive(Clone, Debug, clap::Args)]
pub struct ImportOptions {
    #[command(flatten)]
    files: FileOptions,
    /// Leaves out rows that are malformed, too late or too early, in place of importing nothing.
    #[arg(long)]
    skip_bad_rows: bool,
    /// How long the import may take until it is committed. Rows that would be too late by then are refused. By default it is
    /// a tenth of the table's lateness, but at least 10 s and at most an hour.
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..))]
    within: Option<u64>,
    /// How many parts are sent at once.
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    jobs: u16,
    /// Imports the files even if they were imported before. If it is not clear whether that worked, give the label that this prints.
    #[arg(long, value_name = "LABEL", require_equals = true)]
    again: Option<Option<u64>>,
    #[command(flatten)]
    target: ConnectOptions,
}

/// Some consecutive rows of one file.
struct FilePart {
    input: String,
    /// The path and the query that the file's rows are posted to.
    path: String,
    /// How many of the file's rows come before these.
    first_row: usize,
    batches: Vec<FileRows>,
}

struct PartSender {
    import: BulkImport,
    within: Option<u64>,
    skips_bad_rows: bool,
}

/// Imports the files, or else none of their rows.
pub async fn run(options: ImportOptions) -> Result<()> {
    let ImportOptions { files, skip_bad_rows, within, jobs, again, target } = options;
    let inputs = inputs::list(&files.file).await.with_context(|| format!("cannot read {}", files.file.display()))?;
    let client = target.connect().await?;
    let LoadListing { origin, fields, .. } = {
        let listing = client.fetch(&format!("/v1/tables/{}/loads", percent_encoded(&files.table))).await?;
        serde_json::from_slice(&listing.unwrap_or_default())?
    };
    let reading = files.reading(&fields);
    let query = files.query(skip_bad_rows);
    let contents = block_in_place(|| content_hash(&inputs))?;
    let producer = owned_name(&client, &format!("import-{origin}-{contents:032x}"));
    let label = again.map_or(0, |label| label.unwrap_or_else(new_label));
    let import = BulkImport::new(client, files.table, producer, label);
    let sender = PartSender { import, within, skips_bad_rows: skip_bad_rows };

    let (queue, mut parts) = mpsc::channel(1);
    let read = inputs.clone();
    let reader = spawn_blocking(move || read_parts(&read, &reading, query, |part| queue.blocking_send(part).is_ok()));
    let bar = progress_bar()?;
    let mut staging =
        stream::poll_fn(|context| parts.poll_recv(context)).map(|part| sender.stage(part)).buffered(jobs.into());
    let mut staged: Vec<PartReceipt> = Vec::new();
    while let Some((parts, progress)) = staging.try_next().await.context("nothing was imported")? {
        staged.extend(parts);
        bar.set_message(format!("{} rows", HumanCount(staged.iter().map(|part| part.accepted).sum())));
        bar.set_position((1000.0 * progress) as u64);
    }
    bar.finish_and_clear();
    reader.await?.context("nothing was imported")?;
    let is_unchanged = block_in_place(|| content_hash(&inputs))? == contents;
    ensure!(is_unchanged, "nothing was imported, because a file changed while it was read");

    let refused_rows: u64 = staged.iter().map(|part| part.refused_rows).sum();
    let tickets = staged.iter().filter(|part| part.accepted > 0).map(|part| &*part.part).collect_vec();
    ensure!(!tickets.is_empty(), "nothing was imported, because there is no row to import");
    let doubt = "the import may or may not have been committed. Run this again, which imports no row twice";
    match sender.import.commit(&tickets).await.context(doubt)? {
        Ok(receipt) => {
            let counts = [(refused_rows, "were left out"), (receipt.expired, "had already expired")];
            let notes = counts
                .iter()
                .filter(|(rows, _)| *rows > 0)
                .map(|(rows, fate)| format!("; {} {fate}", HumanCount(*rows)));
            println!("imported {} rows at {}{}", HumanCount(receipt.accepted), receipt.stamp, notes.format(""));
        }
        Err(refusal) if ["sequence_conflict", "already_applied"].contains(&&*refusal.code) => {
            println!("these files were imported before, so no row was imported. To import them once more, add --again");
        }
        Err(refusal) => return Err(refusal.error.context("nothing was imported")),
    }
    Ok(())
}

/// A hash of the `inputs`' bytes and partitions, in their order. This blocks.
fn content_hash(inputs: &[LoadInput]) -> Result<u128> {
    let describe = |input: &LoadInput| {
        let (place, _) = input.place(&BTreeSet::new()).with_context(|| format!("cannot read {input}"))?;
        let version = place.map(|place| (place.version, place.length_bytes));
        anyhow::Ok(json!([version, input.stream_digest(), input.partition_values()?]))
    };
    Ok(xxh3_128(json!(inputs.iter().map(describe).collect::<Result<Vec<_>>>()?).to_string().as_bytes()))
}

/// Gives the parts of the `inputs` to `take` in order, until that returns false. This blocks.
fn read_parts(
    inputs: &[LoadInput],
    reading: &FileReading,
    mut query: BatchQuery,
    take: impl Fn((FilePart, f64)) -> bool,
) -> Result<()> {
    for (number, input) in inputs.iter().enumerate() {
        query.enter(input, reading)?;
        let unreadable = || format!("cannot read {input}");
        let mut unread = reading.rows(input).with_context(unreadable)?.peekable();
        let mut first_row = 0;
        while unread.peek().is_some() {
            let mut part = FilePart { input: input.to_string(), path: query.path(), first_row, batches: Vec::new() };
            let mut bytes = 0;
            let mut progress = 0.0;
            while bytes < PART_BYTES
                && first_row - part.first_row < PART_ROWS
                && let Some(rows) = unread.next()
            {
                let rows = rows.with_context(unreadable)?;
                first_row += rows.rows;
                bytes += rows.whole.as_ref().map_or(PART_BYTES, |body| body.len());
                progress = (number as f64 + rows.progress) / inputs.len() as f64;
                part.batches.push(rows);
            }
            if !take((part, progress)) {
                return Ok(());
            }
        }
    }
    Ok(())
}

impl PartSender {
    /// Stages a `part`, in smaller ones if the gateway has no room for it. Returns those, and the `progress` that it was given.
    async fn stage(&self, (part, progress): (FilePart, f64)) -> Result<(Vec<PartReceipt>, f64)> {
        let mut staged = Vec::new();
        let all: Range<usize> = 0..part.batches.iter().map(|batch| batch.rows).sum();
        let mut unsent = Vec::from_iter(Some(all).filter(|all| !all.is_empty()));
        while let Some(rows) = unsent.pop() {
            let body = block_in_place(|| FileRows::joined_body(&part.batches, rows.clone()));
            let upload = BatchUpload { path: part.path.clone(), content_type: part.batches[0].content_type, body };
            let show = |refused: &[Refused]| {
                for Refused { row, message } in refused.iter().take(SHOWN_ROWS) {
                    eprintln!("{}, row {}: {message}", part.input, part.first_row + rows.start + row + 1);
                }
            };
            match self.import.stage(&upload, self.within).await? {
                Ok(answer) => {
                    show(&answer.refused);
                    if answer.refused_rows > 0 && !self.skips_bad_rows {
                        bail!(
                            "in {}, rows are too late or too early. Add --skip-bad-rows, or give a shorter --within",
                            part.input
                        );
                    }
                    staged.push(answer);
                }
                Err(refusal) if refusal.code == "too_large" && rows.len() > 1 => {
                    let middle = rows.start + rows.len() / 2;
                    unsent.extend([middle..rows.end, rows.start..middle]);
                }
                Err(refusal) if refusal.code == "bad_row" => {
                    show(&refusal.rows);
                    bail!("in {}, rows are malformed. Mend the file or add --skip-bad-rows", part.input);
                }
                Err(refusal) => return Err(refusal.error.context(format!("in {}", part.input))),
            }
        }
        Ok((staged, progress))
    }
}
