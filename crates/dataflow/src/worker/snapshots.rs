//! Takes snapshots of arrangements as of one time, for a checkpoint or for the backfill of a new view.
//!
//! Both begin by waiting until some nodes have completed that time, and taking hold of their runs as of then. Runs are
//! immutable, so from there on the dataflow goes ahead, and merges them away, as if no one were reading.

use std::collections::BTreeMap;
use std::rc::{Rc, Weak};

use deltaflow_ir::{Graph, NodeId};
use deltaflow_model::CommitTime;
use deltaflow_state::{Arrangement, Snapshot, StateImage};

use super::node::InstalledNode;
use super::sliced_scan::{PinnedSources, SlicedScan, failing_late, pinned_traces};
use crate::operators::{Pieces, StateRole};
use crate::wiring::{Backfill, Outlet};
use crate::{EngineReport, SavedBackfills, TraceId, WorkerState};

/// The checkpoints and backfills that are waiting for their nodes.
#[derive(Default)]
pub(super) struct PendingSnapshots {
    checkpoints: Vec<PendingCheckpoint>,
    partial_checkpoint: Option<SnapshotSet<StateImage>>,
    /// The sliced scans that have more to read, each with the sources that it has yet to pin.
    scans: Vec<(Rc<SlicedScan>, Option<SnapshotSet<Snapshot>>)>,
    backfills: Vec<(SnapshotSet<Snapshot>, ContentReader, Backfill)>,
}

/// A checkpoint that is waiting for its nodes.
struct PendingCheckpoint {
    snapshots: SnapshotSet<StateImage>,
    backfills: SavedBackfills,
    /// The sources that the sliced backfill of each of these nodes has pinned.
    pinned: Vec<(NodeId, Rc<PinnedSources>)>,
    fallback: CommitTime,
}

/// Makes a worker's share of some content, given the output of each of its sources.
pub(super) type ContentReader = Box<dyn FnOnce(&dyn Fn(NodeId) -> Snapshot, usize) -> Pieces>;

/// Takes a snapshot or an image, once its node has completed the time.
type SnapshotTaker<T> = Box<dyn FnOnce() -> T>;

/// Collects snapshots or images of some arrangements, all as of one time.
struct SnapshotSet<T> {
    time: CommitTime,
    missing: Vec<(TraceId, Weak<Outlet>, SnapshotTaker<T>)>,
    taken: BTreeMap<TraceId, T>,
}

enum SnapshotProgress {
    Waiting,
    Done,
    /// One of the nodes was dropped first.
    Abandoned,
}

impl PendingSnapshots {
    /// Arranges for all the state of `nodes` to be reported, as of `time`.
    pub(super) fn checkpoint<'a>(
        &mut self,
        time: CommitTime,
        nodes: impl Iterator<Item = (NodeId, &'a InstalledNode)>,
        backfills: SavedBackfills,
        pinned: Vec<(NodeId, Rc<PinnedSources>)>,
        fallback: CommitTime,
    ) {
        self.checkpoints.push(PendingCheckpoint {
            snapshots: SnapshotSet::of_images(time, nodes),
            backfills,
            pinned,
            fallback,
        });
    }

    /// Arranges for all the state of `nodes` to be reported as of `time`, in place of any earlier partial checkpoint.
    pub(super) fn partial_checkpoint<'a>(
        &mut self,
        time: CommitTime,
        nodes: impl Iterator<Item = (NodeId, &'a InstalledNode)>,
    ) {
        self.partial_checkpoint = Some(SnapshotSet::of_images(time, nodes));
    }

    /// Has `scan` read the `sources` as of `time`.
    pub(super) fn pin<'a>(
        &mut self,
        scan: &Rc<SlicedScan>,
        time: CommitTime,
        sources: impl Iterator<Item = (NodeId, &'a InstalledNode)>,
    ) {
        self.scans.push((Rc::clone(scan), Some(SnapshotSet::of_outputs(time, sources))));
    }

    /// Has `scan` read the `shares` of its sources that a checkpoint had pinned.
    pub(super) fn resume(&mut self, scan: &Rc<SlicedScan>, shares: Vec<BTreeMap<NodeId, Snapshot>>) {
        scan.pin(shares);
        self.scans.push((Rc::clone(scan), None));
    }

    /// Supplies `backfill` with what `read` makes of the `sources` as of `time`.
    pub(super) fn backfill<'a>(
        &mut self,
        backfill: Backfill,
        read: ContentReader,
        time: CommitTime,
        sources: impl Iterator<Item = (NodeId, &'a InstalledNode)>,
    ) {
        self.backfills.push((SnapshotSet::of_outputs(time, sources), read, backfill));
    }

