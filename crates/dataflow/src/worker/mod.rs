//! One worker thread: it executes commands, and runs its operators.
//!
//! Invariant: every worker gets the same commands in the same order, and so builds the same dataflows.

mod combiner;
mod costs;
mod failures;
mod indexes;
mod install;
mod leaps;
mod mailbox;
mod rescaling;
mod shard_exchange;
mod sink;
mod slice_proposals;
mod sliced_scan;
mod slices;
mod snapshots;
mod stats;
mod table_versions;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use deltaflow_ir::{Graph, NodeId, Place, Route, Slice, TableIndex, ViewPlan};
use deltaflow_model::{Chunk, CommitTime, TableId, ViewId};
use serde::{Deserialize, Serialize};
use timely::communication::Allocator;

use self::costs::ViewCosts;
use self::indexes::WorkerIndexes;
use self::leaps::Leaps;
use self::mailbox::Mailbox;
use self::sink::{SinkOutbox, WorkerSink};
use self::slices::{SlicedBackfill, WantedNodes};
use self::snapshots::PendingSnapshots;
use self::table_versions::Relay;
use crate::arrangement::Arrangement;
use crate::buffer::BufferPool;
use crate::collector::{CollectorEvent, Purpose, SinkId, SinkLane};
use crate::context::{EngineContext, lock};
use crate::crash_record::StepRecorder;
use crate::operators::{ScanProgress, WorkingMemory};
use crate::shard_exchange::Arrival;
use crate::tick_gaps::TickGaps;
use crate::wiring::{Multiplexer, Network, Outlet, Running, Scheduler, Scrambler};
use crate::{
    EngineReport, MemoryBudget, Opening, RescalingState, Run, SavedBackfills, TableSketches, TraceId, WorkerState,
};

/// How often a worker publishes its statistics, and looks for arrangements to tidy and operators that have failed.
const MAINTENANCE_EVERY: Duration = Duration::from_millis(800);

/// One worker's part of a [`Command`](crate::Command).
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum WorkerCommand {
    Tick {
        time: CommitTime,
        rows: BTreeMap<TableId, Chunk>,
    },
    Install(Box<Installation>),
    Backfill(Vec<Slice>),
    Drop {
        tables: Vec<TableId>,
        views: Vec<ViewId>,
    },
    Checkpoint {
        views: Vec<ViewId>,
        fallback: CommitTime,
    },
    PartialCheckpoint {
        views: Vec<ViewId>,
    },
    /// Has the worker take its state from [`EngineContext::restored`].
    Restore,
    /// Rows from other shards, which the collector has routed to this worker.
    Arrived(Vec<Arrival>),
    /// The collector's echo of this worker's [`CollectorEvent::Marker`], if it has one.
    Echo(Option<(SinkLane, u64)>),
}

/// The arguments of [`Command::Install`](crate::Command::Install) and of the [`HeldNodes`](crate::HeldNodes) before it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Installation {
    pub(crate) graph: Arc<Graph>,
    pub(crate) tables: Vec<NodeId>,
    /// All the indexes of tables, if they change.
    pub(crate) indexes: Option<BTreeMap<TableIndex, NodeId>>,
    pub(crate) views: Vec<(ViewId, ViewPlan, Opening)>,
    /// All the nodes that are to run although no view reads them.
    pub(crate) held: Vec<NodeId>,
    pub(crate) backfilling: Vec<(ViewId, Vec<NodeId>)>,
    pub(crate) sliced: Vec<NodeId>,
    /// The backfills to resume, if this is the first install after a checkpoint was restored.
    pub(crate) resumed: SavedBackfills,
    /// What the new nodes first send between shards.
    pub(crate) opening: Opening,
    pub(crate) rescaling_routes: RescalingRoutes,
}

/// The nodes that take over state from a replica of another size, each with the route to its workers.
pub(crate) type RescalingRoutes = BTreeMap<NodeId, Route>;

/// The channels to the engine and the collector, which only the first worker has.
pub(crate) struct FirstWorkerLinks {
    pub(crate) inbox: mpsc::Receiver<Vec<WorkerCommand>>,
    pub(crate) events: mpsc::Sender<Vec<CollectorEvent>>,
}

