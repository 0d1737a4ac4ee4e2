//! What the shells need from the runtime.

use std::hash::{BuildHasher, RandomState};

use tokio::runtime::{Handle, RuntimeFlavor};
use tokio_util::task::AbortOnDropHandle;

/// Ends when dropped.
pub(crate) type Task<T = ()> = AbortOnDropHandle<T>;

pub(crate) fn spawn<T: Send + 'static>(future: impl Future<Output = T> + Send + 'static) -> Task<T> {
    AbortOnDropHandle::new(tokio::spawn(future))
}

/// Runs work that computes or blocks for long, away from the threads that serve sockets.
///
/// A single-threaded runtime is a test's, which runs it in place so that a simulation replays exactly.
pub async fn offload<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    if Handle::current().runtime_flavor() == RuntimeFlavor::CurrentThread {
        return work();
    }
    joined(tokio::task::spawn_blocking(work).await).await
}

/// A task's result. Its panic becomes ours, and if the runtime is shutting down, so are we.
pub(crate) async fn joined<T>(outcome: Result<T, tokio::task::JoinError>) -> T {
    match outcome {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        Err(_cancelled) => std::future::pending().await,
    }
}

/// Tells one run of a writer, a sequencer or a cell from every other.
pub(crate) fn unique_id() -> u64 {
    RandomState::new().hash_one(())
}
