//! Works out which nodes the clients are waiting for, so that an error or a notice can name them.
//!
//! When one node stops, many others fall behind. So the nodes that do not answer at all are named if there are any, and
//! those that lag only if there are none.

use deltaflow_model::{Code, Error, NodeLiveness};
use itertools::Itertools;

use super::{ClusterMonitor, LATE_AFTER};
use crate::{Gateway, NodeProbe};

const MAX_NAMED_NODES: usize = 6;

impl ClusterMonitor {
    /// Says which nodes clients are waiting for, if answers or input are held up.
    pub(crate) fn describe_wait(&self) -> Option<String> {
        self.awaited.lock().as_ref().map(|nodes| format!("waiting for {nodes}"))
    }

    /// Adds the nodes that are being waited for to an `error` that a wait may have caused.
    pub(crate) fn explain(&self, error: Error) -> Error {
        let may_have_waited = matches!(error.code, Code::Unavailable | Code::Cancelled | Code::DiskFull);
        let Some(wait) = self.describe_wait().filter(|_| may_have_waited) else { return error };
        let detail = [Some(format!("The cluster is {wait}.")), error.detail.clone()].into_iter().flatten().join(" ");
        error.with_detail(detail)
    }
}

impl Gateway {
    /// Names the nodes that hold up input or answers, each with the reason.
    pub(super) async fn find_awaited(&self, probes: &[NodeProbe]) -> Option<String> {
        let delays = self.monitor.delays();
        let of_roles = |roles: &'static [&str]| probes.iter().filter(move |probe| roles.contains(&probe.role.as_str()));
        let mut awaited = Vec::new();
        if delays.log_silence > LATE_AFTER {
            awaited.extend(of_roles(&["etcd", "store", "sequencer"]).filter_map(fault));
        } else if delays.view_lag > LATE_AFTER || !self.replicas.is_ready() {
            awaited = self.awaited_workers(probes).await;
        }
        // Batches need two stores, but the log can go on ticking without them.
        let failed_stores = Vec::from_iter(of_roles(&["store"]).filter_map(fault));
        if awaited.is_empty() && failed_stores.len() > 1 {
            awaited = failed_stores;
        }
        let unnamed = awaited.len().saturating_sub(MAX_NAMED_NODES);
        awaited.truncate(MAX_NAMED_NODES);
        awaited.extend((unnamed > 0).then(|| format!("{unnamed} more")));
        (!awaited.is_empty()).then(|| awaited.join(", "))
    }

    /// The workers of the shards that have no replica, or failing that, the leader of the replica that lags most.
    async fn awaited_workers(&self, probes: &[NodeProbe]) -> Vec<String> {
        let processes = self.replicas.stats().await;
        let mut absent = Vec::new();
        let mut lagging = Vec::new();
        for shard in self.replicas.shards() {
            let members = processes.iter().filter(|process| shard.contains(&process.node));
            // A shard is as far along as the better of its replicas.
            match members.filter_map(|process| Some((process.lag?, &process.node))).min() {
                Some(best) => lagging.push(best),
                None => absent.extend(shard),
            }
        }
        let describe = |name: &String| {
            let fault = probes.iter().find(|probe| probe.name == *name).and_then(fault);
            fault.unwrap_or_else(|| format!("{name} (starting)"))
        };
        match lagging.into_iter().max() {
            Some((lag, name)) if absent.is_empty() && lag > LATE_AFTER => {
                vec![format!("{name} ({} s behind)", lag.as_secs())]
            }
            _ => absent.iter().map(describe).collect(),
        }
    }
}

/// The node's name and its fault, if it has one that a probe shows.
fn fault(probe: &NodeProbe) -> Option<String> {
    let fault = match &probe.liveness {
        NodeLiveness::Down => "down",
        NodeLiveness::Unresponsive => "not answering",
        NodeLiveness::Up(Some(usage)) if usage.is_disk_full => "disk full",
        NodeLiveness::Up(_) => return None,
    };
    Some(format!("{} ({fault})", probe.name))
}
