//! Brings every blob back to three intact copies. Each store fetches what it should hold and doesn't.
//!
//! A store that missed a deletion will spread the blob again. That costs space only until the log's next sweep.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_log::BlobName;
use deltaflow_model::{Code, Result};
use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};

use super::store::Doubts;
use super::{Store, homes};

const REPAIR_EVERY: Duration = Duration::from_secs(10);
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// Most blobs are small segments, whose cost is the wait for two syncs.
const COPIES_AT_ONCE: usize = 32;
const READS_AT_ONCE: usize = 8;
const SCRUB_EVERY: Duration = Duration::from_secs(600);
const SCRUB_BYTES_PER_S: f64 = 10e6;

impl Store {
    /// Succeeds if this store now holds, intact, its share of all that every other store held when the call began.
    ///
    /// A file that was damaged while the store was down looks like any other, so this waits until all have been read.
    pub async fn repair(self: &Arc<Self>) -> Result<()> {
        self.scrubbed.wait().await;
        self.copy_what_is_lacking().await
    }

    async fn copy_what_is_lacking(self: &Arc<Self>) -> Result<()> {
        let _alone = self.repairing.lock().await;
        let doubts = *self.doubts.borrow();
        let others = (0..self.peers.len()).filter(|&peer| peer != self.number);
        let listings = join_all(others.map(async |peer| (peer, self.peers.names_on(peer, "").await))).await;

        // What the reachable peers hold is copied even while another is down, which is when it matters most.
        let mut outcome = Ok(());
        let mut holders = BTreeMap::<BlobName, Vec<usize>>::new();
        for (peer, listing) in listings {
            match listing {
                Ok(names) => self.lacking(names).for_each(|name| holders.entry(name).or_default().push(peer)),
                Err(error) => outcome = Err(error),
            }
        }
        let wanted = holders.len();
        let copies = stream::iter(holders).map(|(name, holders)| self.copy(name, holders));
        let outcome = copies.buffer_unordered(COPIES_AT_ONCE).fold(outcome, async |all, one| all.and(one)).await;

        if outcome.is_ok() && doubts.remain() {
            self.doubts.send_modify(|now| now.settled = doubts.raised);
            tracing::info!("caught up with the other stores, by copying {wanted} blobs");
        }
        outcome
    }

    pub(super) async fn keep_repairing(self: &Arc<Self>) {
        loop {
            if let Err(error) = self.copy_what_is_lacking().await {
                tracing::debug!("repair is incomplete: {error}");
            }
            sleep(RETRY_AFTER).await;
            timeout(REPAIR_EVERY, self.doubts.subscribe().wait_for(Doubts::remain)).await.ok();
        }
    }

    /// Reads everything at once, and then again and again slowly, to find a rotten copy while the others are good.
    pub(super) async fn keep_scrubbing(&self) {
        let names = self.inventory.lock().clone();
        stream::iter(names)
            .for_each_concurrent(READS_AT_ONCE, |name| async move { drop(self.read(&name).await) })
            .await;
        self.scrubbed.set(()).ok();
        loop {
            sleep(SCRUB_EVERY).await;
            let names = self.inventory.lock().clone();
            for name in names {
                if let Ok(Some(bytes)) = self.read(&name).await {
                    sleep(Duration::from_secs_f64(bytes.len() as f64 / SCRUB_BYTES_PER_S)).await;
                }
            }
        }
    }

    fn lacking(&self, names: Vec<BlobName>) -> impl Iterator<Item = BlobName> {
        names.into_iter().filter(|name| {
            !self.inventory.lock().contains(name) && homes(name, self.peers.len()).any(|home| home == self.number)
        })
    }

    async fn copy(self: &Arc<Self>, name: BlobName, holders: Vec<usize>) -> Result<()> {
        let mut outcome = Ok(());
        for holder in holders {
            match self.peers.read_from(holder, &name).await {
                Ok(Some(bytes)) => return self.write(name, bytes).await,
                // It was deleted since it was listed, or this copy is of no use to anyone.
                Ok(None) => {}
                Err(error) if error.code == Code::Damaged => {}
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }
}
