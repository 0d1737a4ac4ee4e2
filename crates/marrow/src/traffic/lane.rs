//! How several senders divide one load.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// One of several senders, written `0/4` to `3/4`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct TrafficLane {
    pub index: u64,
    pub count: u64,
}

impl TrafficLane {
    pub(crate) const ONLY: Self = Self { index: 0, count: 1 };

    pub(crate) fn is_first(self) -> bool {
        self.index == 0
    }

    /// Returns those of `numbers` that belong to this lane. Every number belongs to exactly one lane.
    pub(crate) fn share(self, numbers: Range<u64>) -> impl Iterator<Item = u64> + use<> {
        let first = numbers.start + (self.index + self.count - numbers.start % self.count) % self.count;
        (first..numbers.end).step_by(self.count as usize)
    }

    /// Returns where this lane's part begins, in a span that the lanes divide evenly.
    pub(super) fn offset(self, span: u64) -> u64 {
        span * self.index / self.count
    }
}

impl FromStr for TrafficLane {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let lane = |(index, count): (&str, &str)| Some(Self { index: index.parse().ok()?, count: count.parse().ok()? });
        text.split_once('/').and_then(lane).filter(|lane| lane.index < lane.count).ok_or("four lanes are 0/4 to 3/4")
    }
}

impl fmt::Display for TrafficLane {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.index, self.count)
    }
}
