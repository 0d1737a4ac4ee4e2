//! Keeps the log bounded. Compaction writes the tables as Parquet and saves the receipts, and then deletes the segments
//! and ticks that this snapshot replaces.
//!
//! Invariant: compaction only writes new blobs, and a snapshot has no effect until a tick names its [`Manifest`]. A
//! tick does so only if the snapshot was built on the previous manifest, under the current
//! [`CompactionLease`](crate::compaction_lease::CompactionLease). So a crash at any instant leaves only garbage, and if
//! two compactors both run, one just wastes its effort.
//!
//! See `journal/folding-into-parquet.md`.

mod backup;
mod base;
pub(crate) mod continuous;
mod deferred;
mod duckdb;
mod file_store;
mod held_rows;
mod key_bounds;
mod key_filter;
mod known_keys;
mod layers;
mod manifest;
mod needed;
mod net;
mod pace;
mod packing;
mod parquet;
mod periods;
mod read_timeout;
mod replayed;
mod restore;
mod salvage;
mod size;
mod slot_groups;
mod staged;
mod steps;
mod sweep;
mod table_files;
mod table_writer;
mod tables;
mod versioned;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deltaflow_model::{Code, Result};
use futures::{StreamExt, TryStreamExt};
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

pub(crate) use self::backup::RECORDS;
pub use self::backup::{Inventory, backup_times};
pub use self::base::Base;
pub(crate) use self::file_store::PARQUET;
#[cfg(test)]
pub(crate) use self::file_store::decode as decode_file;
pub(crate) use self::manifest::Manifest;
pub use self::needed::NeededBlobs;
use self::read_timeout::TimedReads;
pub use self::salvage::{LogRemains, Salvaged};
pub(crate) use self::slot_groups::{FetchedFile, share_of_file};
pub(crate) use self::staged::encode_staged_files;
pub(crate) use self::sweep::sweep;
use self::sweep::sweep_after;
use self::tables::Tables;
use crate::entry::CompactionState;
use crate::ledger::Ledger;
use crate::progress::LogPins;
use crate::tasks::{Task, spawn_apart};
use crate::{BlobName, Log, Position, TICK};

pub(crate) const SNAPSHOTS: &str = "snapshots";
pub(crate) const MANIFEST_EXTENSION: &str = "manifest";
const SCRIPT_EXTENSION: &str = "sql";
pub(crate) const TABLES: &str = "tables";

/// The running time between snapshots. It is also about as much of the log as a starting sequencer or gateway has to
/// read.
const SNAPSHOT_EVERY: Duration = Duration::from_secs(10);
/// A compactor that trails the log by more than this publishes only by the time that it has worked, and not for each span of
/// the log. It is well below the lag at which input is slowed.
const FAR_BEHIND: Duration = Duration::from_secs(120);
/// After this many sweeps in a row have failed, the lease is left to another sequencer. Fewer may be a passing outage.
const MAX_FAILED_SWEEPS: u32 = 3;

/// A handle on the task that compacts the log. The task follows the log like any other reader, so nothing waits for it.
/// It stops when dropped.
pub(crate) struct Compactor {
    status: watch::Sender<SequencerStatus>,
    epoch: u64,
    offers: mpsc::Receiver<SnapshotOffer>,
    _task: Task,
}

/// The compaction lease, as of the tick that granted it to a sequencer.
#[derive(Clone, Copy)]
pub(crate) struct LeaseGrant {
    pub epoch: u64,
    /// The generation of the last snapshot published by that tick. Every later snapshot has this epoch or a higher one.
    pub generation: u64,
}

/// A finished snapshot, and the epoch of the lease that it was written under.
pub(crate) struct SnapshotOffer {
    pub epoch: u64,
    pub compaction: CompactionState,
}

/// The sequencer's current state. The compactor itself may be far behind the head of the log.
pub(crate) struct SequencerStatus {
    pub head: Position,
    pub pinned_from: LogPins,
    pub shards: usize,
    /// The memory budget of the sequencer's process.
    pub budget_bytes: usize,
}

