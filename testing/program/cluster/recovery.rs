//! Nodes that miss changes of their file or cannot use it, and a zone that is lost for good.

use std::fs;
use std::time::Duration;

use rustix::process::Signal;
use tokio::time::{sleep, timeout};

use crate::load::Load;
use crate::rig::{Cluster, TIMEOUT};

async fn until_status(cluster: &Cluster, holds: impl Fn(Result<(), String>) -> bool) {
    let asking = async {
        while !holds(cluster.try_run("status", &[]).await) {
            sleep(Duration::from_millis(200)).await;
        }
    };
    timeout(TIMEOUT, asking).await.expect("the status changes");
}

#[tokio::test]
async fn a_node_adopts_its_file_whichever_edits_it_missed_or_says_that_it_does_not() {
    let cluster = Cluster::up("--nodes 13 --processes-per-replica 1", &[]).await;
    cluster.signal("gateway-1", Signal::STOP);
    cluster.run("resize", &["--nodes", "12"]).await;
    cluster.run("resize", &["--nodes", "13", "--worker-machines", "127.0.0.3"]).await;
    cluster.signal("gateway-1", Signal::CONT);
    cluster.start("gateway-1").await;
    assert!(!cluster.log("gateway-1").contains("ignoring the change"));

    // Both sequencers move, and no other node is restarted.
    cluster.kill(&["sequencer-0", "sequencer-1"]).await;
    let mut file = fs::read_to_string(cluster.config_file()).unwrap();
    for sequencer in cluster.config().sequencers {
        file = file.replace(&sequencer.first(), &format!("127.0.0.3:{}", sequencer.port));
    }
    fs::write(cluster.config_file(), &file).unwrap();
    cluster.run("up", &[]).await;

    let first_worker = cluster.config().workers.remove(0);
    fs::write(cluster.config_file(), file.replace(&first_worker.first(), &format!("127.0.0.3:{}", first_worker.port)))
        .unwrap();
    let is_named = |line: &str| line.starts_with("gateway-0") && line.contains("it is ignoring the change");
    until_status(&cluster, |status| status.is_err_and(|said| said.lines().any(is_named))).await;
    fs::write(cluster.config_file(), &file).unwrap();
    cluster.run("up", &[]).await;
}

#[tokio::test]
async fn both_stores_of_a_lost_zone_are_replaced_on_a_new_machine() {
    let shape = "--zone a=127.0.0.2 --zone b=127.0.0.3 --zone c=127.0.0.4 --name lost-zone --stores 6";
    let cluster = Cluster::up(shape, &[]).await;
    let load = Load::start(&cluster).await;
    let stores = cluster.config().stores.into_iter().enumerate();
    let lost = Vec::from_iter(stores.filter(|(_, address)| address.host == "127.0.0.4"));
    // The commands would start a store that is dead.
    lost.iter().for_each(|(number, _)| cluster.signal(&format!("store-{number}"), Signal::STOP));

    cluster.run("set-zones", &["--zone", "c=127.0.0.5"]).await;
    for (new, (old, address)) in (6..).zip(&lost) {
        let address = format!("127.0.0.5:{}", address.port);
        cluster
            .run("replace-store", &[&format!("store-{old}"), &format!("store-{new}"), "--lost", "--address", &address])
            .await;
    }
    load.carries_on().await;
    load.finish().await;
    cluster.run("up", &[]).await;
}
