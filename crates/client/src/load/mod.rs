//! `deltaflow load`: sends files to a table, so that running it again carries on where it stopped.
//!
//! The command keeps no state. The producer's name is derived from the file's first batch, and each batch's
//! sequence number from its position in the file, so the engine recognises a batch that is sent again. A file with a
//! different first batch counts as another file, and a new file with an older one's content is refused.

mod batches;
mod copies;
mod exact;
mod inputs;
mod layouts;
mod naming;
mod oversized;
mod parts;
mod queries;
mod suggest;

use std::fmt;
use std::path::PathBuf;
use std::time::SystemTime;

use anstream::println;
use anyhow::{Context, Result, bail, ensure};
use deltaflow_codec::decode::folded_name;
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use itertools::Itertools;
use tokio::task::{block_in_place, spawn_blocking};

use self::batches::{Batches, FileBatch, FileFormat, MAX_BATCH_ROWS};
use self::copies::FinishedFile;
use self::inputs::LoadInput;
use self::layouts::PartitionValues;
use self::naming::{FileName, FileNamer, FilePlace, LOADED_OTHERWISE};
use self::queries::BatchQuery;
use crate::producer::{Refused, UploadOutcome};
use crate::{BatchProducer, BatchUpload, ConnectOptions, Problem};

const MAX_REFUSALS_SHOWN: u64 = 10;
/// No gateway accepts a larger body, under any budget.
const MAX_BODY_BYTES: usize = 64 << 20;

/// The arguments of `deltaflow load`.
#[derive(Clone, Debug, clap::Args)]
pub struct LoadOptions {
    /// A table that exists.
    table: String,
    /// A file, a folder of files, `s3://BUCKET/KEY` of either, or `-` for standard input. Files may be compressed with
    /// gzip or zstd. Their columns are matched with the table's by name, and a folder such as `region=north` fills a column
    /// that its files lack.
    file: PathBuf,
    /// The file's format. By default it is taken from the file's extension.
    #[arg(long)]
    format: Option<FileFormat>,
    /// The text that stands for a null in CSV when it is not quoted, as an empty field does.
    #[arg(long, value_name = "TEXT")]
    null: Option<String>,
    /// The order of the day, the month and the year in a date such as 03.01.2027. Without it, such a date is refused.
    #[arg(long, value_name = "ORDER", value_parser = ["dmy", "mdy", "ymd"], ignore_case = true)]
    date_order: Option<String>,
    /// What a number in a timestamp column counts since 1970. Without it, such a number is refused.
    #[arg(long, value_name = "UNIT", value_parser = ["seconds", "milliseconds", "microseconds", "nanoseconds"])]
    epoch_unit: Option<String>,
    /// Ignores the file's columns that the table lacks.
    #[arg(long)]
    ignore_extra_columns: bool,
    /// Loads nothing, and prints a CREATE TABLE that fits the first rows of the file.
    #[arg(long)]
    suggest_table: bool,
    /// Leaves out malformed rows, in place of stopping at the first batch that has one. Refused rows are then no
    /// failure.
    #[arg(long)]
    skip_bad_rows: bool,
    /// Loads the file even if it was loaded before. To carry on after an interruption, give the label that this prints.
    #[arg(long, value_name = "LABEL", require_equals = true)]
    again: Option<Option<u64>>,
    /// Takes a file that has the content of one loaded before for that file, even if it has been moved or written anew.
    #[arg(long, conflicts_with = "again")]
    skip_copies: bool,
    #[command(flatten)]
    target: ConnectOptions,
}

/// Sends the files of one command.
struct Loader {
    namer: FileNamer,
    /// The options of the file that is being sent.
    query: BatchQuery,
    format: Option<FileFormat>,
    /// The [folded names](folded_name) of the table's columns.
    columns: Vec<String>,
    /// The table's columns in order, if the file's other columns are ignored.
    wanted: Vec<String>,
}

/// Counts of rows, by what happened to them.
#[derive(Default)]
struct LoadTally {
    passed: u64,
    loaded: u64,
    refused: u64,
    /// Those of the `loaded` rows that were already past the table's retention.
    expired: u64,
    /// Rows that were loaded so long ago that the engine can no longer compare them with the file.
    unchecked: u64,
}

