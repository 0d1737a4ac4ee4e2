//! Reads the blob store and the tick store as one log.
//!
//! Reads retry through any outage, so an error is final. Missing data is reported either as trimmed on purpose
//! ([`Code::HistoryGone`]) or as lost ([`Code::Damaged`]), and is never skipped.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deltaflow_ir::Place;
use deltaflow_model::{Code, Error, Result};
use deltaflow_wire::{FormatError, release};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use serde::Serialize;

use crate::compaction::{MANIFEST_EXTENSION, RECORDS, SNAPSHOTS};
use crate::compaction_lease::CompactionLease;
use crate::entry::{CompactionState, TickEntry};
use crate::retry::{RETRY_AFTER, Retries, is_temporary, retry_while_unavailable};
use crate::segment::{self, Header};
use crate::{BlobName, BlobStore, Position, TickIndex, TickStore};

/// How often a reader that cannot get a blob checks whether the log still has a use for it.
const CHECK_START_EVERY: Duration = Duration::from_secs(1);

/// The folder in which each log that has begun in a bucket has put its first tick.
const OWNERS: &str = "owners";

/// The two stores that hold a log. It is cheap to clone.
#[derive(Clone)]
pub struct Log {
    /// The store for segments and snapshots.
    pub blobs: Arc<dyn BlobStore>,
    /// The store for ticks, which decides their order.
    pub ticks: Arc<dyn TickStore>,
}

impl Log {
    /// Whether `position` belongs to this log, and not to an earlier log in the same place. The check needs the tick
    /// before the position, so it fails with [`Code::HistoryGone`] if that tick has been trimmed, or if the log can no
    /// longer be read from the position.
    pub async fn contains(&self, position: &Position) -> Result<bool> {
        let Some(last) = position.next.checked_sub(1) else { return Ok(true) };
        if self.head().await? <= last {
            return Ok(false);
        }
        // Ticks are deleted a file at a time, so they may outlast their segments.
        if position.next < self.compaction().await?.oldest {
            return Err(self.missing(tick(position.next), position.next).await);
        }
        Ok(self.entries(last).try_next().await?.is_some_and(|entry| entry.time == position.last_tick_time()))
    }

    /// Fails if the log has no tick, but its blob store holds backups, or the files of a log that has begun.
    /// A restore that was interrupted leaves neither a segment nor a manifest that was written under a lease.
    pub(crate) async fn check_no_foreign_blobs(&self) -> Result<()> {
        if self.head().await? > 0 {
            return Ok(());
        }
        if let Some(record) = retry_while_unavailable(|| self.blobs.list(RECORDS)).await?.first() {
            return Err(Error::new(Code::InvalidArgument, "cannot begin a new log in a place that holds backups")
                .with_detail(format!("It holds {record}."))
                .with_hint(
                    "Give the engine another folder, or the cluster another name or prefix, and restore into that.",
                ));
        }
        let segments = retry_while_unavailable(|| self.blobs.list(segment::FOLDER)).await?;
        let snapshots = retry_while_unavailable(|| self.blobs.list(SNAPSHOTS)).await?;
        let is_compacted = |blob: &&BlobName| {
            blob.extension() == MANIFEST_EXTENSION && blob.epoch() > Some(CompactionLease::default().epoch)
        };
        match segments.first().or(snapshots.iter().find(is_compacted)) {
            // Another sequencer may have begun this log meanwhile.
            Some(blob) if self.head().await? == 0 => Err(foreign(blob)),
            _ => Ok(()),
        }
    }

    /// Marks the blob store as this log's, and fails if another log has marked it. This must succeed before the second tick
    /// is written. Two logs that begin at once have no files yet, but at least one of them finds the other's mark.
    pub(crate) async fn claim_blobs(&self) -> Result<()> {
        if !self.blobs.may_be_shared() {
            return Ok(());
        }
        let first = retry_while_unavailable(|| self.ticks.read(0)).await?.swap_remove(0);
        let ours = BlobName::new(&format!("{OWNERS}/first"), "tick", &first);
        retry_while_unavailable(|| self.blobs.put(&ours, first.clone())).await?;
        let marks = retry_while_unavailable(|| self.blobs.list(OWNERS)).await?;
        match marks.iter().find(|&mark| *mark != ours) {
            // Another sequencer may have claimed the store meanwhile, before the other log came.
            Some(theirs) if self.head().await? == 1 => Err(foreign(theirs)),
            _ => Ok(()),
        }
    }

    /// Fails if `value` must not be stored yet, because the cluster may still go back to a release that cannot read it.
    pub(crate) fn check_storable(&self, value: &impl Serialize) -> Result<()> {
        let version = self.ticks.cluster_version();
        let Some(tag) = release::first_unknown_to(version, value) else { return Ok(()) };
        Err(Error::new(Code::NotSupported, "this is not available until the cluster's upgrade has been finalized")
            .with_detail(format!("It needs `{tag}`, which the releases of cluster version {version} cannot read."))
            .with_hint("Run `deltaflow cluster finalize`, once you are sure that you will not roll back."))
    }

