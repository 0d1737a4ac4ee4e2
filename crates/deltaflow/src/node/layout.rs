//! Learns the cluster's layout from the witnesses, and stops a node whose configuration contradicts it, or that
//! would join nodes of too old a release.
//!
//! Correctness does not depend on that check. Other nodes refuse such a node's connections and it receives no tick, so
//! without the check it would only wait.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use deltaflow_launcher::{ClusterConfig, NodeRole, health};
use deltaflow_quorum::{ClusterLayout, CurrentLayout};

use super::configuration::LiveConfiguration;

/// How often the witnesses are asked, which bounds how long a wrongly configured node waits once a witness is back.
const ASK_EVERY: Duration = Duration::from_millis(500);

/// The layout to start from, which is in the witness's ledger in `data` if there is one. That needs no other node, so it
/// also stops a cluster whose nodes were all given the same wrong configuration.
///
/// A configuration of a later version than 0 may be only a proposal, so without a ledger this waits for a witness.
pub(super) async fn at_start(cluster_config: &ClusterConfig, data: &Path) -> Result<CurrentLayout> {
    let mut recorded = deltaflow_launcher::layout_on_disk(data);
    let mut has_waited = false;
    while recorded.is_none() && cluster_config.layout_version() > 0 {
        recorded = health::ask_for_layout(cluster_config).await;
        if recorded.is_none() {
            if !std::mem::replace(&mut has_waited, true) {
                tracing::info!("waiting for a witness to tell the layout; a new cluster must have no `layout-version`");
            }
            tokio::time::sleep(ASK_EVERY).await;
        }
    }
    if let Some(recorded) = &recorded {
        check_no_old_node(cluster_config, recorded).await?;
    }
    let layout = recorded.unwrap_or_else(|| cluster_config.layout());
    cluster_config.check_layout(&layout)?;
    let cluster = layout.cluster_id(&cluster_config.name);
    Ok(CurrentLayout::new(layout, cluster))
}

/// Asks the witnesses once, and adopts their layout. Returns whether any could tell it, and fails if it contradicts the
/// node's configuration.
pub(super) async fn ask_once(live: &LiveConfiguration) -> Result<bool> {
    let cluster_config = live.get();
    let Some(recorded) = health::ask_for_layout(&cluster_config).await else { return Ok(false) };
    cluster_config.check_layout(&recorded)?;
    check_no_old_node(&cluster_config, &recorded).await?;
    live.layout.adopt(&recorded);
    Ok(true)
}

/// Workers are not asked, since each of a thousand would ask all the others.
async fn check_no_old_node(cluster_config: &ClusterConfig, recorded: &ClusterLayout) -> Result<()> {
    let nodes = cluster_config.nodes().map(|(name, _)| name).filter(|name| name.role != NodeRole::Worker);
    health::check_no_old_node(cluster_config, recorded, nodes).await
}

/// Asks the witnesses until one of them knows the layout, and again whenever the configuration is ahead of it, since an
/// idle node reads no ticks. Resolves only if the layout contradicts the node's configuration.
///
/// A configuration that is ahead is also proposed to the sequencers. This node fails its checks meanwhile, so whoever is
/// to edit the leading sequencer's file might otherwise wait for it for ever.
pub(super) async fn keep_learning(live: &LiveConfiguration) -> anyhow::Error {
    let mut configs = live.subscribe();
    loop {
        match ask_once(live).await {
            Ok(true) => drop(configs.wait_for(|config| config.layout_version() > live.layout.get().version).await),
            Ok(false) => {}
            Err(refusal) => return refusal,
        }
        let cluster_config = live.get();
        if cluster_config.layout_version() > live.layout.get().version {
            health::propose_layout(&cluster_config).await;
        }
        tokio::time::sleep(ASK_EVERY).await;
    }
}
