//! What an exact source makes of Debezium's evidence, in orders and after faults that the real one rarely shows.

use std::cell::Cell;
use std::time::{SystemTime, UNIX_EPOCH};

use base64::prelude::{BASE64_STANDARD, Engine as _};
use rdkafka::message::{Header, OwnedHeaders};
use rdkafka::producer::BaseRecord;
use serde_json::{Value, json};

use super::broker::{Broker, Producer};

const IDS: &str = "SELECT string_agg(id::text, '' ORDER BY id) FROM t";

/// Writes what Debezium would for the table `t`.
struct Imitation {
    producer: Producer,
    last_ms: Cell<u64>,
}

#[tokio::test]
async fn rows_are_deleted_only_for_an_announced_snapshot_whose_rows_have_all_come() {
    let broker = Broker::with(&["erp.public.t", "erp.message", "deltaflow-snapshots", "other"]).await;
    let mut engine = broker.engine();
    let erp = Imitation { producer: broker.producer(&[]), last_ms: Cell::new(0) };
    let source =
        |name, topic| format!("CREATE SOURCE {name} INTO t FROM KAFKA ({}, format = 'debezium')", broker.topic(topic));
    let is_running = |line: &Value| line["status"] == "running";
    erp.snapshot(&[1, 2, 3, 4]);
    erp.message(json!({"table": ["public", "t"], "shape": {"key": ["id"], "columns": {"id": {}, "v": {}}}}));
    erp.beat(1, "a");
    engine.sql.run(&format!("CREATE TABLE t (id int PRIMARY KEY); {}", source("s", "erp.public.t"))).await;
    engine.sql.shows("s", is_running).await;

    println!("a read is held up, and the source restarts meanwhile");
    engine.sql.run("ALTER SOURCE s RESNAPSHOT").await;
    engine.sql.shows("s", |line| line["status"] == "snapshotting").await;
    erp.notify("STARTED", 0);
    let held = erp.event("r", json!(2));
    [1, 3].into_iter().for_each(|id| erp.send_event(0, erp.event("r", json!(id))));
    erp.notify("TABLE_SCAN_COMPLETED", 3);
    erp.beat(2, "a");
    erp.send_event(0, erp.event("c", json!(5)));
    engine.sql.comes_to(IDS, json!([["12345"]])).await;
    engine.crash_and_restart().await;
    let sql = &engine.sql;
    erp.send_event(0, erp.event("c", json!(6)));
    sql.comes_to(IDS, json!([["123456"]])).await;
    erp.send_event(1, held);
    sql.comes_to(IDS, json!([["12356"]])).await;

    println!("neither a repeated heartbeat nor a guarded failover stops the source");
    let repeated = erp.beat(3, "a");
    erp.beat(4, "a");
    erp.send("erp.message", 0, "", &repeated);
    erp.beat(5, "guarded");
    erp.beat(6, "synced");
    erp.send_event(0, erp.event("c", json!(7)));
    sql.comes_to(IDS, json!([["123567"]])).await;

    println!("a lost heartbeat does, until a snapshot that lacks no row");
    erp.beat(8, "synced");
    sql.fails_with("s", "that Debezium has skipped").await;
    erp.snapshot(&[1, 2, 3, 5, 6, 7, 8]);
    erp.beat(9, "synced");
    sql.comes_to(IDS, json!([["1235678"]])).await;
    sql.shows("s", is_running).await;

    println!("so does a database that has gone back");
    erp.beat(4, "synced");
    sql.fails_with("s", "that Debezium has skipped").await;

    println!("two rows of a snapshot may not share a key");
    erp.notify("STARTED", 0);
    ["1", "01"].into_iter().for_each(|id| erp.send_event(0, erp.event("r", json!(id))));
    erp.notify("TABLE_SCAN_COMPLETED", 2);
    sql.fails_with("s", "two rows that have one key here").await;

    println!("a snapshot deletes nothing from a table that has another source");
    sql.run(&format!("ALTER SOURCE s RESNAPSHOT; {}", source("other", "other"))).await;
    sql.shows("s", |line| line["status"] == "snapshotting").await;
    erp.snapshot(&[1]);
    erp.beat(5, "synced");
    sql.fails_with("s", "other sources").await;
    assert_eq!(sql.rows(IDS).await, json!([["1235678"]]));

    println!("a column that is added here lacks the values that have been sent");
    sql.run("DROP SOURCE other; ALTER SOURCE s RESNAPSHOT").await;
    sql.shows("s", |line| line["status"] == "snapshotting").await;
    erp.snapshot(&[2]);
    erp.beat(6, "synced");
    sql.comes_to(IDS, json!([["2"]])).await;
    sql.shows("s", is_running).await;
    sql.run("ALTER TABLE t ADD v int").await;
    sql.fails_with("s", "added here after events had given it values").await;
}

