//! A worker's two ends of a route between shards. Rows leave through a sink, and arrive as commands.

use std::rc::Rc;

use deltaflow_ir::{NodeId, Route, Tier};

use super::Worker;
use super::sink::WorkerSink;
use crate::Opening;
use crate::collector::{CollectorEvent, SinkId};
use crate::operators::PhysicalOperator;
use crate::shard_exchange::Arrival;
use crate::wiring::{Inlet, Meter, Outlet};

impl Worker {
    /// Sends this worker's share of the node's input, as its `operator` would prepare it, if this shard has a share.
    pub(super) fn export(&mut self, node: NodeId, operator: &dyn PhysicalOperator, opening: Opening) {
        let Some((input, route)) = self.graph.shard_exchange(node).filter(|(input, _)| self.nodes.contains_key(input))
        else {
            return;
        };
        let id = SinkId::export(node);
        let route = route.clone();
        let round = self.graph.round(input);
        let meter = Rc::new(Meter { node: Some(node), ..Meter::default() });
        let mut inputs = vec![self.nodes[&input].outlet().subscribe(self.now.next())];
        inputs.extend(self.first_rows(node, input, opening == Opening::Content, &meter));
        let inlets = inputs.into_iter().map(|rows| Inlet::new(0, rows, Some(operator.preparation()))).collect();
        self.announce(CollectorEvent::SinkAdded(id));
        self.announce(CollectorEvent::Exporting { node, route, round, first: opening.first_time(self.now) });
        let sink =
            WorkerSink::launch(&mut self.scheduler, id, self.now, inlets, operator.combination(), meter, &self.events);
        self.sinks.insert(id, sink);
    }

    /// Returns the inlet of a node whose `input` is in other shards.
    pub(super) fn import(&mut self, node: NodeId, input: Tier, route: Route, opening: Opening) -> Inlet {
        let outlet = Outlet::default();
        let first = opening.first_time(self.now);
        let inlet = Inlet::new(0, outlet.subscribe(first), None);
        self.imports.insert(node, outlet);
        self.announce(CollectorEvent::Importing {
            node,
            route,
            senders: self.place.sharding.shards_of(input).len(),
            first,
        });
        inlet
    }

    /// Passes rows from other shards to their node. They are ignored if the node has since been dropped, even if it has
    /// been installed again.
    pub(super) fn arrive(&mut self, Arrival { node, time, rows, is_last, batch }: Arrival) {
        if let Some(outlet) = self.imports.get(&node) {
            rows.into_iter().for_each(|rows| outlet.send(time, &self.scheduler.pool().hold(rows)));
            outlet.advance_to(if is_last { time.next() } else { time });
            self.unacknowledged_imports.extend(batch.map(|batch| (node, batch)));
        }
    }

    /// Asks the collector for more rows for each node that has worked off its last batch.
    pub(super) fn acknowledge_imports(&mut self) {
        self.unacknowledged_imports.retain(|&(node, batch)| {
            let Some(outlet) = self.imports.get(&node) else { return false };
            let has_room = outlet.frontier() < outlet.full_from();
            if has_room {
                self.events.borrow_mut().push(CollectorEvent::ImportHasRoom { node, batch });
            }
            !has_room
        });
    }
}
