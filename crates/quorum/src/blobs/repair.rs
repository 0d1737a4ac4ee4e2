//! Restores every blob to three intact copies. Each store fetches the blobs that are assigned to it and that it lacks.
//!
//! A store learns what it should hold from two sources. The log names every blob that holds acknowledged data, whether
//! or not any store lists it. The other stores list the blobs that have been written and that no tick names yet. See
//! `journal/what-caught-up-means.md`.
//!
//! A store that missed a deletion will spread the blob again. That costs space only until the log's next sweep.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use deltaflow_log::{BlobName, BlobStore};
use deltaflow_model::{Code, Error, Result};
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};

use super::client::StoreSet;
use super::store::SuspectedLosses;
use super::{BlobRequest, QUORUM, Store, assigned_stores};
use crate::{ClusterLayout, unavailable};

const REPAIR_EVERY: Duration = Duration::from_secs(10);
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// The pause doubles up to this while repairs keep failing, since each has every other store list all its blobs.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(2);
/// How many blobs are copied concurrently. Most are small segments, whose cost is the wait for two syncs.
const COPIES_AT_ONCE: usize = 32;
const READS_AT_ONCE: usize = 8;
const SCRUB_EVERY: Duration = Duration::from_secs(600);
const SCRUB_BYTES_PER_S: f64 = 10e6;
/// The timeout for reading the log, which would otherwise wait out any outage. It exceeds two of the witnesses'
/// timeouts.
const LOG_TIMEOUT: Duration = Duration::from_secs(5);

/// How far the two long steps of catching up have got.
#[derive(Clone, Copy, Default)]
pub(super) struct RepairProgress {
    /// The files that were on the disk at the start, and that have yet to be read.
    to_check: usize,
    checked: usize,
    /// The blobs that the current repair has yet to fetch from the other stores.
    to_copy: usize,
    copied: usize,
}

impl Store {
    /// Succeeds if this store now holds, intact, its share of all that the log needed and all that every other store
    /// held when the call began.
    ///
    /// A file that was damaged while the store was down looks like any other, so this waits until all have been read.
    ///
    /// A store that is retiring has no share. It succeeds once every store that stays holds its own, so that it can go.
    pub async fn repair(self: &Arc<Self>) -> Result<()> {
        let peers = self.peers.current();
        if peers.layout.retiring_store != Some(self.number) {
            return self.repair_own_share().await;
        }
        self.repair_own_share().await?;
        let repair = async |store: usize| {
            let still_needed = |error: Error| unavailable(format!("store {store} may still need its copies: {error}"));
            peers.ask(store, &BlobRequest::Repair).await.map_err(still_needed)
        };
        try_join_all(peers.layout.active_stores().map(repair)).await.map(drop)
    }

    pub(super) async fn repair_own_share(self: &Arc<Self>) -> Result<()> {
        self.scrubbed.wait().await;
        self.repair_once().await
    }

    /// Says how far a [`repair`](Self::repair) has got, for an operator who is waiting for it.
    pub fn describe_progress(&self) -> String {
        match *self.progress.lock() {
            RepairProgress { to_copy: left @ 1.., copied, .. } => {
                format!("it has copied {copied} of {} files from the other stores", copied + left)
            }
            RepairProgress { to_check: left @ 1.., checked, .. } => {
                format!("it has checked {checked} of the {} files on its disk", checked + left)
            }
            _ => "it is comparing its files with the log and the other stores".into(),
        }
    }

    async fn repair_once(self: &Arc<Self>) -> Result<()> {
        let listed = self.copy_what_peers_list().await;
        // A bad copy is replaced even while another store is down.
        let readable = self.repair_unreadable().await;
        listed.and(readable)?;
        self.copy_what_the_log_needs().await
    }

