//! Helpers for everything that reads views from the replicas: queries, subscriptions and sinks.

use std::time::Duration;

use deltaflow_dataflow::RowStore;
use deltaflow_model::{Code, Error, Result};

use crate::Replicas;

/// How often a waiting read checks that some replica is ready. It outlasts a failover to another replica or a short restart.
const LIVENESS_CHECK_INTERVAL: Duration = Duration::from_secs(5);

impl Replicas {
    /// Awaits `wait`, and fails with [`no_replica`] if no replica is ready at one of the periodic checks.
    ///
    /// There is no overall timeout, because a view may take long to backfill and a query may take long to run.
    pub async fn while_live<T>(&self, wait: impl Future<Output = Result<T>>) -> Result<T> {
        let mut wait = std::pin::pin!(wait);
        loop {
            match tokio::time::timeout(LIVENESS_CHECK_INTERVAL, &mut wait).await {
                Ok(outcome) => return outcome,
                Err(_) if self.is_ready() => {}
                Err(_) => return Err(no_replica()),
            }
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
    let code = if reason == RowStore::NO_ROOM { Code::Overloaded } else { Code::Damaged };
    Error::new(code, format!("the view cannot be read on this node: {reason}")).with_hint("Try another node.")
}
