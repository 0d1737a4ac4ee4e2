//! Copies a snapshot out of a running log, and restores a new log from one.
//!
//! A snapshot is the whole state of the log at one tick: the tables, the catalog, the receipts and the connector
//! records. Its blobs never change, so copying them takes no lock, and a later backup needs only those that are new.
//!
//! Invariant: a backup exists once its record does, which is written last. Likewise, a restored log exists once its
//! first tick does. So either operation may be killed at any instant. See `journal/a-backup-is-a-fold.md`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deltaflow_catalog::{AccessEdit, Catalog, Connector, Edit, Flow};
use deltaflow_model::{Code, CommitTime, Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{MANIFEST_EXTENSION, Manifest, SNAPSHOTS, TABLES};
use crate::clock::LONG_OUTAGE;
use crate::compaction_lease::CompactionLease;
use crate::entry::TickEntry;
use crate::log::{retry_while_unavailable, unreadable};
use crate::{BlobName, BlobStore, Clock, Log, Position, TickIndex};

/// The folder of backup records. Each record is a manifest, named for its time.
pub(crate) const RECORDS: &str = "backups";
const BLOBS_AT_ONCE: usize = 4;
const REPORT_EVERY: Duration = Duration::from_secs(5);
const POLL_EVERY: Duration = Duration::from_millis(250);

/// The blobs that make up one snapshot of the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inventory {
    /// The time of the last tick that the snapshot includes.
    pub time: CommitTime,
    /// The tick after the snapshot. The blobs are kept for as long as the log is pinned at this tick.
    pub tick: TickIndex,
    /// The snapshot's manifest, which is not among the `blobs`.
    pub manifest: BlobName,
    /// The snapshot's other blobs. The receipts come first, since they are not kept beyond the next snapshot.
    pub blobs: Vec<BlobName>,
}

impl Log {
    /// Waits for a snapshot that holds everything up to `time`, and whose files hold no purged row.
    pub async fn snapshot_through(&self, time: CommitTime) -> Result<Inventory> {
        let mut seen = None;
        loop {
            let generation = self.compaction().await?.generation;
            if seen.replace(generation) != Some(generation) {
                let manifest = self.last_manifest().await?;
                let is_purging = manifest.tables.values().any(|files| files.is_purging());
                if let Some(name) = manifest.name.clone().filter(|_| manifest.position.time >= time && !is_purging) {
                    let Position { time, next: tick, .. } = manifest.position;
                    return Ok(Inventory { time, tick, manifest: name, blobs: manifest.contents().cloned().collect() });
                }
            }
            tokio::time::sleep(POLL_EVERY).await;
        }
    }

    /// Whether the log has a tick. Until then, a log that is being restored looks like an empty one.
    pub async fn has_begun(&self) -> Result<bool> {
        if self.head().await? == 0 {
            return Ok(false);
        }
        // The head may count a tick that only one witness holds so far, and the next look could then find the log empty
        // again. Reading the tick waits until it is committed.
        match self.entries(0).try_next().await {
            Err(error) if error.code != Code::HistoryGone => Err(error),
            _ => Ok(true),
        }
    }

