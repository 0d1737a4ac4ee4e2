//! Tests that a secured cluster refuses every peer and client that cannot authenticate itself.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use deltaflow_launcher::{Certificates, ClusterConfig, NodeName, NodeRole, USUAL_VALIDITY};
use reqwest::Client;
use tempfile::TempDir;
use tokio::process::Command;

use crate::engine::until;
use crate::load::Load;
use crate::rig::{Cluster, deltaflow};

#[tokio::test]
async fn with_tls_the_cluster_carries_on_and_strangers_get_in_at_no_port() {
    let folder = TempDir::new().unwrap();
    let ours = folder.path().join("ours");
    let shape = format!("--nodes 14 --processes-per-replica 2 --tls {} --token sesame", ours.display());
    let cluster = Cluster::up(&shape, &[]).await;
    let load = Load::start(&cluster).await;
    for node in ["etcd-0", "store-1", "worker-1"] {
        cluster.kill(&[node]).await;
        cluster.wipe(node);
        load.carries_on().await;
        cluster.start(node).await;
    }

    Certificates(&ours).certify_for_clients(&["127.0.0.2".into()], USUAL_VALIDITY).unwrap();
    assert_only_members_are_heard(&cluster.config(), &ours, &[ours.join("clients.pem")]).await;
    load.finish().await;
    cluster.run("status", &[]).await;
    assert!(!cluster.log("gateway-0").contains("sesame"));
}

#[tokio::test]
async fn by_default_a_cluster_hears_only_those_who_can_read_its_keys_even_after_its_folder_has_moved() {
    let cluster = Cluster::up("--nodes 12", &[]).await;
    let folder = cluster.config_file().with_file_name("node-certificates");
    assert_only_members_are_heard(&cluster.config(), &folder, &[]).await;
    for member in ["etcd-0", "etcd-1", "etcd-2"] {
        assert!(!cluster.log(member).contains("gRPC-gateway proxy request"), "{member} warns about every request");
    }
    for secret in ["authority.key", "127.0.0.1.pem", "127.0.0.2.pem"] {
        assert_eq!(fs::metadata(folder.join(secret)).unwrap().mode() & 0o077, 0, "{secret}");
    }

    cluster.run("down", &[]).await;
    let before = ClusterConfig { node_certificates: Some("/proc/gone/node-certificates".into()), ..cluster.config() };
    fs::write(cluster.config_file(), toml::to_string(&before).unwrap()).unwrap();
    cluster.run("up", &[]).await;
    assert_only_members_are_heard(&cluster.config(), &folder, &[]).await;
}

#[tokio::test]
async fn without_named_certificates_nodes_use_their_users_home_and_cluster_up_uses_its_folder() {
    let home = TempDir::new().unwrap();
    let cluster = Cluster::up("--nodes 12 --insecure", &[("HOME", home.path().to_str().unwrap().into())]).await;
    cluster.run("down", &[]).await;
    // The configuration is now like one that is written by hand, or by an earlier release.
    let unnamed = ClusterConfig { plain_links: false, ..cluster.config() };
    fs::write(cluster.config_file(), toml::to_string(&unnamed).unwrap()).unwrap();
    let node = |name: NodeName| {
        let mut command = deltaflow();
        command.args(["node", &name.to_string(), "--config"]).arg(cluster.config_file()).env("HOME", home.path());
        command
    };
    let start = |(name, _)| node(name).arg("--data").arg(cluster.node(&name.to_string()).data).spawn().unwrap();
    let by_hand = Vec::from_iter(unnamed.nodes().map(start));
    for (name, _) in unnamed.nodes() {
        let check = async || node(name).arg("--check").output().await.unwrap().status.success().then_some(());
        until("the node has caught up", check).await;
    }
    assert_only_members_are_heard(&unnamed, &home.path().join(".deltaflow/node-certificates"), &[]).await;
    for mut process in by_hand {
        process.kill().await.unwrap();
    }

    println!("the folder's own certificates serve a command that has another home, as one that root runs has");
    cluster.run("up", &[]).await;
    assert_only_members_are_heard(&unnamed, &cluster.config_file().with_file_name("node-certificates"), &[]).await;
    let mut status = deltaflow();
    status.args(["cluster", "status"]).arg(cluster.config_file().parent().unwrap()).env("HOME", "/proc/none");
    until("every node answers", async || status.output().await.unwrap().status.success().then_some(())).await;
}

/// Checks that each port between nodes takes a host's certificate from the folder `ours`, and refuses a caller with none,
/// with another authority's, or with one of the `impostors`.
async fn assert_only_members_are_heard(config: &ClusterConfig, ours: &Path, impostors: &[PathBuf]) {
    let theirs = TempDir::new().unwrap();
    Certificates(theirs.path()).create_authority().unwrap();
    Certificates(theirs.path()).certify_host("127.0.0.2", USUAL_VALIDITY).unwrap();
    let foreign = theirs.path().join("127.0.0.2.pem");
    let member = ours.join("127.0.0.2.pem");
    for (name, address) in config.nodes() {
        let ports = match name.role {
            NodeRole::Gateway => vec![address.health()],
            // The second is listened to only while a replica forms, or not at all.
            NodeRole::Sequencer | NodeRole::Worker => vec![address.first(), address.health()],
            NodeRole::Etcd => vec![address.first(), address.second()],
            NodeRole::Store => vec![address.first(), address.second(), address.health()],
        };
        for port in ports {
            assert!(is_heard(&port, Some(&member)).await, "{name} at {port}");
            for impostor in impostors.iter().chain([&foreign]).map(|it| Some(&**it)).chain([None]) {
                assert!(!is_heard(&port, impostor).await, "{name} at {port} let in {impostor:?}");
            }
        }
    }
}

