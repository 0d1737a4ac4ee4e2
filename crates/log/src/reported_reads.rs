//! Tells a process how large the segments are that it reads, so that it can leave room for their rows.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use deltaflow_model::Result;

use crate::{BlobName, BlobStore, Log};

/// A blob store that reports the size of each segment of rows that is read from it. It always reads segments whole.
struct ReportedReads<F> {
    blobs: Arc<dyn BlobStore>,
    report: F,
}

impl Log {
    /// The same log, which calls `report` with the size of each segment of rows before the reader gets it.
    pub fn reporting_reads(self, report: impl Fn(usize) + Send + Sync + 'static) -> Self {
        Self { blobs: Arc::new(ReportedReads { blobs: self.blobs, report }), ..self }
    }
}

#[async_trait]
impl<F: Fn(usize) + Send + Sync + 'static> BlobStore for ReportedReads<F> {
    async fn put(&self, name: &BlobName, bytes: Bytes) -> Result<()> {
        self.blobs.put(name, bytes).await
    }

    async fn get(&self, name: &BlobName) -> Result<Option<Bytes>> {
        let found = self.blobs.get(name).await?;
        if let Some(segment) = found.as_ref().filter(|_| name.holds_rows()) {
            (self.report)(segment.len());
        }
        Ok(found)
    }

    async fn list(&self, folder: &str) -> Result<Vec<BlobName>> {
        self.blobs.list(folder).await
    }

    async fn delete(&self, names: &[BlobName]) -> Result<()> {
        self.blobs.delete(names).await
    }

    async fn needs_room_of(&self, bytes: u64) -> bool {
        self.blobs.needs_room_of(bytes).await
    }

    fn may_be_shared(&self) -> bool {
        self.blobs.may_be_shared()
    }
}
