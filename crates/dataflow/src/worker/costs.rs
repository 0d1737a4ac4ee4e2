//! Keeps the cost of each view up to date, for the scheduler.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use deltaflow_model::ViewId;

use super::indexes::WorkerIndexes;
use super::running::RunningGraph;
use super::tables::WorkerTables;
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

    /// Measures every operator and appraises every view, if that is due and some operator is waiting for a turn.
    pub(super) fn review(&mut self, running: &RunningGraph, tables: &WorkerTables, indexes: &WorkerIndexes) {
        let Some(began) = running.scheduler.has_backlog().then(Instant::now) else { return };
        if began < self.next_review {
            return;
        }
        // Input and lookups wait for tables and indexes, so each counts as a view, whatever else reads it.
        let stored = tables.nodes().chain(indexes.nodes());
        let stored = Vec::from_iter(stored.map(|node| running.view_operators(&running.graph.reachable([node]), [])));

        let nodes = running.nodes.values().map(|node| &node.running);
        let relays = tables.relays.values().map(|relay| &relay.running);
        nodes.chain(relays).chain(running.sinks.values().map(|sink| &sink.running)).for_each(Running::measure_demand);
        self.views.values().chain(&stored).for_each(ViewOperators::appraise);
        self.next_review = began + REVIEW_EVERY.max(REVIEWING_FRACTION * began.elapsed());
    }
}
