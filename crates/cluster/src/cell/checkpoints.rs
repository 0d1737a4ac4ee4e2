//! Takes checkpoints, one after another, beside the driver and never in its way.

use std::time::{Duration, Instant};

use deltaflow_log::{Position, Progress};
use deltaflow_model::{CommitTime, Error, ViewId};
use futures::future::join_all;
use tokio::sync::{Semaphore, oneshot};

use super::driver::Request;
use super::process::Saver;
use super::{Cell, stopped};
use crate::checkpoint::Head;
use crate::feed::History;
use crate::threads::blocking;

/// How long a view may take to reach a checkpoint that the workers have reached, before a lone cell leaves it out.
/// Restoring would cost it its history up to the checkpoint, so this is longer than the minute that readers are owed.
const VIEW_PATIENCE: Duration = Duration::from_secs(70);
/// While checkpoints fail, the log is kept for the last good one only so long: the disk may well be full.
const LOG_KEPT_AT_MOST: Duration = Duration::from_secs(600);

pub(super) async fn keep_saving(
    cell: &Cell,
    mut saver: Saver,
    parts_saved: &Semaphore,
    progress: &Progress,
    mut last_saved: Position,
) -> Error {
    // Among other squads, the twin of a cell that began with no checkpoint is waiting for its first.
    let is_awaited = !cell.post.place().is_whole() && cell.post.saved(cell.post.build().await) == CommitTime::default();
    let mut rest = if is_awaited { saver.every / 5 } else { saver.every };
    loop {
        tokio::time::sleep(rest).await;
        let began = Instant::now();
        let Some((position, saved)) = take_one(cell, &mut saver, parts_saved).await else { return stopped() };
        // A slow disk is given a rest between one checkpoint and the next.
        rest = saver.every.saturating_sub(began.elapsed()).max(began.elapsed().min(saver.every));
        if saved || position.running > last_saved.running + LOG_KEPT_AT_MOST {
            // The checkpoint before this one is kept too, and is no use without the ticks that follow it.
            let older = std::mem::replace(&mut last_saved, position);
            keep_log_for(&older, progress);
            cell.post.note_saved(older.time);
        }
    }
}

/// Keeps the ticks that follow a checkpoint, and the one before, by which the checkpoint knows its log.
pub(super) fn keep_log_for(checkpoint: &Position, progress: &Progress) {
    progress.keep_from(checkpoint.next.saturating_sub(1));
}

async fn take_one(cell: &Cell, saver: &mut Saver, parts_saved: &Semaphore) -> Option<(Position, bool)> {
    let (answer, answered) = oneshot::channel();
    cell.requests.send(Request::Checkpoint(answer)).await.ok()?;
    let position = answered.await.ok()?;
    let (time, workers) = saver.collect().await;
    assert_eq!(time, position.time, "the workers' state is of the tick that was asked for");
    let mut saved = false;
    if let Some(workers) = workers {
        cell.post.sent(time).await;
        let views = histories(cell, &position).await;
        let (place, build) = (cell.post.place(), cell.post.build().await);
        let head = Head { place, build, position: position.clone(), views, letters: cell.post.kept() };
        saved = saver.save(time, workers, Some(head)).await;
    }
    parts_saved.acquire_many(saver.other_processes()).await.ok()?.forget();
    Some((position, saved))
}

/// A history may run past `time`: a feed ignores the ticks that it is then given again.
async fn histories(cell: &Cell, Position { time, catalog, .. }: &Position) -> Vec<(ViewId, History)> {
    let (views, time) = (cell.feed.listing().views, *time);
    let reached =
        join_all(views.values().filter(|view| catalog.view(view.id()).is_some()).map(|view| view.reach(time)));
    if cell.post.place().is_whole() {
        tokio::time::timeout(VIEW_PATIENCE, reached).await.ok();
    } else {
        reached.await;
    }
    let covers = move |history: &History| (history.outline.since..=history.outline.complete).contains(&time);
    blocking(move || views.iter().filter_map(|(&id, view)| Some((id, view.history().filter(covers)?))).collect()).await
}
