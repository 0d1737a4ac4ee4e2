//! What a source makes of a topic.

use std::io::Write;

use flate2::{Compression, GzBuilder};
use rdkafka::producer::{BaseRecord, Producer as _};
use serde_json::{Value, json};

use super::broker::Broker;
use super::until;
use crate::engine::Engine;
use crate::rig::TIMEOUT;

#[tokio::test]
async fn every_record_ends_up_in_the_table_or_among_the_refused() {
    let mut broker = Broker::with(&["scans"]).await;
    let mut engine = broker.engine();
    let producer = broker.producer(&[("compression.type", "zstd")]);
    let scan = |id: u32| json!({"id": id, "at": deltaflow_client::now_ms()}).to_string();
    let ids = "SELECT id FROM scans ORDER BY id";
    let refusals = "SELECT kafka_offset, value, code FROM s_refused ORDER BY 1";
    let create = format!(
        "CREATE TABLE scans (id int NOT NULL, at timestamptz) WITH (event_time = 'at', lateness = '1 hour');
         CREATE SOURCE s INTO scans FROM KAFKA ({}, epoch_unit = 'milliseconds')",
        broker.topic("scans")
    );
    let late = r#"{"id": 2, "at": "2020-01-01"}"#;
    for value in [scan(1).as_bytes(), late.as_bytes(), b"{\"id\": null}", b"\xff\0", scan(3).as_bytes()] {
        producer.send("scans", 0, "", value);
    }
    engine.sql.run(&create).await;
    engine.sql.comes_to(ids, json!([[1], [3]])).await;
    let refused = json!([[1, late, "too_late"], [2, "{\"id\": null}", "bad_row"], [3, "\\xff00", "bad_row"]]);
    assert_eq!(engine.sql.rows(refusals).await, refused);

    println!("only a transaction that commits counts");
    let transactor = broker.producer(&[("transactional.id", "upstream")]);
    transactor.0.init_transactions(TIMEOUT).unwrap();
    for (id, commits) in [(4, true), (5, false)] {
        transactor.0.begin_transaction().unwrap();
        transactor.send("scans", 1, "", scan(id));
        transactor.flush();
        if commits { transactor.0.commit_transaction(TIMEOUT) } else { transactor.0.abort_transaction(TIMEOUT) }
            .unwrap();
    }
    engine.sql.shows("s", |line| line["offsets"] == json!([5, 4, 0]) && line["lag_records"] == 0).await;

    println!("a new partition is read from its start");
    broker.widen("scans", 4).await;
    let producer = broker.producer(&[("compression.type", "gzip")]);
    producer.send("scans", 3, "", scan(6));
    engine.sql.comes_to(ids, json!([[1], [3], [4], [6]])).await;

    println!("records that the broker deletes unread are reported");
    engine.sql.run("ALTER SOURCE s PAUSE").await;
    engine.crash_and_restart().await;
    engine.sql.shows("s", |line| line["status"] == "paused").await;
    (7..=9).for_each(|id| producer.send("scans", 2, "", scan(id)));
    producer.flush();
    broker.trim("scans", [2], 2).await;
    engine.sql.run("ALTER SOURCE s RESUME").await;
    engine.sql.comes_to(ids, json!([[1], [3], [4], [6], [9]])).await;
    let gaps = engine.sql.rows("SELECT kafka_partition, message FROM s_refused WHERE code = 'history_gone'").await;
    assert_eq!(gaps, json!([[2, "offsets 0 to 1 left the topic before they were read"]]));

    println!("one that starts at the end takes only what comes later");
    let again = format!("CREATE SOURCE s INTO scans FROM KAFKA ({}, start = 'latest')", broker.topic("scans"));
    engine.sql.run(&format!("DROP SOURCE s; {again}")).await;
    engine.sql.shows("s", |line| line["status"] == "running").await;
    producer.send("scans", 0, "", r#"{"id": 10, "at": "2999-01-01"}"#);
    engine.sql.comes_to(ids, json!([[1], [3], [4], [6], [9], [10]])).await;
    assert_eq!(engine.sql.rows("SELECT count(*) FROM s_refused").await, json!([[4]]));

    println!("a column that is added is filled from then on");
    engine.sql.run("ALTER TABLE scans ADD COLUMN hub int; ALTER TABLE s_refused ADD COLUMN note text").await;
    producer.send("scans", 0, "", r#"{"id": 11, "at": "2999-01-01", "hub": 7}"#);
    producer.send("scans", 0, "", late);
    engine.sql.comes_to("SELECT id, hub FROM scans WHERE id >= 10 ORDER BY id", json!([[10, null], [11, 7]])).await;
    engine.sql.comes_to("SELECT count(*), count(note) FROM s_refused", json!([[5, 0]])).await;

    broker.kill(0).await;
    engine.sql.fails_with("s", "cannot read topic").await;
}

#[tokio::test]
async fn change_events_come_from_a_locked_broker_whose_password_is_never_seen() {
    let broker = Broker::with(&["routes"]).await;
    let engine = broker.engine();
    let producer = broker.producer(&[]);
    let event = |op, id, hub| json!({"op": op, "before": {"id": id}, "after": {"id": id, "hub": hub}}).to_string();
    for (op, id, hub) in [("r", 1, "a"), ("c", 2, "b"), ("c", 3, "c"), ("u", 1, "d"), ("d", 2, ""), ("d", 3, "")] {
        producer.send("routes", 0, &json!({"id": id}).to_string(), event(op, id, hub));
    }
    producer.send("routes", 0, r#"{"id": 3}"#, "");
    producer.send("routes", 0, r#"{"id": 3}"#, event("c", 3, "e"));

    let create = format!(
        "CREATE TABLE routes (id int PRIMARY KEY, hub text NOT NULL);
         CREATE SOURCE s INTO routes FROM KAFKA ({}, format = 'debezium',
             sasl_mechanism = 'SCRAM-SHA-256', username = 'marrow', password = SECRET unset)",
        broker.locked_topic("routes")
    );
    engine.sql.run(&create).await;
    engine.sql.fails_with("s", "without DELTAFLOW_SECRET_UNSET").await;
    engine.sql.run("ALTER SOURCE s SET (password = SECRET wrong)").await;
    engine.sql.fails_with("s", "Authentication failed").await;
    engine.sql.run("ALTER SOURCE s SET (password = SECRET right)").await;
    engine.sql.comes_to("SELECT * FROM routes ORDER BY id", json!([[1, "d"], [3, "e"]])).await;
    assert_eq!(engine.sql.rows("SELECT * FROM s_refused").await, json!([]));
    engine.sql.run(&format!("ALTER SOURCE s SET (brokers = '{},localhost:1')", broker.locked_address())).await;
    engine.sql.fails_with("s", "DELTAFLOW_HOSTS_FOR_RIGHT does not list localhost:1").await;
    engine.check_no_password_is_on_disk().await;
}

#[tokio::test]
async fn a_source_that_was_away_for_longer_than_tombstones_are_kept_reports_the_gaps_of_a_compacted_topic() {
    let topics = ["brief", "lasting"];
    let broker = Broker::with(&topics).await;
    let eager = [("cleanup.policy", "compact"), ("segment.ms", "100"), ("min.cleanable.dirty.ratio", "0")];
    broker.alter("brief", &[&eager[..], &[("delete.retention.ms", "1")]].concat()).await;
    broker.alter("lasting", &eager).await;
    let mut engine = broker.engine();
    let producer = broker.producer(&[]);
    for name in topics {
        producer.send(name, 0, "1", r#"{"id": 1}"#);
        let source = format!("CREATE SOURCE {name} INTO {name} FROM KAFKA ({})", broker.topic(name));
        engine.sql.run(&format!("CREATE TABLE {name} (id int PRIMARY KEY); {source}")).await;
        engine.sql.comes_to(&format!("TABLE {name}"), json!([[1]])).await;
        engine.sql.run(&format!("ALTER SOURCE {name} PAUSE")).await;
    }
    engine.crash_and_restart().await;

    // The broker compacts when it will, and only segments that later records have closed.
    (0..2).for_each(|_| topics.iter().for_each(|name| producer.send(name, 0, "1", "")));
    until("compaction has removed tombstones", async || {
        topics.iter().for_each(|name| producer.send(name, 0, "2", r#"{"id": 2}"#));
        producer.flush();
        let left = |name| broker.records(name).iter().filter(|(key, _)| key.as_deref() == Some("1")).count();
        (left("brief") == 0 && left("lasting") < 2).then_some(())
    })
    .await;
    for (name, reports) in [("brief", json!([[1, "history_gone"]])), ("lasting", json!([]))] {
        producer.send(name, 0, "2", r#"{"id": 2}"#);
        engine.sql.run(&format!("ALTER SOURCE {name} RESUME")).await;
        if name == "brief" {
            engine.sql.fails_with(name, "deletes may have been missed").await;
            assert_eq!(engine.sql.rows("TABLE brief").await, json!([[1]]));
            engine.sql.run("ALTER SOURCE brief SET (on_divergence = 'continue')").await;
        }
        engine.sql.comes_to(&format!("SELECT max(id) FROM {name}"), json!([[2]])).await;
        let first = format!("SELECT kafka_offset::int, code FROM {name}_refused ORDER BY 1 LIMIT 1");
        assert_eq!(engine.sql.rows(&first).await, reports, "{name}");
    }
    assert_eq!(engine.sql.rows("TABLE brief ORDER BY id").await, json!([[1], [2]]));
    assert_eq!(engine.sql.rows("TABLE lasting").await, json!([[2]]));
}

#[tokio::test]
async fn a_table_that_follows_debezium_does_not_pass_a_change_that_it_cannot_apply() {
    let topics = ["unfit", "trimmed"];
    let broker = Broker::with(&topics).await;
    let mut engine = broker.engine();
    let sql = &engine.sql;
    let producer = broker.producer(&[]);
    let event = |op: &str, id: u32, due: &str| json!({"op": op, "after": {"id": id, "due": due}}).to_string();
    for name in topics {
        producer.send(name, 0, "", event("c", 1, "2027-01-01"));
        let source =
            format!("CREATE SOURCE {name} INTO {name} FROM KAFKA ({}, format = 'debezium')", broker.topic(name));
        sql.run(&format!("CREATE TABLE {name} (id int PRIMARY KEY, due date); {source}")).await;
        sql.comes_to(&format!("SELECT id FROM {name}"), json!([[1]])).await;
    }
    sql.run("ALTER SOURCE trimmed PAUSE").await;
    engine.crash_and_restart().await;
    let sql = &engine.sql;
    for name in topics {
        producer.send(name, 0, "", event("u", 1, if name == "unfit" { "250000-01-01" } else { "2027-02-02" }));
        producer.send(name, 0, "", event("c", 2, "2027-01-01"));
    }
    producer.flush();
    broker.trim("trimmed", [0], 2).await;
    sql.run("ALTER SOURCE trimmed RESUME").await;

    for (name, code) in [("unfit", "bad_row"), ("trimmed", "history_gone")] {
        sql.fails_with(name, "the table may become wrong at offset 1 of partition 0").await;
        assert_eq!(sql.rows(&format!("SELECT id FROM {name}")).await, json!([[1]]));
        let refusals = format!("SELECT kafka_offset::int, code FROM {name}_refused");
        assert_eq!(sql.rows(&refusals).await, json!([[1, code]]));
        sql.run(&format!("ALTER SOURCE {name} SET (on_divergence = 'continue')")).await;
        sql.comes_to(&format!("SELECT count(*) FROM {name}"), json!([[2]])).await;
        assert_eq!(sql.rows(&refusals).await, json!([[1, code]]));
    }
}

#[tokio::test]
async fn an_update_takes_the_values_that_it_leaves_out_from_the_earlier_row() {
    const LEFT_OUT: &str = "__debezium_unavailable_value";
    let broker = Broker::with(&["notes"]).await;
    let Engine { sql, .. } = &broker.engine();
    let producer = broker.producer(&[]);
    let send = |op: &str, id: u32, version: u32, body: &str, ratio: Value| {
        let row = json!({"id": id, "version": version, "body": body, "ratio": ratio});
        let event = json!({"op": op, if op == "d" { "before" } else { "after" }: row});
        producer.send("notes", 0, "", event.to_string());
    };
    send("c", 1, 0, "first", Value::Null);
    send("c", 2, 0, "second", json!(2));
    let source = format!("CREATE SOURCE s INTO t FROM KAFKA ({}, format = 'debezium')", broker.topic("notes"));
    sql.run(&format!("CREATE TABLE t (id int PRIMARY KEY, version int, body text NOT NULL, ratio numeric); {source}"))
        .await;
    sql.comes_to("SELECT count(*) FROM t", json!([[2]])).await;

    // The earlier row is in the table, in an earlier batch or in the same one.
    (1..=30).for_each(|version| send("u", 1, version, LEFT_OUT, Value::Null));
    for id in 3..=4 {
        send("c", id, 0, "gone", Value::Null);
        send("u", id, 1, LEFT_OUT, Value::Null);
        send("d", id, 1, "", Value::Null);
    }
    send("c", 3, 2, "third", Value::Null);
    send("u", 3, 3, LEFT_OUT, json!(3));
    let rows = "SELECT id, version, body, ratio::int FROM t ORDER BY id";
    let expected = json!([[1, 30, "first", null], [2, 0, "second", 2], [3, 3, "third", 3]]);
    sql.comes_to(rows, expected.clone()).await;

    // A null that follows a value may be real or not.
    send("u", 2, 1, LEFT_OUT, Value::Null);
    sql.fails_with("s", "at offset 40 of partition 0").await;
    assert_eq!(sql.rows(rows).await, expected);
}

#[tokio::test]
async fn changes_of_key_that_are_repeated_after_a_restart_lose_no_row() {
    let broker = Broker::with(&["readings"]).await;
    let mut engine = broker.engine();
    let producer = broker.producer(&[]);
    let rows = [(3, Value::Null), (2, Value::Null), (1, json!(vec![1; 3000]))];
    let event = |op: &str, part: &str, lsn: u32, id: u32, floats: &Value| {
        let source = json!({"connector": "postgresql", "lsn": lsn, "txId": 7});
        json!({"op": op, part: {"id": id, "floats": floats}, "source": source}).to_string()
    };
    let add_one_to_each_key = || {
        for (lsn, (id, floats)) in (1..).zip(&rows) {
            producer.send_with_header("readings", 0, "__debezium.newkey", &event("d", "before", lsn, *id, floats));
            producer.send_with_header("readings", 0, "__debezium.oldkey", &event("c", "after", lsn, id + 1, floats));
        }
    };
    rows.iter().for_each(|(id, floats)| producer.send("readings", 0, "", event("c", "after", 0, *id, floats)));
    add_one_to_each_key();
    let options = broker.topic("readings") + ", format = 'debezium', replica_identity = 'full', exact = false";
    let source = format!("CREATE SOURCE s INTO t FROM KAFKA ({options})");
    engine.sql.run(&format!("CREATE TABLE t (id int PRIMARY KEY, floats float8[]); {source}")).await;
    engine.sql.shows("s", |line| line["offsets"][0] == 9).await;

    engine.crash_and_restart().await;
    add_one_to_each_key();
    engine.sql.shows("s", |line| line["offsets"][0] == 15).await;
    let held = engine.sql.rows("SELECT id, cardinality(floats) FROM t ORDER BY id").await;
    assert_eq!(held, json!([[2, 3000], [3, null], [4, null]]));
}

#[tokio::test]
async fn a_change_of_key_is_applied_if_its_large_column_has_been_dropped_upstream() {
    let broker = Broker::with(&["readings"]).await;
    let engine = broker.engine();
    let producer = broker.producer(&[]);
    let source = json!({"connector": "postgresql", "lsn": 1, "txId": 7});
    let event = |op: &str, part: &str, row: Value| json!({"op": op, part: row, "source": source}).to_string();
    producer.send("readings", 0, "", event("c", "after", json!({"id": 1, "floats": vec![1; 3000]})));
    producer.send_with_header("readings", 0, "__debezium.newkey", &event("d", "before", json!({"id": 1})));
    producer.send_with_header("readings", 0, "__debezium.oldkey", &event("c", "after", json!({"id": 2})));
    producer.flush();
    let source =
        format!("CREATE SOURCE s INTO t FROM KAFKA ({}, format = 'debezium', exact = false)", broker.topic("readings"));
    engine.sql.run(&format!("CREATE TABLE t (id int PRIMARY KEY, floats float8[]); {source}")).await;
    engine.sql.shows("s", |line| line["offsets"][0] == 3).await;
    assert_eq!(engine.sql.rows("TABLE t").await, json!([[2, null]]));
}

#[tokio::test]
async fn a_source_stops_at_a_topic_that_has_been_made_again_however_long_that_is() {
    let broker = Broker::with(&["scans"]).await;
    let mut engine = broker.engine();
    let produce = |count| {
        let producer = broker.producer(&[]);
        (0..count).for_each(|id| producer.send("scans", 0, "", json!({"id": id}).to_string()));
        producer.flush();
    };
    produce(2);
    for name in ["awake", "asleep"] {
        let source = format!("CREATE SOURCE {name} INTO {name}_scans FROM KAFKA ({})", broker.topic("scans"));
        engine.sql.run(&format!("CREATE TABLE {name}_scans (id int); {source}")).await;
        engine.sql.comes_to(&format!("SELECT count(*) FROM {name}_scans"), json!([[2]])).await;
    }
    engine.sql.run("ALTER SOURCE asleep PAUSE").await;
    engine.crash_and_restart().await;
    engine.sql.shows("awake", |line| line["status"] == "running").await;
    broker.recreate("scans", 3).await;
    produce(5);
    engine.sql.run("ALTER SOURCE asleep RESUME").await;
    for name in ["awake", "asleep"] {
        engine.sql.fails_with(name, "it is not the topic that the offsets belong to").await;
        assert_eq!(engine.sql.rows(&format!("SELECT count(*) FROM {name}_scans")).await, json!([[2]]));
    }
}

#[tokio::test]
async fn a_source_that_has_seen_its_topic_lose_records_stays_stopped() {
    let mut broker = Broker::with(&["scans"]).await;
    let mut engine = broker.engine();
    let produce = |broker: &Broker, count| {
        let producer = broker.producer(&[]);
        (0..count).for_each(|id| producer.send("scans", 0, "", json!({"id": id}).to_string()));
        producer.flush();
    };
    produce(&broker, 2);
    let source = format!("CREATE SOURCE s INTO scans FROM KAFKA ({})", broker.topic("scans"));
    engine.sql.run(&format!("CREATE TABLE scans (id int); {source}")).await;
    engine.sql.comes_to("SELECT count(*) FROM scans", json!([[2]])).await;
    broker.kill(0).await;
    broker.lose_records("scans", 0);
    broker.start().await;
    engine.sql.fails_with("s", "partition 0 ends before offset 2").await;
    produce(&broker, 5);
    engine.crash_and_restart().await;
    engine.sql.fails_with("s", "the topic has lost records that were read").await;
    assert_eq!(engine.sql.rows("SELECT count(*) FROM scans").await, json!([[2]]));
}

#[tokio::test]
async fn a_source_stops_at_a_partition_that_has_lost_records_and_has_grown_past_its_offset() {
    let mut broker = Broker::with(&["scans"]).await;
    let mut engine = broker.engine();
    let produce = |broker: &Broker, ids: std::ops::Range<u32>| {
        let producer = broker.producer(&[]);
        ids.for_each(|id| producer.send("scans", 0, "", json!({"id": id}).to_string()));
        producer.flush();
    };
    let count = "SELECT count(*) FROM scans";
    produce(&broker, 0..2);
    let source = format!("CREATE SOURCE s INTO scans FROM KAFKA ({})", broker.topic("scans"));
    engine.sql.run(&format!("CREATE TABLE scans (id int); {source}")).await;
    engine.sql.comes_to(count, json!([[2]])).await;

    println!("retention may remove the last record that was read");
    broker.trim("scans", [0], 2).await;
    engine.crash_and_restart().await;
    produce(&broker, 2..3);
    engine.sql.comes_to(count, json!([[3]])).await;

    engine.sql.run("ALTER SOURCE s PAUSE").await;
    engine.crash_and_restart().await;
    broker.kill(0).await;
    broker.lose_records("scans", 0);
    broker.start().await;
    produce(&broker, 10..20);
    engine.sql.run("ALTER SOURCE s RESUME").await;
    engine.sql.fails_with("s", "the topic has lost records that were read").await;
    assert_eq!(engine.sql.rows(count).await, json!([[3]]));
}

#[tokio::test]
async fn a_source_stops_if_its_last_record_is_gone_from_a_topic_that_is_not_compacted() {
    let mut broker = Broker::with(&["plain", "compacted"]).await;
    broker.compact("compacted").await;
    let mut engine = broker.engine();
    let topics = ["plain", "compacted"];
    let produce = |broker: &Broker, id: u32, commits: bool| {
        let producer = broker.producer(&[("transactional.id", "upstream")]);
        producer.0.init_transactions(TIMEOUT).unwrap();
        producer.0.begin_transaction().unwrap();
        topics.iter().for_each(|topic| producer.send(topic, 0, "key", json!({"id": id}).to_string()));
        producer.flush();
        if commits { producer.0.commit_transaction(TIMEOUT) } else { producer.0.abort_transaction(TIMEOUT) }.unwrap();
    };
    produce(&broker, 1, true);
    for name in topics {
        let source = format!("CREATE SOURCE {name} INTO {name} FROM KAFKA ({})", broker.topic(name));
        engine.sql.run(&format!("CREATE TABLE {name} (id int); {source}")).await;
        engine.sql.comes_to(&format!("TABLE {name}"), json!([[1]])).await;
        engine.sql.run(&format!("ALTER SOURCE {name} PAUSE")).await;
    }
    engine.crash_and_restart().await;
    broker.kill(0).await;
    topics.iter().for_each(|topic| broker.lose_records(topic, 0));
    broker.start().await;

    // To a consumer, the offsets of an aborted transaction look as if compaction had emptied them.
    produce(&broker, 2, false);
    produce(&broker, 3, true);
    engine.sql.run("ALTER SOURCE plain RESUME; ALTER SOURCE compacted RESUME").await;
    engine.sql.comes_to("SELECT id FROM compacted ORDER BY id", json!([[1], [3]])).await;
    engine.sql.fails_with("plain", "the topic has lost records that were read").await;
    assert_eq!(engine.sql.rows("TABLE plain").await, json!([[1]]));
}

#[tokio::test]
async fn a_source_stops_if_a_compacted_topic_has_a_record_that_it_never_read_before_its_last() {
    let topics = ["restored", "cleaned"];
    let mut broker = Broker::with(&topics).await;
    let mut engine = broker.engine();
    let produce = |broker: &Broker, id: u32, timestamps: [i64; 2], commits: bool| {
        let producer = broker.producer(&[("transactional.id", "upstream")]);
        producer.0.init_transactions(TIMEOUT).unwrap();
        producer.0.begin_transaction().unwrap();
        let row = json!({"id": id}).to_string();
        for (topic, ms) in topics.iter().zip(timestamps) {
            producer.0.send(BaseRecord::to(topic).partition(0).key(&row).payload(&row).timestamp(ms)).unwrap();
        }
        producer.flush();
        if commits { producer.0.commit_transaction(TIMEOUT) } else { producer.0.abort_transaction(TIMEOUT) }.unwrap();
    };
    for name in topics {
        broker.compact(name).await;
    }
    // The producers' clocks disagree.
    produce(&broker, 1, [20, 20], true);
    produce(&broker, 2, [10, 10], true);
    for name in topics {
        let source = format!("CREATE SOURCE {name} INTO {name} FROM KAFKA ({})", broker.topic(name));
        engine.sql.run(&format!("CREATE TABLE {name} (id int); {source}")).await;
        engine.sql.comes_to(&format!("SELECT count(*) FROM {name}"), json!([[2]])).await;
        engine.sql.run(&format!("ALTER SOURCE {name} PAUSE")).await;
    }
    engine.crash_and_restart().await;
    broker.kill(0).await;
    topics.iter().for_each(|topic| broker.lose_records(topic, 0));
    broker.start().await;

    // The second record seems to have been compacted away. Only one of the topics has the same first record as before.
    produce(&broker, 1, [30, 20], true);
    produce(&broker, 2, [30, 10], false);
    produce(&broker, 3, [30, 30], true);
    engine.sql.run("ALTER SOURCE restored RESUME; ALTER SOURCE cleaned RESUME").await;
    engine.sql.comes_to("SELECT count(*) FROM cleaned", json!([[3]])).await;
    engine.sql.fails_with("restored", "the topic has lost records that were read").await;
}

#[tokio::test]
async fn a_backlog_of_small_records_for_a_wide_table_is_read_within_the_memory() {
    let broker = Broker::with(&["events"]).await;
    let engine = broker.engine_with(&["--memory", "512MiB"]);
    let producer = broker.producer(&[]);
    (0..99_000).for_each(|id| producer.send("events", 0, "", json!({"id": id % 100}).to_string()));
    producer.flush();
    let columns = Vec::from_iter((0..900).map(|column| format!("c{column} text"))).join(", ");
    let source = format!("CREATE SOURCE s INTO t FROM KAFKA ({})", broker.topic("events"));
    engine.sql.run(&format!("CREATE TABLE t (id int PRIMARY KEY, {columns}); {source}")).await;
    engine.sql.shows("s", |line| line["offsets"][0] == 99_000).await;
    let peak_mib = engine.peak_memory_mib();
    println!("the peak was {peak_mib} MiB");
    assert!(peak_mib < 768);
}

#[tokio::test]
async fn a_backlog_of_small_records_for_a_table_with_large_defaults_is_read_within_the_memory() {
    let broker = Broker::with(&["events"]).await;
    let engine = broker.engine_with(&["--memory", "256MiB"]);
    let producer = broker.producer(&[]);
    (0..10_000).for_each(|id| producer.send("events", 0, "", json!({"id": id % 10}).to_string()));
    producer.flush();
    let columns = Vec::from_iter((0..4).map(|column| format!("c{column} text DEFAULT repeat('x', 30000)"))).join(", ");
    for (name, columns) in [("fixed", &*columns), ("timed", "c text DEFAULT repeat(now()::text, 1200)")] {
        let source = format!("CREATE SOURCE {name} INTO {name} FROM KAFKA ({})", broker.topic("events"));
        engine.sql.run(&format!("CREATE TABLE {name} (id int PRIMARY KEY, {columns}); {source}")).await;
        engine.sql.shows(name, |line| line["offsets"][0] == 10_000).await;
        let peak_mib = engine.peak_memory_mib();
        println!("after {name} the peak is {peak_mib} MiB");
        assert!(peak_mib < 384);
    }
}

#[tokio::test]
async fn a_backlog_is_read_exactly_once_and_within_the_memory_if_the_size_of_a_default_varies() {
    let broker = Broker::with(&["events"]).await;
    let mut engine = broker.engine_with(&["--memory", "256MiB"]);
    let producer = broker.producer(&[]);
    // Every tenth record is refused, which shows whether any is skipped or repeated though the table has few keys.
    let record = |number| if number % 10 == 0 { json!([number]) } else { json!({"id": number % 30, "number": number}) };
    (0..9_000).for_each(|number| producer.send("events", number % 3, "", record(number).to_string()));
    producer.flush();
    let default = "repeat('x', least(extract(year FROM now())::int - 2000, 20) * 3000)";
    let source = format!("CREATE SOURCE s INTO t FROM KAFKA ({})", broker.topic("events"));
    engine
        .sql
        .run(&format!("CREATE TABLE t (id int PRIMARY KEY, number int, c text DEFAULT {default}); {source}"))
        .await;
    engine.sql.comes_to("SELECT count(*) >= 300 FROM s_refused", json!([[true]])).await;
    let peak_mib = engine.peak_memory_mib();
    println!("the peak was {peak_mib} MiB");
    assert!(peak_mib < 384);

    engine.crash_and_restart().await;
    engine.sql.shows("s", |line| line["offsets"] == json!([3_000, 3_000, 3_000])).await;
    let refused = engine.sql.rows("SELECT count(*), count(DISTINCT value) FROM s_refused").await;
    assert_eq!(refused, json!([[900, 900]]));
    let rows = engine.sql.rows("SELECT count(*), min(number), min(length(c)) FROM t").await;
    assert_eq!(rows, json!([[27, 8_971, 60_000]]));
}

#[tokio::test]
async fn compressed_batches_of_any_size_and_number_are_read_within_the_memory() {
    const CODECS: [&str; 3] = ["gzip", "lz4", "zstd"];
    let broker = Broker::with(&CODECS).await;
    let engine = broker.engine_with(&["--memory", "256MiB"]);
    let record = |id: i32| json!({"id": id}).to_string() + &" ".repeat(900_000);
    for codec in CODECS {
        let whole = [("message.max.bytes", "1000000000"), ("batch.size", "1000000000"), ("linger.ms", "60000")];
        let producer = broker.producer(&[&whole[..], &[("compression.type", codec)]].concat());
        (0..120).for_each(|_| producer.send(codec, 0, "", record(-1)));
        producer.flush();
        // Each of these is a batch of its own, and a fetch of 1 MB could have them all.
        let producer = broker.producer(&[("compression.type", codec)]);
        (0..600).for_each(|id| producer.send(codec, id % 3, "", record(id)));
        producer.flush();

        let source = format!("CREATE SOURCE {codec} INTO {codec} FROM KAFKA ({})", broker.topic(codec));
        engine.sql.run(&format!("CREATE TABLE {codec} (id int); {source}")).await;
        engine.sql.shows(codec, |line| line["offsets"] == json!([320, 200, 200])).await;
        let read = format!("SELECT count(*), count(DISTINCT id), min(id) FROM {codec}");
        assert_eq!(engine.sql.rows(&read).await, json!([[600, 600, 0]]), "{codec}");
        let refused = format!("SELECT code, split_part(message, ' are ', 1) FROM {codec}_refused");
        assert_eq!(engine.sql.rows(&refused).await, json!([["too_large", "offsets 0 to 119"]]), "{codec}");
        let peak_mib = engine.peak_memory_mib();
        println!("after {codec} the peak is {peak_mib} MiB");
        assert!(peak_mib < 512);
    }
}

#[tokio::test]
async fn a_batch_that_is_framed_in_an_unusual_way_is_read_whole_or_refused() {
    const GZIP: i16 = 1;
    const LZ4: i16 = 3;
    let broker = Broker::with(&["events"]).await;
    let engine = broker.engine_with(&["--memory", "256MiB"]);
    // A record has its size, attributes, time, offset, key, value and headers. A signed number is written doubled.
    let number = |number: usize| postcard::to_allocvec(&(2 * number)).unwrap();
    let records = |ids: std::ops::Range<usize>, padding: usize| {
        let record = |(offset, id)| {
            let value = json!({"id": id}).to_string() + &" ".repeat(padding);
            let record = [&[0, 0][..], &number(offset), &[1], &number(value.len()), value.as_bytes(), &[0]].concat();
            [number(record.len()), record].concat()
        };
        Vec::from_iter(ids.enumerate().map(record)).concat()
    };
    let gzip = |header: GzBuilder, bytes: &[u8]| {
        let mut member = header.write(Vec::new(), Compression::fast());
        member.write_all(bytes).unwrap();
        member.finish().unwrap()
    };
    let members =
        |bytes: Vec<u8>, at: usize| [&bytes[..at], &bytes[at..]].map(|it| gzip(GzBuilder::new(), it)).concat();
    let producer = broker.producer(&[]);
    let send = |id: usize| {
        producer.send("events", 0, "", json!({"id": id}).to_string());
        producer.flush();
    };
    send(0);

    println!("a member of gzip ends between two records, within one, or before the first");
    broker.send_batch("events", GZIP, 2, &members(records(1..3, 0), records(1..2, 0).len()));
    broker.send_batch("events", GZIP, 2, &members(records(3..5, 0), 20));
    broker.send_batch("events", GZIP, 2, &[members(records(5..7, 0), 0), vec![0; 30]].concat());

    println!("members are too large only together, and a large batch has a header that is too long to measure it");
    let large = records(0..120, 900_000);
    broker.send_batch("events", GZIP, 120, &gzip(GzBuilder::new().filename("n".repeat(70_000)), &large));
    broker.send_batch("events", GZIP, 120, &members(large, 60_000_000));

    println!("something follows a frame of LZ4");
    let mut frame = lz4_flex::frame::FrameEncoder::new(Vec::new());
    frame.write_all(&records(0..2, 0)).unwrap();
    broker.send_batch("events", LZ4, 2, &[frame.finish().unwrap(), vec![0; 4]].concat());

    println!("a record that the broker has not seen follows an empty, uncompressed block of LZ4");
    let block = |bytes: &[u8], flag: u32| [&(bytes.len() as u32 | flag).to_le_bytes(), bytes].concat();
    let uncompressed = |bytes: &[u8]| block(bytes, 1 << 31);
    let compressed = |bytes: &[u8]| block(&lz4_flex::block::compress(bytes), 0);
    let send_blocks = |count, blocks: &[Vec<u8>]| {
        let header = vec![0x04, 0x22, 0x4d, 0x18, 0x60, 0x70, 0x73];
        broker.send_batch("events", LZ4, count, &[header, blocks.concat(), vec![0; 4]].concat());
    };
    send_blocks(2, &[uncompressed(&records(0..2, 0)), uncompressed(&[]), uncompressed(&records(20..21, 0))]);

    println!("an empty, compressed block is followed by too much data, or lies within a record");
    let mut blocks = vec![compressed(&records(0..2, 0)), compressed(&[])];
    blocks.extend(records(20..140, 900_000).chunks(4 << 20).map(compressed));
    send_blocks(2, &blocks);
    let valid = records(7..9, 0);
    send_blocks(2, &[compressed(&valid[..10]), compressed(&[]), compressed(&valid[10..])]);
    send(9);

    let source = format!("CREATE SOURCE s INTO t FROM KAFKA ({})", broker.topic("events"));
    engine.sql.run(&format!("CREATE TABLE t (id int); {source}")).await;
    engine.sql.comes_to("SELECT id FROM t ORDER BY id", Value::from_iter((0..10).map(|id| [id]))).await;
    let refused = "SELECT split_part(message, ' are ', 1) FROM s_refused ORDER BY kafka_offset";
    let ranges = ["7 to 126", "127 to 246", "247 to 248", "249 to 250", "251 to 252"];
    let expected = Value::from_iter(ranges.map(|range| [format!("offsets {range}")]));
    assert_eq!(engine.sql.rows(refused).await, expected);
}

#[tokio::test]
async fn records_after_the_last_of_their_batch_take_no_offsets() {
    let broker = Broker::with(&["events"]).await;
    let engine = broker.engine();
    for (id, hidden_offset) in [(0, 2), (2, 50), (4, 0)] {
        let declared = [raw_record(0, id), raw_record(1, id + 1)].concat();
        broker.send_batch("events", 3, 2, &lz4_frame(&[&declared, &[], &raw_record(hidden_offset, 99)]));
    }
    broker.send_batch("events", 0, 1, &raw_record(0, 6));
    assert_eq!(read_to_offset(&broker, &engine, 7).await, json!([[[0], [1], [2], [3], [4], [5], [6]], []]));
}

#[tokio::test]
async fn a_batch_whose_records_have_false_lengths_or_offsets_is_refused_in_every_codec() {
    let broker = Broker::with(&["events"]).await;
    let engine = broker.engine();
    let gzip = |bytes: &[u8]| {
        let mut member = GzBuilder::new().write(Vec::new(), Compression::fast());
        member.write_all(bytes).unwrap();
        member.finish().unwrap()
    };
    // A block of Snappy has its size and one literal. The Java client sends several, and may divide a record.
    let snappy = |bytes: &[u8]| [&[bytes.len() as u8, 4 * (bytes.len() as u8 - 1)], bytes].concat();
    let chunk = |bytes: &[u8]| [&(bytes.len() as u32 + 2).to_be_bytes(), &snappy(bytes)[..]].concat();
    let chunks = |bytes: &[u8]| [b"\x82SNAPPY\0\0\0\0\x01\0\0\0\x01".to_vec(), chunk(&bytes[..9]), chunk(&bytes[9..])];
    let compress = |format, bytes: &[u8]| match format {
        "none" => (0, bytes.to_vec()),
        "gzip" => (1, gzip(bytes)),
        "snappy" => (2, snappy(bytes)),
        "chunks" => (2, chunks(bytes).concat()),
        "lz4" => (3, lz4_frame(&[bytes])),
        _ => (4, zstd::encode_all(bytes, 0).unwrap()),
    };
    let pair = |id| [raw_record(0, id), raw_record(1, id + 1)].concat();
    let with_byte = |at: usize, byte: u8| [&pair(90)[..at], &[byte], &pair(90)[at + 1..]].concat();
    let length = pair(90)[0];
    let key_of_negative_length = with_byte(4, 3);
    let offset_of_33_bits = [&[length + 8, 0, 0, 0x80, 0x80, 0x80, 0x80, 0x10], &pair(90)[4..]].concat();
    let too_short = with_byte(0, length - 10);
    let as_long_as_both = with_byte(0, 2 * length + 2);
    let offsets_going_back = [raw_record(1, 90), raw_record(0, 91)].concat();

    let mut ids = Vec::new();
    let mut refused = Vec::new();
    for format in ["none", "gzip", "snappy", "chunks", "lz4", "zstd"] {
        // These are the ones that a broker accepts.
        let others = if format == "none" { vec![&offsets_going_back] } else { vec![&too_short, &as_long_as_both] };
        for damaged in [&key_of_negative_length, &offset_of_33_bits].into_iter().chain(others) {
            let (codec, batch) = compress(format, damaged);
            broker.send_batch("events", codec, 2, &batch);
            let offset = ids.len() + 2 * refused.len();
            refused.push([format!("offsets {offset} to {}", offset + 1)]);
        }
        let (codec, batch) = compress(format, &pair(ids.len()));
        broker.send_batch("events", codec, 2, &batch);
        ids.extend([[ids.len()], [ids.len() + 1]]);
    }
    assert_eq!(read_to_offset(&broker, &engine, ids.len() + 2 * refused.len()).await, json!([ids, refused]));
}

#[tokio::test]
async fn a_batch_of_lz4_is_measured_though_it_has_a_match_at_a_distance_of_zero() {
    let broker = Broker::with(&["events"]).await;
    let engine = broker.engine_with(&["--memory", "256MiB"]);
    // This block stands for 17 bytes of the record's value: a literal, a match of 4 bytes, and 12 more literals.
    let odd_block = [&[17, 0, 0, 0, 0x10, b' ', 0, 0, 0xc0][..], &[b' '; 12]].concat();
    let record = raw_record_of(0, &vec![b' '; 120_000_000]);
    let before = lz4_frame(&[&record[..20]]);
    let after = lz4_frame(&Vec::from_iter(record[37..].chunks(4 << 20)));
    broker.send_batch("events", 3, 1, &[&before[..before.len() - 4], &odd_block, &after[7..]].concat());
    broker.send_batch("events", 0, 1, &raw_record(0, 1));
    assert_eq!(read_to_offset(&broker, &engine, 2).await, json!([[[1]], [["offsets 0 to 0"]]]));
}

#[tokio::test]
async fn a_batch_that_expands_too_far_is_refused_and_the_records_around_it_arrive() {
    let broker = Broker::with(&["events"]).await;
    let engine = broker.engine_with(&["--memory", "256MiB"]);
    let whole = [("message.max.bytes", "1000000000"), ("batch.size", "1000000000"), ("linger.ms", "60000")];
    let producer = broker.producer(&[&whole[..], &[("compression.type", "zstd")]].concat());
    for (id, count, padding) in [(1, 1, 0), (2, 110, 1_000_000), (3, 1, 0), (4, 110, 1_000_000), (5, 1, 0)] {
        let record = json!({"id": id}).to_string() + &" ".repeat(padding);
        (0..count).for_each(|_| producer.send("events", 1, "", &record));
        producer.flush();
    }
    producer.send("events", 0, "", json!({"id": 6}).to_string());
    producer.flush();
    let source = format!("CREATE SOURCE s INTO t FROM KAFKA ({})", broker.topic("events"));
    engine.sql.run(&format!("CREATE TABLE t (id int); {source}")).await;
    engine.sql.comes_to("SELECT id FROM t ORDER BY id", json!([[1], [3], [5], [6]])).await;
    let refused = "SELECT kafka_partition, code, split_part(message, ' are ', 1) FROM s_refused ORDER BY kafka_offset";
    let expected = json!([[1, "too_large", "offsets 1 to 110"], [1, "too_large", "offsets 112 to 221"]]);
    assert_eq!(engine.sql.rows(refused).await, expected);
}

/// Reads the topic `events` up to `offset`, and returns the ids that have arrived and the ranges that have been refused.
async fn read_to_offset(broker: &Broker, engine: &Engine, offset: usize) -> Value {
    let source = format!("CREATE SOURCE s INTO t FROM KAFKA ({})", broker.topic("events"));
    engine.sql.run(&format!("CREATE TABLE t (id int); {source}")).await;
    engine.sql.shows("s", |line| line["offsets"][0] == offset).await;
    let ids = engine.sql.rows("SELECT id FROM t ORDER BY id").await;
    json!([ids, engine.sql.rows("SELECT split_part(message, ' are ', 1) FROM s_refused ORDER BY kafka_offset").await])
}

fn raw_record(offset: usize, id: usize) -> Vec<u8> {
    raw_record_of(offset, json!({"id": id}).to_string().as_bytes())
}

/// A record has its length, attributes, time, offset, key, value and headers. A signed number is written doubled.
fn raw_record_of(offset: usize, value: &[u8]) -> Vec<u8> {
    let number = |number: usize| postcard::to_allocvec(&(2 * number)).unwrap();
    let record = [&[0, 0][..], &number(offset), &[1], &number(value.len()), value, &[0]].concat();
    [number(record.len()), record].concat()
}

fn lz4_frame(blocks: &[&[u8]]) -> Vec<u8> {
    let mut frame = vec![0x04, 0x22, 0x4d, 0x18, 0x60, 0x70, 0x73];
    for block in blocks.iter().map(|block| lz4_flex::block::compress(block)) {
        frame.extend((block.len() as u32).to_le_bytes());
        frame.extend(block);
    }
    frame.extend([0; 4]);
    frame
}
