//! Finds a checkpoint that an earlier replica of the shard left for a new one to start from, and fetches it.

use std::collections::HashSet;
use std::io;
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::sleep;

use super::WorkerNode;
use crate::WorkerAddress;
use crate::checkpoint::{CheckpointChoice, CheckpointId, Download, Incarnation, PartId, choose};
use crate::protocol::{RestoreObstacle, WorkerRequest, WorkerResponse};
use deltaflow_model::CommitTime;

const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// The checkpoints that are not to be tried again.
#[derive(Default)]
pub(super) struct SkippedCheckpoints {
    /// The checkpoints that could not be restored.
    unusable: HashSet<CheckpointId>,
    /// Other shards no longer have the exchange messages after this time, so no checkpoint at or before it can be used.
    pub(super) messages_lost_after: Option<CommitTime>,
    /// Whether the last attempt failed because a member's disk would not take the checkpoint that it was fetching.
    lacks_disk: bool,
    /// The checkpoints that have failed once because of a damaged file.
    retried: HashSet<CheckpointId>,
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
/// Starting from the tables makes all other shards compute their views again. So if there are other shards, and another
/// replica of this one is running, it waits for that replica to take a checkpoint.
pub(super) async fn choose_start(
    node: &WorkerNode,
    replica: Incarnation,
    shard: &[WorkerAddress],
    members: &[usize],
    skipped: &mut SkippedCheckpoints,
) -> Option<CheckpointChoice> {
    // A standby pool starts minutes behind the log. Its second replica starts from a checkpoint of the first once that
    // has caught up, so that those minutes are not replayed twice.
    while !node.host.is_serving() && node.slot_assignment.is_senior_behind(node).await {
        sleep(LOOK_AGAIN_AFTER).await;
    }
    // A replica whose disk takes no checkpoint can still compute its views, if that disturbs no other shard.
    let only_own_parts = std::mem::take(&mut skipped.lacks_disk) && node.host.place.is_whole();
    let mut has_waited = false;
    loop {
        let mut held = parts_held(node, shard).await;
        held.retain(|(_, part)| Some(part.checkpoint.time) > skipped.messages_lost_after);
        for checkpoints in [&mut skipped.unusable, &mut skipped.retried] {
            checkpoints.retain(|id| held.iter().any(|(_, part)| part.checkpoint == *id));
        }
        held.retain(|(holder, part)| !only_own_parts || members.get(part.process) == Some(holder));
        let choice = choose(replica, members, &held, &skipped.unusable);
        if choice.is_some() || node.host.place.is_whole() || !node.slot_assignment.has_senior(node).await {
            return choice;
        }
        if !std::mem::replace(&mut has_waited, true) {
            tracing::info!("waiting for the other replica to take a checkpoint");
        }
        sleep(LOOK_AGAIN_AFTER).await;
    }
}

/// Starts to fetch what this worker lacks of `part` from `source`, unless that is this worker itself.
pub(super) async fn download(node: &WorkerNode, source: &WorkerAddress, part: PartId) -> io::Result<Option<Download>> {
    if source.name == node.name {
        return Ok(None);
    }
    let held = node.host.folder.held_extents().await;
    let request = WorkerRequest::Fetch { part, held: held.clone() };
    let responses = node.peer(source).stream(&request).await.map_err(io::Error::other)?;
    let pieces = stream::try_unfold(responses, async |mut responses| match responses.next().await {
        Ok(Some(WorkerResponse::Piece(piece))) => Ok(Some((piece, responses))),
        Ok(_) => Ok(None),
        Err(error) => Err(io::Error::other(error)),
    });
    Ok(Some(Download { pieces: pieces.boxed(), held }))
}

/// Asks every worker of the shard which parts it holds, and returns each part with the rank of its holder.
async fn parts_held(node: &WorkerNode, shard: &[WorkerAddress]) -> Vec<(usize, PartId)> {
    let answers =
        futures::future::join_all(shard.iter().map(async |it| node.peer(it).call(&WorkerRequest::Parts).await)).await;
    let mut held = Vec::new();
    for (worker, answer) in answers.into_iter().enumerate() {
        if let Ok(WorkerResponse::Parts(parts)) = answer {
            held.extend(parts.into_iter().map(|part| (worker, part)));
        }
    }
    held
}
