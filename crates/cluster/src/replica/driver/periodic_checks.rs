//! The driver's checks that run once a second. They record the replica's health, and find the views and queries that
//! have failed or are over their share of memory or disk.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use deltaflow_dataflow::{MORE_MEMORY_HINT, NodeStats, RowStore};
use deltaflow_ir::NodeId;
use deltaflow_log::flow_control::STRAGGLING_AFTER;
use deltaflow_model::{Code, CommitTime, Error, ViewId};

use super::Driver;
use crate::replica::stall::Stall;
use crate::replica::trouble::{Cause, Trouble};
use crate::replica::{failed_starts, live_lags, overrun, resources};
use crate::stats::{CAUGHT_UP_WITHIN, Usage};

impl Driver {
    pub(super) fn run_periodic_checks(&mut self, done: CommitTime) {
        self.process.note_stats();
        let usages: Vec<Usage> = {
            let health = self.health.lock();
            self.is_member_short = health.members.values().any(|usage| resources::shortage(usage.memory()).is_some());
            let percents = health.members.values().map(|usage| overrun::percent_of_budget(usage.memory()));
            self.fullest_member_percent = percents.max().unwrap_or(0);
            health.members.values().cloned().chain([self.host.usage(&health.workers)]).collect()
        };
        let stalls = self.survey_stalls(&usages);
        self.note_progress(done, &stalls);
        let mut troubles = self.troubles(&usages, &stalls);

        // An ad-hoc or live query can be run again, so it is stopped at once, unless it only lacks room here. What
        // happens to a view depends on the other replicas, and is decided in `suspension`.
        let left_behind = self.live_queries_left_behind(done);
        let for_review = self.take_queries_short_of_room(&mut troubles);
        let queries = troubles.extract_if(.., |&id, _| id != Trouble::WHOLE_REPLICA && !self.is_named_view(id));
        let queries =
            queries.filter(|(_, trouble)| trouble.cause > Cause::Lagging).map(|(id, trouble)| (id, trouble.reason));
        let queries = queries.chain(left_behind);
        for (query, reason) in BTreeMap::from_iter(queries.chain(self.queries_over_limit(&usages))) {
            // A standby pool leaves the serving pool's queries alone.
            if self.host.is_serving() && self.position.catalog.live_queries().contains_key(&query) {
                self.queries.stop_live(query, reason);
            } else if self.host.is_serving() || self.queries.is_awaited(query) {
                self.end_query(query, Error::new(Code::TooLarge, format!("the query was stopped: {reason}")));
            }
        }
        troubles.extend(for_review);
        if self.host.is_serving() {
            self.queries.sweep(&self.position.catalog, self.running);
        }
        let fresh = self.lags().filter(|&(_, lag)| lag < CAUGHT_UP_WITHIN).map(|(view, _)| view).collect();
        let has_only_stragglers = has_only_stragglers(&Vec::from_iter(self.lags().map(|(_, lag)| lag)));
        let has_backfills = self.planner.has_backfills();
        let needs_rest = has_backfills && self.slice_proposer.needs_rest(done, self.writer.latest().time);
        let is_established = |&view: &ViewId| self.is_named_view(view) && !self.position.catalog.is_backfilling(view);
        let established_views =
            self.position.catalog.materialized_views().map(|view| view.id).filter(is_established).collect();
        let named = self.position.catalog.materialized_views().filter(|view| self.is_named_view(view.id));
        let view_names = named.map(|view| (view.id, view.name.clone())).collect::<HashMap<_, _>>().into();
        let mut health = self.health.lock();
        health.view_names = view_names;
        health.established_views = established_views;
        health.has_backfills = has_backfills;
        self.slice_proposer.should_rest = needs_rest || health.other_needs_rest;
        let condition = &mut health.condition;
        condition.needs_rest = needs_rest;
        condition.has_only_stragglers = has_only_stragglers;
        condition.fresh = fresh;
        condition.complete = self.positions.iter().filter_map(|(&id, &(complete, _))| Some((id, complete?))).collect();
        condition.troubles = troubles;
    }

