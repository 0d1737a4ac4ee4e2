//! Decides how much of a process's budget its arrangements may have, by watching what is resident.
//!
//! Memory that an evicted page leaves is soon used again, but seldom goes back to the system. Whoever expects the
//! resident size to follow at once evicts all that there is, so the share only gives way a little at each look.

/// This fraction of the budget is kept free, for bursts.
pub(super) const SLACK: usize = 16;
/// At each look the share shrinks by this fraction of the excess.
const SHRINK_DIVISOR: usize = 8;

/// All in bytes.
#[derive(Clone, Copy)]
pub(super) struct MemorySample {
    pub(super) budget: usize,
    pub(super) resident: usize,
    pub(super) used: usize,
    /// The part of what is used that can't be evicted.
    pub(super) pinned: usize,
}

impl MemorySample {
    pub(super) fn excess(self) -> usize {
        self.resident.saturating_sub(self.target())
    }

    /// What the arrangements should be brought down to, or may grow to, if that was `share` until now.
    pub(super) fn next_share(self, share: usize) -> usize {
        let next = match self.target().checked_sub(self.resident) {
            Some(room) => self.used + room,
            None => share.min(self.used).saturating_sub(self.excess() / SHRINK_DIVISOR),
        };
        next.max(self.pinned + min_row_bytes(self.budget))
    }

    fn target(self) -> usize {
        self.budget - self.budget / SLACK
    }
}

/// Rows get this much even if it overruns the budget. With less, pages go before a checkpoint has saved them, the
/// engine falls behind, and its queues take what was spared.
pub(super) fn min_row_bytes(budget: usize) -> usize {
    const ENOUGH_BYTES: usize = 640 << 20;
    ENOUGH_BYTES.clamp(budget / 8, budget / 4)
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROOMY: MemorySample = MemorySample { budget: 1600, resident: 1200, used: 700, pinned: 100 };

    #[test]
    fn state_may_grow_into_whatever_is_free() {
        assert_eq!(ROOMY.next_share(300), 1000);
    }

    #[test]
    fn a_lasting_excess_squeezes_state_by_degrees_but_leaves_room_for_rows() {
        let tight = MemorySample { resident: 1580, ..ROOMY };
        assert_eq!(tight.next_share(1000), 690);
        assert_eq!((0..1000).fold(1000, |share, _| tight.next_share(share)), 500);
    }
}
