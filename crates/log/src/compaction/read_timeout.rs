//! Limits how long compaction waits for a blob.
//!
//! Other readers of the log retry through any outage. A compactor that did so would keep its lease for as long as its own
//! node cannot reach the blobs, while another sequencer may be able to.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use deltaflow_model::Result;

use crate::retry::{RETRY_AFTER, retry_for};
use crate::{BlobName, BlobStore};

/// How long a read is retried. It outlasts the restart of a store, and leaves time for a backup that is waiting.
const READ_TIMEOUT: Duration = Duration::from_secs(10);

/// A blob store whose reads fail for good once they have been retried for [`READ_TIMEOUT`].
pub(super) struct TimedReads(pub Arc<dyn BlobStore>);

#[async_trait]
impl BlobStore for TimedReads {
    async fn put(&self, name: &BlobName, bytes: Bytes) -> Result<()> {
        self.0.put(name, bytes).await
    }

    async fn get(&self, name: &BlobName) -> Result<Option<Bytes>> {
        retry_for(READ_TIMEOUT, RETRY_AFTER, || self.0.get(name)).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<BlobName>> {
        self.0.list(folder).await
    }

    async fn delete(&self, names: &[BlobName]) -> Result<()> {
        self.0.delete(names).await
    }

    async fn needs_room_of(&self, bytes: u64) -> bool {
        self.0.needs_room_of(bytes).await
    }
}
