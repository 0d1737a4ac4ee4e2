//! Reads a stretch of a snapshot, a piece at a time.

use std::cmp::Ordering;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use deltaflow_model::{Chunk, Packed};

use super::format::Format;
use super::run::{Mark, Run};
use super::snapshot::Snapshot;
use crate::PIECE_ROWS;

/// Yields pieces that follow each other in the snapshot's order, though the rows within one are in no order.
///
/// All the updates to a row fall in one piece, where retractions have been applied.
pub(crate) struct Cursor {
    format: Rc<Format>,
    unread: Vec<(Arc<Run>, Range<usize>)>,
}

impl Cursor {
    pub(super) fn new(snapshot: &Snapshot, positions: impl Fn(&Run) -> Range<usize>) -> Self {
        let unread = snapshot.runs.iter().map(|run| (Arc::clone(run), positions(run))).collect();
        Self { format: Rc::clone(&snapshot.format), unread }
    }

    /// The next piece, made of at most `rows` rows of each run. It may be empty, if they all cancel.
    pub(crate) fn next_piece(&mut self, rows: usize) -> Option<Chunk> {
        self.unread.retain(|(_, unread)| !unread.is_empty());
        if self.unread.is_empty() {
            return None;
        }
        let horizon = self.horizon(rows);
        let (mut extents, mut len) = (Vec::new(), 0);
        for (run, unread) in &mut self.unread {
            let near = unread.start..unread.end.min(unread.start + rows);
            unread.start = match &horizon {
                Some(horizon) => run.seek(&self.format, near.clone(), horizon, Ordering::is_le),
                None => near.end,
            };
            len += unread.start - near.start;
            extents.extend(run.extents(near.start..unread.start));
        }
        let piece = Packed::gather(&self.format.layouts, len, extents.into_iter());
        Some(if piece.diffs().iter().any(|&diff| diff < 0) { piece.consolidate() } else { piece })
    }

    /// The last row that can be read without taking more than `rows` from any run, unless that is all of them.
    fn horizon(&self, rows: usize) -> Option<Mark> {
        let mut horizon: Option<Mark> = None;
        for (run, unread) in self.unread.iter().filter(|(_, unread)| unread.len() > rows) {
            let (page, row) = run.place(unread.start + rows - 1);
            if horizon.as_ref().is_none_or(|known| known.compare_row(&self.format, page, row).is_lt()) {
                horizon = Some(Mark::of_packed_row(&self.format, page, row));
            }
        }
        horizon
    }
}

impl Iterator for Cursor {
    type Item = Chunk;

    fn next(&mut self) -> Option<Chunk> {
        self.next_piece(PIECE_ROWS / 2)
    }
}
