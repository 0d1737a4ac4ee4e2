//! Reads and transactions on a table that loses a row in every millisecond, so that an answer is true at only one time.

use serde_json::json;
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::client::Client;
use crate::restart::launch;

/// Row `k` leaves at the Unix time of `k` milliseconds: `scans` by the retention, and `open_holds` by `now()`.
const SCHEMA: &str = "
    CREATE TABLE holds (k bigint, n int, at timestamptz);
    CREATE MATERIALIZED VIEW open_holds AS SELECT k FROM holds WHERE at > now() - interval '1 hour';
    CREATE TABLE scans (k bigint PRIMARY KEY, n int, at timestamptz) WITH (event_time = 'at', retention = '1 hour');
    CREATE MATERIALIZED VIEW oldest AS SELECT min(k) AS k FROM scans;
    CREATE TABLE notes (k bigint)";
/// Enough rows for five minutes.
const ROWS: &str = "SELECT (extract(epoch FROM now()) * 1000)::bigint + i, 0, now() + (i - 3600000) * interval '1 ms'
    FROM generate_series(1, 300000) AS i";

async fn serve_with_rows_in(table: &str) -> (Child, Client, TempDir) {
    let data = TempDir::new().unwrap();
    let (child, client) = launch(Command::new(env!("CARGO_BIN_EXE_deltaflow")), data.path()).await;
    client.sql(&format!("{SCHEMA}; INSERT INTO {table} {ROWS}")).await.expect(200);
    (child, client, data)
}

/// Runs a `script` that returns the key of the oldest row, which must be the row that expires just after the stamp.
async fn finds_the_next_row(client: &Client, script: &str) {
    let reply = client.sql(script).await;
    assert_eq!(reply.expect(200)["rows"], json!([[reply.time() + 1]]), "{script}");
}

#[tokio::test]
async fn statements_commit_and_are_true_at_their_stamps() {
    let (_child, client, _data) = serve_with_rows_in("scans").await;
    for script in [
        "UPDATE scans SET n = 1 WHERE k = (SELECT min(k) FROM scans) RETURNING k",
        "DELETE FROM scans WHERE k IN (SELECT k FROM scans ORDER BY at LIMIT 1) RETURNING k",
        "CREATE TABLE other (k int); UPDATE scans SET n = 2 WHERE k = (SELECT k FROM oldest) RETURNING k",
        "INSERT INTO notes SELECT k FROM oldest FOR UPDATE RETURNING k",
        "UPDATE scans SET at = now() WHERE k = (SELECT k FROM oldest) RETURNING k",
    ] {
        finds_the_next_row(&client, script).await;
    }
    client.sql("UPDATE scans SET at = now() WHERE k % 10 = 0").await.expect(200);
}

#[tokio::test]
async fn a_view_of_the_clock_is_read_as_of_the_stamp() {
    let (_child, client, _data) = serve_with_rows_in("holds").await;
    finds_the_next_row(&client, "DELETE FROM holds WHERE k = (SELECT min(k) FROM open_holds) RETURNING k").await;
}

#[tokio::test]
async fn a_read_between_two_ticks_is_true_at_the_time_that_it_states() {
    let (_child, client, _data) = serve_with_rows_in("scans").await;
    let first = client.get("/v1/views/oldest").await.time();
    client.sql("INSERT INTO notes VALUES (1)").await.expect(200);
    let last = client.sql("INSERT INTO notes VALUES (2)").await.time();
    for asked in [first, first + 1, first.midpoint(last), last - 1, last] {
        let reply = client.get(&format!("/v1/views/oldest?as_of={asked}")).await;
        assert_eq!(reply.expect(200)["rows"], json!([[reply.time() + 1]]));
        assert!((if asked == last { last } else { first }..=asked).contains(&reply.time()));
    }
}

#[tokio::test]
async fn a_row_that_a_statement_excludes_fails_it_at_no_stamp() {
    let (_child, client, _data) = serve_with_rows_in("scans").await;
    let schema = "INSERT INTO scans VALUES (1, 5, now()); INSERT INTO notes VALUES (1);
        CREATE MATERIALIZED VIEW noted AS SELECT k, n FROM scans JOIN notes USING (k)";
    client.sql(schema).await.expect(200);
    for keys in [
        "SELECT k FROM notes WHERE k IN (SELECT k FROM scans WHERE 10 / n = 2)",
        "SELECT k FROM noted WHERE 10 / n = 2",
        "SELECT notes.k FROM notes JOIN noted ON 5 / n = notes.k",
    ] {
        let update = format!("UPDATE scans SET n = 5 WHERE k IN ({keys}) RETURNING k");
        assert_eq!(client.rows(&update).await, json!([[1]]), "{keys}");
    }
}
