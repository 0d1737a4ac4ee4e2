//! What an old snapshot keeps in place of the undo log: the row that each id had at its time, if that id has changed.
//!
//! Rows are rescued as their entries leave the log, so the writer does nothing for them when it changes a row. Invariant:
//! a key that had a row at the snapshot's time keeps its id until the snapshot is dropped.

use std::collections::BTreeSet;

use deltaflow_model::prefetch;

use super::cells::RowCodec;
use super::ids::KeyId;
use super::row::StoredRow;
use super::slots::SlotArray;
use super::undo::LogPosition;

/// The place of an id that has no rescued row.
const UNCHANGED: u32 = u32::MAX;
/// The place of an id whose rescued row is vacant.
const VACANT: u32 = u32::MAX - 1;

/// The rescued rows of the snapshots of one time. There is at most one for each id.
pub(super) struct RescuedRows {
    /// The position of the first entry that is later than the snapshots.
    pub(super) from: LogPosition,
    block_bits: u32,
    /// For each block of ids of which any has changed, the place of each id's row in `rows`.
    places: Vec<Box<[u32]>>,
    place_bytes: usize,
    rows: SlotArray,
    len: u32,
    /// The keys that have been deleted, and keep their ids for these rows' sake.
    pub(super) deleted: BTreeSet<KeyId>,
}

impl RescuedRows {
    pub(super) fn new(from: LogPosition, codec: &RowCodec, block_bits: u32) -> Self {
        let rows = SlotArray::new(codec.shape, block_bits);
        Self { from, block_bits, places: Vec::new(), place_bytes: 0, rows, len: 0, deleted: BTreeSet::new() }
    }

    /// About the memory that the rows take. The nodes of a set are taken to be half full.
    pub(super) fn bytes(&self) -> usize {
        let deleted_bytes = 2 * self.deleted.len() * size_of::<KeyId>();
        self.rows.bytes() + size_of_val(&*self.places) + self.place_bytes + deleted_bytes
    }

    /// Prefetches the place of `id`.
    #[inline]
    pub(super) fn prefetch(&self, id: KeyId) {
        self.place(id).inspect(|place| prefetch(*place));
    }

    /// Keeps the `row` of an entry of `id`, unless an earlier entry's has been kept. `scratch` has room for a row.
    pub(super) fn rescue(&mut self, id: KeyId, row: Option<StoredRow<'_>>, codec: &mut RowCodec, scratch: &mut [i64]) {
        let block = id as usize >> self.block_bits;
        if self.place(id).is_none() {
            self.places.resize_with(self.places.len().max(block + 1), Box::default);
            self.places[block] = vec![UNCHANGED; 1 << self.block_bits].into();
            self.place_bytes += size_of_val(&*self.places[block]);
        }
        let place = &mut self.places[block][id as usize & ((1 << self.block_bits) - 1)];
        if *place != UNCHANGED {
            return;
        }
        let Some(row) = row else {
            *place = VACANT;
            return;
        };
        *place = self.len;
        row.unpack(scratch);
        codec.copy_values(scratch);
        self.rows.set(self.len, scratch);
        self.len += 1;
    }

    /// Whether `id` has a rescued row that is not vacant.
    pub(super) fn has_row(&self, id: KeyId) -> bool {
        self.place(id).is_some_and(|&place| place < VACANT)
    }

    /// The row that `id` had, or the lack of one, if that has been rescued.
    #[inline]
    pub(super) fn get(&self, id: KeyId) -> Option<Option<StoredRow<'_>>> {
        let &place = self.place(id).filter(|&&place| place != UNCHANGED)?;
        Some((place != VACANT).then(|| self.rows.get(place)))
    }

    /// Frees the strings of at most `limit` rows that no one will read again, and says whether none are left.
    pub(super) fn free_text(&mut self, limit: usize, codec: &mut RowCodec, scratch: &mut [i64]) -> bool {
        let kept = if codec.may_own_text() { (self.len as usize).saturating_sub(limit) as u32 } else { return true };
        for place in kept..self.len {
            self.rows.get(place).unpack(scratch);
            codec.free_values(scratch);
        }
        self.len = kept;
        kept == 0
    }

    fn place(&self, id: KeyId) -> Option<&u32> {
        self.places.get(id as usize >> self.block_bits)?.get(id as usize & ((1 << self.block_bits) - 1))
    }
}
