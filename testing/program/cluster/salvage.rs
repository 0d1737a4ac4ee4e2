//! Engines that start from what a disaster has left of a cluster: one store's folder, or the log's bucket.

use std::fs::{self, File};

use deltaflow_launcher::ClusterListing;
use tempfile::TempDir;

use crate::backups::serve;
use crate::engine::until;
use crate::load::Load;
use crate::rig::{Cluster, Ports};
use crate::servers::Server;

/// The stamp up to which a `log` says that its engine has been salvaged.
fn salvaged_through(log: &str) -> Option<u64> {
    log.split_once("up to the stamp ")?.1.split_once(' ')?.0.parse().ok()
}

/// Waits until a snapshot has everything that the `load` has had acknowledged, and returns that time.
async fn await_snapshot(cluster: &Cluster, load: &Load) -> u64 {
    let time = load.latest_time();
    let url = format!("http://{}/v1/backup?through={time}", cluster.listing().http[0]);
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    until("there is a snapshot", async || client.get(&url).send().await.ok()?.error_for_status().ok()).await;
    time
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_had_fallen_behind_gives_back_all_that_it_has() {
    let scratch = TempDir::new().unwrap();
    let cluster = Cluster::up("--nodes 12", &[]).await;
    let load = Load::start(&cluster).await;
    load.carries_on().await;
    await_snapshot(&cluster, &load).await;
    load.carries_on().await;
    let floor = load.latest_time();
    // A store that has caught up has all that had been acknowledged.
    cluster.kill(&["store-2"]).await;
    cluster.start("store-2").await;
    cluster.kill(&["store-2"]).await;
    load.carries_on().await;
    let last = load.latest_time();
    let stamps = load.finish().await;
    let survivor = scratch.path().join("store-2");
    fs::rename(cluster.node("store-2").data, &survivor).unwrap();
    drop(cluster);

    let salvaged = Cluster::up(&format!("--nodes 12 --restore {}", survivor.display()), &[]).await;
    let through = salvaged_through(&salvaged.log("sequencer-0")).unwrap();
    assert!((floor..last).contains(&through), "{floor} {through} {last}");
    stamps.resume_from(through, salvaged.listing()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_logs_bucket_gives_back_its_last_snapshot() {
    let s3 = Server::s3("log").await;
    let cluster = Cluster::up("--name first --bucket s3://log/site", &s3.aws_variables()).await;
    let load = Load::start(&cluster).await;
    load.carries_on().await;
    let floor = await_snapshot(&cluster, &load).await;
    load.carries_on().await;
    let stamps = load.finish().await;
    drop(cluster);

    let scratch = TempDir::new().unwrap();
    let log = scratch.path().join("log");
    let ports = Ports::reserve();
    let mut command = serve("s3://log/site/first", &scratch.path().join("data"), &ports);
    let _server = command.envs(s3.aws_variables()).stderr(File::create(&log).unwrap()).spawn().unwrap();
    let through = until("it is salvaged", async || salvaged_through(&fs::read_to_string(&log).unwrap())).await;
    assert!(through >= floor, "{through} {floor}");
    let http = vec![format!("127.0.0.1:{}", ports.first)];
    stamps.resume_from(through, ClusterListing { http, ..ClusterListing::default() }).await;
}
