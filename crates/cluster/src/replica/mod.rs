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
mod checkpoint_pace;
mod checkpoints;
mod driver;
pub(crate) mod failed_starts;
mod footprint;
mod handle;
mod held_errors;
mod live_lags;
mod lookahead;
mod opening;
mod overrun;
pub(crate) mod partial_checkpoints;
mod process;
mod publisher;
mod queries;
mod replay_room;
mod request;
mod resources;
mod slice_proposer;
mod stall;
mod suspension;
mod takeover;
pub(crate) mod trouble;

use std::pin::pin;
use std::time::Instant;

use deltaflow_dataflow::Shape;
use deltaflow_log::{Progress, Writer};
use deltaflow_model::{CommitTime, Error};
use tokio::sync::{mpsc, watch};

pub(crate) use self::build::{head, rebuild, superseded};
use self::driver::Driver;
pub(crate) use self::handle::Replica;
use self::opening::ReplicaOrigin;
pub(crate) use self::opening::{Restored, fetch, restore};
pub(crate) use self::process::{PartOutcome, Process, STATS_EVERY};
use self::publisher::Publisher;
use self::request::DriverRequest;
pub(crate) use self::resources::shortage;
pub(crate) use self::suspension::OtherReplicas;
pub(crate) use self::trouble::Condition;
use crate::Host;
use crate::checkpoint::Incarnation;
use crate::stats::SharedHealth;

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
        let (replica, inbox) = Self::with_inbox(host, health);
        let (note_part, other_parts) = mpsc::unbounded_channel();
        (replica.clone(), ReplicaRunner { replica, requests: inbox, note_part, other_parts })
    }
}

impl ReplicaRunner {
    /// Runs the replica's first process until something fails. With nothing `restored`, it starts from the log's
    /// tables.
    ///
    /// It ends with [`Code::Overloaded`](deltaflow_model::Code::Overloaded) if it resigns because it has trouble with a view that the `others` can serve.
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
        let _clearing = restored.clear_the_way(host).await;
        let Restored { part, ledger, progress, ends_an_outage } = restored;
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
        let origin =
            part.head.map_or(ReplicaOrigin::Tables { ends_an_outage }, |head| ReplicaOrigin::Checkpoint(head.into()));
        let mut noting_others = pin!(failed_starts::keep_noting_others(host, &writer, others));
        let opening = opening::open(origin, host, incarnation, &writer, &progress, &mut process, &publisher);
        let opened = tokio::select! {
            outcome = opening => match outcome {
                Ok(opened) => opened,
                Err(error) => return error,
            },
            never = &mut noting_others => match never {},
        };

        let (done, done_watch) = watch::channel(CommitTime::default());
        let reader = host.log.read_share_within(opened.position.clone(), host.place, host.memory.budget_bytes());
        let partial_saver = saver.for_partial_checkpoints(!is_from_tables);
        let saving_partly = partial_checkpoints::keep_saving(host, replica, opened.build, partial_saver);
        let saving = checkpoints::keep_saving(replica, saver, other_parts, &progress, opened.position.clone(), &writer);
        let superseded = build::until_superseded(&writer, host.pool(), opened.build);
        let reviewing = suspension::keep_reviewing(host, &replica.health, &writer, opened.build, others);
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
            error = reviewing => error,
            error = caught_up::keep_checking(replica, &writer, done_watch, is_from_tables) => error,
            error = superseded => error,
            never = noting_others => match never {},
        }
    }
}
