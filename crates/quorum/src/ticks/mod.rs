//! Ticks in a cluster: etcd chooses them, and three witnesses remember them.
//!
//! etcd alone can forget. If a member returns with an old disk while a second lags and the third is down, the two
//! elect a leader with a shortened log. So a tick that has won its index in etcd is offered to the witnesses, each of
//! which keeps the first tick it is offered for an index.
//!
//! Invariant: a tick stands once two witnesses hold it, and nobody is shown it before. A rival that etcd lets through
//! after forgetting can't gather two. See `journal/etcd-forgets.md`.

mod ledger;
pub(crate) mod ledger_file;
pub(crate) mod protocol;
mod witness;
mod witnesses;

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use deltaflow_log::{Appended, TickIndex, TickStore};
use deltaflow_model::Result;
use tokio::time::timeout;

pub use witness::Witness;
pub use witnesses::Witnesses;

use crate::etcd::{Etcd, Swap};

/// Several of etcd's elections fit in this.
const APPEND_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Ticks {
    etcd: Etcd,
    witnesses: Witnesses,
}

impl Ticks {
    /// Only appending and trimming talk to etcd.
    pub fn new(etcd: Etcd, witnesses: Witnesses) -> Self {
        Self { etcd, witnesses }
    }

    /// The tick that stands at `index`, which is `ours` unless another came first. `None` if it has been trimmed.
    async fn settle(&self, index: TickIndex, ours: &Bytes) -> Result<Option<Bytes>> {
        let mut head = index;
        loop {
            match self.etcd.swap(head, index, ours).await? {
                // Even if it is a rival's, we pass it on: the rival may have died before it could.
                Swap::Taken(Some(chosen)) => break self.witnesses.offer(index, chosen),
                Swap::Taken(None) => break,
                Swap::Behind(shortened) => {
                    // We skip etcd's head forward only over ticks that stand.
                    if self.witnesses.read(index - 1).await.is_err() {
                        break;
                    }
                    tracing::error!("etcd has forgotten ticks {shortened} to {}; the witnesses have not", index - 1);
                    head = shortened;
                }
            }
        }
        Ok(self.witnesses.read(index).await.ok().and_then(|ticks| ticks.into_iter().next()))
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
}
