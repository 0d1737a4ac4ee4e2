//! Says when each backfill is ready for its next slice, how far that should reach, and which views are ready to begin.
//!
//! A slice is proposed only once the node has worked off the one before and the changes that queued behind it. Nodes
//! are backfilled in the order of the plan, so none computes anything from an input that is only partly there.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use deltaflow_ir::{Graph, NodeId, Slice, SliceBound};
use deltaflow_model::{CommitTime, ViewId};
use deltaflow_state::Snapshot;
use foldhash::HashMap;

use super::running::RunningGraph;
use super::slice_pace::{SlicePace, rows_between};
use super::slices::{SlicedBackfill, SlicedBackfills, is_sliceable};
use crate::collector::CollectorEvent;
use crate::{BackfillStats, BackfillStatus, ViewBackfill};

/// The least that one backfill's slice should take however many others there are, so that its fixed cost stays small.
const MIN_SLICE_WORK: Duration = Duration::from_millis(20);
/// Other backfills no longer wait for a node whose slice is this old, which is ten times what one usually takes.
const STUCK_AFTER: Duration = Duration::from_secs(30);

/// How far a node and all that it reads have got.
#[derive(Clone, Copy)]
struct UpstreamProgress {
    is_filled: bool,
    /// The earliest frontier of those nodes that are being backfilled.
    frontier: CommitTime,
}

impl SlicedBackfill {
    /// The arrangements that this worker has yet to finish reading for the node, each with its position in the order of
    /// reading. The deferred retractions are among them once they no longer grow.
    fn sources(&self, graph: &Graph) -> Vec<(u32, Snapshot)> {
        let mut sources = self.scan.as_ref().map(|scan| scan.sources(graph)).unwrap_or_default();
        let gate = self.gate.as_ref().filter(|_| self.position.least_bound() >= SliceBound::SCANNED);
        sources.extend(gate.map(|gate| (SliceBound::SCANNED.source, gate.deferred.latest())));
        sources
    }

    /// The end of a slice that gives this worker about as many rows as it should have.
    fn next_end(&self, sources: &[(u32, Snapshot)], shard: usize) -> SliceBound {
        let start = self.position.bound_of(shard);
        let end_in = |&(source, ref rows): &(u32, Snapshot)| {
            let ranks = start.ranks_until(SliceBound::END, source)?;
            let rank = rows.rank_after(*ranks.start(), self.pace.rows).and_then(|last| last.checked_add(1));
            // The next source may be of a very different kind, so it gets a slice of its own.
            let is_last = sources.last().is_some_and(|&(last, _)| last == source);
            rank.map(|rank| SliceBound { source, rank }).or((!is_last).then(|| SliceBound::before(source + 1)))
        };
        let is_deferring = self.gate.is_some() && self.position.least_bound() < SliceBound::SCANNED;
        let limit = if is_deferring { SliceBound::SCANNED } else { SliceBound::END };
        sources.iter().filter_map(end_in).fold(limit, SliceBound::min)
    }
}

