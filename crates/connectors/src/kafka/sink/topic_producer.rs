//! Writes to a topic in transactions, as the only producer that may.
//!
//! Invariant: once [`TopicProducer::acquire`] returns, any transaction that an earlier producer had open has been
//! committed or aborted, and the broker refuses whatever else that producer sends. After an error, a producer must be
//! dropped.
//!
//! Invariant: no transaction commits once a partition is seen to have become shorter. The brokers let a producer carry
//! on in a topic that has been deleted and made again, although that lacks all that went before.

use std::fmt::Display;
use std::time::{Duration, Instant};

use deltaflow_catalog::Connector;
use deltaflow_model::{CommitTime, Error, Result};
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode};
use rdkafka::message::OwnedHeaders;
use rdkafka::producer::{BaseProducer, BaseRecord, Producer};

use super::progress::SinkProgress;
use super::records::{Change, KafkaMark, SinkTransaction};
use super::replay;
use crate::kafka::client::{BROKER_TIMEOUT, Consumer, Context, connect, count_partitions, describe_topic};

const COUNT_PARTITIONS_EVERY: Duration = Duration::from_secs(10);
/// The client's own default for the size of a batch, and the Java client's, which serves if the topic's limit is unknown.
const MAX_BATCH_BYTES: usize = 1_000_000;
const CAUTIOUS_BATCH_BYTES: usize = 16 << 10;
const GONE_BACK: &str = "it has lost records, as it does if it is made again";
/// How often the producer is polled while we wait for the broker. The client's own `flush` sleeps for 100 ms at a time.
const POLL: Duration = Duration::from_millis(1);

/// The transactional producer of one sink's topic.
pub(super) struct TopicProducer {
    producer: BaseProducer<Context>,
    topic: String,
    partitions: usize,
    counted_at: Instant,
}

impl TopicProducer {
    /// Fences every earlier producer of this topic, and aborts any transaction of theirs that the broker has left
    /// hanging.
    pub(super) fn acquire(sink: &Connector) -> Result<Self> {
        let topic_producer = Self::take_over(sink)?;
        let ends = Consumer::new(sink, &[])?.extents()?.into_iter().map(|(_, end)| end);
        topic_producer.producer.context().written.lock().ends.extend(ends.enumerate());
        Ok(topic_producer)
    }

    fn take_over(sink: &Connector) -> Result<Self> {
        let topic_producer = Self::fence(sink)?;
        let hanging = replay::partitions_with_open_transactions(sink)?;
        if hanging.is_empty() {
            return Ok(topic_producer);
        }
        tracing::warn!("sink \"{}\" aborts a transaction that is hanging on partitions {hanging:?}", sink.name);
        topic_producer.abort_on(&hanging).map_err(|error| topic_producer.failure(error))?;
        // The broker writes the abort markers after it has answered. Fencing waits until it has.
        Self::fence(sink)
    }

    fn fence(sink: &Connector) -> Result<Self> {
        let Connector { endpoint: brokers, resource: topic, .. } = sink;
        // If the brokers cannot be reached, the producer says why.
        let limit_bytes =
            describe_topic(sink).ok().and_then(|settings| settings.get("max.message.bytes")?.parse().ok());
        // Half leaves room for a batch's header, and for bytes that grow when they are compressed.
        let batch_bytes =
            limit_bytes.map_or(CAUTIOUS_BATCH_BYTES, |limit: usize| (limit / 2).clamp(1, MAX_BATCH_BYTES)).to_string();
        // The id depends only on the topic, so that a sink that was dropped is fenced by the sink that replaces it.
        let id = format!("deltaflow-sink-{topic}");
        let settings = [
            ("transactional.id", &*id),
            // The timeout is long because a large view's whole content goes in one transaction. The next instance ends
            // the transaction of an instance that has died.
            ("transaction.timeout.ms", "600000"),
            // This is for `check_ends`. Committed records stay unreadable until the broker has written their markers.
            ("isolation.level", "read_uncommitted"),
            ("message.max.bytes", "1000000000"),
            ("batch.size", &batch_bytes),
            ("queue.buffering.max.kbytes", "65536"),
            ("compression.type", "lz4"),
            ("linger.ms", "2"),
            ("retry.backoff.ms", "20"),
        ];
        let producer = connect(brokers, &settings)?;
        let topic = topic.clone();
        let mut topic_producer = Self { producer, topic, partitions: 0, counted_at: Instant::now() };
        let initialized =
            topic_producer.count_partitions().and_then(|()| topic_producer.producer.init_transactions(BROKER_TIMEOUT));
        initialized.map_err(|error| topic_producer.failure(error)).map(|()| topic_producer)
    }

