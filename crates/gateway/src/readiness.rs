//! Finds out whether this gateway can answer reads and take input.
//!
//! A gateway that is not ready refuses nothing on that account. It only advises clients and operators to prefer another.

use std::time::Duration;

use deltaflow_cluster::no_replica;
use deltaflow_model::{Code, Error, Result};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Gateway;

/// How long a check waits for the head of the log. A slower node is of no use to a client.
const HEAD_WITHIN: Duration = Duration::from_secs(1);
/// The outcome of a trial write is reused for this long, since anyone may ask whether a gateway is ready.
const TRIAL_VALID_FOR: Duration = Duration::from_secs(1);

/// The latest trial write, which all checks share. It resolves to the time at which it ended, and its outcome.
#[derive(Default)]
pub(crate) struct LatestTrial(Mutex<Option<TrialWrite>>);

type TrialWrite = Shared<BoxFuture<'static, (Instant, Result<()>)>>;

impl Gateway {
    /// Succeeds if the gateway could take input and answer for every view now, and otherwise returns the reason.
    pub async fn ready(&self) -> Result<()> {
        self.can_read().await?;
        self.has_every_view()?;
        self.can_write().await
    }

    /// Like [`Self::ready`], but a full log does not count. That is no fault of this node's, and the commands that
    /// start a cluster must return so that the operator can drop a table.
    pub async fn caught_up(&self) -> Result<()> {
        self.ready().await.or_else(|error| if error.code == Code::DiskFull { Ok(()) } else { Err(error) })
    }

    /// Succeeds if the gateway reaches the log, and replicas that have caught up with it.
    pub async fn can_read(&self) -> Result<()> {
        if !self.replicas.is_ready() {
            return Err(no_replica());
        }
        let head = tokio::time::timeout(HEAD_WITHIN, self.writer.head()).await;
        head.unwrap_or_else(|_| Err(Error::new(Code::Unavailable, "this node cannot reach the log"))).map(|_| ())
    }

    /// Succeeds if the gateway is ready, or if it can read and no other is ready. A load balancer that goes by this keeps
    /// reads and `DROP` possible while no gateway takes input.
    pub(crate) async fn ready_or_last_resort(&self) -> Result<()> {
        self.can_read().await?;
        let Err(reason) = self.ready().await else { return Ok(()) };
        if self.is_another_gateway_ready().await { Err(reason) } else { Ok(()) }
    }

    /// Fails if a view has stopped on this node alone. Live queries do not count, since any role may start them.
    fn has_every_view(&self) -> Result<()> {
        let catalog = self.writer.latest().catalog;
        let mut missing = self.replicas.missing_views().into_iter();
        let named = missing.find_map(|(id, reason)| {
            Some((catalog.view(id).filter(|_| !catalog.live_queries().contains_key(&id))?, reason))
        });
        // Anyone may see the error, so it gives the view's number and not its name.
        named.map_or(Ok(()), |(view, reason)| {
            Err(Error::new(Code::Unavailable, format!("this node cannot serve view {}: {reason}", view.id.0)))
        })
    }

    async fn can_write(&self) -> Result<()> {
        let trial = {
            let mut latest = self.latest_trial.0.lock();
            let is_old = |(ended, _): (Instant, _)| ended.elapsed() > TRIAL_VALID_FOR;
            latest.take_if(|trial| trial.clone().now_or_never().is_some_and(is_old));
            latest.get_or_insert_with(|| self.begin_trial()).clone()
        };
        trial.await.1
    }

    /// The trial is a task of its own, so that it ends although its callers may give up.
    fn begin_trial(&self) -> TrialWrite {
        let writer = self.writer.clone();
        let trial = async move {
            let outcome = writer.check_input().await;
            (Instant::now(), outcome)
        };
        let stopping = |_| (Instant::now(), Err(Error::new(Code::Unavailable, "this node is stopping")));
        tokio::spawn(trial).map(move |ended| ended.unwrap_or_else(stopping)).boxed().shared()
    }
}
