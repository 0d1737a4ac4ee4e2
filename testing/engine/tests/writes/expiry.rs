//! Transactions whose rows expire while they are open.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_log::ScriptedClock;
use deltaflow_model::CommitTime;
use deltaflow_tests::server::TestServer;

use crate::pair::ask;

/// 2030-01-01 12:00 UTC.
const NOON: CommitTime = CommitTime(1_893_499_200_000);
/// Row 1 expires at 12:00:30, and row 2 at 13:00.
const SPARSE: &str = "VALUES (1, 0, '2030-01-01 11:00:30'), (2, 0, '2030-01-01 12:00')";
/// A row expires each second until 12:02.
const STREAM: &str =
    "SELECT k, 0, timestamptz '2030-01-01 11:00:10' + k * interval '1 s' FROM generate_series(1, 110) AS k";

/// Runs `statements` at noon on a table with these `rows`, and commits at 12:01. Returns the sum of `n` afterwards, or
/// `None` if the commit had a conflict.
fn commit_a_minute_later(rows: &str, statements: &str) -> Option<i64> {
    let clock = Arc::new(ScriptedClock::new(NOON));
    let server = TestServer::start(2, clock.clone()).unwrap();
    let mut client = server.connect().unwrap();
    let mut other = server.connect().unwrap();
    let schema =
        "CREATE TABLE t (k int PRIMARY KEY, n int, at timestamptz) WITH (event_time = 'at', retention = '1 hour')";
    ask(&mut client, &format!("{schema}; CREATE TABLE u (k int); INSERT INTO t {rows}")).unwrap();
    ask(&mut client, &format!("BEGIN; {statements}")).unwrap();
    clock.set(NOON.saturating_add(Duration::from_mins(1)));
    while ask(&mut other, "SELECT now() >= '2030-01-01 12:01'").unwrap()[0] != "t" {}
    let outcome = client.batch_execute("COMMIT").map_err(|error| assert_eq!(error.code().unwrap().code(), "40001"));
    let sum = other.query_one("SELECT sum(n) FROM t WHERE at > '2030-01-01 11:01:50'", &[]).unwrap().get(0);
    assert!(outcome.is_ok() || sum == 0, "{statements}");
    outcome.ok().map(|()| sum)
}

#[test]
fn no_statement_brings_back_a_row_that_has_expired() {
    for statements in [
        "UPDATE t SET n = n + 1, at = now()",
        "UPDATE t SET n = n + 1, at = now(), k = -k",
        "CREATE TABLE v (k int); UPDATE t SET n = n + 1, at = now()",
        "INSERT INTO t SELECT k, n + 1, now() FROM t",
        "SELECT n FROM t WHERE k = 1 FOR UPDATE; INSERT INTO t VALUES (1, 1, now())",
    ] {
        for rows in [SPARSE, STREAM] {
            assert_eq!(commit_a_minute_later(rows, statements), None, "{statements} of {rows}");
        }
    }
}

#[test]
fn an_upsert_counts_from_zero_for_each_row_that_has_expired() {
    let upsert = "INSERT INTO t SELECT k, 0, now() FROM generate_series(1, 99) AS k
        ON CONFLICT (k) DO UPDATE SET n = t.n + 1, at = excluded.at";
    assert_eq!(commit_a_minute_later(SPARSE, upsert), Some(1));
    assert_eq!(commit_a_minute_later(STREAM, upsert), Some(49));
}

#[test]
fn a_result_that_an_expiry_has_made_untrue_is_not_committed() {
    for statements in [
        "UPDATE t SET n = 1",
        "DELETE FROM t WHERE k = 1 RETURNING k",
        "INSERT INTO t VALUES (1, 1, now()) ON CONFLICT DO NOTHING; INSERT INTO u VALUES (1)",
        "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; SELECT count(*) FROM t; INSERT INTO u VALUES (2)",
    ] {
        assert_eq!(commit_a_minute_later(SPARSE, statements), None, "{statements}");
    }
}

#[test]
fn a_transaction_whose_results_still_hold_acts_on_the_rows_that_are_left() {
    for (statements, sum) in [
        ("SELECT * FROM t; UPDATE t SET n = 1, at = now() WHERE k = 2", 1),
        ("UPDATE t SET n = (SELECT count(*) FROM t) WHERE k = 2", 1),
        ("INSERT INTO t VALUES (1, 7, now()) ON CONFLICT (k) DO UPDATE SET n = t.n + 1, at = excluded.at", 7),
        ("INSERT INTO t VALUES (3, 5, '2020-01-01'); UPDATE t SET at = now() WHERE k = 3", 5),
    ] {
        assert_eq!(commit_a_minute_later(SPARSE, statements), Some(sum), "{statements}");
    }
}

#[test]
fn rows_that_expire_in_a_stream_can_be_changed() {
    for (statements, sum) in [
        ("UPDATE t SET n = 1", 10),
        ("DELETE FROM t WHERE k < 100", 0),
        ("DELETE FROM t WHERE k IN (SELECT k FROM t ORDER BY at LIMIT 2) RETURNING k", 0),
        ("INSERT INTO t SELECT k, n + 1, at FROM t", 10),
        ("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; SELECT count(*) FROM t; INSERT INTO u VALUES (2)", 0),
    ] {
        assert_eq!(commit_a_minute_later(STREAM, statements), Some(sum), "{statements}");
    }
}
