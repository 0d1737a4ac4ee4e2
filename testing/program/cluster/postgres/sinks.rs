//! What a sink makes of its views.

use serde_json::json;

use super::{Database, listing};
use crate::engine::{Engine, Sql};

const VALUES: &str = "hub note price extra at";
const SCHEMA: &str = r#"
    CREATE TABLE scans (id int PRIMARY KEY, hub int, note text, price numeric, extra jsonb, at timestamptz);
    INSERT INTO scans SELECT n, n % 3, nullif(n % 2, 0)::text, 1.0 FROM generate_series(1, 30) AS n;
    INSERT INTO scans VALUES (31, 1, E'\\N\t"it''s" {a,b}\n', 1.00, '{"a": [1, "\""]}', '2027-01-01 12:00:00.5+02'),
        (32, 1, 'NULL', 1.000, 'null', NULL), (33, 1, '', 1.0, NULL, NULL);
    CREATE MATERIALIZED VIEW notes AS SELECT hub, note, price, extra, at FROM scans ORDER BY id;
    CREATE MATERIALIZED VIEW loads AS SELECT hub, count(*) AS scans, 100 / min(id) AS share FROM scans GROUP BY hub"#;

fn create_sink(database: &Database) -> String {
    format!("CREATE SINK boards FROM notes, loads INTO POSTGRES ({}, schema = 'live')", database.options())
}

