//! Holds data that is on its way from one place to another, within a fixed amount of memory.
//!
//! Backpressure keeps most queues short, but it cannot keep them all short. An operator must not wait for the slowest
//! of the views that share it, a join cannot begin on a time until it has all of it, and a shard must keep its messages
//! until their receiver has checkpointed them. So each item in such a queue is a [`Buffer`] of a [`BufferPool`], which
//! writes the oldest buffers to disk to make room for new ones. Fresh views take their changes at once, so the oldest
//! buffers are those that will be needed last.
//!
//! What an operator has taken from its queue cannot spill until its step ends, and hundreds of operators may be in the
//! middle of a step. So the pool counts those bytes as a [`Loan`], and once they are many, operators take smaller parts.
//!
//! Invariant: as long as writes to disk succeed, a pool holds no more than its limit and one item.

use std::collections::VecDeque;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};

use deltaflow_model::containment::escalate;
use deltaflow_model::{Chunk, NARROW_ROW_BYTES};
use deltaflow_state::Spilled;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::MemoryBudget;

/// The pools of a process's workers share this fraction of its budget. Most of the rest is for arrangements.
const WORKERS_FRACTION: usize = 8;
/// The messages to other shards, and those from them, each get this fraction of the budget.
const SHARD_EXCHANGE_FRACTION: usize = 32;
/// The errors that await reporting get this fraction. It is room for 50,000 of them under the least budget that is enforced.
const ERRORS_FRACTION: usize = 64;
/// A queue is full at this fraction of the pool, so that several wide changes can flow at once without spilling.
const QUEUE_FRACTION: usize = 8;
/// A queue of this size holds two of the parts that an operator takes at once, so a longer one would gain no speed.
const MAX_QUEUE_BYTES: usize = 4 << 20;
/// While the disk refuses writes, a pool may keep this much however small the budget is. It is a few of the widest
/// rows, and less than the program itself takes.
const MIN_OVERDRAFT_BYTES: usize = 16 << 20;
/// Under a smaller budget than this, steps get the room that they would under this one. Smaller steps would spare little
/// beside the program itself, and each would read the same state from disk again.
const LEAST_BUDGET_FOR_STEPS: usize = 256 << 20;
/// A large item is spilled in parts of this size. Packing and encoding it whole would take twice its size again.
const SPILLED_PART_BYTES: usize = 1 << 20;

/// Data that a [`Buffer`] can hold. Cloning it should be cheap.
pub trait Spillable: Clone + Serialize + DeserializeOwned {
    /// The size of the data in memory.
    fn bytes(&self) -> usize;

    /// The [weight](deltaflow_model::weight) of the rows in the data, if it has any.
    fn weight(&self) -> usize {
        0
    }

    /// The data in one or more parts, of about `max_bytes` each if it can be divided.
    fn parts(&self, _max_bytes: usize) -> Box<dyn Iterator<Item = Self> + '_> {
        Box::new(std::iter::once(self.clone()))
    }

    /// Puts two or more [parts](Self::parts) together again.
    fn join(_parts: &[Self]) -> Self {
        unreachable!("this kind of data is never divided")
    }
}

/// The memory that some queues share.
pub struct BufferPool<T = Chunk> {
    memory: Arc<MemoryBudget>,
    limit_bytes: usize,
    resident_bytes: AtomicUsize,
    resident_buffers: AtomicUsize,
    lent_bytes: AtomicUsize,
    /// Every buffer that is in memory, oldest first, mixed with stale entries for buffers that have been dropped.
    by_age: Mutex<VecDeque<Weak<Buffer<T>>>>,
}

/// An item that is in memory or on disk. All the readers of an item share one buffer, so it is spilled only once.
pub struct Buffer<T = Chunk> {
    /// The item's size in memory, wherever it is now.
    bytes: usize,
    weight: usize,
    storage: Mutex<Storage<T>>,
    /// The copy that some reader is working on, if one is.
    shared: Mutex<Weak<T>>,
    /// The item in smaller buffers, once some reader has asked for those.
    pieces: OnceLock<Box<[Arc<Self>]>>,
    pool: Arc<BufferPool<T>>,
}

