//! Transactions whose rows expire while they are open.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use deltaflow_log::ScriptedClock;
use deltaflow_model::CommitTime;
use deltaflow_tests::server::TestServer;

use crate::pair::{ask, sqlstate};

/// 2030-01-01 12:00 UTC.
const NOON: CommitTime = CommitTime(1_893_499_200_000);
/// Row 1 expires at 12:00:30, and row 2 at 13:00.
const SPARSE: &str = "VALUES (1, 0, '2030-01-01 11:00:30'), (2, 0, '2030-01-01 12:00')";
/// A row expires each second until 12:02.
const STREAM: &str =
    "SELECT k, 0, timestamptz '2030-01-01 11:00:10' + k * interval '1 s' FROM generate_series(1, 110) AS k";
const SERIALIZABLE: &str = "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE";

/// A server whose clock stands at noon, with a table `t` that keeps its rows for an hour.
struct Depot {
    client: postgres::Client,
    other: postgres::Client,
    clock: Arc<ScriptedClock>,
    server: TestServer,
}

impl Depot {
    fn with(rows: &str) -> Self {
        let clock = Arc::new(ScriptedClock::new(NOON));
        let server = TestServer::start(2, clock.clone()).unwrap();
        let mut depot = Self { client: server.connect().unwrap(), other: server.connect().unwrap(), clock, server };
        depot.run(&format!(
            "CREATE TABLE t (k int PRIMARY KEY, n int, at timestamptz) WITH (event_time = 'at', retention = '1 hour');
            CREATE MATERIALIZED VIEW keys AS SELECT k FROM t; CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM keys;
            CREATE TABLE u (k int); INSERT INTO t {rows}"
        ));
        depot
    }

    fn run(&mut self, statements: &str) -> Vec<String> {
        ask(&mut self.client, statements).unwrap()
    }

    fn wait_a_minute(&mut self) {
        self.wait(60);
    }

    /// Moves the clock to so many `seconds` after noon.
    fn wait(&mut self, seconds: u64) {
        self.clock.set(NOON.saturating_add(Duration::from_secs(seconds)));
        let question = format!("SELECT now() >= timestamptz '2030-01-01 12:00' + interval '{seconds} s'");
        let has_passed = |_| ask(&mut self.other, &question).unwrap()[0] == "t";
        let began = Instant::now();
        assert!((0..).take_while(|_| began.elapsed() < Duration::from_mins(1)).any(has_passed));
    }

    /// Runs `statements` at noon, and commits at 12:01. Returns the sum of `n` afterwards, or `None` if the commit had a
    /// conflict.
    fn commit_a_minute_later(&mut self, statements: &str) -> Option<i64> {
        self.run(&format!("BEGIN; {statements}"));
        self.wait_a_minute();
        let outcome = self.client.batch_execute("COMMIT").map_err(|error| assert_eq!(sqlstate(error), "40001"));
        let sum = self.other.query_one("SELECT sum(n) FROM t WHERE at > '2030-01-01 11:01:50'", &[]).unwrap().get(0);
        assert!(outcome.is_ok() || sum == 0, "{statements}");
        outcome.ok().map(|()| sum)
    }
}

fn commit_a_minute_later(rows: &str, statements: &str) -> Option<i64> {
    Depot::with(rows).commit_a_minute_later(statements)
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
        for rows in [SPARSE, STREAM] {
            assert_eq!(commit_a_minute_later(rows, statements), None, "{statements} of {rows}");
        }
    }
}

#[test]
fn a_transaction_whose_results_still_hold_acts_on_the_rows_that_are_left() {
    for (statements, sum) in [
        ("SELECT * FROM t; UPDATE t SET n = 1, at = now() WHERE k = 2", 1),
        ("UPDATE t SET n = (SELECT count(*) FROM t) WHERE k = 2", 1),
        ("INSERT INTO t VALUES (1, 7, now()) ON CONFLICT (k) DO UPDATE SET n = t.n + 1, at = excluded.at", 7),
        ("INSERT INTO t VALUES (3, 5, '2020-01-01'); UPDATE t SET at = now() WHERE k = 3", 0),
    ] {
        assert_eq!(commit_a_minute_later(SPARSE, statements), Some(sum), "{statements}");
    }
}

