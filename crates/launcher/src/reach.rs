//! Finds out whether a node could reach every other node that it would need if some node were lost.
//!
//! A node works with any two stores, or any one sequencer, so a broken path to the rest would show only at the next failure.
//!
//! Invariant: a node that is down counts against no other. A path is broken only if some other node reaches its end.

use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;

use crate::{ClusterConfig, NodeName, NodeRole, health};

/// Nodes are a few milliseconds apart, and the system accepts a connection however busy the process is.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(400);
/// How many other nodes of each role are asked whether they reach a node that this one does not.
const ASKED_OF_EACH_ROLE: usize = 3;
/// With this many workers, a check of them all opens about a thousand connections.
const MAX_WORKERS_CALLED: usize = 32;

/// Fails if `own` cannot connect to a node that its role calls, although another node can.
pub async fn check_reach(config: &ClusterConfig, own: NodeName) -> Result<(), String> {
    let needed = needed_by(config, own);
    let reached = reachable(config, needed.clone()).await;
    let missed = Vec::from_iter(needed.into_iter().filter(|name| !reached.contains(name)));
    if missed.is_empty() {
        return Ok(());
    }
    let of_role = |role| {
        let names = config.nodes().map(|(name, _)| name).filter(move |name| name.role == role && *name != own);
        names.filter(|name| !missed.contains(name)).take(ASKED_OF_EACH_ROLE)
    };
    let others =
        Vec::from_iter([NodeRole::Gateway, NodeRole::Store, NodeRole::Sequencer].into_iter().flat_map(of_role));
    let asking =
        others.into_iter().map(|other| health::ask_what_it_reaches(config, other, &missed, CONNECT_TIMEOUT * 3 / 2));
    let reached_by_others = join_all(asking).await.concat();
    let running = Vec::from_iter(missed.iter().copied().filter(|name| reached_by_others.contains(name)));
    // A node may have started in the meantime.
    let reached = reachable(config, running.clone()).await;
    match running.into_iter().find(|name| !reached.contains(name)) {
        Some(name) => Err(format!("it cannot reach {name}, which other nodes can")),
        None => Ok(()),
    }
}

/// Those of these nodes that accept this process's connections.
pub(crate) async fn reachable(config: &ClusterConfig, names: Vec<NodeName>) -> Vec<NodeName> {
    let accepts =
        async |port: String| tokio::time::timeout(CONNECT_TIMEOUT, deltaflow_wire::accepts(&port)).await == Ok(true);
    let if_reached = async |name: NodeName| {
        let address = config.address(name).ok()?;
        let witness = (name.role == config.witness_role()).then(|| address.second());
        let answers = join_all([address.first()].into_iter().chain(witness).map(accepts)).await;
        (!answers.contains(&false)).then_some(name)
    };
    join_all(names.into_iter().map(if_reached)).await.into_iter().flatten().collect()
}

/// The nodes that `own` must reach. Of very many workers, one stands for its machine, or each would call all the others.
fn needed_by(config: &ClusterConfig, own: NodeName) -> Vec<NodeName> {
    let stands_alone = |name: NodeName| name.role != NodeRole::Worker || config.workers.len() <= MAX_WORKERS_CALLED;
    let called = config.nodes().filter(|&(other, _)| calls(config, own, other));
    called
        .unique_by(|&(name, address)| (&address.host, stands_alone(name).then_some(name)))
        .map(|(name, _)| name)
        .collect()
}

/// Whether `own` calls `other`, or would if that were in a replica.
fn calls(config: &ClusterConfig, own: NodeName, other: NodeName) -> bool {
    match other.role {
        _ if other == own => false,
        NodeRole::Store => true,
        NodeRole::Sequencer => {
            own.role != NodeRole::Store && (own.role != NodeRole::Sequencer || config.bucket.is_some())
        }
        NodeRole::Etcd => own.role == NodeRole::Sequencer,
        NodeRole::Worker => matches!(own.role, NodeRole::Gateway | NodeRole::Worker),
        NodeRole::Gateway => false,
    }
}
