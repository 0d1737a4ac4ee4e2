//! The root of the tree, which knows how full the process is.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicIsize, AtomicUsize};

use parking_lot::Mutex;

use crate::{MemoryClass, MemoryHolder, NoRoom, Reservation};

/// A smaller budget sizes only the caches of state, and counts as this one for all else. The program itself takes a quarter.
pub const LEAST_BUDGET_BYTES: usize = 256 << 20;
/// What was granted is taken to be in use after this many measurements, which span a second.
const MEASUREMENTS_KEPT: usize = 20;

/// What one process has reserved. Clones refer to the same tree.
#[derive(Clone, Debug)]
pub struct MemoryTree(pub(crate) Arc<TreeRoot>);

#[derive(Debug, Default)]
pub(crate) struct TreeRoot {
    /// The budget as it was given, and as it is kept.
    given_bytes: usize,
    budget_bytes: usize,
    pub(crate) class_bytes: [AtomicUsize; MemoryClass::COUNT],
    /// What the classes under the root hold together.
    pub(crate) reserved_bytes: AtomicUsize,
    /// By how much the process exceeded its reservations at each of the latest measurements.
    unreserved: Mutex<VecDeque<isize>>,
    /// The most of those. The latest alone would forget a reservation whose holder has yet to allocate it.
    unreserved_bytes: AtomicIsize,
    /// The state that cannot go to disk, as last measured.
    pinned_bytes: AtomicUsize,
}

impl MemoryTree {
    /// The tree of a process that was given `budget_bytes`.
    pub fn new(budget_bytes: usize) -> Self {
        Self(Arc::new(TreeRoot {
            given_bytes: budget_bytes,
            budget_bytes: budget_bytes.max(LEAST_BUDGET_BYTES),
            ..TreeRoot::default()
        }))
    }

    /// The budget that the process keeps, which is at least [`LEAST_BUDGET_BYTES`].
    pub fn budget_bytes(&self) -> usize {
        self.0.budget_bytes
    }

    /// The most that `class` may hold, even if nothing else needs any memory.
    pub fn limit_bytes(&self, class: MemoryClass) -> usize {
        class.limit_bytes(self.0.given_bytes)
    }

    /// What all the reservations of `class` hold.
    pub fn held_bytes(&self, class: MemoryClass) -> usize {
        self.0.class_bytes[class as usize].load(Relaxed)
    }

    /// An empty reservation in `class`. One that has a `holder` must leave room for other holders.
    pub fn reservation(&self, class: MemoryClass, holder: Option<MemoryHolder>) -> Reservation {
        Reservation { tree: self.clone(), class, holder, bytes: 0 }
    }

    /// Reserves `bytes` that only save time, if that leaves `spare_bytes` of the limit of `class`. A full process gives them
    /// no more than half of the class's assured part.
    pub fn optional(&self, class: MemoryClass, bytes: usize, spare_bytes: usize) -> Result<Reservation, NoRoom> {
        let reservation = self.reservation(class, None).grown(bytes, spare_bytes)?;
        let for_others = class.assured_bytes(self.0.budget_bytes) / 2;
        let has_room = self.has_room(class, self.held_bytes(class), self.0.reserved_bytes.load(Relaxed), for_others);
        if has_room { Ok(reservation) } else { Err(NoRoom::InProcess) }
    }

    /// Records that the process would take `firm_bytes` if all went to disk that can, and that `pinned_bytes` of it are state.
    pub fn note_measurement(&self, firm_bytes: usize, pinned_bytes: usize) {
        let mut unreserved = self.0.unreserved.lock();
        unreserved.truncate(MEASUREMENTS_KEPT - 1);
        unreserved.push_front(firm_bytes as isize - self.0.reserved_bytes.load(Relaxed) as isize);
        self.0.unreserved_bytes.store(unreserved.iter().copied().max().unwrap_or(0), Relaxed);
        self.0.pinned_bytes.store(pinned_bytes, Relaxed);
    }

    /// Whether the process is expected to stay within its budget if it takes `bytes` more.
    pub fn fits(&self, bytes: usize) -> bool {
        let wanted_bytes = self.0.reserved_bytes.load(Relaxed).saturating_add(bytes);
        wanted_bytes.saturating_add_signed(self.0.unreserved_bytes.load(Relaxed)) <= self.0.budget_bytes
    }

    /// Whether the process would still have `spare_bytes` for `class`, if that held `class_bytes` and all held `reserved_bytes`.
    pub(crate) fn has_room(
        &self,
        class: MemoryClass,
        class_bytes: usize,
        reserved_bytes: usize,
        spare_bytes: usize,
    ) -> bool {
        let TreeRoot { budget_bytes, unreserved_bytes, pinned_bytes, .. } = &*self.0;
        let wanted_bytes = reserved_bytes.saturating_add(spare_bytes);
        let is_assured = class_bytes.saturating_add(spare_bytes) <= class.assured_bytes(*budget_bytes);
        // What has just been freed is still resident, and will be used again. So the measurement refuses nothing while all
        // that is counted fits in little over half of the budget, which is room for one longest statement after another.
        let is_mostly_free = wanted_bytes.saturating_add(pinned_bytes.load(Relaxed)) <= budget_bytes / 16 * 9;
        let expected_bytes = wanted_bytes.saturating_add_signed(unreserved_bytes.load(Relaxed));
        is_assured || is_mostly_free || expected_bytes <= class.ceiling_bytes(*budget_bytes)
    }
}
