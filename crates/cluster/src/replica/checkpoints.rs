//! Takes checkpoints concurrently with the driver, without blocking it.
//!
//! Invariant: no view loses a time that it has declared complete. So a checkpoint holds each view with a history that
//! reaches the checkpoint's time, however long that takes.
//!
//! A view that is being backfilled in slices has declared no time, so a checkpoint holds only the state of its nodes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_catalog::{CatalogChange, Edit};
use deltaflow_ir::Place;
use deltaflow_log::{Position, Progress, Writer};
use deltaflow_model::{CommitTime, Error, ViewId};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

use super::build::stopped;
use super::caught_up::views_reach;
use super::checkpoint_pace::SinceCheckpoint;
use super::handle::Replica;
use super::process::{PartOutcome, Saver};
use super::queries::UNCLAIMED_QUERY_TIMEOUT;
use super::request::DriverRequest;
use crate::checkpoint::CheckpointHead;
use crate::feed::{History, ViewFeed};
use crate::stats::HealthReadings;
use crate::threads::blocking;

/// While its checkpoints fail, a replica in a cluster of several shards retains the log for its last good checkpoint
/// this long, since starting without a checkpoint may make every other replica start again too.
const MAX_LOG_RETENTION: Duration = Duration::from_secs(600);
/// Roles' ad-hoc queries are paused once checkpoints have been abandoned for this many intervals, which is a minute.
const PAUSE_QUERIES_AFTER_INTERVALS: u32 = 12;
/// The pause lasts for this many intervals unless it is renewed, so it ends even if the replica that wanted it has died.
const PAUSE_QUERIES_FOR_INTERVALS: u32 = 3;
/// Checkpoints are put off only while the disk has this many times its reserve free, which is 2 GiB or all of a small one.
const AMPLE_DISK_RESERVES: u64 = 8;
/// Another replica's word that it saves checkpoints holds for this long, which outlasts a few unanswered questions.
const OTHER_SAVES_FOR: Duration = Duration::from_secs(30);

/// Takes checkpoints until the replica stops, and lets the log be trimmed up to the older of the last two.
pub(super) async fn keep_saving(
    replica: &Replica,
    mut saver: Saver,
    other_parts: &mut mpsc::UnboundedReceiver<PartOutcome>,
    progress: &Progress,
    mut last_saved: Position,
    writer: &Writer,
) -> Error {
    // The first checkpoint comes early. A process without one does not count as caught up, and a new replica may be
    // waiting for it.
    let mut rest = saver.every / 5;
    let mut abandoned_since = None;
    let mut pausing = JoinSet::new();
    let mut last_complete = last_saved.clone();
    let mut last_began = None;
    loop {
        tokio::time::sleep(rest).await;
        while last_began.is_some_and(|began| can_wait(replica, &saver, began, &last_saved, writer)) {
            tokio::time::sleep(saver.every / 10).await;
        }
        // During a checkpoint the workers retain their runs until the slowest view reaches it, so let the views catch
        // up first.
        views_reach(&replica.feed, writer, replica.feed.listing().time).await;
        let began = Instant::now();
        let worked = replica.health.lock().operator_time();
        let Some((position, outcome)) = take_one(replica, &mut saver, other_parts, last_complete.time).await else {
            return stopped();
        };
        // If the save was slow, wait about as long again, so that the disk is not kept busy all the time.
        rest = saver.every.saturating_sub(began.elapsed()).max(began.elapsed().min(saver.every));
        let saved = outcome == PartOutcome::Saved;
        last_began = saved.then_some((began, worked));
        let pause_after = PAUSE_QUERIES_AFTER_INTERVALS * saver.every;
        if saved {
            let mut health = replica.health.lock();
            health.checkpoint_recent_until = Some(Instant::now() + pause_after);
            health.condition.last_checkpoint = Some(position.time);
        }
        pausing.try_join_next();
        if outcome != PartOutcome::Abandoned {
            abandoned_since = None;
            pausing = JoinSet::new();
        } else if pausing.is_empty()
            && has_role_queries(&position)
            && abandoned_since.get_or_insert(began).elapsed() > pause_after
            && needs_checkpoint(&replica.health.lock())
        {
            abandoned_since = None;
            pausing.spawn(pause_queries(writer.clone(), saver.every));
        }
        // An old checkpoint takes up ever more disk, and is of no use once the log after it has been trimmed.
        if saved || position.running - last_complete.running > MAX_LOG_RETENTION {
            last_complete = position.clone();
        }
        if saved || gives_up_last_checkpoint(replica.exchange.place(), position.running - last_saved.running) {
            // The previous checkpoint is kept as a fallback, so the log must retain the ticks that follow it.
            let older = std::mem::replace(&mut last_saved, position);
            keep_log_for(&older, progress);
            replica.exchange.note_saved(older.time);
        }
    }
}

