//! How much data the clients have written, and so how much disk the log may reasonably take.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// The log keeps its segments, and the files of earlier snapshots, for about 90 s.
const KEPT_FOR: Duration = Duration::from_secs(100);
/// That is ten snapshots, each of which may have rewritten a table whole.
const COPIES_OF_HELD: u64 = 10;
/// A new row is in a segment, and perhaps in a file of changes too.
const COPIES_OF_WRITTEN: u64 = 2;
/// For the small tables, the manifests, the receipts and the envelopes of thousands of small segments.
const OVERHEAD_BYTES: u64 = 24 << 20;

/// Counts the bytes of the wide rows and of the bulk. All other rows are few and narrow.
#[derive(Default)]
pub(super) struct Volume {
    /// Oldest first, and no older than `KEPT_FOR`.
    written: VecDeque<(Instant, u64)>,
    max_held: u64,
}

impl Volume {
    /// Rows of so many `bytes` have just been acknowledged.
    pub(super) fn note_written(&mut self, bytes: u64) {
        self.written.push_back((Instant::now(), bytes));
        while self.written.pop_front_if(|(at, _)| at.elapsed() > KEPT_FOR).is_some() {}
    }

    /// The table of wide rows now holds so many `bytes`.
    pub(super) fn note_held(&mut self, bytes: u64) {
        self.max_held = self.max_held.max(bytes);
    }

    /// The most that one copy of the log may take, once nothing keeps it from being trimmed.
    pub(super) fn allowed_bytes(&self) -> u64 {
        let written: u64 = self.written.iter().map(|(_, bytes)| bytes).sum();
        OVERHEAD_BYTES + COPIES_OF_HELD * self.max_held + COPIES_OF_WRITTEN * written
    }
}
