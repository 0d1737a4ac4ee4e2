//! Begins a new log from what is left of another: some stores' folders, a server's folder, or a bucket.
//!
//! It takes the newest snapshot whose blobs are all there, and then compacts the ticks that follow it, up to the first whose
//! segments are not. A snapshot need not have been published, since it is made only from ticks that stand.
//!
//! Invariant: the new log has exactly what the old one had at one tick. See `journal/salvaging-a-log.md`.

use std::collections::{BTreeMap, BTreeSet};

use async_trait::async_trait;
use bytes::Bytes;
use deltaflow_model::{Code, CommitTime, Error, Result};
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use itertools::Itertools;

use super::backup::{BLOBS_AT_ONCE, patiently};
use super::{MANIFEST_EXTENSION, Manifest, SNAPSHOTS, TABLES};
use crate::entry::TickEntry;
use crate::log::unreadable;
use crate::reader::Fetched;
use crate::segment::Header;
use crate::{BlobName, BlobStore, Clock, Log, Position, TickIndex};

/// What is left of one log. Nothing in it is changed.
#[derive(Default)]
pub struct LogRemains {
    /// The places that hold some of its blobs.
    pub stores: Vec<Box<dyn BlobStore>>,
    /// Each run of consecutive ticks that has survived. A bucket has none.
    pub ticks: Vec<Vec<Bytes>>,
}

/// How far a log has been salvaged.
#[derive(Debug)]
pub struct Salvaged {
    /// The new log has everything with a stamp up to this time, and nothing later.
    pub through: CommitTime,
    /// That time, as a date and a time of day.
    pub moment: String,
    /// Why it has nothing later.
    pub limit: String,
    /// The tables that a later tick is known to have purged, and whose purged rows the new log may therefore have.
    pub purged_later: BTreeSet<String>,
}

impl Log {
    /// Like [`restore`](Self::restore), from the `remains` of a log in place of a backup.
    pub async fn salvage(
        &self,
        remains: &LogRemains,
        clock: &dyn Clock,
        keeps_tokens: bool,
    ) -> Result<Option<Salvaged>> {
        if self.has_begun().await? {
            return Ok(None);
        }
        self.check_no_foreign_blobs().await?;
        let mut first_fault = None;
        for snapshot in remains.snapshots().await? {
            let ticks = remains.ticks_after(&snapshot.position)?;
            // The start of a log is worth something only with its first ticks.
            if snapshot.generation == 0 && ticks.first().is_none_or(|first| first.compaction.manifest.is_some()) {
                continue;
            }
            let copied = match remains.first_lacking(&snapshot).await? {
                Some(blob) => Err(Error::new(Code::Damaged, format!("{blob} is missing"))),
                None => self.copy_snapshot(&snapshot, remains).await,
            };
            match copied {
                Ok(()) => {}
                Err(error) if error.code == Code::Damaged => {
                    tracing::warn!("the snapshot of {} is not whole: {error}", snapshot.position.time);
                    first_fault.get_or_insert(error);
                    continue;
                }
                Err(error) => return Err(error),
            }
            let (last, limit) = self.compact_remains(snapshot, ticks, remains).await?;
            let purged_later = remains.tables_purged_after(last.position.time).await;
            let through = self.begin_from(last, clock, keeps_tokens).await?;
            let moment = crate::lateness::print(through.as_event_time());
            return Ok(Some(Salvaged { through, moment, limit, purged_later }));
        }
        Err(match first_fault {
            Some(fault) => Error::new(Code::Damaged, format!("no snapshot there is whole. In the newest, {fault}"))
                .with_hint("Put the folders of all the stores that are left into one, and restore from that, or from a backup."),
            None => Error::new(Code::UndefinedObject, "there is no such backup")
                .with_hint("That place has no backup, and no snapshot of a log."),
        })
    }

    /// Applies `ticks` to a `snapshot` whose blobs this log has, as far as their segments remain. Returns the resulting
    /// snapshot, and why it goes no further.
    async fn compact_remains(
        &self,
        snapshot: Manifest,
        ticks: Vec<TickEntry>,
        remains: &LogRemains,
    ) -> Result<(Manifest, String)> {
        if ticks.is_empty() {
            return Ok((snapshot, "that is its last whole snapshot, and no later tick is there".into()));
        }
        let mut replay = self.replay_onto(snapshot).await?;
        let ticks = stream::iter(ticks).map(|entry| remains.fetch_tick(entry, self)).buffered(BLOBS_AT_ONCE);
        let limit = match replay.apply_whole(ticks.boxed(), |_| Vec::new()).await? {
            Some(error) => format!("the next tick is not whole: {error}"),
            None => "that is the last tick there".to_owned(),
        };
        Ok((replay.finish().await?, limit))
    }
}

