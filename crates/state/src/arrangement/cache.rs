//! Caches the rows of recently written keys, so that they are changed in place and only occasionally written to the
//! trace.
//!
//! Most aggregations have few groups, or a few hot ones, which change at every tick. Stored in runs, each change would
//! be sorted, packed, merged and searched for again. In the cache it costs one hash probe. See `journal/hot-state.md`
//! and `journal/groups-in-place.md`.
//!
//! Invariant: whoever holds a [`ArrangementReader`](crate::ArrangementReader) finds every change in the trace.

use deltaflow_model::{Chunk, Diff, KeyedRecords};

use crate::format::StateFormat;
use crate::snapshot::Snapshot;

/// The bit of a record's mark that says that its key has a row.
const EXISTS: u32 = 1;
/// The bit that says that the trace has a row for the key.
const IN_TRACE: u32 = 2;
/// The bit that says that the key is listed as unwritten.
const UNWRITTEN: u32 = 4;
/// The bits above this many hold the key's position in the latest [`TouchedRows`] that it was in.
const FLAG_BITS: u32 = 3;

/// A write-back cache for an arrangement that has at most one row per key, and whose key is its leading columns.
pub(crate) struct Cache {
    records: KeyedRecords,
    /// Whether every key of the trace is cached, so that a cache miss needs no lookup in the trace.
    has_all: bool,
    /// The records that have changed since they were last written to the trace.
    unwritten: Vec<u32>,
}

/// The rows under some keys, which are being changed in place. A key without a row has zeros and empty strings, or
/// whatever it was left with when its row was removed.
pub struct TouchedRows<'a> {
    /// The records, of which only those of `ids` may be changed.
    pub records: &'a mut KeyedRecords,
    /// The record of each distinct key.
    pub ids: Vec<u32>,
    /// The record of each row that was looked up.
    pub ids_by_row: Vec<u32>,
    /// From this id on are copies of the records of `ids`, as they were at first.
    pub first_old: u32,
    /// How many of the keys had been seen before, in the cache or in the trace.
    pub(crate) known_keys: usize,
}

impl TouchedRows<'_> {
    /// Whether a record stands for a row.
    #[inline]
    pub fn exists(&self, id: u32) -> bool {
        self.records.mark(id) & EXISTS != 0
    }

    /// Adds or removes the row of a record.
    #[inline]
    pub fn set_exists(&mut self, id: u32, exists: bool) {
        self.records.set_mark(id, self.records.mark(id) & !EXISTS | u32::from(exists));
    }

    /// For each row that was looked up, the position of its record in `ids`.
    pub fn places(&self) -> Vec<u32> {
        self.ids_by_row.iter().map(|&id| self.records.mark(id) >> FLAG_BITS).collect()
    }
}

impl Cache {
    pub(crate) fn new(format: &StateFormat, has_all: bool) -> Self {
        Self { records: KeyedRecords::new(&format.layouts, format.key.len()), has_all, unwritten: Vec::new() }
    }

    /// Finds the rows under the keys of `asked`, to be changed. Keys that are not cached yet are loaded from `trace`.
    pub(crate) fn touch(
        &mut self,
        format: &StateFormat,
        asked: &Chunk,
        trace: impl FnOnce() -> Snapshot,
    ) -> TouchedRows<'_> {
        debug_assert!(format.key.iter().copied().eq(0..format.key.len()), "the key is the leading columns");
        let records = &mut self.records;
        let first_missing = records.len() as u32;
        let ids_by_row = records.ids(asked);
        let missing = first_missing..records.len() as u32;
        let mut new_keys = missing.len();
        if !missing.is_empty() && !self.has_all {
            let keys = Chunk::new(records.columns(format.key.len(), &Vec::from_iter(missing)), vec![1; new_keys]);
            let found = trace().lookup(&format.groups_of_keys(&keys)).rows;
            let ids = records.ids(&found);
            ids.iter().for_each(|&id| records.set_mark(id, EXISTS | IN_TRACE));
            format.value_columns().for_each(|column| records.set(column, &ids, found.column(column)));
            new_keys -= ids.len();
        }
        // List each distinct key once. A position in a mark is stale unless the list has the record there.
        let mut ids = Vec::with_capacity(ids_by_row.len());
        for &id in &ids_by_row {
            let mark = records.mark(id);
            if ids.get((mark >> FLAG_BITS) as usize) != Some(&id) {
                records.set_mark(id, (ids.len() as u32) << FLAG_BITS | (mark % (1 << FLAG_BITS)) | UNWRITTEN);
                ids.push(id);
                self.unwritten.extend((mark & UNWRITTEN == 0).then_some(id));
            }
        }
        let first_old = records.copy(&ids);
        TouchedRows { known_keys: ids.len() - new_keys, records, ids, ids_by_row, first_old }
    }

    /// Takes up to `max_rows` of the changes that have not been written to the trace. They are in no order, and each
    /// has the diff that a run stores.
    pub(crate) fn take_unwritten(&mut self, format: &StateFormat, max_rows: usize) -> Chunk {
        let mut ids = Vec::from_iter(self.unwritten.drain(self.unwritten.len().saturating_sub(max_rows)..));
        let mut diffs = Vec::with_capacity(ids.len());
        // A key that came and went between two writes leaves nothing to write.
        ids.retain(|&id| {
            let mark = self.records.mark(id);
            let is_there = mark & EXISTS != 0;
            let was_there = mark & IN_TRACE != 0;
            self.records.set_mark(id, if is_there { EXISTS | IN_TRACE } else { 0 });
            diffs.extend((is_there || was_there).then_some(Diff::from(is_there) - Diff::from(was_there)));
            is_there || was_there
        });
        Chunk::new(self.records.columns(format.layouts.len(), &ids), diffs)
    }

    /// Whether half of the memory holds long values that have been replaced.
    pub(crate) fn is_mostly_replaced(&self) -> bool {
        2 * self.records.replaced_bytes() > self.bytes().max(8 << 10)
    }

    /// Whether a third of the keys have no row. It takes a pass over them.
    pub(crate) fn has_many_absent(&self) -> bool {
        let absent = (0..self.records.len() as u32).filter(|&id| !is_present(self.records.mark(id)));
        3 * absent.count() >= self.records.len()
    }

    /// Frees replaced values, and the keys that have no row. All that has been taken must be in the trace by now.
    pub(crate) fn compact(&mut self) {
        self.records.retain(is_present);
        self.unwritten = (0..self.records.len() as u32).filter(|&id| self.records.mark(id) & UNWRITTEN != 0).collect();
    }

    pub(crate) fn unwritten_rows(&self) -> usize {
        self.unwritten.len()
    }

    pub(crate) fn bytes(&self) -> usize {
        self.records.heap_bytes() + size_of::<u32>() * self.unwritten.capacity()
    }
}

/// Whether the key of a record with this `mark` has a row, in the cache or in the trace.
fn is_present(mark: u32) -> bool {
    mark & (EXISTS | IN_TRACE) != 0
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
        for cached in [0, 1] {
            let mut records = KeyedRecords::new(&[Layout::Word; 2], 2);
            records.ids(&both.slice(0..cached));
            let ids = records.ids(&both);
            assert_eq!(records.columns(2, &ids), both.columns());
            assert_eq!(records.ids(&both), ids);
            assert_eq!(records.len(), 3);
        }
    }
}
