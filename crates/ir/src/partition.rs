//! Divides keys among shards and workers by one hash.
//!
//! A key's hash gives it one of 65,536 *slots*. The shards of a tier divide the slots into equal ranges, and the workers
//! of each shard divide its range again:
//!
//! ```text
//! slots     0                              32,768                          65,536
//! shards    ├───────────── 0 ──────────────┼─────────────── 1 ─────────────┤
//! workers   ├──── 0 ───┼─── 1 ───┼─── 2 ───┼──── 0 ───┼─── 1 ───┼──── 2 ───┤
//! ```
//!
//! Invariant: a key's slot is the same in every release, since the log's segments are cut by slots. See
//! `journal/partitions.md`.

use std::ops::Range;

/// The number of slots is two to this power.
const SLOT_BITS: u32 = 16;

/// A range of slots, and so the keys that hash to them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Partition(Range<u32>);

impl Partition {
    /// The slot of a key that has this [hash](deltaflow_model::Chunk::hashes). The hash is mixed again, so that the keys
    /// of one slot still differ in all the bits that indexes take from it.
    #[inline]
    pub fn slot_of(hash: u64) -> u16 {
        (hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - SLOT_BITS)) as u16
    }

    /// The partition at `index` among `count` equal ones that cover all slots.
    pub fn nth(index: usize, count: usize) -> Self {
        let start = |index: usize| (index << SLOT_BITS).div_ceil(count) as u32;
        Self(start(index)..start(index + 1))
    }

    /// Which of `count` equal partitions has this `slot`.
    #[inline]
    pub(crate) fn index_of(slot: u16, count: usize) -> u64 {
        (u64::from(slot) * count as u64) >> SLOT_BITS
    }

    /// Whether some slot is in both partitions.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.0.start.max(other.0.start) < self.0.end.min(other.0.end)
    }

    /// Whether the keys of this `slot` belong to the partition.
    pub fn contains(&self, slot: u16) -> bool {
        self.0.contains(&u32::from(slot))
    }
}

#[cfg(test)]
mod tests {
    use deltaflow_model::Chunk;

    use super::*;
    use crate::{Among, Place, Route, Sharding, Tier};

    fn keys(keys: impl Iterator<Item = i64>) -> Chunk {
        let keys = Vec::from_iter(keys);
        let diffs = vec![1; keys.len()];
        Chunk::new(vec![keys.into()], diffs)
    }

    /// The rows that each worker of each shard of `tier` gets.
    fn shares(rows: &Chunk, sharding: Sharding, tier: Tier, workers: usize) -> Vec<(Place, usize, Chunk)> {
        let route = Route::Hash(vec![0]);
        let of_shard = |(shard, rows)| {
            let place = Place { sharding, shard };
            route.divide(&rows, place.workers(workers)).into_iter().map(move |(worker, rows)| (place, worker, rows))
        };
        sharding.divide(rows, &route, tier).into_iter().flat_map(of_shard).collect()
    }

    #[test]
    fn each_worker_gets_an_even_share_of_the_keys_and_only_those_of_its_partition() {
        const KEYS: i64 = 400_000;
        for step in [1, 1000, 1 << 32] {
            let rows = keys((0..KEYS).map(|key| key * step));
            for (leaves, root_shards, workers) in [(1, 0, 7), (2, 0, 2), (10, 3, 8), (16, 4, 4)] {
                let sharding = Sharding { leaves, root_shards };
                for tier in [Tier::Leaves, Tier::Roots] {
                    let shares = shares(&rows, sharding, tier, workers);
                    assert_eq!(shares.len(), sharding.shards_of(tier).len() * workers);
                    for (place, worker, share) in &shares {
                        let partition = place.partition(*worker, workers);
                        assert!(share.hashes([0]).into_iter().all(|hash| partition.contains(Partition::slot_of(hash))));
                        let percent = 100 * share.len() * shares.len() / rows.len();
                        assert!((94..=106).contains(&percent), "worker {worker} of {place:?} has {percent}%");
                    }
                }
            }
        }
    }

    #[test]
    fn keys_that_every_shard_has_are_spread_over_all_its_workers_too() {
        let place = Place { sharding: Sharding { leaves: 10, root_shards: 0 }, shard: 3 };
        let shares = Route::Hash(vec![0]).divide(&keys(0..80_000), place.workers(8));
        assert!(shares.len() == 8 && shares.iter().all(|(_, rows)| (9_500..10_500).contains(&rows.len())));
    }

    #[test]
    fn a_hot_key_that_is_scattered_over_shards_is_scattered_again_in_each() {
        let rows = Chunk::new(vec![vec![7; 9_000].into(), Vec::from_iter(0..9_000).into()], vec![1; 9_000]);
        let route = Route::Scatter(vec![0]);
        let sharding = Sharding { leaves: 8, root_shards: 0 };
        for (shard, rows) in sharding.divide(&rows, &route, Tier::Leaves) {
            let shares = route.divide(&rows, Place { sharding, shard }.workers(8));
            assert!(shares.len() == 3 && shares.iter().all(|(_, rows)| (850..1_150).contains(&rows.len())));
        }
    }

    #[test]
    fn keys_keep_the_shards_that_stored_segments_have_them_in() {
        let rows = keys(0..12);
        let in_shard = |shard| Route::Hash(vec![0]).share(&rows, Among::Shards(3), shard).column(0).words().to_vec();
        assert_eq!([0, 1, 2].map(in_shard), [vec![2, 3], vec![0, 4, 5, 6, 8, 9, 11], vec![1, 7, 10]]);
    }
}
