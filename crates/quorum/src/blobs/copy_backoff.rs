//! Keeps a store whose disk takes no writes from fetching blobs that it could not keep.
//!
//! Invariant: after a failed write, one blob at a time is fetched, ever less often, until a write succeeds. That holds
//! however often a repair is asked for, since the other stores' disks are the ones that every acknowledgement waits for.

use std::time::Duration;

use bytes::Bytes;
use deltaflow_model::{Error, Result};
use tokio::sync::Mutex;
use tokio::time::Instant;

const FIRST_PAUSE: Duration = Duration::from_millis(200);
/// A disk that has been mended is found out within this time, and one that has not costs a few megabytes a second.
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

/// The latest failure to write a copy, unless a later trial has succeeded.
#[derive(Default)]
pub(super) struct CopyBackoff(Mutex<Option<FailedCopy>>);

struct FailedCopy {
    error: Error,
    at: Instant,
    pause: Duration,
}

impl CopyBackoff {
    /// Writes the blob that `fetch` gives, if it gives one. During a pause it fails at once, as the last write did.
    pub(super) async fn copy<F: Future<Output = Result<()>>>(
        &self,
        fetch: impl Future<Output = Result<Option<Bytes>>>,
        write: impl FnOnce(Bytes) -> F,
    ) -> Result<()> {
        // A trial keeps the lock, so that the other copies wait for its outcome.
        let trial = Some(self.0.lock().await).filter(|failed| failed.is_some());
        let pause = match trial.as_deref() {
            Some(Some(failed)) if failed.at.elapsed() < failed.pause => return Err(failed.error.clone()),
            Some(Some(failed)) => LONGEST_PAUSE.min(2 * failed.pause),
            _ => FIRST_PAUSE,
        };
        let Some(bytes) = fetch.await? else { return Ok(()) };
        let outcome = write(bytes).await;
        let failure = outcome.clone().err().map(|error| FailedCopy { error, at: Instant::now(), pause });
        match (trial, failure) {
            (Some(mut failed), failure) => *failed = failure,
            (None, Some(failure)) => _ = self.0.lock().await.get_or_insert(failure),
            (None, None) => {}
        }
        outcome
    }
}
