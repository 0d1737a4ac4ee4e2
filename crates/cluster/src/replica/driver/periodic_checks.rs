//! The driver's checks that run once a second. They record the replica's health, and find the views and queries that
//! have failed or are over their share of memory or disk.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use deltaflow_dataflow::{MORE_MEMORY_HINT, RowStore};
use deltaflow_log::Progress;
use deltaflow_log::flow_control::STRAGGLING_AFTER;
use deltaflow_model::{Code, CommitTime, Error, Result, ViewId};

use super::Driver;
use super::lag_watch::LagCheck;
use super::progress_survey::by_node;
use crate::feed::rows_lost;
use crate::replica::stall::Stall;
use crate::replica::trouble::{Cause, Trouble};
use crate::stats::{CAUGHT_UP_WITHIN, ReachedTimes, Usage};

impl Driver {
    /// Fails if a disk has lost some rows. That is no reason to stop their view or query, so the replica starts again.
    pub(super) fn run_periodic_checks(&mut self, done: CommitTime, progress: &Progress) -> Result<()> {
        self.views.process.note_stats();
        let usages: Vec<Usage> = {
            let health = self.health.lock();
            self.input.note_members(health.members.values().map(Usage::memory));
            health.members.values().cloned().chain([self.views.host.usage(&health.workers)]).collect()
        };
        let stalls = self.survey.survey_stalls(self.running, &usages, &self.views);
        self.note_progress(done, &stalls, progress);
        self.input.review_overload(self.running, &usages, &self.survey, &self.views);
        let mut troubles = self.troubles(&usages, &stalls);
        if self.failed.values().any(|reason| reason.starts_with(RowStore::READ_FAILED))
            || self.views.publisher.feed.has_lost_rows()
        {
            return Err(rows_lost());
        }

        // An ad-hoc or live query can be run again, so it is stopped at once, unless it only lacks room here. What
        // happens to a view depends on the other replicas, and is decided in `suspension`.
        let left_behind = self.live_queries_left_behind(done);
        let for_review = self.take_queries_short_of_room(&mut troubles);
        let queries = troubles.extract_if(.., |&id, _| id != Trouble::WHOLE_REPLICA && !self.views.is_named_view(id));
        let queries =
            queries.filter(|(_, trouble)| trouble.cause > Cause::Lagging).map(|(id, trouble)| (id, trouble.reason));
        let queries = queries.chain(left_behind);
        for (query, reason) in BTreeMap::from_iter(queries.chain(self.queries_over_limit(&usages))) {
            // A standby pool leaves the serving pool's queries alone.
            if self.views.host.is_serving() && self.views.position.catalog.live_queries().contains_key(&query) {
                self.queries.stop_live(query, reason);
            } else if self.views.host.is_serving() || self.queries.is_awaited(query) {
                self.end_query(query, Error::new(Code::TooLarge, format!("the query was stopped: {reason}")));
            }
        }
        troubles.extend(for_review);
        if self.views.host.is_serving() {
            self.queries.sweep(&self.views.position.catalog, self.running);
        }
        let fresh =
            self.survey.lags(&self.views).filter(|&(_, lag)| lag < CAUGHT_UP_WITHIN).map(|(view, _)| view).collect();
        let has_only_stragglers =
            has_only_stragglers(&Vec::from_iter(self.survey.lags(&self.views).map(|(_, lag)| lag)));
        let has_backfills = self.views.planner.has_backfills();
        let needs_rest = has_backfills && self.views.slice_proposer.needs_rest(done, self.writer.latest().time);
        let is_established =
            |&view: &ViewId| self.views.is_named_view(view) && !self.views.position.catalog.is_backfilling(view);
        let established_views =
            self.views.position.catalog.materialized_views().map(|view| view.id).filter(is_established).collect();
        let named = self.views.position.catalog.materialized_views().filter(|view| self.views.is_named_view(view.id));
        let view_names = named.map(|view| (view.id, view.name.clone())).collect::<HashMap<_, _>>().into();
        let mut health = self.health.lock();
        health.tick_stages = self.timer.totals;
        health.view_names = view_names;
        health.established_views = established_views;
        health.has_backfills = has_backfills;
        self.views.slice_proposer.should_rest = needs_rest || health.other_needs_rest;
        let condition = &mut health.condition;
        condition.needs_rest = needs_rest;
        condition.has_only_stragglers = has_only_stragglers;
        condition.fresh = fresh;
        condition.complete =
            self.survey.positions.iter().filter_map(|(&id, &(complete, _))| Some((id, complete?))).collect();
        condition.troubles = troubles;
        Ok(())
    }

