//! The clients on the far side of Kafka: one feeds a source, and the others add up what the sinks deliver.

use std::collections::BTreeMap;
use std::future::pending;
use std::iter::repeat_n;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, ensure};
use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, TopicReplication};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::producer::{BaseProducer, BaseRecord, Producer};
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};
use serde_json::{Value, json};
use tokio::task::block_in_place;
use tokio::time::timeout;

use super::client::json_or_text;
use super::{Client, nap};
use crate::record::{Event, Millis, Promise, Reading, Violation};

const PARTITIONS: usize = 3;
/// Each view that has a sink, and its columns, of which the first is the key.
pub(super) const SUNK: [(&str, [&str; 3]); 2] =
    [("roll", ["name", "club", "credit"]), ("tills", ["till", "sold", "total"])];

pub(super) async fn set_up(mut client: Client, broker: &str) -> Result<()> {
    let admin: AdminClient<_> = settings(broker).create()?;
    let topics = ["records", SUNK[0].0, SUNK[1].0]
        .map(|name| NewTopic::new(name, PARTITIONS as i32, TopicReplication::Fixed(1)));
    let made = admin.create_topics(&topics, &AdminOptions::new()).await?;
    ensure!(made.iter().all(Result::is_ok), "the topics were refused: {made:?}");
    let mut script =
        format!("CREATE SOURCE IF NOT EXISTS feed INTO records FROM KAFKA (brokers = '{broker}', topic = 'records')");
    for (view, [key, ..]) in SUNK {
        let options = format!("brokers = '{broker}', topic = '{view}', key = '{key}'");
        script += &format!("; CREATE SINK IF NOT EXISTS {view}_sink FROM {view} INTO KAFKA ({options})");
    }
    let (exchange, _) = client.insist(&script).await;
    ensure!(exchange.succeeded(), "the connectors were refused: {}", exchange.body);
    Ok(())
}

/// Numbers each partition's records from 0, so that `miscounted` shows one that is lost, repeated or out of turn.
/// At the end it waits until all have come, the malformed ones too.
pub(super) async fn feed(mut client: Client, broker: String) {
    let mut settings = settings(&broker);
    let producer: BaseProducer =
        settings.set("enable.idempotence", "true").set("message.timeout.ms", "0").create().expect(VALID);
    let mut good = [0; PARTITIONS];
    let mut bad = 0;
    while !client.shared.stop.is_cancelled() {
        let lane = client.rng.usize(..PARTITIONS);
        let count = if client.rng.u8(..30) == 0 { None } else { Some(good[lane]) };
        *if count.is_some() { &mut good[lane] } else { &mut bad } += 1;
        let record = json!({"lane": lane, "n": count.map_or(json!("no number"), Value::from)}).to_string();
        let record = BaseRecord::<(), _>::to("records").partition(lane as i32).payload(&record);
        producer.send(record).map_err(|(error, _)| error).expect("its queue holds an hour's worth");
        producer.poll(Duration::ZERO);
        nap(client.rng.u64(..40)).await;
    }
    let sent = [good.iter().sum::<i64>(), bad];
    loop {
        producer.poll(Duration::ZERO);
        let (exchange, _) =
            client.insist("SELECT (SELECT count(*) FROM records), (SELECT count(*) FROM feed_refused)").await;
        let held = [0, 1].map(|column| exchange.body["rows"][0][column].as_i64().unwrap_or(0));
        if held[0] > sent[0] || held[1] > sent[1] {
            let what = format!("a source was sent {sent:?} good and bad records, and took {held:?}");
            return client.shared.record(Event::Breach(Violation { promise: Promise::KeptOnce, what }));
        } else if held == sent && producer.in_flight_count() == 0 {
            return;
        }
        nap(200).await;
    }
}

