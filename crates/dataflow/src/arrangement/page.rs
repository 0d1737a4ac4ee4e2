//! A page: a few thousand sorted rows, or fewer if they are wide.
//!
//! The page's *body*, which is its packed rows and their index, is in memory, on disk, or both. What always stays in
//! memory is enough to rule the page out of a search: a filter of its keys, its last row, and some counts.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};

use deltaflow_model::containment::escalate;
use deltaflow_model::{Chunk, NARROW_ROW_BYTES, Packed, Value};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::disk::{SpillDisk, Spilled};
use super::filter::RankFilter;
use super::index::{DistinctRanks, Index};
use super::mark::RowMark;
use super::memory::MemoryBudget;
use super::rank::KeyRank;

/// The most rows that a page holds.
pub(super) const PAGE_ROWS: usize = 2048;
/// Wide rows are divided into pages of between this size and twice it, so that reading one row back from disk stays
/// cheap.
const PAGE_BYTES: usize = PAGE_ROWS * NARROW_ROW_BYTES;
/// A page of wide rows still has this many, since a long string that they share is stored once in each page.
const MIN_ROWS: usize = 16;
/// A page of twice this size is divided however few rows it has. This size holds `MIN_ROWS` rows of 1 MiB each.
const LARGE_PAGE_BYTES: usize = 16 << 20;

/// The unit in which a [`Run`](super::Run) is merged, cached and saved. A merge may pass a page on to its output run
/// unchanged, so several runs can share it. Its serialized form leaves out the body.
#[derive(Debug, Serialize, Deserialize)]
pub struct Page {
    pub(super) filter: RankFilter,
    /// The sort key of the last row, so that a search can skip the page without reading its rows. Of a wide row it has
    /// only the rank.
    pub(super) last: RowMark,
    pub(super) len: usize,
    /// How many rows have a negative diff.
    pub(super) retractions: usize,
    /// How many rows have a diff of zero, which in a unique format means that they replace an older row.
    pub(super) replacements: usize,
    /// The weight of the rows once they are unpacked.
    weight: usize,
    /// The size of the body when it is in memory.
    body_bytes: usize,
    /// The body, while it is in memory. The lock is held during a read from disk, so that only one thread reads.
    #[serde(skip)]
    body: Mutex<Option<Arc<PageBody>>>,
    /// Whether `body` is set, for those who must not wait for its lock.
    #[serde(skip)]
    is_in_memory: AtomicBool,
    /// Where the body is on disk, if it has been written.
    #[serde(skip)]
    place: Mutex<Option<Arc<Spilled>>>,
    /// The budget that the page is charged to, once it is in a run.
    #[serde(skip)]
    memory: OnceLock<Arc<MemoryBudget>>,
    /// When the body was last read, by the logical clock of that budget.
    #[serde(skip)]
    used_at: AtomicU64,
}

/// The part of a page that can leave memory. It is not evicted while anyone but the page holds it.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct PageBody {
    pub(super) index: Index,
    pub(super) rows: Packed,
}

impl Page {
    /// Packs a `range` of the sorted `rows`. The range has between one and [`PAGE_ROWS`] rows.
    pub(super) fn new(ranks: &[KeyRank], rows: &Chunk, range: Range<usize>, last: RowMark) -> Self {
        let diffs = rows.diffs()[range.clone()].iter();
        let distinct = DistinctRanks::new(&ranks[range.clone()]);
        let filter = RankFilter::new(&distinct.ranks);
        let body = PageBody { index: Index::new(distinct), rows: Packed::of_rows(rows, range.clone()) };
        Self {
            filter,
            last,
            len: range.len(),
            retractions: diffs.clone().filter(|&&diff| diff < 0).count(),
            replacements: diffs.filter(|&&diff| diff == 0).count(),
            weight: body.rows.weight(),
            body_bytes: size_of::<PageBody>() + body.index.heap_bytes() + body.rows.heap_bytes(),
            body: Mutex::new(Some(Arc::new(body))),
            is_in_memory: true.into(),
            place: Mutex::default(),
            memory: OnceLock::new(),
            used_at: AtomicU64::new(0),
        }
    }

    /// Charges the page to `memory`, unless it was charged before.
    pub(super) fn settle(self: &Arc<Self>, memory: &Arc<MemoryBudget>) {
        if self.memory.set(Arc::clone(memory)).is_ok() {
            self.used_at.store(memory.clock(), Relaxed);
            if self.is_in_memory() {
                memory.admit(self, self.pinned_bytes(), self.body_bytes);
            } else {
                memory.admit(self, self.pinned_bytes(), 0);
                memory.note_cold(self.body_bytes as isize);
            }
        }
    }

    /// The body, which is read from disk if need be. If the disk has lost it, the worker fails, and its replica starts
    /// again from state that is sound.
    #[inline]
    pub(super) fn body(self: &Arc<Self>) -> Arc<PageBody> {
        self.used_at.store(self.memory().clock(), Relaxed);
        self.body_if_in_memory().unwrap_or_else(|| self.read_from_disk())
    }

