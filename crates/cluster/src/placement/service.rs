//! Serves the requests that gateways and other workers send to a worker.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_dataflow::{Changes, STATE_VERSION};
use deltaflow_model::containment::contain;
use deltaflow_model::{CommitTime, Result};
use deltaflow_state::Extent;
use deltaflow_wire::Replies;
use futures::StreamExt;
use tokio::time::{Instant, sleep_until};

use super::{DISK_HANGS, WorkerNode, formation};
use crate::checkpoint::PartId;
use crate::exchange_client;
use crate::feed::{Content, Follower, Positions};
use crate::lookup::answer_probe;
use crate::protocol::{WorkerProtocol, WorkerRequest, WorkerResponse, WorkerStatus};
use crate::reading::unreadable;
use crate::replica::Replica;
use crate::stats::{ProcessStats, sketch_tables};
use crate::threads::blocking_if;

/// Limits the rate at which a checkpoint is sent, since its sender belongs to the only replica that is serving.
const FETCH_BYTES_PER_SECOND: f64 = 250e6;
const PIECE_BYTES: usize = 1 << 20;

pub(super) async fn handle(node: Arc<WorkerNode>, request: WorkerRequest, replies: Replies<WorkerProtocol>) {
    let response = match request {
        WorkerRequest::Status => Some(WorkerResponse::Status(node.status())),
        WorkerRequest::StateVersion => Some(WorkerResponse::StateVersion(STATE_VERSION)),
        WorkerRequest::Stats => Some(WorkerResponse::Stats(match node.status() {
            WorkerStatus::Leading { members, .. } => node.health.lock().stats(&node.name, members),
            WorkerStatus::Assisting => node.health.lock().stats(&node.name, Vec::new()),
            WorkerStatus::Idle | WorkerStatus::Absent => ProcessStats::of_spare(&node.name),
        })),
        WorkerRequest::CheckpointTrouble => Some(WorkerResponse::CheckpointTrouble(match node.status() {
            WorkerStatus::Leading { .. } | WorkerStatus::Assisting => {
                let standing_by = node.leading.borrow().clone().filter(|_| !node.host.is_serving());
                let behind = standing_by.and_then(|(replica, _)| replica.why_not_fresh());
                let hangs = node.host.folder.disk.is_hung().then(|| DISK_HANGS.into());
                let health = node.health.lock();
                hangs.or(behind).or(health.takeover_trouble()).or(health.checkpoint_trouble())
            }
            WorkerStatus::Idle | WorkerStatus::Absent => None,
        })),
        WorkerRequest::Condition => match node.status() {
            WorkerStatus::Leading { is_stuck, .. } => {
                let health = node.health.lock();
                let mut condition = health.condition();
                condition.shards_at_work.extend((health.lag.is_some() && !is_stuck).then_some(node.host.place.shard));
                Some(WorkerResponse::Condition(condition))
            }
            _ => None,
        },
        WorkerRequest::Sketches { tables, at_least } => Some(WorkerResponse::Sketches(match node.status() {
            WorkerStatus::Leading { .. } | WorkerStatus::Assisting => {
                sketch_tables(&node.health, &tables, at_least).await
            }
            WorkerStatus::Idle | WorkerStatus::Absent => Vec::new(),
        })),
        WorkerRequest::Probe { probe, process, processes } => {
            let snapshots = node.health.lock().snapshots.clone();
            match snapshots.filter(|snapshots| snapshots.process() == (process, processes)) {
                Some(snapshots) => answer_probe(&snapshots, &probe).await.map(WorkerResponse::Probed),
                None => None,
            }
        }
        WorkerRequest::Parts if node.host.folder.disk.is_hung() => None,
        WorkerRequest::Parts => Some(WorkerResponse::Parts(node.host.folder.parts().await)),
        WorkerRequest::Fetch { part, held } => return send_part(&node, part, held, &replies).await,
        WorkerRequest::Join { config, process, state_version: STATE_VERSION } => {
            return formation::join(&node, config, process, replies).await;
        }
        WorkerRequest::Follow(known) => {
            while_leading(&node, |replica| send_feed(replica, known, &replies)).await.and(None)
        }
        WorkerRequest::Collect { to, build, after, state_version: STATE_VERSION }
            if to < node.host.place.sharding.shards() =>
        {
            while_leading(&node, |replica| exchange_client::hand_over(replica, to, build, after, &replies))
                .await
                .and(None)
        }
        WorkerRequest::Join { .. } | WorkerRequest::Collect { .. } => None,
        WorkerRequest::Query { relation, at_least, max_bytes } => {
            while_leading(&node, async |replica| {
                respond_with(&node, replica.query(relation, at_least, max_bytes).await).await
            })
            .await
        }
        WorkerRequest::AnswerRows { ticket } => return node.unfetched_answers.send(ticket, &replies).await,
    };
    if let Some(response) = response {
        replies.send(&response).await.ok();
    }
}

