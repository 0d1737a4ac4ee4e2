//! Advances a worker's time, and divides a leap of it, as after an outage, into steps at which a bounded number of rows
//! expire.
//!
//! Backpressure cannot pace the changes of one time, since most operators must have all of a time before they can apply
//! its retractions. So the worker runs its clock through the leap instead, at times of its own choosing, and takes a step
//! only when its operators have completed the last but one. Rows expire at those times as they would have at ticks.
//!
//! ```text
//! ticks   ─┬─┬─┬───────────────────────────────────────┬─┬─
//! steps         ╵ ╵ ╵ ╵  ╵ ╵ ╵    ╵  ╵      (no rows left)
//! ```
//!
//! Invariant: no step is seen outside the workers, because sinks report its changes at the tick that ends the leap. So
//! workers and replicas need not agree on steps. See `journal/expiry-after-an-outage.md`.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use deltaflow_ir::NodeId;
use deltaflow_model::{Chunk, CommitTime, TableId};
use deltaflow_state::{Snapshot, TickGaps};

use super::running::RunningGraph;
use super::tables::WorkerTables;
use crate::PIECE_WEIGHT;
use crate::collector::CollectorEvent;
use crate::wiring::Outlet;

/// A shorter gap between two ticks is not divided. At 400,000 rows a second, what expires in it takes 100 MB of disk.
const MIN_LEAP: Duration = Duration::from_secs(10);
/// The most rows of one schedule that a step should release. The operators take about a quarter of a second for them.
const MAX_STEP_ROWS: usize = 8 * PIECE_WEIGHT;
/// Under a small budget a step has one row for this many bytes of the worker's queues, so that few changes spill.
const QUEUE_BYTES_PER_ROW: usize = 512;
/// The time that operators are allowed for each row of a step. It is ten times what hundreds of views take, so only one
/// that could not keep up with ticks either is left behind, and it slows the leap by no more than that factor.
const TIME_PER_ROW: Duration = Duration::from_micros(50);
/// The time that they are allowed besides, at first and after some have been left behind.
const GRACE: Duration = Duration::from_secs(3);
/// The most unused time that they can save up, against a pause of the disk.
const MAX_SAVED: Duration = Duration::from_secs(30);

/// Takes one worker's operators from each time to the next.
#[derive(Default)]
pub(super) struct WorkerClock {
    /// Sends an empty chunk at every tick and step, for the operators that must step even if they have no input.
    pub(super) ticks: Outlet,
    pub(super) gaps: TickGaps,
    /// The leaps that the clock has yet to get through, earliest first. There is seldom more than one.
    leaps: VecDeque<Leap>,
}

struct Leap {
    /// The times after the latest step, and before the tick that ends the leap.
    remaining: Range<CommitTime>,
    /// The frontier that the operators must reach before another step is taken.
    awaited_frontier: CommitTime,
    /// The nodes that are waited for.
    awaited: Vec<NodeId>,
    /// When the slowest of those nodes will be left behind, if they are still awaited then.
    deadline: Instant,
}

impl WorkerClock {
    /// Moves on to the tick at `time`, and sends the tables their `rows`.
    pub(super) fn tick(
        &mut self,
        running: &mut RunningGraph,
        tables: &WorkerTables,
        time: CommitTime,
        rows: BTreeMap<TableId, Chunk>,
    ) {
        assert!(time >= self.ticks.frontier(), "a tick at {time} came after one at {}", running.now);
        self.note_gap_before(running, time);
        running.now = time;
        running.announce(CollectorEvent::Tick(time));
        self.ticks.send(time, &running.scheduler.pool().hold(Chunk::empty(&[])));
        tables.send(running, time, rows);
        self.advance(running, tables);
    }

    /// Begins a leap if the tick at `time` is long after the last.
    fn note_gap_before(&mut self, running: &RunningGraph, time: CommitTime) {
        if time.since(running.now) < MIN_LEAP || running.nodes.is_empty() {
            return;
        }
        let remaining = running.now.next()..time;
        self.gaps.note(remaining.clone());
        // Rows from other shards come only at ticks, so the nodes that need them cannot follow the steps.
        let is_awaited = |&id: &NodeId| {
            let node = &running.nodes[&id];
            running.graph.round(id) == 0 && running.now.since(node.outlet().frontier().max(node.opening)) < MIN_LEAP
        };
        self.leaps.push_back(Leap {
            remaining,
            awaited_frontier: CommitTime::default(),
            awaited: running.nodes.keys().copied().filter(is_awaited).collect(),
            deadline: Instant::now() + GRACE,
        });
    }

