//! More loss than the log survives, and disks that change under running nodes. Neither may go unnoticed.

use std::process::Command;

use rustix::process::Signal;
use serde_json::json;
use tokio::time::timeout;

use crate::engine::{Engine, Sql, until};
use crate::rig::{Cluster, Ports, TIMEOUT, deltaflow};

const SCHEMA: &str =
    "CREATE TABLE t (id int); CREATE MATERIALIZED VIEW ids AS SELECT id FROM t; INSERT INTO t VALUES (1)";
const LOST: &str = "the log has lost ticks";

#[tokio::test]
async fn a_cluster_stops_until_an_operator_accepts_that_two_disks_were_rolled_back() {
    let cluster = Cluster::up("--nodes 12", &[]).await;
    let sql = Sql::at(cluster.listing().http);
    sql.run(SCHEMA).await;
    cluster.kill(&["store-2", "etcd-2"]).await;
    let rolled_back = ["store-0", "etcd-0", "store-1", "etcd-1"];
    rolled_back.iter().for_each(|node| cluster.signal(node, Signal::STOP));
    let old_disks = rolled_back.map(|node| cluster.copy_disk(node));
    rolled_back.iter().for_each(|node| cluster.signal(node, Signal::CONT));
    sql.run("INSERT INTO t SELECT 2 WHERE NOT EXISTS (SELECT FROM t WHERE id = 2)").await;
    assert_eq!(sql.rows("SELECT id FROM ids ORDER BY id").await, json!([[1], [2]]));

    // Only the workers remember the second row.
    cluster.kill(&[&rolled_back[..], &["sequencer-0", "sequencer-1", "gateway-0", "gateway-1"]].concat()).await;
    rolled_back.into_iter().zip(old_disks).for_each(|(node, disk)| cluster.restore_disk(node, disk));
    let stores = ["store-0", "store-1", "store-2"];
    let stopped = until("two witnesses have stopped", async || {
        (stores.iter().filter(|store| cluster.log(store).contains(LOST)).count() >= 2).then_some(())
    });
    let failed_start = async {
        cluster.try_run("up", &[]).await.expect_err("the cluster does not call itself ready");
        std::future::pending().await
    };
    tokio::select! { () = stopped => {}, () = failed_start => {} }

    cluster.run("down", &[]).await;
    ["worker-0", "worker-1"].iter().for_each(|worker| cluster.wipe(worker));
    cluster.try_run("up", &[]).await.expect_err("the witnesses remember the loss");
    cluster.run("down", &[]).await;
    for store in stores {
        let mark = cluster.node(store).data.join(deltaflow_launcher::WITNESS_FOLDER).join("lost-history");
        std::fs::remove_file(mark).ok();
    }
    cluster.run("up", &[]).await;
    assert_eq!(sql.rows("TABLE ids").await, json!([[1]]));
}

#[tokio::test]
async fn a_gateway_that_outlives_its_log_does_not_stop_the_next_one() {
    let cluster = Cluster::up("--nodes 12", &[]).await;
    let sql = Sql::at(cluster.listing().http[..1].to_vec());
    sql.run(SCHEMA).await;
    cluster.signal("gateway-1", Signal::STOP);
    let with_disks = ["store-0", "store-1", "store-2", "etcd-0", "etcd-1", "etcd-2", "worker-0", "worker-1"];
    cluster.kill(&[&with_disks[..], &["sequencer-0", "sequencer-1", "gateway-0"]].concat()).await;
    with_disks.iter().for_each(|node| cluster.wipe(node));
    let start = async {
        cluster.try_run("up", &[]).await.ok();
        std::future::pending().await
    };
    let usage = async {
        sql.run(SCHEMA).await;
        cluster.signal("gateway-1", Signal::CONT);
        let has_noticed = async || cluster.log("gateway-1").contains("which this node has read").then_some(());
        until("the gateway has noticed", has_noticed).await;
        sql.run("UPDATE t SET id = 2").await;
        assert_eq!(sql.rows("TABLE ids").await, json!([[2]]));
    };
    tokio::select! { () = usage => {}, () = start => {} }
    assert!(!with_disks[..3].iter().any(|store| cluster.log(store).contains(LOST)));
}

#[tokio::test]
async fn a_store_whose_disk_is_rolled_back_while_it_runs_stops_and_catches_up_at_its_next_start() {
    let cluster = Cluster::up("--nodes 12", &[]).await;
    let sql = Sql::at(cluster.listing().http);
    cluster.kill(&["store-0"]).await;
    let old_disk = cluster.copy_disk("store-0");
    cluster.start("store-0").await;
    sql.run(SCHEMA).await;
    let disk = cluster.node("store-0").data;
    rustix::fs::renameat_with(rustix::fs::CWD, old_disk, rustix::fs::CWD, disk, rustix::fs::RenameFlags::EXCHANGE)
        .unwrap();
    until("the store has stopped", async || (!cluster.node("store-0").process.is_alive()).then_some(())).await;
    assert!(cluster.log("store-0").contains("replaced or rolled back"));
    cluster.start("store-0").await;
    cluster.kill(&["store-1"]).await;
    assert_eq!(sql.rows("TABLE ids").await, json!([[1]]));
}

#[tokio::test]
async fn a_server_stops_if_its_ticks_are_rolled_back_while_it_runs() {
    let ports = Ports::reserve();
    let engine = Engine::start(ports.first, String::new(), &[]);
    engine.sql.run("SELECT 1").await;
    let ticks = engine.folder.path().join("data/ticks");
    let old = engine.folder.path().join("old");
    assert!(Command::new("cp").arg("-r").args([&ticks, &old]).status().unwrap().success());
    engine.sql.run(SCHEMA).await;
    rustix::fs::renameat_with(rustix::fs::CWD, old, rustix::fs::CWD, ticks, rustix::fs::RenameFlags::EXCHANGE).unwrap();
    let log = || std::fs::read_to_string(engine.folder.path().join("log")).unwrap();
    until("the server has stopped", async || log().contains(LOST).then_some(())).await;
}

#[tokio::test]
async fn a_server_does_not_start_on_ticks_that_are_older_than_its_checkpoints_or_its_snapshots() {
    let ports = Ports::reserve();
    let mut engine = Engine::start(ports.first, String::new(), &[]);
    let folder = engine.folder.path().to_owned();
    let copy = |from: &str, to: &str| {
        assert!(Command::new("cp").args(["-r", from, to]).current_dir(&folder).status().unwrap().success());
    };
    engine.sql.run(SCHEMA).await;
    engine.while_stopped(|| copy("data", "old")).await;
    let stamp = engine.sql.run("INSERT INTO t VALUES (2)").await;
    engine.sql.0.fetch("/v1/backup").await.expect("a snapshot has the row");
    until("a checkpoint has the row", async || {
        let names = std::fs::read_dir(folder.join("data/checkpoints")).ok()?.flatten().map(|file| file.file_name());
        names
            .filter_map(|name| name.to_str()?.strip_suffix(".manifest")?.split('-').next()?.parse().ok())
            .find(|&time: &u64| time > stamp)
    })
    .await;
    engine.while_stopped(|| copy("data", "new")).await;

    for later in ["checkpoints", "snapshots"] {
        copy("old", later);
        copy(&format!("new/{later}"), later);
        let mut serve = deltaflow();
        serve.args(["serve", "--workers", "2", "--http", "127.0.0.1:0", "--pg", "127.0.0.1:0", "--data", later]);
        let output = timeout(TIMEOUT, serve.current_dir(&folder).output()).await.expect("it stops").unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(LOST), "{said}");
    }
}
