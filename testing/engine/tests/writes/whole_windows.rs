//! An archive's view and a view with `EMIT FINAL` show whole windows or none, whatever a statement does.

use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_log::ScriptedClock;
use deltaflow_model::CommitTime;
use deltaflow_tests::server::TestServer;

use crate::pair::ask;

/// 2030-01-01 12:00 UTC.
const NOON: CommitTime = CommitTime(1_893_499_200_000);
/// One window is sealed, and its first scan expires at 12:00:30.
const SCHEMA: &str = "
    CREATE TABLE scans (hub int, at timestamptz NOT NULL) WITH (append_only = true, event_time = 'at', retention = '3630 seconds');
    INSERT INTO scans VALUES (7, '2030-01-01 11:00'), (7, '2030-01-01 11:05');
    ALTER TABLE scans SET (lateness = '1 minute');
    CREATE TABLE reports (n bigint);
    CREATE MATERIALIZED VIEW recent AS
        SELECT window_start, hub, count(*) AS n FROM TUMBLE(scans, at, '10 minutes') GROUP BY window_start, window_end, hub";

fn start() -> (Arc<ScriptedClock>, TestServer) {
    let clock = Arc::new(ScriptedClock::new(NOON));
    let server = TestServer::start(2, clock.clone()).unwrap();
    let mut client = server.connect().unwrap();
    SCHEMA.split(';').for_each(|statement| client.batch_execute(statement).unwrap());
    client.batch_execute("CREATE SINK totals FROM recent INTO ARCHIVE; ALTER SINK totals PAUSE").unwrap();
    (clock, server)
}

#[test]
fn a_transaction_that_began_before_a_window_expired_is_shown_no_part_of_it() {
    let (clock, server) = start();
    let mut other = server.connect().unwrap();
    let views = "
        CREATE VIEW billed AS SELECT window_start, hub, count(*) AS n
            FROM TUMBLE(scans, at, '10 minutes') GROUP BY window_start, window_end, hub EMIT FINAL;
        CREATE VIEW of_billed AS SELECT * FROM billed WHERE window_start < now();
        CREATE VIEW of_totals AS SELECT * FROM totals WHERE window_start < now();
        CREATE INDEX ON scans (hub)";
    other.batch_execute(views).unwrap();
    other.batch_execute("ALTER TABLE scans ADD note text").unwrap();
    let mut readers = Vec::new();
    for view in ["totals", "of_totals", "billed", "of_billed"] {
        for query in [
            format!("SELECT n FROM {view}"),
            format!("SELECT n FROM {view} WHERE hub = 7"),
            format!("SELECT n FROM (VALUES (7)) AS hubs (id), LATERAL (SELECT n FROM {view} WHERE hub = id) AS its"),
            format!("INSERT INTO reports SELECT n FROM {view} RETURNING n"),
        ] {
            let mut reader = server.connect().unwrap();
            assert_eq!(ask(&mut reader, &query).unwrap()[0], "2", "{query}");
            ask(&mut reader, "BEGIN; SELECT count(*), now() FROM scans").unwrap();
            readers.push((reader, view.ends_with("totals"), query));
        }
    }
    clock.set(NOON.saturating_add(Duration::from_secs(40)));
    let deadline = Instant::now() + Duration::from_secs(120);
    while ask(&mut other, "SELECT count(*) FROM scans").unwrap()[0] != "1" {
        assert!(Instant::now() < deadline, "the first scan expires");
    }
    assert!(ask(&mut other, "SELECT n FROM totals WHERE hub = 8").is_err(), "it fails even if it has no row");
    for (mut reader, is_archive, query) in readers {
        match reader.query(&query, &[]) {
            Ok(rows) => assert!(!is_archive && rows.is_empty(), "{query}"),
            Err(error) => assert!(is_archive && format!("{error:?}").contains("is behind"), "{query}: {error:?}"),
        }
    }
}

#[test]
fn a_repeatable_read_shows_the_windows_that_were_final_at_its_snapshot_until_their_rows_expire() {
    let (clock, server) = start();
    let [mut other, mut reader] = [(); 2].map(|()| server.connect().unwrap());
    let billed = "CREATE VIEW billed AS SELECT window_start, count(*) AS n
        FROM TUMBLE(scans, at, '10 seconds') GROUP BY window_start, window_end EMIT FINAL";
    ask(&mut other, billed).unwrap();
    ask(&mut other, "INSERT INTO scans VALUES (7, '2030-01-01 11:59:05')").unwrap();
    ask(&mut reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE reports").unwrap();
    let mut pass = |seconds, query, expected| {
        clock.set(NOON.saturating_add(Duration::from_secs(seconds)));
        let deadline = Instant::now() + Duration::from_secs(120);
        while ask(&mut other, query).unwrap()[0] != expected {
            assert!(Instant::now() < deadline, "{query}");
        }
    };
    pass(15, "SELECT sum(n) FROM billed", "3");
    assert_eq!(ask(&mut reader, "SELECT sum(n) FROM billed").unwrap()[0], "2");
    assert_eq!(ask(&mut reader, "SELECT sum(n) FROM totals").unwrap()[0], "3");
    pass(40, "SELECT count(*) FROM scans", "2");
    assert_eq!(ask(&mut reader, "SELECT sum(n) FROM billed"), Err("40001".into()));
}

#[test]
fn nothing_may_mislead_the_view_of_an_archive_even_once_its_sink_is_dropped() {
    let (_clock, server) = start();
    let mut client = server.connect().unwrap();
    let mut outcome = |statement: &str| format!("{:?}", client.batch_execute(statement));
    assert!(outcome("PURGE FROM totals_progress WHERE true").contains("read-only"));
    assert!(outcome("CREATE OR REPLACE VIEW totals AS TABLE totals_archive").contains("defines it"));
    assert_eq!(outcome("DROP SINK totals"), "Ok(())");
    for statement in ["PURGE FROM totals_progress WHERE true", "TRUNCATE totals_progress"] {
        assert!(outcome(statement).contains("read-only"), "{statement}");
    }
    let shorter = "ALTER TABLE scans SET (retention = '58 minutes')";
    assert!(outcome(shorter).contains("relies on its retention"));
    assert_eq!(outcome("ALTER VIEW totals RENAME TO former"), "Ok(())");
    assert!(outcome(shorter).contains("relies on its retention"));
    for statement in ["ALTER TABLE totals_archive SET (retention = '1 day')", "DROP VIEW former", shorter] {
        assert_eq!(outcome(statement), "Ok(())", "{statement}");
    }
}
