//! Reads a node's content as of one time, in ranges that are each sent at a later time of their own.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use deltaflow_ir::{Graph, NodeId, SliceBound};
use deltaflow_model::CommitTime;
use deltaflow_model::containment::{self, contain};
use deltaflow_state::{Snapshot, StateImage};

use crate::TraceId;
use crate::operators::{self, ContentScan, Pieces, StateRole, Workspace};
use crate::wiring::Backfill;

/// The output of each of a node's content sources, once they have completed the time that is to be read.
/// There is one set of them, unless this worker has taken over the shares of a replica of another size.
pub(super) type PinnedSources = OnceCell<Vec<BTreeMap<NodeId, Snapshot>>>;

/// One worker's reader of the slices of one node's content.
pub(super) struct SlicedScan {
    backfill: Backfill,
    /// The node whose content is read.
    input: NodeId,
    pinned_at: CommitTime,
    pinned: Rc<PinnedSources>,
    workspace: Workspace,
    /// The slices that have yet to be handed to `backfill`, each with its time.
    waiting: RefCell<Vec<(CommitTime, Range<SliceBound>)>>,
    /// A lower bound on the times of further slices.
    frontier: Cell<CommitTime>,
}

impl SlicedScan {
    pub(super) fn new(backfill: Backfill, input: NodeId, pinned_at: CommitTime, workspace: Workspace) -> Self {
        let pinned = Rc::default();
        Self { backfill, input, pinned_at, pinned, workspace, waiting: RefCell::default(), frontier: Cell::default() }
    }

    pub(super) fn pin(&self, shares: Vec<BTreeMap<NodeId, Snapshot>>) {
        assert!(self.pinned.set(shares).is_ok(), "the sources are pinned once");
    }

    pub(super) fn pinned(&self) -> Rc<PinnedSources> {
        Rc::clone(&self.pinned)
    }

    /// The arrangements that are scanned, in order, each with its [position](SliceBound::source).
    pub(super) fn sources(&self, graph: &Graph) -> Vec<(u32, Snapshot)> {
        let shares = self.pinned.get().map_or(&[][..], Vec::as_slice);
        let scanned = (0..).zip(operators::scanned_sources(graph, self.input));
        scanned.flat_map(|(position, source)| shares.iter().map(move |it| (position, it[&source].clone()))).collect()
    }

    /// Arranges for the rows within `bounds` to be sent at `time`.
    pub(super) fn read(&self, time: CommitTime, bounds: Range<SliceBound>) {
        self.waiting.borrow_mut().push((time, bounds));
    }

    /// Promises that no more slices will come before `frontier`.
    pub(super) fn advance_to(&self, frontier: CommitTime) {
        self.frontier.update(|old| old.max(frontier));
    }

    /// Passes on the waiting slices and the frontier, if the sources have been pinned. Returns whether more may follow.
    pub(super) fn supply(&self, graph: &Graph, worker: usize) -> bool {
        let Some(shares) = self.pinned.get().filter(|_| self.backfill.is_wanted() && graph.contains(self.input)) else {
            return self.backfill.is_wanted();
        };
        for (time, Range { start, end }) in self.waiting.take() {
            let scanned = operators::scanned_sources(graph, self.input);
            let ranks = &|source| start.ranks_until(end, scanned.iter().position(|&it| it == source)? as u32);
            // Content that is made of constants alone has no sources, and so a checkpoint has no share of them.
            let no_sources = shares.is_empty().then(BTreeMap::new).filter(|_| worker == 0);
            for (index, share) in shares.iter().chain(&no_sources).enumerate() {
                let scan = ContentScan {
                    now: self.pinned_at,
                    state: &|source| share[&source].clone(),
                    ranks,
                    has_constants: worker == 0 && index == 0 && start == SliceBound::START,
                    workspace: &self.workspace,
                    progress: &Rc::default(),
                };
                self.backfill.supply_at(time, failing_late(|| operators::content(graph, self.input, &scan)));
            }
        }
        self.backfill.advance_to(self.frontier.get());
        self.frontier.get() < CommitTime::END
    }
}

/// The traces under which the `pinned` sources of `node` are saved: each share in turn, with its sources in order.
pub(super) fn pinned_traces(node: NodeId, pinned: &PinnedSources) -> impl Iterator<Item = (TraceId, StateImage)> {
    let shares = pinned.get().expect("sources are pinned before they complete a later time");
    let snapshots = shares.iter().flat_map(BTreeMap::values);
    (0..)
        .map(StateRole::Pinned)
        .zip(snapshots)
        .map(move |(role, source)| (TraceId { node, role }, source.clone().into_image()))
}

/// The rows that `read` makes. If it fails, that is put off until they are drawn, where it stops just the operator that
/// they are for.
pub(super) fn failing_late(read: impl FnOnce() -> Pieces) -> Pieces {
    contain(read).unwrap_or_else(|reason| Box::new(std::iter::from_fn(move || containment::fail(reason.clone()))))
}
