//! Learns where the log ends, once for all who are waiting.
//!
//! Invariant: nobody is given the result of a read that began before they asked. Those who come during one share the next.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_model::{Code, Error, Result};
use tokio::sync::{mpsc, oneshot};

use crate::tasks::{Task, spawn};
use crate::{TickIndex, TickStore};

const MAX_WAITING: usize = 4096;
/// A read that takes longer is abandoned, so that it doesn't hold up the next.
const READ_LIMIT: Duration = Duration::from_secs(2);

pub(super) struct Head {
    askers: mpsc::Sender<oneshot::Sender<Result<TickIndex>>>,
    _reader: Task,
}

impl Head {
    pub(super) fn start(ticks: Arc<dyn TickStore>) -> Self {
        let (askers, mut queue) = mpsc::channel::<oneshot::Sender<_>>(MAX_WAITING);
        let reader = spawn(async move {
            let mut waiting = Vec::new();
            while queue.recv_many(&mut waiting, MAX_WAITING).await > 0 {
                let head = tokio::time::timeout(READ_LIMIT, ticks.head()).await.unwrap_or_else(|_| Err(out_of_touch()));
                waiting.drain(..).for_each(|asker| drop(asker.send(head.clone())));
            }
        });
        Self { askers, _reader: reader }
    }

    pub(super) async fn read(&self) -> Result<TickIndex> {
        let (asker, answer) = oneshot::channel();
        self.askers.send(asker).await.map_err(|_| out_of_touch())?;
        answer.await.map_err(|_| out_of_touch())?
    }
}

pub(super) fn out_of_touch() -> Error {
    Error::new(Code::Unavailable, "this node cannot reach the log, so whatever it knows may be out of date")
        .with_hint("Try again, or try another node.")
}
