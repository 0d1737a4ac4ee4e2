//! The key table: state with at most one row for a key, changed in place and readable at earlier times.
//!
//! ```text
//!  key ──▶ the table's group ──▶ id ──▶ slot ──▶ long strings
//!                                │
//!                                ▼ a link, while the id has entries
//!         undo log:  ◀── old row ◀── old row ──▶ when trimmed, an old snapshot's rescued rows
//! ```
//!
//! A key is found with one probe however often it has changed, and nothing is ever merged. One thread writes. Any thread
//! may read, since all of it is behind a lock that is held for a piece at a time. Keys are looked up in any order, and a
//! scan gives rows in the order of their ranks, as runs do. `journal/key-table.md` gives the reasons.
//!
//! Invariant: what a snapshot of a time reads depends only on the changes before that time. Nothing here leaves memory,
//! so a table that has [outgrown](KeyTable::is_outgrown) its share must give way to runs.

mod ages;
mod alphabet;
mod cells;
mod fences;
mod group;
mod id_set;
mod ids;
mod image;
mod image_reader;
mod index;
mod links;
mod pins;
mod read;
mod rescue;
mod row;
mod search;
mod sizes;
mod slots;
mod snapshot;
mod store;
mod sweep;
#[cfg(test)]
mod tests;
mod text;
mod undo;
mod upkeep;

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use deltaflow_ir::Expiry;
use deltaflow_model::work::{self, Work};
use deltaflow_model::{Chunk, CommitTime, RowOrder};
use parking_lot::{Mutex, RwLock};

pub use self::group::KeyGroup;
pub(crate) use self::group::{GroupKeys, too_long};
pub(crate) use self::id_set::IdSet;
pub use self::ids::KeyId;
pub(crate) use self::ids::NO_ID;
pub(crate) use self::image::TableImage;
use self::image::{ChangedKeys, LastImage};
use self::image_reader::ImageReader;
pub(crate) use self::index::ranks_of;
use self::pins::PinnedTimes;
pub(crate) use self::pins::{TableReader, TimeCounts};
pub use self::sizes::TableSizes;
pub(crate) use self::snapshot::TableSnapshot;
use self::store::TableStore;
use crate::format::{Sorted, StateFormat};
use crate::memory::MemoryBudget;
use crate::memory::table_share::{TableCharge, TableShare};
use crate::run::Run;
use crate::snapshot::Found;

/// How many rows ahead of the one that it reads a loop prefetches.
const AHEAD: usize = 24;
/// How many rows are worked on together, so that their cache misses overlap and they all stay in cache.
const AT_ONCE: usize = 128;
/// A scan reads all the keys of a segment for each piece, so state with a longer key than this is better in runs.
const MAX_KEY_BYTES: usize = 1024;
/// A call that only tidies does this many times the upkeep of a write.
pub(crate) const TIDY_FACTOR: usize = 16;

/// The writer's handle to a key table. Clones refer to the same table, and only one thread at a time may use them.
#[derive(Clone)]
pub(crate) struct KeyTable(Arc<SharedTable>);

/// Locks are taken in the order of these fields.
struct SharedTable {
    last_image: Mutex<Option<LastImage>>,
    store: RwLock<TableStore>,
    pins: Mutex<PinnedTimes>,
    changed: Mutex<ChangedKeys>,
    charge: Mutex<TableCharge>,
    is_outgrown: AtomicBool,
    /// When rows expire, if the table finds them by itself.
    expiry: OnceLock<Expiry>,
    format: Arc<StateFormat>,
    /// The position of every column.
    columns: Vec<usize>,
    memory: Arc<MemoryBudget>,
    sizes: TableSizes,
}

/// Some keys that have been looked up, and can be [written](KeyTable::write) without another probe.
pub(crate) struct TableEntries {
    /// The rows that the keys have, in their order.
    pub(crate) old: Found,
    keys: Chunk,
    ids: Arc<[KeyId]>,
    /// The versions of the table and of its group.
    versions: [u64; 2],
}

