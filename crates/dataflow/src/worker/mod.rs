//! One worker thread: it carries out orders, runs its dataflows, and gives what time is left to catching up.
//!
//! Invariant: every worker gets the same orders in the same order, and so builds the same dataflows.

mod background;
mod failures;
mod install;
mod mailbox;
mod rescaling;
mod shapes;
mod shard_exchange;
mod sink;
mod stats;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use deltaflow_ir::{Graph, NodeId, Place, Route, ViewPlan};
use deltaflow_model::{Chunk, CommitTime, TableId, ViewId};
use serde::{Deserialize, Serialize};
use timely::communication::Allocator;

use self::background::Background;
use self::mailbox::Mailbox;
use self::shapes::Relay;
use self::sink::Sink;
use crate::arrangement::Arrangement;
use crate::collector::{CollectorEvent, Purpose, SinkId};
use crate::context::EngineContext;
use crate::shard_exchange::Arrival;
use crate::wiring::{Agenda, Network, Outlet, Running, Switchboard};
use crate::{EngineReport, MemoryBudget, Opening, RescalingState, Run, TraceId, WorkerState};

/// How often a worker publishes its statistics, and looks for arrangements to tidy and operators that have failed.
const ROUNDS_EVERY: Duration = Duration::from_millis(800);

/// One worker's part of a [`Command`](crate::Command).
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Order {
    Tick {
        time: CommitTime,
        rows: BTreeMap<TableId, Chunk>,
    },
    Install {
        graph: Arc<Graph>,
        tables: Vec<NodeId>,
        views: Vec<(ViewId, ViewPlan, Opening)>,
        /// All the nodes that are to run although no view reads them.
        held: Vec<NodeId>,
        /// What the new nodes first send between replicas.
        opening: Opening,
        heirs: Heirs,
    },
    Drop {
        tables: Vec<TableId>,
        views: Vec<ViewId>,
    },
    Checkpoint {
        views: Vec<ViewId>,
    },
    /// From other replicas, by way of the collector.
    Arrived(Vec<Arrival>),
}

/// The nodes that take over state from a replica of another size, each with the route to its workers.
pub(crate) type Heirs = BTreeMap<NodeId, Route>;

/// The first worker's ties to the outside.
pub(crate) struct Leader {
    pub(crate) inbox: mpsc::Receiver<Vec<Order>>,
    pub(crate) events: mpsc::Sender<Vec<CollectorEvent>>,
}

struct Worker {
    /// Among the workers of its replica.
    index: usize,
    switchboard: Switchboard,
    /// The time of the last tick.
    now: CommitTime,
    /// Sends an empty chunk at every tick.
    clock: Outlet,
    memory: Arc<MemoryBudget>,
    place: Place,
    /// Of all replicas.
    graph: Graph,
    /// Those that run in this replica.
    nodes: BTreeMap<NodeId, Installed>,
    /// Each table's node, and what is sent to it.
    tables: BTreeMap<TableId, (NodeId, Rc<Outlet>)>,
    /// By the node that each feeds.
    relays: BTreeMap<NodeId, Relay>,
    /// What other replicas send to a node.
    imports: BTreeMap<NodeId, Outlet>,
    views: BTreeMap<ViewId, (ViewPlan, Vec<SinkId>)>,
    /// The nodes that run although no view reads them. See [`HeldNodes`](crate::HeldNodes).
    held: Vec<NodeId>,
    sinks: BTreeMap<SinkId, Sink>,
    agenda: Agenda,
    background: Background,
    /// State from a checkpoint, until the first install claims it.
    restored: BTreeMap<TraceId, Vec<Arc<Run>>>,
    /// Likewise, if the checkpoint was taken with another number of workers.
    rescaling: Option<RescalingState>,
    installs: u64,
    /// For the collector, until the mailbox takes them.
    events: Rc<RefCell<Vec<CollectorEvent>>>,
    /// The updates that nodes took in before they were dropped.
    retired_updates: u64,
}

/// A node that is running.
struct Installed {
    running: Running,
    arrangements: Vec<Arrangement>,
    opening: CommitTime,
}

pub(crate) fn run(allocator: Allocator, leader: Option<Leader>, state: WorkerState, shared: &EngineContext) {
    let (index, mut network) = (allocator.index(), Network::new(allocator));
    let mut mailbox = Mailbox::new(&mut network, leader);
    let mut worker = Worker::new(index, Switchboard::new(index, network.channel()), shared, state);
    let mut next_rounds = Instant::now();

    while !shared.stopping.load(Ordering::Relaxed) {
        while let Some(order) = mailbox.next() {
            worker.obey(order);
        }
        let has_more = worker.work(&shared.report);
        if Instant::now() >= next_rounds {
            next_rounds = Instant::now() + ROUNDS_EVERY;
            shared.publish(stats::gather(&worker));
            worker.nodes.values().flat_map(|node| &node.arrangements).for_each(Arrangement::tidy);
            worker.report_failures();
        }
        mailbox.post(worker.events.take());
        network.turn(if has_more { Duration::ZERO } else { ROUNDS_EVERY });
    }
}

