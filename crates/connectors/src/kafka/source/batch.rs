//! Decodes a batch of records into rows to upsert, keys to delete, and reasons to refuse the other records. This module
//! does no I/O.
//!
//! Invariant: each record ends up in exactly one of the three, whatever its bytes, unless it is outdated.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use deltaflow_catalog::{Envelope, Inflow};
use deltaflow_codec::decode::{Decoded, Notations, Objects};
use deltaflow_model::{ADMISSION_WINDOW, Chunk, Code, CommitTime, Error, Op, Result, Table, Value};
use deltaflow_scalar::text::TimeFormat;
use itertools::Itertools;

use super::debezium::DebeziumEvents;
use super::held_rows::key_hash;
use super::history::EventFacts;
use super::offsets::Offsets;
use super::record_keys::{ForeignKeys, foreign_key};
use crate::kafka::registry::{AvroTranscoder, RecordPart};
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
    pub received: u32,
    /// What `now()` gave in the rows' defaults.
    pub now: CommitTime,
    /// The decoded rows, in the order in which they must be applied.
    pub runs: Vec<RowRun>,
    pub malformed: Malformed,
    /// The indexes of the updates that leave out some values, which the earlier row of their key has.
    partial: BTreeSet<u32>,
    /// The forms in which a record's key has not been that of its row.
    pub foreign_keys: ForeignKeys,
    /// Where each change event comes from, by its index.
    pub facts: FactsByRecord,
    /// The hash of the key of each partial update, by its index.
    pub partial_keys: BTreeMap<u32, u64>,
    /// The most that a partial update takes once it has all its values.
    max_row_bytes: usize,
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
#[derive(Clone, Copy, Default)]
pub(super) struct SourceRecord<'a> {
    pub partition: usize,
    pub offset: i64,
    pub key: Option<&'a [u8]>,
    pub value: Option<&'a [u8]>,
    pub context: RecordContext,
}

/// What is known of a record besides its key and its value.
#[derive(Clone, Copy, Default)]
pub(super) struct RecordContext {
    /// Whether it has the header by which Debezium marks the second half of a change of key.
    pub has_old_key: bool,
    /// Whether it has the header which says that a null is sent as null.
    pub keeps_nulls: bool,
    /// Whether it has the header that vouches for the shipped configuration of Debezium.
    pub is_as_shipped: bool,
    /// Whether it has the header that a keyed sink gives to its records.
    pub is_from_sink: bool,
    /// Whether it is in Avro, and its row has a field that may be null and has another default.
    pub has_nullable_default: bool,
    /// Whether compaction may have removed earlier records of its key before they were read.
    pub may_follow_compaction: bool,
    /// Whether it stands for missing offsets that may have held deletes.
    pub may_hide_deletes: bool,
    /// Whether a later event of its key has been applied, so that it has no effect.
    pub is_outdated: bool,
    /// Whether it is a tombstone whose key may not be that of its row.
    pub has_foreign_key: bool,
}

/// Raw records, stored end to end in one buffer.
#[derive(Clone, Default)]
pub(super) struct Records {
    bytes: Vec<u8>,
    /// Each record's partition, offset and context, and the ranges of `bytes` that hold its key and its value.
    index: Vec<(usize, i64, RecordContext, [Span; 2])>,
    /// If the records are in Avro, the ranges of `bytes` that hold each one's key and value as JSON, or why it has
    /// none.
    transcoded: Vec<Result<[Span; 2]>>,
}

