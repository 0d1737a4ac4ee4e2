//! Reads every partition of a topic from given offsets on, one batch at a time.
//!
//! Invariant: no offset is skipped silently. The client is told never to choose an offset itself, and records that the
//! broker deleted before they were read, or whose batch cannot be read, are reported as refused. So are gaps
//! that may have held deletes. Offsets mean something only in the topic that they
//! were read from, so no batch is given once the topic has another id. A broker that has been restored from a copy keeps
//! the id, so on each new connection the last record of each partition is read again, and must be the same.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ffi::CStr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_catalog::{Connector, Envelope, Inflow};
use deltaflow_model::{Code, CommitTime, Error, Result, Table};
use rdkafka::Message;
use rdkafka::message::BorrowedMessage;

use super::batch::{RecordContext, Records, SourceBatch, SourceRecord, max_record_bytes, takes_deletes};
use super::compaction::CompactionWatch;
use super::debezium::begins_snapshot;
use super::gaps::{RemovedRecords, are_aborted};
use super::merge::{PartitionMerge, PolledRecord};
use super::offsets::{Offsets, PartitionOffset, RecordDigest};
use super::{restored, unreadable};
use crate::kafka::client::{BROKER_TIMEOUT, Consumer, Polled, describe_cleanup};
use crate::kafka::headers::{TIME_HEADER, header};
use crate::kafka::registry::{AvroTranscoder, RecordPart};

const MAX_BATCH_RECORDS: usize = 5_000;
const MAX_BATCH_BYTES: usize = 2 << 20;
/// Small records may make large rows, since a null takes as much memory as any short value. A table of up to 50 columns is
/// not held back by this.
const MAX_BATCH_CELLS: usize = 250_000;
/// How long a batch waits for more records after its first.
const GATHER_FOR: Duration = Duration::from_millis(8);
/// How often a quiet topic yields an empty batch, which updates the source's lag.
const IDLE_WAIT: Duration = Duration::from_millis(500);
const REFRESH_EVERY: Duration = Duration::from_millis(500);
/// The least time between two samples of the partitions' ends, for records that wait to be merged.
const SAMPLE_PAUSE: Duration = Duration::from_millis(4);
const OLD_KEY_HEADER: &CStr = c"__debezium.oldkey";
/// The header by which the configuration of Debezium that 0.4.0 shipped says that its converter sends a null as null.
const NULLS_KEPT_HEADER: &CStr = c"deltaflow-nulls-kept";
/// The header that the shipped configuration gives to all of Debezium's records.
pub(super) const SHIPPED_HEADER: &CStr = c"deltaflow-exact";
const SETTINGS: [(&str, &str); 4] = [
    ("statistics.interval.ms", "500"),
    ("topic.metadata.refresh.interval.ms", "5000"),
    ("debug", "topic,broker,fetch"),
    ("enable.partition.eof", "true"),
];

