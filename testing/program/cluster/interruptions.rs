//! A command that is killed while it starts nodes leaves nothing behind that keeps the next one from finishing the job.

use std::fs;
use std::path::Path;
use std::process::Command;

use deltaflow_tests::wait_while;

use crate::rig::{Cluster, deltaflow};

/// Runs `cluster up` on a stopped cluster, kills it as soon as `is_time` holds, and runs it again.
async fn interrupt_up(cluster: &Cluster, is_time: impl Fn() -> bool) {
    let mut up = deltaflow().args(["cluster", "up"]).arg(cluster.config_file().parent().unwrap()).spawn().unwrap();
    wait_while!(!is_time() && up.try_wait().unwrap().is_none());
    up.kill().await.unwrap();
    cluster.run("up", &[]).await;
    cluster.run("status", &[]).await;
}

#[tokio::test]
async fn a_command_may_be_killed_before_it_has_listed_the_nodes_that_it_started() {
    let cluster = Cluster::up("--nodes 12", &[]).await;
    cluster.run("down", &[]).await;
    // A node's log is opened just before its process is started, and the listing is written after the last of them.
    let log = cluster.node("sequencer-0").data.with_extension("log");
    fs::remove_file(&log).unwrap();
    interrupt_up(&cluster, || log.exists()).await;
}

#[tokio::test]
async fn a_command_may_be_killed_while_it_connects_a_namespace() {
    let trial = Command::new("unshare").args(["--net", "ip", "link", "add", "trial", "type", "bridge"]).output();
    if !trial.is_ok_and(|trial| trial.status.success()) {
        return deltaflow_tests::skipping::skip("isolating nodes needs root");
    }
    // No node may use the machine's proxy for the web. Within a node's namespace, nothing listens there.
    let proxy = [("HTTPS_PROXY", "http://127.0.0.1:1".into()), ("NO_PROXY", "localhost".into())];
    let cluster = Cluster::up("--nodes 12 --isolate", &proxy).await;
    cluster.run("down", &[]).await;
    let namespace = Path::new("/var/run/netns").join(cluster.node("store-1").netns.unwrap());
    interrupt_up(&cluster, || namespace.exists()).await;
}