    /// Notes that the start of this replica has lasted, if it has. This cannot wait for a periodic check, since the
    /// process may be killed sooner.
    pub(super) fn review_start(&mut self, done: CommitTime) {
        let latest = self.writer.latest().time;
        if self.has_lasted || latest < done || latest.since(done) >= CAUGHT_UP_WITHIN {
            return;
        }
        let caught_up_at = *self.caught_up_at.get_or_insert(latest);
        let views = self.publisher.feed.listing().views;
        let complete = |id| views.get(id).map_or_else(|| self.positions.get(id)?.0, |view| view.complete());
        let live_queries = self.position.catalog.live_queries().keys().map(complete);
        if failed_starts::has_lasted(self.running, caught_up_at, live_queries) {
            self.has_lasted = true;
            return failed_starts::note_lasting_start(&self.host);
        }
        let caught_up = self.position.catalog.live_queries().keys().filter(|id| complete(id) >= Some(caught_up_at));
        let newly = Vec::from_iter(caught_up.copied().filter(|&id| self.caught_up_queries.insert(id)));
        if !newly.is_empty() {
            failed_starts::note_caught_up(&self.host, &newly);
        }
    }

    /// Takes out of `troubles` those of queries that may be due to this machine alone, and so must not stop a query on
    /// every replica. It returns those that are to be reviewed as those of views are.
    fn take_queries_short_of_room(&mut self, troubles: &mut BTreeMap<ViewId, Trouble>) -> Vec<(ViewId, Trouble)> {
        let catalog = self.position.catalog.clone();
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
        self.failed.extend(self.publisher.take_failed());
        self.failed.retain(|id, _| self.footprints.contains_key(id));
        let views = self.publisher.feed.listing().views;
        let ended = views.values().filter(|view| view.complete().is_none());
        let failed = ended.filter_map(|view| Some((view.id(), view.failure()?.message))).chain(self.failed.clone());
        let failed = failed.chain(self.lookahead.unplannable().clone());
        let exploding = stalls.iter().filter_map(|(view, stall)| Some((*view, stall.over_budget()?)));
        let lagging = self.lags().filter(|&(_, lag)| lag > STRAGGLING_AFTER);

        let caused = |cause| move |(view, reason)| (view, Trouble { cause, reason });
        let mut troubles =
            Vec::from_iter(lagging.map(|(view, _)| (view, "it lags".into())).map(caused(Cause::Lagging)));
        troubles.extend(self.lag_troubles(usages));
        troubles.extend(exploding.chain(failed).map(caused(Cause::Failed)));
        let footprints = Vec::from_iter(self.footprints.iter().map(|(&id, footprint)| (id, &footprint.nodes[..])));
        let is_replaying = self.last_resort.is_replaying(self.position.time, self.writer.latest().time);
        let queries = self.footprints.keys().copied().filter(|&id| !self.is_named_view(id)).collect();
        troubles.extend(self.last_resort.review(self.running, usages, &footprints, &queries, is_replaying));
        // Collecting into a map keeps the last entry for each view, which after sorting is the most severe.
        troubles.sort_by_key(|(_, trouble)| trouble.cause);
        troubles.into_iter().collect()
    }

    /// How far each view that has finished backfilling is behind the last tick sent.
    fn lags(&self) -> impl Iterator<Item = (ViewId, Duration)> {
        let views = self.positions.iter().filter(|(view, _)| !self.position.catalog.live_queries().contains_key(view));
        views.filter_map(|(&view, &(complete, _))| Some((view, self.position.time.since(complete?))))
    }