#[tokio::test]
async fn a_source_stops_again_if_debezium_repeats_what_came_before_a_mended_fault() {
    let broker = Broker::with(&["erp.public.t", "erp.message", "deltaflow-snapshots"]).await;
    let engine = broker.engine();
    let sql = &engine.sql;
    let erp = Imitation { producer: broker.producer(&[]), last_ms: Cell::new(0) };
    erp.snapshot(&[1]);
    erp.message(json!({"table": ["public", "t"], "shape": {"key": ["id"], "columns": {"id": {}, "v": {}}}}));
    erp.beat(1, "a");
    let source = format!("CREATE SOURCE s INTO t FROM KAFKA ({}, format = 'debezium')", broker.topic("erp.public.t"));
    sql.run(&format!("CREATE TABLE t (id int PRIMARY KEY); {source}")).await;
    sql.shows("s", |line| line["status"] == "running").await;
    let mut insert = erp.event("c", json!(2));
    erp.send_event(0, insert.clone());
    let mut truncation = erp.message(json!({"table": ["public", "t"], "changes": [{"what": "has been truncated"}]}));
    sql.fails_with("s", "has been truncated").await;
    sql.run("ALTER SOURCE s RESNAPSHOT").await;
    sql.shows("s", |line| line["status"] == "snapshotting").await;
    erp.snapshot(&[3]);
    erp.beat(2, "a");
    sql.comes_to(IDS, json!([["3"]])).await;
    sql.shows("s", |line| line["status"] == "running").await;

    insert["ts_ms"] = erp.now_ms().into();
    erp.send_event(0, insert);
    truncation["ts_ms"] = erp.now_ms().into();
    erp.send("erp.message", 0, "", &truncation);
    sql.fails_with("s", "has been truncated").await;
}

#[tokio::test]
async fn a_snapshot_may_repeat_a_record_but_not_share_a_key_or_a_topic() {
    let broker = Broker::with(&["erp.public.t", "erp.message", "deltaflow-snapshots"]).await;
    let mut engine = broker.engine();
    let erp = Imitation { producer: broker.producer(&[]), last_ms: Cell::new(0) };
    erp.notify("STARTED", 0);
    let read = erp.event("r", json!(1));
    [read.clone(), read].into_iter().for_each(|read| erp.send_event(0, read));
    erp.notify("TABLE_SCAN_COMPLETED", 1);
    erp.message(json!({"table": ["public", "t"], "shape": {"key": ["id"], "columns": {"id": {}, "v": {}}}}));
    erp.beat(1, "a");
    let source = format!("CREATE SOURCE s INTO t FROM KAFKA ({}, format = 'debezium')", broker.topic("erp.public.t"));
    engine.sql.run(&format!("CREATE TABLE t (id int PRIMARY KEY); {source}")).await;
    engine.sql.shows("s", |line| line["status"] == "running").await;

    engine.sql.run("ALTER SOURCE s RESNAPSHOT").await;
    engine.sql.shows("s", |line| line["status"] == "snapshotting").await;
    erp.notify("STARTED", 0);
    erp.send_event(0, erp.event("r", json!("2")));
    engine.sql.comes_to(IDS, json!([["12"]])).await;
    engine.crash_and_restart().await;
    erp.send_event(0, erp.event("r", json!("02")));
    erp.notify("TABLE_SCAN_COMPLETED", 2);
    erp.beat(2, "a");
    engine.sql.fails_with("s", "two rows that have one key here").await;

    let mut stranger = erp.event("c", json!(3));
    stranger["source"]["table"] = "u".into();
    erp.send_event(0, stranger);
    engine.sql.fails_with("s", "the events of both public.t and public.u").await;
}

impl Imitation {
    fn now_ms(&self) -> u64 {
        let clock_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
        self.last_ms.set(clock_ms.max(self.last_ms.get() + 1));
        self.last_ms.get()
    }

    fn send(&self, topic: &str, partition: i32, key: &str, value: &Value) {
        let headers = OwnedHeaders::new().insert(Header { key: "deltaflow-exact", value: Some("true") });
        let value = value.to_string();
        self.producer
            .0
            .send(BaseRecord::to(topic).partition(partition).key(key).payload(&value).headers(headers))
            .unwrap();
        self.producer.flush();
    }

    fn event(&self, op: &str, id: Value) -> Value {
        let ms = self.now_ms();
        let source = json!({"connector": "postgresql", "name": "erp", "schema": "public", "table": "t", "ts_ms": ms});
        json!({"op": op, "after": {"id": id, "v": 1}, "source": source, "ts_ms": ms})
    }

    fn send_event(&self, partition: i32, event: Value) {
        self.send("erp.public.t", partition, &json!({"id": event["after"]["id"]}).to_string(), &event);
    }

    fn snapshot(&self, ids: &[u32]) {
        self.notify("STARTED", 0);
        ids.iter().for_each(|id| self.send_event(0, self.event("r", json!(id))));
        self.notify("TABLE_SCAN_COMPLETED", ids.len());
    }

    fn notify(&self, kind: &str, rows: usize) {
        let data = json!({"connector_name": "erp", "scanned_collection": "public.t", "total_rows_scanned": rows.to_string(),
            "status": "SUCCEEDED"});
        let notification = json!({"aggregate_type": "Initial Snapshot", "type": kind, "additional_data": data, "timestamp": self.now_ms()});
        self.send("deltaflow-snapshots", 0, "", &notification);
    }

    fn message(&self, content: Value) -> Value {
        let ms = self.now_ms();
        let message = json!({"prefix": "deltaflow", "content": BASE64_STANDARD.encode(content.to_string())});
        let event = json!({"op": "m", "ts_ms": ms, "source": {"ts_ms": ms, "lsn": ms}, "message": message});
        self.send("erp.message", 0, "", &event);
        event
    }

    /// A server is `guarded` once its standby has all that Debezium gets, and `synced` is that standby after its promotion.
    fn beat(&self, number: u32, server: &str) -> Value {
        let slots = |state: &str| Vec::from_iter((server == state).then_some("debezium"));
        self.message(json!({"heartbeat": {"number": number, "server": if server == "synced" { "1/2" } else { "1/1" },
            "has_described": true, "is_watching": true, "guarded_slots": slots("guarded"), "synced_slots": slots("synced")}}))
    }
}