#[tokio::test]
async fn a_cluster_outlives_its_certificates_without_a_restart() {
    const VALIDITY: Duration = Duration::from_secs(15);
    let folder = TempDir::new().unwrap();
    let certificates = Certificates(folder.path());
    let cluster = Cluster::up(&format!("--nodes 12 --tls {} --token sesame", folder.path().display()), &[]).await;
    let load = Load::start(&cluster).await;
    let gateway = cluster.listing().http[0].clone();
    // Each call makes a new connection to the gateway, and has it make new ones to every other node, etcd included.
    let expiries = async || {
        let mut curl = Command::new("curl");
        curl.args(["-sS", "--noproxy", "*", "-H", "Authorization: Bearer sesame", "--cacert"])
            .arg(certificates.authority());
        let output = curl.arg(format!("https://{gateway}/v1/nodes")).output().await.unwrap();
        let nodes: Vec<serde_json::Value> = serde_json::from_slice(&output.stdout).ok()?;
        let expiries = nodes.iter().filter_map(|node| node["usage"]["certificate_expires"].as_u64());
        let expiries = Vec::from_iter(expiries.map(|ms| UNIX_EPOCH + Duration::from_millis(ms)));
        nodes.iter().all(|node| node["state"] == "up").then_some(expiries)
    };

    // The nodes load the short-lived files, and then renew them by themselves, since the authority's key is there.
    certificates.renew_all(VALIDITY).unwrap();
    let first_expiry = SystemTime::now() + VALIDITY;
    let are_short = |expiries: &Vec<SystemTime>| expiries.iter().all(|&expiry| expiry <= SystemTime::now() + VALIDITY);
    until("every node has a short-lived certificate", async || expiries().await.filter(are_short)).await;
    tokio::time::sleep(first_expiry.duration_since(SystemTime::now()).unwrap_or_default()).await;
    let are_renewed =
        |expiries: &Vec<SystemTime>| expiries.len() == 9 && expiries.iter().all(|&expiry| expiry > first_expiry);
    until("every node has renewed its certificate", async || expiries().await.filter(are_renewed)).await;
    load.carries_on().await;
    load.finish().await;
}

#[tokio::test]
async fn with_plain_links_etcd_answers_nothing_that_a_browser_could_send() {
    let cluster = Cluster::up("--nodes 12 --insecure", &[]).await;
    let put =
        Client::builder().no_proxy().build().unwrap().post(format!("http://{}/v3/kv/put", cluster.config().etcd[0]));
    assert_eq!(put.body(r#"{"key": "eA==", "value": "eA=="}"#).send().await.unwrap().status(), 421);
    let members = Client::builder()
        .no_proxy()
        .build()
        .unwrap()
        .get(format!("http://{}/members", cluster.config().etcd[0].second()));
    assert!(!members.send().await.is_ok_and(|answer| answer.status().is_success()));
}

#[tokio::test]
async fn a_cluster_is_not_spread_over_a_network_in_the_clear_unless_it_is_asked_to_be() {
    let folder = TempDir::new().unwrap();
    let mut up = deltaflow();
    up.args(["cluster", "up", "--name", "test", "--machines", "192.0.2.1,192.0.2.2,192.0.2.3"]).arg(folder.path());
    let complaint = String::from_utf8(up.env_remove("DELTAFLOW_INSECURE").output().await.unwrap().stderr).unwrap();
    assert!(complaint.contains("beyond loopback"), "{complaint}");
}

/// Whether a caller with this certificate and key is sent anything, be it a greeting or an answer to HTTP.
async fn is_heard(address: &str, identity: Option<&Path>) -> bool {
    let mut call = Command::new("bash");
    call.args([
        "-c",
        r#"printf 'GET /version HTTP/1.0\r\n\r\n' | openssl s_client -quiet "$@""#,
        "call",
        "-connect",
        address,
    ]);
    call.args(identity.iter().flat_map(|file| ["-cert".as_ref(), file.as_os_str()]));
    !call.output().await.unwrap().stdout.is_empty()
}

#[tokio::test]
async fn a_cluster_keeps_the_token_that_it_was_given_in_a_file() {
    let folder = TempDir::new().unwrap();
    let file = folder.path().join("token");
    std::fs::write(&file, "sesame\n").unwrap();
    let cluster = Cluster::up("--nodes 12", &[("DELTAFLOW_TOKEN_FILE", file.display().to_string())]).await;
    assert_eq!(cluster.listing().token.as_deref(), Some("sesame"));
    std::fs::remove_file(file).unwrap();
    cluster.kill(&["gateway-0"]).await;
    cluster.start("gateway-0").await;
    let catalog = format!("http://{}/v1/catalog", cluster.listing().http[0]);
    assert_eq!(Client::builder().no_proxy().build().unwrap().get(catalog).send().await.unwrap().status(), 401);
}