/// Reads and decodes a source's topic. Its methods block.
pub(super) struct TopicReader {
    source: Connector,
    consumer: Arc<Consumer>,
    /// A client that asks for the partitions' ends, since the other's requests wait behind its fetches. This is `None`
    /// if the order of the partitions does not matter to the table, whose records then pass by the merge.
    sampler: Option<Consumer>,
    sampled_at: Instant,
    merge: PartitionMerge,
    /// The reader of the records' schemas, if they are in Avro.
    avro: Option<AvroTranscoder>,
    inflow: Inflow,
    table: Arc<Table>,
    /// The most records in a batch.
    max_records: usize,
    /// The offsets that follow all that has been gathered, including what is `waiting`.
    offsets: Offsets,
    /// The records that have been gathered and are in no batch yet, since the rows before them were large.
    waiting: Records,
    /// Where its partition stood before each of those.
    before_waiting: Vec<PartitionOffset>,
    /// The partitions whose last record has been asked for again, and has yet to come.
    unconfirmed: BTreeSet<usize>,
    /// The last known end offset of each partition.
    ends: Vec<i64>,
    refreshed_at: Instant,
    /// The id of the topic that `offsets` belong to, once it is known.
    topic_id: Option<String>,
    /// Ranges of offsets that the broker deleted before they were read, or that cannot be read. The first batch whose
    /// offsets are past a range reports it as refused.
    lost: Vec<(SourceRecord<'static>, Error)>,
    /// This is `None` if the table takes no deletes. It then needs every record, and those that are `removed` are noted.
    compaction: Option<CompactionWatch>,
    removed: RemovedRecords,
}

impl TopicReader {
    /// Starts reading at the offsets `from`, or where the source's options say if it has no offsets yet. Fails with
    /// `HistoryGone` if a partition has lost records that were read. `now` must not be in the future.
    pub(super) fn open(
        source: &Connector,
        inflow: Inflow,
        table: Arc<Table>,
        from: Option<Offsets>,
        topic_id: Option<String>,
        mut avro: Option<AvroTranscoder>,
        now: CommitTime,
    ) -> Result<Self> {
        let consumer = Consumer::new(source, &SETTINGS)?;
        let (firsts, ends): (Vec<i64>, Vec<i64>) = consumer.extents()?.into_iter().unzip();
        let mut start = if inflow.starts_at_end { ends.clone() } else { firsts.clone() };
        // Debezium's events make up a table only from their very beginning, or from that of a snapshot.
        if from.is_none() && inflow.envelope == Envelope::Debezium && !inflow.starts_at_end {
            for (partition, first) in start.iter_mut().enumerate() {
                if *first > 0 && !snapshot_begins_at(source, partition, *first, avro.as_mut(), &table)? {
                    *first = 0;
                }
            }
        }
        // A new source needs no tombstone that goes sooner than one written now, as the row of that has gone already.
        let Offsets { mut next, mut last, caught_up_at, compacted_before, .. } =
            from.unwrap_or_else(|| Offsets { next: start, caught_up_at: now, ..Offsets::default() });
        next.resize(next.len().max(ends.len()), 0);
        let mut lost = Vec::new();
        for (partition, next) in next.iter_mut().enumerate() {
            if ends.get(partition).is_none_or(|end| end < next) {
                let error = consumer.failure(format_args!(
                    "partition {partition} ends before offset {next}, which has been reached; if the topic was made \
                     again, drop the source and create it again"
                ));
                // A broker may not know of a new partition yet, and an open transaction hides the records after it.
                let written = Consumer::new(source, &[("isolation.level", "read_uncommitted")])?.extents()?;
                let is_lost = written.get(partition).is_some_and(|(_, end)| end < next);
                return Err(if is_lost { Error::new(Code::HistoryGone, error.message) } else { error });
            }
            if *next < firsts[partition] {
                let why = format!("offsets {next} to {} left the topic before they were read", firsts[partition] - 1);
                let record = SourceRecord { partition, offset: *next, ..SourceRecord::default() };
                lost.push((record, Error::new(Code::HistoryGone, why)));
                *next = firsts[partition];
            }
        }
        last.retain(|&partition, last| last.0 >= firsts[partition]);
        let offsets = Offsets { next, last, caught_up_at, compacted_before, ..Offsets::default() };
        let takes_deletes = takes_deletes(&table);
        let cleanup = takes_deletes.then(|| describe_cleanup(source)).transpose()?;
        consumer.follow((0..offsets.next.len()).map(|partition| (partition, offsets.start_of(partition))))?;
        let compaction = cleanup.map(|cleanup| CompactionWatch::new(cleanup, now, ends.clone(), &offsets));
        let mut merge = PartitionMerge::default();
        merge.sample(&ends);
        offsets.next.iter().enumerate().for_each(|(partition, &next)| merge.reach(partition, next));
        Ok(Self {
            source: source.clone(),
            consumer: Arc::new(consumer),
            sampler: takes_deletes.then(|| Consumer::new(source, &[])).transpose()?,
            sampled_at: Instant::now(),
            merge,
            removed: RemovedRecords::default(),
            avro,
            inflow,
            max_records: MAX_BATCH_RECORDS.min(MAX_BATCH_CELLS.div_ceil(table.fields.len().max(1))),
            table,
            unconfirmed: offsets.last.keys().copied().collect(),
            offsets,
            waiting: Records::default(),
            before_waiting: Vec::new(),
            compaction,
            ends,
            refreshed_at: Instant::now(),
            topic_id,
            lost,
        })
    }

