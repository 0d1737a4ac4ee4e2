//! Turns the output of the sinks into each view's consolidated changes at each tick.
//!
//! The collector also splits the rows of a parameterized plan among its instances. It has a thread of its own, so that
//! the first worker has no more to do than the others.
//!
//! Invariant: a view's changes wait here in [`RowSorter`](crate::RowSorter)s, which spill, so a time may be of any
//! width. No step for one view takes longer than sorting a few megabytes.

mod bulk;
mod event;
mod output;
mod router;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use deltaflow_allocator::ThreadCache;
use deltaflow_model::containment::{self, contain};
use deltaflow_model::{Chunk, CommitTime, Value, ValueRef, ViewId};
use foldhash::HashMap;

use self::bulk::BulkQueue;
pub(crate) use self::event::{CollectorEvent, InstalledView, Purpose, SinkId, SinkLane, Watch};
use self::output::{Completed, PartialChanges};
use self::router::Router;
use crate::context::{EngineContext, lock};
use crate::shard_exchange::ExchangeChannel;
use crate::worker_commands::{WorkerCommand, WorkerCommands};
use crate::{BackfillStatus, EngineReport, OutputSize, RowStore};

/// Rows on their way to another shard take up to this many times their size on a disk: the sender keeps them in its
/// outbox and in a checkpoint, and it receives as much from each of two replicas.
const COPIES_OF_EXCHANGED_ROWS: usize = 4;
/// How often each view's progress in the exchange is published. Its reader looks once a second, and must see a change.
const PUBLISH_EVERY: Duration = Duration::from_millis(200);

struct Collector {
    workers: usize,
    processes: usize,
    commands: WorkerCommands,
    /// The ticks, from the earliest at which some view has yet to be reported.
    ticks: BTreeSet<CommitTime>,
    /// The time of the last [`EngineReport::Applied`].
    applied: Option<CommitTime>,
    sinks: HashMap<SinkId, SinkState>,
    /// The sinks that report the progress of tables.
    table_sinks: BTreeSet<SinkId>,
    /// The views of which this shard computes a part.
    views: HashMap<ViewId, ViewState>,
    /// The views that may have completed a tick since the last report.
    dirty: BTreeSet<ViewId>,
    router: Router,
    /// For each view, the exports that it depends on.
    exports: HashMap<ViewId, Vec<SinkId>>,
    store: RowStore,
    /// The views whose changes at one time are large and have grown since the last report, with their size.
    growing: BTreeMap<ViewId, OutputSize>,
    /// The views that have failed since the last report, and why.
    failed: Vec<(ViewId, String)>,
    /// The status of the sliced backfills at each time that is unreported, and how many workers it covers.
    backfills: BTreeMap<CommitTime, (BackfillStatus, usize)>,
}

#[derive(Default)]
struct SinkState {
    /// The least of `frontiers`.
    frontier: CommitTime,
    /// For each process, the time before which it has sent all its changes.
    frontiers: Vec<CommitTime>,
    /// The changes at times that some worker has yet to finish, while they are few.
    incomplete: BTreeMap<CommitTime, Vec<Chunk>>,
    incomplete_bytes: usize,
    /// Why the sink has lost changes, if it has. It must then never advance.
    failure: Option<String>,
    /// The views that read the sink, by the parameter values of their instance.
    readers: HashMap<Vec<Value>, Vec<SinkReader>>,
}

struct SinkReader {
    view: ViewId,
    holds_errors: bool,
    /// The first time whose changes the view takes. Earlier changes are part of its initial content.
    from: CommitTime,
}

struct ViewState {
    watches: Vec<Watch>,
    /// The times before this have been reported.
    next: CommitTime,
    unreported: BTreeMap<CommitTime, PartialChanges>,
    /// Whether some of the view's changes have been lost. It must then never advance.
    has_failed: bool,
}

