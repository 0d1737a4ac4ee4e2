//! Decodes a batch of records into rows to upsert, keys to delete, and reasons to refuse the other records. This module
//! does no I/O.
//!
//! Invariant: each record ends up in exactly one of the three, whatever its bytes, so no record can stop a source.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use deltaflow_catalog::{Envelope, Inflow};
use deltaflow_codec::decode::{Decoded, Notations, Objects};
use deltaflow_model::{ADMISSION_WINDOW, Chunk, Code, CommitTime, Error, Op, Result, Table, Value};
use serde::de::IgnoredAny;

use super::debezium::{DebeziumEvents, PartialUpdates};
use super::offsets::Offsets;
use crate::kafka::registry::AvroTranscoder;
use crate::refused::{RefusedRecord, bad};

/// A record is refused unread if it is this many times larger than a row may be. A change event holds the row twice,
/// with its names and its schema.
const RECORD_BYTES_PER_ROW_BYTE: usize = 4;
/// Small records may make large values, by a default or a padded `char`, so a batch ends with the record that takes its
/// values past this size. That is twice what a reader gathers at once, so ordinary records are not divided.
const MAX_VALUE_BYTES: usize = 4 << 20;

/// Consecutive records of a topic, decoded and ready to commit.
#[derive(Clone)]
pub(super) struct SourceBatch {
    /// The raw records. They are kept until the commit, since the log may still refuse a row as late.
    records: Records,
    /// How many of the records came from the topic. The others stand for offsets that were lost.
    received: u32,
    /// What `now()` gave in the rows' defaults.
    pub now: CommitTime,
    /// The decoded rows, in the order in which they must be applied.
    pub runs: Vec<RowRun>,
    pub malformed: Malformed,
    pub partial: PartialUpdates,
    /// The offsets that follow the batch's last records.
    pub offsets: Offsets,
    /// How many records the topic held beyond those offsets.
    pub records_behind: u64,
    /// The id of the topic, if the brokers have given it.
    pub topic_id: Option<String>,
}

/// Rows that are all upserts or all deletes.
#[derive(Clone)]
pub(super) struct RowRun {
    pub op: Op,
    pub rows: Chunk,
    /// For each row, the index in the batch of the record that it came from.
    pub records: Vec<u32>,
}

/// One record as a source received it, with its position in the topic.
#[derive(Clone, Copy)]
pub(super) struct SourceRecord<'a> {
    pub partition: usize,
    pub offset: i64,
    pub key: Option<&'a [u8]>,
    pub value: Option<&'a [u8]>,
}

/// Raw records, stored end to end in one buffer.
#[derive(Clone, Default)]
pub(super) struct Records {
    bytes: Vec<u8>,
    /// Each record's partition and offset, and the ranges of `bytes` that hold its key and its value.
    index: Vec<(usize, i64, [Span; 2])>,
    /// If the records are in Avro, the ranges of `bytes` that hold each one's key and value as JSON, or why it has
    /// none.
    transcoded: Vec<Result<[Span; 2]>>,
}

/// The index in the batch of each refused record, with what is wrong with it.
type Malformed = Vec<(u32, Error)>;
type Span = Option<Range<usize>>;

impl SourceBatch {
    /// Takes as many of the first `records` as fit a batch, and at least one if there is any. The caller sets its offsets.
    pub(super) fn decode(records: &mut Records, inflow: &Inflow, table: &Table, now: CommitTime) -> Self {
        let count = records.len() as u32;
        let mut batch = Self {
            records: std::mem::take(records),
            received: 0,
            now,
            runs: Vec::new(),
            malformed: Vec::new(),
            partial: PartialUpdates::default(),
            offsets: Offsets::default(),
            records_behind: 0,
            topic_id: None,
        };
        batch.received = batch.decode_some(0..count, inflow, table, MAX_VALUE_BYTES);
        if batch.received < count {
            *records = batch.records.copy(batch.received..count);
            batch.records = batch.records.copy(0..batch.received);
        }
        batch
    }