    fn note_progress(&mut self, done: CommitTime, stalls: &[(ViewId, Stall)], progress: &Progress) {
        // For a moment after the start, the writer knows less of the log than the checkpoint did.
        let lag = Some(self.writer.latest().time).filter(|&latest| latest >= done).map(|latest| latest.since(done));
        let backfilling = self.survey.survey_backfills(stalls);
        let named = self.survey.positions.iter().filter(|&(&view, _)| self.views.is_named_view(view));
        let slowest_time = named.filter_map(|(_, &(complete, _))| complete).fold(done, CommitTime::min);
        let mut health = self.health.lock();
        // A replica that keeps up shows that it advances by its checkpoints. One that rebuilds or replays may take none for hours.
        let rows = |views: &[(ViewId, u64)]| views.iter().map(|&(_, rows)| rows).sum::<u64>();
        let replays = |before, now| before < now && self.writer.latest().time.since(now) > STRAGGLING_AFTER;
        let is_replaying =
            health.reached.is_some_and(|it| replays(it.most_views, done) || replays(it.slowest_view, slowest_time));
        if rows(&backfilling) > rows(&health.backfilling) || is_replaying {
            progress.note_advance();
        }
        health.reached = Some(ReachedTimes { most_views: done, slowest_view: slowest_time });
        health.lag = lag.or(health.lag);
        health.backfilling = backfilling;
    }

    fn live_queries_left_behind(&mut self, done: CommitTime) -> Vec<(ViewId, String)> {
        let checkpoint_age = self.health.lock().checkpoint_taken.map_or(self.running, |taken| taken.elapsed());
        self.lags.live_queries_left_behind(&LagCheck {
            now: self.running,
            done,
            latest: self.writer.latest().time,
            caught_up_at: self.start.caught_up_at,
            checkpoint_age,
            survey: &self.survey,
            running: &self.views,
        })
    }

    /// Takes out of `troubles` those of queries that may be due to this machine alone, and so must not stop a query on
    /// every replica. It returns those that are to be reviewed as those of views are.
    fn take_queries_short_of_room(&mut self, troubles: &mut BTreeMap<ViewId, Trouble>) -> Vec<(ViewId, Trouble)> {
        let catalog = self.views.position.catalog.clone();
        let is_query = |id| {
            self.queries.is_awaited(id)
                || catalog.ad_hoc_queries().contains_key(&id)
                || catalog.live_queries().contains_key(&id)
        };
        let mut for_review = Vec::new();
        for (query, trouble) in take_short_of_room(troubles, is_query) {
            if self.queries.is_awaited(query) {
                // The detail, or else the reason itself, has the gateway ask the other replica.
                let error = Error::new(Code::TooLarge, format!("the query was stopped: {}", trouble.reason));
                let has_failed = trouble.cause == Cause::Failed;
                self.end_query(query, if has_failed { error } else { error.with_detail(RowStore::NO_ROOM) });
            } else if trouble.cause != Cause::Disk || catalog.live_queries().contains_key(&query) {
                // An ad-hoc query that was sent elsewhere and only lacks disk goes on in memory.
                for_review.push((query, trouble));
            }
        }
        for_review
    }

