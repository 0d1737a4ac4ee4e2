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

use deltaflow_model::CommitTime;
use deltaflow_plan::Build;
use deltaflow_wire::{Error, Replies};
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use crate::Topology;
use crate::leaders::{Leader, Leaders};
use crate::placement::{Control, Request, Response};
use crate::post::{Post, TooOld};
use crate::replica::Replica;

const REPORT_EVERY: Duration = Duration::from_secs(1);
/// Letters are kept this long for a twin that has gone, which is time enough for it to restart.
const KEPT_FOR: Duration = Duration::from_secs(30);
/// When one twin has released the letters that we need, the other is sought for this long.
const SEEK_TWIN_FOR: Duration = Duration::from_secs(10);

/// No twin of some shard has the letters that follow this time.
pub(crate) struct Stranded {
    pub(crate) shard: usize,
    pub(crate) after: CommitTime,
}

/// One replica's dealings with another shard.
struct Round {
    post: Post,
    shard: usize,
    leaders: Leaders,
    /// What each of its leaders has said of its checkpoints, and when.
    saved: Mutex<HashMap<String, (CommitTime, Instant)>>,
    refusal: Mutex<Option<Refusal>>,
    stranded: mpsc::Sender<Stranded>,
}

struct Refusal {
    by: String,
    after: CommitTime,
    at: Instant,
}

/// Collects a replica's letters from all the other shards, for as long as they can be had.
pub(crate) async fn collect(post: &Post, topology: &watch::Receiver<Topology>) -> Stranded {
    let (place, mut rounds, (stranded, mut first_stranded)) = (post.place(), JoinSet::new(), mpsc::channel(1));
    post.wanted_after().await;
    for shard in (0..place.sharding.shards()).filter(|&shard| shard != place.shard) {
        // Until both twins have had time to be found, any letter may be wanted.
        let unheard = (String::new(), (CommitTime::default(), Instant::now()));
        let round = Arc::new(Round {
            post: post.clone(),
            shard,
            leaders: Leaders::default(),
            saved: Mutex::new([unheard].into()),
            refusal: Mutex::default(),
            stranded: stranded.clone(),
        });
        let leaders = round.leaders.clone();
        rounds.spawn(leaders.keep_listening(topology.clone(), shard, move |leader| round.clone().call_on(leader)));
    }
    first_stranded.recv().await.expect("we hold a sender")
}

/// Hands over this replica's letters for the replica `to`, until they run out or the reader hangs up.
pub(crate) async fn hand_over(
    replica: Replica,
    to: usize,
    build: Build,
    after: CommitTime,
    replies: &Replies<Control>,
) {
    // Even a replica that has yet to open must say something, or the reader would look no further for its twin.
    let reporting = async {
        let report = || Response::Saved { through: replica.post.saved(build), caught_up: replica.is_caught_up() };
        while replies.send(&report()).await.is_ok() {
            tokio::time::sleep(REPORT_EVERY).await;
        }
    };
    let handing = async {
        if replica.post.build().await != build {
            return Ok(());
        }
        let mut letters = match replica.post.outgoing(to, after).await {
            Ok(letters) => letters.boxed(),
            Err(TooOld) => return replies.send(&Response::TooOld).await,
        };
        while let Some(letter) = letters.next().await {
            replies.send(&Response::Letter(letter)).await?;
        }
        Ok(())
    };
    tokio::select! {
        () = reporting => {}
        _ = handing => {}
    }
}

impl Round {
    async fn call_on(self: Arc<Self>, leader: Arc<Leader>) -> Result<(), Error> {
        let (build, after) = (self.post.build().await, self.post.wanted_after().await);
        let mut responses =
            leader.client.stream(&Request::Collect { to: self.post.place().shard, build, after }).await?;
        loop {
            match responses.next().await? {
                Some(Response::Letter(letter)) => self.post.deliver(letter),
                Some(Response::Saved { through, caught_up }) => {
                    leader.note(through, caught_up);
                    self.note_saved(&leader, through);
                }
                Some(Response::TooOld) if self.is_stranded(&leader, after) => {
                    self.stranded.try_send(Stranded { shard: self.shard, after }).ok();
                }
                _ => return Ok(()),
            }
        }
    }

    fn note_saved(&self, leader: &Leader, through: CommitTime) {
        let mut saved = self.saved.lock();
        saved.insert(leader.name.clone(), (through, Instant::now()));
        saved.retain(|_, (_, at)| at.elapsed() < KEPT_FOR);
        self.post.release(self.shard, saved.values().map(|&(through, _)| through).min().unwrap_or_default());
    }

    /// Notes that `leader` has refused, and says whether there is nobody left to ask.
    fn is_stranded(&self, leader: &Leader, after: CommitTime) -> bool {
        let mut refusal = self.refusal.lock();
        refusal.take_if(|earlier| earlier.after != after);
        let first = refusal.get_or_insert_with(|| Refusal { by: leader.name.clone(), after, at: Instant::now() });
        let is_alone = self.leaders.heard().iter().all(|(other, _)| other.name == leader.name);
        first.by != leader.name || (is_alone && first.at.elapsed() > SEEK_TWIN_FOR)
    }
}
