//! The program's memory allocator: mimalloc, behind a per-thread cache of recently freed blocks.
//!
//! An operator's step allocates and frees many small vectors. mimalloc hands out every free block of a page before it
//! reuses one that was just freed, so in a large heap nearly each allocation is a miss in the CPU's cache. A thread
//! that holds a [`ThreadCache`] keeps a stack of freed blocks for each size, and so reuses the warmest block first. See
//! `journal/reusing-warm-blocks.md`.
//!
//! Invariant: every block of a size class is allocated from mimalloc with that class's layout, whichever thread asks
//! for it. Any such block can therefore serve any request of the class.

#![allow(unsafe_code, reason = "an allocator deals in raw memory")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::marker::PhantomData;
use std::ptr;

use mimalloc::MiMalloc;

/// The size of the smallest class, and the alignment of all their blocks.
const MIN_BYTES: usize = 16;
/// The size of the largest class, which holds a column of a usual piece. Larger blocks would not stay in the CPU's cache.
const MAX_BYTES: usize = 64 << 10;
/// There are four classes up to 64 bytes and then four for each doubling. mimalloc rounds sizes up in the same way.
const CLASSES: usize = 4 * (MAX_BYTES.ilog2() as usize - 5);
/// The most that one stack holds. All of a thread's stacks together take at most 5.5 MiB.
const MAX_STACK_BYTES: usize = 128 << 10;
/// Nor does a stack hold more than this fraction of the process's budget, so a thread's take about a 400th of it.
const STACK_FRACTION: usize = 16 << 10;

/// The type to declare as the `#[global_allocator]`.
pub struct CachingAllocator;

/// Turns the calling thread's cache on, until this is dropped.
pub struct ThreadCache(PhantomData<*const ()>);

/// Free blocks of one size class. The first word of each points to the next.
struct BlockStack {
    top: Cell<*mut u8>,
    /// How many more bytes the stack may take. It is zero while the thread's cache is off.
    room_bytes: Cell<usize>,
}

/// The blocks of one size.
#[derive(Clone, Copy, PartialEq)]
struct SizeClass {
    /// The position of the class among a thread's stacks.
    index: usize,
    bytes: usize,
}

thread_local! {
    // This needs neither initialization nor a destructor, so using it never allocates.
    static STACKS: [BlockStack; CLASSES] =
        const { [const { BlockStack { top: Cell::new(ptr::null_mut()), room_bytes: Cell::new(0) } }; CLASSES] };
}

