//! What only a newer PostgreSQL than Debian's can do to a source.

use serde_json::json;

use super::sources::slot;
use super::{Database, HELD_UP_SENDERS};
use crate::engine::Engine;

async fn version_18() -> Database {
    Database::start_with(std::env::var_os("POSTGRES_18").expect("./test sets POSTGRES_18").into()).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_snapshot_outlasts_the_servers_transaction_timeout() {
    let database = version_18().await;
    let Engine { sql, .. } = &database.engine(&[]);
    let copier = "CREATE USER copier SUPERUSER; ALTER USER copier SET transaction_timeout = '2 s';
                  GRANT pg_read_all_stats TO erp";
    database.connect_as("oracle").await.batch_execute(copier).await.unwrap();
    database.run("CREATE TABLE t (n int); CREATE PUBLICATION erp FOR TABLE t").await;
    let writer = database.connect_as("erp").await;
    writer.batch_execute("BEGIN; INSERT INTO t VALUES (1)").await.unwrap();
    sql.run(&database.source().replace("username = 'erp'", "username = 'copier'")).await;
    let has_outlasted = format!("SELECT count(*) > 0 FROM {HELD_UP_SENDERS} AND now() > query_start + '4 s'");
    database.comes_to(&has_outlasted, &json!([["t"]])).await;
    writer.batch_execute("COMMIT").await.unwrap();
    database.is_replicated(sql, "t", "n").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_published_generated_column_is_streamed_without_another_snapshot() {
    let database = version_18().await;
    let Engine { sql, .. } = &database.engine(&[]);
    let schema = "CREATE TABLE t (id int PRIMARY KEY, net int, gross int GENERATED ALWAYS AS (net * 2) STORED);
                  ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t VALUES (1, 1);
                  CREATE PUBLICATION erp FOR TABLE t WITH (publish_generated_columns = stored)";
    database.run(schema).await;
    sql.run(&database.source()).await;
    let first = slot(sql).await;
    database.run("INSERT INTO t VALUES (2, 2); UPDATE t SET net = 5 WHERE id = 1").await;
    database.is_replicated(sql, "t", "id net").await;
    assert_eq!(slot(sql).await, first);
    database.is_replicated(sql, "t", "id net gross").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_slot_may_be_synchronized_to_standbys_even_if_it_was_created_without_that() {
    let database = version_18().await;
    let Engine { sql, .. } = &database.engine(&[]);
    database.run("CREATE TABLE t (n int); CREATE PUBLICATION erp FOR TABLE t").await;
    sql.run(&database.source()).await;
    let name = slot(sql).await;
    let flag = "SELECT failover FROM pg_replication_slots";
    database.comes_to(flag, &json!([["t"]])).await;

    // A copy of a slot does not have the flag.
    sql.run("ALTER SOURCE erp PAUSE").await;
    database.comes_to("SELECT active FROM pg_replication_slots", &json!([["f"]])).await;
    for (from, to) in [(&*name, "spare"), ("spare", &name)] {
        database.run(&format!("SELECT pg_copy_logical_replication_slot('{from}', '{to}')")).await;
        database.run(&format!("SELECT pg_drop_replication_slot('{from}')")).await;
    }
    assert_eq!(database.rows(flag).await, json!([["f"]]));
    sql.run("ALTER SOURCE erp RESUME").await;
    database.comes_to(flag, &json!([["t"]])).await;
    assert_eq!(slot(sql).await, name);
}
