//! Maps keys to ids: a hash table for each range of ranks.
//!
//! ```text
//! rank ──▶ fences ──▶ segment ── hash ──▶ bucket:  | 12 tags | overflow | 12 ids |      one cache line
//! ```
//!
//! The fences are few enough to stay in cache, so a probe waits for one line. They give the order that slices and ranges
//! need, to within a segment, and a segment grows or splits by itself, so nothing pauses for long. The hash is seeded in each
//! process, so a client who gives all its keys one rank only makes one segment large.
//!
//! Invariant: the index holds no key. The caller compares a candidate's key in its slot, and says where ids belong when a
//! segment is built again.

use std::ops::{Range, RangeInclusive};

use deltaflow_model::{Chunk, prefetch, prefetch_at};

use super::fences::RankFences;
use super::ids::KeyId;
use crate::format::rank::{KeyRank, ranks};

const LANES: usize = 12;
/// A segment is full when this many fifths of its lanes are. Beyond that, most searches for an absent key read two buckets.
const FULL_FIFTHS: usize = 4;

/// The id of each key of a group.
pub(super) struct KeyIndex {
    fences: RankFences,
    segments: Vec<IndexSegment>,
    /// No key has ever had a greater rank.
    last_rank: KeyRank,
    segment_keys: usize,
    len: usize,
    bucket_bytes: usize,
}

/// The keys of one range of ranks.
pub(super) struct IndexSegment {
    buckets: Box<[IndexBucket]>,
    pub(super) len: usize,
}

#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
struct IndexBucket {
    /// A byte of each lane's hash, or zero if the lane is free.
    tags: [u8; LANES],
    /// How many keys found this bucket full, and are in a later one.
    overflow: u32,
    ids: [KeyId; LANES],
}

/// Where in an index each of some keys belongs.
pub(super) struct KeyAddresses {
    pub(super) ranks: Vec<KeyRank>,
    pub(super) hashes: Vec<u64>,
}

/// A key that is to be added or removed.
#[derive(Clone, Copy)]
pub(super) struct IndexEntry {
    rank: KeyRank,
    hash: u64,
    id: KeyId,
}

/// Gives the addresses of the keys of some ids that are in the index.
pub(super) type KeyLocator<'a> = &'a dyn Fn(&[KeyId]) -> KeyAddresses;

/// The search for one key, which goes on a step at a time so that the cache misses of many overlap.
#[derive(Clone, Copy, Default)]
pub(super) struct KeySearch<'a> {
    buckets: &'a [IndexBucket],
    bucket: u32,
    first_bucket: u32,
    /// The lanes before this one have been tried.
    lane: u8,
    tag: u8,
}

/// What one step of a [`KeySearch`] came to.
#[derive(Clone, Copy)]
pub(super) enum SearchStep {
    /// This id may be the key's.
    Candidate(KeyId),
    /// The next bucket is being fetched.
    Pending,
    Absent,
}

impl KeyAddresses {
    /// The addresses of `keys`, which have just the key's columns.
    pub(super) fn of(keys: &Chunk) -> Self {
        Self { ranks: ranks_of(keys), hashes: keys.seeded_hashes(0..keys.width()) }
    }

    /// The entry of the key at this position.
    #[inline]
    pub(super) fn entry(&self, key: usize, id: KeyId) -> IndexEntry {
        IndexEntry { rank: self.ranks[key], hash: self.hashes[key], id }
    }
}

/// The ranks of `keys`, which have just the key's columns.
pub(crate) fn ranks_of(keys: &Chunk) -> Vec<KeyRank> {
    ranks(keys, &Vec::from_iter(0..keys.width()))
}

impl KeyIndex {
    pub(super) fn new(segment_keys: usize) -> Self {
        let segment = IndexSegment::with_room_for(0);
        Self {
            fences: RankFences::new(),
            bucket_bytes: segment.bytes(),
            segments: vec![segment],
            last_rank: KeyRank::MIN,
            segment_keys,
            len: 0,
        }
    }

    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn bytes(&self) -> usize {
        self.bucket_bytes + self.fences.bytes() + size_of_val(&*self.segments)
    }

    /// The segment of each of `ranks`.
    pub(super) fn segments_of(&self, ranks: &[KeyRank]) -> Vec<&IndexSegment> {
        let segment = |&rank: &KeyRank| {
            let segment = &self.segments[self.fences.position(rank)];
            prefetch(segment);
            segment
        };
        if let [only] = &self.segments[..] { vec![only; ranks.len()] } else { ranks.iter().map(segment).collect() }
    }

    /// Adds keys that have no id yet.
    pub(super) fn insert(&mut self, entries: &[IndexEntry], locate: KeyLocator<'_>) {
        self.change_each(entries, |index, at, entry| index.insert_into(at, entry, locate));
    }

    pub(super) fn remove(&mut self, entries: &[IndexEntry], locate: KeyLocator<'_>) {
        self.change_each(entries, |index, at, entry| index.remove_from(at, entry, locate));
    }

