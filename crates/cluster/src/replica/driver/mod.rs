//! Feeds the log's ticks to the engine, and starts ad-hoc queries and checkpoints between them.
//!
//! Only [`RunningViews`] changes the engine. The driver's other parts each keep the state of one judgement, and read that.

mod input_control;
mod lag_watch;
mod periodic_checks;
mod progress_survey;
mod room_watch;
mod running_views;
mod start_record;
mod tick_timer;

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use deltaflow_catalog::AdHocQuery;
use deltaflow_dataflow::statistics_of;
use deltaflow_log::{Clock, LogReader, Progress, SystemClock, Tick, Writer};
use deltaflow_model::containment::contain;
use deltaflow_model::{Chunk, Code, CommitTime, Error, Op, TableId, ViewId};
use deltaflow_plan::{Migration, tables_to_measure};
use deltaflow_scalar::meter;
use tokio::sync::{mpsc, watch};
use tokio::time::MissedTickBehavior;

use self::input_control::InputControl;
use self::lag_watch::LagWatch;
use self::progress_survey::ProgressSurvey;
use self::room_watch::RoomWatch;
use self::running_views::RunningViews;
use self::start_record::StartRecord;
use self::tick_timer::TickTimer;
use super::build::superseded;
use super::opening::Opened;
use super::process::{Process, STATS_EVERY};
use super::publisher::Publisher;
use super::queries::{Queries, QueryRequest};
use super::replay_room::LOOK_EVERY;
use super::request::DriverRequest;
use super::resources::LastResort;
use crate::Host;
use crate::stats::SharedHealth;
use crate::threads::blocking;

/// The driver wakes at least once a second, so a longer gap means that the process was paused.
const MAX_WAKE_GAP: Duration = Duration::from_secs(2);
/// Limits the constants that are computed while a role's query is planned, since no tick is read meanwhile.
const MAX_CONSTANT_BYTES: usize = 16 << 20;
/// How often a query that waits for a sliced backfill is tried again. A backfill takes about this long at the least.
const POSTPONE_FOR: Duration = Duration::from_millis(500);

/// The event loop of a replica's first process.
pub(super) struct Driver {
    views: RunningViews,
    input: InputControl,
    survey: ProgressSurvey,
    lags: LagWatch,
    start: StartRecord,
    timer: TickTimer,
    last_resort: LastResort,
    room: RoomWatch,
    /// How long the driver had been running when it last woke, not counting pauses of the process.
    running: Duration,
    woke: Instant,
    queries: Queries,
    /// The ad-hoc queries that wait for a sliced backfill or a checkpoint, each with the value of `running` at which it is
    /// tried again.
    postponed: VecDeque<(Duration, QueryRequest)>,
    /// The views and queries that the engine has given up on, and why, until they are dropped.
    failed: HashMap<ViewId, String>,
    writer: Writer,
    health: SharedHealth,
}