impl Compactor {
    /// Starts compacting, until something fails. The next attempt takes a new lease, and so can delete whatever this
    /// one left behind. `last_failure` tells each attempt how the one before it failed.
    pub(crate) fn start(
        log: Log,
        grant: LeaseGrant,
        status: SequencerStatus,
        last_failure: watch::Sender<Option<Code>>,
    ) -> Self {
        let log = Log { blobs: Arc::new(TimedReads(log.blobs)), ..log };
        let (status, latest) = watch::channel(status);
        let (offer, offers) = mpsc::channel(1);
        let compaction = CompactionTask { log, status: latest, grant, offer };
        let task = spawn_apart(async move {
            if let Err(error) = compaction.run(last_failure.send_replace(None)).await {
                if matches!(error.code, Code::Unavailable | Code::HistoryGone) {
                    tracing::info!("compaction will be tried again: {error}");
                } else {
                    last_failure.send_replace(Some(error.code));
                    tracing::error!("cannot compact the log, so it will grow: {error}");
                }
            }
        });
        Self { status, epoch: grant.epoch, offers, _task: task }
    }

    /// The epoch of the lease that the compactor works under.
    pub(crate) fn epoch(&self) -> u64 {
        self.epoch
    }

    pub(crate) fn update(&self, status: SequencerStatus) {
        self.status.send_replace(status);
    }

    /// The next finished snapshot, for a tick to publish, or `None` once the compactor has stopped. Cancel safe.
    pub(crate) async fn offer(&mut self) -> Option<SnapshotOffer> {
        self.offers.recv().await
    }
}

struct CompactionTask {
    log: Log,
    status: watch::Receiver<SequencerStatus>,
    grant: LeaseGrant,
    offer: mpsc::Sender<SnapshotOffer>,
}

impl CompactionTask {
    async fn run(&self, last_failure: Option<Code>) -> Result<()> {
        let lacked_room = last_failure == Some(Code::DiskFull);
        if lacked_room {
            self.release_old_snapshots().await?;
        }
        let (published, ledger) = self.log.last_snapshot().await?;
        assert!(
            published.generation >= self.grant.generation,
            "the last snapshot is no older than a tick that was read"
        );
        sweep(&self.log, &published, self.grant.epoch).await;
        // What the last attempt failed on may have been dropped since, which only the head shows.
        let horizon =
            if last_failure.is_none() { published.position.clone() } else { self.status.borrow().head.clone() };
        let mut tables = Tables::new(self.log.clone(), &published, self.grant.epoch, horizon);
        if lacked_room {
            tables.postpone_rewrites();
        }
        let outcome = self.build_on(published, ledger, &mut tables).await;
        tables.abandon().await;
        outcome
    }

    /// Publishes the last snapshot again, if earlier ones have become too old to keep or a sink's hold must lapse. The next may
    /// need the room that they take.
    async fn release_old_snapshots(&self) -> Result<()> {
        let last = self.log.last_manifest().await?;
        if last.name.is_none() {
            return Ok(());
        }
        let head = self.status.borrow().head.clone();
        let mut next = last.repeated_at(head.running, self.pinned_from(&last).await);
        let holds_lapsed_through = self.log.holds_to_lapse(&last, &head).await;
        if next.oldest().next == last.oldest().next && holds_lapsed_through.is_none() {
            return Ok(());
        }
        let epoch = self.grant.epoch;
        next.name = Some(self.log.put_snapshot(next.generation, epoch, MANIFEST_EXTENSION, next.encode()).await?);
        self.offer
            .send(SnapshotOffer { epoch, compaction: next.compaction().lapsing(holds_lapsed_through) })
            .await
            .ok();
        while self.log.compaction().await?.generation < next.generation {
            tokio::time::sleep(TICK).await;
        }
        Ok(())
    }

    /// The first tick that a replica or the continuous backup still needs, after the snapshot `last`.
    async fn pinned_from(&self, last: &Manifest) -> LogPins {
        let head = self.status.borrow().head.clone();
        let for_backup = self.log.held_for_backup(&head, last.oldest().next).await;
        let pins = self.status.borrow().pinned_from;
        LogPins { by_any: pins.by_any.into_iter().chain(for_backup).min(), ..pins }
    }

    fn is_far_behind(&self, position: &Position) -> bool {
        self.status.borrow().head.running > position.running + FAR_BEHIND
    }

