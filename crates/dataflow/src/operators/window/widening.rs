//! Chooses how far to read around a change, after a read has proved too short.
//!
//! A reach counts stored updates, and those include deleted rows that have not been compacted. A reach that is multiplied
//! until it gets past a million of those would bring up to three million live rows, where one may be enough. So a read
//! is given up if it brings far more live rows than the last, and the reach is then found by bisection.

use super::FIRST_REACH;

/// The search for the reach of one stretch, before and after its first change.
pub(super) struct Widening {
    last: Option<ShortRead>,
    /// The most that the live rows of the next read may weigh.
    max_weight: usize,
    /// For each side, a reach that brought too many rows.
    too_far: [Option<usize>; 2],
}

/// A read that was too short on one side.
#[derive(Clone, Copy)]
struct ShortRead {
    side: usize,
    reach: usize,
}

impl Widening {
    /// Begins with the reach that served for the group's last stretch, whose rows had this `weight`.
    pub(super) fn after(weight: usize) -> Self {
        Self { last: None, max_weight: weight.saturating_mul(2), too_far: [None; 2] }
    }

    /// The weight of live rows at which a read with this `reach` is to be given up.
    pub(super) fn max_weight(&self, reach: [usize; 2]) -> usize {
        let can_back_off = self.last.map_or(reach != [FIRST_REACH; 2], |last| reach[last.side] - last.reach > 1);
        if can_back_off { self.max_weight } else { usize::MAX }
    }

    /// Extends the `reach` on one `side`, after it brought live rows of this `weight`.
    pub(super) fn widen(&mut self, reach: &mut [usize; 2], side: usize, weight: usize, piece_weight: usize) {
        let short = reach[side];
        self.last = Some(ShortRead { side, reach: short });
        self.max_weight = 2 * weight + 2 * piece_weight;
        // A short read costs little more than its searches, so it grows faster than a long one.
        let is_long = weight >= piece_weight;
        self.too_far[side].take_if(|&mut too_far| is_long || too_far <= short + 1);
        reach[side] = match self.too_far[side] {
            Some(too_far) => short.midpoint(too_far),
            None => short.saturating_mul(if is_long { 2 } else { 4 }),
        };
    }

    /// Shortens a `reach` whose read was given up.
    pub(super) fn back_off(&mut self, reach: &mut [usize; 2]) {
        let Some(ShortRead { side, reach: short }) = self.last else {
            *reach = [FIRST_REACH; 2];
            return;
        };
        self.too_far[side] = Some(reach[side]);
        reach[side] = short.midpoint(reach[side]);
    }
}
