//! Saves the views that keep up while a checkpoint waits for one that lags, so that a restart need not compute them again.
//!
//! A restart begins at the last whole checkpoint, as ever, but without the views that a later *partial* checkpoint has. When
//! its replay reaches the time of that one, it installs them as it would new views, with their saved state and history.
//!
//! ```text
//!                         whole checkpoint          partial checkpoint      head
//! tables, lagging views   ├──────────────────── replayed ──────────────────┤
//! the other views                                   ├────── replayed ──────┤
//! ```
//!
//! Invariant: saved state is given only to a node that is not running, at the very tick at which it was saved, in the same
//! log and build. What a node holds at a tick depends on those alone, so it does not matter which views were left out before.
//!
//! Each process saves its own part, and a partial checkpoint is used only if every process has its part on its own disk.
//! A cluster of several shards takes none. See `journal/bugs/bug-memory-15-slow-view-delays-every-restart.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_catalog::Build;
use deltaflow_dataflow::WorkerState;
use deltaflow_ir::{NodeId, ViewPlan};
use deltaflow_log::Position;
use deltaflow_model::{CommitTime, Error, ViewId};
use deltaflow_plan::{Migration, Planner};
use tokio::sync::oneshot;

use super::checkpoints::histories;
use super::handle::Replica;
use super::process::{PARTIAL_TIMEOUT, PartialSaver, Process};
use super::request::DriverRequest;
use crate::Host;
use crate::checkpoint::{CheckpointHead, CheckpointId, CheckpointPart, Incarnation, PartId, PartLoader};
use crate::exchange::OutboxSnapshot;
use crate::feed::{History, ViewFeed, ViewListing};

/// A view keeps up if it is no further behind the last tick than this, which is what answers may lag.
const KEEPS_UP_WITHIN: Duration = Duration::from_secs(1);
/// Partial checkpoints are taken once the last whole one is this many intervals old, and a view lags by as much.
const OVERDUE_AFTER_INTERVALS: u32 = 2;

/// The views that a replay leaves out until `position`, and what they are restored from then.
pub(super) struct DeferredViews {
    pub(super) position: Position,
    pub(super) histories: BTreeMap<ViewId, History>,
    pub(super) workers: Vec<WorkerState>,
}

impl DeferredViews {
    /// Ceases to defer the views whose state something else comes to share before the partial checkpoint. That would start
    /// those nodes empty, and compute from the tables what the whole checkpoint has.
    ///
    /// `first` has the plans at the whole checkpoint, and `last` those at the partial one.
    pub(super) fn keep_shared_state(&mut self, first: &Planner, last: &Planner) {
        let started = &self.running_nodes(last) - &self.running_nodes(first);
        let stateful = self.workers.iter().flat_map(|worker| &worker.traces).map(|(trace, _)| trace.node);
        let mut missing = BTreeSet::from_iter(stateful.filter(|node| started.contains(node)));
        self.histories.retain(|&view, _| {
            let nodes = first.graph().reachable(first.plan(view).into_iter().flat_map(ViewPlan::nodes));
            nodes.iter().filter(|node| missing.remove(node)).count() == 0
        });
    }

    /// The nodes of the `planner` that run although these views are left out.
    fn running_nodes(&self, planner: &Planner) -> BTreeSet<NodeId> {
        let Migration { tables, indexes, .. } = planner.everything();
        let views = planner.views().filter(|view| !self.histories.contains_key(view));
        let roots = views.filter_map(|view| planner.plan(view)).flat_map(ViewPlan::nodes);
        let indexes = indexes.into_iter().flat_map(BTreeMap::into_values);
        planner.graph().reachable(roots.chain(indexes).chain(tables)).into_iter().collect()
    }
}

/// Takes partial checkpoints whenever they are needed. It never returns.
pub(super) async fn keep_saving(host: &Host, replica: &Replica, build: Build, mut saver: PartialSaver) -> Error {
    let began = Instant::now();
    let overdue = OVERDUE_AFTER_INTERVALS * host.checkpoint_every;
    while host.place.is_whole() {
        tokio::time::sleep(host.checkpoint_every).await;
        let age = replica.health.lock().checkpoint_taken.unwrap_or(began).elapsed();
        if age > overdue
            && let Ok(Some((position, workers, views))) =
                tokio::time::timeout(PARTIAL_TIMEOUT, collect(replica, &mut saver, overdue)).await
        {
            let position = position.without_secrets();
            let messages = OutboxSnapshot::default();
            let head = CheckpointHead { place: host.place, pool: replica.pool, build, position, views, messages };
            saver.save(head.position.time, workers, Some(head)).await;
        }
    }
    std::future::pending().await
}

