//! Sets up librdkafka's clients, and turns their failures into our errors.
//!
//! Invariant: secrets go only into a client's settings. Every message from a client passes through
//! [`Context::scrubbed`] before anyone sees it, since some of the client's errors quote a setting.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use deltaflow_catalog::{Connector, ConnectorEndpoint};
use deltaflow_model::{Code, Error, Result};
use parking_lot::{Mutex, MutexGuard};
use rdkafka::admin::{AdminClient, AdminOptions, ResourceSpecifier};
use rdkafka::config::{FromClientConfigAndContext, RDKafkaLogLevel};
use rdkafka::consumer::{BaseConsumer, Consumer as _, ConsumerContext};
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode};
use rdkafka::message::BorrowedMessage;
use rdkafka::producer::{DeliveryResult, ProducerContext};
use rdkafka::{ClientConfig, ClientContext, Message, Offset, Statistics, TopicPartitionList};

use super::fetches::FetchHistory;
use super::limits::KafkaLimits;
use crate::secrets::reveal;

/// How long a broker may take to answer any request.
pub(super) const BROKER_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a consumer is polled after a failure, to collect the reason for it.
const ERROR_POLL_TIME: Duration = Duration::from_millis(100);
/// The id that a topic has on brokers before Kafka 2.8, which have no ids.
const NO_TOPIC_ID: &str = "AAAAAAAAAAAAAAAAAAAAAA";
/// Kafka's default for `delete.retention.ms`.
const DEFAULT_TOMBSTONE_RETENTION: Duration = Duration::from_hours(24);

/// Reads the partitions that it is given, from the offsets that it is given. It joins no group and commits nothing.
pub(super) struct Consumer {
    client: BaseConsumer<Context>,
    topic: String,
}

/// The result of polling a [`Consumer`].
pub(super) enum Polled<'a> {
    Record(BorrowedMessage<'a>),
    /// The consumer has reached the end of this partition. This is reported only with `enable.partition.eof`.
    EndOf(usize),
    Nothing,
}

/// A batch that is damaged, or that expands to more than [`KafkaLimits::batch_bytes`].
pub(super) struct UnreadableBatch {
    pub first_offset: i64,
    pub error: Error,
}

/// How a topic removes records. If a connector has no right to see the topic's settings, it may do so in both ways.
#[derive(Clone, Copy)]
pub(super) struct TopicCleanup {
    /// Whether a record may be removed once its key has a later one.
    pub may_compact: bool,
    /// Whether the oldest records may be removed, though they are the last of their keys.
    pub may_expire: bool,
    /// For how long compaction keeps a tombstone, at least.
    pub tombstone_retention: Duration,
}

/// Receives the callbacks of one librdkafka client.
#[derive(Default)]
pub(super) struct Context {
    secrets: Vec<String>,
    /// The last error that the client reported. It explains a call that times out, which gives no reason of its own.
    last_error: Mutex<Option<String>>,
    /// The end offset of each partition according to the latest statistics, or a negative number if it is unknown.
    ends: Mutex<BTreeMap<usize, i64>>,
    /// The last id that the client has found its topic to have.
    topic_id: Mutex<Option<String>>,
    /// Whether a connection to a broker has ended since this was last taken.
    has_disconnected: AtomicBool,
    fetches: Mutex<FetchHistory>,
    pub(super) written: Mutex<WrittenOffsets>,
}

/// How far a producer knows the partitions of its topic to reach.
#[derive(Default)]
pub(super) struct WrittenOffsets {
    pub ends: BTreeMap<usize, i64>,
    /// Whether a record has been given an offset before the end of its partition.
    pub has_gone_back: bool,
}

