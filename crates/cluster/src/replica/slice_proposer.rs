//! Appends to the log the slices that this replica is ready for, and the end of each backfill that it has finished.
//!
//! Both replicas of a shard propose, so a backfill goes at the pace of the faster one, and goes on if either dies. A
//! slice that the other replica has proposed already reads nothing the second time. While either replica is falling
//! behind, both rest between slices. That slows a backfill to a third at most, however slow a replica is.
//!
//! Invariant: a slice is committed only while a view that needed its node when it was proposed is still running, in the
//! same build. That view has kept the node's inputs alive. So a slice never names a node whose inputs the log has not
//! filled, which replicas that leave out dropped views rely on (`lookahead`). Other definitions may change meanwhile.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use deltaflow_catalog::{Build, Catalog, CatalogChange, Edit};
use deltaflow_dataflow::BackfillStatus;
use deltaflow_ir::Slice;
use deltaflow_log::Writer;
use deltaflow_model::{CommitTime, ViewId};
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::footprint::Footprint;
use crate::Host;

/// A replica whose views trail the log by more than this needs rest. It is half of the second that answers may take.
const MAX_VIEW_LAG: Duration = Duration::from_millis(500);
/// So does a replica whose backfill trails by more than this, which is two slices on a machine with no core to spare.
const MAX_BACKFILL_LAG: Duration = Duration::from_secs(8);
/// A rest is this many times as long as the slice before it took.
const REST_PER_WORK: u32 = 2;
/// No rest is longer than this, since a slice may seem to have taken as long as an outage.
const MAX_REST: Duration = Duration::from_secs(15);

/// Makes one proposal at a time, from the engine's latest status.
pub(super) struct SliceProposer {
    writer: Writer,
    pub(super) status: watch::Receiver<BackfillStatus>,
    /// A status from before this time does not reflect this shard's last slice, or this replica's last proposal.
    current_from: CommitTime,
    /// The proposal that is under way. It yields the time at which it was committed, if it was.
    proposing: JoinSet<Option<CommitTime>>,
    /// Whether this replica or another of its shard needs rest.
    pub(super) should_rest: bool,
    /// The time of this shard's last slice.
    last_slice: CommitTime,
    /// The time at which the engine was first ready for another after that.
    ready_since: Option<CommitTime>,
}

impl SliceProposer {
    pub(super) fn new(writer: Writer, status: watch::Receiver<BackfillStatus>) -> Self {
        Self {
            writer,
            status,
            current_from: CommitTime::default(),
            proposing: JoinSet::new(),
            should_rest: false,
            last_slice: CommitTime::END,
            ready_since: None,
        }
    }

    /// Notes that the log has these `slices` at `time`, from whichever replica.
    pub(super) fn note_slices(&mut self, time: CommitTime, slices: &[Slice], host: &Host) {
        if slices.iter().any(|slice| slice.shard == host.place.shard) {
            self.current_from = self.current_from.max(time);
            self.last_slice = time;
            self.ready_since = None;
        }
    }

    /// Whether this replica is falling behind the log's `head`, given the last tick that its views have `done`.
    pub(super) fn needs_rest(&self, done: CommitTime, head: CommitTime) -> bool {
        let backfills = &self.status.borrow().views;
        head.since(done) > MAX_VIEW_LAG || backfills.values().any(|view| head.since(view.frontier) > MAX_BACKFILL_LAG)
    }

    /// Proposes what the latest status calls for. `catalog` is that of the last tick that the engine was sent.
    pub(super) fn propose(
        &mut self,
        catalog: &Catalog,
        build: Build,
        footprints: &HashMap<ViewId, Footprint>,
        host: &Host,
    ) {
        if let Some(Ok(Some(committed))) = self.proposing.try_join_next() {
            self.current_from = self.current_from.max(committed);
        }
        let status = self.status.borrow();
        if status.time < self.current_from || !self.proposing.is_empty() || catalog.build(host.pool()) != build {
            return;
        }
        // The status may be older than the catalog.
        let views = status.views.iter().filter(|&(&view, _)| catalog.is_backfilling(view) && catalog.is_running(view));
        let filled = views.clone().filter(|(_, backfill)| backfill.is_filled);
        // A pool that stands by must not make the one that serves take all the rest at once.
        let filled = Vec::from_iter(filled.map(|(&view, _)| view).filter(|_| host.is_serving()));
        // Each slice goes with the oldest view that needs it.
        let mut slices = Vec::new();
        let mut waiting = BTreeSet::new();
        for slice in status.unfilled.values().flatten() {
            let needs_it = |view: &ViewId| footprints.get(view).is_some_and(|it| it.nodes.contains(&slice.node));
            if let Some(view) = views.clone().map(|(&view, _)| view).find(needs_it) {
                slices.push(*slice);
                waiting.insert(view);
            }
        }
        let pool = host.pool();
        let (edit, views) = match (filled.is_empty(), slices.is_empty()) {
            (false, _) => (Edit::FinishBackfills(filled.clone()), filled),
            (true, false) => {
                let ready_since = *self.ready_since.get_or_insert(status.time);
                let rest = MAX_REST.min(REST_PER_WORK * ready_since.since(self.last_slice));
                if self.should_rest && status.time.since(ready_since) < rest {
                    return;
                }
                (Edit::Backfill { pool, slices }, Vec::from_iter(waiting))
            }
            (true, true) => return,
        };
        let edits = vec![edit, Edit::WhileRunning { views, pool, build }];
        let change = CatalogChange { version: catalog.version(), edits };
        let writer = self.writer.clone();
        // A proposal that fails is made again from the status of a later tick.
        self.proposing.spawn(async move { Some(writer.change_catalog(change).await.ok()??.time) });
    }
}