    /// Copies the blobs that other stores list and this one lacks. If all goes well, this store has then caught up.
    async fn copy_what_peers_list(self: &Arc<Self>) -> Result<()> {
        let _alone = self.repairing.lock().await;
        let losses = *self.losses.borrow();
        let is_catching_up = self.caught_up_under().is_none();
        let peers = self.peers.current();
        let others = peers.layout.member_stores().filter(|&peer| peer != self.number);
        let listings = join_all(others.map(async |peer| (peer, peers.names_on(peer, "").await))).await;

        // The copy that this store has lost may have been assigned to it by an earlier layout, and the blob's new stores
        // may not have fetched theirs yet. So while it catches up, it also copies whatever has too few copies.
        let restores_any = is_catching_up && listings.iter().all(|(_, listing)| listing.is_ok());
        let is_wanted = |name: &BlobName| {
            if restores_any { !self.inventory.lock().contains(name) } else { self.lacks(name, &peers.layout) }
        };

        // What the reachable peers hold is copied even while another is down, which is when it matters most.
        let mut outcome = Ok(());
        let mut holders = BTreeMap::<BlobName, Vec<usize>>::new();
        for (peer, listing) in listings {
            match listing {
                Ok(names) => {
                    for name in names.into_iter().filter(is_wanted) {
                        holders.entry(name).or_default().push(peer);
                    }
                }
                Err(error) => outcome = Err(error),
            }
        }
        holders.retain(|name, holders| holders.len() < QUORUM || self.lacks(name, &peers.layout));
        let wanted = holders.len();
        self.note_progress(|progress| *progress = RepairProgress { to_copy: wanted, copied: 0, ..*progress });
        let mut copies = stream::iter(holders)
            .map(|(name, holders)| self.copy(&peers, name, holders))
            .buffer_unordered(COPIES_AT_ONCE);
        while let Some(copied) = copies.next().await {
            self.note_progress(|progress| {
                progress.to_copy -= 1;
                progress.copied += usize::from(copied.is_ok());
            });
            outcome = outcome.and(copied);
        }

        if outcome.is_ok() && (losses.remain() || losses.layout_version < peers.layout.version) {
            self.losses.send_modify(|now| {
                now.settled = losses.raised;
                now.layout_version = peers.layout.version;
            });
            tracing::info!("caught up with the other stores, by copying {wanted} blobs");
        }
        outcome
    }

    /// Copies the blobs that the log names and this store lacks, and fails if any is still missing afterwards.
    async fn copy_what_the_log_needs(self: &Arc<Self>) -> Result<()> {
        let failure = |name| async move { self.fetch(&name).await.err().map(|error| (name, error)) };
        let fetches = stream::iter(self.needed_and_lacking().await?).map(failure).buffer_unordered(COPIES_AT_ONCE);
        let mut failures: BTreeMap<BlobName, Error> = fetches.filter_map(std::future::ready).collect().await;
        if !failures.is_empty() {
            // A blob that was deleted since the log was read is no loss, so only a second look at the log can tell.
            let still_lacking = self.needed_and_lacking().await?;
            failures.retain(|name, _| still_lacking.contains(name));
        }
        let Some(first) = failures.values().next() else { return Ok(()) };
        let message = format!("it lacks {} of the files that the log needs: {}", failures.len(), first.message);
        Err(Error::new(first.code, message))
    }

    /// The blobs that the log names, that are assigned to this store, and that it does not have.
    async fn needed_and_lacking(&self) -> Result<BTreeSet<BlobName>> {
        let reading = async {
            let mut needed = self.needed.lock().await;
            needed.refresh().await?;
            let layout = self.peers.layout().get();
            Ok(needed.names().filter(|name| self.lacks(name, &layout)).cloned().collect())
        };
        let outcome = timeout(LOG_TIMEOUT, reading).await;
        outcome.unwrap_or_else(|_| Err(unavailable("it cannot read the log, which says what it should hold")))
    }

    /// Reads each copy whose last read failed, and replaces one that fails again, as it would on a bad sector.
    ///
    /// It stops at the first copy that it cannot repair, so that a disk that fails every read is not sent every blob
    /// again.
    async fn repair_unreadable(self: &Arc<Self>) -> Result<()> {
        let names = self.unreadable.lock().clone();
        for name in names {
            if !self.inventory.lock().contains(&name) {
                self.unreadable.lock().remove(&name);
            } else if !matches!(self.read(&name).await, Ok(Some(_))) {
                let cannot =
                    |why: Error| unavailable(format!("it cannot read or replace its copy of {name}: {}", why.message));
                self.fetch(&name).await.map_err(cannot)?;
                self.read(&name).await?;
            }
        }
        Ok(())
    }

