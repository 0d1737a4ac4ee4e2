//! Finds the rows of keys and of ids, as they are or as they were at an earlier time.
//!
//! A probe is a chain of cache misses: the bucket, the slot, and perhaps a long string. Each is asked for some keys before it
//! is needed, so the processor works on those keys meanwhile.
//!
//! ```text
//! key i + 32    asks for its bucket
//! key i + 20    takes an id from its bucket, and asks for the slot
//! key i +  8    asks for the long strings of the slot's key
//! key i         compares the key
//! ```

use deltaflow_model::{Chunk, CommitTime};

use super::ids::{KeyId, NO_ID};
use super::index::{KeyAddresses, KeySearch, SearchStep};
use super::rescue::RescuedRows;
use super::row::StoredRow;
use super::store::TableStore;
use super::undo::LogPosition;
use super::{AHEAD, AT_ONCE};
use crate::snapshot::Found;

/// How many keys ahead of the one that is compared each link of a probe is asked for.
const BUCKET_AHEAD: usize = 32;
const SLOT_AHEAD: usize = 20;
const TEXT_AHEAD: usize = 8;

/// Some keys that have been searched for.
pub(super) struct LocatedKeys {
    pub(super) addresses: KeyAddresses,
    /// The id of each key, or [`NO_ID`].
    pub(super) ids: Vec<KeyId>,
}

/// The rows that some keys or ids had at one time.
pub(super) struct KeyRows<'a> {
    /// The ascending positions of those that had a row.
    positions: Vec<u32>,
    pub(super) rows: Vec<StoredRow<'a>>,
}

/// Collects [`KeyRows`], given what the slots have now.
struct RowCollector<'a> {
    store: &'a TableStore,
    /// The first entry of the log that is to be undone.
    from: LogPosition,
    rescued: Option<&'a RescuedRows>,
    found: KeyRows<'a>,
    /// The rows of `found` that may have changed since, each with its id and the entry at which its search goes on.
    changed: Vec<(usize, KeyId, LogPosition)>,
}

impl TableStore {
    /// Finds the rows that some `keys`, which have just the key's columns, had `before` a time.
    pub(super) fn find(&self, keys: &Chunk, before: CommitTime) -> (LocatedKeys, KeyRows<'_>) {
        let len = keys.len();
        let addresses = KeyAddresses::of(keys);
        let matcher = self.codec.matcher(keys);
        let has_long_keys = self.codec.text.longest_key_bytes > 0;
        let mut ids = Vec::with_capacity(len);
        let mut collector = RowCollector::new(self, before, len);
        let segments = self.index.segments_of(&addresses.ranks);
        let mut searches = [KeySearch::default(); BUCKET_AHEAD];
        let mut steps = [SearchStep::Absent; BUCKET_AHEAD];
        for newest in 0..len + BUCKET_AHEAD {
            let key_at = |ahead: usize| Some(newest.wrapping_sub(BUCKET_AHEAD - ahead)).filter(|&key| key < len);
            if let Some(key) = key_at(0) {
                let mut step = steps[key % BUCKET_AHEAD];
                ids.push(loop {
                    match step {
                        SearchStep::Candidate(id) => {
                            let (row, link) = self.slots.get(id);
                            if matcher.matches(key, row) {
                                collector.push(key, id, row, link);
                                break id;
                            }
                        }
                        SearchStep::Pending => {}
                        SearchStep::Absent => break NO_ID,
                    }
                    step = searches[key % BUCKET_AHEAD].step();
                });
            }
            if let Some(key) = key_at(TEXT_AHEAD) {
                match steps[key % BUCKET_AHEAD] {
                    SearchStep::Candidate(id) if has_long_keys => matcher.prefetch(self.slots.get(id).0),
                    SearchStep::Pending => steps[key % BUCKET_AHEAD] = self.fetch(searches[key % BUCKET_AHEAD].step()),
                    _ => {}
                }
            }
            if let Some(key) = key_at(SLOT_AHEAD) {
                steps[key % BUCKET_AHEAD] = self.fetch(searches[key % BUCKET_AHEAD].step());
            }
            if let Some(key) = key_at(BUCKET_AHEAD) {
                searches[key % BUCKET_AHEAD] = segments[key].search(addresses.hashes[key]);
                searches[key % BUCKET_AHEAD].prefetch();
            }
        }
        (LocatedKeys { addresses, ids }, collector.finish())
    }

