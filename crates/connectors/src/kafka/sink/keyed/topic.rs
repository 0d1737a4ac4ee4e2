//! Writes the records of a keyed sink with their headers, and reads them back. Everything here blocks, apart from
//! [`read_rows`].
//!
//! ```text
//! deltaflow-time:  1798761600050                the commit time of the change
//! deltaflow-state: 5c1f0b7a9e44d213 0 19 44     the partition's checksum so far, and where the value holds the new row
//! ```

use std::ffi::CStr;
use std::sync::Arc;

use deltaflow_catalog::Connector;
use deltaflow_model::{Code, CommitTime, Error, Result};
use foldhash::HashSet;
use itertools::Itertools;
use rdkafka::Message;
use rdkafka::message::{BorrowedMessage, Header, OwnedHeaders};
use xxhash_rust::xxh3::xxh3_64;

use super::difference::{KeyedChange, KeyedRows};
use super::format::{KeyedEncoder, RowPlace};
use crate::kafka::headers::header;
use crate::kafka::sink::replay;
use crate::kafka::sink::topic_producer::TopicProducer;

const TIME_HEADER: &CStr = c"deltaflow-time";
const STATE_HEADER: &CStr = c"deltaflow-state";

/// A topic that this instance alone may write to.
pub(super) struct KeyedTopic {
    producer: TopicProducer,
    encoder: Arc<KeyedEncoder>,
    /// The checksum in the last record of each partition.
    checksums: Vec<u64>,
    /// What must be added to the next record's checksum, so that the partitions add up to the rows that the topic
    /// holds.
    correction: u64,
    last_time: CommitTime,
}

/// What the headers of a record say.
struct RecordHeaders {
    time: CommitTime,
    checksum: u64,
    place: Option<RowPlace>,
}

impl KeyedTopic {
    /// Fences every earlier producer of the sink's topic, and reads the last record of each partition.
    pub(super) fn acquire(sink: &Connector, encoder: Arc<KeyedEncoder>) -> Result<Self> {
        let producer = TopicProducer::acquire(sink)?;
        let lasts = replay::last_of_each_partition(sink, RecordHeaders::of)?;
        let checksums = lasts.iter().map(|last| last.as_ref().map_or(0, |it| it.checksum)).collect();
        let last_time = lasts.iter().flatten().map(|last| last.time).max().unwrap_or_default();
        Ok(Self { producer, encoder, checksums, correction: 0, last_time })
    }

    /// The time of the latest record, or zero if there is none.
    pub(super) fn last_time(&self) -> CommitTime {
        self.last_time
    }

    /// The checksum of the rows that the topic holds, unless some of its records have been lost.
    pub(super) fn checksum(&self) -> u64 {
        self.checksums.iter().copied().fold(self.correction, u64::wrapping_add)
    }

    /// Takes note that the rows of the topic have been read, and have this `checksum`.
    pub(super) fn correct_checksum(&mut self, checksum: u64) {
        self.correction = self.correction.wrapping_add(checksum.wrapping_sub(self.checksum()));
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

    /// Fails if the topic has lost its latest records.
    pub(super) fn check_ends(&self) -> Result<()> {
        self.producer.check_ends()
    }

    /// Sends `changes` in one transaction. After an error, the topic must be dropped.
    pub(super) fn deliver(&mut self, changes: Vec<KeyedChange>) -> Result<()> {
        let Self { producer, encoder, checksums, correction, last_time } = self;
        let Some(last) = changes.last() else { return Ok(()) };
        *last_time = last.time;
        producer.transact(|producer| {
            for change in changes {
                let partition = (xxh3_64(&change.key) % checksums.len() as u64) as usize;
                let checksum = &mut checksums[partition];
                *checksum = checksum.wrapping_add(change.checksum()).wrapping_add(std::mem::take(correction));
                let send = |value: Option<&[u8]>, place| {
                    let headers = RecordHeaders { time: change.time, checksum: *checksum, place }.encode();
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

/// Reads the whole topic, and returns the last row of each key, and whether it has the tombstone of a key that `encoder`
/// writes in other bytes. Fails if the rows take more than `max_bytes`.
pub(super) async fn read_rows(
    sink: &Connector,
    encoder: Arc<KeyedEncoder>,
    max_bytes: usize,
) -> Result<(KeyedRows, bool)> {
    let add = |(rows, has_former_key, encoder): &mut (KeyedRows, bool, Arc<KeyedEncoder>),
               record: &BorrowedMessage<'_>| {
        let (Some(key), Some(headers)) = (record.key(), RecordHeaders::of(record)) else {
            let message = "the topic has records that no sink of this format wrote; give the sink a topic of its own";
            return Err(Error::new(Code::InvalidDefinition, message));
        };
        let value = record.payload().unwrap_or_default();
        let row = headers.place.and_then(|(frame, rest)| Some([value.get(..frame)?, value.get(rest)?].concat()));
        *has_former_key |= record.payload().is_none() && encoder.writes_key_otherwise(key);
        rows.set(key.into(), row)
    };
    let (rows, has_former_key, _) = replay::whole_topic(sink, (KeyedRows::new(max_bytes), false, encoder), add).await?;
    Ok((rows, has_former_key))
}

impl RecordHeaders {
    /// Reads a record's headers, or returns `None` if no keyed sink wrote it.
    fn of(record: &BorrowedMessage<'_>) -> Option<Self> {
        let text = |name| str::from_utf8(header(record, name)?).ok();
        let mut state = text(STATE_HEADER)?.split(' ');
        let checksum = u64::from_str_radix(state.next()?, 16).ok()?;
        let place = state.filter_map(|number| number.parse().ok()).collect_tuple();
        let time = CommitTime(text(TIME_HEADER)?.parse().ok()?);
        Some(Self { time, checksum, place: place.map(|(frame, start, end)| (frame, start..end)) })
    }

    fn encode(self) -> OwnedHeaders {
        let place = self.place.map_or(String::new(), |(frame, rest)| format!(" {frame} {} {}", rest.start, rest.end));
        let state = format!("{:016x}{place}", self.checksum);
        OwnedHeaders::new()
            .insert(Header { key: &TIME_HEADER.to_string_lossy(), value: Some(&self.time.to_string()) })
            .insert(Header { key: &STATE_HEADER.to_string_lossy(), value: Some(&state) })
    }
}
