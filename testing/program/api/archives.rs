//! Archives that have fallen behind while their tables were altered.

use std::time::{Duration, Instant};

use deltaflow_tests::wait_while;
use serde_json::{Value, json};

use crate::client::{Engine, NOON};
use crate::live::skip;

#[tokio::test]
async fn an_archive_keeps_the_rows_that_expired_before_its_table_got_other_retentions_and_a_column() {
    let engine = Engine::with(
        "CREATE TABLE t (at timestamptz NOT NULL)
           WITH (append_only = true, event_time = 'at', lateness = '2 seconds', retention = '20 seconds');
         CREATE MATERIALIZED VIEW w AS
           SELECT window_start, count(*) AS n FROM TUMBLE(t, at, '1 second') GROUP BY window_start, window_end;
         CREATE SINK a FROM w INTO ARCHIVE",
    )
    .await;
    engine.sql("ALTER SINK a PAUSE").await.expect(200);
    engine.sql("INSERT INTO t SELECT now() + g * interval '1 second' FROM generate_series(0, 9) g").await.expect(200);
    for alteration in ["SET (retention = '40 seconds')", "SET (retention = '30 seconds')", "ADD COLUMN note text"] {
        skip(&engine, &engine, 25).await;
        engine.sql(&format!("ALTER TABLE t {alteration}")).await.expect(200);
    }

    engine.sql("ALTER SINK a RESUME").await.expect(200);
    let deadline = Instant::now() + Duration::from_secs(120);
    while engine.sql("TABLE a").await.status != 200 {
        assert!(Instant::now() < deadline, "the archive did not catch up");
        skip(&engine, &engine, 1).await;
    }
    assert_eq!(engine.rows("SELECT sum(n)::int FROM a").await, json!([[10]]));
}

