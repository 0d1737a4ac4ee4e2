//! Reads the head of the log, with one read for all the callers that are waiting.
//!
//! Invariant: no caller gets the result of a read that began before it asked. Callers that arrive during a read share
//! the next one.
//!
//! Invariant: after an upgrade, only the caller that binds the definitions again gets a head from before that. Gateways
//! and replicas begin from a head, so they never serve or compute a view in an earlier release's form.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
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
    followed: watch::Receiver<Position>,
    /// No position from this tick on needs rebinding, so the catalog need not be searched at every read.
    rebound_from: AtomicU64,
    _reader: Task,
}

impl Head {
    /// `followed` is how far this process has read the log.
    pub(super) fn start(ticks: Arc<dyn TickStore>, followed: watch::Receiver<Position>) -> Self {
        let (askers, mut queue) = mpsc::channel::<oneshot::Sender<_>>(MAX_WAITING);
        let mut awaited = followed.clone();
        let reader = spawn(async move {
            let mut waiting = Vec::new();
            while queue.recv_many(&mut waiting, MAX_WAITING).await > 0 {
                let head = within(ROUND_LIMIT, reach_head(&*ticks, &mut awaited)).await;
                waiting.drain(..).for_each(|asker| drop(asker.send(head.clone())));
            }
        });
        Self { askers, followed, rebound_from: AtomicU64::new(u64::MAX), _reader: reader }
    }

    pub(super) async fn read(&self) -> Result<Position> {
        let head = self.read_as_stored().await?;
        if head.next >= self.rebound_from.load(Ordering::Relaxed) {
            return Ok(head);
        }
        let head = if head.catalog.needs_rebinding() { self.after_rebinding().await? } else { head };
        self.rebound_from.fetch_min(head.next, Ordering::Relaxed);
        Ok(head)
    }

    async fn after_rebinding(&self) -> Result<Position> {
        let mut followed = self.followed.clone();
        match timeout(SILENCE_LIMIT, followed.wait_for(|position| !position.catalog.needs_rebinding())).await {
            Ok(Ok(position)) => Ok(position.clone()),
            _ => Err(Error::new(Code::Unavailable, "the views are being prepared for the new release")
                .with_hint("Try again. A gateway does this once, at the first start after an upgrade.")),
        }
    }

    pub(super) async fn read_as_stored(&self) -> Result<Position> {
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

pub(super) fn out_of_touch() -> Error {
    Error::new(Code::Unavailable, "this node cannot reach the log, so whatever it knows may be out of date")
        .with_hint("Try again, or try another node.")
}
