//! Tells whether an arrangement has lately been written more than it has been read.
//!
//! A merge pays for itself in the lookups that then search fewer runs. A stream that is stored for a join with a small
//! table is read only when that table changes, and most of its merges never pay. See `journal/unseen-queries.md`.

use std::sync::atomic::{AtomicI64, Ordering};

/// The most rows by which either kind of use may be ahead. A busy worker reverses so many within seconds.
const MAX_LEAD: i64 = 1 << 18;

/// The rows that have been written, less the keys that have been looked up. Updates from several threads may be lost,
/// which can only affect when runs are merged.
#[derive(Debug, Default)]
pub(crate) struct WriteLead(AtomicI64);

impl WriteLead {
    pub(crate) fn note_written(&self, rows: usize) {
        self.add(rows as i64);
    }

    pub(crate) fn note_looked_up(&self, keys: usize) {
        self.add(-(keys as i64));
    }

    pub(crate) fn is_ahead(&self) -> bool {
        self.0.load(Ordering::Relaxed) > 0
    }

    fn add(&self, rows: i64) {
        self.0.store((self.0.load(Ordering::Relaxed) + rows).clamp(-MAX_LEAD, MAX_LEAD), Ordering::Relaxed);
    }
}
