//! Starts and stops this process's workers, and hands each its part of a command.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Shutdown, TcpStream};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, mpsc};
use std::thread::{self, JoinHandle, Thread};
use std::time::Duration;

use deltaflow_ir::{Node, NodeId, Place};
use deltaflow_model::{Chunk, CommitTime, Op, Table, TableId, ViewId};
use deltaflow_wire::Duplex;
use itertools::Itertools;
use timely::communication::allocator::zero_copy::initialize::{CommsGuard, initialize_networking_from_sockets};
use timely::communication::allocator::{AllocatorBuilder, ProcessBuilder};
use timely::communication::{Allocator, Hooks, WorkerGuards, initialize_from};

use crate::collector::CollectorEvent;
use crate::context::{EngineContext, lock};
use crate::operators::WorkingMemory;
use crate::peer::PeerStream;
use crate::table_input::TableInput;
use crate::wiring::LocalWorkers;
use crate::worker::{self, ProcessEvents, WorkerLinks};
use crate::worker_commands::{CommandPart, Installation, PARTIAL_INSTALL, WorkerCommand, WorkerCommands};
use crate::{
    Command, CrashRecord, EngineReport, HeldNodes, Inbox, Install, MemoryBudget, RescalingState, SavedBackfills,
    TableSizes, TableSketches, TableSnapshots, WorkerState, WorkerStats, collector,
};

/// This process's part of a replica. Dropping it stops the workers, and the other processes see it fail.
///
/// The caller bounds the ticks that the tables have yet to apply. All that follows from those is bounded in here.
pub struct Engine {
    /// The index of the first worker of this process.
    first_worker: usize,
    shared: Arc<EngineContext>,
    /// The channels to the workers, if the first of them is in this process.
    commands: Option<WorkerCommands>,
    /// The channel to the collector, if the first worker is in this process.
    events: Option<Arc<mpsc::Sender<Vec<CollectorEvent>>>>,
    /// The number of workers in the whole replica.
    workers: usize,
    tables: BTreeMap<TableId, Arc<Table>>,
    /// The nodes that have state in a checkpoint from a different number of workers. The first install takes them.
    rescaled_nodes: Option<BTreeSet<NodeId>>,
    /// The sliced backfills of the checkpoint that was restored. The first install takes them.
    resumed: SavedBackfills,
    /// The nodes that the last install to name any has held.
    held: HeldNodes,
    /// The number of installs so far.
    installs: u64,
    threads: Option<WorkerGuards<()>>,
    collector: Option<JoinHandle<()>>,
    sockets: Vec<TcpStream>,
    network: Option<CommsGuard>,
}

/// A process's position in its replica, and the resources that it has.
pub struct Shape {
    /// The shard that the replica computes, and how the work is divided among shards.
    pub place: Place,
    /// How many workers each process has.
    pub threads: usize,
    /// The memory budget that all the arrangements of this process share.
    pub memory: Arc<MemoryBudget>,
    /// The index of this process in its replica.
    pub process: usize,
    /// A connection to each process of the replica, and `None` in place of this one.
    pub peers: Vec<Option<Duplex>>,
    /// Where the process learns which operators it must start without, if it is to learn that.
    pub crash_record: Option<Arc<CrashRecord>>,
    /// The time that a worker should spend on one slice of all the backfills together. A checkpoint waits that long.
    pub slice_work: Duration,
    /// Tests set this to have every time reach each operator in small pieces, in an order that follows from the seed.
    pub scramble_seed: Option<u64>,
    /// The sizes of the parts of key tables, which tests make tiny.
    pub key_tables: TableSizes,
}

impl Shape {
    /// A replica of one process, which keeps everything in memory.
    pub fn alone(threads: usize) -> Self {
        Self {
            place: Place::default(),
            threads,
            memory: MemoryBudget::unbounded(),
            process: 0,
            peers: vec![None],
            crash_record: None,
            slice_work: Duration::ZERO,
            scramble_seed: None,
            key_tables: TableSizes::USUAL,
        }
    }
}

