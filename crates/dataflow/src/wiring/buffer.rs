//! Holds the changes that are on their way from one operator to the next, within a fixed amount of memory.
//!
//! Backpressure keeps most queues short, but it cannot keep them all short: an operator must not wait for the slowest
//! of the views that share it, and a join cannot begin on a time until it has all of it. So every chunk in a queue is
//! a [`Buffer`] of its worker's [`BufferPool`], which writes the oldest ones to disk to make room for new ones. Fresh
//! views take their changes within a sweep, so the oldest buffers are those of views that lag.
//!
//! Invariant: as long as writes to disk succeed, a pool holds no more than its limit and one chunk.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use deltaflow_model::Chunk;

use crate::MemoryBudget;
use crate::arrangement::Spilled;

/// The pools of a process share this fraction of its budget. Most of the rest is for arrangements.
const BUDGET_FRACTION: usize = 8;
/// A queue is full at this fraction of the pool, so that several wide changes can flow at once without spilling.
const QUEUE_FRACTION: usize = 8;
/// A queue of this size holds two of the parts that an operator takes at once, so a longer one would gain no speed.
const MAX_QUEUE_BYTES: usize = 4 << 20;

/// The memory for one worker's queues.
pub(crate) struct BufferPool {
    memory: Arc<MemoryBudget>,
    limit_bytes: usize,
    resident_bytes: Cell<usize>,
    resident_buffers: Cell<usize>,
    /// Every buffer that is in memory, oldest first, mixed with stale entries for buffers that have been dropped.
    by_age: RefCell<VecDeque<Weak<Buffer>>>,
}

/// A chunk that is in memory or on disk. All the readers of an operator share one buffer, so it is spilled only once.
pub(crate) struct Buffer {
    /// The chunk's size in memory, wherever it is now.
    bytes: usize,
    weight: usize,
    storage: RefCell<Storage>,
    pool: Rc<BufferPool>,
}

enum Storage {
    Resident(Chunk),
    Spilled(Spilled),
}

impl BufferPool {
    /// The pool of one of a process's `threads`.
    pub(crate) fn new(memory: &Arc<MemoryBudget>, threads: usize) -> Rc<Self> {
        Rc::new(Self {
            memory: Arc::clone(memory),
            limit_bytes: memory.budget_bytes() / BUDGET_FRACTION / threads,
            resident_bytes: Cell::new(0),
            resident_buffers: Cell::new(0),
            by_age: RefCell::default(),
        })
    }

    /// Adds `chunk` to the pool, after making room for it.
    pub(crate) fn hold(self: &Rc<Self>, chunk: Chunk) -> Rc<Buffer> {
        let bytes = chunk.heap_bytes();
        self.spill_down_to(self.limit_bytes.saturating_sub(bytes));
        self.resident_bytes.update(|resident| resident + bytes);
        self.resident_buffers.update(|resident| resident + 1);
        let weight = chunk.heap_weight();
        let buffer = Rc::new(Buffer { bytes, weight, storage: Storage::Resident(chunk).into(), pool: Rc::clone(self) });

        let mut by_age = self.by_age.borrow_mut();
        if by_age.len() > 2 * self.resident_buffers.get() + 64 {
            by_age.retain(|buffer| buffer.strong_count() > 0);
        }
        if bytes > 0 {
            by_age.push_back(Rc::downgrade(&buffer));
        }
        buffer
    }

    /// The maximum number of bytes that the pool keeps in memory.
    pub(super) fn limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    /// The size at which a queue is full, and asks its writers to wait.
    pub(crate) fn queue_bytes(&self) -> usize {
        MAX_QUEUE_BYTES.min(self.limit_bytes / QUEUE_FRACTION)
    }

    /// Whether the pool has passed its limit because its buffers could not be written to disk.
    pub(super) fn is_overdrawn(&self) -> bool {
        self.resident_bytes.get() > self.limit_bytes && self.resident_buffers.get() > 1 && {
            self.spill_down_to(self.limit_bytes);
            self.resident_bytes.get() > self.limit_bytes
        }
    }

    fn spill_down_to(&self, target_bytes: usize) {
        let mut by_age = self.by_age.borrow_mut();
        while let Some(oldest) = by_age.front().filter(|_| self.resident_bytes.get() > target_bytes) {
            if oldest.upgrade().is_some_and(|buffer| !buffer.spill()) {
                return;
            }
            by_age.pop_front();
        }
    }

    fn release(&self, bytes: usize) {
        self.resident_bytes.update(|resident| resident - bytes);
        self.resident_buffers.update(|resident| resident - 1);
    }
}

impl Buffer {
    /// The chunk, which is read from disk if it was spilled.
    pub(super) fn read(&self) -> Chunk {
        match &*self.storage.borrow() {
            Storage::Resident(chunk) => chunk.clone(),
            Storage::Spilled(spilled) => {
                let encoded = self.pool.memory.read_spilled(spilled);
                postcard::from_bytes(&encoded).expect("a spilled chunk is as it was written")
            }
        }
    }

    /// Prefetches the chunk from disk, if it was spilled.
    pub(super) fn prefetch(&self) {
        if let Storage::Spilled(spilled) = &*self.storage.borrow() {
            spilled.prefetch();
        }
    }

    /// The size of the chunk when it is in memory.
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// The [weight](deltaflow_model::weight) of the chunk.
    pub(super) fn weight(&self) -> usize {
        self.weight
    }

    /// Moves the chunk to disk, and returns whether the write succeeded.
    fn spill(&self) -> bool {
        let encoded = postcard::to_stdvec(&self.read()).expect("a chunk is plain data");
        let Some(spilled) = self.pool.memory.spill(encoded) else { return false };
        self.storage.replace(Storage::Spilled(spilled));
        self.pool.release(self.bytes);
        true
    }
}

impl Drop for Buffer {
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
        let pool = BufferPool::new(&MemoryBudget::new(1 << 20, folder.path().into()), 1);
        let buffers = Vec::from_iter((0..100).map(|first| pool.hold(numbers(first))));
        assert!(pool.resident_bytes.get() <= pool.limit_bytes() && !pool.is_overdrawn());
        assert!(matches!(*buffers[0].storage.borrow(), Storage::Spilled(_)));
        assert!(matches!(*buffers[99].storage.borrow(), Storage::Resident(_)));
        assert!((0..).zip(&buffers).all(|(first, buffer)| buffer.read() == numbers(first)));
        drop(buffers);
        assert_eq!(pool.resident_bytes.get(), 0);
    }

    #[test]
    fn a_pool_without_a_disk_says_when_it_is_overdrawn() {
        let pool = BufferPool::new(&MemoryBudget::new(1 << 20, "/no/such/folder".into()), 1);
        let buffers = Vec::from_iter((0..100).map(|first| pool.hold(numbers(first))));
        assert!(pool.is_overdrawn());
        drop(buffers);
        assert!(!pool.is_overdrawn());
    }
}
