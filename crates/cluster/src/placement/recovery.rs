//! Finds a checkpoint that an earlier replica of the shard left for a new one to start from, and fetches it.

use std::collections::HashSet;
use std::io;
use std::time::Duration;

use deltaflow_catalog::Build;
use deltaflow_ir::Place;
use deltaflow_log::Writer;
use deltaflow_model::{CommitTime, Result};
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};

use super::WorkerNode;
use super::formation::conditions;
use super::shortcut::ShortcutPolicy;
use crate::WorkerAddress;
use crate::checkpoint::{CheckpointChoice, CheckpointId, Download, Incarnation, PartId, choose};
use crate::protocol::{ReplicaConfig, RestoreObstacle, WorkerRequest, WorkerResponse};
use crate::replica::{head, rebuild};

const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// How long a worker has to list its checkpoints, if the others have one that will do.
const USUAL_LISTING_TIME: Duration = Duration::from_secs(1);
/// How long it has otherwise, when the alternative is to compute every view again.
const MAX_LISTING_TIME: Duration = Duration::from_secs(10);
/// A transfer is given up once its sender has sent nothing for this long. A slow one takes as long as it needs.
const MAX_WAIT_FOR_PIECE: Duration = Duration::from_secs(20);
/// A worker that is silent or still loading may have the shard's state. A new build waits this long for it to show that,
/// which is enough for a process to restart.
const REBUILD_AFTER: Duration = Duration::from_secs(10);

/// The checkpoints that are not to be tried again.
#[derive(Default)]
pub(super) struct SkippedCheckpoints {
    /// The checkpoints that could not be restored.
    unusable: HashSet<CheckpointId>,
    /// Other shards no longer have the exchange messages after this time, so no checkpoint at or before it can be used.
    pub(super) messages_lost_after: Option<CommitTime>,
    /// A build that cannot be joined from its tables, since other shards no longer have its first exchange messages.
    pub(super) unjoinable: Option<Build>,
    /// Whether the last attempt failed because a member's disk would not take the checkpoint that it was fetching.
    lacks_disk: bool,
    /// The checkpoints that have failed once because of a damaged file.
    retried: HashSet<CheckpointId>,
    /// The last replica ended in order to start from a checkpoint of this time or later.
    pub(super) wanted_from: Option<CommitTime>,
    pub(super) shortcuts: ShortcutPolicy,
}

impl SkippedCheckpoints {
    /// Records that `checkpoint` could not be restored.
    ///
    /// A transfer leaves out the pieces that are here already, so it can fail through no fault of the sender's. It is
    /// tried once more, since the alternative may be to compute every view again.
    pub(super) fn note_failure(&mut self, checkpoint: CheckpointId, obstacle: RestoreObstacle) {
        self.lacks_disk = obstacle == RestoreObstacle::NoDiskSpace;
        if obstacle != RestoreObstacle::DamagedFile || !self.retried.insert(checkpoint) {
            self.unusable.insert(checkpoint);
        }
    }
}

/// Chooses the checkpoint that a new replica starts from, or `None` if it is to start from the log's tables.
///
/// Starting from the tables may make all other shards compute their views again. So if there are other shards, and another
/// replica of this one is running, it waits for that replica to take a checkpoint. But if that replica has yet to catch up,
/// and the current build can still be joined, it joins. It starts a new build only once the shard's state is known to be lost.
pub(super) async fn choose_start(
    node: &WorkerNode,
    writer: &Writer,
    replica: Incarnation,
    shard: &[WorkerAddress],
    members: &[usize],
    skipped: &mut SkippedCheckpoints,
) -> Result<Option<CheckpointChoice>> {
    // A standby pool starts minutes behind the log. Its second replica starts from a checkpoint of the first once that
    // has caught up, so that those minutes are not replayed twice.
    while !node.host.is_serving() && node.slot_assignment.is_senior_behind(node).await {
        node.health.lock().awaits_checkpoint = true;
        sleep(LOOK_AGAIN_AFTER).await;
    }
    // A replica whose disk takes no checkpoint can still compute its views, if that disturbs no other shard.
    let only_own_parts = std::mem::take(&mut skipped.lacks_disk) && node.host.place.is_whole();
    let mut has_waited = false;
    let mut max_wait = USUAL_LISTING_TIME;
    let mut lost_since = None;
    loop {
        // The log is asked first, so that what the workers say is not from before a partition that has since healed.
        let build = head(writer).await.catalog.build(node.host.pool());
        let Holdings { mut held, is_complete, is_overdue } = parts_held(node, shard, max_wait).await;
        let is_surely_empty = is_complete && held.is_empty();
        held.retain(|(_, part)| Some(part.checkpoint.time) > skipped.messages_lost_after);
        if !is_overdue {
            for checkpoints in [&mut skipped.unusable, &mut skipped.retried] {
                checkpoints.retain(|id| held.iter().any(|(_, part)| part.checkpoint == *id));
            }
        }
        held.retain(|(holder, part)| !only_own_parts || members.get(part.process) == Some(holder));
        let wanted = skipped.wanted_from.take().and_then(|time| {
            let recent = Vec::from_iter(held.iter().copied().filter(|(_, part)| part.checkpoint.time >= time));
            choose(replica, members, &recent, &skipped.unusable)
        });
        if let Some(choice) = wanted.or_else(|| choose(replica, members, &held, &skipped.unusable)) {
            return Ok(Some(choice));
        } else if is_overdue && std::mem::replace(&mut max_wait, MAX_LISTING_TIME) < MAX_LISTING_TIME {
            continue;
        } else if node.host.place.is_whole() {
            return Ok(None);
        }

        let has_senior = node.slot_assignment.has_senior(node).await;
        // A senior that has yet to catch up may be on a slow machine, and no view answers until one of the two has.
        let is_served = has_senior && !node.slot_assignment.is_senior_behind(node).await;
        if !is_served && skipped.unjoinable != Some(build) && node.host.log.base_at(build.base).await?.is_some() {
            return Ok(None);
        }
        let is_lost = !has_senior && is_state_lost(node).await;
        lost_since = is_lost.then(|| lost_since.unwrap_or_else(Instant::now));
        if lost_since.is_some_and(|since| is_surely_empty || since.elapsed() > REBUILD_AFTER) {
            return rebuild(&node.host, writer, build).await.map(|()| None);
        }
        if !std::mem::replace(&mut has_waited, true) {
            tracing::info!("waiting for the other replica to take a checkpoint");
        }
        node.health.lock().awaits_checkpoint = true;
        sleep(LOOK_AGAIN_AFTER).await;
    }
}

