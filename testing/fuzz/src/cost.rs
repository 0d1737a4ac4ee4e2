//! Fails an input that costs too much, as a panic fails one that breaks a parser.
//!
//! The rule is that no input of up to [`SMALL_INPUT_BYTES`] may take more than [`MAX_CPU_TIME`] or [`MAX_HEAP_BYTES`]
//! before it is accepted or refused. Time is CPU time, so that a busy machine does not fail a cheap input. Both are
//! counted over the whole process, because a server or a parser may do its work on another thread than the caller's.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

use crate::Target;

/// The rule applies to inputs of up to this size.
pub const SMALL_INPUT_BYTES: usize = 64 << 10;
/// The most CPU time that a small input may take.
pub const MAX_CPU_TIME: Duration = Duration::from_secs(1);
/// The most that a small input may add to the heap at any one moment.
pub const MAX_HEAP_BYTES: usize = 100_000_000;
/// An allocation that would take the heap beyond this fails, which ends the process before it exhausts the machine.
const ABORT_HEAP_BYTES: usize = 20 * MAX_HEAP_BYTES;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;
static LIVE_BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_BYTES: AtomicUsize = AtomicUsize::new(0);
/// Held during a measurement, since the counters belong to the whole process.
static MEASURING: Mutex<()> = Mutex::new(());

/// What one run of a target took.
#[derive(Clone, Copy, Debug)]
pub struct Cost {
    /// The CPU time of all threads.
    pub cpu_time: Duration,
    /// How far the heap rose above its size at the start.
    pub heap_bytes: usize,
}

/// Runs `target` on `input`, and panics if the input is small and its cost breaks the rule.
///
/// Run the target on an empty input first, so that what it sets up once is not counted against a real one.
pub fn run_within_limits(target: Target, input: &[u8]) -> Cost {
    let cost = measure(|| target(input));
    let is_cheap = cost.cpu_time <= MAX_CPU_TIME && cost.heap_bytes <= MAX_HEAP_BYTES;
    assert!(is_cheap || input.len() > SMALL_INPUT_BYTES, "an input of {} bytes costs too much: {cost:?}", input.len());
    cost
}

/// Runs `work`, and returns what it took.
pub fn measure(work: impl FnOnce()) -> Cost {
    let _alone = MEASURING.lock().unwrap_or_else(PoisonError::into_inner);
    let bytes_before = LIVE_BYTES.load(Relaxed);
    PEAK_BYTES.store(bytes_before, Relaxed);
    let time_before = cpu_time();
    work();
    Cost { cpu_time: cpu_time() - time_before, heap_bytes: PEAK_BYTES.load(Relaxed).saturating_sub(bytes_before) }
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}

/// The system's allocator, with a count of the bytes that are allocated and of their peak.
struct CountingAllocator;

impl CountingAllocator {
    /// Counts an allocation that replaces `old_bytes` with `new_bytes`, if `allocate` succeeds.
    fn count(old_bytes: usize, new_bytes: usize, allocate: impl FnOnce() -> *mut u8) -> *mut u8 {
        if LIVE_BYTES.load(Relaxed).saturating_add(new_bytes) > ABORT_HEAP_BYTES {
            return std::ptr::null_mut();
        }
        let pointer = allocate();
        if !pointer.is_null() {
            LIVE_BYTES.fetch_sub(old_bytes, Relaxed);
            PEAK_BYTES.fetch_max(LIVE_BYTES.fetch_add(new_bytes, Relaxed) + new_bytes, Relaxed);
        }
        pointer
    }
}

// SAFETY: each method passes its arguments to `System` unchanged, or reports failure with a null pointer.
#[expect(unsafe_code, reason = "an allocator cannot be written without it")]
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        Self::count(0, layout.size(), || unsafe { System.alloc(layout) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        Self::count(0, layout.size(), || unsafe { System.alloc_zeroed(layout) })
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        Self::count(layout.size(), new_size, || unsafe { System.realloc(pointer, layout, new_size) })
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        LIVE_BYTES.fetch_sub(layout.size(), Relaxed);
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::*;

    #[test]
    #[should_panic(expected = "costs too much")]
    fn an_input_that_takes_too_much_memory_fails() {
        run_within_limits(|_| drop(black_box(vec![0_u8; 2 * MAX_HEAP_BYTES])), b"small");
    }

    #[test]
    #[should_panic(expected = "costs too much")]
    fn an_input_that_takes_too_long_on_another_thread_fails() {
        fn spin() {
            let end = cpu_time() + MAX_CPU_TIME;
            while cpu_time() <= end {}
        }
        run_within_limits(|_| std::thread::spawn(spin).join().unwrap(), b"small");
    }
}
