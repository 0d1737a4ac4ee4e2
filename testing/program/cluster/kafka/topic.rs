//! A sink's topic as its consumers see it, checked against what `docs/guides/kafka.md` promises of its form.

use std::collections::{BTreeMap, BTreeSet};

use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::KafkaError;
use rdkafka::{Message, Offset, TopicPartitionList};
use serde_json::Value;

use super::broker::Broker;
use crate::rig::TIMEOUT;

/// How many copies of each row, as JSON, came or went at each time.
pub(super) type History = BTreeMap<u64, BTreeMap<String, i64>>;

#[derive(Debug)]
pub(super) struct Topic {
    /// Up to `complete`.
    pub history: History,
    pub resets: BTreeSet<u64>,
    /// On every partition.
    pub complete: u64,
    pub keys: BTreeSet<String>,
}

impl Topic {
    pub(super) fn read(broker: &Broker, name: &str) -> Self {
        let history = Default::default();
        let resets = Default::default();
        let keys = Default::default();
        let mut topic = Self { history, resets, complete: u64::MAX, keys };
        for partition in 0..3 {
            let mut marked = 0;
            let mut latest = 0;
            for (key, record) in committed(broker, name, partition) {
                let time = ["reset", "time", "complete"].iter().find_map(|name| record[name].as_u64()).unwrap();
                assert!(time > marked && time >= latest, "{record} comes after {latest}, and a mark of {marked}");
                latest = time;
                if let Some(diff) = record["diff"].as_i64() {
                    let subject = record.get("row").unwrap_or(&record["error"]).to_string();
                    let earlier = topic.history.entry(time).or_default().insert(subject, diff);
                    assert_eq!(earlier, None, "{record} was delivered twice");
                    topic.keys.extend(key);
                } else if record["reset"].is_u64() {
                    topic.resets.insert(time);
                } else {
                    marked = time;
                }
            }
            topic.complete = topic.complete.min(marked);
        }
        topic.history.retain(|&time, _| time <= topic.complete);
        topic
    }

    /// Each row that it comes to, with its copies.
    pub(super) fn content(&self) -> Value {
        let mut copies = BTreeMap::<&str, i64>::new();
        for (row, diff) in self.history.range(self.resets.last().unwrap_or(&0)..).flat_map(|(_, changes)| changes) {
            *copies.entry(row).or_default() += diff;
        }
        let held = copies.into_iter().filter(|&(_, copies)| copies != 0);
        held.map(|(row, copies)| serde_json::json!([copies, row.parse::<Value>().unwrap()])).collect()
    }
}

impl Broker {
    /// The key and the value of each committed record in a topic of three partitions. A tombstone's value is null.
    pub(crate) fn records(&self, topic: &str) -> Vec<(Option<String>, Value)> {
        (0..3).flat_map(|partition| committed(self, topic, partition)).collect()
    }
}

pub(super) fn committed(broker: &Broker, topic: &str, partition: i32) -> Vec<(Option<String>, Value)> {
    let settings = [("group.id", "test"), ("enable.auto.commit", "false"), ("enable.partition.eof", "true")];
    let consumer: BaseConsumer = broker.client(&settings).set("fetch.wait.max.ms", "10").create().unwrap();
    let mut start = TopicPartitionList::new();
    let mut records = Vec::new();
    start.add_partition_offset(topic, partition, Offset::Beginning).unwrap();
    consumer.assign(&start).unwrap();
    loop {
        let record = match consumer.poll(TIMEOUT).expect("the broker answers") {
            Err(KafkaError::PartitionEOF(_)) => return records,
            record => record.unwrap(),
        };
        let key = record.key().map(|key| String::from_utf8_lossy(key).into());
        records.push((key, serde_json::from_slice(record.payload().unwrap_or(b"null")).unwrap()));
    }
}
