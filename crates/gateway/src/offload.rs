//! Keeps long computations off the async threads, where each would delay every acknowledgement and every `complete`.

use tokio::sync::Semaphore;

/// Sorting or encoding this many rows takes about a millisecond.
pub(crate) const QUICK_ROWS: usize = 4096;

/// Limits the jobs that run at once, and so the cores and scratch memory that clients' requests can take from the
/// workers.
static PERMITS: Semaphore = Semaphore::const_new(8);
static UNTRUSTED_PERMITS: Semaphore = Semaphore::const_new(8);
static DECODING_PERMITS: Semaphore = Semaphore::const_new(8);
static SCANNING_PERMITS: Semaphore = Semaphore::const_new(8);

/// Does `work` on a thread that may block.
pub(crate) async fn offload<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    with_permit(&PERMITS, work).await
}

/// Like [`offload`], for work that a client could make run for ever. It has its own permits, so that it cannot block
/// other work.
pub(crate) async fn offload_untrusted<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    with_permit(&UNTRUSTED_PERMITS, work).await
}

/// Like [`offload`], for decoding input. It has its own permits, because decoding may take seconds and no read or
/// subscription should wait for that.
pub(crate) async fn offload_decoding<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    with_permit(&DECODING_PERMITS, work).await
}

/// Like [`offload`], for a limited role's pass over a view. It has its own permits, because that may take seconds.
pub(crate) async fn offload_scan<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    with_permit(&SCANNING_PERMITS, work).await
}

async fn with_permit<T: Send + 'static>(permits: &'static Semaphore, work: impl FnOnce() -> T + Send + 'static) -> T {
    let permit = permits.acquire().await.expect("the semaphore is never closed");
    match tokio::task::spawn_blocking(move || (work(), permit).0).await {
        Ok(done) => done,
        Err(failure) if failure.is_panic() => std::panic::resume_unwind(failure.into_panic()),
        // The runtime is shutting down, and is about to drop this task.
        Err(_) => std::future::pending().await,
    }
}

/// Offloads `work` only if it `is_long`, since waking another thread costs more than a small job does.
pub(crate) async fn offload_if<T: Send + 'static>(is_long: bool, work: impl FnOnce() -> T + Send + 'static) -> T {
    if is_long { offload(work).await } else { work() }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, RwLock};

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    #[expect(clippy::await_holding_lock, reason = "it is what keeps the work from ending")]
    async fn work_that_never_ends_holds_up_no_batch() {
        let gate = Arc::new(RwLock::new(()));
        let _shut = gate.write().unwrap();
        for _ in 0..100 {
            let gate = gate.clone();
            offload_untrusted(move || drop(gate.read())).now_or_never();
        }
        assert_eq!(offload(|| 1).await, 1);
    }
}
