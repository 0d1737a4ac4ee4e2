//! Everything of a table that is behind its lock, and how keys are written there.

use std::collections::{BTreeMap, VecDeque};

use deltaflow_model::{Chunk, CommitTime, Diff};
use parking_lot::Mutex;

use super::ages::AgeBounds;
use super::cells::RowCodec;
use super::ids::{IdAllocator, KeyId, NO_ID};
use super::index::{KeyAddresses, KeyIndex};
use super::read::LocatedKeys;
use super::rescue::RescuedRows;
use super::slots::SlotArray;
use super::undo::{LogPosition, UndoLog};
use super::{AT_ONCE, KeyWrite, TableSizes};
use crate::format::StateFormat;

/// The keys and the rows of one table, at every time that can be read.
pub(super) struct TableStore {
    pub(super) sizes: TableSizes,
    pub(super) index: KeyIndex,
    pub(super) ids: IdAllocator,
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
    /// The keys that joins have asked for in this version, oldest first, with the id of each.
    pub(super) recent_probes: Mutex<Vec<(Chunk, Vec<KeyId>)>>,
}

/// A key that lost its row. It may have gained another since, and its id may even be another key's by now.
#[derive(Clone, Copy)]
pub(super) struct KeyDeletion {
    /// The head of the log just afterwards.
    pub(super) position: LogPosition,
    pub(super) id: KeyId,
}

impl TableStore {
    pub(super) fn new(format: &StateFormat, sizes: TableSizes) -> Self {
        let codec = RowCodec::new(format, sizes.dictionary_strings);
        Self {
            sizes,
            index: KeyIndex::new(sizes.segment_keys),
            ids: IdAllocator::new(sizes.block_bits),
            slots: SlotArray::new(codec.shape, sizes.block_bits),
            log: UndoLog::new(codec.shape.width, sizes.log_chunk_bits),
            codec,
            ages: None,
            rescues: BTreeMap::new(),
            retired: Vec::new(),
            deletions: VecDeque::new(),
            len: 0,
            changed_at: None,
            version: 0,
            recent_probes: Mutex::default(),
        }
    }

    pub(super) fn bytes(&self) -> usize {
        let rescued: usize = self.rescues.values().chain(&self.retired).map(RescuedRows::bytes).sum();
        let earlier = self.log.bytes() + rescued + self.deletions.capacity() * size_of::<KeyDeletion>();
        let ages = self.ages.as_ref().map_or(0, AgeBounds::bytes);
        self.index.bytes() + self.ids.bytes() + self.slots.bytes() + self.codec.text.bytes() + ages + earlier
    }

    /// Makes some `writes` of `rows` to distinct `keys`. The old rows go to the log if `logged_from` says where the entries of
    /// this time begin. Returns how many rows each write has gained.
    pub(super) fn write(
        &mut self,
        keys: &LocatedKeys,
        writes: &[KeyWrite],
        rows: &Chunk,
        logged_from: Option<LogPosition>,
    ) -> Vec<Diff> {
        let shape = self.codec.shape;
        let mut cells = vec![0; writes.len().min(AT_ONCE) * shape.width];
        let mut gains = Vec::with_capacity(writes.len());
        self.slots.begin_write();
        let old_row = &mut vec![0; shape.width][..];
        let mut added = Vec::new();
        for writes in writes.chunks(AT_ONCE) {
            let known = writes.iter().map(|write| keys.ids[write.key as usize]).filter(|&id| id != NO_ID);
            known.clone().for_each(|id| self.slots.prefetch(id));
            let puts = Vec::from_iter(writes.iter().filter(|write| write.is_put).map(|write| write.row));
            self.codec.encode(rows, &puts, &mut cells);
            if logged_from.is_some_and(|from| from > self.log.tail) {
                let lasts = known.filter_map(|id| self.log.candidate(self.slots.get(id).1, self.log.tail));
                lasts.for_each(|position| self.log.prefetch(position));
            }
            let mut new_rows = cells.chunks_exact_mut(shape.width);
            for &KeyWrite { key, row, is_put } in writes {
                let new_row = if is_put { new_rows.next() } else { None };
                gains.push(match (keys.ids[key as usize], new_row) {
                    (NO_ID, None) => 0,
                    (NO_ID, Some(new_row)) => {
                        let id = self.ids.take();
                        self.codec.store_key(rows, row as usize, new_row);
                        self.slots.set(id, new_row, logged_from.map_or(0, |_| self.log.append(id, 0, None, 0)));
                        if let Some(ages) = &mut self.ages {
                            ages.lower(id, new_row[ages.word]);
                        }
                        added.push(keys.addresses.entry(key as usize, id));
                        1
                    }
                    (id, new_row) => self.replace(id, new_row, old_row, logged_from),
                });
            }
        }
        self.index.insert(&added, &|ids| locate(&self.slots, &self.codec, ids));
        self.len = self.len.wrapping_add_signed(gains.iter().sum::<Diff>() as isize);
        gains
    }

    /// Gives `id` a `new_row` or none, and returns how many rows it has gained. `old_row` is room for a row.
    #[inline(always)]
    fn replace(
        &mut self,
        id: KeyId,
        new_row: Option<&mut [i64]>,
        old_row: &mut [i64],
        logged_from: Option<LogPosition>,
    ) -> Diff {
        let (old, mut link) = self.slots.get(id);
        let had_row = !self.codec.shape.is_vacant(old);
        if !had_row && new_row.is_none() {
            return 0;
        }
        let last = logged_from.map_or(0, |_| self.log.last(id, link));
        if logged_from.is_some_and(|from| last < from) {
            old.unpack(old_row);
            let old_row = had_row.then_some(&*old_row);
            link = self.log.append(id, last, old_row, old_row.map_or(0, |row| self.codec.owned_bytes(row)));
        } else if had_row && self.codec.may_own_text() {
            old.unpack(old_row);
            self.codec.free_values(old_row);
        }
        let Some(new_row) = new_row else {
            self.slots.vacate(id, link);
            self.deletions.push_back(KeyDeletion { position: self.log.head, id });
            return -1;
        };
        if let Some(ages) = self.ages.as_mut().filter(|ages| !had_row || new_row[ages.word] < old.word(ages.word)) {
            ages.lower(id, new_row[ages.word]);
        }
        self.codec.share_key(old, new_row);
        self.slots.set(id, new_row, link);
        Diff::from(!had_row)
    }
}

/// The addresses of the keys that are in the slots of `ids`.
pub(super) fn locate(slots: &SlotArray, codec: &RowCodec, ids: &[KeyId]) -> KeyAddresses {
    KeyAddresses::of(&codec.decode_keys(&slots.get_all(ids)))
}
