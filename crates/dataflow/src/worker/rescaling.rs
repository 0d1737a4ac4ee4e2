//! Takes over the state of a replica that had another number of workers.
//!
//! Where the plan knows how a node's rows are placed, its old rows are routed to their new workers as its first
//! content. That covers the tables, and every node that other shards feed. The other nodes are backfilled from those,
//! as a new view is.

use std::rc::Rc;

use deltaflow_ir::{NodeId, Route};
use deltaflow_state::Snapshot;

use super::restored::RestoredState;
use super::running::RunningGraph;
use super::slices::SlicedBackfills;
use crate::operators::{self, Pieces, Preparation, RetractionGate, StateRole};
use crate::wiring::{Backfill, Inlet, Meter};
use crate::{RescalingState, TraceId};

impl RestoredState {
    /// Returns an inlet with the node's former rows, which are sent to the workers that `route` names.
    pub(super) fn rescale(
        &self,
        running: &mut RunningGraph,
        backfills: &SlicedBackfills,
        id: NodeId,
        route: Route,
        meter: &Rc<Meter>,
    ) -> Inlet {
        let RescalingState { workers, states } = self.rescaling.as_ref().expect("every worker rescales, or none does");
        let mut former: Vec<Pieces> = Vec::new();
        for (worker, state) in states {
            let formats = operators::formats(&running.graph, id).into_iter();
            let deferred = backfills.deferred_format(running, id).map(|format| (StateRole::Gate, format));
            let snapshot = |(role, format)| {
                let trace = state.traces.iter().find(|(trace, _)| *trace == TraceId { node: id, role });
                (role, Snapshot::new(format, trace.expect("every worker saved the same nodes").1.clone(), running.now))
            };
            let rows = operators::input(&running.graph, id, running.now, formats.map(snapshot).collect());
            // A sliced backfill's retractions go with the rows, unless they have been released already.
            let held_back =
                |(_, deferred)| Some(RetractionGate::held_back(&deferred, backfills.unreleased(running, id)?));
            let deferred = deferred.map(snapshot).and_then(held_back);
            let rows = rows.chain(deferred.into_iter().flatten());
            let route = route.clone();
            let among = running.place.workers(*workers);
            let worker = *worker;
            former.push(Box::new(rows.map(move |rows| route.originals(&rows, among, worker))));
        }

        let (backfill, rows) = Backfill::open(&mut running.scheduler, running.now, meter);
        backfill.supply(Box::new(former.into_iter().flatten()));
        let unprepared: Preparation = Box::new(|rows| rows);
        running.multiplexer.open(&mut running.scheduler, [rows].into_iter(), (route, unprepared), meter, running.now)
    }
}
