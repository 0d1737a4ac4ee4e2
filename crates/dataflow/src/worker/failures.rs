//! Works out which views depend on the operators that have failed.

use std::collections::BTreeMap;

use deltaflow_ir::{Node, NodeId};
use deltaflow_model::containment::escalate;
use deltaflow_state::Arrangement;

use super::indexes::WorkerIndexes;
use super::running::RunningGraph;
use super::slices::WantedNodes;
use super::tables::WorkerTables;
use super::views::WorkerViews;
use crate::collector::{CollectorEvent, Purpose, SinkId};

/// Tells the collector of every view that needs a failed operator. It does so again at each call until they are
/// dropped, and so also covers a view that is installed on an operator that has failed already.
///
/// No view can be dropped to be rid of a table, so the failure of a table fails the whole engine.
pub(super) fn report(
    running: &RunningGraph,
    tables: &WorkerTables,
    indexes: &WorkerIndexes,
    views: &WorkerViews,
    wanted: &WantedNodes,
) {
    let mut nodes = BTreeMap::<NodeId, &String>::new();
    let mut sinks = BTreeMap::<SinkId, &String>::new();
    for (&id, node) in &running.nodes {
        if let Some(reason) = node.arrangements.values().find_map(Arrangement::merge_failure) {
            node.running.meter.failure.get_or_init(|| reason);
        }
        nodes.extend(node.running.failure().map(|reason| (id, reason)));
    }
    nodes.extend(tables.relays.iter().filter_map(|(&id, relay)| Some((id, relay.failure()?))));
    for (&id, sink) in &running.sinks {
        let Some(reason) = sink.running.failure() else { continue };
        match id.purpose {
            Purpose::Pacing | Purpose::Export => nodes.insert(id.node, reason),
            Purpose::Changes | Purpose::Content { .. } => sinks.insert(id, reason),
        };
    }
    if nodes.is_empty() && sinks.is_empty() {
        return;
    }

    for (&id, reason) in &nodes {
        if let Node::Table(table) = running.graph.node(id) {
            escalate(format!("table \"{}\" has failed: {reason}", table.name));
        }
    }
    // An index takes only what its table has taken, and no view can be dropped to be rid of it either.
    if let Some(reason) = running.graph.reachable(indexes.nodes()).iter().find_map(|node| nodes.get(node)) {
        escalate(format!("an index of a table has failed: {reason}"));
    }
    let failures = views.installed.iter().filter_map(|(&view, (plan, watched))| {
        let of_node = running.graph.reachable(plan.nodes()).into_iter().find_map(|node| nodes.get(&node));
        let reason = of_node.or_else(|| watched.iter().find_map(|sink| sinks.get(sink)))?;
        Some((view, String::clone(reason)))
    });
    let failed_backfills = wanted.views.iter().filter_map(|(view, roots)| {
        let needed = wanted.graph.reachable(roots.iter().copied());
        Some((*view, String::clone(needed.iter().find_map(|node| nodes.get(node))?)))
    });
    running.events.borrow_mut().push(CollectorEvent::ViewsFailed(failures.chain(failed_backfills).collect()));
}