/// Creates a producer or a consumer with the settings that all clients share, overridden by its `own` settings.
pub(super) fn connect<C: FromClientConfigAndContext<Context>>(
    brokers: &ConnectorEndpoint,
    own: &[(&str, &str)],
) -> Result<C> {
    brokers.check_passwords_are_hidden()?;
    let password = brokers.password.as_ref().map(|secret| reveal(secret, brokers)).transpose()?;
    let tls_key = brokers.tls_key.as_ref().map(|secret| reveal(secret, brokers)).transpose()?;
    let protocol = match (brokers.sasl_mechanism.is_some(), brokers.tls) {
        (false, false) => "plaintext",
        (false, true) => "ssl",
        (true, false) => "sasl_plaintext",
        (true, true) => "sasl_ssl",
    };
    let mut config = ClientConfig::new();
    config.set("bootstrap.servers", &brokers.addresses).set("security.protocol", protocol);
    config.set("client.id", "deltaflow").set("enable.metrics.push", "false").set("reconnect.backoff.max.ms", "1000");
    config.set("socket.timeout.ms", BROKER_TIMEOUT.as_millis().to_string()).set("socket.nagle.disable", "true");
    let is_debugging = own.iter().any(|(name, _)| *name == "debug");
    config.set_log_level(if is_debugging { RDKafkaLogLevel::Debug } else { RDKafkaLogLevel::Emerg });
    let optional = [
        ("ssl.ca.pem", &brokers.tls_authority),
        ("ssl.certificate.pem", &brokers.tls_certificate),
        ("ssl.key.pem", &tls_key),
        ("sasl.mechanism", &brokers.sasl_mechanism),
        ("sasl.username", &brokers.username),
        ("sasl.password", &password),
    ];
    let given = optional.into_iter().filter_map(|(name, value)| Some((name, value.as_deref()?)));
    given.chain(own.iter().copied()).for_each(|(name, value)| _ = config.set(name, value));

    let context = || Context { secrets: password.iter().chain(&tls_key).cloned().collect(), ..Context::default() };
    config.create_with_context(context()).map_err(|error| context().failure("set up a client", error))
}

impl Consumer {
    /// Creates a consumer of the connector's topic. Its `own` settings override the usual ones.
    pub(super) fn new(connector: &Connector, own: &[(&str, &str)]) -> Result<Self> {
        // librdkafka requires a group id, though this consumer only ever looks up the group's coordinator.
        let group = format!("deltaflow-{}", connector.name);
        let usual = [
            ("group.id", &*group),
            ("enable.auto.commit", "false"),
            ("auto.offset.reset", "error"),
            ("isolation.level", "read_committed"),
            ("check.crcs", "true"),
            ("fetch.wait.max.ms", "100"),
            ("fetch.queue.backoff.ms", "10"),
            // This is also the pause after a fetch that was cut short because it expanded too far.
            ("fetch.error.backoff.ms", "50"),
        ];
        let limits = KafkaLimits::current().settings();
        let limits = limits.each_ref().map(|(name, value)| (*name, value.as_str()));
        Ok(Self {
            client: connect(&connector.endpoint, &[&usual[..], &limits, own].concat())?,
            topic: connector.resource.clone(),
        })
    }

    /// Returns, for each partition, the first offset that it still holds and the offset after the last readable record.
    pub(super) fn extents(&self) -> Result<Vec<(i64, i64)>> {
        let count = count_partitions(self.client.client(), &self.topic);
        let extent = |partition| self.client.fetch_watermarks(&self.topic, partition, BROKER_TIMEOUT);
        count.and_then(|count| (0..count as i32).map(extent).collect()).map_err(|error| {
            // The client reports the reason for a failure only while it is being polled.
            let began = Instant::now();
            while began.elapsed() < ERROR_POLL_TIME {
                self.client.poll(ERROR_POLL_TIME);
            }
            self.failure(error)
        })
    }

    /// Returns the offset after the last readable record of each partition, with one request to each broker.
    pub(super) fn fetch_ends(&self) -> Result<Vec<i64>> {
        self.fetch_offsets(Offset::End)?.ok_or_else(|| self.failure("it does not exist"))
    }