#[test]
fn a_row_counts_whether_it_is_returned_hides_another_or_is_behind_views() {
    for query in [
        "TABLE keys",
        "SELECT k FROM keys WHERE k = 1",
        "TABLE total",
        "SELECT v.k FROM (VALUES (1)) AS v (k) LEFT JOIN t USING (k) WHERE t.n IS NULL",
        "SELECT k FROM t ORDER BY at OFFSET 1 LIMIT 1",
        "SELECT k FROM (SELECT k FROM t ORDER BY at LIMIT 1) AS oldest WHERE k > 1",
    ] {
        for rows in [SPARSE, STREAM] {
            let statements = format!("{SERIALIZABLE}; {query}; INSERT INTO u VALUES (1)");
            assert_eq!(commit_a_minute_later(rows, &statements), None, "{query} of {rows}");
        }
    }
}

#[test]
fn a_read_counts_once_a_later_statement_makes_it_matter() {
    for statements in [
        "INSERT INTO u SELECT k FROM t; DELETE FROM t WHERE k = 0",
        "INSERT INTO u SELECT k FROM t WHERE k = 1; DELETE FROM t WHERE k = 0",
        "INSERT INTO u SELECT k FROM keys; TRUNCATE t",
        "CREATE TABLE v AS TABLE keys; DELETE FROM t WHERE k = 0",
        "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; TABLE total; INSERT INTO u VALUES (2)",
    ] {
        assert_eq!(commit_a_minute_later(SPARSE, statements), None, "{statements}");
    }
}

#[test]
fn a_view_of_the_clock_is_true_at_the_stamp() {
    for (query, sum) in [("TABLE recent", None), ("TABLE stale", None), ("SELECT FROM recent WHERE k = 2", Some(0))] {
        let mut depot = Depot::with(SPARSE);
        depot.run(
            "CREATE TABLE v AS TABLE t;
            CREATE MATERIALIZED VIEW recent AS SELECT k FROM v WHERE at > now() - interval '1 hour';
            CREATE MATERIALIZED VIEW stale AS SELECT k FROM v EXCEPT TABLE recent",
        );
        let statements = format!("{SERIALIZABLE}; {query}; INSERT INTO u VALUES (1)");
        assert_eq!(depot.commit_a_minute_later(&statements), sum, "{query}");
    }
}

#[test]
fn statements_see_the_retention_that_their_transaction_has_set() {
    let shorten = "ALTER TABLE t SET (retention = '30 minutes')";
    for script in [
        format!("{shorten}; UPDATE t SET at = now()"),
        format!("UPDATE t SET n = 1; {shorten}; UPDATE t SET at = now()"),
        format!("{shorten}; INSERT INTO t SELECT k, 0, now() FROM keys"),
        format!("{shorten}; ALTER TABLE t ADD CHECK (k > 1)"),
    ] {
        let mut depot = Depot::with(SPARSE);
        depot.run(&script);
        assert_eq!(depot.run("TABLE keys")[0], "2", "{script}");
    }
}

#[test]
fn a_repeatable_read_is_repeated_or_refused_after_an_expiry() {
    let mut depot = Depot::with(SPARSE);
    depot.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t");
    depot.wait_a_minute();
    assert_eq!(depot.run("TABLE total")[0], "2");
    let error = depot.client.batch_execute("SELECT count(*) FROM t").unwrap_err();
    assert_eq!(error.code().unwrap().code(), "40001");
}

