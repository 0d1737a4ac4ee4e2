//! Decides how much of a process's budget its arrangements may have, by watching what is resident.
//!
//! Memory that an evicted page leaves is soon used again, but seldom goes back to the system. Whoever expects the
//! resident size to follow at once evicts all that there is, so the share only gives way a little at each look.

/// This fraction of the budget is kept free, for bursts.
pub(crate) const SLACK: usize = 16;
/// At each look the share shrinks by this fraction of the excess.
const SHRINK_DIVISOR: usize = 8;
/// The room to allow for a burst. With wide rows on three workers the resident size grew by up to 174 MiB between two
/// looks, and freed memory that the allocator has begun to use again cannot be given back. 192 MiB proved too little.
const GROWTH_BYTES: usize = 320 << 20;
/// The room to keep between the target and a tenth over the budget, where the budget allows it. With 166 MiB, random
/// views over wide rows passed that limit about once in a thousand views.
const HEADROOM_BYTES: usize = 256 << 20;
/// Rows lose this many bytes of their minimum for each byte by which the process is over its budget. So they are down
/// from a quarter of the budget to a sixteenth before the process is a twentieth over.
const OVERRUN_PENALTY: usize = 4;
/// At each look this fraction of the budget is forgotten of an overrun, so one of a twentieth lasts for about eight
/// minutes. With one minute, rows took the room back between Marrow's larger bursts.
const FORGETTING_DIVISOR: usize = 200_000;
/// Under a smaller budget than this an overrun takes nothing from rows, since that would spare little beside the size of
/// the program itself.
pub(crate) const LEAST_KEPT_BUDGET_BYTES: usize = 256 << 20;
/// An input is large if it passes this fraction of the budget, which is also where the log's ticks are full.
const LARGE_INPUT_FRACTION: usize = 64;
/// From this budget on, the headroom has room for the copies of any input.
const AMPLE_BUDGET_BYTES: usize = 2 << 30;
/// The gateway, the replica and compaction were measured to hold this many copies of a large input at once.
const INPUT_COPIES: usize = 9;
/// What the program itself and the allocator's slack were measured to take meanwhile.
const PROGRAM_BYTES: usize = 112 << 20;

/// All in bytes.
#[derive(Clone, Copy)]
pub(crate) struct MemorySample {
    pub(crate) budget: usize,
    pub(crate) resident: usize,
    /// The overrun that is [remembered](Self::remembered_overrun) from the look before.
    pub(crate) earlier_overrun: usize,
    pub(crate) used: usize,
    /// The part of what is used that can't be evicted.
    pub(crate) pinned: usize,
}

impl MemorySample {
    pub(crate) fn excess(self) -> usize {
        self.resident.saturating_sub(self.target())
    }

    /// Whether the process could pass its budget by a tenth in a burst, or is well above its target.
    pub(crate) fn is_near_limit(self) -> bool {
        let limit = self.budget.saturating_add(self.budget / 10);
        self.resident > limit.saturating_sub(GROWTH_BYTES).max(self.budget / 2) || self.is_in_burst()
    }

    /// Whether the process is so far above its target that it must be in a burst, of which more are likely to follow.
    pub(crate) fn is_in_burst(self) -> bool {
        self.excess() > self.budget / SLACK / 2
    }

    /// What the arrangements should be brought down to, or may grow to, if that was `share` until now. Between bursts
    /// there seems to be room, so the share does not grow `after_burst`, or each would begin from the target.
    pub(crate) fn next_share(self, share: usize, after_burst: bool) -> usize {
        let next = match self.target().checked_sub(self.resident) {
            Some(room) if after_burst => share.min(self.used + room),
            Some(room) => self.used + room,
            None => share.min(self.used).saturating_sub(self.excess() / SHRINK_DIVISOR),
        };
        next.max(self.pinned + self.row_floor())
    }

    /// What is left to the bodies of pages, however little room there is. It gives way once the process is over its
    /// budget, since being slow is better than being killed.
    fn row_floor(self) -> usize {
        let usual = min_row_bytes(self.budget);
        let least = if self.budget < LEAST_KEPT_BUDGET_BYTES { usual } else { self.budget / 16 };
        usual.saturating_sub(OVERRUN_PENALTY * self.remembered_overrun()).max(least)
    }

    /// How far the process is over its budget, or lately was. Rows leave room for bursts that come again and again, which
    /// would otherwise grow until they slowed input.
    pub(crate) fn remembered_overrun(self) -> usize {
        let earlier = self.earlier_overrun.min(self.budget / 20).saturating_sub(self.budget / FORGETTING_DIVISOR);
        self.resident.saturating_sub(self.budget).max(earlier)
    }

