//! Tests real clusters, which are started as a user would start them and made to fail under load.
//!
//! Each test ends by checking that every acknowledged batch counts exactly once.

mod archives;
mod backups;
mod changes;
mod clients;
mod clocks;
mod continuous_backup;
mod counters;
mod drivers;
mod engine;
mod hedging;
mod history;
mod imports;
mod interruptions;
mod kafka;
mod large_state;
mod layout;
mod load;
mod long_sessions;
mod lookups;
mod lost_history;
mod operations;
mod packaging;
mod poison;
mod postgres;
mod recovery;
mod releases;
mod reshaping;
mod restarts;
mod rig;
mod salvage;
mod secure;
mod servers;
mod shards;
mod stream_keys;
mod table_sinks;
mod tools;
mod tpcds;
mod unreliable_bucket;
mod versions;
mod windows;

use std::fs;

use rustix::process::Signal;

use self::engine::Engine;
use self::load::Load;
use self::rig::{Cluster, Ports, deltaflow};
use self::servers::Server;

/// Kills, pauses, empties and rolls back each node in turn. Input must be accepted and counted while it is out.
async fn strike_each(cluster: &Cluster, load: &Load, nodes: &[&str]) {
    for &node in nodes {
        cluster.kill(&[node]).await;
        let old_disk = cluster.copy_disk(node);
        load.carries_on().await;
        cluster.start(node).await;

        cluster.signal(node, Signal::STOP);
        load.carries_on().await;
        cluster.signal(node, Signal::CONT);
        cluster.start(node).await;

        cluster.kill(&[node]).await;
        cluster.wipe(node);
        load.carries_on().await;
        cluster.start(node).await;

        cluster.kill(&[node]).await;
        cluster.restore_disk(node, old_disk);
        load.carries_on().await;
        cluster.start(node).await;
    }
}

async fn survives_losing_each(shape: &str, nodes: &[&str]) {
    let cluster = Cluster::up(shape, &[]).await;
    let load = Load::start(&cluster).await;
    strike_each(&cluster, &load, nodes).await;
    load.finish().await;
    cluster.run("status", &[]).await;
}

#[tokio::test]
async fn any_etcd_member_may_fail() {
    survives_losing_each("--nodes 12", &["etcd-0", "etcd-1", "etcd-2"]).await;
}

#[tokio::test]
async fn any_store_may_fail() {
    survives_losing_each("--nodes 12", &["store-0", "store-1", "store-2"]).await;
}

#[tokio::test]
async fn either_sequencer_may_fail() {
    survives_losing_each("--nodes 12", &["sequencer-0", "sequencer-1"]).await;
}

#[tokio::test]
async fn either_gateway_may_fail() {
    survives_losing_each("--nodes 12", &["gateway-0", "gateway-1"]).await;
}

#[tokio::test]
async fn either_replica_may_fail() {
    survives_losing_each("--nodes 12", &["worker-0", "worker-1"]).await;
}

#[tokio::test]
async fn any_process_of_a_replica_may_fail() {
    survives_losing_each("--nodes 15 --processes-per-replica 2", &["worker-0", "worker-3", "worker-4"]).await;
}

#[tokio::test]
async fn everything_may_fail_at_once_and_a_disk_with_it() {
    let cluster = Cluster::up("--nodes 12", &[]).await;
    let load = Load::start(&cluster).await;
    for node in ["store-1", "etcd-2", "worker-0"] {
        load.carries_on().await;
        cluster.run("down", &[]).await;
        cluster.wipe(node);
        cluster.run("up", &[]).await;
    }
    load.carries_on().await;
    load.finish().await;
}

