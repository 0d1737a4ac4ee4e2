//! A gateway's mirrors of the pool of workers that serves, and of the standby pool if there is one.
//!
//! Both pools compute the same views from the same log, however differently they are sharded. So their feeds write
//! into one set of views, each of which takes each time from whichever of the four replicas delivers it first, and
//! checks the others against it. Subscribers therefore see no switch from one pool to the other. See
//! `journal/resharding.md`.

use std::sync::Arc;

use deltaflow_dataflow::RowStore;
use deltaflow_ir::Relation;
use deltaflow_model::{Code, CommitTime, Result, ViewId};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::feed::ViewDirectory;
use crate::lookup::{ProbeOutcome, TableProbe};
use crate::mirror::Mirror;
use crate::{Content, Topology, ViewFeed};

/// Keeps a [`Mirror`] of each pool in the cluster's configuration.
pub(crate) struct PoolMirrors {
    pub(crate) store: RowStore,
    /// The mirrors, with that of the serving pool first. There is always at least one.
    mirrors: watch::Receiver<Vec<Arc<Mirror>>>,
    _task: JoinSet<()>,
}

impl PoolMirrors {
    pub(crate) fn start(mut pools: watch::Receiver<Vec<Topology>>, store: RowStore) -> Self {
        let directory = ViewDirectory::new(&store);
        let (publish, mirrors) = watch::channel(follow(&[], &pools.borrow_and_update(), &directory));
        let mut task = JoinSet::new();
        task.spawn(async move {
            while pools.changed().await.is_ok() {
                let next = follow(&publish.borrow(), &pools.borrow_and_update(), &directory);
                publish.send_replace(next);
            }
            // Readers wait for changes, so the channel must stay open.
            publish.closed().await;
        });
        Self { store, mirrors, _task: task }
    }

    /// The mirror of the pool that serves, or of the first pool if this gateway's configuration lacks that one.
    pub(crate) fn serving(&self) -> Arc<Mirror> {
        self.mirrors.borrow()[0].clone()
    }

    /// The mirrors of all pools.
    pub(crate) fn all(&self) -> Vec<Arc<Mirror>> {
        self.mirrors.borrow().clone()
    }

    /// The view that the catalog listed under `id` as of `listed_at`, from whichever pool can tell first.
    pub(crate) async fn view(&self, id: ViewId, listed_at: CommitTime) -> Result<Arc<ViewFeed>> {
        let mut changes = self.mirrors.clone();
        loop {
            let feeds = Vec::from_iter(changes.borrow_and_update().iter().map(|mirror| mirror.feed_of(id).clone()));
            let mut answers = FuturesUnordered::from_iter(feeds.iter().map(|feed| feed.view(id, listed_at)));
            tokio::select! {
                Some(answer) = answers.next() => return answer,
                _ = changes.changed() => {}
            }
        }
    }

    /// Runs an ad-hoc query on the serving pool. If another pool takes over, the query may still finish where it began.
    /// If it is lost there, it is run again.
    pub(crate) async fn query(
        &self,
        relation: Relation,
        at_least: CommitTime,
        max_bytes: Option<u64>,
    ) -> Result<Content> {
        let mut changes = self.mirrors.clone();
        loop {
            let mirror = self.serving();
            let is_gone = |mirrors: &Vec<Arc<Mirror>>| !mirrors.iter().any(|other| Arc::ptr_eq(other, &mirror));
            tokio::select! {
                answer = mirror.query(relation.clone(), at_least, max_bytes) => match answer {
                    Err(error) if error.code == Code::Unavailable && !Arc::ptr_eq(&mirror, &self.serving()) => {}
                    answer => return answer,
                },
                _ = changes.wait_for(is_gone) => {}
            }
        }
    }

    /// Probes a table on the serving pool, and again on another that takes over before it has answered.
    pub(crate) async fn probe_table(&self, request: TableProbe, is_replicated: bool) -> ProbeOutcome {
        let mut changes = self.mirrors.clone();
        loop {
            let mirror = self.serving();
            tokio::select! {
                biased;
                outcome = mirror.tables.probe(request.clone(), is_replicated) => return outcome,
                _ = changes.wait_for(|mirrors| !Arc::ptr_eq(&mirrors[0], &mirror)) => {}
            }
        }
    }
}

/// The mirrors of `pools`. Those that exist are kept, and are given their pool's latest topology.
fn follow(existing: &[Arc<Mirror>], pools: &[Topology], directory: &Arc<ViewDirectory>) -> Vec<Arc<Mirror>> {
    assert!(!pools.is_empty(), "a cluster has a pool of workers");
    let mirror_of = |topology: &Topology| match existing.iter().find(|it| it.topology.borrow().is_same_pool(topology)) {
        Some(mirror) => {
            mirror.topology.send_replace(topology.clone());
            mirror.clone()
        }
        None => Arc::new(Mirror::start(topology.clone(), directory)),
    };
    let mut mirrors = Vec::from_iter(pools.iter().map(mirror_of));
    mirrors.sort_by_key(|mirror| !mirror.topology.borrow().is_serving);
    mirrors
}
