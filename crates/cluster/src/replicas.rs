//! A gateway's access to the replicas, whether they run in its own process or on other machines.

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_dataflow::{RowStore, TableSketch, have_kept_rows, statistics_of};
use deltaflow_ir::{Relation, Sharding, Statistics};
use deltaflow_log::Writer;
use deltaflow_model::{CommitTime, Error, Result, TableId, ViewId};
use tokio::sync::watch;

use crate::checkpoint::{Incarnation, choose};
use crate::feed::rows_lost;
use crate::host::{keep_erasing_scratch, memory_budget};
use crate::lookup::{ProbeOutcome, TableProbe, ViewIndexes, answer_probe};
use crate::pools::PoolMirrors;
use crate::reading::is_only_busy;
use crate::replica::{Replica, Restored, restore, superseded};
use crate::stats::{SharedHealth, sketch_tables};
use crate::threads::BackgroundTask;
use crate::{Content, Host, ProcessStats, Topology, ViewFeed};

/// The node name that metrics give to a replica in the gateway's own process.
pub const LOCAL_NODE: &str = "local";

/// A handle through which a gateway reads views and runs ad-hoc queries. The tasks that it started stop when its last
/// clone is dropped.
#[derive(Clone)]
pub struct Replicas {
    location: Arc<ReplicaLocation>,
    view_indexes: Arc<ViewIndexes>,
    local_threads: usize,
    _eraser: Arc<BackgroundTask>,
}

enum ReplicaLocation {
    Local(Replica, BackgroundTask),
    Remote(PoolMirrors),
}

impl Replicas {
    /// Starts one replica in this process, on the current Tokio runtime. With no `threads` it computes nothing, so that
    /// the catalog can be changed although the log holds something that would kill the process.
    pub fn local(host: Host, threads: usize) -> Self {
        let health = SharedHealth::default();
        let (replica, mut runner) = Replica::new(&host, health.clone());
        let replica_feed = replica.feed.clone();
        let _eraser = Arc::new(BackgroundTask::spawn(host.clone().keep_erasing()));
        let task = BackgroundTask::spawn(async move {
            if threads == 0 {
                return std::future::pending().await;
            }
            loop {
                let incarnation = Incarnation::new(1, threads);
                health.lock().checkpoint_taken = None;
                health.lock().condition = Default::default();
                let damaged_reads = host.memory.damaged_reads();
                let writer = Writer::start(host.log.clone(), host.link.clone());
                let restored = restore_best(&host, &writer, incarnation, &health).await;
                let ending = runner.lead(&host, writer, incarnation, host.shape(threads), restored, None).await;
                if host.memory.damaged_reads() > damaged_reads || ending == rows_lost() {
                    // A damaged file has been deleted, so the next start uses another checkpoint or the log.
                    replica_feed.refetch_refused();
                    tracing::warn!("starting again, since {ending}");
                } else if ending != superseded() {
                    return ending;
                }
            }
        });
        let view_indexes = Arc::new(ViewIndexes::new(replica.feed.store().clone()));
        Self {
            location: Arc::new(ReplicaLocation::Local(replica, task)),
            view_indexes,
            local_threads: threads,
            _eraser,
        }
    }

    /// Follows whichever replicas the workers of the `pools` form, on the current Tokio runtime. Large views are kept
    /// under `data`, so that the process can stay within `memory_bytes`.
    pub fn remote(pools: watch::Receiver<Vec<Topology>>, data: &Path, memory_bytes: usize) -> Self {
        let memory = memory_budget(data, memory_bytes);
        let store = RowStore::new(&memory);
        let _eraser = Arc::new(BackgroundTask::spawn(keep_erasing_scratch(memory)));
        let view_indexes = Arc::new(ViewIndexes::new(store.clone()));
        Self {
            location: Arc::new(ReplicaLocation::Remote(PoolMirrors::start(pools, store))),
            view_indexes,
            local_threads: 0,
            _eraser,
        }
    }

    /// The store in which this process keeps large sets of rows.
    pub fn row_store(&self) -> &RowStore {
        match &*self.location {
            ReplicaLocation::Local(replica, _) => replica.feed.store(),
            ReplicaLocation::Remote(pools) => &pools.store,
        }
    }

    #[cfg(test)]
    pub(crate) fn exchange(&self) -> crate::exchange::ExchangeEndpoint {
        let ReplicaLocation::Local(replica, _) = &*self.location else {
            panic!("only a local replica has an exchange endpoint")
        };
        replica.exchange.clone()
    }

