//! A sink that ignores deletes misses no row that its view has had, keeps none that is purged, and is stopped by no row for long.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use crate::client::Engine;
use crate::live::skip;
use crate::table_sinks::{SCHEMA, kinds, settle};

const ORDERS: &str = "
    CREATE TABLE orders (parcel int PRIMARY KEY, kind text, sender text);
    CREATE MATERIALIZED VIEW open AS SELECT parcel, kind FROM orders;
    CREATE TABLE seen (parcel bigint PRIMARY KEY, kind text CHECK (kind <> 'bad'));
    CREATE SINK keep FROM open INTO TABLE seen (deletes = 'ignore')";

/// Runs each of these statements as a transaction of its own.
async fn run(engine: &Engine, statements: &[&str]) {
    for statement in statements {
        engine.sql(statement).await.expect(200);
    }
}

/// A member of the status of the sink `keep`.
async fn status(engine: &Engine, member: &str) -> Value {
    let status = engine.get("/v1/status").await.expect(200);
    status["connectors"].as_array().unwrap().iter().find(|sink| sink["name"] == "keep").unwrap()[member].clone()
}

#[tokio::test]
async fn a_paused_sink_keeps_rows_that_were_deleted_meanwhile_but_not_those_that_were_purged() {
    let engine = Engine::with(ORDERS).await;
    kinds(&engine, "seen").await;
    let meanwhile = [
        "ALTER SINK keep PAUSE",
        "INSERT INTO orders VALUES (1, 'a'), (2, 'secret'), (3, 'c'), (4, 'd')",
        "DELETE FROM orders",
        "PURGE FROM orders WHERE kind = 'secret'",
        "ALTER TABLE seen ADD COLUMN note text",
        "INSERT INTO orders VALUES (3, 'later')",
        "DELETE FROM orders",
    ];
    run(&engine, &meanwhile).await;
    assert_eq!(engine.rows("TABLE seen").await, json!([]));
    assert_eq!(engine.rows("SHOW TABLES").await, json!([["orders"], ["seen"]]));
    run(&engine, &["ALTER SINK keep RESUME"]).await;
    assert_eq!(kinds(&engine, "seen").await, json!([[1, "a"], [3, "later"], [4, "d"]]));
    assert_eq!(status(&engine, "missed").await, Value::Null);
}

#[tokio::test]
async fn rows_that_came_and_went_while_the_view_was_away_are_found_in_the_ticks() {
    let engine = Engine::with(ORDERS).await;
    kinds(&engine, "seen").await;
    let meanwhile = [
        "ALTER SINK keep SET (partial_purges = 'allow')",
        "ALTER MATERIALIZED VIEW open SUSPEND",
        "INSERT INTO orders VALUES (1, 'a'), (2, 'b', 'secret')",
        "UPDATE orders SET kind = 'changed'",
        "PURGE FROM orders WHERE sender = 'secret'",
        "DELETE FROM orders",
        "INSERT INTO orders VALUES (3, 'truncated'), (5, 'truncated, and then purged')",
        "TRUNCATE orders",
        "PURGE FROM orders WHERE parcel = 5",
        "INSERT INTO orders VALUES (4, 'before a constraint')",
        "DELETE FROM orders",
        "ALTER TABLE orders ADD CHECK (parcel <> 4)",
        "CREATE OR REPLACE MATERIALIZED VIEW open AS SELECT parcel, upper(kind) AS kind FROM orders",
    ];
    run(&engine, &meanwhile).await;
    assert_eq!(kinds(&engine, "seen").await, json!([[1, "changed"], [3, "truncated"], [4, "before a constraint"]]));
    assert_eq!(status(&engine, "missed").await, Value::Null);
}

#[tokio::test]
async fn any_mixture_of_pauses_purges_and_deletes_leaves_the_last_row_of_each_key() {
    let engine = Engine::with(ORDERS).await;
    let mut random = fastrand::Rng::with_seed(68);
    let mut expected = BTreeMap::new();
    for step in 0..120 {
        let parcel = random.u32(..30);
        let statement = match random.u32(..16) {
            0 => "ALTER SINK keep PAUSE".into(),
            1 => "ALTER SINK keep RESUME".into(),
            2 => "TRUNCATE orders".into(),
            3 | 4 => {
                expected.remove(&parcel);
                format!("PURGE FROM orders WHERE parcel = {parcel}")
            }
            5..=8 => format!("DELETE FROM orders WHERE parcel % 3 = {parcel} % 3"),
            _ => {
                expected.insert(parcel, step.to_string());
                format!(
                    "INSERT INTO orders VALUES ({parcel}, '{step}') ON CONFLICT (parcel) DO UPDATE SET kind = '{step}'"
                )
            }
        };
        run(&engine, &[&statement]).await;
    }
    run(&engine, &["ALTER SINK keep RESUME"]).await;
    assert_eq!(kinds(&engine, "seen").await, json!(Vec::from_iter(expected)));
    assert_eq!(status(&engine, "missed").await, Value::Null);
}

