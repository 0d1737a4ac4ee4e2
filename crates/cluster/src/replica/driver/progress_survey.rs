//! Follows how far each view and query has got from one periodic check to the next, and what it has done while it stood still.

use std::collections::HashMap;
use std::time::Duration;

use deltaflow_dataflow::NodeStats;
use deltaflow_ir::NodeId;
use deltaflow_model::{CommitTime, ViewId};

use super::running_views::RunningViews;
use crate::replica::stall::{BackfillProgress, Stall};
use crate::stats::Usage;

/// The progress of the views and queries, as of the last periodic check.
#[derive(Default)]
pub(super) struct ProgressSurvey {
    /// Each view's and query's complete time, and how long the driver had been running when that last changed.
    pub(super) positions: HashMap<ViewId, (Option<CommitTime>, Duration)>,
    /// For each view that is not advancing, the most rows that its tables have held meanwhile.
    peak_table_rows: HashMap<ViewId, usize>,
    backfill_progress: HashMap<ViewId, BackfillProgress>,
}

impl ProgressSurvey {
    /// Returns the views and queries that have not advanced since the last check, with the work that each has done.
    pub(super) fn survey_stalls(
        &mut self,
        now: Duration,
        usages: &[Usage],
        running: &RunningViews,
    ) -> Vec<(ViewId, Stall)> {
        let views = running.publisher.feed.listing().views;
        let sent_by_view = running.process.sent_before();
        let all_sent_before = running.publisher.exchange.sent_before();
        let stands = running.footprints.keys().map(|&id| {
            // For a view that another shard owns, the progress of this replica's messages for it stands in for its
            // complete time.
            let sent_before = sent_by_view.get(&id).copied().unwrap_or(all_sent_before);
            let elsewhere =
                (!running.host.place.is_owner_of(id) && !running.planner.is_backfilling(id)).then_some(sent_before);
            let complete = views.get(&id).map_or(elsewhere, |view| view.complete());
            let before = self.positions.get(&id).copied();
            (id, before.filter(|&(then, _)| then == complete).unwrap_or((complete, now)))
        });
        self.positions = stands.collect();

        let nodes = || usages.iter().flat_map(|usage| &usage.nodes);
        let rows = by_node(nodes(), |node| node.rows);
        let absorbed = by_node(nodes(), |node| node.absorbed as usize);
        let stalled = self.positions.iter().filter(|(_, (_, since))| *since < now);
        let is_pending = |view, time| self.positions.get(&view).is_some_and(|&(complete, _)| complete < Some(time));
        let outputs = running.publisher.output_rows(is_pending);
        self.peak_table_rows.retain(|id, _| self.positions.get(id).is_some_and(|&(_, since)| since < now));
        let survey = |(&id, &(_, since))| {
            let stall = Stall::of(&running.footprints[&id], &rows, &absorbed, now - since);
            let stall = stall.with_peak_table_rows(self.peak_table_rows.entry(id).or_default());
            (id, stall.with_output(outputs.get(&id).copied().unwrap_or(0)))
        };
        stalled.map(survey).collect()
    }

    /// How far each view that has finished backfilling is behind the last tick sent.
    pub(super) fn lags<'a>(&'a self, running: &'a RunningViews) -> impl Iterator<Item = (ViewId, Duration)> + 'a {
        let views =
            self.positions.iter().filter(|(view, _)| !running.position.catalog.live_queries().contains_key(view));
        views.filter_map(|(&view, &(complete, _))| Some((view, running.position.time.since(complete?))))
    }

    /// Returns the rows that each view without content has taken in so far, given the latest `stalls`.
    pub(super) fn survey_backfills(&mut self, stalls: &[(ViewId, Stall)]) -> Vec<(ViewId, u64)> {
        let backfilling = stalls.iter().filter(|(view, _)| self.positions[view].0.is_none());
        let before = std::mem::take(&mut self.backfill_progress);
        let progress =
            |(view, stall): &(ViewId, Stall)| (*view, before.get(view).copied().unwrap_or_default().after(stall));
        self.backfill_progress = backfilling.map(progress).collect();
        self.backfill_progress.iter().map(|(&view, progress)| (view, progress.rows as u64)).collect()
    }
}

/// Sums a figure for each dataflow node over all worker threads.
pub(super) fn by_node<'a>(
    shares: impl IntoIterator<Item = &'a NodeStats>,
    figure: fn(&NodeStats) -> usize,
) -> HashMap<NodeId, usize> {
    let mut sums = HashMap::new();
    shares.into_iter().for_each(|share| *sums.entry(share.node).or_default() += figure(share));
    sums
}
