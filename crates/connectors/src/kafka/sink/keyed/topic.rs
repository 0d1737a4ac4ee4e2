//! Writes the records of a keyed sink with their headers, and reads them back. Everything here blocks, apart from
//! [`check_placement`] and [`read_rows`].
//!
//! ```text
//! deltaflow-time:  1798761600050                the commit time of the change
//! deltaflow-state: 5c1f0b7a9e44d213 0 19 44     the partition's checksum so far, and where the value holds the new row
//! deltaflow-placement: murmur2 6                how keys are placed, and among how many partitions
//! deltaflow-window: 0e93a1c47b2d6f58            the final window of the new row, if it has one
//! deltaflow-window-start: 1798758000000000      the start of that window, in Unix microseconds
//! ```

use std::collections::BTreeMap;
use std::ffi::CStr;
use std::sync::Arc;

use deltaflow_catalog::Connector;
use deltaflow_model::{Code, CommitTime, Error, EventTime, Result};
use foldhash::HashSet;
use itertools::Itertools;
use rdkafka::Message;
use rdkafka::message::{BorrowedMessage, Header, OwnedHeaders};

use super::difference::{KeyedChange, KeyedRows, ViewScope, WindowId};
use super::format::{KeyedEncoder, RowPlace};
use crate::kafka::client::{Consumer, describe_cleanup};
use crate::kafka::headers::{TIME_HEADER, header};
use crate::kafka::sink::placement::{KeyPlacement, Partitioner, repartitioned};
use crate::kafka::sink::replay;
use crate::kafka::sink::topic_producer::TopicProducer;

const STATE_HEADER: &CStr = c"deltaflow-state";
const PLACEMENT_HEADER: &CStr = c"deltaflow-placement";
const WINDOW_HEADER: &CStr = c"deltaflow-window";
const START_HEADER: &CStr = c"deltaflow-window-start";

/// A topic that this instance alone may write to.
pub(super) struct KeyedTopic {
    producer: TopicProducer,
    encoder: Arc<KeyedEncoder>,
    placement: KeyPlacement,
    /// Whether the topic has records, and none says among how many partitions it was placed.
    is_placement_assumed: bool,
    /// The checksum in the last record of each partition.
    checksums: Vec<u64>,
    /// What must be added to the next record's checksum, so that the partitions add up to the rows that the topic
    /// holds, apart from the final windows that have expired.
    correction: u64,
    last_time: CommitTime,
    /// The partitions that had no record when the topic was acquired, until the checksum is known to be right. Their
    /// checksums may have expired with their records.
    unconfirmed: Vec<usize>,
}

/// What a pass over the whole topic has found.
pub(super) struct TopicContent {
    /// The last row of each key in the view's scope.
    pub rows: KeyedRows,
    /// Whether the topic has the tombstone of a key that the view writes in other bytes.
    pub has_former_key: bool,
    /// The time of each partition's first record.
    first_times: BTreeMap<usize, CommitTime>,
    encoder: Arc<KeyedEncoder>,
    scope: Option<ViewScope>,
}

/// What the headers of a record say.
struct RecordHeaders {
    time: CommitTime,
    checksum: u64,
    place: Option<RowPlace>,
    placement: Option<KeyPlacement>,
    window: Option<WindowId>,
}

impl KeyedTopic {
    /// Fences every earlier producer of the sink's topic, and reads the last record of each partition. Fails if one of
    /// those was placed among another number of partitions.
    pub(super) fn acquire(sink: &Connector, encoder: Arc<KeyedEncoder>) -> Result<Self> {
        let producer = TopicProducer::acquire(sink)?;
        let lasts = replay::last_of_each_partition(sink, RecordHeaders::of)?;
        let checksums = lasts.iter().map(|last| last.as_ref().map_or(0, |it| it.checksum)).collect();
        let last_time = lasts.iter().flatten().map(|last| last.time).max().unwrap_or_default();
        let unconfirmed = lasts.iter().positions(Option::is_none).collect();
        let stated = || lasts.iter().flatten().filter_map(|last| last.placement);
        let is_placement_assumed = stated().next().is_none() && lasts.iter().any(Option::is_some);
        let unstated = if is_placement_assumed { Partitioner::Xxh3 } else { Partitioner::default() };
        let partitioner = stated().next().map_or(unstated, |it| it.partitioner);
        let placement = KeyPlacement { partitioner, partitions: lasts.len() };
        if stated().any(|it| it != placement) {
            return Err(repartitioned(placement.partitions));
        }
        Ok(Self {
            producer,
            encoder,
            placement,
            is_placement_assumed,
            checksums,
            correction: 0,
            last_time,
            unconfirmed,
        })
    }

    /// The placement that must be [checked](check_placement) before anything is sent, because no record states it.
    pub(super) fn assumed_placement(&self) -> Option<KeyPlacement> {
        (self.is_placement_assumed && self.placement.partitions > 1).then_some(self.placement)
    }

