//! Avro in and out, and the sinks that write upserts and change events, against a real schema registry. Confluent's own
//! client writes what a source reads, and reads what the sinks write.

use std::collections::BTreeMap;
use std::process::Stdio;

use deltaflow_tests::tools;
use deltaflow_tests::wait_while;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::process::{Child, Command};

use super::broker::Broker;
use super::until;
use crate::engine::{Engine, Sql};

const COLUMNS: &str = "id bigint PRIMARY KEY, hub text, is_open boolean, share float8, price numeric(8, 2), day date, \
    at timestamptz, mood text, extra jsonb, driver text";
/// Each sink's name, which is also that of its topic, its format, and whether it writes Avro.
const SINKS: [(&str, &str, bool); 4] = [
    ("upsert_avro", "upsert", true),
    ("upsert_json", "upsert", false),
    ("events_avro", "debezium", true),
    ("events_json", "debezium", false),
];

struct Registry {
    process: Child,
    url: String,
}

#[tokio::test]
async fn avro_and_keyed_formats_agree_with_confluents_client() {
    let mut broker = Broker::with(&[&["routes"], &SINKS.map(|(name, ..)| name)[..]].concat()).await;
    let mut registry = Registry::start(broker.ports.first + 4).await;
    let mut engine = broker.engine();
    let avro = format!(", avro_registry = '{}'", registry.url);

    println!("a source reads every schema of its topic, and refuses what has none");
    registry.confluent(&broker, "produce", "routes").await;
    let producer = broker.producer(&[]);
    for value in [&b"{\"id\": 4}"[..], b"\0\0\0\x7f\0\x02", b"\0\0\0\0\x01\xff"] {
        producer.send("routes", 0, "", value);
    }
    let source = format!("CREATE SOURCE s INTO routes FROM KAFKA ({}{avro})", broker.topic("routes"));
    engine.sql.run(&format!("CREATE TABLE routes ({COLUMNS}); {source}")).await;
    let refusals = json!([
        ["the record does not begin with the id of an Avro schema"],
        ["the registry has no schema 32512"],
        ["the record's bytes do not fit its Avro schema"],
    ]);
    engine.sql.comes_to("SELECT message FROM s_refused ORDER BY kafka_offset", refusals).await;
    let routes = json!([
        [1, "é\"", true, 0.25, "-1.28", "1969-12-01", "2027-01-01T12:00:00.5Z", "busy", {"stops": [{"bay": 1}]}, null],
        [3, null, false, "-Infinity", "-3.84", "1969-12-03", "2027-01-03T12:00:00.5Z", "busy", {"stops": [{"bay": 3}]}, "Ada"],
    ]);
    assert_eq!(engine.sql.rows("SELECT * FROM routes ORDER BY id").await, routes);

    println!("each sink's topic is read back into a table");
    engine.sql.run("CREATE MATERIALIZED VIEW listed AS SELECT * FROM routes").await;
    for (name, format, is_avro) in SINKS {
        let topic = broker.topic(name) + if is_avro { &avro } else { "" };
        let envelope = if format == "upsert" { "json" } else { format };
        let script = format!(
            "CREATE SINK {name} FROM listed INTO KAFKA ({topic}, format = '{format}', key = 'id');
             CREATE TABLE {name}_copy ({COLUMNS});
             CREATE SOURCE {name}_back INTO {name}_copy FROM KAFKA ({topic}, format = '{envelope}')"
        );
        engine.sql.run(&script).await;
    }
    copies_agree(&engine.sql).await;
    let first =
        &registry.confluent(&broker, "consume", "upsert_avro").await.into_iter().find(|it| it[0]["id"] == 1).unwrap()
            [1];
    assert_eq!(
        [&first["price"], &first["day"], &first["at"]],
        ["-1.28", "1969-12-01", "2027-01-01 12:00:00.500000+00:00"]
    );

    println!("every change is delivered across a crash, even those that cancel");
    engine.sql.run("INSERT INTO routes (id, price) SELECT n, n - 10 FROM generate_series(10, 39) AS n").await;
    copies_agree(&engine.sql).await;
    engine.sql.run(&SINKS.map(|(name, ..)| format!("ALTER SINK {name} PAUSE;")).concat()).await;
    engine.crash_and_restart().await;
    let sql = &engine.sql;
    for statement in
        ["INSERT INTO routes (id) VALUES (99)", "DELETE FROM routes WHERE id > 34", "UPDATE routes SET hub = 'x'"]
    {
        sql.run(statement).await;
    }
    sql.run(&SINKS.map(|(name, ..)| format!("ALTER SINK {name} RESUME;")).concat()).await;
    copies_agree(sql).await;
    let delivered = [2 + 30 + 1, 27, 6];
    registry.check_events(&broker, delivered).await;

    println!("a transaction that commits on only some partitions is completed");
    sql.run("UPDATE routes SET hub = 'y'").await;
    copies_agree(sql).await;
    sql.run(&SINKS.map(|(name, ..)| format!("ALTER SINK {name} PAUSE;")).concat()).await;
    engine.crash_and_restart().await;
    let sql = &engine.sql;
    broker.kill(0).await;
    SINKS.iter().for_each(|(name, ..)| broker.lose_last_marker(name, 1));
    broker.start().await;
    let resumed = sql.run(&SINKS.map(|(name, ..)| format!("ALTER SINK {name} RESUME;")).concat()).await;
    all_have_delivered(sql, resumed).await;
    registry.check_events(&broker, [delivered[0], delivered[1] + 27, delivered[2]]).await;

    println!("a view that has a key twice is held back, and one that replaces it sends only its difference");
    sql.run("CREATE OR REPLACE MATERIALIZED VIEW listed AS SELECT * FROM routes UNION ALL SELECT * FROM routes WHERE id = 3").await;
    for (name, ..) in SINKS {
        sql.fails_with(name, r#"two rows with the key {"id":3}"#).await;
    }
    all_have_delivered(
        sql,
        sql.run("CREATE OR REPLACE MATERIALIZED VIEW listed AS SELECT * FROM routes WHERE id <> 3").await + 1,
    )
    .await;
    registry.check_events(&broker, [delivered[0], delivered[1] + 27, delivered[2] + 1]).await;

    println!("an outage of the registry refuses nothing");
    registry.process.kill().await.unwrap();
    producer.send("routes", 0, "", b"\0\0\0\x7e\0\x02");
    sql.fails_with("s", "cannot use the schema registry").await;
    assert_eq!(sql.rows("SELECT count(*) FROM s_refused").await, json!([[3]]));
}

#[tokio::test]
async fn a_record_is_refused_for_its_schema_only_while_the_registry_lacks_it() {
    let broker = Broker::with(&["scans"]).await;
    let registry = Registry::start(broker.ports.first + 4).await;
    let engine = broker.engine();
    let sql = &engine.sql;
    let producer = broker.producer(&[]);
    // The first record names the id that the registry will give out first, and the second one that it never can.
    let record = b"\0\0\0\0\x01\x0e";
    producer.send("scans", 0, "", record);
    producer.send("scans", 0, "", b"\0\xc4\xca\x42\x38\x0e");
    let source =
        format!("CREATE SOURCE s INTO t FROM KAFKA ({}, avro_registry = '{}')", broker.topic("scans"), registry.url);
    sql.run(&format!("CREATE TABLE t (id int); {source}")).await;
    sql.comes_to("SELECT count(*) FROM s_refused", json!([[2]])).await;

    let schema = json!({"type": "record", "name": "scan", "fields": [{"name": "id", "type": "int"}]});
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let request = client.post(format!("{}/subjects/scans-value/versions", registry.url));
    let request =
        request.header("Content-Type", "application/json").body(json!({"schema": schema.to_string()}).to_string());
    assert_eq!(request.send().await.unwrap().text().await.unwrap(), r#"{"id":1}"#);
    producer.send("scans", 0, "", record);
    sql.comes_to("TABLE t", json!([[7]])).await;
}

/// Apicurio's registry has no contexts, so this one answers as Confluent's does for a topic whose subjects are in `erp`.
fn answer_with_contexts(path: &str) -> Option<Value> {
    let record =
        |name, ty: Value| json!({"type": "record", "name": "r", "fields": [{"name": name, "type": ty}]}).to_string();
    let hubs = |hub| json!({"type": "enum", "name": "Hub", "symbols": [hub]}).to_string();
    let references = json!([{"name": "Hub", "subject": "hubs", "version": 1}]);
    Some(match path {
        "/schemas/ids/1?subject=scans-value" => {
            json!({"subject": ":.erp:scans-value", "schema": record("hub", json!("Hub")), "references": references})
        }
        "/schemas/ids/1" => json!({"schema": record("other", json!("int"))}),
        "/subjects/:.erp:hubs/versions/1" => json!({"schema": hubs("north")}),
        "/subjects/hubs/versions/1" => json!({"schema": hubs("south")}),
        // This schema is under another subject than its topic's.
        "/schemas/ids/2" => {
            json!({"schema": record("took", json!({"type": "long", "connect.name": "io.debezium.time.MicroDuration"}))})
        }
        _ => return None,
    })
}

#[tokio::test]
async fn a_schema_and_its_references_are_taken_from_the_context_of_the_topic() {
    let broker = Broker::with(&["scans"]).await;
    let Engine { sql, .. } = &broker.engine();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let options = format!("{}, avro_registry = 'http://{}'", broker.topic("scans"), listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((mut connection, _)) = listener.accept().await {
            let mut lines = BufReader::new(&mut connection).lines();
            let Ok(Some(request)) = lines.next_line().await else { continue };
            wait_while!(lines.next_line().await.is_ok_and(|line| line.is_some_and(|line| !line.is_empty())));
            let answer = answer_with_contexts(request.split(' ').nth(1).unwrap());
            let (status, body) = answer.map_or((404, json!({"error_code": 40403})), |body| (200, body));
            _ = connection.write_all(format!("HTTP/1.0 {status} -\r\n\r\n{body}").as_bytes()).await;
        }
    });
    let producer = broker.producer(&[]);
    producer.send("scans", 0, "", b"\0\0\0\0\x01\0");
    producer.send("scans", 0, "", b"\0\0\0\0\x02\x02");
    sql.run(&format!(
        "CREATE TABLE t (hub text, other int, took interval); CREATE SOURCE s INTO t FROM KAFKA ({options})"
    ))
    .await;
    sql.comes_to("SELECT message LIKE '%interval.handling.mode=string%' FROM s_refused", json!([[true]])).await;
    assert_eq!(sql.rows("TABLE t").await, json!([["north", null, null]]));
}

#[tokio::test]
async fn a_key_that_is_written_in_other_bytes_is_not_deleted() {
    let broker = Broker::with(&["narrow", "wide", "wide_avro", "scales"]).await;
    broker.recreate("narrow", 1).await;
    let registry = Registry::start(broker.ports.first + 4).await;
    let engine = broker.engine();
    let sql = &engine.sql;
    let avro = format!(", avro_registry = '{}'", registry.url);
    let view = |name, key| format!("CREATE OR REPLACE MATERIALIZED VIEW {name}_view AS SELECT {key} AS id, n FROM t");
    let copy_has =
        async |name, n| sql.comes_to(&format!("SELECT count(*) FROM {name}_copy WHERE n = {n}"), json!([[30]])).await;
    sql.run("CREATE TABLE t (id numeric, n int); INSERT INTO t SELECT n * 1.0, 0 FROM generate_series(1, 30) AS n")
        .await;
    let cases =
        [("narrow", "id::int", &*avro), ("wide", "id::int", ""), ("wide_avro", "id::int", &avro), ("scales", "id", "")];
    for (name, key, encoding) in cases {
        let topic = broker.topic(name) + encoding;
        let script = format!(
            "{}; CREATE SINK {name} FROM {name}_view INTO KAFKA ({topic}, format = 'upsert', key = 'id');
             CREATE TABLE {name}_copy (id numeric(10, 2) PRIMARY KEY, n int);
             CREATE SOURCE {name}_back INTO {name}_copy FROM KAFKA ({topic})",
            view(name, key)
        );
        sql.run(&script).await;
        copy_has(name, 0).await;
    }

    println!("keys may change their type only within one partition");
    for (name, key) in [("wide", "id::numeric(10, 2)"), ("wide_avro", "id::bigint")] {
        sql.run(&view(name, key)).await;
        sql.fails_with(name, "would move to other partitions").await;
        copy_has(name, 0).await;
    }
    sql.run(&view("narrow", "id::bigint")).await;
    sql.shows("narrow_back", |line| line["offsets"][0].as_u64() > Some(90)).await;
    copy_has("narrow", 0).await;

    println!("equal numerics are one key");
    sql.run("UPDATE t SET id = id * 1.0, n = 1").await;
    copy_has("scales", 1).await;
    assert!(registry.confluent(&broker, "consume", "scales").await.iter().all(|record| !record[1].is_null()));
}

#[tokio::test]
async fn equal_values_that_are_written_differently_are_one_key() {
    let broker = Broker::with(&["forms"]).await;
    let engine = broker.engine();
    let topic = broker.topic("forms");
    let script = format!(
        r#"CREATE TABLE t (span interval, doc jsonb, code bpchar, list numeric[], n int);
           INSERT INTO t VALUES ('1 day', '{{"1.0": [-1.50, 10]}}', 'a', '{{1.0, NULL}}', 0);
           CREATE MATERIALIZED VIEW v AS SELECT * FROM t;
           CREATE SINK k FROM v INTO KAFKA ({topic}, format = 'upsert', key = 'span, doc, code, list');
           CREATE TABLE records (n int); CREATE SOURCE back INTO records FROM KAFKA ({topic})"#
    );
    engine.sql.run(&script).await;
    let changes = ["span = '24 hours'", r#"doc = '{"1.0": [-1.5, 10.0]}'"#, "code = 'a '", "list = '{1.00, NULL}'"];
    engine.sql.comes_to("SELECT n FROM records", json!([[0]])).await;
    for (n, change) in (1..).zip(changes) {
        engine.sql.run(&format!("UPDATE t SET {change}, n = {n}")).await;
        engine.sql.comes_to("SELECT max(n) FROM records", json!([[n]])).await;
    }
    // The table has no key, so a tombstone would be refused.
    engine.sql.shows("back", |line| line["lag_records"] == 0).await;
    assert_eq!(engine.sql.rows("SELECT key FROM back_refused").await, json!([]));
}

#[tokio::test]
async fn a_key_that_has_been_deleted_does_not_return_in_other_bytes() {
    let broker = Broker::with(&["changed", "kept"]).await;
    let engine = broker.engine();
    let sql = &engine.sql;
    let view = |name, ty| {
        let key = format!("id::{ty}, nullif(id % 2, 0)::text AS note, timestamptz '2027-01-01 10:00+02' AS at");
        format!("CREATE OR REPLACE MATERIALIZED VIEW {name}_view AS SELECT {key} FROM t")
    };
    sql.run("CREATE TABLE t (id int); INSERT INTO t SELECT generate_series(1, 30)").await;
    for name in ["changed", "kept"] {
        let options = format!("{}, format = 'upsert', key = 'id, note, at'", broker.topic(name));
        let script = format!("{}; CREATE SINK {name} FROM {name}_view INTO KAFKA ({options})", view(name, "int"));
        sql.has_delivered(name, sql.run(&script).await).await;
    }
    let emptied = sql.run("DELETE FROM t").await;
    sql.has_delivered("changed", emptied).await;
    sql.has_delivered("kept", emptied).await;

    sql.run(&view("changed", "numeric(10, 2)")).await;
    sql.fails_with("changed", "would move to other partitions").await;
    sql.run(&view("kept", "bigint")).await;
    sql.has_delivered("kept", sql.run("INSERT INTO t VALUES (1), (2)").await).await;
}

async fn copies_agree(sql: &Sql) {
    let expected = sql.rows("SELECT * FROM listed ORDER BY id").await;
    for (name, ..) in SINKS {
        sql.comes_to(&format!("SELECT * FROM {name}_copy ORDER BY id"), expected.clone()).await;
    }
}

async fn all_have_delivered(sql: &Sql, time: u64) {
    for (name, ..) in SINKS {
        sql.has_delivered(name, time).await;
    }
}

impl Registry {
    async fn start(port: u16) -> Self {
        let mut java = Command::new("java");
        java.args(["-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Dquarkus.http.host=127.0.0.1"]);
        java.arg(format!("-Dquarkus.http.port={port}")).arg("-jar");
        java.arg(tools::folder().join("registry/apicurio-registry-app-2.3.1.Final-runner.jar"));
        let process = java.stdout(Stdio::null()).stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
        let url = format!("http://127.0.0.1:{port}/apis/ccompat/v6");
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let answers = async || client.get(format!("{url}/subjects")).send().await.ok()?.error_for_status().ok();
        until("the registry, which ./test installs, answers", answers).await;
        Self { process, url }
    }

    /// Runs `confluent.py`, and returns the lines that it prints.
    async fn confluent(&self, broker: &Broker, verb: &str, topic: &str) -> Vec<Value> {
        let mut python = Command::new(tools::folder().join("avro/bin/python"));
        python.args(["-c", include_str!("confluent.py"), &broker.addresses(), &self.url, verb, topic]);
        let output = python.env("NO_PROXY", "127.0.0.1").kill_on_drop(true).output().await.expect("./test installs it");
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let text = String::from_utf8(output.stdout).unwrap().replace(": -Infinity", ": \"-Infinity\"");
        text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// Checks that each sink's topic has just this many creates, updates and deletes, and that each change event begins
    /// where the last one of its key ended.
    async fn check_events(&self, broker: &Broker, expected: [usize; 3]) {
        for (name, format, _) in SINKS {
            let mut rows = BTreeMap::new();
            let mut counts = [0; 3];
            for record in self.confluent(broker, "consume", name).await {
                let value = &record[1];
                let after = if format == "upsert" { value } else { &value["after"] };
                let before = rows.insert(record[0].to_string(), after.clone()).unwrap_or_default();
                if format == "debezium" && value.is_null() {
                    assert_eq!(before, Value::Null, "{name} has a tombstone without a delete event");
                    continue;
                }
                assert_ne!(before, *after, "{name} repeats a record");
                let kind = if before.is_null() { 0 } else { 1 + usize::from(after.is_null()) };
                if format == "debezium" {
                    assert_eq!((&value["before"], &value["op"]), (&before, &json!(["c", "u", "d"])[kind]), "{name}");
                }
                counts[kind] += 1;
            }
            assert_eq!(counts, expected, "{name}");
        }
    }
}

#[tokio::test]
async fn a_header_whose_name_is_not_utf8_is_passed_over() {
    let broker = Broker::with(&["boards"]).await;
    let engine = broker.engine();
    // This record has the key `k`, the value `{}`, and a header whose name is the byte 0xff.
    broker.send_batch("boards", 0, 1, &[24, 0, 0, 0, 2, b'k', 4, b'{', b'}', 2, 2, 0xff, 1]);
    let topic = broker.topic("boards");
    let script = format!(
        "CREATE TABLE t (id int PRIMARY KEY); CREATE MATERIALIZED VIEW v AS SELECT count(*) AS n FROM t;
         CREATE SOURCE s INTO t FROM KAFKA ({topic}, format = 'debezium');
         CREATE SINK k FROM v INTO KAFKA ({topic}, format = 'upsert', key = 'n')"
    );
    engine.sql.run(&script).await;
    engine.sql.comes_to("SELECT count(*) FROM s_refused", json!([[1]])).await;
    engine.sql.fails_with("k", "give the sink a topic of its own").await;
}

#[tokio::test]
async fn a_keyed_sink_sends_again_the_rows_that_a_former_one_wrote_in_the_other_format() {
    let broker = Broker::with(&["hubs"]).await;
    let engine = broker.engine();
    let sql = &engine.sql;
    sql.run("CREATE TABLE t (hub int); INSERT INTO t VALUES (7); CREATE MATERIALIZED VIEW hubs AS TABLE t").await;
    for (format, place) in [("debezium", "/after/hub"), ("upsert", "/hub"), ("debezium", "/after/hub")] {
        let target = format!("KAFKA ({}, format = '{format}', key = 'hub')", broker.topic("hubs"));
        sql.has_delivered("s", sql.run(&format!("DROP SINK IF EXISTS s; CREATE SINK s FROM hubs INTO {target}")).await)
            .await;
        let is_sent = async || broker.records("hubs").pop().filter(|(_, last)| last.pointer(place) == Some(&json!(7)));
        super::until("the row is in the new format", is_sent).await;
    }
}

#[tokio::test]
async fn a_string_in_json_stays_a_string_through_a_sink_and_a_source_of_change_events() {
    let broker = Broker::with(&["tags"]).await;
    let Engine { sql, .. } = &broker.engine();
    let topic = broker.topic("tags");
    let script = format!(
        r#"CREATE TABLE t (id int, tag jsonb); CREATE TABLE copied (id int PRIMARY KEY, tag jsonb);
           INSERT INTO t VALUES (1, '"17"'), (2, '17'); CREATE MATERIALIZED VIEW tags AS TABLE t;
           CREATE SINK k FROM tags INTO KAFKA ({topic}, format = 'debezium', key = 'id');
           CREATE SOURCE s INTO copied FROM KAFKA ({topic}, format = 'debezium')"#
    );
    sql.run(&script).await;
    sql.comes_to("SELECT count(*) FROM copied", json!([[2]])).await;
    assert_eq!(sql.rows("SELECT tag FROM copied ORDER BY id").await, json!([["17"], [17]]));
}

#[tokio::test]
async fn a_source_reads_plain_avro_by_its_aliases_and_takes_no_string_for_base64() {
    let broker = Broker::with(&["prices"]).await;
    let registry = Registry::start(broker.ports.first + 4).await;
    let Engine { sql, .. } = &broker.engine();
    let fields = json!([{"name": "net", "type": "int", "aliases": ["price"]}, {"name": "label", "type": "string"}]);
    let schema = json!({"type": "record", "name": "r", "fields": fields});
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let request = client.post(format!("{}/subjects/prices-value/versions", registry.url));
    let request =
        request.header("Content-Type", "application/json").body(json!({"schema": schema.to_string()}).to_string());
    assert_eq!(request.send().await.unwrap().text().await.unwrap(), r#"{"id":1}"#);
    let producer = broker.producer(&[]);
    producer.send("prices", 0, "", b"\0\0\0\0\x01\x0a\x08DE12");

    let source =
        format!("CREATE SOURCE s INTO t FROM KAFKA ({}, avro_registry = '{}')", broker.topic("prices"), registry.url);
    sql.run(&format!("CREATE TABLE t (price int, label bytea); {source}")).await;
    sql.comes_to("SELECT count(*) FROM t", json!([[1]])).await;
    assert_eq!(sql.rows("SELECT price, label::text FROM t").await, json!([[5, r"\x44453132"]]));
}