    /// The body, unless it would have to be read from disk. The page does not count as used, so that a search
    /// that finds nothing in it does not keep it in memory.
    #[inline]
    pub(super) fn body_if_in_memory(&self) -> Option<Arc<PageBody>> {
        if self.is_in_memory() { self.body.lock().clone() } else { None }
    }

    /// Loads into the CPU cache what [`body_if_in_memory`](Self::body_if_in_memory) reads first, provided that the
    /// caller uses the result.
    #[inline]
    pub(super) fn warm(&self) -> bool {
        self.is_in_memory() ^ self.body.is_locked()
    }

    /// Starts reading the body from disk if it is not in memory, so that many reads can overlap.
    #[inline]
    pub(super) fn prefetch(&self) {
        if !self.is_in_memory() {
            self.on_disk().prefetch();
        }
    }

    /// The body in its on-disk encoding. This does not bring it back into memory.
    pub(super) fn encoded_body(&self) -> io::Result<Vec<u8>> {
        let body = self.body.lock().clone();
        body.map_or_else(|| self.memory().read_spilled(&self.on_disk()), |body| Ok(self.encode(&body)))
    }

    /// Records that the body is on disk at `place`, and releases any earlier copy on disk.
    pub(super) fn move_to(&self, place: Spilled) {
        *self.place.lock() = Some(Arc::new(place));
    }

    /// Drops the body from memory, writing it to `disk` first if need be, and returns the bytes freed. Returns `None`
    /// if the body is being read or the write fails.
    pub(super) fn evict(&self, disk: &SpillDisk) -> Option<usize> {
        if self.place.lock().is_none() {
            let body = self.body.try_lock()?.clone()?;
            let spilled = disk.write(self.encode(&body))?;
            self.place.lock().get_or_insert(Arc::new(spilled));
        }
        let mut body = self.body.try_lock()?;
        body.take_if(|body| Arc::strong_count(body) == 1)?;
        self.is_in_memory.store(false, Relaxed);
        Some(self.body_bytes)
    }

    #[inline]
    pub(super) fn is_in_memory(&self) -> bool {
        self.is_in_memory.load(Relaxed)
    }

    pub(super) fn used_at(&self) -> u64 {
        self.used_at.load(Relaxed)
    }

    /// The bytes that stay in memory when the body is evicted.
    pub(super) fn pinned_bytes(&self) -> usize {
        let text_bytes = |value: &Value| if let Value::Bytes(text) = value { text.len() } else { 0 };
        let last_bytes = size_of_val(&*self.last.values) + self.last.values.iter().map(text_bytes).sum::<usize>();
        size_of::<Self>() + self.filter.heap_bytes() + last_bytes
    }

    /// The size in bytes of the page's packed rows and their index, whether they are in memory or on disk.
    pub fn body_bytes(&self) -> usize {
        self.body_bytes
    }

    /// The [weight](deltaflow_model::weight) of all the page's rows.
    #[inline]
    pub(super) fn weight(&self) -> usize {
        self.weight
    }

    /// Estimates the weight of this many of the page's `rows`.
    #[inline]
    pub(super) fn weight_of(&self, rows: usize) -> usize {
        if self.weight == self.len { rows } else { (rows * self.weight).div_ceil(self.len) }
    }

    /// How many pages these rows should be divided into: one, unless they are wide.
    pub(super) fn pages_needed(&self) -> usize {
        let bytes = self.weight * NARROW_ROW_BYTES;
        let wanted = (bytes / PAGE_BYTES).min(self.len / MIN_ROWS);
        wanted.max(bytes / LARGE_PAGE_BYTES).clamp(1, self.len)
    }

    #[inline]
    fn memory(&self) -> &Arc<MemoryBudget> {
        self.memory.get().expect("a page is read through its run")
    }

    fn on_disk(&self) -> Arc<Spilled> {
        self.place.lock().clone().expect("a body that is not in memory is on disk")
    }

    fn encode(&self, body: &PageBody) -> Vec<u8> {
        postcard::to_io(body, Vec::with_capacity(self.body_bytes + 256)).expect("a body is plain data")
    }

    #[cold]
    fn read_from_disk(self: &Arc<Self>) -> Arc<PageBody> {
        let mut held = self.body.lock();
        if let Some(body) = &*held {
            return Arc::clone(body);
        }
        let encoded = self.memory().read_spilled(&self.on_disk()).unwrap_or_else(|error| escalate(error.to_string()));
        let body = Arc::new(postcard::from_bytes(&encoded).expect("a body that passes its checksum can be decoded"));
        *held = Some(Arc::clone(&body));
        self.is_in_memory.store(true, Relaxed);
        drop(held);
        self.memory().note_cold(-(self.body_bytes as isize));
        self.memory().admit(self, 0, self.body_bytes);
        body
    }
}

impl Drop for Page {
    fn drop(&mut self) {
        let Some(memory) = self.memory.get() else { return };
        if self.is_in_memory() {
            memory.give_back(self.pinned_bytes(), self.body_bytes);
        } else {
            memory.give_back(self.pinned_bytes(), 0);
            memory.note_cold(-(self.body_bytes as isize));
        }
    }
}
