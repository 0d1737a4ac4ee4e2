//! Tests what a release ships: the Debian package, the image, the Compose file and the Helm chart.
//!
//! Neither Kubernetes nor Docker runs here. Instead the image's containers are started in namespaces, with exactly the
//! arguments, variables, files and probes that the rendered chart or the Compose file gives them.

mod containers;
mod manifests;
mod network;
mod release;

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use deltaflow_launcher::{ClusterConfig, ClusterListing};
use rustix::process::Signal;
use serde_json::json;
use tempfile::TempDir;

use self::containers::{Container, Containers, Mount, Probe};
use self::manifests::{RenderedChart, check_schema, compose, named_volume};
use self::release::{IMAGE, VERSION, artifact, output_of, repository};
use crate::load::Load;
use crate::rig::{TIMEOUT, TURNS};
use crate::servers::Server;

const TOKEN: &str = "a-token-that-is-long-enough";
/// The last numbers of the gateways' addresses, which stay the same as a load balancer's would.
const GATEWAYS: [u8; 2] = [2, 3];

#[test]
fn the_tarball_holds_this_version() {
    let folder = TempDir::new().unwrap();
    let mut tar = Command::new("tar");
    let tarball = artifact(&format!("{}.tar.gz", output_of(Command::new("dpkg").arg("--print-architecture")).trim()));
    output_of(tar.arg("-xf").arg(tarball).arg("--strip-components=1").current_dir(&folder));
    let printed = output_of(Command::new(folder.path().join("deltaflow")).arg("--version"));
    assert_eq!(printed.trim(), format!("deltaflow {VERSION}"));
}

#[test]
fn the_package_installs_answers_and_keeps_its_data() {
    if !can_contain() {
        return;
    }
    let folder = TempDir::new().unwrap();
    let mut install = Command::new("timeout");
    install.args(["--signal=KILL", &TIMEOUT.as_secs().to_string()]);
    install.args(["unshare", "--mount", "--net", "--pid", "--fork", "--kill-child", "bash"]);
    install.arg(repository().join("testing/program/cluster/packaging/install_package.sh"));
    output_of(install.arg(artifact(".deb")).arg(folder.path()));
}

#[tokio::test]
async fn the_image_answers_by_default_and_stops_when_asked() {
    if !can_contain() {
        return;
    }
    let mut containers = Containers::new();
    let target = "/var/lib/deltaflow";
    let source = named_volume(containers.folder(), "data", target);
    let server = Container {
        host: "server".into(),
        arguments: IMAGE.config.cmd.clone(),
        environment: [("DELTAFLOW_TOKEN".into(), TOKEN.into())].into(),
        mounts: vec![Mount { source, target: target.into(), is_read_only: false }],
        readiness: Some(Probe::Get { scheme: "https".into(), port: 7070, path: "/readyz".into() }),
        liveness: None,
    };
    let url = format!("postgres://deltaflow:{TOKEN}@{}:7432?sslmode=require", containers.network.address(2));
    for (sql, answer) in [("CREATE TABLE scans (hub int); INSERT INTO scans VALUES (7)", ""), ("TABLE scans", "7")] {
        containers.start("server", server.clone(), 2);
        containers.wait_until_ready().await;
        assert_eq!(output_of(Command::new("psql").args(["-XAtq", &url, "-c", sql])).trim(), answer);
        containers.signal("server", Signal::TERM);
        assert!(containers.remove("server").await.0.success());
    }
}

#[test]
fn the_chart_validates_with_every_option_and_refuses_what_cannot_work() {
    let folder = TempDir::new().unwrap();
    let values = json!({
        "image": {"pullSecrets": ["registry"]},
        "token": {"existingSecret": "token"},
        "tls": {"existingSecret": "tls"},
        "service": {"type": "LoadBalancer"},
        "disruptionBudget": "role",
        "defaults": {
            "spread": "preferred",
            "storageClass": "fast",
            "priorityClassName": "high",
            "tolerations": [{"operator": "Exists"}],
        },
        "gateway": {
            "env": [{"name": "DELTAFLOW_LOG", "value": "info"}],
            "volumes": [{"name": "kafka", "secret": {"secretName": "kafka"}}],
            "volumeMounts": [{"name": "kafka", "mountPath": "/run/kafka"}],
        },
    });
    let chart = RenderedChart::new(&values, folder.path());
    assert_eq!(chart.objects.iter().filter(|object| object["kind"] == "PodDisruptionBudget").count(), 5);

    for (values, reason) in [
        (json!({"tls": {"enabled": false}}), "insecure=true"),
        (json!({"etcdUrls": ["http://etcd:2379"]}), "insecure=true"),
        (json!({"bucket": {"url": "s3://b"}, "sequencer": {"replicas": 2}}), "three sequencers"),
        (json!({"store": {"storage": ""}}), "need storage"),
        (json!({"store": {"replicas": 2}}), "replicas"),
        (json!({"zones": [{"name": "a", "storageClass": "a"}]}), "three or more zones"),
        (json!({"workers": {}}), "workers"),
    ] {
        let output = RenderedChart::helm("template", &values, folder.path()).output().unwrap();
        assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains(reason), "{values}");
    }
}

