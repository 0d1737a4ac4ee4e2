//! Once a second, notes how the cell is doing, and stops whatever is over its budget of time or memory.

use std::collections::{HashMap, HashSet};

use deltaflow_dataflow::NodeStats;
use deltaflow_model::{Code, CommitTime, Error, ViewId};
use deltaflow_plan::NodeId;

use super::Driver;
use crate::cell::pace::RUNAWAY_AFTER;
use crate::cell::stall::Stall;
use crate::cell::{memory, suspension};
use crate::stats::Usage;

impl Driver {
    pub(super) fn make_rounds(&mut self, done: CommitTime) {
        self.process.note_stats();
        let usages: Vec<Usage> = {
            let vitals = self.vitals.lock();
            vitals.members.values().cloned().chain([self.host.usage(&vitals.workers)]).collect()
        };
        let stalls = self.survey_stalls(&usages);
        self.note_progress(done, &stalls);
        for view in self.publisher.take_overflowed() {
            self.stop(view, "it changed by more at one time than memory has room for".into());
        }
        self.greedy_queries(&usages).into_iter().for_each(|(query, reason)| self.stop(query, reason));
        self.queries.sweep(&self.position.catalog, self.running);
        while self.suspending.try_join_next().is_some() {}
        if self.suspending.is_empty() {
            let verdicts = stalls.into_iter().filter_map(|(view, stall)| Some((view, stall.over_budget()?)));
            let hogs = usages.iter().filter_map(|usage| self.hog(usage));
            let over: HashMap<_, _> = verdicts.chain(hogs).chain(self.oversized()).collect();
            over.into_iter().chain(self.runaways()).for_each(|(view, reason)| self.stop(view, reason));
        }
    }

    /// The views and queries that have not moved since the last rounds.
    fn survey_stalls(&mut self, usages: &[Usage]) -> Vec<(ViewId, Stall)> {
        let (views, sent_before) = (self.publisher.feed.listing().views, self.publisher.post.sent_before());
        let stands = self.footprints.keys().map(|&id| {
            // Of another front's view, this cell knows only that it is no further than all that has been sent.
            let elsewhere = (!self.host.place.is_front_of(id)).then_some(sent_before);
            let complete = views.get(&id).map_or(elsewhere, |view| view.complete());
            let before = self.standing.get(&id).copied();
            (id, before.filter(|&(then, _)| then == complete).unwrap_or((complete, self.running)))
        });
        self.standing = stands.collect();

        let nodes = || usages.iter().flat_map(|usage| &usage.nodes);
        let (rows, absorbed) = (by_node(nodes(), |node| node.rows), by_node(nodes(), |node| node.absorbed as usize));
        let stalled = self.standing.iter().filter(|(_, (_, since))| *since < self.running);
        let survey =
            |(&id, &(_, since))| (id, Stall::of(&self.footprints[&id], &rows, &absorbed, self.running - since));
        stalled.map(survey).collect()
    }

    fn note_progress(&mut self, done: CommitTime, stalls: &[(ViewId, Stall)]) {
        // For a moment after the start, the writer knows less of the log than the checkpoint did.
        let lag = Some(self.writer.latest().time).filter(|&latest| latest >= done).map(|latest| latest.since(done));
        let catching_up = stalls.iter().filter(|(view, _)| self.standing[view].0.is_none());
        let before = std::mem::take(&mut self.catching_up);
        let headway =
            |(view, stall): &(ViewId, Stall)| (*view, before.get(view).copied().unwrap_or_default().after(stall));
        self.catching_up = catching_up.map(headway).collect();
        let mut vitals = self.vitals.lock();
        vitals.lag = lag.or(vitals.lag);
        vitals.catching_up = self.catching_up.iter().map(|(&view, headway)| (view, headway.rows as u64)).collect();
    }

    fn runaways(&mut self) -> Vec<(ViewId, String)> {
        let views: Vec<_> = self.publisher.feed.positions().into_iter().collect();
        let applied = self.publisher.post.applied_elsewhere().min(*self.publisher.applied.borrow());
        let reason = format!("it fell behind its input, and gained no ground in {} s", RUNAWAY_AFTER.as_secs());
        self.pacer.runaways(self.running, applied, &views).into_iter().map(|view| (view, reason.clone())).collect()
    }

    fn oversized(&self) -> Vec<(ViewId, String)> {
        let (views, most_bytes) = (self.publisher.feed.listing().views, self.host.most_content_bytes());
        let oversized = views.values().filter(|view| view.content_bytes() > most_bytes);
        oversized.map(|view| (view.id(), format!("its rows take more than {} MiB", most_bytes >> 20))).collect()
    }

    /// A query is charged for all that it keeps alive, but for what a standing view needs anyway.
    fn greedy_queries(&self, usages: &[Usage]) -> Vec<(ViewId, String)> {
        let (catalog, limits) = (&self.position.catalog, self.queries.limits(&self.position.catalog));
        if limits.is_empty() {
            return Vec::new();
        }
        let standing = self.footprints.iter().filter(|&(&id, _)| catalog.view(id).is_some());
        let shared: HashSet<_> = standing.flat_map(|(_, footprint)| &footprint.nodes).collect();
        let bytes = Vec::from_iter(
            usages.iter().map(|usage| by_node(&usage.nodes, |it| it.bytes + it.spilled_bytes + it.waiting_bytes)),
        );
        let verdict = |(query, most_bytes): (ViewId, u64)| {
            let own = self.footprints.get(&query)?.nodes.iter().filter(|node| !shared.contains(node));
            let held = bytes.iter().map(|bytes| own.clone().filter_map(|node| bytes.get(node)).sum::<usize>()).max()?;
            (held as u64 > most_bytes)
                .then(|| (query, format!("it holds more than its role's {} MB", most_bytes >> 20)))
        };
        limits.into_iter().filter_map(verdict).collect()
    }

    fn hog(&self, usage: &Usage) -> Option<(ViewId, String)> {
        let resource = usage.shortage.as_ref()?;
        let footprints: Vec<_> = self.footprints.iter().map(|(&id, footprint)| (id, footprint.nodes.clone())).collect();
        let (hog, held) = memory::hog(&by_node(&usage.nodes, |node| node.bytes + node.spilled_bytes), &footprints)?;
        Some((hog, format!("it holds {} MiB on a node that is running out of {resource}", held >> 20)))
    }

    /// Ends a one-off query, or has a view suspended.
    fn stop(&mut self, id: ViewId, reason: String) {
        if self.position.catalog.view(id).is_some() {
            self.suspending.spawn(suspension::suspend(self.writer.clone(), id, reason));
        } else {
            self.end_query(id, Error::new(Code::TooLarge, format!("the query was stopped: {reason}")));
        }
    }
}

/// Sums a figure over the workers.
fn by_node<'a>(
    shares: impl IntoIterator<Item = &'a NodeStats>,
    figure: fn(&NodeStats) -> usize,
) -> HashMap<NodeId, usize> {
    let mut sums = HashMap::new();
    shares.into_iter().for_each(|share| *sums.entry(share.node).or_default() += figure(share));
    sums
}
