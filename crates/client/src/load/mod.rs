//! `deltaflow load`: sends files to a table, so that running it again carries on where it stopped.
//!
//! The command keeps no state. The producer's name is derived from the table's origin and the file's first batch, and each
//! batch's sequence number from its position in the file, so the engine recognises a batch that is sent again. A file
//! with a different first batch counts as another file. `--again` adds a label to the producer's name, so that the same
//! file counts as a new one. So does a number, for each file of one command that begins as an earlier one did. The engine
//! recognises these names whichever token sends them.

mod batches;
mod inputs;
mod oversized;
mod parts;
mod suggest;

use std::collections::HashMap;
use std::fmt;
use std::path::PathBuf;
use std::time::SystemTime;

use anstream::println;
use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use itertools::Itertools;
use tokio::task::{block_in_place, spawn_blocking};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::batches::{Batches, FileBatch, FileFormat, MAX_BATCH_ROWS, NDJSON};
use self::inputs::LoadInput;
use self::oversized::ParquetRange;
use crate::producer::{Refused, UploadOutcome};
use crate::{ApiClient, BatchProducer, BatchUpload, ConnectOptions, Problem};

const MAX_REFUSALS_SHOWN: u64 = 10;
/// No gateway accepts a larger body, under any budget.
const MAX_BODY_BYTES: usize = 64 << 20;
/// Each question about a sequence waits for a tick, so several are asked at once.
const CONCURRENT_QUESTIONS: usize = 16;
const LOADED_OTHERWISE: &str = "this file has been loaded before, wholly or in part, with another token, other options or \
    other columns. Use the same ones to carry on, or add --again to load all of it once more";
/// Only a new label makes it certain that no run is loading such a file, or has loaded it, under another name.
const NEEDS_NEW_LABEL: &str = "a column has over 2 GiB in the first 20,000 rows, so this command cannot find out whether \
    the file has been loaded before. If it has not, load it by itself with --again";

/// The number of digits after the tilde in a token that `CREATE TOKEN` made.
const SECRET_DIGITS: usize = 48;

/// The arguments of `deltaflow load`.
#[derive(Clone, Debug, clap::Args)]
pub struct LoadOptions {
    /// A table that exists.
    table: String,
    /// A file, a folder of files, `s3://BUCKET/KEY` of either, or `-` for standard input. Files may be compressed with
    /// gzip or zstd. Their columns are matched with the table's by name.
    file: PathBuf,
    /// The file's format. By default it is taken from the file's extension.
    #[arg(long)]
    format: Option<FileFormat>,
    /// The text that stands for a null in CSV when it is not quoted, as an empty field does.
    #[arg(long, value_name = "TEXT")]
    null: Option<String>,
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
    #[command(flatten)]
    target: ConnectOptions,
}

/// Sends the files of one command.
struct Loader {
    client: ApiClient,
    table_origin: u64,
    /// The path and the query that batches are posted to.
    path: String,
    /// The same with the other options that an earlier run may have had.
    former_paths: Vec<String>,
    /// The table's columns in order, if the file's other columns are ignored.
    wanted: Vec<String>,
    /// How many of the files so far have had each hash.
    files_by_hash: HashMap<u64, usize>,
    /// What comes before and after the hash in the name of a file's producer.
    producer_affixes: [String; 2],
    /// Whether this run made up the label in those names, so that no earlier run has used any of them.
    has_new_label: bool,
    skip_bad_rows: bool,
}

/// Counts of rows, by what happened to them.
#[derive(Default)]
struct LoadTally {
    passed: u64,
    loaded: u64,
    refused: u64,
    /// Rows that were loaded so long ago that the engine can no longer compare them with the file.
    unchecked: u64,
}

