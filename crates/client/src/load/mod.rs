//! `deltaflow load`: sends files to a table, so that running it again carries on where it stopped.
//!
//! The command keeps no state. It reads every file once, finds among the engine's records where each goes on, and then
//! sends the rows that follow.

mod batches;
mod earlier;
mod exact;
mod inputs;
mod layouts;
mod oversized;
mod parts;
mod queries;
mod records;
mod rows;
mod sender;
mod suggest;
mod summary;
mod tally;

use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anstream::println;
use anyhow::{Context, Result, ensure};
use deltaflow_model::Field;
use deltaflow_scalar::SessionZone;
use itertools::Itertools;
use serde::Deserialize;
use tokio::task::block_in_place;

use self::batches::FileFormat;
use self::earlier::EarlierLoads;
use self::inputs::LoadInput;
use self::layouts::PartitionValues;
use self::queries::BatchQuery;
use self::records::{FileRecord, FileRecords, FileSurvey, ListedLoad};
use self::rows::FileReading;
use self::sender::FileSender;
use self::tally::LoadTally;
use crate::{ConnectOptions, percent_encoded};

const WOULD_UNDO: &str = "nothing was loaded, because its old rows could replace those of later files. If it has only \
    grown, add --skip-copies. To let them, load it by itself. To load all the files in their order, add --again";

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
    /// The time zone of the times in a timestamptz column that have no offset, such as Europe/Berlin. By default it is UTC.
    #[arg(long, value_name = "ZONE", value_parser = time_zone)]
    time_zone: Option<SessionZone>,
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
    /// Takes a file that begins with the rows of one loaded before for that file, even if it has been moved or written anew.
    #[arg(long, conflicts_with = "again")]
    skip_copies: bool,
    #[command(flatten)]
    target: ConnectOptions,
}

/// What the engine knows of a table and of the files in it.
#[derive(Deserialize)]
struct LoadListing {
    origin: u64,
    fields: Vec<Field>,
    replaces_rows: bool,
    loads: Vec<ListedLoad>,
}

/// Loads the files of one command.
struct Loader {
    sender: FileSender,
    records: FileRecords,
    earlier: EarlierLoads,
    /// The label of `--again`.
    label: Option<u64>,
    /// Each file that was left out because it may repeat rows, with the reason.
    doubts: Vec<String>,
}

fn time_zone(name: &str) -> Result<SessionZone, String> {
    SessionZone::parse(name).map_err(|error| error.hint.unwrap_or(error.message))
}

/// Loads the files. Fails if rows were refused without `--skip-bad-rows`, if it is not clear which rows of a file are new, or
/// if nothing was loaded.
pub async fn run(options: LoadOptions) -> Result<()> {
    let LoadOptions { table, file, format, null, date_order, epoch_unit, time_zone, again, target, .. } = options;
    let inputs = inputs::list(&file).await.with_context(|| format!("cannot read {}", file.display()))?;
    if options.suggest_table {
        let partitions: Vec<_> = inputs.iter().map(LoadInput::partition_values).try_collect()?;
        let suggest =
            || suggest::create_table(&table, batches::read(&inputs[0], format, &[])?, &partitions, null.as_deref());
        println!("{}", block_in_place(suggest).with_context(|| format!("cannot read {}", inputs[0]))?);
        return Ok(());
    }

    let client = target.connect().await?;
    let listing = client.fetch(&format!("/v1/tables/{}/loads", percent_encoded(&table))).await?;
    let LoadListing { origin, fields, replaces_rows, loads } = serde_json::from_slice(&listing.unwrap_or_default())?;
    let label = again.map(|label| label.unwrap_or_else(new_label));
    let mut records = FileRecords::new(&loads, label);
    records.skips_copies = options.skip_copies;
    records.replaces_rows = replaces_rows;
    let query = BatchQuery {
        table,
        skips_bad_rows: options.skip_bad_rows,
        ignores_extra_columns: options.ignore_extra_columns,
        null,
        date_order,
        epoch_unit,
        time_zone,
        defaults: PartitionValues::new(),
    };
    let columns = fields.iter().map(|field| field.name.clone()).collect();
    let reading = FileReading { format, columns, ignores_extra_columns: options.ignore_extra_columns };
    let mut loader = Loader {
        sender: FileSender { client, table_origin: origin, fields, reading, query },
        earlier: EarlierLoads::new(&loads, &records, label),
        records,
        label,
        doubts: Vec::new(),
    };

    let is_folder =
        inputs.len() > 1 || Path::new(&inputs[0].to_string()).parent().is_some_and(|it| it.starts_with(&file));
    let total = loader.load_all(&inputs, is_folder).await;
    if let Some(label) = label.filter(|_| total.is_err() && again == Some(None)) {
        eprintln!("To carry on, use --again={label} in place of --again, which would begin once more.");
    }
    let outcome = total?.conclude(options.skip_bad_rows);
    ensure!(loader.doubts.is_empty(), loader.doubts.join("\n"));
    outcome
}

