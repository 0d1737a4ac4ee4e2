//! Finds the offsets of a batch that is damaged or expands too far, so that a source can refuse it and go on.
//!
//! The client reports only where such a batch begins, and not even in which partition. But a read from any of the
//! batch's offsets fails with that same beginning, so a search finds its end.
//!
//! Invariant: no offset is included unless it is in that batch, or is before it and has no record to read.

use std::time::Instant;

use deltaflow_catalog::Connector;
use deltaflow_model::Result;

use crate::kafka::client::{BROKER_TIMEOUT, Consumer, Polled};

/// If the next batch from `offset` in a `partition` cannot be expanded, returns the offset after that batch. The
/// partition ends at `end`.
pub(super) fn end_of_batch(source: &Connector, partition: usize, offset: i64, end: i64) -> Result<Option<i64>> {
    let unreadable_at = |offset| {
        // A broker sends one whole batch however little is asked for.
        let settings =
            [("enable.partition.eof", "true"), ("max.partition.fetch.bytes", "1"), ("queued.min.messages", "1")];
        let consumer = Consumer::new(source, &settings)?;
        consumer.follow([(partition, offset)])?;
        let deadline = Instant::now() + BROKER_TIMEOUT;
        while let Some(wait) = deadline.checked_duration_since(Instant::now()) {
            match consumer.poll_batches(wait)? {
                Ok(Polled::Nothing) => {}
                Ok(Polled::Record(_) | Polled::EndOf(_)) => return Ok(None),
                Err(batch) => return Ok(Some(batch.first_offset)),
            }
        }
        Err(consumer.failure("it timed out"))
    };
    let Some(first) = unreadable_at(offset)? else { return Ok(None) };

    // The batch has the offset `inside` and ends by `outside`. The steps double until one passes its end.
    let mut inside = first.max(offset);
    let mut outside = end;
    let mut step = 1;
    while inside + 1 < outside {
        let middle = inside + step.min((outside - inside) / 2);
        if unreadable_at(middle)? == Some(first) {
            inside = middle;
            step *= 2;
        } else {
            outside = middle;
        }
    }
    Ok(Some(outside).filter(|&outside| outside > inside))
}