/// The index in the batch of each refused record, with what is wrong with it.
type Malformed = Vec<(u32, Error)>;
type FactsByRecord = BTreeMap<u32, EventFacts>;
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
            partial: BTreeSet::new(),
            foreign_keys: ForeignKeys::default(),
            facts: BTreeMap::new(),
            partial_keys: BTreeMap::new(),
            max_row_bytes: table.max_row_bytes,
            offsets: Offsets::default(),
            records_behind: 0,
            topic_id: None,
        };
        batch.received = batch.decode_some(0..count, inflow, table, MAX_VALUE_BYTES);
        if batch.received < count {
            *records = batch.records.copy(batch.received..count);
            batch.records = batch.records.copy(0..batch.received);
        }
        let with_key =
            |at| Some((at, key_hash(&batch.decode_event(at, Op::Delete, &[], inflow, table)?, 0, &table.key)));
        batch.partial_keys = batch.partial_updates().filter_map(with_key).collect();
        batch.foreign_keys = ForeignKeys::among(&batch, inflow, table);
        batch
    }

    /// Refuses the tombstones whose keys have one of the `foreign` forms from the next decoding on. Returns whether it has any.
    pub(super) fn mark_foreign_keys(&mut self, foreign: ForeignKeys) -> bool {
        let is_doubtful = |&at: &u32| self.record(at).value.is_none() && self.key(at).is_some_and(|it| foreign.has(it));
        let doubtful = Vec::from_iter((0..self.received).filter(is_doubtful));
        doubtful.iter().for_each(|&at| self.records.index[at as usize].2.has_foreign_key = true);
        !doubtful.is_empty()
    }

    /// The key of the record at this index, as a tombstone's would be read.
    pub(super) fn key(&self, at: u32) -> Option<&[u8]> {
        self.records.json(at).ok()?[0]
    }

    /// How a plain record's values are written.
    pub(super) fn notations(&self, inflow: &Inflow) -> Notations {
        self.records.notations(inflow)
    }

    /// Leaves the record at this index out from the next decoding on.
    pub(super) fn mark_outdated(&mut self, at: u32) {
        self.records.index[at as usize].2.is_outdated = true;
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
        let reserved_bytes = self.partial_updates().count() * self.max_row_bytes;
        self.records.bytes() + self.runs.iter().map(|run| run.rows.heap_bytes()).sum::<usize>() + reserved_bytes
    }

    pub(super) fn record(&self, at: u32) -> SourceRecord<'_> {
        self.records.get(at)
    }

    /// For each record that came from the topic, the hash of its row's key, if that could be read.
    pub(super) fn keys(&self, table: &Table) -> Vec<Option<u64>> {
        let mut keys = vec![None; self.received as usize];
        self.partial_keys.iter().for_each(|(&at, &key)| keys[at as usize] = Some(key));
        for run in &self.runs {
            for (row, &at) in run.records.iter().enumerate() {
                keys[at as usize] = Some(key_hash(&run.rows, row, &table.key));
            }
        }
        keys
    }

    /// The refused records, each with the reason.
    pub(super) fn refusals(&self) -> impl Iterator<Item = (SourceRecord<'_>, &Error)> {
        self.malformed.iter().map(|(at, why)| (self.record(*at), why))
    }

    /// The index of each update that is refused for want of its earlier row.
    pub(super) fn partial_updates(&self) -> impl Iterator<Item = u32> {
        self.malformed.iter().map(|&(at, _)| at).filter(|at| self.partial.contains(at))
    }

    /// Decodes the change event at this index by itself, with the values of an `earlier` row where it has none. With
    /// `Op::Delete` it gives only the key.
    pub(super) fn decode_event(
        &self,
        at: u32,
        op: Op,
        earlier: &[Value],
        inflow: &Inflow,
        table: &Table,
    ) -> Option<Chunk> {
        let mut events = DebeziumEvents::new(inflow, !self.records.transcoded.is_empty());
        let (_, json, notations) = events.read(at, self.records.json(at).ok()?, self.records.get(at).context).ok()?;
        let mut objects = decoder(op, inflow, table, self.now);
        objects.set_earlier_row(earlier);
        objects.push(json, notations).ok()?;
        Some(objects.finish().rows).filter(|rows| !rows.is_empty())
    }

    /// Accepts some records that were refused, as these `upserts` of one row each.
    pub(super) fn accept(&mut self, upserts: BTreeMap<u32, Chunk>, table: &Table) {
        self.malformed.retain(|(at, _)| !upserts.contains_key(at));
        self.runs.extend(upserts.into_iter().map(|(at, rows)| RowRun { op: Op::Upsert, rows, records: vec![at] }));
        let [upserts, deletes] = [Op::Upsert, Op::Delete].map(|op| {
            let runs = self.runs.iter().filter(|run| run.op == op);
            let records = runs.clone().flat_map(|run| run.records.iter().copied());
            let (records, order): (Vec<u32>, Vec<u32>) = records.zip(0..).sorted_unstable().unzip();
            let parts = runs.map(|run| run.rows.clone()).chain([Chunk::empty(&table.layouts())]);
            RowRun { op, rows: Chunk::concat(&parts.collect_vec()).gather(&order), records }
        });
        self.runs = in_order(upserts, deletes, table);
        self.runs.retain(|run| !run.records.is_empty());
    }

    pub(super) fn refuse(&mut self, record: SourceRecord<'_>, why: Error) {
        self.malformed.push((self.records.len() as u32, why));
        self.records.push(record);
    }

    /// Decodes a range of the records. If the range is too large to decode, it is split in halves, until a record that
    /// is too large by itself is alone and can be refused. Stops early once the values have passed `max_bytes`, and
    /// returns the index after the last record that it has decoded.
    fn decode_some(&mut self, some: Range<u32>, inflow: &Inflow, table: &Table, max_bytes: usize) -> u32 {
        match self.records.decode(some.clone(), inflow, table, self.now, max_bytes, &mut self.partial) {
            Ok((runs, malformed, facts, end)) => {
                self.facts.extend(facts);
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

    pub(super) fn push(&mut self, SourceRecord { partition, offset, key, value, context }: SourceRecord<'_>) {
        let spans = [key, value].map(|part| self.keep(part));
        self.index.push((partition, offset, context, spans));
    }

    /// Adds an Avro record for `table`, with its JSON. Fails only if its schemas cannot be fetched.
    pub(super) fn push_avro(
        &mut self,
        mut record: SourceRecord<'_>,
        avro: &mut AvroTranscoder,
        inflow: &Inflow,
        table: &Table,
    ) -> Result<()> {
        let transcode = |avro: &mut AvroTranscoder, part, bytes: Option<&[u8]>| {
            bytes.map(|it| avro.transcode(part, it, max_record_bytes(table))).transpose()
        };
        let value = transcode(avro, RecordPart::Value, record.value)?.transpose();
        let schema = record.value.and_then(|value| avro.cached_schema(RecordPart::Value, value));
        record.context.has_nullable_default = schema.is_some_and(|schema| schema.has_nullable_default_in("after"));
        // A key that is not Avro is read as it would be beside JSON. The registry is asked again for each record whose schema it
        // lacks, so a key that is only to be compared with its row is left out if that may happen.
        let may_delete = record.value.is_none() || inflow.envelope == Envelope::Debezium;
        let is_cheap = |key: &[u8]| {
            self.len() == 0 || key.first() != Some(&0) || avro.cached_schema(RecordPart::Key, key).is_some()
        };
        let raw_key = record.key.filter(|key| may_delete || takes_deletes(table) && is_cheap(key));
        let key = transcode(avro, RecordPart::Key, raw_key)?.and_then(Result::ok);
        let spans = value.map(|value| [key.as_deref().or(raw_key), value.as_deref()].map(|part| self.keep(part)));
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
            self.transcoded.get(at as usize).cloned().unwrap_or_else(|| Ok(self.index[at as usize].3.clone()))?;
        Ok(spans.map(|span| Some(&self.bytes[span?])))
    }

    fn get(&self, at: u32) -> SourceRecord<'_> {
        let (partition, offset, context, spans) = self.index[at as usize].clone();
        let [key, value] = spans.map(|span| Some(&self.bytes[span?]));
        SourceRecord { partition, offset, key, value, context }
    }

    fn notations(&self, inflow: &Inflow) -> Notations {
        match self.transcoded.is_empty() {
            true => Notations::plain(inflow.epoch_unit),
            false => Notations::of_avro(inflow.epoch_unit),
        }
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
        partial: &mut BTreeSet<u32>,
    ) -> Result<(Vec<RowRun>, Malformed, FactsByRecord, u32)> {
        let mut builders = [Op::Upsert, Op::Delete].map(|op| (op, decoder(op, inflow, table, now), Vec::new()));
        let plain = self.notations(inflow);
        let mut malformed = Vec::new();
        let mut partial_updates = Vec::new();
        let mut events = DebeziumEvents::new(inflow, !self.transcoded.is_empty());
        // Sort each record into the upserts, the deletes or the refused.
        let mut end = some.end;
        for at in some {
            let value_bytes: usize = builders.iter().map(|(_, objects, _)| objects.value_bytes()).sum();
            if value_bytes + partial_updates.len() * table.max_row_bytes > max_bytes {
                end = at;
                break;
            }
            let record = self.get(at);
            if record.context.is_outdated {
                continue;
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
                _ if record.context.has_foreign_key => Err(foreign_key()),
                (Envelope::Debezium, _, _) => events.read(at, [key, value], record.context),
                (Envelope::Json, _, Some(value)) => Ok((Op::Upsert, value, &plain)),
                (Envelope::Json, Some(key), None) if takes_deletes(table) => Ok((Op::Delete, key, &plain)),
                (Envelope::Json, _, None) => {
                    Err(bad("the record is a tombstone, and the table takes no deletes by key"))
                }
            };
            match change {
                Ok((op, json, notations)) => {
                    let (_, objects, records) = &mut builders[op as usize];
                    objects.push(json, notations)?;
                    records.push(at);
                    partial_updates.extend(objects.lacks_earlier_row().then_some(at));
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
        let facts = events.facts;
        partial.extend(partial_updates);
        Ok((in_order(upserts, deletes, table), malformed, facts, end))
    }
}

pub(super) fn takes_deletes(table: &Table) -> bool {
    !table.key.is_empty() && !table.append_only
}

pub(super) fn decoder<'a>(op: Op, inflow: &Inflow, table: &'a Table, now: CommitTime) -> Objects<'a> {
    let mut objects = Objects::new(table, op);
    objects.set_now(now);
    objects.set_times(TimeFormat { date_order: inflow.date_order, epoch_unit: inflow.epoch_unit, zone: None });
    objects
}

pub(super) fn max_record_bytes(table: &Table) -> usize {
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
    // With versions every change counts, and a tombstone can keep its place among the upserts.
    if table.versioning.is_some() {
        let records = upserts.records.iter().chain(&deletes.records).copied();
        let (records, order): (Vec<u32>, Vec<u32>) = records.zip(0..).sorted_unstable().unzip();
        let rows = Chunk::concat(&[upserts.rows, table.changes_of(Op::Delete, deletes.rows)]).gather(&order);
        return vec![RowRun { op: Op::Upsert, rows, records }];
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
