//! Keeps the place of a continuous backup in order: it adds a base now and then, erases purged rows, and prunes by age.
//!
//! Invariant: a file is deleted only if it was listed while this sequencer held the compaction lease, and no base names it. So it is
//! not one that a later keeper is about to name.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use deltaflow_model::{Code, CommitTime, Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;

use super::BackupContext;
use super::place::{ContinuousBackup, TICKS_PER_FOLDER, first_folder_with};
use super::progress::note_trouble;
use crate::compaction::backup::BLOBS_AT_ONCE;
use crate::compaction::{Manifest, SNAPSHOTS, TABLES};
use crate::retry::retry_while_unavailable;
use crate::{BlobName, Log, Progress};

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// The place is listed this often even if the log shows no reason, in case its files have been tampered with.
const LIST_EVERY: Duration = Duration::from_mins(1);
/// A base is added for each such share of the time that is kept, and the place is pruned as often.
const STEPS_PER_KEEP: u32 = 24;
/// A recovery replays the ticks since its base, so this bounds the time that it takes.
const MAX_BASE_EVERY: Duration = Duration::from_mins(10);

pub(super) struct BackupKeeper {
    pub context: BackupContext,
    /// The epoch of the compaction lease under which it works.
    pub epoch: u64,
}

impl BackupKeeper {
    pub(super) async fn run(self) {
        loop {
            let Err(error) = self.keep().await;
            if error.code != Code::HistoryGone {
                let name = &self.context.settings.name;
                let cause = format!("it cannot be pruned, purged or given a snapshot: {}", error.message);
                self.context.report.send_modify(|report| note_trouble(&mut report.keeping_trouble, name, &cause));
            }
        }
    }

    async fn keep(&self) -> Result<Infallible> {
        let mut settled = None;
        loop {
            sleep(LOOK_EVERY).await;
            let head = self.context.head.borrow().clone();
            let every = LIST_EVERY.min(self.step());
            let purge_count = head.catalog.purge_count();
            let is_settled = settled.is_some_and(|(count, at)| count == purge_count && head.time.since(at) < every);
            if is_settled || !self.is_shipping().await? {
                continue;
            }
            let backup = self.context.open_place().await?;
            let backup = self.add_base_if_due(backup).await?;
            let backup = self.erase(backup).await?;
            let is_erased = backup.purge_records.iter().all(|&(time, _)| time <= backup.erased_through());
            self.prune(backup, head.time).await?;
            settled = (is_erased && head.unshipped_purges.is_empty()).then_some((purge_count, head.time));
            self.context.report.send_modify(|report| report.keeping_trouble = None);
        }
    }

    fn step(&self) -> Duration {
        self.context.settings.keep / STEPS_PER_KEEP
    }

    /// Whether this is still the keeper, and no shipper needs to copy a base.
    async fn is_shipping(&self) -> Result<bool> {
        let Some(last) = self.context.log.last_tick().await? else { return Ok(false) };
        let progress = last.backup.filter(|progress| progress.is_of(&self.context.settings.name));
        Ok(last.compaction_lease.epoch == self.epoch
            && progress.is_some_and(|it| it.can_continue(last.compaction.oldest)))
    }

    /// Adds the log's latest snapshot if the last base is old, or is from before a purge. Returns the backup as it then is.
    pub(super) async fn add_base_if_due(&self, backup: ContinuousBackup) -> Result<ContinuousBackup> {
        let last = backup.bases.last().map_or(CommitTime::default(), |base| base.time);
        let first_purge = backup.purge_records.iter().map(|&(time, _)| time).find(|&time| time > last);
        let due = last.saturating_add(self.step().min(MAX_BASE_EVERY)).min(first_purge.unwrap_or(CommitTime::END));
        if self.context.head.borrow().time < due {
            return Ok(backup);
        }
        let latest = self.context.log.last_manifest().await?;
        if latest.position.time < due || latest.is_purging() {
            return Ok(backup);
        }
        let held = backup.files().await?;
        let snapshot = self.context.log.last_manifest().await?;
        // The base may get there before the ticks that it holds, and the moments before it need their purges.
        backup.record_purges(&snapshot.position.unshipped_purges).await?;
        let pin = Progress::start(self.context.link.clone(), 0);
        pin.keep_from(snapshot.position.next);
        backup.copy_base_from(&self.context.log, snapshot, &held).await?;
        backup.listed_again().await
    }