/// A change to one of some [`TableEntries`].
#[derive(Clone, Copy)]
pub(crate) struct KeyWrite {
    /// The position of the key.
    pub(crate) key: u32,
    /// The position of a row that has the key.
    pub(crate) row: u32,
    /// Whether the key gets that row. Otherwise it loses its own.
    pub(crate) is_put: bool,
}

impl KeyTable {
    /// Creates an empty table of a unique `format`. It ignores the format's expiry, and keeps a row until it is deleted.
    pub(crate) fn new(format: &Arc<StateFormat>, group: &KeyGroup) -> Self {
        assert!(format.is_unique(), "a key table has one row for a key");
        let (memory, sizes) = &group.context();
        Self(Arc::new(SharedTable {
            last_image: Mutex::default(),
            store: RwLock::new(TableStore::new(format, group)),
            pins: Mutex::default(),
            changed: Mutex::default(),
            charge: Mutex::new(TableCharge::new(memory)),
            is_outgrown: AtomicBool::new(false),
            expiry: OnceLock::new(),
            format: Arc::clone(format),
            columns: (0..format.layouts.len()).collect(),
            memory: Arc::clone(memory),
            sizes: *sizes,
        }))
    }

    /// Creates a table with the rows that `runs` held at `time`, unless it would be [outgrown](Self::is_outgrown). They may be
    /// a table's image or an arrangement's.
    pub(crate) fn restore(
        format: &Arc<StateFormat>,
        group: &KeyGroup,
        time: CommitTime,
        runs: &[Arc<Run>],
    ) -> Option<Self> {
        let (ref memory, sizes) = group.context();
        if sizes.max_rows == 0 {
            return None;
        }
        let table = Self::new(format, group);
        // Reserving the table's size keeps several from filling the share only to give up.
        let expected_bytes = ImageReader::expected_bytes(format, runs, time);
        let mut reserved = TableShare::reserve(memory, expected_bytes)?;
        for rows in ImageReader::new(format, runs, time, sizes) {
            reserved.set(expected_bytes.saturating_sub(table.bytes() + rows.rows.heap_bytes()));
            table.load(time, rows);
            if table.is_outgrown() {
                return None;
            }
        }
        let without_indexes = |run: &Arc<Run>| Arc::new(Run::unindexed(memory, run.pages().to_vec()));
        let runs = Vec::from_iter(runs.iter().map(without_indexes));
        image::evict_saved(runs.iter(), sizes);
        *table.0.last_image.lock() = Some(LastImage::new(time, runs));
        Some(table)
    }

    /// The group that has the table's keys.
    pub(crate) fn group(&self) -> KeyGroup {
        self.0.store.read().group.clone()
    }

    pub(crate) fn holds_keys(&self) -> bool {
        self.0.store.read().held.len() > 0
    }

    /// Moves the table to another `group`, unless it holds any id.
    pub(crate) fn join(&self, group: &KeyGroup) {
        let store = &mut *self.0.store.write();
        // What is left of the log and the rescues would be taken for rows of the new group's ids.
        if store.held.len() == 0 && store.log.tail == store.log.head && store.rescues.is_empty() {
            store.group = group.clone();
        }
    }

    /// The number of rows.
    pub(crate) fn len(&self) -> usize {
        self.0.store.read().len
    }

    /// The time of the last change.
    pub(crate) fn changed_at(&self) -> CommitTime {
        self.0.store.read().changed_at.unwrap_or_default()
    }

    /// Whether a write has left the table too large for its share of the memory, or given it a very long key.
    #[inline]
    pub(crate) fn is_outgrown(&self) -> bool {
        self.0.is_outgrown.load(Relaxed)
    }

