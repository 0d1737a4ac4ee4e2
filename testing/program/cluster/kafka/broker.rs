//! A real Kafka broker, or a cluster of them, over a temporary folder, and the little that the tests ask of it.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Stdio;
use std::time::{Duration, Instant};

use bytes::BufMut;
use itertools::Itertools;
use rdkafka::admin::{
    AdminClient, AdminOptions, AlterConfig, NewPartitions, NewTopic, ResourceSpecifier, TopicReplication,
};
use rdkafka::client::DefaultClientContext;
use rdkafka::message::{Header, OwnedHeaders};
use rdkafka::producer::{BaseRecord, DefaultProducerContext, Producer as _, ThreadedProducer};
use rdkafka::{ClientConfig, Offset, TopicPartitionList};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::process::{Child, Command};

use super::until;
use crate::engine::{Engine, PASSWORD};
use crate::rig::{Ports, TIMEOUT};

const GLANCE: Duration = Duration::from_secs(1);

pub(crate) struct Broker {
    /// Most tests need but one.
    nodes: Vec<Option<Child>>,
    folder: TempDir,
    /// Of each ten, the first three are a node's own.
    pub ports: Ports,
}

pub(super) struct Producer(pub ThreadedProducer<DefaultProducerContext>);

impl Broker {
    pub(crate) async fn with(topics: &[&str]) -> Self {
        Self::of_nodes(1, topics).await
    }

    /// Each topic has three partitions, and every node has a copy of each.
    pub(super) async fn of_nodes(count: usize, topics: &[&str]) -> Self {
        let nodes = (0..count).map(|_| None).collect();
        let mut broker = Self { nodes, folder: TempDir::new().unwrap(), ports: Ports::reserve() };
        broker.configure().await;
        broker.start().await;
        let topic = |topic| NewTopic::new(topic, 3, TopicReplication::Fixed(count as i32));
        let topics = Vec::from_iter(topics.iter().copied().map(topic));
        let outcomes = broker.admin().create_topics(&topics, &patiently()).await.unwrap();
        assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
        broker
    }

    /// Starts the nodes that are not running, and waits until all have caught up.
    pub(super) async fn start(&mut self) {
        let count = self.nodes.len();
        let admin = self.admin();
        for node in 0..count {
            let mut java = self.java("KAFKA_JARS", "kafka.Kafka");
            java.arg(format!("{node}.properties")).stdout(Stdio::null()).stderr(self.log(&format!("{node}.log")));
            self.nodes[node].get_or_insert_with(|| java.spawn().unwrap());
        }
        until("the broker answers", async || {
            for node in 0..count {
                let exit = self.nodes[node].as_mut().unwrap().try_wait().unwrap();
                assert_eq!(exit, None, "{}", self.file(&format!("{node}.log")));
            }
            let metadata = admin.inner().fetch_metadata(None, GLANCE).ok()?;
            let mut partitions = metadata.topics().iter().flat_map(|topic| topic.partitions());
            (metadata.brokers().len() == count && partitions.all(|it| it.isr().len() == count)).then_some(())
        })
        .await;
    }

    pub(super) async fn kill(&mut self, node: usize) {
        println!("killing broker {node}");
        self.nodes[node].take().unwrap().kill().await.unwrap();
    }

    pub(super) fn signal(&self, node: usize, signal: Signal) {
        println!("{signal:?} to broker {node}");
        let id = self.nodes[node].as_ref().and_then(Child::id).and_then(|id| Pid::from_raw(id as i32));
        kill_process(id.unwrap(), signal).unwrap();
    }

    /// Starts an engine that may send its secrets to this broker.
    pub(crate) fn engine(&self) -> Engine {
        self.engine_with(&[])
    }