/// Waits until `query`, which reads a view of all windows, is answered.
async fn once_caught_up(engine: &Engine, query: &str) -> Value {
    let deadline = Instant::now() + Duration::from_secs(120);
    loop {
        let reply = engine.sql(query).await;
        if reply.status == 200 {
            return reply.expect(200)["rows"].take();
        }
        assert!(Instant::now() < deadline, "the archive did not catch up: {}", reply.text);
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// An engine at noon, whose archive `a` of the minutes of `t` has run and is paused. `t` has a row at 12:00 and at 12:01.
async fn paused_archive(retention: &str) -> Engine {
    let engine = Engine::with(&format!(
        "CREATE TABLE t (id int, at timestamptz NOT NULL)
           WITH (append_only = true, event_time = 'at', lateness = '1 minute', retention = '{retention}');
         CREATE MATERIALIZED VIEW w AS
           SELECT window_start, count(*) AS n FROM TUMBLE(t, at, '1 minute') GROUP BY window_start, window_end;
         CREATE SINK a FROM w INTO ARCHIVE"
    ))
    .await;
    while engine.rows("TABLE a_progress").await == json!([]) {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    engine.sql("ALTER SINK a PAUSE").await.expect(200);
    engine.sql("INSERT INTO t VALUES (1, now()), (2, now() + interval '1 minute')").await.expect(200);
    engine
}

async fn session(engine: &Engine) -> tokio_postgres::Client {
    let options = format!("host={} port={} user=test", engine.server.pg.ip(), engine.server.pg.port());
    let (session, connection) = tokio_postgres::connect(&options, tokio_postgres::NoTls).await.unwrap();
    tokio::spawn(connection);
    session
}

#[tokio::test]
async fn a_constraint_that_commits_as_a_window_begins_to_expire_loses_no_window() {
    let engine = paused_archive("5 minutes").await;
    let session = session(&engine).await;
    skip(&engine, &engine, 150).await;
    session.batch_execute("BEGIN; ALTER TABLE t ADD CHECK (id > 0)").await.unwrap();

    // The next window is that of 11:58. Unless another tick comes first, the table is made anew in the last millisecond
    // in which that is whole, and gets its rows in the one after.
    let time = NOON.saturating_add(Duration::from_millis(180_000 - 2));
    engine.clock.set(time);
    wait_while!(engine.sql("SELECT count(*) FROM t").await.time() < time.0);
    session.batch_execute("COMMIT").await.unwrap();
    engine.sql("ALTER SINK a RESUME").await.expect(200);
    assert_eq!(once_caught_up(&engine, "SELECT sum(n)::int FROM a").await, json!([[2]]));
}

#[tokio::test]
async fn a_constraint_is_not_added_until_an_archive_has_the_windows_that_have_expired() {
    let engine = paused_archive("5 minutes").await;
    skip(&engine, &engine, 600).await;
    for alteration in ["ADD CHECK (id > 0)", "ALTER id SET NOT NULL"] {
        let reply = engine.sql(&format!("ALTER TABLE t {alteration}")).await;
        assert!(reply.status != 200 && reply.text.contains("is behind"), "{}", reply.text);
    }

    engine.sql("ALTER SINK a RESUME").await.expect(200);
    once_caught_up(&engine, "TABLE a").await;
    engine.sql("ALTER TABLE t ADD CHECK (id > 0)").await.expect(200);
    assert_eq!(once_caught_up(&engine, "SELECT sum(n)::int FROM a").await, json!([[2]]));
}

#[tokio::test]
async fn an_archive_has_the_history_that_a_retention_of_the_same_transaction_expires() {
    let engine = Engine::with(
        "CREATE TABLE t (at timestamptz NOT NULL) WITH (append_only = true, event_time = 'at');
         INSERT INTO t SELECT now() - hours * interval '1 hour' FROM generate_series(1, 100) hours",
    )
    .await;
    for script in [
        "ALTER TABLE t SET (lateness = '6 hours')",
        "CREATE MATERIALIZED VIEW w AS SELECT window_start FROM TUMBLE(t, at, '1 hour')",
        "CREATE SINK a FROM w INTO ARCHIVE; ALTER TABLE t SET (retention = '8 hours')",
    ] {
        engine.sql(script).await.expect(200);
    }
    skip(&engine, &engine, 1).await;
    assert_eq!(once_caught_up(&engine, "SELECT count(*)::int FROM a").await, json!([[100]]));
}

#[tokio::test]
async fn windows_that_a_former_retention_expired_are_an_error_and_not_a_gap() {
    let engine = paused_archive("1 hour").await;
    engine.sql("ALTER TABLE t SET (retention = '5 minutes')").await.expect(200);
    skip(&engine, &engine, 600).await;
    for retention in ["1 hour", "2 hours"] {
        engine.sql(&format!("ALTER TABLE t SET (retention = '{retention}')")).await.expect(200);
        let reply = engine.sql("TABLE a").await;
        assert!(reply.text.contains("is behind"), "{}", reply.text);
    }
    engine.sql("ALTER SINK a RESUME").await.expect(200);
    assert_eq!(once_caught_up(&engine, "SELECT sum(n)::int FROM a").await, json!([[2]]));
}

#[tokio::test]
async fn windows_that_expire_before_a_longer_retention_commits_are_an_error_and_not_a_gap() {
    let engine = paused_archive("1 hour").await;
    engine.sql("ALTER TABLE t SET (retention = '5 minutes')").await.expect(200);
    let session = session(&engine).await;
    session.batch_execute("BEGIN; ALTER TABLE t SET (retention = '1 hour')").await.unwrap();
    skip(&engine, &engine, 600).await;
    session.batch_execute("COMMIT").await.unwrap();
    let reply = engine.sql("TABLE a").await;
    assert!(reply.text.contains("is behind"), "{}", reply.text);
}

#[tokio::test]
async fn an_archive_that_waits_for_a_longer_lateness_is_not_behind() {
    let engine = paused_archive("1 hour").await;
    for limits in ["retention = '5 minutes'", "retention = '1 hour'", "lateness = '30 minutes'"] {
        engine.sql(&format!("ALTER TABLE t SET ({limits})")).await.expect(200);
    }
    skip(&engine, &engine, 600).await;
    assert_eq!(engine.rows("SELECT sum(n)::int FROM a").await, json!([[2]]));
}

#[tokio::test]
async fn an_error_in_part_of_a_window_that_is_archived_does_not_stop_an_archive() {
    let engine = Engine::with(
        "CREATE TABLE t (ok bool, at timestamptz NOT NULL)
           WITH (append_only = true, event_time = 'at', lateness = '10 seconds', retention = '10 minutes');
         CREATE MATERIALIZED VIEW w AS SELECT window_start, count(*) * 100 / count(*) FILTER (WHERE ok) AS ratio
           FROM HOP(t, at, '1 minute', '2 minutes') GROUP BY window_start, window_end;
         CREATE SINK a FROM w INTO ARCHIVE;
         INSERT INTO t SELECT n <> 1, now() + n * interval '1 minute' FROM generate_series(0, 2) n",
    )
    .await;
    // The windows from 11:59 and 12:00 are archived. Of the latter, the log need keep only the row that is not ok.
    skip(&engine, &engine, 150).await;
    while engine.rows("SELECT count(*)::int FROM a_archive").await != json!([[2]]) {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    engine.sql("ALTER SINK a PAUSE").await.expect(200);
    skip(&engine, &engine, 3600).await;
    // The view then starts again, and has no history.
    engine.sql("PURGE FROM t WHERE ok IS NULL").await.expect(200);
    engine.sql("ALTER SINK a RESUME").await.expect(200);
    let ratios = once_caught_up(&engine, "SELECT ratio::int FROM a ORDER BY window_start").await;
    assert_eq!(ratios, json!([[100], [200], [200], [100]]));
}
