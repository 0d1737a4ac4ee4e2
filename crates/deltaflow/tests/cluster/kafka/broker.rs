//! A real Kafka broker over a temporary folder, and the little that the tests ask of it.

use std::fs::{self, File};
use std::process::Stdio;
use std::time::Duration;

use rdkafka::admin::{AdminClient, AdminOptions, NewPartitions, NewTopic, TopicReplication};
use rdkafka::client::DefaultClientContext;
use rdkafka::producer::{BaseRecord, DefaultProducerContext, Producer as _, ThreadedProducer};
use rdkafka::{ClientConfig, Offset, TopicPartitionList};
use tempfile::TempDir;
use tokio::process::{Child, Command};

use super::until;
use crate::rig::{PATIENCE, Ports};

pub(super) const PASSWORD: &str = "correct-horse-battery";
const GLANCE: Duration = Duration::from_secs(1);

pub(super) struct Broker {
    process: Option<Child>,
    folder: TempDir,
    /// The first three are its own.
    pub ports: Ports,
}

pub(super) struct Producer(pub ThreadedProducer<DefaultProducerContext>);

impl Broker {
    /// Each topic has three partitions.
    pub(super) async fn with(topics: &[&str]) -> Self {
        let mut broker = Self { process: None, folder: TempDir::new().unwrap(), ports: Ports::reserve() };
        broker.configure().await;
        broker.start().await;
        let topics = Vec::from_iter(topics.iter().map(|topic| NewTopic::new(topic, 3, TopicReplication::Fixed(1))));
        let outcomes = broker.admin().create_topics(&topics, &patiently()).await.unwrap();
        assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
        broker
    }

    pub(super) async fn start(&mut self) {
        let (mut java, log) = (self.java("KAFKA_JARS", "kafka.Kafka"), self.log("broker.log"));
        let process = java.arg("broker.properties").stdout(Stdio::null()).stderr(log).spawn();
        let (mut process, admin) = (process.unwrap(), self.admin());
        until("the broker answers", async || {
            assert_eq!(process.try_wait().unwrap(), None, "{}", self.file("broker.log"));
            admin.inner().fetch_metadata(None, GLANCE).ok().filter(|metadata| !metadata.brokers().is_empty())
        })
        .await;
        self.process = Some(process);
    }

    pub(super) async fn kill(&mut self) {
        println!("killing the broker");
        self.process.take().unwrap().kill().await.unwrap();
    }

    /// The options that name a topic of its in SQL.
    pub(super) fn topic(&self, topic: &str) -> String {
        format!("brokers = '127.0.0.1:{}', topic = '{topic}'", self.ports.first)
    }

    /// The same by way of TLS, where the user `marrow` must give [`PASSWORD`].
    pub(super) fn locked_topic(&self, topic: &str) -> String {
        let (port, authority) = (self.ports.first + 2, self.file("certificate.pem"));
        format!("brokers = 'localhost:{port}', topic = '{topic}', tls = true, tls_authority = '{authority}'")
    }

    pub(super) fn client(&self, settings: &[(&str, &str)]) -> ClientConfig {
        let address = format!("127.0.0.1:{}", self.ports.first);
        let usual = [("bootstrap.servers", &*address), ("reconnect.backoff.max.ms", "200")];
        usual.iter().chain(settings).map(|&(name, value)| (name.into(), value.into())).collect()
    }

    /// It writes each record once, through any outage.
    pub(super) fn producer(&self, settings: &[(&str, &str)]) -> Producer {
        Producer(self.client(settings).set("enable.idempotence", "true").create().unwrap())
    }

    pub(super) async fn widen(&self, topic: &str, partitions: usize) {
        let outcomes = self.admin().create_partitions(&[NewPartitions::new(topic, partitions)], &patiently()).await;
        outcomes.unwrap().remove(0).unwrap();
    }

    /// Does what its retention would.
    pub(super) async fn trim(&self, topic: &str, partitions: impl IntoIterator<Item = i32>, before: i64) {
        let mut list = TopicPartitionList::new();
        partitions.into_iter().for_each(|it| list.add_partition_offset(topic, it, Offset::Offset(before)).unwrap());
        let trimmed = self.admin().delete_records(&list, &patiently()).await.unwrap();
        trimmed.elements().iter().for_each(|partition| partition.error().unwrap());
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

        let [plain, controller, locked] = [0, 1, 2].map(|port| self.ports.first + port);
        let own = format!(
            "listeners=PLAINTEXT://127.0.0.1:{plain},CONTROLLER://127.0.0.1:{controller},SASL_SSL://localhost:{locked}\n\
             controller.quorum.voters=0@127.0.0.1:{controller}\n"
        );
        self.write("broker.properties", own + include_str!("broker.properties"));
        let mut format = self.java("KAFKA_JARS", "kafka.tools.StorageTool");
        format.args(["format", "-t", "ZGVsdGFmbG93LXRlc3RzAA", "-c", "broker.properties", "--add-scram"]);
        self.run(format.arg(format!("SCRAM-SHA-256=[name=marrow,password={PASSWORD}]"))).await;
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

    pub(super) fn flush(&self) {
        self.0.flush(PATIENCE).unwrap();
    }
}

fn patiently() -> AdminOptions {
    AdminOptions::new().request_timeout(Some(PATIENCE)).operation_timeout(Some(PATIENCE))
}
