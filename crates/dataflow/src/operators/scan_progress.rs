//! Counts how much of their sources the backfills of one install have read.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Instant;

use deltaflow_model::Chunk;
use deltaflow_state::Snapshot;

use super::Pieces;
use crate::BackfillStats;

/// The progress of the scans that have begun. Rows are read only as fast as the new operators take them, so this is the
/// progress of those operators too.
#[derive(Default)]
pub(crate) struct ScanProgress {
    began: Cell<Option<Instant>>,
    rows: Cell<u64>,
    rows_read: Cell<u64>,
}

impl ScanProgress {
    /// Counts the pieces of `scan`, which reads all of `source`, as they are drawn.
    pub(crate) fn track(self: &Rc<Self>, source: &Snapshot, mut scan: impl Iterator<Item = Chunk> + 'static) -> Pieces {
        let mut unread = source.stored_updates() as u64;
        self.rows.set(self.rows.get() + unread);
        self.began.set(self.began.get().or_else(|| Some(Instant::now())));
        let progress = Rc::clone(self);
        Box::new(std::iter::from_fn(move || {
            // Updates that cancel are never drawn, so the end of the scan accounts for whatever is left.
            let piece = scan.next();
            let read = piece.as_ref().map_or(unread, |piece| unread.min(piece.len() as u64));
            unread -= read;
            progress.rows_read.set(progress.rows_read.get() + read);
            piece
        }))
    }

    /// The figures so far, or `None` if no scan that has begun has rows left.
    pub(crate) fn stats(&self) -> Option<BackfillStats> {
        let elapsed = self.began.get()?.elapsed();
        let stats = BackfillStats { rows: self.rows.get(), rows_read: self.rows_read.get(), rows_resumed: 0, elapsed };
        (stats.rows_read < stats.rows).then_some(stats)
    }
}
