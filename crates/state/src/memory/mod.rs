//! Keeps a process's arrangements within a budget, by leaving to the disk the pages that have gone longest unused.
//!
//! A thread of its own keeps some room free. If it falls behind, whoever needs room makes it, so merges and restores
//! keep the budget too. The budget is for the whole process: another thread sees how much else is resident, and leaves the
//! arrangements what remains. See `journal/spilling.md`.

pub(crate) mod disk;
mod freed;
pub(crate) mod share;
pub(crate) mod table_share;

use std::ffi::c_long;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicIsize, AtomicU64, AtomicUsize};
use std::sync::{Arc, Once, Weak};
use std::time::{Duration, Instant};

use deltaflow_memory::{LongRowTurns, MemoryTree};
use deltaflow_model::{DiskSpace, NARROW_ROW_BYTES};
use parking_lot::Mutex;

use self::freed::FreedMemory;
use self::table_share::TableAccounts;
use crate::memory::disk::{SpillDisk, Spilled};
use crate::memory::share::{
    LEAST_KEPT_BUDGET_BYTES, MemorySample, SLACK, is_large_input, min_row_bytes, share_beside_input,
};

/// The page to evict is the least recently used of so many, drawn at random. So using a page takes no lock.
const CANDIDATES: usize = 16;
const EVICTION_INTERVAL: Duration = Duration::from_millis(50);
/// Bursts of memory are short, and only one review in ten or twenty falls within one. This spans sixty reviews.
const BURST_REMEMBERED: Duration = Duration::from_secs(3);
/// Room is kept for this long after a large input. Compaction may hold its rows until the next snapshot, 10 s later.
const INPUT_REMEMBERED: Duration = Duration::from_secs(15);
/// Writing no more between syncs keeps each burst short, for the sake of the log's own syncs on the same disk.
const BURST_BYTES: usize = 8 << 20;
/// The allocator keeps freed blocks of less than this size for a while, to use them again. This is its own default.
const USUAL_KEPT_KIB: c_long = 32 << 10;

/// The operators' caches and buffers together may take this fraction of the budget before each is held to a fair share.
const BUFFERS_FRACTION: usize = 16;
/// A fair share is at least this, since fewer rows are not worth a run.
const MIN_BUFFER_BYTES: usize = 16 << 10;

/// The pieces that scans and lookups have read, and that operators are still working on, share this fraction.
const READS_FRACTION: usize = 16;
/// They share this much however small the budget is, since smaller pieces would spare little beside the program itself.
const MIN_READS_BYTES: usize = 16 << 20;

/// The memory that all the runs of a process share.
#[derive(Debug)]
pub struct MemoryBudget {
    budget_bytes: usize,
    tree: MemoryTree,
    /// The turns that threads take to work on very long rows.
    pub long_rows: LongRowTurns,
    /// The limit that the eviction thread holds the arrangements to.
    share_bytes: AtomicUsize,
    used_bytes: AtomicUsize,
    /// The part of that which is the bodies of pages that could be evicted.
    loose_bytes: AtomicUsize,
    /// The size of the bodies that are only on disk. Threads may report out of order, so for a moment it can be
    /// negative.
    cold_bytes: AtomicIsize,
    /// The part of the used memory that is in caches and buffers, and how many of those hold anything.
    buffered_bytes: AtomicUsize,
    buffers: AtomicUsize,
    open_reads: AtomicUsize,
    pub(crate) key_tables: TableAccounts,
    /// The resident size of the process when it was last measured.
    resident_bytes: AtomicUsize,
    /// What `used_bytes` was at that moment.
    measured_used_bytes: AtomicUsize,
    /// The part of the resident size which is the program's own file.
    program_bytes: AtomicUsize,
    /// When large input was last expected, and the most of it that has been under way at once since it began to come.
    large_input: Mutex<Option<(Instant, usize)>>,
    /// Counts the pages that have joined `evictable`.
    clock: AtomicU64,
    /// Pages whose bodies are in memory, and some that are gone.
    evictable: Mutex<Vec<Weak<dyn Evictable>>>,
    disk: SpillDisk,
    eviction_thread: Once,
    /// What views' rows take outside arrangements.
    pub row_sets: RowSetAccounts,
}

/// The memory that all the sets of rows of a process take.
#[derive(Debug, Default)]
pub struct RowSetAccounts {
    /// The size of the sorted blocks that are in memory.
    pub block_bytes: AtomicUsize,
    /// The size of the rows that await sorting, and of the inputs of merges.
    pub sorter_bytes: AtomicUsize,
    /// The size of the errors that await reporting.
    pub error_bytes: AtomicUsize,
}

