//! The subscriber to all views, which notes when it first saw each time complete.

use std::sync::{Arc, Mutex};

use anyhow::{Result, bail};
use deltaflow_client::{ApiClient, ViewSubscription};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use crate::check::Sums;
use crate::clock::now_ms;

/// An engine whose completed time is this close to the clock has nothing left to catch up on.
const CAUGHT_UP_MS: u64 = 500;
/// How many completed times may wait to be summed. They come ten to fifty times a second, so it is several seconds'
/// worth.
const UNSUMMED_TIMES: usize = 256;
/// The longest list of views that the API takes.
const MAX_LIST_BYTES: usize = 60_000;

pub(super) struct Watcher {
    pub sightings: Sightings,
    complete: watch::Receiver<u64>,
    /// The subscriber's task. It is in a `JoinSet` because dropping that stops the task.
    task: JoinSet<Result<Sums>>,
}

/// When each time was first seen complete. Clones share one record, which grows while the watcher runs.
#[derive(Clone, Default)]
pub(super) struct Sightings(Arc<Mutex<Vec<Sighting>>>);

struct Sighting {
    complete: u64,
    seen_ms: u64,
}

impl Watcher {
    pub(super) fn start(client: ApiClient, views: Vec<String>) -> Self {
        let (announce, complete) = watch::channel(0);
        let mut task = JoinSet::new();
        let sightings = Sightings::default();
        // The views are named, so that any which others create meanwhile do not count after a reconnection.
        let names = views.join(",");
        let subscription = ViewSubscription::new(client, if names.len() <= MAX_LIST_BYTES { &names } else { "*" });
        task.spawn(follow(subscription, Sums::of(views), sightings.clone(), announce));
        Self { sightings, complete, task }
    }

    /// Waits until the engine has processed what was loaded, or its lag has stopped shrinking.
    pub(super) async fn catch_up(&mut self) -> Result<()> {
        let mut last_lag_ms = u64::MAX;
        loop {
            let began_ms = now_ms();
            self.reach(began_ms).await?;
            let lag_ms = now_ms().saturating_sub(began_ms);
            if lag_ms < CAUGHT_UP_MS || lag_ms >= last_lag_ms {
                return Ok(());
            }
            last_lag_ms = lag_ms;
        }
    }

    /// Waits until `time` is complete, or the subscription fails.
    pub(super) async fn reach(&mut self, time: u64) -> Result<()> {
        if self.complete.wait_for(|&complete| complete >= time).await.is_err() {
            self.task.join_next().await.transpose()?.transpose()?;
            bail!("the subscription has ended");
        }
        Ok(())
    }

    pub(super) async fn finish(mut self) -> Result<Sums> {
        drop(self.complete);
        self.task.join_next().await.expect("only a failed watcher has been joined")?
    }
}

impl Sightings {
    /// Returns when the subscriber first saw the effect of a batch with this stamp, or the present if it has yet to.
    pub(super) fn seen_ms(&self, stamp: u64) -> u64 {
        let sightings = self.0.lock().expect("no holder of the lock panics");
        let first = sightings.get(sightings.partition_point(|sighting| sighting.complete < stamp));
        first.map_or_else(now_ms, |sighting| sighting.seen_ms)
    }

    fn record(&self, complete: u64) {
        self.0.lock().expect("no holder of the lock panics").push(Sighting { complete, seen_ms: now_ms() });
    }
}

async fn follow(
    mut subscription: ViewSubscription,
    mut sums: Sums,
    sightings: Sightings,
    announce: watch::Sender<u64>,
) -> Result<Sums> {
    // The changes are summed on another thread, so that a large one does not delay the next sighting.
    let (unsummed, mut to_sum) = mpsc::channel(UNSUMMED_TIMES);
    let summing = tokio::task::spawn_blocking(move || {
        while let Some(progress) = to_sum.blocking_recv() {
            sums.add(&progress)?;
        }
        Ok(sums)
    });
    loop {
        let progress = tokio::select! {
            progress = subscription.next() => progress?,
            () = announce.closed() => break,
        };
        let complete = progress.complete;
        sightings.record(complete);
        if unsummed.send(progress).await.is_err() {
            break;
        }
        announce.send_replace(complete);
    }
    drop(unsummed);
    summing.await?
}
