//! Takes checkpoints, one after another, beside the driver and never in its way.
//!
//! Invariant: a checkpoint holds every view, with a history that reaches it, however long that has to be waited for.
//! A view that was left out would begin afresh after a restart, and so lose times that it had declared.

use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_ir::Place;
use deltaflow_log::{Position, Progress};
use deltaflow_model::{CommitTime, Error, ViewId};
use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::sync::{Semaphore, oneshot};

use super::driver::DriverRequest;
use super::process::Saver;
use super::{Replica, stopped};
use crate::checkpoint::CheckpointHead;
use crate::feed::{History, ViewFeed, ViewListing};
use crate::threads::blocking;

/// While checkpoints fail, a replica that is one of several keeps the log for its last good one this long, since starting
/// without a checkpoint may make every other replica start again too.
const MAX_LOG_RETENTION: Duration = Duration::from_secs(600);

pub(super) async fn keep_saving(
    replica: &Replica,
    mut saver: Saver,
    parts_saved: &Semaphore,
    progress: &Progress,
    mut last_saved: Position,
) -> Error {
    // The first comes early. A process that had none has not caught up until then, and a new twin may be waiting for it.
    let mut rest = saver.every / 5;
    loop {
        tokio::time::sleep(rest).await;
        // Once asked, the workers hold on to their runs until the slowest view is done. So let that catch up first.
        let ViewListing { time, views } = replica.feed.listing();
        join_all(views.values().map(|view| view.reach(time))).await;
        let began = Instant::now();
        let Some((position, saved)) = take_one(replica, &mut saver, parts_saved).await else { return stopped() };
        // A slow disk is given a rest between one checkpoint and the next.
        rest = saver.every.saturating_sub(began.elapsed()).max(began.elapsed().min(saver.every));
        if saved || gives_up_last_checkpoint(replica.exchange.place(), position.running - last_saved.running) {
            // The checkpoint before this one is kept too, and is no use without the ticks that follow it.
            let older = std::mem::replace(&mut last_saved, position);
            keep_log_for(&older, progress);
            replica.exchange.note_saved(older.time);
        }
    }
}

/// Whether a replica whose checkpoints have been failing for so long stops keeping the log for the last good one.
///
/// A replica that computes everything does so at once. The likely cause is a full disk, which under `serve` is the log's
/// own, and which would stay full for as long as the log was kept. The checkpoint can still be used for the minute that
/// the log is kept in any case, and after that the views can be computed again from the tables.
fn gives_up_last_checkpoint(place: Place, failing_for: Duration) -> bool {
    place.is_whole() || failing_for > MAX_LOG_RETENTION
}

/// Keeps the ticks that follow a checkpoint, and the one before, by which the checkpoint knows its log.
pub(super) fn keep_log_for(checkpoint: &Position, progress: &Progress) {
    progress.keep_from(checkpoint.next.saturating_sub(1));
}

async fn take_one(replica: &Replica, saver: &mut Saver, parts_saved: &Semaphore) -> Option<(Position, bool)> {
    let (answer, answered) = oneshot::channel();
    replica.requests.send(DriverRequest::Checkpoint(answer)).await.ok()?;
    let position = answered.await.ok()?;
    let listed = replica.feed.listing().views;
    let views = listed.values().filter(|view| position.catalog.view(view.id()).is_some()).cloned().collect();
    let ((time, workers), views) = tokio::join!(saver.collect(), histories(views, position.time));
    assert_eq!(time, position.time, "the workers' state is of the tick that was asked for");
    let mut saved = false;
    if let Some((workers, views)) = workers.zip(views) {
        replica.exchange.sent(time).await;
        let (place, build) = (replica.exchange.place(), replica.exchange.build().await);
        let position = Position { catalog: position.catalog.without_tokens().into(), ..position.clone() };
        let head = CheckpointHead { place, build, position, views, messages: replica.exchange.kept() };
        saved = saver.save(time, workers, Some(head)).await;
    }
    parts_saved.acquire_many(saver.other_processes()).await.ok()?.forget();
    Some((position, saved))
}

/// Takes each view's history as soon as it reaches `time`, since a minute later it would no longer reach back to it.
/// There are none if that has happened all the same, as it can in a fast replay. Views that the log has dropped or
/// suspended need none. While a view has failed in this feed alone there are none, since the log still has it running.
///
/// A history may run past `time`: a feed ignores the ticks that it is then given again.
async fn histories(views: Vec<Arc<ViewFeed>>, time: CommitTime) -> Option<Vec<(ViewId, History)>> {
    let (count, mut histories) = (views.len(), Vec::new());
    let reached = async |view: Arc<ViewFeed>| {
        // Whether it got there or has ended is told below, by whether it has a history.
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
