//! Has the allocator keep freed memory while the process is busy and has plenty of room.
//!
//! By itself the allocator gives freed memory back to the system every few seconds. If part of a huge page has been used
//! again by then, it gives back the rest, which splits that page for good. So the memory that is used most ends up in small
//! pages, where each access may have to walk the page tables. See `journal/misses-in-the-cache.md`.
//!
//! Invariant: nothing is kept in a process that takes over half of its budget, so the budget is kept as it would be otherwise.

use std::ffi::c_long;
use std::time::{Duration, Instant};

use mimalloc::sys::mi_option_purge_delay;

use super::share::MemorySample;

/// A process with a smaller budget has no huge pages.
const MIN_BUDGET_BYTES: usize = 2 << 30;
/// A process is busy while its state grows or shrinks by this much within [`QUIET_AFTER`].
const BUSY_BYTES: usize = 1 << 20;
/// Memory is given back once the process has been quiet for this long, and is then not kept again for as long.
const QUIET_AFTER: Duration = Duration::from_secs(10);
/// The allocator's delay while memory is kept, which is a week. With no delay at all it would forget what had been freed.
const KEEPING_DELAY_MS: c_long = 7 * 24 * 3600 * 1000;

/// Tells the allocator when to keep freed memory.
#[derive(Default)]
pub(super) struct FreedMemory {
    policy: KeepingPolicy,
    /// The allocator's own delay, while another is set.
    usual_delay_ms: Option<c_long>,
}

#[derive(Default)]
struct KeepingPolicy {
    /// The size of the state when it last changed by [`BUSY_BYTES`], and when that was.
    changed: (usize, Option<Instant>),
    is_keeping: bool,
    given_back_at: Option<Instant>,
}

impl FreedMemory {
    /// Starts or stops keeping memory, given a `sample` of the process.
    pub(super) fn review(&mut self, sample: MemorySample) {
        if !self.policy.keeps(sample, Instant::now()) {
            self.give_back();
        } else if self.usual_delay_ms.is_none() {
            self.usual_delay_ms =
                Some(mimalloc::option_get(mi_option_purge_delay)).filter(|&ms| ms != KEEPING_DELAY_MS);
            mimalloc::option_set(mi_option_purge_delay, KEEPING_DELAY_MS);
        }
    }

    fn give_back(&mut self) {
        if let Some(delay_ms) = self.usual_delay_ms.take() {
            mimalloc::option_set(mi_option_purge_delay, delay_ms);
            mimalloc::collect(true);
        }
    }
}

impl Drop for FreedMemory {
    fn drop(&mut self) {
        self.give_back();
    }
}

impl KeepingPolicy {
    fn keeps(&mut self, MemorySample { budget, resident, used, .. }: MemorySample, now: Instant) -> bool {
        if used.abs_diff(self.changed.0) >= BUSY_BYTES {
            self.changed = (used, Some(now));
        }
        let is_recent = |at: Option<Instant>| at.is_some_and(|at| now - at < QUIET_AFTER);
        let has_room =
            budget >= MIN_BUDGET_BYTES && resident <= budget / 2 && resident.saturating_sub(used) <= budget / 4;
        let keeps = has_room && is_recent(self.changed.1) && !is_recent(self.given_back_at);
        if self.is_keeping && !keeps {
            self.given_back_at = Some(now);
        }
        self.is_keeping = keeps;
        keeps
    }
}

#[test]
fn freed_memory_is_kept_only_while_the_process_is_busy_and_has_room() {
    // Each look is the second at which it is taken, and the MiB that are resident and that the state takes.
    let kept = |budget_mib: usize, looks: &[(u64, usize, usize)]| {
        let start = Instant::now();
        let mut policy = KeepingPolicy::default();
        let look = |&(second, resident, used): &(u64, usize, usize)| {
            let [budget, resident, used] = [budget_mib, resident, used].map(|mib| mib << 20);
            let sample = MemorySample { budget, resident, used, earlier_overrun: 0, pinned: 0 };
            policy.keeps(sample, start + Duration::from_secs(second))
        };
        Vec::from_iter(looks.iter().map(look))
    };
    assert_eq!(kept(8000, &[(0, 100, 0), (1, 900, 500), (9, 900, 500), (11, 900, 500)]), [false, true, true, false]);
    assert_eq!(kept(2000, &[(0, 200, 100)]), [false], "a small process has no huge pages");
    assert_eq!(kept(8000, &[(0, 4000, 3000), (1, 4100, 3100)]), [true, false], "it takes over half of its budget");
    assert_eq!(kept(8000, &[(0, 900, 500), (1, 3000, 600)]), [true, false], "too much of it is not state");
    let shrinking = [(0, 2500, 2000), (1, 2500, 1000), (2, 2500, 400), (3, 900, 410), (12, 900, 420)];
    assert_eq!(kept(8000, &shrinking), [true, true, false, false, true]);
}
