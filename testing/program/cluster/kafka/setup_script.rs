//! What `setup.sql` does to the database in which it runs, and what it reports there. These tests need no Debezium.

use deltaflow_tests::postgres::Postgres;
use tokio::task::block_in_place;
use tokio_postgres::{Client, NoTls};

use crate::rig::Ports;

const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/debezium/setup.sql");

/// A server with the script, in which the role `app` may create tables.
struct Upstream {
    _postgres: Postgres,
    ports: Ports,
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_ordinary_role_can_dump_its_database_and_cannot_send_evidence() {
    let upstream = Upstream::start().await;
    let db = upstream.session().await;
    // This is what pg_dump does with each table.
    let dump = "BEGIN; LOCK deltaflow_cdc.signals, deltaflow_cdc.heartbeat, deltaflow_cdc.shapes IN ACCESS SHARE MODE;
        TABLE deltaflow_cdc.signals; TABLE deltaflow_cdc.heartbeat; TABLE deltaflow_cdc.shapes; COMMIT";
    db.batch_execute(&format!("SET ROLE app; {dump}")).await.unwrap();
    for statement in ["SELECT deltaflow_cdc.beat(false)", "DELETE FROM deltaflow_cdc.shapes"] {
        let error = db.batch_execute(statement).await.unwrap_err();
        assert_eq!(error.code().unwrap().code(), "42501", "{statement}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_table_without_a_key_keeps_the_identity_that_another_publication_needs() {
    let upstream = Upstream::start().await;
    let script = "CREATE TABLE t (n int, twice int GENERATED ALWAYS AS (n * 2) STORED); INSERT INTO t VALUES (1);
        ALTER TABLE t REPLICA IDENTITY FULL; CREATE PUBLICATION other FOR TABLE t WITH (publish_generated_columns = stored);
        CREATE PUBLICATION deltaflow_cdc FOR TABLE t; UPDATE t SET n = 2";
    upstream.session().await.batch_execute(script).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_migration_is_reported_though_it_is_interrupted_or_overtaken() {
    let upstream = Upstream::start().await;
    let [db, other] = [upstream.session().await, upstream.session().await];
    let schema = "CREATE TABLE t (id int PRIMARY KEY, v int) PARTITION BY RANGE (id);
        CREATE TABLE part PARTITION OF t FOR VALUES FROM (0) TO (5); CREATE TABLE u (id int PRIMARY KEY, v int);
        CREATE PUBLICATION deltaflow_cdc FOR TABLE t, u WITH (publish_via_partition_root = true)";
    db.batch_execute(schema).await.unwrap();
    db.batch_execute("SELECT pg_create_logical_replication_slot('slot', 'test_decoding')").await.unwrap();
    let reports = async |what: &str| {
        let query = "SELECT FROM pg_logical_slot_get_changes('slot', NULL, NULL) WHERE strpos(data, $1) > 0";
        !db.query(query, &[&what]).await.unwrap().is_empty()
    };

    db.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await.unwrap();
    other.batch_execute("ALTER TABLE u ADD w int").await.unwrap();
    db.batch_execute("ALTER TABLE u DROP v; COMMIT").await.unwrap();
    assert!(reports("has been dropped or renamed").await);

    other.batch_execute("BEGIN; TABLE t").await.unwrap();
    db.batch_execute("SET lock_timeout = '10ms'").await.unwrap();
    // The statement has committed its first half by the time that it waits for the reader.
    let is_pending = async || db.query_opt("SELECT FROM pg_inherits WHERE inhdetachpending", &[]).await.unwrap();
    while is_pending().await.is_none() {
        db.batch_execute("ALTER TABLE t DETACH PARTITION part CONCURRENTLY").await.unwrap_err();
    }
    db.batch_execute("RESET lock_timeout; SELECT deltaflow_cdc.beat(true)").await.unwrap();
    assert!(reports("has lost a partition").await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_work_for_each_table_does_not_grow_with_the_number_of_tables() {
    const TABLES: i64 = 300;
    let upstream = Upstream::start().await;
    let db = upstream.session().await;
    let names = Vec::from_iter((0..TABLES).map(|n| format!("t{n}")));
    let tables = Vec::from_iter(names.iter().map(|name| format!("CREATE TABLE {name} (id int PRIMARY KEY)")));
    db.batch_execute(&format!("{}; ANALYZE", tables.join("; "))).await.unwrap();
    // The tables are locked until this commits.
    let publish = format!("CREATE PUBLICATION deltaflow_cdc FOR TABLE {}", names.join(", "));
    for (statement, most) in [(&*publish, TABLES * 600), ("CREATE TABLE unread (n int)", TABLES)] {
        let count = "SELECT sum(seq_tup_read + coalesce(idx_tup_fetch, 0))::bigint FROM pg_stat_xact_all_tables";
        let rows_read = async || db.query_one(count, &[]).await.unwrap().get::<_, i64>(0);
        db.batch_execute("BEGIN").await.unwrap();
        let [first, before] = [rows_read().await, rows_read().await];
        db.batch_execute(statement).await.unwrap();
        let rows = rows_read().await - before - (before - first);
        db.batch_execute("COMMIT").await.unwrap();
        assert!(rows < most, "{rows} rows were read for {statement:.30}");
    }
}

impl Upstream {
    async fn start() -> Self {
        let ports = Ports::reserve();
        let programs = std::env::var_os("POSTGRES_18").expect("./test sets POSTGRES_18").into();
        let postgres = block_in_place(|| Postgres::serve_with(programs, ports.first, "erp"));
        let upstream = Self { _postgres: postgres, ports };
        let script = std::fs::read_to_string(SCRIPT).unwrap();
        upstream.session().await.batch_execute(&format!("CREATE ROLE app; {script}")).await.unwrap();
        upstream
    }

    async fn session(&self) -> Client {
        let address = format!("host=127.0.0.1 port={} user=oracle dbname=erp", self.ports.first);
        let (client, connection) = tokio_postgres::connect(&address, NoTls).await.unwrap();
        tokio::spawn(connection);
        client
    }
}
