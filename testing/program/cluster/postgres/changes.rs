//! What a source does when its tables change, on either side, in a way that the stream says nothing about.

use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tokio::task::block_in_place;
use tokio::time::timeout;

use super::sources::slot;
use super::{Database, HELD_UP_SENDERS};
use crate::engine::{Engine, Sql, until};

const PLAIN: &str = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (11, 11)";
const PARTITIONED: &str = "
    CREATE TABLE t (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
    CREATE TABLE t_0 PARTITION OF t FOR VALUES FROM (0) TO (10); CREATE TABLE t_1 PARTITION OF t FOR VALUES FROM (10) TO (20);
    INSERT INTO t VALUES (1, 1), (11, 11)";
const WHOLE: &str = "TABLE t WITH (publish_via_partition_root)";

/// Starts a source of what is `published` once `schema` has been run, and waits until it streams.
pub(super) async fn replicating(schema: &str, published: &str) -> (Database, Engine) {
    let database = Database::start().await;
    let engine = database.engine(&[]);
    database.connect_as("oracle").await.batch_execute("ALTER USER erp SUPERUSER").await.unwrap();
    database.run(&format!("{schema}; CREATE PUBLICATION erp FOR {published}")).await;
    engine.sql.run(&database.source()).await;
    slot(&engine.sql).await;
    (database, engine)
}

pub(super) async fn pause(database: &Database, sql: &Sql) {
    sql.run("ALTER SOURCE erp PAUSE").await;
    database
        .comes_to("SELECT count(*) FROM pg_stat_activity WHERE application_name ~ '^deltaflow'", &json!([["0"]]))
        .await;
}

/// Runs each statement of each script as a transaction while the source is paused, and waits after each script until
/// `t` is replicated.
async fn catches_up_after(database: &Database, sql: &Sql, scripts: &[&str]) {
    for script in scripts {
        println!("{script}");
        pause(database, sql).await;
        for statement in script.split(';') {
            database.run(statement).await;
        }
        sql.run("ALTER SOURCE erp RESUME").await;
        database.is_replicated(sql, "t", "id n").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_change_to_the_publication_is_noticed_even_if_it_has_been_undone() {
    let (database, engine) = replicating(PLAIN, "TABLE t").await;
    let scripts = [
        "ALTER PUBLICATION erp DROP TABLE t; INSERT INTO t VALUES (2); ALTER PUBLICATION erp ADD TABLE t",
        "ALTER PUBLICATION erp SET TABLE t WHERE (id > 9); INSERT INTO t VALUES (3); ALTER PUBLICATION erp SET TABLE t",
        "ALTER PUBLICATION erp SET (publish = 'insert'); DELETE FROM t WHERE id = 1;
         ALTER PUBLICATION erp SET (publish = 'insert, update, delete, truncate')",
        "ALTER PUBLICATION erp SET TABLES IN SCHEMA public; INSERT INTO t VALUES (4)",
        "TRUNCATE t; ALTER TABLE t SET UNLOGGED; INSERT INTO t VALUES (5); ALTER TABLE t SET LOGGED",
        "CREATE SCHEMA away; ALTER TABLE t SET SCHEMA away; INSERT INTO away.t VALUES (6); ALTER TABLE away.t SET SCHEMA public",
    ];
    catches_up_after(&database, &engine.sql, &scripts).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_statement_that_changes_rows_without_logging_them_is_noticed() {
    let (database, engine) = replicating(PARTITIONED, WHOLE).await;
    let scripts = [
        "ALTER TABLE t ALTER n TYPE int USING n * 100",
        "TRUNCATE t_0",
        "ALTER TABLE t DETACH PARTITION t_0; INSERT INTO t_0 VALUES (2); ALTER TABLE t ATTACH PARTITION t_0 FOR VALUES FROM (0) TO (10)",
        "CREATE TABLE t_2 PARTITION OF t DEFAULT; INSERT INTO t VALUES (21), (12); DROP TABLE t_2",
        "DROP TABLE t_0",
    ];
    catches_up_after(&database, &engine.sql, &scripts).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_truncation_hides_no_unlogged_change_of_its_own_transaction() {
    let unlogged = "ALTER TABLE t SET UNLOGGED; INSERT INTO t VALUES (5); ALTER TABLE t SET LOGGED";
    let rewrite = "ALTER TABLE t ALTER n TYPE int USING n * 100; SAVEPOINT s; ALTER TABLE t ALTER n SET STATISTICS 5";
    let with_toast = format!("{PLAIN}; ALTER TABLE t ADD note text");
    let cases: [(_, _, &[_]); 4] = [
        (PLAIN, "ALL TABLES", &[unlogged]),
        (PLAIN, "TABLE t", &[rewrite]),
        (&with_toast, "ALL TABLES", &[unlogged, rewrite]),
        (PARTITIONED, WHOLE, &["TRUNCATE t_1"]),
    ];
    for (schema, published, scripts) in cases {
        let (database, engine) = replicating(schema, published).await;
        for script in scripts {
            println!("{published}: {script}");
            database.run(&format!("BEGIN; TRUNCATE t; INSERT INTO t VALUES (2, 2), (12, 12); {script}; COMMIT")).await;
            database.is_replicated(&engine.sql, "t", "id n").await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_truncation_or_a_vacuum_of_an_ordinary_table_needs_no_snapshot() {
    let with_toast = format!("{PLAIN}; ALTER TABLE t ADD note text");
    for (schema, published) in [(PLAIN, "TABLE t"), (&with_toast, "ALL TABLES")] {
        let (database, engine) = replicating(schema, published).await;
        let first = slot(&engine.sql).await;
        catches_up_after(&database, &engine.sql, &["TRUNCATE t; INSERT INTO t VALUES (2, 2); VACUUM FULL t"]).await;
        assert_eq!(slot(&engine.sql).await, first);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_label_that_is_renamed_upstream_is_renamed_in_the_rows() {
    let schema = "CREATE TYPE state AS ENUM ('sent'); CREATE TABLE t (id int PRIMARY KEY, n state[]); INSERT INTO t VALUES (1, '{sent}')";
    let (database, engine) = replicating(schema, "TABLE t").await;
    catches_up_after(&database, &engine.sql, &["ALTER TYPE state RENAME VALUE 'sent' TO 'shipped'"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_source_needs_no_right_to_the_statistics() {
    let schema = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1);
        REVOKE EXECUTE ON FUNCTION pg_stat_get_tuples_updated, pg_stat_get_tuples_deleted FROM PUBLIC;
        ALTER USER erp NOSUPERUSER";
    let (database, Engine { sql, .. }) = &replicating(schema, "TABLE t").await;
    database.is_replicated(sql, "t", "id").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_source_whose_check_gets_no_answer_is_not_shown_as_running() {
    let (database, Engine { sql, .. }) = &replicating(PLAIN, "TABLE t").await;
    let locker = database.connect_as("erp").await;
    locker.batch_execute("BEGIN; LOCK pg_enum").await.unwrap();
    sql.shows("erp", |line| line["status"] == "starting").await;
    locker.batch_execute("INSERT INTO t VALUES (2, 2); COMMIT").await.unwrap();
    sql.shows("erp", |line| line["status"] == "running").await;
    database.is_replicated(sql, "t", "id n").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_source_whose_query_after_the_end_of_its_stream_gets_no_answer_is_not_shown_as_running() {
    let schema = format!("{PLAIN}; CREATE INDEX by_n ON t (n); CREATE TABLE u (id int PRIMARY KEY)");
    let (database, Engine { sql, .. }) = &replicating(&schema, "TABLE t").await;
    // The stream and its checks need no lock on the index, but the first query for a new snapshot does.
    let locker = database.connect_as("erp").await;
    locker.batch_execute("BEGIN; REINDEX INDEX by_n").await.unwrap();
    database.run("ALTER PUBLICATION erp ADD TABLE u; INSERT INTO u VALUES (1)").await;
    let waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query ~ 'LIMIT 0$'";
    database.comes_to(waiting, &json!([["1"]])).await;
    sql.shows("erp", |line| line["status"] == "starting").await;
    locker.batch_execute("COMMIT").await.unwrap();
    sql.shows("erp", |line| line["status"] == "running").await;
    database.is_replicated(sql, "u", "id").await;
}

/// Stops the slot's WAL sender, and lets it go on unless it was waiting for WAL. At any other moment it might hold a
/// lock that the rest of the server needs.
async fn stop_idle_sender(database: &Database) -> Option<Pid> {
    let client = database.connect_as("erp").await;
    let pid =
        client.query_one("SELECT active_pid FROM pg_replication_slots", &[]).await.ok()?.get::<_, Option<i32>>(0)?;
    let sender = Pid::from_raw(pid).unwrap();
    kill_process(sender, Signal::STOP).unwrap();
    let is_stopped = || std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap().contains(") T ");
    until("the signal has taken effect", async || is_stopped().then_some(())).await;
    // This query too may need such a lock.
    let idle = format!("SELECT FROM pg_stat_activity WHERE pid = {pid} AND wait_event ILIKE 'WalSenderWaitForWal'");
    if let Ok(Ok(1)) = timeout(Duration::from_secs(5), client.execute(&idle, &[])).await {
        return Some(sender);
    }
    kill_process(sender, Signal::CONT).unwrap();
    None
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_source_that_waits_for_its_slot_to_be_released_is_not_shown_as_running() {
    let (database, Engine { sql, .. }) = &replicating(PLAIN, "TABLE t").await;
    let sender = until("the WAL sender is stopped while idle", async || stop_idle_sender(database).await).await;
    database.run("ALTER TABLE t ADD bay int; INSERT INTO t VALUES (2, 2, 2)").await;
    sql.shows("erp", |line| line["status"] == "starting").await;
    until("readers are told", async || sql.0.sql("TABLE t").await.unwrap().notices.pop()).await;
    kill_process(sender, Signal::CONT).unwrap();
    sql.shows("erp", |line| line["status"] == "running").await;
    database.is_replicated(sql, "t", "id bay").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_source_whose_snapshot_gets_no_answer_is_not_shown_as_snapshotting() {
    let (database, Engine { sql, .. }) = &replicating(PLAIN, "TABLE t").await;
    // A new slot waits for every transaction that is writing.
    let writer = database.connect_as("erp").await;
    writer.batch_execute("BEGIN; INSERT INTO t VALUES (2, 2)").await.unwrap();
    sql.run("ALTER SOURCE erp RESNAPSHOT").await;
    // If the machine is so busy that the first 15 s are missed, the snapshot is made to begin again.
    let restart =
        format!("SELECT pg_terminate_backend(pid) FROM {HELD_UP_SENDERS} AND backend_start < now() - '20 s'::interval");
    until("the source is snapshotting", async || {
        database.run(&restart).await;
        (sql.shows("erp", |_| true).await["status"] == "snapshotting").then_some(())
    })
    .await;
    sql.shows("erp", |line| line["status"] == "starting").await;
    writer.batch_execute("COMMIT").await.unwrap();
    sql.shows("erp", |line| line["status"] == "running").await;
    database.is_replicated(sql, "t", "id n").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_table_follows_the_one_that_has_taken_its_name() {
    let schema = format!("{PLAIN}; CREATE TABLE t_new (LIKE t INCLUDING ALL); INSERT INTO t_new VALUES (2, 20)");
    let (database, engine) = replicating(&schema, "TABLE t, t_new").await;
    database.run("ALTER TABLE t RENAME TO t_old; ALTER TABLE t_new RENAME TO t").await;
    engine.sql.fails_with("erp", "another table has taken its name").await;
    engine.sql.run("ALTER SOURCE erp RESNAPSHOT").await;
    database.is_replicated(&engine.sql, "t", "id n").await;
    database.is_replicated(&engine.sql, "t_old", "id n").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_table_that_leaves_its_publication_stops_the_source_until_that_is_accepted() {
    let schema = format!("{PLAIN}; CREATE TABLE marks (n int); CREATE SCHEMA away");
    let copy = "CREATE TABLE copy (LIKE t INCLUDING ALL); INSERT INTO copy VALUES (2, 2)";
    let remade = format!("{copy}; DROP TABLE t; ALTER TABLE copy RENAME TO t");
    let swapped = format!("{copy}; ALTER TABLE t RENAME TO old; ALTER TABLE copy RENAME TO t");
    let add = "ALTER PUBLICATION erp ADD TABLE t";
    for (change, words, cure, ids) in [
        (&*remade, "has left the publication", add, json!([[2]])),
        (&swapped, "is now called public.old", add, json!([[2]])),
        ("ALTER PUBLICATION erp DROP TABLE t", "has left the publication", "", json!([[1], [11]])),
        ("ALTER TABLE t SET SCHEMA away", "is now called away.t", "DELETE FROM away.t WHERE id = 1", json!([[11]])),
        ("ALTER PUBLICATION erp SET TABLE marks, t WHERE (id < 5)", "row filter has changed", "", json!([[1]])),
    ] {
        let (database, Engine { sql, .. }) = &replicating(&schema, "TABLE t, marks").await;
        database.run(&format!("{change}; INSERT INTO marks VALUES (1)")).await;
        sql.fails_with("erp", words).await;
        assert_eq!(sql.rows("SELECT count(*) FROM marks").await, json!([[0]]));
        database.run(cure).await;
        sql.run("ALTER SOURCE erp RESNAPSHOT").await;
        sql.comes_to("TABLE marks", json!([[1]])).await;
        assert_eq!(sql.rows("SELECT id FROM t ORDER BY id").await, ids, "{change}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_column_that_is_not_as_new_as_it_seems_is_loaded_by_a_snapshot() {
    let (database, engine) = replicating(PLAIN, "TABLE t").await;
    let twice = "ALTER TABLE t ADD price int; UPDATE t SET price = 5, n = 0; ALTER TABLE t DROP price; ALTER TABLE t ADD price int";
    catches_up_after(&database, &engine.sql, &[twice]).await;
    database.is_replicated(&engine.sql, "t", "id price").await;
    let listed = "ALTER PUBLICATION erp SET TABLE t (id, n, price); ALTER TABLE t ADD bay int; UPDATE t SET bay = id;
        ALTER PUBLICATION erp SET TABLE t (id, n, price, bay)";
    catches_up_after(&database, &engine.sql, &[listed]).await;
    database.is_replicated(&engine.sql, "t", "id bay").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_change_is_applied_once_a_column_or_the_key_has_been_dropped() {
    let schema = "CREATE TABLE t (id int, n int, note text); ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t VALUES (1, 1, 'x')";
    let (database, engine) = replicating(schema, "TABLE t").await;
    database.run("ALTER TABLE t DROP note; UPDATE t SET n = 2").await;
    engine.sql.fails_with("erp", "column \"note\" was dropped").await;
    assert_eq!(engine.sql.rows("TABLE t").await, json!([[1, 1, "x"]]));
    drop((engine, database));

    let (database, engine) = replicating(&format!("{PLAIN}; ALTER TABLE t REPLICA IDENTITY FULL"), "TABLE t").await;
    database.run("ALTER TABLE t DROP CONSTRAINT t_pkey; INSERT INTO t VALUES (1, 5)").await;
    engine.sql.fails_with("erp", "the published table has none").await;
    assert_eq!(engine.sql.rows("TABLE t ORDER BY id").await, json!([[1, 1], [11, 11]]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_update_that_does_not_say_which_row_it_means_stops_the_source() {
    let schema = "
        CREATE TABLE t (id int, n int) PARTITION BY RANGE (id); ALTER TABLE t REPLICA IDENTITY FULL;
        CREATE TABLE t_0 PARTITION OF t (PRIMARY KEY (id)) DEFAULT";
    let (database, engine) = replicating(schema, WHOLE).await;
    let sql = &engine.sql;
    database.run("INSERT INTO t VALUES (1, 1)").await;
    database.is_replicated(sql, "t", "id n").await;
    database.run("UPDATE t SET n = 2").await;
    sql.fails_with("erp", "cannot apply an update or a delete of public.t").await;
    assert_eq!(sql.rows("TABLE t").await, json!([[1, 1]]));

    database.run("ALTER TABLE t_0 REPLICA IDENTITY FULL").await;
    sql.run("ALTER SOURCE erp RESNAPSHOT").await;
    database.is_replicated(sql, "t", "id n").await;
    database.run("UPDATE t SET n = 3").await;
    database.is_replicated(sql, "t", "id n").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_server_that_has_been_restored_is_not_followed_however_far_it_gets() {
    let (mut database, engine) = replicating(&format!("{PLAIN}; CREATE TABLE other (n int)"), "TABLE t").await;
    let sql = &engine.sql;
    pause(&database, sql).await;
    block_in_place(|| database.server.crash_and_restart_after("cp -a data copy"));
    sql.run("ALTER SOURCE erp RESUME").await;
    database.run("DELETE FROM t WHERE id = 11").await;
    database.is_replicated(sql, "t", "id n").await;

    // The source never sees the server while its WAL is shorter than it was.
    pause(&database, sql).await;
    block_in_place(|| database.server.crash_and_restart_after("rm -r data && mv copy data"));
    database.run("INSERT INTO other SELECT generate_series(1, 50000)").await;
    database.run("INSERT INTO t VALUES (2, 2)").await;
    sql.run("ALTER SOURCE erp RESUME").await;
    sql.fails_with("erp", "PostgreSQL has gone back").await;
    assert_eq!(sql.rows("TABLE t").await, json!([[1, 1]]));
    sql.run("ALTER SOURCE erp RESNAPSHOT").await;
    database.is_replicated(sql, "t", "id n").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_snapshot_drops_the_slots_that_a_restored_catalog_does_not_know() {
    let (database, engine) = replicating(PLAIN, "TABLE t").await;
    let later = slot(&engine.sql).await + "7";
    database.run(&format!("SELECT pg_create_logical_replication_slot('{later}', 'pgoutput')")).await;
    engine.sql.run("ALTER SOURCE erp RESNAPSHOT").await;
    database.comes_to("SELECT right(slot_name, 3) FROM pg_replication_slots", &json!([["_18"]])).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restored_source_leaves_the_slot_of_the_original_alone() {
    let (database, original) = replicating(PLAIN, "TABLE t").await;
    let first_slot = slot(&original.sql).await;
    let place = original.folder.path().join("backup");
    let mut backup = crate::rig::deltaflow();
    assert!(
        backup
            .arg("backup")
            .arg(&place)
            .args(["--http", &original.sql.0.addresses()[0]])
            .status()
            .await
            .unwrap()
            .success()
    );
    let flags = &*vec!["--restore", place.display().to_string().leak()].leak();
    let copies = [2, 3].map(|port| Engine::start(database.ports.first + port, database.host(), flags));
    copies[0].sql.run("DROP SOURCE erp").await;
    let copy = &copies[1].sql;
    copy.fails_with("erp", &format!("{first_slot} is lost: a backup is restored here")).await;
    copy.run("ALTER SOURCE erp RESNAPSHOT").await;
    database.run("UPDATE t SET n = n + 1").await;
    database.is_replicated(copy, "t", "id n").await;
    copy.run("DROP SOURCE erp").await;
    database.comes_to("SELECT slot_name FROM pg_replication_slots", &json!([[first_slot]])).await;
    database.run("UPDATE t SET n = n + 1").await;
    database.is_replicated(&original.sql, "t", "id n").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_source_follows_what_is_altered_here() {
    let database = Database::start().await;
    let Engine { sql, .. } = &database.engine(&[]);
    let schema = "
        CREATE TYPE state AS ENUM ('new', 'held'); CREATE TABLE t (id int, state state, price int);
        ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t VALUES (1, 'new', 5); CREATE PUBLICATION erp FOR TABLE t";
    database.run(schema).await;
    sql.run(&format!("CREATE TYPE state AS ENUM ('new'); CREATE TABLE t (id int, state state); {}", database.source()))
        .await;
    let first_slot = slot(sql).await;

    println!("a label that is added here needs no snapshot");
    sql.run("ALTER TYPE state ADD VALUE 'lost'").await;
    database.run("UPDATE t SET state = 'held'").await;
    database.is_replicated(sql, "t", "id state").await;
    assert_eq!(slot(sql).await, first_slot);

    println!("a column that was left out is filled in every row");
    sql.run("ALTER TABLE t ADD price int").await;
    database.run("ALTER TABLE t ADD note text; UPDATE t SET id = 2").await;
    database.is_replicated(sql, "t", "id state price").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_table_whose_lateness_has_been_reset_takes_rows_of_any_age() {
    let database = Database::start().await;
    let Engine { sql, .. } = &database.engine(&[]);
    let table = "CREATE TABLE t (id int PRIMARY KEY, at timestamptz NOT NULL)";
    database.run(&format!("{table}; INSERT INTO t VALUES (1, '2020-01-01'); CREATE PUBLICATION erp FOR TABLE t")).await;
    sql.run(&format!("{table} WITH (event_time = 'at', lateness = '1 hour'); {}", database.source())).await;
    sql.fails_with("erp", "limit lateness").await;
    sql.run("ALTER TABLE t RESET (lateness)").await;
    database.is_replicated(sql, "t", "id").await;
    database.run("INSERT INTO t VALUES (2, '2019-01-01')").await;
    database.is_replicated(sql, "t", "id").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_partition_whose_changes_are_never_streamed_stops_the_source() {
    let (database, engine) = replicating(PARTITIONED, WHOLE).await;
    let sql = &engine.sql;
    database.run("ALTER TABLE t_1 SET UNLOGGED; INSERT INTO t VALUES (2, 2), (12, 12)").await;
    sql.fails_with("erp", "public.t_1 is unlogged or foreign").await;
    assert_eq!(sql.rows("TABLE t ORDER BY id").await, json!([[1, 1], [11, 11]]));
    database.run("ALTER TABLE t_1 SET LOGGED").await;
    database.is_replicated(sql, "t", "id n").await;

    println!("a foreign partition, which is published by itself");
    let foreign = "
        CREATE FOREIGN DATA WRAPPER elsewhere; CREATE SERVER far FOREIGN DATA WRAPPER elsewhere;
        CREATE TABLE r (id int) PARTITION BY RANGE (id); CREATE FOREIGN TABLE r_0 PARTITION OF r DEFAULT SERVER far;
        ALTER PUBLICATION erp SET (publish_via_partition_root = false); ALTER PUBLICATION erp SET TABLE r";
    database.run(foreign).await;
    sql.fails_with("erp", "public.r_0 is unlogged or foreign").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_that_the_partitions_do_not_enforce_is_no_key() {
    let schema = "
        CREATE TABLE t (id int NOT NULL, n int) PARTITION BY RANGE (id); CREATE TABLE t_0 PARTITION OF t DEFAULT;
        ALTER TABLE ONLY t ADD PRIMARY KEY (id); INSERT INTO t VALUES (1, 1), (1, 2)";
    let (database, engine) = replicating(schema, WHOLE).await;
    database.run("INSERT INTO t VALUES (1, 3)").await;
    database.is_replicated(&engine.sql, "t", "id n").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_row_that_is_spoilt_again_before_its_snapshot_still_arrives_once_it_fits() {
    let schema = "
        CREATE TABLE t (id int PRIMARY KEY, n date, body text); ALTER TABLE t ALTER body SET STORAGE EXTERNAL;
        INSERT INTO t VALUES (1, '250000-01-01', repeat('x', 9000))";
    let (database, engine) = replicating(schema, "TABLE t").await;
    let sql = &engine.sql;
    pause(&database, sql).await;
    database.run("UPDATE t SET n = '2027-01-01'").await;
    // The snapshot waits for this transaction, so the stream never gives it.
    let spoiler = database.connect_as("erp").await;
    spoiler.batch_execute("BEGIN; UPDATE t SET n = '250000-01-01'").await.unwrap();
    sql.run("ALTER SOURCE erp RESUME").await;
    database.holds_up_snapshot().await;
    spoiler.batch_execute("COMMIT").await.unwrap();
    sql.shows("erp", |line| line["status"] == "running").await;
    database.run("UPDATE t SET n = '2027-01-02'").await;
    database.is_replicated(sql, "t", "id body").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_that_awaits_a_standby_is_not_applied_in_part() {
    let (database, Engine { sql, .. }) = &replicating(PARTITIONED, WHOLE).await;
    let name_standbys = async |names: &str| {
        database.run(&format!("ALTER SYSTEM SET synchronous_standby_names = '{names}'")).await;
        database.run("SELECT pg_reload_conf()").await;
        database.comes_to("SHOW synchronous_standby_names", &json!([[names]])).await;
    };
    name_standbys("absent").await;
    let load = database.run("SET synchronous_commit = on; BEGIN; TRUNCATE t_0; INSERT INTO t VALUES (2, 2); COMMIT");
    let watch = async {
        for _ in 0..30 {
            assert_eq!(sql.rows("SELECT count(*)::int FROM t").await, json!([[2]]));
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        name_standbys("").await;
    };
    tokio::join!(load, watch);
    database.is_replicated(sql, "t", "id n").await;

    println!("a source that is taken for the standby lets a commit go on");
    slot(sql).await;
    name_standbys("*").await;
    let insert = database.run("SET synchronous_commit = on; INSERT INTO t VALUES (3, 3)");
    timeout(crate::rig::TIMEOUT, insert).await.unwrap();
    // Three commits that each awaited its report of every second could never pass this.
    let writer = database.connect_as("erp").await;
    let outpaces_reports = async || {
        let began = Instant::now();
        for _ in 0..3 {
            writer.batch_execute("SET synchronous_commit = on; UPDATE t SET n = n + 1").await.unwrap();
        }
        (began.elapsed() < Duration::from_millis(1900)).then_some(())
    };
    until("commits are confirmed between reports", outpaces_reports).await;
    database.is_replicated(sql, "t", "id n").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_snapshot_leaves_out_a_partition_that_is_attached_meanwhile() {
    let database = Database::start().await;
    let Engine { sql, .. } = &database.engine(&[]);
    let schema = format!(
        "CREATE TABLE large AS SELECT generate_series(1, 500000) AS n; CREATE TABLE loads (n int); {PARTITIONED};
         CREATE TABLE t_2 (LIKE t); INSERT INTO t_2 VALUES (21, 21);
         CREATE PUBLICATION erp FOR TABLE large, loads, t WITH (publish_via_partition_root)"
    );
    database.run(&schema).await;
    // This has no transaction id until the copy has begun, so the slot does not wait for it.
    let attach = "
        SET statement_timeout = '180 s';
        DO 'BEGIN WHILE NOT EXISTS (SELECT FROM pg_stat_activity WHERE query ~ ''^(COPY|START_REPLICATION)'') LOOP
            PERFORM pg_stat_clear_snapshot(), pg_sleep(0.002); END LOOP; END';
        ALTER TABLE t ATTACH PARTITION t_2 FOR VALUES FROM (20) TO (30); INSERT INTO loads VALUES (21)";
    let source = database.source();
    tokio::join!(database.run(attach), sql.run(&source));
    let counts = "SELECT (SELECT count(*)::int FROM loads), (SELECT count(*)::int FROM t WHERE id = 21)";
    let is_empty = |rows: &serde_json::Value| *rows == json!([[0, 0]]);
    let first = until("the load arrives", async || Some(sql.rows(counts).await).filter(|rows| !is_empty(rows))).await;
    assert_eq!(first, json!([[1, 1]]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_source_recovers_from_a_row_that_was_written_while_its_publication_was_missing() {
    let (database, Engine { sql, .. }) = &replicating(PLAIN, "TABLE t").await;
    pause(database, sql).await;
    for statement in ["DROP PUBLICATION erp", "INSERT INTO t VALUES (2, 2)", "CREATE PUBLICATION erp FOR TABLE t"] {
        database.run(statement).await;
    }
    sql.run("ALTER SOURCE erp RESUME").await;
    database.is_replicated(sql, "t", "id n").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_row_with_a_large_value_may_return_to_a_filter_again_and_again() {
    let schema = "CREATE TABLE t (id int PRIMARY KEY, n int, body text); ALTER TABLE t ALTER body SET STORAGE EXTERNAL;
        INSERT INTO t VALUES (2, 0, repeat('x', 10000))";
    let (database, Engine { sql, .. }) = &replicating(schema, "TABLE t WHERE (id = 1)").await;
    for _ in 0..2 {
        database.run("UPDATE t SET id = 2; UPDATE t SET id = 1, n = n + 1").await;
        database.is_replicated(sql, "t", "id n body").await;
    }
}