/// Runs the collector until every sender of `events` is gone.
pub(crate) fn run(
    events: &mpsc::Receiver<Vec<CollectorEvent>>,
    workers: usize,
    commands: WorkerCommands,
    shared: &EngineContext,
) {
    let _thread_cache = ThreadCache::enable(shared.memory.budget_bytes());
    /// Events come in bursts, and one report serves for a whole burst. The burst of a wide change never ends, so it is
    /// cut off after a tenth of a tick.
    const MAX_BURST: Duration = Duration::from_millis(5);
    let store = RowStore::new(&shared.memory);
    let router = Router::new(shared.place, workers, commands.clone(), &shared.memory);
    let mut collector = Collector {
        workers,
        processes: workers / shared.threads,
        commands,
        ticks: BTreeSet::new(),
        applied: None,
        sinks: HashMap::default(),
        table_sinks: BTreeSet::new(),
        views: HashMap::default(),
        dirty: BTreeSet::new(),
        router,
        exports: HashMap::default(),
        store,
        growing: BTreeMap::new(),
        failed: Vec::new(),
        backfills: BTreeMap::new(),
    };
    let report = &*shared.report;
    let mut bulk = BulkQueue::default();
    let mut timeout = None;
    let mut published = Instant::now();
    loop {
        // Bulk comes first in a pass, so that the other events are reported as soon as they have been handled.
        let began = Instant::now();
        while let Some(event) = (began.elapsed() < MAX_BURST).then(|| bulk.pop()).flatten() {
            collector.handle(event);
            timeout = Some(Duration::ZERO);
        }
        let bulk_took = began.elapsed();

        let first = match events.recv_timeout(timeout.unwrap_or(Duration::MAX)) {
            Err(RecvTimeoutError::Disconnected) => return,
            first => first.ok(),
        };
        let began = Instant::now();
        let more = std::iter::from_fn(|| (began.elapsed() < MAX_BURST).then(|| events.try_recv().ok())?);
        let prompt = first.into_iter().chain(more).flatten().filter_map(|event| bulk.set_aside(event));
        prompt.for_each(|event| collector.handle(event));
        collector.report_views(bulk_took + began.elapsed(), report);
        timeout = collector.router.dispatch(report);
        if !shared.place.is_whole() && published.elapsed() >= PUBLISH_EVERY {
            published = Instant::now();
            *lock(&shared.sent_before) = collector.sent_before();
        }
        collector.report_tables(report);
        let backfills = collector.backfills.extract_if(.., |_, (_, covered)| *covered == workers);
        backfills.for_each(|(_, (status, _))| report(EngineReport::Backfills(status)));
        collector.failed.append(&mut collector.router.outputs.failed);
        if !collector.failed.is_empty() {
            report(EngineReport::ViewsFailed(std::mem::take(&mut collector.failed)));
        }
    }
}

impl Collector {
    fn handle(&mut self, event: CollectorEvent) {
        match event {
            CollectorEvent::Tick(time) => {
                let oldest =
                    self.views.values().map(|view| view.next).chain(self.applied).chain(self.router.oldest()).min();
                self.ticks = self.ticks.split_off(&oldest.unwrap_or_default());
                self.ticks.insert(time);
                self.router.tick(time);
            }
            CollectorEvent::SinkAdded(sink) => {
                self.table_sinks.extend((sink.purpose == Purpose::Pacing).then_some(sink));
                self.sinks.insert(
                    sink,
                    SinkState { frontiers: vec![CommitTime::default(); self.processes], ..SinkState::default() },
                );
            }
            CollectorEvent::Exporting { node, route, round, first } => {
                self.router.add_export(node, route, round, first)
            }
            CollectorEvent::Importing { node, route, senders, first } => {
                self.router.add_import(node, route, senders, first)
            }
            CollectorEvent::Installed(view) => self.install(view),
            CollectorEvent::Backfilling { view, exports } => drop(self.exports.insert(view, exports)),
            CollectorEvent::Backfills(status) => match self.backfills.get_mut(&status.time) {
                Some((merged, covered)) => {
                    merged.merge(status);
                    *covered += 1;
                }
                None => drop(self.backfills.insert(status.time, (status, 1))),
            },
            CollectorEvent::Dropped { views, sinks, exchanges } => {
                views.into_iter().for_each(|view| self.remove(view));
                sinks.iter().for_each(|sink| drop((self.sinks.remove(sink), self.table_sinks.remove(sink))));
                exchanges.into_iter().for_each(|node| self.router.remove(ExchangeChannel::Node(node)));
            }
            CollectorEvent::ImportHasRoom { node, batch } => self.router.acknowledge(node, batch),
            CollectorEvent::Message(message, _permit) => self.router.take(message),
            CollectorEvent::Rows { sink, time, rows, .. } => {
                self.work_for(sink, |collector| collector.hold(sink, time, rows))
            }
            CollectorEvent::Advanced { sink, process, frontier } => {
                self.work_for(sink, |collector| collector.advance(sink, process, frontier));
            }
            CollectorEvent::Marker { worker, lane, marker } => {
                self.commands.send(
                    (0..self.workers)
                        .map(|each| WorkerCommand::Echo((each == worker).then_some((lane, marker))))
                        .collect(),
                );
            }
            CollectorEvent::ViewsFailed(views) => self.failed.extend(views),
        }
    }

