//! Notes the records that compaction removed before they were read, for a table that needs every record.
//!
//! Invariant: each offset of a compacted topic that gave no record is noted, unless it holds a marker or an aborted record.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Instant;

use deltaflow_catalog::Connector;
use deltaflow_model::{Code, Error, Result};
use rdkafka::Message;

use super::batch::SourceRecord;
use crate::kafka::client::{BROKER_TIMEOUT, Consumer, Polled, describe_cleanup};

/// The offsets that have been found empty since the last report.
#[derive(Default)]
pub(super) struct RemovedRecords {
    is_compacted: bool,
    /// By partition, the range that holds those offsets, and how many they are.
    found: BTreeMap<usize, (Range<i64>, i64)>,
}

impl RemovedRecords {
    /// Looks into some `offsets` at which `consumer` got no record, and that are not just markers.
    pub(super) fn examine(
        &mut self,
        source: &Connector,
        consumer: &Consumer,
        partition: usize,
        offsets: Range<i64>,
    ) -> Result<()> {
        if are_aborted(source, consumer, partition, &offsets)? {
            return Ok(());
        }
        self.is_compacted = self.is_compacted || describe_cleanup(source)?.may_compact;
        if self.is_compacted {
            let (range, count) = self.found.entry(partition).or_insert((offsets.clone(), 0));
            range.end = offsets.end;
            *count += offsets.end - offsets.start;
        }
        Ok(())
    }

    /// Takes one refusal for each partition that has lost records.
    pub(super) fn take(&mut self) -> impl Iterator<Item = (SourceRecord<'static>, Error)> {
        std::mem::take(&mut self.found).into_iter().map(|(partition, (Range { start, end }, count))| {
            let why =
                format!("compaction emptied up to {count} of the offsets {start} to {} before they were read", end - 1);
            (SourceRecord { partition, offset: start, ..SourceRecord::default() }, Error::new(Code::HistoryGone, why))
        })
    }
}

/// Whether aborted transactions and markers account for all these `offsets`, at which `consumer` got no record.
pub(super) fn are_aborted(
    source: &Connector,
    consumer: &Consumer,
    partition: usize,
    offsets: &Range<i64>,
) -> Result<bool> {
    if consumer.fetches().may_be_aborted(partition, offsets) {
        let uncommitted = read_uncommitted(source, partition, offsets)?;
        consumer.fetches().learn_from(&uncommitted.fetches());
    }
    Ok(consumer.fetches().are_occupied(partition, offsets))
}

/// Returns a consumer that has fetched these `offsets` with their aborted records.
fn read_uncommitted(source: &Connector, partition: usize, offsets: &Range<i64>) -> Result<Consumer> {
    let settings = [("isolation.level", "read_uncommitted"), ("enable.partition.eof", "true"), ("debug", "fetch")];
    let consumer = Consumer::new(source, &settings)?;
    consumer.follow([(partition, offsets.start)])?;
    let mut heard_at = Instant::now();
    loop {
        match consumer.poll(BROKER_TIMEOUT)? {
            Polled::Record(record) if record.offset() < offsets.end => heard_at = Instant::now(),
            Polled::Record(_) | Polled::EndOf(_) => break,
            Polled::Nothing if heard_at.elapsed() >= BROKER_TIMEOUT => return Err(consumer.failure("it timed out")),
            Polled::Nothing => {}
        }
    }
    Ok(consumer)
}
