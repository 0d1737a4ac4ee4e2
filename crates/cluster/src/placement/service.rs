//! Answers gateways and other workers.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_wire::Replies;
use futures::StreamExt;
use tokio::time::{Instant, sleep_until};

use super::protocol::{Control, Request, Response};
use super::{Node, Standing, founding};
use crate::checkpoint::PartId;
use crate::courier;
use crate::feed::{Follower, Positions};
use crate::replica::Replica;
use crate::stats::ProcessStats;

/// A checkpoint is drawn from the twin that is doing all the serving, so it gets only so much of its disk and network.
const FETCH_BYTES_PER_SECOND: f64 = 250e6;
const PIECE_BYTES: usize = 1 << 20;

pub(super) async fn handle(node: Arc<Node>, request: Request, replies: Replies<Control>) {
    let response = match request {
        Request::Standing => Some(Response::Standing(node.standing())),
        Request::Stats => Some(Response::Stats(match node.standing() {
            Standing::Leading { members, .. } => node.vitals.lock().stats(&node.name, members),
            Standing::Assisting => node.vitals.lock().stats(&node.name, Vec::new()),
            Standing::Idle | Standing::Absent => ProcessStats::of_spare(&node.name),
        })),
        Request::CheckpointTrouble => Some(Response::CheckpointTrouble(match node.standing() {
            Standing::Leading { .. } | Standing::Assisting => node.vitals.lock().checkpoint_trouble(),
            Standing::Idle | Standing::Absent => None,
        })),
        Request::Condition => {
            node.leading.borrow().as_ref().map(|(replica, _)| Response::Condition(replica.vitals.lock().condition()))
        }
        Request::Parts => Some(Response::Parts(node.host.folder.parts().await)),
        Request::Fetch(part) => return send_part(&node, part, &replies).await,
        Request::Join { charter, process } => return founding::join(&node, charter, process, replies).await,
        Request::Follow(known) => while_leading(&node, |replica| send_feed(replica, known, &replies)).await.and(None),
        Request::Collect { to, build, after } if to < node.host.place.sharding.shards() => {
            while_leading(&node, |replica| courier::hand_over(replica, to, build, after, &replies)).await.and(None)
        }
        Request::Collect { .. } => None,
        Request::Query { relation, at_least, most_bytes } => {
            while_leading(&node, |replica| async move {
                Response::Answer(replica.query(relation, at_least, most_bytes).await)
            })
            .await
        }
    };
    if let Some(response) = response {
        replies.send(&response).await.ok();
    }
}

/// Does `work` with the replica that this worker leads, and gives up if there is none, or as soon as that ends.
async fn while_leading<F: Future>(node: &Node, work: impl FnOnce(Replica) -> F) -> Option<F::Output> {
    let mut leading = node.leading.subscribe();
    let (replica, _) = leading.borrow_and_update().clone()?;
    tokio::select! {
        done = work(replica) => Some(done),
        _ = leading.changed() => None,
    }
}

async fn send_feed(
    replica: Replica,
    known: Positions,
    replies: &Replies<Control>,
) -> Result<(), deltaflow_wire::Error> {
    let mut follower = Follower::new(&replica.feed, known);
    while let Some(bulletin) = follower.next().await {
        let mut rest = bulletin.encode().await;
        while rest.len() > PIECE_BYTES {
            replies.send(&Response::Piece(rest.split_to(PIECE_BYTES))).await?;
        }
        let caught_up = replica.is_caught_up() && follower.has_drawn_level();
        replies.send(&Response::Bulletin { end: rest, caught_up }).await?;
    }
    Ok(())
}

/// Stops at a piece that can't be read. The receiver checks for itself that it has them all.
async fn send_part(node: &Node, part: PartId, replies: &Replies<Control>) {
    let Ok(mut pieces) = node.host.folder.read(part).await else { return };
    let mut due = Instant::now();
    while let Some(Ok(piece)) = pieces.next().await {
        due += Duration::from_secs_f64(piece.len() as f64 / FETCH_BYTES_PER_SECOND);
        if replies.send(&Response::Piece(piece)).await.is_err() {
            return;
        }
        if due > Instant::now() {
            sleep_until(due).await;
        }
    }
}
