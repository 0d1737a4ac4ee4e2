use clap::Parser;
use itertools::Itertools;

use crate::{Resize, Roster, Shape};

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    shape: Shape,
}

fn roster(flags: &str) -> anyhow::Result<Roster> {
    let Flags { shape } = Flags::parse_from(["up"].into_iter().chain(flags.split_whitespace()));
    shape.roster("test".into(), 32, |_| "127.0.0.1".into())
}

#[test]
fn twelve_nodes_can_lose_any_one() {
    let Roster { etcd, stores, sequencers, gateways, workers, .. } = roster("--nodes 12").unwrap();
    assert_eq!([etcd, stores, sequencers, gateways, workers].map(|nodes| nodes.len()), [3, 3, 2, 2, 2]);
    assert!(roster("--nodes 11").unwrap_err().to_string().starts_with("11 nodes are too few"));
}

#[test]
fn more_nodes_make_wider_replicas_and_spares() {
    let roster = roster("--nodes 24").unwrap();
    assert_eq!((roster.workers.len(), roster.processes_per_replica()), (14, 6));
}

#[test]
fn a_bucket_and_the_users_etcd_replace_nodes() {
    let roster = roster("--bucket s3://log --etcd-urls http://etcd:2379").unwrap();
    assert_eq!((roster.nodes().count(), roster.sequencers.len()), (7, 3));
    assert_eq!(roster.etcd_client_urls(), ["http://etcd:2379"]);
}

#[test]
fn a_roster_survives_its_file() {
    let roster = roster("--nodes 13").unwrap();
    assert_eq!(toml::from_str::<Roster>(&toml::to_string(&roster).unwrap()).unwrap(), roster);
}

#[test]
fn a_thousand_nodes_make_few_enough_shards_that_each_may_talk_to_all() {
    let roster = roster("--nodes 1000").unwrap();
    let (shard, others) = (roster.workers.len().div_ceil(roster.shards()), 1000 - roster.workers.len());
    assert!(2 * (roster.shards() - 1) + shard + others <= 128);
    assert_eq!(roster.processes_per_replica(), 7);
    assert!(2 * roster.shards() * roster.processes_per_replica() >= 700, "most workers are in replicas");
}

#[test]
fn on_several_machines_each_shard_has_two_and_no_two_stores_share_one() {
    let machines = (0..25).map(|machine| format!("m{machine}")).join(",");
    let roster = roster(&format!("--nodes 1000 --name test --machines {machines} --stores 5")).unwrap();
    assert!(roster.stores.iter().map(|store| &store.host).all_unique());
    for shard in 0..roster.shards() {
        let counts = roster.workers.iter().skip(shard).step_by(roster.shards()).counts_by(|worker| &worker.host);
        assert!(counts.len() == 2 && counts.values().all(|&workers| workers > roster.processes_per_replica()));
    }
}

#[test]
fn doubling_the_workers_doubles_the_replicas_and_halving_them_drains_the_new() {
    let resize = |old: &Roster, nodes| {
        Resize { nodes, worker_machines: Vec::new(), processes_per_replica: None }.roster(old, |_| None).unwrap()
    };
    let shape = |it: &Roster| (it.shards(), it.processes_per_replica(), it.workers.len(), it.draining);
    let first = roster("--nodes 100").unwrap();
    let doubled = resize(&first, 190);
    let halved = resize(&doubled, 100);
    assert_eq!([&first, &doubled, &halved].map(shape), [(10, 4, 90, None), (10, 8, 180, None), (10, 4, 180, Some(90))]);
    assert_eq!(resize(&halved, 100), halved);
}