    /// Deletes what is too old to keep at the time `now`, and whatever an erasure has left behind.
    async fn prune(&self, mut backup: ContinuousBackup, now: CommitTime) -> Result<()> {
        let erased_through = backup.erased_through();
        let (done, pending): (Vec<_>, _) = backup.purge_records.iter().partition(|&&(time, _)| time <= erased_through);
        let done = Vec::from_iter(done.into_iter().map(|(_, blob)| blob.clone()));
        let from = now.saturating_sub(self.context.settings.keep);
        let is_due = backup.bases.get(1).is_some_and(|second| second.time.saturating_add(self.step()) <= from);
        if !is_due && done.is_empty() && backup.spent_bases.is_empty() {
            return Ok(());
        }
        // A purge needs the moment before it, for its keys.
        let from = pending.first().map_or(from, |(time, _)| from.min(time.saturating_sub(Duration::from_millis(1))));
        let too_old = backup.bases.iter().rposition(|base| base.time <= from).unwrap_or(0);
        let store = backup.store.clone();
        if too_old > 0 {
            let first = &backup.bases[too_old];
            for folder in first_folder_with(backup.bases[0].next)..=first.next / TICKS_PER_FOLDER {
                let (shipments, mut garbage) = backup.shipments_in(folder).await?;
                garbage.extend(shipments.into_iter().filter(|it| it.span.next <= first.next).map(|it| it.blob));
                store.delete(&garbage).await?;
            }
            backup.spent_bases.extend(backup.bases.drain(..too_old).map(|base| base.blob));
        }
        store.delete(&backup.spent_bases).await?;
        self.delete_unnamed_files(&backup).await?;
        backup.prune_imported(backup.bases.first().map_or(0, |base| base.next)).await?;
        store.delete(&done).await?;
        // The last mark stays, since it is what tells a late record of its purges from a new one.
        let oldest = backup.bases.first().map_or(CommitTime::default(), |base| base.time);
        let outdated = backup.erasures.into_iter().filter(|&(_, time, _)| time < oldest.min(erased_through));
        store.delete(&Vec::from_iter(outdated.map(|(mark, ..)| mark))).await
    }

    async fn delete_unnamed_files(&self, backup: &ContinuousBackup) -> Result<()> {
        let mut unnamed = backup.files().await?;
        if !self.is_shipping().await? {
            return Err(Error::new(Code::HistoryGone, "another sequencer may be copying a snapshot"));
        }
        for base in &backup.listed_again().await?.bases {
            match backup.read_base(base).await {
                Ok(manifest) => manifest.contents().for_each(|blob| _ = unnamed.remove(blob)),
                Err(error) if error.code == Code::Damaged => tracing::warn!("a base is passed over: {error}"),
                Err(error) => return Err(error),
            }
        }
        backup.store.delete(&Vec::from_iter(unnamed)).await
    }
}

impl ContinuousBackup {
    /// Copies the files of a `snapshot` of the `log` that are not `held`, and then records it as a base. The snapshot must be
    /// fresh, since the log deletes its receipts with the next, so those are copied first.
    pub(super) async fn copy_base_from(&self, log: &Log, snapshot: Manifest, held: &BTreeSet<BlobName>) -> Result<()> {
        if snapshot.is_purging() {
            return Err(Error::new(Code::DiskFull, "it waits for the log to have room to finish a purge"));
        }
        let lacking = Vec::from_iter(snapshot.contents().filter(|blob| !held.contains(blob)).cloned());
        let copy = |blob: BlobName| async move {
            let gone = || Error::new(Code::HistoryGone, format!("the log no longer has {blob}"));
            let bytes = retry_while_unavailable(|| log.blobs.get(&blob)).await?.ok_or_else(gone)?;
            self.store.put(&blob, bytes).await
        };
        stream::iter(lacking).map(copy).buffered(BLOBS_AT_ONCE).try_collect::<()>().await?;
        self.put_base(&snapshot.into_base(), CommitTime::default()).await
    }

    pub(super) async fn files(&self) -> Result<BTreeSet<BlobName>> {
        Ok(self.store.list(SNAPSHOTS).await?.into_iter().chain(self.store.list(TABLES).await?).collect())
    }
}
