//! Copies a snapshot out of a running log.
//!
//! A snapshot is the whole state of the log at one tick: the tables, the catalog, the receipts and the connector
//! records. Its blobs never change, so copying them takes no lock, and a later backup needs only those that are new.
//!
//! Invariant: a backup exists once its record does. That is written last, once every blob that it names has been written or
//! read back. So a backup may be killed at any instant. See `journal/a-backup-is-a-fold.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use deltaflow_model::{Code, CommitTime, Error, Result};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use super::duckdb::{self, ExportedChanges};
use super::{MANIFEST_EXTENSION, Manifest, SCRIPT_EXTENSION, SNAPSHOTS, TABLES};
use crate::log::unreadable;
use crate::retry::retry_for;
use crate::{BlobName, BlobStore, Log, Position, TickIndex};

/// The folder of backup records. Each record is a manifest, named for its time.
pub(crate) const RECORDS: &str = "backups";
pub(super) const BLOBS_AT_ONCE: usize = 4;
pub(super) const POLL_EVERY: Duration = Duration::from_millis(250);
/// How long a call to a place of backups may keep failing. It outlasts a bucket's throttling and a short cut in the network.
const PLACE_TIMEOUT: Duration = Duration::from_secs(30);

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
                let is_suitable = manifest.position.time >= time && !manifest.is_purging();
                if let Some(name) = manifest.name.clone().filter(|_| is_suitable) {
                    let Position { time, next: tick, .. } = manifest.position;
                    return Ok(Inventory { time, tick, manifest: name, blobs: manifest.contents().cloned().collect() });
                }
            }
            tokio::time::sleep(POLL_EVERY).await;
        }
    }
}

impl Inventory {
    /// Copies what `backups` lacks or cannot return, and then records the backup. Returns the number of bytes copied.
    ///
    /// `sound` has the blobs that earlier attempts have written or read, and gains this one's. `report` is told how many blobs
    /// are done, and how many there are.
    pub async fn save<E: From<Error>>(
        &self,
        backups: &dyn BlobStore,
        sound: &mut BTreeSet<BlobName>,
        fetch_original: impl AsyncFn(&BlobName) -> Result<Bytes, E>,
        report: impl Fn(usize, usize),
    ) -> Result<u64, E> {
        let original = async |blob: &BlobName| {
            let bytes = fetch_original(blob).await?;
            Ok::<_, E>(blob.verify(&bytes).map(|()| bytes)?)
        };
        let put = async |blob: &BlobName, bytes: Bytes| patiently(|| backups.put(blob, bytes.clone())).await;
        let record = original(&self.manifest).await?;
        let manifest = Manifest::decode(&record).map_err(unreadable(&self.manifest))?;

        let mut listed = BTreeSet::from_iter(patiently(|| backups.list(SNAPSHOTS)).await?);
        listed.extend(patiently(|| backups.list(TABLES)).await?);
        // A listing also names a file that is damaged, or that a bucket has moved to an archive.
        let secure = async |blob: &BlobName| {
            if listed.contains(blob) && matches!(backups.get(blob).await, Ok(Some(_))) {
                return Ok::<_, E>((blob.clone(), 0));
            }
            let bytes = original(blob).await?;
            put(blob, bytes.clone()).await?;
            if listed.contains(blob) {
                fetch(backups, blob).await?;
            }
            Ok((blob.clone(), bytes.len() as u64))
        };
        // The new blobs go first, since the engine keeps its snapshot only while it is asked for them.
        let mut unsure = Vec::from_iter(self.blobs.iter().filter(|&blob| !sound.contains(blob)));
        unsure.sort_by_key(|&blob| listed.contains(blob));
        let total = unsure.len();
        let mut secured = stream::iter(unsure).map(secure).buffer_unordered(BLOBS_AT_ONCE).enumerate();
        let mut copied_bytes = 0;
        while let Some((earlier, outcome)) = secured.next().await {
            let (blob, bytes) = outcome?;
            sound.insert(blob);
            copied_bytes += bytes;
            report(earlier + 1, total);
        }

        let mut exported = BTreeMap::new();
        for table in manifest.position.catalog.tables() {
            let Some(files) = manifest.tables.get(&table.id) else { continue };
            let get = async |blob: &BlobName| fetch(backups, blob).await;
            exported.insert(table.id, ExportedChanges::write(table, files, get, &put).await?);
        }
        let script = Bytes::from(duckdb::script(&manifest.tables, &exported, &manifest.position));
        for (folder, extension, bytes) in [(SNAPSHOTS, SCRIPT_EXTENSION, script), (RECORDS, MANIFEST_EXTENSION, record)]
        {
            put(&BlobName::new(&format!("{folder}/{}", self.time), extension, &bytes), bytes).await?;
        }
        Ok(copied_bytes)
    }
}

/// The times of the backups in a `place`.
pub async fn backup_times(place: &dyn BlobStore) -> Result<BTreeSet<CommitTime>> {
    Ok(records(place).await?.iter().filter_map(BlobName::number).map(CommitTime).collect())
}

/// The records of the backups in a `place`. Anything deeper is another place, whose files are all beneath it.
pub(super) async fn records(place: &dyn BlobStore) -> Result<Vec<BlobName>> {
    let listed = patiently(|| place.list(RECORDS)).await?;
    Ok(listed.into_iter().filter(|blob| blob.as_str().matches('/').count() == 1).collect())
}

/// The blobs that the backups in a `place` consist of.
pub(super) async fn contents(place: &dyn BlobStore) -> Result<BTreeSet<BlobName>> {
    let mut blobs = BTreeSet::new();
    for record in records(place).await? {
        let saved = Manifest::decode(&fetch(place, &record).await?).map_err(unreadable(&record))?;
        blobs.extend(saved.contents().cloned());
    }
    Ok(blobs)
}

/// Reads a `blob` from a `place` that is not this log's own.
pub(super) async fn fetch(place: &dyn BlobStore, blob: &BlobName) -> Result<Bytes> {
    let lacking = || Error::new(Code::Damaged, format!("the backup lacks {blob}")).with_hint("Restore another.");
    patiently(|| place.get(blob)).await?.ok_or_else(lacking)
}

/// Repeats a call to such a place while it may yet succeed, for at most [`PLACE_TIMEOUT`].
pub(super) async fn patiently<T, F: Future<Output = Result<T>>>(call: impl Fn() -> F) -> Result<T> {
    retry_for(PLACE_TIMEOUT, POLL_EVERY, call).await
}
