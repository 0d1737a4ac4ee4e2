//! Reads a file once to see what it holds, and once more to send the rows that follow its record.

use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use deltaflow_model::Field;
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use serde_json::json;
use tokio::task::block_in_place;
use xxhash_rust::xxh3::xxh3_64;

use super::batches::NDJSON;
use super::early::EarlyRequests;
use super::groups::{BatchGroup, GroupReader, HashedBatch};
use super::inputs::LoadInput;
use super::latest::LatestOldRows;
use super::queries::BatchQuery;
use super::records::{FileNote, FileOrigin, FilePlace, FileRecord, FileRecords, FileSurvey, HEAD_BYTES};
use super::rows::{FileReading, FileRows};
use super::summary::{RowsSummary, ValueHasher};
use super::tally::LoadTally;
use crate::producer::UploadOutcome;
use crate::{ApiClient, BatchProducer, BatchUpload, percent_encoded};

/// The number of digits after the tilde in a token that `CREATE TOKEN` made.
const SECRET_DIGITS: usize = 48;
/// A note has this much of the end of its file's path.
const TITLE_BYTES: usize = 60;
const CHANGED: &str = "the file changed while it was read. Run this again";

/// Sends files to one table.
pub(super) struct FileSender {
    pub client: ApiClient,
    pub table_origin: u64,
    pub fields: Vec<Field>,
    pub key: Vec<usize>,
    pub latest: LatestOldRows,
    pub reading: FileReading,
    /// The options of the file that was [entered](Self::enter) last.
    pub query: BatchQuery,
}

/// One file on its way.
struct FileTransfer<'a> {
    sender: &'a FileSender,
    /// The file's number among those of the command.
    file: usize,
    /// The record as it would be if the engine were told now.
    record: FileRecord,
    /// How many rows the file had when it was surveyed.
    length_rows: u64,
    /// The note that the engine has.
    recorded: FileNote,
    early: EarlyRequests,
    tally: LoadTally,
    bar: ProgressBar,
}

impl FileSender {
    /// Has what follows read with the values of the partitions that `input` is in.
    pub(super) fn enter(&mut self, input: &LoadInput) -> Result<()> {
        self.query.enter(input, &self.reading)
    }

    /// The producer of this `name`, at this `sequence`.
    fn producer(&self, name: &str, sequence: u64) -> BatchProducer {
        BatchProducer::at(self.client.clone(), owned_name(&self.client, name), sequence)
    }

    /// The path for a batch that has this `note`.
    fn path_with(&self, note: &FileNote) -> Result<String> {
        let load = percent_encoded(&format!("{}:{}", self.table_origin, serde_json::to_string(note)?));
        Ok(format!("{}&load={load}", self.query.path()))
    }

    fn hasher(&self) -> ValueHasher {
        ValueHasher::new(&self.fields, &self.key, &self.query)
    }

    /// The origin of `input`, whose first bytes have the hash `head`.
    fn origin(&self, input: &LoadInput, head: Option<u64>) -> FileOrigin {
        let hash = |json: serde_json::Value| xxh3_64(json.to_string().as_bytes());
        // Every machine sees the same objects.
        let sender =
            matches!(input, LoadInput::File(_)).then(|| (sysinfo::System::host_name().ok(), owner(&self.client)));
        FileOrigin {
            sender: hash(json!(sender)),
            head,
            stream: input.stream_digest(),
            partition_names: hash(self.query.defaults.keys().cloned().collect()),
            partition_values: hash(json!(self.query.defaults)),
        }
    }