    /// Copies a blob from any store that can read it, even one that does not list it, including this one. An operator may
    /// have put a lost file into a store that it is not assigned to.
    async fn fetch(self: &Arc<Self>, name: &BlobName) -> Result<()> {
        let lost = || Error::new(Code::Damaged, format!("no store has {name}"));
        let fetch = async {
            let mut found = self.peers.get(name).await?;
            let peers = self.peers.current();
            let mut stores = Vec::from_iter(peers.layout.member_stores());
            assigned_stores(name, &peers.layout).for_each(|assigned| stores.retain(|&store| store != assigned));
            while let Some(store) = stores.pop().filter(|_| found.is_none()) {
                found = peers.read_from(store, name).await.unwrap_or_default();
            }
            found.ok_or_else(lost).map(Some)
        };
        self.copy_backoff.copy(fetch, |bytes| self.write(name.clone(), bytes)).await
    }

    /// Repairs periodically, and at once whenever a loss is suspected or the layout changes.
    pub(super) async fn keep_repairing(self: &Arc<Self>) {
        let mut pause = RETRY_AFTER;
        loop {
            match self.repair_once().await {
                Ok(()) => pause = RETRY_AFTER,
                Err(error) if error.code == Code::Damaged => {
                    tracing::error!("this store cannot catch up without an old disk or a backup: {error}");
                }
                Err(error) => tracing::debug!("repair is incomplete: {error}"),
            }
            sleep(pause).await;
            pause = MAX_RETRY_AFTER.min(2 * pause);
            let repaired_under = self.losses.borrow().layout_version;
            let mut losses = self.losses.subscribe();
            let mut layouts = self.peers.layout().subscribe();
            tokio::select! {
                biased;
                _ = losses.wait_for(SuspectedLosses::remain) => {}
                _ = layouts.wait_for(|layout| layout.version > repaired_under) => {}
                () = sleep(REPAIR_EVERY) => {}
            }
        }
    }

    /// Verifies every blob at startup, and then repeatedly at a low rate, to find a corrupt copy while the others are
    /// intact.
    pub(super) async fn keep_scrubbing(&self) {
        let names = self.inventory.lock().clone();
        self.note_progress(|progress| progress.to_check = names.len());
        let check = |name| async move {
            // The read itself notes a copy that is bad or unreadable, for the next repair.
            self.read(&name).await.ok();
            self.note_progress(|progress| {
                progress.to_check -= 1;
                progress.checked += 1;
            });
        };
        stream::iter(names).for_each_concurrent(READS_AT_ONCE, check).await;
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

    /// Whether `layout` assigns the blob to this store, and it is missing from its inventory.
    fn lacks(&self, name: &BlobName, layout: &ClusterLayout) -> bool {
        !self.inventory.lock().contains(name) && assigned_stores(name, layout).any(|store| store == self.number)
    }

    fn note_progress(&self, change: impl FnOnce(&mut RepairProgress)) {
        change(&mut self.progress.lock());
    }

    /// Copies a blob from the first of `holders` that can supply it.
    async fn copy(self: &Arc<Self>, peers: &StoreSet, name: BlobName, holders: Vec<usize>) -> Result<()> {
        let fetch = async {
            let mut outcome = Ok(None);
            for holder in holders {
                match peers.read_from(holder, &name).await {
                    Ok(Some(bytes)) => return Ok(Some(bytes)),
                    // The blob was deleted after it was listed, or this holder's copy is damaged.
                    Ok(None) => {}
                    Err(error) if error.code == Code::Damaged => {}
                    Err(error) => outcome = Err(error),
                }
            }
            outcome
        };
        self.copy_backoff.copy(fetch, |bytes| self.write(name.clone(), bytes)).await
    }
}