    /// The live queries that are far behind the views and the tables, which are complete at `done`, and have long failed
    /// to gain on them. While the tables lag as well, no query is blamed.
    fn live_queries_left_behind(&mut self, done: CommitTime) -> Vec<(ViewId, String)> {
        self.resume_deadline = self.resume_deadline.or_else(|| self.find_resume_deadline(done));
        let are_tables_fresh = self.writer.latest().time.since(done) < CAUGHT_UP_WITHIN;
        let live = self.position.catalog.live_queries().keys().filter(|_| are_tables_fresh);
        let views = self.positions.iter().filter(|&(&id, _)| self.is_named_view(id));
        let slowest = views.filter_map(|(_, &(complete, _))| complete).fold(done, CommitTime::min);
        let backfills = self.slice_proposer.status.borrow();
        let sliced = |id: &ViewId| backfills.views.get(id).filter(|_| self.planner.is_backfilling(*id));
        let reached = |id| sliced(id).map(|backfill| backfill.frontier).or(self.begun_at.get(id).copied());
        let own_lag = |id| {
            live_lags::own_lag(
                self.positions.get(id)?.0,
                reached(id),
                self.caught_up_at?,
                slowest,
                self.resume_deadline,
            )
        };
        let lags = live.filter_map(|id| Some((*id, own_lag(id)?)));
        let backfilling = self.positions.iter().filter(|(_, (complete, _))| complete.is_none());
        let others = backfilling.filter(|(id, _)| !self.position.catalog.live_queries().contains_key(id)).count();
        let checkpoint_age = self.health.lock().checkpoint_taken.map_or(self.running, |taken| taken.elapsed());
        let left_behind = self.live_lags.left_behind(lags, others, checkpoint_age, self.running);
        left_behind.into_iter().map(|id| (id, "it keeps falling behind".into())).collect()
    }

    /// The deadline for the live queries that the replica began with, or `None` if it has yet to catch up or to compute a
    /// view again.
    fn find_resume_deadline(&self, done: CommitTime) -> Option<CommitTime> {
        let caught_up_at = self.caught_up_at?;
        let Some(since) = self.rebuilding_since else {
            return Some(live_lags::resume_deadline(caught_up_at, Duration::ZERO));
        };
        let mut views =
            self.positions.iter().filter(|&(&id, _)| self.is_named_view(id) && !self.planner.is_backfilling(id));
        let are_ready = views.all(|(_, &(complete, _))| complete >= Some(caught_up_at));
        are_ready.then(|| live_lags::resume_deadline(done, since.elapsed()))
    }

    /// Whether `id` is that of a view which an administrator has created, and not that of an ad-hoc or live query.
    fn is_named_view(&self, id: ViewId) -> bool {
        let catalog = &self.position.catalog;
        catalog.view(id).is_some() && !catalog.live_queries().contains_key(&id)
    }

    /// Returns the views and queries that have not advanced since the last check, with the work that each has done.
    fn survey_stalls(&mut self, usages: &[Usage]) -> Vec<(ViewId, Stall)> {
        let views = self.publisher.feed.listing().views;
        let sent_by_view = self.process.sent_before();
        let all_sent_before = self.publisher.exchange.sent_before();
        let stands = self.footprints.keys().map(|&id| {
            // For a view that another shard owns, the progress of this replica's messages for it stands in for its
            // complete time.
            let sent_before = sent_by_view.get(&id).copied().unwrap_or(all_sent_before);
            let elsewhere =
                (!self.host.place.is_owner_of(id) && !self.planner.is_backfilling(id)).then_some(sent_before);
            let complete = views.get(&id).map_or(elsewhere, |view| view.complete());
            let before = self.positions.get(&id).copied();
            (id, before.filter(|&(then, _)| then == complete).unwrap_or((complete, self.running)))
        });
        self.positions = stands.collect();

        let nodes = || usages.iter().flat_map(|usage| &usage.nodes);
        let rows = by_node(nodes(), |node| node.rows);
        let absorbed = by_node(nodes(), |node| node.absorbed as usize);
        let stalled = self.positions.iter().filter(|(_, (_, since))| *since < self.running);
        let is_pending = |view, time| self.positions.get(&view).is_some_and(|&(complete, _)| complete < Some(time));
        let outputs = self.publisher.output_rows(is_pending);
        self.peak_table_rows.retain(|id, _| self.positions.get(id).is_some_and(|&(_, since)| since < self.running));
        let survey = |(&id, &(_, since))| {
            let stall = Stall::of(&self.footprints[&id], &rows, &absorbed, self.running - since);
            let stall = stall.with_peak_table_rows(self.peak_table_rows.entry(id).or_default());
            (id, stall.with_output(outputs.get(&id).copied().unwrap_or(0)))
        };
        stalled.map(survey).collect()
    }

