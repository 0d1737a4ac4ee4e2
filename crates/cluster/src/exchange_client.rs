//! Moves exchange messages between shards. The leader of each replica fetches its messages from both replicas of every
//! other shard.
//!
//! ```text
//!   receiver ── collect, after this time ──▶ each replica of the sending shard
//!            ◀── messages; and every second, the time of that replica's oldest checkpoint
//! ```
//!
//! Every receiver is also a sender, so the checkpoint times that it hears tell it which of its own messages to release.
//!
//! Invariant: releasing messages too soon costs only time. The receiver is told that they are gone, and restarts from a
//! later checkpoint.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_catalog::Build;
use deltaflow_dataflow::STATE_VERSION;
use deltaflow_log::{ABSENCE_TIMEOUT, RESTART_TIMEOUT};
use deltaflow_model::CommitTime;
use deltaflow_wire::{Replies, WireError};
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use crate::Topology;
use crate::exchange::{ExchangeEndpoint, TooOld};
use crate::leaders::{Heard, Leaders, ReplicaLeader};
use crate::protocol::{WorkerProtocol, WorkerRequest, WorkerResponse};
use crate::replica::Replica;

const REPORT_EVERY: Duration = Duration::from_secs(1);
/// How often a replica notes in its health which of the other shards it hears.
const SURVEY_EVERY: Duration = Duration::from_millis(250);
/// How long to look for a shard's other replica, once one replica has released the messages that this one needs.
const SEEK_OTHER_REPLICA_FOR: Duration = Duration::from_secs(10);

/// No replica of `shard` still has the messages that follow the time `after`.
pub(crate) struct MessagesLost {
    pub(crate) shard: usize,
    pub(crate) after: CommitTime,
}

/// Fetches one replica's messages from one other shard.
struct ShardFetcher {
    exchange: ExchangeEndpoint,
    shard: usize,
    leaders: Leaders,
    /// For each of that shard's leaders, by name, the checkpoint time that it last reported and when it did so.
    saved: Mutex<HashMap<String, (CommitTime, Instant)>>,
    /// The leaders that last said that they wait for a checkpoint. They have no messages, and may never get any.
    waiting: Mutex<HashSet<String>>,
    refusal: Mutex<Option<FetchRefusal>>,
    lost: mpsc::Sender<MessagesLost>,
}

/// The first reply saying that the messages after a given time have been released.
struct FetchRefusal {
    by: String,
    after: CommitTime,
    at: Instant,
}

/// Fetches a replica's messages from all other shards. Returns only when messages that it needs are lost.
pub(crate) async fn collect(replica: &Replica, topology: &watch::Receiver<Topology>) -> MessagesLost {
    let exchange = &replica.exchange;
    let mut shards = Vec::new();
    let place = exchange.place();
    let mut fetchers = JoinSet::new();
    let (lost, mut first_lost) = mpsc::channel(1);
    exchange.wanted_after().await;
    for shard in (0..place.sharding.shards()).filter(|&shard| shard != place.shard) {
        // Until there has been time to find both replicas, a placeholder at time zero keeps every message from being
        // released.
        let unheard = (String::new(), (CommitTime::default(), Instant::now()));
        let fetcher = Arc::new(ShardFetcher {
            exchange: exchange.clone(),
            shard,
            leaders: Leaders::default(),
            saved: Mutex::new([unheard].into()),
            waiting: Mutex::default(),
            refusal: Mutex::default(),
            lost: lost.clone(),
        });
        let leaders = fetcher.leaders.clone();
        shards.push((shard, leaders.clone()));
        fetchers
            .spawn(leaders.keep_listening(topology.clone(), shard, move |leader| fetcher.clone().fetch_from(leader)));
    }
    loop {
        if let Ok(lost) = tokio::time::timeout(SURVEY_EVERY, first_lost.recv()).await {
            return lost.expect("we hold a sender");
        }
        let has_state = |heard: &Heard| heard.caught_up || (heard.time > CommitTime::default() && !heard.is_cut_off);
        let at_work = shards.iter().filter(|(_, leaders)| leaders.heard().iter().any(|(_, heard)| has_state(heard)));
        let at_work = at_work.map(|&(shard, _)| shard).collect();
        let misses_one = shards.iter().any(|(_, leaders)| leaders.heard().is_empty());
        let mut health = replica.health.lock();
        health.condition.shards_at_work = at_work;
        health.seeks_shard_since = misses_one.then(|| health.seeks_shard_since.unwrap_or_else(Instant::now));
    }
}

