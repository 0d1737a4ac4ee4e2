//! Writes a line that may be too long to hold in memory, which is a view's initial content or one large update, a piece
//! at a time.

use std::sync::Arc;

use bytes::Bytes;
use deltaflow_catalog::View;
use deltaflow_codec::decode::variable_bytes;
use deltaflow_model::{Chunk, CommitTime};

use super::encoding::{LineEncoding, PIECE_BYTES};
use super::snapshots::{Correction, SharedSnapshot};
use crate::offload::QUICK_ROWS;

/// Rows are encoded about this many bytes at a time, so a piece is not much longer than [`PIECE_BYTES`].
const SLICE_BYTES: usize = 16 << 10;

/// One view's changes at one time, and how much of them has been written.
pub(super) struct LongLine {
    view: Arc<View>,
    time: CommitTime,
    encoding: Arc<dyn LineEncoding>,
    snapshot: Arc<SharedSnapshot>,
    correction: Option<Correction>,
    /// The next row to write. It counts through the snapshot's rows, and then through the correction's new rows.
    next_row: usize,
    has_begun: bool,
    has_written_rows: bool,
}

impl LongLine {
    pub(super) fn new(
        view: Arc<View>,
        time: CommitTime,
        encoding: Arc<dyn LineEncoding>,
        snapshot: Arc<SharedSnapshot>,
        correction: Option<Correction>,
    ) -> Self {
        Self { view, time, encoding, snapshot, correction, next_row: 0, has_begun: false, has_written_rows: false }
    }

    /// Whether encoding the line would take too long for an async thread.
    pub(super) fn is_slow(&self) -> bool {
        let rows = &self.snapshot.changes.rows;
        rows.len() > QUICK_ROWS || rows.heap_bytes() > PIECE_BYTES
    }

    /// Returns the next piece, and the rest of the line unless that piece is the last.
    pub(super) fn next_piece(mut self) -> (Bytes, Option<Self>) {
        let mut out = Vec::new();
        if !std::mem::replace(&mut self.has_begun, true) {
            self.encoding.begin(&self.view, self.time, &mut out);
        }
        while out.len() < PIECE_BYTES {
            let Some(rows) = self.next_rows() else {
                self.encoding.end(&self.view, self.time, &self.snapshot.changes.errors, &mut out);
                return (out.into(), None);
            };
            self.encoding.rows(&self.view, self.time, &rows, !self.has_written_rows, &mut out);
            self.has_written_rows |= !rows.is_empty();
        }
        (out.into(), Some(self))
    }

    /// Ends the line early, so that an error can follow it. No `complete` will cover the rows that have been written.
    pub(super) fn cut_short(self) -> Bytes {
        let mut out = Vec::new();
        self.encoding.end(&self.view, self.time, &[], &mut out);
        out.into()
    }

    /// Returns the next slice of rows with the correction applied, which may be empty, or `None` after the last slice.
    fn next_rows(&mut self) -> Option<Chunk> {
        let shared = &self.snapshot.changes.rows;
        let start = self.next_row;
        let rows = match start.checked_sub(shared.len()) {
            None => slice_from(shared, start),
            Some(start) => slice_from(&self.correction.as_ref()?.new_rows, start),
        }?;
        self.next_row += rows.len();

        // Apply the corrections that fall within this slice, and leave out the rows that are then gone.
        let corrections = self.correction.as_ref().map_or(&[][..], |correction| &correction.diffs);
        let count_before = |row| corrections.partition_point(|&(position, _)| position < row);
        let corrections = &corrections[count_before(start)..count_before(self.next_row)];
        if corrections.is_empty() {
            return Some(rows);
        }
        let mut diffs = rows.diffs().to_vec();
        for &(position, diff) in corrections {
            diffs[position - start] += diff;
        }
        let rows = rows.with_diffs(diffs);
        Some(rows.filter(|row| rows.diffs()[row] != 0))
    }
}

/// Returns about [`SLICE_BYTES`] of rows from `start` on and at least one row, or `None` if no rows are left.
fn slice_from(rows: &Chunk, start: usize) -> Option<Chunk> {
    let mut end = start;
    let mut bytes = 0;
    while end < rows.len() && bytes < SLICE_BYTES {
        bytes += (rows.width() + 1) * size_of::<i64>() + rows.row(end).map(variable_bytes).sum::<usize>();
        end += 1;
    }
    (end > start).then(|| rows.slice(start..end))
}