impl Worker {
    fn new(index: usize, switchboard: Switchboard, shared: &EngineContext, state: WorkerState) -> Self {
        Self {
            index,
            switchboard,
            now: CommitTime::default(),
            clock: Outlet::default(),
            memory: Arc::clone(&shared.memory),
            place: shared.place,
            graph: Graph::default(),
            nodes: BTreeMap::new(),
            tables: BTreeMap::new(),
            relays: BTreeMap::new(),
            imports: BTreeMap::new(),
            views: BTreeMap::new(),
            held: Vec::new(),
            sinks: BTreeMap::new(),
            background: Background::default(),
            restored: state.traces.into_iter().collect(),
            rescaling: state.rescaling,
            installs: 0,
            events: Rc::default(),
            agenda: Agenda::default(),
            retired_updates: 0,
        }
    }

    /// Says whether there is more to do at once.
    fn work(&mut self, report: &dyn Fn(EngineReport)) -> bool {
        self.switchboard.receive();
        self.agenda.sweep(self.now);
        self.switchboard.send();
        let has_more = self.background.work(&self.graph, self.index, report);
        has_more || self.agenda.has_work()
    }

    fn obey(&mut self, order: Order) {
        match order {
            Order::Tick { time, rows } => self.tick(time, rows),
            Order::Install { graph, tables, views, held, opening, heirs } => {
                self.held = held;
                self.install(&graph, &tables, views, opening, &heirs);
            }
            Order::Drop { tables, views } => self.remove(&tables, views),
            Order::Checkpoint { views } => {
                let nodes = self.graph.reachable(self.roots(views.iter().filter_map(|view| self.views.get(view))));
                let stateful = nodes.into_iter().filter_map(|id| Some((id, self.nodes.get(&id)?)));
                self.background.checkpoint(self.now, stateful);
            }
            Order::Arrived(arrivals) => arrivals.into_iter().for_each(|arrival| self.arrive(arrival)),
        }
    }

    fn tick(&mut self, time: CommitTime, mut rows: BTreeMap<TableId, Chunk>) {
        assert!(time >= self.clock.frontier(), "a tick at {time} came after one at {}", self.now);
        self.now = time;
        self.announce(CollectorEvent::Tick(time));
        self.clock.send(time, &Chunk::empty(&[]));
        self.clock.advance_to(time.next());
        for (table, (node, sent)) in &self.tables {
            // Even with no rows, since some may expire.
            sent.send(time, &rows.remove(table).unwrap_or_else(|| Chunk::empty(self.graph.layouts(*node))));
            sent.advance_to(time.next());
        }
    }

    /// Workers drop a node at different moments. Until they do, the later ones find that its exchange completes no more
    /// times, and a checkpoint that still waits for it is abandoned.
    fn remove(&mut self, tables: &[TableId], views: Vec<ViewId>) {
        self.tables.retain(|table, _| !tables.contains(table));
        for view in &views {
            for sink in self.views.remove(view).into_iter().flat_map(|(_, sinks)| sinks) {
                self.sinks.get(&sink).inspect(|sink| sink.remove(*view));
            }
        }
        self.graph.retain(self.with_followed(self.roots(self.views.values())));
        self.relays.retain(|&id, _| self.graph.contains(id));
        let unused = self.sinks.extract_if(.., |id, sink| match id.purpose {
            Purpose::Pacing | Purpose::Export => !self.graph.contains(id.node),
            Purpose::Changes | Purpose::Content { .. } => sink.is_idle(),
        });
        let sinks: Vec<SinkId> = unused.map(|(id, _)| id).collect();
        let exports = sinks.iter().filter(|sink| sink.purpose == Purpose::Export).map(|sink| sink.node);
        let imports = self.imports.extract_if(.., |&id, _| !self.graph.contains(id)).map(|(id, _)| id);
        let crossings = exports.chain(imports).collect();
        self.announce(CollectorEvent::Dropped { views, sinks, exchanges: crossings });
        for (_, node) in self.nodes.extract_if(.., |&id, _| !self.graph.contains(id)) {
            self.retired_updates += node.running.meter.updates.get();
        }
        self.switchboard.forget_closed();
        self.note_columns_read();
    }

    /// No operator has got past `now`, so this is in time for a node that was just installed.
    fn note_columns_read(&self) {
        for (join, columns) in self.graph.columns_read_of_joins(self.roots(self.views.values())) {
            self.nodes.get(&join).inspect(|node| node.running.operator().note_columns_read(&columns));
        }
    }

    /// The nodes of the tables and of `views`, and those that are held.
    fn roots<'a>(&self, views: impl Iterator<Item = &'a (ViewPlan, Vec<SinkId>)>) -> Vec<NodeId> {
        let selected = views.flat_map(|(plan, _)| plan.selections()).map(|selection| selection.node);
        self.tables.values().map(|(node, _)| *node).chain(selected).chain(self.held.iter().copied()).collect()
    }

    /// Tells the collector of something that every worker does.
    fn announce(&self, event: CollectorEvent) {
        if self.index == 0 {
            self.events.borrow_mut().push(event);
        }
    }
}

impl Installed {
    fn outlet(&self) -> &Rc<Outlet> {
        &self.running.outlet
    }
}
