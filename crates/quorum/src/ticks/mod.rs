//! Ticks in a cluster: etcd chooses them, and three witnesses remember them.
//!
//! etcd alone can forget. If a member returns with an old disk while a second lags and the third is down, the two
//! elect a leader with a shortened log. So a tick that has won its index in etcd is offered to the witnesses, each of
//! which keeps the first tick it is offered for an index.
//!
//! Invariant: a tick *stands*, which means that it is committed, once two witnesses hold it at the same time, and no
//! reader sees it before then. A conflicting tick that etcd accepts after forgetting cannot get two witnesses. See
//! `journal/etcd-forgets.md`.

pub(crate) mod chain;
mod kept_time;
mod ledger;
pub(crate) mod ledger_file;
pub(crate) mod protocol;
mod rounds;
mod voucher;
mod witness;
mod witnesses;

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use deltaflow_log::{Appended, TickIndex, TickStore};
use deltaflow_model::{Code, Error, Result};
use deltaflow_wire::verify;
use tokio::time::timeout;

pub use witness::Witness;
pub use witnesses::Witnesses;

use crate::ClusterLayout;
use crate::etcd::{Etcd, EtcdHead, Swap};

/// The time after which an append is reported as in doubt. Several of etcd's elections fit in it.
const APPEND_TIMEOUT: Duration = Duration::from_secs(2);

/// The tick store of a cluster.
pub struct Ticks {
    etcd: Etcd,
    witnesses: Witnesses,
}

impl Ticks {
    /// Creates the store. Reads use only the witnesses, while appends and trims also use etcd.
    pub fn new(etcd: Etcd, witnesses: Witnesses) -> Self {
        Self { etcd, witnesses }
    }

    /// Proposes `ours` at `index`, and returns the tick that stands there, which differs if another sequencer came
    /// first. Returns `None` if that tick has been trimmed.
    async fn settle(&self, index: TickIndex, ours: &Bytes) -> Result<Option<Bytes>> {
        // Nobody catches up from a witness whose place is vacant. So when its place falls vacant, it must not have the only
        // other copy of a tick.
        if let Some(vacant) = ClusterLayout::of_tick(ours).and_then(|layout| layout.vacant_witness())
            && self.witnesses.layout().get().vacant_witness().is_none()
        {
            self.witnesses.await_others(vacant, index - 1).await?;
        }
        let mut expected = EtcdHead::at(index);
        loop {
            let Swap { tick, head } = self.etcd.swap(&expected, index, ours).await?;
            let is_sound =
                |chosen: &Bytes| head.index() > Some(index) && verify(chosen).is_ok() == verify(ours).is_ok();
            // Offer the chosen tick even if it is another sequencer's, which may have died before it could do so.
            if let Some(chosen) = tick.filter(is_sound) {
                break self.witnesses.offer(index, chosen);
            }
            // The tick has been trimmed, or etcd has forgotten, or the member's data is damaged. etcd's head is moved only
            // to the end of the ticks that stand. If that has it choose twice, the witnesses keep one tick.
            let is_taken = head.index().is_none_or(|head| head >= index) && self.witnesses.head().await? > index;
            if is_taken || index > 0 && self.witnesses.read(index - 1).await.is_err() {
                break;
            }
            self.check_none_lost(index, &head).await?;
            match head.index().filter(|&shortened| shortened < index) {
                Some(shortened) => {
                    tracing::error!("etcd has forgotten ticks {shortened} to {}; the witnesses have not", index - 1);
                }
                None => tracing::error!("a member of etcd has damaged data at tick {index}, which is being put right"),
            }
            expected = head;
        }
        Ok(self.witnesses.read(index).await.ok().and_then(|ticks| ticks.into_iter().next()))
    }

    /// Stops the log and fails, if etcd's last ticks prove that the witnesses have lost the one at `index`. A tick's link
    /// shows that the one before it has stood, which a damaged `head` alone would not.
    async fn check_none_lost(&self, index: TickIndex, head: &EtcdHead) -> Result<()> {
        if let Some(stood) = head.index().and_then(|head| head.checked_sub(2)).filter(|&stood| stood >= index)
            && let [tick, next, ..] = &self.etcd.ticks_from(stood).await?[..]
            && let Some(link) = chain::ChainLink::of(next).filter(|_| chain::may_follow(tick, next))
            && self.witnesses.head().await? <= stood
        {
            self.witnesses.report_loss(Some(link.log)).await;
            return Err(Error::new(Code::Damaged, format!("the witnesses have lost ticks {index} to {stood}")));
        }
        Ok(())
    }
}

#[async_trait]
impl TickStore for Ticks {
    async fn append(&self, index: TickIndex, tick: Bytes) -> Result<Appended> {
        Ok(match timeout(APPEND_TIMEOUT, self.settle(index, &tick)).await {
            Ok(Ok(Some(standing))) if standing == tick => Appended::Won,
            Ok(Ok(_)) => Appended::Lost,
            Ok(Err(error)) => {
                tracing::warn!("tick {index} is in doubt: {error}");
                Appended::InDoubt
            }
            Err(_) => Appended::InDoubt,
        })
    }

    async fn read(&self, from: TickIndex) -> Result<Vec<Bytes>> {
        self.witnesses.read(from).await
    }

    async fn head(&self) -> Result<TickIndex> {
        self.witnesses.head().await
    }

    async fn trim(&self, before: TickIndex) -> Result<()> {
        self.witnesses.trim(before).await?;
        self.etcd.trim(before).await
    }

    async fn report_loss(&self, lost: Option<Bytes>) -> Result<()> {
        self.witnesses.report_loss(lost.and_then(|tick| chain::ChainLink::of(&tick)).map(|link| link.log)).await;
        Ok(())
    }
}