    /// Passes each of `entries` to `change` with the position of its segment, once its first two buckets have been prefetched.
    #[inline]
    fn change_each(&mut self, entries: &[IndexEntry], change: impl Fn(&mut Self, usize, IndexEntry)) {
        for entries in entries.chunks(super::AT_ONCE) {
            let mut positions = [0; super::AT_ONCE];
            for (at, entry) in positions.iter_mut().zip(entries) {
                *at = self.fences.position(entry.rank);
                let search = self.segments[*at].search(entry.hash);
                search.prefetch();
                KeySearch { bucket: search.bucket + 1, ..search }.prefetch();
            }
            for (&at, &entry) in positions.iter().zip(entries) {
                // An earlier change may have split a segment, or joined two.
                let at = self.fences.corrected(at, entry.rank);
                change(self, at, entry);
            }
        }
        self.fences.refresh();
    }

    #[inline]
    fn insert_into(&mut self, mut at: usize, IndexEntry { rank, hash, id }: IndexEntry, locate: KeyLocator<'_>) {
        // Ranks that ascend leave their segments nearly full, and never have one built again.
        if rank > self.last_rank && self.segments[at].len >= self.max_keys() / 8 * 7 {
            self.fences.redraw(at..at + 1, Some(rank));
            at += 1;
            self.replace(at..at, vec![IndexSegment::with_room_for(self.max_keys())]);
        } else if self.segments[at].len == self.segments[at].capacity() {
            self.rebuild(at..at + 1, locate);
            at = self.fences.position(rank);
        }
        self.segments[at].insert(hash, id);
        self.last_rank = self.last_rank.max(rank);
        self.len += 1;
    }

    #[inline]
    fn remove_from(&mut self, at: usize, IndexEntry { hash, id, .. }: IndexEntry, locate: KeyLocator<'_>) {
        let segment = &mut self.segments[at];
        segment.remove(hash, id);
        self.len -= 1;
        if segment.len < segment.capacity() / 4 {
            let can_shrink = segment.buckets.len() > 1;
            let first = at.saturating_sub(1);
            match &self.segments[first..] {
                [lower, upper, ..] if lower.len + upper.len <= self.max_keys() / 2 => {
                    self.rebuild(first..first + 2, locate)
                }
                _ if can_shrink => self.rebuild(at..at + 1, locate),
                _ => {}
            }
        }
    }

    /// The segments that may have any of `ranks`, in order, each with all the ranks that belong to it.
    pub(super) fn segments_among(
        &self,
        ranks: &RangeInclusive<KeyRank>,
    ) -> impl DoubleEndedIterator<Item = (RangeInclusive<KeyRank>, &IndexSegment)> + use<'_> {
        let end = if ranks.is_empty() { 0 } else { self.fences.position(*ranks.end()) + 1 };
        (self.fences.position(*ranks.start())..end)
            .map(move |at| (self.fences.first(at)..=self.fences.last(at), &self.segments[at]))
    }

    /// A split moves the later fences, and a read of a range reads whole segments. So a segment has at most about the square
    /// root of the keys, which balances the two.
    #[inline]
    fn max_keys(&self) -> usize {
        self.segment_keys.max(1 << (self.len | 1).ilog2().div_ceil(2))
    }

    /// Replaces some `segments` with ones that have room for half as many keys again.
    #[cold]
    fn rebuild(&mut self, segments: Range<usize>, locate: KeyLocator<'_>) {
        let mut ids = Vec::new();
        self.segments[segments.clone()].iter().for_each(|segment| segment.list(&mut ids));
        let KeyAddresses { ranks, hashes } = locate(&ids);
        let room = |keys: usize| IndexSegment::with_room_for(keys + keys / 2 + 1);
        let middle = (ids.len() + ids.len() / 2 > self.max_keys()).then(|| middle_rank(&ranks)).flatten();
        let is_upper = |rank: KeyRank| middle.is_some_and(|middle| rank >= middle);
        let upper_keys = ranks.iter().filter(|&&rank| is_upper(rank)).count();
        let mut parts = vec![room(ids.len() - upper_keys)];
        parts.extend(middle.map(|_| room(upper_keys)));
        for ((id, rank), hash) in ids.into_iter().zip(ranks).zip(hashes) {
            parts[usize::from(is_upper(rank))].insert(hash, id);
        }
        self.fences.redraw(segments.clone(), middle);
        self.replace(segments, parts);
    }

    fn replace(&mut self, segments: Range<usize>, parts: Vec<IndexSegment>) {
        self.bucket_bytes += parts.iter().map(IndexSegment::bytes).sum::<usize>();
        let old = self.segments.splice(segments, parts);
        self.bucket_bytes -= old.map(|segment| segment.bytes()).sum::<usize>();
    }
}

