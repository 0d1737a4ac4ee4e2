use super::*;
use crate::tests::config;
use crate::{JoiningStore, LeavingStore, Reshard, Resize};

const ZONES: &str = "--name test --zone a=a1,a2 --zone b=b1,b2 --zone c=c1,c2";

fn zones(text: &str) -> Vec<ClusterZone> {
    text.split(' ').map(|zone| zone.parse().unwrap()).collect()
}

/// The zone of each worker.
fn drawn(config: &ClusterConfig) -> String {
    config.workers.iter().map(|worker| config.zone_of(&worker.host).unwrap()).collect()
}

fn refusal<T: std::fmt::Debug>(outcome: Result<T>) -> String {
    outcome.unwrap_err().to_string().lines().next().unwrap().into()
}

#[test]
fn every_role_is_spread_whatever_the_order_of_the_machines() {
    let sizes = ["", "--nodes 25", "--nodes 26 --shards 3 --processes-per-replica 1", "--nodes 60"];
    for (stores, size) in (3..=9).cartesian_product(sizes) {
        let flags = format!("{ZONES} --stores {stores} {size}");
        let first = config(&flags).unwrap();
        for nodes in [&first.gateways[..], &first.sequencers, &first.etcd, &first.stores[..3]] {
            assert!(nodes.iter().map(|node| &node.host[..1]).all_unique(), "{flags}: {nodes:?}");
        }
        assert!(first.stores.iter().take(6).map(|store| &store.host).all_unique());
        for order in ["a1", "a2", "b1", "b2", "c1", "c2"].into_iter().permutations(6).step_by(97) {
            assert_eq!(config(&format!("{flags} --machines {}", order.join(","))).unwrap(), first);
        }
    }
}

#[test]
fn spares_go_to_the_third_zone_only_if_they_make_a_replica() {
    let workers = |flags| drawn(&config(&format!("{ZONES} {flags}")).unwrap());
    assert_eq!(workers("--nodes 15 --processes-per-replica 2"), "ababb");
    assert_eq!(workers("--nodes 16 --processes-per-replica 2"), "ababcc");
    assert_eq!(workers("--shards 3").chars().counts().into_values().collect_vec(), [2; 3]);
}

#[test]
fn a_thousand_nodes_load_their_machines_evenly() {
    let zone = |zone| format!("--zone {zone}={}", (0..5).map(|machine| format!("{zone}{machine}")).join(","));
    let config = config(&format!("--name test --nodes 1000 {}", ["a", "b", "c"].map(zone).join(" "))).unwrap();
    let loads = config.workers.iter().counts_by(|worker| &worker.host);
    assert!(loads.len() == 15 && loads.values().all(|load| (55..=80).contains(load)), "{loads:?}");
}

#[test]
fn a_layout_that_could_not_lose_a_zone_is_refused() {
    let up = |flags| refusal(config(&format!("--name test {flags}")));
    assert!(up("--zone a=a1,a2 --zone b=b1").ends_with("zone a: fewer than two etcd nodes would be left"));
    assert_eq!(up("--zone a=m --zone b=m --zone c=n"), "m is in two `zones`");
    assert_eq!(up("--zone a=m --zone b=n --machines m,n,o"), "o is in none of the `zones`");

    let edited = |edit: fn(&mut ClusterConfig)| {
        let mut config = config(&format!("{ZONES} --stores 6 --processes-per-replica 2")).unwrap();
        edit(&mut config);
        refusal(config.check())
    };
    assert!(edited(|it| it.gateways[1].host = it.gateways[0].host.clone()).ends_with("no gateway would be left"));
    assert!(edited(|it| it.sequencers.truncate(1)).ends_with("no sequencer would be left"));
    assert!(edited(|it| it.stores[1].host = it.stores[0].host.clone()).ends_with("two witnesses would be left"));
    assert!(edited(|it| it.workers[0].host = "c1".into()).ends_with("zone b: shard 0 might have no replica left"));
}

#[test]
fn a_node_that_is_unwell_makes_the_other_zones_needed() {
    let config = config(ZONES).unwrap();
    for (unwell, address) in config.nodes().filter(|(name, _)| matches!(name.role, NodeRole::Etcd | NodeRole::Store)) {
        let spare =
            ["a", "b", "c"].into_iter().filter(|zone| config.shortfall_without(zone, |it| it != unwell).is_none());
        assert_eq!(spare.collect_vec(), [&address.host[..1]]);
    }
}

