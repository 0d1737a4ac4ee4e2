//! Keeps the cost of each view up to date, for the scheduler.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use deltaflow_ir::NodeId;
use deltaflow_model::ViewId;

use super::Worker;
use crate::collector::SinkId;
use crate::wiring::{Running, ViewOperators};

/// A view that suddenly needs far more time is noticed within half a tick.
const REVIEW_EVERY: Duration = Duration::from_millis(25);
/// With thousands of views a review takes longer, and they are spaced so as to take this fraction of the time.
const REVIEWING_FRACTION: u32 = 200;

/// The operators of each view on one worker.
pub(super) struct ViewCosts {
    views: BTreeMap<ViewId, ViewOperators>,
    next_review: Instant,
}

impl ViewCosts {
    pub(super) fn new() -> Self {
        Self { views: BTreeMap::new(), next_review: Instant::now() }
    }

    pub(super) fn add(&mut self, view: ViewId, operators: ViewOperators) {
        self.views.insert(view, operators);
    }

    pub(super) fn remove(&mut self, view: ViewId) {
        self.views.remove(&view);
    }
}

impl Worker {
    /// Measures every operator and appraises every view, if that is due and some operator is waiting for a turn.
    pub(super) fn review_costs(&mut self) {
        let Some(began) = self.scheduler.has_backlog().then(Instant::now) else { return };
        if began < self.costs.next_review {
            return;
        }
        // Input and lookups wait for tables and indexes, so each counts as a view, whatever else reads it.
        let tables = self.tables.values().map(|(node, _)| *node).chain(self.indexes.nodes());
        let tables = Vec::from_iter(tables.map(|node| self.view_operators(&self.graph.reachable([node]), [])));

        let nodes = self.nodes.values().map(|node| &node.running);
        let relays = self.relays.values().map(|relay| &relay.running);
        nodes.chain(relays).chain(self.sinks.values().map(|sink| &sink.running)).for_each(Running::measure_demand);
        self.costs.views.values().chain(&tables).for_each(ViewOperators::appraise);
        self.costs.next_review = began + REVIEW_EVERY.max(REVIEWING_FRACTION * began.elapsed());
    }

    /// The operators that this worker runs for a view that consists of these `nodes` and `sinks`.
    pub(super) fn view_operators(&self, nodes: &[NodeId], sinks: impl IntoIterator<Item = SinkId>) -> ViewOperators {
        let sinks = sinks.into_iter().map(|sink| &self.sinks[&sink].running);
        let operators = nodes.iter().flat_map(|&node| self.operators_of(node)).chain(sinks);
        ViewOperators::new(operators.map(|running| Rc::clone(&running.meter)).collect())
    }
}