    /// Does `work` for one sink. If the work fails, the views that depend on the sink fail, and no others.
    fn work_for(&mut self, id: SinkId, work: impl FnOnce(&mut Self)) {
        let Err(reason) = contain(|| work(self)) else { return };
        let sink = self.sink(id);
        // The frontier may have passed rows that never reached their views, so it is reset.
        sink.frontier = CommitTime::default();
        sink.incomplete.clear();
        sink.failure = Some(reason.clone());
        let views: Vec<ViewId> = match id.purpose {
            Purpose::Pacing => containment::escalate(reason),
            Purpose::Changes | Purpose::Content { .. } => {
                sink.readers.values().flatten().map(|reader| reader.view).collect()
            }
            Purpose::Export => {
                self.router.export(id.node).clear();
                self.exports.iter().filter(|(_, exports)| exports.contains(&id)).map(|(&view, _)| view).collect()
            }
        };
        self.failed.extend(views.into_iter().map(|view| (view, reason.clone())));
    }

    fn install(&mut self, view: InstalledView) {
        let now = *self.ticks.last().expect("the first command is a tick");
        let next = view.opening.first_time(now);
        self.router.add_view(&view, next);
        let InstalledView { id: view, watches, exports, .. } = view;
        for Watch { sink, instance, holds_errors } in &watches {
            let from = if sink.purpose == Purpose::Changes { now.next() } else { now };
            let readers = self.sink(*sink).readers.entry(instance.clone()).or_default();
            readers.push(SinkReader { view, holds_errors: *holds_errors, from });
        }
        let mut needed = watches.iter().map(|watch| &watch.sink).chain(&exports);
        self.failed.extend(needed.find_map(|sink| Some((view, self.sinks[sink].failure.clone()?))));
        self.exports.insert(view, exports);
        if !watches.is_empty() {
            self.views.insert(view, ViewState { watches, next, unreported: BTreeMap::new(), has_failed: false });
        }
    }

    fn remove(&mut self, view: ViewId) {
        self.dirty.remove(&view);
        self.exports.remove(&view);
        self.router.remove(ExchangeChannel::View(view));
        for Watch { sink, instance, .. } in self.views.remove(&view).into_iter().flat_map(|view| view.watches) {
            let instances = &mut self.sink(sink).readers;
            if instances.get_mut(&instance).is_some_and(|readers| {
                readers.retain(|reader| reader.view != view);
                readers.is_empty()
            }) {
                instances.remove(&instance);
            }
        }
    }

    /// Buffers `rows` until their time is complete, so that they are split among their views all at once. If they are
    /// too many for that, they go to their views as they come.
    fn hold(&mut self, id: SinkId, time: CommitTime, rows: Chunk) {
        let Some(sink) = self.sinks.get_mut(&id).filter(|sink| sink.failure.is_none()) else { return };
        if id.purpose == Purpose::Export {
            let sent_bytes = self.router.add_to_export(id.node, time, rows);
            return self.store.check_room(COPIES_OF_EXCHANGED_ROWS * sent_bytes);
        }
        sink.incomplete_bytes += rows.heap_bytes();
        sink.incomplete.entry(time).or_default().push(rows);
        if sink.incomplete_bytes > self.store.small_bytes() {
            self.distribute(id, CommitTime::END);
        }
    }

    /// Advances one process's frontier, and hands the rows of each time that all workers have passed to their views.
    ///
    /// Events may still arrive from a sink that was dropped. If the sink has been added again since, those events
    /// concern times before its readers began, and do no harm.
    fn advance(&mut self, id: SinkId, process: usize, frontier: CommitTime) {
        let Some(sink) = self.sinks.get_mut(&id).filter(|sink| sink.failure.is_none()) else { return };
        sink.frontiers[process] = frontier;
        let frontier = *sink.frontiers.iter().min().expect("there is a worker");
        if frontier == std::mem::replace(&mut sink.frontier, frontier) {
            return;
        } else if id.purpose == Purpose::Export {
            return self.router.send_export(id.node, frontier, &self.ticks);
        }
        self.dirty.extend(sink.readers.values().flatten().map(|reader| reader.view));
        self.distribute(id, frontier);
    }

