//! A replica: one dataflow, in one process or several, that follows the log and writes a feed.
//!
//! ```text
//!   log ──▶ driver ──▶ engine ──▶ publisher ──▶ feed
//!             ▲          │                       │
//!       backpressure     └───▶ checkpoints ◀─────┘
//! ```
//!
//! Invariant: what a replica publishes depends on the log alone, never on when or from what it was started. So a
//! replica is never repaired: at its first failure it is dropped, and another is formed.

mod amend;
mod build;
mod caught_up;
mod checkpoints;
mod driver;
mod failed_starts;
mod footprint;
mod held_errors;
mod live_lags;
mod lookahead;
mod opening;
mod overrun;
mod partial_checkpoints;
mod process;
mod publisher;
mod queries;
mod resources;
mod slice_proposer;
mod stall;
mod suspension;
mod takeover;
mod trouble;

use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_dataflow::{RowStore, Shape};
use deltaflow_ir::Relation;
use deltaflow_log::{Progress, Writer};
use deltaflow_model::{Code, CommitTime, Error, Result};
use tokio::sync::{Semaphore, mpsc, oneshot, watch};

pub(crate) use self::build::{head, rebuild, superseded};
use self::driver::{Driver, DriverRequest};
pub(crate) use self::opening::{Restored, restore};
pub(crate) use self::process::{PartOutcome, Process, STATS_EVERY};
use self::publisher::Publisher;
use self::queries::QueryRequest;
pub(crate) use self::resources::shortage;
pub(crate) use self::suspension::OtherReplicas;
pub(crate) use self::trouble::Condition;
use crate::Host;
use crate::checkpoint::Incarnation;
use crate::exchange::ExchangeEndpoint;
use crate::feed::{Content, Feed, ViewFeed, ViewListing};
use crate::stats::SharedHealth;

/// How many ad-hoc queries a replica runs at once. Further queries wait.
const QUERIES_AT_ONCE: usize = 32;
/// A standby replica may take over while it trails the log by at most this much, and its views trail it by no more. The
/// two add up to the second by which an answer may be late.
const FRESH_WITHIN: Duration = Duration::from_millis(500);
/// Gateways prefer the other replica once this one has been out of touch for this long. A false alarm costs little.
const CUT_OFF_AFTER: Duration = Duration::from_secs(1);

/// A handle on a replica, in its first process.
#[derive(Clone)]
pub(crate) struct Replica {
    pub(crate) feed: Feed,
    pub(crate) exchange: ExchangeEndpoint,
    pub(crate) health: SharedHealth,
    /// The pool of workers that the replica belongs to.
    pool: usize,
    requests: mpsc::Sender<DriverRequest>,
    query_turns: Arc<Semaphore>,
}

/// Runs a [`Replica`]. There is one runner for each replica, whereas its handle can be cloned.
pub(crate) struct ReplicaRunner {
    replica: Replica,
    requests: mpsc::Receiver<DriverRequest>,
    /// Takes the outcome whenever another process is done with its part of a checkpoint, which bounds what it holds.
    pub(crate) note_part: mpsc::UnboundedSender<PartOutcome>,
    other_parts: mpsc::UnboundedReceiver<PartOutcome>,
}

impl Replica {
    pub(crate) fn new(host: &Host, health: SharedHealth) -> (Self, ReplicaRunner) {
        let (requests, inbox) = mpsc::channel(QUERIES_AT_ONCE);
        let query_turns = Arc::new(Semaphore::new(QUERIES_AT_ONCE));
        let replica = Self {
            feed: Feed::new(&RowStore::new(&host.memory)),
            exchange: ExchangeEndpoint::new(host.place, &host.memory),
            health,
            pool: host.pool(),
            requests,
            query_turns,
        };
        let (note_part, other_parts) = mpsc::unbounded_channel();
        (replica.clone(), ReplicaRunner { replica, requests: inbox, note_part, other_parts })
    }

    /// Runs an ad-hoc query at one complete time, `at_least` or later. Dropping the future cancels the query.
    pub(crate) async fn query(
        &self,
        relation: Relation,
        at_least: CommitTime,
        max_bytes: Option<u64>,
    ) -> Result<Content> {
        let _turn = self.query_turns.acquire().await;
        self.feed.listed(at_least).await;
        let (answer, answered) = oneshot::channel();
        let (_interest, abandoned) = oneshot::channel();
        self.requests
            .send(DriverRequest::Query(QueryRequest { relation, max_bytes, answer, abandoned }))
            .await
            .map_err(|_| stopped())?;
        answered.await.map_err(|_| stopped())?
    }

    pub(crate) fn is_caught_up(&self) -> bool {
        self.health.lock().is_caught_up()
    }

