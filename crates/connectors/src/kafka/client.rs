//! Sets up librdkafka's clients, and words their failures.
//!
//! Invariant: secrets are read here and go only into a client's settings. Whatever the client says passes through
//! [`Context::scrubbed`] before anyone sees it, since some of its errors quote a setting.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::{Duration, Instant};

use deltaflow_catalog::{Brokers, Connector, Secret};
use deltaflow_model::{Code, Error, Result};
use parking_lot::Mutex;
use rdkafka::config::{FromClientConfigAndContext, RDKafkaLogLevel};
use rdkafka::consumer::{BaseConsumer, Consumer as _, ConsumerContext};
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode};
use rdkafka::message::BorrowedMessage;
use rdkafka::producer::{DeliveryResult, ProducerContext};
use rdkafka::{ClientConfig, ClientContext, Offset, Statistics, TopicPartitionList};

/// How long a broker may take over anything.
pub(super) const BROKER_TIMEOUT: Duration = Duration::from_secs(10);
const HEARING: Duration = Duration::from_millis(100);

/// Reads the partitions that it is given, from the offsets that it is given. It joins no group and commits nothing.
pub(super) struct Consumer {
    client: BaseConsumer<Context>,
    topic: String,
}

pub(super) enum Polled<'a> {
    Record(BorrowedMessage<'a>),
    /// Only if it was asked for, with `enable.partition.eof`.
    EndOf(usize),
    Nothing,
}

#[derive(Default)]
pub(super) struct Context {
    secrets: Vec<String>,
    /// A call that times out doesn't say why. The client's last complaint does.
    complaint: Mutex<Option<String>>,
    /// Where each partition ends, or a negative number, by the latest statistics.
    ends: Mutex<BTreeMap<usize, i64>>,
}

/// A client of any kind, with the settings that all share, and then its `own`.
pub(super) fn connect<C: FromClientConfigAndContext<Context>>(brokers: &Brokers, own: &[(&str, &str)]) -> Result<C> {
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
    config.set_log_level(RDKafkaLogLevel::Emerg);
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
    pub(super) fn new(connector: &Connector, own: &[(&str, &str)]) -> Result<Self> {
        // The client insists on a group, though it only ever looks for its coordinator.
        let group = format!("deltaflow-{}", connector.name);
        let usual = [
            ("group.id", &*group),
            ("enable.auto.commit", "false"),
            ("auto.offset.reset", "error"),
            ("isolation.level", "read_committed"),
            ("check.crcs", "true"),
            ("fetch.wait.max.ms", "100"),
            ("fetch.queue.backoff.ms", "10"),
        ];
        Ok(Self { client: connect(&connector.brokers, &[&usual, own].concat())?, topic: connector.topic.clone() })
    }

    /// For each partition, the first offset that it still holds and the one after the last that may be read.
    pub(super) fn extents(&self) -> Result<Vec<(i64, i64)>> {
        let count = count_partitions(self.client.client(), &self.topic);
        let extent = |partition| self.client.fetch_watermarks(&self.topic, partition, BROKER_TIMEOUT);
        count.and_then(|count| (0..count as i32).map(extent).collect()).map_err(|error| {
            // Its complaints are heard only as it is polled.
            let began = Instant::now();
            while began.elapsed() < HEARING {
                self.client.poll(HEARING);
            }
            self.failure(error)
        })
    }

    /// Begins to read these partitions too.
    pub(super) fn follow(&self, starts: impl IntoIterator<Item = (usize, i64)>) -> Result<()> {
        let mut list = TopicPartitionList::new();
        let add = |(partition, next)| list.add_partition_offset(&self.topic, partition as i32, Offset::Offset(next));
        let listed = starts.into_iter().try_for_each(add);
        listed.and_then(|()| self.client.incremental_assign(&list)).map_err(|error| self.failure(error))
    }

    pub(super) fn poll(&self, wait: Duration) -> Result<Polled<'_>> {
        use RDKafkaErrorCode::{BrokerTransportFailure, OperationTimedOut, Resolve};
        match self.client.poll(wait) {
            Some(Ok(record)) => Ok(Polled::Record(record)),
            Some(Err(KafkaError::PartitionEOF(partition))) => Ok(Polled::EndOf(partition as usize)),
            // The client gets over the loss of one broker by itself.
            None | Some(Err(KafkaError::MessageConsumption(BrokerTransportFailure | OperationTimedOut | Resolve))) => {
                Ok(Polled::Nothing)
            }
            Some(Err(error)) => Err(self.failure(error)),
        }
    }

    /// The next offset of each partition that it has read from. It counts transactions' markers, which are not records.
    pub(super) fn positions(&self) -> Result<Vec<(usize, i64)>> {
        let list = self.client.position().map_err(|error| self.failure(error))?;
        let position = |partition, offset| if let Offset::Offset(at) = offset { Some((partition, at)) } else { None };
        Ok(list.elements().iter().filter_map(|it| position(it.partition() as usize, it.offset())).collect())
    }

    /// Needs `statistics.interval.ms`.
    pub(super) fn ends(&self) -> BTreeMap<usize, i64> {
        self.client.context().ends.lock().clone()
    }

    pub(super) fn failure(&self, why: impl Display) -> Error {
        self.client.context().failure(format_args!("read topic \"{}\"", self.topic), why)
    }
}

