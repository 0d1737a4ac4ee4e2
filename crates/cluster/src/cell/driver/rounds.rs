//! Once a second, notes how the cell is doing, and stops whatever is over its budget of time or memory.

use std::collections::HashMap;

use deltaflow_model::{Code, CommitTime, Error, ViewId};
use deltaflow_plan::NodeId;

use super::Driver;
use crate::cell::pace::RUNAWAY_AFTER;
use crate::cell::{memory, suspension};

impl Driver {
    pub(super) fn make_rounds(&mut self, done: CommitTime) {
        self.process.note_stats();
        let (mut bytes, mut absorbed, mut spilled_bytes) = (HashMap::new(), HashMap::new(), 0);
        for stats in self.vitals.lock().workers.iter().flat_map(|worker| &worker.nodes) {
            *bytes.entry(stats.node).or_default() += stats.bytes + stats.spilled_bytes;
            spilled_bytes += stats.spilled_bytes;
            *absorbed.entry(stats.node).or_default() += stats.catching_up.unwrap_or(0);
        }
        self.note_progress(done, &absorbed);
        for view in self.publisher.take_overflowed() {
            self.stop(view, "it changed by more at one time than memory has room for".into());
        }
        while self.suspending.try_join_next().is_some() {}
        if self.suspending.is_empty() {
            self.enforce_time_budget();
            self.enforce_content_budget();
            if let Some(resource) = self.host.shortage(spilled_bytes) {
                self.stop_hog(&bytes, resource);
            }
        }
    }

    fn note_progress(&self, done: CommitTime, absorbed: &HashMap<NodeId, u64>) {
        let views = self.publisher.feed.listing().views;
        let waiting = views.values().filter(|view| view.complete().is_none());
        let rows = |nodes: Vec<NodeId>| nodes.iter().filter_map(|node| absorbed.get(node)).sum();
        let catching_up = waiting.filter_map(|view| Some((view.id(), rows(self.view_footprint(view.id())?)))).collect();
        // For a moment after the start, the writer knows less of the log than the checkpoint did.
        let lag = Some(self.writer.latest().time).filter(|&latest| latest >= done).map(|latest| latest.since(done));
        let mut vitals = self.vitals.lock();
        (vitals.catching_up, vitals.lag) = (catching_up, lag.or(vitals.lag));
    }

    fn enforce_time_budget(&mut self) {
        let views: Vec<_> = self.publisher.feed.positions().into_iter().collect();
        let applied = *self.publisher.applied.borrow();
        for view in self.pacer.runaways(self.running, applied, &views) {
            self.stop(view, format!("it fell behind its input, and gained no ground in {} s", RUNAWAY_AFTER.as_secs()));
        }
    }

    fn enforce_content_budget(&mut self) {
        let most_bytes = self.host.most_content_bytes();
        for view in self.publisher.feed.listing().views.values().filter(|view| view.content_bytes() > most_bytes) {
            self.stop(view.id(), format!("its rows take more than {} MiB", most_bytes >> 20));
        }
    }

    fn stop_hog(&mut self, bytes: &HashMap<NodeId, usize>, resource: &str) {
        let views = self.position.catalog.materialized_views();
        let views = views.filter_map(|view| Some((view.id, self.view_footprint(view.id)?)));
        if let Some((hog, held)) = memory::hog(bytes, &views.chain(self.queries.footprints.clone()).collect::<Vec<_>>())
        {
            self.stop(hog, format!("it holds {} MiB on a node that is running out of {resource}", held >> 20));
        }
    }

    /// Ends a one-off query, or has a view suspended.
    fn stop(&mut self, id: ViewId, reason: String) {
        if self.position.catalog.view(id).is_some() {
            self.suspending.spawn(suspension::suspend(self.writer.clone(), id, reason));
        } else {
            self.end_query(id, Error::new(Code::TooLarge, format!("the query was stopped: {reason}")));
        }
    }

    fn view_footprint(&self, view: ViewId) -> Option<Vec<NodeId>> {
        Some(memory::footprint(self.planner.graph(), self.planner.plan(view)?))
    }
}
