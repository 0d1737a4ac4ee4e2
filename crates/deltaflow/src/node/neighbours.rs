//! Tells a gateway about the other nodes in the cluster's configuration, so that it can report them to clients.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_gateway::{Neighbours, NodeProbe};
use deltaflow_launcher::{Address, NodeName, NodeRole, health};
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
