//! Keeps a value, such as the client of an external system, on a thread of its own.
//!
//! Calls to such a client may block for many seconds, and so may dropping it. If they ran on the runtime's few threads
//! for blocking work, an outage of that system would hold up the batches of all our own clients.

use std::sync::mpsc;
use std::thread;

use deltaflow_cluster::unreadable;
use deltaflow_model::containment::contain;
use deltaflow_model::{Code, Error, Result};
use tokio::sync::oneshot;

type Job<T> = Box<dyn FnOnce(&mut T) + Send>;

/// A handle on a value that lives on its own thread. Dropping the handle drops the value, once any running call has
/// returned.
pub(crate) struct DedicatedThread<T>(mpsc::Sender<Job<T>>);

impl<T: 'static> DedicatedThread<T> {
    /// Starts a thread called `name`, and makes the value on it.
    pub(crate) async fn start(name: &'static str, make: impl FnOnce() -> Result<T> + Send + 'static) -> Result<Self> {
        let (jobs, queue) = mpsc::channel::<Job<T>>();
        let (tell, made) = oneshot::channel();
        let work = move || match make() {
            Ok(mut value) => {
                _ = tell.send(Ok(()));
                queue.into_iter().for_each(|job| job(&mut value));
            }
            Err(error) => _ = tell.send(Err(error)),
        };
        thread::Builder::new().name(name.into()).spawn(work).map_err(no_thread)?;
        made.await.map_err(no_thread)?.map(|()| Self(jobs))
    }

    /// Runs `work` on the value's thread, and waits for the result without blocking.
    pub(crate) async fn call<R: Send + 'static>(
        &self,
        work: impl FnOnce(&mut T) -> Result<R> + Send + 'static,
    ) -> Result<R> {
        let (tell, done) = oneshot::channel();
        self.0.send(Box::new(move |value| _ = tell.send(work(value)))).map_err(no_thread)?;
        done.await.map_err(no_thread)?
    }
}

fn no_thread(why: impl ToString) -> Error {
    Error::new(Code::Unavailable, format!("there is no thread for the connector's client: {}", why.to_string()))
}

/// Runs work that takes long, or that reads rows from the disk, off the async threads.
pub(crate) async fn offload<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    let outcome = tokio::task::spawn_blocking(|| contain(work)).await;
    outcome.unwrap_or_else(|failure| Err(failure.to_string())).map_err(unreadable)
}
