//! Carries letters between replicas. Each replica's first process collects its own, from both twins of every other shard.
//!
//! ```text
//!   reader ── collect, after this time ──▶ each twin of the writer
//!          ◀── letters; and every second, how far back that twin's own checkpoints go
//! ```
//!
//! The second is how a replica learns which of the letters that it wrote may go, since every reader is a writer too.
//! Invariant: letters that go too soon cost only time. Their reader is told so, and starts again from a later checkpoint.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_catalog::Build;
use deltaflow_model::CommitTime;
use deltaflow_wire::{Replies, WireError};
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use crate::Topology;
use crate::exchange::{ExchangeEndpoint, TooOld};
use crate::leaders::{Leaders, ReplicaLeader};
use crate::placement::{WorkerProtocol, WorkerRequest, WorkerResponse};
use crate::replica::Replica;

const REPORT_EVERY: Duration = Duration::from_secs(1);
/// Letters are kept this long for a twin that has gone, which is time enough for it to restart.
const KEPT_FOR: Duration = Duration::from_secs(30);
/// When one twin has released the letters that we need, the other is sought for this long.
const SEEK_OTHER_REPLICA_FOR: Duration = Duration::from_secs(10);

/// No twin of some shard has the letters that follow this time.
pub(crate) struct MessagesLost {
    pub(crate) shard: usize,
    pub(crate) after: CommitTime,
}

/// One replica's dealings with another shard.
struct ShardFetcher {
    exchange: ExchangeEndpoint,
    shard: usize,
    leaders: Leaders,
    /// What each of its leaders has said of its checkpoints, and when.
    saved: Mutex<HashMap<String, (CommitTime, Instant)>>,
    refusal: Mutex<Option<FetchRefusal>>,
    lost: mpsc::Sender<MessagesLost>,
}

struct FetchRefusal {
    by: String,
    after: CommitTime,
    at: Instant,
}

/// Collects a replica's letters from all the other shards, for as long as they can be had.
pub(crate) async fn collect(exchange: &ExchangeEndpoint, topology: &watch::Receiver<Topology>) -> MessagesLost {
    let (place, mut fetchers, (lost, mut first_lost)) = (exchange.place(), JoinSet::new(), mpsc::channel(1));
    exchange.wanted_after().await;
    for shard in (0..place.sharding.shards()).filter(|&shard| shard != place.shard) {
        // Until both twins have had time to be found, any letter may be wanted.
        let unheard = (String::new(), (CommitTime::default(), Instant::now()));
        let fetcher = Arc::new(ShardFetcher {
            exchange: exchange.clone(),
            shard,
            leaders: Leaders::default(),
            saved: Mutex::new([unheard].into()),
            refusal: Mutex::default(),
            lost: lost.clone(),
        });
        let leaders = fetcher.leaders.clone();
        fetchers
            .spawn(leaders.keep_listening(topology.clone(), shard, move |leader| fetcher.clone().fetch_from(leader)));
    }
    first_lost.recv().await.expect("we hold a sender")
}

/// Hands over this replica's letters for the replica `to`, until they run out or the reader hangs up.
pub(crate) async fn hand_over(
    replica: Replica,
    to: usize,
    build: Build,
    after: CommitTime,
    replies: &Replies<WorkerProtocol>,
) {
    // Even a replica that has yet to open must say something, or the reader would look no further for its twin.
    let reporting = async {
        let report =
            || WorkerResponse::Saved { through: replica.exchange.saved(build), caught_up: replica.is_caught_up() };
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
        let (build, after) = (self.exchange.build().await, self.exchange.wanted_after().await);
        let mut responses =
            leader.client.stream(&WorkerRequest::Collect { to: self.exchange.place().shard, build, after }).await?;
        loop {
            match responses.next().await? {
                Some(WorkerResponse::Message(message)) => self.exchange.deliver(message),
                Some(WorkerResponse::Saved { through, caught_up }) => {
                    leader.note(through, caught_up);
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
        saved.retain(|_, (_, at)| at.elapsed() < KEPT_FOR);
        self.exchange.release(self.shard, saved.values().map(|&(through, _)| through).min().unwrap_or_default());
    }

    /// Notes that `leader` has refused, and says whether there is nobody left to ask.
    fn is_lost(&self, leader: &ReplicaLeader, after: CommitTime) -> bool {
        let mut refusal = self.refusal.lock();
        refusal.take_if(|earlier| earlier.after != after);
        let first = refusal.get_or_insert_with(|| FetchRefusal { by: leader.name.clone(), after, at: Instant::now() });
        let is_alone = self.leaders.heard().iter().all(|(other, _)| other.name == leader.name);
        first.by != leader.name || (is_alone && first.at.elapsed() > SEEK_OTHER_REPLICA_FOR)
    }
}