#[test]
fn the_chart_keeps_each_volume_in_the_zone_that_its_node_is_given() {
    let folder = TempDir::new().unwrap();
    let zones = ["a", "b", "c"].map(|name| json!({"name": name, "storageClass": name}));
    let values = json!({
        "zones": zones,
        "config": {"shards": 3, "processes-per-replica": 2},
        "gateway": {"storage": "1Gi"},
        "store": {"replicas": 5},
        "worker": {"replicas": 13},
    });
    let chart = RenderedChart::new(&values, folder.path());
    let of_kind = |kind: &'static str| chart.objects.iter().filter(move |object| object["kind"] == kind);
    let file = folder.path().join("cluster.toml");
    fs::write(&file, of_kind("ConfigMap").find_map(|it| it["data"]["cluster.toml"].as_str()).unwrap()).unwrap();
    let config = ClusterConfig::read(&file).unwrap();
    config.check().unwrap();
    for (node, address) in config.nodes() {
        let mut claims = of_kind("PersistentVolumeClaim");
        let claim = claims.find(|it| it["metadata"]["name"].as_str().unwrap().ends_with(&format!("-{node}"))).unwrap();
        assert_eq!(claim["spec"]["storageClassName"], config.zone_of(&address.host).unwrap());
    }
}

#[test]
fn the_hosted_workflow_validates() {
    check_schema("vendor.github-workflows", &repository().join(".github/workflows/ci.yml"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_charts_pods_carry_on_while_they_are_replaced_at_other_addresses() {
    if !can_contain() {
        return;
    }
    let _turn = TURNS.acquire().await.unwrap();
    let mut containers = Containers::new();
    let addresses = GATEWAYS.map(|number| containers.network.address(number));
    let mut values = json!({"tls": {"extraAddresses": addresses}, "config": {"threads": 2, "memory": "1 GiB"}});
    let chart = RenderedChart::new(&values, containers.folder());
    let pods = chart.containers(containers.folder());
    let token = fs::read_to_string(mounted(&pods["gateway-0"], "/etc/deltaflow/token").join("token")).unwrap();
    let load = start(&mut containers, &pods, &token).await;

    // One pod of each role goes, as when a machine is lost. The others are not to be restarted, nor to be evicted.
    let lost = ["etcd-1", "sequencer-0", "store-2", "worker-0", "gateway-1"];
    for name in lost {
        containers.signal(name, Signal::KILL);
        containers.remove(name).await;
    }
    load.carries_on().await;
    assert!(!containers.is_ready("worker-1").await);
    for name in pods.keys().filter(|name| !lost.contains(&name.as_str())) {
        assert!(containers.is_alive(name).await, "{name}");
    }
    let disk = mounted(&pods["store-2"], "/var/lib/deltaflow");
    fs::remove_dir_all(disk.join("data")).unwrap();
    for (name, number) in lost.into_iter().zip([100, 101, 102, 103, GATEWAYS[1]]) {
        containers.start(name, pods[name].clone(), number);
    }
    load.carries_on().await;
    containers.network.publish_names();
    containers.wait_until_ready().await;

    // A store is added, as the manual says.
    values["store"] = json!({"replicas": 4});
    values["config"]["layout-version"] = 1.into();
    let grown = chart.upgraded(&values, containers.folder()).containers(containers.folder());
    containers.start("store-3", grown["store-3"].clone(), 104);
    containers.network.publish_names();
    containers.wait_until_ready().await;

    // Now the cluster depends on the pods that moved.
    for name in ["etcd-0", "sequencer-1", "store-0", "worker-1"] {
        containers.signal(name, Signal::STOP);
    }
    containers.signal("sequencer-2", Signal::TERM);
    assert!(containers.remove("sequencer-2").await.0.success());
    load.carries_on().await;
    let frozen = futures::future::join_all(["etcd-0", "store-0", "worker-1"].map(|name| containers.is_alive(name)));
    assert_eq!(frozen.await, [false; 3]);

    // A mistake in the configuration, which running nodes ignore, neither restarts a pod nor takes away the Service.
    fs::write(mounted(&pods["gateway-0"], "/etc/deltaflow/config").join("cluster.toml"), "mistake = 1").unwrap();
    assert!(containers.is_alive("gateway-0").await && containers.is_ready("gateway-0").await);
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_chart_can_use_an_existing_etcd_and_bucket() {
    if !can_contain() {
        return;
    }
    let _turn = TURNS.acquire().await.unwrap();
    let mut containers = Containers::new();
    let etcd = Server::etcd_at(&containers.network.own_address()).await;
    let s3 = Server::s3_at(&containers.network.own_address(), "parcels").await;
    let mut values = json!({
        "etcdUrls": [etcd.url()],
        "bucket": {"url": "s3://parcels/log", "existingSecret": "aws"},
        "token": {"existingSecret": "token"},
        "tls": {"enabled": false},
        "insecure": true,
        "config": {"threads": 2, "memory": "1 GiB"},
    });
    let mut chart = RenderedChart::new(&values, containers.folder());
    let secrets = [("aws", BTreeMap::from(s3.aws_variables())), ("token", [("token", format!("{TOKEN}\n"))].into())];
    let secret = |(name, data)| json!({"kind": "Secret", "metadata": {"name": name}, "stringData": data});
    chart.objects.extend(secrets.map(secret));
    let pods = chart.containers(containers.folder());
    assert_eq!(pods.len(), 7);
    let load = start(&mut containers, &pods, TOKEN).await;

    // A worker is added, drained and removed, as the manual says.
    for (replicas, draining) in [(3, 0), (3, 1), (2, 0)] {
        values["worker"] = json!({"replicas": replicas});
        values["config"]["draining"] = draining.into();
        let pods = chart.upgraded(&values, containers.folder()).containers(containers.folder());
        if replicas == 2 {
            containers.signal("worker-2", Signal::TERM);
            containers.remove("worker-2").await;
        } else if draining == 0 {
            containers.start("worker-2", pods["worker-2"].clone(), 100);
            containers.network.publish_names();
        }
        containers.wait_until_ready().await;
    }
    containers.signal("sequencer-0", Signal::KILL);
    load.carries_on().await;
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_compose_file_resumes_with_its_addresses_shuffled() {
    if !can_contain() {
        return;
    }
    let _turn = TURNS.acquire().await.unwrap();
    let mut containers = Containers::new();
    let names = GATEWAYS.map(|number| containers.network.address(number)).join(",");
    let mut services = compose(&[("DELTAFLOW_TOKEN", TOKEN), ("DELTAFLOW_CLIENT_NAMES", &names)], containers.folder());
    let certificates = services.remove("certificates").unwrap();
    let certify = async |containers: &mut Containers| {
        containers.start("certificates", certificates.clone(), 200);
        assert!(containers.remove("certificates").await.0.success());
    };
    certify(&mut containers).await;
    let load = start(&mut containers, &services, TOKEN).await;

    // This is `down` and `up`, after which each node has the address of another while the names are still stale.
    services.keys().for_each(|name| containers.signal(name, Signal::TERM));
    let mut numbers = BTreeMap::new();
    for name in services.keys() {
        let (status, number) = containers.remove(name).await;
        assert!(status.success(), "{name} ended with {status}");
        numbers.insert(name, number);
    }
    certify(&mut containers).await;
    let others = Vec::from_iter(numbers.values().copied().filter(|number| !GATEWAYS.contains(number)));
    let mut shifted = others.into_iter().cycle().skip(1);
    for (name, number) in numbers {
        let number = if GATEWAYS.contains(&number) { number } else { shifted.next().unwrap() };
        containers.start(name, services[name].clone(), number);
    }
    assert!(!containers.is_ready("worker-1").await);
    containers.network.publish_names();
    containers.wait_until_ready().await;
    load.carries_on().await;
    load.finish().await;
}

/// Starts a cluster's containers before any of their names resolves, and then a load on it.
async fn start(containers: &mut Containers, nodes: &BTreeMap<String, Container>, token: &str) -> Load {
    let mut gateways = GATEWAYS.into_iter();
    for (other, (name, container)) in (10..).zip(nodes) {
        let number = if name.starts_with("gateway") { gateways.next().unwrap() } else { other };
        containers.start(name, container.clone(), number);
    }
    assert!(!containers.is_ready("worker-1").await);
    containers.network.publish_names();
    containers.wait_until_ready().await;

    let tls = nodes["gateway-0"].mounts.iter().find(|mount| mount.target == "/etc/deltaflow/tls");
    let load = Load::start_on(ClusterListing {
        token: Some(token.into()),
        authority: tls.map(|mount| mount.source.join("authority.pem")),
        http: GATEWAYS.map(|number| format!("{}:7070", containers.network.address(number))).into(),
        pg: Vec::new(),
        nodes: Vec::new(),
    });
    let load = load.await;
    load.carries_on().await;
    load
}

/// The folder on this machine that a container sees at `target`.
fn mounted(container: &Container, target: &str) -> PathBuf {
    container.mounts.iter().find(|mount| mount.target == target).unwrap().source.clone()
}

/// Whether this process may create namespaces. Being root is not enough in a container.
fn can_contain() -> bool {
    let is_allowed = Command::new("unshare").args(["--mount", "--net", "true"]).status().is_ok_and(|it| it.success());
    if !is_allowed {
        deltaflow_tests::skipping::skip("running containers needs root");
    }
    is_allowed
}
