//! Counts the channels that are at each position.
//!
//! The collector asks after every message which channel is furthest behind. There are hundreds of channels, but nearly all
//! of them are at one or two times.
//!
//! Invariant: a position is listed only while some channel is at it.

use std::collections::BTreeMap;
use std::ops::RangeBounds;

/// The positions of some channels, without their identities.
#[derive(Default)]
pub(super) struct ChannelPositions<P>(BTreeMap<P, usize>);

impl<P: Ord + Copy> ChannelPositions<P> {
    /// Moves one channel. It has no position before it is opened, or after it is closed.
    pub(super) fn shift(&mut self, from: Option<P>, to: Option<P>) {
        if let Some(to) = to {
            *self.0.entry(to).or_default() += 1;
        }
        if let Some(from) = from {
            match self.0.get_mut(&from).expect("every open channel is counted") {
                1 => drop(self.0.remove(&from)),
                channels => *channels -= 1,
            }
        }
    }

    /// The positions in `range` that some channel is at, in rising order.
    pub(super) fn within(&self, range: impl RangeBounds<P>) -> impl Iterator<Item = P> {
        self.0.range(range).map(|(&position, _)| position)
    }
}
