//! Asks the processor to load memory that will soon be read.
//!
//! A lookup in large state is a chain of cache misses, each of which takes 300 to 500 ns in a virtual machine. A batch
//! of lookups therefore goes through the chain one link at a time, prefetching the next link of every lookup before it
//! reads any. The misses then overlap, and cost 10 to 50 ns each. See `journal/one-probe-for-all-runs.md`.

/// The size of a cache line.
const LINE_BYTES: usize = 64;

/// Prefetches all of `value`, which should be small. What it points to is not prefetched.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_at(std::ptr::from_ref(value).addr(), size_of_val(value));
}

/// Prefetches the first few lines of `values`. The processor fetches the rest by itself, once they are being read in order.
#[inline(always)]
pub fn prefetch_start<T>(values: &[T]) {
    prefetch_at(values.as_ptr().addr(), size_of_val(values).min(4 * LINE_BYTES));
}

/// Prefetches `bytes` from an `address` on. The memory need not be valid, since nothing is read from it.
#[inline(always)]
pub fn prefetch_at(address: usize, bytes: usize) {
    let origin: &[u8] = &[];
    let offset = address.wrapping_sub(origin.as_ptr().addr());
    for line in 0..bytes.div_ceil(LINE_BYTES) {
        prefetch_index::prefetch_index(origin, offset.wrapping_add(line * LINE_BYTES));
    }
    // A value that is not aligned may reach into one more line.
    if bytes > size_of::<u64>() {
        prefetch_index::prefetch_index(origin, offset.wrapping_add(bytes - 1));
    }
}
