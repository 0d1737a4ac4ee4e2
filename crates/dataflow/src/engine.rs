//! Starts and stops this process's workers, and hands each its part of a command.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Shutdown, TcpStream};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, mpsc};
use std::thread::{self, JoinHandle, Thread};
use std::time::Duration;

use deltaflow_ir::{Among, Node, NodeId, Place, Route, TableIndex};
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
use crate::worker::{self, FirstWorkerLinks, Installation, WorkerCommand};
use crate::worker_commands::WorkerCommands;
use crate::{
    Command, CrashRecord, EngineReport, HeldNodes, Inbox, MemoryBudget, Opening, RescalingState, SavedBackfills,
    TableSketches, TableSnapshots, WorkerState, WorkerStats, collector,
};

/// This process's part of a replica. Dropping it stops the workers, and the other processes see it fail.
///
/// The caller bounds the ticks that the tables have yet to apply. All that follows from those is bounded in here.
pub struct Engine {
    shared: Arc<EngineContext>,
    /// The channel to the first worker, if that worker is in this process.
    commands: Option<WorkerCommands>,
    /// The channel to the collector, if the first worker is in this process.
    events: Option<Arc<mpsc::Sender<Vec<CollectorEvent>>>>,
    /// The number of workers in the whole replica.
    workers: usize,
    tables: BTreeMap<TableId, Table>,
    /// The nodes that have state in a checkpoint from a different number of workers. The first install takes them.
    rescaled_nodes: Option<BTreeSet<NodeId>>,
    /// The sliced backfills of the checkpoint that was restored. The first install takes them.
    resumed: SavedBackfills,
    /// The arguments of the last [`Command::Hold`].
    held: (HeldNodes, Opening),
    /// The argument of a [`Command::Index`] that the next install takes.
    indexes: Option<BTreeMap<TableIndex, NodeId>>,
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
            slice_work: shape.slice_work,
            scramble_seed: shape.scramble_seed,
            stopping: false.into(),
            memory: Arc::clone(&shape.memory),
            working_memory: WorkingMemory::new(&shape.memory),
            crash_record: shape.crash_record.clone(),
            stats: Mutex::default(),
            restored: Mutex::default(),
            sketches: TableSketches::default(),
            snapshots: TableSnapshots::new(first_worker..first_worker + shape.threads, workers),
            report: Box::new(report),
        });
        let mut engine = Self {
            shared,
            commands: None,
            workers,
            events: None,
            tables: BTreeMap::new(),
            rescaled_nodes: restored.first().and_then(|state| state.rescaling.as_ref()).map(RescalingState::nodes),
            resumed: restored.first().map(|state| state.backfills.clone()).unwrap_or_default(),
            held: (HeldNodes::default(), Opening::Content),
            indexes: None,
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

        let leader = (first_worker == 0).then(|| engine.lead());
        let shared = Arc::clone(&engine.shared);
        let leader = Mutex::new(leader);
        let restored = Mutex::new((first_worker..).zip(restored).collect::<BTreeMap<_, _>>());
        let work = move |allocator: Allocator| {
            let leader = lock(&leader).take_if(|_| allocator.index() == 0);
            let state = lock(&restored).remove(&allocator.index()).unwrap_or_default();
            shared.guard(|| worker::run(allocator, leader, state, &shared));
        };
        engine.threads =
            Some(initialize_from(allocators, Box::new(()), work).expect("the system has threads to spare"));
        if let (Some(commands), Some(first)) = (&engine.commands, engine.threads().next()) {
            commands.first_worker.get_or_init(|| first.clone());
        }
        engine
    }

    /// Queues `command` and returns at once. Only the replica's first process may call this.
    pub fn send(&mut self, command: Command) {
        let commands = match command {
            Command::Tick { time, batches } => self.route_batches(time, batches),
            Command::Install { graph, tables, mut views } => {
                for &table in &tables {
                    let Node::Table(table) = graph.node(table) else { panic!("{table} is not a table") };
                    self.tables.insert(table.id, table.clone());
                }
                let mut graph = deltaflow_plan::shard_graph(
                    self.shared.place.sharding,
                    graph,
                    views.iter_mut().map(|(_, plan, _)| plan),
                );
                let (held, held_opening) = &self.held;
                graph.import(&held.graph, held.nodes.iter().copied().chain(held.sliced_roots()));
                let opening = views.first().map_or(*held_opening, |&(.., opening)| opening);
                let backfilling = held.backfilling.clone();
                let sliced = held.sliced.clone();
                let held = held.nodes.clone();
                let resumed = std::mem::take(&mut self.resumed);
                let rescaling_routes = |saved: BTreeSet<_>| {
                    deltaflow_plan::rescaling_routes(&graph).into_iter().filter(move |(node, _)| saved.contains(node))
                };
                let rescaling_routes = self.rescaled_nodes.take().into_iter().flat_map(rescaling_routes).collect();
                let graph = Arc::new(graph);
                let installation = Installation {
                    graph,
                    tables,
                    indexes: self.indexes.take(),
                    views,
                    held,
                    backfilling,
                    sliced,
                    resumed,
                    opening,
                    rescaling_routes,
                };
                vec![WorkerCommand::Install(Box::new(installation)); self.workers]
            }
            Command::Backfill(slices) => vec![WorkerCommand::Backfill(slices); self.workers],
            Command::Hold { held, opening } => return self.held = (held, opening),
            Command::Index(indexes) => return self.indexes = Some(indexes),
            Command::Drop { tables, views } => {
                self.tables.retain(|table, _| !tables.contains(table));
                vec![WorkerCommand::Drop { tables, views }; self.workers]
            }
            Command::Checkpoint { views, fallback } => {
                vec![WorkerCommand::Checkpoint { views, fallback }; self.workers]
            }
            Command::PartialCheckpoint { views } => vec![WorkerCommand::PartialCheckpoint { views }; self.workers],
            Command::Restore(states) => {
                assert!(
                    states.len() == self.workers && self.workers == self.shared.threads,
                    "all the workers are here"
                );
                *lock(&self.shared.restored) = states.into_iter().enumerate().collect();
                vec![WorkerCommand::Restore; self.workers]
            }
        };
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

    /// Gives each worker its rows of each table, in the order in which they were sent. Rows of other shards are left
    /// out.
    fn route_batches(&self, time: CommitTime, batches: Vec<(TableId, Op, Chunk)>) -> Vec<WorkerCommand> {
        let signed = |(table, op, rows): (_, _, Chunk)| (table, if op == Op::Delete { rows.negate() } else { rows });
        let mut shares = vec![BTreeMap::new(); self.workers];
        for (id, batches) in batches.into_iter().map(signed).into_group_map() {
            let Some(table) = self.tables.get(&id) else { continue };
            let own = batches.iter().map(|rows| self.shared.place.share_of_table(table, rows)).collect_vec();
            let route = Route::Hash(table.placement());
            for (worker, rows) in route.divide(&Chunk::concat(&own), Among::Workers(self.workers)) {
                shares[worker].insert(id, rows);
            }
        }
        shares.into_iter().map(|rows| WorkerCommand::Tick { time, rows }).collect()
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

    /// Starts the collector, and returns the first worker's channels to it and from this engine.
    fn lead(&mut self) -> FirstWorkerLinks {
        let (sender, inbox) = mpsc::channel();
        let (events, outbox) = mpsc::channel();
        let shared = Arc::clone(&self.shared);
        let workers = self.workers;
        let commands = self.commands.insert(WorkerCommands { sender, first_worker: Arc::default() }).clone();
        let collect = move || shared.guard(|| collector::run(&outbox, workers, commands, &shared));
        let collector = thread::Builder::new().name("collector".into()).spawn(collect);
        self.collector = Some(collector.expect("the system has threads to spare"));
        self.events = Some(Arc::new(events.clone()));
        FirstWorkerLinks { inbox, events }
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