/// A piece of state whose body can be left to the disk.
pub(crate) trait Evictable: Send + Sync {
    /// When the body was last read, by the budget's [clock](MemoryBudget::clock).
    fn used_at(&self) -> u64;

    /// Whether the body would have to be written before it is dropped.
    fn needs_write(&self) -> bool;

    /// Drops the body from memory, writing it to `disk` first if need be, and returns the bytes freed. Returns `None`
    /// if the body is being read or the write fails.
    fn evict(&self, disk: &SpillDisk) -> Option<usize>;
}

impl MemoryBudget {
    /// What doesn't fit in `budget_bytes` goes to `folder`, which must exist.
    pub fn new(budget_bytes: usize, folder: PathBuf) -> Arc<Self> {
        Arc::new(Self {
            budget_bytes,
            tree: MemoryTree::new(budget_bytes),
            long_rows: LongRowTurns::new(budget_bytes.max(LEAST_KEPT_BUDGET_BYTES)),
            share_bytes: AtomicUsize::new(min_row_bytes(budget_bytes)),
            used_bytes: AtomicUsize::new(0),
            loose_bytes: AtomicUsize::new(0),
            cold_bytes: AtomicIsize::new(0),
            buffered_bytes: AtomicUsize::new(0),
            buffers: AtomicUsize::new(0),
            open_reads: AtomicUsize::new(0),
            key_tables: TableAccounts::default(),
            resident_bytes: AtomicUsize::new(0),
            measured_used_bytes: AtomicUsize::new(0),
            program_bytes: AtomicUsize::new(0),
            large_input: Mutex::default(),
            clock: AtomicU64::new(0),
            evictable: Mutex::default(),
            disk: SpillDisk::new(folder),
            eviction_thread: Once::new(),
            row_sets: RowSetAccounts::default(),
        })
    }

    /// A budget with no limit, under which nothing is ever spilled.
    pub fn unbounded() -> Arc<Self> {
        Self::new(usize::MAX, PathBuf::new())
    }

    /// Starts the eviction thread, unless it is running. It otherwise starts when something must first be spilled,
    /// which is too late for a process's own budget: freed memory that the allocator keeps can fill that sooner.
    pub fn watch_process(self: &Arc<Self>) {
        self.eviction_thread.call_once(|| start_threads(self));
    }

    /// The limit on the memory of the whole process, not only of its arrangements.
    pub fn budget_bytes(&self) -> usize {
        self.budget_bytes
    }

    /// The reservations of the process. Pages take none, since they give way to whatever is reserved.
    pub fn tree(&self) -> &MemoryTree {
        &self.tree
    }

    /// Blocks until pages have made way for `bytes` that are about to be allocated faster than eviction would notice.
    pub fn reclaim(&self, bytes: usize) {
        let missing_bytes = (self.resident_bytes() + bytes).saturating_sub(self.tree.budget_bytes()).min(bytes);
        if missing_bytes > 0 {
            let target_bytes = self.used_bytes().saturating_sub(missing_bytes.min(self.reclaimable_bytes()));
            self.share_bytes.fetch_min(target_bytes, Relaxed);
            self.evict_down_to(target_bytes, missing_bytes);
        }
    }

    /// What eviction would free before pages are down to the least that they can work in.
    fn reclaimable_bytes(&self) -> usize {
        self.used_bytes().saturating_sub(self.unspillable_bytes()).saturating_sub(self.budget_bytes / 16)
    }

    /// This can pass the budget, if the indexes and directories alone do or the disk is full.
    pub fn used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    /// The part of the used memory that eviction cannot free. While the disk refuses writes, that is all of it.
    pub fn unspillable_bytes(&self) -> usize {
        let spillable = if self.disk.is_refusing.load(Relaxed) { 0 } else { self.loose_bytes.load(Relaxed) };
        self.used_bytes().saturating_sub(spillable)
    }

    /// The resident size of the whole process a moment ago, if it is being [watched](Self::watch_process).
    pub fn resident_bytes(&self) -> usize {
        self.resident_bytes.load(Relaxed)
    }

    /// The part of the resident size that is the program's own file. The system can drop that, so no client is refused for it.
    pub fn program_bytes(&self) -> usize {
        self.program_bytes.load(Relaxed)
    }

