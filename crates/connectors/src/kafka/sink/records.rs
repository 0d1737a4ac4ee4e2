//! The format of a sink's records, and how they add up to a view.
//!
//! ```text
//! {"reset":1000}                                                         on every partition
//! {"time":1000,"diff":1,"row":{"hub":7,"scans":120}}                     on the partition that its key chooses
//! {"complete":1000,"sealed":null,"partitions":3,"checksum":"5c1f...",    on every partition
//!  "partitioner":"murmur2"}
//! ```
//!
//! Rows are compared and summed as the very text that was sent, so nothing has to be parsed back into a value.

use std::borrow::Borrow;
use std::collections::HashMap;
use std::sync::Arc;

use deltaflow_catalog::{View, WindowBound};
use deltaflow_cluster::{ChangeSet, RowSorter, RowStore};
use deltaflow_codec::json::{self, Bigints, RowWriter};
use deltaflow_model::{Chunk, Code, CommitTime, Diff, Error, EventTime, Layout, Result, Value, ValueRef};
use deltaflow_scalar::text;
use serde::Deserialize;
use serde_json::value::RawValue;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::placement::Partitioner;

/// The columns in which a [`TopicSum`] keeps a subject: its key and its member.
const SUBJECT_LAYOUTS: [Layout; 2] = [Layout::Bytes; 2];
/// A [`TopicSum`] gives its changes to its sorter in chunks of about this size.
const SUM_CHUNK_BYTES: usize = 1 << 20;
/// What a change takes in memory besides its bytes, until it is in a chunk.
const CHANGE_OVERHEAD_BYTES: usize = 128;

/// The records of one Kafka transaction.
pub(super) struct SinkTransaction<Changes> {
    /// The time of a reset to begin with, which tells consumers to forget all earlier changes.
    pub reset: Option<CommitTime>,
    /// The changes, in ascending order of time.
    pub changes: Changes,
    pub mark: KafkaMark,
}

/// A record that says that the topic holds all of the view's changes up to a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct KafkaMark {
    pub complete: CommitTime,
    /// The view's sealed time in Unix milliseconds, if its tables limit lateness.
    sealed: Option<i64>,
    /// How many partitions the mark was sent to, or zero if it has not been sent yet.
    pub partitions: usize,
    /// How the changes before the mark were placed.
    pub partitioner: Partitioner,
    /// The checksum of the view's content at the time `complete`.
    pub checksum: u64,
    /// Whether a source of the view was failing or paused when the mark was sent. It is not read back.
    is_stale: bool,
}

/// The row or the error that a change record inserts or retracts, as the bytes that are sent.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct RecordSubject {
    pub key: Option<Vec<u8>>,
    /// The JSON member `"row":{...}` or `"error":"..."`.
    member: Vec<u8>,
}

pub(super) type Change = (RecordSubject, Diff);

/// A record that was read back from a sink's topic.
pub(super) enum ParsedRecord {
    Reset(CommitTime),
    Change(CommitTime, Change),
    Mark(KafkaMark),
}

/// Encodes the changes of one view as records.
pub(super) struct Encoder {
    view: Arc<View>,
    key: Vec<usize>,
}

/// The sum of a topic's changes since its last reset. Its partitions may be added in any interleaving. It may be as
/// large as the view, so it spills to the disk.
pub(super) struct TopicSum {
    store: RowStore,
    since: CommitTime,
    checksum: u64,
    sorter: RowSorter,
    /// The changes that are not in `sorter` yet, and their size.
    pending: Vec<([Value; 2], Diff)>,
    pending_bytes: usize,
}

impl Encoder {
    pub(super) fn new(view: Arc<View>, key: &[String]) -> Result<Self> {
        Ok(Self { key: key_columns(&view, key)?, view })
    }