    /// How many replicas of the first owner shard a gateway hears.
    #[cfg(test)]
    pub(crate) fn replicas_heard(&self) -> usize {
        let ReplicaLocation::Remote(pools) = &*self.location else { return 1 };
        pools.serving().owners[0].1.heard().len()
    }

    /// The memory budget in bytes and the number of worker threads, of this process and of those in the serving pool.
    pub fn process_sizes(&self) -> Vec<(usize, usize)> {
        let mut sizes = vec![(self.row_store().budget_bytes(), self.local_threads)];
        if let ReplicaLocation::Remote(pools) = &*self.location {
            let serving = pools.serving();
            let topology = serving.topology.borrow();
            sizes.push((topology.memory_bytes, topology.threads));
        }
        sizes
    }

    /// How the computation is divided among shards.
    pub fn sharding(&self) -> Sharding {
        match &*self.location {
            ReplicaLocation::Local(..) => Sharding::WHOLE,
            ReplicaLocation::Remote(pools) => pools.serving().sharding,
        }
    }

    /// The view that the catalog listed under `id` as of `listed_at`. Fails if it has been dropped since.
    pub async fn view(&self, id: ViewId, listed_at: CommitTime) -> Result<Arc<ViewFeed>> {
        match &*self.location {
            ReplicaLocation::Local(replica, _) => replica.feed.view(id, listed_at).await,
            ReplicaLocation::Remote(pools) => pools.view(id, listed_at).await,
        }
    }

    /// The view with this `id`, if the feed lists it now. Unlike [`Self::view`], this does not wait.
    pub fn view_if_heard(&self, id: ViewId) -> Option<Arc<ViewFeed>> {
        let listing = match &*self.location {
            ReplicaLocation::Local(replica, _) => replica.feed.listing(),
            ReplicaLocation::Remote(pools) => pools.serving().feed_of(id).listing(),
        };
        listing.views.get(&id).cloned()
    }

    /// Runs an ad-hoc query at one complete time, `at_least` or later. The query is cancelled if the future is dropped,
    /// or if it holds more than `max_bytes` on any node.
    pub async fn query(&self, relation: Relation, at_least: CommitTime, max_bytes: Option<u64>) -> Result<Content> {
        match &*self.location {
            ReplicaLocation::Local(replica, _) => replica.query(relation, at_least, max_bytes).await,
            ReplicaLocation::Remote(pools) => pools.query(relation, at_least, max_bytes).await,
        }
    }

    /// Whether every serving shard that owns views has a replica that is reachable and has caught up with the log.
    pub fn is_ready(&self) -> bool {
        match &*self.location {
            ReplicaLocation::Local(replica, _) => replica.is_caught_up(),
            ReplicaLocation::Remote(pools) => pools.serving().is_ready(),
        }
    }

    /// Whether every such shard has a replica that is reachable, is in touch with the log, and was caught up lately.
    pub(crate) fn is_at_work(&self) -> bool {
        match &*self.location {
            ReplicaLocation::Local(replica, _) => is_only_busy(replica.health.lock().current_as_of),
            ReplicaLocation::Remote(pools) => pools.serving().is_at_work(),
        }
    }

    /// The views that this process cannot serve although another might, each with the reason.
    pub fn missing_views(&self) -> Vec<(ViewId, String)> {
        match &*self.location {
            // A view that fails in the only replica is suspended.
            ReplicaLocation::Local(..) => Vec::new(),
            ReplicaLocation::Remote(pools) => {
                pools.serving().owners.iter().flat_map(|(feed, _)| feed.missing_views()).collect()
            }
        }
    }

    /// The names of each shard's workers, by rank.
    pub fn shards(&self) -> Vec<Vec<String>> {
        match &*self.location {
            ReplicaLocation::Local(..) => vec![vec![LOCAL_NODE.into()]],
            ReplicaLocation::Remote(pools) => pools.serving().shards(),
        }
    }

    /// The latest statistics of each worker that answers.
    pub async fn stats(&self) -> Vec<ProcessStats> {
        match &*self.location {
            ReplicaLocation::Local(replica, _) => vec![replica.health.lock().stats(LOCAL_NODE, vec![0])],
            ReplicaLocation::Remote(pools) => pools.serving().stats().await,
        }
    }

