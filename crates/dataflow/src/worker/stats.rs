//! Lets other threads see what a worker is doing and holding.

use std::time::Duration;

use deltaflow_ir::NodeId;
use rustix::time::{ClockId, clock_gettime};

use super::{InstalledNode, Worker};
use crate::arrangement::{Arrangement, Size, merge_thread_busy};
use crate::{NodeStats, WorkerStats};

pub(super) fn gather(worker: &Worker, uptime: Duration) -> WorkerStats {
    let nodes: Vec<_> = worker.nodes.iter().map(|(&id, node)| node_stats(id, node, worker)).collect();
    let backfills =
        worker.backfills.iter().filter_map(|(views, progress)| Some((views.clone(), progress.upgrade()?.stats()?)));
    WorkerStats {
        worker: worker.index,
        uptime,
        busy: merge_thread_busy() + clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default(),
        updates: worker.retired_updates + nodes.iter().map(|node| node.updates).sum::<u64>(),
        nodes,
        backfills: backfills.chain(worker.sliced_backfill_stats()).collect(),
    }
}

fn node_stats(node: NodeId, installed: &InstalledNode, worker: &Worker) -> NodeStats {
    let size: Size = installed.arrangements.iter().map(Arrangement::size).sum();
    let spilled_bytes: usize = installed.arrangements.iter().map(Arrangement::spilled_bytes).sum();
    let meter = &installed.running.meter;
    let frontier = installed.outlet().frontier();
    // A node that awaits slices completes times, but all its work so far is towards its first content.
    let awaits_slices = worker.sliced.get(&node).is_some_and(|backfill| !backfill.has_all_slices());
    let updates_before = if awaits_slices { 0 } else { meter.updates_at_last_time.get() };
    NodeStats {
        node,
        busy: meter.busy.get(),
        updates: meter.updates.get(),
        rows: size.rows,
        bytes: size.bytes - spilled_bytes,
        spilled_bytes,
        waiting_bytes: meter.queued_bytes.get(),
        compaction_lag: worker.now.since(frontier.max(installed.opening)),
        absorbed: meter.updates.get() - updates_before,
    }
}
