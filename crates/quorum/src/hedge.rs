//! Asks a second server before the first is known to have failed, since a paused one fails only much later.

use std::time::Duration;

use futures::stream::{self, FuturesUnordered};
use futures::{Stream, StreamExt};
use tokio::time::timeout;

/// Yields outcomes as they come. Another attempt starts whenever one is asked for, and again after each `delay`.
pub(crate) fn hedged<F: Future>(attempts: impl Iterator<Item = F>, delay: Duration) -> impl Stream<Item = F::Output> {
    stream::unfold((attempts, FuturesUnordered::new()), move |(mut attempts, mut running)| async move {
        loop {
            running.extend(attempts.next());
            if let Ok(outcome) = timeout(delay, running.next()).await {
                return Some((outcome?, (attempts, running)));
            }
        }
    })
}
