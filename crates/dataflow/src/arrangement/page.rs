//! A few thousand sorted rows, or fewer if they are wide: packed, in memory or on disk, behind an index that is always in memory.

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

pub(super) const PAGE_ROWS: usize = 2048;
/// Wide rows are divided into pages of between this size and twice it, so that reading one row back from disk stays cheap.
const PAGE_BYTES: usize = PAGE_ROWS * NARROW_ROW_BYTES;
/// A page's last row is never spilled. With this many rows to a page, that is at most a sixteenth of the state.
const MIN_ROWS: usize = 16;
/// However few rows it has, a page of twice this size is divided. It holds `MIN_ROWS` of 1 MiB each.
const LARGE_PAGE_BYTES: usize = 16 << 20;

/// The unit in which a [`Run`](super::Run) is merged, spilled and saved. Many runs may have it, one after another.
#[derive(Debug, Serialize, Deserialize)]
pub struct Page {
    pub(super) index: Index,
    /// The last row, so that a search can pass the page by without reading it.
    pub(super) last: RowMark,
    pub(super) len: usize,
    /// How many of the rows have a negative diff, and how many have none.
    pub(super) retractions: usize,
    pub(super) replacements: usize,
    /// A [`PageBlock`](super::PageBlock) encodes these apart.
    #[serde(skip)]
    rows: PageRows,
    /// What it is charged to, once it is in a run.
    #[serde(skip)]
    memory: OnceLock<Arc<MemoryBudget>>,
    /// By that memory's clock.
    #[serde(skip)]
    used_at: AtomicU64,
}

/// In memory, on disk, or both.
#[derive(Debug, Default)]
struct PageRows {
    bytes: usize,
    /// Once unpacked.
    weight: usize,
    held: RwLock<Option<Packed>>,
    spilled: Mutex<Option<Arc<Spilled>>>,
}

impl Page {
    /// Of some of the `rows`, which are sorted: at least one, and no more than a page holds.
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

    /// The rows, which stay in memory for at least as long as they are borrowed.
    #[inline]
    pub(super) fn rows(self: &Arc<Self>) -> MappedRwLockReadGuard<'_, Packed> {
        let memory = self.memory();
        self.used_at.store(memory.clock(), Relaxed);
        // A lookup may borrow a page twice, while the merger waits to find that it has been brought back.
        let held = RwLockReadGuard::try_map(self.rows.held.read_recursive(), Option::as_ref).ok();
        held.unwrap_or_else(|| self.read_from_disk(memory))
    }

    /// Has the disk start on the rows, if only it has them, so that many reads can overlap.
    #[inline]
    pub(super) fn prefetch(&self) {
        if !self.is_in_memory() {
            self.rows.on_disk().prefetch();
        }
    }

    /// The rows as a disk holds them.
    pub(super) fn encoded_rows(&self) -> Vec<u8> {
        let held = self.rows.held.read().as_ref().map(encode);
        held.unwrap_or_else(|| self.rows.on_disk().read(self.memory().disk()))
    }

    /// Notes that the rows are in this `place`, and gives up any other that they had on disk.
    pub(super) fn move_to(&self, place: Spilled) {
        if let Some(memory) = self.memory.get().filter(|memory| memory.may_have_spilled()) {
            memory.disk().uncache(&place);
        }
        *self.rows.spilled.lock() = Some(Arc::new(place));
    }

    /// Leaves the rows to the `disk`, and says how many bytes that freed. It fails if they are being read, or the disk
    /// won't have them.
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

    /// All that stays in memory when the rows go.
    pub(super) fn index_bytes(&self) -> usize {
        size_of::<Self>() + self.index.heap_bytes() + size_of_val(&*self.last.values)
    }

    /// The size of its packed rows, whether they are in memory or on disk.
    pub fn row_bytes(&self) -> usize {
        self.rows.bytes
    }

    /// The [weight](deltaflow_model::weight) of all its rows.
    #[inline]
    pub(super) fn weight(&self) -> usize {
        self.rows.weight
    }

    /// About the weight of so many of its `rows`.
    #[inline]
    pub(super) fn weight_of(&self, rows: usize) -> usize {
        if self.rows.weight == self.len { rows } else { (rows * self.rows.weight).div_ceil(self.len) }
    }

    /// Into how many pages its rows should be divided: one, unless they are wide.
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