    /// Encodes changes with the retractions first, so that a consumer that keeps one row for each key is left with the
    /// new row.
    pub(super) fn encode(&self, changes: &ChangeSet) -> impl Iterator<Item = Change> + use<'_> {
        let writer = RowWriter { fields: &self.view.fields, bigints: Bigints::Number };
        let of_row = move |rows: &Chunk, row| {
            let mut key = Vec::new();
            let mut member = b"\"row\":".to_vec();
            writer.object(rows, row, 0..rows.width(), &mut member);
            writer.object(rows, row, self.key.iter().copied(), &mut key);
            (RecordSubject { key: (!self.key.is_empty()).then_some(key), member }, rows.diffs()[row])
        };
        // The rows may be too many for memory, so they are read once for each sign.
        let of_sign = |sign: Diff| {
            changes.rows.stream_leading(self.view.fields.len()).flat_map(move |rows| {
                let rows = rows.filter(|row| rows.diffs()[row].signum() == sign);
                (0..rows.len()).map(move |row| of_row(&rows, row))
            })
        };
        let of_error = |(diff, error): (Diff, Error)| {
            let mut member = b"\"error\":".to_vec();
            json::any(&error.message, &mut member);
            (RecordSubject { key: None, member }, diff)
        };
        of_sign(-1).chain(of_sign(1)).chain(changes.errors.clone().into_iter().map(of_error))
    }
}

impl KafkaMark {
    /// A mark whose number of partitions is filled in when it is sent.
    pub(super) fn new(
        complete: CommitTime,
        sealed: Option<i64>,
        checksum: u64,
        is_stale: bool,
        partitioner: Partitioner,
    ) -> Self {
        Self { complete, sealed, partitions: 0, partitioner, checksum, is_stale }
    }
}

/// The positions in `view` of the columns with these `names`.
pub(super) fn key_columns(view: &View, names: &[String]) -> Result<Vec<usize>> {
    let position = |name: &String| {
        let missing = || Error::new(Code::UndefinedColumn, format!("the view no longer has a column \"{name}\""));
        view.fields.iter().position(|field| field.name == *name).ok_or_else(missing)
    };
    names.iter().map(position).collect()
}

/// The start of the window of a row that has been sent as this `json`, if it has the column of `view` that is its `bound`.
pub(super) fn window_start_in(json: &[u8], view: &View, bound: WindowBound) -> Option<EventTime> {
    let field = &view.fields[bound.column];
    let members: HashMap<String, &RawValue> = serde_json::from_slice(json).ok()?;
    let written: String = serde_json::from_str(members.get(&field.name)?.get()).ok()?;
    match text::parse(&written, field.ty, &mut Vec::new()) {
        Ok(ValueRef::Word(time)) => Some(EventTime(time).saturating_sub(bound.offset)),
        _ => None,
    }
}

/// The checksum of some changes. It is additive: the checksum of two sets of changes is the wrapping sum of theirs.
pub(super) fn checksum(changes: impl Iterator<Item = impl Borrow<Change>>) -> u64 {
    changes.fold(0, |sum, change| sum.wrapping_add(change.borrow().0.weighted_hash(change.borrow().1)))
}

impl RecordSubject {
    /// The partition for this subject. It depends only on the subject, so a row is retracted on the partition where it
    /// was inserted.
    pub(super) fn partition(&self, partitioner: Partitioner, partitions: usize) -> usize {
        partitioner.partition(self.key.as_ref().unwrap_or(&self.member), partitions)
    }

    /// The JSON of the row, unless this is an error.
    pub(super) fn row(&self) -> Option<&[u8]> {
        self.member.strip_prefix(b"\"row\":")
    }

    pub(super) fn value(&self, time: CommitTime, diff: Diff) -> Vec<u8> {
        [format!("{{\"time\":{time},\"diff\":{diff},").as_bytes(), &self.member, b"}"].concat()
    }

    fn weighted_hash(&self, copies: Diff) -> u64 {
        xxh3_64_with_seed(&self.member, self.key.as_deref().map_or(0, xxh3_64)).wrapping_mul(copies as u64)
    }
}

