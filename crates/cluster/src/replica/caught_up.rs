//! Checks whether a replica has caught up with the log.
//!
//! The check keeps asking the log for its head, and measures with this machine's own clock how long ago the replica's
//! last completed head was read. A replica that was paused or cut off has no other way to know that it is behind.

use std::time::{Duration, Instant};

use deltaflow_log::Writer;
use deltaflow_model::{CommitTime, Error};
use tokio::sync::{mpsc, watch};

use super::build::{self, stopped};
use super::handle::Replica;
use crate::feed::Feed;

const ASK_EVERY: Duration = Duration::from_millis(250);
/// How many heads may be pending. Asking continues while the replica works towards earlier heads, or a steady lag would
/// be measured as twice its size.
const HEADS_AHEAD: usize = 16;
/// How long a new replica waits for its views to finish backfilling before it can count as caught up, since one may
/// never finish.
const OPENING_TIMEOUT: Duration = Duration::from_secs(120);
/// Within this time the driver has checked the views, which it does once a second, and the result has been reviewed.
const REVIEWED_WITHIN: Duration = Duration::from_secs(2);

/// Keeps the replica's `current_as_of` up to date until the replica stops. `done` is the last tick that it has
/// completed. A replica that `is_from_tables` has no checkpoint to serve its views from, and first waits for them.
pub(super) async fn keep_checking(
    replica: &Replica,
    writer: &Writer,
    mut done: watch::Receiver<CommitTime>,
    is_from_tables: bool,
) -> Error {
    let views_ready = async {
        if is_from_tables {
            views_reach(&replica.feed, writer, CommitTime::default()).await;
        }
    };
    let exchange_ready = async {
        tokio::select! {
            () = messages_current(replica, writer) => {}
            () = only_stragglers_remain(replica, writer, &mut done) => {}
        }
    };
    let opening = async { tokio::join!(views_ready, exchange_ready) };
    tokio::time::timeout(OPENING_TIMEOUT, opening).await.ok();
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

/// Waits until the views that `feed` lists are complete at `time`, other than those that are being backfilled in slices.
pub(super) async fn views_reach(feed: &Feed, writer: &Writer, time: CommitTime) {
    let listed = feed.listing().views;
    let catalog = build::head(writer).await.catalog;
    for view in listed.values().filter(|view| !catalog.is_backfilling(view.id())) {
        // A view that has ended returns an error at once, and is not waited for.
        view.reach(time).await.ok();
    }
}

/// Waits until the replica has sent its exchange messages up to the log's head. A replica may own no views at all, and
/// still be far behind with what it computes for other shards.
async fn messages_current(replica: &Replica, writer: &Writer) {
    // The first wait may be long, and the second covers the ticks that arrive meanwhile.
    for _ in 0..2 {
        if let Ok(head) = writer.head().await {
            replica.exchange.sent(head.time).await;
        }
    }
}

/// Waits until the replica has applied the log to its head, and only a minority of views that lag far behind still have
/// messages to send.
///
/// The replica need not wait for those views. If the other replica serves one of them, this one is degraded and does not
/// count as caught up. If not, the view is late whichever of the two is lost.
async fn only_stragglers_remain(replica: &Replica, writer: &Writer, done: &mut watch::Receiver<CommitTime>) {
    loop {
        let has_reached_head = match writer.head().await {
            Ok(head) => done.wait_for(|&done| done >= head.time).await.is_ok(),
            Err(_) => false,
        };
        tokio::time::sleep(REVIEWED_WITHIN).await;
        if has_reached_head && replica.health.lock().are_stragglers_reviewed {
            return;
        }
    }
}
