//! The names of what a continuous backup consists of, and the listing of its place.
//!
//! Invariant: a base or a shipment is *stale* if a purge that concerns it has been erased from the place, and its name does not
//! say that it was rewritten for that. A stale piece is never read, so nothing that comes back to the place brings back a purged row.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use deltaflow_model::{Code, CommitTime, Error, Result};
use itertools::Itertools;

use crate::compaction::Manifest;
use crate::compaction::backup::{fetch, patiently};
use crate::log::unreadable;
use crate::tasks::offload;
use crate::{BlobName, BlobStore, TickIndex};

const OWNER: &str = "owner";
const BASES: &str = "bases";
const TICKS: &str = "ticks";
pub(super) const PURGES: &str = "purges";
const ERASED_EXTENSION: &str = "erased";
/// The shipments that begin among so many ticks share a folder, so that no listing grows with the time that is kept. No shipment
/// has more ticks than this.
pub(super) const TICKS_PER_FOLDER: u64 = 1 << 14;

/// A set of tables, as a Bloom filter of one word.
pub(super) type TableMask = u64;

/// A continuous backup, as its place listed it at one time.
#[derive(Clone)]
pub struct ContinuousBackup {
    pub(super) store: Arc<dyn BlobStore>,
    /// The bases that may be read, oldest first.
    pub(super) bases: Vec<BaseName>,
    /// The bases that are stale, or have been rewritten.
    pub(super) spent_bases: Vec<BlobName>,
    /// The mark of each erasure: the time of its last purge, and the tables that it was for.
    pub(super) erasures: Vec<(BlobName, CommitTime, TableMask)>,
    /// The records of purges, in order of time.
    pub(super) purge_records: Vec<(CommitTime, BlobName)>,
}

/// What the name of a base says.
#[derive(Clone)]
pub(super) struct BaseName {
    pub blob: BlobName,
    pub time: CommitTime,
    pub next: TickIndex,
    /// The time of the last purge that it has been rewritten for.
    pub erased_through: CommitTime,
}

/// What the name of a shipment says.
#[derive(Clone)]
pub(super) struct ShipmentName {
    pub blob: BlobName,
    pub span: ShipmentSpan,
    /// The time of the last purge that it has been rewritten for.
    pub erased_through: CommitTime,
}

/// What a shipment holds. Rewriting it does not change this.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct ShipmentSpan {
    pub first: TickIndex,
    pub next: TickIndex,
    /// The time of its last tick.
    pub time: CommitTime,
    pub tables: TableMask,
}

/// A place whose calls are repeated while they may yet succeed.
struct PatientPlace(Arc<dyn BlobStore>);

impl ContinuousBackup {
    /// Lists what is in a place, which may be nothing.
    pub async fn open(store: Arc<dyn BlobStore>) -> Result<Self> {
        Self::list(Arc::new(PatientPlace(store))).await
    }

    /// Whether there is nothing to recover.
    pub fn is_empty(&self) -> bool {
        self.bases.is_empty()
    }

    /// The same backup as it is now.
    pub(super) async fn listed_again(&self) -> Result<Self> {
        Self::list(self.store.clone()).await
    }

    async fn list(store: Arc<dyn BlobStore>) -> Result<Self> {
        // A base is rewritten before the mark that makes it stale is written, so the marks are listed first.
        let mut erasures = Vec::new();
        let mut purge_records = Vec::new();
        for blob in store.list(PURGES).await? {
            match (numbers_in(&blob).as_slice(), blob.extension()) {
                (&[time, tables], ERASED_EXTENSION) => erasures.push((blob, CommitTime(time), tables)),
                (&[time], _) => purge_records.push((CommitTime(time), blob)),
                _ => {}
            }
        }
        purge_records.sort();
        let listed = store.list(BASES).await?;
        let mut backup = Self { store, bases: Vec::new(), spent_bases: Vec::new(), erasures, purge_records };
        let erased_through = backup.erased_through();
        let parsed = listed.into_iter().filter_map(BaseName::parse);
        for base in parsed.sorted_by_key(|base| (base.time, base.erased_through)) {
            if base.time.max(base.erased_through) < erased_through {
                backup.spent_bases.push(base.blob);
            } else {
                backup.spent_bases.extend(backup.bases.pop_if(|last| last.time == base.time).map(|last| last.blob));
                backup.bases.push(base);
            }
        }
        Ok(backup)
    }

    /// The time of the last purge whose rows have left the place.
    pub(super) fn erased_through(&self) -> CommitTime {
        self.erasures.iter().map(|&(_, time, _)| time).max().unwrap_or_default()
    }

