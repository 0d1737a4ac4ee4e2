//! Everything of a table that is behind its lock, and how keys are written there.

use std::collections::{BTreeMap, VecDeque};

use deltaflow_model::{Chunk, CommitTime, Diff};

use super::ages::AgeBounds;
use super::cells::RowCodec;
use super::group::KeyGroup;
use super::id_set::IdSet;
use super::ids::{KeyId, NO_ID};
use super::rescue::RescuedRows;
use super::slots::SlotArray;
use super::undo::{LogPosition, UndoLog};
use super::{AT_ONCE, KeyWrite, TableSizes};
use crate::format::StateFormat;

/// The rows of one table, at every time that can be read.
pub(super) struct TableStore {
    pub(super) sizes: TableSizes,
    pub(super) group: KeyGroup,
    /// The ids that have a row, or that had one at a time that can still be read.
    pub(super) held: IdSet,
    /// Where each column is.
    pub(super) places: Vec<ColumnPlace>,
    /// The columns that the slots and the log have. Those are the ones that are not of the key, and the event time.
    pub(super) value_columns: Vec<usize>,
    pub(super) codec: RowCodec,
    pub(super) slots: SlotArray,
    pub(super) log: UndoLog,
    /// This is `None` unless the table finds its own expired rows.
    pub(super) ages: Option<AgeBounds>,
    /// The rescued rows of old snapshots, by their time.
    pub(super) rescues: BTreeMap<CommitTime, RescuedRows>,
    /// Rescued rows that no one will read again, and that are being freed.
    pub(super) retired: Vec<RescuedRows>,
    /// The deletions whose ids have yet to be freed, oldest first.
    pub(super) deletions: VecDeque<KeyDeletion>,
    /// The number of keys that have a row.
    pub(super) len: usize,
    /// The time of the last change.
    pub(super) changed_at: Option<CommitTime>,
    /// Counts the writes and the upkeep, after which what was read of the slots is out of date.
    pub(super) version: u64,
}

/// The position of a column in the key, or among the values.
#[derive(Clone, Copy)]
pub(super) enum ColumnPlace {
    Key(usize),
    Value(usize),
}

/// A key that lost its row. It may have gained another since, and its id may even be another key's by now.
#[derive(Clone, Copy)]
pub(super) struct KeyDeletion {
    /// The head of the log just afterwards.
    pub(super) position: LogPosition,
    pub(super) id: KeyId,
}

impl TableStore {
    pub(super) fn new(format: &StateFormat, group: &KeyGroup) -> Self {
        let sizes = group.read().sizes;
        let mut value_columns = Vec::from_iter(0..format.layouts.len());
        value_columns.retain(|column| !format.key.contains(column) || format.event_time() == Some(*column));
        let layouts = Vec::from_iter(value_columns.iter().map(|&column| format.layouts[column]));
        let codec = RowCodec::new(&layouts, sizes.dictionary_strings);
        let place = |column: usize| match format.key.iter().position(|&key| key == column) {
            Some(at) => ColumnPlace::Key(at),
            None => ColumnPlace::Value(value_columns.partition_point(|&other| other < column)),
        };
        Self {
            sizes,
            group: group.clone(),
            held: IdSet::new(sizes.block_bits),
            places: (0..format.layouts.len()).map(place).collect(),
            value_columns,
            slots: SlotArray::new(codec.shape, sizes.block_bits),
            log: UndoLog::new(codec.shape.width, sizes),
            codec,
            ages: None,
            rescues: BTreeMap::new(),
            retired: Vec::new(),
            deletions: VecDeque::new(),
            len: 0,
            changed_at: None,
            version: 0,
        }
    }

    pub(super) fn bytes(&self) -> usize {
        let rescued: usize = self.rescues.values().chain(&self.retired).map(RescuedRows::bytes).sum();
        let earlier = self.log.bytes() + rescued + self.deletions.capacity() * size_of::<KeyDeletion>();
        let ages = self.ages.as_ref().map_or(0, AgeBounds::bytes);
        self.group.read().share_bytes(&self.held)
            + self.held.bytes()
            + self.slots.bytes()
            + self.codec.text.bytes()
            + ages
            + earlier
    }

