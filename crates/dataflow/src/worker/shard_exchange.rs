//! A worker's two ends of a route between shards. Rows leave by a sink, and come back as orders.

use std::rc::Rc;

use deltaflow_ir::{NodeId, Route, Tier};

use super::Worker;
use super::sink::Sink;
use crate::Opening;
use crate::collector::{CollectorEvent, SinkId};
use crate::operators::PhysicalOperator;
use crate::shard_exchange::Arrival;
use crate::wiring::{Inlet, Outlet};

impl Worker {
    /// Sends this worker's share of the node's input, as its `operator` would prepare it, if this shard has a share.
    pub(super) fn export(&mut self, node: NodeId, operator: &dyn PhysicalOperator, opening: Opening) {
        let Some((input, route)) = self.graph.shard_exchange(node).filter(|(input, _)| self.nodes.contains_key(input))
        else {
            return;
        };
        let (id, route, round) = (SinkId::export(node), route.clone(), self.graph.round(input));
        let mut inputs = vec![self.nodes[&input].outlet().subscribe(self.now.next())];
        inputs.extend((opening == Opening::Content).then(|| self.content(input)));
        let inlets = inputs.into_iter().map(|rows| Inlet::new(0, rows, Some(operator.preparation()))).collect();
        self.announce(CollectorEvent::SinkAdded(id));
        self.announce(CollectorEvent::Exporting { node, route, round, first: opening.first_time(self.now) });
        let sink = Sink::launch(&mut self.agenda, id, self.index, inlets, Rc::clone(&self.events));
        self.sinks.insert(id, sink);
    }

    /// The way in for a node whose `input` is in other shards.
    pub(super) fn import(&mut self, node: NodeId, input: Tier, route: Route, opening: Opening) -> Inlet {
        let (outlet, first) = (Outlet::default(), opening.first_time(self.now));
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

    /// What comes for a node that has since been dropped is ignored, by its successor too if it has one.
    pub(super) fn arrive(&self, Arrival { node, time, rows, is_last }: Arrival) {
        if let Some(outlet) = self.imports.get(&node) {
            rows.iter().for_each(|rows| outlet.send(time, rows));
            outlet.advance_to(if is_last { time.next() } else { time });
        }
    }
}
