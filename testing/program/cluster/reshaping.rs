//! Changes of a serving cluster's shards, stores and etcd nodes.

use std::fs::{self, File};
use std::io::Write;
use std::process::Stdio;
use std::time::{Duration, SystemTime};

use deltaflow_launcher::{Address, ClusterConfig, health};
use deltaflow_tests::wait_while;
use rustix::process::Signal;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::time::sleep;

use crate::engine::until;
use crate::load::Load;
use crate::rig::{Cluster, deltaflow};

#[tokio::test]
async fn shards_are_added_and_removed_while_one_subscription_goes_on() {
    let cluster = Cluster::up("--nodes 12", &[]).await;
    let load = Load::start(&cluster).await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let gateway = cluster.listing().http.remove(0);
    let mut subscription = http.get(format!("http://{gateway}/v1/subscribe?views=totals")).send().await.unwrap();
    let subscribed = async {
        while let Ok(Some(lines)) = subscription.chunk().await {
            assert!(!String::from_utf8_lossy(&lines).contains("error"), "{lines:?}");
        }
        panic!("the subscription has ended");
    };
    // With several shards, ad-hoc queries go through the log, which both pools of workers read.
    let queried = async {
        loop {
            let query = http.post(format!("http://{gateway}/v1/sql")).body("SELECT count(*) FROM scans");
            query.send().await.unwrap().error_for_status().unwrap();
        }
    };
    let changes = async {
        for (shards, root_shards, workers) in [("3", "1", 2..8), ("1", "0", 0..2)] {
            cluster.run("reshard", &["--shards", shards, "--root-shards", root_shards]).await;
            let running = cluster.listing().nodes.into_iter().map(|node| node.name.to_string());
            assert!(running.filter(|name| name.starts_with("worker")).eq(workers.map(|it| format!("worker-{it}"))));
            load.carries_on().await;
        }
    };
    tokio::select! {
        () = changes => {}
        () = subscribed => {}
        () = queried => {}
    }
    load.finish().await;
}

#[tokio::test]
async fn every_store_is_replaced_and_an_etcd_node_moved_and_nothing_is_lost() {
    let cluster = Cluster::up("--nodes 12", &[]).await;
    let load = Load::start(&cluster).await;
    load.carries_on().await;
    assert!(cluster.try_run("retire-store", &["store-0"]).await.unwrap_err().contains("three stores must stay"));

    let disk = cluster.node("store-0").data;
    cluster.run("replace-store", &["store-0", "store-3"]).await;
    fs::remove_dir_all(disk).unwrap();

    cluster.kill(&["store-1"]).await;
    cluster.wipe("store-1");
    cluster.run("replace-store", &["store-1", "store-4", "--lost"]).await;

    // The third is replaced by editing the file, as someone who runs the nodes themselves would.
    cluster.run("add-store", &["store-5"]).await;
    let edit = |change: fn(&mut ClusterConfig)| {
        let mut config = cluster.config();
        change(&mut config);
        config.layout_version = Some(config.layout_version() + 1);
        let draft = cluster.config_file().with_extension("draft");
        fs::write(&draft, toml::to_string(&config).unwrap()).unwrap();
        fs::rename(draft, cluster.config_file()).unwrap();
    };
    edit(|config| {
        config.retiring_store = Some(2);
        config.witnesses = Some([3, 4, 5]);
    });
    let mut check = crate::rig::deltaflow();
    check.args(["node", "store-2", "--check", "--config"]).arg(cluster.config_file());
    while !check.output().await.unwrap().status.success() {
        sleep(Duration::from_millis(100)).await;
    }
    edit(|config| config.retired_stores.extend(config.retiring_store.take()));
    cluster.kill(&["store-2"]).await;
    cluster.wipe("store-2");
    load.carries_on().await;

    // Once a member has moved, the log goes on without another only if every sequencer has followed the move.
    let moved = Address { host: "127.0.0.9".into(), ..cluster.config().etcd[0].clone() };
    cluster.run("move-etcd", &["etcd-0", "--address", &moved.to_string()]).await;
    cluster.kill(&["etcd-1"]).await;
    load.carries_on().await;

    // The answers now come from what the new stores hold, less one of them.
    cluster.run("down", &[]).await;
    ["worker-0", "worker-1", "store-4"].iter().for_each(|name| cluster.wipe(name));
    cluster.run("up", &[]).await;
    load.carries_on().await;
    load.finish().await;
}

#[tokio::test]
async fn the_log_takes_up_a_layout_from_any_nodes_file_and_a_gateway_says_if_it_lacks_the_new_pool() {
    // The links are plain, since this process asks the nodes itself.
    let cluster = Cluster::up("--nodes 12 --insecure", &[]).await;
    // One worker has a file of its own, as if its machine had been the first to name another pool.
    let ahead = ClusterConfig { layout_version: Some(1), shards: Some(2), ..cluster.config() };
    let file = cluster.config_file().with_file_name("ahead.toml");
    fs::write(&file, toml::to_string(&ahead).unwrap()).unwrap();
    cluster.kill(&["worker-1"]).await;
    let data = cluster.node("worker-1").data.with_extension("ahead");
    let _worker = deltaflow().args(["node", "worker-1", "--config"]).arg(file).arg("--data").arg(data).spawn().unwrap();

    until("the log has the layout", async || health::ask_for_layout(&ahead).await.filter(|it| it.version == 1)).await;
    let check = async || health::ask(&ahead, "gateway-0".parse().unwrap()).await.err();
    until("the gateway fails its check", async || check().await.filter(|why| why.contains("lacks the pool"))).await;
}

