//! The nodes and sinks that run on one worker, and what connects and schedules them.
//!
//! The worker's other parts each keep their own records, and act on this to start or to read a node.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use deltaflow_ir::{Graph, NodeId, Place};
use deltaflow_model::CommitTime;
use deltaflow_state::TickGaps;

use super::node::InstalledNode;
use super::sink::{SinkOutbox, WorkerSink};
use super::snapshots::{ContentReader, PendingSnapshots};
use crate::buffer::BufferPool;
use crate::collector::{CollectorEvent, SinkId};
use crate::context::EngineContext;
use crate::crash_record::StepRecorder;
use crate::operators::{self, ContentScan, Preparation, ScanProgress, WorkingMemory, Workspace};
use crate::wiring::{
    Backfill, Inlet, Meter, Multiplexer, Network, Running, Scheduler, Scrambler, Subscription, ViewOperators,
};

/// One worker's share of the dataflow.
pub(super) struct RunningGraph {
    /// The worker's index among those of its replica.
    pub(super) index: usize,
    pub(super) place: Place,
    /// The time of the last tick.
    pub(super) now: CommitTime,
    /// The nodes of all shards.
    pub(super) graph: Graph,
    /// The nodes that run in this shard.
    pub(super) nodes: BTreeMap<NodeId, InstalledNode>,
    pub(super) sinks: BTreeMap<SinkId, WorkerSink>,
    pub(super) multiplexer: Multiplexer,
    pub(super) scheduler: Scheduler,
    pub(super) snapshots: PendingSnapshots,
    pub(super) working_memory: Arc<WorkingMemory>,
    /// Counts the rows that the backfills of the next install read.
    pub(super) scan_progress: Rc<ScanProgress>,
    /// The events for the collector, until the mailbox takes them.
    pub(super) events: Rc<RefCell<SinkOutbox>>,
    /// The updates that nodes took in before they were dropped.
    pub(super) retired_updates: u64,
}

impl RunningGraph {
    pub(super) fn new(index: usize, network: &mut Network, context: &EngineContext, gaps: &TickGaps) -> Self {
        let pool = BufferPool::for_worker(&context.memory, context.threads);
        let recorder = StepRecorder::new(context.crash_record.clone(), index % context.threads);
        let scrambler = context.scramble_seed.map(|seed| Scrambler::new(seed.wrapping_add(index as u64)));
        Self {
            index,
            place: context.place,
            now: CommitTime::default(),
            graph: Graph::default(),
            nodes: BTreeMap::new(),
            sinks: BTreeMap::new(),
            multiplexer: Multiplexer::new(index, context.place, &context.local_workers, network.channel(), &pool),
            snapshots: PendingSnapshots::default(),
            working_memory: Arc::clone(&context.working_memory),
            scan_progress: Rc::default(),
            events: Rc::new(RefCell::new(SinkOutbox::new(index, context.threads, pool.queue_bytes(), gaps.clone()))),
            scheduler: Scheduler::new(pool, recorder, scrambler),
            retired_updates: 0,
        }
    }

    /// Starts the sink `id`, which reads `inlets` and may `combine` their rows.
    pub(super) fn start_sink(
        &mut self,
        id: SinkId,
        inlets: Vec<Inlet>,
        combine: Option<Preparation>,
        meter: Rc<Meter>,
    ) {
        self.announce(CollectorEvent::SinkAdded(id));
        let sink = WorkerSink::launch(&mut self.scheduler, id, self.now, inlets, combine, meter, &self.events);
        self.sinks.insert(id, sink);
    }

    /// Starts the sink `id` on the changes of its node, unless it is running.
    pub(super) fn watch_changes(&mut self, id: SinkId) {
        if !self.sinks.contains_key(&id) {
            let changes = self.nodes[&id.node].outlet().subscribe(self.now.next());
            self.start_sink(id, vec![Inlet::new(0, changes, None)], None, Rc::default());
        }
    }

    /// Stops the nodes that are no longer in the graph.
    pub(super) fn stop_unused_nodes(&mut self) {
        for (_, node) in self.nodes.extract_if(.., |&id, _| !self.graph.contains(id)) {
            self.retired_updates += node.running.meter.updates.get();
        }
        self.multiplexer.forget_closed();
    }

    /// Subscribes to a node's content as of now. The work of reading it is charged to `meter`.
    pub(super) fn content(&mut self, id: NodeId, meter: &Rc<Meter>) -> Rc<Subscription> {
        let now = self.now;
        let (backfill, rows) = Backfill::open(&mut self.scheduler, now, meter);
        let sources =
            operators::content_sources(&self.graph, id).into_iter().map(|source| (source, &self.nodes[&source]));
        let workspace = Workspace::new(&self.working_memory, meter);
        let progress = Rc::clone(&self.scan_progress);
        // A node that has staged a view's rows is dropped before it has completed this time. So the reader keeps it
        // running, and has its own copy of the plan.
        let running = self.nodes[&id].running.clone();
        let mut graph = Graph::default();
        graph.import(&self.graph, [id]);
        let read: ContentReader = Box::new(move |state, worker| {
            drop(running);
            let ranks = &|_| Some(i64::MIN..=i64::MAX);
            let scan = ContentScan {
                now,
                state,
                ranks,
                has_constants: worker == 0,
                workspace: &workspace,
                progress: &progress,
            };
            operators::content(&graph, id, &scan)
        });
        self.snapshots.backfill(backfill, read, now, sources);
        rows
    }

    /// The time before which this worker has done all its work for `node`.
    pub(super) fn frontier_of(&self, node: NodeId) -> CommitTime {
        self.operators_of(node).map(|running| running.outlet.frontier()).min().unwrap_or(CommitTime::END)
    }

    /// The node's operator if it runs in this shard, and the sink that exports its input if this shard has some.
    pub(super) fn operators_of(&self, node: NodeId) -> impl Iterator<Item = &Running> {
        let export = self.sinks.get(&SinkId::export(node)).map(|sink| &sink.running);
        self.nodes.get(&node).map(|node| &node.running).into_iter().chain(export)
    }

    /// The operators that this worker runs for a view that consists of these `nodes` and `sinks`.
    pub(super) fn view_operators(&self, nodes: &[NodeId], sinks: impl IntoIterator<Item = SinkId>) -> ViewOperators {
        let sinks = sinks.into_iter().map(|sink| &self.sinks[&sink].running);
        let operators = nodes.iter().flat_map(|&node| self.operators_of(node)).chain(sinks);
        ViewOperators::new(operators.map(|running| Rc::clone(&running.meter)).collect())
    }

    /// Tells the collector of something that every worker does. Only the first worker's copy is sent.
    pub(super) fn announce(&self, event: CollectorEvent) {
        if self.index == 0 {
            self.events.borrow_mut().announcements.push(event);
        }
    }
}