    /// Says that the purges of these `tables` up to `time` have left the place.
    pub(super) async fn mark_erased(&self, time: CommitTime, tables: TableMask) -> Result<()> {
        self.put(&format!("{PURGES}/{time}-{tables}"), ERASED_EXTENSION, Bytes::from_static(b"erased\n")).await
    }

    /// Marks the place as that of the `log` with this identity, and fails if it is another's.
    pub(super) async fn claim_for(&self, log: u64) -> Result<()> {
        let mut owners = self.store.list(OWNER).await?;
        if owners.is_empty() {
            self.put(&format!("{OWNER}/{log}"), "log", log.to_string().into()).await?;
            owners = self.store.list(OWNER).await?;
        }
        if owners.iter().all(|owner| owner.number() == Some(log)) {
            return Ok(());
        }
        Err(Error::new(Code::InvalidArgument, "it holds the continuous backup of another engine, so name a new place"))
    }

    pub(super) async fn put(&self, path: &str, extension: &str, bytes: Bytes) -> Result<()> {
        self.store.put(&BlobName::new(path, extension, &bytes), bytes).await
    }

    pub(super) async fn read_base(&self, base: &BaseName) -> Result<Manifest> {
        let bytes = fetch(&*self.store, &base.blob).await?;
        offload(move || Manifest::decode(&bytes)).await.map_err(unreadable(&base.blob))
    }

    /// Records a base, all of whose files the place has.
    pub(super) async fn put_base(&self, manifest: &Manifest, erased_through: CommitTime) -> Result<()> {
        let position = &manifest.position;
        self.put(&format!("{BASES}/{}-{}-{erased_through}", position.time, position.next), "base", manifest.encode())
            .await
    }

    /// The shipments in the folder with this `number` that may be read, in order, and those that are stale.
    pub(super) async fn shipments_in(&self, number: u64) -> Result<(Vec<ShipmentName>, Vec<BlobName>)> {
        let is_stale = |shipment: &ShipmentName| {
            self.erasures.iter().any(|&(_, time, tables)| shipment.awaits_erasure(time, tables))
        };
        let listed = self.store.list(&format!("{TICKS}/{number:010}")).await?;
        let parsed = listed.into_iter().filter_map(ShipmentName::parse);
        let (stale, sound): (Vec<_>, _) = parsed.sorted_by_key(|it| it.span.first).partition(is_stale);
        Ok((sound, stale.into_iter().map(|shipment| shipment.blob).collect()))
    }
}

impl BaseName {
    fn parse(blob: BlobName) -> Option<Self> {
        let [time, next, erased_through] = numbers_in(&blob)[..] else { return None };
        Some(Self { blob, time: CommitTime(time), next, erased_through: CommitTime(erased_through) })
    }
}

impl ShipmentName {
    fn parse(blob: BlobName) -> Option<Self> {
        let [first, next, time, tables, erased_through] = numbers_in(&blob)[..] else { return None };
        let span = ShipmentSpan { first, next, time: CommitTime(time), tables };
        Some(Self { blob, span, erased_through: CommitTime(erased_through) })
    }

    /// Whether it has yet to be rewritten for the purges of these `tables` up to `time`. A purge's tick ends its shipment.
    pub(super) fn awaits_erasure(&self, time: CommitTime, tables: TableMask) -> bool {
        self.span.time <= time && self.erased_through < time && self.span.tables & tables != 0
    }
}

impl ShipmentSpan {
    /// The name of a shipment with these `bytes`.
    pub(super) fn name(self, erased_through: CommitTime, bytes: &[u8]) -> BlobName {
        let Self { first, next, time, tables } = self;
        let folder = first / TICKS_PER_FOLDER;
        BlobName::new(&format!("{TICKS}/{folder:010}/{first}-{next}-{time}-{tables}-{erased_through}"), TICKS, bytes)
    }
}

/// The first folder that may have a shipment with this `tick`.
pub(super) fn first_folder_with(tick: TickIndex) -> u64 {
    (tick / TICKS_PER_FOLDER).saturating_sub(1)
}

pub(super) fn numbers_in(blob: &BlobName) -> Vec<u64> {
    (0..).map_while(|place| blob.number_at(place)).collect()
}

#[async_trait]
impl BlobStore for PatientPlace {
    async fn put(&self, name: &BlobName, bytes: Bytes) -> Result<()> {
        patiently(|| self.0.put(name, bytes.clone())).await
    }

    async fn get(&self, name: &BlobName) -> Result<Option<Bytes>> {
        patiently(|| self.0.get(name)).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<BlobName>> {
        patiently(|| self.0.list(folder)).await
    }

    async fn delete(&self, names: &[BlobName]) -> Result<()> {
        if names.is_empty() { Ok(()) } else { patiently(|| self.0.delete(names)).await }
    }
}