/// A read searches its tables for rows that expire, one by one, before it takes the snapshot. The row comes while some of
/// the readers are between their search of `t` and that.
#[test]
fn a_repeatable_read_notices_the_expiry_of_a_row_that_came_just_before_its_snapshot() {
    let mut depot = Depot::with("VALUES (2, 0, now())");
    let mut query = "SELECT (SELECT count(*) FROM t)".to_owned();
    for n in 0..8 {
        depot.run(&format!("CREATE TABLE t{n} (at timestamptz) WITH (event_time = 'at', retention = '1 hour')"));
        query += &format!(" + (SELECT count(*) FROM t{n})");
    }
    let first_read = format!("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; {query}");
    let (polled, polls) = std::sync::mpsc::channel();
    let readers = [(); 4].map(|()| {
        let mut reader = depot.server.connect().unwrap();
        let first_read = first_read.clone();
        let polled = polled.clone();
        std::thread::spawn(move || {
            while ask(&mut reader, &first_read).unwrap()[0] == "1" {
                polled.send(()).unwrap();
            }
            reader
        })
    });
    polls.recv_timeout(Duration::from_mins(5)).unwrap();
    depot.run("SELECT count(*) FROM t0");
    depot.run("INSERT INTO t VALUES (1, 0, '2030-01-01 11:00:30')");
    let readers = readers.map(|reader| reader.join().unwrap());
    depot.wait_a_minute();
    for mut reader in readers {
        assert_eq!(ask(&mut reader, &query), Err("40001".into()));
    }
}

#[test]
fn a_transaction_does_not_commit_on_an_expired_row_that_a_lagging_view_still_has() {
    (0..8).for_each(|_| expire_beneath_a_lagging_view());
}

/// Row 1 expires while some of the readers search the view's tables, and the view takes a while to retract it.
fn expire_beneath_a_lagging_view() {
    let mut depot = Depot::with(SPARSE);
    let mut parts = Vec::from_iter((0..8).map(|n| {
        depot.run(&format!("CREATE TABLE t{n} (at timestamptz) WITH (event_time = 'at', retention = '1 hour')"));
        format!("(SELECT count(*) FROM t{n})")
    }));
    let costly = "(SELECT count(DISTINCT md5(concat(k, a, '-', b))) FROM t, generate_series(1, 500) a, generate_series(1, 1000) b WHERE k = 1)";
    parts.insert(4, costly.into());
    depot.run(&format!("CREATE MATERIALIZED VIEW slow AS SELECT {} > 0", parts.join(" + ")));
    depot.run("TABLE slow");
    let has_expired = AtomicBool::new(false);
    let readers = std::thread::scope(|scope| {
        let readers = [(); 6].map(|()| {
            let mut reader = depot.server.connect().unwrap();
            depot.run("SELECT count(*) FROM t0");
            let has_expired = &has_expired;
            scope.spawn(move || {
                loop {
                    let seen = ask(&mut reader, "ROLLBACK; BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE slow").unwrap();
                    if has_expired.load(SeqCst) {
                        return (reader, seen[0] == "t");
                    }
                }
            })
        });
        has_expired.store(true, SeqCst);
        depot.wait_a_minute();
        readers.map(|reader| reader.join().unwrap())
    });
    for (mut reader, has_seen_row) in readers {
        let outcome = ask(&mut reader, &format!("INSERT INTO u VALUES ({}); COMMIT", i32::from(has_seen_row)));
        assert_eq!(outcome.err().as_deref(), has_seen_row.then_some("40001"));
    }
}

