//! An import into a cluster of several shards, whose nodes then fail.

use std::fmt::Write;
use std::fs;

use serde_json::json;
use tempfile::TempDir;

use crate::engine::Sql;
use crate::rig::{Cluster, deltaflow};

#[tokio::test(flavor = "multi_thread")]
async fn every_shard_gets_its_rows_once_and_again_when_it_is_rebuilt() {
    const ROWS: u64 = 400_000;
    const PARCELS: u64 = 100_000;
    let cluster = Cluster::up("--nodes 16 --shards 3 --root-shards 1 --memory 512MiB", &[]).await;
    let sql = Sql::at(cluster.listing().http);
    sql.run(
        "CREATE TABLE scans (parcel bigint NOT NULL, hub int NOT NULL) WITH (append_only = true, partition_by = 'parcel');
         CREATE TABLE parcels (parcel bigint PRIMARY KEY, kg int NOT NULL);
         CREATE TABLE hubs (hub int PRIMARY KEY) WITH (replicated = true);
         CREATE MATERIALIZED VIEW totals AS SELECT count(*), count(DISTINCT parcel) AS parcels, sum(kg)
             FROM scans JOIN parcels USING (parcel) JOIN hubs USING (hub)",
    )
    .await;
    let scratch = TempDir::new().unwrap();
    let import = async |table: &str, header: &str, rows: u64, row: fn(u64) -> String| {
        let mut csv = format!("{header}\n");
        (0..rows).for_each(|number| writeln!(csv, "{}", row(number)).unwrap());
        let file = scratch.path().join(format!("{table}.csv"));
        fs::write(&file, csv).unwrap();
        let gateways = format!("--http={}", cluster.listing().http.join(","));
        let output = deltaflow().args(["import", table, &gateways]).arg(file).output().await.unwrap();
        assert!(output.status.success(), "{output:?}");
    };
    import("hubs", "hub", 50_000, |hub| hub.to_string()).await;
    // Each parcel weighs 1, and then 2.
    import("parcels", "parcel,kg", 2 * PARCELS, |row| format!("{},{}", row % PARCELS, 1 + row / PARCELS)).await;
    import("scans", "parcel,hub", ROWS, |row| format!("{},{}", row % PARCELS, row % 50_000)).await;
    cluster.kill(&["worker-0", "store-0", "sequencer-0"]).await;
    let totals = json!([[ROWS, PARCELS, 2 * ROWS]]);
    assert_eq!(sql.rows("SELECT * FROM totals").await, totals);

    cluster.run("down", &[]).await;
    (0..6).for_each(|worker| cluster.wipe(&format!("worker-{worker}")));
    cluster.run("up", &[]).await;
    assert_eq!(sql.rows("SELECT * FROM totals").await, totals);

    // A restored cluster reads the tables' files, which were grouped for two leaves, and has three.
    let backups = scratch.path().join("backups").display().to_string();
    let backup = deltaflow().args(["backup", &backups, "--http", &cluster.listing().http[0]]).output().await.unwrap();
    assert!(backup.status.success(), "{backup:?}");
    drop(cluster);
    let restored = Cluster::up(&format!("--nodes 16 --shards 3 --restore {backups}"), &[]).await;
    assert_eq!(Sql::at(restored.listing().http).rows("SELECT * FROM totals").await, totals);
}
