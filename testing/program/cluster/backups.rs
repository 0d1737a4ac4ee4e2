//! Backups that are taken under load and while nodes fail, and restored into engines of other shapes.

use std::fs;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use deltaflow_launcher::ClusterListing;
use tempfile::TempDir;
use tokio::process::Command;
use tokio::time::{sleep, timeout};

use crate::load::{self, Load};
use crate::rig::{Cluster, Ports, TIMEOUT, deltaflow};
use crate::servers::Server;

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_holds_exactly_what_was_stamped_by_its_time() {
    let s3 = Server::s3("safe").await;
    let scratch = TempDir::new().unwrap();
    let bucket = "s3://safe/nightly";
    let folder = scratch.path().join("backups").display().to_string();
    let cluster = Cluster::up("--nodes 12", &[]).await;
    let load = Load::start(&cluster).await;
    let gateways = cluster.listing().http.join(",");
    let back_up = async |place: &str| {
        let floor = load.latest_time();
        let mut command = deltaflow();
        command.args(["backup", place, "--http", &gateways]).envs(s3.aws_variables());
        let (is_done, said) = outcome(command).await;
        assert!(is_done, "{said}");
        let time: u64 = said.trim().rsplit('@').next().unwrap().parse().unwrap();
        assert!(time >= floor, "a backup at {time} lacks what was acknowledged at {floor}");
        time
    };
    load.carries_on().await;
    let (earlier, in_folder) = tokio::join!(back_up(bucket), back_up(&folder));
    let strike = async {
        load.carries_on().await;
        cluster.kill(&["gateway-0", "store-0", "sequencer-0"]).await;
    };
    let (later, ()) = tokio::join!(back_up(bucket), strike);
    load.carries_on().await;
    let lost_time = load.latest_time();
    let stamps = load.finish().await;
    drop(cluster);

    let restored = Cluster::up(&format!("--nodes 16 --shards 2 --restore {bucket}"), &s3.aws_variables()).await;
    let totals = stamps.resume_from(later, restored.listing()).await;
    let resuming = format!("http://{}/v1/subscribe?views=totals&after={lost_time}", restored.listing().http[0]);
    assert_eq!(get(&resuming).await, Some(410), "a subscriber goes on from rows that were lost");

    for (backup, time) in [(format!("{bucket}@{earlier}"), earlier), (folder.clone(), in_folder)] {
        let data = TempDir::new().unwrap();
        let ports = Ports::reserve();
        let _server =
            serve(&backup, data.path(), &ports).envs(s3.aws_variables()).stderr(Stdio::null()).spawn().unwrap();
        let http = vec![format!("127.0.0.1:{}", ports.first)];
        stamps.resume_from(time, ClusterListing { http, ..ClusterListing::default() }).await;
    }

    // The restored cluster owes nothing more to the backup, nor to its workers' disks.
    drop(s3);
    restored.run("down", &[]).await;
    let workers = restored.listing().nodes.into_iter().filter(|node| node.name.to_string().starts_with("worker"));
    workers.for_each(|worker| restored.wipe(&worker.name.to_string()));
    restored.run("up", &[]).await;
    assert_eq!(load::totals(restored.listing()).await, totals);

    a_bad_backup_is_refused(&folder, scratch.path()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_serve_restores_into_a_cluster() {
    let scratch = TempDir::new().unwrap();
    let folder = scratch.path().join("backups").display().to_string();
    let ports = Ports::reserve();
    let http = format!("127.0.0.1:{}", ports.first);
    let mut command = deltaflow();
    command
        .args(["serve", "--workers=2", "--pg=127.0.0.1:0", "--http", &http, "--data"])
        .arg(scratch.path().join("serve"));
    let server = command.stderr(Stdio::null()).spawn().unwrap();
    let is_ready = async {
        while get(&format!("http://{http}/readyz")).await != Some(200) {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(TIMEOUT, is_ready).await.expect("the server starts");

    let load = Load::start_on(ClusterListing { http: vec![http.clone()], ..ClusterListing::default() }).await;
    load.carries_on().await;
    let mut command = deltaflow();
    command.args(["backup", &folder, "--http", &http]);
    let (is_done, said) = outcome(command).await;
    assert!(is_done, "{said}");
    let time = said.trim().rsplit('@').next().unwrap().parse().unwrap();
    load.carries_on().await;
    let stamps = load.finish().await;
    drop(server);

    let cluster = Cluster::up(&format!("--nodes 14 --shards 2 --restore {folder}"), &[]).await;
    stamps.resume_from(time, cluster.listing()).await;

    // The same command would now restore nothing, and says so.
    let mut again = deltaflow();
    again.args(["cluster", "up"]).arg(cluster.config_file().parent().unwrap()).args(["--restore", &folder]);
    let (is_done, said) = outcome(again).await;
    assert!(!is_done && said.contains("restored already"), "{said}");
}

async fn a_bad_backup_is_refused(folder: &str, scratch: &Path) {
    let ports = Ports::reserve();
    let refusal = async |backup: &str, data: &str, words: &str| {
        let (is_done, said) = outcome(serve(backup, &scratch.join(data), &ports)).await;
        assert!(!is_done && said.contains(words), "{said}");
    };
    refusal(&format!("{folder}@1"), "a", "no such backup").await;
    refusal(&format!("{folder}-elsewhere"), "a", "there is no folder").await;

    let file = fs::read_dir(Path::new(folder).join("tables/0")).unwrap().next().unwrap().unwrap().path();
    fs::write(&file, "rot").unwrap();
    refusal(folder, "b", "is damaged").await;
    fs::remove_file(file).unwrap();
    refusal(folder, "c", "the backup lacks").await;
}

pub(crate) fn serve(backup: &str, data: &Path, ports: &Ports) -> Command {
    let mut command = deltaflow();
    command.args(["serve", "--workers=2", "--pg=127.0.0.1:0", "--restore", backup]);
    command.arg(format!("--http=127.0.0.1:{}", ports.first)).arg("--data").arg(data);
    command
}

/// Whether it succeeded, and all that it said, its complaints first.
async fn outcome(mut command: Command) -> (bool, String) {
    let output = timeout(TIMEOUT, command.output()).await.expect("the command ends").unwrap();
    (output.status.success(), String::from_utf8([output.stderr, output.stdout].concat()).unwrap())
}

async fn get(url: &str) -> Option<u16> {
    Some(reqwest::Client::builder().no_proxy().build().ok()?.get(url).send().await.ok()?.status().as_u16())
}