    /// Gives an id to each of the `keys` that is to get a row by these `writes`. Returns the id of each write, which is
    /// [`NO_ID`] if the key has none, and whether the table has only now come to hold it.
    pub(super) fn hold(&mut self, keys: &Chunk, known_ids: &[KeyId], writes: &[KeyWrite]) -> Vec<(KeyId, bool)> {
        let group = &mut *self.group.write();
        let is_unknown = |write: &&KeyWrite| write.is_put && known_ids[write.key as usize] == NO_ID;
        let unknown = Vec::from_iter(writes.iter().filter(is_unknown).map(|write| write.key));
        let mut new_ids = if unknown.is_empty() { Vec::new() } else { group.add(&keys.gather(&unknown)) }.into_iter();
        let hold = |write: &KeyWrite| {
            let id = if is_unknown(&write) { new_ids.next().unwrap_or(NO_ID) } else { known_ids[write.key as usize] };
            let is_new = write.is_put && !self.held.has(id);
            if is_new {
                group.hold(&mut self.held, id);
            }
            (id, is_new)
        };
        writes.iter().map(hold).collect()
    }

    /// Makes some `writes` of `rows` to the distinct `ids` that [`hold`](Self::hold) gave. The old rows go to the log if
    /// `logged_from` says where the entries of this time begin. Returns how many rows each write has gained.
    pub(super) fn write(
        &mut self,
        ids: &[(KeyId, bool)],
        writes: &[KeyWrite],
        rows: &Chunk,
        logged_from: Option<LogPosition>,
    ) -> Vec<Diff> {
        let shape = self.codec.shape;
        let values = rows.project(self.value_columns.iter().copied());
        let mut cells = vec![0; writes.len().min(AT_ONCE) * shape.width];
        let mut gains = Vec::with_capacity(writes.len());
        self.slots.begin_write();
        let old_row = &mut vec![0; shape.width][..];
        for (writes, ids) in writes.chunks(AT_ONCE).zip(ids.chunks(AT_ONCE)) {
            let known = ids.iter().filter(|&&(id, is_new)| !is_new && self.held.has(id)).map(|&(id, _)| id);
            known.clone().for_each(|id| self.slots.prefetch(id));
            let puts = Vec::from_iter(writes.iter().filter(|write| write.is_put).map(|write| write.row));
            self.codec.encode(&values, &puts, &mut cells);
            if logged_from.is_some_and(|from| from > self.log.tail) {
                let lasts = known.filter_map(|id| self.log.candidate(id, self.log.tail));
                lasts.for_each(|position| self.log.prefetch(position));
            }
            let mut new_rows = cells.chunks_exact(shape.width);
            for (write, &(id, is_new)) in writes.iter().zip(ids) {
                gains.push(match if write.is_put { new_rows.next() } else { None } {
                    None if !self.held.has(id) => 0,
                    Some(new_row) if is_new => {
                        self.slots.set(id, new_row);
                        if logged_from.is_some() {
                            self.log.append(id, 0, None, 0);
                        }
                        if let Some(ages) = &mut self.ages {
                            ages.lower(id, new_row[ages.word]);
                        }
                        1
                    }
                    new_row => self.replace(id, new_row, old_row, logged_from),
                });
            }
        }
        self.len = self.len.wrapping_add_signed(gains.iter().sum::<Diff>() as isize);
        gains
    }

    /// Gives `id` a `new_row` or none, and returns how many rows it has gained. `old_row` is room for a row.
    #[inline(always)]
    fn replace(
        &mut self,
        id: KeyId,
        new_row: Option<&[i64]>,
        old_row: &mut [i64],
        logged_from: Option<LogPosition>,
    ) -> Diff {
        let old = self.slots.get(id);
        let had_row = !self.codec.shape.is_vacant(old);
        if !had_row && new_row.is_none() {
            return 0;
        }
        let last = logged_from.map_or(0, |_| self.log.last(id));
        if logged_from.is_some_and(|from| last < from) {
            old.unpack(old_row);
            let old_row = had_row.then_some(&*old_row);
            self.log.append(id, last, old_row, old_row.map_or(0, |row| self.codec.owned_bytes(row)));
        } else if had_row && self.codec.may_own_text() {
            old.unpack(old_row);
            self.codec.free_values(old_row);
        }
        let Some(new_row) = new_row else {
            self.slots.vacate(id);
            self.deletions.push_back(KeyDeletion { position: self.log.head, id });
            return -1;
        };
        if let Some(ages) = self.ages.as_mut().filter(|ages| !had_row || new_row[ages.word] < old.word(ages.word)) {
            ages.lower(id, new_row[ages.word]);
        }
        self.slots.set(id, new_row);
        Diff::from(!had_row)
    }
}

impl Drop for TableStore {
    fn drop(&mut self) {
        self.group.abandon(&mut self.held);
    }
}
