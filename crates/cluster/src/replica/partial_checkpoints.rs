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
//! Only a replica of one process and one shard does this. See `journal/bugs/bug-memory-15-slow-view-delays-every-restart.md`.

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
use super::process::PartialSaver;
use super::request::DriverRequest;
use crate::Host;
use crate::checkpoint::{CheckpointHead, CheckpointPart, Incarnation, PartId, PartLoader};
use crate::exchange::OutboxSnapshot;
use crate::feed::{History, ViewFeed, ViewListing};

/// A view keeps up if it is no further behind the last tick than this, which is what answers may lag.
const KEEPS_UP_WITHIN: Duration = Duration::from_secs(1);
/// Partial checkpoints are taken once the last whole one is this many intervals old. It is one or two if no view lags.
const OVERDUE_AFTER_INTERVALS: u32 = 2;
/// A partial checkpoint is given up after this long, since one of its views must have begun to lag too.
const TIMEOUT: Duration = Duration::from_secs(5);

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
pub(super) async fn keep_saving(
    host: &Host,
    replica: &Replica,
    incarnation: Incarnation,
    build: Build,
    mut saver: PartialSaver,
) -> Error {
    let began = Instant::now();
    let overdue = OVERDUE_AFTER_INTERVALS * host.checkpoint_every;
    while applies_to(host, incarnation) {
        tokio::time::sleep(host.checkpoint_every).await;
        let age = replica.health.lock().checkpoint_taken.unwrap_or(began).elapsed();
        if age > overdue
            && let Ok(Some((position, workers, views))) =
                tokio::time::timeout(TIMEOUT, collect(replica, &mut saver, overdue)).await
        {
            let position = Position { catalog: position.catalog.without_tokens().into(), ..position };
            let messages = OutboxSnapshot::default();
            let head = CheckpointHead { place: host.place, pool: replica.pool, build, position, views, messages };
            saver.save(workers, head).await;
        }
    }
    std::future::pending().await
}

/// Loads the latest partial checkpoint, if it can serve a replica of this `build` that begins at the time `from`.
pub(super) async fn load(host: &Host, replica: Incarnation, build: Build, from: CommitTime) -> Option<DeferredViews> {
    let id = host.folder.latest_partial().await.filter(|_| applies_to(host, replica))?;
    if id.checkpoint.time <= from || !id.checkpoint.by.is_shaped_like(replica) {
        return None;
    }
    let loaded = load_part(host, id, build).await;
    loaded.inspect_err(|error| tracing::warn!("skipping {}, of the views that kept up: {error}", id.checkpoint)).ok()
}

fn applies_to(host: &Host, replica: Incarnation) -> bool {
    host.place.is_whole() && replica.processes == 1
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
