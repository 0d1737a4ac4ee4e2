//! Begins a new log from a backup.
//!
//! Invariant: a restored log exists once its first tick does, so a restore may be killed at any instant. One that cannot
//! read what it needs ends with the reason. See `journal/a-backup-is-a-fold.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deltaflow_catalog::{AccessEdit, Catalog, Connector, Edit, Flow};
use deltaflow_model::{Code, CommitTime, Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;

use super::backup::{BLOBS_AT_ONCE, POLL_EVERY, fetch, records};
use super::{MANIFEST_EXTENSION, Manifest, SCRIPT_EXTENSION, duckdb};
use crate::clock::LONG_OUTAGE;
use crate::compaction_lease::CompactionLease;
use crate::entry::TickEntry;
use crate::log::unreadable;
use crate::retry::retry_while_unavailable;
use crate::{BlobName, BlobStore, Clock, Log, Position};

const REPORT_EVERY: Duration = Duration::from_secs(5);

impl Log {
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
    /// A backup cannot know which of its tokens have been revoked since, so all are, unless the caller `keeps_tokens`.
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
        self.copy_snapshot(&saved, backups).await?;
        self.begin_from(saved, clock, keeps_tokens).await.map(Some)
    }

    /// Copies the blobs of a `saved` snapshot from a `place` into this log.
    pub(super) async fn copy_snapshot(&self, saved: &Manifest, place: &dyn BlobStore) -> Result<()> {
        let copy = |blob: BlobName| async move {
            let bytes = fetch(place, &blob).await?;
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
        Ok(())
    }

    /// Writes the first tick, which publishes a `saved` snapshot whose blobs this log has. Returns that snapshot's time.
    pub(super) async fn begin_from(
        &self,
        saved: Manifest,
        clock: &dyn Clock,
        keeps_tokens: bool,
    ) -> Result<CommitTime> {
        let now = read_clock(clock).await.saturating_sub(saved.position.catalog.clock_delay());
        // The lost log may have given clients any time up to now. Starting after that keeps a view from seeming to
        // continue from such a time.
        let saved_at = saved.position.time;
        let catalog = Arc::new(restarted(&saved.position.catalog, keeps_tokens)?);
        let time = saved_at.max(now);
        let unshipped_purges = Arc::default();
        let position = Position { next: 0, time, catalog, backup: None, unshipped_purges, ..saved.position.clone() };
        let script = duckdb::script(&saved.tables, &BTreeMap::new(), &position);
        let script = self.put_restored(saved.generation, SCRIPT_EXTENSION, script.into()).await?;
        // A log starts at the first snapshot that its manifest lists as earlier, so two manifests are needed.
        let base = self.publishable(saved.moved_to(position, script)).await?;
        let latest = self.publishable(base.repeated()).await?;
        // The first tick tells this log from any other, even from one that is restored from this backup at the same time.
        let first = TickEntry::first(latest.position.time.next(), latest.compaction());
        let first = TickEntry { author: crate::tasks::unique_id(), ..first }.encode();
        while !self.has_begun().await? {
            retry_while_unavailable(|| self.ticks.append(0, first.clone())).await?;
        }
        if self.entries(0).try_next().await?.is_none_or(|first| first.compaction.manifest.is_none()) {
            return Err(Error::new(Code::InvalidArgument, "another sequencer has begun an empty log meanwhile")
                .with_hint("Start over with a new cluster, and tell every node of the backup."));
        }
        Ok(saved_at)
    }

    async fn publishable(&self, mut manifest: Manifest) -> Result<Manifest> {
        manifest.name = Some(self.put_restored(manifest.generation, MANIFEST_EXTENSION, manifest.encode()).await?);
        Ok(manifest)
    }

    async fn put_restored(&self, generation: u64, extension: &str, bytes: Bytes) -> Result<BlobName> {
        let epoch = CompactionLease::default().epoch;
        retry_while_unavailable(|| self.put_snapshot(generation, epoch, extension, bytes.clone())).await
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
            Flow::KafkaSource(_) | Flow::Archive(_) | Flow::TableSink(_) => {}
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

pub(super) async fn read_clock(clock: &dyn Clock) -> CommitTime {
    loop {
        match clock.now() {
            Some(now) => break now,
            None => tokio::time::sleep(POLL_EVERY).await,
        }
    }
}

async fn find_record(backups: &dyn BlobStore, time: Option<CommitTime>, now: CommitTime) -> Result<BlobName> {
    let records = records(backups).await?;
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
