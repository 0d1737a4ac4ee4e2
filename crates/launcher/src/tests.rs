use clap::Parser;
use itertools::Itertools;

use crate::{ClusterConfig, ClusterShape, Resize};

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    shape: ClusterShape,
}

pub(crate) fn config(flags: &str) -> anyhow::Result<ClusterConfig> {
    let Flags { shape } = Flags::parse_from(["up"].into_iter().chain(flags.split_whitespace()));
    shape.config("test".into(), 32, |_| "127.0.0.1".into())
}

#[test]
fn twelve_nodes_can_lose_any_one() {
    let ClusterConfig { etcd, stores, sequencers, gateways, workers, .. } = config("--nodes 12").unwrap();
    assert_eq!([etcd, stores, sequencers, gateways, workers].map(|nodes| nodes.len()), [3, 3, 2, 2, 2]);
    assert!(config("--nodes 11").unwrap_err().to_string().starts_with("11 nodes are too few"));
}

#[test]
fn more_nodes_make_wider_replicas_and_spares() {
    let config = config("--nodes 24").unwrap();
    assert_eq!((config.workers.len(), config.processes_per_replica()), (14, 6));
}

#[test]
fn a_bucket_and_the_users_etcd_replace_nodes() {
    let config = config("--bucket s3://log --etcd-urls http://etcd:2379").unwrap();
    assert_eq!((config.nodes().count(), config.sequencers.len()), (7, 3));
    assert_eq!(config.etcd_client_urls(&config.layout()), ["http://etcd:2379"]);
}

#[test]
fn a_config_survives_its_file() {
    let config = config("--nodes 13").unwrap();
    assert_eq!(toml::from_str::<ClusterConfig>(&toml::to_string(&config).unwrap()).unwrap(), config);
}

#[test]
fn a_thousand_nodes_make_few_enough_shards_that_each_may_talk_to_all() {
    let config = config("--nodes 1000").unwrap();
    let shard = config.workers.len().div_ceil(config.shards());
    let others = 1000 - config.workers.len();
    assert!(2 * (config.shards() - 1) + shard + others <= 128);
    assert_eq!(config.processes_per_replica(), 7);
    assert!(2 * config.shards() * config.processes_per_replica() >= 700, "most workers are in replicas");
}

#[test]
fn on_several_machines_each_shard_has_two_and_no_two_stores_share_one() {
    let machines = (0..25).map(|machine| format!("m{machine}")).join(",");
    let config = config(&format!("--nodes 1000 --name test --machines {machines} --stores 5")).unwrap();
    assert!(config.stores.iter().map(|store| &store.host).all_unique());
    for shard in 0..config.shards() {
        let counts = config.workers.iter().skip(shard).step_by(config.shards()).counts_by(|worker| &worker.host);
        assert!(counts.len() == 2 && counts.values().all(|&workers| workers > config.processes_per_replica()));
    }
}

#[test]
fn doubling_the_workers_doubles_the_replicas_and_halving_them_drains_the_new() {
    let resize = |old: &ClusterConfig, nodes| {
        Resize { nodes, worker_machines: Vec::new(), processes_per_replica: None }.config(old, |_| None).unwrap()
    };
    let shape = |it: &ClusterConfig| (it.shards(), it.processes_per_replica(), it.workers.len(), it.draining);
    let first = config("--nodes 100").unwrap();
    let doubled = resize(&first, 190);
    let halved = resize(&doubled, 100);
    assert_eq!([&first, &doubled, &halved].map(shape), [(10, 4, 90, None), (10, 8, 180, None), (10, 4, 180, Some(90))]);
    assert_eq!(resize(&halved, 100), halved);
}

#[test]
fn an_address_passes_to_another_worker_only_through_a_resize() {
    let old = config("--nodes 14").unwrap();
    let gateway = "gateway-0".parse().unwrap();
    let mut next = ClusterConfig { processes_per_replica: Some(1), ..old.clone() };
    next.workers.remove(2);
    assert!(old.check_adoptable(&next, gateway).unwrap_err().to_string().contains("only at the end"));
    next.additions = Some(1);
    old.check_adoptable(&next, gateway).unwrap();
}