    /// Writes one snapshot after another, until a tick publishes one from another compactor, or sweeps keep failing.
    async fn build_on(&self, mut published: Manifest, mut ledger: Ledger, tables: &mut Tables) -> Result<()> {
        let mut offered: Option<Manifest> = None;
        let mut offered_at = Instant::now();
        let mut failed_sweeps = 0;
        let budget_bytes = self.status.borrow().budget_bytes;
        let mut ticks = self.log.fetched(ledger.position.next, budget_bytes).boxed();
        while let Some(tick) = ticks.try_next().await? {
            tables.keep_up_with(&self.status.borrow(), &ledger.position);
            tables.apply(tick.batches, &tick.entry, &tick.headers, &mut ledger).await?;
            // A compactor that is far behind would not read the tick that publishes its snapshot for minutes, so it asks the latest.
            let compaction = match offered.is_some() && offered_at.elapsed() >= SNAPSHOT_EVERY {
                true => self.log.compaction().await?,
                false => tick.entry.compaction.clone(),
            };
            // If this compactor's snapshot has been published, delete what that replaces.
            if compaction.generation > published.generation {
                let Some(ours) = offered.take().filter(|ours| ours.name == compaction.manifest) else {
                    break;
                };
                let previous = std::mem::replace(&mut published, ours);
                let swept = Some(&previous).filter(|_| failed_sweeps == 0);
                let is_swept = sweep_after(&self.log, swept, &published, self.grant.epoch).await;
                failed_sweeps = if is_swept { 0 } else { failed_sweeps + 1 };
                if failed_sweeps == MAX_FAILED_SWEEPS {
                    break;
                }
            }
            // Offer one snapshot at a time, and never between a transaction's catalog change and its rows.
            let has_span = ledger.position.running >= published.position.running + SNAPSHOT_EVERY;
            let is_behind = self.status.borrow().head.running > ledger.position.running + SNAPSHOT_EVERY;
            let is_due = has_span && !self.is_far_behind(&ledger.position)
                || is_behind && offered_at.elapsed() >= SNAPSHOT_EVERY;
            if is_due && offered.is_none() && ledger.unfinished.is_none() && tables.can_finish(&ledger.position) {
                let manifest;
                (manifest, ledger) = self.write_snapshot(&published, tables, ledger).await?;
                tracing::debug!(
                    "compacted the log to {:.1?} behind its head",
                    self.status.borrow().head.time.since(ledger.position.time)
                );
                tables.next_generation();
                let head = self.status.borrow().head.clone();
                let compaction = manifest.compaction().lapsing(self.log.holds_to_lapse(&manifest, &head).await);
                self.offer.send(SnapshotOffer { epoch: self.grant.epoch, compaction }).await.ok();
                offered = Some(manifest);
                offered_at = Instant::now();
            }
        }
        Ok(())
    }

    /// Saves the tables, the ledger and then the manifest that names them.
    async fn write_snapshot(
        &self,
        parent: &Manifest,
        tables: &mut Tables,
        ledger: Ledger,
    ) -> Result<(Manifest, Ledger)> {
        let generation = parent.generation + 1;
        let save = |extension, bytes| self.log.put_snapshot(generation, self.grant.epoch, extension, bytes);
        let files = tables.finish(&ledger.position).await?;
        let (dedup, ledger) = self.log.save_dedup_state(parent, self.grant.epoch, ledger).await?;
        let script = save(SCRIPT_EXTENSION, duckdb::script(&files, &BTreeMap::new(), &ledger.position).into()).await?;

        let pinned_from = self.pinned_from(parent).await;
        // Far behind, a minute of the log may span many snapshots, and the disk may have no room for them all.
        let now = ledger.position.running.max(self.status.borrow().head.running.saturating_sub(FAR_BEHIND));
        let mut manifest = parent.succeed(ledger.position.clone(), files, dedup, script, pinned_from, now);
        self.log.check_storable(&manifest)?;
        manifest.name = Some(save(MANIFEST_EXTENSION, manifest.encode()).await?);
        Ok((manifest, ledger))
    }
}

impl Log {
    async fn put_snapshot(&self, generation: u64, epoch: u64, extension: &str, bytes: Bytes) -> Result<BlobName> {
        self.put(BlobName::new(&format!("{SNAPSHOTS}/{generation:010}-{epoch}"), extension, &bytes), bytes).await
    }
}
