//! Tells a gateway about the other nodes in the cluster's configuration, so that it can report them to clients.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_gateway::Neighbours;
use deltaflow_launcher::{Address, NodeRole, health};
use deltaflow_model::ProcessResources;
use futures::future::join_all;

use super::configuration::LiveConfiguration;

const HEALTH_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct ConfiguredNeighbours(pub(super) Arc<LiveConfiguration>);

#[async_trait::async_trait]
impl Neighbours for ConfiguredNeighbours {
    fn gateways(&self) -> Vec<String> {
        self.0.get().gateways.iter().map(Address::first).collect()
    }

    async fn check_nodes(&self) -> Vec<(String, Result<(), String>)> {
        let config = self.0.get();
        let others = Vec::from_iter(config.nodes().map(|(name, _)| name).filter(|name| name.role != NodeRole::Worker));
        let answers = others
            .into_iter()
            .map(async |name| (name.to_string(), health::ask_within(&config, name, HEALTH_TIMEOUT).await));
        join_all(answers).await
    }

    async fn resources(&self) -> Vec<(String, ProcessResources)> {
        let config = self.0.get();
        let names = Vec::from_iter(config.nodes().map(|(name, _)| name));
        let answers = names.into_iter().map(async |name| {
            Some((name.to_string(), health::ask_for_resources(&config, name, HEALTH_TIMEOUT).await?))
        });
        join_all(answers).await.into_iter().flatten().collect()
    }
}