/// Loads the files. Fails if rows were refused without `--skip-bad-rows`, if a new file has the content of an older one, or
/// if nothing was loaded.
pub async fn run(options: LoadOptions) -> Result<()> {
    let LoadOptions { table, file, format, null, date_order, epoch_unit, again, target, .. } = options;
    let inputs = inputs::list(&file).await.with_context(|| format!("cannot read {}", file.display()))?;
    if options.suggest_table {
        let partitions: Vec<_> = inputs.iter().map(LoadInput::partition_values).try_collect()?;
        let suggest =
            || suggest::create_table(&table, batches::read(&inputs[0], format, &[])?, &partitions, null.as_deref());
        println!("{}", block_in_place(suggest).with_context(|| format!("cannot read {}", inputs[0]))?);
        return Ok(());
    }

    let client = target.connect().await?;
    let definition = client.definition(&table).await?;
    let columns = Vec::from_iter(definition.columns.into_iter().map(|it| it.name));
    let mut namer = FileNamer::new(client, &table, definition.origin.unwrap_or(definition.id), columns.len());
    namer.label = again.map(|label| label.unwrap_or_else(new_label));
    namer.has_new_label = again == Some(None);
    namer.skips_copies = options.skip_copies;
    let query = BatchQuery {
        table,
        skips_bad_rows: options.skip_bad_rows,
        ignores_extra_columns: options.ignore_extra_columns,
        null,
        date_order,
        epoch_unit,
        defaults: PartitionValues::new(),
    };
    let mut loader = Loader {
        namer,
        query,
        format,
        columns: columns.iter().map(|name| folded_name(name)).collect(),
        wanted: if options.ignore_extra_columns { columns } else { Vec::new() },
    };

    let mut finished = Vec::new();
    let total = loader.send_all(&inputs, &mut finished).await;
    if let Some(label) = loader.namer.label.filter(|_| total.is_err() && loader.namer.has_new_label) {
        eprintln!("To carry on, use --again={label} in place of --again, which would begin once more.");
    }
    let copies = copies::mark_or_find(&loader.namer, &finished).await;
    let outcome = total?.conclude(options.skip_bad_rows);
    let copies = copies.context("the rows are loaded, but the files could not be recorded; run this again")?;
    // A single file that is a copy has been reported already, since nothing was loaded.
    ensure!(
        copies.is_empty() || inputs.len() == 1,
        "these files are not loaded, because an older file had the same content: {}. Load each that is new by itself with \
         --again. If they are the older files, moved or written anew, add --skip-copies",
        copies.iter().format(", ")
    );
    outcome
}