impl LogRemains {
    /// The snapshots whose manifests can be read, newest first, and then the start of the log.
    async fn snapshots(&self) -> Result<Vec<Manifest>> {
        let mut manifests = Vec::new();
        for name in self.list(SNAPSHOTS).await?.into_iter().filter(|name| name.extension() == MANIFEST_EXTENSION) {
            let decode = |bytes: Bytes| Manifest::decode(&bytes).map_err(unreadable(&name));
            match patiently(|| self.get(&name)).await.and_then(|bytes| bytes.map(decode).transpose()) {
                Ok(manifest) => manifests.extend(manifest),
                Err(error) if error.code == Code::Damaged => tracing::warn!("a snapshot is passed over: {error}"),
                Err(error) => return Err(error),
            }
        }
        if !manifests
            .iter()
            .map(|it| &it.position)
            .filter(|it| it.history_id() != 0 && it.next > 0)
            .map(Position::history_id)
            .all_equal()
        {
            return Err(Error::new(Code::InvalidArgument, "that place has the snapshots of several logs")
                .with_hint("Restore from a folder that has the stores of just one cluster."));
        }
        manifests.sort_by_key(|manifest| (manifest.position.time, manifest.generation));
        Ok(manifests.into_iter().rev().chain([Manifest::default()]).collect())
    }

    /// A blob of the `snapshot` that no store lists. This saves copying most of a snapshot in vain.
    async fn first_lacking(&self, snapshot: &Manifest) -> Result<Option<BlobName>> {
        let listed = BTreeSet::from_iter([self.list(SNAPSHOTS).await?, self.list(TABLES).await?].concat());
        Ok(snapshot.contents().find(|blob| !listed.contains(blob)).cloned())
    }

    /// The longest run of ticks that goes on from `position`.
    fn ticks_after(&self, position: &Position) -> Result<Vec<TickEntry>> {
        let mut longest = Vec::new();
        for run in &self.ticks {
            let decode = |bytes: &Bytes| TickEntry::decode(bytes).map_err(unreadable("a tick"));
            let entries = run.iter().map(|bytes| decode(bytes).map(|entry| (entry.index, entry)));
            let mut entries: BTreeMap<TickIndex, TickEntry> = entries.try_collect()?;
            let later = entries.split_off(&position.next);
            let is_of_same_log = entries.last_key_value().is_none_or(|(_, last)| last.time == position.time);
            let goes_on = later.get(&position.next).is_some_and(|next| next.time > position.time);
            if is_of_same_log && goes_on && later.len() > longest.len() {
                longest = later.into_values().collect();
            }
        }
        Ok(longest)
    }

    /// The tables that are purged after `time`, as far as the ticks and their segments can be read.
    async fn tables_purged_after(&self, time: CommitTime) -> BTreeSet<String> {
        let entries = self.ticks.iter().flatten().filter_map(|bytes| TickEntry::decode(bytes).ok());
        let changes = BTreeSet::from_iter(entries.filter(|entry| entry.time > time).filter_map(|entry| entry.change));
        let mut tables = BTreeSet::new();
        for segment in changes {
            if let Ok(bytes) = self.fetch_segment(&segment).await
                && let Ok(header) = Header::decode(&bytes)
                && let Some(change) = header.change()
            {
                tables.extend(change.purges().map(|purge| purge.table.name.clone()));
            }
        }
        tables
    }

    /// Fetches a tick's segments, and copies its imported files to the `new` log, which reads or adopts them from there.
    async fn fetch_tick(&self, entry: TickEntry, new: &Log) -> Result<Fetched> {
        for file in entry.imported_files() {
            let bytes = self.fetch_segment(file).await?;
            patiently(|| new.blobs.put(file, bytes.clone())).await?;
        }
        let segments = try_join_all(entry.segments().map(|segment| self.fetch_segment(segment))).await?;
        Fetched::decode_apart(entry, segments).await
    }

    async fn fetch_segment(&self, segment: &BlobName) -> Result<Bytes> {
        // A store that cannot be read is as good as lost.
        let bytes = patiently(|| self.get(segment)).await.map_err(|error| Error::new(Code::Damaged, error.message))?;
        bytes.ok_or_else(|| Error::new(Code::Damaged, format!("{segment} is missing")))
    }
}

#[async_trait]
impl BlobStore for LogRemains {
    async fn put(&self, _: &BlobName, _: Bytes) -> Result<()> {
        unreachable!("a salvage only reads what is left")
    }

    /// Returns any store's sound copy.
    async fn get(&self, name: &BlobName) -> Result<Option<Bytes>> {
        let mut outcome = Ok(None);
        for store in &self.stores {
            match store.get(name).await {
                Ok(Some(bytes)) => return Ok(Some(bytes)),
                Ok(None) => {}
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }

    async fn list(&self, folder: &str) -> Result<Vec<BlobName>> {
        let listings = try_join_all(self.stores.iter().map(|store| patiently(|| store.list(folder)))).await?;
        Ok(listings.into_iter().flatten().sorted().dedup().collect())
    }

    async fn delete(&self, _: &[BlobName]) -> Result<()> {
        unreachable!("a salvage only reads what is left")
    }
}
