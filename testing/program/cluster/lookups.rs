//! Reads by key in a cluster with shards, while its workers pause and die.

use rustix::process::Signal;
use serde_json::json;

use crate::engine::Sql;
use crate::rig::Cluster;

const SCHEMA: &str = "
    CREATE TABLE scans (parcel int NOT NULL, hub int NOT NULL) WITH (append_only = true, partition_by = 'parcel');
    CREATE TABLE hubs (hub int PRIMARY KEY, name text NOT NULL);
    CREATE INDEX ON hubs (name);
    CREATE MATERIALIZED VIEW visits AS SELECT hub, count(*) AS scans FROM scans GROUP BY hub;
    INSERT INTO hubs SELECT g, 'h' || g FROM generate_series(0, 9) g;
    INSERT INTO scans SELECT g % 100, g / 100 FROM generate_series(0, 999) g";

/// Looks up parcels of every shard, and reads in each of the other ways once.
async fn look_up(sql: &Sql) {
    for parcel in 0..12 {
        let route = format!("SELECT count(*), max(name) FROM scans JOIN hubs USING (hub) WHERE parcel = {parcel}");
        assert_eq!(sql.rows(&route).await, json!([[10, "h9"]]));
    }
    assert_eq!(sql.rows("SELECT sum(hub) FROM hubs WHERE hub BETWEEN 2 AND 5").await, json!([[14]]));
    assert_eq!(sql.rows("SELECT hub FROM hubs WHERE name = 'h7'").await, json!([[7]]));
    assert_eq!(sql.rows("SET max_staleness = '10 s'; SELECT scans FROM visits WHERE hub = 3").await, json!([[100]]));
}

/// How many reads the gateway has run as dataflows, which in such a cluster go through the log.
pub(crate) async fn dataflows(sql: &Sql) -> String {
    let metrics = sql.0.fetch("/metrics").await.unwrap().unwrap();
    let mut lines = str::from_utf8(&metrics).unwrap().lines();
    lines.find_map(|line| line.strip_prefix("deltaflow_queries_total ")).unwrap().into()
}

#[tokio::test]
async fn lookups_reach_every_shard_and_fail_over_without_a_dataflow() {
    let cluster = Cluster::up("--nodes 16 --shards 3 --root-shards 1", &[]).await;
    let sql = Sql::at(cluster.listing().http[..1].to_vec());
    sql.run(SCHEMA).await;
    look_up(&sql).await;
    let before = dataflows(&sql).await;

    // Workers 0, 2 and 4 are one replica of each shard, and workers 1, 3 and 5 are the other.
    for worker in ["worker-0", "worker-2", "worker-4"] {
        cluster.signal(worker, Signal::STOP);
    }
    look_up(&sql).await;
    for worker in ["worker-0", "worker-2", "worker-4"] {
        cluster.signal(worker, Signal::CONT);
    }
    cluster.kill(&["worker-1", "worker-3", "worker-5"]).await;
    look_up(&sql).await;
    assert_eq!(dataflows(&sql).await, before);
}