    /// Reads a batch. In its rows' defaults, `now()` gives what `now` returns once the records have arrived. Fails with
    /// `HistoryGone` if a partition has other records in place of those that were read.
    pub(super) fn next_batch(&mut self, now: impl FnOnce() -> CommitTime) -> Result<SourceBatch> {
        if self.waiting.len() == 0 {
            let records = self.gather();
            self.check_topic_id()?;
            self.waiting = records?;
            if self.refreshed_at.elapsed() >= REFRESH_EVERY {
                self.refresh_partitions()?;
            }
        }
        assert_eq!(self.waiting.len(), self.before_waiting.len(), "a reader must not be used after it has failed");
        let now = now();
        let mut batch = SourceBatch::decode(&mut self.waiting, &self.inflow, &self.table, now);
        self.before_waiting.drain(..self.before_waiting.len() - self.waiting.len());
        self.watch_compaction(now)?;
        let mut offsets = self.offsets.before(&self.before_waiting);
        self.compaction.iter().for_each(|compaction| compaction.note_in(&mut offsets));
        let passed = self.lost.extract_if(.., |(record, _)| record.offset < offsets.next[record.partition]);
        passed.for_each(|(record, why)| batch.refuse(record, why));
        batch.records_behind = self.ends.iter().zip(&offsets.next).map(|(end, next)| (end - next).max(0) as u64).sum();
        batch.offsets = offsets;
        batch.topic_id = self.consumer.topic_id();
        Ok(batch)
    }

    fn watch_compaction(&mut self, now: CommitTime) -> Result<()> {
        self.lost.extend(self.removed.take());
        let Some(compaction) = &mut self.compaction else { return Ok(()) };
        self.lost.extend(compaction.take_doubtful_gaps(self.offsets.caught_up_at, now));
        if compaction.needs_sample(now) {
            let ends = self.consumer.extents()?.into_iter().map(|(_, end)| end).collect();
            compaction.sample(describe_cleanup(&self.source)?, now, ends);
        }
        // While records are waiting, the batch's offsets are before the reader's.
        if self.waiting.len() == 0 {
            compaction.catch_up(&mut self.offsets);
        }
        Ok(())
    }

    fn check_topic_id(&mut self) -> Result<()> {
        let Some(id) = self.consumer.topic_id() else { return Ok(()) };
        if *self.topic_id.get_or_insert_with(|| id.clone()) != id {
            return Err(self.consumer.failure(
                "it is not the topic that the offsets belong to; if it was made again, drop the source and create it again",
            ));
        }
        Ok(())
    }

    fn gather(&mut self) -> Result<Records> {
        let consumer = self.consumer.clone();
        let mut records = Records::default();
        let mut failure = None;
        let mut until = Instant::now() + IDLE_WAIT;
        while records.len() < self.max_records
            && records.bytes() < MAX_BATCH_BYTES
            && let Some(wait) = until.checked_duration_since(Instant::now())
        {
            if records.len() > 0 && wait > GATHER_FOR {
                until = Instant::now() + GATHER_FOR;
                continue;
            }
            if let Some(record) = self.merge.pop() {
                self.throttle(record.partition)?;
                self.take(record, &mut records)?;
                continue;
            }
            let is_merging = !self.merge.is_empty();
            if is_merging && self.sampled_at.elapsed() >= SAMPLE_PAUSE {
                self.sample_for_merge()?;
                continue;
            }
            let polled = consumer.poll_batches(if is_merging { wait.min(SAMPLE_PAUSE) } else { wait })?;
            if consumer.take_disconnection() {
                // What has just been polled comes again.
                for partition in 0..self.offsets.next.len() {
                    self.merge.rewind(partition, self.offsets.next[partition]);
                    self.throttle(partition)?;
                    consumer.seek(partition, self.offsets.start_of(partition))?;
                }
                self.unconfirmed = self.offsets.last.keys().copied().collect();
                continue;
            }
            match polled {
                Ok(Polled::Record(message)) if self.sampler.is_some() => {
                    self.merge.push(self.describe(&message));
                    self.throttle(message.partition() as usize)?;
                }
                Ok(Polled::Record(message)) => self.take(self.describe(&message), &mut records)?,
                Ok(Polled::EndOf(partition)) => self.merge.reach_end(partition),
                Ok(Polled::Nothing) => {}
                Err(batch) => {
                    failure = Some(batch);
                    break;
                }
            }
        }
        if let Some(failure) = failure {
            // The unreadable batch is looked for just after the offsets.
            while let Some(record) = self.merge.pop_at_once() {
                self.throttle(record.partition)?;
                self.take(record, &mut records)?;
            }
            if !self.refuse_unreadable_batches()? && !self.forget_unreadable_records(failure.first_offset)? {
                return Err(failure.error);
            }
        }
        Ok(records)
    }

