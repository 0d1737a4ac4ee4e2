//! A page: a few thousand sorted rows, or fewer if they are wide. The rows are packed, and are in memory or on disk.
//! The page's index is always in memory.

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use deltaflow_model::{Chunk, NARROW_ROW_BYTES, Packed};
use parking_lot::{MappedRwLockReadGuard, Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};
use serde::{Deserialize, Serialize};

use super::disk::{SpillDisk, Spilled};
use super::index::Index;
use super::mark::RowMark;
use super::memory::MemoryBudget;
use super::rank::KeyRank;

/// The most rows that a page holds.
pub(super) const PAGE_ROWS: usize = 2048;
/// Wide rows are divided into pages of between this size and twice it, so that reading one row back from disk stays
/// cheap.
const PAGE_BYTES: usize = PAGE_ROWS * NARROW_ROW_BYTES;
/// A page's last row is never spilled. With this many rows to a page, that is at most a sixteenth of the state.
const MIN_ROWS: usize = 16;
/// A page of twice this size is divided however few rows it has. This size holds `MIN_ROWS` rows of 1 MiB each.
const LARGE_PAGE_BYTES: usize = 16 << 20;

/// The unit in which a [`Run`](super::Run) is merged, spilled and saved. A merge may pass a page on to its output run
/// unchanged, so several runs can share it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Page {
    pub(super) index: Index,
    /// The sort key of the last row, so that a search can skip the page without reading its rows.
    pub(super) last: RowMark,
    pub(super) len: usize,
    /// How many rows have a negative diff.
    pub(super) retractions: usize,
    /// How many rows have a diff of zero, which in a unique format means that they replace an older row.
    pub(super) replacements: usize,
    /// The rows, which a [`PageBlock`](super::PageBlock) encodes separately.
    #[serde(skip)]
    rows: PageRows,
    /// The budget that the page is charged to, once it is in a run.
    #[serde(skip)]
    memory: OnceLock<Arc<MemoryBudget>>,
    /// When the rows were last read, by the logical clock of that budget.
    #[serde(skip)]
    used_at: AtomicU64,
}

/// A page's packed rows, which are in memory, on disk, or both.
#[derive(Debug, Default)]
struct PageRows {
    /// The packed size.
    bytes: usize,
    /// The weight of the rows once they are unpacked.
    weight: usize,
    held: RwLock<Option<Packed>>,
    spilled: Mutex<Option<Arc<Spilled>>>,
}

impl Page {
    /// Packs a `range` of the sorted `rows`. The range has between one and [`PAGE_ROWS`] rows.
    pub(super) fn new(ranks: &[KeyRank], rows: &Chunk, range: Range<usize>, last: RowMark) -> Self {
        let diffs = rows.diffs()[range.clone()].iter();
        Self {
            index: Index::new(&ranks[range.clone()]),
            last,
            len: range.len(),
            retractions: diffs.clone().filter(|&&diff| diff < 0).count(),
            replacements: diffs.filter(|&&diff| diff == 0).count(),
            rows: Packed::of_rows(rows, range).into(),
            memory: OnceLock::new(),
            used_at: AtomicU64::new(0),
        }
    }

    /// Attaches the rows to a page that has just been deserialized.
    pub(super) fn with_rows(mut self, rows: Packed) -> Self {
        self.rows = rows.into();
        self
    }

    /// Charges the page to `memory`, unless it was charged before.
    pub(super) fn settle(self: &Arc<Self>, memory: &Arc<MemoryBudget>) {
        if self.memory.get().is_none() {
            self.memory.get_or_init(|| Arc::clone(memory));
            self.used_at.store(memory.clock(), Relaxed);
            memory.admit(self, self.index_bytes() + self.rows.bytes);
        }
    }

