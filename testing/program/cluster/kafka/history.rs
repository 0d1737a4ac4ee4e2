//! What a source makes of a topic's past: repeats, moved keys and removed records.

use deltaflow_tests::wait_while;
use rdkafka::producer::Producer as _;
use serde_json::{Value, json};

use super::broker::Broker;
use super::until;
use crate::engine::{Engine, Sql};
use crate::rig::TIMEOUT;

#[tokio::test]
async fn a_table_follows_the_order_of_its_events() {
    let broker = Broker::with(&["again", "moved", "repeated", "expired", "restarted", "early"]).await;
    let Engine { sql, .. } = &broker.engine();
    let producer = broker.producer(&[]);
    let send = |topic: &str, partition: i32, op: &str, lsn: u32, row: Value| {
        producer.send(topic, partition, &json!({"id": row["id"]}).to_string(), event(op, lsn, row).to_string());
        producer.flush();
    };

    println!("a second snapshot deletes nothing from a table that is not exact");
    for (mark, lsn, id) in [("first", 1, 1), ("last", 1, 2), ("first", 5, 2), ("last", 5, 4)] {
        send("again", 0, mark, lsn, json!({"id": id}));
    }
    follow(&broker, sql, "again", "").await;
    sql.comes_to("SELECT id FROM again ORDER BY id", json!([[1], [2], [4]])).await;

    println!("a key that has moved to a shorter partition ends with its last record, behind more than a merge holds");
    let padding = "x".repeat(4_000);
    for (partition, count, v) in [(0, 4_000, "old"), (1, 2_000, "new")] {
        for id in (0..count).rev() {
            producer.send(
                "moved",
                partition,
                "",
                json!({"op": "u", "after": {"id": id, "v": v}, "padding": padding}).to_string(),
            );
        }
        producer.flush();
    }
    follow(&broker, sql, "moved", "").await;
    sql.shows("moved", |line| line["offsets"] == json!([4_000, 2_000, 0])).await;
    assert_eq!(sql.rows("SELECT count(*) FROM moved WHERE v = 'new'").await, json!([[2_000]]));

    println!("a repeated event does not take its row back, and nor does its tombstone");
    for (op, lsn, v) in [("c", 1, "a"), ("d", 2, "a"), ("c", 3, "b"), ("c", 1, "a"), ("d", 2, "a")] {
        send("repeated", 0, op, lsn, json!({"id": 1, "v": v}));
    }
    producer.send("repeated", 0, r#"{"id": 1}"#, "");
    follow(&broker, sql, "repeated", "").await;
    sql.shows("repeated", |line| line["offsets"][0] == 6).await;
    assert_eq!(sql.rows("SELECT v FROM repeated").await, json!([["b"]]));

    println!("a topic whose beginning is gone is read only from a snapshot");
    for (topic, second) in [("expired", "true"), ("restarted", "first")] {
        (1..).zip(["first", second, "last"]).for_each(|(id, mark)| send(topic, 0, mark, 1, json!({"id": id})));
        broker.trim(topic, [0], 1).await;
        follow(&broker, sql, topic, "").await;
    }
    sql.fails_with("expired", "offsets 0 to 0 left the topic").await;
    sql.comes_to("SELECT count(*) FROM restarted", json!([[2]])).await;

    println!("the readers of a stopped source are told");
    sql.run("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM expired").await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let url = |path| format!("http://127.0.0.1:{}/v1/{path}", broker.ports.first + 3);
    let text = async |request: reqwest::RequestBuilder| request.send().await.unwrap().text().await.unwrap();
    assert!(text(http.post(url("sql")).body("TABLE total")).await.contains("may be out of date"));
    assert!(!text(http.post(url("sql")).body("TABLE again")).await.contains("may be out of date"));
    assert!(text(http.get(url("views/total"))).await.contains(r#""stale":true"#));
    let mut lines = http.get(url("subscribe?views=total")).timeout(TIMEOUT).send().await.unwrap();
    wait_while!(!String::from_utf8_lossy(&lines.chunk().await.unwrap().unwrap()).contains(r#""stale":true"#));

    println!("the cure that the error names works");
    let options = broker.topic("expired") + ", format = 'debezium', start = 'latest', exact = false";
    sql.run(&format!("DROP SOURCE expired; CREATE SOURCE cured INTO expired FROM KAFKA ({options})")).await;
    sql.shows("cured", |line| line["offsets"][0] == 3).await;
    send("expired", 0, "last", 9, json!({"id": 1}));
    sql.comes_to("TABLE total", json!([[1]])).await;
    assert!(!text(http.get(url("views/total"))).await.contains("stale"));

    println!("an update takes no value from a row whose later version was too early");
    follow(&broker, sql, "early", "WITH (event_time = 'at', earliness = '1 hour')").await;
    send("early", 0, "c", 1, json!({"id": 1, "v": "old", "at": "2020-01-01"}));
    send("early", 0, "u", 2, json!({"id": 1, "v": "new", "at": "2999-01-01"}));
    sql.comes_to("SELECT code FROM early_refused", json!([["too_early"]])).await;
    send("early", 0, "u", 3, json!({"id": 1, "v": "__debezium_unavailable_value", "at": "2020-01-02"}));
    sql.fails_with("early", "REPLICA IDENTITY FULL").await;
}

#[tokio::test]
async fn a_source_recalls_what_it_did_not_see_and_its_readers_are_told_what_they_lack() {
    let broker = Broker::with(&["repeated", "scans"]).await;
    let mut engine = broker.engine();
    let producer = broker.producer(&[]);
    let send = |topic: &str, table: &str, op: &str, lsn: u32, id: u32| {
        let mut event = event(op, lsn, json!({"id": id, "v": lsn.to_string()}));
        event["source"]["table"] = table.into();
        producer.send(topic, 0, &json!({"id": id}).to_string(), event.to_string());
        producer.flush();
    };

    println!("a repeated event does not take its row back after a restart");
    (1..=2).for_each(|lsn| send("repeated", "t", "u", lsn, 1));
    follow(&broker, &engine.sql, "repeated", "").await;
    engine.sql.comes_to("SELECT v FROM repeated", json!([["2"]])).await;
    engine.crash_and_restart().await;
    let sql = &engine.sql;
    send("repeated", "t", "u", 1, 1);

    sql.shows("repeated", |line| line["offsets"][0] == 3).await;
    assert_eq!(sql.rows("SELECT v FROM repeated").await, json!([["2"]]));

    println!("readers are told of a pause, and of a record that was set aside until it has been dealt with");
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let is_told = async |query: &'static str| {
        let request = http.post(format!("http://127.0.0.1:{}/v1/sql", broker.ports.first + 3)).body(query);
        request.send().await.unwrap().text().await.unwrap().contains("may be out of date")
    };
    sql.run("ALTER SOURCE repeated PAUSE").await;
    assert!(is_told("TABLE repeated").await);
    [r#"{"id": "none"}"#, r#"{"id": 2}"#].into_iter().for_each(|record| producer.send("scans", 0, "", record));
    sql.run(&format!(
        "CREATE TABLE scans (id int); CREATE SOURCE scans INTO scans FROM KAFKA ({})",
        broker.topic("scans")
    ))
    .await;
    sql.comes_to("TABLE scans", json!([[2]])).await;
    assert!(is_told("TABLE scans").await);
    sql.run("DELETE FROM scans_refused").await;
    until("the notice ends", async || (!is_told("TABLE scans").await).then_some(())).await;
}

#[tokio::test]
async fn a_tombstone_is_refused_if_the_keys_of_its_topic_are_not_those_of_their_rows() {
    let broker = Broker::with(&["binary", "other", "digits"]).await;
    let mut engine = broker.engine();
    let producer = broker.producer(&[]);
    // The four bytes of 825373492 are "1234", and those of 7 are not digits.
    let topics = [
        ("binary", ["\0\0\0\x07", "\0\0\x04\x02", "1234"]),
        ("other", [r#"{"id": 1}"#, r#"{"id": 2}"#, r#"{"id": 1234}"#]),
        ("digits", ["7", "1234", "825373492"]),
    ];
    for (name, keys) in topics {
        for (key, id) in keys.into_iter().zip([7, 1234, 825_373_492]) {
            producer.send(name, 0, key, json!({"id": id}).to_string());
        }
        let source = format!("CREATE SOURCE {name}_in INTO {name}_rows FROM KAFKA ({})", broker.topic(name));
        engine.sql.run(&format!("CREATE TABLE {name}_rows (id int PRIMARY KEY); {source}")).await;
        engine.sql.comes_to(&format!("SELECT count(*) FROM {name}_rows"), json!([[3]])).await;
    }
    engine.crash_and_restart().await;
    for (name, [first, _, last]) in topics {
        [first, last].into_iter().for_each(|key| producer.send(name, 0, key, ""));
        engine.sql.shows(&format!("{name}_in"), |line| line["offsets"][0] == 5).await;
        let counts = format!(
            "SELECT count(*), (SELECT count(*) FROM {name}_in_refused WHERE message LIKE '%another row%') FROM {name}_rows"
        );
        assert_eq!(engine.sql.rows(&counts).await, if name == "digits" { json!([[1, 0]]) } else { json!([[3, 2]]) });
    }
}

#[tokio::test]
async fn records_that_compaction_has_removed_are_noted_and_those_of_transactions_are_not() {
    let broker = Broker::with(&["scans", "marked", "aborted", "undone", "narrow"]).await;
    let eager = [("cleanup.policy", "compact"), ("segment.ms", "100"), ("min.cleanable.dirty.ratio", "0")];
    broker.alter("scans", &eager).await;
    for topic in ["marked", "undone"] {
        broker.alter(topic, &[("cleanup.policy", "compact"), ("delete.retention.ms", "1")]).await;
    }
    broker.compact("aborted").await;
    let Engine { sql, .. } = &broker.engine();
    let source = |name: &str| format!("CREATE SOURCE {name} INTO {name} FROM KAFKA ({})", broker.topic(name));
    let plain = broker.producer(&[]);
    let scan = || plain.send("scans", 0, "parcel", r#"{"id": 1}"#);
    (0..2).for_each(|_| scan());

    let producer = broker.producer(&[("transactional.id", "upstream")]);
    producer.0.init_transactions(TIMEOUT).unwrap();
    for (name, key) in [("marked", "PRIMARY KEY"), ("aborted", ""), ("undone", "PRIMARY KEY")] {
        for id in 1..=3 {
            producer.0.begin_transaction().unwrap();
            producer.send(name, 0, &id.to_string(), json!({"id": id}).to_string());
            producer.flush();
            let aborts = name != "marked" && id == 2;
            if aborts { producer.0.abort_transaction(TIMEOUT) } else { producer.0.commit_transaction(TIMEOUT) }
                .unwrap();
        }
        sql.run(&format!("CREATE TABLE {name} (id int {key}); {}", source(name))).await;
        sql.comes_to(&format!("SELECT max(id) FROM {name}"), json!([[3]])).await;
        assert_eq!(sql.rows(&format!("SELECT message FROM {name}_refused")).await, json!([]));
    }

    println!("a sink keeps its batches within its topic's limit");
    broker.alter("narrow", &[("max.message.bytes", "20000")]).await;
    let view =
        "CREATE MATERIALIZED VIEW notes AS SELECT md5((id * n)::text) FROM marked, generate_series(1, 10000) AS n";
    let created =
        sql.run(&format!("{view}; CREATE SINK narrow FROM notes INTO KAFKA ({})", broker.topic("narrow"))).await;
    sql.has_delivered("narrow", created).await;

    // The broker compacts when it will, so new sources are tried until one comes too late for a record.
    sql.run("CREATE TABLE scans (id int)").await;
    let noted = until("a source notes the removed records", async || {
        scan();
        sql.run(&format!("DROP SOURCE IF EXISTS scans; {}", source("scans"))).await;
        sql.shows("scans", |line| line["offsets"][0].as_i64() > Some(1)).await;
        sql.rows("SELECT kafka_offset::int, code FROM scans_refused").await.get(0).cloned()
    });
    assert_eq!(noted.await, json!([0, "history_gone"]));
}

/// An event from PostgreSQL. An `op` of several letters is the mark of a snapshot's read.
fn event(op: &str, lsn: u32, row: Value) -> Value {
    let mark = (op.len() > 1).then_some(op);
    let source = json!({"connector": "postgresql", "snapshot": mark, "lsn": lsn, "ts_ms": lsn});
    let mut event = json!({"op": mark.map_or(op, |_| "r"), "source": source});
    event[if op == "d" { "before" } else { "after" }] = row;
    event
}

async fn follow(broker: &Broker, sql: &Sql, name: &str, options: &str) {
    let topic = broker.topic(name);
    let source = format!("CREATE SOURCE {name} INTO {name} FROM KAFKA ({topic}, format = 'debezium', exact = false)");
    let columns = "id int PRIMARY KEY, v text, at timestamptz NOT NULL DEFAULT '2020-01-01'";
    sql.run(&format!("CREATE TABLE {name} ({columns}) {options}; {source}")).await;
}
