//! Finds the workers that lead a shard's replicas, and listens to them all at once.
//!
//! Nobody announces who leads. While fewer than two replicas of the shard are heard to be current, its workers are tried
//! one at a time, and any that doesn't lead just hangs up. So listening to a shard takes two links, however many workers
//! it has, and there is no failing over: a twin that dies or pauses is just one that is never first.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_model::CommitTime;
use deltaflow_wire::Client;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::Topology;
use crate::placement::{REPLICAS, WorkerProtocol};

/// Between tries while a replica is missing. Everyone seeks it at once, so in a large cluster each goes more slowly.
const SEEK_EVERY: Duration = Duration::from_millis(25);
const SHARDS_PER_SEEK_STEP: usize = 8;
/// Between tries while both replicas are heard but one is behind, since a third may have taken its place.
const RECHECK_EVERY: Duration = Duration::from_secs(1);
/// A replica that has been quiet this long is stuck.
const MAX_SILENCE: Duration = Duration::from_secs(2);

/// Those of one shard that are being listened to, or tried, by name. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct Leaders(Arc<Mutex<HashMap<String, Arc<ReplicaLeader>>>>);

pub(crate) struct ReplicaLeader {
    pub(crate) name: String,
    pub(crate) client: Client<WorkerProtocol>,
    heard: Mutex<Option<Heard>>,
}

/// Of a leader's last word.
#[derive(Clone, Copy)]
pub(crate) struct Heard {
    pub(crate) at: Instant,
    /// How far it said that its replica had got.
    pub(crate) time: CommitTime,
    caught_up: bool,
}

impl Leaders {
    /// Runs `listen` for each worker that is tried. It should call [`ReplicaLeader::note`] whenever it hears something.
    pub(crate) async fn keep_listening<F>(
        self,
        topology: watch::Receiver<Topology>,
        shard: usize,
        listen: impl Fn(Arc<ReplicaLeader>) -> F,
    ) where
        F: Future<Output = Result<(), deltaflow_wire::WireError>> + Send + 'static,
    {
        let seek_every = SEEK_EVERY * topology.borrow().sharding.shards().div_ceil(SHARDS_PER_SEEK_STEP) as u32;
        let (mut listening, mut rank) = (JoinSet::new(), 0);
        loop {
            if let Some(leader) = self.next_to_try(&topology.borrow(), shard, &mut rank) {
                let (leaders, listened) = (self.clone(), listen(leader.clone()));
                listening.spawn(async move {
                    if let Err(error) = listened.await {
                        tracing::debug!("not listening to {}: {error}", leader.name);
                    }
                    leaders.0.lock().remove(&leader.name);
                });
            }
            sleep(seek_every).await;
            while listening.try_join_next().is_some() {}
            if self.heard().len() >= REPLICAS {
                timeout(RECHECK_EVERY, listening.join_next()).await.ok();
            }
        }
    }

    /// Those that have said something.
    pub(crate) fn heard(&self) -> Vec<(Arc<ReplicaLeader>, Heard)> {
        self.0.lock().values().filter_map(|leader| Some((leader.clone(), leader.heard()?))).collect()
    }

    /// How many lead a replica that has caught up, and have said so lately.
    pub(crate) fn current(&self) -> usize {
        self.heard().iter().filter(|(_, heard)| heard.caught_up && heard.at.elapsed() < MAX_SILENCE).count()
    }

    /// `rank` is where the last search left off.
    fn next_to_try(&self, topology: &Topology, shard: usize, rank: &mut usize) -> Option<Arc<ReplicaLeader>> {
        if self.current() >= REPLICAS {
            return None;
        }
        let (mut leaders, workers) = (self.0.lock(), Vec::from_iter(topology.shard(shard)));
        if leaders.values().any(|leader| leader.heard().is_none()) {
            return None;
        }
        let mut in_turn = (*rank..).take(workers.len()).map(|rank| rank % workers.len());
        let untried = in_turn.find(|&rank| !leaders.contains_key(&workers[rank].name))?;
        *rank = untried + 1;
        let (name, client) = (workers[untried].name.clone(), workers[untried].client(topology.cluster));
        Some(
            leaders
                .entry(name.clone())
                .or_insert(Arc::new(ReplicaLeader { name, client, heard: Mutex::default() }))
                .clone(),
        )
    }
}

impl ReplicaLeader {
    pub(crate) fn note(&self, time: CommitTime, caught_up: bool) {
        *self.heard.lock() = Some(Heard { at: Instant::now(), time, caught_up });
    }

    pub(crate) fn heard(&self) -> Option<Heard> {
        *self.heard.lock()
    }
}
