//! Tells which files a set of changes cannot hit, without reading them.
//!
//! An upsert may replace a row of any file, and where keys come in no order, every file's span of keys covers it. So
//! compaction keeps a filter in memory for each file that it has read in vain. A filter takes four bytes for each row.
//! See `journal/upserts-in-no-order.md`.
//!
//! Invariant: a filter never rules out a file that holds a wanted key.

use std::ops::Range;

/// A filter keeps this many more bits of each hash than it takes to number its file's rows. So an absent key passes
/// about once in 2^28 times, and the two million keys that are applied together pass fewer than 1 file in 100.
const SPARE_BITS: u32 = 28;
/// The bits of the bitmap for each wanted key. With this many, about 1 row in 32 needs a binary search.
const BITMAP_BITS_PER_KEY: usize = 32;

/// The leading bits of the hashes of one file's keys, sorted and stored as differences.
///
/// For example, the prefixes 3, 10 and 12 are stored as 3, 7 and 2. A difference that is too large for 32 bits is
/// stored in several steps, each of which adds a prefix that no key has.
pub(super) struct KeyFilter {
    /// The columns that were hashed. In a table without a key that is all of them, so it changes with the table.
    identity: Vec<usize>,
    /// How many trailing bits of each hash are left out.
    shift: u32,
    gaps: Vec<u32>,
}

/// The hashes of the keys that some changes remove.
pub(super) struct WantedKeys {
    identity: Vec<usize>,
    sorted: Vec<u64>,
    /// One bit for each value of a hash's leading bits, which is set if a wanted hash begins with them.
    bitmap: Vec<u64>,
    /// How many trailing bits of a hash the bitmap leaves out.
    shift: u32,
}

impl KeyFilter {
    /// Builds the filter of the rows whose `identity` columns have these `hashes`.
    pub(super) fn new(identity: Vec<usize>, mut hashes: Vec<u64>) -> Self {
        hashes.sort_unstable();
        let shift = u64::BITS - SPARE_BITS - hashes.len().next_power_of_two().ilog2();
        let mut gaps = Vec::with_capacity(hashes.len());
        let mut previous = 0;
        for prefix in hashes.into_iter().map(|hash| hash >> shift) {
            loop {
                let gap = u32::try_from(prefix - previous).unwrap_or(u32::MAX);
                gaps.push(gap);
                previous += u64::from(gap);
                if previous == prefix {
                    break;
                }
            }
        }
        gaps.shrink_to_fit();
        Self { identity, shift, gaps }
    }

    /// Whether the file certainly holds none of the `wanted` keys.
    pub(super) fn rules_out(&self, wanted: &WantedKeys) -> bool {
        let mut prefix = 0;
        let is_absent = |&gap: &u32| {
            prefix += u64::from(gap);
            wanted.positions_of(prefix, self.shift).is_empty()
        };
        self.identity == wanted.identity && self.gaps.iter().all(is_absent)
    }
}

impl WantedKeys {
    /// Indexes the `sorted` hashes of the `identity` columns.
    pub(super) fn new(identity: Vec<usize>, sorted: Vec<u64>) -> Self {
        debug_assert!(sorted.is_sorted());
        // The bitmap uses no more of a hash than the shortest prefix has, so a prefix falls on a single bit.
        let bits = (sorted.len() * BITMAP_BITS_PER_KEY).next_power_of_two().clamp(64, 1 << SPARE_BITS);
        let shift = u64::BITS - bits.ilog2();
        let mut bitmap = vec![0; bits / 64];
        for bit in sorted.iter().map(|hash| hash >> shift) {
            bitmap[bit as usize / 64] |= 1 << (bit % 64);
        }
        Self { identity, sorted, bitmap, shift }
    }

    /// The positions of the wanted hashes that equal `prefix` once their last `shift` bits are left out.
    pub(super) fn positions_of(&self, prefix: u64, shift: u32) -> Range<usize> {
        let bit = (prefix << shift) >> self.shift;
        if self.bitmap[bit as usize / 64] & (1 << (bit % 64)) == 0 {
            return 0..0;
        }
        let first = self.sorted.partition_point(|hash| hash >> shift < prefix);
        match self.sorted[first..].iter().take(2).filter(|&hash| hash >> shift == prefix).count() {
            few @ (0 | 1) => first..first + few,
            _ => first..self.sorted.partition_point(|hash| hash >> shift <= prefix),
        }
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;

    fn wanted(mut hashes: Vec<u64>) -> WantedKeys {
        hashes.sort_unstable();
        WantedKeys::new(vec![0], hashes)
    }

    #[test]
    fn a_filter_rules_out_absent_keys_and_never_a_present_one() {
        let mut random = Rng::with_seed(0);
        let mut draw = |count| Vec::from_iter((0..count).map(|_| random.u64(..)));
        let absent = draw(1000);
        // The last case has differences that do not fit in 32 bits.
        let far_apart = Vec::from_iter((0..100).chain([u64::MAX / 3, u64::MAX]));
        for present in [draw(1), draw(3), draw(300), far_apart] {
            let filter = KeyFilter::new(vec![0], present.clone());
            assert!(filter.rules_out(&wanted(absent.clone())));
            assert!(filter.rules_out(&wanted(Vec::new())));
            for hash in present {
                assert!(!filter.rules_out(&wanted(vec![hash])));
                assert!(!filter.rules_out(&wanted([&absent[..], &[hash]].concat())));
            }
        }
    }

    #[test]
    fn a_filter_of_other_columns_rules_out_nothing() {
        assert!(!KeyFilter::new(vec![0, 1], vec![1]).rules_out(&wanted(vec![u64::MAX])));
    }
}