    /// Whether any worker that answers, in the serving pool or a standby pool, has missed several checkpoints.
    pub async fn is_checkpoint_overdue(&self) -> bool {
        let stats = match &*self.location {
            ReplicaLocation::Local(..) => self.stats().await,
            ReplicaLocation::Remote(pools) => {
                futures::future::join_all(pools.all().iter().map(|mirror| mirror.stats())).await.concat()
            }
        };
        stats.iter().any(ProcessStats::is_checkpoint_overdue)
    }

    /// Measures `tables`, if possible as of the tick `at_least` or later. It takes half a second at most, and leaves
    /// out the tables about which no worker has answered by then.
    pub async fn statistics(&self, tables: Vec<TableId>, at_least: CommitTime) -> Statistics {
        /// Rows are dealt to shards by a hash, so this many shards are a fair sample, however large the cluster is.
        const SAMPLED_SHARDS: usize = 4;
        statistics_of(self.sketches(&tables, at_least, SAMPLED_SHARDS).await)
    }

    /// Whether the workers know that no row of these `tables` has expired after `from` and by `through`. A replica must
    /// have reached that time already.
    pub async fn have_kept_rows(&self, tables: &[TableId], from: CommitTime, through: CommitTime) -> bool {
        /// A worker that is busy may miss one request, or have yet to reach a table that the read did not need.
        const MAX_REQUESTS: usize = 20;
        for _ in 0..MAX_REQUESTS {
            if let Some(have_kept) =
                have_kept_rows(&self.sketches(tables, through, usize::MAX).await, tables, from, through)
            {
                return have_kept;
            }
            tokio::time::sleep(deltaflow_log::TICK).await;
        }
        false
    }

    async fn sketches(&self, tables: &[TableId], at_least: CommitTime, max_shards: usize) -> Vec<TableSketch> {
        match &*self.location {
            _ if tables.is_empty() => Vec::new(),
            ReplicaLocation::Local(replica, _) => sketch_tables(&replica.health, tables, at_least).await,
            ReplicaLocation::Remote(pools) => pools.serving().sketches(tables.to_vec(), at_least, max_shards).await,
        }
    }

    /// Resolves if a local replica stops for good, after which the process should exit. Remote replicas are replaced
    /// automatically, so for them it never resolves.
    pub async fn failed(&self) -> Error {
        match &*self.location {
            ReplicaLocation::Local(_, task) => task.failed().await,
            ReplicaLocation::Remote(_) => std::future::pending().await,
        }
    }

    /// The indexes that this process has of views.
    pub(crate) fn view_indexes(&self) -> &ViewIndexes {
        &self.view_indexes
    }

    /// The latest tick that the replicas are known to have begun.
    pub(crate) fn latest_tick(&self) -> CommitTime {
        match &*self.location {
            ReplicaLocation::Local(replica, _) => replica.feed.listing().time,
            ReplicaLocation::Remote(pools) => pools.serving().latest_tick(),
        }
    }

    /// Probes a table. It waits for as long as no replica has the rows.
    pub(crate) async fn probe_table(&self, request: TableProbe, is_replicated: bool) -> ProbeOutcome {
        /// How often a local replica that is starting is checked for an engine.
        const START_CHECK_EVERY: Duration = Duration::from_millis(20);
        let replica = match &*self.location {
            ReplicaLocation::Local(replica, _) => replica,
            // The future is boxed, since it is large and most lookups are of views.
            ReplicaLocation::Remote(pools) => return Box::pin(pools.probe_table(request, is_replicated)).await,
        };
        loop {
            let snapshots = replica.health.lock().snapshots.clone();
            if let Some(snapshots) = snapshots
                && let Some(outcome) = answer_probe(&snapshots, &request).await
            {
                return outcome;
            }
            tokio::time::sleep(START_CHECK_EVERY).await;
        }
    }
}

/// Restores the best checkpoint in the host's folder that loads, or returns empty state if none does.
async fn restore_best(host: &Host, writer: &Writer, incarnation: Incarnation, health: &SharedHealth) -> Restored {
    let held: Vec<_> = host.folder.parts().await.into_iter().map(|part| (0, part)).collect();
    let mut skipped = HashSet::new();
    while let Some(choice) = choose(incarnation, &[0], &held, &skipped) {
        match restore(host, choice.checkpoint, incarnation, 0, health, || writer.clone(), async |_| Ok(None)).await {
            Ok(restored) => return restored,
            Err(error) => tracing::warn!("skipping {}: {error}", choice.checkpoint),
        }
        skipped.insert(choice.checkpoint);
    }
    Restored::default()
}
