//! Helpers for everything that reads views from the replicas: queries, subscriptions and sinks.

use std::time::Duration;

use deltaflow_dataflow::RowStore;
use deltaflow_model::{Code, Error, Result};
use tokio::time::{Instant, timeout};

use crate::Replicas;

/// How long a read waits while no replica is ready. It outlasts a failover to another replica or a short restart.
const MAX_WAIT_FOR_REPLICA: Duration = Duration::from_secs(5);
/// A replica that has been behind for this long may be hung.
const MAX_BUSY: Duration = Duration::from_mins(1);
const CHECK_EVERY: Duration = Duration::from_millis(250);

impl Replicas {
    /// Awaits `wait`, and fails with [`no_replica`] once no replica has been at work for five seconds on end. One that a
    /// large change or a slow disk has put behind is still at work.
    ///
    /// There is no overall timeout, because a view may take long to backfill and a query may take long to run.
    pub async fn while_live<T>(&self, wait: impl Future<Output = Result<T>>) -> Result<T> {
        unless_unready(|| self.is_ready() || self.is_at_work(), wait).await
    }

    /// As [`Self::while_live`], but it does not wait for a replica that has fallen behind.
    pub async fn while_ready<T>(&self, wait: impl Future<Output = Result<T>>) -> Result<T> {
        unless_unready(|| self.is_ready(), wait).await
    }
}

/// Whether a replica that was last caught up at this moment is worth waiting for.
pub(crate) fn is_only_busy(last_caught_up: Option<std::time::Instant>) -> bool {
    last_caught_up.is_some_and(|moment| moment.elapsed() < MAX_BUSY)
}

async fn unless_unready<T>(is_ready: impl Fn() -> bool, wait: impl Future<Output = Result<T>>) -> Result<T> {
    let mut wait = std::pin::pin!(wait);
    let mut last_ready = Instant::now();
    loop {
        match timeout(CHECK_EVERY, &mut wait).await {
            Ok(outcome) => return outcome,
            Err(_) if is_ready() => last_ready = Instant::now(),
            Err(_) if last_ready.elapsed() < MAX_WAIT_FOR_REPLICA => {}
            Err(_) => return Err(no_replica()),
        }
    }
}

/// The error for a read that finds no replica which has caught up with the log.
pub fn no_replica() -> Error {
    Error::new(Code::Unavailable, "this node hears from no workers that have caught up with the log")
        .with_hint("Try again shortly, or try another node.")
}

/// The error for a reader whose work on a view's rows has failed for this `reason`.
pub fn unreadable(reason: String) -> Error {
    let code = match reason.as_str() {
        RowStore::NO_ROOM => Code::Overloaded,
        reason if reason.starts_with(RowStore::READ_FAILED) => Code::Unavailable,
        _ => Code::Damaged,
    };
    Error::new(code, format!("the view cannot be read on this node: {reason}")).with_hint("Try another node.")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The outcome of a read that takes a minute, if no replica is ready during these `seconds` of it.
    async fn read_with_outage(seconds: std::ops::Range<u64>) -> Result<()> {
        let began = Instant::now();
        let read = async {
            tokio::time::sleep(Duration::from_mins(1)).await;
            Ok(())
        };
        unless_unready(|| !seconds.contains(&began.elapsed().as_secs()), read).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_read_outlasts_a_short_outage_whenever_that_comes() {
        for start in 0..20 {
            assert_eq!(read_with_outage(start..start + 4).await, Ok(()));
            assert_eq!(read_with_outage(start..start + 6).await, Err(no_replica()));
        }
    }
}
