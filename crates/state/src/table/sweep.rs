//! Reads a key table in the order of its slots, which needs no hash, no sort and no cache miss.
//!
//! That order differs between replicas, so it suits only a reader that sorts or adds up what it keeps.

use deltaflow_model::Chunk;

use super::TableSnapshot;
use super::ids::KeyId;
use crate::PIECE_WEIGHT;

/// The most slots that make one piece. They stay in the CPU's cache while each column is unpacked.
const SLOTS_AT_ONCE: usize = 2048;

impl TableSnapshot {
    /// Reads some `columns` of every row, in pieces that may be empty.
    pub(crate) fn sweep(&self, columns: Vec<usize>) -> impl Iterator<Item = Chunk> + use<> {
        let snapshot = self.clone();
        let mut unread = 0..self.table.store.read().held.end();
        let position = |key: &usize| columns.iter().position(|column| column == key);
        let key: Option<Vec<usize>> = self.format().key.iter().map(position).collect();
        let mut slots = SLOTS_AT_ONCE;
        std::iter::from_fn(move || {
            let store = snapshot.table.store.read();
            let keys = store.group.read();
            // Fewer slots are read for as long as their rows are too heavy for one piece.
            while !unread.is_empty() {
                let ids = Vec::from_iter(unread.clone().take(slots).map(|id| id as KeyId));
                let found = store.read(&ids, snapshot.before());
                let ids = found.ids(&ids);
                let rows = found.rows;
                let light_rows = store.rows_within(&keys, (&ids, &rows), &columns, PIECE_WEIGHT).max(1);
                if rows.len() <= light_rows {
                    unread.start += slots;
                    slots = SLOTS_AT_ONCE.min(2 * slots);
                    let rows = store.decode_ids(&keys, &ids, &rows, &columns);
                    // A join of these rows with another member then reads its slots in order too.
                    key.as_ref()
                        .filter(|_| store.group.is_shared())
                        .inspect(|key| keys.remember(rows.project(key.iter().copied()), ids.into()));
                    return Some(rows);
                }
                slots = light_rows;
            }
            None
        })
    }
}