    /// An endless stream of the ticks, starting at `from`.
    pub(crate) fn entries(&self, from: TickIndex) -> BoxStream<'static, Result<TickEntry>> {
        let pages = stream::try_unfold((self.clone(), from), |(log, from)| async move {
            let page = match retry_while_unavailable(|| log.ticks.read(from)).await {
                Err(error) if error.code == Code::HistoryGone => return Err(log.missing(tick(from), from).await),
                page => page?,
            };
            let next = from + page.len() as u64;
            let entries = (from..).zip(page).map(|(index, bytes)| decode_entry(index, &bytes));
            Ok(Some((stream::iter(entries), (log, next))))
        });
        pages.try_flatten().boxed()
    }

    pub(crate) async fn head(&self) -> Result<TickIndex> {
        retry_while_unavailable(|| self.ticks.head()).await
    }

    /// The state of compaction, as of a moment after this call began.
    pub(crate) async fn compaction(&self) -> Result<CompactionState> {
        Ok(self.last_tick().await?.map(|tick| tick.compaction).unwrap_or_default())
    }

    /// The last tick, as of a moment after this call began.
    pub(crate) async fn last_tick(&self) -> Result<Option<TickEntry>> {
        loop {
            let Some(last) = self.head().await?.checked_sub(1) else { return Ok(None) };
            match retry_while_unavailable(|| self.ticks.read(last)).await {
                Err(error) if error.code == Code::HistoryGone => tokio::time::sleep(RETRY_AFTER).await,
                page => return decode_entry(last, &page?[0]).map(Some),
            }
        }
    }

    pub(crate) async fn put(&self, name: BlobName, bytes: Bytes) -> Result<BlobName> {
        self.blobs.put(&name, bytes).await.map(|()| name)
    }

    /// Fetches a blob that must exist for as long as tick `needed_by` may be read.
    pub(crate) async fn fetch(&self, blob: &BlobName, needed_by: TickIndex) -> Result<Bytes> {
        self.while_needed(blob, needed_by, || self.blobs.get(blob)).await
    }

    pub(crate) async fn shares(&self, segment: &BlobName, place: Place, admitted_at: TickIndex) -> Result<Vec<Bytes>> {
        self.while_needed(segment, admitted_at, || self.blobs.get_shares(segment, place)).await
    }

    /// Repeats a `read` of `blob` until the store answers, or tick `needed_by` has been trimmed. While some stores are
    /// down, the others may never be able to say that a blob has been deleted.
    async fn while_needed<T, F>(&self, blob: &BlobName, needed_by: TickIndex, read: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<Option<T>>>,
    {
        let mut checked_at = tokio::time::Instant::now();
        let mut retries = Retries::default();
        let attempt = loop {
            match read().await {
                Err(error) if is_temporary(&error) => _ = retries.note(&error),
                outcome => break outcome?,
            }
            if checked_at.elapsed() >= CHECK_START_EVERY {
                let compaction = tokio::time::timeout(CHECK_START_EVERY, self.compaction()).await;
                if matches!(compaction, Ok(Ok(compaction)) if needed_by < compaction.oldest) {
                    break None;
                }
                checked_at = tokio::time::Instant::now();
            }
            tokio::time::sleep(RETRY_AFTER).await;
        };
        match attempt {
            Some(found) => Ok(found),
            None => Err(self.missing(blob, needed_by).await),
        }
    }

    pub(crate) async fn header(&self, segment: &BlobName, admitted_at: TickIndex) -> Result<Arc<Header>> {
        Header::decode(&self.fetch(segment, admitted_at).await?).map_err(unreadable(segment))
    }

    /// The error for something that was not found, which depends on whether tick `needed_by` has been trimmed.
    async fn missing(&self, what: impl Display, needed_by: TickIndex) -> Error {
        match self.compaction().await {
            Ok(compaction) if needed_by < compaction.oldest => Error::new(
                Code::HistoryGone,
                format!("the log now starts at tick {}, after {needed_by}", compaction.oldest),
            ),
            Ok(_) => damaged(format!("{what} is missing")),
            Err(error) => error,
        }
    }
}

fn foreign(blob: &BlobName) -> Error {
    Error::new(Code::InvalidArgument, "cannot begin a new log where another log keeps its files")
        .with_detail(format!("The bucket or the stores hold {blob}, which is not this log's."))
        .with_hint("Give this cluster another name, or empty stores. A cluster's name is never reused.")
}

pub(crate) fn damaged(message: String) -> Error {
    Error::new(Code::Damaged, message)
        .with_detail("It held acknowledged data, so going on without it would give wrong answers.")
        .with_hint("Restore the data folder from a backup.")
}

/// Converts a decoding error into one that names `what` could not be decoded.
pub(crate) fn unreadable(what: impl Display) -> impl FnOnce(FormatError) -> Error {
    move |error| {
        let message = format!("cannot read {what}: {error}");
        match error {
            FormatError::UnknownVersion { .. } | FormatError::UnknownTag(_) => {
                Error::new(Code::UnknownVersion, message)
            }
            FormatError::Damaged | FormatError::WrongKind { .. } => damaged(message),
        }
    }
}

fn decode_entry(index: TickIndex, bytes: &[u8]) -> Result<TickEntry> {
    let entry = TickEntry::decode(bytes).map_err(unreadable(tick(index)))?;
    if entry.index == index { Ok(entry) } else { Err(damaged(format!("tick {} stands at {index}", entry.index))) }
}

fn tick(index: TickIndex) -> impl Display {
    std::fmt::from_fn(move |f| write!(f, "tick {index}"))
}
