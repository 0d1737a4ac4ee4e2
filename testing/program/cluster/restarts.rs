//! Rolling restarts that are interrupted or slow, and a node that must stop because of its disk.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;
use tokio::time::timeout;

use crate::rig::{Cluster, TIMEOUT, deltaflow};

/// Begins a rolling restart, and kills the command when it says that it has come to `node`.
async fn interrupt_restart_at(cluster: &Cluster, node: &str) {
    let mut command = deltaflow();
    command.args(["cluster", "restart"]).arg(cluster.config_file().parent().unwrap());
    let mut restart = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(restart.stdout.take().unwrap()).lines();
    let reaching = async { while lines.next_line().await.unwrap().unwrap() != format!("restarting {node}") {} };
    timeout(TIMEOUT, reaching).await.expect("the restart comes to that node");
    restart.kill().await.unwrap();
}

#[tokio::test]
async fn an_interrupted_rolling_restart_goes_on_where_it_was_unless_the_configuration_has_changed() {
    let cluster = Cluster::up("--nodes 12", &[]).await;
    let at_first = cluster.listing().nodes;
    interrupt_restart_at(&cluster, "etcd-1").await;
    let restarted = cluster.node("etcd-0").process;
    cluster.run("restart", &[]).await;
    assert_eq!(cluster.node("etcd-0").process, restarted);
    assert!(at_first.iter().all(|node| !node.process.is_alive()), "every node has been restarted");

    interrupt_restart_at(&cluster, "etcd-1").await;
    assert!(!restarted.is_alive(), "a restart after one that was finished begins at the first node");

    let config = fs::read_to_string(cluster.config_file()).unwrap();
    fs::write(cluster.config_file(), config + "\n# An edit.\n").unwrap();
    interrupt_restart_at(&cluster, "etcd-0").await;
}

#[tokio::test]
async fn an_etcd_member_that_is_slow_to_start_is_given_more_time() {
    let cluster = Cluster::up("--nodes 12", &[]).await;
    cluster.kill(&["etcd-1"]).await;
    // This etcd takes longer to start than a member is given at first.
    let path = std::env::var("PATH").unwrap();
    let programs = tempfile::tempdir().unwrap();
    let script = format!("#!/bin/sh\n[ \"$1\" = --version ] || sleep 17\nPATH='{path}' exec etcd \"$@\"\n");
    fs::write(programs.path().join("etcd"), script).unwrap();
    fs::set_permissions(programs.path().join("etcd"), fs::Permissions::from_mode(0o755)).unwrap();

    let mut start = deltaflow();
    start.args(["cluster", "start"]).arg(cluster.config_file().parent().unwrap()).arg("etcd-1");
    start.env("PATH", format!("{}:{path}", programs.path().display()));
    let output = timeout(TIMEOUT, start.output()).await.expect("the command ends").unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[tokio::test]
async fn a_witness_that_cannot_write_its_ledger_stops_and_says_why() {
    let cluster = Cluster::up("--nodes 12", &[]).await;
    cluster.kill(&["store-0"]).await;
    // With this signal ignored, a write beyond the limit on the size of files fails, as it would on a full disk.
    let mut command = Command::new("sh");
    command.args(["-c", "trap '' XFSZ; exec \"$@\"", "sh", env!("CARGO_BIN_EXE_deltaflow"), "node", "store-0"]);
    command.arg("--config").arg(cluster.config_file()).arg("--data").arg(cluster.node("store-0").data);
    let store = command.env_remove("DELTAFLOW_TOKEN").stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut check = deltaflow();
    check.args(["node", "store-0", "--check", "--config"]).arg(cluster.config_file());
    crate::engine::until("the store has caught up", async || {
        check.output().await.unwrap().status.success().then_some(())
    })
    .await;

    let pid = Pid::from_raw(store.id().unwrap().cast_signed());
    prlimit(pid, Resource::Fsize, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
    let output = timeout(TIMEOUT, store.wait_with_output()).await.expect("the store stops").unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && !said.contains("panicked"), "{}: {said}", output.status);
    assert!(said.contains("cannot write its ledger") && said.contains("File too large"), "{said}");
    cluster.start("store-0").await;
}
