//! Lets other threads see what a worker is doing and holding.

use std::time::{Duration, Instant};

use deltaflow_model::CommitTime;
use deltaflow_plan::NodeId;
use rustix::time::{ClockId, clock_gettime};

use super::{Installed, Worker};
use crate::engine::Shared;
use crate::{NodeStats, WorkerStats};

const INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Publisher {
    last: Option<Instant>,
}

impl Publisher {
    /// Does nothing if it has done so lately.
    pub(super) fn publish(&mut self, worker: &Worker, shared: &Shared) {
        if self.last.is_some_and(|last| last.elapsed() < INTERVAL) {
            return;
        }
        self.last = Some(Instant::now());
        let nodes: Vec<_> = worker.nodes.iter().map(|(&id, node)| node_stats(id, node, worker.now)).collect();
        let stats = WorkerStats {
            worker: worker.timely.index(),
            busy: clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default(),
            updates: worker.retired_updates + nodes.iter().map(|node| node.updates).sum::<u64>(),
            nodes,
        };
        shared.publish(stats);
    }
}

fn node_stats(node: NodeId, installed: &Installed, now: CommitTime) -> NodeStats {
    let sizes: Vec<_> = installed.arrangements.iter().map(|arrangement| arrangement.size()).collect();
    let (meter, frontier) = (&installed.running.meter, installed.outlet().frontier());
    NodeStats {
        node,
        busy: meter.busy.get(),
        updates: meter.updates.get(),
        rows: sizes.iter().map(|size| size.rows).sum(),
        bytes: sizes.iter().map(|size| size.bytes).sum(),
        compaction_lag: now.since(frontier.max(installed.opening)),
        catching_up: (frontier <= installed.opening).then(|| meter.updates.get()),
    }
}
