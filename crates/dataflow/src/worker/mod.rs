//! One worker thread: it executes commands, and runs its operators.
//!
//! Invariant: every worker gets the same commands in the same order, and so builds the same dataflows.

mod clock;
mod combiner;
mod costs;
mod erasure;
mod failures;
mod imports;
mod indexes;
mod install;
mod key_groups;
mod mailbox;
mod node;
mod purges;
mod rescaling;
mod restored;
mod running;
mod sink;
mod slice_pace;
mod slice_proposals;
mod sliced_scan;
mod slices;
mod snapshots;
mod stats;
mod tables;
mod views;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use deltaflow_allocator::ThreadCache;
use deltaflow_ir::{NodeId, Slice};
use deltaflow_model::{Chunk, CommitTime, TableId, ViewId};
use timely::communication::Allocator;

use self::clock::WorkerClock;
use self::imports::WorkerImports;
use self::indexes::WorkerIndexes;
use self::install::Installer;
use self::mailbox::Mailbox;
pub(crate) use self::mailbox::{ProcessEvents, WorkerLinks};
use self::node::InstalledNode;
use self::restored::RestoredState;
use self::running::RunningGraph;
use self::slices::SlicedBackfills;
use self::tables::WorkerTables;
use self::views::WorkerViews;
use crate::Opening;
use crate::collector::{CollectorEvent, Purpose, SinkId};
use crate::context::{EngineContext, lock};
use crate::table_input::TableInput;
use crate::wiring::Network;
use crate::worker_commands::{CommandPart, Installation, PARTIAL_INSTALL, WorkerCommand};

/// How often a worker publishes its statistics, and looks for arrangements to tidy and operators that have failed.
const MAINTENANCE_EVERY: Duration = Duration::from_millis(800);

/// Hands each command to the parts that it concerns. Those know each other only through their arguments.
struct Worker<'a> {
    context: &'a EngineContext,
    running: RunningGraph,
    clock: WorkerClock,
    tables: WorkerTables,
    indexes: WorkerIndexes,
    imports: WorkerImports,
    views: WorkerViews,
    backfills: SlicedBackfills,
    /// The nodes that run although no view reads them. See [`HeldNodes`](crate::HeldNodes).
    held: Vec<NodeId>,
}

/// Runs a worker on the calling thread until the engine stops.
pub(crate) fn run(allocator: Allocator, links: Option<WorkerLinks>, context: &EngineContext) {
    let _thread_cache = ThreadCache::enable(context.memory.budget_bytes());
    let index = allocator.index();
    let mut network = Network::new(allocator);
    let mut mailbox = Mailbox::new(index, &mut network, links, context);
    let mut worker = Worker::new(index, &mut network, context);
    let mut next_maintenance = Instant::now();
    let started = Instant::now();

    while !context.stopping.load(Ordering::Relaxed) {
        while let Some(command) = mailbox.next() {
            worker.execute(command);
        }
        let next_sweep_in = context.memory.long_rows.work(|| worker.work());
        if Instant::now() >= next_maintenance {
            next_maintenance = Instant::now() + MAINTENANCE_EVERY;
            worker.maintain(started.elapsed());
        }
        mailbox.post(&mut worker.running.events.borrow_mut());
        network.poll(next_sweep_in.unwrap_or(MAINTENANCE_EVERY));
    }
}

impl<'a> Worker<'a> {
    fn new(index: usize, network: &mut Network, context: &'a EngineContext) -> Self {
        let clock = WorkerClock::default();
        Self {
            context,
            running: RunningGraph::new(index, network, context, &clock.gaps),
            clock,
            tables: WorkerTables::default(),
            indexes: WorkerIndexes::new(index, context.snapshots.clone()),
            imports: WorkerImports::default(),
            views: WorkerViews::new(),
            backfills: SlicedBackfills::default(),
            held: Vec::new(),
        }
    }

    /// Runs one sweep over the operators, and returns how soon another is due, unless it can wait for a message.
    fn work(&mut self) -> Option<Duration> {
        let running = &mut self.running;
        running.multiplexer.receive();
        self.views.costs.review(running, &self.tables, &self.indexes);
        running.scheduler.sweep(running.now);
        running.multiplexer.send();
        if self.clock.is_leaping() {
            self.clock.advance(running, &self.tables);
        }
        self.imports.acknowledge(running);
        self.indexes.publish();
        running.snapshots.advance(&running.graph, running.index, &self.context.report);
        running.scheduler.next_sweep_in(running.now)
    }

