//! Repeats calls to a store that cannot be reached, or that refuses them for now.
//!
//! Invariant: no call is repeated for long without a warning that names the store's answer.

use std::sync::Mutex;
use std::time::Duration;

use deltaflow_model::{Code, Error, Result};
use tokio::time::{Instant, sleep};

pub(crate) const RETRY_AFTER: Duration = Duration::from_millis(20);
/// A call that has failed for this long is logged. An election or the restart of a node takes less. It is also the least time
/// between two such warnings of a process, in which hundreds of calls may be waiting.
const WARN_AFTER: Duration = Duration::from_secs(10);

/// The failures of one call so far.
#[derive(Default)]
pub(crate) struct Retries {
    first_failed_at: Option<Instant>,
}

impl Retries {
    /// Notes a temporary `error`, and returns how long the call has been failing.
    pub(crate) fn note(&mut self, error: &Error) -> Duration {
        static WARNED_AT: Mutex<Option<std::time::Instant>> = Mutex::new(None);
        let failing_for = self.first_failed_at.get_or_insert_with(Instant::now).elapsed();
        tracing::debug!("trying again: {error}");
        if failing_for >= WARN_AFTER {
            let mut warned_at = WARNED_AT.lock().expect("nothing panics while holding this lock");
            if warned_at.is_none_or(|at| at.elapsed() >= WARN_AFTER) {
                *warned_at = Some(std::time::Instant::now());
                tracing::warn!("still trying after {failing_for:.0?}: {error}");
            }
        }
        failing_for
    }
}

/// Repeats `attempt` until it succeeds or fails with an error that is not temporary.
pub(crate) async fn retry_while_unavailable<T, F: Future<Output = Result<T>>>(attempt: impl Fn() -> F) -> Result<T> {
    retry_for(Duration::MAX, RETRY_AFTER, attempt).await
}

/// The same, with this `pause` between attempts. Once they have failed for the `timeout`, the last error is returned as
/// [`Code::Cancelled`], so that no caller tries again.
pub(crate) async fn retry_for<T, F: Future<Output = Result<T>>>(
    timeout: Duration,
    pause: Duration,
    attempt: impl Fn() -> F,
) -> Result<T> {
    let mut retries = Retries::default();
    loop {
        match attempt().await {
            Err(error) if is_temporary(&error) && retries.note(&error) >= timeout => {
                return Err(Error::new(Code::Cancelled, format!("gave up after {timeout:?}: {error}")));
            }
            Err(error) if is_temporary(&error) => sleep(pause).await,
            outcome => return outcome,
        }
    }
}

pub(crate) fn is_temporary(error: &Error) -> bool {
    matches!(error.code, Code::Unavailable | Code::Overloaded)
}
