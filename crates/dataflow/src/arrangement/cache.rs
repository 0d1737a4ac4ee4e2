//! Caches the rows of recently written keys, so that they are updated in place and only occasionally written to the
//! trace.
//!
//! Most aggregations have few groups, or a few hot ones, which change at every tick. Stored in runs, each change would
//! be sorted, packed, merged and searched for again. In the cache it costs one hash probe. See `journal/hot-state.md`.
//!
//! Invariant: whoever holds a [`ArrangementReader`](super::ArrangementReader) finds every change in the trace.

use deltaflow_model::{Chunk, Diff, RowOrder, prefetch};

use super::format::{RunFormat, Sorted};
use super::rank::ranks;
use super::snapshot::Snapshot;

/// Marks an unused slot of the hash table, or an entry that has no position yet.
const VACANT: u32 = u32::MAX;

/// A write-back cache for an arrangement that has at most one row per key.
pub(super) struct Cache {
    /// One row per cached key. Its diff is 1, or 0 if the key has no row.
    rows: Chunk,
    /// The bookkeeping for each of `rows`, by position.
    entries: Vec<CacheEntry>,
    /// An open-addressing hash table of positions in `rows`. It is never more than half full.
    table: Vec<u32>,
    /// Whether every key of the trace is cached, so that a cache miss needs no lookup in the trace.
    has_all: bool,
    /// The positions in `rows` of the keys that have changed since the last write to the trace.
    unwritten: Vec<u32>,
}

struct CacheEntry {
    hash: u64,
    /// The key's position in the latest [`CachedRows`], if the key is in it. Otherwise this is stale.
    place: u32,
    is_in_trace: bool,
    is_unwritten: bool,
}

/// The current rows of an arrangement under some keys.
pub(crate) struct CachedRows {
    /// One row per distinct key. Its diff is 1, or 0 if the key has no row, and then only the key columns are
    /// meaningful.
    pub(crate) rows: Chunk,
    /// For each row that was looked up, the position of its key in `rows`.
    pub(crate) places: Vec<u32>,
    /// For each of `rows`, its position in the cache.
    slots: Vec<u32>,
}

impl Cache {
    pub(super) fn new(format: &RunFormat, has_all: bool) -> Self {
        let rows = Chunk::empty(&format.layouts);
        Self { rows, entries: Vec::new(), table: Vec::new(), has_all, unwritten: Vec::new() }
    }

    /// Returns the current rows under the keys of `asked`. Keys that are not cached yet are loaded from `trace`.
    pub(super) fn fetch(&mut self, format: &RunFormat, asked: &Chunk, trace: impl FnOnce() -> Snapshot) -> CachedRows {
        let known = self.rows.len();
        let mut places = self.slots_of(format, asked);
        // `slots_of` appended the keys that missed the cache, so they are the rows from `known` on.
        if self.rows.len() > known && !self.has_all {
            let missing = self.rows.slice(known..self.rows.len()).with_diffs(vec![1; self.rows.len() - known]);
            let found = trace().lookup(&format.groups(format.sort(&missing))).rows;
            let slots = self.slots_of(format, &found);
            slots.iter().for_each(|&slot| self.entries[slot as usize].is_in_trace = true);
            self.rows.overwrite(&slots, &found, format.value_columns());
        }
        // List each distinct key once, and turn `places` from positions in the cache into positions in that list.
        let mut slots = Vec::with_capacity(places.len());
        for place in &mut places {
            let slot = *place;
            let entry = &mut self.entries[*place as usize];
            if slots.get(entry.place as usize) != Some(&slot) {
                entry.place = slots.len() as u32;
                slots.push(slot);
            }
            *place = entry.place;
        }
        CachedRows { rows: self.rows.gather(&slots), places, slots }
    }

    /// Replaces the rows that [`fetch`](Self::fetch) returned as `held` with `rows`, position by position.
    pub(super) fn replace(&mut self, format: &RunFormat, held: &CachedRows, rows: &Chunk) {
        self.rows.overwrite(&held.slots, rows, format.value_columns());
        let is_newly_changed = |slot: &&u32| !std::mem::replace(&mut self.entries[**slot as usize].is_unwritten, true);
        self.unwritten.extend(held.slots.iter().filter(is_newly_changed));
    }

    /// Takes the changes that have not been written to the trace, in the form in which a run stores them.
    pub(super) fn take_unwritten(&mut self, format: &RunFormat) -> Sorted {
        let mut slots = std::mem::take(&mut self.unwritten);
        let mut diffs = Vec::new();
        // A key that came and went between two writes leaves nothing to write.
        slots.retain(|&slot| {
            let entry = &mut self.entries[slot as usize];
            let is_there = self.rows.diffs()[slot as usize] > 0;
            let was_there = std::mem::replace(&mut entry.is_in_trace, is_there);
            entry.is_unwritten = false;
            diffs.extend((is_there || was_there).then_some(Diff::from(is_there) - Diff::from(was_there)));
            is_there || was_there
        });
        let rows = Chunk::new(self.rows.gather_columns(&slots), diffs);
        format.merge(&rows, &ranks(&rows, &format.key))
    }

