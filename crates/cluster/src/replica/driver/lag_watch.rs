//! Finds the views that have no more room to lag, and the live queries that keep falling behind.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use deltaflow_log::flow_control::STRAGGLING_AFTER;
use deltaflow_model::{CommitTime, ViewId};

use super::progress_survey::ProgressSurvey;
use super::running_views::RunningViews;
use crate::replica::live_lags::{self, LiveQueryLags};
use crate::replica::resources::{self, LogVolume};
use crate::replica::trouble::Trouble;
use crate::stats::{CAUGHT_UP_WITHIN, Usage};

/// What it takes to say whose fault a lag is, and what it costs.
pub(super) struct LagWatch {
    pub(super) log_volume: LogVolume,
    /// The time at which the replica began.
    opened_at: CommitTime,
    /// When the replica began, unless it did so from a checkpoint of its own shape and has no state to compute again.
    rebuilding_since: Option<Instant>,
    /// The time by which the live queries that the replica began with must have caught up, once that is known.
    resume_deadline: Option<CommitTime>,
    /// For each view that has no content yet, the time of the tick that was the last when a periodic check first saw it.
    begun_at: HashMap<ViewId, CommitTime>,
    live_lags: LiveQueryLags,
}

/// How the replica stands at a periodic check.
pub(super) struct LagCheck<'a> {
    /// How long the driver has been running.
    pub(super) now: Duration,
    /// The time at which the tables and the views that input waits for are complete.
    pub(super) done: CommitTime,
    /// The time that the log has reached.
    pub(super) latest: CommitTime,
    /// The end of the log when the replica was first found to be caught up.
    pub(super) caught_up_at: Option<CommitTime>,
    pub(super) checkpoint_age: Duration,
    pub(super) survey: &'a ProgressSurvey,
    pub(super) running: &'a RunningViews,
}

impl LagWatch {
    /// Watches a replica that begins at the time `opened_at` with these `views`.
    pub(super) fn new(opened_at: CommitTime, views: Vec<ViewId>, rebuilding_since: Option<Instant>) -> Self {
        Self {
            log_volume: LogVolume::default(),
            opened_at,
            rebuilding_since,
            resume_deadline: None,
            begun_at: views.into_iter().map(|view| (view, opened_at)).collect(),
            live_lags: LiveQueryLags::default(),
        }
    }

    /// The views that are so far behind their tables that there is no more room for their input. While the tables lag
    /// as well, the whole replica is stuck, and no view is blamed for that.
    pub(super) fn lag_troubles(&mut self, usages: &[Usage], running: &RunningViews) -> Vec<(ViewId, Trouble)> {
        let listed = running.publisher.feed.listing().views;
        let mut views = Vec::from_iter(listed.values().filter_map(|view| Some((view.id(), view.complete()?))));
        // A view that is being backfilled counts too, since checkpoints wait for its nodes.
        let status = running.slice_proposer.status.borrow();
        let backfilling = status.views.iter().map(|(&view, backfill)| (view, backfill.frontier));
        views.extend(backfilling.filter(|&(view, _)| running.planner.is_backfilling(view)));
        // So does one whose first content is computed at once, which stands at the time of its creation.
        let is_unbegun = |view: &ViewId| {
            running.footprints.contains_key(view)
                && !running.planner.is_backfilling(*view)
                && listed[view].complete().is_none()
                && listed[view].ending().is_none()
        };
        let begun_at = |&view| (view, self.begun_at.get(&view).copied().unwrap_or(running.position.time));
        self.begun_at = listed.keys().filter(|view| is_unbegun(view)).map(begun_at).collect();
        views.extend(self.begun_at.iter().map(|(&view, &time)| (view, time)));
        let applied = running.publisher.exchange.applied_elsewhere().min(*running.publisher.applied.borrow());
        self.log_volume.forget_before(views.iter().map(|&(_, computed)| computed).fold(applied, CommitTime::min));
        let trouble = |(view, computed): (ViewId, CommitTime)| {
            let lag = Some(applied.since(computed)).filter(|&lag| lag > STRAGGLING_AFTER)?;
            let nodes = &running.footprints.get(&view)?.nodes;
            // A replica that is rebuilt from the tables may take hours, which is no view's fault while the disk lasts.
            let is_rebuilding = self.begun_at.get(&view) == Some(&self.opened_at);
            let max_bytes = if is_rebuilding { u64::MAX } else { running.host.max_held_log_bytes };
            let log_bytes = self.log_volume.between(computed, applied);
            Some((
                view,
                usages.iter().find_map(|usage| resources::lag_trouble(usage, nodes, lag, log_bytes, max_bytes))?,
            ))
        };
        views.into_iter().filter_map(trouble).collect()
    }

    /// The live queries that are far behind the views and the tables, and have long failed
    /// to gain on them. While the tables lag as well, no query is blamed.
    pub(super) fn live_queries_left_behind(&mut self, check: &LagCheck<'_>) -> Vec<(ViewId, String)> {
        let &LagCheck { now, done, latest, caught_up_at, checkpoint_age, survey, running } = check;
        self.resume_deadline = self.resume_deadline.or_else(|| self.find_resume_deadline(check));
        let are_tables_fresh = latest.since(done) < CAUGHT_UP_WITHIN;
        let live = running.position.catalog.live_queries().keys().filter(|_| are_tables_fresh);
        let views = survey.positions.iter().filter(|&(&id, _)| running.is_named_view(id));
        let slowest = views.filter_map(|(_, &(complete, _))| complete).fold(done, CommitTime::min);
        let backfills = running.slice_proposer.status.borrow();
        let sliced = |id: &ViewId| backfills.views.get(id).filter(|_| running.planner.is_backfilling(*id));
        let reached = |id| sliced(id).map(|backfill| backfill.frontier).or(self.begun_at.get(id).copied());
        let own_lag = |id| {
            live_lags::own_lag(survey.positions.get(id)?.0, reached(id), caught_up_at?, slowest, self.resume_deadline)
        };
        let lags = live.filter_map(|id| Some((*id, own_lag(id)?)));
        let backfilling = survey.positions.iter().filter(|(_, (complete, _))| complete.is_none());
        let others = backfilling.filter(|(id, _)| !running.position.catalog.live_queries().contains_key(id)).count();
        let left_behind = self.live_lags.left_behind(lags, others, checkpoint_age, now);
        left_behind.into_iter().map(|id| (id, "it keeps falling behind".into())).collect()
    }

    /// The deadline for the live queries that the replica began with, or `None` if it has yet to catch up or to compute a
    /// view again.
    fn find_resume_deadline(
        &self,
        &LagCheck { done, caught_up_at, survey, running, .. }: &LagCheck<'_>,
    ) -> Option<CommitTime> {
        let caught_up_at = caught_up_at?;
        let Some(since) = self.rebuilding_since else {
            return Some(live_lags::resume_deadline(caught_up_at, Duration::ZERO));
        };
        let mut views = survey
            .positions
            .iter()
            .filter(|&(&id, _)| running.is_named_view(id) && !running.planner.is_backfilling(id));
        let are_ready = views.all(|(_, &(complete, _))| complete >= Some(caught_up_at));
        are_ready.then(|| live_lags::resume_deadline(done, since.elapsed()))
    }
}
