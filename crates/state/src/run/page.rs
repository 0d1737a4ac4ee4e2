//! A page: a few thousand sorted rows, or fewer if they are wide.
//!
//! The page's *body*, which is its packed rows and their index, is in memory, on disk, or both. What always stays in
//! memory is its span of ranks, its last row, and some counts. A run keeps its pages' indexes in memory too, until it is
//! listed in a [directory](crate::run::directory).

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock, Weak};

use deltaflow_ir::Expiry;
use deltaflow_model::containment::escalate;
use deltaflow_model::work::WorkAccount;
use deltaflow_model::{Chunk, CommitTime, NARROW_ROW_BYTES, Packed, Value, prefetch_at};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::format::rank::KeyRank;
use crate::memory::disk::{SpillDisk, Spilled};
use crate::memory::{Evictable, MemoryBudget};
use crate::run::RunRole;
use crate::run::extract::PageExtracts;
use crate::run::index::Index;
use crate::run::mark::RowMark;

/// The most rows that a page holds.
pub(crate) const PAGE_ROWS: usize = 2048;
/// Wide rows are divided into pages of between this size and twice it, so that reading one row back from disk stays
/// cheap.
const PAGE_BYTES: usize = PAGE_ROWS * NARROW_ROW_BYTES;
/// A page of wide rows still has this many, since a long string that they share is stored once in each page.
const MIN_ROWS: usize = 16;
/// A page of twice this size is divided however few rows it has. This size holds `MIN_ROWS` rows of 1 MiB each.
const LARGE_PAGE_BYTES: usize = 16 << 20;

/// The unit in which a [`Run`](crate::Run) is merged, cached and saved. A merge may pass a page on to its output run
/// unchanged, so several runs can share it. Its serialized form leaves out the body.
#[derive(Debug, Serialize, Deserialize)]
pub struct Page {
    pub(crate) first_rank: KeyRank,
    /// The sort key of the last row, so that a search can skip the page without reading its rows. Of a wide row it has
    /// only the rank.
    pub(crate) last: RowMark,
    pub(crate) len: usize,
    /// The number of distinct ranks.
    pub(crate) keys: usize,
    /// How many rows have a negative diff.
    pub(crate) retractions: usize,
    /// How many rows have a diff of zero, which in a unique format means that they replace an older row.
    pub(crate) replacements: usize,
    /// Whether every diff is one, so that the index alone tells how many copies each rank has.
    pub(crate) has_single_copies: bool,
    pub(crate) expiries: PageExpiries,
    pub(crate) role: RunRole,
    /// The weight of the rows once they are unpacked.
    weight: usize,
    /// The size of the body when it is in memory.
    body_bytes: usize,
    /// The body, while it is in memory. The lock is held during a read from disk, so that only one thread reads.
    #[serde(skip)]
    body: Mutex<Option<Arc<PageBody>>>,
    /// The index, for as long as a run or the page's first body keeps it in memory.
    #[serde(skip)]
    index: OnceLock<Weak<Index>>,
    /// The address of `body`, or zero if it is not set. It is for those who must not wait for the lock.
    #[serde(skip)]
    body_address: AtomicUsize,
    /// Where the body is on disk, if it has been written.
    #[serde(skip)]
    place: Mutex<Option<Arc<Spilled>>>,
    /// The budget that the page is charged to, once it is in a run.
    #[serde(skip)]
    memory: OnceLock<Arc<MemoryBudget>>,
    /// When the body was last read, by the logical clock of that budget.
    #[serde(skip)]
    used_at: AtomicU64,
    /// The account that pays when the page is written to disk. A page that was restored is there already.
    #[serde(skip)]
    pub(crate) owner: Option<WorkAccount>,
    #[serde(skip)]
    pub(crate) extracts: Mutex<PageExtracts>,
}

/// The part of a page that can leave memory. It is not evicted while anyone but the page holds it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PageBody {
    pub(crate) index: Arc<Index>,
    #[serde(deserialize_with = "Packed::deserialize_own")]
    pub(crate) rows: Packed,
}