#[tokio::test]
async fn a_purge_reaches_facts_whose_scans_have_expired_even_if_the_view_is_suspended() {
    let engine = Engine::with(SCHEMA).await;
    let chain = "CREATE MATERIALIZED VIEW pairs AS SELECT parcel, kind FROM status;
        CREATE TABLE history (parcel int, kind text, PRIMARY KEY (kind, parcel));
        CREATE SINK remember FROM pairs INTO TABLE history (deletes = 'ignore');
        INSERT INTO scans SELECT g, 'delivered', now() FROM generate_series(1, 4) g";
    run(&engine, &[chain]).await;
    kinds(&engine, "status").await;
    kinds(&engine, "history").await;
    skip(&engine, &engine, 4000).await;
    let purges = [
        ("PURGE FROM scans WHERE parcel = 1", json!([[2], [3], [4]])),
        ("PURGE REBUILD FROM scans WHERE parcel = 2 AND kind LIKE 'deliv%'", json!([[3], [4]])),
        ("ALTER MATERIALIZED VIEW latest SUSPEND", json!([[3], [4]])),
        ("PURGE FROM scans WHERE parcel = 3", json!([[4]])),
    ];
    for (statement, left) in purges {
        let answer = engine.sql(statement).await.expect(200);
        assert!(answer["notices"].is_null(), "{answer}");
        for table in ["status", "history"] {
            assert_eq!(engine.rows(&format!("SELECT parcel FROM {table} ORDER BY 1")).await, left, "{statement}");
        }
    }
}

#[tokio::test]
async fn a_purge_by_a_column_that_is_not_passed_on_reaches_the_facts_of_rows_that_were_displaced() {
    let engine = Engine::with(
        "CREATE TABLE scans (parcel int, n int, kind text, depot int, driver text) WITH (append_only = true);
         CREATE TABLE depots (depot int PRIMARY KEY, name text);
         CREATE MATERIALIZED VIEW latest AS SELECT parcel, kind, name
           FROM (SELECT DISTINCT ON (parcel) * FROM scans ORDER BY parcel, n DESC) s LEFT JOIN depots USING (depot);
         CREATE TABLE history (parcel int, kind text, name text, PRIMARY KEY (parcel, kind));
         CREATE SINK keep FROM latest INTO TABLE history (deletes = 'ignore')",
    )
    .await;
    let scans = [
        "INSERT INTO depots VALUES (1, 'Bonn')",
        "INSERT INTO scans VALUES (1, 1, 'a', 1, 'ann'), (2, 1, 'a', 9, 'bob'), (3, 1, 'a', 1, 'bob')",
        "INSERT INTO scans VALUES (1, 2, 'b', 9, 'bob'), (2, 2, 'b', 9, 'bob'), (3, 2, 'b', 9, 'bob')",
    ];
    run(&engine, &scans).await;
    assert_eq!(kinds(&engine, "history").await.as_array().unwrap().len(), 6);
    let left = async || engine.rows("SELECT parcel || kind FROM history ORDER BY 1").await;
    let purge = "PURGE FROM scans WHERE driver = 'ann'";
    engine.sql(purge).await.fails(400, "dependent_objects");
    assert_eq!(engine.rows("SELECT count(*)::int FROM scans").await, json!([[6]]));
    // The refusal has not left the sink waiting.
    run(&engine, &["INSERT INTO scans VALUES (3, 3, 'b', 9, 'bob')"]).await;
    assert_eq!(kinds(&engine, "history").await.as_array().unwrap().len(), 6);
    run(&engine, &["ALTER SINK keep SET (partial_purges = 'allow')"]).await;
    let answer = engine.sql(purge).await.expect(200);
    assert!(answer["notices"].to_string().contains("may keep rows that had left"), "{answer}");
    assert_eq!(left().await, json!([["1b"], ["2a"], ["2b"], ["3a"], ["3b"]]));
    // A row that has found no depot did not come of one without a name.
    run(&engine, &["PURGE FROM depots WHERE name IS NULL OR name = 'Bonn'"]).await;
    assert_eq!(left().await, json!([["1b"], ["2a"], ["2b"], ["3b"]]));
}

