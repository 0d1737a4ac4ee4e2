//! Lists the blobs without which the log could not be read from its start, so that a store can tell what it lacks.
//!
//! Invariant: the list comes from ticks and the manifest that they publish, never from what any store says it holds. A
//! sweep deletes none of these blobs until a later snapshot has been published.

use std::collections::VecDeque;

use deltaflow_model::{Code, Result};
use futures::TryStreamExt;

use crate::{BlobName, Log, TickIndex};

/// The blobs that the log needs: those of the published manifest, and the segments of every tick that is still kept.
///
/// It remembers what it has read, so a refresh costs only the new ticks, and a manifest if there has been a snapshot.
pub struct NeededBlobs {
    log: Log,
    /// The name of the manifest that `compacted` was taken from.
    manifest: Option<BlobName>,
    compacted: Vec<BlobName>,
    /// Each segment and imported file with the tick that admitted it, oldest first.
    segments: VecDeque<(TickIndex, BlobName)>,
    /// The first tick that has not been read.
    next: TickIndex,
}

impl NeededBlobs {
    /// Starts with an empty list, which [`refresh`](Self::refresh) fills.
    pub fn new(log: Log) -> Self {
        Self { log, manifest: None, compacted: Vec::new(), segments: VecDeque::new(), next: 0 }
    }

    /// Brings the list up to every tick that stood when the call began, waiting out any outage.
    ///
    /// If it is cancelled, the next call goes on from where this one stopped.
    pub async fn refresh(&mut self) -> Result<()> {
        loop {
            match self.read_to_head().await {
                // A snapshot was published meanwhile, and the log now starts later.
                Err(error) if error.code == Code::HistoryGone => {}
                outcome => return outcome,
            }
        }
    }

    /// The blobs that were needed at the last refresh.
    pub fn names(&self) -> impl Iterator<Item = &BlobName> {
        self.compacted.iter().chain(self.segments.iter().map(|(_, segment)| segment))
    }

    async fn read_to_head(&mut self) -> Result<()> {
        let head = self.log.head().await?;
        let compaction = self.log.compaction().await?;
        if compaction.manifest != self.manifest {
            let manifest = self.log.manifest(compaction.manifest.clone(), compaction.oldest).await?;
            self.compacted = manifest.needed_blobs().cloned().collect();
            self.manifest = compaction.manifest;
        }

        // The rows of the ticks before the log's start are in the manifest's files.
        let forgotten = self.segments.partition_point(|&(tick, _)| tick < compaction.oldest);
        self.segments.drain(..forgotten);
        self.next = self.next.max(compaction.oldest);

        let mut entries = self.log.entries(self.next);
        while self.next < head
            && let Some(entry) = entries.try_next().await?
        {
            self.segments
                .extend(entry.segments().chain(entry.imported_files()).map(|segment| (entry.index, segment.clone())));
            self.next += 1;
        }
        Ok(())
    }
}
