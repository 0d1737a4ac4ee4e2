//! Copies another replica's checkpoint to the disks of a new replica's members, before they open anything.
//!
//! A copy is as old as the time that it took, and that much of the log would have to be replayed. So the members then fetch
//! the other replica's latest checkpoint, which shares most of its pieces with the first, and so on while that gets quicker.
//! See `journal/an-emptied-worker.md`.

use std::time::Duration;

use futures::future::try_join_all;
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::WorkerNode;
use super::formation::{Ending, invite};
use super::recovery::{self, SkippedCheckpoints};
use crate::checkpoint::{CheckpointChoice, PartId};
use crate::protocol::ReplicaConfig;
use crate::replica::fetch;

/// Fetches the checkpoint that `config` starts from and then later ones, and leaves it starting from the last, or from the one
/// that has failed. Returns how long that took.
///
/// A checkpoint of another shape is left to be fetched as it is opened, since its parts do not go one to a member.
pub(super) async fn fetch_until_recent(
    node: &WorkerNode,
    config: &mut ReplicaConfig,
    skipped: &SkippedCheckpoints,
) -> Result<Duration, Ending> {
    let mut fetching = Duration::ZERO;
    let mut last_took = Duration::MAX;
    let is_to_fetch = |choice: &CheckpointChoice| {
        choice.sources != config.members && choice.checkpoint.by.is_shaped_like(config.incarnation)
    };
    let mut next = config.start_from.clone();
    while let Some(choice) = next.filter(is_to_fetch) {
        let checkpoint = choice.checkpoint;
        tracing::info!(sources = ?choice.sources, "fetching {checkpoint}");
        config.start_from = Some(choice);
        let began = Instant::now();
        fetch_all_parts(node, &ReplicaConfig { only_fetches: true, ..config.clone() }).await?;
        let took = began.elapsed();
        fetching += took;
        config.start_from = Some(CheckpointChoice { checkpoint, sources: config.members.clone() });
        // Another round is of use while the last was slow, and has shown that the differences shrink.
        let is_worth_another = took > node.host.checkpoint_every / 5 && took < last_took / 4 * 3;
        last_took = took;
        next = if is_worth_another { recovery::choose_later(node, config, checkpoint, skipped).await } else { None };
    }
    Ok(fetching)
}

async fn fetch_all_parts(node: &WorkerNode, config: &ReplicaConfig) -> Result<(), Ending> {
    let (note_part, _) = mpsc::unbounded_channel();
    let by_member = async |process| match invite(node, config, process, &note_part).await {
        Ending::Fetched => Ok(()),
        ending => Err(ending),
    };
    let members = try_join_all((1..config.incarnation.processes).map(by_member));
    tokio::try_join!(fetch_part(node, config, 0), members)?;
    node.health.lock().hung_members.clear();
    Ok(())
}

/// Copies the part of `process` to this worker's disk, unless it is there already.
pub(super) async fn fetch_part(node: &WorkerNode, config: &ReplicaConfig, process: usize) -> Result<(), Ending> {
    let Some(choice) = &config.start_from else { return Ok(()) };
    let part = PartId { checkpoint: choice.checkpoint, process };
    let fetching = async {
        match recovery::download(node, &config.shard[choice.sources[process]], part).await? {
            Some(download) => fetch(&node.host, part, || node.writer(), download).await,
            None => Ok(()),
        }
    };
    fetching.await.map_err(|error| Ending::cannot_restore(choice, &error))
}