/// Whether the checkpoint after the `last` can be put off. That one `began` when the operators had `worked` for this long.
///
/// It cannot once the catalog has changed, since a restart would repeat a backfill, and what was dropped or purged would
/// stay on the disk. Nor can it while room is short, since only a checkpoint frees the files of the one before last.
fn can_wait(
    replica: &Replica,
    saver: &Saver,
    (began, worked): (Instant, Duration),
    last: &Position,
    writer: &Writer,
) -> bool {
    let is_catalog_same = writer.latest().catalog.version() == last.catalog.version();
    let health = replica.health.lock();
    let disk = health.memory.as_ref().and_then(|memory| memory.disk_space());
    let has_room = disk.is_none_or(|disk| disk.free_bytes >= AMPLE_DISK_RESERVES * disk.reserve_bytes());
    let work = health.operator_time().saturating_sub(worked);
    let since = SinceCheckpoint { elapsed: began.elapsed(), save_cost: saver.cost, work };
    is_catalog_same && has_room && !health.is_other_behind && !since.is_due(saver.every)
}

/// Whether the log holds ad-hoc queries of roles other than administrators, as it does only with several shards.
fn has_role_queries(position: &Position) -> bool {
    position.catalog.ad_hoc_queries().values().any(|query| query.max_bytes.is_some())
}

/// Whether a checkpoint of this replica is worth making roles wait for.
///
/// Ordinary queries end before a slow replica has computed them, and it must cost no more than a dead one. So it does
/// without checkpoints while another replica saves them, once it has the first, which it needs in order to catch up.
fn needs_checkpoint(health: &HealthReadings) -> bool {
    let other_saves = health.other_saves_as_of.is_some_and(|heard| heard.elapsed() < OTHER_SAVES_FOR);
    !other_saves || health.checkpoint_recent_until.is_none()
}

/// Has roles' new ad-hoc queries wait until this is cancelled, or those in the log must have ended.
///
/// A checkpoint holds the queries in the log, and is abandoned if one ends before it has reached the checkpoint's time.
/// So slow queries that overlap would prevent every checkpoint. Either replica of any owner shard may be sent the next
/// one, so the pause is written to the log.
async fn pause_queries(writer: Writer, checkpoint_every: Duration) {
    tracing::warn!("ad-hoc queries keep checkpoints from being saved, so roles' new queries wait for the next");
    let began = Instant::now();
    while began.elapsed() < UNCLAIMED_QUERY_TIMEOUT {
        let Position { time, catalog, .. } = writer.latest();
        let until = time.saturating_add(PAUSE_QUERIES_FOR_INTERVALS * checkpoint_every);
        // Another replica may just have renewed the pause. If this attempt fails, the next is still in time.
        if until.since(catalog.queries_paused_until()) >= checkpoint_every {
            let change = CatalogChange { version: catalog.version(), edits: vec![Edit::PauseQueries(until)] };
            writer.change_catalog(change).await.ok();
        }
        tokio::time::sleep(checkpoint_every / 5).await;
    }
}