    /// Publishes statistics, tidies arrangements and reports the operators that have failed.
    fn maintain(&mut self, uptime: Duration) {
        let running = &mut self.running;
        self.context.publish(stats::gather(running, &self.backfills, &self.views, uptime));
        running.nodes.values().for_each(InstalledNode::tidy);
        self.context.snapshots.release_held_import(running.index, Instant::now());
        self.tables.purges.erasure.advance(running);
        running.scheduler.wake_all();
        failures::report(running, &self.tables, &self.indexes, &self.views, &self.backfills.wanted);
        let nodes = running.nodes.values().map(|node| &node.running);
        let operators = nodes.chain(running.sinks.values().map(|sink| &sink.running));
        running.scheduler.recorder.note_frontier(|| operators.map(|operator| operator.outlet.frontier()).min());
    }

    fn execute(&mut self, command: WorkerCommand) {
        match command {
            WorkerCommand::Part(part) => self.execute_part(part),
            WorkerCommand::Arrived(arrivals) => {
                arrivals.into_iter().for_each(|arrival| self.imports.arrive(&self.running, arrival))
            }
            WorkerCommand::Echo(marker) => {
                marker.into_iter().for_each(|(lane, marker)| self.running.events.borrow_mut().restore(lane, marker))
            }
        }
    }

    fn execute_part(&mut self, part: CommandPart) {
        match part {
            CommandPart::Tick { time, batches } => self.tick(time, batches),
            CommandPart::Install(installation) => self.install(*installation),
            CommandPart::Backfill(slices) => slices.into_iter().for_each(|slice| self.apply_slice(slice)),
            CommandPart::Purge(purge) => self.tables.purges.note(purge),
            CommandPart::Drop { tables, views } => self.remove(&tables, views),
            CommandPart::Checkpoint { views, fallback } => self.checkpoint(&views, fallback),
            CommandPart::PartialCheckpoint { views } => {
                let nodes = self.running.graph.reachable(self.stored_nodes().chain(self.views.nodes_of(&views)));
                let nodes = nodes.into_iter().map(|id| (id, &self.running.nodes[&id]));
                self.running.snapshots.partial_checkpoint(self.running.now, nodes);
            }
        }
    }

    fn tick(&mut self, time: CommitTime, rows: Vec<(TableId, TableInput)>) {
        let rows = rows.into_iter().filter_map(|(table, input)| Some((table, Option::<Chunk>::from(input)?))).collect();
        self.backfills.report(&self.running, self.context.slice_work);
        self.backfills.advance_to(time);
        self.tables.release_former_sources();
        self.indexes.tick(time);
        let rows = self.tables.retract_purged_rows(&mut self.running, time, rows);
        self.clock.tick(&mut self.running, &self.tables, time, rows);
    }

    /// Starts the nodes that the installation's tables, indexes and views need and that are not running yet.
    fn install(&mut self, installation: Installation) {
        let Installation {
            number,
            is_partial,
            graph,
            tables,
            indexes,
            views,
            held,
            backfilling,
            sliced,
            resumed,
            opening,
            rescaling_routes,
        } = installation;
        let state = lock(&self.context.restored)
            .remove(&(if is_partial { PARTIAL_INSTALL } else { number }, self.running.index));
        assert!(state.is_some() || !is_partial, "every process has its part of a partial checkpoint");
        let mut restored = RestoredState::new(state.unwrap_or_default(), rescaling_routes);
        self.held = held;
        self.backfills.want(&self.running, &graph, backfilling, sliced);
        let resumed = self.backfills.resume(&self.running, resumed, &mut restored);

        let selected = views.iter().flat_map(|(_, plan, _)| plan.nodes());
        let indexed = indexes.iter().flat_map(BTreeMap::values);
        let needed = Vec::from_iter(selected.chain(self.held.iter().chain(indexed).copied()));
        self.backfills.finish(&mut self.running, &graph.reachable(needed.iter().copied()));
        // Tables come first, since their older versions are fed from them.
        let nodes = graph.reachable(resumed.into_iter().chain(needed).chain(tables.iter().copied()));
        self.installer(restored, opening).start(&graph, nodes);
        tables.into_iter().for_each(|table| self.tables.promote(&mut self.running, self.context, table));

        let running = &mut self.running;
        indexes.into_iter().for_each(|indexes| self.indexes.set(indexes, &running.graph, &running.nodes, running.now));
        let ids = views.iter().map(|&(view, ..)| view).collect();
        views.into_iter().for_each(|view| self.views.add(running, &self.backfills, number, view));
        self.views.note_backfills(ids, &std::mem::take(&mut running.scan_progress));
        self.note_columns_read();
    }

