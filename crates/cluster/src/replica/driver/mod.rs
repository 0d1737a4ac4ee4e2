//! Feeds the log's ticks to the engine, and starts ad-hoc queries and checkpoints between them.

mod periodic_checks;

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_catalog::{AdHocQuery, Build, Edit};
use deltaflow_dataflow::{Command, Opening, statistics_of};
use deltaflow_ir::{Graph, Tier, ViewPlan};
use deltaflow_log::flow_control::{BackpressureDecision, ViewBackpressure};
use deltaflow_log::{AppliedTicks, LogReader, Position, Progress, Tick, Writer};
use deltaflow_model::containment::contain;
use deltaflow_model::{Code, CommitTime, Error, TableId, ViewId};
use deltaflow_plan::{Migration, Planner, tables_to_measure};
use deltaflow_scalar::meter;
use itertools::Itertools;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::MissedTickBehavior;

use super::footprint::Footprint;
use super::live_lags::LiveQueryLags;
use super::lookahead::Lookahead;
use super::opening::Opened;
use super::overrun::{OverrunThrottle, percent_of_budget};
use super::partial_checkpoints::DeferredViews;
use super::process::{Process, STATS_EVERY};
use super::publisher::Publisher;
use super::queries::{Queries, QueryRequest};
use super::resources::{LastResort, LogVolume, shortage};
use super::slice_proposer::SliceProposer;
use super::stall::BackfillProgress;
use super::superseded;
use crate::Host;
use crate::feed::ViewDelta;
use crate::stats::SharedHealth;
use crate::threads::blocking;

/// The driver wakes at least once a second, so a longer gap means that the process was paused.
const MAX_WAKE_GAP: Duration = Duration::from_secs(2);
/// Limits the constants that are computed while a role's query is planned, since no tick is read meanwhile.
const MAX_CONSTANT_BYTES: usize = 16 << 20;
/// How often a query that waits for a sliced backfill is tried again. A backfill takes about this long at the least.
const POSTPONE_FOR: Duration = Duration::from_millis(500);
/// A tick *loads* a table if it brings it rows of this weight. It is a fifth of the least that a bulk load is admitted in.
const LOADING_WEIGHT: usize = 10_000;

/// Work that the driver starts between two ticks.
pub(super) enum DriverRequest {
    Query(QueryRequest),
    /// Starts a checkpoint, and answers with the position in the log at which it is taken.
    Checkpoint {
        fallback: CommitTime,
        answer: oneshot::Sender<Position>,
    },
    /// The same for a partial checkpoint of these views.
    PartialCheckpoint(Vec<ViewId>, oneshot::Sender<Position>),
}

/// The event loop of a replica's first process.
pub(super) struct Driver {
    process: Process,
    publisher: Publisher,
    /// The position of the last tick that was sent to the engine.
    position: Position,
    planner: Arc<Planner>,
    build: Build,
    lookahead: Lookahead,
    /// The views that have plans, but are not installed until the replay reaches a partial checkpoint.
    deferred: Option<DeferredViews>,
    /// The dataflow nodes of each view and query that the engine runs.
    footprints: HashMap<ViewId, Footprint>,
    backpressure: ViewBackpressure,
    /// The last tick that loaded each table.
    loaded_at: HashMap<TableId, CommitTime>,
    log_volume: LogVolume,
    last_resort: LastResort,
    /// Whether another process of the replica was short of memory at the last periodic check.
    is_member_short: bool,
    /// The largest percentage of its budget that another process held then.
    fullest_member_percent: u64,
    overrun_throttle: OverrunThrottle,
    /// The time at which the replica began.
    opened_at: CommitTime,
    /// When the replica began, unless it did so from a checkpoint of its own shape and has no state to compute again.
    rebuilding_since: Option<Instant>,
    /// The time by which the live queries that the replica began with must have caught up, once that is known.
    resume_deadline: Option<CommitTime>,
    /// For each view that has no content yet, the time of the tick that was the last when a periodic check first saw it.
    begun_at: HashMap<ViewId, CommitTime>,
    /// How long the driver had been running when it last woke, not counting pauses of the process.
    running: Duration,
    woke: Instant,
    queries: Queries,
    /// The ad-hoc queries that wait for a sliced backfill or a checkpoint, each with the value of `running` at which it is
    /// tried again.
    postponed: VecDeque<(Duration, QueryRequest)>,
    slice_proposer: SliceProposer,
    /// The time of the last checkpoint that was begun or restored.
    checkpointed_at: CommitTime,
    /// Each view's and query's complete time at the last periodic check, and the value of `running` when it last
    /// changed.
    positions: HashMap<ViewId, (Option<CommitTime>, Duration)>,
    /// For each view that is not advancing, the most rows that its tables have held meanwhile.
    peak_table_rows: HashMap<ViewId, usize>,
    backfill_progress: HashMap<ViewId, BackfillProgress>,
    live_lags: LiveQueryLags,
    /// Whether this start of the replica has been noted as one that lasted.
    has_lasted: bool,
    /// The live queries that were noted to have caught up before then.
    caught_up_queries: HashSet<ViewId>,
    /// The end of the log when the replica was first found to be caught up.
    caught_up_at: Option<CommitTime>,
    /// The views and queries that the engine has given up on, and why, until they are dropped.
    failed: HashMap<ViewId, String>,
    host: Host,
    writer: Writer,
    health: SharedHealth,
}

