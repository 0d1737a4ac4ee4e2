//! Feeds the log's ticks to the engine, and fits one-off queries and checkpoints in between them.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_dataflow::{Command, Opening};
use deltaflow_log::{Position, Progress, Reader, Tick, Writer};
use deltaflow_model::{Code, CommitTime, Error, Result, ViewId};
use deltaflow_plan::{Graph, Node, NodeId, Planner, Relation, ViewPlan};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;

use super::pace::{Pace, Pacer, RUNAWAY_AFTER};
use super::process::{Process, STATS_EVERY};
use super::publisher::Publisher;
use super::{memory, suspension};
use crate::feed::Content;
use crate::stats::Vitals;
use crate::threads::blocking;

/// One-off queries run as views, under ids from here up, which no catalog will reach.
const FIRST_QUERY_ID: u64 = 1 << 63;
/// The driver wakes at least once a second, so a longer gap means that the process was paused.
const LONGEST_GAP: Duration = Duration::from_secs(2);

pub(super) enum Request {
    /// The query runs until `abandoned` resolves, which it also does once the answer has been taken.
    Query {
        relation: Relation,
        answer: oneshot::Sender<Result<Content>>,
        abandoned: oneshot::Receiver<()>,
    },
    Checkpoint {
        answer: oneshot::Sender<(Position, Arc<Planner>)>,
    },
}

pub(super) struct Driver {
    process: Process,
    publisher: Publisher,
    /// Of the last tick sent.
    position: Position,
    planner: Arc<Planner>,
    pacer: Pacer,
    /// For how long the driver has been running, as of when.
    clock: (Duration, Instant),
    /// The footprint of each running query.
    queries: BTreeMap<ViewId, Vec<NodeId>>,
    queries_begun: u64,
    queries_ending: JoinSet<ViewId>,
    suspending: JoinSet<()>,
    memory_budget_bytes: usize,
    writer: Writer,
    vitals: Vitals,
}

impl Driver {
    pub(super) fn new(
        process: Process,
        publisher: Publisher,
        position: Position,
        planner: Arc<Planner>,
        writer: Writer,
        vitals: Vitals,
    ) -> Self {
        Self {
            process,
            publisher,
            pacer: Pacer::new(position.time, position.next),
            position,
            planner,
            clock: (Duration::ZERO, Instant::now()),
            queries: BTreeMap::new(),
            queries_begun: 0,
            queries_ending: JoinSet::new(),
            suspending: JoinSet::new(),
            memory_budget_bytes: memory::budget_bytes(),
            writer,
            vitals,
        }
    }