#[tokio::test]
async fn a_sink_that_may_have_missed_a_deleted_row_stops_until_it_is_told_to_go_on() {
    let engine = Engine::with(
        "CREATE TABLE orders (parcel int PRIMARY KEY, kg text);
         CREATE MATERIALIZED VIEW weighed AS SELECT parcel, kg::int AS kind FROM orders;
         CREATE TABLE weights (parcel int PRIMARY KEY, kind int);
         CREATE SINK keep FROM weighed INTO TABLE weights (deletes = 'ignore')",
    )
    .await;
    kinds(&engine, "weights").await;
    run(&engine, &["INSERT INTO orders VALUES (1, '12,5')", "INSERT INTO orders VALUES (2, '7')"]).await;
    run(&engine, &["DELETE FROM orders", "INSERT INTO orders VALUES (3, '8')"]).await;
    // Until its next attempt, the sink still shows the row that broke the view.
    while !settle(&engine).await.expect("the sink has stopped").contains("on_divergence = 'continue'") {
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    assert_eq!(engine.rows("TABLE weights").await, json!([]));
    run(&engine, &["ALTER SINK keep SET (on_divergence = 'continue')"]).await;
    assert_eq!(kinds(&engine, "weights").await, json!([[3, 8]]));
    assert!(status(&engine, "missed").await.to_string().contains("a later row or a delete"));
}

#[tokio::test]
async fn a_row_that_does_not_fit_costs_only_itself_and_is_reported() {
    let engine = Engine::with(ORDERS).await;
    run(&engine, &["INSERT INTO orders VALUES (1, 'a'), (2, 'bad')", "INSERT INTO orders VALUES (3, 'c')"]).await;
    assert_eq!(kinds(&engine, "seen").await, json!([[1, "a"], [3, "c"]]));
    assert!(status(&engine, "error").await.to_string().contains("check constraint"));
    assert!(engine.get("/metrics").await.text.contains("deltaflow_sink_lacks_rows{connector=\"keep\"} 1"));
    assert_eq!(status(&engine, "missed").await, Value::Null);

    run(&engine, &["DELETE FROM orders", "INSERT INTO orders VALUES (4, 'd')"]).await;
    assert_eq!(kinds(&engine, "seen").await, json!([[1, "a"], [3, "c"], [4, "d"]]));
    assert_eq!(status(&engine, "error").await, Value::Null);
    assert!(engine.rows("SHOW SINKS").await.to_string().contains("a row that did not fit the table"));
}

#[tokio::test]
async fn a_row_that_breaks_the_view_stops_the_sink_only_until_it_expires() {
    let engine = Engine::with(
        "CREATE TABLE scans (parcel int, kg text, at timestamptz NOT NULL)
           WITH (append_only = true, event_time = 'at', retention = '1 hour');
         CREATE MATERIALIZED VIEW weighed AS SELECT parcel, kg::int AS kind FROM scans;
         CREATE TABLE weights (parcel int PRIMARY KEY, kind int);
         CREATE SINK keep FROM weighed INTO TABLE weights (deletes = 'ignore')",
    )
    .await;
    kinds(&engine, "weights").await;
    run(&engine, &["INSERT INTO scans VALUES (1, '12,5', now())", "INSERT INTO scans VALUES (2, '7', now())"]).await;
    // A copy of the table would lack the expired rows that a sink which is behind still needs.
    assert!(settle(&engine).await.is_some_and(|error| error.contains("12,5")));
    run(&engine, &["ALTER MATERIALIZED VIEW weighed SUSPEND"]).await;
    skip(&engine, &engine, 4000).await;
    engine.sql("ALTER TABLE scans ADD CHECK (parcel > 0)").await.fails(400, "dependent_objects");
    run(&engine, &["ALTER MATERIALIZED VIEW weighed RESUME"]).await;
    run(&engine, &["INSERT INTO scans VALUES (3, '8', now())"]).await;
    assert_eq!(kinds(&engine, "weights").await, json!([[2, 7], [3, 8]]));
    assert!(status(&engine, "missed").await.to_string().contains("broke the view until it expired"));
}