    /// The same with more `flags` for `serve`.
    pub(super) fn engine_with(&self, flags: &'static [&'static str]) -> Engine {
        Engine::start(self.ports.first + 3, self.locked_address(), flags)
    }

    /// The options that name a topic of its in SQL.
    pub(crate) fn topic(&self, topic: &str) -> String {
        format!("brokers = '{}', topic = '{topic}'", self.addresses())
    }

    /// The same by way of TLS, where the user `marrow` must give [`PASSWORD`].
    pub(super) fn locked_topic(&self, topic: &str) -> String {
        let authority = self.file("certificate.pem");
        format!("brokers = '{}', topic = '{topic}', tls = true, tls_authority = '{authority}'", self.locked_address())
    }

    pub(super) fn locked_address(&self) -> String {
        format!("localhost:{}", self.ports.first + 2)
    }

    /// Takes the last commit marker out of a partition of a stopped broker, as a kill during a commit sometimes does.
    /// The coordinator still counts the transaction as complete, so it hangs.
    pub(super) fn lose_last_marker(&self, topic: &str, partition: usize) {
        // A batch begins with its first offset and the length of the rest. Its attributes say if it is a marker.
        const LENGTH: std::ops::Range<usize> = 8..12;
        const ATTRIBUTES_LOW_BYTE: usize = 22;
        const IS_MARKER: u8 = 1 << 5;

        let path = self.folder.path().join(format!("data-0/{topic}-{partition}/00000000000000000000.log"));
        let log = fs::read(&path).unwrap();
        let mut batch = 0;
        let mut last_marker = None;
        while let Some(header) = log.get(batch..=batch + ATTRIBUTES_LOW_BYTE) {
            if header[ATTRIBUTES_LOW_BYTE] & IS_MARKER != 0 {
                last_marker = Some(batch);
            }
            batch += LENGTH.end + u32::from_be_bytes(header[LENGTH].try_into().unwrap()) as usize;
        }
        fs::write(path, &log[..last_marker.expect("a transaction has ended")]).unwrap();
    }

    /// Empties a partition of a stopped broker, as the restore of an old copy of its disk would.
    pub(super) fn lose_records(&self, topic: &str, partition: usize) {
        for file in fs::read_dir(self.folder.path().join(format!("data-0/{topic}-{partition}"))).unwrap() {
            let path = file.unwrap().path();
            // This file has the topic's id.
            if !path.ends_with("partition.metadata") {
                fs::remove_file(path).unwrap();
            }
        }
    }

    pub(super) fn client(&self, settings: &[(&str, &str)]) -> ClientConfig {
        let address = self.addresses();
        let usual = [("bootstrap.servers", &*address), ("reconnect.backoff.max.ms", "200")];
        usual.iter().chain(settings).map(|&(name, value)| (name.into(), value.into())).collect()
    }

    /// It writes each record once, through any outage.
    pub(super) fn producer(&self, settings: &[(&str, &str)]) -> Producer {
        Producer(self.client(settings).set("enable.idempotence", "true").create().unwrap())
    }

    /// Sends partition 0 a batch of `count` records that the caller has compressed, with the codec of this number.
    pub(super) fn send_batch(&self, topic: &str, codec: i16, count: i32, compressed: &[u8]) {
        // The checksum covers the attributes, the last offset, two times, a producer (here none), and the records.
        let mut checked = Vec::new();
        checked.put_i16(codec);
        checked.put_i32(count - 1);
        (0..2).for_each(|_| checked.put_u64(deltaflow_client::now_ms()));
        checked.put_bytes(0xff, 14);
        checked.put_i32(count);
        checked.put_slice(compressed);
        let shift = |crc: u32, _| (crc >> 1) ^ ((crc & 1) * 0x82f6_3b78);
        let crc32c = !checked.iter().fold(!0, |crc, &byte| (0..8).fold(crc ^ u32::from(byte), shift));

        // This is version 7 of the request to produce, with no client's id and no transaction, for one partition.
        let mut request = Vec::new();
        [0, 7, 0, 0, -1, -1, -1].into_iter().for_each(|field| request.put_i16(field));
        [TIMEOUT.as_millis() as i32, 1].into_iter().for_each(|field| request.put_i32(field));
        request.put_u16(topic.len() as u16);
        request.put_slice(topic.as_bytes());
        // The batch follows its size, and begins with its offset, the size of the rest, an epoch and its format.
        let size = checked.len() as i32;
        [1, 0, size + 21, 0, 0, size + 9, -1].into_iter().for_each(|field| request.put_i32(field));
        request.put_u8(2);
        request.put_u32(crc32c);
        request.put_slice(&checked);

        let began = Instant::now();
        loop {
            let mut connection = TcpStream::connect(("127.0.0.1", self.ports.first)).unwrap();
            connection.write_all(&[&(request.len() as u32).to_be_bytes(), &request[..]].concat()).unwrap();
            let mut answer = vec![0; 24 + topic.len()];
            connection.read_exact(&mut answer).unwrap();
            // For a moment after a topic has been created, the broker does not know it or does not lead it.
            if !matches!(answer[..], [.., 0, 3 | 6]) || began.elapsed() > TIMEOUT {
                return assert!(answer.ends_with(&[0, 0]), "the broker gave an error: {answer:?}");
            }
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    pub(super) async fn widen(&self, topic: &str, partitions: usize) {
        let outcomes = self.admin().create_partitions(&[NewPartitions::new(topic, partitions)], &patiently()).await;
        outcomes.unwrap().remove(0).unwrap();
    }

    pub(super) async fn compact(&self, topic: &str) {
        self.alter(topic, &[("cleanup.policy", "compact")]).await;
    }

    pub(super) async fn alter(&self, topic: &str, settings: &[(&str, &str)]) {
        let change = AlterConfig::new(ResourceSpecifier::Topic(topic));
        let change = settings.iter().fold(change, |change, (name, value)| change.set(name, value));
        self.admin().alter_configs([&change], &patiently()).await.unwrap().remove(0).unwrap();
    }

    /// Deletes a topic, and makes another of the same name.
    pub(super) async fn recreate(&self, topic: &str, partitions: i32) {
        self.admin().delete_topics(&[topic], &patiently()).await.unwrap().remove(0).unwrap();
        let topics = [NewTopic::new(topic, partitions, TopicReplication::Fixed(1))];
        until("the topic is made again", async || {
            self.admin().create_topics(&topics, &patiently()).await.ok()?.remove(0).ok()
        })
        .await;
    }

    /// Does what its retention would.
    pub(super) async fn trim(&self, topic: &str, partitions: impl IntoIterator<Item = i32>, before: i64) {
        let mut list = TopicPartitionList::new();
        partitions.into_iter().for_each(|it| list.add_partition_offset(topic, it, Offset::Offset(before)).unwrap());
        // A broker that has just started lists its partitions a moment before it leads them.
        until("the broker trims the topic", async || {
            let trimmed = self.admin().delete_records(&list, &patiently()).await.ok()?;
            trimmed.elements().iter().all(|partition| partition.error().is_ok()).then_some(())
        })
        .await;
    }

    fn admin(&self) -> AdminClient<DefaultClientContext> {
        self.client(&[]).create().unwrap()
    }

    async fn configure(&self) {
        let mut openssl = Command::new("openssl");
        openssl.args(
            "req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out certificate.pem -subj /CN=localhost".split(' '),
        );
        self.run(openssl.args(["-addext", "subjectAltName=DNS:localhost"])).await;
        self.write("keystore.pem", self.file("key.pem") + &self.file("certificate.pem"));

        let count = self.nodes.len();
        let quorum = self.nodes.len() / 2 + 1;
        let voters = (0..count).map(|node| format!("{node}@127.0.0.1:{}", self.port(node) + 1)).join(",");
        for node in 0..count {
            let [plain, controller, locked] = [0, 1, 2].map(|nth| self.port(node) + nth);
            let own = format!(
                "node.id={node}\nlog.dirs=data-{node}\ncontroller.quorum.voters={voters}\n\
                 listeners=PLAINTEXT://127.0.0.1:{plain},CONTROLLER://127.0.0.1:{controller},SASL_SSL://localhost:{locked}\n\
                 offsets.topic.replication.factor={count}\ntransaction.state.log.replication.factor={count}\n\
                 min.insync.replicas={quorum}\ntransaction.state.log.min.isr={quorum}\n"
            );
            let file = format!("{node}.properties");
            let mut format = self.java("KAFKA_JARS", "kafka.tools.StorageTool");
            self.write(&file, own + include_str!("broker.properties"));
            format.args(["format", "-t", "ZGVsdGFmbG93LXRlc3RzAA", "-c", &file, "--add-scram"]);
            self.run(format.arg(format!("SCRAM-SHA-256=[name=marrow,password={PASSWORD}]"))).await;
        }
    }

    fn port(&self, node: usize) -> u16 {
        self.ports.first + 10 * node as u16
    }

    pub(super) fn addresses(&self) -> String {
        (0..self.nodes.len()).map(|node| format!("127.0.0.1:{}", self.port(node))).join(",")
    }

    /// Runs in its folder. `jars` is the variable that says where they are.
    pub(super) fn java(&self, jars: &str, class: &str) -> Command {
        let jars = std::env::var(jars).unwrap_or_else(|_| panic!("./test installs Kafka, and sets {jars}"));
        let mut command = Command::new("java");
        command.args(["-Xmx1g", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", &format!("{jars}/*"), class]);
        command.current_dir(&self.folder).kill_on_drop(true);
        command
    }

    async fn run(&self, command: &mut Command) {
        let output = command.current_dir(&self.folder).output().await.expect("./test installs it");
        assert!(output.status.success(), "{output:?}");
    }

    fn file(&self, name: &str) -> String {
        fs::read_to_string(self.folder.path().join(name)).unwrap()
    }

    pub(super) fn log(&self, name: &str) -> File {
        File::options().append(true).create(true).open(self.folder.path().join(name)).unwrap()
    }

    pub(super) fn write(&self, name: &str, text: String) {
        fs::write(self.folder.path().join(name), text).unwrap();
    }
}

impl Producer {
    /// An empty key or value is a null one.
    pub(super) fn send(&self, topic: &str, partition: i32, key: &str, value: impl AsRef<[u8]>) {
        let [key, payload] = [key.as_bytes(), value.as_ref()].map(|part| Some(part).filter(|part| !part.is_empty()));
        let record = BaseRecord { key, payload, ..BaseRecord::to(topic).partition(partition) };
        self.0.send(record).map_err(|(error, _)| error).unwrap();
    }

    pub(super) fn send_with_header(&self, topic: &str, partition: i32, header: &str, value: &str) {
        let headers = OwnedHeaders::new().insert(Header { key: header, value: Some("{}") });
        let record = BaseRecord::<str, _>::to(topic).partition(partition).payload(value).headers(headers);
        self.0.send(record).map_err(|(error, _)| error).unwrap();
    }

    pub(super) fn flush(&self) {
        self.0.flush(TIMEOUT).unwrap();
    }
}

fn patiently() -> AdminOptions {
    AdminOptions::new().request_timeout(Some(TIMEOUT)).operation_timeout(Some(TIMEOUT))
}
