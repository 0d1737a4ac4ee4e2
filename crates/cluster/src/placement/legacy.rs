//! Finds what earlier replicas of the shard have left for a new one to start from, and fetches it.

use std::collections::HashSet;
use std::io;
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::sleep;

use super::Node;
use super::protocol::{Request, Response};
use crate::WorkerAddress;
use crate::checkpoint::{CheckpointId, Choice, Incarnation, PartId, Pieces, choose};
use deltaflow_model::CommitTime;

const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// The checkpoints that are not to be tried again.
#[derive(Default)]
pub(super) struct PassedOver {
    /// They could not be restored.
    pub(super) unusable: HashSet<CheckpointId>,
    /// The letters that follow this time, and so those that follow any earlier one, are gone.
    pub(super) stranded_at: Option<CommitTime>,
}

/// With no checkpoint, a replica starts from the log's tables. If there are other shards, that makes them all start their
/// views again, so it is better to wait for a twin to take one.
pub(super) async fn choose_start(
    node: &Node,
    replica: Incarnation,
    shard: &[WorkerAddress],
    members: &[usize],
    passed_over: &mut PassedOver,
) -> Option<Choice> {
    let mut has_waited = false;
    loop {
        let mut held = parts_held(node, shard).await;
        held.retain(|(_, part)| Some(part.checkpoint.time) > passed_over.stranded_at);
        passed_over.unusable.retain(|id| held.iter().any(|(_, part)| part.checkpoint == *id));
        let choice = choose(replica, members, &held, &passed_over.unusable);
        if choice.is_some() || node.host.place.is_whole() || !node.seating.has_senior(node).await {
            return choice;
        }
        if !std::mem::replace(&mut has_waited, true) {
            tracing::info!("waiting for the twin to take a checkpoint");
        }
        sleep(LOOK_AGAIN_AFTER).await;
    }
}

pub(super) async fn pieces(node: &Node, source: &WorkerAddress, part: PartId) -> io::Result<Pieces> {
    if source.name == node.name {
        return node.host.folder.read(part).await;
    }
    let responses = node.peer(source).stream(&Request::Fetch(part)).await.map_err(io::Error::other)?;
    let pieces = stream::try_unfold(responses, async |mut responses| match responses.next().await {
        Ok(Some(Response::Piece(piece))) => Ok(Some((piece, responses))),
        Ok(_) => Ok(None),
        Err(error) => Err(io::Error::other(error)),
    });
    Ok(pieces.boxed())
}

async fn parts_held(node: &Node, shard: &[WorkerAddress]) -> Vec<(usize, PartId)> {
    let answers =
        futures::future::join_all(shard.iter().map(async |it| node.peer(it).call(&Request::Parts).await)).await;
    let mut held = Vec::new();
    for (worker, answer) in answers.into_iter().enumerate() {
        if let Ok(Response::Parts(parts)) = answer {
            held.extend(parts.into_iter().map(|part| (worker, part)));
        }
    }
    held
}