impl Loader {
    /// Sends one file after another, and notes those that are `finished` even if a later one fails.
    async fn send_all<'a>(
        &mut self,
        inputs: &'a [LoadInput],
        finished: &mut Vec<FinishedFile<'a>>,
    ) -> Result<LoadTally> {
        let mut total = LoadTally::default();
        for input in inputs {
            let mut open =
                || -> Result<_> { Ok((self.enter(input)?, batches::read(input, self.format, &self.wanted)?)) };
            let (place, batches) = block_in_place(&mut open).with_context(|| format!("cannot read {input}"))?;
            let sent = self.send(input, &place, batches).await;
            let (tally, name) = if inputs.len() == 1 { sent? } else { sent.with_context(|| format!("in {input}"))? };
            if inputs.len() > 1 {
                println!("{input}: {tally}");
            }
            let name = name.filter(|_| tally.passed > tally.refused);
            finished.extend(name.map(|name| FinishedFile {
                input,
                name,
                mark: place.mark,
                was_applied: tally.loaded > 0,
            }));
            total.passed += tally.passed;
            total.loaded += tally.loaded;
            total.refused += tally.refused;
            total.expired += tally.expired;
            total.unchecked += tally.unchecked;
        }
        Ok(total)
    }

    /// Reads the path of `input`, and has the batches that follow carry the values of its partitions.
    fn enter(&mut self, input: &LoadInput) -> Result<FilePlace> {
        let partitions = input.partition_values()?;
        let of_columns = partitions.iter().filter(|(name, _)| self.columns.contains(&folded_name(name)));
        let unless_null = |value: &Option<String>| value.clone().filter(|_| *value != self.query.null);
        self.query.defaults = of_columns.map(|(name, value)| (name.clone(), unless_null(value))).collect();
        Ok(FilePlace { mark: copies::mark_of(input)?, partitions, fills_columns: !self.query.defaults.is_empty() })
    }

    /// Sends the batches of one file, which has a name if it has a row.
    async fn send(
        &mut self,
        input: &LoadInput,
        place: &FilePlace,
        batches: Batches,
    ) -> Result<(LoadTally, Option<FileName>)> {
        let read_next = |mut batches: Batches| spawn_blocking(move || (batches.next(), batches));
        let style = ProgressStyle::with_template("{wide_bar} {percent:>3}% {msg}, {eta} left")?;
        let bar = ProgressBar::new(1000).with_style(style);
        let mut tally = LoadTally::default();
        let mut named = None;
        let mut reading = read_next(batches);
        while let (Some(batch), rest) = reading.await? {
            let batch = batch.with_context(|| format!("{}, but the rest of {input} cannot be read", tally.so_far()))?;
            let (_, producer) = match &mut named {
                Some(named) => named,
                None => {
                    let name = self.namer.name(&batch, &self.wanted, place).await?;
                    named.insert((name, self.namer.producer(name, self.namer.label, 0)))
                }
            };
            if batch.oversized.is_some() {
                // This batch is read as it is sent, and a file can have only one reader at a time.
                self.deliver(producer, &batch, &mut tally, &bar).await?;
                reading = read_next(rest);
            } else {
                // The next batch is read while this one is sent.
                reading = read_next(rest);
                self.deliver(producer, &batch, &mut tally, &bar).await?;
            }
            bar.set_message(format!("{} rows", HumanCount(tally.passed)));
            bar.set_position((1000.0 * batch.progress) as u64);
        }
        bar.finish_and_clear();
        Ok((tally, named.map(|(name, _)| name)))
    }

    /// Sends a batch, in parts if it is too large or an earlier run has found it so.
    ///
    /// Parts are sent under the batch's own sequence until one has been applied. So no later run can apply the whole batch
    /// as well, even at a gateway that has more memory. The other parts have a producer of their own, so the engine keeps
    /// the receipt of that one until the load has gone on to later batches.
    async fn deliver(
        &self,
        producer: &mut BatchProducer,
        batch: &FileBatch,
        tally: &mut LoadTally,
        bar: &ProgressBar,
    ) -> Result<()> {
        if batch.oversized.is_some() || batch.body.len() > MAX_BODY_BYTES {
            producer.skip();
        } else {
            let whole = self.offer(producer, batch).await;
            if !matches!(whole, Ok(UploadOutcome::TooLarge(_) | UploadOutcome::Conflict)) {
                return self.count(whole, batch.rows, tally, bar);
            }
        }
        let upload = |body| BatchUpload { path: self.query.path(), content_type: batch.content_type, body };
        let names_the_file = tally.passed == 0;
        let mut parts = parts::of(batch)?;
        let mut part_producer = producer.for_parts(MAX_BATCH_ROWS);
        // These rows precede the part that an earlier run applied first, if there is one, and so that run had them refused.
        let mut conflicting_rows = 0;
        let mut rows_left = batch.rows;
        let (outcome, rows) = loop {
            let Some((rows, body)) = parts.next().transpose().with_context(|| tally.unreadable())? else {
                return if conflicting_rows > 0 {
                    self.count(Ok(UploadOutcome::Conflict), 0, tally, bar)
                } else {
                    Ok(())
                };
            };
            part_producer.skip();
            match producer.offer_again(&upload(body)).await {
                applied @ Ok(UploadOutcome::Applied(_)) => break (applied, rows),
                Ok(UploadOutcome::Conflict) => conflicting_rows += rows,
                old @ Ok(UploadOutcome::AppliedLongAgo) => return self.count(old, rows_left, tally, bar),
                other => self.count(other, rows, tally, bar)?,
            }
            rows_left -= rows;
        };
        tally.refused += conflicting_rows as u64;
        tally.passed += conflicting_rows as u64;
        self.count(outcome, rows, tally, bar)?;
        for part in parts {
            let (rows, body) = match part {
                Err(error) if names_the_file => {
                    bail!("{}, and a mended copy of this file would repeat them: {error}", tally.so_far())
                }
                part => part.with_context(|| tally.unreadable())?,
            };
            match part_producer.offer(&upload(body)).await {
                Ok(UploadOutcome::Refused(problem)) if names_the_file && self.stops_at(&problem) => {
                    bar.suspend(|| tally.note(&problem.rows));
                    bail!(
                        "{}. Add --skip-bad-rows and run this again, or put the other rows in a file of their own: a \
                         mended copy of this one would repeat them",
                        tally.so_far()
                    );
                }
                Ok(UploadOutcome::TooLarge(refusal)) if names_the_file => bail!(
                    "{}, and a mended copy of this file would repeat them. If the rows that follow must be changed, \
                     put them in a file of their own: {refusal}",
                    tally.so_far()
                ),
                outcome => self.count(outcome, rows, tally, bar)?,
            }
        }
        Ok(())
    }

    /// Counts the `outcome` of sending the next `rows` of a file, or fails if the load must stop there.
    fn count(
        &self,
        outcome: Result<UploadOutcome>,
        rows: usize,
        tally: &mut LoadTally,
        bar: &ProgressBar,
    ) -> Result<()> {
        let refused = match outcome.with_context(|| tally.sending())? {
            UploadOutcome::Applied(receipt) => {
                tally.loaded += if receipt.duplicate { 0 } else { receipt.accepted };
                tally.expired += if receipt.duplicate { 0 } else { receipt.expired };
                receipt.refused
            }
            UploadOutcome::AppliedLongAgo => {
                tally.unchecked += rows as u64;
                Vec::new()
            }
            UploadOutcome::Refused(problem) if self.stops_at(&problem) => {
                bar.suspend(|| tally.note(&problem.rows));
                bail!("{}. Mend the file or add --skip-bad-rows, and run this again", tally.so_far());
            }
            UploadOutcome::Conflict if tally.passed == 0 => bail!(LOADED_OTHERWISE),
            UploadOutcome::Conflict => bail!(
                "{}, but what follows is not as it was when it was loaded. Put new rows in a file of their own",
                tally.so_far()
            ),
            UploadOutcome::Refused(problem) => problem.rows,
            UploadOutcome::TooLarge(refusal) => return Err(refusal.context(tally.sending())),
        };
        bar.suspend(|| tally.note(&refused));
        tally.passed += rows as u64;
        Ok(())
    }

    fn stops_at(&self, problem: &Problem) -> bool {
        problem.code == "bad_row" && !self.query.skips_bad_rows
    }

    /// Sends a batch. If its sequence has been used for other content, finds out whether that was the same part of the
    /// file, sent with other options, by an earlier release, or before the table gained a column.
    async fn offer(&self, producer: &mut BatchProducer, batch: &FileBatch) -> Result<UploadOutcome> {
        let upload = |path, body| BatchUpload { path, content_type: batch.content_type, body };
        let outcome = producer.offer(&upload(self.query.path(), batch.body.clone())).await?;
        if let UploadOutcome::Conflict = outcome {
            // The sequence is used up, so none of these can be applied.
            let other_options = self.query.former_paths().into_iter().map(|path| upload(path, batch.body.clone()));
            let paths =
                Vec::from_iter([self.query.path_without_later_options(), self.query.path()].into_iter().dedup());
            let other_bodies = batch.former_bodies(&self.wanted).cartesian_product(paths);
            for former in other_options.chain(other_bodies.map(|(body, path)| upload(path, body))) {
                if let Ok(repeated @ UploadOutcome::Applied(_)) = producer.offer_again(&former).await {
                    return Ok(repeated);
                }
            }
        }
        Ok(outcome)
    }
}

