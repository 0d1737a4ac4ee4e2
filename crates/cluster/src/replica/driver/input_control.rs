//! Tells the sequencers how much input the replica can take, and the driver whether it has room for another tick.
//!
//! The decisions are made in [`deltaflow_log::flow_control`], and this module supplies their measurements.

use std::cell::LazyCell;
use std::collections::{HashMap, HashSet};
use std::time::Duration;

use deltaflow_catalog::Catalog;
use deltaflow_ir::{NodeId, Tier};
use deltaflow_log::flow_control::{
    BackpressureDecision, OperatorReading, OverloadWatch, ViewBackpressure, ViewReading,
};
use deltaflow_log::{AppliedTicks, Position, Progress, TickIndex};
use deltaflow_model::{Chunk, CommitTime, Op, TableId, ViewId};
use itertools::Itertools;

use super::progress_survey::{ProgressSurvey, by_node};
use super::running_views::RunningViews;
use crate::Host;
use crate::replica::overrun::{OverrunThrottle, pressure};
use crate::replica::resources::shortage;
use crate::stats::{MemoryUse, Usage};

/// A tick *loads* a table if it brings it rows of this weight. It is a fifth of the least that a bulk load is admitted in.
const LOADING_WEIGHT: usize = 10_000;
/// An operator is partway through many rows once a thread has taken this many of one tick, which is half of a usual piece, or has
/// this much waiting, which is as many narrow rows.
const BACKLOG_ROWS: u64 = 4096;
const BACKLOG_BYTES: usize = 1 << 20;

/// The replica's part in flow control.
pub(super) struct InputControl {
    backpressure: ViewBackpressure,
    overload: OverloadWatch,
    /// The last tick that loaded each table.
    loaded_at: HashMap<TableId, CommitTime>,
    /// The greatest mean weight of a row in the ticks that have loaded each table, since all its views last had no load left.
    row_weights: HashMap<TableId, f64>,
    /// What each operator had done when it last had no load to work through.
    before_load: HashMap<NodeId, OperatorReading>,
    /// Whether another process of the replica was short of memory at the last periodic check.
    is_member_short: bool,
    /// What each of the other processes used then.
    members: Vec<MemoryUse>,
    overrun_throttle: OverrunThrottle,
}

impl InputControl {
    pub(super) fn new(position: &Position, budget_bytes: usize) -> Self {
        Self {
            backpressure: ViewBackpressure::new(position.time, position.next).within(budget_bytes),
            overload: OverloadWatch::default(),
            loaded_at: HashMap::new(),
            row_weights: HashMap::new(),
            before_load: HashMap::new(),
            is_member_short: false,
            members: Vec::new(),
            overrun_throttle: OverrunThrottle::default(),
        }
    }

    /// Records that the tick at `time`, which precedes tick `next`, is sent to the engine with these `batches`.
    pub(super) fn note_sent(
        &mut self,
        now: Duration,
        time: CommitTime,
        next: TickIndex,
        batches: &[(TableId, Op, Chunk)],
    ) {
        let weights = batches.iter().map(|(table, _, rows)| (*table, rows.weight())).into_grouping_map().sum();
        for (&table, &weight) in weights.iter().filter(|&(_, &weight)| weight >= LOADING_WEIGHT) {
            self.loaded_at.insert(table, time);
            let rows: usize = batches.iter().filter(|batch| batch.0 == table).map(|(_, _, rows)| rows.len()).sum();
            let row_weight = self.row_weights.entry(table).or_default();
            *row_weight = row_weight.max(weight as f64 / rows as f64);
        }
        weights.iter().for_each(|(&table, &weight)| self.overload.note_sent(time, table, weight));
        self.backpressure.note_sent(now, time, next, weights.values().sum());
    }

    /// Forgets the tables that are no longer in the `catalog`.
    pub(super) fn forget_dropped_tables(&mut self, catalog: &Catalog) {
        self.loaded_at.retain(|&table, _| catalog.table(table).is_some());
        self.row_weights.retain(|&table, _| catalog.table(table).is_some());
        self.overload.retain_tables(|table| catalog.table(table).is_some());
    }

    /// Records the memory that the replica's other processes use.
    pub(super) fn note_members(&mut self, members: impl Iterator<Item = MemoryUse> + Clone) {
        self.is_member_short = members.clone().any(|memory| shortage(memory).is_some());
        self.members = members.collect();
    }