    /// Finds the rows that some `ids` had `before` a time. Any of them may be [`NO_ID`].
    pub(super) fn read(&self, ids: &[KeyId], before: CommitTime) -> KeyRows<'_> {
        let mut collector = RowCollector::new(self, before, ids.len());
        for (at, &id) in ids.iter().enumerate() {
            if let Some(&later) = ids.get(at + AHEAD).filter(|&&id| id != NO_ID) {
                self.slots.prefetch(later);
                collector.rescued.inspect(|rescued| rescued.prefetch(later));
            }
            if id != NO_ID {
                let (row, link) = self.slots.get(id);
                collector.push(at, id, row, link);
            }
        }
        collector.finish()
    }

    /// Some `columns` of the rows that were `found` for `keys`, unless those are several and the rows weigh more than
    /// `max_weight`.
    pub(super) fn decode(
        &self,
        keys: &Chunk,
        found: KeyRows<'_>,
        columns: &[usize],
        max_weight: usize,
    ) -> Option<Found> {
        let KeyRows { positions, rows } = found;
        if keys.len() > 1 && self.codec.rows_within(&rows, columns, max_weight) < rows.len() {
            return None;
        }
        let key = &self.codec.key;
        let others = Vec::from_iter(columns.iter().copied().filter(|column| !key.contains(column)));
        let mut others = self.codec.decode(&rows, &others).into_iter();
        let column = |column: &usize| match key.iter().position(|own| own == column) {
            Some(at) if rows.len() == keys.len() => keys.column(at).clone(),
            Some(at) => keys.column(at).gather(&positions),
            None => others.next().expect("each other column was decoded"),
        };
        Some(Found { rows: Chunk::new(columns.iter().map(column).collect(), vec![1; rows.len()]), groups: positions })
    }

    /// Prefetches the slot that a `step` has come to, if any.
    #[inline(always)]
    fn fetch(&self, step: SearchStep) -> SearchStep {
        if let SearchStep::Candidate(id) = step {
            self.slots.prefetch(id);
        }
        step
    }
}

impl<'a> RowCollector<'a> {
    fn new(store: &'a TableStore, before: CommitTime, rows: usize) -> Self {
        let found = KeyRows { positions: Vec::with_capacity(rows), rows: Vec::with_capacity(rows) };
        Self {
            store,
            from: store.log.start_of(before),
            rescued: store.rescues.get(&before),
            found,
            changed: Vec::new(),
        }
    }

    /// Adds the row of the `id` at this `position`, whose slot has this `row` and this `link`.
    #[inline(always)]
    fn push(&mut self, position: usize, id: KeyId, mut row: StoredRow<'a>, link: u32) {
        if let Some(rescued) = self.rescued.and_then(|rescued| rescued.get(id)) {
            let Some(rescued) = rescued else { return };
            row = rescued;
        } else if let Some(entry) = self.store.log.candidate(link, self.from) {
            self.changed.push((self.found.rows.len(), id, entry));
        } else if self.store.codec.shape.is_vacant(row) {
            return;
        }
        self.found.positions.push(position as u32);
        self.found.rows.push(row);
    }

    /// Puts the rows that have changed back as they were.
    fn finish(self) -> KeyRows<'a> {
        const HAD_NO_ROW: u32 = u32::MAX;
        let Self { store: TableStore { log, codec, .. }, from, mut found, changed, .. } = self;
        // The chains of a batch are walked together, so that their cache misses overlap.
        for mut open in changed.chunks(AT_ONCE).map(<[_]>::to_vec) {
            while !open.is_empty() {
                open.iter().for_each(|&(.., position)| log.prefetch(position));
                open.retain_mut(|(at, id, position)| {
                    let entry = log.header(*position);
                    if entry.id == *id && entry.previous >= from {
                        *position = if entry.jump >= from { entry.jump } else { entry.previous };
                        return true;
                    }
                    let present = || Some(found.rows[*at]).filter(|&row| !codec.shape.is_vacant(row));
                    match if entry.id == *id { log.row(*position) } else { present() } {
                        Some(row) => found.rows[*at] = row,
                        None => found.positions[*at] = HAD_NO_ROW,
                    }
                    false
                });
            }
        }
        if changed.iter().any(|&(at, ..)| found.positions[at] == HAD_NO_ROW) {
            let mut positions = found.positions.iter();
            found.rows.retain(|_| positions.next() != Some(&HAD_NO_ROW));
            found.positions.retain(|&position| position != HAD_NO_ROW);
        }
        found
    }
}