    /// Restores this log from the backup of that `time`, or else from the latest, and returns the backup's time.
    /// Returns `None` and does nothing if the log [has begun](Self::has_begun). Until it has, no reader or sequencer
    /// may use the log.
    ///
    /// A backup cannot know which of its tokens have been revoked since, so all are, unless the caller `keeps_tokens`. Releases
    /// before 0.4.0 promised that their backups restore with them.
    pub async fn restore(
        &self,
        backups: &dyn BlobStore,
        time: Option<CommitTime>,
        clock: &dyn Clock,
        keeps_tokens: bool,
    ) -> Result<Option<CommitTime>> {
        if self.has_begun().await? {
            return Ok(None);
        }
        self.check_no_foreign_blobs().await?;
        let record = find_record(backups, time, read_clock(clock).await).await?;
        let saved = Manifest::decode(&fetch(backups, &record).await?).map_err(unreadable(&record))?;
        let copy = |blob: BlobName| async move {
            let bytes = fetch(backups, &blob).await?;
            retry_while_unavailable(|| self.blobs.put(&blob, bytes.clone())).await
        };
        let blobs = saved.contents().cloned().collect_vec();
        let total = blobs.len();
        let mut copies = stream::iter(blobs).map(copy).buffered(BLOBS_AT_ONCE);
        let mut reported_at = tokio::time::Instant::now();
        for copied in 1..=total {
            copies.try_next().await?;
            if reported_at.elapsed() >= REPORT_EVERY {
                tracing::info!("restoring: copied {copied} of {total} files");
                reported_at = tokio::time::Instant::now();
            }
        }

        let now = read_clock(clock).await;
        // The lost log may have given clients any time up to now. Starting after that keeps a view from seeming to
        // continue from such a time.
        let saved_at = saved.position.time;
        let catalog = Arc::new(restarted(&saved.position.catalog, keeps_tokens || saved.position.history_id() == 0)?);
        let position = Position { next: 0, time: saved_at.max(now), catalog, ..saved.position.clone() };
        // A log starts at the first snapshot that its manifest lists as earlier, so two manifests are needed.
        let base = self.publishable(saved.moved_to(position)).await?;
        let latest = self.publishable(base.repeated()).await?;
        // The first tick tells this log from any other, even from one that is restored from this backup at the same time.
        let first = TickEntry::first(latest.position.time.next(), latest.compaction());
        let first = TickEntry::FORMAT.encode(&TickEntry { author: crate::tasks::unique_id(), ..first });
        while !self.has_begun().await? {
            retry_while_unavailable(|| self.ticks.append(0, first.clone())).await?;
        }
        if self.entries(0).try_next().await?.is_none_or(|first| first.compaction.manifest.is_none()) {
            return Err(Error::new(Code::InvalidArgument, "another sequencer has begun an empty log meanwhile")
                .with_hint("Start over with a new cluster, and tell every node of the backup."));
        }
        Ok(Some(saved_at))
    }

    async fn publishable(&self, mut manifest: Manifest) -> Result<Manifest> {
        let bytes = manifest.encode();
        let put = || {
            self.put_snapshot(manifest.generation, CompactionLease::default().epoch, MANIFEST_EXTENSION, bytes.clone())
        };
        manifest.name = Some(retry_while_unavailable(put).await?);
        Ok(manifest)
    }
}

impl Inventory {
    /// Copies what `backups` lacks, and then records the backup. Returns the number of bytes copied.
    ///
    /// `report` is told how many blobs have been copied, and how many are to be.
    pub async fn save<E: From<Error>>(
        &self,
        backups: &dyn BlobStore,
        fetch: impl AsyncFn(&BlobName) -> Result<Bytes, E>,
        report: impl Fn(usize, usize),
    ) -> Result<u64, E> {
        let held = BTreeSet::from_iter([backups.list(SNAPSHOTS).await?, backups.list(TABLES).await?].concat());
        let checked = async |blob: &BlobName| {
            let bytes = fetch(blob).await?;
            Ok::<_, E>(blob.verify(&bytes).map(|()| bytes)?)
        };
        let copy = async |blob: &BlobName| {
            let bytes = checked(blob).await?;
            Ok::<_, E>(backups.put(blob, bytes.clone()).await.map(|()| bytes.len() as u64)?)
        };
        let manifest = checked(&self.manifest).await?;
        let missing = self.blobs.iter().filter(|blob| !held.contains(blob)).collect_vec();
        let mut copies = stream::iter(missing.iter().copied()).map(copy).buffer_unordered(BLOBS_AT_ONCE);
        let mut sizes = Vec::new();
        while let Some(size) = copies.try_next().await? {
            sizes.push(size);
            report(sizes.len(), missing.len());
        }
        let record = BlobName::new(&format!("{RECORDS}/{}", self.time), MANIFEST_EXTENSION, &manifest);
        backups.put(&record, manifest).await?;
        Ok(sizes.into_iter().sum())
    }
}

