//! Regroups rows into steps of a bounded size, so that compaction's memory follows neither how many rows have piled up nor
//! how many columns their table has gained since they were written.

use std::collections::VecDeque;
use std::sync::Arc;

use deltaflow_model::{Chunk, Result, Table};

use super::file_store::FileStore;
use crate::BlobName;
use crate::tasks::offload;

/// Rows in order: those of some files, which are read one at a time and then discarded, and then some in memory.
pub(super) struct CompactionSteps {
    table: Arc<Table>,
    step_bytes: usize,
    files: VecDeque<BlobName>,
    chunks: VecDeque<Chunk>,
    /// The rest of the file or the chunk that has been begun.
    pieces: Box<dyn Iterator<Item = Chunk> + Send>,
    /// The piece that did not fit in the last step.
    left_over: Option<Chunk>,
}

impl CompactionSteps {
    pub(super) fn new(table: &Arc<Table>, step_bytes: usize, files: Vec<BlobName>, chunks: Vec<Chunk>) -> Self {
        let pieces = Box::new(std::iter::empty());
        Self { table: table.clone(), step_bytes, files: files.into(), chunks: chunks.into(), pieces, left_over: None }
    }

    /// The next rows, with all of the table's columns. They take at most a step's bytes, or are one row.
    pub(super) async fn next(&mut self, file_store: &FileStore) -> Result<Option<Chunk>> {
        let mut parts = Vec::new();
        let mut bytes = 0;
        while let Some(piece) = self.next_piece(file_store).await? {
            bytes += piece.value_bytes();
            if bytes > self.step_bytes && !parts.is_empty() {
                self.left_over = Some(piece);
                break;
            }
            parts.push(piece);
        }
        Ok(offload(move || (!parts.is_empty()).then(|| Chunk::concat(&parts))).await)
    }

    async fn next_piece(&mut self, file_store: &FileStore) -> Result<Option<Chunk>> {
        loop {
            if let Some(piece) = self.left_over.take().or_else(|| self.pieces.next()) {
                return Ok(Some(piece));
            }
            // The rows that are used up are freed before the next are read.
            self.pieces = Box::new(std::iter::empty());
            let rows = if let Some(blob) = self.files.pop_front() {
                let rows = file_store.read(&self.table, &blob).await?;
                file_store.discard(&blob).await;
                rows
            } else {
                let Some(rows) = self.chunks.pop_front() else { return Ok(None) };
                rows
            };
            self.pieces = Box::new(self.table.fit_in_pieces(rows, self.step_bytes));
        }
    }
}