    /// Reserves room for writing `bytes` of rows. Without that room the table is outgrown already.
    pub(crate) fn reserve(&self, bytes: usize) -> Option<TableShare> {
        let share = TableShare::reserve(&self.0.memory, bytes);
        self.0.is_outgrown.fetch_or(share.is_none(), Relaxed);
        share
    }

    /// The memory that is charged for the table and its earlier times. The runs of its images are charged by themselves.
    pub(crate) fn bytes(&self) -> usize {
        self.0.charge.lock().bytes()
    }

    /// Whether any reader exists.
    pub(crate) fn is_read(&self) -> bool {
        self.0.pins.lock().readers.times().next().is_some()
    }

    /// Creates a reader of the table just `before` a time, and before each later one. No change at or after that time may
    /// have been written yet.
    pub(crate) fn reader(&self, before: CommitTime) -> TableReader {
        let changed_at = self.0.store.read().changed_at;
        assert!(changed_at.is_none_or(|time| time < before), "a reader from {before:?} on missed {changed_at:?}");
        TableReader::new(&self.0, before)
    }

    /// A snapshot that follows the table, and so holds nothing.
    pub(crate) fn latest(&self) -> TableSnapshot {
        TableSnapshot { table: Arc::clone(&self.0), pin: None }
    }

    /// Looks up some distinct `keys`, which have just the key's columns. Returns `None` if there are several and their rows
    /// weigh more than `max_weight`. The group is not asked for their `ids` if the caller knows them.
    pub(crate) fn entries(&self, keys: Chunk, ids: Option<Arc<[KeyId]>>, max_weight: usize) -> Option<TableEntries> {
        self.entries_with(keys, ids, &self.0.columns, max_weight)
    }

    /// Tells the group's other members the `ids` of some `changes` that have just been written.
    pub(crate) fn remember(&self, changes: &Chunk, ids: impl Iterator<Item = KeyId>) {
        let store = self.0.store.read();
        let ids: Arc<[KeyId]> = if store.group.is_shared() { ids.collect() } else { return };
        let group = store.group.read();
        // The write's upkeep may already have freed the id of a key that it deleted.
        if !ids.iter().any(|&id| group.ids.is_free(id)) {
            group.remember(changes.project(self.0.format.key.iter().copied()), ids);
        }
    }

    /// Makes some `writes` of `rows` at `time`, to ascending keys of `entries`. The table must not have been written or tidied
    /// since the lookup, and no change may have had a later time. Returns the id of each write's key.
    pub(crate) fn write(
        &self,
        time: CommitTime,
        entries: &TableEntries,
        writes: &[KeyWrite],
        rows: &Chunk,
    ) -> Vec<KeyId> {
        assert!(writes.is_sorted_by(|this, next| this.key < next.key), "each key has one change");
        if writes.is_empty() {
            return Vec::new();
        }
        work::count(Work::RowsWritten, writes.len());
        let sizes = &self.0.sizes;
        let store = &mut *self.0.store.write();
        assert_eq!(
            entries.versions,
            [store.version, store.group.read().version],
            "the table has changed since its keys were looked up"
        );
        assert!(store.changed_at <= Some(time), "a change at {time:?} follows one at {:?}", store.changed_at);
        store.changed_at = Some(time);
        let is_logged = self.0.pins.lock().precede(time);
        let logged_from = is_logged.then(|| store.log.begin(time));
        let ids = store.hold(&entries.keys, &entries.ids, writes);
        let gains = store.write(&ids, writes, rows, logged_from);

        let keys = entries.keys.gather(&Vec::from_iter(writes.iter().map(|write| write.key)));
        let is_long =
            too_long(&keys).is_some_and(|marks| marks.iter().zip(writes).any(|(&is, write)| is && write.is_put));
        let keys = keys.columns().to_vec();
        self.0.changed.lock().note(time, keys, gains, sizes.journal_weight.max(store.len / 2));
        self.upkeep(store, sizes.upkeep_steps + 2 * writes.len());
        self.review_size(store, is_long);
        ids.into_iter().map(|(id, _)| id).collect()
    }

