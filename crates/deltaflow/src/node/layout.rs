//! Stops a node whose configuration differs from the layout in the cluster's log, and says how it differs.
//!
//! Correctness does not depend on this check. Other nodes refuse such a node's connections and it receives no tick, so
//! without the check it would only wait.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use deltaflow_launcher::{ClusterConfig, health};

/// How often the witnesses are asked, which bounds how long a wrongly configured node waits once a witness is back.
const ASK_EVERY: Duration = Duration::from_millis(500);

/// Fails if the node has a witness's ledger in `data`, and that states another layout. This needs no other node, so it
/// also stops a cluster whose nodes were all given the same wrong configuration.
pub(super) fn check_own_ledger(cluster_config: &ClusterConfig, data: &Path) -> Result<()> {
    deltaflow_launcher::layout_on_disk(data).map_or(Ok(()), |recorded| cluster_config.check_layout(&recorded))
}

/// Asks the witnesses once, and fails if one of them knows of another layout.
pub(super) async fn check_once(cluster_config: &ClusterConfig) -> Result<()> {
    health::ask_for_layout(cluster_config).await.map_or(Ok(()), |recorded| cluster_config.check_layout(&recorded))
}

/// Asks the witnesses until one of them knows the layout. Resolves only if that differs from the node's configuration.
pub(super) async fn refusal(cluster_config: &ClusterConfig) -> anyhow::Error {
    loop {
        match health::ask_for_layout(cluster_config).await.map(|recorded| cluster_config.check_layout(&recorded)) {
            Some(Ok(())) => return std::future::pending().await,
            Some(Err(refusal)) => return refusal,
            None => tokio::time::sleep(ASK_EVERY).await,
        }
    }
}