    /// Whether the log's time has gone far beyond that of the rows' defaults, as it does when an outage ends. A row whose
    /// event time is `DEFAULT now()` would then seem late.
    pub(super) fn has_stale_defaults(&self, table: &Table, now: CommitTime) -> bool {
        !table.defaults.is_empty() && now.since(self.now) > ADMISSION_WINDOW
    }

    /// Decodes the records of `batches` again, with their defaults as of `now`. Fails if that would make them several times
    /// as large. The source then starts again from its committed offsets, and makes smaller batches.
    pub(super) fn decode_again(batches: &mut [Self], inflow: &Inflow, table: &Table, now: CommitTime) -> Result<()> {
        // A default whose size is left to chance must not pass this in the ordinary course.
        let mut room_bytes = 2 * (batches.iter().map(Self::bytes).sum::<usize>() + MAX_VALUE_BYTES);
        for batch in batches {
            batch.now = now;
            batch.runs.clear();
            batch.malformed.retain(|&(at, _)| at >= batch.received);
            if batch.decode_some(0..batch.received, inflow, table, room_bytes) < batch.received {
                return Err(Error::new(Code::Unavailable, "its table's defaults have grown, so it reads again"));
            }
            room_bytes = room_bytes.saturating_sub(batch.bytes());
        }
        Ok(())
    }

    pub(super) fn bytes(&self) -> usize {
        self.records.bytes() + self.runs.iter().map(|run| run.rows.heap_bytes()).sum::<usize>()
    }

    pub(super) fn record(&self, at: u32) -> SourceRecord<'_> {
        self.records.get(at)
    }

    pub(super) fn refuse(&mut self, record: SourceRecord<'_>, why: Error) {
        self.malformed.push((self.records.len() as u32, why));
        self.records.push(record);
    }

    /// Takes the rows of these records out of the runs, and refuses the records.
    pub(super) fn refuse_rows(&mut self, refused: Malformed) {
        let records = BTreeSet::from_iter(refused.iter().map(|&(at, _)| at));
        for run in self.runs.iter_mut().filter(|run| run.records.iter().any(|at| records.contains(at))) {
            run.rows = run.rows.filter(|row| !records.contains(&run.records[row]));
            run.records.retain(|at| !records.contains(at));
        }
        self.runs.retain(|run| !run.records.is_empty());
        self.malformed.extend(refused);
    }

    /// How many members the row of a change event has, including those that name no column.
    pub(super) fn count_members(&self, at: u32) -> usize {
        const WAS_DECODED: &str = "the record has become a row";
        let [key, value] = self.records.json(at).expect(WAS_DECODED);
        let mut partial = PartialUpdates::default();
        let (_, row, _) = DebeziumEvents::new(None, &mut partial).read(at, key, value).expect(WAS_DECODED);
        serde_json::from_slice::<BTreeMap<String, IgnoredAny>>(row).map_or(1, |members| members.len())
    }

    /// Decodes a range of the records. If the range is too large to decode, it is split in halves, until a record that
    /// is too large by itself is alone and can be refused. Stops early once the values have passed `max_bytes`, and
    /// returns the index after the last record that it has decoded.
    fn decode_some(&mut self, some: Range<u32>, inflow: &Inflow, table: &Table, max_bytes: usize) -> u32 {
        match self.records.decode(some.clone(), inflow, table, self.now, max_bytes, &mut self.partial) {
            Ok((runs, malformed, end)) => {
                self.runs.extend(runs.into_iter().filter(|run| !run.records.is_empty()));
                self.malformed.extend(malformed);
                end
            }
            Err(error) if some.len() == 1 => {
                self.malformed.push((some.start, error));
                some.end
            }
            Err(_) => {
                let middle = some.start.midpoint(some.end);
                let bytes_before = self.bytes();
                let end = self.decode_some(some.start..middle, inflow, table, max_bytes);
                match max_bytes.checked_sub(self.bytes() - bytes_before) {
                    Some(left_bytes) if end == middle => self.decode_some(middle..some.end, inflow, table, left_bytes),
                    _ => end,
                }
            }
        }
    }
}

