//! Runs work on other tasks and threads. A panic in that work is as fatal as it would have been in the caller.

use std::io::Write;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use deltaflow_model::Error;
use deltaflow_model::containment::describe;
use tokio::sync::{oneshot, watch};
use tokio_util::task::AbortOnDropHandle;

/// A task that runs until it fails, or until this handle is dropped.
pub(crate) struct BackgroundTask {
    failure: watch::Receiver<Option<Error>>,
    _running: AbortOnDropHandle<()>,
}

impl BackgroundTask {
    pub(crate) fn spawn(work: impl Future<Output = Error> + Send + 'static) -> Self {
        let (fail, failure) = watch::channel(None);
        let running = tokio::spawn(async move { drop(fail.send_replace(Some(work.await))) });
        Self { failure, _running: AbortOnDropHandle::new(running) }
    }

    pub(crate) async fn failed(&self) -> Error {
        let mut failure = self.failure.clone();
        let failure = failure.wait_for(Option::is_some).await.ok().and_then(|failure| failure.clone());
        failure.expect("the task panicked")
    }
}

/// Runs occasional `work` on a new thread, whose heap is freed when it exits. On the runtime's thread pool, each thread
/// would in turn retain the memory that a checkpoint had used.
pub(crate) async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let (finish, finished) = oneshot::channel();
    spawn_critical("background", move || drop(finish.send(work())));
    finished.await.expect("a panic would have ended the process")
}

/// Runs `work` on the runtime's blocking pool if it `is_heavy`, and otherwise in place. This suits frequent work that
/// is usually small. If the runtime is shutting down, the future may never resolve.
pub(crate) async fn blocking_if<T: Send + 'static>(is_heavy: bool, work: impl FnOnce() -> T + Send + 'static) -> T {
    if !is_heavy {
        return work();
    }
    match tokio::task::spawn_blocking(work).await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(done) => done,
        Err(Ok(panic)) => resume_unwind(panic),
        Err(Err(_cancelled)) => std::future::pending().await,
    }
}

/// Starts a thread that aborts the process if it panics, since without the thread the process would look healthy and
/// answer nothing.
pub(crate) fn spawn_critical(name: &str, work: impl FnOnce() + Send + 'static) {
    let run = move || {
        if let Err(failure) = catch_unwind(AssertUnwindSafe(work)) {
            // Only a real panic has been printed, and the failure of a disk is none.
            writeln!(std::io::stderr(), "error: a critical thread has failed: {}", describe(&*failure)).ok();
            std::process::abort();
        }
    };
    std::thread::Builder::new().name(name.into()).spawn(run).expect("the system can start a thread");
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;

    use deltaflow_model::containment::escalate;

    use super::*;

    #[test]
    fn a_critical_thread_says_why_it_ends_the_process() {
        const IS_CHILD: &str = "DELTAFLOW_TEST_FAILS_A_CRITICAL_THREAD";
        const SIGABRT: i32 = 6;
        if std::env::var_os(IS_CHILD).is_some() {
            spawn_critical("background", || escalate("the disk failed"));
            return std::thread::sleep(std::time::Duration::from_secs(120));
        }
        let scratch = tempfile::tempdir().unwrap();
        let mut child = Command::new(std::env::current_exe().unwrap());
        child.arg("a_critical_thread_says_why_it_ends_the_process").env(IS_CHILD, "1").current_dir(&scratch);
        let output = child.output().unwrap();
        assert_eq!(output.status.signal(), Some(SIGABRT));
        assert!(String::from_utf8_lossy(&output.stderr).contains("the disk failed"), "{output:?}");
    }
}