/// A rank near the median of `ranks` that some of them are less than, unless they are all the same.
fn middle_rank(ranks: &[KeyRank]) -> Option<KeyRank> {
    let mut ranks = ranks.to_vec();
    let half = ranks.len() / 2;
    let (lower, &mut median, upper) = ranks.select_nth_unstable(half);
    let next = || upper.iter().copied().filter(|&rank| rank > median).min();
    if lower.iter().any(|&rank| rank < median) { Some(median) } else { next() }
}

impl IndexSegment {
    fn with_room_for(keys: usize) -> Self {
        let buckets = (5 * keys).div_ceil(FULL_FIFTHS * LANES).max(1);
        Self { buckets: vec![IndexBucket::default(); buckets].into(), len: 0 }
    }

    /// Appends the segment's ids, in no order.
    pub(super) fn list(&self, ids: &mut Vec<KeyId>) {
        let mut len = ids.len();
        ids.resize(len + self.len + 1, 0);
        for (&tag, &id) in self.buckets.iter().flat_map(|bucket| bucket.tags.iter().zip(&bucket.ids)) {
            ids[len] = id;
            len += usize::from(tag != 0);
        }
        ids.truncate(len);
    }

    fn bytes(&self) -> usize {
        size_of_val(&*self.buckets)
    }

    #[inline]
    fn capacity(&self) -> usize {
        self.buckets.len() * LANES * FULL_FIFTHS / 5
    }

    #[inline]
    pub(super) fn search(&self, hash: u64) -> KeySearch<'_> {
        let bucket = (((hash >> 32) * self.buckets.len() as u64) >> 32) as u32;
        KeySearch { buckets: &self.buckets, bucket, first_bucket: bucket, lane: 0, tag: (hash as u8).max(1) }
    }

    #[inline]
    fn insert(&mut self, hash: u64, id: KeyId) {
        let KeySearch { bucket: mut at, tag, .. } = self.search(hash);
        self.len += 1;
        loop {
            let bucket = &mut self.buckets[at as usize];
            if let Some(lane) = bucket.first_lane_with(0, 0) {
                bucket.tags[lane] = tag;
                bucket.ids[lane] = id;
                return;
            }
            bucket.overflow += 1;
            at = following(at, &self.buckets);
        }
    }

    #[inline]
    fn remove(&mut self, hash: u64, id: KeyId) {
        let mut search = self.search(hash);
        loop {
            match search.step() {
                SearchStep::Candidate(candidate) if candidate == id => break,
                SearchStep::Absent => panic!("an id that is removed is in the index"),
                _ => {}
            }
        }
        let KeySearch { bucket, first_bucket: mut at, lane, .. } = search;
        self.buckets[bucket as usize].tags[usize::from(lane) - 1] = 0;
        self.len -= 1;
        while at != bucket {
            self.buckets[at as usize].overflow -= 1;
            at = following(at, &self.buckets);
        }
    }
}

impl IndexBucket {
    /// The first lane, from the lane `from` on, that has this `tag`. It compares all the tags as one number.
    #[inline(always)]
    fn first_lane_with(&self, tag: u8, from: u8) -> Option<usize> {
        const ONES: u64 = u64::MAX / 0xff;
        // This gathers the top bit of each byte that equals the tag.
        let matches = |tags: u64| {
            let differences = tags ^ (ONES * u64::from(tag));
            let zeros = !(((differences & (0x7f * ONES)) + 0x7f * ONES) | differences) & (0x80 * ONES);
            (zeros.wrapping_mul(0x0002_0408_1020_4081) >> 56) as u32
        };
        let low = u64::from_le_bytes(*self.tags.first_chunk().expect("there are twelve tags"));
        let high = u32::from_le_bytes(*self.tags.last_chunk().expect("there are twelve tags"));
        let lane = ((matches(low) | matches(high.into()) << 8) >> from << from).trailing_zeros() as usize;
        (lane < LANES).then_some(lane)
    }
}

impl KeySearch<'_> {
    #[inline(always)]
    pub(super) fn step(&mut self) -> SearchStep {
        let bucket = &self.buckets[self.bucket as usize];
        if let Some(lane) = bucket.first_lane_with(self.tag, self.lane) {
            self.lane = lane as u8 + 1;
            return SearchStep::Candidate(bucket.ids[lane]);
        }
        self.bucket = following(self.bucket, self.buckets);
        self.lane = 0;
        if bucket.overflow == 0 || self.bucket == self.first_bucket {
            return SearchStep::Absent;
        }
        self.prefetch();
        SearchStep::Pending
    }

    #[inline(always)]
    pub(super) fn prefetch(&self) {
        prefetch_at(self.buckets.as_ptr().addr() + self.bucket as usize * size_of::<IndexBucket>(), 1);
    }
}

#[inline(always)]
fn following(bucket: u32, buckets: &[IndexBucket]) -> u32 {
    if bucket as usize + 1 == buckets.len() { 0 } else { bucket + 1 }
}
