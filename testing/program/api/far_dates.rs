//! A date or a timestamp that is moved again and again is right, or is an error. It never stops at the calendar's end.

use serde_json::json;

use crate::client::{Client, Engine};
use crate::roles::Depot;

/// The longest interval whose addition is not checked. It is about 329 years.
const LONG_STEP: &str = "interval '1290 months 40000 days 960000 hours'";

async fn assert_out_of_range(client: &Client, sql: &str) {
    let reply = client.sql(sql).await;
    assert!(reply.status != 200 && reply.text.contains("out of range"), "{sql:.200} gave {}", reply.text);
}

#[tokio::test]
async fn a_recursion_cannot_leave_the_range_of_dates() {
    let engine = Engine::with_token(None).await;
    let walk = |first: &str, next: &str, steps: u32| {
        format!(
            "WITH RECURSIVE r (n, at) AS (SELECT 0, {first} UNION ALL SELECT n + 1, {next} FROM r WHERE n < {steps})
            SELECT at::text FROM r WHERE n = {steps}"
        )
    };
    for (first, next) in [
        ("timestamp '199000-01-01'", "at + interval '100 years'"),
        ("timestamptz '2000-01-01'", "at - interval '100 years'"),
        ("date '199000-01-01'", "at + 36500"),
        ("date '2000-01-01'", "at - (36500 + n)"),
        ("ARRAY[date '199000-01-01']", "ARRAY[at[1] + 36500]"),
        ("timestamp '2000-01-01'", "date_trunc('millennium', at - interval '1 day')"),
    ] {
        assert_out_of_range(&engine, &walk(first, next, 3000)).await;
    }
    let last = engine.rows(&walk("date '199999-12-21'", "at + 1", 10)).await;
    assert_eq!(last, json!([["199999-12-31"]]));
}

#[tokio::test]
async fn a_write_cannot_store_a_date_that_is_out_of_range() {
    let engine = Engine::with(
        "CREATE TABLE t (k int PRIMARY KEY, day date, at timestamptz, ats timestamp[]);
        INSERT INTO t VALUES (1, '199999-12-30', '4714-11-24 BC', '{2000-01-01,199999-12-31}')",
    )
    .await;
    engine.sql("UPDATE t SET day = day + 1").await.expect(200);
    for write in [
        "UPDATE t SET day = day + 1",
        "UPDATE t SET at = at - interval '1 microsecond'",
        "UPDATE t SET ats = ARRAY[NULL, ats[2] + interval '1 day']",
        "INSERT INTO t (k, day) SELECT 2, day + 1 FROM t",
        "INSERT INTO t (k) VALUES (1) ON CONFLICT (k) DO UPDATE SET day = t.day + 1",
        "CREATE TABLE u AS SELECT day + 1 AS day FROM t",
    ] {
        assert_out_of_range(&engine, write).await;
    }
    assert_eq!(engine.rows("SELECT (day + 1)::text FROM t").await, json!([["200000-01-01"]]));
}

#[tokio::test]
async fn a_chain_of_additions_in_one_query_cannot_reach_the_end_of_the_calendar() {
    let engine = Engine::with("CREATE TABLE t (at timestamp); INSERT INTO t VALUES ('199999-01-01')").await;
    let steps = |count| format!(" + {LONG_STEP}").repeat(count);
    assert_out_of_range(&engine, &format!("VALUES ((timestamp '199999-01-01' {})::text)", steps(192))).await;
    for source in ["t", "(VALUES (timestamp '199999-01-01')) t (at)"] {
        let level = |inner: String, _| format!("(SELECT at {} AS at FROM {inner}) t", steps(50));
        assert_out_of_range(&engine, &format!("SELECT at::text FROM {}", (0..4).fold(source.into(), level))).await;
    }

    // A chain that stays in range gives its answer, although it is checked.
    let chain = " + interval '100 years'".repeat(190);
    let answer = engine.rows(&format!("SELECT (timestamp '2000-01-01' {chain})::text")).await;
    assert_eq!(answer, json!([["21000-01-01 00:00:00"]]));
}

#[tokio::test]
async fn a_chain_of_additions_is_followed_through_views_that_the_reader_cannot_see() {
    let depot = Depot::open().await;
    let owner = &depot.owner;
    owner.sql("CREATE TABLE v0 (at timestamp); INSERT INTO v0 VALUES ('199999-01-01')").await.expect(200);
    let chain = |over: &str, steps| format!("SELECT at {} AS at FROM {over}", format!(" + {LONG_STEP}").repeat(steps));
    for level in 1..=4 {
        let query = chain(&format!("v{}", level - 1), 50);
        owner.sql(&format!("CREATE MATERIALIZED VIEW v{level} AS {query}")).await.expect(200);
    }
    assert_out_of_range(owner, "TABLE v4").await;
    let script = "CREATE MATERIALIZED VIEW shown AS TABLE v1; GRANT SELECT ON shown TO dashboard";
    owner.sql(script).await.expect(200);
    assert_out_of_range(&depot.client("wall", "dashboard").await, &chain("shown", 50)).await;

    owner.sql("UPDATE v0 SET at = '2000-01-01'").await.expect(200);
    assert_eq!(owner.rows("SELECT extract(year FROM at)::int FROM v4").await, json!([[67_306]]));
}

#[tokio::test]
async fn a_bin_cannot_start_before_the_range_of_dates() {
    let engine = Engine::with(
        "CREATE TABLE t (at timestamp, stride interval); INSERT INTO t VALUES ('2000-01-01', '100000000 days')",
    )
    .await;
    for stride in ["stride", "'100000000 days'"] {
        assert_out_of_range(&engine, &format!("SELECT date_bin({stride}, at, '2001-01-01') FROM t")).await;
    }
    let start = engine.rows("SELECT date_bin('100000000 days', at, '1999-01-01')::text FROM t").await;
    assert_eq!(start, json!([["1999-01-01 00:00:00"]]));
}

#[tokio::test]
async fn a_view_that_was_given_a_check_follows_the_replacement_of_a_view_beneath_it() {
    let engine = Engine::with("CREATE TABLE t (at timestamp); INSERT INTO t VALUES ('2000-01-01')").await;
    let lower = |steps| format!("SELECT at {} AS at FROM t", " + interval '100 years'".repeat(steps));
    let upper = format!("SELECT at {} AS at, 'it''s' AS note FROM lower", " + interval '100 years'".repeat(100));
    let script = format!("CREATE MATERIALIZED VIEW lower AS {}; CREATE MATERIALIZED VIEW upper AS {upper}", lower(100));
    engine.sql(&script).await.expect(200);

    engine.sql(&format!("CREATE OR REPLACE MATERIALIZED VIEW lower AS {}", lower(101))).await.expect(200);
    assert_eq!(engine.rows("SELECT at::text, note FROM upper").await, json!([["22100-01-01 00:00:00", "it's"]]));
}
