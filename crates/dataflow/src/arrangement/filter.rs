//! Says whether a page may hold a rank, without reading the page.
//!
//! A key is looked up in every run and is in few of them, so the usual answer is "not here". A filter gives that
//! answer, and it is the only part of a page whose size follows the number of keys and that stays in memory. It has no
//! false negatives. There are two forms:
//!
//! - Ranks that lie close together, as serial numbers do, get a bitmap with a bit for each possible rank. It is exact.
//! - Other ranks are hashed to a *bucket* and a 20-bit *fingerprint*. The fingerprints are listed bucket by bucket.
//!   Their last four bits are in a list of their own, which is read only if the first sixteen match:
//!
//! ```text
//! bucket           0                 1          2       end
//! starts           0                 3          5        6
//! fingerprints     9f3a 0c11 77d0    e402 5b5b  1a09
//! extra bits       7    e    0       3    3     b
//! ```
//!
//! That takes 22 bits for each distinct rank, and passes one absent rank in 130,000. A row's keys meet about 200
//! filters in all, so Bloom filters of 10 bits, which pass one in 100, would cost two reads from disk for every row.
//! See `journal/state-in-files.md`.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::rank::KeyRank;

/// If ranks are on average no further apart than this, a bitmap is smaller than fingerprints.
const MAX_BITMAP_GAP: u64 = 16;
/// The average number of fingerprints in a bucket. Half as many would cost two more bits for each rank, and halve the
/// false positives.
const RANKS_PER_BUCKET: usize = 8;
/// How many fingerprints are compared at once, without a branch. One bucket in 270 has more.
const WINDOW: usize = 16;

/// The span of one page's ranks, and an approximate set of them. Clones share their memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct RankFilter {
    /// The least rank in the page.
    pub(super) first: KeyRank,
    /// The greatest rank in the page.
    pub(super) last: KeyRank,
    /// The number of buckets, or zero for a bitmap.
    buckets: u32,
    /// The bitmap, or else 16-bit words: the starts, the fingerprints, a window of padding, and the extra bits.
    #[serde(serialize_with = "serialize_bytes", deserialize_with = "deserialize_bytes")]
    bytes: Arc<[u8]>,
}

/// The fingerprints from the start of a rank's bucket on, and the rank's own fingerprint.
#[derive(Clone, Copy)]
pub(super) struct FingerprintWindow<'a> {
    listed: &'a [u8; 2 * WINDOW],
    fingerprint: u16,
}

impl FingerprintWindow<'_> {
    /// A window that always matches.
    pub(super) const MATCHING: Self = Self { listed: &[0; 2 * WINDOW], fingerprint: 0 };
    /// A window that never matches.
    const EMPTY: Self = Self { fingerprint: 1, ..Self::MATCHING };

    /// Whether any fingerprint in the window is the rank's. This passes one absent rank in 4,000, and has no branch.
    #[inline]
    pub(super) fn matches(self) -> bool {
        // Each 64-bit word has four 16-bit lanes. After the XOR a matching lane is zero. Subtracting one from every
        // lane then sets a top bit that was clear if, and only if, some lane was zero.
        const ONES: u64 = 0x0001_0001_0001_0001;
        let (words, _) = self.listed.as_chunks::<8>();
        let differences = words.iter().map(|&word| u64::from_le_bytes(word) ^ (u64::from(self.fingerprint) * ONES));
        differences.fold(0, |borrows, lanes| borrows | (lanes.wrapping_sub(ONES) & !lanes)) & (ONES << 15) != 0
    }
}

impl RankFilter {
    /// Builds the filter of some `distinct` ranks, which ascend. There must be at least one, and fewer than 2^16.
    pub(super) fn new(distinct: &[KeyRank]) -> Self {
        let first = distinct[0];
        let last = distinct[distinct.len() - 1];
        let span = last.abs_diff(first);
        if span / distinct.len() as u64 <= MAX_BITMAP_GAP {
            let mut bitmap = vec![0; span as usize / 8 + 1];
            for distance in distinct.iter().map(|rank| rank.abs_diff(first) as usize) {
                bitmap[distance / 8] |= 1 << (distance % 8);
            }
            return Self { first, last, buckets: 0, bytes: bitmap.into() };
        }

        // This is a counting sort. First each start is set to the end of its bucket.
        let buckets = distinct.len().div_ceil(RANKS_PER_BUCKET);
        let mut words = vec![0u16; buckets + 1 + distinct.len() + WINDOW + distinct.len().div_ceil(4)];
        let (starts, rest) = words.split_at_mut(buckets + 1);
        let (fingerprints, extras) = rest.split_at_mut(distinct.len() + WINDOW);
        distinct.iter().for_each(|&rank| starts[hash(rank, buckets).0] += 1);
        (0..buckets).for_each(|bucket| starts[bucket + 1] += starts[bucket]);
        // Then each bucket is filled from its end, which leaves its start in place.
        for &rank in distinct {
            let (bucket, fingerprint, extra) = hash(rank, buckets);
            starts[bucket] -= 1;
            let at = usize::from(starts[bucket]);
            fingerprints[at] = fingerprint;
            extras[at / 4] |= extra << (at % 4 * 4);
        }
        let bytes = Vec::from_iter(words.into_iter().map(u16::to_le_bytes));
        Self { first, last, buckets: buckets as u32, bytes: bytes.as_flattened().into() }
    }