/// When the rows of one page expire.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct PageExpiries {
    pub(crate) first: CommitTime,
    pub(crate) last: CommitTime,
    /// The expiry of a random row. The other two say little of most rows, since any one row may be far from the rest.
    pub(crate) sampled: CommitTime,
}

impl PageExpiries {
    /// The expiries of a `range` of `rows`, which is not empty. They are [`CommitTime::END`] if rows do not expire.
    pub(crate) fn of(expiry: Option<Expiry>, rows: &Chunk, range: Range<usize>) -> Self {
        let Some(expiry) = expiry else {
            return Self { first: CommitTime::END, last: CommitTime::END, sampled: CommitTime::END };
        };
        let times = &rows.column(expiry.column).words()[range];
        let (first, last) = times.iter().fold((i64::MAX, i64::MIN), |(first, last), &it| (first.min(it), last.max(it)));
        let sampled = times[fastrand::usize(..times.len())];
        Self { first: expiry.of(first), last: expiry.of(last), sampled: expiry.of(sampled) }
    }
}

impl Page {
    /// Packs a `range` of the sorted `rows`. The range has between one and [`PAGE_ROWS`] rows.
    pub(crate) fn new(
        ranks: &[KeyRank],
        rows: &Chunk,
        range: Range<usize>,
        last: RowMark,
        expiries: PageExpiries,
        role: RunRole,
    ) -> Self {
        let diffs = rows.diffs()[range.clone()].iter();
        let index = Arc::new(Index::new(&ranks[range.clone()]));
        let body = Arc::new(PageBody { index, rows: Packed::of_rows(rows, range.clone()) });
        Self {
            first_rank: ranks[range.start],
            last,
            len: range.len(),
            keys: body.index.distinct(),
            retractions: diffs.clone().filter(|&&diff| diff < 0).count(),
            has_single_copies: diffs.clone().all(|&diff| diff == 1),
            replacements: diffs.filter(|&&diff| diff == 0).count(),
            expiries,
            role,
            weight: body.rows.weight(),
            body_bytes: size_of::<PageBody>() + size_of::<Index>() + body.index.heap_bytes() + body.rows.heap_bytes(),
            index: Arc::downgrade(&body.index).into(),
            body_address: Arc::as_ptr(&body).addr().into(),
            body: Mutex::new(Some(body)),
            place: Mutex::default(),
            memory: OnceLock::new(),
            used_at: AtomicU64::new(0),
            owner: WorkAccount::current(),
            extracts: Mutex::default(),
        }
    }