    /// Whether the process, with the program's own file, is expected to stay within its budget if it takes `bytes` more.
    pub fn fits(&self, bytes: usize) -> bool {
        self.tree.fits(bytes.saturating_add(self.program_bytes()))
    }

    /// Whether an input of this size needs [room](Self::expect_input) to be made for it.
    pub fn is_large_input(&self, bytes: usize) -> bool {
        is_large_input(self.budget_bytes, bytes)
    }

    /// Lowers the arrangements' share for a while, so that the copies of `bytes` of large input fit beside them. Those
    /// are made faster than the eviction thread can notice them.
    pub fn expect_input(&self, bytes: usize) {
        let bytes = bytes.max(self.expected_input_bytes().unwrap_or(0));
        *self.large_input.lock() = Some((Instant::now(), bytes));
        self.share_bytes.fetch_min(self.max_share_bytes(), Relaxed);
        // Each copy must be given back as it is freed, and the next review would be too late.
        mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_min_size, 64);
        mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_immediate_size, 0);
    }

    /// Like [`expect_input`](Self::expect_input), but blocks until the pages that are in the way have been evicted.
    pub fn make_room_for_input(&self, bytes: usize) {
        self.expect_input(bytes);
        self.evict_down_to(self.max_share_bytes(), self.used_bytes());
    }

    fn expected_input_bytes(&self) -> Option<usize> {
        self.large_input.lock().filter(|(at, _)| at.elapsed() < INPUT_REMEMBERED).map(|(_, bytes)| bytes)
    }

    /// The largest share that leaves room for the input that is expected.
    fn max_share_bytes(&self) -> usize {
        let pinned = self.used_bytes().saturating_sub(self.loose_bytes.load(Relaxed));
        self.expected_input_bytes().map_or(usize::MAX, |input| share_beside_input(self.budget_bytes, input, pinned))
    }

    /// Whether the process was over its budget a moment ago, and that budget is large enough to be kept.
    pub fn is_overrun(&self) -> bool {
        self.budget_bytes >= LEAST_KEPT_BUDGET_BYTES && self.resident_bytes() > self.budget_bytes
    }

    /// Lets state spill into most of the disk's reserve, until the result is dropped.
    pub fn borrow_disk_reserve(&self) -> Arc<()> {
        Arc::clone(&self.disk.reserve_borrowers)
    }

    /// Whether the latest attempt to spill failed.
    pub fn is_disk_refusing(&self) -> bool {
        self.disk.is_refusing.load(Relaxed)
    }

    /// Whether so much more state would fit in half of the budget, or else on disk.
    pub(crate) fn has_room_for(&self, bytes: usize) -> bool {
        let fits_on = |disk: DiskSpace| disk.free_bytes > bytes as u64 + disk.reserve_bytes() / 2;
        self.state_bytes().saturating_add(bytes) <= self.budget_bytes / 2 || self.disk_space().is_none_or(fits_on)
    }

    /// Whether more state would fit neither on disk nor in a budget that is large enough to be kept. It counts what state has
    /// grown by since the process was last measured.
    pub fn is_out_of_room(&self) -> bool {
        let grown_bytes = || self.used_bytes().saturating_sub(self.measured_used_bytes.load(Relaxed));
        self.is_disk_refusing()
            && self.budget_bytes >= LEAST_KEPT_BUDGET_BYTES
            && self.resident_bytes() + grown_bytes() > self.budget_bytes - self.budget_bytes / BUFFERS_FRACTION
    }

    /// Makes the process seem to have this resident size from now on. It is for tests.
    pub fn pretend_resident(&self, bytes: usize) {
        self.eviction_thread.call_once(|| {});
        self.resident_bytes.store(bytes, Relaxed);
    }

    /// Has the disk refuse all writes, the latest included, or take them again.
    #[cfg(test)]
    pub(crate) fn pretend_disk_full(&self, is_full: bool) {
        self.disk.seems_full.store(is_full, Relaxed);
        self.disk.is_refusing.store(is_full, Relaxed);
    }

    /// Writes `bytes` that are no arrangement's to disk, unless the disk will not have them.
    pub fn spill(self: &Arc<Self>, bytes: Vec<u8>) -> Option<Spilled> {
        self.watch_process();
        self.disk.write(bytes)
    }

    /// Whether a whole burst has been spilled since the latest sync began. Work that can wait should then do so, or it
    /// would fill the system's cache, and the log's own syncs would wait for all of that to be written.
    pub fn is_disk_behind(&self) -> bool {
        self.disk.unsynced_bytes.load(Relaxed) > self.max_cached_bytes() + BURST_BYTES / 2
    }

    /// Reads back a page's body, or what [`spill`](Self::spill) wrote.
    pub fn read_spilled(self: &Arc<Self>, spilled: &Spilled) -> io::Result<Vec<u8>> {
        // The eviction thread also clears what was read from the system's cache.
        self.watch_process();
        spilled.read(&self.disk)
    }

    /// Erases from the scratch files whatever is no longer needed. It blocks.
    pub fn erase_unused_blocks(&self) {
        self.disk.erase_unused();
    }

    /// The space on the disk that takes what is spilled, where the system says.
    pub fn disk_space(&self) -> Option<DiskSpace> {
        self.disk.space()
    }

    /// How many reads have failed or found damage. Each such file of a checkpoint has been deleted.
    pub fn damaged_reads(&self) -> u64 {
        self.disk.damaged_reads.load(Relaxed)
    }

    /// Whether arrangements take so much of the budget that they should be laid out for when they outgrow it. Those
    /// that hold only what is in use must then still fit, with room for all else.
    pub(crate) fn is_filling(&self) -> bool {
        self.state_bytes() > self.budget_bytes / 8
    }

    pub(crate) fn may_have_spilled(&self) -> bool {
        self.cold_bytes.load(Relaxed) > 0
    }

    /// The size of all arrangements, in memory and on disk together.
    fn state_bytes(&self) -> usize {
        self.used_bytes().saturating_add_signed(self.cold_bytes.load(Relaxed))
    }

    #[inline]
    pub(crate) fn clock(&self) -> u64 {
        self.clock.load(Relaxed)
    }

    /// Notes a change in the size of the bodies that are only on disk.
    pub(crate) fn note_cold(&self, bytes: isize) {
        self.cold_bytes.fetch_add(bytes, Relaxed);
    }

    /// Notes that `page` takes so many more bytes of each kind, and makes room for them.
    pub(crate) fn admit(
        self: &Arc<Self>,
        page: &Arc<impl Evictable + 'static>,
        pinned_bytes: usize,
        body_bytes: usize,
    ) {
        let bytes = pinned_bytes + body_bytes;
        let used = self.used_bytes.fetch_add(bytes, Relaxed) + bytes;
        let share = self.share_bytes.load(Relaxed);
        if used > share {
            self.watch_process();
            self.evict_down_to(share + self.budget_bytes / SLACK, 2 * bytes);
        }
        if self.is_worth_evicting(body_bytes) {
            self.loose_bytes.fetch_add(body_bytes, Relaxed);
            self.clock.fetch_add(1, Relaxed);
            let mut evictable = self.evictable.lock();
            evictable.push(Arc::downgrade(page) as _);
            // Two looks for each page that comes keep those that are gone from outnumbering the others.
            for _ in 0..2 {
                let at = fastrand::usize(..evictable.len());
                if evictable[at].strong_count() == 0 {
                    evictable.swap_remove(at);
                }
            }
        }
    }

    /// A merge thread calls this before each piece. It starts evicting sooner than workers do, which spares them.
    pub(crate) fn make_room(&self) {
        self.evict_down_to(self.share_bytes.load(Relaxed) + self.budget_bytes / SLACK / 2, BURST_BYTES / 8);
    }

    /// What one arrangement's cache may take. Writing out a larger one would keep a worker for too long.
    pub(crate) fn cache_bytes(&self) -> usize {
        (self.budget_bytes / 1024).min(2 << 20)
    }

    /// The opposite of [`admit`](Self::admit).
    pub(crate) fn give_back(&self, pinned_bytes: usize, body_bytes: usize) {
        self.used_bytes.fetch_sub(pinned_bytes + body_bytes, Relaxed);
        if self.is_worth_evicting(body_bytes) {
            self.loose_bytes.fetch_sub(body_bytes, Relaxed);
        }
    }

    /// However full memory is, a few rows are not worth a block of the disk.
    fn is_worth_evicting(&self, body_bytes: usize) -> bool {
        body_bytes > (self.budget_bytes / 4096).min(1024)
    }

    /// Sets the arrangements' share. `last_burst` is when a review last found the process in a burst, and `overrun` is
    /// what the last review remembered.
    fn review_share(&self, last_burst: &mut Option<Instant>, overrun: &mut usize, freed: &mut FreedMemory) {
        let budget = self.budget_bytes;
        let used = self.used_bytes();
        let pinned = used.saturating_sub(self.loose_bytes.load(Relaxed));
        let (resident, program) = resident_and_program_bytes().unwrap_or((2 * used, 0));
        let sample = MemorySample { budget, resident, earlier_overrun: *overrun, used, pinned };
        *overrun = sample.remembered_overrun();
        freed.review(sample);
        self.resident_bytes.store(sample.resident, Relaxed);
        self.measured_used_bytes.store(used, Relaxed);
        self.program_bytes.store(program, Relaxed);
        self.tree
            .note_measurement(resident.saturating_sub(program + self.reclaimable_bytes()), self.unspillable_bytes());
        *last_burst =
            sample.is_in_burst().then(Instant::now).or(last_burst.filter(|at| at.elapsed() < BURST_REMEMBERED));
        let share = sample.next_share(self.share_bytes.load(Relaxed), last_burst.is_some());
        self.share_bytes.store(share.min(self.max_share_bytes()), Relaxed);
        // The process is always over a budget that is too small to be kept, and purging for that would only slow it.
        let sample = MemorySample { budget: budget.max(LEAST_KEPT_BUDGET_BYTES), ..sample };
        if sample.excess() > 0 || sample.is_near_limit() {
            // The program's allocator would give back only whole huge pages, which is faster, but pages die one here,
            // one there.
            mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_min_size, 64);
        }
        // The allocator keeps freed memory for a second or more. Wide rows can free a large part of the budget between
        // two looks, in blocks of sizes that are not asked for again. So near the limit each block is given back as it
        // is freed, which costs page faults, and so is all that was freed before.
        let is_near_limit = sample.is_near_limit() || self.expected_input_bytes().is_some();
        let kept_kib = if is_near_limit { 0 } else { USUAL_KEPT_KIB };
        mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_immediate_size, kept_kib);
        if is_near_limit {
            mimalloc::collect(true);
        }
    }

    /// Makes room, and says whether there is more to make.
    fn keep(&self) -> bool {
        let is_behind = self.evict_down_to(self.share_bytes.load(Relaxed), BURST_BYTES);
        if self.disk.is_untidy(self.max_cached_bytes()) {
            self.disk.tidy();
        }
        is_behind
    }

    /// How much of what is spilled or read back the system may cache. A budget that is too small to be kept leaves room for more.
    fn max_cached_bytes(&self) -> usize {
        (LEAST_KEPT_BUDGET_BYTES.saturating_sub(self.budget_bytes) / 4).max(BURST_BYTES / 2)
    }

    /// Evicts until no more than `target_bytes` are used, and says whether it stopped short because it had freed
    /// `max_bytes`.
    fn evict_down_to(&self, target_bytes: usize, max_bytes: usize) -> bool {
        let mut freed = 0;
        let mut failures = 0;
        while self.used_bytes() > target_bytes && freed < max_bytes && failures < 3 {
            let Some(page) = self.take_coldest() else { break };
            if let Some(bytes) = self.evict(&*page) {
                freed += bytes;
            } else {
                self.evictable.lock().push(Arc::downgrade(&page));
                failures += 1;
            }
        }
        freed >= max_bytes
    }

    /// Evicts one `page`, and returns the bytes freed, or `None` if it must stay.
    pub(crate) fn evict(&self, page: &dyn Evictable) -> Option<usize> {
        let bytes = page.evict(&self.disk)?;
        self.give_back(0, bytes);
        self.note_cold(bytes as isize);
        Some(bytes)
    }

    /// While the disk refuses writes, pages that it already has go first. Otherwise the others would always be the coldest,
    /// and every page that is read back would stay in memory.
    fn take_coldest(&self) -> Option<Arc<dyn Evictable>> {
        let is_refusing = self.is_disk_refusing();
        let rank = |page: Arc<dyn Evictable>| (is_refusing && page.needs_write(), page.used_at());
        let mut evictable = self.evictable.lock();
        while !evictable.is_empty() {
            let candidates = (0..CANDIDATES).map(|_| fastrand::usize(..evictable.len()));
            let coldest = candidates.min_by_key(|&at| evictable[at].upgrade().map(rank))?;
            if let Some(page) = evictable.swap_remove(coldest).upgrade() {
                return Some(page);
            }
        }
        None
    }
}