struct Worker {
    /// The worker's index among those of its replica.
    index: usize,
    multiplexer: Multiplexer,
    /// The time of the last tick.
    now: CommitTime,
    /// The clock sends an empty chunk at every tick, for the operators that must step even if they have no input.
    clock: Outlet,
    leaps: Leaps,
    gaps: TickGaps,
    memory: Arc<MemoryBudget>,
    working_memory: Arc<WorkingMemory>,
    place: Place,
    sketches: TableSketches,
    /// The nodes of all shards.
    graph: Graph,
    /// The nodes that run in this shard.
    nodes: BTreeMap<NodeId, InstalledNode>,
    /// Each table's node, and the outlet through which that is sent the table's batches.
    tables: BTreeMap<TableId, (NodeId, Rc<Outlet>)>,
    indexes: WorkerIndexes,
    /// The relays, by the older version of a table that each feeds.
    relays: BTreeMap<NodeId, Relay>,
    /// The outlets through which the rows from other shards reach each node.
    imports: BTreeMap<NodeId, Outlet>,
    /// The batches from other shards that the collector is waiting to hear of.
    unacknowledged_imports: Vec<(NodeId, u64)>,
    views: BTreeMap<ViewId, (ViewPlan, Vec<SinkId>)>,
    /// The nodes that run although no view reads them. See [`HeldNodes`](crate::HeldNodes).
    held: Vec<NodeId>,
    wanted: WantedNodes,
    /// The backfills of the wanted nodes that were started by a slice.
    sliced: BTreeMap<NodeId, SlicedBackfill>,
    slice_work: Duration,
    sinks: BTreeMap<SinkId, WorkerSink>,
    scheduler: Scheduler,
    costs: ViewCosts,
    snapshots: PendingSnapshots,
    /// State from a checkpoint, until the next install claims it.
    restored: BTreeMap<TraceId, Vec<Arc<Run>>>,
    /// State from a checkpoint that was taken with another number of workers, until the first install claims it.
    rescaling: Option<RescalingState>,
    installs: u64,
    /// Counts the rows that the backfills of the next install read.
    scan_progress: Rc<ScanProgress>,
    /// The views of earlier installs, with the progress of their backfills for as long as those run.
    backfills: Vec<(Vec<ViewId>, Weak<ScanProgress>)>,
    /// The events for the collector, until the mailbox takes them.
    events: Rc<RefCell<SinkOutbox>>,
    /// The updates that nodes took in before they were dropped.
    retired_updates: u64,
}

/// A node that is running.
struct InstalledNode {
    running: Running,
    arrangements: Vec<Arrangement>,
    opening: CommitTime,
}

/// Runs a worker on the calling thread until the engine stops.
pub(crate) fn run(allocator: Allocator, links: Option<FirstWorkerLinks>, state: WorkerState, context: &EngineContext) {
    let index = allocator.index();
    let mut network = Network::new(allocator);
    let mut mailbox = Mailbox::new(&mut network, links);
    let mut worker = Worker::new(index, &mut network, context, state);
    let mut next_maintenance = Instant::now();
    let started = Instant::now();

    while !context.stopping.load(Ordering::Relaxed) {
        while let Some(command) = mailbox.next() {
            worker.execute(command, context);
        }
        let next_sweep_in = worker.work(&context.report);
        if Instant::now() >= next_maintenance {
            next_maintenance = Instant::now() + MAINTENANCE_EVERY;
            context.publish(stats::gather(&worker, started.elapsed()));
            worker.nodes.values().for_each(InstalledNode::tidy);
            worker.report_failures();
            let nodes = worker.nodes.values().map(|node| &node.running);
            let running = nodes.chain(worker.sinks.values().map(|sink| &sink.running));
            worker.scheduler.recorder.note_frontier(|| running.map(|running| running.outlet.frontier()).min());
        }
        mailbox.post(worker.events.borrow_mut().take());
        network.poll(next_sweep_in.unwrap_or(MAINTENANCE_EVERY));
    }
}

