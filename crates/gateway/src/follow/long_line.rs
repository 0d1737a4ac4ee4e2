//! Writes a line that may be too long to hold in memory, which is a view's initial content or one large update, a piece
//! at a time.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use deltaflow_catalog::View;
use deltaflow_cluster::{ChangeSet, RowStream, unreadable};
use deltaflow_codec::decode::variable_bytes;
use deltaflow_model::{Chunk, CommitTime, Diff, Error, Result};

use super::encoding::{LineEncoding, PIECE_BYTES};
use crate::offload::QUICK_ROWS;

/// Rows are encoded about this many bytes at a time, so a piece is not much longer than [`PIECE_BYTES`].
const SLICE_BYTES: usize = 16 << 10;

/// One view's changes at one time, and how much of them has been written.
pub(super) struct LongLine {
    view: Arc<View>,
    time: CommitTime,
    encoding: Arc<dyn LineEncoding>,
    rows: RowStream,
    errors: Vec<(Diff, Error)>,
    /// The chunk that is being written, and the position of its next row.
    chunk: Chunk,
    next_row: usize,
    /// Whether the line is written even if it has no changes, as that of a view's content is.
    is_content: bool,
    has_begun: bool,
    /// Whether encoding the line would take too long for an async thread.
    pub(super) is_slow: bool,
    pub(super) created_at: Instant,
}

impl LongLine {
    pub(super) fn new(
        view: Arc<View>,
        time: CommitTime,
        encoding: Arc<dyn LineEncoding>,
        ChangeSet { rows, errors }: ChangeSet,
        is_content: bool,
    ) -> Self {
        Self {
            is_slow: rows.is_large() || rows.len() > QUICK_ROWS || rows.chunk().heap_bytes() > PIECE_BYTES,
            rows: rows.stream_leading(view.fields.len()),
            view,
            time,
            encoding,
            errors,
            chunk: Chunk::empty(&[]),
            next_row: 0,
            is_content,
            has_begun: false,
            created_at: Instant::now(),
        }
    }

    /// Returns the next piece, and whether it is the last. After an error, a line that has begun must be cut short.
    pub(super) fn next_piece(&mut self) -> Result<(Bytes, bool)> {
        let mut out = Vec::new();
        // A piece is lost if it ends in an error, so the line has begun only once a piece has been returned.
        let mut has_begun = self.has_begun;
        while out.len() < PIECE_BYTES {
            let rows = self.next_rows()?;
            // An update may change only columns that subscribers do not see, and then it has no line.
            if !has_begun && rows.is_none() && self.errors.is_empty() && !self.is_content {
                return Ok((Bytes::new(), true));
            }
            let is_first = !std::mem::replace(&mut has_begun, true);
            if is_first {
                self.encoding.begin(&self.view, self.time, &mut out);
            }
            let Some(rows) = rows else {
                self.encoding.end(&self.view, self.time, &self.errors, &mut out);
                return Ok((out.into(), true));
            };
            self.encoding.rows(&self.view, self.time, &rows, is_first, &mut out);
        }
        self.has_begun = true;
        Ok((out.into(), false))
    }

    /// Whether some of the line has been returned.
    pub(super) fn has_begun(&self) -> bool {
        self.has_begun
    }

    /// Ends the line early, so that an error can follow it. No `complete` will cover the rows that have been written.
    pub(super) fn cut_short(self) -> Bytes {
        let mut out = Vec::new();
        self.encoding.end(&self.view, self.time, &[], &mut out);
        out.into()
    }

    /// Returns about [`SLICE_BYTES`] of rows and at least one row, or `None` if no rows are left.
    fn next_rows(&mut self) -> Result<Option<Chunk>> {
        if self.next_row == self.chunk.len() {
            let Some(chunk) = self.rows.try_next().map_err(unreadable)? else { return Ok(None) };
            self.chunk = chunk;
            self.next_row = 0;
        }
        let start = self.next_row;
        let mut bytes = 0;
        while self.next_row < self.chunk.len() && bytes < SLICE_BYTES {
            let variable: usize = self.chunk.row(self.next_row).map(variable_bytes).sum();
            bytes += (self.chunk.width() + 1) * size_of::<i64>() + variable;
            self.next_row += 1;
        }
        Ok(Some(self.chunk.slice(start..self.next_row)))
    }
}