/// Loads the files. Fails if rows were refused without `--skip-bad-rows`, or if nothing was loaded.
pub async fn run(options: LoadOptions) -> Result<()> {
    let LoadOptions { table, file, format, null, ignore_extra_columns, suggest_table, skip_bad_rows, again, target } =
        options;
    let inputs = inputs::list(&file).await.with_context(|| format!("cannot read {}", file.display()))?;
    if suggest_table {
        let suggest = || suggest::create_table(&table, batches::read(&inputs[0], format, &[])?, null.as_deref());
        println!("{}", block_in_place(suggest).with_context(|| format!("cannot read {}", inputs[0]))?);
        return Ok(());
    }

    let client = target.connect().await?;
    let definition = client.definition(&table).await?;
    let wanted = Vec::from_iter(definition.columns.into_iter().map(|it| it.name).filter(|_| ignore_extra_columns));
    let mut url = reqwest::Url::parse("http://gateway/v1/tables")?;
    url.path_segments_mut().expect("an HTTP URL has a path").extend([&*table, "rows"]);
    let path_with = |(null, ignore_extra_columns): (Option<&str>, bool)| {
        let query = [
            skip_bad_rows.then_some(("on_error", "skip")),
            ignore_extra_columns.then_some(("extra_columns", "ignore")),
            null.map(|null| ("null", null)),
        ];
        let mut url = url.clone();
        url.query_pairs_mut().extend_pairs(query.into_iter().flatten());
        format!("{}?{}", url.path(), url.query().unwrap_or_default())
    };
    let path = path_with((null.as_deref(), ignore_extra_columns));
    let options = [null.as_deref(), None].into_iter().dedup().cartesian_product([false, true]);
    let former_paths = options.map(path_with).filter(|former| *former != path).collect();
    // A role's token may use only producers that begin with its own name.
    let owner = client.token().and_then(|token| token.split_once('~')).filter(|(_, it)| it.len() == SECRET_DIGITS);
    let owner = owner.map(|(name, _)| format!("{name}/")).unwrap_or_default();
    let label = again.map(|label| label.unwrap_or_else(new_label));
    let mut loader = Loader {
        client,
        table_origin: definition.origin.unwrap_or(definition.id),
        path,
        former_paths,
        wanted,
        files_by_hash: HashMap::new(),
        producer_affixes: [owner, label.map_or(String::new(), |label| format!("-{label}"))],
        has_new_label: again == Some(None),
        skip_bad_rows,
    };

    let advise = |_: &anyhow::Error| {
        if let Some(label) = label.filter(|_| again == Some(None)) {
            eprintln!("To carry on, use --again={label} in place of --again, which would begin once more.");
        }
    };
    let mut total = LoadTally::default();
    for input in &inputs {
        let batches = block_in_place(|| batches::read(input, format, &loader.wanted));
        let batches = batches.with_context(|| format!("cannot read {input}")).inspect_err(advise)?;
        let tally = loader.send(input, batches).await.inspect_err(advise);
        if inputs.len() == 1 {
            total = tally?;
        } else {
            let tally = tally.with_context(|| format!("in {input}"))?;
            println!("{input}: {tally}");
            total.passed += tally.passed;
            total.loaded += tally.loaded;
            total.refused += tally.refused;
            total.unchecked += tally.unchecked;
        }
    }
    total.conclude(skip_bad_rows)
}