/// Picks a label for `--again` that no earlier load has used, and tells the user.
fn new_label() -> u64 {
    let label = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    eprintln!("If this is interrupted, carry on with --again={label}");
    label
}

impl fmt::Display for LoadTally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [loaded, before, refused] =
            [self.loaded, self.passed - self.loaded - self.refused, self.refused].map(HumanCount);
        write!(f, "{loaded} rows loaded, {before} loaded before, {refused} refused")
    }
}

impl LoadTally {
    /// Prints the counts of a whole command, and fails if the table may not hold what the files say.
    fn conclude(&self, skip_bad_rows: bool) -> Result<()> {
        println!("{self}");
        if self.expired > 0 {
            println!(
                "{} of the loaded rows were past the table's retention, and are not stored.",
                HumanCount(self.expired)
            );
        }
        if self.unchecked > 0 {
            println!(
                "The first {} were passed over unchecked. Any edits to them are not loaded.",
                HumanCount(self.unchecked)
            );
        }
        if self.refused > 0 && self.refused < self.passed {
            println!("To add those, put them in a file of their own: a mended copy of this one may repeat the rest.");
        }
        if self.loaded == 0 && self.passed > self.refused {
            bail!("nothing was loaded, because this file was loaded before. To load it once more, add --again");
        }
        if self.refused > 0 && (self.loaded == 0 || !skip_bad_rows) {
            bail!("{} rows of the file are not in the table", HumanCount(self.refused));
        }
        Ok(())
    }

    fn sending(&self) -> String {
        format!("sending the batch from row {}", self.passed + 1)
    }

    fn unreadable(&self) -> String {
        format!("{}, but the rest of the file cannot be read", self.so_far())
    }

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