    /// Applies `changes` at `time`. A key gets the row that is added under it, or loses its row if there are only
    /// retractions. It panics if a retraction is not of the row that its key has.
    pub(crate) fn insert(&self, time: CommitTime, changes: &Sorted) {
        let groups = self.0.format.groups(changes.clone());
        let diffs = groups.rows.diffs();
        let write = |key: usize| {
            let rows = groups.rows_of(key);
            let row = rows.clone().find(|&row| diffs[row] > 0).unwrap_or(rows.start);
            KeyWrite { key: key as u32, row: row as u32, is_put: diffs[row] >= 0 }
        };
        let writes = Vec::from_iter((0..groups.len()).map(write));
        let keys = groups.rows.project(groups.key.iter().copied());
        let keys = keys.gather(&Vec::from_iter(writes.iter().map(|write| write.row)));
        let columns = if diffs.iter().any(|&diff| diff < 0) { &self.0.columns[..] } else { &[] };
        let entries = self.entries_with(keys, None, columns, usize::MAX).expect("there is no limit");
        let same = RowOrder::by_columns(&groups.rows, &entries.old.rows, columns.iter().copied());
        let is_retracted = |&(held, &key): &(usize, &u32)| {
            groups.rows_of(key as usize).any(|row| diffs[row] < 0 && same.equal(row, held))
        };
        assert!(
            entries.old.groups.iter().enumerate().filter(is_retracted).count()
                == diffs.iter().filter(|&&diff| diff < 0).count(),
            "a retraction names a row that the key table does not hold"
        );
        self.write(time, &entries, &writes, &groups.rows);
    }

    /// Frees some of what readers have passed. Writes do so too, so this matters once they have stopped.
    pub(crate) fn tidy(&self) {
        let store = &mut *self.0.store.write();
        let steps = TIDY_FACTOR * self.0.sizes.upkeep_steps;
        store.group.write().tidy(steps);
        self.upkeep(store, steps);
    }

    /// Adds rows whose keys the table lacks, as if they had been there since before any reader or image.
    fn load(&self, time: CommitTime, Sorted { rows, .. }: Sorted) {
        if rows.is_empty() {
            return;
        }
        work::count(Work::RowsWritten, rows.len());
        let keys = rows.project(self.0.format.key.iter().copied());
        let writes = Vec::from_iter(rows.positions().map(|row| KeyWrite { key: row, row, is_put: true }));
        let store = &mut *self.0.store.write();
        store.changed_at = Some(time);
        let known_ids = store.group.read().search(&keys);
        let ids = store.hold(&keys, &known_ids, &writes);
        store.write(&ids, &writes, &rows, None);
        self.upkeep(store, 0);
        self.review_size(store, too_long(&keys).is_some());
    }

    fn review_size(&self, store: &TableStore, has_long_key: bool) {
        let is_unsuited = store.len > self.0.sizes.max_rows || has_long_key;
        self.0.is_outgrown.fetch_or(is_unsuited || self.0.charge.lock().is_excessive(), Relaxed);
    }

    fn entries_with(
        &self,
        keys: Chunk,
        ids: Option<Arc<[KeyId]>>,
        columns: &[usize],
        max_weight: usize,
    ) -> Option<TableEntries> {
        let store = self.0.store.read();
        let group = store.group.read();
        let ids = ids.unwrap_or_else(|| group.ids_of(&keys));
        let old = store.decode(&keys, store.read(&ids, CommitTime::END), columns, max_weight)?;
        Some(TableEntries { old, keys, ids, versions: [store.version, group.version] })
    }

    fn upkeep(&self, store: &mut TableStore, steps: usize) {
        let needed_from = store.review(&self.0.pins.lock());
        store.collect(needed_from, steps);
        let bytes = store.bytes() + self.0.changed.lock().bytes;
        self.0.charge.lock().set(bytes);
    }
}
