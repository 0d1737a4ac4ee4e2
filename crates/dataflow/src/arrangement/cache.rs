//! The rows of the keys that a writer has used lately, changed in place and written to the trace only now and then.
//!
//! Most sums have few groups, or a few hot ones, which change at every tick. In runs, each change would be sorted,
//! packed, merged and searched for again. Here it costs one probe. See `journal/hot-state.md`.
//!
//! Invariant: whoever holds a [`ArrangementReader`](super::ArrangementReader) finds every change in the trace.

use deltaflow_model::{Chunk, Diff, RowOrder};

use super::format::{RunFormat, Sorted};
use super::rank::ranks;
use super::snapshot::Snapshot;

const VACANT: u32 = u32::MAX;

/// For an arrangement that has at most one row under a key.
pub(super) struct Cache {
    /// One for each key. Its diff is 1, or 0 if the key has no row.
    rows: Chunk,
    entries: Vec<CacheEntry>,
    /// Positions in `rows`, by open addressing. It is never more than half full.
    table: Vec<u32>,
    /// Whether every key that the trace has is here, so that there is no need to look there for the others.
    has_all: bool,
    unwritten: Vec<u32>,
}

struct CacheEntry {
    hash: u64,
    /// Its place among the keys of the latest [`CachedRows`], if it is one of them.
    place: u32,
    is_in_trace: bool,
    is_unwritten: bool,
}

/// What an arrangement holds under some keys.
pub(crate) struct CachedRows {
    /// One for each key. Its diff is 1, or 0 if the key has no row, and then only the key's columns mean anything.
    pub(crate) rows: Chunk,
    /// For each row that was asked about, the place in `rows` of its key.
    pub(crate) places: Vec<u32>,
    slots: Vec<u32>,
}

impl Cache {
    pub(super) fn new(format: &RunFormat, has_all: bool) -> Self {
        let rows = Chunk::empty(&format.layouts);
        Self { rows, entries: Vec::new(), table: Vec::new(), has_all, unwritten: Vec::new() }
    }

    /// What is held under the keys of `asked`. Those that aren't here yet are brought in from the `trace`.
    pub(super) fn fetch(&mut self, format: &RunFormat, asked: &Chunk, trace: impl FnOnce() -> Snapshot) -> CachedRows {
        let known = self.rows.len();
        let mut places = self.slots_of(format, asked);
        if self.rows.len() > known && !self.has_all {
            let missing = self.rows.slice(known..self.rows.len()).with_diffs(vec![1; self.rows.len() - known]);
            let found = trace().lookup(&format.groups(format.sort(&missing))).rows;
            let slots = self.slots_of(format, &found);
            slots.iter().for_each(|&slot| self.entries[slot as usize].is_in_trace = true);
            self.rows.overwrite(&slots, &found, format.value_columns());
        }
        let mut slots = Vec::with_capacity(places.len());
        for place in &mut places {
            let (slot, entry) = (*place, &mut self.entries[*place as usize]);
            if slots.get(entry.place as usize) != Some(&slot) {
                entry.place = slots.len() as u32;
                slots.push(slot);
            }
            *place = entry.place;
        }
        CachedRows { rows: self.rows.gather(&slots), places, slots }
    }

    pub(super) fn replace(&mut self, format: &RunFormat, held: &CachedRows, rows: &Chunk) {
        self.rows.overwrite(&held.slots, rows, format.value_columns());
        let is_newly_changed = |slot: &&u32| !std::mem::replace(&mut self.entries[**slot as usize].is_unwritten, true);
        self.unwritten.extend(held.slots.iter().filter(is_newly_changed));
    }

    /// The changes that the trace lacks, as a run holds them.
    pub(super) fn take_unwritten(&mut self, format: &RunFormat) -> Sorted {
        let (mut slots, mut diffs) = (std::mem::take(&mut self.unwritten), Vec::new());
        slots.retain(|&slot| {
            let (entry, is_there) = (&mut self.entries[slot as usize], self.rows.diffs()[slot as usize] > 0);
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

    /// The position of each row's key, which is added if it isn't here.
    fn slots_of(&mut self, format: &RunFormat, asked: &Chunk) -> Vec<u32> {
        let (known, hashes) = (self.rows.len(), asked.hashes(format.key.iter().copied()));
        self.make_room(known + asked.len());
        let [with_known, with_asked] =
            [&self.rows, asked].map(|other| RowOrder::by_columns(asked, other, format.key.iter().copied()));
        let (mask, mut added) = (self.table.len() - 1, Vec::<u32>::new());
        let slots = asked.positions().zip(hashes).map(|(row, hash)| {
            let mut at = first_slot(hash, mask);
            while let Some(entry) = self.entries.get(self.table[at] as usize) {
                let slot = self.table[at] as usize;
                let is_equal = || match slot.checked_sub(known) {
                    None => with_known.equal(row as usize, slot),
                    Some(new) => with_asked.equal(row as usize, added[new] as usize),
                };
                if entry.hash == hash && is_equal() {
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

/// By the middle bits, since rows were routed here by the low ones, and may be sorted by the high ones.
fn first_slot(hash: u64, mask: usize) -> usize {
    (hash >> 16) as usize & mask
}
