//! Clusters whose work is shared among shards. Loopback addresses stand for machines.

use std::time::Duration;

use rustix::process::Signal;
use tokio::time::sleep;

use crate::load::Load;
use crate::rig::Cluster;

const MACHINES: [&str; 3] = ["127.0.0.3", "127.0.0.4", "127.0.0.5"];

#[tokio::test]
async fn a_whole_machine_may_fail_and_so_may_a_whole_shard() {
    let shape =
        format!("--nodes 22 --shards 3 --processes-per-replica 2 --name test --machines {}", MACHINES.join(","));
    let cluster = Cluster::up(&shape, &[]).await;
    let load = Load::start(&cluster).await;
    for machine in MACHINES {
        let nodes = cluster.listing().nodes.into_iter().filter(|node| node.address == machine);
        let names = Vec::from_iter(nodes.map(|node| node.name.to_string()));
        cluster.kill(&Vec::from_iter(names.iter().map(String::as_str))).await;
        names.iter().for_each(|name| cluster.wipe(name));
        load.carries_on().await;
        cluster.run("up", &[]).await;
    }

    cluster.run("down", &[]).await;
    ["worker-1", "worker-4", "worker-7", "worker-10"].iter().for_each(|name| cluster.wipe(name));
    cluster.run("up", &[]).await;
    load.carries_on().await;
    load.finish().await;
}

#[tokio::test]
async fn workers_are_doubled_and_halved_and_every_node_restarted_under_load() {
    let cluster = Cluster::up("--nodes 16 --shards 3 --root-shards 1", &[]).await;
    let starts_from_tables = || {
        let logs = (0..6).map(|worker| cluster.log(&format!("worker-{worker}")));
        Vec::from_iter(logs.map(|log| log.matches("from the log's tables").count()))
    };
    let at_first = starts_from_tables();
    assert!(at_first.iter().all(|&starts| starts <= 1), "no replica began twice: {at_first:?}");
    assert!((0..3).all(|shard| at_first[shard] + at_first[shard + 3] > 0), "each shard began: {at_first:?}");
    let load = Load::start(&cluster).await;
    for nodes in [22, 16] {
        cluster.run("resize", &["--nodes", &nodes.to_string()]).await;
        assert_eq!(cluster.listing().nodes.len(), nodes);
        load.carries_on().await;
    }
    cluster.run("restart", &[]).await;
    load.carries_on().await;
    load.finish().await;
    assert_eq!(starts_from_tables(), at_first, "each shard's state has moved since it began");
}

#[tokio::test]
async fn a_rolling_restart_first_starts_a_node_that_an_interrupted_one_has_left_dead() {
    let cluster = Cluster::up("--nodes 12", &[]).await;
    cluster.kill(&["sequencer-1"]).await;
    cluster.run("restart", &[]).await;
    assert!(cluster.listing().nodes.iter().all(|node| node.process.is_alive()));
}

#[tokio::test]
async fn a_resize_ends_though_workers_pause_and_die_during_it() {
    let cluster = Cluster::up("--nodes 12", &[]).await;
    let load = Load::start(&cluster).await;
    let once_the_config_has = async |processes_per_replica| {
        while cluster.config().processes_per_replica() != processes_per_replica {
            sleep(Duration::from_millis(10)).await;
        }
        sleep(Duration::from_millis(500)).await;
    };

    let kill_one_that_stays = async {
        once_the_config_has(2).await;
        cluster.kill(&["worker-1"]).await;
    };
    tokio::join!(cluster.run("resize", &["--nodes", "14", "--processes-per-replica", "2"]), kill_one_that_stays);

    // After a restart the replicas are of workers 0 and 1, and of 2 and 3. So the first holds both workers that will stay.
    cluster.run("down", &[]).await;
    cluster.run("up", &[]).await;
    let pause_one_that_drains = async {
        once_the_config_has(1).await;
        cluster.signal("worker-3", Signal::STOP);
    };
    tokio::join!(cluster.run("resize", &["--nodes", "12"]), pause_one_that_drains);

    cluster.kill(&["worker-0"]).await;
    load.carries_on().await;
    load.finish().await;
}