    /// Returns the first offset of each partition whose record is no earlier than `since_ms`, or else its end.
    pub(super) fn fetch_offsets_since(&self, since_ms: u64) -> Result<Vec<i64>> {
        let ends = self.fetch_ends()?;
        let found = self.fetch_offsets(Offset::Offset(since_ms as i64))?.unwrap_or_default();
        Ok(found.into_iter().zip(ends).map(|(found, end)| if found < 0 { end } else { found }).collect())
    }

    /// Asks where each partition begins, ends or reaches a time. That is -1 for a time after its last record, and `None` if
    /// there is no such topic.
    pub(super) fn fetch_offsets(&self, wanted: Offset) -> Result<Option<Vec<i64>>> {
        let ask = |count| {
            let mut list = TopicPartitionList::new();
            (0..count as i32).try_for_each(|partition| list.add_partition_offset(&self.topic, partition, wanted))?;
            self.client.offsets_for_times(list, BROKER_TIMEOUT)
        };
        let list = match count_partitions(self.client.client(), &self.topic).and_then(ask) {
            Err(KafkaError::MetadataFetch(RDKafkaErrorCode::UnknownTopicOrPartition)) => return Ok(None),
            list => list.map_err(|error| self.failure(error))?,
        };
        let number = |offset| match offset {
            Offset::Offset(number) => Some(number),
            Offset::End if wanted != Offset::End => Some(-1),
            _ => None,
        };
        let offsets: Option<_> = list.elements().iter().map(|it| it.error().ok().and(number(it.offset()))).collect();
        offsets.map(Some).ok_or_else(|| self.failure("a partition has no leader"))
    }

    /// Stops fetching a partition, or goes on after the last record that was polled from it.
    pub(super) fn set_paused(&self, partition: usize, is_paused: bool) -> Result<()> {
        let mut list = TopicPartitionList::new();
        list.add_partition(&self.topic, partition as i32);
        if is_paused { self.client.pause(&list) } else { self.client.resume(&list) }
            .map_err(|error| self.failure(error))
    }

