//! Sinks that write a view into a keyed table, where its rows may outlive their events.

use std::cell::Cell;
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::client::Engine;
use crate::live::skip;

pub(crate) const SCHEMA: &str = "
    CREATE TABLE scans (parcel int, kind text, at timestamptz NOT NULL)
      WITH (append_only = true, event_time = 'at', retention = '1 hour');
    CREATE MATERIALIZED VIEW latest AS SELECT DISTINCT ON (parcel) parcel, kind, at FROM scans ORDER BY parcel, at DESC;
    CREATE TABLE status (parcel bigint PRIMARY KEY, kind text NOT NULL, at timestamptz) WITH (version_column = 'at');
    CREATE TABLE present (parcel int PRIMARY KEY, kind text, at timestamptz, note text);
    CREATE SINK keep FROM latest INTO TABLE status (deletes = 'ignore');
    CREATE SINK mirror FROM latest INTO TABLE present";

/// Waits until every sink that is not paused has delivered up to the present, or one fails. Returns that one's error.
pub(crate) async fn settle(engine: &Engine) -> Option<String> {
    let time = engine.get("/v1/head").await.time();
    let deadline = Instant::now() + Duration::from_secs(120);
    loop {
        let status = engine.get("/v1/status").await.expect(200);
        let sinks = status["connectors"].as_array().unwrap().iter().filter(|sink| sink["status"] != "paused");
        let answer = engine.sql("SHOW SINKS").await.expect(200);
        let complete = answer["columns"].as_array().unwrap().iter().position(|it| it["name"] == "complete").unwrap();
        let is_behind = |sink: &&Value| {
            let line = answer["rows"].as_array().unwrap().iter().find(|line| line[0] == sink["name"]).unwrap();
            line[complete].as_u64() < Some(time)
        };
        let behind = Vec::from_iter(sinks.filter(is_behind));
        if behind.iter().all(|sink| sink["status"] == "failing") {
            return behind.first().map(|sink| sink["error"].as_str().unwrap().into());
        }
        assert!(Instant::now() < deadline, "the sinks did not catch up: {status}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// The parcels and their kinds in `table`, once the sinks have recovered from any failure and have caught up.
pub(crate) async fn kinds(engine: &Engine, table: &str) -> Value {
    let deadline = Instant::now() + Duration::from_secs(120);
    while let Some(error) = settle(engine).await {
        assert!(Instant::now() < deadline, "{error}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    engine.rows(&format!("SELECT parcel, kind FROM {table} ORDER BY 1")).await
}

#[tokio::test]
async fn rows_that_expire_stay_even_if_they_came_and_went_while_the_sink_was_paused() {
    let engine = Engine::with(SCHEMA).await;
    engine
        .sql("INSERT INTO scans VALUES (1, 'arrived', now() - interval '1 minute'), (1, 'delivered', now())")
        .await
        .expect(200);
    for table in ["status", "present"] {
        assert_eq!(kinds(&engine, table).await, json!([[1, "delivered"]]));
    }
    skip(&engine, &engine, 4000).await;
    assert_eq!(kinds(&engine, "present").await, json!([]));

    // This sink's view goes by the clock, and has its row only in the middle of the pause.
    let windows = "CREATE MATERIALIZED VIEW overdue AS
          SELECT parcel, kind FROM scans WHERE at < now() - interval '10 minutes' AND at > now() - interval '20 minutes';
        CREATE TABLE alerts (parcel int PRIMARY KEY, kind text);
        CREATE SINK alert FROM overdue INTO TABLE alerts (deletes = 'ignore')";
    engine.sql(windows).await.expect(200);
    assert_eq!(kinds(&engine, "alerts").await, json!([]));
    engine.sql("ALTER SINK keep PAUSE; ALTER SINK alert PAUSE").await.expect(200);
    engine.sql("INSERT INTO scans VALUES (2, 'arrived', now())").await.expect(200);
    skip(&engine, &engine, 4000).await;
    // The purge builds the views again without their history.
    engine.sql("INSERT INTO scans VALUES (3, 'arrived', now())").await.expect(200);
    engine.sql("PURGE FROM scans WHERE parcel = 9").await.expect(200);
    engine.sql("ALTER SINK keep RESUME; ALTER SINK alert RESUME").await.expect(200);
    assert_eq!(kinds(&engine, "status").await, json!([[1, "delivered"], [2, "arrived"], [3, "arrived"]]));
    assert_eq!(kinds(&engine, "alerts").await, json!([[2, "arrived"]]));
}

#[tokio::test]
async fn a_purged_row_leaves_every_table_that_it_has_reached_and_an_expired_one_stays() {
    let engine = Engine::with(SCHEMA).await;
    let chain = "CREATE MATERIALIZED VIEW pairs AS SELECT parcel, kind FROM status;
        CREATE TABLE history (parcel int, kind text, PRIMARY KEY (kind, parcel));
        CREATE SINK remember FROM pairs INTO TABLE history (deletes = 'ignore');
        INSERT INTO scans VALUES (1, 'delivered', now())";
    engine.sql(chain).await.expect(200);
    kinds(&engine, "status").await;
    skip(&engine, &engine, 4000).await;

    for (parcel, method) in [(2, ""), (4, "REBUILD")] {
        let scans = format!(
            "INSERT INTO scans VALUES ({parcel}, 'arrived', now() - interval '1 minute'), ({parcel}, 'secret', now()),
               ({parcel} + 1, 'secret', now())"
        );
        engine.sql(&scans).await.expect(200);
        kinds(&engine, "status").await;
        assert!(kinds(&engine, "history").await.to_string().contains("secret"));
        // The rows go with the purge itself, and need no sink to be running.
        engine.sql("ALTER SINK keep PAUSE").await.expect(200);
        engine.sql(&format!("PURGE {method} FROM scans WHERE kind = 'secret'")).await.expect(200);
        for table in ["status", "present", "history"] {
            assert_eq!(engine.rows(&format!("SELECT parcel FROM {table} WHERE kind = 'secret'")).await, json!([]));
        }
        engine.sql("ALTER SINK keep RESUME").await.expect(200);
    }
    let left = json!([[1, "delivered"], [2, "arrived"], [4, "arrived"]]);
    assert_eq!(kinds(&engine, "status").await, left);
    assert_eq!(kinds(&engine, "history").await, left);
    assert_eq!(kinds(&engine, "present").await, json!([[2, "arrived"], [4, "arrived"]]));
}

#[tokio::test]
async fn a_short_absence_misses_no_row_that_arrived_nearly_expired() {
    let engine = Engine::with(SCHEMA).await;
    kinds(&engine, "status").await;
    engine.sql("ALTER SINK keep PAUSE").await.expect(200);
    engine.sql("INSERT INTO scans VALUES (1, 'delivered', now() - interval '59 minutes 30 seconds')").await.expect(200);
    skip(&engine, &engine, 35).await;
    engine.sql("PURGE FROM scans WHERE parcel = 9").await.expect(200);
    engine.sql("ALTER SINK keep RESUME").await.expect(200);
    assert_eq!(kinds(&engine, "status").await, json!([[1, "delivered"]]));
}

#[tokio::test]
async fn rows_that_arrive_while_a_purge_runs_leave_the_table_if_they_leave_the_view() {
    let engine = Engine::with(SCHEMA).await;
    kinds(&engine, "status").await;
    let is_done = Cell::new(false);
    let scan = async |first: u32| {
        for parcel in (first..).step_by(4).take_while(|_| !is_done.get()) {
            engine.sql(&format!("INSERT INTO scans VALUES ({parcel}, 'secret', now())")).await.expect(200);
        }
    };
    let purge = async {
        for method in ["", "", "REBUILD", ""] {
            kinds(&engine, "status").await;
            engine.sql(&format!("PURGE {method} FROM scans WHERE kind = 'secret'")).await.expect(200);
        }
        is_done.set(true);
    };
    tokio::join!(scan(0), scan(1), scan(2), scan(3), purge);
    assert_eq!(kinds(&engine, "status").await, kinds(&engine, "latest").await);
}

#[tokio::test]
async fn a_sink_stops_at_a_row_that_does_not_fit_and_goes_on_once_that_is_gone() {
    let engine = Engine::with(
        "CREATE TABLE source (id int PRIMARY KEY, parcel int, kind text);
         CREATE MATERIALIZED VIEW v AS SELECT parcel, kind FROM source WHERE 10 / id > 0;
         CREATE TABLE t (parcel int PRIMARY KEY, kind text NOT NULL CHECK (kind <> 'bad'));
         INSERT INTO source VALUES (1, 1, 'a');
         CREATE SINK s FROM v INTO TABLE t",
    )
    .await;
    assert_eq!(kinds(&engine, "t").await, json!([[1, "a"]]));
    for (row, words) in
        [("2, 1, 'b'", "several rows"), ("2, 2, NULL", "is null"), ("2, 2, 'bad'", "check"), ("0, 2, 'b'", "by zero")]
    {
        engine.sql(&format!("INSERT INTO source VALUES ({row})")).await.expect(200);
        let error = settle(&engine).await.expect("the sink fails");
        assert!(error.contains(words), "{error}");
        engine.sql("DELETE FROM source WHERE id <> 1").await.expect(200);
        assert_eq!(kinds(&engine, "t").await, json!([[1, "a"]]));
    }
    engine
        .sql("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT parcel + 1 AS parcel, kind FROM source")
        .await
        .expect(200);
    assert_eq!(kinds(&engine, "t").await, json!([[2, "a"]]));

    // A new sink deletes no row that it has not written.
    engine
        .sql("DROP SINK s; COMMIT; INSERT INTO t VALUES (9, 'own'); COMMIT; CREATE SINK s FROM v INTO TABLE t")
        .await
        .expect(200);
    assert!(settle(&engine).await.is_some_and(|error| error.contains("rows that the view lacks")));
}

#[tokio::test]
async fn cycles_and_tables_that_do_not_fit_are_refused() {
    let engine = Engine::with(SCHEMA).await;
    let more = "CREATE MATERIALIZED VIEW again AS TABLE status;
        CREATE TABLE other (parcel int PRIMARY KEY, kind text, at timestamptz);
        CREATE TABLE newest (parcel int PRIMARY KEY, kind text, at timestamptz) WITH (version_column = 'at');
        CREATE TABLE narrow (parcel int PRIMARY KEY);
        CREATE SINK onward FROM again INTO TABLE other (deletes = 'ignore');
        CREATE MATERIALIZED VIEW back AS TABLE other";
    engine.sql(more).await.expect(200);
    for (statement, words) in [
        ("CREATE SINK s FROM again INTO TABLE status (deletes = 'ignore')", "feed itself"),
        ("CREATE SINK s FROM back INTO TABLE status (deletes = 'ignore')", "feed itself"),
        ("CREATE OR REPLACE MATERIALIZED VIEW latest AS TABLE other", "feed itself"),
        ("CREATE OR REPLACE MATERIALIZED VIEW latest AS SELECT parcel, at FROM scans", "lacks column"),
        ("CREATE SINK s FROM latest INTO TABLE newest", "has a version_column"),
        ("CREATE SINK s FROM latest INTO TABLE narrow", "has no column"),
        ("CREATE SINK s FROM again INTO TABLE scans", "no primary key"),
        ("CREATE SINK s FROM latest INTO TABLE other", "another connector"),
        ("CREATE SINK s FROM latest INTO TABLE other (deletes = 'keep')", "one of apply, ignore"),
        ("INSERT INTO present VALUES (1)", "read-only"),
        ("DROP TABLE other", "depend on it"),
    ] {
        let reply = engine.sql(statement).await;
        assert!(reply.text.contains(words), "{statement}: {}", reply.text);
    }
}
