//! `deltaflow load`: sends files to a table, so that running it again carries on where it stopped.
//!
//! The command keeps no state. It reads every file once, finds among the engine's records where each goes on, and then
//! sends the rows that follow.

mod batches;
mod early;
mod exact;
mod groups;
pub mod import;
mod inputs;
mod latest;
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
mod texts;

use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anstream::println;
use anyhow::{Context, Result, anyhow, ensure};
use deltaflow_codec::decode::CsvSeparators;
use deltaflow_model::Field;
use deltaflow_scalar::SessionZone;
use encoding_rs::Encoding;
use itertools::Itertools;
use serde::Deserialize;
use tokio::task::block_in_place;

use self::batches::{FileDialect, FileFormat};
use self::inputs::LoadInput;
use self::latest::LatestOldRows;
use self::layouts::PartitionValues;
use self::queries::BatchQuery;
use self::records::{FileRecord, FileRecords, FileSurvey, ListedLoad};
use self::rows::FileReading;
use self::sender::FileSender;
use self::tally::LoadTally;
use crate::{ConnectOptions, percent_encoded};

const WOULD_UNDO: &str = "nothing was loaded, because its old rows could replace those of later files. If it has only \
    grown, add --skip-copies. To let them, load it by itself. To load all the files in their order, add --again";
const MAY_BE_LOADED: &str = "nothing was loaded, because a release before 0.4.0 may have loaded files into this table, and \
    it is not known which. Load just those with --assume loaded, which sends no row. If you have none of them, add --assume new. \
    Either is needed only once";

/// The arguments of `deltaflow load`.
#[derive(Clone, Debug, clap::Args)]
pub struct LoadOptions {
    #[command(flatten)]
    files: FileOptions,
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
    /// What to take the files for that the engine has no record of, if a release before 0.4.0 has loaded the table. Those that
    /// are `loaded` get a record, and no row of them is sent.
    #[arg(long, value_name = "WHAT", conflicts_with = "again")]
    assume: Option<UnrecordedFiles>,
    #[command(flatten)]
    target: ConnectOptions,
}

/// The arguments that say which files go to which table, and how they are read.
#[derive(Clone, Debug, clap::Args)]
struct FileOptions {
    /// A table that exists.
    table: String,
    /// A file, a folder of files, `s3://BUCKET/KEY` of either, or `-` for standard input. Files may be compressed with
    /// gzip or zstd. Their columns are matched with the table's by name, and a folder such as `region=north` fills a column
    /// that its files lack.
    file: PathBuf,
    /// The file's format. By default it is taken from the file's extension.
    #[arg(long)]
    format: Option<FileFormat>,
    /// The encoding of a text file that has no byte order mark, such as windows-1252. By default it is UTF-8.
    #[arg(long, value_name = "NAME", value_parser = texts::encoding)]
    encoding: Option<&'static Encoding>,
    /// The character between the fields of CSV, or `tab`. By default it is the comma, semicolon, tab or bar that the header has.
    #[arg(long, value_name = "CHARACTER", value_parser = delimiter)]
    delimiter: Option<u8>,
    /// The mark before the fraction of a number in CSV. By default it is a point.
    #[arg(long, value_name = "MARK", value_parser = [".", ","])]
    decimal: Option<String>,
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
}

impl FileOptions {
    fn query(&self, skips_bad_rows: bool) -> BatchQuery {
        let Self { table, null, date_order, epoch_unit, time_zone, .. } = self.clone();
        let ignores_extra_columns = self.ignore_extra_columns;
        let defaults = PartitionValues::new();
        let separators = self.dialect().separators;
        BatchQuery {
            table,
            skips_bad_rows,
            ignores_extra_columns,
            null,
            separators,
            date_order,
            epoch_unit,
            time_zone,
            defaults,
        }
    }

    fn dialect(&self) -> FileDialect {
        let decimal = self.decimal.as_ref().map(|mark| mark.as_bytes()[0]);
        FileDialect {
            format: self.format,
            encoding: self.encoding,
            separators: CsvSeparators { delimiter: self.delimiter, decimal },
        }
    }