    pub(super) fn fetches(&self) -> MutexGuard<'_, FetchHistory> {
        self.client.context().fetches.lock()
    }

    /// Starts to read more partitions, each from the given offset.
    pub(super) fn follow(&self, starts: impl IntoIterator<Item = (usize, i64)>) -> Result<()> {
        let mut list = TopicPartitionList::new();
        let add = |(partition, next)| list.add_partition_offset(&self.topic, partition as i32, Offset::Offset(next));
        let listed = starts.into_iter().try_for_each(add);
        listed.and_then(|()| self.client.incremental_assign(&list)).map_err(|error| self.failure(error))
    }

    /// Goes on reading a partition from `offset`, and discards what has been fetched from it.
    pub(super) fn seek(&self, partition: usize, offset: i64) -> Result<()> {
        let outcome = self.client.seek(&self.topic, partition as i32, Offset::Offset(offset), BROKER_TIMEOUT);
        outcome.map_err(|error| self.failure(error))
    }

    /// Waits up to `wait` for the next record.
    pub(super) fn poll(&self, wait: Duration) -> Result<Polled<'_>> {
        self.poll_batches(wait)?.map_err(|batch| batch.error)
    }

    /// Like [`Self::poll`], but tells an unreadable batch from other failures.
    pub(super) fn poll_batches(&self, wait: Duration) -> Result<Result<Polled<'_>, UnreadableBatch>> {
        use RDKafkaErrorCode::{BadCompression, BrokerTransportFailure, OperationTimedOut, Resolve};
        match self.client.poll(wait) {
            Some(Ok(record)) => Ok(Ok(Polled::Record(record))),
            Some(Err(KafkaError::PartitionEOF(partition))) => Ok(Ok(Polled::EndOf(partition as usize))),
            Some(Err(error @ KafkaError::MessageConsumption(BadCompression))) => {
                // The client's safe interface has the offset only in its text, as in "of message at 7 of 5120 bytes".
                let error = self.failure(error);
                let offset = error.message.split_once(" of message at ").and_then(|(_, rest)| rest.split(' ').next());
                match offset.and_then(|offset| offset.parse().ok()) {
                    Some(first_offset) => Ok(Err(UnreadableBatch { first_offset, error })),
                    None => Err(error),
                }
            }
            // The client recovers from the loss of one broker by itself.
            None | Some(Err(KafkaError::MessageConsumption(BrokerTransportFailure | OperationTimedOut | Resolve))) => {
                Ok(Ok(Polled::Nothing))
            }
            Some(Err(error)) => Err(self.failure(error)),
        }
    }

    /// Returns the next offset of each partition that has been read from. The offsets count transaction markers, which
    /// are not records.
    pub(super) fn positions(&self) -> Result<Vec<(usize, i64)>> {
        let list = self.client.position().map_err(|error| self.failure(error))?;
        let position = |partition, offset| if let Offset::Offset(at) = offset { Some((partition, at)) } else { None };
        Ok(list.elements().iter().filter_map(|it| position(it.partition() as usize, it.offset())).collect())
    }

    /// Returns the end offset of each partition. The consumer must have been given `statistics.interval.ms`.
    pub(super) fn ends(&self) -> BTreeMap<usize, i64> {
        self.client.context().ends.lock().clone()
    }

    /// Returns the id of the topic that the last record came from, which differs for a topic that has been made again.
    /// The consumer must have been given `debug = topic`.
    ///
    /// The client's safe interface has no call for the id. But the client logs each id that it learns, before it fetches
    /// by that id, and polling delivers its log and its records in one order.
    pub(super) fn topic_id(&self) -> Option<String> {
        self.client.context().topic_id.lock().clone()
    }

    /// Whether a connection to a broker has ended since the last call. Like the [id](Self::topic_id), that is known before
    /// any record of a later connection is polled. The consumer must have been given `debug = broker`.
    pub(super) fn take_disconnection(&self) -> bool {
        self.client.context().has_disconnected.swap(false, Relaxed)
    }

    pub(super) fn failure(&self, why: impl Display) -> Error {
        self.client.context().failure(format_args!("read topic \"{}\"", self.topic), why)
    }
}

/// Asks the brokers how many partitions `topic` has.
pub(super) fn count_partitions(client: &rdkafka::client::Client<Context>, topic: &str) -> KafkaResult<usize> {
    let metadata = client.fetch_metadata(Some(topic), BROKER_TIMEOUT)?;
    match metadata.topics().first().map(|topic| (topic.error(), topic.partitions().len())) {
        Some((Some(error), _)) => Err(KafkaError::MetadataFetch(error.into())),
        Some((None, count @ 1..)) => Ok(count),
        _ => Err(KafkaError::MetadataFetch(RDKafkaErrorCode::UnknownTopicOrPartition)),
    }
}

/// Asks the brokers for the id of the topic of a sink's `connector`, which is the same through every listener.
pub(super) fn fetch_topic_id(connector: &Connector) -> Result<Option<String>> {
    let consumer = Consumer::new(connector, &[("debug", "topic")])?;
    let counted = count_partitions(consumer.client.client(), &consumer.topic);
    // The client has logged the id or the reason for a failure by now, and polling delivers its log in order.
    while consumer.client.poll(ERROR_POLL_TIME).is_some() && consumer.topic_id().is_none() && counted.is_ok() {}
    let failure =
        |error| consumer.client.context().failure(format_args!("write to topic \"{}\"", consumer.topic), error);
    counted.map(|_| consumer.topic_id()).map_err(failure)
}

