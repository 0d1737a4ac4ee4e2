//! A sink into a table keeps each parcel's last scan through kills, an outage in which all scans expire, and a restore.

use std::collections::BTreeMap;
use std::time::Duration;

use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::time::sleep;

use crate::engine::{Sql, until};
use crate::rig::{Cluster, deltaflow};

const SCHEMA: &str = "
    CREATE TABLE scans (parcel int, n int, at timestamptz NOT NULL)
      WITH (append_only = true, event_time = 'at', retention = '10 seconds');
    CREATE MATERIALIZED VIEW latest AS SELECT DISTINCT ON (parcel) parcel, n FROM scans ORDER BY parcel, n DESC;
    CREATE TABLE status (parcel int PRIMARY KEY, n int);
    CREATE TABLE present (parcel int PRIMARY KEY, n int);
    CREATE SINK keep FROM latest INTO TABLE status (deletes = 'ignore');
    CREATE SINK mirror FROM latest INTO TABLE present";
const RETENTION: Duration = Duration::from_secs(10);
const WORKERS: [&str; 4] = ["worker-0", "worker-1", "worker-2", "worker-3"];
const STATUSES: &str = "SELECT * FROM status ORDER BY parcel";

/// The number of the last scan of each parcel.
#[derive(Default)]
struct LastScans(BTreeMap<usize, usize>);

impl LastScans {
    /// Scans some parcels that have been seen, and some new ones. To send that twice changes nothing.
    async fn scan(&mut self, sql: &Sql) {
        let n = self.0.len();
        let first = n.saturating_sub(5);
        let insert = format!("INSERT INTO scans SELECT g, {n}, now() FROM generate_series({first}, {n} + 9) g");
        until("the scans are accepted", async || sql.0.sql(&insert).await.ok()).await;
        self.0.extend((first..n + 10).map(|parcel| (parcel, n)));
    }