    /// How to read the files for a table that has these `fields`.
    fn reading(&self, fields: &[Field]) -> FileReading {
        let columns = fields.iter().map(|field| field.name.clone()).collect();
        FileReading { dialect: self.dialect(), columns, ignores_extra_columns: self.ignore_extra_columns }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum UnrecordedFiles {
    Loaded,
    New,
}

/// What the engine knows of a table and of the files in it.
#[derive(Deserialize)]
struct LoadListing {
    origin: u64,
    fields: Vec<Field>,
    key: Vec<usize>,
    replaces_rows: bool,
    loads: Vec<ListedLoad>,
}

/// Loads the files of one command.
struct Loader {
    sender: FileSender,
    records: FileRecords,
    assumption: Option<UnrecordedFiles>,
    /// Whether a file whose start has been found has [old](latest) rows to send.
    has_old_rows: bool,
    /// The label of `--again`.
    label: Option<u64>,
    /// Each file that was left out because it may repeat rows, with the reason.
    doubts: Vec<String>,
}

fn delimiter(text: &str) -> Result<u8, String> {
    let separators = CsvSeparators::parse(Some(text), None).map_err(|error| error.message)?;
    Ok(separators.delimiter.expect("one was given"))
}

fn time_zone(name: &str) -> Result<SessionZone, String> {
    SessionZone::parse_for_file(name).map_err(|error| error.hint.unwrap_or(error.message))
}

/// Loads the files. Fails if rows were refused without `--skip-bad-rows`, if it is not clear which rows of a file are new, or
/// if nothing was loaded.
pub async fn run(options: LoadOptions) -> Result<()> {
    let FileOptions { table, file, null, .. } = options.files.clone();
    let dialect = options.files.dialect();
    let LoadOptions { again, target, .. } = options;
    let inputs = inputs::list(&file).await.with_context(|| format!("cannot read {}", file.display()))?;
    if options.suggest_table {
        let partitions: Vec<_> = inputs.iter().map(LoadInput::partition_values).try_collect()?;
        let csv =
            suggest::CsvMarks { null: null.as_deref(), has_decimal_comma: dialect.separators.decimal == Some(b',') };
        let suggest = || suggest::create_table(&table, batches::read(&inputs[0], dialect, &[])?, &partitions, csv);
        println!("{}", block_in_place(suggest).with_context(|| format!("cannot read {}", inputs[0]))?);
        return Ok(());
    }

    let client = target.connect().await?;
    let listing = client.fetch(&format!("/v1/tables/{}/loads", percent_encoded(&table))).await?;
    let LoadListing { origin, fields, key, replaces_rows, loads } =
        serde_json::from_slice(&listing.unwrap_or_default())?;
    let label = again.map(|label| label.unwrap_or_else(new_label));
    let mut records = FileRecords::new(&loads, label);
    records.skips_copies = options.skip_copies;
    records.replaces_rows = replaces_rows;
    let query = options.files.query(options.skip_bad_rows);
    let reading = options.files.reading(&fields);
    let mut loader = Loader {
        sender: FileSender {
            client,
            table_origin: origin,
            fields,
            key,
            latest: LatestOldRows::default(),
            reading,
            query,
        },
        assumption: options.assume,
        has_old_rows: false,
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
    let total = total?;
    let outcome = match options.assume {
        Some(UnrecordedFiles::Loaded) if total.loaded == 0 => {
            println!("{total}");
            Ok(())
        }
        _ => total.conclude(options.skip_bad_rows),
    };
    ensure!(loader.doubts.is_empty(), loader.doubts.join("\n"));
    outcome
}

impl Loader {
    /// Loads one file after another, up to the first that cannot be read or has a malformed row.
    async fn load_all(&mut self, inputs: &[LoadInput], is_folder: bool) -> Result<LoadTally> {
        // A file counts as moved only if it is not at its old place too, so all are read before any is judged.
        let widths = self.records.widths();
        let surveys = block_in_place(|| inputs.iter().map(|input| self.survey(input, &widths)).collect_vec());
        let unread = FileSurvey::default();
        let files = surveys.iter().map(|survey| survey.as_ref().unwrap_or(&unread)).collect_vec();
        let starts =
            self.find_starts(inputs, &surveys, if is_folder { self.records.overtaken(&files) } else { vec![false] });
        for (at, start) in starts.iter().enumerate() {
            if let Ok(FileRecord { note, .. }) = start
                && note.old_rows > note.sent.rows
            {
                // The first rows of a file that has grown are as they were, and so are those of a load that goes on.
                let are_unchanged = note.sent.rows > 0 || note.old_rows < files[at].rows;
                self.sender.enter(&inputs[at])?;
                block_in_place(|| self.sender.note_old_rows((at, &inputs[at]), note.old_rows, are_unchanged))
                    .with_context(|| format!("in {}: no rows are loaded", inputs[at]))?;
            }
        }

        let mut total = LoadTally::default();
        let mut starts = starts.into_iter();
        for (at, (input, survey)) in inputs.iter().zip(surveys).enumerate() {
            let survey =
                survey.with_context(|| format!("in {input}: nothing was loaded, because it cannot be read"))?;
            self.sender.enter(input)?;
            match starts.next().expect("each file that can be read so far has a start") {
                Ok(record) => {
                    let sending = self.sender.send((at, input), &survey, record);
                    let tally = sending.await.with_context(|| format!("in {input}"))?;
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

    fn survey(&mut self, input: &LoadInput, widths: &[usize]) -> Result<FileSurvey> {
        self.sender.enter(input)?;
        let mut survey = self.sender.survey(input, &self.records, widths)?;
        self.records.number(&mut survey);
        self.records.claim(&survey);
        Ok(survey)
    }

    /// Where each file goes on, or else why it is left out, up to the first that cannot be read. It is known which of them are
    /// `overtaken` by later files that are passed over.
    fn find_starts(
        &mut self,
        inputs: &[LoadInput],
        surveys: &[Result<FileSurvey>],
        overtaken: Vec<bool>,
    ) -> Vec<Result<FileRecord>> {
        let readable = surveys.iter().map_while(|survey| survey.as_ref().ok()).collect_vec();
        let mut starts = inputs.iter().zip(&readable).map(|(input, file)| self.find_start(input, file)).collect_vec();
        // The rows that a file has in the table stay too if it is left out, or is not reached.
        let mut is_followed = starts.len() < inputs.len();
        for (at, start) in starts.iter_mut().enumerate().rev() {
            let would_undo = |record: &FileRecord| {
                let is_resumed = record.note.sent.rows > 0;
                overtaken[at] && self.records.sends_again(readable[at], record)
                    || (is_followed || overtaken[at] && is_resumed) && record.note.old_rows > record.note.sent.rows
            };
            if start.as_ref().is_ok_and(would_undo) {
                *start = Err(anyhow!(WOULD_UNDO));
            }
            is_followed |= start.is_err();
        }
        starts
    }

    /// Finds where a file goes on. Fails if it is not clear which of its rows are new.
    fn find_start(&mut self, input: &LoadInput, survey: &FileSurvey) -> Result<FileRecord> {
        let mut record = match self.records.find(survey)? {
            Some(record) => record,
            None => self.begin(input, survey)?,
        };
        record.note.follows_answer |= self.assumption.is_some();
        self.has_old_rows |= record.note.old_rows > record.note.sent.rows;
        Ok(record)
    }

    /// The record of a file that is sent from its start.
    fn begin(&mut self, input: &LoadInput, survey: &FileSurvey) -> Result<FileRecord> {
        let is_unknown = self.label.is_none() && !self.records.knows(survey);
        ensure!(!is_unknown || !self.records.lacks_notes || self.assumption.is_some(), MAY_BE_LOADED);
        // Streams that are loaded at the same time have no place to tell them apart, and files of two machines may have one.
        let source = survey
            .place
            .map_or_else(|| input.to_string(), |place| format!("{} {:?}", place.location, survey.first_row));
        let source = format!("{} {:?} {source} {:?}", self.sender.table_origin, self.label, input.stream_digest());
        let mut record = self.records.begin(&source, self.sender.fields.len());
        record.note.old_rows = self.records.old_rows(survey, self.has_old_rows);
        if is_unknown && self.assumption == Some(UnrecordedFiles::Loaded) {
            record.note.sent.rows = survey.rows;
            record.note.stored = survey.rows;
        }
        Ok(record)
    }
}

/// Picks a label for `--again` that no earlier load has used, and tells the user.
fn new_label() -> u64 {
    let label = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    eprintln!("If this is interrupted, carry on with --again={label}");
    label
}