impl Driver {
    pub(super) fn new(
        process: Process,
        publisher: Publisher,
        Opened { position, planner, build, lookahead, deferred }: Opened,
        rebuilding_since: Option<Instant>,
        host: Host,
        writer: Writer,
        health: SharedHealth,
    ) -> Self {
        let Migration { graph, mut views, .. } = planner.everything();
        views.retain(|&(view, _)| !is_deferred(deferred.as_ref(), view));
        let mut driver = Self {
            process,
            postponed: VecDeque::new(),
            slice_proposer: SliceProposer::new(writer.clone(), publisher.backfills.clone()),
            checkpointed_at: position.time,
            publisher,
            backpressure: ViewBackpressure::new(position.time, position.next).within(host.memory.budget_bytes()),
            loaded_at: HashMap::new(),
            log_volume: LogVolume::default(),
            last_resort: LastResort::default(),
            is_member_short: false,
            fullest_member_percent: 0,
            overrun_throttle: OverrunThrottle::default(),
            opened_at: position.time,
            rebuilding_since,
            resume_deadline: None,
            begun_at: views.iter().map(|&(view, _)| (view, position.time)).collect(),
            position,
            planner,
            build,
            lookahead,
            deferred,
            footprints: Footprint::of(&views, &graph, host.place).into_iter().collect(),
            running: Duration::ZERO,
            woke: Instant::now(),
            queries: Queries::new(host.place, writer.clone()),
            positions: HashMap::new(),
            peak_table_rows: HashMap::new(),
            backfill_progress: HashMap::new(),
            live_lags: LiveQueryLags::default(),
            has_lasted: false,
            caught_up_queries: HashSet::new(),
            caught_up_at: None,
            failed: HashMap::new(),
            host,
            writer,
            health,
        };
        driver.note_backfilling_views();
        driver
    }

