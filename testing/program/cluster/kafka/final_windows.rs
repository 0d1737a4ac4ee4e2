//! The topic of a keyed sink keeps the final windows that have left its view.

use rdkafka::message::{Header, OwnedHeaders};
use rdkafka::producer::BaseRecord;
use serde_json::json;

use super::broker::Broker;
use super::until;

/// A window is in the view for 30 s.
const SCANS: &str = "CREATE TABLE scans (hub int, at timestamptz NOT NULL)
    WITH (append_only = true, event_time = 'at', lateness = '1 second', retention = '37 seconds')";

fn view(name: &str, columns: &str, filter: &str) -> String {
    let windows = format!("TUMBLE(scans, at, '1 second') WHERE {filter} GROUP BY window_start, window_end, hub");
    format!("CREATE OR REPLACE MATERIALIZED VIEW {name} AS SELECT {columns} FROM {windows} EMIT FINAL")
}

#[tokio::test]
async fn a_final_window_is_not_deleted_from_a_topic_when_it_expires() {
    let broker = Broker::with(&["bill", "paused"]).await;
    broker.recreate("bill", 1).await;
    let mut engine = broker.engine();
    let sql = &engine.sql;
    let sink = |name, key| {
        format!("CREATE SINK {name} FROM {name} INTO KAFKA ({}, format = 'upsert', key = '{key}')", broker.topic(name))
    };
    let columns = "window_end, hub, count(*) AS n";
    for statement in [SCANS, &view("bill", "hub", "true"), &view("paused", columns, "true")] {
        sql.run(statement).await;
    }
    let refusal = sql.0.sql(&sink("bill", "hub")).await.err().unwrap().to_string();
    assert!(refusal.contains("must select window_start"), "{refusal}");
    sql.run(&view("bill", columns, "true")).await;
    // This table has no key, so it lists every record, and each tombstone is refused.
    let source = format!("CREATE SOURCE s INTO records FROM KAFKA ({})", broker.topic("bill"));
    sql.run(&format!("CREATE TABLE records (hub int, n int); {source}")).await;
    sql.run(&format!("{}; {}", sink("bill", "window_end, hub"), sink("paused", "window_end, hub"))).await;
    sql.has_delivered("paused", sql.run("INSERT INTO scans VALUES (1, now())").await).await;
    sql.run("ALTER SINK paused PAUSE").await;
    let records = "SELECT hub, n FROM records ORDER BY hub, n";
    let deleted_hubs = "SELECT key::jsonb ->> 'hub' FROM s_refused";
    sql.comes_to(records, json!([[1, 1]])).await;
    sql.comes_to("TABLE bill", json!([])).await;
    sql.has_delivered("bill", sql.run("INSERT INTO records SELECT * FROM records WHERE false").await + 1).await;

    println!("after a crash the sink goes on, though its last record counts a window that has expired since");
    engine.crash_and_restart().await;
    let sql = &engine.sql;
    sql.run("INSERT INTO scans VALUES (2, now()), (3, now())").await;
    sql.comes_to(records, json!([[1, 1], [2, 1], [3, 1]])).await;
    assert_eq!(sql.rows(deleted_hubs).await, json!([]));

    println!("another view replaces only the windows that it still has");
    sql.run(&view("bill", "window_end, hub, 10 * count(*) AS n", "hub <> 3")).await;
    sql.comes_to(records, json!([[1, 1], [2, 1], [2, 10], [3, 1]])).await;
    assert_eq!(sql.rows(deleted_hubs).await, json!([["3"]]));

    println!("a sink that was away gets the window that came and went");
    sql.run(&view("paused", "window_end, hub, 2 AS n", "true")).await;
    sql.run("ALTER SINK paused RESUME").await;
    until("it has hub 1", async || broker.records("paused").into_iter().find(|(_, row)| row["hub"] == 1)).await;
    sql.run("DROP SINK paused").await;
    sql.has_delivered("paused", sql.run(&sink("paused", "window_end, hub")).await).await;
}

#[tokio::test]
async fn a_sink_that_was_away_for_a_long_session_gets_it() {
    let broker = Broker::with(&["long", "short"]).await;
    let engine = broker.engine();
    let target = |name: &str| format!("KAFKA ({}, format = 'upsert', key = 'window_start')", broker.topic(name));
    crate::long_sessions::miss_a_long_session(&engine.sql, target).await;
    for topic in ["long", "short"] {
        until("the session is in its topic", async || broker.records(topic).pop().filter(|(_, row)| row["n"] == 2))
            .await;
    }
}

#[tokio::test]
async fn an_expired_window_stays_in_a_topic_although_no_header_names_it() {
    let broker = Broker::with(&["bill"]).await;
    let engine = broker.engine();
    // These are records as release 0.2.0 wrote them. The view decides about the second, which has not expired.
    let producer = broker.producer(&[]);
    for end in ["2020-01-01T00:00:00Z", "2999-01-01T00:00:00Z"] {
        let key = format!(r#"{{"hub":{}}}"#, &end[..4]);
        let row = key.replace('{', &format!(r#"{{"window_end":"{end}","#));
        let headers = OwnedHeaders::new()
            .insert(Header { key: "deltaflow-time", value: Some("1") })
            .insert(Header { key: "deltaflow-state", value: Some(&format!("0 0 0 {}", row.len())) });
        let partition = (xxhash_rust::xxh3::xxh3_64(key.as_bytes()) % 3) as i32;
        producer.0.send(BaseRecord::to("bill").partition(partition).key(&key).payload(&row).headers(headers)).unwrap();
    }
    producer.flush();
    engine.sql.run(&format!("{SCANS}; {}", view("bill", "window_end, hub", "true"))).await;
    let sink =
        format!("CREATE SINK bill FROM bill INTO KAFKA ({}, format = 'upsert', key = 'hub')", broker.topic("bill"));
    engine.sql.has_delivered("bill", engine.sql.run(&sink).await).await;
    let deleted = until("a row is deleted", async || {
        let keys = Vec::from_iter(broker.records("bill").into_iter().filter(|it| it.1.is_null()).filter_map(|it| it.0));
        (!keys.is_empty()).then_some(keys)
    });
    assert_eq!(deleted.await, [r#"{"hub":2999}"#]);
}
