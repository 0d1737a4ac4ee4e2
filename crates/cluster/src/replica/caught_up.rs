//! Finds out whether a replica has caught up.
//!
//! It asks the log for its head afresh each time, and measures by this machine's own clock: a replica that was paused or
//! cut off has no other way to know that it is behind.

use std::time::{Duration, Instant};

use deltaflow_log::Writer;
use deltaflow_model::{CommitTime, Error};
use tokio::sync::{mpsc, watch};

use super::{Replica, stopped};
use crate::feed::Feed;

const ASK_EVERY: Duration = Duration::from_millis(250);
/// Asking goes on while the replica works towards earlier heads, or a steady lag would be measured as double.
const HEADS_AHEAD: usize = 16;
/// A replica that has just started is not caught up until its views have begun, but one of them may never do so.
const OPENING_TIMEOUT: Duration = Duration::from_secs(120);

/// `done` is the last tick that the replica counts as done.
pub(super) async fn keep_checking(replica: &Replica, writer: &Writer, mut done: watch::Receiver<CommitTime>) -> Error {
    tokio::time::timeout(OPENING_TIMEOUT, async {
        tokio::join!(views_begun(&replica.feed), messages_current(replica, writer))
    })
    .await
    .ok();
    let (note, mut heads) = mpsc::channel(HEADS_AHEAD);
    let asking = async {
        while let Ok(room) = note.reserve().await {
            let asked = Instant::now();
            if let Ok(head) = writer.head().await {
                room.send((asked, head.time));
            }
            tokio::time::sleep_until((asked + ASK_EVERY).into()).await;
        }
    };
    let reaching = async {
        while let Some((asked, head)) = heads.recv().await
            && done.wait_for(|&done| done >= head).await.is_ok()
        {
            replica.health.lock().current_as_of = Some(asked);
        }
    };
    tokio::select! {
        () = asking => stopped(),
        () = reaching => stopped(),
    }
}

async fn views_begun(feed: &Feed) {
    for view in feed.listing().views.values() {
        // One that has ended is not waited for.
        view.reach(CommitTime::default()).await.ok();
    }
}

/// A replica may hold no views at all, and be far behind with what it computes for the others.
async fn messages_current(replica: &Replica, writer: &Writer) {
    // The first wait may be long, and the second is for what piles up meanwhile.
    for _ in 0..2 {
        if let Ok(head) = writer.head().await {
            replica.exchange.sent(head.time).await;
        }
    }
}
