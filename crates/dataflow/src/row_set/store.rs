//! Decides which blocks of rows stay in memory, and derives the sizes of blocks and buffers from the budget.
//!
//! Blocks are read from first to last, and seldom, so keeping the recently used ones would gain little. A block stays
//! in memory if there is room when it is made, and otherwise goes to disk for good.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use deltaflow_model::containment;
use deltaflow_state::Spilled;

use crate::{MAX_ERROR_BYTES, MemoryBudget};

/// The blocks in memory may take this fraction of the budget, and the rows that await sorting as much again.
const BUDGET_FRACTION: usize = 32;
/// While the disk refuses blocks, they may take this fraction instead. A full disk then stops only large views.
const OVERDRAFT_FRACTION: usize = 4;
/// Merges that can wait do so once sorters hold this fraction, which is twice their share.
const MERGING_FRACTION: usize = 16;
/// They need not wait below this, however small the budget is. It is room for a hundred merges of narrow rows.
const MIN_MERGING_BYTES: usize = 16 << 20;
/// The errors that await reporting may take this fraction, and no less than one view needs to replace all of its own.
const ERROR_FRACTION: usize = 8;
/// [`SpilledBytes`] are written in pieces of this size, since each is copied in memory first.
const SPILLED_PIECE_BYTES: usize = 256 << 10;

/// The part of a process's memory and disk that holds sets of rows.
#[derive(Clone, Debug)]
pub struct RowStore(Arc<MemoryBudget>);

/// Immutable bytes, in memory or on disk.
#[derive(Debug)]
pub(super) struct StoredBytes {
    store: RowStore,
    place: BytesPlace,
}

#[derive(Debug)]
enum BytesPlace {
    Memory(Bytes),
    /// The flag says whether the last read failed.
    Disk(Spilled, AtomicBool),
}

/// Bytes that are on disk until this is dropped, for a caller that can do without them if the disk fails.
pub struct SpilledBytes {
    store: RowStore,
    pieces: Vec<Spilled>,
}

/// The memory that one sorter's unsorted rows or the inputs of one merge take, which is counted until this is dropped.
pub(super) struct SorterCharge {
    store: RowStore,
    bytes: usize,
}

/// The size of one view's errors at one time, in memory or on disk, which is counted until this is dropped.
pub(crate) struct ErrorCharge {
    store: RowStore,
    bytes: usize,
}

impl RowStore {
    /// The reason with which work fails if the store cannot take its rows.
    pub const NO_ROOM: &str = "its rows do not fit in memory, and the disk has no room for them";

    /// How the reason begins with which work fails if the disk does not return its rows. That is no fault of any view's.
    pub const READ_FAILED: &str = "its rows cannot be read back from disk";

    /// The store that takes its share of `memory`, and spills where that does.
    pub fn new(memory: &Arc<MemoryBudget>) -> Self {
        Self(Arc::clone(memory))
    }

    /// The budget of which the store takes its share.
    pub fn memory(&self) -> &Arc<MemoryBudget> {
        &self.0
    }

    /// A store that keeps everything in memory.
    pub fn unbounded() -> Self {
        Self(MemoryBudget::unbounded())
    }

    /// The budget of the whole process.
    pub fn budget_bytes(&self) -> usize {
        self.0.budget_bytes()
    }

    /// The bytes that blocks and unsorted rows take in memory.
    pub fn resident_bytes(&self) -> usize {
        self.0.row_sets.block_bytes.load(Relaxed) + self.0.row_sets.sorter_bytes.load(Relaxed)
    }

    /// A set of up to this many unpacked bytes is kept as one chunk. Each reader has its own copy of such a set, so
    /// 400 readers take a tenth of the budget at most.
    pub fn small_bytes(&self) -> usize {
        (self.budget_bytes() / 4096).clamp(1 << 10, 512 << 10)
    }

    /// The unpacked size of a block. A reader holds one block from each of a handful of runs, which comes to about the
    /// size of a small set. Below 32 KiB, a packed block would waste most of the disk's 4 KiB.
    pub(super) fn block_bytes(&self) -> usize {
        (self.small_bytes() / 4).max(32 << 10)
    }

    /// A sorter makes a run of this many bytes of rows. At the most, 4 MiB, sorting them takes some tens of
    /// milliseconds, for which the collector reports no other view.
    pub(super) fn sort_bytes(&self) -> usize {
        self.block_bytes() * 32
    }

    /// How many more blocks merges may unpack. They leave half of the sorters' memory for unsorted rows.
    pub(super) fn spare_blocks(&self) -> usize {
        let limit = self.budget_bytes() / BUDGET_FRACTION / 2;
        limit.saturating_sub(self.0.row_sets.sorter_bytes.load(Relaxed)) / self.block_bytes()
    }

    /// Whether sorters hold so much that no further merge should begin. Each holds a few blocks however little is spare, and
    /// a block has at least one row.
    pub(super) fn is_full_of_merges(&self) -> bool {
        self.0.row_sets.sorter_bytes.load(Relaxed) > (self.budget_bytes() / MERGING_FRACTION).max(MIN_MERGING_BYTES)
    }