#[test]
fn a_repeatable_read_outlasts_the_rows_that_it_leaves_out() {
    for from in ["t", "(VALUES (0)) v (n) JOIN t USING (n)", "(SELECT at, k FROM t) s LEFT JOIN u USING (k)"] {
        let mut depot = Depot::with(SPARSE);
        let report = &format!("SELECT count(*) FROM {from} WHERE at > now() - interval '10 minutes'");
        depot.run(&format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {report}"));
        depot.wait_a_minute();
        assert_eq!(depot.run(report)[0], "1");
    }
}

#[test]
fn a_tables_own_filter_does_not_fail_on_an_expiring_row_that_a_join_excludes() {
    let mut depot = Depot::with(SPARSE);
    depot.run("UPDATE t SET n = 5 WHERE k = 2; INSERT INTO u VALUES (2)");
    depot.run(&format!("BEGIN; {SERIALIZABLE}"));
    assert_eq!(depot.run("DELETE FROM u WHERE k IN (SELECT k FROM t WHERE 10 / n = 2) RETURNING k")[0], "2");
    depot.run("COMMIT");
}

#[test]
fn a_repeatable_read_of_a_view_of_the_clock_stays_the_same_for_tens_of_thousands_of_rows() {
    let mut depot = Depot::with(SPARSE);
    depot
        .run("CREATE TABLE offers AS SELECT k, now() + k * interval '10 ms' AS until FROM generate_series(1, 40000) k");
    depot.run("CREATE MATERIALIZED VIEW valid AS SELECT k FROM offers WHERE until > now()");
    depot.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
    let first = depot.run("SELECT count(*) FROM valid");
    depot.wait(20);
    assert_eq!(depot.run("SELECT count(*) FROM valid"), first);
}

#[test]
fn a_repeatable_read_is_refused_if_time_has_changed_what_no_history_can_answer() {
    let reads = [
        ("SELECT count(*) FROM t", None),
        ("SELECT count(*) FROM t WHERE k = 1", None),
        ("SELECT count(*) FROM keys LEFT JOIN u USING (k)", None),
        ("SELECT count(*) FROM valid", None),
        ("SELECT count(*) FROM t WHERE at > '2030-01-01 11:30'", Some("1")),
        ("SELECT count(*) FROM young", Some("1")),
        ("SELECT count(*) FROM copied, young", Some("1")),
        ("SELECT count(*) FROM lasting", Some("60000")),
    ];
    let mut depot = Depot::with(SPARSE);
    depot.run(
        "CREATE TABLE young (at timestamptz) WITH (event_time = 'at', retention = '1 hour');
        CREATE MATERIALIZED VIEW copied AS TABLE young;
        CREATE VIEW many AS SELECT at FROM young, generate_series(1, 300) a, generate_series(1, 200) b;
        CREATE MATERIALIZED VIEW valid AS SELECT at FROM many WHERE at > now() - interval '30 s';
        CREATE MATERIALIZED VIEW lasting AS SELECT at FROM many WHERE at > now() - interval '30 min';
        INSERT INTO young VALUES (now())",
    );
    depot.run("SELECT count(*) FROM valid; SELECT count(*) FROM lasting; TABLE copied");
    let mut readers = reads.map(|_| depot.server.connect().unwrap());
    for reader in &mut readers {
        ask(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT n FROM t WHERE k = 2").unwrap();
    }
    depot.wait(40);
    for (reader, (query, count)) in readers.iter_mut().zip(reads) {
        let answer = ask(reader, query).map(|rows| rows[0].clone());
        assert_eq!(answer, count.map(String::from).ok_or("40001".into()), "{query}");
    }
}

#[test]
fn a_transaction_does_not_rely_on_rows_of_its_own_that_have_expired() {
    let mut depot = Depot::with("VALUES (2, 0, now())");
    depot.run("BEGIN; INSERT INTO t VALUES (3, 0, '2030-01-01'); UPDATE t SET at = '2030-01-01' WHERE k = 2");
    assert_eq!(depot.run("TABLE total")[0], "0");
    depot.run("INSERT INTO t VALUES (3, 0, now()) ON CONFLICT DO NOTHING; COMMIT");
    assert_eq!(depot.run("SELECT k FROM t"), ["3", "~1"]);
    let count = format!("{SERIALIZABLE}; INSERT INTO t VALUES (4, 0, '2030-01-01 11:00:30'); SELECT count(*) FROM t");
    assert_eq!(depot.commit_a_minute_later(&count), None);
}

#[test]
fn a_transaction_cannot_bring_back_the_rows_that_its_retention_has_hidden() {
    let mut depot = Depot::with(SPARSE);
    for first in ["ALTER TABLE t SET (retention = '1 minute')", "INSERT INTO t VALUES (3, 0, '2030-01-01')"] {
        let script = format!("{first}; DELETE FROM t; ALTER TABLE t SET (retention = '1 day')");
        assert_eq!(ask(&mut depot.client, &script), Err("0A000".into()));
    }
}
