//! A table with a `version_column` keeps its newest rows and its deletes, wherever its keys move and whoever computes them again.

use serde_json::json;

use crate::engine::{Sql, until};
use crate::rig::Cluster;

const WORKERS: [&str; 4] = ["worker-0", "worker-1", "worker-2", "worker-3"];

#[tokio::test(flavor = "multi_thread")]
async fn older_rows_stay_out_after_lost_disks_a_purge_and_resharding() {
    let cluster = Cluster::up("--nodes 14 --shards 2", &[]).await;
    let sql = Sql::at(cluster.listing().http);
    sql.run(
        "CREATE TABLE status (parcel int PRIMARY KEY, kind text NOT NULL, version int) WITH (version_column = 'version');
         CREATE MATERIALIZED VIEW kinds AS SELECT kind, count(*) FROM status GROUP BY 1 ORDER BY 1;
         INSERT INTO status SELECT g, 'delivered', 5 FROM generate_series(1, 1000) g;
         DELETE FROM status WHERE parcel % 4 = 0",
    )
    .await;
    let send_older = async |expected| {
        let older = "INSERT INTO status SELECT g, 'arrived', 4 FROM generate_series(1, 1000) g";
        until("the older rows are accepted", async || sql.0.sql(older).await.ok()).await;
        assert_eq!(until("the view answers", async || sql.0.sql("TABLE kinds").await.ok()).await.rows, expected);
    };
    let row = |kind, count| vec![json!(kind), json!(count)];
    send_older(vec![row("delivered", 750)]).await;

    cluster.kill(&WORKERS).await;
    WORKERS.into_iter().for_each(|worker| cluster.wipe(worker));
    futures::future::join_all(WORKERS.map(|worker| cluster.start(worker))).await;
    send_older(vec![row("delivered", 750)]).await;

    // A purge forgets its keys, whether they had rows or had been deleted.
    sql.run("PURGE REBUILD FROM status WHERE parcel <= 100 AND version = 5").await;
    send_older(vec![row("arrived", 100), row("delivered", 675)]).await;

    cluster.run("reshard", &["--shards", "3"]).await;
    send_older(vec![row("arrived", 100), row("delivered", 675)]).await;
    assert_eq!(sql.rows("VERIFY kinds").await[0][2], 0);
}
