//! Which partition a sink gives each key.

use std::collections::BTreeMap;

use rdkafka::message::{Header, OwnedHeaders};
use rdkafka::producer::BaseRecord;
use xxhash_rust::xxh3::xxh3_64;

use super::broker::Broker;
use super::topic::committed;
use super::until;
use crate::engine::{Engine, Sql};

const SCHEMA: &str = "
    CREATE TABLE hubs (hub int PRIMARY KEY, scans int);
    CREATE MATERIALIZED VIEW board AS TABLE hubs;
    INSERT INTO hubs SELECT n * n, 0 FROM generate_series(1, 120) n";
const PRODUCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/program/cluster/kafka/Produce.java");
const HUBS: usize = 120;
const CHANGED: &str = "partitions have changed";

fn keys() -> impl Iterator<Item = String> {
    (1..=HUBS).map(|n| format!("{{\"hub\":{}}}", n * n))
}

/// Creates a sink that has the name of its `topic`, and returns the time of that.
async fn create(broker: &Broker, sql: &Sql, topic: &str, format: &str) -> u64 {
    let options = format!("{}, format = '{format}', key = 'hub'", broker.topic(topic));
    sql.run(&format!("CREATE SINK {topic} FROM board INTO KAFKA ({options})")).await
}

/// The partition of each key, once the `topic` has so many `records` with a key. No key may be in two.
async fn placed(broker: &Broker, topic: &str, records: usize) -> BTreeMap<String, i32> {
    let read = async || {
        let of =
            |partition| committed(broker, topic, partition).into_iter().filter_map(move |it| Some((it.0?, partition)));
        Some(Vec::from_iter((0..3).flat_map(of))).filter(|found| found.len() >= records)
    };
    let mut placed = BTreeMap::new();
    for (key, partition) in until("the topic has its records", read).await {
        assert_eq!(*placed.entry(key.clone()).or_insert(partition), partition, "{key} has moved in {topic}");
    }
    placed
}

/// Writes each hub as release 0.4.0 would have to a topic of so many `partitions`, in the format `upsert`.
fn write_as_before(broker: &Broker, topic: &str, partitions: u64) {
    let producer = broker.producer(&[]);
    for key in keys() {
        let row = key.replace('}', ",\"scans\":0}");
        let headers = OwnedHeaders::new()
            .insert(Header { key: "deltaflow-time", value: Some("1") })
            .insert(Header { key: "deltaflow-state", value: Some(&format!("0 0 0 {}", row.len())) });
        let partition = (xxh3_64(key.as_bytes()) % partitions) as i32;
        producer.0.send(BaseRecord::to(topic).partition(partition).key(&key).payload(&row).headers(headers)).unwrap();
    }
    producer.flush();
}

#[tokio::test]
async fn a_new_topic_has_each_key_where_the_java_client_puts_it() {
    let formats = ["upsert", "debezium", "changes"];
    let broker = Broker::with(&[&formats[..], &["java"]].concat()).await;
    let Engine { sql, .. } = &broker.engine();
    let mut java = broker.java("KAFKA_JARS", PRODUCE);
    assert!(java.args([&broker.addresses(), "java"]).args(keys()).status().await.unwrap().success());
    let expected = placed(&broker, "java", HUBS).await;

    sql.run(SCHEMA).await;
    for format in formats {
        sql.has_delivered(format, create(&broker, sql, format, format).await).await;
        assert_eq!(placed(&broker, format, HUBS).await, expected, "{format}");
    }
}

#[tokio::test]
async fn a_topic_of_an_earlier_release_keeps_its_placement_unless_it_has_grown() {
    let broker = Broker::with(&["upsert", "changes", "grown"]).await;
    let Engine { sql, .. } = &broker.engine();
    write_as_before(&broker, "upsert", 3);
    write_as_before(&broker, "grown", 2);
    let producer = broker.producer(&[]);
    let mark = r#"{"complete":1,"sealed":null,"partitions":3,"checksum":"0000000000000000"}"#;
    (0..3).for_each(|partition| producer.send("changes", partition, "", mark));
    producer.flush();
    let expected = placed(&broker, "upsert", HUBS).await;

    sql.run(SCHEMA).await;
    // The second sink of each topic finds only records of this release at its end.
    for round in 1..=2 {
        for format in ["upsert", "changes"] {
            sql.run(&format!("DROP SINK IF EXISTS {format}")).await;
            sql.has_delivered(format, create(&broker, sql, format, format).await).await;
        }
        let updated = sql.run("UPDATE hubs SET scans = scans + 1").await;
        for format in ["upsert", "changes"] {
            sql.has_delivered(format, updated).await;
            assert_eq!(placed(&broker, format, (round + 1) * HUBS).await, expected, "{format}");
        }
    }
    create(&broker, sql, "grown", "upsert").await;
    sql.fails_with("grown", CHANGED).await;
}

#[tokio::test]
async fn a_keyed_sink_stops_when_its_topic_gains_partitions_until_the_topic_is_made_again() {
    let topics = ["running", "paused", "dropped"];
    let broker = Broker::with(&topics).await;
    let Engine { sql, .. } = &broker.engine();
    sql.run(SCHEMA).await;
    for topic in topics {
        sql.has_delivered(topic, create(&broker, sql, topic, "upsert").await).await;
    }
    sql.run("ALTER SINK paused PAUSE; DROP SINK dropped").await;
    for topic in topics {
        broker.widen(topic, 5).await;
    }
    sql.run("ALTER SINK paused RESUME").await;
    create(&broker, sql, "dropped", "debezium").await;
    for topic in topics {
        sql.fails_with(topic, CHANGED).await;
    }

    let updated = sql.run("UPDATE hubs SET scans = 1").await;
    broker.recreate("running", 3).await;
    sql.has_delivered("running", updated).await;
    assert_eq!(placed(&broker, "running", HUBS).await.len(), HUBS);
}
