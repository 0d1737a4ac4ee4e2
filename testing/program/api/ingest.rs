//! `POST /v1/tables/NAME/rows`: every status in its table.

use std::sync::Arc;
use std::time::Duration;

use arrow_array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use arrow_ipc::writer::StreamWriter;
use deltaflow::serve::{ServeOptions, Server};
use deltaflow_log::ScriptedClock;
use deltaflow_tests::wait_while;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::process::Command;

use crate::client::{Client, Engine, NOON, send};
use crate::openings::peak_resident_bytes;
use crate::restart::{launch_with, launch_within};

const ARROW: &str = "application/vnd.apache.arrow.stream";
const SCHEMA: &str = "CREATE TABLE hubs (id int PRIMARY KEY, name text NOT NULL);
    CREATE TABLE scans (id int, at timestamptz NOT NULL)
        WITH (append_only = true, event_time = 'at', lateness = '1 hour', earliness = '1 hour');
    CREATE VIEW names AS SELECT name FROM hubs";

fn refusals(list: &Value) -> Value {
    list.as_array().unwrap().iter().map(|refusal| json!([refusal["row"], refusal["code"]])).collect()
}

#[tokio::test]
async fn each_format_upserts_and_a_key_alone_deletes() {
    let engine = Engine::with(SCHEMA).await;
    let receipt = engine.csv("hubs", "name,id\nLeeds,1\nYork,2\nHull,2").await.expect(200);
    let time = &receipt["time"];
    let order = &receipt["order"];
    assert_eq!(receipt, json!({"time": time, "order": order, "accepted": 3, "refused": [], "duplicate": false}));
    send(engine.batch("hubs", "application/x-ndjson; charset=utf-8", r#"{"id": 3, "name": "Bath"}"#)).await.expect(200);

    let columns: [(_, ArrayRef); 2] =
        [("name", Arc::new(StringArray::from(vec!["Ely"]))), ("id", Arc::new(Int64Array::from(vec![4])))];
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let mut writer = StreamWriter::try_new(Vec::new(), &batch.schema()).unwrap();
    writer.write(&batch).unwrap();
    send(engine.batch("hubs", ARROW, writer.into_inner().unwrap())).await.expect(200);

    engine.csv("hubs?op=delete", "id\n1\n99").await.expect(200);
    assert_eq!(engine.csv("hubs", "id,name").await.expect(200)["accepted"], 0);
    assert_eq!(engine.rows("SELECT * FROM hubs ORDER BY id").await, json!([[2, "Hull"], [3, "Bath"], [4, "Ely"]]));
}

#[tokio::test]
async fn a_malformed_row_refuses_its_batch_unless_asked_to_skip() {
    let engine = Engine::with(SCHEMA).await;
    let body = "id,name\nx,Leeds\n2,York\n3,";
    let error = engine.csv("hubs", body).await.fails(422, "bad_row");
    assert_eq!(refusals(&error["rows"]), json!([[0, "bad_row"], [2, "bad_row"]]));
    assert_eq!(engine.rows("SELECT * FROM hubs").await, json!([]));

    let receipt = engine.csv("hubs?on_error=skip", body).await.expect(207);
    assert_eq!((&receipt["accepted"], &receipt["refused"]), (&json!(1), &error["rows"]));
    assert_eq!(engine.rows("SELECT * FROM hubs").await, json!([[2, "York"]]));
    engine.csv("hubs?on_error=skip", "id,name\n3,").await.fails(422, "bad_row");
}

#[tokio::test]
async fn late_and_early_rows_are_refused_one_by_one() {
    let engine = Engine::with(SCHEMA).await;
    let body = "id,at\n1,never\n2,2030-01-01 10:00Z\n3,2030-01-01 11:30Z\n4,2030-01-01 14:00Z";
    let receipt = engine.csv("scans?on_error=skip", body).await.expect(207);
    assert_eq!(refusals(&receipt["refused"]), json!([[0, "bad_row"], [1, "too_late"], [3, "too_early"]]));
    assert!(receipt["error"]["message"].as_str().unwrap().starts_with("3 rows were refused"));
    engine.csv("scans", "id,at\n5,2030-01-01 10:00Z").await.fails(422, "too_late");
    let insert = "INSERT INTO scans VALUES (6, '2030-01-01 11:30Z'), (7, '2030-01-01 10:00Z')";
    engine.sql(insert).await.fails(400, "too_late");
    assert_eq!(engine.rows("SELECT id FROM scans").await, json!([[3]]));
}

#[tokio::test]
async fn a_resend_gets_the_first_answer_even_when_its_rows_have_become_late() {
    let engine = Engine::with(SCHEMA).await;
    let body = "id,at\n1,2030-01-01 10:00Z\n2,2030-01-01 11:30Z";
    send(engine.numbered_csv("scans", "id,at\n1,2030-01-01 10:00Z", 7)).await.fails(422, "too_late");
    let mut first = send(engine.numbered_csv("scans", body, 7)).await.expect(207);

    engine.clock.set(NOON.saturating_add(Duration::from_secs(7200)));
    engine.csv("hubs", "id,name\n1,Leeds").await.expect(200);
    first["duplicate"] = json!(true);
    assert_eq!(send(engine.numbered_csv("scans", body, 7)).await.expect(207), first);
    send(engine.numbered_csv("hubs", "id,name\n2,York", 7)).await.fails(409, "sequence_conflict");
    assert_eq!(engine.rows("SELECT id FROM scans").await, json!([[2]]));
}

#[tokio::test]
async fn a_request_that_can_never_succeed_says_so() {
    let engine = Engine::with(SCHEMA).await;
    engine.csv("nowhere", "id\n1").await.fails(404, "undefined_table");
    engine.csv("names", "name\nx").await.fails(400, "wrong_object_type");
    engine.csv("scans?op=delete", "id\n1").await.fails(400, "wrong_object_type");
    engine.csv("hubs", "id,nome\n1,x").await.fails(400, "undefined_column");
    engine.csv("hubs?op=remove", "id\n1").await.fails(400, "bad_request");
    send(engine.batch("hubs", "text/plain", "")).await.fails(400, "bad_request");
    send(engine.batch("hubs", ARROW, "ARROW1\0\0")).await.fails(400, "bad_request");
    send(engine.batch("hubs", "text/csv", "").header("Deltaflow-Producer", "p")).await.fails(400, "bad_request");
    send(engine.batch("hubs", "text/csv", "").header("Deltaflow-Sequence", "x")).await.fails(400, "bad_request");
    engine.csv("hubs", &format!("id,name{}", "\n1,x".repeat(100_001))).await.fails(413, "too_large");
    send(engine.batch("hubs", "text/csv", vec![b'\n'; (64 << 20) + 1])).await.fails(413, "too_large");
}

#[tokio::test]
async fn input_beyond_the_budget_is_deferred_until_there_is_room() {
    let data = TempDir::new().unwrap();
    let (_child, engine) = launch_within(data.path(), "4GiB").await;
    engine.sql(SCHEMA).await.expect(200);
    let budget_bytes = 512 << 20;
    let mut held_bytes = 0;
    let mut stalled = Vec::new();
    let mut stall = async |bytes: usize| {
        held_bytes += bytes;
        stalled.push(stall(&engine, "/v1/tables/hubs/rows", bytes, held_bytes).await);
        budget_bytes - held_bytes
    };

    // Large requests may have three quarters of the budget.
    let mut free_bytes = budget_bytes;
    while free_bytes > budget_bytes / 4 {
        free_bytes = stall(32 << 20).await;
    }
    let large = format!("id,name\n1,Leeds{}", "\n".repeat(16 << 20));
    let reply = engine.csv("hubs", &large).await;
    reply.fails(429, "overloaded");
    assert_eq!(reply.headers["retry-after"], "1");
    engine.csv("hubs", "id,name\n1,York").await.expect(200);

    // Ever smaller ones can take the rest, and then the smallest is deferred too.
    while free_bytes > 100 {
        free_bytes = stall(free_bytes / 9).await;
    }
    engine.csv("hubs", "id,name\n2,Hull").await.fails(429, "overloaded");

    drop(stalled);
    wait_while!(engine.csv("hubs", &large).await.status == 429);
    assert_eq!(engine.rows("SELECT * FROM names").await, json!([["Leeds"]]));
}

#[tokio::test]
async fn no_batch_is_refused_for_good_while_its_table_is_made_again_and_again() {
    let engine = Engine::with(SCHEMA).await;
    let produce = async || loop {
        let reply = engine.csv("hubs", "id,name\n1,Leeds").await;
        if reply.status != 503 {
            reply.expect(200);
        }
    };
    let truncate = async {
        for _ in 0..30 {
            engine.sql("TRUNCATE hubs").await.expect(200);
        }
    };
    tokio::select! {
        _ = futures::future::join_all([produce(), produce(), produce(), produce()]) => {}
        () = truncate => {}
    }
}

#[tokio::test]
async fn a_resend_gets_the_first_answer_whatever_has_become_of_its_table() {
    let engine = Engine::with("CREATE TYPE state AS ENUM ('new')").await;
    let cases = [
        ("ALTER TABLE t DROP CONSTRAINT positive", "t"),
        ("ALTER TYPE state ADD VALUE 'held'", "t"),
        ("ALTER TABLE t ADD CHECK (n < 9)", "t"),
        ("ALTER TABLE t ADD PRIMARY KEY (n)", "t"),
        ("ALTER TABLE t ALTER required DROP DEFAULT", "t"),
        ("ALTER TABLE t RENAME n TO m", "t"),
        ("TRUNCATE t", "t"),
        ("DROP TABLE t", "t"),
        ("ALTER TABLE t RENAME TO u; CREATE TABLE t (n int, s text)", "t"),
        ("ALTER TABLE t ALTER n SET NOT NULL; ALTER TABLE t RENAME TO u", "u"),
    ];
    for (sequence, (change, name)) in (0..).zip(cases) {
        let create = "DROP TABLE IF EXISTS t, u;
            CREATE TABLE t (n int CONSTRAINT positive CHECK (n > 0), s state, required int NOT NULL DEFAULT 1)";
        engine.sql(create).await.expect(200);
        let answer = async |name| {
            let batch = engine.numbered_csv(&format!("{name}?on_error=skip"), "n,s\n1,new\n-2,new\n3,held", sequence);
            let receipt = send(batch).await.expect(207);
            let duplicate = receipt["duplicate"] == true;
            (json!([receipt["time"], receipt["order"], receipt["accepted"], refusals(&receipt["refused"])]), duplicate)
        };
        let (first, _) = answer("t").await;
        engine.sql(change).await.expect(200);
        assert_eq!(answer(name).await, (first, true), "after {change}");
    }
}

#[tokio::test]
async fn the_same_bytes_with_other_options_or_for_another_table_are_other_content() {
    let engine = Engine::with("CREATE TABLE t (n int, note text); CREATE TABLE u (n int, note text)").await;
    let body = "n,note\n1,NA";
    send(engine.numbered_csv("t", body, 1)).await.expect(200);
    for target in ["t?null=NA", "t?extra_columns=ignore", "t?op=delete", "u"] {
        send(engine.numbered_csv(target, body, 1)).await.fails(409, "sequence_conflict");
    }
}

#[tokio::test]
async fn a_default_time_is_the_time_of_the_log_even_just_after_it_has_leapt() {
    let schema = "CREATE TABLE t (n int, at timestamptz DEFAULT now()) WITH (event_time = 'at', lateness = '1 hour')";
    let engine = Engine::with(schema).await;
    for day in 0..3 {
        engine.clock.set(NOON.saturating_add(Duration::from_hours(24 * day)));
        engine.csv("t", "n\n1").await.expect(200);
    }
    assert_eq!(engine.rows("SELECT count(DISTINCT at::date) FROM t").await, json!([[3]]));
}

#[tokio::test]
async fn an_insert_is_not_refused_for_a_default_time_that_turns_late_on_its_way_to_the_log() {
    let schema = "CREATE TABLE t (n int, at timestamptz DEFAULT now()) WITH (event_time = 'at', lateness = '1 hour')";
    let engine = Engine::with(schema).await;
    for day in 1..4 {
        engine.clock.set(NOON.saturating_add(Duration::from_hours(24 * day)));
        engine.sql("INSERT INTO t (n) VALUES (1); INSERT INTO t VALUES (2, now())").await.expect(200);
    }
    assert_eq!(engine.rows("SELECT count(*), count(DISTINCT at) FROM t").await, json!([[6, 3]]));
}

#[tokio::test]
async fn a_delete_removes_one_equal_row_however_its_values_are_written() {
    let engine = Engine::with("CREATE TABLE t (id int, kg numeric, wait interval, note jsonb)").await;
    let stored = "id,kg,wait,note\n1,1.50,1 day,2.0\n1,1.500,1 day,2.0\n2,1.50,,\n2,1.5,,\n3,7,,\n,7.0,,\n,7.0,,";
    engine.csv("t", stored).await.expect(200);
    let deleted = "id,kg,wait,note\n1,1.5,24 hours,2\n1,1.5,24 hours,2\n1,1.5,24 hours,2\n2,1.5,,\n3,8,,\n,7,,";
    assert_eq!(engine.csv("t?op=delete", deleted).await.expect(200)["accepted"], 6);
    assert_eq!(engine.rows("SELECT id, kg FROM t ORDER BY id").await, json!([[2, "1.50"], [3, "7"], [null, "7.0"]]));
}

#[tokio::test]
async fn deletes_that_are_sent_at_once_remove_different_copies() {
    let engine = Engine::with("CREATE TABLE t (kg numeric); INSERT INTO t VALUES (1.5), (1.50), (1.500), (2)").await;
    let delete = async |sequence| loop {
        let reply = send(engine.numbered_csv("t?op=delete", "kg\n1.5", sequence)).await;
        if reply.status != 429 {
            break reply.expect(200);
        }
    };
    futures::future::join_all([1, 2, 3].map(delete)).await;
    assert_eq!(engine.rows("SELECT * FROM t").await, json!([["2"]]));
}

#[tokio::test]
async fn a_delete_removes_an_equal_row_that_arrives_just_before_it() {
    let engine = Engine::with("CREATE TABLE t (kg numeric)").await;
    let stamp = async |target, row: String| loop {
        let reply = engine.csv(target, &format!("kg\n{row}")).await;
        if reply.status != 429 {
            let receipt = reply.expect(200);
            break (receipt["time"].as_u64().unwrap(), receipt["order"].as_u64().unwrap());
        }
    };
    // The insert is sent later each time, so that some arrive while the delete looks for its row. Either may win.
    for kg in 0..20 {
        let insert = async {
            tokio::time::sleep(std::time::Duration::from_millis(kg)).await;
            stamp("t", format!("{kg}.50")).await
        };
        let (deleted, inserted) = tokio::join!(stamp("t?op=delete", format!("{kg}.5")), insert);
        let remains = engine.rows(&format!("SELECT count(*) = 1 FROM t WHERE kg = {kg}.5")).await;
        assert_eq!(remains, json!([[deleted < inserted]]), "inserted at {inserted:?} and deleted at {deleted:?}");
    }
}

#[tokio::test]
async fn a_batch_whose_empty_cells_would_not_fit_the_memory_is_refused() {
    let data = TempDir::new().unwrap();
    let (_child, client) = launch_within(data.path(), "256MiB").await;
    let columns = String::from_iter((0..150).map(|column| format!(", c{column} text")));
    client.sql(&format!("CREATE TABLE t (id bigint{columns})")).await.expect(200);
    let body = |rows| format!("id,c0\n{}", "1,a text that makes the body long enough\n".repeat(rows));
    client.csv("t", &body(20_000)).await.fails(413, "too_large");
    client.csv("t", &body(5_000)).await.expect(200);
}

#[tokio::test]
async fn the_large_defaults_of_a_batch_are_computed_within_the_memory() {
    let data = TempDir::new().unwrap();
    let (child, client) = launch_within(data.path(), "256MiB").await;
    let default = ["repeat(gen_random_uuid()::text, 3000)"; 9].join(" || ");
    client.sql(&format!("CREATE TABLE t (id bigint, c text DEFAULT {default})")).await.expect(200);
    let body = |rows| {
        let batch = RecordBatch::try_from_iter([("id", Arc::new(Int64Array::from_iter_values(0..rows)) as _)]).unwrap();
        let mut writer = StreamWriter::try_new(Vec::new(), &batch.schema()).unwrap();
        writer.write(&batch).unwrap();
        writer.into_inner().unwrap()
    };
    send(client.batch("t", ARROW, body(1_000))).await.fails(413, "too_large");
    let peak_mib = peak_resident_bytes(&child) >> 20;
    assert!(peak_mib < 256, "the peak was {peak_mib} MiB");

    send(client.batch("t", ARROW, body(7))).await.expect(200);
    let rows = client.rows("SELECT count(DISTINCT left(c, 36)), min(length(c)) FROM t").await;
    assert_eq!(rows, json!([[7, 972_000]]));
}

#[tokio::test]
async fn small_batches_whose_defaults_take_minutes_hold_up_no_other_request() {
    let data = TempDir::new().unwrap();
    let (_child, client) = launch_within(data.path(), "1GiB").await;
    let default = ["length(md5(repeat(gen_random_uuid()::text, 3000)))"; 50].join(" + ");
    client.sql(&format!("CREATE TABLE t (id int, c int DEFAULT {default}); CREATE TABLE u (id int)")).await.expect(200);
    client.csv("t", "id\n1\n2\n").await.expect(200);
    assert_eq!(client.rows("SELECT c FROM t").await, json!([[1_600], [1_600]]));

    // There are more of these than async threads.
    for _ in 0..8 {
        tokio::spawn(client.batch("t", "text/csv", format!("id\n{}", "1\n".repeat(15_000))).send());
    }
    for _ in 0..10 {
        tokio::time::sleep(Duration::from_millis(100)).await;
        let answer = tokio::time::timeout(Duration::from_secs(60), client.csv("u", "id\n1\n")).await;
        answer.expect("the other batch is answered").expect(200);
    }
}

#[tokio::test]
async fn a_batch_whose_defaults_or_constraints_take_minutes_gives_its_room_to_another_token() {
    let gives_way = async |column: String| {
        let data = TempDir::new().unwrap();
        let program = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
        let (_child, client) = launch_with(program, data.path(), &["--memory=256MiB", "--token=sesame"]).await;
        let schema = format!(
            "CREATE TABLE slow (note text, {column}); CREATE TABLE t (n int); CREATE ROLE scanner;
            GRANT INSERT ON slow, t TO scanner; CREATE TOKEN thief, truck FOR ROLE scanner"
        );
        let tokens = client.bearing("sesame").rows(&schema).await;
        let [thief, truck] = [0, 1].map(|row| client.bearing(tokens[row][1].as_str().unwrap()));
        let notes = |rows| format!("note\n{}", format!("{}\n", "x".repeat(50)).repeat(rows));
        let first_batch = |rows| {
            let request = thief.batch("slow", "text/csv", notes(rows));
            send(request.header("Deltaflow-Producer", "thief").header("Deltaflow-Sequence", 1))
        };
        let slow = tokio::spawn(first_batch(100_000));
        while !slow.is_finished() {
            truck.csv("t", &format!("n\n{}", "1234567\n".repeat(90_000))).await.expect(200);
        }
        slow.await.unwrap().fails(429, "overloaded");
        // The refused batch has not even used up its sequence.
        assert_eq!(first_batch(2).await.expect(200)["duplicate"], false);
    };
    let hashes = |text| Vec::from_iter((2_000..2_050).map(|n| format!("length(md5(repeat({text}, {n})))"))).join(" + ");
    let default = gives_way(format!("n int DEFAULT {}", hashes("gen_random_uuid()::text")));
    let constraint = gives_way(format!("CHECK ({} > 0)", hashes("note")));
    let both = futures::future::join(default, constraint);
    tokio::time::timeout(Duration::from_secs(120), both).await.expect("the other token's batches are answered");
}

#[tokio::test]
async fn heavy_input_is_slowed_while_memory_that_is_not_state_overruns_the_budget() {
    // The test runs again in a process of its own, since the server shares that process's memory.
    const IS_ALONE: &str = "DELTAFLOW_TEST_IS_ALONE";
    if std::env::var_os(IS_ALONE).is_none() {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", std::thread::current().name().unwrap()]).env(IS_ALONE, "");
        let output = String::from_utf8(command.kill_on_drop(true).output().await.unwrap().stdout).unwrap();
        return assert!(output.contains("ok. 1 passed"), "{output}");
    }
    let _ballast = std::hint::black_box(vec![1_u8; 280 << 20]);
    let data = TempDir::new().unwrap();
    let options =
        ServeOptions { memory: Some("256MiB".parse().unwrap()), ..ServeOptions::local(data.path().into(), 1) };
    let server = Server::start(&options, Arc::new(ScriptedClock::new(NOON))).unwrap();
    server.ready().await.unwrap();
    let client = Client::new(server.http);
    client.sql("CREATE TABLE t (n int)").await.expect(200);

    // The clock stands, so each tick adds a millisecond. Light input is at most three of these batches in 40 ticks.
    let mut stamps = Vec::new();
    for _ in 0..30 {
        let reply = client.csv("t", &format!("n\n{}", "1\n".repeat(9_000))).await;
        stamps.extend((reply.status != 429).then(|| reply.expect(200)["time"].as_u64().unwrap()));
        if stamps.windows(4).any(|four| four[3] - four[0] >= 40) {
            return;
        }
    }
    panic!("heavy input was not slowed");
}

/// Sends all but the last byte of a body to `path`, and waits until the server holds `held_bytes` of input in all.
async fn stall(client: &Client, path: &str, bytes: usize, held_bytes: usize) -> TcpStream {
    let mut stream = TcpStream::connect(client.address).await.unwrap();
    let head = format!("POST {path} HTTP/1.1\r\nContent-Type: text/csv\r\nContent-Length: {}\r\n\r\n", bytes + 1);
    stream.write_all(&[head.as_bytes(), &vec![b'\n'; bytes]].concat()).await.unwrap();
    wait_while!(!client.get("/metrics").await.text.contains(&format!("deltaflow_in_flight_bytes {held_bytes}\n")));
    stream
}

#[tokio::test]
async fn bodies_that_stop_arriving_take_no_more_than_half_of_a_small_budget() {
    let data = TempDir::new().unwrap();
    let (_child, client) = launch_within(data.path(), "256MiB").await;
    client.sql(SCHEMA).await.expect(200);
    let _stalled = stall(&client, "/v1/tables/hubs/rows", 63 << 20, 63 << 20).await;

    client.csv("hubs", &format!("id,name\n1,Leeds{}", "\n".repeat(40 << 20))).await.fails(429, "overloaded");
    client.sql(&format!("SELECT 1{}", "\n".repeat(15 << 20))).await.fails(429, "overloaded");
    client.csv("hubs", "id,name\n1,York").await.expect(200);
}

#[tokio::test]
async fn the_size_of_one_batch_and_of_all_that_are_arriving_follows_the_memory() {
    let data = TempDir::new().unwrap();
    let (_child, client) = launch_within(data.path(), "256MiB").await;
    client.sql("CREATE TABLE t (p text)").await.expect(200);
    let body = |mib: usize| format!("p\n{}", format!("{}\n", "x".repeat(1023)).repeat(mib << 10));
    client.csv("t", &body(21)).await.fails(413, "too_large");

    let stalled = stall(&client, "/v1/tables/t/rows", 16 << 20, 16 << 20).await;
    client.csv("t", &body(16)).await.fails(429, "overloaded");
    client.csv("t", &body(1)).await.expect(200);
    drop(stalled);
    wait_while!(!client.get("/metrics").await.text.contains("deltaflow_in_flight_bytes 0\n"));
    client.csv("t", &body(19)).await.expect(200);
}

#[tokio::test]
async fn a_read_that_must_include_a_batch_is_not_answered_as_of_an_earlier_time() {
    let engine = Engine::with("CREATE TABLE t (n int); CREATE MATERIALIZED VIEW v AS SELECT n FROM t").await;
    let early = engine.get("/v1/views/v").await.time();
    let stamp = engine.csv("t", "n\n1").await.time();
    engine.get(&format!("/v1/views/v?not_before={stamp}&as_of={early}")).await.fails(400, "bad_request");
    engine.get(&format!("/v1/views/v?not_before={stamp}&as_of={stamp}")).await.expect(200);
}

#[tokio::test]
async fn no_read_shows_the_definitions_of_a_transaction_without_its_rows() {
    let schema = "CREATE TABLE t (n int); CREATE MATERIALIZED VIEW v AS SELECT n FROM t; INSERT INTO t VALUES (1)";
    let engine = Engine::with(schema).await;
    for script in [
        "ALTER TABLE t ADD CHECK (n > 0)",
        "TRUNCATE t; INSERT INTO t VALUES (1)",
        "DROP MATERIALIZED VIEW v; CREATE TABLE u AS TABLE t; CREATE MATERIALIZED VIEW v AS SELECT n FROM u",
        "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT n - 1 AS n FROM t WHERE n > 1; INSERT INTO t VALUES (2)",
    ] {
        let stamp = engine.sql(script).await.time();
        assert_eq!(engine.get(&format!("/v1/views/v?as_of={stamp}")).await.expect(200)["rows"], json!([[1]]));
        engine.get(&format!("/v1/views/v?as_of={}", stamp - 1)).await.fails(410, "history_gone");
    }
}