#[test]
fn zones_survive_the_file_and_are_left_out_if_there_are_none() {
    let zoned = config("--zone b --zone a --zone c").unwrap();
    let text = toml::to_string(&zoned).unwrap();
    assert!(text.contains("[zones]\na = [\"127.0.0.3\"]"), "{text}");
    assert_eq!(toml::from_str::<ClusterConfig>(&text).unwrap(), zoned);
    assert!(!toml::to_string(&config("").unwrap()).unwrap().contains("zone"));
}

#[test]
fn workers_stay_spread_when_they_are_resized_and_resharded() {
    let resize = |old: &ClusterConfig, nodes| {
        let resize = Resize { nodes, worker_machines: Vec::new(), processes_per_replica: None };
        resize.config(old, |new| Some(format!("own-{new}"))).unwrap()
    };
    let first = config(&format!("{ZONES} --nodes 100")).unwrap();
    assert_eq!(resize(&resize(&first, 190), 100).draining, Some(90));
    resize(&first, 50);
    let resharding = Reshard { shards: 7, ..Reshard::default() }.begin(&first, |_| None).unwrap();
    resharding.with_pools_swapped().check().unwrap();
}

#[test]
fn a_witness_moves_to_a_store_in_a_zone_that_has_none() {
    let first = config(&format!("{ZONES} --stores 6")).unwrap();
    for number in 0..3 {
        let leaving = LeavingStore { name: NodeName { role: NodeRole::Store, number }, lost: false };
        first.with_stores_changed(None, Some(&leaving), None).unwrap().check().unwrap();
    }
    let joining = JoiningStore { name: "store-6".parse().unwrap(), address: "d1:9000".parse().ok() };
    let outside = first.with_stores_changed(Some(&joining), None, None).unwrap();
    assert_eq!(refusal(outside.check()), "d1 is in none of the `zones`");
}

#[test]
fn a_cluster_gains_zones_by_steps_that_the_log_allows() {
    let mut first = config("--name test --machines a1,b1,c1,a2,b2,c2 --stores 5").unwrap();
    first.stores.iter_mut().zip(["a1", "a2", "a2", "b1", "c1"]).for_each(|(store, host)| store.host = host.into());
    let zones = zones("a=a1,a2 b=b1,b2 c=c1,c2");
    let steps = first.steps_to_zones(&zones).unwrap();
    assert_eq!(steps.iter().map(ClusterConfig::witness_numbers).collect_vec(), [[0, 3, 2], [0, 3, 4], [0, 3, 4]]);
    for (before, after) in [&first].into_iter().chain(&steps).tuple_windows() {
        before.layout().check_successor(&after.layout()).unwrap();
        assert_eq!(after.steps_to_zones(&zones).unwrap().last(), steps.last(), "the command can be run again");
    }
}

#[test]
fn workers_in_one_zone_are_replaced_before_a_cluster_gains_zones() {
    let first = config("--name test --machines a1,b1,c1 --worker-machines a1,a2").unwrap();
    let zones = zones("a=a1,a2 b=b1 c=c1");
    assert!(refusal(first.steps_to_zones(&zones)).ends_with("shard 0 might have no replica left"));

    let mut reshard = Reshard { shards: 1, zones: zones.clone(), ..Reshard::default() };
    let by_default = ClusterConfig { standby: None, ..reshard.begin(&first, |_| None).unwrap().with_pools_swapped() };
    assert!(reshard.is_met_by(&by_default.serving_pool(), &by_default));
    by_default.steps_to_zones(&zones).unwrap();
    reshard.workers.worker_machines = ["a1", "a2"].map(String::from).into();
    assert!(refusal(reshard.begin(&first, |_| None)).contains("two zones"));
    reshard.workers.worker_machines = ["a1", "a2", "b1"].map(String::from).into();
    assert!(!reshard.is_met_by(&first.serving_pool(), &first));
    let resharded = ClusterConfig { standby: None, ..reshard.begin(&first, |_| None).unwrap().with_pools_swapped() };
    assert!(reshard.is_met_by(&resharded.serving_pool(), &resharded) && resharded.zones.is_empty());
    resharded.steps_to_zones(&zones).unwrap();
}