impl SlicedBackfills {
    /// Tells the collector how the backfills stand on this worker, after all the commands of the last tick.
    pub(super) fn report(&mut self, running: &RunningGraph, slice_work: Duration) {
        if self.wanted.nodes.is_empty() {
            return;
        }
        let unfinished = self.sliced.values().filter(|backfill| !backfill.has_all_slices()).count();
        let work = (slice_work / unfinished.max(1) as u32).max(MIN_SLICE_WORK);
        // The scheduler favours what has done the least work on its present time. So a node that needs longer than the
        // others would be slowed by their new slices, and checkpoints would wait for it. No backfill therefore gets two
        // slices ahead.
        let is_working = |&(&id, backfill): &(&NodeId, &SlicedBackfill)| {
            let SlicePace { last_slice, backlog_end, .. } = backfill.pace;
            running.frontier_of(id) <= backlog_end.unwrap_or(CommitTime::END)
                && running.now.since(last_slice) < STUCK_AFTER
        };
        let oldest_slice = self.sliced.iter().filter(is_working).map(|(_, backfill)| backfill.pace.last_slice).min();
        let mut status = BackfillStatus { time: running.now, unfilled: BTreeMap::new(), views: BTreeMap::new() };
        let mut progress = HashMap::<NodeId, UpstreamProgress>::default();
        for id in self.wanted.nodes.clone() {
            let node = self.wanted.graph.node(id);
            let mut upstream = UpstreamProgress::of_all(node.inputs().iter().map(|input| progress[input]));
            if self.sliced.contains_key(&id) {
                let frontier = running.frontier_of(id);
                let backfill = self.sliced.get_mut(&id).expect("it was just found");
                upstream.frontier = upstream.frontier.min(frontier);
                let is_ready = backfill.pace.is_ready(frontier, running.now);
                let has_turn = is_ready && oldest_slice.is_none_or(|oldest| backfill.pace.last_slice <= oldest);
                if !is_ready || !backfill.has_all_slices() {
                    upstream.is_filled = false;
                    status.unfilled.insert(id, has_turn.then(|| self.next_slice(running, id, work)).flatten());
                }
            } else if is_sliceable(&self.wanted.graph, id) && !running.graph.contains(id) {
                let first = Slice { node: id, shard: running.place.shard, round: 0, end: SliceBound::START };
                status.unfilled.insert(id, upstream.is_filled.then_some(first));
                upstream.is_filled = false;
            }
            progress.insert(id, upstream);
        }
        for (view, roots) in &self.wanted.views {
            let UpstreamProgress { is_filled, frontier } =
                UpstreamProgress::of_all(roots.iter().map(|it| progress[it]));
            status.views.insert(*view, ViewBackfill { is_filled, frontier: frontier.min(running.now) });
        }
        running.events.borrow_mut().push(CollectorEvent::Backfills(status));
    }

    /// The progress of each backfill that has rows left to read here, with the views that wait for it.
    pub(super) fn stats(&self, running: &RunningGraph) -> Vec<(Vec<ViewId>, BackfillStats)> {
        let mut stats = BTreeMap::new();
        for (&node, backfill) in &self.sliced {
            let sources = backfill.scan.as_ref().map(|scan| scan.sources(&running.graph)).unwrap_or_default();
            let rows = rows_between(&sources, SliceBound::START, SliceBound::END) as u64;
            let rows_read =
                rows_between(&sources, SliceBound::START, backfill.position.bound_of(running.place.shard)) as u64;
            if rows_read < rows {
                let &(began, rows_resumed) = backfill.pace.first_seen.get_or_init(|| (Instant::now(), rows_read));
                let elapsed = began.elapsed();
                stats.insert(node, (Vec::new(), BackfillStats { rows, rows_read, rows_resumed, elapsed }));
            }
        }
        for (view, roots) in self.wanted.views.iter().take(if stats.is_empty() { 0 } else { usize::MAX }) {
            for node in self.wanted.graph.reachable(roots.iter().copied()) {
                stats.entry(node).and_modify(|(views, _)| views.push(*view));
            }
        }
        stats.into_values().collect()
    }

    /// The next slice of a node that is ready for one, unless a shard that it exchanges rows with is a round behind.
    fn next_slice(&mut self, running: &RunningGraph, node: NodeId, work: Duration) -> Option<Slice> {
        let shard = running.place.shard;
        let backfill = &self.sliced[&node];
        let round = backfill.position.shards[shard].0;
        let is_exchanged = running.graph.shard_exchange(node).is_some();
        if is_exchanged && backfill.position.shards.iter().any(|&(rounds, _)| rounds < round) {
            return None;
        }
        let sources = backfill.sources(&running.graph);
        let busy = running.operators_of(node).map(|operator| operator.meter.busy.get()).sum();
        let backfill = self.sliced.get_mut(&node).expect("it was just found");
        backfill.pace.measure(&sources, busy, work);
        let end = backfill.next_end(&sources, shard);
        // A shard that only receives has nothing to read, and its empty slices tell the senders that it has kept up.
        (is_exchanged || end > backfill.position.shards[shard].1).then_some(Slice {
            node,
            shard,
            round: round + 1,
            end,
        })
    }
}

impl UpstreamProgress {
    fn of_all(nodes: impl Iterator<Item = Self>) -> Self {
        nodes.fold(Self { is_filled: true, frontier: CommitTime::END }, |all, node| Self {
            is_filled: all.is_filled && node.is_filled,
            frontier: all.frontier.min(node.frontier),
        })
    }
}
