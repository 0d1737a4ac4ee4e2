//! The subscriber to all views, which notes when it first saw each time complete.

use anyhow::{Result, bail};
use deltaflow_client::{ApiClient, ViewSubscription};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::check::Sums;
use crate::clock::now_ms;

/// An engine whose completed time is this close to the clock has nothing left to catch up on.
const CAUGHT_UP_MS: u64 = 500;

pub(super) struct Watcher {
    complete: watch::Receiver<u64>,
    /// The subscriber's task. It is in a `JoinSet` because dropping that stops the task.
    task: JoinSet<Result<(Sightings, Sums)>>,
}

#[derive(Default)]
pub(super) struct Sightings(Vec<Sighting>);

struct Sighting {
    complete: u64,
    seen_ms: u64,
}

impl Watcher {
    pub(super) fn start(client: ApiClient) -> Self {
        let (announce, complete) = watch::channel(0);
        let mut task = JoinSet::new();
        task.spawn(follow(ViewSubscription::new(client, "*"), Sums::new(), announce));
        Self { complete, task }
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

    pub(super) async fn finish(mut self) -> Result<(Sightings, Sums)> {
        drop(self.complete);
        self.task.join_next().await.expect("only a failed watcher has been joined")?
    }
}

impl Sightings {
    /// Returns when the subscriber first saw the effect of a batch with this stamp.
    pub(super) fn seen_ms(&self, stamp: u64) -> u64 {
        self.0[self.0.partition_point(|sighting| sighting.complete < stamp)].seen_ms
    }
}

async fn follow(
    mut subscription: ViewSubscription,
    mut sums: Sums,
    announce: watch::Sender<u64>,
) -> Result<(Sightings, Sums)> {
    let mut sightings = Sightings::default();
    loop {
        let progress = tokio::select! {
            progress = subscription.next() => progress?,
            () = announce.closed() => return Ok((sightings, sums)),
        };
        sightings.0.push(Sighting { complete: progress.complete, seen_ms: now_ms() });
        sums.add(&progress)?;
        announce.send_replace(progress.complete);
    }
}