    fn note_progress(&mut self, done: CommitTime, stalls: &[(ViewId, Stall)]) {
        // For a moment after the start, the writer knows less of the log than the checkpoint did.
        let lag = Some(self.writer.latest().time).filter(|&latest| latest >= done).map(|latest| latest.since(done));
        let backfilling = stalls.iter().filter(|(view, _)| self.positions[view].0.is_none());
        let before = std::mem::take(&mut self.backfill_progress);
        let progress =
            |(view, stall): &(ViewId, Stall)| (*view, before.get(view).copied().unwrap_or_default().after(stall));
        self.backfill_progress = backfilling.map(progress).collect();
        let mut health = self.health.lock();
        health.lag = lag.or(health.lag);
        health.backfilling =
            self.backfill_progress.iter().map(|(&view, progress)| (view, progress.rows as u64)).collect();
    }

    /// The views that are so far behind their tables that there is no more room for their input. While the tables lag
    /// as well, the whole replica is stuck, and no view is blamed for that.
    fn lag_troubles(&mut self, usages: &[Usage]) -> Vec<(ViewId, Trouble)> {
        let listed = self.publisher.feed.listing().views;
        let mut views = Vec::from_iter(listed.values().filter_map(|view| Some((view.id(), view.complete()?))));
        // A view that is being backfilled counts too, since checkpoints wait for its nodes.
        let status = self.slice_proposer.status.borrow();
        let backfilling = status.views.iter().map(|(&view, backfill)| (view, backfill.frontier));
        views.extend(backfilling.filter(|&(view, _)| self.planner.is_backfilling(view)));
        // So does one whose first content is computed at once, which stands at the time of its creation.
        let is_unbegun = |view: &ViewId| {
            self.footprints.contains_key(view)
                && !self.planner.is_backfilling(*view)
                && listed[view].complete().is_none()
                && listed[view].ending().is_none()
        };
        let begun_at = |&view| (view, self.begun_at.get(&view).copied().unwrap_or(self.position.time));
        self.begun_at = listed.keys().filter(|view| is_unbegun(view)).map(begun_at).collect();
        views.extend(self.begun_at.iter().map(|(&view, &time)| (view, time)));
        let applied = self.publisher.exchange.applied_elsewhere().min(*self.publisher.applied.borrow());
        self.log_volume.forget_before(views.iter().map(|&(_, computed)| computed).fold(applied, CommitTime::min));
        let trouble = |(view, computed): (ViewId, CommitTime)| {
            let lag = Some(applied.since(computed)).filter(|&lag| lag > STRAGGLING_AFTER)?;
            let nodes = &self.footprints.get(&view)?.nodes;
            // A replica that is rebuilt from the tables may take hours, which is no view's fault while the disk lasts.
            let is_rebuilding = self.begun_at.get(&view) == Some(&self.opened_at);
            let max_bytes = if is_rebuilding { u64::MAX } else { self.host.max_held_log_bytes };
            let log_bytes = self.log_volume.between(computed, applied);
            Some((
                view,
                usages.iter().find_map(|usage| resources::lag_trouble(usage, nodes, lag, log_bytes, max_bytes))?,
            ))
        };
        views.into_iter().filter_map(trouble).collect()
    }

    /// The queries that hold more memory than their role allows. A query is charged for all the nodes that it keeps
    /// alive, except those that a materialized view needs anyway.
    fn queries_over_limit(&self, usages: &[Usage]) -> Vec<(ViewId, String)> {
        let limits = self.queries.limits(&self.position.catalog);
        if limits.is_empty() {
            return Vec::new();
        }
        let positions = self.footprints.iter().filter(|&(&id, _)| self.is_named_view(id));
        let shared: HashSet<_> = positions.flat_map(|(_, footprint)| &footprint.nodes).collect();
        let bytes = Vec::from_iter(
            usages.iter().map(|usage| by_node(&usage.nodes, |it| it.bytes + it.spilled_bytes + it.waiting_bytes)),
        );
        let verdict = |(query, max_bytes): (ViewId, u64)| {
            let own = self.footprints.get(&query)?.nodes.iter().filter(|node| !shared.contains(node));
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

/// Sums a figure for each dataflow node over all worker threads.
fn by_node<'a>(
    shares: impl IntoIterator<Item = &'a NodeStats>,
    figure: fn(&NodeStats) -> usize,
) -> HashMap<NodeId, usize> {
    let mut sums = HashMap::new();
    shares.into_iter().for_each(|share| *sums.entry(share.node).or_default() += figure(share));
    sums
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