    /// Charges the page to `memory`, unless it was charged before.
    pub(crate) fn settle(self: &Arc<Self>, memory: &Arc<MemoryBudget>) {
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
    pub(crate) fn body(self: &Arc<Self>) -> Arc<PageBody> {
        self.memory().long_rows.meet(self.len, self.body_bytes);
        self.used_at.store(self.memory().clock(), Relaxed);
        self.body_if_in_memory().unwrap_or_else(|| self.read_from_disk())
    }

    /// The index, which is read from disk if need be.
    pub(crate) fn index(self: &Arc<Self>) -> Arc<Index> {
        self.index_if_in_memory().unwrap_or_else(|| Arc::clone(&self.body().index))
    }

    pub(crate) fn index_if_in_memory(&self) -> Option<Arc<Index>> {
        self.index.get().and_then(Weak::upgrade)
    }

    /// Gives a page that was deserialized the `index` that was saved for it.
    pub(crate) fn restore_index(&self, index: &Arc<Index>) {
        self.index.get_or_init(|| Arc::downgrade(index));
    }

    /// The body, unless it would have to be read from disk. The page does not count as used, so that a search that
    /// finds nothing in it does not keep it in memory.
    #[inline]
    pub(crate) fn body_if_in_memory(&self) -> Option<Arc<PageBody>> {
        if self.is_in_memory() { self.body.lock().clone() } else { None }
    }

    /// Prefetches the body into the CPU cache, with the reference counts that precede it, if it is in memory.
    #[inline]
    pub(crate) fn prefetch_body(&self) {
        const COUNTS_BYTES: usize = 2 * size_of::<usize>();
        if let Some(address) = self.body_address.load(Relaxed).checked_sub(COUNTS_BYTES) {
            prefetch_at(address, COUNTS_BYTES + size_of::<PageBody>());
        }
    }

    /// Starts reading the body from disk if it is not in memory, so that many reads can overlap.
    #[inline]
    pub(crate) fn start_reading(&self) {
        if !self.is_in_memory() {
            self.on_disk().prefetch();
        }
    }

    /// The body in its on-disk encoding. This does not bring it back into memory.
    pub(crate) fn encoded_body(&self) -> io::Result<Vec<u8>> {
        let body = self.body.lock().clone();
        body.map_or_else(|| self.memory().read_spilled(&self.on_disk()), |body| Ok(self.encode(&body)))
    }

    /// Drops the body from memory if it is on disk too, and no one is reading it.
    pub(crate) fn evict_if_saved(&self) {
        if self.is_in_memory() && self.place.lock().is_some() {
            self.memory().evict(self);
        }
    }

    /// Records that the body is on disk at `place`, and releases any earlier copy on disk.
    pub(crate) fn move_to(&self, place: Spilled) {
        *self.place.lock() = Some(Arc::new(place));
    }

    #[inline]
    pub(crate) fn is_in_memory(&self) -> bool {
        self.body_address.load(Relaxed) != 0
    }

    /// The bytes that stay in memory when the body is evicted.
    pub(crate) fn pinned_bytes(&self) -> usize {
        let text_bytes = |value: &Value| if let Value::Bytes(text) = value { text.len() } else { 0 };
        let last_bytes = size_of_val(&*self.last.values) + self.last.values.iter().map(text_bytes).sum::<usize>();
        size_of::<Self>() + last_bytes
    }

    /// The size in bytes of the page's packed rows and their index, whether they are in memory or on disk.
    pub fn body_bytes(&self) -> usize {
        self.body_bytes
    }

    /// The [weight](deltaflow_model::weight) of all the page's rows.
    #[inline]
    pub(crate) fn weight(&self) -> usize {
        self.weight
    }

    /// Estimates the weight of this many of the page's `rows`.
    #[inline]
    pub(crate) fn weight_of(&self, rows: usize) -> usize {
        if self.weight == self.len { rows } else { (rows * self.weight).div_ceil(self.len) }
    }

    /// How many pages these rows should be divided into: one, unless they are wide.
    pub(crate) fn pages_needed(&self) -> usize {
        let bytes = self.weight * NARROW_ROW_BYTES;
        let wanted = (bytes / PAGE_BYTES).min(self.len / MIN_ROWS);
        wanted.max(bytes / LARGE_PAGE_BYTES).clamp(1, self.len)
    }

    #[inline]
    pub(crate) fn memory(&self) -> &Arc<MemoryBudget> {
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
        self.body_address.store(Arc::as_ptr(&body).addr(), Relaxed);
        drop(held);
        self.memory().note_cold(-(self.body_bytes as isize));
        self.memory().admit(self, 0, self.body_bytes);
        body
    }
}

impl Evictable for Page {
    fn used_at(&self) -> u64 {
        self.used_at.load(Relaxed)
    }

    fn needs_write(&self) -> bool {
        self.place.try_lock().is_none_or(|place| place.is_none())
    }

    fn evict(&self, disk: &SpillDisk) -> Option<usize> {
        // A page that was evicted out of turn is still among the budget's candidates.
        if !self.is_in_memory() {
            return Some(0);
        }
        if self.place.lock().is_none() {
            let body = self.body.try_lock()?.clone()?;
            let _charged = self.owner.as_ref().map(WorkAccount::charge);
            let spilled = disk.write(self.encode(&body))?;
            self.place.lock().get_or_insert(Arc::new(spilled));
        }
        let mut body = self.body.try_lock()?;
        body.take_if(|body| Arc::strong_count(body) == 1)?;
        self.body_address.store(0, Relaxed);
        Some(self.body_bytes)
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
