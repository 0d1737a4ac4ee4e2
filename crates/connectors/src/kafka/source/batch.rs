//! Turns some records into rows to upsert, keys to delete, and reasons to refuse the rest. No I/O in here.
//!
//! Invariant: each record ends up in exactly one of the three, whatever its bytes, so none can stop a source.

use std::ops::Range;

use deltaflow_catalog::{Envelope, Inflow};
use deltaflow_codec::decode::{Decoded, Notations, Objects};
use deltaflow_model::{Chunk, Code, Error, Op, Result, Table};

use super::Offsets;
use super::debezium::DebeziumEvents;
use crate::refused::SourceRecord;

/// A record is refused unread if it is this many times larger than a row may be. A change event holds the row twice,
/// with its names and its schema.
const RECORD_BYTES_PER_ROW_BYTE: usize = 4;

pub(super) struct SourceBatch {
    /// Kept until the commit, since a row may yet turn out to be late.
    records: Records,
    /// In the order in which they apply.
    pub runs: Vec<RowRun>,
    pub malformed: Malformed,
    /// Those after it.
    pub offsets: Offsets,
    pub records_behind: u64,
}

pub(super) struct RowRun {
    pub op: Op,
    pub rows: Chunk,
    /// The one that each row came from.
    pub records: Vec<u32>,
}

/// Records, end to end in one buffer.
#[derive(Default)]
pub(super) struct Records {
    bytes: Vec<u8>,
    /// The partition, the offset, and where the key and the value are.
    index: Vec<(usize, i64, [Span; 2])>,
}

/// Records by their place in a piece, and what is wrong with each.
type Malformed = Vec<(u32, Error)>;
type Span = Option<Range<usize>>;

impl SourceBatch {
    pub(super) fn decode(records: Records, inflow: &Inflow, table: &Table, offsets: Offsets, behind: u64) -> Self {
        let mut batch = Self { records, runs: Vec::new(), malformed: Vec::new(), offsets, records_behind: behind };
        batch.decode_some(0..batch.records.len() as u32, inflow, table);
        batch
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

    /// Records that come to too much are taken by halves, until the one that is to blame stands alone.
    fn decode_some(&mut self, some: Range<u32>, inflow: &Inflow, table: &Table) {
        match self.records.decode(some.clone(), inflow, table) {
            Ok((runs, malformed)) => {
                self.runs.extend(runs.into_iter().filter(|run| !run.records.is_empty()));
                self.malformed.extend(malformed);
            }
            Err(error) if some.len() == 1 => self.malformed.push((some.start, error)),
            Err(_) => {
                let middle = some.start.midpoint(some.end);
                self.decode_some(some.start..middle, inflow, table);
                self.decode_some(middle..some.end, inflow, table);
            }
        }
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
        let keep = |part: Option<&[u8]>| {
            let start = self.bytes.len();
            self.bytes.extend_from_slice(part?);
            Some(start..self.bytes.len())
        };
        self.index.push((partition, offset, [key, value].map(keep)));
    }

    fn get(&self, at: u32) -> SourceRecord<'_> {
        let (partition, offset, spans) = self.index[at as usize].clone();
        let [key, value] = spans.map(|span| Some(&self.bytes[span?]));
        SourceRecord { partition, offset, key, value }
    }

    fn decode(&self, some: Range<u32>, inflow: &Inflow, table: &Table) -> Result<(Vec<RowRun>, Malformed)> {
        let mut builders = [Op::Upsert, Op::Delete].map(|op| (op, Objects::new(table, op), Vec::new()));
        let (plain, mut malformed) = (Notations::plain(inflow.epoch_unit), Vec::new());
        let mut events = DebeziumEvents::new(inflow.epoch_unit);
        let max_record_bytes = RECORD_BYTES_PER_ROW_BYTE * table.max_row_bytes.max(Table::DEFAULT_MAX_ROW_BYTES);
        for at in some {
            let SourceRecord { key, value, .. } = self.get(at);
            let record_bytes = key.map_or(0, <[u8]>::len) + value.map_or(0, <[u8]>::len);
            let change = match (inflow.envelope, key, value) {
                _ if record_bytes > max_record_bytes => Err(table.row_too_large()),
                (_, None, None) => Err(bad("the record has neither a key nor a value")),
                (Envelope::Debezium, _, _) => events.read(key, value),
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
        let [upserts, deletes] = builders.map(|(op, objects, mut records)| {
            let Decoded { rows, malformed: faults } = objects.finish();
            for (row, fault) in faults {
                malformed.push((std::mem::replace(&mut records[row as usize], u32::MAX), bad(fault)));
            }
            records.retain(|&at| at != u32::MAX);
            RowRun { op, rows, records }
        });
        Ok((in_order(upserts, deletes, table), malformed))
    }
}

/// Three runs have the effect of any interleaving: the upserts that a delete follows, the deletes, and the other upserts.
fn in_order(upserts: RowRun, deletes: RowRun, table: &Table) -> Vec<RowRun> {
    if deletes.records.is_empty() {
        return vec![upserts];
    }
    let (keys, groups) = Chunk::concat(&[upserts.rows.clone(), deletes.rows.clone()]).group(table.key.iter().copied());
    let mut last_delete = vec![0; keys.len()];
    for (&key, &at) in groups[upserts.records.len()..].iter().zip(&deletes.records) {
        last_delete[key as usize] = at;
    }
    let is_undone = |&row: &u32| upserts.records[row as usize] < last_delete[groups[row as usize] as usize];
    let (undone, lasting): (Vec<u32>, Vec<u32>) = upserts.rows.positions().partition(is_undone);
    let pick = |rows: &[u32]| {
        let records = rows.iter().map(|&row| upserts.records[row as usize]).collect();
        RowRun { op: Op::Upsert, rows: upserts.rows.gather(rows), records }
    };
    vec![pick(&undone), deletes, pick(&lasting)]
}

pub(super) fn bad(fault: impl Into<String>) -> Error {
    Error::new(Code::BadRow, fault)
}