impl Loader {
    /// Loads one file after another, up to the first that cannot be read or has a malformed row.
    async fn load_all(&mut self, inputs: &[LoadInput], is_folder: bool) -> Result<LoadTally> {
        // A file counts as moved only if it is not at its old place too, so all are read before any is judged.
        let mut widths = self.records.widths();
        // A marked file must be decoded in order to get a record, and its survey shows whether it can be.
        if widths.is_empty() && self.earlier.has_marks() {
            widths.push(self.sender.fields.len());
        }
        let surveys = block_in_place(|| inputs.iter().map(|input| self.survey(input, &widths)).collect_vec());
        let unread = FileSurvey::default();
        let files = surveys.iter().map(|it| it.as_ref().map_or(&unread, |(survey, _)| survey)).collect_vec();
        let overtaken = if is_folder { self.records.overtaken(&files) } else { vec![false] };
        let mut total = LoadTally::default();
        for (at, (input, survey)) in inputs.iter().zip(surveys).enumerate() {
            if survey.is_err()
                && matches!(block_in_place(|| self.earlier.adopt_marked(input, &self.sender)), Ok(Some(_)))
            {
                println!("{input}: loaded by an earlier release");
                continue;
            }
            let (survey, marked) =
                survey.with_context(|| format!("in {input}: nothing was loaded, because it cannot be read"))?;
            self.sender.enter(input)?;
            match self.find_start(input, &survey, marked).await {
                Ok(record) if overtaken[at] && self.records.sends_again(&survey, &record) => {
                    self.doubts.push(format!("in {input}: {WOULD_UNDO}"));
                }
                Ok(record) => {
                    let tally =
                        self.sender.send(input, &survey, record).await.with_context(|| format!("in {input}"))?;
                    if inputs.len() > 1 {
                        println!("{input}: {tally}");
                    }
                    total.add(&tally);
                }
                Err(doubt) => self.doubts.push(format!("in {input}: {doubt:#}")),
            }
        }
        Ok(total)
    }

    /// Reads `input`. If it has no record, but an earlier release has marked it as loaded, also returns the name for one.
    fn survey(&mut self, input: &LoadInput, widths: &[usize]) -> Result<(FileSurvey, Option<String>)> {
        self.sender.enter(input)?;
        let mut survey = self.sender.survey(input, &self.records, widths)?;
        self.records.number(&mut survey);
        let marked = if self.records.claim(&survey) { None } else { self.earlier.adopt_marked(input, &self.sender)? };
        Ok((survey, marked.filter(|name| !self.records.has_name(name))))
    }

    /// Finds where a file goes on. Fails if it is not clear which of its rows are new.
    async fn find_start(
        &mut self,
        input: &LoadInput,
        survey: &FileSurvey,
        marked: Option<String>,
    ) -> Result<FileRecord> {
        let width = self.sender.fields.len();
        let adoption = match marked {
            Some(name) => Some((name, survey.rows)),
            None if self.records.claim(survey) => None,
            None => self.earlier.adopt(input, &self.sender, self.records.skips_copies).await?,
        };
        if let Some((name, rows)) = adoption {
            return Ok(FileRecord::new(name, self.label, width, rows));
        }
        // Streams that are loaded at the same time have no place to tell them apart, and files of two machines may have one.
        let source = survey
            .place
            .map_or_else(|| input.to_string(), |place| format!("{} {:?}", place.location, survey.first_row));
        let source = format!("{} {:?} {source} {:?}", self.sender.table_origin, self.label, input.stream_digest());
        Ok(self.records.find(survey)?.unwrap_or_else(|| self.records.begin(&source, width)))
    }
}

/// Picks a label for `--again` that no earlier load has used, and tells the user.
fn new_label() -> u64 {
    let label = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    eprintln!("If this is interrupted, carry on with --again={label}");
    label
}
