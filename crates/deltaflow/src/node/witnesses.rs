//! What an operator asks of the running witnesses, or tells them.

use anyhow::{Context, Result, bail};
use deltaflow_launcher::{Address, ClusterConfig, NodeName, health};
use deltaflow_quorum::{CurrentLayout, Witnesses};

use crate::process::explain;

/// Tells the other two witnesses to catch up without the node at `address`.
pub(super) async fn declare_lost(cluster_config: &ClusterConfig, address: &Address) -> Result<()> {
    let witnesses = connect(cluster_config).await.context("no witness that holds the log answers")?;
    witnesses.declare_lost(&address.second()).await.map_err(explain)
}

/// Fails if this node is a witness whose clock is outvoted. The cluster works on, but would not survive a second such clock.
pub(super) async fn check_clock(cluster_config: &ClusterConfig, name: NodeName, address: &Address) -> Result<()> {
    if name.role == cluster_config.witness_role()
        && let Some(witnesses) = connect(cluster_config).await
        && let Some(error) = deltaflow_quorum::clock_error(&witnesses, &address.second()).await
    {
        bail!("the clock of {name} is at least {error:.1?} away from both other witnesses'\nhint: set that clock.");
    }
    Ok(())
}

async fn connect(cluster_config: &ClusterConfig) -> Option<Witnesses> {
    let layout = health::ask_for_layout(cluster_config).await?;
    let cluster = layout.cluster_id(&cluster_config.name);
    Some(Witnesses::connect(&CurrentLayout::new(layout, cluster)))
}
