//! Appends to the log the slices that this replica is ready for, and the end of each backfill that it has finished.
//!
//! Both replicas of a shard propose, so a backfill goes at the pace of the faster one, and goes on if either dies. A
//! slice that the other replica has proposed already reads nothing the second time.
//!
//! Invariant: a proposal is committed only under the catalog version from which it was made. So a slice never names a
//! node whose inputs the log has not filled, which replicas that leave out dropped views rely on (`lookahead`).

use deltaflow_catalog::{Catalog, CatalogChange, Edit};
use deltaflow_dataflow::BackfillStatus;
use deltaflow_log::Writer;
use deltaflow_model::CommitTime;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::Host;

/// Makes one proposal at a time, from the engine's latest status.
pub(super) struct SliceProposer {
    writer: Writer,
    pub(super) status: watch::Receiver<BackfillStatus>,
    /// A status from before this time does not reflect the catalog's version, or this replica's last proposal.
    current_from: CommitTime,
    /// The proposal that is under way. It yields the time at which it was committed, if it was.
    proposing: JoinSet<Option<CommitTime>>,
}

impl SliceProposer {
    pub(super) fn new(writer: Writer, status: watch::Receiver<BackfillStatus>) -> Self {
        Self { writer, status, current_from: CommitTime::default(), proposing: JoinSet::new() }
    }

    /// Notes that the catalog has got a new version at `time`.
    pub(super) fn note_new_version(&mut self, time: CommitTime) {
        self.current_from = self.current_from.max(time);
    }

    /// Proposes what the latest status calls for. `catalog` is that of the last tick that the engine was sent.
    pub(super) fn propose(&mut self, catalog: &Catalog, host: &Host) {
        if let Some(Ok(Some(committed))) = self.proposing.try_join_next() {
            self.current_from = self.current_from.max(committed);
        }
        let status = self.status.borrow();
        if status.time < self.current_from || !self.proposing.is_empty() {
            return;
        }
        let filled =
            status.views.iter().filter(|&(&view, backfill)| backfill.is_filled && catalog.is_backfilling(view));
        // A pool that stands by must not make the one that serves take all the rest at once.
        let filled = Vec::from_iter(filled.map(|(&view, _)| view).filter(|_| host.is_serving()));
        let slices = Vec::from_iter(status.unfilled.values().flatten().copied());
        let edit = match (filled.is_empty(), slices.is_empty()) {
            (false, _) => Edit::FinishBackfills(filled),
            (true, false) => Edit::Backfill { pool: host.pool(), slices },
            (true, true) => return,
        };
        let change = CatalogChange { version: catalog.version(), edits: vec![edit] };
        let writer = self.writer.clone();
        // A proposal that fails is made again from the status of a later tick.
        self.proposing.spawn(async move { Some(writer.change_catalog(change).await.ok()??.time) });
    }
}
