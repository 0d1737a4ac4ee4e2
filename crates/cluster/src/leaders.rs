//! Finds the workers that lead a shard's replicas, and listens to all of them at once.
//!
//! Leaders do not announce themselves. While fewer than two of the shard's replicas report that they have caught up,
//! its workers are tried one at a time, and any that is not a leader closes the stream. So listening to a shard takes
//! two connections, however many workers it has. There is no failover step: when a replica dies or pauses, the other's
//! messages simply arrive first.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_model::CommitTime;
use deltaflow_wire::Client;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::protocol::WorkerProtocol;
use crate::reading::is_only_busy;
use crate::topology::{REPLICAS, Topology};

/// The interval between attempts while a replica is missing. All nodes search at once, so the interval grows by this
/// much for every [`SHARDS_PER_SEEK_STEP`] shards.
const SEEK_EVERY: Duration = Duration::from_millis(25);
const SHARDS_PER_SEEK_STEP: usize = 8;
/// The interval between attempts while two replicas answer but one is behind, since a third may have replaced it.
const RECHECK_EVERY: Duration = Duration::from_secs(1);
/// A replica that has been silent for this long counts as stuck.
const MAX_SILENCE: Duration = Duration::from_secs(2);

/// A worker that leads no replica closes the stream at once. One that has not replied after this long may hang, so the
/// search goes on beside it.
const MAX_WAIT_FOR_REPLY: Duration = Duration::from_millis(500);

/// The workers of one shard that are being listened to or tried, by name. Clones refer to the same set.
#[derive(Clone, Default)]
pub(crate) struct Leaders(Arc<Mutex<HashMap<String, Arc<ReplicaLeader>>>>);

/// A worker that leads a replica, or that is being tried to find out whether it does.
pub(crate) struct ReplicaLeader {
    pub(crate) name: String,
    pub(crate) client: Client<WorkerProtocol>,
    tried_at: Instant,
    heard: Mutex<Option<Heard>>,
}

/// A leader's latest report.
#[derive(Clone, Copy)]
pub(crate) struct Heard {
    pub(crate) at: Instant,
    /// The time that the leader said its replica had reached.
    pub(crate) time: CommitTime,
    pub(crate) caught_up: bool,
    last_caught_up: Option<Instant>,
    /// Whether the replica has lost touch with the log or with another shard.
    pub(crate) is_cut_off: bool,
}

impl Leaders {
    /// Keeps searching for the shard's leaders, and runs `listen` for each worker that it tries. `listen` should call
    /// [`ReplicaLeader::note`] for each report that it receives.
    pub(crate) async fn keep_listening<F>(
        self,
        topology: watch::Receiver<Topology>,
        shard: usize,
        listen: impl Fn(Arc<ReplicaLeader>) -> F,
    ) where
        F: Future<Output = Result<(), deltaflow_wire::WireError>> + Send + 'static,
    {
        let seek_every = SEEK_EVERY * topology.borrow().sharding.shards().div_ceil(SHARDS_PER_SEEK_STEP) as u32;
        let mut listening = JoinSet::new();
        let mut rank = 0;
        loop {
            if let Some(leader) = self.next_to_try(&topology.borrow(), shard, &mut rank) {
                let leaders = self.clone();
                let listened = listen(leader.clone());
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

    /// The workers that have reported as leaders, each with its latest report.
    pub(crate) fn heard(&self) -> Vec<(Arc<ReplicaLeader>, Heard)> {
        self.0.lock().values().filter_map(|leader| Some((leader.clone(), leader.heard()?))).collect()
    }

    /// The number of leaders that have recently reported that their replica has caught up.
    pub(crate) fn current(&self) -> usize {
        self.heard().iter().filter(|(_, heard)| heard.caught_up && heard.at.elapsed() < MAX_SILENCE).count()
    }

    /// Whether a leader that is still connected was caught up lately. One that is busy with a large tick reports nothing.
    pub(crate) fn is_any_at_work(&self) -> bool {
        self.heard().iter().any(|(_, heard)| !heard.is_cut_off && is_only_busy(heard.last_caught_up))
    }

    /// Adds and returns the next worker to try, if a replica is missing and no recent attempt is pending. `rank` is where the
    /// last search left off.
    fn next_to_try(&self, topology: &Topology, shard: usize, rank: &mut usize) -> Option<Arc<ReplicaLeader>> {
        if self.current() >= REPLICAS {
            return None;
        }
        let mut leaders = self.0.lock();
        let workers = Vec::from_iter(topology.shard(shard));
        if leaders.values().any(|leader| leader.heard().is_none() && leader.tried_at.elapsed() < MAX_WAIT_FOR_REPLY) {
            return None;
        }
        let mut in_turn = (*rank..).take(workers.len()).map(|rank| rank % workers.len());
        let untried = in_turn.find(|&rank| !leaders.contains_key(&workers[rank].name))?;
        *rank = untried + 1;
        let name = workers[untried].name.clone();
        let client = workers[untried].client(topology.cluster);
        let leader = ReplicaLeader { name: name.clone(), client, tried_at: Instant::now(), heard: Mutex::default() };
        Some(leaders.entry(name).or_insert(Arc::new(leader)).clone())
    }
}

impl ReplicaLeader {
    pub(crate) fn note(&self, time: CommitTime, caught_up: bool, is_cut_off: bool) {
        let at = Instant::now();
        let mut heard = self.heard.lock();
        let last_caught_up = if caught_up { Some(at) } else { heard.and_then(|earlier| earlier.last_caught_up) };
        *heard = Some(Heard { at, time, caught_up, last_caught_up, is_cut_off });
    }

    pub(crate) fn heard(&self) -> Option<Heard> {
        *self.heard.lock()
    }
}