    async fn reach(&self, sql: &Sql) {
        let expected = Vec::from_iter(self.0.iter().map(|(parcel, n)| vec![json!(parcel), json!(n)]));
        let has_all = async || sql.0.sql(STATUSES).await.ok().filter(|answer| answer.rows == expected);
        until("the table has every parcel's last scan", has_all).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn statuses_outlive_their_scans_through_kills_an_outage_and_a_restore() {
    let backups = TempDir::new().unwrap();
    let cluster = Cluster::up("--nodes 14 --shards 2", &[]).await;
    let sql = Sql::at(cluster.listing().http);
    sql.run(SCHEMA).await;
    let mut scans = LastScans::default();
    // Each gateway is killed in turn, so the one that runs the sink is.
    for nodes in [["gateway-0", "worker-0"], ["gateway-1", "sequencer-0"]] {
        scans.scan(&sql).await;
        cluster.kill(&nodes).await;
        scans.scan(&sql).await;
        scans.reach(&sql).await;
        futures::future::join_all(nodes.map(|node| cluster.start(node))).await;
    }

    // These scans expire during an outage before the sink has seen them, and the workers lose their checkpoints.
    sql.run("ALTER MATERIALIZED VIEW latest SUSPEND").await;
    scans.scan(&sql).await;
    cluster.run("down", &[]).await;
    WORKERS.into_iter().for_each(|worker| cluster.wipe(worker));
    sleep(RETENTION).await;
    cluster.run("up", &[]).await;
    sql.comes_to("TABLE scans", Value::Array(Vec::new())).await;
    let mut backup = deltaflow();
    backup.arg("backup").arg(backups.path()).args(["--http", &cluster.listing().http.join(",")]);
    assert!(backup.output().await.unwrap().status.success());
    sql.run("ALTER MATERIALIZED VIEW latest RESUME").await;
    scans.reach(&sql).await;
    sql.comes_to("TABLE present", Value::Array(Vec::new())).await;
    drop(cluster);

    // The backup has those scans only because the sink held them back.
    let restored = Cluster::up(&format!("--nodes 12 --restore {}", backups.path().display()), &[]).await;
    let sql = Sql::at(restored.listing().http);
    sql.run("ALTER MATERIALIZED VIEW latest RESUME").await;
    scans.reach(&sql).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_spool_and_a_count_of_skipped_rows_outlast_kills_and_a_restore() {
    let backups = TempDir::new().unwrap();
    let cluster = Cluster::up("--nodes 14 --shards 2", &[]).await;
    let sql = Sql::at(cluster.listing().http);
    let schema = "CREATE TABLE orders (parcel int PRIMARY KEY, kg text);
        CREATE MATERIALIZED VIEW open WITH (on_error = 'skip') AS SELECT parcel, kg::int FROM orders;
        CREATE TABLE seen (parcel int PRIMARY KEY, kg int);
        CREATE SINK keep FROM open INTO TABLE seen (deletes = 'ignore');
        ALTER SINK keep PAUSE;
        INSERT INTO orders VALUES (100, '12,5'), (101, '12,5')";
    sql.run(schema).await;
    let run = async |statement: String| until("it is accepted", async || sql.0.sql(&statement).await.ok()).await;
    // Each gateway is killed in turn, so the one that runs the sink is.
    for (first, nodes) in [(1, ["gateway-0", "worker-0"]), (4, ["gateway-1", "sequencer-0"])] {
        run(format!("INSERT INTO orders SELECT g, g FROM generate_series({first}, {first} + 2) g")).await;
        cluster.kill(&nodes).await;
        run("DELETE FROM orders WHERE parcel < 100".into()).await;
        futures::future::join_all(nodes.map(|node| cluster.start(node))).await;
        run(format!("PURGE FROM orders WHERE parcel = {first}")).await;
    }
    let comes_out_right = async |sql: &Sql, is_restored: bool| {
        assert_eq!(sql.rows("TABLE seen").await, json!([]));
        if is_restored {
            // A restored log cannot show that nothing came and went between the sink's last commit and the backup.
            sql.shows("keep", |line| line["missed"].to_string().contains("will stop")).await;
            sql.run("ALTER SINK keep RESUME").await;
            sql.fails_with("keep", "on_divergence").await;
            assert_eq!(sql.rows("TABLE seen").await, json!([]));
            sql.run("ALTER SINK keep SET (on_divergence = 'continue')").await;
        }
        sql.run("ALTER SINK keep RESUME").await;
        sql.comes_to("SELECT parcel FROM seen ORDER BY 1", json!([[2], [3], [5], [6]])).await;
        assert_eq!(sql.rows("SHOW ERRORS FROM open").await.to_string().matches("invalid input").count(), 2);
        let answer = sql.0.sql("SELECT count(*) FROM open JOIN seen USING (kg)").await.unwrap();
        assert!(answer.notices.iter().any(|notice| notice.to_string().contains("without 2 rows")));
    };
    // A backup has no ticks, so it is taken once the spool has all that came before.
    let written = run("SELECT count(*) FROM orders".into()).await.time;
    let has_followed = async || {
        let answer = sql.0.sql("SHOW SINKS").await.ok()?;
        let lag = answer.columns.iter().position(|column| column.name == "lag_ms").unwrap();
        (answer.time - answer.rows[0][lag].as_u64()? >= written).then_some(())
    };
    until("the paused sink has followed its view", has_followed).await;
    let mut backup = deltaflow();
    backup.arg("backup").arg(backups.path()).args(["--http", &cluster.listing().http.join(",")]);
    assert!(backup.output().await.unwrap().status.success());
    comes_out_right(&sql, false).await;
    drop(cluster);
    let restored = Cluster::up(&format!("--nodes 12 --restore {}", backups.path().display()), &[]).await;
    comes_out_right(&Sql::at(restored.listing().http), true).await;
}
