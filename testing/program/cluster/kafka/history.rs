//! What a source makes of a topic's past: snapshots, repeats, moved keys, changed schemas and removed records.

use deltaflow_tests::wait_while;
use rdkafka::message::{Header, OwnedHeaders};
use rdkafka::producer::{BaseRecord, Producer as _};
use serde_json::{Value, json};

use super::broker::Broker;
use super::until;
use crate::engine::{Engine, Sql};
use crate::rig::TIMEOUT;

#[tokio::test]
async fn a_table_follows_the_snapshots_and_the_order_of_its_events() {
    let broker = Broker::with(&["again", "moved", "repeated", "expired", "restarted", "early", "narrow"]).await;
    let mut engine = broker.engine();
    let producer = broker.producer(&[]);
    let send = |topic: &str, partition: i32, op: &str, lsn: u32, row: Value| {
        producer.send(topic, partition, &json!({"id": row["id"]}).to_string(), event(op, lsn, row).to_string());
        producer.flush();
    };

    println!("a second snapshot deletes the rows that it lacks, though the source restarts within it");
    for (mark, lsn, id) in [("first", 1, 1), ("true", 1, 2), ("true", 1, 3), ("first", 5, 2), ("true", 5, 4)] {
        send("again", id % 3, mark, lsn, json!({"id": id}));
    }
    follow(&broker, &engine.sql, "again", "").await;
    engine.sql.comes_to("SELECT count(*) FROM again", json!([[4]])).await;
    engine.crash_and_restart().await;
    let sql = &engine.sql;
    send("again", 0, "last", 5, json!({"id": 6}));
    sql.comes_to("SELECT id FROM again ORDER BY id", json!([[2], [4], [6]])).await;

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

    println!("two rows of a snapshot may not share a key");
    for (mark, id) in [("first", "1"), ("last", "01")] {
        send("narrow", 0, mark, 1, json!({"id": id}));
    }
    follow(&broker, sql, "narrow", "").await;
    sql.fails_with("narrow", "two rows upstream have one key").await;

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
    let options = broker.topic("expired") + ", format = 'debezium', start = 'latest'";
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
async fn a_snapshot_deletes_rows_only_once_as_many_have_come_as_debezium_has_counted() {
    let broker = Broker::with(&["erp.public.t", "deltaflow-snapshots", "other"]).await;
    let Engine { sql, .. } = &broker.engine();
    let producer = broker.producer(&[]);
    // All snapshots have one position, as blocking ones do while nothing is streamed.
    let send = |partition: i32, op: &str, ms: u32, id: u32| {
        let mut event = event(op, if op == "c" { 2 } else { 1 }, json!({"id": id}));
        for (name, value) in [("name", "erp"), ("schema", "public"), ("table", "t")] {
            event["source"][name] = value.into();
        }
        event["source"]["ts_ms"] = ms.into();
        event["ts_ms"] = ms.into();
        let event = event.to_string();
        let headers = OwnedHeaders::new().insert(Header { key: "deltaflow-snapshots-counted", value: Some("true") });
        let record = BaseRecord::<(), _>::to("erp.public.t").partition(partition).payload(&event).headers(headers);
        producer.0.send(record).unwrap();
        producer.flush();
    };
    let notify = |ms: u32, rows: &str| {
        let data = json!({"connector_name": "erp", "scanned_collection": "public.t", "total_rows_scanned": rows,
            "status": "SUCCEEDED"});
        let notification = json!({"aggregate_type": "Initial Snapshot", "additional_data": data, "timestamp": ms});
        producer.send("deltaflow-snapshots", 0, "", notification.to_string());
    };
    let source =
        |name, topic| format!("CREATE SOURCE {name} INTO t FROM KAFKA ({}, format = 'debezium')", broker.topic(topic));
    let ids = "SELECT string_agg(id::text, '' ORDER BY id) FROM t";
    (1..).zip(["first", "true", "true", "last"]).for_each(|(id, mark)| send(0, mark, 10, id));
    notify(10, "4");
    sql.run(&format!("CREATE TABLE t (id int PRIMARY KEY); {}", source("s", "erp.public.t"))).await;
    sql.comes_to(ids, json!([["1234"]])).await;

    println!("a read is held up for longer than any silence");
    send(0, "first", 20, 1);
    send(0, "last", 20, 3);
    notify(20, "3");
    sql.shows("s", |line| line["offsets"][0] == 6 && line["error"].is_string()).await;
    assert_eq!(sql.rows(ids).await, json!([["1234"]]));
    send(1, "true", 20, 2);
    sql.comes_to(ids, json!([["123"]])).await;

    println!("the stream repeats a create that the snapshot has read");
    send(0, "c", 19, 3);
    send(0, "c", 21, 5);
    sql.comes_to(ids, json!([["1235"]])).await;

    println!("the only row of a first table is not marked as its last");
    send(0, "first", 30, 1);
    notify(30, "1");
    sql.comes_to(ids, json!([["1"]])).await;

    println!("the table gains a source while a snapshot is waited for");
    send(0, "last", 40, 6);
    sql.comes_to(ids, json!([["16"]])).await;
    producer.send("other", 0, "", event("c", 1, json!({"id": 7})).to_string());
    sql.run(&source("other", "other")).await;
    sql.comes_to(ids, json!([["167"]])).await;
    notify(40, "1");
    sql.fails_with("s", "another snapshot").await;
    assert_eq!(sql.rows(ids).await, json!([["167"]]));
}

#[tokio::test]
async fn a_source_recalls_what_it_did_not_see_and_its_readers_are_told_what_they_lack() {
    let broker = Broker::with(&["shards", "single", "repeated", "scans"]).await;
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

    println!("a source that skipped some records deletes rows only if those were all of the snapshot's table");
    for (topic, other) in [("shards", "west"), ("single", "east")] {
        send(topic, "east", "c", 1, 1);
        send(topic, other, "c", 2, 2);
        follow(&broker, sql, topic, "").await;
        sql.comes_to(&format!("SELECT count(*) FROM {topic}"), json!([[2]])).await;
        let options = broker.topic(topic) + ", format = 'debezium', start = 'latest'";
        sql.run(&format!("DROP SOURCE {topic}; CREATE SOURCE {topic} INTO {topic} FROM KAFKA ({options})")).await;
        sql.shows(topic, |line| line["offsets"][0] == 2).await;
        send(topic, "east", "last", 3, 1);
    }
    sql.comes_to("SELECT v FROM single", json!([["3"]])).await;
    sql.fails_with("shards", "another snapshot").await;
    assert_eq!(sql.rows("SELECT count(*) FROM shards").await, json!([[2]]));
    sql.shows("repeated", |line| line["offsets"][0] == 3).await;
    assert_eq!(sql.rows("SELECT v FROM repeated").await, json!([["2"]]));

    println!("readers are told of a pause, and of a record that was set aside until it has been dealt with");
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let is_told = async |query: &'static str| {
        let request = http.post(format!("http://127.0.0.1:{}/v1/sql", broker.ports.first + 3)).body(query);
        request.send().await.unwrap().text().await.unwrap().contains("may be out of date")
    };
    sql.run("ALTER SOURCE single PAUSE").await;
    assert!(is_told("TABLE single").await);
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
async fn a_source_stops_at_a_change_of_schema_that_may_have_changed_other_rows() {
    let field = |name: &str, kind: &str, optional: bool| json!({"field": name, "type": kind, "optional": optional});
    let labels = |allowed: &str| json!({"field": "v", "type": "string", "parameters": {"allowed": allowed}});
    let padded = |length: &str| {
        let parameters = json!({"__debezium.source.column.type": "BPCHAR", "__debezium.source.column.length": length});
        json!({"field": "v", "type": "string", "parameters": parameters})
    };
    let cases = [
        ("renamed", field("v", "int32", true), field("w", "int32", true), Some("dropped or renamed")),
        ("retyped", field("v", "int32", true), field("v", "int64", true), Some("another type")),
        ("filled", field("w", "int32", true), field("v", "int32", false), Some("added upstream with values")),
        ("relabelled", labels("a,b"), labels("a,c"), Some("label renamed")),
        ("widened", padded("3"), padded("5"), Some("another type")),
        ("padded", padded("3"), padded("3"), None),
        ("labelled", labels("a,b"), labels("a,c,b"), None),
        ("added", field("w", "int32", true), field("v", "int32", true), None),
        ("loosened", field("v", "int32", false), field("v", "int32", true), None),
    ];
    let broker = Broker::with(&cases.each_ref().map(|case| case.0)).await;
    let mut engine = broker.engine();
    let producer = broker.producer(&[]);
    let send = |topic: &str, id: u32, field: &Value| {
        let schema = json!({"fields": [{"field": "after", "fields": [field]}]});
        let row = json!({"id": id, field["field"].as_str().unwrap(): "5"});
        producer.send(topic, 0, "", json!({"schema": schema, "payload": event("c", id, row)}).to_string());
    };
    for (name, before, ..) in &cases {
        send(name, 1, before);
        follow(&broker, &engine.sql, name, "").await;
    }
    for (name, ..) in &cases {
        engine.sql.comes_to(&format!("SELECT id FROM {name}"), json!([[1]])).await;
    }
    engine.crash_and_restart().await;
    cases.iter().for_each(|(name, _, after, _)| send(name, 2, after));
    for (name, .., fault) in cases {
        if let Some(fault) = fault {
            engine.sql.fails_with(name, fault).await;
        }
        engine.sql.comes_to(&format!("SELECT max(id) FROM {name}"), json!([[1 + u32::from(fault.is_none())]])).await;
    }

    println!("only an update of an older row shows a default that the schema lacks");
    for id in [2, 1] {
        let mut update = event("u", 9 - id, json!({"id": id, "v": "5"}));
        update["before"] = update["after"].clone();
        producer.send("added", 0, "", update.to_string());
        engine.sql.shows("added", |line| line["offsets"][0] == 3).await;
    }
    engine.sql.fails_with("added", "added upstream with values").await;
}

#[tokio::test]
async fn a_source_stops_if_an_update_changes_its_key_or_a_column_takes_anothers_name() {
    let broker = Broker::with(&["rekeyed", "replaced", "dropped"]).await;
    let Engine { sql, .. } = &broker.engine();
    let producer = broker.producer(&[]);
    let send = |topic: &str, [old, id]: [u32; 2], names: &[&str]| {
        let fields = Value::from_iter(names.iter().map(|name| json!({"field": name, "type": "string"})));
        let row = |id: u32| Value::from_iter(names.iter().map(|&name| (name, id.to_string())));
        let mut update = event("u", id, row(id));
        update["before"] = row(old);
        let schema = json!({"fields": [{"field": "after", "fields": fields}]});
        producer.send(topic, 0, "", json!({"schema": schema, "payload": update}).to_string());
    };
    let cases = [
        ("rekeyed", 1, &["id", "v", "w", "x"][..]),
        ("replaced", 2, &["id", "w", "v"]),
        ("dropped", 2, &["id", "v", "x"]),
    ];
    for (topic, old, names) in cases {
        send(topic, [1, 1], &["id", "v", "w", "x"]);
        send(topic, [old, 2], names);
        follow(&broker, sql, topic, "").await;
    }
    let has_ended = |line: &Value| line["error"].to_string().contains("may become wrong") || line["offsets"][0] == 2;
    let line = sql.shows("dropped", has_ended).await;
    assert_eq!(line["offsets"][0], 2, "{line}");
    for (name, fault) in
        [("rekeyed", "primary key here but not upstream"), ("replaced", "replaced with another column")]
    {
        let line = sql.shows(name, has_ended).await;
        assert!(line["error"].to_string().contains(fault), "{line}");
    }
}

#[tokio::test]
async fn a_source_stops_if_a_column_has_moved_or_keeps_less_of_its_texts() {
    // Each field is a name, and perhaps a type and a length in the database. The table here has only `id` and `v`.
    let (moved, retyped) = (Some("replaced with another column"), Some("another type"));
    let cases = [
        ("readded", "id v", "id old v", moved),
        ("swapped", "id w v", "id v w", moved),
        ("promoted", "id v new", "id old v", moved),
        ("neighboured", "id w v", "id renamed v", None),
        ("advanced", "id w v", "id v x", None),
        ("bounded", "id v:TEXT:2147483647", "id v:VARCHAR:3", retyped),
        ("shortened", "id v:VARCHAR:10", "id v:VARCHAR:3", retyped),
        ("unpadded", "id v:_BPCHAR:5", "id v:_TEXT:2147483647", retyped),
        ("lengthened", "id v:VARCHAR:3", "id v:VARCHAR:10", None),
    ];
    let broker = Broker::with(&cases.map(|case| case.0)).await;
    let Engine { sql, .. } = &broker.engine();
    let producer = broker.producer(&[]);
    let field = |field: &str| {
        let mut parts = field.split(':');
        json!({"field": parts.next(), "type": "string", "optional": true, "parameters":
            {"__debezium.source.column.type": parts.next(), "__debezium.source.column.length": parts.next()}})
    };
    for (topic, before, after, _) in cases {
        for (id, fields) in [(1, before), (2, after)] {
            let fields = Vec::from_iter(fields.split(' ').map(field));
            let row = Value::from_iter(fields.iter().map(|it| (it["field"].as_str().unwrap(), id.to_string())));
            let schema = json!({"fields": [{"field": "after", "fields": fields}]});
            producer.send(topic, 0, "", json!({"schema": schema, "payload": event("c", id, row)}).to_string());
        }
        follow(&broker, sql, topic, "").await;
    }
    let has_ended = |line: &Value| line["error"].to_string().contains("may become wrong") || line["offsets"][0] == 2;
    for (name, .., fault) in cases {
        let line = sql.shows(name, has_ended).await;
        assert!(fault.map_or(line["offsets"][0] == 2, |fault| line["error"].to_string().contains(fault)), "{line}");
    }
}

#[tokio::test]
async fn a_source_takes_neither_an_older_event_nor_a_revealed_column_for_a_change_of_its_rows() {
    // An event is an operation, a time of commit, a position in the log or 0, and its fields after `id`. A field is
    // an integer, or a `varchar` with its length. The table here has only `id` and `v`.
    let (moved, retyped) = (Some("replaced with another column"), Some("another type"));
    let cases = [
        ("repeated", "c 1 1 v:5, c 2 2 v:20, c 1 1 v:5, c 2 2 v:20", None),
        ("overtaken", "c 1 1 v:5, c 2 4 v:20, c 2 2 v:5, c 2 3 v:9, c 3 5 v:20", None),
        ("joined", "c 2 2 v:20, c 1 1 v", retyped),
        ("renamed_to", "first 1 1 w x, c 2 2 v x", Some("taken the place of another column")),
        ("exchanged", "first 1 1 w x, c 2 2 x v", None),
        ("resumed", "first 5 5 v:20, c 2 2 v:5, c 6 6 v:20", None),
        ("unordered", "c 1 0 v:5, c 2 0 v:20, c 2 0 v:5, c 3 0 v:20", None),
        ("dropped", "c 1 1 x v:5, c 2 3 v:5, c 2 2 x v:5, c 3 4 v:5", None),
        ("revealed", "c 1 1 v:5, u 2 2 x v:5", None),
        ("renamed", "c 1 1 v:5, u 2 2 x:5 v:5", moved),
        ("readded", "c 1 1 v:5, c 2 2 x v:5", moved),
        ("promoted", "c 1 1 w v:5 new:5, u 2 2 x old:5 v:5", moved),
        ("cut", "c 1 1 v:5, c 2 2 v:20, c 2 3 v:5", retyped),
        ("cut_after_repeat", "c 1 1 v:5, c 2 2 v:20, c 1 1 v:5, c 3 3 v:9", retyped),
        ("cut_after_snapshot", "first 5 5 v:20, c 4 6 v:5, c 6 7 v:5", retyped),
        ("cut_unordered", "c 2 0 v:20, c 2 0 v:5, c 3 0 v:5", retyped),
    ];
    let broker = Broker::with(&cases.map(|case| case.0)).await;
    let Engine { sql, .. } = &broker.engine();
    let producer = broker.producer(&[]);
    let field = |field: &str| match field.split_once(':') {
        Some((name, length)) => json!({"field": name, "type": "string", "optional": true, "parameters":
            {"__debezium.source.column.type": "VARCHAR", "__debezium.source.column.length": length}}),
        None => json!({"field": field, "type": "int32", "optional": true}),
    };
    for (topic, events, _) in cases {
        for (id, words) in events.split(", ").enumerate() {
            let words = Vec::from_iter(words.split(' '));
            let [ms, lsn]: [u32; 2] = [1, 2].map(|at| words[at].parse().unwrap());
            let fields = Vec::from_iter(["id"].iter().chain(&words[3..]).map(|it| field(it)));
            let row = Value::from_iter(fields.iter().map(|it| (it["field"].as_str().unwrap(), id.to_string())));
            let mut payload = event(words[0], ms, row.clone());
            payload["source"]["lsn"] = json!((lsn > 0).then_some(lsn));
            payload["before"] = json!((words[0] == "u").then_some(row));
            let schema = json!({"fields": [{"field": "after", "fields": fields}]});
            producer.send(topic, 0, "", json!({"schema": schema, "payload": payload}).to_string());
        }
        follow(&broker, sql, topic, "").await;
    }
    let mut wrong = Vec::new();
    for (name, events, fault) in cases {
        let has_read_all = |line: &Value| line["offsets"][0] == events.split(", ").count();
        let says = |line: &Value, text: &str| line["error"].to_string().contains(text);
        let line = sql.shows(name, |line| says(line, "may become wrong") || has_read_all(line)).await;
        if !fault.map_or(has_read_all(&line), |fault| says(&line, fault)) {
            wrong.push((name, line["error"].clone()));
        }
    }
    assert_eq!(wrong, []);
}

#[tokio::test]
async fn two_rows_of_a_snapshot_may_not_share_a_key_though_a_restart_lies_between_them() {
    // The key of each of two records, the value of the second, and whether they are two rows.
    let cases = [
        ("keyed", [r#"{"id": "1"}"#, r#"{"id": "01"}"#], "b", true),
        ("keyless", ["", ""], "b", true),
        ("resent", ["", ""], "a", false),
    ];
    let broker = Broker::with(&cases.map(|case| case.0)).await;
    let mut engine = broker.engine();
    let producer = broker.producer(&[]);
    for (topic, [key, _], ..) in cases {
        producer.send(topic, 0, key, event("first", 1, json!({"id": 1, "v": "a"})).to_string());
        follow(&broker, &engine.sql, topic, "").await;
        engine.sql.comes_to(&format!("SELECT v FROM {topic}"), json!([["a"]])).await;
    }
    engine.crash_and_restart().await;
    let is_stopped = |line: &Value| line["error"].to_string().contains("two rows upstream have one key");
    for (topic, [_, key], v, stops) in cases {
        producer.send(topic, 0, key, event("true", 1, json!({"id": 1, "v": v})).to_string());
        let line = engine.sql.shows(topic, |line| is_stopped(line) || line["offsets"][0] == 2).await;
        assert_eq!(is_stopped(&line), stops, "{line}");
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
    let source = format!("CREATE SOURCE {name} INTO {name} FROM KAFKA ({}, format = 'debezium')", broker.topic(name));
    let columns = "id int PRIMARY KEY, v text, at timestamptz NOT NULL DEFAULT '2020-01-01'";
    sql.run(&format!("CREATE TABLE {name} ({columns}) {options}; {source}")).await;
}