#[tokio::test]
async fn after_an_outage_a_missing_witness_is_waited_for_until_it_is_declared_lost() {
    let cluster = Cluster::up("--nodes 12", &[]).await;
    let load = Load::start(&cluster).await;
    load.carries_on().await;
    // A witness that kept running would vouch for the one that restarts.
    cluster.kill(&["store-0", "store-1", "store-2", "etcd-2"]).await;
    let node = |name: &str, flags: &[&str]| {
        let mut command = rig::deltaflow();
        command.args(["node", name, "--config"]).arg(cluster.config_file()).args(flags);
        command
    };
    let start = |name| node(name, &["--data"]).arg(cluster.node(name).data).spawn().unwrap();
    let stores = ["store-0", "store-1"].map(start);
    let explains = async {
        for name in ["store-0", "store-1"] {
            let check = async || node(name, &["--check"]).output().await.unwrap().stderr;
            while !String::from_utf8_lossy(&check().await).contains("--declare-lost") {
                tokio::time::sleep(std::time::Duration::from_millis(200)).await;
            }
        }
    };
    tokio::time::timeout(rig::TIMEOUT, explains).await.expect("the witness says what it waits for");

    assert!(!node("store-1", &["--declare-lost"]).status().await.unwrap().success(), "store-1 is running");
    assert!(node("store-2", &["--declare-lost"]).status().await.unwrap().success());
    load.carries_on().await;

    // A store that is replaced as lost needs no declaration of its own.
    for mut store in stores {
        store.kill().await.unwrap();
    }
    cluster.run("replace-store", &["store-2", "store-3", "--lost"]).await;
    load.carries_on().await;
    load.finish().await;
}

/// Has batches taken that etcd-1 misses, and gives etcd-0's disk from before them.
async fn leave_etcd_1_behind() -> (Cluster, Load, std::path::PathBuf) {
    let cluster = Cluster::up("--nodes 12", &[]).await;
    let load = Load::start(&cluster).await;
    cluster.kill(&["etcd-0", "etcd-1", "etcd-2"]).await;
    let old_disk = cluster.copy_disk("etcd-0");
    tokio::join!(cluster.start("etcd-0"), cluster.start("etcd-2"));
    load.carries_on().await;
    (cluster, load, old_disk)
}

#[tokio::test]
async fn etcd_may_forget() {
    let (cluster, load, old_disk) = leave_etcd_1_behind().await;

    // etcd-2 stays down and etcd-0 forgets those batches, as does every sequencer and worker.
    cluster.kill(&["etcd-0", "etcd-2", "sequencer-0", "sequencer-1", "worker-0", "worker-1"]).await;
    cluster.restore_disk("etcd-0", old_disk);
    cluster.wipe("worker-0");
    cluster.wipe("worker-1");
    let survivors = ["etcd-0", "etcd-1", "sequencer-0", "sequencer-1", "worker-0", "worker-1"];
    futures::future::join_all(survivors.map(|node| cluster.start(node))).await;

    load.carries_on().await;
    load.finish().await;
    let logs = cluster.log("sequencer-0") + &cluster.log("sequencer-1");
    assert!(logs.contains("etcd has forgotten ticks"), "the test did not make etcd forget");
}

#[tokio::test]
async fn an_etcd_member_that_slept_while_the_others_forgot_is_put_back_to_work() {
    let (cluster, load, old_disk) = leave_etcd_1_behind().await;

    cluster.signal("etcd-2", Signal::STOP);
    cluster.kill(&["etcd-0"]).await;
    cluster.restore_disk("etcd-0", old_disk);
    tokio::join!(cluster.start("etcd-0"), cluster.start("etcd-1"));
    load.carries_on().await;
    cluster.signal("etcd-2", Signal::CONT);
    cluster.start("etcd-2").await;

    cluster.kill(&["etcd-0"]).await;
    load.carries_on().await;
    load.finish().await;
}

#[tokio::test]
async fn a_bucket_can_stand_in_for_the_stores() {
    let s3 = Server::s3("deltaflow").await;
    let cluster = Cluster::up("--bucket s3://deltaflow/log", &s3.aws_variables()).await;
    let load = Load::start(&cluster).await;
    strike_each(&cluster, &load, &["sequencer-0"]).await;

    // With both replicas' disks gone, the views can come only from the bucket.
    cluster.run("down", &[]).await;
    cluster.wipe("worker-0");
    cluster.wipe("worker-1");
    cluster.run("up", &[]).await;
    load.carries_on().await;
    load.finish().await;
}