/// Memory that can't be left to the disk, counted until this is dropped. Room is made for it when the next page comes.
#[derive(Debug)]
pub struct Charge {
    memory: Arc<MemoryBudget>,
    bytes: usize,
}

impl Charge {
    /// A charge of nothing, against `memory`.
    pub fn new(memory: &Arc<MemoryBudget>) -> Self {
        Self { memory: Arc::clone(memory), bytes: 0 }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Changes the charge to `bytes`.
    pub fn set(&mut self, bytes: usize) {
        if bytes != self.bytes {
            self.memory.used_bytes.fetch_add(bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes)), Relaxed);
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}

/// The charge for rows that an operator keeps in memory only to save time, and could write as a run at any moment.
/// Each such buffer is small, but there may be thousands.
#[derive(Debug)]
pub struct BufferCharge(Charge);

impl BufferCharge {
    /// A charge of nothing, against `memory`.
    pub fn new(memory: &Arc<MemoryBudget>) -> Self {
        Self(Charge::new(memory))
    }

    /// The bytes that are charged.
    pub fn bytes(&self) -> usize {
        self.0.bytes
    }

    /// Changes the charge to `bytes`.
    pub fn set(&mut self, bytes: usize) {
        let Charge { memory, bytes: before } = &self.0;
        if bytes != *before {
            memory.buffered_bytes.fetch_add(bytes.wrapping_sub(*before), Relaxed);
            memory.buffers.fetch_add(usize::from(bytes > 0).wrapping_sub(usize::from(*before > 0)), Relaxed);
            self.0.set(bytes);
        }
    }

