//! Feeds the log's ticks to the engine, and fits one-off queries and checkpoints in between them.

mod rounds;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_dataflow::Command;
use deltaflow_log::{Position, Progress, Reader, Tick, Writer};
use deltaflow_model::{Code, CommitTime, Error, ViewId};
use deltaflow_plan::Planner;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;

use super::pace::{Pace, Pacer};
use super::process::{Process, STATS_EVERY};
use super::publisher::Publisher;
use super::queries::{Queries, Query};
use crate::Host;
use crate::stats::Vitals;
use crate::threads::blocking;

/// The driver wakes at least once a second, so a longer gap means that the process was paused.
const LONGEST_GAP: Duration = Duration::from_secs(2);

pub(super) enum Request {
    Query(Query),
    /// Answered with what the checkpoint will be as of.
    Checkpoint(oneshot::Sender<Position>),
}

pub(super) struct Driver {
    process: Process,
    publisher: Publisher,
    /// Of the last tick sent.
    position: Position,
    planner: Arc<Planner>,
    pacer: Pacer,
    /// For how long the driver had been running when it last woke, and when that was.
    running: Duration,
    woke: Instant,
    queries: Queries,
    /// Where each view and query stood at the last rounds, and since when.
    standing: HashMap<ViewId, (Option<CommitTime>, Duration)>,
    suspending: JoinSet<()>,
    host: Host,
    writer: Writer,
    vitals: Vitals,
}

impl Driver {
    pub(super) fn new(
        process: Process,
        publisher: Publisher,
        position: Position,
        planner: Arc<Planner>,
        host: Host,
        writer: Writer,
        vitals: Vitals,
    ) -> Self {
        Self {
            process,
            publisher,
            pacer: Pacer::new(position.time, position.next),
            position,
            planner,
            running: Duration::ZERO,
            woke: Instant::now(),
            queries: Queries::default(),
            standing: HashMap::new(),
            suspending: JoinSet::new(),
            host,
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
                Some(request) = requests.recv() => match request {
                    Request::Query(query) => self.begin_query(query).await,
                    Request::Checkpoint(answer) => drop(answer.send(self.begin_checkpoint())),
                },
                Some(query) = self.queries.next_abandoned() => self.end_query(query, cancelled()),
                Ok(()) = self.publisher.applied.changed() => {}
                Ok(()) = views_moved.changed() => {}
                _ = rounds.tick() => self.make_rounds(pace.done),
            }
        }
    }

    fn pace(&mut self) -> Pace {
        self.running += std::mem::replace(&mut self.woke, Instant::now()).elapsed().min(LONGEST_GAP);
        let mut views: Vec<_> =
            self.publisher.feed.listing().views.values().filter_map(|view| view.complete()).collect();
        self.pacer.review(self.running, *self.publisher.applied.borrow(), &mut views)
    }

    async fn apply(&mut self, Tick { position, batches, change }: Tick) {
        assert!(position.time > self.position.time, "tick {} follows tick {}", position.time, self.position.time);
        let rows = batches.iter().map(|(.., rows)| rows.len()).sum();
        self.pacer.note_sent(self.running, position.time, position.next, rows);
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

    async fn begin_query(&mut self, query: Query) {
        let (planner, relation, now) = (self.planner.clone(), query.relation.clone(), self.position.time);
        match blocking(move || planner.query(&relation, now)).await {
            Ok((graph, plan)) => self.process.send(self.queries.begin(query, graph, plan, &self.publisher)),
            Err(error) => drop(query.answer.send(Err(error))),
        }
    }

    /// The workers wait for each view that they are to save, so stragglers are left to be recomputed.
    fn begin_checkpoint(&mut self) -> Position {
        let mut views = self.publisher.feed.positions();
        views.retain(|_, complete| *complete >= self.pacer.overdue(self.running));
        self.process.send(Command::Checkpoint { views: views.into_keys().collect() });
        self.position.clone()
    }

    fn end_query(&mut self, id: ViewId, reason: Error) {
        self.queries.end(id, reason, &self.publisher).into_iter().for_each(|command| self.process.send(command));
    }
}

fn cancelled() -> Error {
    Error::new(Code::Cancelled, "the query was cancelled")
}