#[tokio::test]
async fn a_command_starts_the_nodes_that_it_needs_after_a_power_cut() {
    let cluster = Cluster::up("--nodes 12", &[]).await;
    let resize = ("resize", &["--nodes", "12"][..]);
    for (verb, arguments) in
        [("upgrade", &[][..]), resize, ("reshard", &["--shards", "2"]), ("add-store", &["store-3"])]
    {
        cluster.run("down", &[]).await;
        cluster.run(verb, arguments).await;
    }
}

/// Runs `deltaflow cluster VERB`, and kills it once it has configured a standby pool.
async fn interrupt_at_standby(cluster: &Cluster, verb: &str, arguments: &[&str]) {
    let mut command = deltaflow();
    command.args(["cluster", verb]).arg(cluster.config_file().parent().unwrap()).args(arguments);
    // The pool cannot catch up while the log has no sequencer, so the command gets no further.
    let sequencers = ["sequencer-0", "sequencer-1"];
    sequencers.iter().for_each(|name| cluster.signal(name, Signal::STOP));
    let mut command = command.spawn().unwrap();
    until("there is a standby pool", async || cluster.config().standby).await;
    command.kill().await.unwrap();
    sequencers.iter().for_each(|name| cluster.signal(name, Signal::CONT));
}

/// Gives commands another `config` than the nodes have, as if those were on other machines. Nodes do not notice a file that has
/// the same time of modification as the last.
async fn configure_commands_only(cluster: &Cluster, config: &ClusterConfig) {
    cluster.run("up", &[]).await;
    let file = cluster.config_file();
    let mut draft = File::create(file.with_extension("draft")).unwrap();
    draft.write_all(toml::to_string(config).unwrap().as_bytes()).unwrap();
    draft.set_modified(file.metadata().unwrap().modified().unwrap()).unwrap();
    fs::rename(file.with_extension("draft"), &file).unwrap();
}

#[tokio::test]
async fn a_command_finishes_a_change_that_other_machines_have_made_without_it() {
    let cluster = Cluster::up("--nodes 12", &[]).await;
    let unbegun = cluster.config();
    interrupt_at_standby(&cluster, "reshard", &["--shards", "2"]).await;
    let interrupted = cluster.config();
    cluster.run("reshard", &["--shards", "2"]).await;
    let finished = cluster.config();

    // The command is given the files that a machine without workers may be left with.
    let falls_behind = async |earlier: &ClusterConfig| configure_commands_only(&cluster, earlier).await;
    for earlier in [&interrupted, &unbegun] {
        falls_behind(earlier).await;
        cluster.run("upgrade", &[]).await;
        assert_eq!(cluster.config(), finished);
    }
    cluster.run("add-store", &["store-3"]).await;
    falls_behind(&finished).await;
    assert!(cluster.try_run("upgrade", &[]).await.unwrap_err().contains("copy that file"));
}

#[tokio::test]
async fn a_command_that_is_run_again_with_another_size_begins_a_new_pool() {
    let cluster = Cluster::up("--nodes 12", &[]).await;
    interrupt_at_standby(&cluster, "reshard", &["--shards", "2", "--threads", "1"]).await;
    cluster.run("reshard", &["--shards", "2", "--threads", "2"]).await;
    assert_eq!(cluster.config().threads, Some(2));

    // The first pool may also have taken over already.
    cluster.run("upgrade", &["--threads", "1", "--nodes", "15"]).await;
    let resized = cluster.config();
    assert_eq!((resized.threads, resized.workers.len()), (Some(1), 5));
    cluster.run("upgrade", &["--threads", "1", "--nodes", "15", "--worker-machines", &resized.workers[0].host]).await;
    assert_eq!(cluster.config(), resized);
}

#[tokio::test]
async fn a_pool_does_not_take_over_while_another_machine_runs_its_workers_at_an_earlier_size() {
    let cluster = Cluster::up("--nodes 12", &[]).await;
    interrupt_at_standby(&cluster, "reshard", &["--shards", "1", "--memory", "321MiB"]).await;
    let mut resized = cluster.config();
    resized.standby.as_mut().unwrap().memory = "432MiB".parse().ok();
    configure_commands_only(&cluster, &resized).await;

    let mut command = deltaflow();
    command.args(["cluster", "reshard"]).arg(cluster.config_file().parent().unwrap());
    let mut command = command.args(["--shards", "1", "--memory", "432MiB"]).stderr(Stdio::piped()).spawn().unwrap();
    let mut reports = BufReader::new(command.stderr.take().unwrap()).lines();
    wait_while!(!reports.next_line().await.unwrap().expect("the command should wait").contains("another size"));
    assert_eq!(cluster.config(), resized);

    File::open(cluster.config_file()).unwrap().set_modified(SystemTime::now()).unwrap();
    assert!(command.wait().await.unwrap().success());
}
