//! Notices that the log has lost ticks, from the checkpoints and snapshots that were taken after them.
//!
//! Invariant: a position is saved only once its ticks stand. So one of this log's history that the log lacks proves a loss.

use deltaflow_model::{Code, Error, Result};

use crate::compaction::{MANIFEST_EXTENSION, Manifest, SNAPSHOTS};
use crate::{Log, Position};

impl Log {
    /// Whether the log [contains](Self::contains) the `saved` position, given any other that is surely its `own`. If the log
    /// once had that position, this stops the log and fails.
    pub async fn vouches_for(&self, saved: &Position, own: &Position) -> Result<bool> {
        match self.contains(saved).await? {
            false if saved.may_share_log_with(own) => Err(self.report_loss(saved).await),
            is_contained => Ok(is_contained),
        }
    }

    /// Stops the log and fails, if its blobs have a snapshot from beyond its head. A sequencer would sweep that away.
    pub async fn check_no_later_snapshot(&self) -> Result<()> {
        let published = self.compaction().await?.generation;
        for blob in self.blobs.list(SNAPSHOTS).await? {
            if blob.extension() == MANIFEST_EXTENSION
                && blob.number() > Some(published)
                && let Ok(Some(bytes)) = self.blobs.get(&blob).await
                && let Ok(Manifest { position, .. }) = Manifest::decode(&bytes)
                && position.next > self.head().await?
            {
                return Err(self.report_loss(&position).await);
            }
        }
        Ok(())
    }

    async fn report_loss(&self, saved: &Position) -> Error {
        let unexplained = || Error::new(Code::Damaged, format!("the log has lost its tick of {}", saved.time));
        self.ticks.report_loss().await.err().unwrap_or_else(unexplained)
    }
}