/// The catalog for a log that starts over. Its sinks are paused, or a trial restore would write to the production
/// topics. Archives carry on, since they write only to the log itself. Its sources give up their replication slots, which
/// the log that the backup was taken of may still be reading.
fn restarted(catalog: &Catalog, keeps_tokens: bool) -> Result<Catalog> {
    let detached = catalog.connectors().map(|connector| {
        let mut connector = Connector::clone(connector);
        match &mut connector.flow {
            Flow::KafkaSink(_) | Flow::PostgresSink(_) => connector.paused = true,
            Flow::PostgresSource(inflow) => {
                if let Some(prefix) = inflow.state.slot.take() {
                    tracing::warn!(
                        "drop the replication slots {prefix}_* by hand, unless the original still reads them"
                    );
                }
            }
            Flow::KafkaSource(_) | Flow::Archive(_) => {}
        }
        Edit::Connect(Arc::new(connector))
    });
    let shadows = catalog.shadow_leases().map(|(statement, _)| Edit::EndShadows(statement));
    let tokens = catalog.access().tokens().keys().filter(|_| !keeps_tokens).map(|name| name.to_string());
    let revocation = Edit::Access(AccessEdit::DropTokens(tokens.collect()));
    let mut edits = detached
        .chain(shadows)
        .chain([revocation])
        .chain(catalog.ad_hoc_queries().keys().map(|&id| Edit::EndQuery(id)));
    let mut catalog = catalog.clone();
    catalog.restart_builds();
    edits.try_for_each(|edit| catalog.edit(&edit)).map(|()| catalog)
}

/// The blobs that the backups in a `place` consist of.
pub(super) async fn contents(place: &dyn BlobStore) -> Result<BTreeSet<BlobName>> {
    let mut blobs = BTreeSet::new();
    // Anything deeper is another place, whose files are all beneath it.
    for record in place.list(RECORDS).await?.into_iter().filter(|blob| blob.as_str().matches('/').count() == 1) {
        let saved = Manifest::decode(&fetch(place, &record).await?).map_err(unreadable(&record))?;
        blobs.extend(saved.contents().cloned());
    }
    Ok(blobs)
}

async fn read_clock(clock: &dyn Clock) -> CommitTime {
    loop {
        match clock.now() {
            Some(now) => break now,
            None => tokio::time::sleep(POLL_EVERY).await,
        }
    }
}

async fn find_record(backups: &dyn BlobStore, time: Option<CommitTime>, now: CommitTime) -> Result<BlobName> {
    let records = backups.list(RECORDS).await?;
    let times = records.iter().filter_map(BlobName::number).sorted().join(", ");
    let is_future = |time| CommitTime(time).since(now) > LONG_OUTAGE;
    if time.is_none() && !records.iter().filter_map(BlobName::number).map(is_future).all_equal() {
        return Err(Error::new(
            Code::InvalidArgument,
            "some backups are dated in the future, so the latest is not known",
        )
        .with_hint(format!("Check this machine's clock, or name one with @TIME. There are {times}.")));
    }
    let suitable = records.iter().filter(|record| time.is_none_or(|time| record.number() == Some(time.0)));
    suitable.max_by_key(|record| record.number()).cloned().ok_or_else(|| {
        let hint =
            if times.is_empty() { "There are none in that place.".into() } else { format!("There are {times}.") };
        Error::new(Code::UndefinedObject, "there is no such backup").with_hint(hint)
    })
}

async fn fetch(backups: &dyn BlobStore, blob: &BlobName) -> Result<Bytes> {
    let lacking = || Error::new(Code::Damaged, format!("the backup lacks {blob}")).with_hint("Restore another.");
    retry_while_unavailable(|| backups.get(blob)).await?.ok_or_else(lacking)
}