    /// Whether the filter is a bitmap, which is probed with one load.
    #[inline]
    pub(super) fn is_bitmap(&self) -> bool {
        self.buckets == 0
    }

    /// Finds the window of fingerprints in which `rank` would be, without reading it. If the filter is a bitmap, or the
    /// rank's bucket is longer than a window, the rank is tested at once, and the window only carries the answer.
    #[inline]
    pub(super) fn window(&self, rank: KeyRank) -> FingerprintWindow<'_> {
        let tested = || if self.may_hold(rank) { FingerprintWindow::MATCHING } else { FingerprintWindow::EMPTY };
        if self.is_bitmap() {
            return tested();
        }
        let (words, _) = self.bytes.as_chunks::<2>();
        let buckets = self.buckets as usize;
        let (bucket, fingerprint, _) = hash(rank, buckets);
        let end = usize::from(u16::from_le_bytes(words[bucket + 1]));
        let start = usize::from(u16::from_le_bytes(words[bucket]));
        let listed = self.bytes[2 * (buckets + 1 + start)..].first_chunk().expect("a window of padding follows");
        if end - start <= WINDOW { FingerprintWindow { listed, fingerprint } } else { tested() }
    }

    /// Whether the page may hold `rank`, which must lie between its first and last ranks.
    #[inline]
    pub(super) fn may_hold(&self, rank: KeyRank) -> bool {
        if self.is_bitmap() {
            let distance = rank.wrapping_sub(self.first) as usize;
            return self.bytes[distance / 8] >> (distance % 8) & 1 != 0;
        }
        self.has_fingerprint(rank)
    }

    /// Whether the bucket of `rank` lists all 20 bits of its fingerprint. Keeping this apart lets the test of a bitmap
    /// be inlined into a short loop, in which the cache misses overlap.
    #[inline(never)]
    fn has_fingerprint(&self, rank: KeyRank) -> bool {
        let (words, _) = self.bytes.as_chunks::<2>();
        let buckets = self.buckets as usize;
        let (bucket, fingerprint, extra) = hash(rank, buckets);
        let start_of = |bucket: usize| usize::from(u16::from_le_bytes(words[bucket]));
        let mut positions = start_of(bucket)..start_of(bucket + 1);
        let fingerprints = &words[buckets + 1..];
        let extras = &fingerprints[start_of(buckets) + WINDOW..];
        positions.any(|at| {
            u16::from_le_bytes(fingerprints[at]) == fingerprint
                && u16::from_le_bytes(extras[at / 4]) >> (at % 4 * 4) & 15 == extra
        })
    }

    pub(super) fn heap_bytes(&self) -> usize {
        self.bytes.len()
    }
}

/// A rank's bucket, fingerprint and extra bits. Checkpoints hold filters, so a change here needs a new `STATE_VERSION`.
#[inline]
fn hash(rank: KeyRank, buckets: usize) -> (usize, u16, u16) {
    let product = u128::from(rank as u64) * 0x9e37_79b9_7f4a_7c15;
    let mixed = (product as u64 ^ (product >> 64) as u64).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let bucket = ((mixed >> 40) * buckets as u64) >> 24;
    (bucket as usize, (mixed >> 24) as u16, (mixed >> 20) as u16 & 15)
}

fn serialize_bytes<S: Serializer>(bytes: &Arc<[u8]>, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

fn deserialize_bytes<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Arc<[u8]>, D::Error> {
    <&[u8]>::deserialize(deserializer).map(Arc::from)
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn every_rank_passes_and_few_others_do_however_the_ranks_are_spread() {
        let mut random = fastrand::Rng::with_seed(1);
        let scattered = Vec::from_iter((0..2048).map(|_| random.i64(0..1 << 32)).sorted().dedup());
        let evenly_spaced = Vec::from_iter((0..2048).map(|step| step << 20));
        let clustered = Vec::from_iter([i64::MIN].into_iter().chain(0..2000).chain([i64::MAX]));
        let dense = Vec::from_iter((-1000..1000).map(|step| step * 7));
        for ranks in [scattered, evenly_spaced, clustered, dense, vec![5]] {
            let filter = RankFilter::new(&ranks);
            assert!(ranks.iter().all(|&rank| filter.may_hold(rank)));
            assert!(ranks.iter().all(|&rank| filter.window(rank).matches()));
            assert!(8 * filter.heap_bytes() <= 23 * ranks.len());

            let probes = (0..400_000).map(|_| random.i64(filter.first..=filter.last));
            let absent = Vec::from_iter(probes.filter(|rank| ranks.binary_search(rank).is_err()));
            assert!(absent.iter().filter(|&&rank| filter.may_hold(rank)).count() < 15, "about 3 are expected");
            assert!(
                absent.iter().filter(|&&rank| filter.window(rank).matches()).count() < 200,
                "about 100 are expected"
            );
        }
    }
}