    /// Whether the buffer should be written out, because all of them together hold too much and it has more than its share.
    pub fn is_over_share(&self) -> bool {
        let Charge { memory, bytes } = &self.0;
        let limit_bytes = memory.budget_bytes / BUFFERS_FRACTION;
        *bytes > MIN_BUFFER_BYTES
            && memory.buffered_bytes.load(Relaxed) > limit_bytes
            && *bytes > limit_bytes / memory.buffers.load(Relaxed).max(1)
    }
}

impl Drop for BufferCharge {
    fn drop(&mut self) {
        self.set(0);
    }
}

/// A scan or a lookup that is read in pieces, which is counted until this is dropped. Its reader holds each piece for as
/// many turns as it needs, and hundreds of views may be doing so at once.
pub(crate) struct OpenRead(Arc<MemoryBudget>);

impl OpenRead {
    pub(crate) fn new(memory: &Arc<MemoryBudget>) -> Self {
        memory.open_reads.fetch_add(1, Relaxed);
        Self(Arc::clone(memory))
    }

    /// The weight that the next piece may have, if all the open reads are to have an equal share.
    pub(crate) fn fair_weight(&self) -> usize {
        let shared_bytes = (self.0.budget_bytes / READS_FRACTION).max(MIN_READS_BYTES);
        (shared_bytes / self.0.open_reads.load(Relaxed)).max(MIN_BUFFER_BYTES) / NARROW_ROW_BYTES
    }
}

impl Drop for OpenRead {
    fn drop(&mut self) {
        self.0.open_reads.fetch_sub(1, Relaxed);
    }
}

/// Of this process, where the system says.
fn resident_and_program_bytes() -> Option<(usize, usize)> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let bytes = |name| Some(status.split_once(name)?.1.split_whitespace().next()?.parse::<usize>().ok()? << 10);
    Some((bytes("VmRSS:")?, bytes("RssFile:").unwrap_or(0)))
}

/// Starts one thread that measures the process and one that evicts. A write, a sync or the closing of a large file can
/// take seconds, and a process that went unmeasured for so long would grow far past its budget.
fn start_threads(memory: &Arc<MemoryBudget>) {
    let mut last_burst = None;
    let mut overrun = 0;
    let mut freed = FreedMemory::default();
    repeat("measure", Arc::downgrade(memory), move |memory| {
        memory.review_share(&mut last_burst, &mut overrun, &mut freed);
        false
    });
    repeat("spill", Arc::downgrade(memory), MemoryBudget::keep);
}

/// Takes `step` on a thread of its own for as long as the budget exists, and rests unless it says that there is more to do.
/// If no thread can be had, the budget is still kept, by those who need the room.
fn repeat(name: &str, memory: Weak<MemoryBudget>, mut step: impl FnMut(&MemoryBudget) -> bool + Send + 'static) {
    let _ = std::thread::Builder::new().name(name.into()).spawn(move || {
        while let Some(has_more) = memory.upgrade().map(|memory| step(&memory)) {
            if !has_more {
                std::thread::sleep(EVICTION_INTERVAL);
            }
        }
    });
}