    pub(super) async fn run(
        mut self,
        mut reader: Reader,
        mut requests: mpsc::Receiver<Request>,
        progress: &Progress,
        done: watch::Sender<CommitTime>,
    ) -> Error {
        let mut views_moved = self.publisher.feed.watch();
        let mut rounds = tokio::time::interval(STATS_EVERY);
        rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let pace = self.pace();
            if done.send_if_modified(|done| std::mem::replace(done, pace.done) != pace.done) {
                progress.applied(pace.done_before);
            }
            tokio::select! {
                error = self.process.failed() => return error,
                tick = reader.next(), if pace.has_room => match tick {
                    Ok(tick) => self.apply(tick).await,
                    Err(error) => return error,
                },
                Some(request) = requests.recv() => self.serve(request).await,
                Some(Ok(query)) = self.queries_ending.join_next() => self.end_query(query, cancelled()),
                Ok(()) = self.publisher.applied.changed() => {}
                Ok(()) = views_moved.changed() => {}
                _ = rounds.tick() => self.make_rounds(pace.done),
            }
        }
    }

    fn pace(&mut self) -> Pace {
        let (running, then) = self.clock;
        self.clock = (running + then.elapsed().min(LONGEST_GAP), Instant::now());
        let mut views: Vec<_> =
            self.publisher.feed.listing().views.values().filter_map(|view| view.complete()).collect();
        self.pacer.review(self.clock.0, *self.publisher.applied.borrow(), &mut views)
    }

    async fn apply(&mut self, Tick { position, batches, change }: Tick) {
        assert!(position.time > self.position.time, "tick {} follows tick {}", position.time, self.position.time);
        let rows = batches.iter().map(|(.., rows)| rows.len()).sum();
        self.pacer.note_sent(self.clock.0, position.time, position.next, rows);
        self.process.send(Command::Tick { time: position.time, batches });
        self.position = position;
        if change.is_none() {
            return self.publisher.feed.list(self.position.time, None);
        }
        let (mut planner, catalog) = (std::mem::take(&mut self.planner), self.position.catalog.clone());
        let migration;
        (migration, self.planner) = blocking(move || (Arc::make_mut(&mut planner).follow(&catalog), planner)).await;
        self.publisher.list(self.position.time, &self.position.catalog);
        self.publisher.migrate(migration).into_iter().for_each(|command| self.process.send(command));
    }

    async fn serve(&mut self, request: Request) {
        match request {
            Request::Checkpoint { answer } => {
                // The workers wait for each view that they are to save, so stragglers are left to be recomputed.
                let mut views = self.publisher.feed.positions();
                views.retain(|_, complete| *complete >= self.pacer.overdue(self.clock.0));
                self.process.send(Command::Checkpoint { views: views.into_keys().collect() });
                answer.send((self.position.clone(), self.planner.clone())).ok();
            }
            Request::Query { relation, answer, abandoned } => {
                let (planner, now) = (self.planner.clone(), self.position.time);
                match blocking(move || planner.query(&relation, now)).await {
                    Ok((graph, plan)) => self.begin_query(graph, plan, answer, abandoned),
                    Err(error) => drop(answer.send(Err(error))),
                }
            }
        }
    }

    fn begin_query(
        &mut self,
        graph: Graph,
        plan: ViewPlan,
        answer: oneshot::Sender<Result<Content>>,
        abandoned: oneshot::Receiver<()>,
    ) {
        let id = ViewId(FIRST_QUERY_ID + self.queries_begun);
        self.queries_begun += 1;
        self.queries.insert(id, footprint(&graph, &plan));
        self.queries_ending.spawn(async move {
            abandoned.await.ok();
            id
        });
        self.publisher.expect_answer(id, answer);
        self.process.send(Command::Install { graph, tables: Vec::new(), views: vec![(id, plan, Opening::Content)] });
    }

    fn end_query(&mut self, id: ViewId, reason: Error) {
        if self.queries.remove(&id).is_some() {
            self.publisher.refuse(id, reason);
            self.process.send(Command::Drop { tables: Vec::new(), views: vec![id] });
        }
    }

    /// Notes how the cell is doing, and stops whatever is over its budget.
    fn make_rounds(&mut self, done: CommitTime) {
        self.process.note_stats();
        let (mut bytes, mut absorbed) = (HashMap::new(), HashMap::new());
        for stats in self.vitals.lock().workers.iter().flat_map(|worker| &worker.nodes) {
            *bytes.entry(stats.node).or_default() += stats.bytes;
            *absorbed.entry(stats.node).or_default() += stats.catching_up.unwrap_or(0);
        }
        self.note_progress(done, &absorbed);
        while self.suspending.try_join_next().is_some() {}
        if self.suspending.is_empty() {
            self.enforce_time_budget();
            self.enforce_memory_budget(&bytes);
        }
    }

    fn note_progress(&self, done: CommitTime, absorbed: &HashMap<NodeId, u64>) {
        let views = self.publisher.feed.listing().views;
        let waiting = views.values().filter(|view| view.complete().is_none());
        let rows = |nodes: Vec<NodeId>| nodes.iter().filter_map(|node| absorbed.get(node)).sum();
        let catching_up = waiting.filter_map(|view| Some((view.id(), rows(self.view_footprint(view.id())?)))).collect();
        // For a moment after the start, the writer knows less of the log than the checkpoint did.
        let lag = Some(self.writer.latest().time).filter(|&latest| latest >= done).map(|latest| latest.since(done));
        let mut vitals = self.vitals.lock();
        (vitals.catching_up, vitals.lag) = (catching_up, lag.or(vitals.lag));
    }

    fn enforce_time_budget(&mut self) {
        let views: Vec<_> = self.publisher.feed.positions().into_iter().collect();
        let applied = *self.publisher.applied.borrow();
        for view in self.pacer.runaways(self.clock.0, applied, &views) {
            let reason = format!("it fell behind its input, and gained no ground in {} s", RUNAWAY_AFTER.as_secs());
            self.suspending.spawn(suspension::suspend(self.writer.clone(), view, reason));
        }
    }

    fn enforce_memory_budget(&mut self, bytes: &HashMap<NodeId, usize>) {
        if bytes.values().sum::<usize>() <= self.memory_budget_bytes {
            return;
        }
        let views = self.position.catalog.materialized_views();
        let views = views.filter_map(|view| Some((view.id, self.view_footprint(view.id)?)));
        let Some((hog, held)) = memory::hog(bytes, &views.chain(self.queries.clone()).collect::<Vec<_>>()) else {
            return;
        };
        let reason =
            format!("it holds {} MiB on a node whose budget is {} MiB", held >> 20, self.memory_budget_bytes >> 20);
        if self.queries.contains_key(&hog) {
            self.end_query(hog, Error::new(Code::TooLarge, format!("the query was stopped: {reason}")));
        } else {
            self.suspending.spawn(suspension::suspend(self.writer.clone(), hog, reason));
        }
    }

    fn view_footprint(&self, view: ViewId) -> Option<Vec<NodeId>> {
        Some(footprint(self.planner.graph(), self.planner.plan(view)?))
    }
}

/// The nodes that a view keeps alive. Tables would be there without it.
fn footprint(graph: &Graph, plan: &ViewPlan) -> Vec<NodeId> {
    let mut nodes = graph.reachable(plan.selections().map(|selection| selection.node));
    nodes.retain(|&node| !matches!(graph.node(node), Node::Table(_)));
    nodes
}

fn cancelled() -> Error {
    Error::new(Code::Cancelled, "the query was cancelled")
}
