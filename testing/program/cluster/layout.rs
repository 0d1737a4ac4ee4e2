//! Nodes and commands that are given another layout than the one that the cluster was created with.

use std::fs;

use itertools::Itertools;
use tokio::time::timeout;

use crate::load::Load;
use crate::rig::{Cluster, TIMEOUT, deltaflow};

const MORE_SHARDS: &str = "`shards` is 3, but the cluster was created with 2";

#[tokio::test]
async fn a_node_with_another_layout_is_refused_and_the_right_file_mends_it() {
    let cluster = Cluster::up("--nodes 16 --shards 2 --processes-per-replica 1", &[]).await;
    let load = Load::start(&cluster).await;
    let right = fs::read_to_string(cluster.config_file()).unwrap();
    let more_shards = right.replace("shards = 2", "shards = 3");
    let [first, second, _] =
        cluster.config().stores.iter().map(|store| format!("\"{store}\"")).collect_array().unwrap();
    let swapped_stores = right.replace(&first, "FIRST").replace(&second, &first).replace("FIRST", &second);

    // One node at a time, with an empty disk, so that only the other nodes can tell it.
    let one_by_one = ["worker-0", "gateway-1", "sequencer-0", "etcd-1", "store-2"];
    for node in one_by_one {
        cluster.kill(&[node]).await;
        cluster.wipe(node);
        assert_refused(&cluster, node, &more_shards, MORE_SHARDS).await;
        assert_refused(&cluster, node, &swapped_stores, "`stores` is").await;
        load.carries_on().await;
        cluster.start(node).await;
    }

    // The commands refuse the edit, and stop nothing.
    let process_ids = || Vec::from_iter(cluster.listing().nodes.iter().map(|node| node.process.pid));
    let before = process_ids();
    fs::write(cluster.config_file(), &more_shards).unwrap();
    for verb in ["restart", "up"] {
        let said = cluster.try_run(verb, &[]).await.unwrap_err();
        assert!(said.contains(MORE_SHARDS), "{said}");
    }
    assert_eq!(process_ids(), before);
    load.carries_on().await;

    // With every node stopped, the witnesses' disks are enough to tell.
    cluster.run("down", &[]).await;
    assert!(cluster.try_run("up", &[]).await.unwrap_err().contains(MORE_SHARDS));
    assert_refused(&cluster, "store-0", &more_shards, MORE_SHARDS).await;

    fs::write(cluster.config_file(), right).unwrap();
    cluster.run("up", &[]).await;
    load.carries_on().await;
    load.finish().await;
}

/// Runs a node with this text as its configuration file, and expects it to exit with the `reason`.
async fn assert_refused(cluster: &Cluster, node: &str, configuration: &str, reason: &str) {
    let file = cluster.config_file().with_file_name("wrong.toml");
    fs::write(&file, configuration).unwrap();
    let mut command = deltaflow();
    command.args(["node", node, "--config"]).arg(file).arg("--data").arg(cluster.node(node).data);
    let output = timeout(TIMEOUT, command.output()).await.expect("the node exits").unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(reason), "{node}: {said}");
}