impl<'a> SourceRecord<'a> {
    pub(super) fn refused(self, why: &'a Error) -> RefusedRecord<'a> {
        let origin = [self.partition as i64, self.offset].map(Value::Word);
        RefusedRecord { origin, key: self.key, value: self.value, why }
    }
}

impl Records {
    pub(super) fn len(&self) -> usize {
        self.index.len()
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes.len()
    }

    pub(super) fn push(&mut self, SourceRecord { partition, offset, key, value }: SourceRecord<'_>) {
        let spans = [key, value].map(|part| self.keep(part));
        self.index.push((partition, offset, spans));
    }

    /// Adds an Avro record for `table`, with its JSON. Fails only if its schemas cannot be fetched.
    pub(super) fn push_avro(
        &mut self,
        record: SourceRecord<'_>,
        avro: &mut AvroTranscoder,
        inflow: &Inflow,
        table: &Table,
    ) -> Result<()> {
        let mut transcode =
            |part: Option<&[u8]>| part.map(|part| avro.transcode(part, max_record_bytes(table))).transpose();
        let value = transcode(record.value)?.transpose();
        // Only a delete needs its key. A key that is not Avro is read as it would be beside JSON.
        let may_delete = record.value.is_none() || inflow.envelope == Envelope::Debezium;
        let key = transcode(record.key.filter(|_| may_delete))?.and_then(Result::ok);
        let spans = value.map(|value| [key.as_deref().or(record.key), value.as_deref()].map(|part| self.keep(part)));
        self.transcoded.push(spans);
        self.push(record);
        Ok(())
    }

    fn copy(&self, some: Range<u32>) -> Self {
        let mut copy = Self::default();
        for at in some {
            if !self.transcoded.is_empty() {
                let spans = self.json(at).map(|parts| parts.map(|part| copy.keep(part)));
                copy.transcoded.push(spans);
            }
            copy.push(self.get(at));
        }
        copy
    }

    fn keep(&mut self, part: Option<&[u8]>) -> Span {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(part?);
        Some(start..self.bytes.len())
    }

    /// Returns a record's key and value as JSON.
    fn json(&self, at: u32) -> Result<[Option<&[u8]>; 2]> {
        let spans =
            self.transcoded.get(at as usize).cloned().unwrap_or_else(|| Ok(self.index[at as usize].2.clone()))?;
        Ok(spans.map(|span| Some(&self.bytes[span?])))
    }

    fn get(&self, at: u32) -> SourceRecord<'_> {
        let (partition, offset, spans) = self.index[at as usize].clone();
        let [key, value] = spans.map(|span| Some(&self.bytes[span?]));
        SourceRecord { partition, offset, key, value }
    }