/// Chooses a checkpoint for the replica of `config` that is later than the one that it has `fetched`, if there is any.
pub(super) async fn choose_later(
    node: &WorkerNode,
    config: &ReplicaConfig,
    fetched: CheckpointId,
    skipped: &SkippedCheckpoints,
) -> Option<CheckpointChoice> {
    let mut held = parts_held(node, &config.shard, USUAL_LISTING_TIME).await.held;
    // Only the same replica's checkpoints share their pieces.
    held.retain(|(_, part)| part.checkpoint.by == fetched.by && part.checkpoint.time > fetched.time);
    choose(config.incarnation, &config.members, &held, &skipped.unusable)
}

/// Whether no replica has this shard's state, by the account of its own workers and of the next shard's.
///
/// The next shard must answer. It hears the replicas that this worker is cut off from, and without it a new build would
/// be of no use.
async fn is_state_lost(node: &WorkerNode) -> bool {
    let Place { sharding, shard } = node.host.place;
    let next_shard = node.topology.borrow().shard((shard + 1) % sharding.shards()).cloned().collect();
    let (own, witnesses) = tokio::join!(conditions(node, node.shard()), conditions(node, next_shard));
    !witnesses.is_empty() && own.iter().chain(&witnesses).all(|other| !other.shards_at_work.contains(&shard))
}

/// Starts to fetch what this worker lacks of `part` from `source`, unless that is this worker itself.
pub(super) async fn download(node: &WorkerNode, source: &WorkerAddress, part: PartId) -> io::Result<Option<Download>> {
    if source.name == node.name {
        return Ok(None);
    }
    let held = node.host.folder.held_extents().await;
    let request = WorkerRequest::Fetch { part, held: held.clone() };
    let responses = node.peer(source).stream(&request).await.map_err(io::Error::other)?;
    let pieces = stream::try_unfold(responses, async |mut responses| {
        match timeout(MAX_WAIT_FOR_PIECE, responses.next()).await {
            Ok(Ok(Some(WorkerResponse::Piece(piece)))) => Ok(Some((piece, responses))),
            Ok(Ok(_)) => Ok(None),
            Ok(Err(error)) => Err(io::Error::other(error)),
            Err(_) => Err(io::Error::other("its transfer has stalled")),
        }
    });
    Ok(Some(Download { pieces: pieces.boxed(), held }))
}

/// What the workers of a shard say that they hold.
struct Holdings {
    /// Each part, with the rank of its holder.
    held: Vec<(usize, PartId)>,
    /// Whether every worker has answered.
    is_complete: bool,
    /// Whether a worker might have answered, given more time.
    is_overdue: bool,
}

/// Asks every worker of the shard which parts it holds. One that takes longer than `max_wait` counts as holding none.
async fn parts_held(node: &WorkerNode, shard: &[WorkerAddress], max_wait: Duration) -> Holdings {
    let ask = async |worker| timeout(max_wait, node.peer(worker).call(&WorkerRequest::Parts)).await;
    let answers = futures::future::join_all(shard.iter().map(ask)).await;
    let mut holdings = Holdings { held: Vec::new(), is_complete: true, is_overdue: answers.iter().any(Result::is_err) };
    for (worker, answer) in answers.into_iter().enumerate() {
        match answer {
            Ok(Ok(WorkerResponse::Parts(parts))) => holdings.held.extend(parts.into_iter().map(|part| (worker, part))),
            _ => holdings.is_complete = false,
        }
    }
    holdings
}
