//! Work that no tick waits for: reading out a node's content for a new view, and gathering a checkpoint.
//!
//! Both begin by waiting until some nodes have completed a time, and taking hold of their runs as of then. Runs are
//! immutable, so from there on the dataflow goes ahead, and merges them away, as if no one were reading.

use std::collections::{BTreeMap, VecDeque};
use std::rc::{Rc, Weak};
use std::time::{Duration, Instant};

use deltaflow_ir::{Graph, NodeId};
use deltaflow_model::CommitTime;
use deltaflow_model::containment::contain;

use super::Installed;
use crate::arrangement::{ArrangementReader, Snapshot};
use crate::operators::Pieces;
use crate::wiring::{Outlet, Subscription};
use crate::{EngineReport, TraceId, WorkerState};

/// How long content is read for between two steps of the dataflows, which then take several times as long over it.
/// A tick needs a few dozen steps.
const SLICE: Duration = Duration::from_micros(200);

#[derive(Default)]
pub(super) struct Background {
    checkpoints: Vec<Gathering>,
    waiting: Vec<(Gathering, Recipe, Delivery)>,
    /// Served in turn, so that a small query doesn't wait for a large view.
    reading: VecDeque<(Pieces, Delivery)>,
}

/// Makes a worker's share of some content, given the first arrangement of each of its sources.
pub(super) type Recipe = Box<dyn FnOnce(&Graph, &dyn Fn(NodeId) -> Snapshot, usize) -> Pieces>;

/// Collects snapshots of some arrangements, all as of one time.
struct Gathering {
    time: CommitTime,
    missing: Vec<(TraceId, Weak<Outlet>, ArrangementReader)>,
    gathered: BTreeMap<TraceId, Snapshot>,
}

enum Progress {
    Waiting,
    Done,
    /// One of the nodes was dropped first.
    Abandoned,
}

/// Where content goes.
struct Delivery {
    time: CommitTime,
    outlet: Outlet,
    recipient: Weak<Subscription>,
}

impl Background {
    pub(super) fn checkpoint<'a>(&mut self, time: CommitTime, nodes: impl Iterator<Item = (NodeId, &'a Installed)>) {
        self.checkpoints.push(Gathering::new(time, nodes, usize::MAX));
    }

    /// Sends some content at `time` to `outlet` and closes it, unless the `recipient` goes away.
    pub(super) fn read<'a>(
        &mut self,
        recipe: Recipe,
        time: CommitTime,
        sources: impl Iterator<Item = (NodeId, &'a Installed)>,
        outlet: Outlet,
        recipient: Weak<Subscription>,
    ) {
        self.waiting.push((Gathering::new(time, sources, 1), recipe, Delivery { time, outlet, recipient }));
    }

    /// Sends `rows` to `outlet` and closes it, likewise.
    pub(super) fn deliver(&mut self, rows: Pieces, time: CommitTime, outlet: Outlet, recipient: Weak<Subscription>) {
        self.reading.push_back((rows, Delivery { time, outlet, recipient }));
    }

    /// Works for a moment, and says whether it could do more at once.
    pub(super) fn work(&mut self, graph: &Graph, worker: usize, report: &dyn Fn(EngineReport)) -> bool {
        self.checkpoints.retain_mut(|gathering| {
            let time = gathering.time;
            match gathering.advance() {
                Progress::Waiting => return true,
                Progress::Abandoned => report(EngineReport::CheckpointAbandoned { time }),
                Progress::Done => report(EngineReport::Checkpoint { time, worker, state: gathering.take_state() }),
            }
            false
        });

        self.waiting.retain(|(_, _, delivery)| delivery.is_wanted());
        let ready = self.waiting.extract_if(.., |(sources, ..)| matches!(sources.advance(), Progress::Done));
        for (sources, recipe, delivery) in ready {
            let state = |node| sources.gathered[&TraceId { node, index: 0 }].clone();
            match contain(|| recipe(graph, &state, worker)) {
                Ok(pieces) => self.reading.push_back((pieces, delivery)),
                Err(reason) => delivery.fail(reason),
            }
        }

        let began = Instant::now();
        while let Some((mut pieces, delivery)) = self.reading.pop_front() {
            match contain(|| delivery.is_wanted().then(|| pieces.next()).flatten()) {
                Err(reason) => delivery.fail(reason),
                Ok(None) => delivery.outlet.advance_to(CommitTime::END),
                Ok(Some(piece)) => {
                    if !piece.is_empty() {
                        delivery.outlet.send(delivery.time, &piece);
                    }
                    self.reading.push_back((pieces, delivery));
                }
            }
            if began.elapsed() > SLICE {
                break;
            }
        }
        !self.reading.is_empty()
    }
}

impl Gathering {
    /// Gathers at most the first `most` arrangements of each node.
    fn new<'a>(time: CommitTime, nodes: impl Iterator<Item = (NodeId, &'a Installed)>, most: usize) -> Self {
        let mut missing = Vec::new();
        for (node, installed) in nodes {
            for (index, arrangement) in installed.arrangements.iter().take(most).enumerate() {
                missing.push((TraceId { node, index }, Rc::downgrade(installed.outlet()), arrangement.reader(time)));
            }
        }
        Self { time, missing, gathered: BTreeMap::new() }
    }

    fn advance(&mut self) -> Progress {
        let is_past = |outlet: &Weak<Outlet>| outlet.upgrade().is_some_and(|outlet| outlet.frontier() > self.time);
        for (trace, _, reader) in self.missing.extract_if(.., |(_, outlet, _)| is_past(outlet)) {
            self.gathered.insert(trace, reader.before(self.time.next()));
        }
        match &self.missing[..] {
            [] => Progress::Done,
            missing if missing.iter().any(|(_, outlet, _)| outlet.strong_count() == 0) => Progress::Abandoned,
            _ => Progress::Waiting,
        }
    }

    fn take_state(&mut self) -> WorkerState {
        let snapshots = std::mem::take(&mut self.gathered).into_iter();
        WorkerState { traces: snapshots.map(|(trace, snapshot)| (trace, snapshot.runs)).collect(), rescaling: None }
    }
}

impl Delivery {
    /// Leaves the outlet open, so that the part that was sent is never taken for the whole.
    fn fail(self, reason: String) {
        if let Some(recipient) = self.recipient.upgrade() {
            recipient.fail_reader(reason);
        }
    }

    fn is_wanted(&self) -> bool {
        self.recipient.strong_count() > 0
    }
}