pub(super) fn count_partitions(client: &rdkafka::client::Client<Context>, topic: &str) -> KafkaResult<usize> {
    let metadata = client.fetch_metadata(Some(topic), BROKER_TIMEOUT)?;
    match metadata.topics().first().map(|topic| (topic.error(), topic.partitions().len())) {
        Some((Some(error), _)) => Err(KafkaError::MetadataFetch(error.into())),
        Some((None, count @ 1..)) => Ok(count),
        _ => Err(KafkaError::MetadataFetch(RDKafkaErrorCode::UnknownTopicOrPartition)),
    }
}

impl Context {
    pub(super) fn failure(&self, attempt: impl Display, why: impl Display) -> Error {
        let complaint = self.complaint.lock().as_ref().map_or(String::new(), |complaint| format!(": {complaint}"));
        Error::new(Code::Unavailable, self.scrubbed(format!("cannot {attempt}: {why}{complaint}")))
    }

    fn scrubbed(&self, text: String) -> String {
        self.secrets.iter().fold(text, |text, secret| text.replace(secret, "***"))
    }
}

impl ClientContext for Context {
    fn log(&self, _: RDKafkaLogLevel, _: &str, line: &str) {
        tracing::debug!("{}", self.scrubbed(line.into()));
    }

    fn error(&self, error: KafkaError, reason: &str) {
        use RDKafkaErrorCode::{AllBrokersDown, PartitionEOF};
        if !matches!(error.rdkafka_error_code(), Some(AllBrokersDown | PartitionEOF)) {
            *self.complaint.lock() = Some(reason.into());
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

    /// A record that fails dooms its transaction, so this is only for the wording.
    fn delivery(&self, outcome: &DeliveryResult<'_>, (): ()) {
        if let Err((error, _)) = outcome {
            self.complaint.lock().get_or_insert_with(|| error.to_string());
        }
    }
}

/// Reads a secret for a client of these `brokers`. Whoever starts the gateway says which brokers a secret is for, so that
/// SQL cannot send it to a listener of its own choice.
fn reveal(secret: &Secret, brokers: &Brokers) -> Result<String> {
    let value = required_variable(&secret.variable())?;
    let allowed = required_variable(&secret.brokers_variable())?;
    let is_allowed = |address: &str| allowed.split(',').any(|entry| entry.trim() == address.trim());
    match brokers.addresses.split(',').find(|address| !is_allowed(address)) {
        None => Ok(value),
        Some(address) => {
            let message = format!("{} does not list the broker {address}", secret.brokers_variable());
            Err(Error::new(Code::Forbidden, message))
        }
    }
}

fn required_variable(name: &str) -> Result<String> {
    let missing = || Error::new(Code::UndefinedObject, format!("this gateway was started without {name}"));
    std::env::var(name).ok().filter(|value| !value.is_empty()).ok_or_else(missing)
}
