//! A source resumes on a server that has been promoted or restored only if that has all the WAL that it has read.

use serde_json::json;
use tokio::task::block_in_place;

use super::Database;
use super::changes::{pause, replicating};
use super::sources::slot;

const SCHEMA: &str = "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE other (n int)";
/// Has the next start recover as from an archive, which ends with a new timeline, as a promotion does.
const PROMOTE: &str = r#"touch data/recovery.signal &&
    printf "restore_command = 'false'\nhot_standby = off\n" >>data/postgresql.conf"#;

/// Writes some megabytes of WAL that concern no published table.
async fn write_other_wal(database: &Database, rows: usize) {
    database.run(&format!("INSERT INTO other SELECT generate_series(1, {rows})")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_source_resumes_after_promotions_that_lose_nothing() {
    let (mut database, engine) = replicating(SCHEMA, "TABLE t").await;
    let first = slot(&engine.sql).await;
    for round in 0..2 {
        pause(&database, &engine.sql).await;
        for (step, script) in [PROMOTE, PROMOTE, "true"].into_iter().enumerate() {
            block_in_place(|| database.server.crash_and_restart_after(script));
            database.run(&format!("INSERT INTO t VALUES ({round}{step})")).await;
        }
        engine.sql.run("ALTER SOURCE erp RESUME").await;
        database.is_replicated(&engine.sql, "t", "id").await;
    }
    assert_eq!(database.rows("SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8)::int").await, json!([["5"]]));
    assert_eq!(slot(&engine.sql).await, first);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_server_that_has_lost_its_history_file_needs_only_a_snapshot() {
    let (mut database, engine) = replicating(SCHEMA, "TABLE t").await;
    let sql = &engine.sql;
    pause(&database, sql).await;
    block_in_place(|| database.server.crash_and_restart_after(PROMOTE));
    database.run("SELECT pg_switch_wal(); CHECKPOINT; COPY t TO PROGRAM 'rm pg_wal/*.history'").await;
    sql.run("ALTER SOURCE erp RESUME").await;
    sql.fails_with("erp", "does not descend from the timeline 1").await;
    sql.run("ALTER SOURCE erp RESNAPSHOT").await;
    database.run("INSERT INTO t VALUES (1)").await;
    sql.comes_to("TABLE t", json!([[1]])).await;
    database.run("INSERT INTO t VALUES (2)").await;
    sql.comes_to("TABLE t ORDER BY id", json!([[1], [2]])).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_slot_that_is_made_again_on_a_server_that_was_behind_is_not_trusted() {
    let cases: [(&[&str], _); 3] = [
        (&[PROMOTE], "its timeline 2 left timeline 1"),
        (&[PROMOTE, PROMOTE], "its timeline 3 left timeline 1"),
        (&["true"], "PostgreSQL has gone back"),
    ];
    for (starts, words) in cases {
        let (mut database, engine) = replicating(SCHEMA, "TABLE t").await;
        let sql = &engine.sql;
        let name = slot(sql).await;
        database.run("INSERT INTO t VALUES (1)").await;
        database.is_replicated(sql, "t", "id").await;

        // The copy has every published change, and lacks only other WAL that the source has passed.
        block_in_place(|| database.server.crash_and_restart_after("cp -a data copy && rm -r copy/pg_replslot/*"));
        write_other_wal(&database, 50_000).await;
        let end = database.rows("SELECT pg_current_wal_lsn()").await[0][0].as_str().unwrap().to_owned();
        let has_passed = format!("SELECT confirmed_flush_lsn >= '{end}' FROM pg_replication_slots");
        database.comes_to(&has_passed, &json!([["t"]])).await;
        pause(&database, sql).await;

        let scripts = [format!("rm -r data && mv copy data && {}", starts[0])];
        for script in scripts.iter().map(String::as_str).chain(starts[1..].iter().copied()) {
            block_in_place(|| database.server.crash_and_restart_after(script));
        }
        database.run("INSERT INTO t VALUES (2)").await;
        database.run(&format!("SELECT pg_create_logical_replication_slot('{name}', 'pgoutput')")).await;
        write_other_wal(&database, 100_000).await;
        sql.run("ALTER SOURCE erp RESUME").await;
        sql.fails_with("erp", words).await;
        sql.run("ALTER SOURCE erp RESNAPSHOT").await;
        sql.comes_to("TABLE t ORDER BY id", json!([[1], [2]])).await;
    }
}