    /// Reads all of `input`, which checks its checksums, and looks in it for the rows of the `records`. This blocks.
    pub(super) fn survey(&self, input: &LoadInput, records: &FileRecords, widths: &[usize]) -> Result<FileSurvey> {
        let (place, beginnings) = input.place(&records.lengths)?;
        if let Some(known) = place.and_then(|place| records.untouched(place)) {
            return Ok(known);
        }
        let origin = self.origin(input, beginnings.get(&HEAD_BYTES).copied());
        let versions = beginnings.into_values().chain(place.map(|place| place.version)).chain(input.stream_digest());
        let traces = versions.filter(|&version| records.has_trace(version)).collect();
        let mut survey = FileSurvey { place, traces, origin, ..FileSurvey::default() };
        let hasher = self.hasher();
        let mut summaries = Vec::from_iter(widths.iter().copied().map(RowsSummary::new));
        let bar = progress_bar()?.with_message("checked");
        for rows in self.reading.rows(input)? {
            let rows = rows?;
            if survey.rows == 0 {
                // Rows that cannot be decoded are reported when they are sent.
                survey.first_row =
                    hasher.hashes(&rows, &[self.fields.len()]).ok().and_then(|it| it[0].first().copied());
            }
            survey.rows += rows.rows as u64;
            let hashes = if widths.is_empty() { Vec::new() } else { hasher.hashes(&rows, widths)? };
            for (summary, hashes) in summaries.iter_mut().zip(hashes) {
                for hash in hashes {
                    summary.add(hash);
                    let traces = [hash, summary.digest].into_iter().chain(summary.possible_ends());
                    survey.traces.extend(traces.filter(|&trace| records.has_trace(trace)));
                }
            }
            bar.set_position((1000.0 * rows.progress) as u64);
        }
        Ok(survey)
    }

    /// Has the first `old_rows` of a numbered `input` replace the earlier rows of their keys. This blocks.
    pub(super) fn note_old_rows(
        &mut self,
        input: (usize, &LoadInput),
        old_rows: u64,
        may_be_malformed: bool,
    ) -> Result<()> {
        let hasher = self.hasher();
        self.latest.read(input, old_rows, &self.reading, &hasher, may_be_malformed || self.query.skips_bad_rows)
    }

    /// Sends the rows of a numbered `input` that follow those of its `record`.
    pub(super) async fn send(
        &self,
        (file, input): (usize, &LoadInput),
        survey: &FileSurvey,
        mut record: FileRecord,
    ) -> Result<LoadTally> {
        let recorded = record.note.clone();
        survey.place.into_iter().for_each(|place| record.note.visit(place));
        let tally = LoadTally::after(recorded.sent.rows, recorded.stored);
        let mut transfer = FileTransfer {
            sender: self,
            file,
            record,
            length_rows: survey.rows,
            recorded,
            early: EarlyRequests::default(),
            tally,
            bar: progress_bar()?,
        };
        if transfer.record.sequence == 0 || survey.rows > transfer.recorded.sent.rows {
            transfer.record.note.origin = survey.origin;
            transfer.send_rest(input, survey.place).await?;
        }
        transfer.record.note.is_finished = true;
        // A file of which no row is stored needs no record.
        if transfer.record.note != transfer.recorded && transfer.record.note.stored > 0 {
            transfer.deliver(NDJSON, Bytes::new(), &[], &[]).await??;
        }
        Ok(transfer.tally)
    }
}