// SAFETY: A block is on a stack only between its being freed and its being handed out again, and by the module's
// invariant it is large enough, and aligned enough, for any layout of its class.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = SizeClass::of(layout);
        // SAFETY: Neither layout has a size of zero.
        class
            .and_then(SizeClass::pop)
            .unwrap_or_else(|| unsafe { MiMalloc.alloc(class.map_or(layout, SizeClass::layout)) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let class = SizeClass::of(layout);
        // SAFETY: Neither layout has a size of zero, and a block of the class has room for `layout`.
        unsafe {
            let cached = class.and_then(SizeClass::pop).inspect(|block| block.write_bytes(0, layout.size()));
            cached.unwrap_or_else(|| MiMalloc.alloc_zeroed(class.map_or(layout, SizeClass::layout)))
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: The caller gives up the block, which was allocated with its class's layout if it has a class.
        unsafe {
            match SizeClass::of(layout) {
                Some(class) => class.push(block),
                None => MiMalloc.dealloc(block, layout),
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: The caller promises that the new size is valid for this alignment, and that the block has `layout`.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match (SizeClass::of(layout), SizeClass::of(new_layout)) {
                (None, None) => MiMalloc.realloc(block, layout, new_size),
                (old, new) if old == new => block,
                _ => {
                    let moved = self.alloc(new_layout);
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, layout.size().min(new_size));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }
}

impl ThreadCache {
    /// Turns the cache on, in a process that has a budget of `budget_bytes`. That has no effect unless the program's
    /// allocator is a [`CachingAllocator`].
    pub fn enable(budget_bytes: usize) -> Self {
        reset_stacks(MAX_STACK_BYTES.min(budget_bytes / STACK_FRACTION));
        Self(PhantomData)
    }
}

impl Drop for ThreadCache {
    fn drop(&mut self) {
        reset_stacks(0);
    }
}

/// Gives the calling thread's cached blocks back to mimalloc, and lets each stack hold `stack_bytes` from now on.
fn reset_stacks(stack_bytes: usize) {
    for class in std::iter::successors(SizeClass::holding(1), |class| SizeClass::holding(class.bytes + 1)) {
        while let Some(block) = class.pop() {
            // SAFETY: The block is free, and was allocated with this layout.
            unsafe { MiMalloc.dealloc(block, class.layout()) };
        }
        STACKS.with(|stacks| stacks[class.index].room_bytes.set(stack_bytes));
    }
}

impl SizeClass {
    /// The class of `layout`, unless it is too large or too strictly aligned to have one.
    #[inline]
    fn of(layout: Layout) -> Option<Self> {
        Self::holding(layout.size()).filter(|_| layout.align() <= MIN_BYTES)
    }

    /// The smallest class whose blocks have this many `bytes`, if there is one.
    #[inline]
    fn holding(bytes: usize) -> Option<Self> {
        let last = Some(bytes.wrapping_sub(1)).filter(|&last| last < MAX_BYTES)?;
        // Only the three leading bits count, so 100 bytes are rounded up to 112, and 5,000 to 5,120.
        let shift = (last | 64).ilog2() as usize - 2;
        Some(Self { index: 4 * (shift - 4) + (last >> shift), bytes: ((last >> shift) + 1) << shift })
    }

    #[inline]
    fn layout(self) -> Layout {
        Layout::from_size_align(self.bytes, MIN_BYTES).expect("a class's size is small")
    }

    /// Takes the block that the calling thread freed last, if it has one.
    #[inline]
    fn pop(self) -> Option<*mut u8> {
        STACKS.with(|stacks| {
            let BlockStack { top, room_bytes } = &stacks[self.index];
            let block = Some(top.get()).filter(|block| !block.is_null())?;
            // SAFETY: `push` wrote this word, and nobody else has had the block since.
            let below = unsafe { block.cast::<*mut u8>().read() };
            top.set(below);
            // The next call must read that block, which may have lain on the stack for a long time.
            if !below.is_null() {
                let origin: &[u8] = &[];
                prefetch_index::prefetch_index(origin, below.addr().wrapping_sub(origin.as_ptr().addr()));
            }
            room_bytes.set(room_bytes.get() + self.bytes);
            Some(block)
        })
    }

    /// Frees `block`, to the calling thread's stack if that has room.
    ///
    /// # Safety
    ///
    /// The block must have been allocated with this class's layout, and must not be used again.
    #[inline]
    unsafe fn push(self, block: *mut u8) {
        STACKS.with(|stacks| {
            let BlockStack { top, room_bytes } = &stacks[self.index];
            // SAFETY: The caller has given up the block, which is large enough and aligned for a pointer.
            unsafe {
                let Some(left) = room_bytes.get().checked_sub(self.bytes) else {
                    return MiMalloc.dealloc(block, self.layout());
                };
                block.cast::<*mut u8>().write(top.replace(block));
                room_bytes.set(left);
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[global_allocator]
    static ALLOCATOR: CachingAllocator = CachingAllocator;

    /// The bytes on the calling thread's stacks.
    fn cached_bytes() -> usize {
        let classes = std::iter::successors(SizeClass::holding(1), |class| SizeClass::holding(class.bytes + 1));
        let bytes = |class: SizeClass| {
            let top = ptr::NonNull::new(STACKS.with(|stacks| stacks[class.index].top.get()));
            // SAFETY: Each block on a stack begins with the address of the next.
            let below = |block: &ptr::NonNull<u8>| ptr::NonNull::new(unsafe { block.cast::<*mut u8>().read() });
            class.bytes * std::iter::successors(top, below).count()
        };
        classes.map(bytes).sum()
    }

    #[test]
    fn each_size_has_the_smallest_class_that_holds_it_and_each_class_its_own_stack() {
        let mut last = SizeClass { index: 0, bytes: MIN_BYTES };
        for bytes in 1..=MAX_BYTES {
            let class = SizeClass::holding(bytes).unwrap();
            assert!(if bytes <= last.bytes { class == last } else { class.index == last.index + 1 });
            assert!((bytes..bytes + bytes / 4 + MIN_BYTES).contains(&class.bytes));
            last = class;
        }
        assert!(last.index + 1 == CLASSES && SizeClass::holding(MAX_BYTES + 1).is_none());
    }

    #[test]
    fn blocks_keep_their_contents_and_the_cache_is_bounded_and_given_back() {
        let cache = ThreadCache::enable(256 << 20);
        let mut random = fastrand::Rng::with_seed(1);
        // Some blocks come from a thread that has no cache.
        let mut blocks = std::thread::spawn(|| Vec::from_iter((0..=255).map(|it| vec![it; 100]))).join().unwrap();
        for _ in 0..20_000 {
            let byte = random.u8(..);
            let len = random.usize(..2 * MAX_BYTES) >> random.u32(..17);
            let block = &mut blocks[usize::from(byte)];
            assert!(block.iter().all(|&held| held == byte));
            if random.bool() {
                *block = vec![0; len];
                assert!(block.iter().all(|&held| held == 0));
                block.fill(byte);
            } else {
                block.resize(len, byte);
                block.shrink_to_fit();
            }
        }
        drop(blocks);
        assert!((1..1 << 20).contains(&cached_bytes()));
        drop(cache);
        assert_eq!(cached_bytes(), 0);
    }
}
