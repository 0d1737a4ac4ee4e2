//! Subscribers that resume from before a view was built again.

use serde_json::{Value, json};

use crate::client::{Client, Engine};

const SCHEMA: &str = "CREATE TABLE t (n int); INSERT INTO t VALUES (1); CREATE TABLE u (n int);
    CREATE MATERIALIZED VIEW v AS TABLE t; CREATE MATERIALIZED VIEW other AS TABLE u";

/// Runs a statement, and returns a time at which `v` has been read since.
async fn read_after(engine: &Client, statement: &str) -> u64 {
    engine.sql(statement).await.expect(200);
    engine.get("/v1/views/v").await.time()
}

#[tokio::test]
async fn a_subscriber_resumes_across_a_replacement_and_misses_no_change() {
    for (replacement, difference, later) in [
        ("TRUNCATE t", json!([[-1, [1]]]), 3),
        ("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT 10 * n AS n FROM t", json!([[-1, [1]], [1, [10]]]), 30),
    ] {
        let engine = Engine::with(SCHEMA).await;
        let place = read_after(&engine, "SELECT 1").await;
        read_after(&engine, "INSERT INTO t VALUES (2)").await;
        read_after(&engine, "DELETE FROM t WHERE n = 2").await;
        read_after(&engine, "INSERT INTO u VALUES (7)").await;
        read_after(&engine, replacement).await;
        let end = read_after(&engine, "INSERT INTO t VALUES (3)").await;

        let lines = engine.subscribe(&format!("views=v,other&after={place}")).await.changes_through(end).await;
        let changes = Value::from_iter(lines.as_array().unwrap().iter().map(|line| line["changes"].clone()));
        assert_eq!(changes, json!([[[1, [2]]], [[-1, [2]]], [[1, [7]]], difference, [[1, [later]]]]));
    }
}

#[tokio::test]
async fn a_purge_of_another_table_keeps_nobody_from_resuming_across_a_replacement() {
    for statements in [["TRUNCATE t", "PURGE FROM u WHERE n = 7"], ["PURGE FROM u WHERE n = 7", "TRUNCATE t"]] {
        let engine = Engine::with(SCHEMA).await;
        let place = read_after(&engine, "INSERT INTO u VALUES (7)").await;
        read_after(&engine, statements[0]).await;
        let end = read_after(&engine, statements[1]).await;
        let lines = engine.subscribe(&format!("views=v&after={place}")).await.changes_through(end).await;
        let changes = Value::from_iter(lines.as_array().unwrap().iter().map(|line| line["changes"].clone()));
        assert_eq!(changes, json!([[[-1, [1]]]]));
    }
}

#[tokio::test]
async fn nobody_resumes_across_a_purge_other_columns_or_two_replacements() {
    for statements in [
        &["PURGE FROM t WHERE n = 1"][..],
        &["TRUNCATE t", "PURGE FROM t WHERE n = 1"],
        &["CREATE OR REPLACE MATERIALIZED VIEW v AS TABLE u", "PURGE FROM t WHERE n = 1"],
        &["CREATE OR REPLACE MATERIALIZED VIEW v AS TABLE u", "TRUNCATE t", "PURGE FROM t WHERE n = 1"],
        &["CREATE OR REPLACE MATERIALIZED VIEW v AS TABLE u", "PURGE FROM u WHERE n = 7"],
        &["TRUNCATE t", "INSERT INTO t VALUES (2)", "TRUNCATE t"],
        &["CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT n, n AS m FROM t"],
        &["DROP MATERIALIZED VIEW v; CREATE MATERIALIZED VIEW v AS TABLE t"],
    ] {
        let engine = Engine::with(SCHEMA).await;
        let place = read_after(&engine, "INSERT INTO u VALUES (7)").await;
        for statement in statements {
            read_after(&engine, statement).await;
        }
        engine.get(&format!("/v1/subscribe?views=v&after={place}")).await.fails(410, "history_gone");
    }
}

#[tokio::test]
async fn a_role_gets_no_rows_of_a_view_that_was_replaced_before_its_grant() {
    let engine = Engine::with_token(Some("the-owners-token-of-this-test")).await;
    let owner = engine.bearing("the-owners-token-of-this-test");
    owner.sql(SCHEMA).await.expect(200);
    owner.sql("CREATE ROLE watcher").await.expect(200);
    let secret = owner.rows("CREATE TOKEN screen FOR ROLE watcher").await;
    let place = read_after(&owner, "INSERT INTO u VALUES (7)").await;
    read_after(&owner, "TRUNCATE t").await;
    read_after(&owner, "GRANT SELECT ON v TO watcher").await;

    let resume = format!("views=v&after={place}");
    let screen = engine.bearing(secret[0][1].as_str().unwrap());
    screen.get(&format!("/v1/subscribe?{resume}")).await.fails(410, "history_gone");
}