async fn all_are_delivered(database: &Database, sql: &Sql) {
    database.is_delivered(sql, "notes", VALUES).await;
    database.is_delivered(sql, "loads", "hub scans share").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tables_stay_equal_to_views_whatever_happens_to_either() {
    let database = Database::start().await;
    let mut engine = database.engine(&[]);
    engine.sql.run(SCHEMA).await;
    let own_table = "
        CREATE SCHEMA live; CREATE TABLE live.loads (hub int PRIMARY KEY, scans int, seen_at timestamptz DEFAULT now());
        INSERT INTO live.loads VALUES (9, 9)";
    database.run(own_table).await;
    engine.sql.run(&create_sink(&database)).await;
    engine.sql.fails_with("boards", "it has rows that no sink wrote").await;
    database.run("DELETE FROM live.loads").await;
    all_are_delivered(&database, &engine.sql).await;

    println!("only what changes is written, after a crash too");
    let versions = "SELECT DISTINCT xmin::text FROM live.notes WHERE hub = 0";
    let untouched = database.rows(versions).await;
    engine.sql.run("DELETE FROM scans WHERE id IN (1, 7, 31); UPDATE scans SET hub = 2 WHERE id > 31").await;
    all_are_delivered(&database, &engine.sql).await;
    engine.crash_and_restart().await;
    engine.sql.run("INSERT INTO scans SELECT n, 4, repeat('x', n % 90) FROM generate_series(100, 20000) AS n").await;
    all_are_delivered(&database, &engine.sql).await;
    engine.sql.run("DELETE FROM scans WHERE id > 200 OR id = 32").await;
    all_are_delivered(&database, &engine.sql).await;
    assert_eq!(database.rows(versions).await, untouched);
    let sql = &engine.sql;

    println!("a row that breaks one view holds back all the tables");
    let before = database.rows("SELECT count(*) FROM live.notes").await;
    sql.run("INSERT INTO scans (id, hub) VALUES (0, 0)").await;
    sql.fails_with("boards", "a row breaks view \"loads\": division by zero").await;
    assert_eq!(database.rows("SELECT count(*) FROM live.notes").await, before);
    sql.run("UPDATE scans SET id = -1 WHERE id = 0").await;
    all_are_delivered(&database, sql).await;

    println!("rows that somebody else has deleted come back, and so does a table");
    database.run("DELETE FROM live.loads").await;
    sql.run("DELETE FROM scans WHERE id = 2").await;
    all_are_delivered(&database, sql).await;
    database.run("DROP TABLE live.notes").await;
    sql.run("DELETE FROM scans WHERE id = 3").await;
    all_are_delivered(&database, sql).await;

    println!("every type has a place");
    let typed = r#"
        CREATE TYPE mood AS ENUM ('calm', 'busy');
        CREATE SCHEMA live; CREATE MATERIALIZED VIEW live.typed AS SELECT id, md5(id::text)::uuid AS token, '\x00ff'::bytea AS bytes, '{"a":  1}'::json AS plain,
            ARRAY['[1]'::json] AS plains, ARRAY[note, 'a "b"'] AS notes, time '08:00' AS hour, 'ab'::char(4) AS code,
            'busy'::mood AS mood, id * interval '61.5 s' AS took, id / 3.0::float8 AS share, id * price AS total FROM scans"#;
    let sink = format!("CREATE SINK typed FROM live.typed INTO POSTGRES ({}, schema = 'live')", database.options());
    sql.has_delivered("typed", sql.run(&format!("{typed}; {sink}")).await).await;
    let untouched = database.rows("SELECT xmin FROM live.typed WHERE id = 4").await;
    sql.run("DELETE FROM scans WHERE id IN (5, 6, 33)").await;
    let query = listing("live.typed", "token bytes plain plains notes hour code mood took share total");
    database.comes_to(&query, &sql.rows(&query).await).await;
    assert_eq!(database.rows("SELECT xmin FROM live.typed WHERE id = 4").await, untouched);

    println!("a view is replaced by one with another column");
    sql.run(
        "CREATE OR REPLACE MATERIALIZED VIEW notes AS SELECT hub, note, price, extra, at, id FROM scans WHERE id < 20",
    )
    .await;
    database.is_delivered(sql, "notes", "hub note id").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_instance_whose_tables_another_has_claimed_writes_nothing() {
    let database = Database::start().await;
    let Engine { sql, .. } = &database.engine(&[]);
    database.run("CREATE SCHEMA live").await;
    sql.run(SCHEMA).await;
    sql.run(&create_sink(&database)).await;
    all_are_delivered(&database, sql).await;

    // This is the claim that a second instance makes. The constraint keeps the first from claiming the tables back.
    let claim = "
        UPDATE live.deltaflow_sink_progress SET instance = 0 WHERE table_name = 'loads';
        ALTER TABLE live.deltaflow_sink_progress ADD CONSTRAINT claimed CHECK (table_name <> 'loads' OR instance = 0)";
    database.run(claim).await;
    sql.run("DELETE FROM scans").await;
    sql.fails_with("boards", "claimed").await;
    assert_eq!(database.rows("SELECT count(*) FROM live.notes").await, json!([["33"]]));
    database.run("ALTER TABLE live.deltaflow_sink_progress DROP CONSTRAINT claimed").await;
    all_are_delivered(&database, sql).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_table_that_only_has_the_name_of_a_sinks_table_keeps_its_rows() {
    let database = Database::start().await;
    let Engine { sql, .. } = &database.engine(&[]);
    database.run("CREATE SCHEMA live").await;
    sql.run(&format!("{SCHEMA}; {}", create_sink(&database))).await;
    all_are_delivered(&database, sql).await;

    println!("under a sink that is running, and under one that comes later");
    let replacement = "
        ALTER TABLE live.loads RENAME TO old_loads; CREATE TABLE live.loads (LIKE live.old_loads);
        INSERT INTO live.loads VALUES (9, 9, 9)";
    database.run(replacement).await;
    sql.run("DELETE FROM scans WHERE id = 2").await;
    sql.fails_with("boards", "it has rows that no sink wrote").await;
    sql.run(&format!("DROP SINK boards; {}", create_sink(&database))).await;
    sql.fails_with("boards", "it has rows that no sink wrote").await;
    assert_eq!(database.rows("TABLE live.loads").await, json!([["9", "9", "9"]]));
    database.run("DELETE FROM live.loads").await;
    all_are_delivered(&database, sql).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sink_resumes_only_into_tables_that_still_have_its_rows() {
    let database = Database::start().await;
    let Engine { sql, .. } = &database.engine(&[]);
    database.run("CREATE SCHEMA live").await;
    sql.run(&format!("{SCHEMA}; {}", create_sink(&database))).await;
    all_are_delivered(&database, sql).await;
    for loss in
        ["TRUNCATE live.loads", "DROP TABLE live.loads; CREATE TABLE live.loads (hub int, scans bigint, share int)"]
    {
        database.run(loss).await;
        all_are_delivered(&database, sql).await;
    }

    println!("a table that a crash would empty, and a name that PostgreSQL would cut short");
    database.run("ALTER TABLE live.loads SET UNLOGGED").await;
    sql.fails_with("boards", "it is unlogged").await;
    let name = "v".repeat(64);
    let sink = format!("CREATE SINK long FROM {name} INTO POSTGRES ({})", database.options());
    sql.run(&format!("CREATE MATERIALIZED VIEW {name} AS SELECT id FROM scans; {sink}")).await;
    sql.fails_with("long", "only 63 bytes").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sink_writes_no_value_that_its_column_would_round() {
    let database = Database::start().await;
    let Engine { sql, .. } = &database.engine(&[]);
    database.run("CREATE SCHEMA live").await;
    let narrow = "CREATE MATERIALIZED VIEW v AS SELECT price::numeric(12, 2), at::date FROM t";
    let sink = format!("CREATE SINK boards FROM v INTO POSTGRES ({}, schema = 'live')", database.options());
    sql.run("CREATE TABLE t (price numeric(12, 4), at timestamp); INSERT INTO t VALUES (1.2345, '2027-01-01 10:30')")
        .await;
    sql.run(&format!("{narrow}; {sink}")).await;
    database.is_delivered(sql, "v", "price at").await;
    sql.run("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT price, at FROM t").await;
    for (column, ty) in [("price", "numeric(12, 4)"), ("at", "timestamp")] {
        sql.fails_with("boards", &format!("column \"{column}\" has the type")).await;
        database.run(&format!("ALTER TABLE live.v ALTER {column} TYPE {ty}")).await;
    }
    database.is_delivered(sql, "v", "price at").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sink_does_not_carry_on_in_a_table_whose_values_have_been_replaced() {
    let database = Database::start().await;
    let Engine { sql, .. } = &database.engine(&[]);
    database.run("CREATE SCHEMA live").await;
    sql.run(&format!("{SCHEMA}; {}", create_sink(&database))).await;
    all_are_delivered(&database, sql).await;
    for change in [
        "ALTER TABLE live.loads ALTER share TYPE int USING share + 1",
        "TRUNCATE live.loads; INSERT INTO live.loads SELECT n, n, n FROM generate_series(1, 3) AS n",
        "ALTER TABLE live.loads RENAME share TO former; ALTER TABLE live.loads ADD share int",
        "ALTER TABLE live.loads DROP former",
    ] {
        database.run(change).await;
        all_are_delivered(&database, sql).await;
    }

    println!("a column takes the sink's index with it");
    database.run("ALTER TABLE live.loads DROP share, ADD share int").await;
    sql.fails_with("boards", "empty it or drop it").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_sink_takes_over_a_former_sinks_table_only_as_that_left_it() {
    let database = Database::start().await;
    let Engine { sql, .. } = &database.engine(&[]);
    database.run("CREATE SCHEMA live").await;
    sql.run(SCHEMA).await;
    let drop_sink = async || {
        sql.run("DROP SINK boards").await;
        let connections = "SELECT count(*) FROM pg_stat_activity WHERE application_name ~ '^deltaflow'";
        database.comes_to(connections, &json!([["0"]])).await;
    };
    for id in [1, 2] {
        sql.run(&format!("DELETE FROM scans WHERE id = {id}")).await;
        sql.run(&create_sink(&database)).await;
        all_are_delivered(&database, sql).await;
        drop_sink().await;
    }
    database.run("DELETE FROM live.loads; INSERT INTO live.loads VALUES (9, 9, 9)").await;
    sql.run(&create_sink(&database)).await;
    sql.fails_with("boards", "it has rows that no sink wrote").await;
    assert_eq!(database.rows("TABLE live.loads").await, json!([["9", "9", "9"]]));

    println!("a row is no sink's even if its transaction began before the former sink's last");
    drop_sink().await;
    database.run("DELETE FROM live.loads").await;
    let application = database.connect_as("erp").await;
    application.batch_execute("BEGIN; SELECT pg_current_xact_id()").await.unwrap();
    sql.run(&create_sink(&database)).await;
    all_are_delivered(&database, sql).await;
    drop_sink().await;
    application.batch_execute("TRUNCATE live.loads; INSERT INTO live.loads VALUES (8, 8, 8); COMMIT").await.unwrap();
    sql.run(&create_sink(&database)).await;
    sql.fails_with("boards", "it has rows that no sink wrote").await;
    assert_eq!(database.rows("TABLE live.loads").await, json!([["8", "8", "8"]]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sink_whose_server_does_not_answer_is_not_shown_as_running() {
    let database = Database::start().await;
    let Engine { sql, .. } = &database.engine(&[]);
    database.run("CREATE SCHEMA live").await;
    sql.run(&format!("{SCHEMA}; {}", create_sink(&database))).await;
    all_are_delivered(&database, sql).await;
    let hang = "
        CREATE TABLE live.brake AS SELECT 1 AS applied;
        CREATE FUNCTION live.hang() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN WHILE EXISTS (TABLE live.brake) LOOP PERFORM pg_sleep(0.1); END LOOP; RETURN NULL; END';
        CREATE TRIGGER hang AFTER INSERT ON live.loads EXECUTE FUNCTION live.hang()";
    database.run(hang).await;
    sql.shows("boards", |line| line["status"] == "running").await;
    sql.run("INSERT INTO scans VALUES (40, 1)").await;
    sql.shows("boards", |line| line["status"] == "starting").await;
    database.run("DELETE FROM live.brake").await;
    sql.shows("boards", |line| line["status"] == "running").await;
    all_are_delivered(&database, sql).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sink_that_gets_no_answer_as_it_takes_up_a_replaced_view_is_not_shown_as_running() {
    let database = Database::start().await;
    let Engine { sql, .. } = &database.engine(&[]);
    database.run("CREATE SCHEMA live").await;
    sql.run(&format!("{SCHEMA}; {}", create_sink(&database))).await;
    all_are_delivered(&database, sql).await;
    // Only an instance that is claiming its tables inserts into the table of progress.
    let hang = "
        CREATE TABLE live.brake AS SELECT 1 AS applied;
        CREATE FUNCTION live.hang() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN WHILE EXISTS (TABLE live.brake) LOOP PERFORM pg_sleep(0.1); END LOOP; RETURN NULL; END';
        CREATE TRIGGER hang BEFORE INSERT ON live.deltaflow_sink_progress EXECUTE FUNCTION live.hang()";
    database.run(hang).await;
    sql.shows("boards", |line| line["status"] == "running").await;
    sql.run("CREATE OR REPLACE MATERIALIZED VIEW notes AS SELECT hub, note, price, extra, at FROM scans WHERE id < 20")
        .await;
    database.comes_to("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'", &json!([["1"]])).await;
    sql.shows("boards", |line| line["status"] == "starting").await;
    database.run("DELETE FROM live.brake").await;
    sql.shows("boards", |line| line["status"] == "running").await;
    all_are_delivered(&database, sql).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_final_window_stays_in_its_table_after_it_has_expired() {
    let database = Database::start().await;
    let Engine { sql, .. } = &database.engine(&[]);
    database.run("CREATE SCHEMA live").await;
    // A window is in the view for 30 s.
    let table = "CREATE TABLE scans (at timestamptz NOT NULL)
        WITH (append_only = true, event_time = 'at', lateness = '1 second', retention = '37 seconds')";
    let view = |name: &str, columns: &str| {
        let windows = "TUMBLE(scans, at, '1 second') GROUP BY window_start, window_end";
        format!("CREATE OR REPLACE MATERIALIZED VIEW {name} AS SELECT {columns} FROM {windows} EMIT FINAL")
    };
    let sink = |name| format!("CREATE SINK {name} FROM {name} INTO POSTGRES ({}, schema = 'live')", database.options());
    for statement in [table, &view("bill", "window_end, count(*) AS n"), &view("anonymous", "count(*)")] {
        sql.run(statement).await;
    }
    let refusal = sql.0.sql(&sink("anonymous")).await.err().unwrap().to_string();
    assert!(refusal.contains("must select window_start"), "{refusal}");
    sql.run(&format!("{}; {}; {}", sink("bill"), view("paused", "window_start, 1 AS n"), sink("paused"))).await;
    sql.has_delivered("paused", sql.run("INSERT INTO scans VALUES (now())").await).await;
    sql.run("ALTER SINK paused PAUSE").await;
    let held = "SELECT n FROM live.bill ORDER BY window_end";
    database.comes_to(held, &json!([["1"]])).await;
    sql.comes_to("TABLE bill", json!([])).await;
    sql.run("INSERT INTO scans VALUES (now()), (now())").await;
    database.comes_to(held, &json!([["1"], ["2"]])).await;

    println!("a reload replaces only the windows that the view still has");
    sql.run(&view("bill", "window_end, 10 * count(*) AS n")).await;
    database.comes_to(held, &json!([["1"], ["20"]])).await;

    println!("a sink that was away gets the window that came and went");
    sql.run(&view("paused", "window_start, 2 AS n")).await;
    sql.run("ALTER SINK paused RESUME").await;
    database.comes_to("SELECT n FROM live.paused", &json!([["2"], ["2"]])).await;

    println!("a sink that lacks windows whose rows are gone stops until it is told to carry on");
    database.run("UPDATE live.deltaflow_sink_progress SET instance = 0, complete = complete - 600000 WHERE table_name = 'paused'").await;
    sql.fails_with("paused", "lacks any final windows of \"paused\" that start from 2").await;
    database.run("UPDATE live.deltaflow_sink_progress SET complete = NULL WHERE table_name = 'paused'").await;
    sql.has_delivered("paused", sql.run("INSERT INTO scans VALUES (now())").await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sink_that_was_away_for_a_long_session_gets_it() {
    let database = Database::start().await;
    let Engine { sql, .. } = &database.engine(&[]);
    database.run("CREATE SCHEMA live").await;
    let target = |_: &str| format!("POSTGRES ({}, schema = 'live')", database.options());
    crate::long_sessions::miss_a_long_session(sql, target).await;
    assert_eq!(
        database.rows("SELECT n FROM live.long UNION ALL SELECT n FROM live.short").await,
        json!([["2"], ["2"]])
    );
}
