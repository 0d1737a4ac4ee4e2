//! Asks a second server before the first is known to have failed, since a paused one fails only much later.

use std::time::Duration;

use futures::stream::{self, FuturesUnordered};
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

/// A healthy store returns a segment in a millisecond or two.
const MIN_DELAY: Duration = Duration::from_millis(25);
const MAX_DELAY: Duration = Duration::from_millis(500);

/// How long to wait before asking another server. When they are all slow, it is from too much asking, and asking each of
/// them everything would make that worse.
#[derive(Default)]
pub(crate) struct Hedging {
    usual: Mutex<Duration>,
}

impl Hedging {
    pub(crate) fn delay(&self) -> Duration {
        (*self.usual.lock() * 3).clamp(MIN_DELAY, MAX_DELAY)
    }

    /// Only attempts that succeed are counted, so one server that is stuck doesn't lengthen the delay.
    pub(crate) async fn time<T, E>(&self, attempt: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        let (began, outcome) = (Instant::now(), attempt.await?);
        let mut usual = self.usual.lock();
        *usual = (*usual * 15 + began.elapsed().min(MAX_DELAY)) / 16;
        Ok(outcome)
    }
}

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
