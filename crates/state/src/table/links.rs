//! Finds the last entry that an id has in the [undo log](super::undo).
//!
//! Only the ids that have changed lately have entries, so their *links* are in hash tables, and any other id takes one bit.
//! A link is the low half of its entry's position.
//!
//! Invariant: every id that has an entry has a link to its last. A link may outlast its entry for a while.

use foldhash::HashMap;

use super::id_set::IdSet;
use super::ids::KeyId;

/// A hash table has the links of two to the power of this many blocks of ids, so none takes long to grow.
const BLOCKS_BITS: u32 = 4;

/// The links of one log.
pub(super) struct LogLinks {
    linked: IdSet,
    table_bits: u32,
    tables: Vec<HashMap<KeyId, u32>>,
}

impl LogLinks {
    pub(super) fn new(block_bits: u32) -> Self {
        Self { linked: IdSet::new(block_bits), table_bits: block_bits + BLOCKS_BITS, tables: Vec::new() }
    }

    /// A hash table has a byte of its own for each link, and is at most seven eighths full.
    pub(super) fn bytes(&self) -> usize {
        let capacity: usize = self.tables.iter().map(HashMap::capacity).sum();
        self.linked.bytes() + size_of_val(&*self.tables) + capacity * (size_of::<(KeyId, u32)>() + 1) * 8 / 7
    }

    #[inline]
    pub(super) fn get(&self, id: KeyId) -> Option<u32> {
        self.linked.has(id).then(|| self.tables[id as usize >> self.table_bits][&id])
    }

    #[inline]
    pub(super) fn set(&mut self, id: KeyId, link: u32) {
        let table = id as usize >> self.table_bits;
        if table >= self.tables.len() {
            self.tables.resize_with(table + 1, HashMap::default);
        }
        if self.tables[table].insert(id, link).is_none() {
            self.linked.insert(id);
        }
    }

    /// Drops the links that are not `needed`, and gives back their room.
    pub(super) fn retain(&mut self, needed: impl Fn(u32) -> bool) {
        for table in self.tables.iter_mut().filter(|table| !table.is_empty()) {
            let kept = table.values().filter(|&&link| needed(link)).count();
            for (id, link) in std::mem::replace(table, HashMap::with_capacity_and_hasher(kept, <_>::default())) {
                if needed(link) {
                    table.insert(id, link);
                } else {
                    self.linked.remove(id);
                }
            }
        }
    }
}