    /// The time of the latest record, or zero if there is none.
    pub(super) fn last_time(&self) -> CommitTime {
        self.last_time
    }

    /// The checksum of the rows that the topic holds, unless some of its records have been lost.
    pub(super) fn checksum(&self) -> u64 {
        self.checksums.iter().copied().fold(self.correction, u64::wrapping_add)
    }

    /// Fails if retention may have removed a row that consumers have received, given the `content` that has been read
    /// back. If that row has left the view, no tombstone would ever be sent for it.
    pub(super) fn check_no_row_has_expired(&self, sink: &Connector, content: &TopicContent) -> Result<()> {
        let checksum = content.rows.checksum();
        // A partition that reaches back beyond the view's final windows has lost none of them.
        let windows = self.encoder.windows.as_ref().zip(content.scope.as_ref());
        let first_seal = windows.map(|(windows, scope)| windows.first_seal(scope.first));
        let reaches_back =
            |partition: &usize| content.first_times.get(partition).is_some_and(|&it| Some(it) < first_seal);
        let extents = Consumer::new(sink, &[])?.extents()?;
        let mut trimmed = extents.iter().positions(|&(first, _)| first > 0).filter(|it| !reaches_back(it));
        let may_lack_rows = trimmed.any(|it| checksum != self.checksum() || self.unconfirmed.contains(&it));
        if may_lack_rows && describe_cleanup(sink)?.may_expire {
            let message = "the topic's retention has removed rows, so the sink cannot tell which deletes its consumers \
                need; set cleanup.policy=compact on the topic, and have them discard their rows and read it from its start";
            return Err(Error::new(Code::HistoryGone, message));
        }
        Ok(())
    }

    /// What the view's checksum has gained since the last record, as final windows have expired.
    pub(super) fn unsent_checksum(&self) -> u64 {
        if self.encoder.windows.is_some() { self.correction } else { 0 }
    }

    /// Takes note that the rows which have been delivered are known to have this `checksum`.
    pub(super) fn correct_checksum(&mut self, checksum: u64) {
        self.correction = self.correction.wrapping_add(checksum.wrapping_sub(self.checksum()));
        self.unconfirmed.clear();
    }

    /// Fails if `changes` may delete a key and add it again in other bytes, as after a change of its type. The two
    /// records could go to different partitions, and a consumer that read the tombstone last would lose the row.
    /// The same holds for a key that returns later, so it also fails if `changes` delete a *former* key, whose value
    /// the view now writes in other bytes, or if the topic has the tombstone of one.
    pub(super) fn check_keys_keep_their_bytes(&self, changes: &[KeyedChange], has_former_key: bool) -> Result<()> {
        let deleted = changes.iter().filter(|change| change.after.is_none());
        let has_former_key = has_former_key || deleted.clone().any(|it| self.encoder.writes_key_otherwise(&it.key));
        let deleted = HashSet::from_iter(deleted.map(|change| self.encoder.hash_of_key_value(&change.key)));
        // A key of another schema cannot be read, so it may be any.
        let is_deleted = |key| deleted.contains(&None) || deleted.contains(&self.encoder.hash_of_key_value(key));
        let mut added = changes.iter().filter(|change| change.before.is_none());
        let may_move = has_former_key || !deleted.is_empty() && added.any(|change| is_deleted(&change.key));
        if self.checksums.len() > 1 && may_move {
            let message = "the view's keys are no longer written as those in the topic are, and would move to other \
                partitions; give the key its former type, or give the sink a new topic";
            return Err(Error::new(Code::InvalidDefinition, message));
        }
        Ok(())
    }

    pub(super) fn encoder(&self) -> Arc<KeyedEncoder> {
        self.encoder.clone()
    }

    /// Fails if the topic has lost its latest records, or has gained partitions.
    pub(super) fn check_unchanged(&self) -> Result<()> {
        self.producer.check_ends()?;
        let partitions = self.producer.fetch_partitions()?;
        if partitions == self.placement.partitions { Ok(()) } else { Err(repartitioned(partitions)) }
    }

    /// Sends `changes` in one transaction. After an error, the topic must be dropped.
    pub(super) fn deliver(&mut self, changes: impl IntoIterator<Item = KeyedChange>) -> Result<()> {
        let Self { producer, encoder, placement, checksums, correction, last_time, .. } = self;
        let mut changes = changes.into_iter().peekable();
        while let Some(expiry) = changes.next_if(|change| change.is_expiry) {
            *correction = correction.wrapping_add(expiry.checksum());
        }
        if changes.peek().is_none() {
            return Ok(());
        }
        producer.transact(|producer| {
            for change in changes {
                *correction = correction.wrapping_add(change.checksum());
                if change.is_expiry {
                    continue;
                }
                *last_time = change.time;
                let partition = placement.partition(&change.key);
                let checksum = &mut checksums[partition];
                *checksum = checksum.wrapping_add(std::mem::take(correction));
                let send = |value: Option<&[u8]>, place| {
                    let KeyedChange { time, window, .. } = change;
                    let headers =
                        RecordHeaders { time, checksum: *checksum, place, placement: Some(*placement), window }
                            .encode();
                    producer.send(partition, Some(&change.key), value, Some(headers))
                };
                if let Some((value, place)) = encoder.value(&change) {
                    send(Some(&value), place)?;
                }
                // A tombstone follows Debezium's delete event too, so that compaction removes the key.
                if change.after.is_none() {
                    send(None, None)?;
                }
            }
            Ok(())
        })
    }
}