/// The bytes that one step has taken out of a pool, which are counted until this is dropped.
pub(crate) struct Loan {
    pool: Arc<BufferPool>,
    bytes: usize,
}

enum Storage<T> {
    Resident(T),
    Spilled(Arc<[Spilled]>),
}

impl Spillable for Chunk {
    fn bytes(&self) -> usize {
        self.heap_bytes()
    }

    fn weight(&self) -> usize {
        // Rows that share a long string weigh more than their memory.
        self.heap_weight().max(Chunk::weight(self))
    }

    fn parts(&self, max_bytes: usize) -> Box<dyn Iterator<Item = Self> + '_> {
        // Rows that share a long string would come back with a copy of it for each part.
        if self.is_empty() || self.value_bytes() > self.heap_bytes() {
            return Box::new(std::iter::once(self.clone()));
        }
        Box::new(self.pieces(max_bytes / NARROW_ROW_BYTES))
    }

    fn join(parts: &[Self]) -> Self {
        Self::concat(parts)
    }
}

impl<T: Spillable> BufferPool<T> {
    /// Creates the pool for the queues of one of a process's worker `threads`.
    pub(crate) fn for_worker(memory: &Arc<MemoryBudget>, threads: usize) -> Arc<Self> {
        Self::new(memory, memory.budget_bytes() / WORKERS_FRACTION / threads)
    }

    /// Creates the pool for one direction of the exchange between shards.
    pub fn for_shard_exchange(memory: &Arc<MemoryBudget>) -> Arc<Self> {
        Self::new(memory, memory.budget_bytes() / SHARD_EXCHANGE_FRACTION)
    }

    /// Creates the pool for the errors that a collector has yet to report.
    pub(crate) fn for_errors(memory: &Arc<MemoryBudget>) -> Arc<Self> {
        Self::new(memory, memory.budget_bytes() / ERRORS_FRACTION)
    }

    /// Waits for a [turn](deltaflow_memory::LongRowTurns) to work on `rows` that take `bytes`, if those are very long.
    pub(crate) fn meet(&self, rows: usize, bytes: usize) {
        self.memory.long_rows.meet(rows, bytes);
    }

    fn new(memory: &Arc<MemoryBudget>, limit_bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            memory: Arc::clone(memory),
            limit_bytes,
            resident_bytes: AtomicUsize::new(0),
            resident_buffers: AtomicUsize::new(0),
            lent_bytes: AtomicUsize::new(0),
            by_age: Mutex::default(),
        })
    }

    /// Takes charge of `item`, after making room for it.
    pub fn hold(self: &Arc<Self>, item: T) -> Arc<Buffer<T>> {
        let bytes = item.bytes();
        // A process that is over its budget keeps room for only two full queues.
        let limit_bytes =
            if self.memory.is_overrun() { self.limit_bytes / (QUEUE_FRACTION / 2) } else { self.limit_bytes };
        self.spill_down_to(limit_bytes.saturating_sub(bytes));
        self.resident_bytes.fetch_add(bytes, Relaxed);
        let resident_buffers = self.resident_buffers.fetch_add(1, Relaxed);
        let weight = item.weight();
        let storage = Mutex::new(Storage::Resident(item));
        let pool = Arc::clone(self);
        let buffer =
            Arc::new(Buffer { bytes, weight, storage, shared: Mutex::default(), pieces: OnceLock::new(), pool });

        let mut by_age = self.by_age.lock();
        if by_age.len() > 2 * resident_buffers + 64 {
            by_age.retain(|buffer| buffer.strong_count() > 0);
        }
        if bytes > 0 {
            by_age.push_back(Arc::downgrade(&buffer));
        }
        buffer
    }

    /// The budget that the pool is a part of.
    pub(crate) fn memory(&self) -> &MemoryBudget {
        &self.memory
    }

    /// See [`MemoryBudget::is_disk_behind`].
    pub(crate) fn is_disk_behind(&self) -> bool {
        self.memory.is_disk_behind()
    }

    /// How much the pool has in memory now.
    #[cfg(test)]
    pub(crate) fn resident_bytes(&self) -> usize {
        self.resident_bytes.load(Relaxed)
    }

    /// The most that the pool keeps in memory.
    pub(crate) fn limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    /// The most that the pool may keep in memory, even while the disk refuses writes.
    pub(crate) fn overdraft_bytes(&self) -> usize {
        self.limit_bytes.max(MIN_OVERDRAFT_BYTES)
    }

    /// The size at which a queue is full, and asks its writers to wait.
    pub(crate) fn queue_bytes(&self) -> usize {
        MAX_QUEUE_BYTES.min(self.limit_bytes / QUEUE_FRACTION)
    }

    /// Whether the pool has passed its overdraft because writes to disk have failed.
    pub fn is_overdrawn(&self) -> bool {
        let is_over = || self.resident_bytes.load(Relaxed) > self.overdraft_bytes();
        is_over() && self.resident_buffers.load(Relaxed) > 1 && {
            self.spill_down_to(self.limit_bytes);
            is_over()
        }
    }

    fn spill_down_to(&self, target_bytes: usize) {
        let mut by_age = self.by_age.lock();
        while let Some(oldest) = by_age.front().filter(|_| self.resident_bytes.load(Relaxed) > target_bytes) {
            if oldest.upgrade().is_some_and(|buffer| !buffer.spill()) {
                return;
            }
            by_age.pop_front();
        }
    }
}