impl Engine {
    /// Starts the workers of this process.
    ///
    /// `restored` is empty, or has a state for each worker of this process, from the checkpoint that every process of
    /// the replica restores. `report` is called on the engine's threads, and must not block them.
    pub fn start(
        shape: Shape,
        restored: Vec<WorkerState>,
        report: impl Fn(EngineReport) + Send + Sync + 'static,
    ) -> Self {
        assert!(restored.is_empty() || restored.len() == shape.threads, "each worker restores, or none does");
        let first_worker = shape.process * shape.threads;
        let workers = shape.threads * shape.peers.len();
        let shared = Arc::new(EngineContext {
            sent_before: Default::default(),
            place: shape.place,
            threads: shape.threads,
            local_workers: Arc::new(LocalWorkers::new(first_worker..first_worker + shape.threads)),
            events: ProcessEvents::new(shape.threads).into(),
            slice_work: shape.slice_work,
            scramble_seed: shape.scramble_seed,
            key_tables: shape.key_tables,
            stopping: false.into(),
            memory: Arc::clone(&shape.memory),
            working_memory: WorkingMemory::new(&shape.memory),
            crash_record: shape.crash_record.clone(),
            stats: Mutex::default(),
            restored: Mutex::default(),
            sketches: TableSketches::default(),
            snapshots: TableSnapshots::new(first_worker..first_worker + shape.threads, shape.place.workers(workers)),
            report: Box::new(report),
        });
        let mut engine = Self {
            shared,
            commands: None,
            first_worker,
            workers,
            events: None,
            tables: BTreeMap::new(),
            rescaled_nodes: restored.first().and_then(|state| state.rescaling.as_ref()).map(RescalingState::nodes),
            resumed: restored.first().map(|state| state.backfills.clone()).unwrap_or_default(),
            held: HeldNodes::default(),
            installs: 0,
            threads: None,
            collector: None,
            sockets: Vec::new(),
            network: None,
        };
        let allocators = engine.connect(shape).unwrap_or_else(|error| {
            (engine.shared.report)(EngineReport::Failed(format!(
                "cannot use the connections to the replica's peers: {error}"
            )));
            Vec::new()
        });

        let links = Mutex::new(if first_worker == 0 { engine.lead() } else { BTreeMap::new() });
        let shared = Arc::clone(&engine.shared);
        lock(&shared.restored).extend((first_worker..).map(|worker| (0, worker)).zip(restored));
        let work = move |allocator: Allocator| {
            let links = lock(&links).remove(&allocator.index());
            shared.guard(|| worker::run(allocator, links, &shared));
        };
        engine.threads =
            Some(initialize_from(allocators, Box::new(()), work).expect("the system has threads to spare"));
        engine.shared.local_workers.threads.get_or_init(|| engine.threads().cloned().collect());
        engine
    }

    /// Queues `command` and returns at once. Only the replica's first process may call this.
    pub fn send(&mut self, command: Command) {
        let parts = match command {
            Command::Tick { time, batches } => self.route_batches(time, batches),
            Command::Install(install) => vec![CommandPart::Install(Box::new(self.prepare(*install))); self.workers],
            Command::Backfill(slices) => vec![CommandPart::Backfill(slices); self.workers],
            Command::Purge(purge) => vec![CommandPart::Purge(purge); self.workers],
            Command::Drop { tables, views } => {
                self.tables.retain(|table, _| !tables.contains(table));
                vec![CommandPart::Drop { tables, views }; self.workers]
            }
            Command::Checkpoint { views, fallback } => {
                vec![CommandPart::Checkpoint { views, fallback }; self.workers]
            }
            Command::PartialCheckpoint { views } => vec![CommandPart::PartialCheckpoint { views }; self.workers],
        };
        let commands = parts.into_iter().map(WorkerCommand::Part).collect();
        self.commands.as_ref().expect("this is the replica's first process").send(commands);
    }

    /// The inbox for messages from other shards. In any process but the replica's first, it discards them.
    pub fn inbox(&self) -> Inbox {
        self.events.as_ref().map(|events| Inbox(Arc::downgrade(events))).unwrap_or_default()
    }

    /// The statistics of each worker of this process, which are at most a second old.
    pub fn stats(&self) -> Vec<WorkerStats> {
        lock(&self.shared.stats).values().cloned().collect()
    }

    /// For each view, the time before which this shard has sent all that other shards need for it. The figures are a
    /// fraction of a second old. There are none if there is only one shard, or in any process but the replica's first.
    pub fn sent_before(&self) -> BTreeMap<ViewId, CommitTime> {
        lock(&self.shared.sent_before).clone()
    }

    /// A handle to this process's measurements of the tables, which are updated at every tick.
    pub fn table_sketches(&self) -> TableSketches {
        self.shared.sketches.clone()
    }

    /// A handle to the snapshots of this process's share of the tables' indexes.
    pub fn table_snapshots(&self) -> TableSnapshots {
        self.shared.snapshots.clone()
    }

    /// Leaves this process's states from a partial checkpoint for the install that [restores](Install::restored) it. Every
    /// process but the first must do so beforehand. They are dropped at the next checkpoint, if no such install has come.
    pub fn stage(&self, states: Vec<WorkerState>) {
        assert_eq!(states.len(), self.shared.threads, "each worker has a state in a partial checkpoint");
        lock(&self.shared.restored).extend((self.first_worker..).map(|worker| (PARTIAL_INSTALL, worker)).zip(states));
    }

