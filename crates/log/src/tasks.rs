//! Helpers for spawning tasks and for running blocking work.

use std::cell::Cell;
use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;
use std::time::Duration;

use tokio::runtime::{Builder, Handle, Runtime, RuntimeFlavor};
use tokio_util::task::AbortOnDropHandle;

/// A task that is aborted when its handle is dropped.
pub(crate) type Task<T = ()> = AbortOnDropHandle<T>;

pub(crate) fn spawn<T: Send + 'static>(future: impl Future<Output = T> + Send + 'static) -> Task<T> {
    AbortOnDropHandle::new(tokio::spawn(future))
}

/// Runs a task, and those that it spawns, on a thread apart from those that serve ticks. Sending a blob means copying
/// it and computing its checksum, once for each store, and a tick that waited behind that would be overdue.
///
/// Only tests use a single-threaded runtime. There the task stays on that runtime, so that a simulation replays
/// exactly.
pub(crate) fn spawn_apart(future: impl Future<Output = ()> + Send + 'static) -> Task {
    /// How long an idle blocking thread lives. Such threads take jobs in rotation, so with a long timeout all the
    /// threads that one burst started would stay.
    const SPARE_THREAD_LINGERS: Duration = Duration::from_millis(250);
    // This runtime is never shut down, since a connection that the task opened may have come to be shared with other
    // tasks.
    static APART: LazyLock<Runtime> = LazyLock::new(|| {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(1).thread_name("compaction").thread_keep_alive(SPARE_THREAD_LINGERS).enable_all();
        builder.build().expect("the system lets a process start one more thread")
    });
    if Handle::current().runtime_flavor() == RuntimeFlavor::CurrentThread {
        return spawn(future);
    }
    AbortOnDropHandle::new(APART.spawn(future))
}

thread_local! {
    /// Whether this thread runs on a simulated clock, as this crate's unit tests do.
    static IS_SIMULATED: Cell<bool> = const { Cell::new(cfg!(test)) };
}

/// Has [`offload`] run this thread's work in place, so that a simulation replays exactly.
pub fn simulate_on_this_thread() {
    IS_SIMULATED.set(true);
}

/// Runs work that computes or blocks for long, away from the threads that serve sockets.
pub async fn offload<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    if IS_SIMULATED.get() {
        return work();
    }
    joined(tokio::task::spawn_blocking(work).await).await
}

/// Unwraps a task's result, and propagates its panic. If the runtime is shutting down, this never returns.
pub(crate) async fn joined<T>(outcome: Result<T, tokio::task::JoinError>) -> T {
    match outcome {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        Err(_cancelled) => std::future::pending().await,
    }
}

/// A random id that distinguishes one run of a writer, a sequencer or a replica from every other.
pub(crate) fn unique_id() -> u64 {
    RandomState::new().hash_one(())
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[tokio::test]
    async fn blocking_work_leaves_a_single_threaded_runtime_free() {
        let own_thread = || thread::current().id();
        IS_SIMULATED.set(false);
        assert_ne!(offload(own_thread).await, own_thread());
        simulate_on_this_thread();
        assert_eq!(offload(own_thread).await, own_thread());
    }
}
