//! Changes that nobody is waiting to read, which are put by unsorted until they make a large run.

use deltaflow_model::{Chunk, CommitTime};

use crate::format::{Sorted, StateFormat};
use crate::size::StateSize;

/// This many chunks are joined into one, since each costs some hundred bytes that are not charged.
const CHUNKS_JOINED: usize = 16;
/// The changes are written once they have come in this many chunks, however small, which takes some ten seconds.
const MAX_CHUNKS: usize = 256;

#[derive(Default)]
pub(super) struct DeferredChanges {
    chunks: Vec<Chunk>,
    /// How many chunks have been added.
    added: usize,
    pub(super) size: StateSize,
}

impl DeferredChanges {
    pub(super) fn push(&mut self, changes: Chunk) {
        if changes.is_empty() {
            return;
        }
        self.size += StateSize { rows: changes.len(), bytes: changes.heap_bytes(), ..StateSize::default() };
        self.chunks.push(changes);
        self.added += 1;
        if self.added.is_multiple_of(CHUNKS_JOINED) && self.size.rows < 64 * self.added {
            let joined = Chunk::concat(&self.chunks.split_off(self.chunks.len() - CHUNKS_JOINED));
            self.chunks.push(joined);
            self.size.bytes = self.chunks.iter().map(Chunk::heap_bytes).sum();
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    pub(super) fn is_overdue(&self) -> bool {
        self.added >= MAX_CHUNKS
    }

    /// The changes as a run of this `format` stores them, without those to rows that expire before `expired_before`.
    pub(super) fn into_sorted(self, format: &StateFormat, expired_before: CommitTime) -> Sorted {
        let mut rows = Chunk::concat(&self.chunks);
        drop(self);
        if let Some(expiry) = format.expiry {
            let times = rows.column(expiry.column).words();
            rows = rows.filter(|row| expiry.of(times[row]) >= expired_before);
        }
        let sorted = format.sort(&rows);
        if format.candidates_for.is_some() {
            let candidates = format.candidates_among(&format.groups(sorted.clone()));
            return sorted.gather(&candidates.expect("the format keeps candidates"));
        }
        format.for_run(&sorted).unwrap_or(sorted)
    }
}
