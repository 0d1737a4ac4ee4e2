//! Reads how many rows a snapshot has from the notifications that the shipped configuration has Debezium send.
//!
//! Debezium's own clock dates both its events and its notifications. So the count of a snapshot is in the first notification
//! for its table that is no earlier than one of its reads.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{Connector, Envelope};
use deltaflow_model::{Result, Table};
use rdkafka::Message;
use serde_json::Value;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use super::debezium::table_named_by;
use super::replacement::RowReplacement;
use crate::kafka::client::{BROKER_TIMEOUT, Consumer, Polled};
use crate::kafka::registry::{AvroTranscoder, RecordPart, RegistryClient};
use crate::thread::offload;

/// The topic that all connectors with the shipped configuration share.
pub(super) const NOTIFICATION_TOPIC: &str = "deltaflow-snapshots";
/// The pause between two searches doubles from the first of these to the second.
const PAUSES: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(30)];
/// A notification lists all the tables of its snapshot, and must fit in a record.
const MAX_NOTIFICATION_BYTES: usize = 4 << 20;

/// What the notifications say of one snapshot.
#[derive(Clone, Copy)]
pub(super) enum SnapshotCount {
    /// Debezium has read its table to the end, and found this many rows.
    Rows(u64),
    /// Debezium has yet to say so, or the topic cannot be read.
    Awaited,
    /// Debezium sends none, or those of that time have expired.
    Absent,
}

/// Searches for the count of one snapshot at a time, beside its source.
#[derive(Default)]
pub(super) struct CountSearch {
    /// The upstream table and the time of the snapshot.
    wanted: Option<(u32, u64)>,
    running: Option<(watch::Receiver<Option<SnapshotCount>>, AbortOnDropHandle<()>)>,
}

impl CountSearch {
    /// What has been found of the `snapshot` that `source` reads into `table`, or `None` until the first search has ended.
    pub(super) fn count_of(
        &mut self,
        snapshot: &RowReplacement,
        source: &Connector,
        table: &Arc<Table>,
    ) -> Option<SnapshotCount> {
        let Some(wanted) = snapshot.counted_table.zip(snapshot.sent_ms) else { return Some(SnapshotCount::Absent) };
        if self.wanted.replace(wanted) != Some(wanted) {
            let topic = Connector { resource: NOTIFICATION_TOPIC.into(), ..source.clone() };
            let (tell, found) = watch::channel(None);
            let task = tokio::spawn(keep_searching(topic, table.clone(), wanted, tell));
            self.running = Some((found, AbortOnDropHandle::new(task)));
        }
        *self.running.as_ref()?.0.borrow()
    }

    /// Whether the first search has ended.
    pub(super) fn has_ended(&self) -> bool {
        self.running.as_ref().is_some_and(|(found, _)| found.borrow().is_some())
    }
}

async fn keep_searching(
    topic: Connector,
    table: Arc<Table>,
    wanted: (u32, u64),
    tell: watch::Sender<Option<SnapshotCount>>,
) {
    let mut pause = PAUSES[0];
    loop {
        let topic = topic.clone();
        let table = table.clone();
        let count = offload(move || search(&topic, table, wanted)).await.flatten().unwrap_or_else(|error| {
            tracing::warn!("cannot read how many rows Debezium's snapshot has: {error}");
            SnapshotCount::Awaited
        });
        tell.send_replace(Some(count));
        if matches!(count, SnapshotCount::Rows(_)) {
            return;
        }
        tokio::time::sleep(pause).await;
        pause = PAUSES[1].min(2 * pause);
    }
}

/// Reads the whole `topic`, which gets about two records for each table of each snapshot. This blocks.
fn search(topic: &Connector, table: Arc<Table>, (upstream, sent_ms): (u32, u64)) -> Result<SnapshotCount> {
    let mut avro =
        RegistryClient::of(&topic.endpoint)?.map(|it| AvroTranscoder::new(it, &topic.resource, table, Envelope::Json));
    let consumer = Consumer::new(topic, &[("enable.partition.eof", "true")])?;
    let firsts = Vec::from_iter(consumer.extents()?.into_iter().map(|(first, _)| first));
    consumer.follow(firsts.iter().copied().enumerate())?;
    let mut unread = Vec::from_iter(0..firsts.len());
    let mut may_have_expired = firsts.iter().any(|&first| first > 0);
    let mut counts = Vec::new();
    while !unread.is_empty() {
        let value = match consumer.poll(BROKER_TIMEOUT)? {
            Polled::Record(record) => record.payload().unwrap_or_default().to_vec(),
            Polled::EndOf(partition) => {
                unread.retain(|&other| other != partition);
                continue;
            }
            Polled::Nothing => return Err(consumer.failure("it timed out")),
        };
        // Another connector may have another converter, and its records are passed over.
        let json = match &mut avro {
            Some(avro) => avro.transcode(RecordPart::Value, &value, MAX_NOTIFICATION_BYTES)?.unwrap_or_default(),
            None => value,
        };
        let outer: Value = serde_json::from_slice(&json).unwrap_or_default();
        let notification = outer.get("payload").unwrap_or(&outer);
        match notification["timestamp"].as_u64() {
            Some(ms) if ms < sent_ms => may_have_expired = false,
            Some(ms) => counts.extend(rows_of(notification, upstream).map(|rows| (ms, rows))),
            None => {}
        }
    }
    Ok(match counts.into_iter().min() {
        _ if may_have_expired => SnapshotCount::Absent,
        Some((_, rows)) => SnapshotCount::Rows(rows),
        None => SnapshotCount::Awaited,
    })
}

/// How many rows the `upstream` table had, if the `notification` says that all of them were read.
fn rows_of(notification: &Value, upstream: u32) -> Option<u64> {
    let detail = |name: &str| notification["additional_data"][name].as_str();
    let name = format!("{}.{}", detail("connector_name")?, detail("scanned_collection")?);
    // A blocking snapshot has this type too.
    let is_whole = notification["aggregate_type"] == "Initial Snapshot" && detail("status")? == "SUCCEEDED";
    detail("total_rows_scanned").filter(|_| is_whole && table_named_by(&name) == Some(upstream))?.parse().ok()
}
