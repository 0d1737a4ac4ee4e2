//! Where a node's rows leave the dataflow: each worker tells the collector of those that some view selects, and of how
//! far it has got.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use deltaflow_model::{Chunk, CommitTime, Layout, Value, ViewId};
use deltaflow_state::TickGaps;
use foldhash::HashMap;

use super::combiner::Combiner;
use crate::PIECE_WEIGHT;
use crate::collector::{CollectorEvent, Purpose, SinkId, SinkLane};
use crate::operators::{Intake, PhysicalOperator, Pieces, Preparation};
use crate::wiring::{Credit, FrontierPosts, Harness, Inlet, Meter, Running, Scheduler};

/// A running sink, which serves all the views that select from one node.
pub(super) struct WorkerSink {
    instances: Rc<RefCell<WantedInstances>>,
    pub(super) running: Running,
    /// The time as of which the sink was started.
    pub(super) opening: CommitTime,
}

/// The hashes of the template instances that views select. The collector drops a row that passes by a hash collision.
#[derive(Default)]
struct WantedInstances {
    views_by_hash: HashMap<u64, usize>,
    hashes_by_view: BTreeMap<ViewId, Vec<u64>>,
}

/// The operator that passes the wanted rows to the collector.
struct SinkOperator {
    id: SinkId,
    instances: Rc<RefCell<WantedInstances>>,
    events: Rc<RefCell<SinkOutbox>>,
    /// Adds up partial sums before they are exported.
    combiner: Option<Combiner>,
    meter: Rc<Meter>,
}

/// What one worker has yet to send to the collector, and how much more it may.
pub(super) struct SinkOutbox {
    worker: usize,
    /// What every worker has done, if this is the first.
    pub(super) announcements: Vec<CollectorEvent>,
    events: Vec<CollectorEvent>,
    pub(super) frontiers: FrontierPosts<SinkId>,
    /// The credit of each [`SinkLane`].
    credits: [Credit; 2],
    gaps: TickGaps,
}

impl SinkOutbox {
    pub(super) fn new(worker: usize, threads: usize, window_bytes: usize, gaps: TickGaps) -> Self {
        Self {
            worker,
            announcements: Vec::new(),
            events: Vec::new(),
            frontiers: FrontierPosts::new(worker % threads),
            credits: [window_bytes; 2].map(Credit::new),
            gaps,
        }
    }

    pub(super) fn push(&mut self, event: CollectorEvent) {
        if let CollectorEvent::Rows { lane, rows, .. } = &event {
            self.credits[*lane as usize].spend(rows.heap_bytes());
        }
        self.events.push(event);
    }

    /// The events to send, followed by the markers that are due.
    pub(super) fn take(&mut self) -> Vec<CollectorEvent> {
        for lane in [SinkLane::Prompt, SinkLane::Bulk] {
            let marker = self.credits[lane as usize].take_marker();
            self.events.extend(marker.map(|marker| CollectorEvent::Marker { worker: self.worker, lane, marker }));
        }
        std::mem::take(&mut self.events)
    }

    /// Takes the collector's echo of a marker.
    pub(super) fn restore(&mut self, lane: SinkLane, marker: u64) {
        self.credits[lane as usize].restore(marker);
    }
}

impl WorkerSink {
    pub(super) fn launch(
        scheduler: &mut Scheduler,
        id: SinkId,
        opening: CommitTime,
        inlets: Vec<Inlet>,
        combination: Option<Preparation>,
        meter: Rc<Meter>,
        events: &Rc<RefCell<SinkOutbox>>,
    ) -> Self {
        let instances = Rc::default();
        let forward = SinkOperator {
            id,
            instances: Rc::clone(&instances),
            events: Rc::clone(events),
            combiner: combination.map(Combiner::new),
            meter: Rc::clone(&meter),
        };
        let harness =
            Harness::on_behalf(Box::new(forward), inlets, meter).posting(events.borrow_mut().frontiers.open(id));
        Self { instances, running: scheduler.launch(harness), opening }
    }

    /// Starts to pass on the rows of the `instance` that `view` selects.
    pub(super) fn add(&self, view: ViewId, layouts: &[Layout], instance: &[Value]) {
        let hash = Chunk::from_rows(layouts, [(instance, 1)]).hashes(0..instance.len())[0];
        let instances = &mut *self.instances.borrow_mut();
        *instances.views_by_hash.entry(hash).or_default() += 1;
        instances.hashes_by_view.entry(view).or_default().push(hash);
    }

    pub(super) fn remove(&self, view: ViewId) {
        let instances = &mut *self.instances.borrow_mut();
        for hash in instances.hashes_by_view.remove(&view).unwrap_or_default() {
            instances.views_by_hash.entry(hash).and_modify(|views| *views -= 1);
        }
        instances.views_by_hash.retain(|_, views| *views > 0);
    }

    pub(super) fn is_idle(&self) -> bool {
        self.instances.borrow().hashes_by_view.is_empty()
    }
}

impl PhysicalOperator for SinkOperator {
    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let time = self.events.borrow().gaps.tick_of(time);
        for rows in changes.into_iter().flatten() {
            let Some(rows) = self.wanted(rows) else { continue };
            match &mut self.combiner {
                Some(combiner) => combiner.add(time, rows).into_iter().for_each(|(time, rows)| self.send(time, rows)),
                None => self.send(time, rows),
            }
        }
        Box::new(std::iter::empty())
    }

    fn advance_to(&mut self, frontier: CommitTime) {
        let combined = self.combiner.as_mut().map(|combiner| combiner.take_before(frontier));
        combined.into_iter().flatten().for_each(|(time, rows)| self.send(time, rows));
    }

    /// In a leap of the clock, rows are held for the tick that ends it, which is later than their step.
    fn awaits_frontier(&self) -> bool {
        self.combiner.as_ref().is_some_and(Combiner::has_open_time)
    }

    /// A table's sink sends no rows, and must never hold the table back.
    fn full_from(&self) -> CommitTime {
        let must_wait =
            self.id.purpose != Purpose::Pacing && self.events.borrow().credits[self.lane() as usize].is_exhausted();
        if must_wait { CommitTime::default() } else { CommitTime::END }
    }

    fn intake(&self) -> Intake {
        Intake::AsItComes
    }
}

impl SinkOperator {
    fn lane(&self) -> SinkLane {
        if self.meter.cost.is_high() { SinkLane::Bulk } else { SinkLane::Prompt }
    }

    fn send(&self, time: CommitTime, rows: Chunk) {
        let lane = self.lane();
        let send = |rows| self.events.borrow_mut().push(CollectorEvent::Rows { sink: self.id, lane, time, rows });
        // Other views wait while the collector handles one event, so wide rows are divided.
        match rows.heap_weight() > PIECE_WEIGHT.max(2 * rows.len()) {
            true => rows.pieces(PIECE_WEIGHT).for_each(send),
            false => send(rows),
        }
    }

    fn wanted(&self, rows: Chunk) -> Option<Chunk> {
        match &self.instances.borrow().views_by_hash {
            _ if self.id.purpose == Purpose::Export => Some(rows).filter(|rows| !rows.is_empty()),
            wanted if wanted.is_empty() => None,
            _ if self.id.instance_width == 0 => Some(rows),
            wanted => {
                let hashes = rows.hashes(0..self.id.instance_width);
                Some(rows.filter(|row| wanted.contains_key(&hashes[row]))).filter(|rows| !rows.is_empty())
            }
        }
    }
}
