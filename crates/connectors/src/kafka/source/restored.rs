//! Tells a record that Kafka has cleaned away from one that it has lost, as a broker does that is restored from a copy.
//!
//! Invariant: a source stops only at evidence that cleaning cannot explain, however wrong its producers' clocks are.

use deltaflow_catalog::Connector;
use deltaflow_model::{Code, Error, Result};
use rdkafka::Message;

use super::offsets::{ReadSpan, RecordDigest};
use crate::kafka::client::{BROKER_TIMEOUT, Consumer, Polled, describe_cleanup};

/// Each search for an earlier record covers this many times as many offsets as the last.
const SEARCH_GROWTH: i64 = 16;

/// Fails with `HistoryGone` if the `last` record that was read of a `partition`, which has not come again, cannot have been
/// removed by retention or compaction. Its offset then belongs to a transaction's marker or to an aborted record, or one
/// before it belongs to a record that was never read.
pub(super) fn check_was_removed(
    source: &Connector,
    consumer: &Consumer,
    partition: usize,
    last: RecordDigest,
) -> Result<()> {
    let offset = last.0;
    let first = consumer.extents()?.get(partition).map_or(i64::MAX, |&(first, _)| first);
    let has_unread = || match last.2 {
        Some(ReadSpan(from, latest_ms)) => {
            Ok(last_timestamp_before(source, partition, first.max(from), offset)? > Some(latest_ms))
        }
        None => Ok::<_, Error>(false),
    };
    if first <= offset && (!describe_cleanup(source)?.may_compact || has_unread()?) {
        let error = consumer.failure(format_args!(
            "partition {partition} no longer has the record at offset {offset}; drop the source and create it again"
        ));
        return Err(Error::new(Code::HistoryGone, error.message));
    }
    Ok(())
}

/// The latest timestamp among the last few records that a `partition` has `from` one offset and before the `end`.
fn last_timestamp_before(source: &Connector, partition: usize, from: i64, mut end: i64) -> Result<Option<i64>> {
    let mut width = SEARCH_GROWTH;
    let mut latest = None;
    while latest.is_none() && from < end {
        let start = from.max(end - width);
        let consumer = Consumer::new(source, &[("enable.partition.eof", "true"), ("queued.min.messages", "1")])?;
        consumer.follow([(partition, start)])?;
        loop {
            match consumer.poll_batches(BROKER_TIMEOUT)? {
                Ok(Polled::Record(record)) if record.offset() < end => {
                    latest = latest.max(Some(record.timestamp().to_millis().unwrap_or_default()));
                }
                Ok(Polled::Nothing) => return Err(consumer.failure("it timed out")),
                _ => break,
            }
        }
        end = start;
        width = width.saturating_mul(SEARCH_GROWTH);
    }
    Ok(latest)
}