impl Worker {
    fn new(index: usize, network: &mut Network, context: &EngineContext, state: WorkerState) -> Self {
        let pool = BufferPool::for_worker(&context.memory, context.threads);
        let gaps = TickGaps::default();
        let recorder = StepRecorder::new(context.crash_record.clone(), index % context.threads);
        let scrambler = context.scramble_seed.map(|seed| Scrambler::new(seed.wrapping_add(index as u64)));
        Self {
            index,
            multiplexer: Multiplexer::new(index, network.channel(), &pool),
            now: CommitTime::default(),
            clock: Outlet::default(),
            leaps: Leaps::default(),
            gaps: gaps.clone(),
            memory: Arc::clone(&context.memory),
            working_memory: Arc::clone(&context.working_memory),
            place: context.place,
            sketches: context.sketches.clone(),
            graph: Graph::default(),
            nodes: BTreeMap::new(),
            tables: BTreeMap::new(),
            indexes: WorkerIndexes::new(index, context.snapshots.clone()),
            relays: BTreeMap::new(),
            imports: BTreeMap::new(),
            unacknowledged_imports: Vec::new(),
            views: BTreeMap::new(),
            held: Vec::new(),
            wanted: WantedNodes::default(),
            sliced: BTreeMap::new(),
            slice_work: context.slice_work,
            sinks: BTreeMap::new(),
            snapshots: PendingSnapshots::default(),
            restored: state.traces.into_iter().collect(),
            rescaling: state.rescaling,
            installs: 0,
            scan_progress: Rc::default(),
            backfills: Vec::new(),
            events: Rc::new(RefCell::new(SinkOutbox::new(index, pool.queue_bytes(), gaps))),
            scheduler: Scheduler::new(pool, recorder, scrambler),
            costs: ViewCosts::new(),
            retired_updates: 0,
        }
    }

    /// Runs one sweep over the operators, and returns how soon another is due, unless it can wait for a message.
    fn work(&mut self, report: &dyn Fn(EngineReport)) -> Option<Duration> {
        self.multiplexer.receive();
        self.review_costs();
        self.scheduler.sweep(self.now);
        self.multiplexer.send();
        if self.is_leaping() {
            self.advance_clock();
        }
        self.acknowledge_imports();
        self.indexes.publish();
        self.snapshots.advance(&self.graph, self.index, report);
        self.scheduler.next_sweep_in(self.now)
    }

    fn execute(&mut self, command: WorkerCommand, context: &EngineContext) {
        match command {
            WorkerCommand::Tick { time, rows } => self.tick(time, rows),
            WorkerCommand::Install(installation) => self.install(*installation),
            WorkerCommand::Backfill(slices) => self.apply_slices(slices),
            WorkerCommand::Drop { tables, views } => self.remove(&tables, views),
            WorkerCommand::Checkpoint { views, fallback } => {
                self.advance_backfills(self.now.next());
                let (backfills, pinned) = self.backfills_to_save();
                let nodes = self.graph.reachable(self.roots(views.iter().filter_map(|view| self.views.get(view))));
                let stateful = nodes.into_iter().filter_map(|id| Some((id, self.nodes.get(&id)?)));
                self.snapshots.checkpoint(self.now, stateful, backfills, pinned, fallback);
            }
            WorkerCommand::PartialCheckpoint { views } => {
                let selected = views.iter().filter_map(|view| self.views.get(view)).flat_map(|(plan, _)| plan.nodes());
                let stored = self.tables.values().map(|(node, _)| *node).chain(self.indexes.nodes());
                let nodes = self.graph.reachable(stored.chain(selected)).into_iter();
                self.snapshots.partial_checkpoint(self.now, nodes.map(|id| (id, &self.nodes[&id])));
            }
            WorkerCommand::Restore => {
                let state = lock(&context.restored).remove(&self.index).expect("each worker has a state");
                self.restored = state.traces.into_iter().collect();
            }
            WorkerCommand::Arrived(arrivals) => arrivals.into_iter().for_each(|arrival| self.arrive(arrival)),
            WorkerCommand::Echo(marker) => {
                marker.into_iter().for_each(|(lane, marker)| self.events.borrow_mut().restore(lane, marker))
            }
        }
    }