/// Runs `work` on the replica that this worker leads. Returns `None` if there is none, or as soon as that replica ends.
async fn while_leading<F: Future>(node: &WorkerNode, work: impl FnOnce(Replica) -> F) -> Option<F::Output> {
    let mut leading = node.leading.subscribe();
    let (replica, _) = leading.borrow_and_update().clone()?;
    tokio::select! {
        done = work(replica) => Some(done),
        _ = leading.changed() => None,
    }
}

/// The response to a query that has this `answer`.
async fn respond_with(node: &WorkerNode, answer: Result<Content>) -> WorkerResponse {
    if let Ok(answer) = &answer
        && let Some(large) = node.unfetched_answers.offer(answer)
    {
        return WorkerResponse::LargeAnswer(large);
    }
    WorkerResponse::Answer(in_memory(answer).await)
}

/// Reads the rows of an answer into memory, so that they can be sent. An answer has a limit on its size.
async fn in_memory(answer: Result<Content>) -> Result<(CommitTime, Changes)> {
    let Content { time, rows, errors } = answer?;
    let rows = blocking_if(rows.is_large(), move || contain(|| rows.to_chunk())).await.map_err(unreadable)?;
    Ok((time, Changes { rows, errors }))
}

async fn send_feed(
    replica: Replica,
    known: Positions,
    replies: &Replies<WorkerProtocol>,
) -> Result<(), deltaflow_wire::WireError> {
    let mut follower = Follower::new(&replica.feed, known);
    while let Some(message) = follower.next().await {
        let mut rest = message.encode().await;
        while rest.len() > PIECE_BYTES {
            replies.send(&WorkerResponse::Piece(rest.split_to(PIECE_BYTES))).await?;
        }
        let caught_up = replica.is_caught_up() && follower.has_caught_up();
        let is_cut_off = replica.is_cut_off();
        replies.send(&WorkerResponse::FeedMessage { end: rest, caught_up, is_cut_off }).await?;
    }
    Ok(())
}

/// Streams a checkpoint part, and stops at a piece that cannot be read. The receiver checks that it has every piece.
async fn send_part(node: &WorkerNode, part: PartId, held: Vec<Extent>, replies: &Replies<WorkerProtocol>) {
    let Ok(mut pieces) = node.host.folder.upload(part, held).await else { return };
    let mut due = Instant::now();
    while let Some(piece) = pieces.next().await {
        let Ok(piece) = piece.inspect_err(|error| tracing::warn!("cannot send {}: {error}", part.checkpoint)) else {
            return;
        };
        due += Duration::from_secs_f64(piece.len() as f64 / FETCH_BYTES_PER_SECOND);
        if replies.send(&WorkerResponse::Piece(piece)).await.is_err() {
            return;
        }
        if due > Instant::now() {
            sleep_until(due).await;
        }
    }
}
