//! The slices in which a new node is backfilled from large tables, as the log records them.
//!
//! A slice is bounded by the ranks of keys, and not by positions in a run. It therefore holds the same rows in every
//! replica of a shard, whatever the number of its workers and however their runs have been merged.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// One shard's next step in the backfill of one node. The first slice of a node, from any shard, starts the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    /// The node that is being backfilled.
    pub node: NodeId,
    /// The shard that is to read on.
    pub shard: usize,
    /// How many slices of this node the shard has had, including this one. If shards exchange the node's rows, none
    /// begins a round until all have had the one before, so that a sender cannot outrun a receiver.
    pub round: u64,
    /// The shard reads from the end of its earlier slices up to here. A slice that ends no further on reads nothing.
    pub end: SliceBound,
}

/// A point in the order in which a backfill reads: one source after another, and each by the ranks of its keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SliceBound {
    /// The position of an arrangement among those that the backfill scans.
    pub source: u32,
    /// The first rank of that arrangement that lies beyond the bound.
    pub rank: i64,
}

impl SliceBound {
    /// The bound before which nothing lies.
    pub const START: Self = Self::before(0);
    /// The bound after every source. Only the retractions that the node has deferred lie beyond it.
    pub const SCANNED: Self = Self::before(u32::MAX - 1);
    /// The bound after everything.
    pub const END: Self = Self::before(u32::MAX);

    /// The bound just before all the rows of a `source`.
    pub const fn before(source: u32) -> Self {
        Self { source, rank: i64::MIN }
    }

    /// The ranks of `source` that lie from this bound up to `end`, or `None` if there are none.
    pub fn ranks_until(self, end: Self, source: u32) -> Option<RangeInclusive<i64>> {
        let first = self.max(Self::before(source));
        let end = end.min(Self::before(source + 1));
        (first < end).then(|| first.rank..=if end.source == source { end.rank - 1 } else { i64::MAX })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slice_may_span_several_sources() {
        let start = SliceBound { source: 1, rank: 7 };
        let end = SliceBound { source: 3, rank: -2 };
        let ranks = [0, 1, 2, 3, 4].map(|source| start.ranks_until(end, source));
        assert_eq!(ranks, [None, Some(7..=i64::MAX), Some(i64::MIN..=i64::MAX), Some(i64::MIN..=-3), None]);
        assert_eq!(start.ranks_until(start, 1), None);
    }
}
