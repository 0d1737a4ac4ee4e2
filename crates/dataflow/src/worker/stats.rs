//! Lets other threads see what a worker is doing and holding.

use std::collections::BTreeMap;
use std::time::Duration;

use deltaflow_ir::NodeId;
use deltaflow_state::{Arrangement, StateSize, merge_thread_busy};
use rustix::time::{ClockId, clock_gettime};

use super::node::InstalledNode;
use super::running::RunningGraph;
use super::slices::SlicedBackfills;
use super::views::WorkerViews;
use crate::collector::{Purpose, SinkId};
use crate::{NodeStats, WorkerStats};

pub(super) fn gather(
    running: &RunningGraph,
    sliced: &SlicedBackfills,
    views: &WorkerViews,
    uptime: Duration,
) -> WorkerStats {
    let made_for_sinks = made_for_sinks(running, sliced);
    let nodes: Vec<_> =
        running.nodes.iter().map(|(&id, node)| node_stats(id, node, running, sliced, &made_for_sinks)).collect();
    let backfills =
        views.backfills.iter().filter_map(|(views, progress)| Some((views.clone(), progress.upgrade()?.stats()?)));
    WorkerStats {
        worker: running.index,
        uptime,
        busy: merge_thread_busy() + clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default(),
        updates: running.retired_updates + nodes.iter().map(|node| node.updates).sum::<u64>(),
        nodes,
        backfills: backfills.chain(sliced.stats(running)).collect(),
    }
}

/// The most rows that a join or a series has made for a sink which is still reading its first rows, by the sink's node.
/// The rows that are sent to other shards count for the node's input, since the node itself may not run in this one.
fn made_for_sinks(running: &RunningGraph, sliced: &SlicedBackfills) -> BTreeMap<NodeId, u64> {
    let mut made = BTreeMap::<NodeId, u64>::new();
    for (&SinkId { node, purpose, .. }, sink) in &running.sinks {
        let rows = sink.running.meter.most_backfill_rows();
        if rows > 0 && (sink.running.outlet.frontier() <= sink.opening || sliced.awaits_slices(node)) {
            let exported = running.graph.shard_exchange(node).filter(|_| purpose == Purpose::Export);
            let most = made.entry(exported.map_or(node, |(input, _)| input)).or_default();
            *most = rows.max(*most);
        }
    }
    made
}

fn node_stats(
    node: NodeId,
    installed: &InstalledNode,
    running: &RunningGraph,
    sliced: &SlicedBackfills,
    made_for_sinks: &BTreeMap<NodeId, u64>,
) -> NodeStats {
    let size: StateSize = installed.arrangements.values().map(Arrangement::size).sum();
    let spilled_bytes: usize = installed.arrangements.values().map(Arrangement::spilled_bytes).sum();
    let meter = &installed.running.meter;
    let frontier = installed.outlet().frontier();
    // A node that awaits slices completes times, but all its work so far is towards its first content.
    let awaits_slices = sliced.awaits_slices(node);
    let updates_before = if awaits_slices { 0 } else { meter.updates_at_last_time.get() };
    // A backfill runs the joins and series that it reads through by itself, so no operator takes their rows in.
    let is_backfilling = awaits_slices || frontier <= installed.opening;
    let made = made_for_sinks.get(&node).copied().max(is_backfilling.then(|| meter.most_backfill_rows()));
    NodeStats {
        node,
        busy: meter.busy.get(),
        updates: meter.updates.get().saturating_sub(meter.unevaluated.get()),
        work: meter.work.counts(),
        rows: size.rows,
        bytes: size.bytes - spilled_bytes,
        key_table_bytes: size.key_table_bytes,
        spilled_bytes,
        waiting_bytes: meter.queued_bytes.get(),
        compaction_lag: running.now.since(frontier.max(installed.opening)),
        absorbed: (meter.updates.get() - updates_before).max(made.unwrap_or(0)),
        is_backfilling,
        lacks_room: meter.lacks_room.take(),
    }
}