    /// Borrows the rows, reading them from disk if need be. They cannot be evicted while they are borrowed.
    #[inline]
    pub(super) fn rows(self: &Arc<Self>) -> MappedRwLockReadGuard<'_, Packed> {
        let memory = self.memory();
        self.used_at.store(memory.clock(), Relaxed);
        // A lookup may borrow a page twice while the merge thread waits for the write lock, so the read must be
        // recursive.
        let held = RwLockReadGuard::try_map(self.rows.held.read_recursive(), Option::as_ref).ok();
        held.unwrap_or_else(|| self.read_from_disk(memory))
    }

    /// Starts reading the rows from disk if they are not in memory, so that many reads can overlap.
    #[inline]
    pub(super) fn prefetch(&self) {
        if !self.is_in_memory() {
            self.rows.on_disk().prefetch();
        }
    }

    /// The rows in their on-disk encoding. This does not bring them back into memory.
    pub(super) fn encoded_rows(&self) -> Vec<u8> {
        let held = self.rows.held.read().as_ref().map(encode);
        held.unwrap_or_else(|| self.rows.on_disk().read(self.memory().disk()))
    }

    /// Records that the rows are on disk at `place`, and releases any earlier copy on disk.
    pub(super) fn move_to(&self, place: Spilled) {
        if let Some(memory) = self.memory.get().filter(|memory| memory.may_have_spilled()) {
            memory.disk().uncache(&place);
        }
        *self.rows.spilled.lock() = Some(Arc::new(place));
    }

    /// Drops the rows from memory, writing them to `disk` first if need be, and returns the bytes freed. Returns `None`
    /// if the rows are being read or the write fails.
    pub(super) fn evict(&self, disk: &SpillDisk) -> Option<usize> {
        if self.rows.spilled.lock().is_none() {
            let encoded = encode(self.rows.held.try_read()?.as_ref()?);
            let spilled = disk.write(encoded)?;
            self.rows.spilled.lock().get_or_insert(Arc::new(spilled));
        }
        self.rows.held.try_write()?.take().map(|_| self.rows.bytes)
    }

    pub(super) fn is_in_memory(&self) -> bool {
        self.rows.held.read().is_some()
    }

    pub(super) fn used_at(&self) -> u64 {
        self.used_at.load(Relaxed)
    }

    /// The bytes that stay in memory when the rows are evicted.
    pub(super) fn index_bytes(&self) -> usize {
        size_of::<Self>() + self.index.heap_bytes() + size_of_val(&*self.last.values)
    }

    /// The size in bytes of the page's packed rows, whether they are in memory or on disk.
    pub fn row_bytes(&self) -> usize {
        self.rows.bytes
    }

    /// The [weight](deltaflow_model::weight) of all the page's rows.
    #[inline]
    pub(super) fn weight(&self) -> usize {
        self.rows.weight
    }

    /// Estimates the weight of this many of the page's `rows`.
    #[inline]
    pub(super) fn weight_of(&self, rows: usize) -> usize {
        if self.rows.weight == self.len { rows } else { (rows * self.rows.weight).div_ceil(self.len) }
    }

    /// How many pages these rows should be divided into: one, unless they are wide.
    pub(super) fn pages_needed(&self) -> usize {
        let bytes = self.rows.weight * NARROW_ROW_BYTES;
        let wanted = (bytes / PAGE_BYTES).min(self.len / MIN_ROWS);
        wanted.max(bytes / LARGE_PAGE_BYTES).clamp(1, self.len)
    }

    #[inline]
    fn memory(&self) -> &Arc<MemoryBudget> {
        self.memory.get().expect("a page is read through its run")
    }

    #[cold]
    fn read_from_disk(self: &Arc<Self>, memory: &Arc<MemoryBudget>) -> MappedRwLockReadGuard<'_, Packed> {
        let mut held = self.rows.held.write();
        if held.is_none() {
            let encoded = self.rows.on_disk().read(memory.disk());
            *held = Some(postcard::from_bytes(&encoded).expect("spilled rows are as they were written"));
            memory.admit(self, self.rows.bytes);
        }
        RwLockReadGuard::map(RwLockWriteGuard::downgrade(held), |held| held.as_ref().expect("they were just read"))
    }
}

impl Drop for Page {
    fn drop(&mut self) {
        let row_bytes = if self.rows.held.get_mut().is_some() { self.rows.bytes } else { 0 };
        self.memory.get().inspect(|memory| memory.give_back(self.index_bytes(), row_bytes));
    }
}

impl PageRows {
    fn on_disk(&self) -> Arc<Spilled> {
        self.spilled.lock().clone().expect("rows that are not in memory are on disk")
    }
}

impl From<Packed> for PageRows {
    fn from(rows: Packed) -> Self {
        Self {
            bytes: rows.heap_bytes(),
            weight: rows.weight(),
            held: RwLock::new(Some(rows)),
            spilled: Mutex::default(),
        }
    }
}

fn encode(rows: &Packed) -> Vec<u8> {
    postcard::to_io(rows, Vec::with_capacity(rows.heap_bytes() + 256)).expect("rows are plain data")
}
