//! Reads the head of the log, with one read for all the callers that are waiting.
//!
//! Invariant: no caller gets the result of a read that began before it asked. Callers that arrive during a read share
//! the next one.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_model::{Code, Error, Result};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::timeout;

use super::shell::SILENCE_LIMIT;
use crate::tasks::{Task, spawn};
use crate::{Position, TickStore};

const MAX_WAITING: usize = 4096;
/// A read that takes longer than this is abandoned, so that it doesn't delay the next.
const ROUND_LIMIT: Duration = Duration::from_secs(3);

pub(super) struct Head {
    askers: mpsc::Sender<oneshot::Sender<Result<Position>>>,
    _reader: Task,
}

impl Head {
    /// `followed` is how far this process has read the log.
    pub(super) fn start(ticks: Arc<dyn TickStore>, mut followed: watch::Receiver<Position>) -> Self {
        let (askers, mut queue) = mpsc::channel::<oneshot::Sender<_>>(MAX_WAITING);
        let reader = spawn(async move {
            let mut waiting = Vec::new();
            while queue.recv_many(&mut waiting, MAX_WAITING).await > 0 {
                let head = within(ROUND_LIMIT, reach_head(&*ticks, &mut followed)).await;
                waiting.drain(..).for_each(|asker| drop(asker.send(head.clone())));
            }
        });
        Self { askers, _reader: reader }
    }

    pub(super) async fn read(&self) -> Result<Position> {
        let (asker, answer) = oneshot::channel();
        let ask = async {
            self.askers.send(asker).await.map_err(|_| out_of_touch())?;
            answer.await.map_err(|_| out_of_touch())?
        };
        within(SILENCE_LIMIT, ask).await
    }
}

/// Waits until this process has followed the log to its current head. An empty log has no time yet, so this waits for
/// the first tick.
async fn reach_head(ticks: &dyn TickStore, followed: &mut watch::Receiver<Position>) -> Result<Position> {
    let head = ticks.head().await?.max(1);
    Ok(followed.wait_for(|position| position.next >= head).await.map_err(|_| out_of_touch())?.clone())
}

async fn within<T>(limit: Duration, attempt: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(limit, attempt).await.map_err(|_| out_of_touch())?
}

fn out_of_touch() -> Error {
    Error::new(Code::Unavailable, "this node cannot reach the log, so whatever it knows may be out of date")
        .with_hint("Try again, or try another node.")
}
