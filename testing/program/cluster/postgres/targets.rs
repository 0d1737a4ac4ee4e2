//! A sink keeps a table that a user has made equal to its view, or writes nothing to it.

use serde_json::json;

use super::Database;
use crate::engine::Engine;

const VIEWS: &str = "
    CREATE TABLE scans (hub int, route int); INSERT INTO scans VALUES (1, 10), (1, 11), (2, 20);
    CREATE MATERIALIZED VIEW hubs AS SELECT hub, count(*) AS scans FROM scans GROUP BY hub HAVING count(*) < 5;
    CREATE MATERIALIZED VIEW routes AS SELECT DISTINCT hub, route FROM scans";

async fn start(tables: &str) -> (Database, Engine) {
    let database = Database::start().await;
    let engine = database.engine(&[]);
    database.run(&format!("CREATE SCHEMA live; SET search_path = live; {tables}")).await;
    let sink = format!("CREATE SINK boards FROM routes, hubs INTO POSTGRES ({}, schema = 'live')", database.options());
    engine.sql.run(&format!("{VIEWS}; {sink}")).await;
    (database, engine)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_change_to_a_row_sets_off_no_foreign_key() {
    for action in ["CASCADE", "SET NULL DEFERRABLE INITIALLY DEFERRED"] {
        let tables = format!(
            "CREATE TABLE hubs (hub int PRIMARY KEY, scans bigint);
             CREATE TABLE routes (hub int REFERENCES hubs ON DELETE {action}, route int);
             CREATE TABLE remarks (hub int REFERENCES hubs ON DELETE {action})"
        );
        let (database, Engine { sql, .. }) = &start(&tables).await;
        database.is_delivered(sql, "hubs", "hub scans").await;
        database.run("INSERT INTO live.remarks VALUES (1)").await;
        for statement in [
            "INSERT INTO scans VALUES (1, 10), (3, 30)",
            "DELETE FROM scans WHERE hub = 2",
            "PURGE FROM scans WHERE route IN (11, 30)",
        ] {
            sql.run(statement).await;
            database.is_delivered(sql, "hubs", "hub scans").await;
            assert_eq!(database.rows("TABLE live.remarks").await, json!([["1"]]), "{statement}");
            database.is_delivered(sql, "routes", "hub route").await;
        }

        println!("a hub leaves its view, and its routes do not");
        sql.run("INSERT INTO scans SELECT 1, 10 FROM generate_series(1, 5)").await;
        sql.fails_with("boards", "would change rows of live.routes").await;
        assert_eq!(database.rows("TABLE live.routes").await, json!([["1", "10"]]));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_referenced_row_may_get_a_new_parent_or_the_unique_value_of_a_deleted_row() {
    let database = Database::start().await;
    let Engine { sql, .. } = &database.engine(&[]);
    let tables = "CREATE SCHEMA live; CREATE TABLE live.tree (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
        parent int REFERENCES live.tree ON DELETE CASCADE, code int UNIQUE)";
    database.run(tables).await;
    sql.run(&format!(
        "CREATE TABLE t (id int PRIMARY KEY, parent int, code int); CREATE MATERIALIZED VIEW tree AS TABLE t;
         CREATE SINK trees FROM tree INTO POSTGRES ({}, schema = 'live')",
        database.options()
    ))
    .await;
    for statements in [
        "INSERT INTO t VALUES (1, 1, 10), (2, 1, 20), (3, 1, 30)",
        "INSERT INTO t VALUES (4, 4, 40); UPDATE t SET parent = 4; DELETE FROM t WHERE id = 1",
        "DELETE FROM t WHERE id = 2; UPDATE t SET code = 20 WHERE id = 3",
    ] {
        sql.run(&format!("BEGIN; {statements}; COMMIT")).await;
        database.is_delivered(sql, "tree", "id parent code").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_table_that_would_not_hold_what_is_written_stops_its_sink() {
    let functions = "
        CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE FUNCTION alter_it() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.scans = 0; RETURN NEW; END';
        CREATE FUNCTION add_one() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO live.routes VALUES (0, 0); RETURN NULL; END';
        CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.seen_at = now(); RETURN NEW; END';
        CREATE TABLE hubs (hub int, scans bigint, seen_at timestamptz);
        CREATE TRIGGER harmless BEFORE INSERT ON hubs FOR EACH ROW EXECUTE FUNCTION stamp()";
    let (database, Engine { sql, .. }) = &start(functions).await;
    let trigger = |when, function| {
        format!("CREATE TRIGGER it {when} ON live.hubs FOR EACH ROW EXECUTE FUNCTION live.{function}()")
    };
    let drop_trigger = "DROP TRIGGER it ON live.hubs";
    for (harm, words, cure) in [
        ("CREATE TABLE live.north () INHERITS (live.hubs)".into(), "child tables", "DROP TABLE live.north"),
        (trigger("BEFORE INSERT", "skip"), "keeps some of the view's rows out", drop_trigger),
        ("CREATE RULE it AS ON DELETE TO live.hubs DO INSTEAD NOTHING".into(), "or rules", "DROP RULE it ON live.hubs"),
        (trigger("BEFORE DELETE", "skip"), "keeps rows from being deleted", drop_trigger),
        (trigger("BEFORE INSERT", "alter_it"), "changes the view's rows", drop_trigger),
        (trigger("AFTER INSERT", "add_one"), "would change rows of live.routes", drop_trigger),
    ] {
        database.is_delivered(sql, "hubs", "hub scans").await;
        let before = database.rows("SELECT hub, scans FROM live.hubs ORDER BY 1").await;
        database.run(&harm).await;
        sql.run("UPDATE scans SET hub = hub + 2").await;
        sql.fails_with("boards", words).await;
        assert_eq!(database.rows("SELECT hub, scans FROM live.hubs ORDER BY 1").await, before, "{harm}");
        database.run(cure).await;
    }
    database.is_delivered(sql, "routes", "hub route").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sink_does_not_take_anothers_table_under_another_name_of_its_server() {
    let (database, Engine { sql, .. }) = &start("").await;
    database.is_delivered(sql, "routes", "hub route").await;
    let options = database.options().replace("localhost", "127.0.0.1");
    sql.run("CREATE SCHEMA south; CREATE MATERIALIZED VIEW south.routes AS SELECT * FROM scans WHERE hub = 2").await;
    sql.run(&format!("CREATE SINK second FROM south.routes INTO POSTGRES ({options}, schema = 'live')")).await;
    let is_refused = |line: &serde_json::Value| line["error"].to_string().contains("already writes");
    assert!(is_refused(&sql.shows("second", |line| line["status"] == "running" || is_refused(line)).await));
    sql.run("DROP SINK boards").await;
    database.comes_to("SELECT hub FROM live.routes", &json!([["2"]])).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_text_is_not_written_to_a_column_that_would_spell_it_otherwise() {
    let (database, Engine { sql, .. }) = &start("").await;
    database.is_delivered(sql, "routes", "hub route").await;
    sql.run("CREATE OR REPLACE MATERIALIZED VIEW routes AS SELECT hub, '0' || route AS route FROM scans").await;
    sql.fails_with("boards", "column \"route\" has the type integer").await;
    database.run("ALTER TABLE live.routes ALTER route TYPE text").await;
    database.is_delivered(sql, "routes", "hub route").await;
}
