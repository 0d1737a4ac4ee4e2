//! A manifest describes a snapshot: the files that hold each table at a position, and the earlier snapshots that are
//! still kept.
//!
//! Invariant: the latest manifest alone names every blob under `tables/` and `snapshots/` that anyone may still need.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deltaflow_model::{Code, CommitTime, Result, TableId};
use deltaflow_wire::{Format, FormatError};
use serde::{Deserialize, Serialize};

use super::SNAPSHOT_EVERY;
use super::layers::Layer;
use super::table_files::TableFiles;
use crate::entry::CompactionState;
use crate::ledger::Ledger;
use crate::log::unreadable;
use crate::progress::{ABSENCE_TIMEOUT, LogPins};
use crate::tasks::offload;
use crate::{BlobName, Log, Position, TickIndex};

const FORMAT: Format = Format::tagged("manifest");

/// A base is at least this old, so that a replica that starts from it can rebuild its views' last minute of changes.
const BASE_AGE: Duration = Duration::from_secs(60);
/// A base is kept for one more snapshot interval, which gives a replica that has just chosen it the time to pin it.
pub(super) const KEPT_AGE: Duration = BASE_AGE.saturating_add(SNAPSHOT_EVERY);
/// A pin on a snapshot of this age is ignored unless its reader is advancing, so that a stuck replica can't make the log
/// grow for ever. The replica can start again from a base.
const MAX_PINNED_AGE: Duration = Duration::from_hours(2);

/// The description of one snapshot. The default stands for the start of the log.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Manifest {
    #[serde(skip)]
    pub(super) name: Option<BlobName>,
    pub(super) generation: u64,
    pub position: Position,
    pub(super) tables: BTreeMap<TableId, TableFiles>,
    /// The ledger's deduplication state at that position. Only the latest snapshot's layers and script are kept.
    pub(super) dedup: Vec<Layer>,
    /// A DuckDB script that reads the tables. The engine itself does not use it.
    script: Option<BlobName>,
    /// The earlier snapshots that are kept, oldest first. The log starts at the first of them.
    earlier: Vec<SnapshotRef>,
    /// The blobs that only earlier snapshots need, each with the generation of the last snapshot that needs it.
    retired: Vec<(BlobName, u64)>,
}

/// The position of an earlier snapshot, and the name of its manifest.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct SnapshotRef {
    pub generation: u64,
    pub next: TickIndex,
    pub time: CommitTime,
    running: Duration,
    pub manifest: Option<BlobName>,
}

impl Manifest {
    /// The manifest of the next generation. The log then starts at the latest snapshot that is old enough, and whose
    /// successor is not past the pin. That successor is what [`Self::base_before_pins`] may choose. Ages are counted
    /// up to the running time `now`.
    ///
    /// For example, with a snapshot every 10 s, no pin, and the new one at 100 s, the log starts at the snapshot at 30
    /// s, which is [`KEPT_AGE`] old. If a replica has pinned a tick at 25 s, the log starts at 10 s.
    pub(super) fn succeed(
        &self,
        position: Position,
        tables: BTreeMap<TableId, TableFiles>,
        dedup: Vec<Layer>,
        script: BlobName,
        pinned_from: LogPins,
        now: Duration,
    ) -> Self {
        let mut earlier: Vec<SnapshotRef> = self.earlier.iter().cloned().chain([self.snapshot_ref()]).collect();
        let can_start_at = |&at: &usize| {
            let age = now.saturating_sub(earlier[at].running);
            let successor = earlier.get(at + 1).map_or(position.next, |it| it.next);
            let pin = if age < MAX_PINNED_AGE { pinned_from.by_any } else { pinned_from.by_advancing };
            age >= KEPT_AGE && pin.is_none_or(|pin| successor <= pin)
        };
        let first = (0..earlier.len()).rfind(can_start_at).unwrap_or(0);
        earlier.drain(..first);

        let generation = self.generation + 1;
        let script = Some(script);
        let position = Position { catalog: position.catalog.without_conditions().into(), ..position };
        let mut next = Self { name: None, generation, position, tables, dedup, script, earlier, retired: Vec::new() };
        // Retire the blobs that this generation no longer uses, and forget those that no kept snapshot needs.
        let current: BTreeSet<&BlobName> = next.base_blobs().collect();
        let dropped =
            self.base_blobs().filter(|blob| !current.contains(blob)).map(|blob| (blob.clone(), self.generation));
        let first_kept = next.oldest().generation;
        next.retired = self.retired.iter().cloned().chain(dropped).filter(|&(_, last)| last >= first_kept).collect();
        next
    }

    /// This manifest's content, as the first snapshot of another log, which has this `script` for it.
    pub(super) fn moved_to(self, position: Position, script: BlobName) -> Self {
        Self { name: None, position, script: Some(script), earlier: Vec::new(), retired: Vec::new(), ..self }
    }

    /// This manifest's content alone, for a continuous backup. It has no purge's condition.
    pub(super) fn into_base(self) -> Self {
        let catalog = self.position.catalog.without_prepared_purges().into();
        let position = Position { catalog, unshipped_purges: Arc::default(), ..self.position };
        Self { name: None, position, script: None, earlier: Vec::new(), retired: Vec::new(), ..self }
    }

    /// Whether some of the files still hold purged rows.
    pub(super) fn is_purging(&self) -> bool {
        self.tables.values().any(TableFiles::is_purging)
    }