    /// The resident size to aim for. A burst is no smaller under a small budget, so up to a quarter of that is left free.
    fn target(self) -> usize {
        let for_bursts = HEADROOM_BYTES.saturating_sub(self.budget / 10).min(self.budget / 4);
        let for_bursts = if self.budget > HEADROOM_BYTES { for_bursts } else { 0 };
        self.budget - for_bursts.max(self.budget / SLACK)
    }
}

/// Whether the copies of an input of this size could overrun the budget before eviction has noticed them.
pub(crate) fn is_large_input(budget: usize, input: usize) -> bool {
    (LEAST_KEPT_BUDGET_BYTES..AMPLE_BUDGET_BYTES).contains(&budget) && input > budget / LARGE_INPUT_FRACTION
}

/// The most that arrangements may take beside the copies of so much large `input`, if `pinned` of it cannot be evicted.
/// The tenth by which the budget may be passed is left for what the views do with that input.
pub(crate) fn share_beside_input(budget: usize, input: usize, pinned: usize) -> usize {
    budget.saturating_sub(PROGRAM_BYTES + INPUT_COPIES * input).max(pinned + budget / 16)
}

/// Rows get this much as long as the process is within its budget. With less, pages go before a checkpoint has saved
/// them, and the engine falls behind.
pub(crate) fn min_row_bytes(budget: usize) -> usize {
    const ENOUGH_BYTES: usize = 640 << 20;
    ENOUGH_BYTES.clamp(budget / 8, budget / 4)
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROOMY: MemorySample =
        MemorySample { budget: 1600, resident: 1200, earlier_overrun: 0, used: 700, pinned: 100 };

    #[test]
    fn pages_and_the_copies_of_a_large_input_fit_in_the_budget_itself() {
        let input = 12 << 20;
        assert!(share_beside_input(256 << 20, input, 0) + PROGRAM_BYTES + INPUT_COPIES * input <= 256 << 20);
    }

    #[test]
    fn state_may_grow_into_whatever_is_free() {
        assert_eq!(ROOMY.next_share(300, false), 1000);
        assert_eq!(ROOMY.next_share(600, true), 600, "but not between bursts");
    }

    #[test]
    fn rows_give_up_most_of_their_minimum_before_the_budget_is_passed_by_a_tenth() {
        let settled_mib = |resident: usize| {
            let sample = MemorySample {
                budget: 2048 << 20,
                resident: resident << 20,
                used: 1300 << 20,
                pinned: 700 << 20,
                ..ROOMY
            };
            (0..1000).fold(usize::MAX, |share, _| sample.next_share(share, false)) >> 20
        };
        assert_eq!([2048, 2080, 2150, 4000].map(settled_mib), [700 + 512, 700 + 384, 700 + 128, 700 + 128]);
    }

    #[test]
    fn under_a_small_budget_too_rows_give_way_before_the_process_is_a_twentieth_over() {
        let floor_mib = |budget: usize, resident: usize| {
            MemorySample { budget: budget << 20, resident: resident << 20, ..ROOMY }.row_floor() >> 20
        };
        assert_eq!([floor_mib(256, 256), floor_mib(256, 268), floor_mib(64, 268)], [64, 16, 16]);
    }

    #[test]
    fn rows_leave_room_for_the_next_burst_after_one_has_passed_the_budget() {
        let floor_mib_after = |looks: usize| {
            let mut sample = MemorySample { budget: 1024 << 20, resident: 1064 << 20, ..ROOMY };
            for _ in 0..looks {
                sample = MemorySample { resident: 950 << 20, earlier_overrun: sample.remembered_overrun(), ..sample };
            }
            sample.row_floor() >> 20
        };
        assert_eq!([0, 2_000, 10_000].map(floor_mib_after), [96, 136, 256]);
    }

    #[test]
    fn a_small_budget_leaves_more_of_itself_free_for_bursts() {
        let target_mib = |budget: usize| MemorySample { budget: budget << 20, ..ROOMY }.target() >> 20;
        assert_eq!([512, 1024, 2048].map(target_mib), [384, 870, 1920]);
    }

    #[test]
    fn a_small_budget_is_near_its_limit_sooner_than_a_large_one() {
        let is_near = |budget: usize, percent: usize| {
            MemorySample { budget, resident: budget / 100 * percent, ..ROOMY }.is_near_limit()
        };
        assert!(!is_near(1 << 30, 75) && is_near(1 << 30, 80));
        assert!(!is_near(8 << 30, 95) && is_near(8 << 30, 98));
    }

    #[test]
    fn a_lasting_excess_squeezes_state_by_degrees_but_leaves_room_for_rows() {
        let tight = MemorySample { resident: 1580, ..ROOMY };
        assert_eq!(tight.next_share(1000, false), 690);
        assert_eq!((0..1000).fold(1000, |share, _| tight.next_share(share, false)), 500);
    }
}