    /// Takes the snapshots of the nodes that have got far enough, and hands over the sets that are whole.
    pub(super) fn advance(&mut self, graph: &Graph, worker: usize, report: &dyn Fn(EngineReport)) {
        self.scans.retain_mut(|(scan, sources)| {
            if let Some(sources) = sources.take_if(|sources| matches!(sources.advance(), SnapshotProgress::Done)) {
                scan.pin(vec![sources.taken.into_iter().map(|(trace, rows)| (trace.node, rows)).collect()]);
            }
            scan.supply(graph, worker)
        });

        self.checkpoints.retain_mut(|PendingCheckpoint { snapshots, backfills, pinned, fallback }| {
            let time = snapshots.time;
            match snapshots.advance() {
                SnapshotProgress::Waiting => return true,
                SnapshotProgress::Done if pinned.iter().all(|(_, sources)| sources.get().is_some()) => {
                    let own = std::mem::take(&mut snapshots.taken).into_iter();
                    let traces = own.chain(pinned.iter().flat_map(|(node, it)| pinned_traces(*node, it))).collect();
                    let state = WorkerState { traces, rescaling: None, backfills: std::mem::take(backfills) };
                    report(EngineReport::Checkpoint { time, worker, state, fallback: *fallback })
                }
                // Sources are pinned before they complete a later time, unless their backfill has been dropped.
                SnapshotProgress::Done | SnapshotProgress::Abandoned => {
                    report(EngineReport::CheckpointAbandoned { time })
                }
            }
            false
        });

        let ended = self.partial_checkpoint.take_if(|it| !matches!(it.advance(), SnapshotProgress::Waiting));
        if let Some(SnapshotSet { time, taken, .. }) = ended.filter(|it| it.missing.is_empty()) {
            let traces = taken.into_iter().collect();
            report(EngineReport::PartialCheckpoint {
                time,
                worker,
                state: WorkerState { traces, ..Default::default() },
            });
        }

        self.backfills.retain(|(.., backfill)| backfill.is_wanted());
        let ready = self.backfills.extract_if(.., |(sources, ..)| matches!(sources.advance(), SnapshotProgress::Done));
        for (sources, read, backfill) in ready {
            let state = |node| sources.taken[&TraceId { node, role: StateRole::Output }].clone();
            backfill.supply(failing_late(|| read(&state, worker)));
        }
    }
}

impl SnapshotSet<StateImage> {
    fn of_images<'a>(time: CommitTime, nodes: impl Iterator<Item = (NodeId, &'a InstalledNode)>) -> Self {
        Self::new(time, nodes, |_| true, |arrangement| arrangement.image_at(time))
    }
}

impl SnapshotSet<Snapshot> {
    fn of_outputs<'a>(time: CommitTime, nodes: impl Iterator<Item = (NodeId, &'a InstalledNode)>) -> Self {
        let taker = |arrangement: &Arrangement| -> SnapshotTaker<Snapshot> {
            let reader = arrangement.reader(time);
            Box::new(move || reader.before(time.next()))
        };
        Self::new(time, nodes, |role| role == StateRole::Output, taker)
    }
}

impl<T> SnapshotSet<T> {
    /// Takes those arrangements of each node whose role `is_taken`.
    fn new<'a>(
        time: CommitTime,
        nodes: impl Iterator<Item = (NodeId, &'a InstalledNode)>,
        is_taken: fn(StateRole) -> bool,
        taker: impl Fn(&Arrangement) -> SnapshotTaker<T>,
    ) -> Self {
        let mut missing = Vec::new();
        for (node, installed) in nodes {
            for (&role, arrangement) in installed.arrangements.iter().filter(|&(&role, _)| is_taken(role)) {
                missing.push((TraceId { node, role }, Rc::downgrade(installed.outlet()), taker(arrangement)));
            }
        }
        Self { time, missing, taken: BTreeMap::new() }
    }

    fn advance(&mut self) -> SnapshotProgress {
        let is_past = |outlet: &Weak<Outlet>| outlet.upgrade().is_some_and(|outlet| outlet.frontier() > self.time);
        for (trace, _, take) in self.missing.extract_if(.., |(_, outlet, _)| is_past(outlet)) {
            self.taken.insert(trace, take());
        }
        match &self.missing[..] {
            [] => SnapshotProgress::Done,
            missing if missing.iter().any(|(_, outlet, _)| outlet.strong_count() == 0) => SnapshotProgress::Abandoned,
            _ => SnapshotProgress::Waiting,
        }
    }
}
