//! `POST /v1/sql`: its answers, and what a script that fails leaves behind.

use futures::future::join_all;
use reqwest::Method;
use serde_json::json;

use crate::client::{Engine, send};

#[tokio::test]
async fn every_type_has_its_json_form() {
    let engine = Engine::with_token(None).await;
    let query = r#"SELECT true, 9007199254740993 AS big, 1.50::numeric(5,2), 0.5::float8, 'Infinity'::real, E'a"\n',
        date '2030-01-02', timestamptz '2030-01-02 03:04:05.5+01', interval '1 day', NULL::int"#;
    let answer = engine.sql(query).await.expect(200);
    let row = json!([
        true,
        9_007_199_254_740_993_i64,
        "1.50",
        0.5,
        "Infinity",
        "a\"\n",
        "2030-01-02",
        "2030-01-02T02:04:05.5Z",
        "1 day",
        null
    ]);
    assert_eq!(answer["rows"], json!([row]));
    assert_eq!(answer["columns"][1], json!({"name": "big", "type": "bigint"}));

    let as_strings = send(engine.request(Method::POST, "/v1/sql?bigint=string").body("SELECT 1::bigint, 1")).await;
    assert_eq!(as_strings.expect(200)["rows"], json!([["1", 1]]));
}

#[tokio::test]
async fn a_script_sees_its_own_statements_and_answers_for_the_last() {
    let engine = Engine::with_token(None).await;
    let script = "CREATE TABLE t (n int); INSERT INTO t VALUES (1), (1); INSERT INTO t SELECT n + 1 FROM t;
        CREATE MATERIALIZED VIEW v AS SELECT n FROM t ORDER BY -n; SELECT * FROM v";
    assert_eq!(engine.rows(script).await, json!([[2], [2], [1], [1]]));
    assert_ne!(engine.rows("EXPLAIN v").await, json!([]));
}

#[tokio::test]
async fn a_long_answer_arrives_whole() {
    let engine = Engine::with("CREATE TABLE t (n int)").await;
    engine.csv("t", &(0..300).fold("n".to_owned(), |csv, n| format!("{csv}\n{n}"))).await.expect(200);
    let rows = engine.rows("SELECT a.n, b.n FROM t a, t b ORDER BY 1, 2").await;
    assert_eq!(rows, (0..300).flat_map(|a| (0..300).map(move |b| json!([a, b]))).collect::<serde_json::Value>());
}

#[tokio::test]
async fn a_script_that_fails_applies_nothing() {
    let engine = Engine::with("CREATE TABLE t (n int NOT NULL)").await;
    for (script, code) in [
        ("CREATE TABLE u (n int); CREATE VIEW v AS SELECT * FROM nowhere", "undefined_table"),
        ("CREATE TABLE u (n int); INSERT INTO t VALUES (1); INSERT INTO t VALUES (NULL)", "not_null_violation"),
        ("INSERT INTO t VALUES (1); SELEKT", "syntax_error"),
        ("BEGIN; INSERT INTO t VALUES (1); SELECT 1 / (n - 1) FROM t; COMMIT", "division_by_zero"),
        ("BEGIN; INSERT INTO t VALUES (1)", "bad_request"),
        ("SUBSCRIBE *", "not_supported"),
        (" ; -- nothing", "syntax_error"),
    ] {
        engine.sql(script).await.fails(400, code);
    }
    assert_eq!(engine.rows("SELECT count(*) FROM t").await, json!([[0]]));
    engine.sql("SELECT * FROM u").await.fails(400, "undefined_table");
    engine.sql(&" ".repeat(17 << 20)).await.fails(413, "too_large");
}

#[tokio::test]
async fn definitions_that_race_all_take_effect() {
    let engine = Engine::with_token(None).await;
    let scripts: Vec<_> = (0..8).map(|n| format!("CREATE TABLE t{n} (n int); INSERT INTO t{n} VALUES ({n})")).collect();
    for reply in join_all(scripts.iter().map(|script| engine.sql(script))).await {
        reply.expect(200);
    }
    for n in 0..8 {
        assert_eq!(engine.rows(&format!("SELECT * FROM t{n}")).await, json!([[n]]));
    }
    let rivals = join_all([(); 4].map(|()| engine.sql("CREATE TABLE prize (n int)"))).await;
    assert_eq!(rivals.iter().filter(|reply| reply.status == 200).count(), 1);
}