    fn tick(&mut self, time: CommitTime, mut rows: BTreeMap<TableId, Chunk>) {
        assert!(time >= self.clock.frontier(), "a tick at {time} came after one at {}", self.now);
        self.report_backfills();
        self.advance_backfills(time);
        self.release_former_sources();
        self.note_gap_before(time);
        self.now = time;
        self.indexes.tick(time);
        self.announce(CollectorEvent::Tick(time));
        let pool = self.scheduler.pool();
        self.clock.send(time, &pool.hold(Chunk::empty(&[])));
        for (table, (node, sent)) in &self.tables {
            // A table steps even if it is sent no rows, since some of its rows may expire.
            let rows = rows.remove(table).unwrap_or_else(|| Chunk::empty(self.graph.layouts(*node)));
            sent.send(time, &pool.hold(rows));
        }
        self.advance_clock();
    }

    /// Drops tables and views, and the nodes that nothing else needs.
    ///
    /// Workers drop a node at different moments. Until they do, the later ones find that its exchange completes no more
    /// times, and a checkpoint that still waits for it is abandoned.
    fn remove(&mut self, tables: &[TableId], views: Vec<ViewId>) {
        for (_, (_, sent)) in self.tables.extract_if(.., |table, _| tables.contains(table)) {
            // The table's input may be in the middle of a leap, which nothing would finish.
            sent.advance_to(self.now.next());
        }
        for view in &views {
            self.costs.remove(*view);
            for sink in self.views.remove(view).into_iter().flat_map(|(_, sinks)| sinks) {
                self.sinks.get(&sink).inspect(|sink| sink.remove(*view));
            }
        }
        self.graph.retain(self.with_followed(self.roots(self.views.values())));
        self.sliced.retain(|&id, _| self.graph.contains(id));
        self.relays.retain(|&id, _| self.graph.contains(id));
        let unused = self.sinks.extract_if(.., |id, sink| match id.purpose {
            Purpose::Pacing | Purpose::Export => !self.graph.contains(id.node),
            Purpose::Changes | Purpose::Content { .. } => sink.is_idle(),
        });
        let sinks: Vec<SinkId> = unused.map(|(id, _)| id).collect();
        let exports = sinks.iter().filter(|sink| sink.purpose == Purpose::Export).map(|sink| sink.node);
        let imports = self.imports.extract_if(.., |&id, _| !self.graph.contains(id)).map(|(id, _)| id);
        let exchanges = exports.chain(imports).collect();
        self.announce(CollectorEvent::Dropped { views, sinks, exchanges });
        for (_, node) in self.nodes.extract_if(.., |&id, _| !self.graph.contains(id)) {
            self.retired_updates += node.running.meter.updates.get();
        }
        self.multiplexer.forget_closed();
        self.note_columns_read();
    }

    /// Tells each join which of its columns are read. No operator has got past `now`, so a join learns of a new reader
    /// before it produces any row for that reader.
    fn note_columns_read(&self) {
        for (join, columns) in self.graph.columns_read_of_joins(self.roots(self.views.values())) {
            self.nodes.get(&join).inspect(|node| node.running.operator().note_columns_read(&columns));
        }
    }

    /// The nodes of the tables, their indexes and `views`, and those that are held or are being backfilled.
    fn roots<'a>(&self, views: impl Iterator<Item = &'a (ViewPlan, Vec<SinkId>)>) -> Vec<NodeId> {
        let selected = views.flat_map(|(plan, _)| plan.selections()).map(|selection| selection.node);
        let held = self.held.iter().copied().chain(self.started_nodes());
        self.tables.values().map(|(node, _)| *node).chain(self.indexes.nodes()).chain(selected).chain(held).collect()
    }

    /// Tells the collector of something that every worker does. Only the first worker's copy is sent.
    fn announce(&self, event: CollectorEvent) {
        if self.index == 0 {
            self.events.borrow_mut().push(event);
        }
    }
}

impl InstalledNode {
    fn outlet(&self) -> &Rc<Outlet> {
        &self.running.outlet
    }

    fn tidy(&self) {
        for arrangement in &self.arrangements {
            arrangement.complete_before(self.outlet().frontier());
            arrangement.tidy();
        }
    }
}
