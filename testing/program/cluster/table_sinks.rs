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
    sql.run("ALTER SINK keep PAUSE").await;
    scans.scan(&sql).await;
    cluster.run("down", &[]).await;
    WORKERS.into_iter().for_each(|worker| cluster.wipe(worker));
    sleep(RETENTION).await;
    cluster.run("up", &[]).await;
    sql.comes_to("TABLE present", Value::Array(Vec::new())).await;
    let mut backup = deltaflow();
    backup.arg("backup").arg(backups.path()).args(["--http", &cluster.listing().http.join(",")]);
    assert!(backup.output().await.unwrap().status.success());
    sql.run("ALTER SINK keep RESUME").await;
    scans.reach(&sql).await;
    drop(cluster);

    // The backup has those scans only because the sink held them back.
    let restored = Cluster::up(&format!("--nodes 12 --restore {}", backups.path().display()), &[]).await;
    let sql = Sql::at(restored.listing().http);
    sql.run("ALTER SINK keep RESUME").await;
    scans.reach(&sql).await;
}