    /// Decides whether the engine has room for another tick, and which tick counts as done. The log has reached `head`.
    pub(super) fn review(&mut self, now: Duration, head: CommitTime, running: &RunningViews) -> BackpressureDecision {
        let applied = *running.publisher.applied.borrow();
        let views = running.publisher.feed.listing().views;
        let sent_before = LazyCell::new(|| running.process.sent_before());
        let complete = |id| {
            if running.host.place.is_owner_of(id) { views.get(&id)?.complete() } else { sent_before.get(&id).copied() }
        };
        self.backpressure.note_overloaded(self.overload.awaited().filter_map(complete));
        // Any role may start live queries, so input never waits for them, however many of them are slow.
        let live_queries = running.position.catalog.live_queries();
        self.backpressure.note_live_queries(live_queries.keys().filter_map(|id| views.get(id)?.complete()));
        let views = views.iter().filter(|(id, _)| !live_queries.contains_key(id));
        let views = views.filter_map(|(&id, view)| Some((id, view.complete()?)));
        // Whether a slow view is an exception or in the majority depends on the views of all owner shards.
        let others = running.publisher.exchange.other_shards(applied);
        let loaded_at = |view| match running.footprints.get(&view).filter(|_| running.host.place.is_in(Tier::Leaves)) {
            Some(view) => view.tables.iter().filter_map(|it| self.loaded_at.get(it).copied()).max().unwrap_or_default(),
            // A root shard does not see the tables' rows.
            None => applied,
        };
        self.backpressure.note_head(head);
        self.backpressure.review(now, applied, views, loaded_at, others)
    }

    /// Finds the views that input must wait for because of an overload. A root shard sees no table's rows, and so finds none.
    pub(super) fn review_overload(
        &mut self,
        now: Duration,
        usages: &[Usage],
        survey: &ProgressSurvey,
        running: &RunningViews,
    ) {
        let costly = self.costly_views(usages, survey, running);
        costly.iter().for_each(|&view| self.overload.note_costly(view));
        self.backpressure.note_costly(costly);
        let busy_micros = by_node(usages.iter().flat_map(|usage| &usage.nodes), |node| node.busy.as_micros() as usize);
        let reading = |(&view, &(complete, _)): (&ViewId, &(Option<CommitTime>, Duration))| {
            let footprint = running.footprints.get(&view)?;
            let work_micros: usize = footprint.nodes.iter().filter_map(|node| busy_micros.get(node)).sum();
            let work = Duration::from_micros(work_micros as u64);
            Some(ViewReading { view, complete: complete?, work, tables: &footprint.tables })
        };
        let readings =
            Vec::from_iter(survey.positions.iter().filter(|&(&id, _)| running.is_named_view(id)).filter_map(reading));
        self.overload.review(now, *running.publisher.applied.borrow(), &readings);
    }

    /// The views that are working through a load, and have an operator that has shown itself to be costly in it.
    fn costly_views(&mut self, usages: &[Usage], survey: &ProgressSurvey, running: &RunningViews) -> HashSet<ViewId> {
        let mut readings = HashMap::<NodeId, OperatorReading>::new();
        for share in usages.iter().flat_map(|usage| &usage.nodes) {
            let reading = readings.entry(share.node).or_default();
            reading.work += share.busy;
            reading.rows += share.updates;
            reading.has_backlog |= share.absorbed >= BACKLOG_ROWS || share.waiting_bytes >= BACKLOG_BYTES;
        }
        let before_load = std::mem::replace(&mut self.before_load, readings.clone());
        let row_weights = std::mem::take(&mut self.row_weights);
        let mut costly = HashSet::new();
        for (&view, &(complete, _)) in &survey.positions {
            let Some((complete, footprint)) = complete.zip(running.footprints.get(&view)) else { continue };
            let loading = footprint.tables.iter().filter(|it| self.loaded_at.get(it).is_some_and(|&at| complete < at));
            let weights = loading.filter_map(|table| Some((*table, *row_weights.get(table)?)));
            let Some(row_weight) = weights.clone().map(|(_, weight)| weight).reduce(f64::max) else { continue };
            self.row_weights.extend(weights);
            for &node in &footprint.nodes {
                let before = before_load.get(&node).copied().unwrap_or_default();
                self.before_load.insert(node, before);
                costly.extend(readings.get(&node).filter(|it| it.is_costly_since(before, row_weight)).map(|_| view));
            }
        }
        costly
    }

    /// Reports the `applied` ticks to the sequencers, or fewer if memory is short. Returns whether heavy input should
    /// wait because a process is passing its budget.
    pub(super) fn report(&mut self, now: Duration, applied: AppliedTicks, host: &Host, progress: &Progress) -> bool {
        let processes = self.members.iter().copied().chain([host.memory_use()]);
        let pressure = processes.map(pressure).fold(0.0, f64::max);
        let is_overrun = self.overrun_throttle.review(now, pressure);
        if !host.is_serving() {
            progress.stand_by();
        } else if self.is_member_short || shortage(host.memory_use()).is_some() {
            // The sequencer admits no rows for a replica that is this far behind, unless the other one has room.
            // Ticks go on, so views still answer, and what is dropped or expires is still freed.
            progress.applied(AppliedTicks::before(0));
        } else if is_overrun {
            // While only its views are this far behind, the sequencer admits light input.
            progress.applied(AppliedTicks { by_tables: applied.by_tables, ..AppliedTicks::before(0) });
        } else {
            progress.applied(applied);
        }
        is_overrun
    }
}