/// Whether a replica whose checkpoints have been failing for `failing_for` stops retaining the log for the last good
/// one.
///
/// A replica of the only shard does so at once. The likely cause is a full disk, which under `serve` also holds the
/// log, and which would stay full for as long as the log was retained. The checkpoint can still be used for the minute
/// that the log is kept in any case, and after that the views can be computed again from the tables.
fn gives_up_last_checkpoint(place: Place, failing_for: Duration) -> bool {
    place.is_whole() || failing_for > MAX_LOG_RETENTION
}

/// Retains the ticks that follow a checkpoint, and the one before them, which shows that it belongs to this log.
pub(super) fn keep_log_for(checkpoint: &Position, progress: &Progress) {
    progress.keep_from(checkpoint.next.saturating_sub(1));
}

/// Takes one checkpoint. Returns its position and the outcome for all its parts, or `None` if the replica has stopped.
/// Every process keeps its part of the checkpoint at the time `fallback`, since this one may not be completed.
async fn take_one(
    replica: &Replica,
    saver: &mut Saver,
    other_parts: &mut mpsc::UnboundedReceiver<PartOutcome>,
    fallback: CommitTime,
) -> Option<(Position, PartOutcome)> {
    // The driver starts the checkpoint between two ticks, and answers with its position.
    let (answer, answered) = oneshot::channel();
    replica.requests.send(DriverRequest::Checkpoint { fallback, answer }).await.ok()?;
    let position = answered.await.ok()?;
    let listed = replica.feed.listing().views;
    let is_included = |id| position.catalog.view(id).is_some() && !position.catalog.is_backfilling(id);
    let views = listed.values().filter(|view| is_included(view.id())).cloned().collect();
    let ((time, workers), views) = tokio::join!(saver.collect(), histories(views, position.time));
    assert_eq!(time, position.time, "the workers' state is of the tick that was asked for");
    let mut outcome = PartOutcome::Abandoned;
    if let Some((workers, views)) = workers.zip(views) {
        // The outbox must hold every message up to the checkpoint's time, since a restart will not produce those again.
        replica.exchange.sent(time).await;
        let place = replica.exchange.place();
        let build = replica.exchange.build().await;
        let position = position.without_secrets();
        let head =
            CheckpointHead { place, pool: replica.pool, build, position, views, messages: replica.exchange.kept() };
        outcome = saver.save(time, workers, Some(head)).await;
    }
    // The next checkpoint must not begin until the other processes have finished this one.
    for _ in 0..saver.other_processes() {
        outcome = outcome.max(other_parts.recv().await?);
    }
    Some((position, outcome))
}

/// Takes each view's history as soon as it reaches `time`, since a minute later it would no longer reach back that far.
///
/// Returns `None` if a history has been trimmed all the same, as can happen in a fast replay. It also returns `None`
/// while a view has failed in this feed but is still running according to the log. Views that the log has dropped or
/// suspended are left out.
///
/// A history may extend past `time`, since a feed ignores the ticks that a replay gives it again.
pub(super) async fn histories(views: Vec<Arc<ViewFeed>>, time: CommitTime) -> Option<Vec<(ViewId, History)>> {
    let count = views.len();
    let mut histories = Vec::new();
    let reached = async |view: Arc<ViewFeed>| {
        // A view that has ended is recognized below, by having no history.
        view.reach(time).await.ok();
        view
    };
    let mut arrivals = FuturesUnordered::from_iter(views.into_iter().map(reached)).ready_chunks(count.max(1));
    while let Some(arrived) = arrivals.next().await {
        let take = |view: Arc<ViewFeed>| (view.id(), view.history(), view.failure());
        for taken in blocking(move || Vec::from_iter(arrived.into_iter().map(take))).await {
            match taken {
                (_, _, Some(_failure)) => return None,
                (view, history, None) => histories.extend(history.map(|history| (view, history))),
            }
        }
    }
    histories.iter().all(|(_, history)| history.outline.since <= time).then_some(histories)
}

#[cfg(test)]
#[path = "checkpoints_tests.rs"]
mod tests;