    /// Advances the clock and the tables' input to the last tick, or as far into a leap as the operators have room for.
    pub(super) fn advance(&mut self, running: &RunningGraph, tables: &WorkerTables) {
        while let Some(mut leap) = self.leaps.pop_front() {
            self.close_times_before(tables, leap.remaining.start);
            if !self.step_through(running, tables, &mut leap) {
                return self.leaps.push_front(leap);
            }
        }
        self.close_times_before(tables, running.now.next());
    }

    /// Whether the clock is behind the last tick.
    pub(super) fn is_leaping(&self) -> bool {
        !self.leaps.is_empty()
    }

    /// Takes the steps that there is room for, and returns whether the rest of the leap needs no more.
    fn step_through(&self, running: &RunningGraph, tables: &WorkerTables, leap: &mut Leap) -> bool {
        let rows = (running.scheduler.pool().limit_bytes() / QUEUE_BYTES_PER_ROW).clamp(1, MAX_STEP_ROWS);
        while Self::has_room_for_step(running, leap) {
            let arrangements = running.nodes.values().flat_map(|node| node.arrangements.values());
            let in_key_tables = arrangements.clone().filter_map(|table| table.expiry_after(&leap.remaining, rows));
            let schedules =
                arrangements.filter(|arrangement| arrangement.format().is_schedule() || arrangement.format().is_stream);
            let ends = schedules.filter_map(|schedule| step_end(&schedule.latest(), &leap.remaining, rows));
            let Some(time) = ends.chain(in_key_tables).min() else { return true };

            let pool = running.scheduler.pool();
            self.ticks.send(time, &pool.hold(Chunk::empty(&[])));
            tables.send(running, time, BTreeMap::new());
            self.close_times_before(tables, time.next());
            leap.awaited_frontier = std::mem::replace(&mut leap.remaining.start, time.next());
            leap.deadline = (leap.deadline + TIME_PER_ROW * rows as u32).min(Instant::now() + MAX_SAVED);
        }
        false
    }

    /// Whether the awaited nodes have completed the last step but one. Those that take too long are no longer awaited.
    fn has_room_for_step(running: &RunningGraph, leap: &mut Leap) -> bool {
        let frontier_of = |id: &NodeId| running.nodes.get(id).map_or(CommitTime::END, |node| node.outlet().frontier());
        let slowest = leap.awaited.iter().map(frontier_of).min().unwrap_or(CommitTime::END);
        let is_behind = slowest < leap.awaited_frontier;
        if is_behind && Instant::now() > leap.deadline {
            leap.awaited.retain(|id| frontier_of(id) > slowest);
            leap.deadline = Instant::now() + GRACE;
            return Self::has_room_for_step(running, leap);
        }
        !is_behind
    }

    fn close_times_before(&self, tables: &WorkerTables, frontier: CommitTime) {
        self.ticks.advance_to(frontier);
        tables.advance_to(frontier);
    }
}

/// One of the `times` by which about this many `rows` of a `schedule` have become due, if so many are due among them.
fn step_end(schedule: &Snapshot, times: &Range<CommitTime>, rows: usize) -> Option<CommitTime> {
    let first = times.start.0 as i64;
    let due_by = |last: i64| schedule.updates_due(times.start..=CommitTime(last as u64));
    let mut last = times.end.0 as i64 - 1;
    if times.is_empty() || due_by(last) <= rows {
        return None;
    }
    // Bisect, unless one run tells where the step ends, as it does if runs hold different times.
    if schedule.format().is_schedule() {
        last = schedule.rank_after(first, rows).map_or(last, |rank| rank.min(last));
    }
    let mut too_early = first - 1;
    while last - too_early > 1 && due_by(last) > 2 * rows {
        let middle = too_early.midpoint(last);
        if due_by(middle) < rows { too_early = middle } else { last = middle }
    }
    Some(CommitTime(last as u64))
}