/// Asks the brokers for the settings of the connector's topic. There are none if it has no right to see them.
pub(super) fn describe_topic(connector: &Connector) -> Result<BTreeMap<String, String>> {
    let admin: AdminClient<Context> = connect(&connector.endpoint, &[])?;
    let topic = ResourceSpecifier::Topic(&connector.resource);
    let options = AdminOptions::new().request_timeout(Some(BROKER_TIMEOUT));
    let failure =
        |error| admin.inner().context().failure(format_args!("describe topic \"{}\"", connector.resource), error);
    let described = futures::executor::block_on(admin.describe_configs([&topic], &options)).map_err(failure)?;
    Ok(described.into_iter().flatten().flat_map(|it| it.entries).filter_map(|it| Some((it.name, it.value?))).collect())
}

/// Asks the brokers how the connector's topic removes records.
pub(super) fn describe_cleanup(connector: &Connector) -> Result<TopicCleanup> {
    let settings = describe_topic(connector)?;
    let setting = |name: &str| settings.get(name);
    let may = |policy| setting("cleanup.policy").is_none_or(|policies| policies.contains(policy));
    let retention = setting("delete.retention.ms").and_then(|ms| ms.parse().ok()).map(Duration::from_millis);
    Ok(TopicCleanup {
        may_compact: may("compact"),
        may_expire: may("delete"),
        tombstone_retention: retention.unwrap_or(DEFAULT_TOMBSTONE_RETENTION),
    })
}

impl Context {
    /// Makes the error for a failed `attempt`, with the client's last error added and all secrets removed.
    pub(super) fn failure(&self, attempt: impl Display, why: impl Display) -> Error {
        let last_error = self.last_error.lock().as_ref().map_or(String::new(), |last_error| format!(": {last_error}"));
        Error::new(Code::Unavailable, self.scrubbed(format!("cannot {attempt}: {why}{last_error}")))
    }

    fn scrubbed(&self, text: String) -> String {
        self.secrets.iter().fold(text, |text, secret| text.replace(secret, "***"))
    }
}

impl ClientContext for Context {
    fn log(&self, _: RDKafkaLogLevel, _: &str, line: &str) {
        let id = line.split_once(" changed id from ").and_then(|(_, ids)| ids.split_once(" to "));
        if let Some((_, id)) = id.filter(|(_, id)| *id != NO_TOPIC_ID) {
            *self.topic_id.lock() = Some(id.into());
        }
        if line.contains("Broker changed state UP -> ") {
            self.has_disconnected.store(true, Relaxed);
        }
        self.fetches.lock().note(line);
        tracing::trace!("{}", self.scrubbed(line.into()));
    }

    fn error(&self, error: KafkaError, reason: &str) {
        use RDKafkaErrorCode::{AllBrokersDown, PartitionEOF};
        if !matches!(error.rdkafka_error_code(), Some(AllBrokersDown | PartitionEOF)) {
            *self.last_error.lock() = Some(reason.into());
        }
    }

    fn stats(&self, statistics: Statistics) {
        let partitions = statistics.topics.values().flat_map(|topic| topic.partitions.values());
        *self.ends.lock() = partitions.filter_map(|it| Some((it.partition.try_into().ok()?, it.ls_offset))).collect();
    }
}

impl ConsumerContext for Context {}

impl ProducerContext for Context {
    type DeliveryOpaque = ();

    /// Notes a record's offset, or why it could not be delivered. That is only for the error message, since the failure
    /// itself aborts the transaction.
    fn delivery(&self, outcome: &DeliveryResult<'_>, (): ()) {
        match outcome {
            Err((error, _)) => _ = self.last_error.lock().get_or_insert_with(|| error.to_string()),
            // The broker may not recall the offset of a record that was sent twice.
            Ok(record) if record.offset() < 0 => {}
            Ok(record) => {
                let mut written = self.written.lock();
                let end = written.ends.insert(record.partition() as usize, record.offset() + 1);
                written.has_gone_back |= end.is_some_and(|end| record.offset() < end);
            }
        }
    }
}
