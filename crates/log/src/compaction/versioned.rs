//! Applies changes to the files of a table with a version column.
//!
//! Which changes take effect depends on the versions that their keys hold, so the files are read first and the outcome
//! is known afterwards. Whatever is displaced leaves its file on the way.
//!
//! Invariant: the files hold one row or tombstone for each key, the same that the workers hold.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};

use deltaflow_model::{Chunk, RowOrder, Table, VersionVerdict, Versioning};

use super::key_filter::WantedKeys;

/// Some changes in order, among which deletes are tombstones, and the versions that their keys have been found to hold.
pub(super) struct VersionedChanges {
    versioning: Versioning,
    key: Vec<usize>,
    changes: Chunk,
    /// The number of each change's key.
    keys: Vec<u32>,
    /// The hashes of the keys.
    pub wanted: WantedKeys,
    /// One change of each key, in the order of those hashes.
    by_hash: Vec<u32>,
    /// For each key, the highest version that the changes displace.
    reach: Vec<i64>,
    /// For each key, the highest version that has been found, and whether any has.
    held: Vec<(AtomicI64, AtomicBool)>,
}

impl VersionedChanges {
    pub(super) fn of(table: &Table, changes: Chunk) -> Self {
        let versioning = table.versioning.expect("the table has a version column");
        let key = table.key.clone();
        let (mut by_hash, keys) = changes.group(key.iter().copied());
        let reach = versioning.reach(&changes, &keys, by_hash.len());
        let held = by_hash.iter().map(|_| (Versioning::NONE.into(), false.into())).collect();
        // A client can give all its keys one hash, so ties are sorted by key.
        let hashes = changes.hashes(key.iter().copied());
        let order = RowOrder::by_columns(&changes, &changes, key.iter().copied());
        by_hash.sort_unstable_by(|&this, &that| {
            let [this, that] = [this, that].map(|row| row as usize);
            hashes[this].cmp(&hashes[that]).then_with(|| order.compare(this, that))
        });
        let wanted = WantedKeys::new(key.clone(), by_hash.iter().map(|&row| hashes[row as usize]).collect());
        Self { versioning, key, changes, keys, wanted, by_hash, reach, held }
    }

    /// Notes the versions of some earlier `rows`, which may be changes too. For each that is displaced, returns its key.
    pub(super) fn meet(&self, rows: &Chunk) -> Vec<Option<u32>> {
        let hashes = rows.hashes(self.key.iter().copied());
        let order = RowOrder::by_columns(&self.changes, rows, self.key.iter().copied());
        let meet = |row: usize| {
            let candidates = &self.by_hash[self.wanted.positions_of(hashes[row], 0)];
            let at = candidates.binary_search_by(|&change| order.compare(change as usize, row)).ok()?;
            let key = self.keys[candidates[at] as usize];
            let version = self.versioning.of(rows, row)?;
            let (held, is_found) = &self.held[key as usize];
            held.fetch_max(version, Relaxed);
            is_found.store(true, Relaxed);
            (version <= self.reach[key as usize]).then_some(key)
        };
        (0..rows.len()).map(meet).collect()
    }

    /// Meets the earlier `rows`, and returns those that stay.
    pub(super) fn remove_from(&self, rows: &Chunk) -> Chunk {
        let displaced = self.meet(rows);
        rows.filter(|row| displaced[row].is_none())
    }

    /// The rows and tombstones that take effect. Call it once all earlier rows have been met.
    pub(super) fn added(&self) -> Chunk {
        self.outcome(|_| true)
    }

    /// One change to each key that loses what it holds. Call it once all earlier rows have been met.
    pub(super) fn displacing(&self) -> Chunk {
        let key = |&row: &u32| self.keys[row as usize] as usize;
        let rows = self.by_hash.iter().filter(|row| self.held[key(row)].0.load(Relaxed) <= self.reach[key(row)]);
        self.changes.gather(&Vec::from_iter(rows.copied()))
    }

    /// Meets the earlier `rows`, and returns what their keys hold after the changes, unless they all keep what they have.
    pub(super) fn apply_to(&self, rows: &Chunk) -> Option<Chunk> {
        let displaced = self.meet(rows);
        let mut is_displaced = vec![false; self.held.len()];
        displaced.iter().flatten().for_each(|&key| is_displaced[key as usize] = true);
        let applied =
            Chunk::concat(&[rows.filter(|row| displaced[row].is_none()), self.outcome(|key| is_displaced[key])]);
        // Changes that meet their own outcome again must not use up room.
        (is_displaced.contains(&true) && applied.sort(&[]) != rows.sort(&[])).then_some(applied)
    }

    /// What the changes give to the keys that no earlier row has.
    pub(super) fn of_new_keys(&self) -> Chunk {
        self.outcome(|key| !self.held[key].1.load(Relaxed))
    }

    fn outcome(&self, is_wanted: impl Fn(usize) -> bool) -> Chunk {
        let held = self.held.iter().map(|(version, _)| version.load(Relaxed)).collect();
        let verdicts = self.versioning.judge(&self.changes, &self.keys, held).into_iter().enumerate();
        let verdicts = Vec::from_iter(verdicts.filter(|&(key, _)| is_wanted(key)).map(|(_, verdict)| verdict));
        let taken = |verdict: &_| if let VersionVerdict::Take(row) = *verdict { Some(row) } else { None };
        let taken = self.changes.gather(&Vec::from_iter(verdicts.iter().filter_map(taken)));
        Chunk::concat(&[taken, self.versioning.buried(&self.changes, &verdicts)])
    }
}