/// Reads the whole topic, and fails if a record is not in the partition that this `placement` gives its key.
pub(super) async fn check_placement(sink: &Connector, placement: KeyPlacement) -> Result<()> {
    let check = |placement: &mut KeyPlacement, record: &BorrowedMessage<'_>| {
        let is_misplaced = record.key().is_some_and(|key| placement.partition(key) != record.partition() as usize);
        if is_misplaced && RecordHeaders::of(record).is_some() {
            Err(repartitioned(placement.partitions))
        } else {
            Ok(())
        }
    };
    replay::whole_topic(sink, placement, check).await.map(drop)
}

/// Reads the whole topic, and leaves out the rows that are beyond the view's `scope`. Fails if the others take more than
/// `max_bytes`.
pub(super) async fn read_rows(
    sink: &Connector,
    encoder: Arc<KeyedEncoder>,
    scope: Option<ViewScope>,
    max_bytes: usize,
) -> Result<TopicContent> {
    let add = |content: &mut TopicContent, record: &BorrowedMessage<'_>| {
        let TopicContent { rows, has_former_key, first_times, encoder, scope } = content;
        let (Some(key), Some(headers)) = (record.key(), RecordHeaders::of(record)) else {
            let message = "the topic has records that no sink of this format wrote; give the sink a topic of its own";
            return Err(Error::new(Code::InvalidDefinition, message));
        };
        let value = record.payload().unwrap_or_default();
        let row = headers.place.and_then(|place| encoder.row_in(value, place));
        *has_former_key |= record.payload().is_none() && encoder.writes_key_otherwise(key);
        first_times.entry(record.partition() as usize).or_insert(headers.time);
        let window = |row: &[u8]| headers.window.or_else(|| encoder.window_named_by(key, row));
        rows.set(key.into(), row.filter(|row| scope.as_ref().is_none_or(|scope| scope.covers(key, window(row)))))
    };
    let rows = KeyedRows::new(max_bytes);
    let empty = TopicContent { rows, has_former_key: false, first_times: BTreeMap::new(), encoder, scope };
    replay::whole_topic(sink, empty, add).await
}

impl RecordHeaders {
    /// Reads a record's headers, or returns `None` if no keyed sink wrote it.
    fn of(record: &BorrowedMessage<'_>) -> Option<Self> {
        let text = |name| str::from_utf8(header(record, name)?).ok();
        let mut state = text(STATE_HEADER)?.split(' ');
        let checksum = u64::from_str_radix(state.next()?, 16).ok()?;
        let place = state.filter_map(|number| number.parse().ok()).collect_tuple();
        let time = CommitTime(text(TIME_HEADER)?.parse().ok()?);
        let start = text(START_HEADER).and_then(|start| start.parse().ok()).map(EventTime);
        let hash = text(WINDOW_HEADER).and_then(|hash| u64::from_str_radix(hash, 16).ok());
        let window = hash.map(|hash| WindowId { hash, start });
        let placement = text(PLACEMENT_HEADER).and_then(KeyPlacement::parse);
        Some(Self { time, checksum, place: place.map(|(frame, start, end)| (frame, start..end)), placement, window })
    }

    fn encode(self) -> OwnedHeaders {
        let place = self.place.map_or(String::new(), |(frame, rest)| format!(" {frame} {} {}", rest.start, rest.end));
        let state = format!("{:016x}{place}", self.checksum);
        let headers = OwnedHeaders::new()
            .insert(Header { key: &TIME_HEADER.to_string_lossy(), value: Some(&self.time.to_string()) })
            .insert(Header { key: &STATE_HEADER.to_string_lossy(), value: Some(&state) })
            .insert(Header {
                key: &PLACEMENT_HEADER.to_string_lossy(),
                value: self.placement.map(|it| it.to_string()).as_ref(),
            });
        let Some(WindowId { hash, start: Some(start) }) = self.window else { return headers };
        headers
            .insert(Header { key: &WINDOW_HEADER.to_string_lossy(), value: Some(&format!("{hash:016x}")) })
            .insert(Header { key: &START_HEADER.to_string_lossy(), value: Some(&start.0.to_string()) })
    }
}
