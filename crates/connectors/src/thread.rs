//! Keeps a value on a thread of its own.
//!
//! The Kafka client's calls may block for many seconds, and so may dropping it. On the runtime's few threads for blocking
//! work, a broker's outage would hold up every client's batches.

use std::sync::mpsc;
use std::thread;

use deltaflow_model::{Code, Error, Result};
use tokio::sync::oneshot;

type Job<T> = Box<dyn FnOnce(&mut T) + Send>;

/// Dropping this drops the value, once the call that is running has returned.
pub(crate) struct DedicatedThread<T>(mpsc::Sender<Job<T>>);

impl<T: 'static> DedicatedThread<T> {
    pub(crate) async fn start(name: &'static str, make: impl FnOnce() -> Result<T> + Send + 'static) -> Result<Self> {
        let ((jobs, queue), (tell, made)) = (mpsc::channel::<Job<T>>(), oneshot::channel());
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
