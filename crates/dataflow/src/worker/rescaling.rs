//! Takes over the state of a replica that had another number of workers.
//!
//! Where the plan knows how a node's rows are placed, its old rows are routed to their new workers as its first
//! content. That covers the tables, and every node that other shards feed. The other nodes are backfilled from those,
//! as a new view is.

use std::rc::Rc;

use deltaflow_ir::{Among, NodeId, Route};

use super::Worker;
use crate::arrangement::Snapshot;
use crate::operators::{self, Pieces, Preparation, RetractionGate};
use crate::wiring::{Backfill, Inlet, Meter};
use crate::{RescalingState, TraceId};

impl Worker {
    /// Returns an inlet with the node's former rows, which are sent to the workers that `route` names.
    pub(super) fn rescale(&mut self, id: NodeId, route: Route, meter: &Rc<Meter>) -> Inlet {
        let RescalingState { workers, states } = self.rescaling.as_ref().expect("every worker rescales, or none does");
        let mut former: Vec<Pieces> = Vec::new();
        for (worker, state) in states {
            let formats = operators::formats(&self.graph, id).into_iter().enumerate();
            let deferred = self.deferred_format(id).map(|format| (formats.len(), format));
            let snapshot = |(index, format)| {
                let trace = state.traces.iter().find(|(trace, _)| *trace == TraceId { node: id, index });
                Snapshot::new(format, trace.expect("every worker saved the same nodes").1.clone(), self.now)
            };
            let rows = operators::input(&self.graph, id, self.now, formats.map(snapshot).collect());
            // A sliced backfill's retractions go with the rows, unless they have been released already.
            let held_back = |deferred| Some(RetractionGate::held_back(&deferred, self.unreleased(id)?));
            let deferred = deferred.map(snapshot).and_then(held_back);
            let rows = rows.chain(deferred.into_iter().flatten());
            let route = route.clone();
            let among = Among::Workers(*workers);
            let worker = *worker;
            former.push(Box::new(rows.map(move |rows| route.originals(&rows, among, worker))));
        }

        let (backfill, rows) = Backfill::open(&mut self.scheduler, self.now, meter);
        backfill.supply(Box::new(former.into_iter().flatten()));
        let unprepared: Preparation = Box::new(|rows| rows);
        self.multiplexer.open(&mut self.scheduler, [rows].into_iter(), (route, unprepared), meter, self.now)
    }
}