/// Streams this replica's messages for the shard `to`, until the receiver disconnects or falls behind their release.
pub(crate) async fn hand_over(
    replica: Replica,
    to: usize,
    build: Build,
    after: CommitTime,
    replies: &Replies<WorkerProtocol>,
) {
    // Even a replica that is still starting must report, or the receiver would wait for it and never try the other
    // replica.
    let reporting = async {
        let report = || WorkerResponse::Saved {
            through: replica.exchange.saved(build),
            caught_up: replica.is_caught_up(),
            is_cut_off: replica.is_cut_off(),
            awaits_checkpoint: replica.health.lock().awaits_checkpoint,
        };
        while replies.send(&report()).await.is_ok() {
            tokio::time::sleep(REPORT_EVERY).await;
        }
    };
    let handing = async {
        if replica.exchange.build().await != build {
            return Ok(());
        }
        let mut messages = match replica.exchange.outgoing(to, after).await {
            Ok(messages) => messages.boxed(),
            Err(TooOld) => return replies.send(&WorkerResponse::TooOld).await,
        };
        while let Some(message) = messages.next().await {
            replies.send(&WorkerResponse::Message(message)).await?;
        }
        Ok(())
    };
    tokio::select! {
        () = reporting => {}
        _ = handing => {}
    }
}

impl ShardFetcher {
    async fn fetch_from(self: Arc<Self>, leader: Arc<ReplicaLeader>) -> Result<(), WireError> {
        let build = self.exchange.build().await;
        let after = self.exchange.wanted_after().await;
        let request =
            WorkerRequest::Collect { to: self.exchange.place().shard, build, after, state_version: STATE_VERSION };
        let mut responses = leader.client.stream(&request).await?;
        loop {
            match responses.next().await? {
                Some(WorkerResponse::Message(message)) => self.exchange.deliver(message).await,
                Some(WorkerResponse::Saved { through, caught_up, is_cut_off, awaits_checkpoint }) => {
                    match awaits_checkpoint {
                        true => self.waiting.lock().insert(leader.name.clone()),
                        false => self.waiting.lock().remove(&leader.name),
                    };
                    leader.note(through, caught_up, is_cut_off);
                    self.note_saved(&leader, through);
                }
                Some(WorkerResponse::TooOld) if self.is_lost(&leader, after) => {
                    self.lost.try_send(MessagesLost { shard: self.shard, after }).ok();
                }
                _ => return Ok(()),
            }
        }
    }

    fn note_saved(&self, leader: &ReplicaLeader, through: CommitTime) {
        let mut saved = self.saved.lock();
        saved.insert(leader.name.clone(), (through, Instant::now()));
        saved.retain(|name, (_, at)| at.elapsed() < if name.is_empty() { RESTART_TIMEOUT } else { ABSENCE_TIMEOUT });
        // A replica that has been away for longer than a restart takes is given up once two others are reporting.
        if saved.iter().filter(|(name, (_, at))| !name.is_empty() && at.elapsed() < 2 * REPORT_EVERY).count() >= 2 {
            saved.retain(|_, (_, at)| at.elapsed() < RESTART_TIMEOUT);
        }
        self.exchange.release(self.shard, saved.values().map(|&(through, _)| through).min().unwrap_or_default());
    }

    /// Records that `leader` has released the messages after `after`, and returns whether no other replica is left to
    /// ask.
    fn is_lost(&self, leader: &ReplicaLeader, after: CommitTime) -> bool {
        let mut refusal = self.refusal.lock();
        refusal.take_if(|earlier| earlier.after != after);
        let first = refusal.get_or_insert_with(|| FetchRefusal { by: leader.name.clone(), after, at: Instant::now() });
        let waiting = self.waiting.lock();
        let is_alone =
            self.leaders.heard().iter().all(|(other, _)| other.name == leader.name || waiting.contains(&other.name));
        first.by != leader.name || (is_alone && first.at.elapsed() > SEEK_OTHER_REPLICA_FOR)
    }
}