impl BufferPool {
    /// Counts `bytes` that an operator holds for the length of a step.
    pub(crate) fn lend(self: &Arc<Self>, bytes: usize) -> Loan {
        self.lent_bytes.fetch_add(bytes, Relaxed);
        Loan { pool: Arc::clone(self), bytes }
    }

    /// The room that the steps under way share.
    pub(crate) fn step_bytes(&self) -> usize {
        self.limit_bytes * (LEAST_BUDGET_FOR_STEPS / self.memory.budget_bytes().max(1)).max(1)
    }

    /// Whether the steps that are under way hold so much that each further one should take no more than a fair share.
    pub(crate) fn is_crowded(&self) -> bool {
        self.lent_bytes.load(Relaxed) > self.step_bytes() / 4
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.pool.lent_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

impl Buffer {
    /// The rows in consecutive pieces, or none if they cannot be divided. All readers share the same pieces, which have
    /// the `weight` that the first of them asked for.
    pub(crate) fn pieces(&self, weight: usize) -> &[Arc<Self>] {
        self.pieces.get_or_init(|| {
            let rows = self.read_shared();
            let smaller = rows.pieces(weight).filter(|piece| piece.len() < rows.len());
            smaller.map(|piece| self.pool.hold(piece)).collect()
        })
    }
}

impl<T> BufferPool<T> {
    fn release(&self, bytes: usize) {
        self.resident_bytes.fetch_sub(bytes, Relaxed);
        self.resident_buffers.fetch_sub(1, Relaxed);
    }
}

impl<T: Spillable> Buffer<T> {
    /// The item, which is read from disk if it was spilled.
    pub fn read(&self) -> T {
        let spilled = match &*self.storage.lock() {
            Storage::Resident(item) => return item.clone(),
            Storage::Spilled(spilled) => Arc::clone(spilled),
        };
        let read = |part: &Spilled| -> T {
            let encoded = self.pool.memory.read_spilled(part).unwrap_or_else(|error| escalate(error.to_string()));
            postcard::from_bytes(&encoded).expect("a spilled item is as it was written")
        };
        match &*spilled {
            [whole] => read(whole),
            parts => T::join(&Vec::from_iter(parts.iter().map(read))),
        }
    }

    /// The item, as one copy for all the readers that hold it at once. Each would otherwise read its own from the disk.
    pub(crate) fn read_shared(&self) -> Arc<T> {
        let mut shared = self.shared.lock();
        let item = shared.upgrade().unwrap_or_else(|| Arc::new(self.read()));
        *shared = Arc::downgrade(&item);
        item
    }

    /// This buffer if it is in memory, and otherwise a new one into which the item has been read.
    pub(crate) fn in_memory(self: &Arc<Self>) -> Arc<Self> {
        let is_spilled = matches!(*self.storage.lock(), Storage::Spilled(_));
        if is_spilled { self.pool.hold(self.read()) } else { Arc::clone(self) }
    }

    /// Has the disk begin to read the item, if it was spilled.
    pub(crate) fn prefetch(&self) {
        if let Storage::Spilled(spilled) = &*self.storage.lock() {
            spilled.iter().for_each(Spilled::prefetch);
        }
    }

    /// The size of the item when it is in memory.
    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    /// The [weight](deltaflow_model::weight) of the item.
    pub(crate) fn weight(&self) -> usize {
        self.weight
    }

    /// Moves the item to disk, and returns whether the write succeeded.
    fn spill(&self) -> bool {
        let memory = &self.pool.memory;
        let write = |part: T| memory.spill(postcard::to_stdvec(&part).expect("an item is plain data"));
        let item = self.read();
        let spilled = if memory.is_large_input(self.bytes) {
            item.parts(SPILLED_PART_BYTES).map(write).collect()
        } else {
            write(item).map(|whole| Arc::from([whole]))
        };
        let Some(spilled) = spilled else { return false };
        *self.storage.lock() = Storage::Spilled(spilled);
        self.pool.release(self.bytes);
        true
    }
}

impl<T> Drop for Buffer<T> {
    fn drop(&mut self) {
        if let Storage::Resident(_) = self.storage.get_mut() {
            self.pool.release(self.bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn numbers(first: i64) -> Chunk {
        Chunk::new(vec![Vec::from_iter(first..first + 1000).into()], vec![1; 1000])
    }

    #[test]
    fn the_oldest_buffers_go_to_disk_and_come_back_as_they_were() {
        let folder = tempfile::tempdir().unwrap();
        let pool = BufferPool::for_worker(&MemoryBudget::new(1 << 20, folder.path().into()), 1);
        let buffers = Vec::from_iter((0..100).map(|first| pool.hold(numbers(first))));
        assert!(pool.resident_bytes.load(Relaxed) <= pool.limit_bytes() && !pool.is_overdrawn());
        assert!(matches!(*buffers[0].storage.lock(), Storage::Spilled(_)));
        assert!(matches!(*buffers[99].storage.lock(), Storage::Resident(_)));
        assert!((0..).zip(&buffers).all(|(first, buffer)| buffer.read() == numbers(first)));
        drop(buffers);
        assert_eq!(pool.resident_bytes.load(Relaxed), 0);
    }

    #[test]
    fn a_pool_gives_up_most_of_its_memory_while_the_process_is_over_its_budget() {
        let folder = tempfile::tempdir().unwrap();
        let memory = MemoryBudget::new(256 << 20, folder.path().into());
        let pool = BufferPool::for_worker(&memory, 16);
        let mut buffers = Vec::new();
        let kept_quarters = [200 << 20, 260 << 20].map(|resident_bytes| {
            memory.pretend_resident(resident_bytes);
            buffers.extend((0..200).map(|first| pool.hold(numbers(first))));
            (4 * pool.resident_bytes.load(Relaxed)).div_ceil(pool.limit_bytes())
        });
        assert_eq!(kept_quarters, [4, 1]);
    }

    #[test]
    fn a_pool_without_a_disk_says_when_it_is_overdrawn() {
        let pool = BufferPool::for_worker(&MemoryBudget::new(1 << 20, "/no/such/folder".into()), 1);
        let mut buffers = Vec::from_iter((0..100).map(|first| pool.hold(numbers(first))));
        assert!(!pool.is_overdrawn(), "a small budget has room for a little more");
        buffers.extend((0..MIN_OVERDRAFT_BYTES / buffers[0].bytes()).map(|_| pool.hold(numbers(0))));
        assert!(pool.is_overdrawn());
        drop(buffers);
        assert!(!pool.is_overdrawn());
    }
}