    /// Runs until the replica fails or its build is superseded. It publishes the last completed tick in `done`.
    /// Requests wait until the replica has read the log up to the time `requests_from`.
    pub(super) async fn run(
        mut self,
        mut reader: LogReader,
        requests: &mut mpsc::Receiver<DriverRequest>,
        requests_from: CommitTime,
        progress: &Progress,
        done: watch::Sender<CommitTime>,
    ) -> Error {
        let mut views_moved = self.publisher.feed.watch();
        let mut periodic_checks = tokio::time::interval(STATS_EVERY);
        periodic_checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let decision = self.review_backpressure();
            done.send_if_modified(|done| std::mem::replace(done, decision.done) != decision.done);
            self.review_start(decision.done);
            let percent = percent_of_budget(self.host.memory_use()).max(self.fullest_member_percent);
            let is_overrun = self.overrun_throttle.review(self.running, percent);
            if !self.host.is_serving() {
                progress.stand_by();
            } else if self.is_member_short || shortage(self.host.memory_use()).is_some() {
                // The sequencer admits no rows for a replica that is this far behind, unless the other one has room.
                // Ticks go on, so views still answer, and what is dropped or expires is still freed.
                progress.applied(AppliedTicks::before(0));
            } else if is_overrun {
                // While only its views are this far behind, the sequencer admits light input.
                progress.applied(AppliedTicks { by_tables: decision.applied.by_tables, ..AppliedTicks::before(0) });
            } else {
                progress.applied(decision.applied);
            }
            // A checkpoint closes its time to the nodes that await slices, and a query might need one of those.
            let is_closed = self.checkpointed_at == self.position.time && self.planner.has_backfills();
            let is_leaving_out = self.lookahead.is_leaving_out() || self.deferred.is_some();
            let takes_requests = self.position.time >= requests_from && !is_leaving_out && !is_closed;
            if let Some((_, query)) = self.postponed.pop_front_if(|(due, _)| takes_requests && *due <= self.running) {
                self.begin_query(query).await;
            }
            tokio::select! {
                error = self.process.failed() => return error,
                tick = reader.next(), if decision.has_room => match tick {
                    Ok(tick) if tick.position.catalog.build(self.host.pool()) > self.build => return superseded(),
                    Ok(tick) => {
                        self.apply(tick).await;
                        self.install_deferred_views();
                    }
                    Err(error) => return error,
                },
                Some(request) = requests.recv(), if takes_requests => match request {
                    DriverRequest::Query(query) => self.begin_query(query).await,
                    // The request was left over from before the replica was superseded.
                    DriverRequest::Checkpoint { answer, .. } if answer.is_closed() => {}
                    DriverRequest::Checkpoint { fallback, answer } => drop(answer.send(self.begin_checkpoint(fallback))),
                    DriverRequest::PartialCheckpoint(_, answer) if answer.is_closed() => {}
                    DriverRequest::PartialCheckpoint(views, answer) => {
                        self.process.send(Command::PartialCheckpoint { views });
                        answer.send(self.position.clone()).ok();
                    }
                },
                Some((query, reason)) = self.queries.next_ending() => self.end_query(query, reason),
                Ok(()) = self.publisher.applied.changed() => {}
                Ok(()) = self.slice_proposer.status.changed() => {
                    self.slice_proposer.propose(&self.position.catalog, self.build, &self.footprints, &self.host);
                }
                Ok(()) = views_moved.changed() => {}
                _ = periodic_checks.tick() => self.run_periodic_checks(decision.done),
            }
        }
    }

    /// Decides whether the engine has room for another tick, and which tick counts as done.
    fn review_backpressure(&mut self) -> BackpressureDecision {
        self.running += std::mem::replace(&mut self.woke, Instant::now()).elapsed().min(MAX_WAKE_GAP);
        let applied = *self.publisher.applied.borrow();
        let views = self.publisher.feed.listing().views;
        // Any role may start live queries, so input never waits for them, however many of them are slow.
        let views = views.iter().filter(|(id, _)| !self.position.catalog.live_queries().contains_key(id));
        let views = views.filter_map(|(&id, view)| Some((id, view.complete()?)));
        // Whether a slow view is an exception or in the majority depends on the views of all owner shards.
        let others = self.publisher.exchange.other_shards(applied);
        let loaded_at = |view| match self.footprints.get(&view).filter(|_| self.host.place.is_in(Tier::Leaves)) {
            Some(view) => view.tables.iter().filter_map(|it| self.loaded_at.get(it).copied()).max().unwrap_or_default(),
            // A root shard does not see the tables' rows.
            None => applied,
        };
        self.backpressure.note_head(self.writer.latest().time);
        self.backpressure.review(self.running, applied, views, loaded_at, others)
    }

    /// Sends one tick to the engine, followed by the changes to the dataflow that its catalog change calls for.
    async fn apply(&mut self, Tick { position, batches, change }: Tick) {
        assert!(position.time > self.position.time, "tick {} follows tick {}", position.time, self.position.time);
        let batches = self.lookahead.without_purged_rows(&self.position.catalog, batches).await;
        let weights = batches.iter().map(|(table, _, rows)| (*table, rows.weight())).into_grouping_map().sum();
        let loaded = weights.iter().filter(|&(_, &weight)| weight >= LOADING_WEIGHT);
        self.loaded_at.extend(loaded.map(|(&table, _)| (table, position.time)));
        let weight = weights.values().sum();
        self.backpressure.note_sent(self.running, position.time, position.next, weight);
        let bytes = batches.iter().map(|(.., rows)| rows.value_bytes()).sum();
        self.log_volume.note_tick(position.time, bytes);
        if self.host.memory.is_large_input(bytes) {
            self.host.memory.expect_input(bytes);
        }
        let pool = self.host.pool();
        // Slices that were proposed in an earlier build say nothing of how far this one has got.
        let slices =
            change.iter().flat_map(|change| change.slices(pool)).filter(|_| position.catalog.build(pool) == self.build);
        let slices = Vec::from_iter(slices.copied());
        let change = change.filter(|change| !matches!(change.edits[..], [Edit::Backfill { .. }, ..]));
        if change.is_some() {
            // The list must change before the tick is sent, or a dropped view might become complete at the very time at
            // which another of the same name begins.
            self.publisher.list(position.time, &position.catalog);
        }
        self.process.send(Command::Tick { time: position.time, batches });
        if !slices.is_empty() {
            self.slice_proposer.note_slices(position.time, &slices, &self.host);
            self.process.send(Command::Backfill(slices));
        }
        self.position = position;
        if change.is_none() {
            return self.publisher.feed.list(self.position.time, None);
        }
        self.loaded_at.retain(|&table, _| self.position.catalog.table(table).is_some());
        let mut planner = std::mem::take(&mut self.planner);
        let mut lookahead = std::mem::take(&mut self.lookahead);
        let position = self.position.clone();
        let follow = move || (lookahead.follow(Arc::make_mut(&mut planner), &position), planner, lookahead);
        let ((migration, held), planner, lookahead) = blocking(follow).await;
        self.planner = planner;
        self.lookahead = lookahead;
        self.process.send(Command::Hold { held, opening: Opening::Content });
        self.migrate(migration);
        self.note_backfilling_views();
    }

    /// Installs the deferred views from their partial checkpoint, if the last tick is the one at which that was taken.
    fn install_deferred_views(&mut self) {
        let Some(deferred) = self.deferred.take_if(|it| it.position.time <= self.position.time) else { return };
        let DeferredViews { position, mut histories, workers } = deferred;
        assert_eq!(position.time, self.position.time, "the log has the tick of a partial checkpoint");
        let Migration { graph, mut views, .. } = self.planner.everything();
        let listed = self.publisher.feed.listing().views;
        views.retain(|(id, _)| {
            let Some(history) = histories.remove(id) else { return false };
            listed.get(id).inspect(|view| view.apply(ViewDelta::Whole(history)));
            true
        });
        tracing::info!("restoring {} views from the partial checkpoint at {}", views.len(), position.time);
        self.footprints.extend(Footprint::of(&views, &graph, self.host.place));
        self.process.send(Command::Restore(workers));
        let commands = self.publisher.migrate(Migration { graph, views, ..Migration::default() }, Opening::Changes);
        commands.into_iter().for_each(|command| self.process.send(command));
    }

    fn migrate(&mut self, mut migration: Migration) {
        migration.views.retain(|&(view, _)| !is_deferred(self.deferred.as_ref(), view));
        for view in &migration.dropped_views {
            self.footprints.remove(view);
            let reason = "the query was stopped: it went over its budget or was cancelled, or what it reads was dropped or purged";
            self.publisher.refuse(*view, Error::new(Code::Cancelled, reason));
        }
        self.footprints.extend(Footprint::of(&migration.views, &migration.graph, self.host.place));
        let commands = self.publisher.migrate(migration, Opening::Content);
        commands.into_iter().for_each(|command| self.process.send(command));
    }

    /// Plans an ad-hoc query. With one shard it is installed at once, and with several it is proposed to the log.
    /// A query that needs what a sliced backfill has yet to compute is postponed, and so is a role's while they are paused.
    async fn begin_query(&mut self, request: QueryRequest) {
        let latest = self.writer.latest();
        let is_paused = request.max_bytes.is_some() && latest.time < latest.catalog.queries_paused_until();
        if request.answer.is_closed() {
            return;
        } else if is_paused || request.relation.views().any(|view| self.planner.is_backfilling(view)) {
            return self.postponed.push_back((self.running + POSTPONE_FOR, request));
        }
        let relation = request.relation.clone();
        let max_bytes = request.max_bytes;
        let planner = self.planner.clone();
        let now = self.host.place.is_whole().then_some(self.position.time);
        let room_bytes = max_bytes.map_or(usize::MAX, |_| MAX_CONSTANT_BYTES);
        let too_large = || Err(Error::new(Code::TooLarge, "the query's constants come to more than a role's may"));

        // The plan is made once, here, so this process's own partitions may stand for the tables.
        let tables = Vec::from_iter(tables_to_measure(&self.position.catalog, &relation));
        let sketches = self.health.lock().sketches.clone().unwrap_or_default();
        let plan = move || {
            let measured = statistics_of(sketches.read(&tables));
            contain(|| meter::within(room_bytes, || planner.query(&relation, now, measured)).unwrap_or_else(too_large))
                .unwrap_or_else(|reason| {
                    Err(Error::new(Code::TooComplex, format!("the query could not be planned: {reason}")))
                })
        };
        let (graph, plan) = match blocking(plan).await {
            Ok(planned) => planned,
            Err(error) => return drop(request.answer.send(Err(error))),
        };
        if self.needs_unfilled_node(&graph, &plan) {
            return self.postponed.push_back((self.running + POSTPONE_FOR, request));
        }
        let QueryRequest { answer, abandoned, .. } = request;
        let asked_at = self.position.time;
        let proposal =
            now.is_none().then(|| AdHocQuery { graph: graph.clone(), plan: plan.clone(), max_bytes, asked_at });
        let id = self.queries.begin(abandoned, max_bytes, proposal);
        self.publisher.expect_answer(id, answer);
        if now.is_some() {
            self.migrate(Migration { graph, views: vec![(id, plan)], ..Migration::default() });
        }
    }

    fn begin_checkpoint(&mut self, fallback: CommitTime) -> Position {
        self.process.send(Command::Checkpoint { views: self.planner.views().collect(), fallback });
        self.checkpointed_at = self.position.time;
        self.position.clone()
    }

    /// Whether a query with this `plan` would have to wait for a node that is being backfilled in slices. To install it
    /// would give that node all its remaining rows at once, and checkpoints would wait for them.
    fn needs_unfilled_node(&self, graph: &Graph, plan: &ViewPlan) -> bool {
        if !self.planner.has_backfills() {
            return false;
        }
        let (_, footprint) = Footprint::of(&[(ViewId(0), plan.clone())], graph, self.host.place).remove(0);
        let status = self.slice_proposer.status.borrow();
        footprint.nodes.iter().any(|node| status.unfilled.contains_key(node))
    }

    /// Records the footprints of the views that have begun to backfill in slices.
    fn note_backfilling_views(&mut self) {
        let Migration { graph, mut views, .. } = self.planner.backfilling();
        views.retain(|&(view, _)| !self.footprints.contains_key(&view) && !is_deferred(self.deferred.as_ref(), view));
        if !views.is_empty() {
            self.footprints.extend(Footprint::of(&views, &graph, self.host.place));
        }
    }

    /// Stops an ad-hoc query, and gives its caller the `reason` if the caller is still waiting.
    fn end_query(&mut self, id: ViewId, reason: Error) {
        self.publisher.refuse(id, reason);
        if self.queries.end(id) {
            self.migrate(Migration { dropped_views: vec![id], ..Migration::default() });
        }
    }
}

fn is_deferred(deferred: Option<&DeferredViews>, view: ViewId) -> bool {
    deferred.is_some_and(|deferred| deferred.histories.contains_key(&view))
}
