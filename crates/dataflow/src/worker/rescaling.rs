//! Takes up the state of a replica that had another number of workers.
//!
//! Where the plan knows how a node's rows are placed, its old rows are routed to their new workers, as if they were
//! opening content. That covers tables and all that other replicas feed. The rest catch up with those, as a new view does.

use std::rc::Rc;

use deltaflow_ir::{Among, NodeId, Route};

use super::Worker;
use crate::arrangement::Snapshot;
use crate::operators::{self, Pieces, Preparation};
use crate::wiring::{Inlet, Meter, Outlet};
use crate::{RescalingState, TraceId};

impl Worker {
    /// The way in for the node's former rows, which go where `route` says.
    pub(super) fn inherit(&mut self, id: NodeId, route: Route, meter: &Rc<Meter>) -> Inlet {
        let RescalingState { workers, states } = self.rescaling.as_ref().expect("every worker inherits, or none does");
        let mut former: Vec<Pieces> = Vec::new();
        for (worker, state) in states {
            let formats = operators::formats(&self.graph, id).into_iter().enumerate();
            let snapshot = |(index, format)| {
                let trace = state.traces.iter().find(|(trace, _)| *trace == TraceId { node: id, index });
                Snapshot::new(format, trace.expect("every worker saved the same nodes").1.clone())
            };
            let rows = operators::input(&self.graph, id, self.now, formats.map(snapshot).collect());
            let (route, among, worker) = (route.clone(), Among::Workers(*workers), *worker);
            former.push(Box::new(rows.map(move |rows| route.originals(&rows, among, worker))));
        }

        let outlet = Outlet::default();
        let rows = outlet.subscribe(self.now);
        self.background.deliver(Box::new(former.into_iter().flatten()), self.now, outlet, Rc::downgrade(&rows));
        let unprepared: Preparation = Box::new(|rows| rows);
        self.switchboard.open(&mut self.agenda, [rows].into_iter(), (route, unprepared), meter, self.now)
    }
}