    /// Aborts the hanging transaction on these partitions. A partition keeps one open transaction for each producer id,
    /// and we share our id with earlier producers. So the marker that aborts a new transaction of ours also aborts an
    /// old one that the coordinator has forgotten.
    fn abort_on(&self, partitions: &[usize]) -> KafkaResult<()> {
        self.producer.begin_transaction()?;
        partitions.iter().try_for_each(|&partition| self.send(partition, None, Some(b"{}"), None))?;
        self.drain()?;
        self.producer.abort_transaction(BROKER_TIMEOUT)
    }

    /// Commits one transaction, leaving out the changes that `progress` says the topic already has. Returns the mark as
    /// it was sent.
    pub(super) fn deliver(
        &mut self,
        delivery: SinkTransaction<impl Iterator<Item = (CommitTime, Change)>>,
        progress: &SinkProgress,
    ) -> Result<KafkaMark> {
        let SinkTransaction { reset, changes, mut mark } = delivery;
        assert!(!progress.has_reached(mark.complete), "mark {} would go back on a partition", mark.complete);
        if self.counted_at.elapsed() > COUNT_PARTITIONS_EVERY {
            self.count_partitions().map_err(|error| self.failure(error))?;
        }
        mark.partitions = self.partitions;
        self.transact(|producer| {
            if let Some(time) = reset {
                producer.broadcast(&format!("{{\"reset\":{time}}}"))?;
            }
            for (time, (subject, diff)) in changes {
                if let Some(partition) = progress.destination(&subject, time, &mark) {
                    producer.send(partition, subject.key.as_deref(), Some(&subject.value(time, diff)), None)?;
                }
            }
            producer.broadcast(&mark.value())
        })?;
        Ok(mark)
    }

    /// Commits the records that `send` sends as one transaction.
    pub(super) fn transact(&self, send: impl FnOnce(&Self) -> KafkaResult<()>) -> Result<()> {
        let written = self.producer.begin_transaction().and_then(|()| send(self)).and_then(|()| self.drain());
        written.map_err(|error| self.failure(error))?;
        if self.producer.context().written.lock().has_gone_back {
            return Err(self.failure(GONE_BACK));
        }
        self.producer.commit_transaction(BROKER_TIMEOUT).map_err(|error| self.failure(error))
    }

    /// Fails if a partition has become shorter. A transaction shows that only of the partitions that it writes to.
    pub(super) fn check_ends(&self) -> Result<()> {
        let ends = self.producer.context().written.lock().ends.clone();
        for (partition, known_end) in ends {
            let extent = self.producer.client().fetch_watermarks(&self.topic, partition as i32, BROKER_TIMEOUT);
            if extent.map_err(|error| self.failure(error))?.1 < known_end {
                return Err(self.failure(GONE_BACK));
            }
        }
        Ok(())
    }

    /// Asks the brokers how many partitions the topic has now.
    pub(super) fn fetch_partitions(&self) -> Result<usize> {
        count_partitions(self.producer.client(), &self.topic).map_err(|error| self.failure(error))
    }

    fn count_partitions(&mut self) -> KafkaResult<()> {
        self.partitions = count_partitions(self.producer.client(), &self.topic)?;
        self.counted_at = Instant::now();
        Ok(())
    }

    fn broadcast(&self, value: &str) -> KafkaResult<()> {
        (0..self.partitions).try_for_each(|partition| self.send(partition, None, Some(value.as_bytes()), None))
    }

    /// Sends one record of the open transaction.
    pub(super) fn send(
        &self,
        partition: usize,
        key: Option<&[u8]>,
        payload: Option<&[u8]>,
        headers: Option<OwnedHeaders>,
    ) -> KafkaResult<()> {
        let record = BaseRecord { key, payload, headers, ..BaseRecord::to(&self.topic).partition(partition as i32) };
        let outcome = match self.producer.send(record) {
            Err((KafkaError::MessageProduction(RDKafkaErrorCode::QueueFull), record)) => {
                self.drain()?;
                self.producer.send(record)
            }
            outcome => outcome,
        };
        outcome.map_err(|(error, _)| error)
    }

    /// Waits until the broker has answered for every record, for as long as it keeps answering.
    fn drain(&self) -> KafkaResult<()> {
        let mut fewest = i32::MAX;
        let mut since = Instant::now();
        while let waiting @ 1.. = self.producer.in_flight_count() {
            if waiting < fewest {
                fewest = waiting;
                since = Instant::now();
            } else if since.elapsed() > BROKER_TIMEOUT {
                return Err(KafkaError::Flush(RDKafkaErrorCode::OperationTimedOut));
            }
            self.producer.poll(POLL);
        }
        Ok(())
    }

    fn failure(&self, why: impl Display) -> Error {
        self.producer.poll(POLL);
        self.producer.context().failure(format_args!("write to topic \"{}\"", self.topic), why)
    }
}