    fn describe<'a>(&self, message: &'a BorrowedMessage<'_>) -> PolledRecord<'a> {
        let has = |name| self.inflow.envelope == Envelope::Debezium && header(message, name).is_some();
        let is_as_shipped = has(SHIPPED_HEADER);
        PolledRecord {
            partition: message.partition() as usize,
            digest: RecordDigest::of(message),
            timestamp_ms: message.timestamp().to_millis().unwrap_or_default(),
            parts: [message.key(), message.payload()].map(|part| part.map(Cow::Borrowed)),
            context: RecordContext {
                has_old_key: has(OLD_KEY_HEADER),
                keeps_nulls: is_as_shipped || has(NULLS_KEPT_HEADER),
                is_as_shipped,
                is_from_sink: has(TIME_HEADER),
                ..RecordContext::default()
            },
        }
    }

    /// Moves the offsets past a record and adds it to `records`, unless it has only come again to be compared.
    fn take(&mut self, record: PolledRecord<'_>, records: &mut Records) -> Result<()> {
        let PolledRecord { partition, digest, parts: [key, value], mut context, .. } = record;
        let offset = digest.0;
        let is_unconfirmed = self.unconfirmed.remove(&partition);
        if let Some(&last) = self.offsets.last.get(&partition)
            && (last.0..self.offsets.next[partition]).contains(&offset)
        {
            if digest.is_of_same_record(last) {
                return Ok(());
            }
            let error = self.consumer.failure(format_args!(
                "partition {partition} has another record at offset {offset} than it had; drop the source and create it \
                 again"
            ));
            return Err(Error::new(Code::HistoryGone, error.message));
        }
        if let Some(&last) = self.offsets.last.get(&partition).filter(|_| is_unconfirmed) {
            restored::check_was_removed(&self.source, &self.consumer, partition, last)?;
        }
        if records.len() == 0 {
            // The first record settles which topic is being read, so that a batch never has records of two.
            self.topic_id = self.topic_id.take().or_else(|| self.consumer.topic_id());
        }
        // The client rewinds by itself if a new leader has fewer records than the old leader had.
        if offset < self.offsets.next[partition] {
            return Err(self.consumer.failure(format_args!("partition {partition} went back to offset {offset}")));
        }
        self.skip_to(partition, offset)?;
        context.may_follow_compaction =
            self.compaction.as_ref().is_some_and(|compaction| compaction.may_follow_compaction(partition, offset));
        self.before_waiting.push(self.offsets.advance(partition, digest));
        let record = SourceRecord { partition, offset, key: key.as_deref(), value: value.as_deref(), context };
        match &mut self.avro {
            Some(avro) => records.push_avro(record, avro, &self.inflow, &self.table)?,
            None => records.push(record),
        }
        Ok(())
    }

    /// Moves a `partition` on to `offset`, past offsets that have given no record.
    fn skip_to(&mut self, partition: usize, offset: i64) -> Result<()> {
        let gap = self.offsets.next[partition]..offset;
        if gap.is_empty() {
            return Ok(());
        }
        if !self.consumer.fetches().are_occupied(partition, &gap) {
            match &mut self.compaction {
                Some(compaction)
                    if !compaction.may_compact() || are_aborted(&self.source, &self.consumer, partition, &gap)? => {}
                Some(compaction) => compaction.skip(partition, gap, self.ends[partition]),
                None => self.removed.examine(&self.source, &self.consumer, partition, gap)?,
            }
        }
        self.offsets.next[partition] = offset;
        Ok(())
    }