impl FileTransfer<'_> {
    async fn send_rest(&mut self, input: &LoadInput, place: Option<FilePlace>) -> Result<()> {
        let title = input.to_string();
        self.record.note.title = title[title.ceil_char_boundary(title.len().saturating_sub(TITLE_BYTES))..].into();
        let before = self.recorded.sent.clone();
        let digest_before = (self.record.sequence > 0).then_some(before.digest);
        self.record.note.sent = RowsSummary::new(before.width);
        let batches = block_in_place(|| self.sender.reading.rows(input))?;
        let mut groups =
            GroupReader::start(batches, self.sender.hasher(), before.width, !self.sender.latest.is_empty());
        let mut next = groups.next().await?;
        'groups: while let Some(group) = next {
            next = groups.next().await?;
            // Going batch by batch is what finds and checks the end of the rows that were sent before.
            if self.record.note.sent.rows > before.rows && self.deliver_together(&group, next.as_ref()).await? {
                continue;
            }
            for batch in group.batches {
                let mut batch = batch.with_context(|| {
                    format!("{}, and the batch from row {} cannot be read", self.tally.so_far(), self.tally.passed + 1)
                })?;
                // Rows that have come since the survey are left for the next run, since the last may be half written.
                let surveyed_rows = (self.length_rows - self.record.note.sent.rows) as usize;
                let is_growing = batch.rows.rows > surveyed_rows;
                if is_growing {
                    ensure!(block_in_place(|| has_only_grown(input, place))?, CHANGED);
                    batch.hashes.truncate(surveyed_rows);
                    (batch.rows.rows, batch.rows.whole) = (surveyed_rows, None);
                }
                self.deliver_unsent(&batch, before.rows, digest_before).await?;
                if is_growing {
                    break 'groups;
                }
            }
        }
        ensure!(self.record.note.sent.rows >= self.length_rows, CHANGED);
        Ok(())
    }

    /// Delivers a `group` in one request, and sends the `next` early. Returns false if its batches must go one by one, and
    /// nothing has changed.
    async fn deliver_together(&mut self, group: &BatchGroup, next: Option<&BatchGroup>) -> Result<bool> {
        let sender = self.sender;
        let record = &self.record;
        let rows_left = |note: &FileNote| self.length_rows - note.sent.rows;
        let Some((content_type, body, hashes)) = group.together(rows_left(&record.note)) else { return Ok(false) };
        let producer = |ahead| sender.producer(&record.name, record.sequence + ahead);
        let mut note = self.note_after(&record.note, &hashes, 0);
        let note_hash = xxh3_64(serde_json::to_string(&note)?.as_bytes());
        let upload = BatchUpload { path: sender.path_with(&note)?, content_type, body: body.clone() };
        note.stored += hashes.len() as u64;
        let following = next.and_then(|next| next.together(rows_left(&note)));
        let following = following.map(|(_, body, hashes)| (self.note_after(&note, &hashes, 0), body));
        self.early.begin(&sender.client, producer(1), upload);
        if let Some((note, body)) = following {
            self.early.follow(
                producer(2),
                BatchUpload { path: sender.path_with(&note)?, content_type, body },
                note_hash,
            );
        }
        if self.deliver(content_type, body, &hashes, &Vec::from_iter(0..hashes.len())).await?.is_err() {
            return Ok(false);
        }
        for batch in group.batches.iter().flatten() {
            self.tally.empty += batch.rows.empty_rows as u64;
            self.show_progress(&batch.rows);
        }
        Ok(true)
    }

    /// The note of the batch that follows the note `before` with rows of these `hashes`, of which some are left out.
    fn note_after(&self, before: &FileNote, hashes: &[u64], replaced_rows: u64) -> FileNote {
        let mut note = before.clone();
        hashes.iter().for_each(|&hash| note.sent.add(hash));
        note.stored += replaced_rows;
        note.is_finished = note.sent.rows >= self.length_rows;
        note
    }

    /// Delivers the rows of a `batch` that follow the file's first `rows_before`, which must have this digest if one is known.
    async fn deliver_unsent(
        &mut self,
        batch: &HashedBatch,
        rows_before: u64,
        digest_before: Option<u64>,
    ) -> Result<()> {
        let HashedBatch { rows, hashes, keys } = batch;
        self.tally.empty += rows.empty_rows as u64;
        let sent = &mut self.record.note.sent;
        let first_row = sent.rows;
        let is_replaced = |row: usize| match keys.get(row) {
            Some(Ok(key)) => self.sender.latest.replaces(key, (self.file, first_row + row as u64)),
            _ => false,
        };
        let is_sent = Vec::from_iter((0..rows.rows).map(|row| !is_replaced(row)));
        let mut start = rows_before.saturating_sub(sent.rows).min(rows.rows as u64) as usize;
        hashes[..start].iter().for_each(|&hash| sent.add(hash));
        ensure!(sent.rows != rows_before || digest_before.is_none_or(|digest| sent.digest == digest), CHANGED);

        if let Some(body) = rows.whole.clone().filter(|_| start == 0 && rows.rows > 0)
            && self.deliver_among(rows, 0..rows.rows, body, hashes, &is_sent).await?.is_ok()
        {
            start = rows.rows;
        }
        for (count, body) in rows.parts(start) {
            self.deliver_among(rows, start..start + count, body, hashes, &is_sent).await??;
            start += count;
        }
        self.show_progress(rows);
        Ok(())
    }

    fn show_progress(&self, last: &FileRows) {
        self.bar.set_message(format!("{} rows", HumanCount(self.tally.passed)));
        self.bar.set_position((1000.0 * last.progress) as u64);
    }

    /// Delivers a `range` of some `rows`, which has this `body`, without the rows that are not to be sent.
    async fn deliver_among(
        &mut self,
        rows: &FileRows,
        range: Range<usize>,
        body: Bytes,
        hashes: &[u64],
        is_sent: &[bool],
    ) -> Result<Result<()>> {
        let sent = Vec::from_iter((0..range.len()).filter(|row| is_sent[range.start + row]));
        let body = match sent.len() {
            0 => Bytes::new(),
            count if count == range.len() => body,
            _ => rows.body_of(sent.iter().map(|row| range.start + row)),
        };
        self.deliver(rows.content_type, body, &hashes[range], &sent).await
    }

    /// Passes the next rows, which have these `hashes`, with the note that follows from them. The `body` has those of them
    /// that are `sent`, and the others count as stored. The inner error says that the body is too large, and that nothing has
    /// changed.
    async fn deliver(
        &mut self,
        content_type: &'static str,
        body: Bytes,
        hashes: &[u64],
        sent: &[usize],
    ) -> Result<Result<()>> {
        let replaced_rows = (hashes.len() - sent.len()) as u64;
        let mut note = self.note_after(&self.record.note, hashes, replaced_rows);
        let Self { sender, record, tally, bar, early, .. } = self;
        let path = sender.path_with(&note)? + if sent.is_empty() { "&op=mark" } else { "" };
        let upload = BatchUpload { path, content_type, body };
        let producer = sender.producer(&record.name, record.sequence + 1);
        let sending = format!("sending the batch from row {}", tally.passed + 1);
        let early = early.outcome(record.sequence + 1, &upload).await;
        let has_failed_early = matches!(early, Some(None));
        let outcome = match early.flatten() {
            Some(receipt) => Ok(UploadOutcome::Applied(receipt)),
            None => producer.offer_again(&upload).await,
        };
        let refused = match outcome.with_context(|| sending.clone())? {
            UploadOutcome::Applied(receipt) => {
                // A duplicate that answers the first attempt is the work of another run.
                if !receipt.duplicate || has_failed_early || producer.has_resent() {
                    tally.loaded += receipt.accepted + replaced_rows;
                    tally.expired += receipt.expired;
                }
                record.sequence += 1;
                note.stored += receipt.accepted;
                self.recorded = note.clone();
                receipt.refused
            }
            UploadOutcome::Refused(problem) if problem.code == "bad_row" && !sender.query.skips_bad_rows => {
                bar.suspend(|| tally.note(&problem.rows, sent));
                bail!("{}. Mend the file or add --skip-bad-rows, and run this again", tally.so_far());
            }
            UploadOutcome::Refused(problem) => {
                tally.loaded += replaced_rows;
                problem.rows
            }
            UploadOutcome::Conflict | UploadOutcome::AppliedLongAgo => {
                bail!("{}, and another load of this file has gone on from there. Run this again", tally.so_far())
            }
            UploadOutcome::TooLarge(refusal) => return Ok(Err(refusal.context(sending))),
        };
        bar.suspend(|| tally.note(&refused, sent));
        tally.passed += hashes.len() as u64;
        record.note = note;
        Ok(Ok(()))
    }
}

/// Whether `input` still begins with the bytes that it had when it was seen at `place`.
fn has_only_grown(input: &LoadInput, place: Option<FilePlace>) -> Result<bool> {
    let Some(FilePlace { length_bytes, version, .. }) = place else { return Ok(false) };
    Ok(input.place(&[length_bytes].into())?.1.get(&length_bytes) == Some(&version))
}

/// This `name` for a producer of the `client`'s. A role's token may use only names that begin with its own.
pub(super) fn owned_name(client: &ApiClient, name: &str) -> String {
    owner(client).map(|owner| format!("{owner}/")).unwrap_or_default() + name
}

fn owner(client: &ApiClient) -> Option<&str> {
    let (owner, secret) = client.token()?.split_once('~')?;
    (secret.len() == SECRET_DIGITS).then_some(owner)
}

pub(super) fn progress_bar() -> Result<ProgressBar> {
    Ok(ProgressBar::new(1000).with_style(ProgressStyle::with_template("{wide_bar} {percent:>3}% {msg}, {eta} left")?))
}
