//! Prints the health of a cluster's nodes on one screen, however many there are.

use std::collections::HashSet;
use std::fmt;

use itertools::Itertools;

use crate::health::CaughtUp;
use crate::{Address, ClusterConfig, ClusterZone, NodeName};

/// With more nodes than this, they are summarized by role, and at most this many unhealthy ones are listed.
const MAX_LINES: usize = 24;

/// The health of every node of a cluster, which displays as a table.
pub struct Status {
    pub(crate) config: ClusterConfig,
    /// The nodes in the order of the configuration.
    pub(crate) nodes: Vec<NodeStatus>,
}

pub(crate) struct NodeStatus {
    pub(crate) name: NodeName,
    pub(crate) address: Address,
    /// The node's process id, if it runs on this machine.
    pub(crate) pid: Option<u32>,
    pub(crate) state: CaughtUp,
}

impl Status {
    /// Whether every node has caught up, so that the cluster could lose any one of them.
    pub fn has_caught_up(&self) -> bool {
        self.nodes.iter().all(|node| node.state.is_ok())
    }

    fn sum_up(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:<14}{:>8}{:>11}{:>10}", "ROLE", "NODES", "CAUGHT UP", "MACHINES")?;
        for nodes in self.nodes.chunk_by(|node, next| node.name.role == next.name.role) {
            let caught_up = nodes.iter().filter(|node| node.state.is_ok()).count();
            let machines = nodes.iter().map(|node| &node.address.host).unique().count();
            writeln!(f, "{:<14}{:>8}{caught_up:>11}{machines:>10}", nodes[0].name.role.to_string(), nodes.len())?;
        }
        let shards = self.config.shards();
        let per_replica = self.config.processes_per_replica();
        writeln!(f, "\nThe workers are in {shards} shards, each of which forms two replicas of {per_replica}.")?;
        let Some(standby) = &self.config.standby else { return Ok(()) };
        writeln!(f, "{} of them are a standby pool of {} shards.", standby.workers.len(), standby.shards())
    }

    fn list_zones(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let well = HashSet::<NodeName>::from_iter(self.nodes.iter().filter(|it| it.state.is_ok()).map(|it| it.name));
        writeln!(f, "\n{:<14}{:>8}{:>11}  COULD BE LOST", "ZONE", "NODES", "CAUGHT UP")?;
        for ClusterZone { name, hosts } in &self.config.zones {
            let nodes = Vec::from_iter(self.nodes.iter().filter(|node| hosts.contains(&node.address.host)));
            let caught_up = nodes.iter().filter(|node| node.state.is_ok()).count();
            let shortfall = self.config.shortfall_without(name, |node| well.contains(&node));
            let verdict = shortfall.map_or_else(|| "yes".into(), |shortfall| format!("no: {shortfall}"));
            writeln!(f, "{name:<14}{:>8}{caught_up:>11}  {verdict}", nodes.len())?;
        }
        Ok(())
    }

    fn list_nodes(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut listed = Vec::from_iter(&self.nodes);
        if listed.len() > MAX_LINES {
            self.sum_up(f)?;
            listed.retain(|node| node.state.is_err());
            if listed.is_empty() {
                return Ok(());
            }
            writeln!(f)?;
            // Rare problems are listed first, since a rare one is more likely to be the cause, and a common one its
            // effect.
            let alike = self.nodes.iter().map(|node| &node.state).counts();
            listed.sort_by_key(|node| alike[&node.state]);
        }
        writeln!(f, "{:<14}{:>8}  {:<16}STATE", "NODE", "PID", "ADDRESS")?;
        for NodeStatus { name, address, pid, state } in listed.iter().take(MAX_LINES) {
            let pid = pid.iter().join("");
            let state = state.as_ref().map_or_else(String::as_str, |()| "caught up");
            writeln!(f, "{name:<14}{pid:>8}  {:<16}{state}", address.host)?;
        }
        match listed.len().saturating_sub(MAX_LINES) {
            0 => Ok(()),
            more => writeln!(f, "and {more} more"),
        }
    }
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.list_nodes(f)?;
        if self.config.zones.is_empty() { Ok(()) } else { self.list_zones(f) }
    }
}