    /// Shards the graph of an install, and leaves the state that it restores for the workers to take.
    fn prepare(&mut self, install: Install) -> Installation {
        let Install { graph, tables, mut views, indexes, held, opening, restored } = install;
        let number = self.installs;
        self.installs += 1;
        for &table in &tables {
            let Node::Table(table) = graph.node(table) else { panic!("{table} is not a table") };
            self.tables.insert(table.id, Arc::new(table.clone()));
        }
        let is_partial = !restored.is_empty();
        if is_partial {
            self.stage(restored);
        }

        if let Some(held) = held {
            self.held = held;
        }
        let plans = views.iter_mut().map(|(_, plan, _)| plan);
        let mut graph = deltaflow_plan::shard_graph(self.shared.place.sharding, graph, plans);
        graph.import(&self.held.graph, self.held.nodes.iter().copied().chain(self.held.sliced_roots()));
        let rescaling_routes = |saved: BTreeSet<_>| {
            deltaflow_plan::rescaling_routes(&graph).into_iter().filter(move |(node, _)| saved.contains(node))
        };
        Installation {
            number,
            is_partial,
            tables,
            indexes,
            opening: views.first().map_or(opening, |&(.., opening)| opening),
            views,
            held: self.held.nodes.clone(),
            backfilling: self.held.backfilling.clone(),
            sliced: self.held.sliced.clone(),
            resumed: std::mem::take(&mut self.resumed),
            rescaling_routes: self.rescaled_nodes.take().into_iter().flat_map(rescaling_routes).collect(),
            graph: Arc::new(graph),
        }
    }

    /// Gives each worker its rows of each table, in the order in which they were sent. Rows of other shards are left
    /// out.
    fn route_batches(&self, time: CommitTime, batches: Vec<(TableId, Op, Chunk)>) -> Vec<CommandPart> {
        let mut shares = vec![Vec::new(); self.workers];
        for (id, batches) in batches.into_iter().map(|(id, op, rows)| (id, (op, rows))).into_group_map() {
            let Some(table) = self.tables.get(&id) else { continue };
            let batches = Vec::from_iter(batches.into_iter().map(|(op, rows)| table.changes_of(op, rows)));
            let inputs = TableInput::divide(table, &batches, self.shared.place, self.workers);
            shares.iter_mut().zip(inputs).for_each(|(share, input)| share.push((id, input)));
        }
        shares.into_iter().map(|batches| CommandPart::Tick { time, batches }).collect()
    }

    /// Sets up timely's channels among this process's workers, and to the replica's other processes.
    fn connect(&mut self, Shape { threads, process, peers, .. }: Shape) -> std::io::Result<Vec<AllocatorBuilder>> {
        let hooks = Hooks::default();
        let local = ProcessBuilder::new_typed_vector(threads, hooks.refill.clone(), None);
        if peers.len() == 1 {
            return Ok(local.into_iter().map(AllocatorBuilder::Process).collect());
        }
        for socket in peers.iter().flatten().map(Duplex::socket) {
            socket.set_nodelay(true)?;
            self.sockets.push(socket.try_clone()?);
        }
        let peers = peers.into_iter().map(|peer| peer.map(PeerStream)).collect();
        let (allocators, network) = initialize_networking_from_sockets(local, peers, process, threads, hooks)?;
        self.network = Some(network);
        Ok(allocators.into_iter().map(AllocatorBuilder::Tcp).collect())
    }

    /// Starts the collector, and returns each local worker's channels to it and from this engine.
    fn lead(&mut self) -> BTreeMap<usize, WorkerLinks> {
        let (senders, inboxes): (Vec<_>, Vec<_>) = (0..self.shared.threads).map(|_| mpsc::channel()).unzip();
        let (events, outbox) = mpsc::channel();
        let shared = Arc::clone(&self.shared);
        let workers = self.workers;
        let commands = WorkerCommands { senders: Arc::new(senders.into()), workers: Arc::clone(&shared.local_workers) };
        self.commands = Some(commands.clone());
        let collect = move || shared.guard(|| collector::run(&outbox, workers, commands, &shared));
        let collector = thread::Builder::new().name("collector".into()).spawn(collect);
        self.collector = Some(collector.expect("the system has threads to spare"));
        self.events = Some(Arc::new(events.clone()));
        inboxes.into_iter().map(|inbox| WorkerLinks { inbox, events: events.clone() }).enumerate().collect()
    }

    fn threads(&self) -> impl Iterator<Item = &Thread> {
        self.threads.iter().flat_map(WorkerGuards::guards).map(JoinHandle::thread)
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        self.shared.stopping.store(true, Ordering::Relaxed);
        self.shared.snapshots.close();
        for socket in &self.sockets {
            let _ = socket.shutdown(Shutdown::Both);
        }
        self.threads().for_each(Thread::unpark);
        drop(self.threads.take().map(WorkerGuards::join));
        self.events = None;
        drop(self.collector.take().map(JoinHandle::join));
        // The network threads panic when their sockets close, and dropping their guard propagates that panic.
        let _ = catch_unwind(AssertUnwindSafe(|| drop(self.network.take())));
    }
}
