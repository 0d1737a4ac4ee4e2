//! Decides how large one operator's cache of groups may be.
//!
//! A cache starts small. Whenever it fills it may double, but only if keys have been coming back, so that keys which are
//! seen once take little memory. See `journal/groups-in-place.md`.

use std::sync::Arc;

use crate::memory::{BufferCharge, MemoryBudget};

/// A cache may grow to this many times its first limit, which makes 8 MiB. Twice that saved at most 3% more CPU, and
/// added a quarter to the state.
const MAX_GROWTH: usize = 4;

/// Charges a cache's memory to the budget, and says when the cache is too large.
pub struct CacheLimit {
    charge: BufferCharge,
    first_bytes: usize,
    limit_bytes: usize,
    /// How many keys have been used that had been seen before, and how many that had not, since the limit was last reached.
    known_keys: usize,
    new_keys: usize,
}

impl CacheLimit {
    /// The limit for an empty cache.
    pub fn new(memory: &Arc<MemoryBudget>) -> Self {
        let first_bytes = memory.cache_bytes();
        Self { charge: BufferCharge::new(memory), first_bytes, limit_bytes: first_bytes, known_keys: 0, new_keys: 0 }
    }

    /// Notes that some keys have been used.
    pub fn note_keys(&mut self, known_keys: usize, new_keys: usize) {
        self.known_keys += known_keys;
        self.new_keys += new_keys;
    }

    /// Charges the `bytes` that the cache now takes.
    pub fn charge(&mut self, bytes: usize) {
        self.charge.set(bytes);
    }

    /// Whether the cache must be emptied at once, since the caches of the process take too much together.
    pub fn is_pressed(&self) -> bool {
        self.charge.is_over_share()
    }

    /// Whether the cache has passed its own limit.
    pub fn is_reached(&self) -> bool {
        self.charge.bytes() > self.limit_bytes
    }

    /// Raises the limit if at least three in four of the keys had been seen before, and says whether the cache now fits.
    pub fn raise(&mut self) -> bool {
        let is_useful = std::mem::take(&mut self.known_keys) >= 3 * std::mem::take(&mut self.new_keys);
        let wanted_bytes = if is_useful { 2 * self.limit_bytes } else { self.limit_bytes / 2 };
        self.limit_bytes = wanted_bytes.clamp(self.first_bytes, MAX_GROWTH * self.first_bytes);
        !self.is_reached()
    }
}
