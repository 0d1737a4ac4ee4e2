//! Reads the two topics that hold the [evidence](super::evidence): the connector's messages, and all notifications.
//!
//! Invariant: a call returns only once it has read all that the topics held when it began.

use std::sync::Arc;
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_STANDARD, Engine};
use deltaflow_catalog::{Connector, Envelope};
use deltaflow_model::{Result, Table};
use rdkafka::{Message, Offset};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;

use super::evidence::{DebeziumNotification, Evidence, MessageTimes};
use super::history::DebeziumTable;
use super::reader::SHIPPED_HEADER;
use crate::kafka::client::{BROKER_TIMEOUT, Consumer, Polled};
use crate::kafka::headers::header;
use crate::kafka::registry::{AvroTranscoder, RecordPart, RegistryClient};

/// The topic that all connectors with the shipped configuration share.
const NOTIFICATION_TOPIC: &str = "deltaflow-snapshots";
/// A notification lists all the tables of its snapshot, and must fit in a record.
const MAX_RECORD_BYTES: usize = 4 << 20;
const POLL_TIME: Duration = Duration::from_millis(100);

/// The readers of both topics. Their methods block.
pub(super) struct EvidenceTopics {
    messages: EvidenceTopic,
    notifications: EvidenceTopic,
}

struct EvidenceTopic {
    topic: Connector,
    /// Asks for the partitions' ends, since the other client's requests wait behind its fetches.
    sampler: Consumer,
    /// This exists once there has been something to read.
    consumer: Option<Consumer>,
    avro: Option<AvroTranscoder>,
}

/// A logical message, as Debezium sends it.
#[derive(Deserialize)]
struct MessageEvent {
    ts_ms: u64,
    source: MessageSource,
    message: MessageContent,
}

#[derive(Deserialize)]
struct MessageSource {
    ts_ms: u64,
}

#[derive(Deserialize)]
struct MessageContent {
    prefix: String,
    content: String,
}

#[derive(Deserialize)]
struct RecordPayload<'a> {
    #[serde(borrow)]
    payload: &'a RawValue,
}

impl EvidenceTopics {
    /// Prepares to read what `source` needs to know of the `upstream` table behind its `table`.
    pub(super) fn new(source: &Connector, upstream: &DebeziumTable, table: &Arc<Table>) -> Result<Self> {
        let open = |resource: String| {
            let registry = RegistryClient::of(&source.endpoint)?;
            let avro = registry.map(|it| AvroTranscoder::new(it, &resource, table.clone(), Envelope::Json));
            let topic = Connector { resource, ..source.clone() };
            Ok(EvidenceTopic { sampler: Consumer::new(&topic, &[])?, topic, consumer: None, avro })
        };
        let topics: [Result<_>; 2] = [format!("{}.message", upstream.0[0]), NOTIFICATION_TOPIC.into()].map(open);
        let [messages, notifications] = topics;
        Ok(Self { messages: messages?, notifications: notifications? })
    }

    /// Adds all that is new to `evidence`.
    pub(super) fn read_into(&mut self, evidence: &mut Evidence) -> Result<()> {
        let [mut next_message, mut next_notification] = evidence.progress.next.clone();
        // The notifications come second, so that the snapshot before any heartbeat is known.
        self.messages.read(&mut next_message, |event: MessageEvent, follows_expired| {
            let times = MessageTimes { committed_ms: event.source.ts_ms, sent_ms: event.ts_ms };
            let content = Some(event.message).filter(|it| it.prefix == "deltaflow").and_then(MessageContent::bytes);
            if let Some(message) = content.and_then(|json| serde_json::from_slice(&json).ok()) {
                evidence.note_message(message, times, follows_expired);
            }
        })?;
        let prefix = evidence.upstream.as_ref().map(|upstream| upstream.0[0].clone());
        let mut notifications = Vec::new();
        self.notifications.read(&mut next_notification, |mut notification: DebeziumNotification, _| {
            notifications.extend(notification.trim_to(prefix.as_deref()).then_some(notification));
        })?;
        self.notifications.consumer = None;
        notifications.sort_by_key(|notification| notification.timestamp);
        notifications.iter().for_each(|notification| evidence.note_notification(notification));
        evidence.progress.next = [next_message, next_notification];
        Ok(())
    }
}

impl EvidenceTopic {
    /// Calls `visit` with each record of the shipped configuration's from the offsets `next` on, and with whether earlier
    /// records had expired. Another connector may have another converter, so what is not a `T` is passed over.
    fn read<T: DeserializeOwned>(&mut self, next: &mut Vec<i64>, mut visit: impl FnMut(T, bool)) -> Result<()> {
        let ends = self.sampler.fetch_offsets(Offset::End)?.unwrap_or_default();
        if *next == ends {
            return Ok(());
        }
        let mut has_expired = false;
        if self.consumer.is_none() || next.len() != ends.len() || next.iter().zip(&ends).any(|(next, end)| next > end) {
            let firsts = self.sampler.fetch_offsets(Offset::Beginning)?.unwrap_or_default();
            next.resize(ends.len(), 0);
            for ((next, &first), &end) in next.iter_mut().zip(&firsts).zip(&ends) {
                has_expired |= *next < first;
                // The numbers of the heartbeats show what is lost if the topic has been made again.
                *next = if (first..=end).contains(next) { *next } else { first };
            }
            let consumer = self.consumer.insert(Consumer::new(&self.topic, &[])?);
            consumer.follow(next.iter().copied().enumerate())?;
        }
        let consumer = self.consumer.as_ref().expect("it has just been made");
        let mut heard_at = Instant::now();
        while next.iter().zip(&ends).any(|(next, end)| next < end) {
            let Polled::Record(record) = consumer.poll(POLL_TIME)? else {
                consumer.positions()?.into_iter().for_each(|(partition, at)| next[partition] = next[partition].max(at));
                if heard_at.elapsed() > BROKER_TIMEOUT {
                    return Err(consumer.failure("it timed out"));
                }
                continue;
            };
            heard_at = Instant::now();
            next[record.partition() as usize] = record.offset() + 1;
            let Some(value) = record.payload().filter(|_| header(&record, SHIPPED_HEADER).is_some()) else { continue };
            let transcoded = self.avro.as_mut().map(|it| it.transcode(RecordPart::Value, value, MAX_RECORD_BYTES));
            let transcoded = transcoded.transpose()?.and_then(Result::ok);
            let json = transcoded.as_deref().unwrap_or(value);
            let json = serde_json::from_slice(json).map_or(json, |it: RecordPayload<'_>| it.payload.get().as_bytes());
            if let Ok(item) = serde_json::from_slice(json) {
                visit(item, has_expired);
            }
        }
        Ok(())
    }
}

impl MessageContent {
    /// The content is in Base64, or in hexadecimal if it was in Avro.
    fn bytes(self) -> Option<Vec<u8>> {
        let Some(digits) = self.content.strip_prefix("\\x") else { return BASE64_STANDARD.decode(self.content).ok() };
        digits.as_bytes().chunks(2).map(|pair| u8::from_str_radix(str::from_utf8(pair).ok()?, 16).ok()).collect()
    }
}