#[tokio::test]
async fn files_are_loaded_from_a_bucket() {
    let s3 = Server::s3("lake").await;
    let ports = Ports::reserve();
    let Engine { sql, .. } = &Engine::start(ports.first, String::new(), &[]);
    sql.run("CREATE TABLE t (n int, note text)").await;
    // The first file takes more than one request to fetch.
    let long = String::from_iter((0..100_000).map(|n| format!("{n},{}\n", "x".repeat(100))));
    let files =
        [("scans/a.csv", &*long), ("scans/b.csv", "-1,\n"), ("scans/_SUCCESS", "-2,\n"), ("scans-old.csv", "-3,\n")];
    fs::create_dir(s3.folder.path().join("lake/scans")).unwrap();
    for (key, rows) in files {
        fs::write(s3.folder.path().join("lake").join(key), format!("n,note\n{rows}")).unwrap();
    }
    for (url, count) in
        [("s3://lake/scans", Some(100_001)), ("s3://lake/scans-old.csv", Some(100_002)), ("s3://lake/none", None)]
    {
        let mut command = deltaflow();
        command.args(["load", "t", url, "--http", &sql.0.addresses()[0]]).envs(s3.aws_variables());
        let output = command.output().await.unwrap();
        assert_eq!(output.status.success(), count.is_some(), "{output:?}");
        if let Some(count) = count {
            assert_eq!(sql.rows("SELECT count(*) FROM t").await[0][0], count);
        }
    }
}

#[tokio::test]
async fn a_users_own_etcd_can_stand_in_for_ours() {
    let etcd = Server::etcd().await;
    survives_losing_each(&format!("--etcd-urls {}", etcd.url()), &["sequencer-0"]).await;
}

#[tokio::test]
async fn an_answer_that_would_fill_the_memory_is_never_held_whole() {
    let cluster = Cluster::up("--nodes 12 --memory 256MiB", &[]).await;
    let sql = engine::Sql::at(cluster.listing().http[..1].to_vec());
    sql.run("CREATE TABLE notes (s text)").await;
    let write = "INSERT INTO notes SELECT n || repeat(repeat('x', 100), 1000) FROM generate_series(1, 2400) n";
    engine::until("the write is refused", async || {
        let refusal = sql.0.sql(write).await.err().expect("a transaction may not be so large");
        format!("{refusal:#}").contains("a transaction may change at most").then_some(())
    })
    .await;
    // A worker that unpacks these 240 MB takes 600 MiB, and one that does not takes 140.
    for node in ["worker-0", "worker-1", "gateway-0"] {
        let peak_mib = engine::peak_memory_mib(cluster.node(node).process.pid);
        assert!(peak_mib < 400, "{node} took {peak_mib} MiB");
    }
}

#[tokio::test]
async fn mistakes_are_explained() {
    let folder = tempfile::tempdir().unwrap();
    let refusal = async |arguments: &str| {
        let mut command = deltaflow();
        let output = command.args(arguments.split(' ')).current_dir(&folder).env("PATH", "").output().await.unwrap();
        assert!(!output.status.success());
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(refusal("cluster up few --nodes 5").await.contains("5 nodes are too few"));
    assert!(refusal("cluster up no-etcd").await.contains("apt-get install etcd-server"));
    assert!(refusal("cluster start nowhere worker-0").await.contains("holds no cluster"));
    assert!(refusal("cluster start no-etcd worker-9").await.contains("no node named worker-9"));

    fs::write(folder.path().join("typo.toml"), "wrokers = []").unwrap();
    assert!(refusal("node worker-0 --data data --config typo.toml").await.contains("unknown field `wrokers`"));
    assert!(refusal("node worker-0 --data data --name test").await.contains("give either `etcd` nodes or"));
}