impl Loader {
    /// Sends the batches of one file.
    async fn send(&mut self, input: &LoadInput, batches: Batches) -> Result<LoadTally> {
        let read_next = |mut batches: Batches| spawn_blocking(move || (batches.next(), batches));
        let style = ProgressStyle::with_template("{wide_bar} {percent:>3}% {msg}, {eta} left")?;
        let bar = ProgressBar::new(1000).with_style(style);
        let mut tally = LoadTally::default();
        let mut producer = None;
        let mut reading = read_next(batches);
        while let (Some(batch), rest) = reading.await? {
            let batch = batch.with_context(|| format!("{}, but the rest of {input} cannot be read", tally.so_far()))?;
            let producer = match &mut producer {
                Some(producer) => producer,
                None => producer.insert(self.producer_for(&batch).await?),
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
        Ok(tally)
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
        let upload = |body| BatchUpload { path: self.path.clone(), content_type: batch.content_type, body };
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
        problem.code == "bad_row" && !self.skip_bad_rows
    }

    /// The producer for the file that begins with this batch.
    async fn producer_for(&mut self, first: &FileBatch) -> Result<BatchProducer> {
        ensure!(first.oversized.is_none() || self.has_label(), NEEDS_NEW_LABEL);
        let hash = match &first.unreadable_whole {
            Some(whole) if first.oversized.is_some() => block_in_place(|| whole.hash_of_slices(self.table_origin))?,
            _ => xxh3_64_with_seed(first.whole_body.as_ref().unwrap_or(&first.body), self.table_origin),
        };
        let files = *self.files_by_hash.entry(hash).and_modify(|files| *files += 1).or_insert(1);
        let copy = if files > 1 { format!("-copy{files}") } else { String::new() };
        let name = self.producer_name(hash) + &copy;
        if let Some(whole) = first.unreadable_whole.as_ref().filter(|_| !self.has_new_label)
            && !self.has_loaded(std::slice::from_ref(&name), whole).await?
        {
            ensure!(first.oversized.is_none(), NEEDS_NEW_LABEL);
            self.check_other_names(first, whole, hash).await?;
        }
        Ok(BatchProducer::new(self.client.clone(), name))
    }

    fn has_label(&self) -> bool {
        let [_, label] = &self.producer_affixes;
        !label.is_empty()
    }

    fn producer_name(&self, hash: u64) -> String {
        let [owner, label] = &self.producer_affixes;
        format!("{owner}load-{hash:016x}{label}")
    }

    /// Fails if a file may have been loaded under another hash than its `own_hash`.
    ///
    /// If the `whole` of its `first` batch cannot be read at once, its hash depends on which of its columns the table has.
    /// So it can change when a column is added or renamed.
    async fn check_other_names(&self, first: &FileBatch, whole: &ParquetRange, own_hash: u64) -> Result<()> {
        let seed = self.table_origin;
        let mut hashes = match block_in_place(|| whole.hashes_of_other_columns(seed))? {
            Some(hashes) => hashes,
            None => first.narrower_bodies(&self.wanted).map(|body| xxh3_64_with_seed(&body, seed)).collect(),
        };
        if self.has_label() {
            // A file is loaded in slices only under a label. If it cannot be read so, it has not been loaded so either.
            hashes.extend(block_in_place(|| whole.hash_of_slices(seed)).ok());
        }
        let names = hashes.into_iter().filter(|&hash| hash != own_hash).map(|hash| self.producer_name(hash));
        ensure!(!self.has_loaded(&names.collect_vec(), whole).await?, LOADED_OTHERWISE);
        Ok(())
    }

    /// Whether a producer with one of these `names` has applied any batch of the file that `range` is from. Its first
    /// batch is not enough to ask about, since every row of that may have been refused.
    async fn has_loaded(&self, names: &[String], range: &ParquetRange) -> Result<bool> {
        // A batch of no rows uses up no sequence, but conflicts with one that is used.
        let empty = &BatchUpload { path: self.path.clone(), content_type: NDJSON, body: Default::default() };
        let is_used = |(name, sequence): (&String, u64)| {
            let producer = BatchProducer::at(self.client.clone(), name.clone(), sequence);
            async move {
                match producer.offer_again(empty).await? {
                    UploadOutcome::Conflict | UploadOutcome::AppliedLongAgo => Ok(true),
                    UploadOutcome::Applied(receipt) => Ok(receipt.duplicate),
                    UploadOutcome::Refused(problem) => bail!(problem.message),
                    UploadOutcome::TooLarge(refusal) => Err(refusal),
                }
            }
        };
        let sequences = 1..=range.file_rows()?.div_ceil(MAX_BATCH_ROWS as u64);
        let answers = stream::iter(names.iter().cartesian_product(sequences)).map(is_used);
        answers.buffer_unordered(CONCURRENT_QUESTIONS).try_any(std::future::ready).await
    }

    /// Sends a batch. If its sequence has been used for other content, finds out whether that was the same part of the
    /// file, sent with other options or before the table gained a column.
    async fn offer(&self, producer: &mut BatchProducer, batch: &FileBatch) -> Result<UploadOutcome> {
        let upload = |path: &String, body| BatchUpload { path: path.clone(), content_type: batch.content_type, body };
        let outcome = producer.offer(&upload(&self.path, batch.body.clone())).await?;
        if let UploadOutcome::Conflict = outcome {
            // The sequence is used up, so none of these can be applied.
            let other_options = self.former_paths.iter().map(|path| upload(path, batch.body.clone()));
            let fewer_columns = batch.narrower_bodies(&self.wanted).map(|body| upload(&self.path, body));
            for former in other_options.chain(fewer_columns) {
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
