//! Tells a gateway about the other nodes in the cluster's configuration, so that it can report them to clients.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_gateway::{Neighbours, NodeProbe, ZoneCheck};
use deltaflow_launcher::{Address, ClusterZone, NodeName, NodeRole, health};
use futures::future::join_all;
use futures::{StreamExt, stream};

use super::configuration::LiveConfiguration;

const HEALTH_TIMEOUT: Duration = Duration::from_secs(2);
/// How many nodes are probed at once, since each probe takes a connection.
const PROBES_AT_ONCE: usize = 128;

pub(super) struct ConfiguredNeighbours {
    pub(super) live: Arc<LiveConfiguration>,
    pub(super) own_name: NodeName,
}

#[async_trait::async_trait]
impl Neighbours for ConfiguredNeighbours {
    fn gateways(&self) -> Vec<String> {
        self.live.get().gateways.iter().map(Address::first).collect()
    }

    async fn check_nodes(&self) -> Vec<(String, Result<(), String>)> {
        let config = self.live.get();
        let others = Vec::from_iter(config.nodes().map(|(name, _)| name).filter(|name| name.role != NodeRole::Worker));
        let answers = others
            .into_iter()
            .map(async |name| (name.to_string(), health::ask_within(&config, name, HEALTH_TIMEOUT).await));
        join_all(answers).await
    }

    async fn probe_nodes(&self) -> Vec<NodeProbe> {
        let config = self.live.get();
        let nodes = Vec::from_iter(config.nodes().map(|(name, address)| (name, address.host.clone())));
        let probe = |(name, host): (NodeName, String)| {
            let config = &config;
            async move {
                let liveness = health::probe(config, name, HEALTH_TIMEOUT).await;
                NodeProbe { name: name.to_string(), role: name.role.to_string(), host, liveness }
            }
        };
        stream::iter(nodes).map(probe).buffered(PROBES_AT_ONCE).collect().await
    }

    async fn check_zones(&self, well: &[&str]) -> Vec<ZoneCheck> {
        let config = self.live.get();
        if config.zones.is_empty() {
            return Vec::new();
        }
        let well = HashSet::<NodeName>::from_iter(well.iter().filter_map(|name| name.parse().ok()));
        let pool = config.serving_pool();
        // Any worker answers for its whole shard.
        let is_whole = async |shard| {
            let worker = pool.names().skip(shard).step_by(pool.shards()).find(|worker| well.contains(worker));
            let Some(worker) = worker else { return false };
            let caught_up = health::ask_within(&config, worker, HEALTH_TIMEOUT);
            tokio::try_join!(caught_up, health::check_file(&config, worker, HEALTH_TIMEOUT)).is_ok()
        };
        let whole = join_all((0..pool.shards()).map(is_whole)).await;
        let is_well = |name| well.contains(&name) && pool.index_of(name).is_none_or(|it| whole[it % pool.shards()]);
        let check = |ClusterZone { name, hosts }: &ClusterZone| ZoneCheck {
            name: name.clone(),
            hosts: hosts.clone(),
            shortfall: config.shortfall_without(name, is_well).map(|shortfall| shortfall.to_string()),
        };
        config.zones.iter().map(check).collect()
    }

    async fn ask_other_gateways(&self, request: &str) -> Vec<(String, Option<String>)> {
        let config = self.live.get();
        let is_other_gateway = |name: &NodeName| name.role == NodeRole::Gateway && *name != self.own_name;
        let others = Vec::from_iter(config.nodes().map(|(name, _)| name).filter(is_other_gateway));
        let ask = async |name: NodeName| {
            (name.to_string(), health::ask_gateway(&config, name, request, HEALTH_TIMEOUT).await)
        };
        join_all(others.into_iter().map(ask)).await
    }
}