/// The latest partial checkpoint of which this process has the first part, if it suits a `replica` that begins at the time `from`.
pub(crate) async fn choose(host: &Host, replica: Incarnation, from: CommitTime) -> Option<CheckpointId> {
    let id = host.folder.latest_partial().await.filter(|&id| id == PartId::partial(id.checkpoint, 0))?;
    Some(id.checkpoint).filter(|it| host.place.is_whole() && it.time > from && it.by.is_shaped_like(replica))
}

/// Loads the latest partial checkpoint, if it can serve a replica of this `build` that begins at the time `from`.
pub(super) async fn load(
    host: &Host,
    process: &mut Process,
    replica: Incarnation,
    build: Build,
    from: CommitTime,
) -> Option<DeferredViews> {
    let checkpoint = choose(host, replica, from).await?;
    if !process.members_have(checkpoint).await {
        return unless_skipped(checkpoint, Err(io::Error::other("another process lacks its part")));
    }
    unless_skipped(checkpoint, load_part(host, PartId::partial(checkpoint, 0), build).await)
}

/// Loads the part of a process other than the first.
pub(crate) async fn load_states(host: &Host, id: PartId) -> Option<Vec<WorkerState>> {
    let loaded = async { PartLoader::begin(&host.folder, id, None).await?.finish(host.memory.clone()).await };
    unless_skipped(id.checkpoint, loaded.await).map(|(part, _)| part.workers)
}

fn unless_skipped<T>(checkpoint: CheckpointId, loaded: io::Result<T>) -> Option<T> {
    loaded.inspect_err(|error| tracing::warn!("skipping {checkpoint}, of the views that kept up: {error}")).ok()
}

/// The position, the state and the histories of the views that keep up, if another lags by more than `overdue`.
async fn collect(
    replica: &Replica,
    saver: &mut PartialSaver,
    overdue: Duration,
) -> Option<(Position, Vec<WorkerState>, Vec<(ViewId, History)>)> {
    let ViewListing { time, views, .. } = replica.feed.listing();
    let running = views.values().filter(|view| view.ending().is_none()).cloned();
    let (mut prompt, lagging): (Vec<_>, Vec<_>) =
        running.partition(|view| view.complete().is_some_and(|complete| time.since(complete) <= KEEPS_UP_WITHIN));
    let is_far_behind = |view: &Arc<ViewFeed>| view.complete().is_none_or(|complete| time.since(complete) > overdue);
    if prompt.is_empty() || !lagging.iter().any(is_far_behind) {
        return None;
    }
    let (answer, answered) = oneshot::channel();
    let request = DriverRequest::PartialCheckpoint(prompt.iter().map(|view| view.id()).collect(), answer);
    let begin = async {
        replica.requests.send(request).await.ok()?;
        answered.await.ok()
    };
    let (position, workers) = saver.collect(begin).await?;
    prompt.retain(|view| position.catalog.view(view.id()).is_some() && !position.catalog.is_backfilling(view.id()));
    let histories = histories(prompt, position.time).await?;
    Some((position, workers, histories))
}

async fn load_part(host: &Host, id: PartId, build: Build) -> io::Result<DeferredViews> {
    let loading = PartLoader::begin(&host.folder, id, None).await?;
    let position = match loading.origin() {
        Some((place, pool, its_build, position)) if (place, pool, its_build) == (host.place, host.pool(), build) => {
            position
        }
        _ => return Err(io::Error::other("it is of another shard, pool or build")),
    };
    if !host.log.contains(position).await.map_err(io::Error::other)? {
        return Err(io::Error::other("it was taken from another log"));
    }
    // The replica keeps the ledger of its whole checkpoint, so the next save writes these pages again.
    let (CheckpointPart { workers, head }, _) = loading.finish(host.memory.clone()).await?;
    let CheckpointHead { position, views, .. } = head.expect("it has an origin");
    Ok(DeferredViews { position, histories: views.into_iter().collect(), workers })
}