    /// Whether the replica has lost touch with the log or with another shard.
    pub(crate) fn is_cut_off(&self) -> bool {
        self.health.lock().cut_off_for() > CUT_OFF_AFTER
    }

    /// Why readers would notice if they relied on this replica alone, as the predicate of a sentence.
    ///
    /// A new view counts only once it has its content, since clients may never stop creating them. A live query never counts,
    /// since any role may keep a slow one running.
    pub(crate) fn why_not_fresh(&self) -> Option<String> {
        let ViewListing { time, views, .. } = self.feed.listing();
        let Some(lag) = self.health.lock().lag else { return Some("is loading its tables or a checkpoint".into()) };
        let names = self.health.lock().view_names.clone();
        let named = views.values().filter(|view| names.contains_key(&view.id()));
        if let Some(failure) = named.clone().find_map(|view| view.failure()) {
            return Some(format!("cannot compute one of its views: {}", failure.message));
        }
        let established = self.health.lock().established_views.clone();
        let counts = |view: &&Arc<ViewFeed>| view.complete().is_some() || established.contains(&view.id());
        let running = named.filter(|view| view.ending().is_none()).filter(counts);
        let lags = Vec::from_iter(running.map(|view| Some((time.since(view.complete()?), view.id()))));
        let computed = lags.iter().flatten().count();
        if computed < lags.len() {
            return Some(format!("has computed {computed} of its {} views", lags.len()));
        }
        match lags.into_iter().flatten().max() {
            Some((slowest, view)) if slowest > lag.max(FRESH_WITHIN) => {
                Some(format!("is still {slowest:.1?} behind the log with the view \"{}\"", names[&view]))
            }
            _ => (lag > FRESH_WITHIN).then(|| format!("is still {lag:.1?} behind the log")),
        }
    }
}

impl ReplicaRunner {
    /// Runs the replica's first process until something fails. With nothing `restored`, it starts from the log's
    /// tables.
    ///
    /// It ends with [`Code::Overloaded`] if it resigns because it has trouble with a view that the `others` can serve.
    /// A replica that is the only one may be led again after it was [`superseded`], and its feed then continues.
    pub(crate) async fn lead(
        &mut self,
        host: &Host,
        writer: Writer,
        incarnation: Incarnation,
        shape: Shape,
        restored: Restored,
        others: Option<OtherReplicas<'_>>,
    ) -> Error {
        let Self { replica, requests, other_parts, .. } = self;
        let Restored { part, ledger, progress } = restored;
        let is_from_tables = part.head.is_none();
        let has_kept_state = !is_from_tables && part.workers.iter().all(|worker| worker.rescaling.is_none());
        let rebuilding_since = (!has_kept_state).then(Instant::now);
        let progress = progress.unwrap_or_else(|| Progress::start(host.link.clone(), host.place.shard));
        // If the replica is being led again, its feed has already let through queries that need this time.
        let reached_before = replica.feed.listing().time;
        let (publisher, publish) = Publisher::new(replica.feed.clone(), replica.exchange.clone());
        let (mut process, saver) =
            Process::start(host, incarnation, shape, part.workers, ledger, &replica.health, publish);
        failed_starts::note_start(host, &writer, others).await;
        let opened =
            match opening::open(part.head, host, incarnation, &writer, &progress, &mut process, &publisher).await {
                Ok(opened) => opened,
                Err(error) => return error,
            };

        let (done, done_watch) = watch::channel(CommitTime::default());
        let reader = host.log.read_share_within(opened.position.clone(), host.place, host.memory.budget_bytes());
        let partial_saver = saver.for_partial_checkpoints(!is_from_tables);
        let saving_partly = partial_checkpoints::keep_saving(host, replica, incarnation, opened.build, partial_saver);
        let saving = checkpoints::keep_saving(replica, saver, other_parts, &progress, opened.position.clone(), &writer);
        let superseded = build::until_superseded(&writer, host.pool(), opened.build);
        let driver = Driver::new(
            process,
            publisher,
            opened,
            rebuilding_since,
            host.clone(),
            writer.clone(),
            replica.health.clone(),
        );
        tokio::select! {
            error = driver.run(reader, requests, reached_before, &progress, done) => error,
            error = saving => error,
            error = saving_partly => error,
            error = suspension::keep_reviewing(host, &replica.health, &writer, others) => error,
            error = caught_up::keep_checking(replica, &writer, done_watch, is_from_tables) => error,
            error = superseded => error,
        }
    }
}

fn stopped() -> Error {
    Error::new(Code::Unavailable, "the replica has stopped").with_hint("Try again.")
}