    /// Decodes a range of the records until their values have passed `max_bytes`, and also returns the index at which it
    /// stopped. Fails only if their rows together are too large.
    fn decode(
        &self,
        some: Range<u32>,
        inflow: &Inflow,
        table: &Table,
        now: CommitTime,
        max_bytes: usize,
        partial: &mut PartialUpdates,
    ) -> Result<(Vec<RowRun>, Malformed, u32)> {
        let mut builders = [Op::Upsert, Op::Delete].map(|op| (op, Objects::new(table, op), Vec::new()));
        builders.iter_mut().for_each(|(_, objects, _)| objects.set_now(now));
        // Avro has no type for JSON, so as in Debezium's events, a string holds it.
        let plain = match self.transcoded.is_empty() {
            true => Notations::plain(inflow.epoch_unit),
            false => Notations::of_debezium(inflow.epoch_unit, Vec::new()),
        };
        let mut malformed = Vec::new();
        let mut events = DebeziumEvents::new(inflow.epoch_unit, partial);
        // Sort each record into the upserts, the deletes or the refused.
        let mut end = some.end;
        for at in some {
            if builders.iter().map(|(_, objects, _)| objects.value_bytes()).sum::<usize>() > max_bytes {
                end = at;
                break;
            }
            let [key, value] = match self.json(at) {
                Ok(parts) => parts,
                Err(error) => {
                    malformed.push((at, error));
                    continue;
                }
            };
            let record_bytes = key.map_or(0, <[u8]>::len) + value.map_or(0, <[u8]>::len);
            let change = match (inflow.envelope, key, value) {
                _ if record_bytes > max_record_bytes(table) => Err(table.row_too_large()),
                (_, None, None) => Err(bad("the record has neither a key nor a value")),
                (Envelope::Debezium, _, _) => events.read(at, key, value),
                (Envelope::Json, _, Some(value)) => Ok((Op::Upsert, value, &plain)),
                (Envelope::Json, Some(key), None) if !table.key.is_empty() && !table.append_only => {
                    Ok((Op::Delete, key, &plain))
                }
                (Envelope::Json, _, None) => {
                    Err(bad("the record is a tombstone, and the table takes no deletes by key"))
                }
            };
            match change {
                Ok((op, json, notations)) => {
                    let (_, objects, records) = &mut builders[op as usize];
                    objects.push(json, notations)?;
                    records.push(at);
                }
                Err(error) => malformed.push((at, error)),
            }
        }
        // Move the records whose rows turned out to be malformed to the refused. `u32::MAX` marks them for removal.
        let [upserts, deletes] = builders.map(|(op, objects, mut records)| {
            let Decoded { rows, malformed: faults } = objects.finish();
            for (row, fault) in faults {
                malformed.push((std::mem::replace(&mut records[row as usize], u32::MAX), bad(fault)));
            }
            records.retain(|&at| at != u32::MAX);
            RowRun { op, rows, records }
        });
        Ok((in_order(upserts, deletes, table), malformed, end))
    }
}

fn max_record_bytes(table: &Table) -> usize {
    RECORD_BYTES_PER_ROW_BYTE * table.max_row_bytes.max(Table::DEFAULT_MAX_ROW_BYTES)
}

/// Arranges upserts and deletes into at most three runs that have the effect of their original interleaving: the
/// upserts that a delete of the same key follows, the deletes, and the other upserts.
///
/// For example, `upsert a, upsert b, delete a, upsert a` becomes `[upsert a]`, `[delete a]`, `[upsert b, upsert a]`.
fn in_order(upserts: RowRun, deletes: RowRun, table: &Table) -> Vec<RowRun> {
    debug_assert!(deletes.records.is_sorted(), "deletes must be in the order of their records");
    if deletes.records.is_empty() {
        return vec![upserts];
    }
    // Number the distinct keys, and find the record of each key's last delete.
    let (keys, groups) = Chunk::concat(&[upserts.rows.clone(), deletes.rows.clone()]).group(table.key.iter().copied());
    let mut last_delete = vec![0; keys.len()];
    for (&key, &at) in groups[upserts.records.len()..].iter().zip(&deletes.records) {
        last_delete[key as usize] = at;
    }
    // Split the upserts by whether a later record deletes their key.
    let is_undone = |&row: &u32| upserts.records[row as usize] < last_delete[groups[row as usize] as usize];
    let (undone, lasting): (Vec<u32>, Vec<u32>) = upserts.rows.positions().partition(is_undone);
    let pick = |rows: &[u32]| {
        let records = rows.iter().map(|&row| upserts.records[row as usize]).collect();
        RowRun { op: Op::Upsert, rows: upserts.rows.gather(rows), records }
    };
    vec![pick(&undone), deletes, pick(&lasting)]
}