impl Driver {
    pub(super) fn new(
        process: Process,
        publisher: Publisher,
        opened: Opened,
        rebuilding_since: Option<Instant>,
        host: Host,
        writer: Writer,
        health: SharedHealth,
    ) -> Self {
        let (views, installed) = RunningViews::new(process, publisher, opened, host, writer.clone());
        Self {
            input: InputControl::new(&views.position, views.host.memory.budget_bytes()),
            survey: ProgressSurvey::default(),
            lags: LagWatch::new(views.position.time, installed, rebuilding_since),
            start: StartRecord::default(),
            timer: TickTimer::default(),
            last_resort: LastResort::default(),
            room: RoomWatch::default(),
            running: Duration::ZERO,
            woke: Instant::now(),
            queries: Queries::new(views.host.place, writer.clone()),
            postponed: VecDeque::new(),
            views,
            failed: HashMap::new(),
            writer,
            health,
        }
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
        let mut views_moved = self.views.publisher.feed.watch();
        let mut periodic_checks = tokio::time::interval(STATS_EVERY);
        periodic_checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            self.running += std::mem::replace(&mut self.woke, Instant::now()).elapsed().min(MAX_WAKE_GAP);
            let latest = self.writer.latest().time;
            let decision = self.input.review(self.running, latest, &self.views);
            done.send_if_modified(|done| std::mem::replace(done, decision.done) != decision.done);
            self.timer.note_progress(*self.views.publisher.applied.borrow(), decision.done, self.woke);
            self.start.review(decision.done, latest, self.running, &self.survey, &self.views);
            let is_overrun = self.input.report(self.running, decision.applied, &self.views.host, progress);
            let takes_requests = self.views.position.time >= requests_from && self.views.takes_requests();
            if let Some((_, query)) = self.postponed.pop_front_if(|(due, _)| takes_requests && *due <= self.running) {
                self.begin_query(query).await;
            }
            // The sequencer cannot hold back the rest of an import, so the replica does.
            let holds_import = is_overrun && self.views.is_importing();
            let has_room = match self.views.has_room_to_replay(&self.writer) {
                Ok(has_room) => has_room && decision.has_room && !holds_import,
                Err(error) => return error,
            };
            tokio::select! {
                error = self.views.process.failed() => return error,
                tick = reader.next(), if has_room => match tick {
                    Ok(tick) if tick.position.catalog.build(self.views.host.pool()) > self.views.build => {
                        return superseded();
                    }
                    Ok(tick) => self.apply(tick).await,
                    Err(error) => return error,
                },
                Some(request) = requests.recv(), if takes_requests => match request {
                    DriverRequest::Query(query) => self.begin_query(query).await,
                    // The request was left over from before the replica was superseded.
                    DriverRequest::Checkpoint { answer, .. } if answer.is_closed() => {}
                    DriverRequest::Checkpoint { fallback, answer } => {
                        answer.send(self.views.begin_checkpoint(fallback)).ok();
                    }
                    DriverRequest::PartialCheckpoint(_, answer) if answer.is_closed() => {}
                    DriverRequest::PartialCheckpoint(views, answer) => {
                        self.views.begin_partial_checkpoint(views).map(|position| answer.send(position));
                    }
                },
                Some((query, reason)) = self.queries.next_ending() => self.end_query(query, reason),
                Ok(()) = self.views.publisher.applied.changed() => {}
                Ok(()) = self.views.slice_proposer.status.changed() => {
                    let RunningViews { slice_proposer, position, build, footprints, host, .. } = &mut self.views;
                    slice_proposer.propose(&position.catalog, *build, footprints, host);
                }
                () = tokio::time::sleep(LOOK_EVERY), if holds_import => {}
                Ok(()) = views_moved.changed() => {}
                _ = periodic_checks.tick() => if let Err(error) = self.run_periodic_checks(decision.done, progress) {
                    return error;
                },
            }
        }
    }

    /// Sends one tick to the engine, and records it for those that judge the engine's progress.
    async fn apply(&mut self, tick: Tick) {
        let read_at = Instant::now();
        let age = SystemClock.now().map_or(Duration::ZERO, |now| now.since(tick.position.time));
        let changes_catalog = tick.change.is_some();
        let note = |time, next, batches: &[(TableId, Op, Chunk)]| {
            self.input.note_sent(self.running, time, next, batches);
            self.lags.log_volume.note_tick(time, batches.iter().map(|(.., rows)| rows.value_bytes()).sum());
        };
        self.views.apply(tick, note).await;
        self.timer.note_sent(self.views.position.time, age, read_at, Instant::now());
        if changes_catalog {
            self.input.forget_dropped_tables(&self.views.position.catalog);
        }
        self.views.install_deferred_views();
    }

    /// Plans an ad-hoc query. With one shard it is installed at once, and with several it is proposed to the log.
    /// A query that needs what a sliced backfill has yet to compute is postponed, and so is a role's while they are paused.
    async fn begin_query(&mut self, request: QueryRequest) {
        let latest = self.writer.latest();
        let is_paused = request.max_bytes.is_some() && latest.time < latest.catalog.queries_paused_until();
        if request.answer.is_closed() {
            return;
        } else if is_paused || request.relation.views().any(|view| self.views.planner.is_backfilling(view)) {
            return self.postponed.push_back((self.running + POSTPONE_FOR, request));
        }
        let relation = request.relation.clone();
        let max_bytes = request.max_bytes;
        let planner = self.views.planner.clone();
        let now = self.views.host.place.is_whole().then_some(self.views.position.time);
        let room_bytes = max_bytes.map_or(usize::MAX, |_| MAX_CONSTANT_BYTES);
        let too_large = || Err(Error::new(Code::TooLarge, "the query's constants come to more than a role's may"));

        // The plan is made once, here, so this process's own partitions may stand for the tables.
        let tables = Vec::from_iter(tables_to_measure(&self.views.position.catalog, &relation));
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
        if self.views.needs_unfilled_node(&graph, &plan) {
            return self.postponed.push_back((self.running + POSTPONE_FOR, request));
        }
        let QueryRequest { answer, abandoned, .. } = request;
        let asked_at = self.views.position.time;
        let proposal =
            now.is_none().then(|| AdHocQuery { graph: graph.clone(), plan: plan.clone(), max_bytes, asked_at });
        let id = self.queries.begin(abandoned, max_bytes, proposal);
        self.views.publisher.expect_answer(id, answer);
        if now.is_some() {
            self.views.migrate(Migration { graph, views: vec![(id, plan)], ..Migration::default() }, None);
        }
    }

    /// Stops an ad-hoc query, and gives its caller the `reason` if the caller is still waiting.
    fn end_query(&mut self, id: ViewId, reason: Error) {
        self.views.publisher.refuse(id, reason);
        if self.queries.end(id) {
            self.views.migrate(Migration { dropped_views: vec![id], ..Migration::default() }, None);
        }
    }
}
