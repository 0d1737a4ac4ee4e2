//! Copies a fold out of a running log, and begins a new log with one.
//!
//! A fold is all that the log came to at one tick: the tables, the catalog, the receipts and the bookmarks. Its blobs
//! never change, so copying them takes no lock, and a later backup needs only those that are new.
//!
//! Invariant: a backup exists once its record does, which is written last. A restored log exists once its first tick
//! does, likewise. So either may be killed at any instant. See `journal/a-backup-is-a-fold.md`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deltaflow_catalog::{Catalog, Connector, ConnectorKind, Edit};
use deltaflow_model::{Code, CommitTime, Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{MANIFEST_EXTENSION, Manifest, SNAPSHOTS, TABLES};
use crate::compaction_lease::CompactionLease;
use crate::entry::TickEntry;
use crate::log::{retry_while_unavailable, unreadable};
use crate::{BlobName, BlobStore, Clock, Log, Position, TickIndex};

/// Each record is a manifest, named for its time.
const RECORDS: &str = "backups";
const BLOBS_AT_ONCE: usize = 4;
const POLL_EVERY: Duration = Duration::from_millis(250);

/// What makes up one fold.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inventory {
    pub time: CommitTime,
    /// The blobs stay for as long as the log is kept from here.
    pub tick: TickIndex,
    pub manifest: BlobName,
    /// The receipts come first, since those are not kept beyond the next fold.
    pub blobs: Vec<BlobName>,
}

impl Log {
    /// Waits for a fold that holds everything up to `time`.
    pub async fn snapshot_through(&self, time: CommitTime) -> Result<Inventory> {
        let mut seen = None;
        loop {
            let generation = self.compaction().await?.generation;
            if seen.replace(generation) != Some(generation) {
                let manifest = self.last_manifest().await?;
                if let Some(name) = manifest.name.clone().filter(|_| manifest.position.time >= time) {
                    let Position { time, next: tick, .. } = manifest.position;
                    return Ok(Inventory { time, tick, manifest: name, blobs: manifest.contents().cloned().collect() });
                }
            }
            tokio::time::sleep(POLL_EVERY).await;
        }
    }

    /// Whether it has a tick. Until then, a log that is being restored would be taken for an empty one.
    pub async fn has_begun(&self) -> Result<bool> {
        Ok(self.head().await? > 0)
    }

    /// Begins this log with the backup of that `time`, or else the latest, and gives its time. It does nothing to a log
    /// that has begun. Nobody may read this one or sequence it until it [has begun](Self::has_begun).
    pub async fn restore(
        &self,
        backups: &dyn BlobStore,
        time: Option<CommitTime>,
        clock: &dyn Clock,
    ) -> Result<Option<CommitTime>> {
        if self.has_begun().await? {
            return Ok(None);
        }
        let record = find_record(backups, time).await?;
        let saved = Manifest::decode(&fetch(backups, &record).await?).map_err(unreadable(&record))?;
        let copy = |blob: BlobName| async move {
            let bytes = fetch(backups, &blob).await?;
            retry_while_unavailable(|| self.blobs.put(&blob, bytes.clone())).await
        };
        let blobs = saved.contents().cloned().collect_vec();
        stream::iter(blobs).map(copy).buffered(BLOBS_AT_ONCE).try_collect::<()>().await?;

        let now = loop {
            match clock.now() {
                Some(now) => break now,
                None => tokio::time::sleep(POLL_EVERY).await,
            }
        };
        // Clients may have been told of any time up to now, by the log that was lost. No view must seem to go on from one.
        let (saved_at, catalog) = (saved.position.time, Arc::new(restarted(&saved.position.catalog)?));
        let position = Position { next: 0, time: saved_at.max(now), catalog, ..saved.position.clone() };
        // A log starts at the first fold that its manifest lists as earlier, so it takes two.
        let base = self.publishable(saved.moved_to(position)).await?;
        let latest = self.publishable(base.repeated()).await?;
        let first = TickEntry::FORMAT.encode(&TickEntry::first(latest.position.time.next(), latest.compaction()));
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
    /// Copies what `backups` lacks, and then records the backup. Gives the number of bytes copied.
    pub async fn save<E: From<Error>>(
        &self,
        backups: &dyn BlobStore,
        fetch: impl AsyncFn(&BlobName) -> Result<Bytes, E>,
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
        let copies = stream::iter(self.blobs.iter().filter(|blob| !held.contains(blob))).map(copy);
        let sizes: Vec<u64> = copies.buffer_unordered(BLOBS_AT_ONCE).try_collect().await?;
        let record = BlobName::new(&format!("{RECORDS}/{}", self.time), MANIFEST_EXTENSION, &manifest);
        backups.put(&record, manifest).await?;
        Ok(sizes.into_iter().sum())
    }
}

/// The catalog for a log that starts over. Its sinks are paused, or a trial would write to the topics of the real thing.
fn restarted(catalog: &Catalog) -> Result<Catalog> {
    let sinks = catalog.connectors().filter(|connector| connector.kind() == ConnectorKind::Sink);
    let pauses = sinks.map(|sink| Edit::Connect(Arc::new(Connector { paused: true, ..Connector::clone(sink) })));
    let mut edits =
        pauses.chain(catalog.ad_hoc_queries().keys().map(|&id| Edit::EndQuery(id))).chain([Edit::Rebuild { base: 0 }]);
    let mut catalog = catalog.clone();
    edits.try_for_each(|edit| catalog.edit(&edit)).map(|()| catalog)
}

async fn find_record(backups: &dyn BlobStore, time: Option<CommitTime>) -> Result<BlobName> {
    let records = backups.list(RECORDS).await?;
    let suitable = records.iter().filter(|record| time.is_none_or(|time| record.number() == Some(time.0)));
    suitable.max_by_key(|record| record.number()).cloned().ok_or_else(|| {
        let times = records.iter().filter_map(BlobName::number).sorted().join(", ");
        let hint =
            if times.is_empty() { "There are none in that place.".into() } else { format!("There are {times}.") };
        Error::new(Code::UndefinedObject, "there is no such backup").with_hint(hint)
    })
}

async fn fetch(backups: &dyn BlobStore, blob: &BlobName) -> Result<Bytes> {
    let lacking = || Error::new(Code::Damaged, format!("the backup lacks {blob}")).with_hint("Restore another.");
    retry_while_unavailable(|| backups.get(blob)).await?.ok_or_else(lacking)
}