    /// The next generation, which is yet to be [moved](Self::moved_to) to another log.
    pub(super) fn advanced_to(
        self,
        position: Position,
        tables: BTreeMap<TableId, TableFiles>,
        dedup: Vec<Layer>,
    ) -> Self {
        let position = Position { catalog: position.catalog.without_conditions().into(), ..position };
        Self { name: None, generation: self.generation + 1, position, tables, dedup, ..self }
    }

    /// A manifest of the next generation with the same content.
    pub(super) fn repeated(&self) -> Self {
        self.repeated_at(self.position.running, LogPins::default())
    }

    /// Like [`Self::repeated`], without the earlier snapshots that are not needed at the running time `now`.
    pub(super) fn repeated_at(&self, now: Duration, pinned_from: LogPins) -> Self {
        let script = self.script.clone().expect("every snapshot has a script");
        self.succeed(self.position.clone(), self.tables.clone(), self.dedup.clone(), script, pinned_from, now)
    }

    /// The state that a tick must carry to publish this manifest.
    pub(super) fn compaction(&self) -> CompactionState {
        let running = Some(self.position.running);
        CompactionState {
            generation: self.generation,
            manifest: self.name.clone(),
            oldest: self.oldest().next,
            has_purged: self.position.catalog.may_have_purged(),
            running,
            holds_lapsed_through: CommitTime::default(),
        }
    }

    /// The snapshot at which the log starts.
    pub(super) fn oldest(&self) -> SnapshotRef {
        self.earlier.first().cloned().unwrap_or_default()
    }

    /// The latest snapshot that is old enough to be a base.
    pub(super) fn base(&self) -> SnapshotRef {
        let old_enough =
            self.earlier.iter().rfind(|snapshot_ref| snapshot_ref.running + BASE_AGE <= self.position.running);
        old_enough.cloned().unwrap_or_else(|| self.oldest())
    }

    /// A base that no pin precedes, or else the oldest that is as recent as an absent replica's checkpoint can be.
    ///
    /// It is the second oldest snapshot, since the oldest may be deleted before a new pin takes effect. Only at the start
    /// of the log has there been no snapshot to spare.
    pub(super) fn base_before_pins(&self) -> SnapshotRef {
        let usual = self.base();
        let mut candidates = self.earlier.iter().skip(usize::from(self.oldest().generation > 0));
        let is_recent = |it: &SnapshotRef| self.position.running - it.running <= ABSENCE_TIMEOUT;
        candidates.find(|it| it.next < usual.next && is_recent(it)).cloned().unwrap_or(usual)
    }

    pub(super) fn base_at(&self, next: TickIndex) -> Option<SnapshotRef> {
        self.kept().chain([self.oldest()]).find(|snapshot_ref| snapshot_ref.next == next)
    }

    /// The snapshots that are kept, oldest first.
    pub(super) fn kept(&self) -> impl Iterator<Item = SnapshotRef> {
        self.earlier.iter().cloned().chain([self.snapshot_ref()])
    }

    pub(super) fn needed_blobs(&self) -> impl Iterator<Item = &BlobName> {
        self.contents().chain(&self.script).chain(&self.name).chain(self.retired.iter().map(|(blob, _)| blob))
    }

    /// Every blob of this snapshot but the manifest itself and the script.
    pub(super) fn contents(&self) -> impl Iterator<Item = &BlobName> {
        let dedup = self.dedup.iter().map(|layer| &layer.blob);
        dedup.chain(self.tables.values().flat_map(TableFiles::blobs))
    }

    /// The prefix at which each key range of each table begins.
    #[cfg(test)]
    pub(crate) fn range_starts(&self) -> Vec<super::net::Prefix> {
        self.tables.values().flat_map(TableFiles::range_starts).collect()
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        FORMAT.decode(bytes)
    }

    pub(super) fn encode(&self) -> Bytes {
        FORMAT.encode(self)
    }

    /// The blobs that are needed to read this snapshot as a base.
    fn base_blobs(&self) -> impl Iterator<Item = &BlobName> {
        self.tables.values().flat_map(TableFiles::blobs).chain(&self.name)
    }

    pub(super) fn snapshot_ref(&self) -> SnapshotRef {
        let Position { next, time, running, .. } = self.position;
        SnapshotRef { generation: self.generation, next, time, running, manifest: self.name.clone() }
    }
}

impl Log {
    pub(crate) async fn last_manifest(&self) -> Result<Manifest> {
        loop {
            let compaction = self.compaction().await?;
            match self.manifest(compaction.manifest, compaction.oldest).await {
                Err(error) if error.code == Code::HistoryGone => {}
                outcome => return outcome,
            }
        }
    }

    /// The last manifest, and the ledger at its position.
    pub(crate) async fn last_snapshot(&self) -> Result<(Manifest, Ledger)> {
        loop {
            let manifest = self.last_manifest().await?;
            match self.ledger(&manifest).await {
                Err(_) if self.compaction().await?.generation > manifest.generation => {}
                ledger => return Ok((manifest, ledger?)),
            }
        }
    }

    pub(super) async fn manifest(&self, name: Option<BlobName>, needed_by: TickIndex) -> Result<Manifest> {
        let Some(name) = name else { return Ok(Manifest::default()) };
        let bytes = self.fetch(&name, needed_by).await?;
        let manifest = offload(move || Manifest::decode(&bytes)).await.map_err(unreadable(&name))?;
        Ok(Manifest { name: Some(name), ..manifest })
    }
}
