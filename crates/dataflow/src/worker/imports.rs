//! Hands the rows that arrive from other shards, as commands, to the nodes that they are for.

use std::collections::BTreeMap;

use deltaflow_ir::{Graph, NodeId, Route, Tier};

use super::running::RunningGraph;
use crate::Opening;
use crate::collector::CollectorEvent;
use crate::shard_exchange::Arrival;
use crate::wiring::{Inlet, Outlet};

/// One worker's end of the routes from other shards.
#[derive(Default)]
pub(super) struct WorkerImports {
    /// The outlets through which the rows from other shards reach each node.
    outlets: BTreeMap<NodeId, Outlet>,
    /// The batches that the collector is waiting to hear of.
    unacknowledged: Vec<(NodeId, u64)>,
}

impl WorkerImports {
    /// Returns the inlet of a node whose `input` is in other shards.
    pub(super) fn open(
        &mut self,
        running: &RunningGraph,
        node: NodeId,
        input: Tier,
        route: Route,
        opening: Opening,
    ) -> Inlet {
        let outlet = Outlet::default();
        let first = opening.first_time(running.now);
        let inlet = Inlet::new(0, outlet.subscribe(first), None);
        self.outlets.insert(node, outlet);
        running.announce(CollectorEvent::Importing {
            node,
            route,
            senders: running.place.sharding.shards_of(input).len(),
            first,
        });
        inlet
    }

    /// Passes rows from other shards to their node. They are ignored if the node has since been dropped, even if it has
    /// been installed again.
    pub(super) fn arrive(&mut self, running: &RunningGraph, Arrival { node, time, rows, is_last, batch }: Arrival) {
        if let Some(outlet) = self.outlets.get(&node) {
            rows.into_iter().for_each(|rows| outlet.send(time, &running.scheduler.pool().hold(rows)));
            outlet.advance_to(if is_last { time.next() } else { time });
            self.unacknowledged.extend(batch.map(|batch| (node, batch)));
        }
    }

    /// Asks the collector for more rows for each node that has worked off its last batch.
    pub(super) fn acknowledge(&mut self, running: &RunningGraph) {
        self.unacknowledged.retain(|&(node, batch)| {
            let Some(outlet) = self.outlets.get(&node) else { return false };
            let has_room = outlet.frontier() < outlet.full_from();
            if has_room {
                running.events.borrow_mut().push(CollectorEvent::ImportHasRoom { node, batch });
            }
            !has_room
        });
    }

    /// Closes the imports of the nodes that are not in `graph`, and returns those nodes.
    pub(super) fn close_unused(&mut self, graph: &Graph) -> Vec<NodeId> {
        self.outlets.extract_if(.., |&id, _| !graph.contains(id)).map(|(id, _)| id).collect()
    }
}