    /// Hands a sink's buffered rows of the times `before` to their views.
    fn distribute(&mut self, id: SinkId, before: CommitTime) {
        let sink = self.sinks.get_mut(&id).expect("a sink is announced before it is used");
        for (time, rows) in sink.incomplete.extract_if(..before, |_, _| true) {
            sink.incomplete_bytes -= rows.iter().map(Chunk::heap_bytes).sum::<usize>();
            // The pieces of a wide change are consolidated when they are sorted, unless they have to be sent first.
            let is_consolidated = time < sink.frontier || !self.router.is_whole();
            let rows = if is_consolidated { Chunk::concat(&rows).consolidate() } else { Chunk::concat(&rows) };
            for (instance, rows) in split(&rows, id.instance_width) {
                for reader in sink.readers.get(&instance).into_iter().flatten().filter(|reader| reader.from <= time) {
                    let view = self.views.get_mut(&reader.view).expect("a reader goes with its view");
                    if view.has_failed {
                        continue;
                    }
                    let share = view.unreported.entry(time).or_default();
                    let outcome = contain(|| {
                        let is_large = || share.value_bytes() + rows.value_bytes() > self.store.small_bytes();
                        if reader.holds_errors {
                            share.add_errors(&self.store, &self.router.error_pool, &rows);
                        } else if self.router.is_exchanged(reader.view) && is_large() {
                            // The view's owner sorts the rows, so there is no need to keep them here.
                            self.router.send_share_ahead(reader.view, time, &rows, share);
                            self.store.check_room(COPIES_OF_EXCHANGED_ROWS * share.sent_packed_bytes);
                        } else if is_consolidated {
                            share.sorter(&self.store, &rows).push_consolidated(rows.clone());
                        } else {
                            share.sorter(&self.store, &rows).push(rows.clone());
                        }
                    });
                    share.produced_rows += rows.len();
                    let bytes = share.value_bytes();
                    if bytes > self.store.small_bytes() {
                        self.growing.insert(reader.view, OutputSize { time, rows: share.produced_rows, bytes });
                    }
                    if let Err(reason) = outcome {
                        view.has_failed = true;
                        view.unreported.clear();
                        self.failed.push((reader.view, reason));
                    }
                }
            }
        }
    }

    /// Reports the times that are complete. Merging wide changes gets as long as the last events took, which is
    /// `merge_for`.
    fn report_views(&mut self, merge_for: Duration, report: &dyn Fn(EngineReport)) {
        let mut completed = Completed::new();
        for id in std::mem::take(&mut self.dirty) {
            let view = self.views.get_mut(&id).expect("only views that exist are marked dirty");
            let frontier = if view.has_failed { view.next } else { view.frontier(&self.sinks) };
            for &time in self.ticks.range((Included(view.next), Excluded(frontier.max(view.next)))) {
                view.next = time.next();
                self.router.add_share(id, time, view.unreported.remove(&time).unwrap_or_default(), &mut completed);
            }
        }
        self.router.deliver_arrivals(&self.ticks, &mut completed);
        let publish = |completed: Completed| {
            completed.into_iter().for_each(|(time, views)| report(EngineReport::Completed { time, views }))
        };
        publish(std::mem::take(&mut completed));
        self.router.outputs.merge_some(merge_for, &mut completed);
        std::mem::take(&mut self.growing).into_iter().for_each(|(id, size)| report(EngineReport::Growing(id, size)));
        publish(completed);
    }

    fn sent_before(&self) -> BTreeMap<ViewId, CommitTime> {
        let sent = |view, exports: &[SinkId]| self.router.sent_before(view, exports.iter().map(|sink| sink.node));
        self.exports.iter().map(|(&view, exports)| (view, sent(view, exports))).collect()
    }

    fn report_tables(&mut self, report: &dyn Fn(EngineReport)) {
        let frontier = self.table_sinks.iter().map(|id| self.sinks[id].frontier).min().unwrap_or(CommitTime::END);
        if let Some(&applied) = self.ticks.range(..frontier).next_back()
            && Some(applied) > self.applied
        {
            self.applied = Some(applied);
            report(EngineReport::Applied(applied));
        }
    }

    fn sink(&mut self, id: SinkId) -> &mut SinkState {
        self.sinks.get_mut(&id).expect("a sink is announced before it is used")
    }
}

impl ViewState {
    fn frontier(&self, sinks: &HashMap<SinkId, SinkState>) -> CommitTime {
        self.watches.iter().map(|watch| sinks[&watch.sink].frontier).min().expect("a view watches its rows")
    }
}

/// Splits `rows` by instance. Returns the values of the first `width` columns with the remaining columns of their rows.
fn split(rows: &Chunk, width: usize) -> Vec<(Vec<Value>, Chunk)> {
    if width == 0 {
        return Vec::from_iter((!rows.is_empty()).then(|| (Vec::new(), rows.clone())));
    }
    let (firsts, instances) = rows.group(0..width);
    let mut shares = vec![Vec::new(); firsts.len()];
    rows.positions().zip(instances).for_each(|(row, instance)| shares[instance as usize].push(row));
    let rest = rows.project(width..rows.width());
    let instance = |row: u32| rows.row(row as usize).take(width).map(ValueRef::to_value).collect();
    let share =
        |positions: Vec<u32>| if positions.len() == rest.len() { rest.clone() } else { rest.gather(&positions) };
    firsts.into_iter().map(instance).zip(shares.into_iter().map(share)).collect()
}