/// Records the sum at each time that is complete in every partition, until that is past the last stamp.
pub(super) async fn drain(client: Client, broker: String, (view, columns): (&str, [&str; 3])) {
    let mut settings = settings(&broker);
    settings.set("group.id", "faults").set("enable.auto.commit", "false").set("isolation.level", "read_committed");
    let consumer: BaseConsumer = settings.set("fetch.wait.max.ms", "100").create().expect(VALID);
    let mut partitions = TopicPartitionList::new();
    partitions.add_partition_range(view, 0, PARTITIONS as i32 - 1);
    partitions.set_all_offsets(Offset::Beginning).and_then(|()| consumer.assign(&partitions)).expect(VALID);

    let mut sum = Sum::default();
    let mut hang = pin!(await_hang(&client, &broker, view));
    while !client.shared.stop.is_cancelled() || sum.complete() < client.shared.acknowledged.lock().1 {
        let Some(Ok((partition, record))) = consumer.poll(Duration::ZERO).map(|polled| {
            polled.map(|message| (message.partition() as usize, json_or_text(message.payload().unwrap_or_default())))
        }) else {
            match timeout(Duration::from_millis(20), &mut hang).await {
                Ok(violation) => return client.shared.record(Event::Breach(violation)),
                Err(_) => continue,
            }
        };
        let before = sum.complete();
        sum.add(partition, &record, columns);
        if sum.complete() > before {
            let exchange = client.begin().answered(200, json!({"time": sum.complete(), "rows": sum.rows()}));
            client.shared.record(Event::Read { view: view.to_owned(), how: Reading::Sunk, exchange });
        }
    }
}

/// Resolves only if a transaction is still open a minute after the load has stopped. A broker that is killed during a
/// commit can leave a transaction open. That is a violation in any case, and fencing the producer shows whether the
/// broker or the engine caused it.
async fn await_hang(client: &Client, broker: &str, topic: &str) -> Violation {
    const LIMIT: Duration = Duration::from_secs(10);
    let ends = |isolation| {
        let consumer: BaseConsumer = settings(broker).set("isolation.level", isolation).create().expect(VALID);
        let end = |partition| consumer.fetch_watermarks(topic, partition, LIMIT).ok().map(|(_, end)| end);
        block_in_place(|| (0..PARTITIONS as i32).map(end).sum::<Option<i64>>())
    };
    client.shared.stop.cancelled().await;
    let written = ends("read_uncommitted");
    let is_open = || ends("read_committed").zip(written).is_some_and(|(closed, written)| closed < written);
    nap(60_000).await;
    if !is_open() {
        return pending().await;
    }
    let fence: BaseProducer =
        settings(broker).set("transactional.id", format!("deltaflow-sink-{topic}")).create().expect(VALID);
    let is_fenced = block_in_place(|| fence.init_transactions(LIMIT)).is_ok();
    nap(2_000).await;
    let what = if is_fenced && is_open() {
        format!("a sink is stuck behind a transaction that the broker has left hanging on {topic}")
    } else {
        format!("a sink left a transaction open on {topic}")
    };
    Violation { promise: Promise::Progress, what }
}

const VALID: &str = "these settings are valid";

fn settings(broker: &str) -> ClientConfig {
    let mut settings = ClientConfig::new();
    settings.set("bootstrap.servers", broker).set("reconnect.backoff.max.ms", "500");
    settings
}

/// What a topic has said so far.
#[derive(Default)]
struct Sum {
    completes: [Millis; PARTITIONS],
    /// Each row's copies, by the time at which they were added. The earliest stands for all that is complete.
    changes: BTreeMap<(Millis, String), i64>,
}

impl Sum {
    fn complete(&self) -> Millis {
        self.completes.into_iter().min().unwrap_or(0)
    }

    fn add(&mut self, partition: usize, record: &Value, columns: [&str; 3]) {
        if let Some(time) = record["complete"].as_i64() {
            self.completes[partition] = time;
        } else if let Some(time) = record["time"].as_i64() {
            let row = Value::from_iter(columns.map(|column| record["row"][column].clone()));
            *self.changes.entry((time, row.to_string())).or_default() += record["diff"].as_i64().unwrap_or(0);
        }
        // A `reset` is ignored. Nothing ever leaves these topics, so only the first is called for.
    }

    /// Returns the summed rows. A row with a negative multiplicity is shown as null.
    fn rows(&mut self) -> Vec<Value> {
        let later = self.changes.split_off(&(self.complete() + 1, String::new()));
        let mut copies: BTreeMap<_, i64> = BTreeMap::new();
        for ((_, row), diff) in std::mem::replace(&mut self.changes, later) {
            *copies.entry((0, row)).or_default() += diff;
        }
        copies.retain(|_, copies| *copies != 0);
        self.changes.extend(copies.clone());
        let rows = |((_, row), copies): ((Millis, String), i64)| match usize::try_from(copies) {
            Ok(copies) => repeat_n(json_or_text(row.as_bytes()), copies),
            Err(_) => repeat_n(Value::Null, 1),
        };
        copies.into_iter().flat_map(rows).collect()
    }
}
