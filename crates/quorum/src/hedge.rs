//! Hedged requests: asks a second server before the first is known to have failed, since a paused server fails only
//! much later.

use std::time::Duration;

use futures::stream::{self, FuturesUnordered};
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

/// The shortest delay before hedging. A healthy store returns a segment in a millisecond or two.
const MIN_DELAY: Duration = Duration::from_millis(25);
const MAX_DELAY: Duration = Duration::from_millis(500);

/// Adapts the hedging delay to recent latencies. If all servers are slow they are overloaded, and sending each request
/// to all of them would make that worse.
#[derive(Default)]
pub(crate) struct Hedging {
    /// A moving average of the latency of successful attempts.
    usual: Mutex<Duration>,
}

impl Hedging {
    pub(crate) fn delay(&self) -> Duration {
        (*self.usual.lock() * 3).clamp(MIN_DELAY, MAX_DELAY)
    }

    /// Runs `attempt` and records its latency. Only successes count, so one stuck server does not lengthen the delay.
    pub(crate) async fn time<T, E>(&self, attempt: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        let began = Instant::now();
        let outcome = attempt.await?;
        let mut usual = self.usual.lock();
        *usual = (*usual * 15 + began.elapsed().min(MAX_DELAY)) / 16;
        Ok(outcome)
    }
}

/// Yields the outcomes of `attempts` as they finish. The next attempt starts whenever the caller asks for another
/// outcome, and after each `delay` without one.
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