    /// The most severe trouble of each view and query that has any.
    fn troubles(&mut self, usages: &[Usage], stalls: &[(ViewId, Stall)]) -> BTreeMap<ViewId, Trouble> {
        self.failed.extend(self.views.publisher.take_failed());
        self.failed.retain(|id, _| self.views.footprints.contains_key(id));
        let views = self.views.publisher.feed.listing().views;
        let ended = views.values().filter(|view| view.complete().is_none());
        let failed = ended.filter_map(|view| Some((view.id(), view.failure()?.message))).chain(self.failed.clone());
        let failed = failed.chain(self.views.lookahead.unplannable().clone());
        let exploding = stalls.iter().filter_map(|(view, stall)| Some((*view, stall.over_budget()?)));
        let lagging = self.survey.lags(&self.views).filter(|&(_, lag)| lag > STRAGGLING_AFTER);

        let caused = |cause| move |(view, reason)| (view, Trouble { cause, reason });
        let mut troubles =
            Vec::from_iter(lagging.map(|(view, _)| (view, "it lags".into())).map(caused(Cause::Lagging)));
        troubles.extend(self.lags.lag_troubles(usages, &self.views));
        troubles.extend(exploding.chain(failed).map(caused(Cause::Failed)));
        let footprints =
            Vec::from_iter(self.views.footprints.iter().map(|(&id, footprint)| (id, &footprint.nodes[..])));
        let is_replaying = self.last_resort.is_replaying(self.views.position.time, self.writer.latest().time);
        let queries = self.views.footprints.keys().copied().filter(|&id| !self.views.is_named_view(id)).collect();
        troubles.extend(self.last_resort.review(self.running, usages, &footprints, &queries, is_replaying));
        let room = self.room.review(usages, &self.views);
        troubles.extend(room.troubles);
        self.health.lock().condition.tables_to_reload = room.tables_to_reload;
        // Collecting into a map keeps the last entry for each view, which after sorting is the most severe.
        troubles.sort_by_key(|(_, trouble)| trouble.cause);
        troubles.into_iter().collect()
    }

    /// The queries that hold more memory than their role allows. A query is charged for all the nodes that it keeps
    /// alive, except those that a materialized view needs anyway.
    fn queries_over_limit(&self, usages: &[Usage]) -> Vec<(ViewId, String)> {
        let limits = self.queries.limits(&self.views.position.catalog);
        if limits.is_empty() {
            return Vec::new();
        }
        let positions = self.views.footprints.iter().filter(|&(&id, _)| self.views.is_named_view(id));
        let shared: HashSet<_> = positions.flat_map(|(_, footprint)| &footprint.nodes).collect();
        let bytes = Vec::from_iter(
            usages.iter().map(|usage| by_node(&usage.nodes, |it| it.bytes + it.spilled_bytes + it.waiting_bytes)),
        );
        let verdict = |(query, max_bytes): (ViewId, u64)| {
            let own = self.views.footprints.get(&query)?.nodes.iter().filter(|node| !shared.contains(node));
            let held = bytes.iter().map(|bytes| own.clone().filter_map(|node| bytes.get(node)).sum::<usize>()).max()?;
            (held as u64 > max_bytes).then(|| (query, format!("it holds more than its role's {} MB", max_bytes >> 20)))
        };
        limits.into_iter().filter_map(verdict).collect()
    }
}

/// Takes out the troubles of queries that lack disk or memory.
fn take_short_of_room(
    troubles: &mut BTreeMap<ViewId, Trouble>,
    is_query: impl Fn(ViewId) -> bool,
) -> Vec<(ViewId, Trouble)> {
    let lacks_room = |Trouble { cause, reason }: &Trouble| {
        matches!(cause, Cause::Disk | Cause::Memory)
            || reason.contains(RowStore::NO_ROOM)
            || reason.ends_with(MORE_MEMORY_HINT)
    };
    troubles.extract_if(.., |&id, trouble| is_query(id) && lacks_room(trouble)).collect()
}

/// Whether, of views with these `lags`, at least half are fresh and all the others are far enough behind to count as
/// trouble.
fn has_only_stragglers(lags: &[Duration]) -> bool {
    let behind = Vec::from_iter(lags.iter().filter(|&&lag| lag >= CAUGHT_UP_WITHIN));
    2 * behind.len() <= lags.len() && behind.into_iter().all(|&lag| lag > STRAGGLING_AFTER)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_query_that_only_lacks_room_on_one_worker_is_not_stopped_everywhere_at_once() {
        use Cause::{Disk, Failed, Memory};
        let failures = [MORE_MEMORY_HINT, RowStore::NO_ROOM, "it has panicked"].map(|reason| (Failed, reason));
        // The last is that of a view.
        let causes = [(Disk, ""), (Memory, "")].into_iter().chain(failures).chain([(Memory, "")]);
        let causes = (0..).map(ViewId).zip(causes);
        let mut troubles = causes.map(|(id, (cause, reason))| (id, Trouble { cause, reason: reason.into() })).collect();
        let taken = take_short_of_room(&mut troubles, |id| id.0 < 5);
        assert_eq!(Vec::from_iter(taken.into_iter().map(|(id, _)| id.0)), [0, 1, 2, 3]);
        assert_eq!(Vec::from_iter(troubles.into_keys().map(|id| id.0)), [4, 5]);
    }
}