    /// Pauses a `partition` that has run far ahead of the others, or resumes it.
    fn throttle(&mut self, partition: usize) -> Result<()> {
        self.merge.pause_change(partition).map_or(Ok(()), |is_paused| self.consumer.set_paused(partition, is_paused))
    }

    /// Tells the merge how far the partitions have been read, and where they end if it needs that.
    fn sample_for_merge(&mut self) -> Result<()> {
        self.consumer.positions()?.into_iter().for_each(|(partition, position)| self.merge.reach(partition, position));
        if let Some(sampler) = self.sampler.as_ref().filter(|_| self.merge.needs_sample()) {
            let ends = sampler.fetch_ends()?;
            self.merge.sample(&ends);
            self.note_ends(ends.into_iter().enumerate())?;
        }
        self.sampled_at = Instant::now();
        Ok(())
    }

    /// Gives up comparing the last records that are in an unreadable batch which begins at `first_offset`, and returns
    /// whether there was any. A node with more memory may have read them.
    fn forget_unreadable_records(&mut self, first_offset: i64) -> Result<bool> {
        let known_before = self.offsets.last.len();
        for (partition, last) in self.offsets.last.clone() {
            let offset = last.0;
            if offset >= first_offset
                && unreadable::end_of_batch(&self.source, partition, offset, offset + 1)?.is_some()
            {
                self.offsets.last.remove(&partition);
                self.consumer.seek(partition, self.offsets.next[partition])?;
            }
        }
        Ok(self.offsets.last.len() < known_before)
    }

    /// Refuses the next batch of each partition if it cannot be read, and returns whether there was any.
    fn refuse_unreadable_batches(&mut self) -> Result<bool> {
        let lost_before = self.lost.len();
        for (partition, (next, (_, end))) in self.offsets.next.iter_mut().zip(self.consumer.extents()?).enumerate() {
            if *next < end
                && let Some(after) = unreadable::end_of_batch(&self.source, partition, *next, end)?
            {
                let why = format!(
                    "offsets {next} to {} are in a batch that is damaged, or too large for this node's memory",
                    after - 1
                );
                let record = SourceRecord { partition, offset: *next, ..SourceRecord::default() };
                self.lost.push((record, Error::new(Code::TooLarge, why)));
                self.consumer.seek(partition, after)?;
                self.merge.reach(partition, after);
                self.offsets.last.remove(&partition);
                *next = after;
            }
        }
        Ok(self.lost.len() > lost_before)
    }

    /// Updates the partitions' positions and end offsets, and starts to read any new partitions.
    fn refresh_partitions(&mut self) -> Result<()> {
        self.refreshed_at = Instant::now();
        for (partition, position) in self.consumer.positions()? {
            if !self.merge.holds(partition) {
                self.skip_to(partition, position)?;
            }
        }
        self.consumer.fetches().forget_before(&self.offsets.next);
        self.note_ends(self.consumer.ends())
    }

    fn note_ends(&mut self, ends: impl IntoIterator<Item = (usize, i64)>) -> Result<()> {
        for (partition, end) in ends {
            if partition == self.offsets.next.len() {
                self.consumer.follow([(partition, 0)])?;
                self.offsets.next.push(0);
                self.ends.push(0);
            }
            self.ends.get_mut(partition).into_iter().for_each(|known| *known = end.max(*known));
        }
        Ok(())
    }
}

/// Whether the record at `offset` of a `partition` is the first of a snapshot.
fn snapshot_begins_at(
    source: &Connector,
    partition: usize,
    offset: i64,
    avro: Option<&mut AvroTranscoder>,
    table: &Table,
) -> Result<bool> {
    let consumer = Consumer::new(source, &[("enable.partition.eof", "true"), ("queued.min.messages", "1")])?;
    consumer.follow([(partition, offset)])?;
    let value = match consumer.poll(BROKER_TIMEOUT)? {
        Polled::Record(record) => record.payload().unwrap_or_default().to_vec(),
        Polled::EndOf(_) => return Ok(false),
        Polled::Nothing => return Err(consumer.failure("it timed out")),
    };
    Ok(begins_snapshot(&match avro {
        Some(avro) => avro.transcode(RecordPart::Value, &value, max_record_bytes(table))?.unwrap_or_default(),
        None => value,
    }))
}