    /// Fails unless the disk has `bytes` free. A set checks this with its own size as it grows, so that it can be
    /// merged, and so that it never takes the last of a disk which the log shares.
    pub(crate) fn check_room(&self, bytes: usize) {
        let is_short = || self.0.disk_space().is_some_and(|disk| disk.free_bytes < bytes as u64);
        if bytes > self.budget_bytes() / BUDGET_FRACTION && is_short() {
            containment::fail(Self::NO_ROOM);
        }
    }

    /// Writes `bytes` to disk, unless the disk has no room for them.
    pub fn spill(&self, bytes: &[u8]) -> Option<SpilledBytes> {
        let pieces = bytes.chunks(SPILLED_PIECE_BYTES).map(|piece| self.0.spill(piece.to_vec()));
        Some(SpilledBytes { store: self.clone(), pieces: pieces.collect::<Option<_>>()? })
    }

    pub(super) fn keep(&self, bytes: Bytes) -> StoredBytes {
        let resident = self.0.row_sets.block_bytes.load(Relaxed) + bytes.len();
        if resident > self.budget_bytes() / BUDGET_FRACTION {
            if let Some(spilled) = self.0.spill(bytes.to_vec()) {
                return StoredBytes { store: self.clone(), place: BytesPlace::Disk(spilled, false.into()) };
            }
            if resident > self.budget_bytes() / OVERDRAFT_FRACTION {
                containment::fail(Self::NO_ROOM);
            }
        }
        self.0.row_sets.block_bytes.fetch_add(bytes.len(), Relaxed);
        StoredBytes { store: self.clone(), place: BytesPlace::Memory(bytes) }
    }
}

impl SpilledBytes {
    /// Appends the bytes to `out`, or fails if the disk has lost or damaged them.
    pub fn read_into(&self, out: &mut Vec<u8>) -> io::Result<()> {
        for piece in &self.pieces {
            out.extend_from_slice(&self.store.0.read_spilled(piece)?);
        }
        Ok(())
    }
}

impl StoredBytes {
    /// If the disk has lost the bytes, that fails the work at hand. Its node then fetches or computes them again.
    pub(super) fn read(&self) -> Bytes {
        match &self.place {
            BytesPlace::Memory(bytes) => bytes.clone(),
            BytesPlace::Disk(spilled, has_failed) => {
                let outcome = self.store.0.read_spilled(spilled);
                has_failed.store(outcome.is_err(), Relaxed);
                outcome.unwrap_or_else(|error| containment::fail(format!("{}: {error}", RowStore::READ_FAILED))).into()
            }
        }
    }

    /// Whether the last attempt to read the bytes failed.
    pub(super) fn has_failed(&self) -> bool {
        matches!(&self.place, BytesPlace::Disk(_, has_failed) if has_failed.load(Relaxed))
    }

    /// Has the disk begin to read the bytes, if they are there.
    pub(super) fn prefetch(&self) {
        if let BytesPlace::Disk(spilled, _) = &self.place {
            spilled.prefetch();
        }
    }
}

impl Drop for StoredBytes {
    fn drop(&mut self) {
        if let BytesPlace::Memory(bytes) = &self.place {
            self.store.0.row_sets.block_bytes.fetch_sub(bytes.len(), Relaxed);
        }
    }
}

impl SorterCharge {
    pub(super) fn new(store: &RowStore) -> Self {
        Self { store: store.clone(), bytes: 0 }
    }

    pub(super) fn store(&self) -> &RowStore {
        &self.store
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn set(&mut self, bytes: usize) {
        self.store.0.row_sets.sorter_bytes.fetch_add(bytes.wrapping_sub(self.bytes), Relaxed);
        self.bytes = bytes;
    }

    /// Whether the rows should be sorted into a run now: because they are enough for one, or because all sorters
    /// together hold too much and these rows would fill a good part of a disk block.
    pub(super) fn is_due(&self) -> bool {
        const WORTH_A_RUN_BYTES: usize = 4 << 10;
        let is_crowded =
            || self.store.0.row_sets.sorter_bytes.load(Relaxed) > self.store.budget_bytes() / BUDGET_FRACTION;
        self.bytes > self.store.sort_bytes() || self.bytes > WORTH_A_RUN_BYTES && is_crowded()
    }
}

impl Drop for SorterCharge {
    fn drop(&mut self) {
        self.set(0);
    }
}

impl ErrorCharge {
    pub(crate) fn new(store: &RowStore) -> Self {
        Self { store: store.clone(), bytes: 0 }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn set(&mut self, bytes: usize) {
        self.store.0.row_sets.error_bytes.fetch_add(bytes.wrapping_sub(self.bytes), Relaxed);
        self.bytes = bytes;
    }

    /// Whether the errors of all views together take more than their share.
    pub(crate) fn is_crowded(&self) -> bool {
        let limit_bytes = (self.store.budget_bytes() / ERROR_FRACTION).max(2 * MAX_ERROR_BYTES);
        self.store.0.row_sets.error_bytes.load(Relaxed) > limit_bytes
    }
}

impl Drop for ErrorCharge {
    fn drop(&mut self) {
        self.set(0);
    }
}