    /// Applies a `slice` at the time of the last tick. It is ignored if its node is not wanted, or needs none.
    fn apply_slice(&mut self, slice: Slice) {
        if !self.backfills.takes_slices(slice.node) {
            return;
        }
        if !self.running.graph.contains(slice.node) {
            let graph = Arc::clone(&self.backfills.wanted.graph);
            let nodes = self.backfills.begin(&mut self.running, slice.node);
            self.installer(RestoredState::default(), Opening::Content).start(&graph, nodes);
            self.note_columns_read();
        }
        self.backfills.apply(&mut self.running, slice);
    }

    fn installer(&mut self, restored: RestoredState, opening: Opening) -> Installer<'_> {
        let Self { context, running, clock, tables, imports, backfills, .. } = self;
        Installer { context, running, clock, tables, imports, backfills, restored, opening }
    }

    fn checkpoint(&mut self, views: &[ViewId], fallback: CommitTime) {
        lock(&self.context.restored).remove(&(PARTIAL_INSTALL, self.running.index));
        self.backfills.advance_to(self.running.now.next());
        let (backfills, pinned) = self.backfills.to_save(&self.running);
        let nodes = self.running.graph.reachable(self.roots(views));
        let stateful = nodes.into_iter().filter_map(|id| Some((id, self.running.nodes.get(&id)?)));
        self.running.snapshots.checkpoint(self.running.now, stateful, backfills, pinned, fallback);
    }

    /// Drops tables and views, and the nodes that nothing else needs.
    ///
    /// Workers drop a node at different moments. Until they do, the later ones find that its exchange completes no more
    /// times, and a checkpoint that still waits for it is abandoned.
    fn remove(&mut self, tables: &[TableId], views: Vec<ViewId>) {
        self.tables.remove(tables, self.running.now);
        views.iter().for_each(|&view| self.views.remove(&self.running, view));
        let roots = self.tables.with_followed(&self.running, self.roots(self.views.installed.keys()));
        let RunningGraph { graph, sinks, .. } = &mut self.running;
        graph.retain(roots);
        self.backfills.sliced.retain(|&id, _| graph.contains(id));
        self.tables.relays.retain(|&id, _| graph.contains(id));
        let unused = sinks.extract_if(.., |id, sink| match id.purpose {
            Purpose::Pacing | Purpose::Export => !graph.contains(id.node),
            Purpose::Changes | Purpose::Content { .. } => sink.is_idle(),
        });
        let sinks: Vec<SinkId> = unused.map(|(id, _)| id).collect();
        let exports = sinks.iter().filter(|sink| sink.purpose == Purpose::Export).map(|sink| sink.node);
        let exchanges = exports.chain(self.imports.close_unused(graph)).collect();
        self.running.announce(CollectorEvent::Dropped { views, sinks, exchanges });
        self.running.stop_unused_nodes();
        self.note_columns_read();
    }

    /// Tells each join which of its columns are read. No operator has got past `now`, so a join learns of a new reader
    /// before it produces any row for that reader.
    fn note_columns_read(&self) {
        for (join, columns) in self.running.graph.columns_read_of_joins(self.roots(self.views.installed.keys())) {
            self.running.nodes.get(&join).inspect(|node| node.running.operator().note_columns_read(&columns));
        }
    }

    /// The nodes of the tables and of their indexes.
    fn stored_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.tables.nodes().chain(self.indexes.nodes())
    }

    /// The nodes of the tables, their indexes and `views`, and those that are held or are being backfilled.
    fn roots<'v>(&self, views: impl IntoIterator<Item = &'v ViewId>) -> Vec<NodeId> {
        let held = self.held.iter().copied().chain(self.backfills.started_nodes(&self.running));
        self.stored_nodes().chain(self.views.nodes_of(views)).chain(held).collect()
    }
}