    pub(super) fn unwritten_rows(&self) -> usize {
        self.unwritten.len()
    }

    pub(super) fn bytes(&self) -> usize {
        self.rows.heap_bytes() + size_of_val(&*self.entries) + size_of_val(&*self.table)
    }

    /// Returns the position in the cache of each row's key. A key that is not cached is appended, with a diff of 0.
    fn slots_of(&mut self, format: &RunFormat, asked: &Chunk) -> Vec<u32> {
        let hashes = asked.seeded_hashes(format.key.iter().copied());
        self.make_room(self.rows.len() + asked.len());
        // A probe takes two dependent loads, each of which is prefetched in a loop of its own.
        let mask = self.table.len() - 1;
        let first_slots = hashes.iter().map(|&hash| &self.table[first_slot(hash, mask)]);
        first_slots.clone().for_each(prefetch);
        if let Some(last) = self.entries.len().checked_sub(1) {
            first_slots.for_each(|&slot| prefetch(&self.entries[last.min(slot as usize)].hash));
        }

        // Hash collisions are rare, so match by hash alone and then verify the result one column at a time. A key that
        // this appends has a new hash, so it is rightly appended even if the verification fails.
        let slots = self.probe(asked, &hashes, &[]);
        if format.key.iter().all(|&key| asked.column(key).equals_gathered(self.rows.column(key), &slots)) {
            return slots;
        }
        self.probe(asked, &hashes, &format.key)
    }

    /// Returns for each row the position of the first entry that has its hash and agrees with it in `columns`. If there
    /// is none, the row is appended. The table must have room for all the rows.
    fn probe(&mut self, asked: &Chunk, hashes: &[u64], columns: &[usize]) -> Vec<u32> {
        let known = self.rows.len();
        let [with_known, with_asked] =
            [&self.rows, asked].map(|other| RowOrder::by_columns(asked, other, columns.iter().copied()));
        let mask = self.table.len() - 1;
        let mut added = Vec::<u32>::new();
        let slots = asked.positions().zip(hashes).map(|(row, &hash)| {
            let mut at = first_slot(hash, mask);
            while let Some(entry) = self.entries.get(self.table[at] as usize) {
                let slot = self.table[at] as usize;
                let is_equal = || match slot.checked_sub(known) {
                    None => with_known.equal(row as usize, slot),
                    Some(new) => with_asked.equal(row as usize, added[new] as usize),
                };
                if entry.hash == hash && (columns.is_empty() || is_equal()) {
                    return self.table[at];
                }
                at = (at + 1) & mask;
            }
            self.table[at] = self.entries.len() as u32;
            self.entries.push(CacheEntry { hash, place: VACANT, is_in_trace: false, is_unwritten: false });
            added.push(row);
            self.table[at]
        });
        let slots = slots.collect();
        if !added.is_empty() {
            self.rows.append(&Chunk::new(asked.gather_columns(&added), vec![0; added.len()]));
        }
        slots
    }

    /// Grows the hash table so that it stays at most half full with this many `keys`.
    fn make_room(&mut self, keys: usize) {
        if self.table.len() <= 2 * keys {
            self.table = vec![VACANT; (2 * keys + 1).next_power_of_two()];
            let mask = self.table.len() - 1;
            for (slot, entry) in (0..).zip(&self.entries) {
                let at = (first_slot(entry.hash, mask)..).find(|at| self.table[at & mask] == VACANT);
                self.table[at.expect("the table has room") & mask] = slot;
            }
        }
    }
}

/// The slot at which probing starts.
fn first_slot(hash: u64, mask: usize) -> usize {
    hash as usize & mask
}

#[cfg(test)]
mod tests {
    use deltaflow_model::Layout;

    use super::*;

    #[test]
    fn keys_with_the_same_hash_get_their_own_rows() {
        let keys = |firsts: &[i64], seconds: &[i64]| {
            Chunk::new(vec![firsts.to_vec().into(), seconds.to_vec().into()], vec![1; firsts.len()])
        };
        // The second column is XORed into the hash of the first, so it can cancel a difference between two hashes.
        let of_first = keys(&[1, 2], &[0, 0]).seeded_hashes([0]);
        let colliding = (of_first[0] ^ of_first[1]) as i64;
        let both = keys(&[1, 2, 3, 2, 1], &[0, colliding, 0, colliding, 0]);
        assert_eq!(both.seeded_hashes([0, 1])[0], both.seeded_hashes([0, 1])[1]);

        // The keys collide within one chunk, or else with a key that was cached before.
        let format = RunFormat::new(&[Layout::Word; 2], &[0, 1], &[]).unique();
        for cached in [0, 1] {
            let mut cache = Cache::new(&format, true);
            cache.slots_of(&format, &both.slice(0..cached));
            let slots = cache.slots_of(&format, &both);
            assert_eq!(cache.rows.gather_columns(&slots), both.columns());
            assert_eq!(cache.slots_of(&format, &both), slots);
            assert_eq!(cache.rows.len(), 3);
        }
    }
}