impl KafkaMark {
    pub(super) fn value(&self) -> String {
        let Self { complete, partitions, checksum, .. } = self;
        let sealed = serde_json::Value::from(self.sealed);
        let partitioner = self.partitioner.name();
        let stale = if self.is_stale { r#","stale":true"# } else { "" };
        format!(
            r#"{{"complete":{complete},"sealed":{sealed},"partitions":{partitions},"checksum":"{checksum:016x}","partitioner":"{partitioner}"{stale}}}"#
        )
    }
}

impl ParsedRecord {
    /// Parses a record, or returns `None` if no sink wrote it.
    pub(super) fn of(key: Option<&[u8]>, value: Option<&[u8]>) -> Option<Self> {
        #[derive(Deserialize)]
        struct SinkRecordJson<'a> {
            reset: Option<CommitTime>,
            time: Option<CommitTime>,
            diff: Option<Diff>,
            #[serde(borrow)]
            row: Option<&'a RawValue>,
            error: Option<&'a RawValue>,
            complete: Option<CommitTime>,
            sealed: Option<i64>,
            partitions: Option<usize>,
            checksum: Option<&'a str>,
            partitioner: Option<&'a str>,
        }
        let members: SinkRecordJson<'_> = serde_json::from_slice(value?).ok()?;
        let member = match members {
            SinkRecordJson { reset: Some(time), .. } => return Some(Self::Reset(time)),
            SinkRecordJson { complete: Some(complete), sealed, partitions, checksum: Some(digits), .. } => {
                let checksum = u64::from_str_radix(digits, 16).ok()?;
                return Some(Self::Mark(KafkaMark {
                    complete,
                    sealed,
                    partitions: partitions?,
                    partitioner: members.partitioner.map_or(Some(Partitioner::Xxh3), Partitioner::named)?,
                    checksum,
                    is_stale: false,
                }));
            }
            SinkRecordJson { row: Some(row), .. } => format!("\"row\":{row}"),
            SinkRecordJson { error, .. } => format!("\"error\":{}", error?),
        };
        let subject = RecordSubject { key: key.map(Vec::from), member: member.into() };
        Some(Self::Change(members.time?, (subject, members.diff?)))
    }
}

impl TopicSum {
    pub(super) fn new(store: RowStore) -> Self {
        let sorter = RowSorter::new(&store, &Chunk::empty(&SUBJECT_LAYOUTS));
        Self { store, since: CommitTime::default(), checksum: 0, sorter, pending: Vec::new(), pending_bytes: 0 }
    }

    pub(super) fn add(&mut self, record: ParsedRecord) {
        match record {
            ParsedRecord::Reset(time) if time > self.since => {
                *self = Self { since: time, ..Self::new(self.store.clone()) }
            }
            ParsedRecord::Change(time, change) if time >= self.since => self.change(change),
            _ => {}
        }
    }

    /// Returns the sum if it has this checksum. It does not if records are missing, as when the topic's retention has
    /// removed them.
    pub(super) fn with_checksum(self, checksum: u64) -> Option<Self> {
        (self.checksum == checksum).then_some(self)
    }

    /// Returns the changes that turn this sum into `content`, retractions first. For example, the sum `a × 2, b × 1`
    /// and the content `a × 1, c × 1` give `a × -1, b × -1, c × 1`.
    pub(super) fn difference(mut self, content: impl Iterator<Item = Change>) -> impl Iterator<Item = Change> {
        content.for_each(|(subject, copies)| self.change((subject, -copies)));
        self.flush();
        let excess = self.sorter.finish();
        let of_chunk = |rows: Chunk| {
            (0..rows.len()).map(move |row| {
                let [key, member] = [0, 1].map(|column| match rows.column(column).get(row) {
                    ValueRef::Bytes(bytes) => Some(bytes.to_vec()),
                    _ => None,
                });
                (RecordSubject { key, member: member.unwrap_or_default() }, -rows.diffs()[row])
            })
        };
        let of_sign = |sign: Diff| excess.stream().flat_map(of_chunk).filter(move |(_, diff)| diff.signum() == sign);
        of_sign(-1).chain(of_sign(1))
    }

    fn change(&mut self, (subject, diff): Change) {
        self.checksum = self.checksum.wrapping_add(subject.weighted_hash(diff));
        let RecordSubject { key, member } = subject;
        self.pending_bytes += CHANGE_OVERHEAD_BYTES + key.as_ref().map_or(0, Vec::len) + member.len();
        self.pending.push(([key.map_or(Value::Null, Value::Bytes), Value::Bytes(member)], diff));
        if self.pending_bytes >= SUM_CHUNK_BYTES {
            self.flush();
        }
    }

    fn flush(&mut self) {
        self.pending_bytes = 0;
        self.sorter.push(Chunk::from_rows(&SUBJECT_LAYOUTS, self.pending.drain(..)));
    }
}
