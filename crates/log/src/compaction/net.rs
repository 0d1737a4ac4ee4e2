//! Computes the net effect of a series of upserts and deletes: some earlier rows are removed, and then some rows are
//! added.
//!
//! Deleting what isn't there does nothing, so in a multiset the changes to a row can't simply be summed. They remove as
//! many earlier copies as their running sum ever falls below zero, and then add as many as it has risen since. For
//! example, the changes +1, -1, -1, +1 have the running sums 1, 0, -1, 0, so they remove one earlier copy and add one.

use std::io::Write;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use deltaflow_model::{Chunk, Diff, RowOrder, Table, ValueRef};
use serde::{Deserialize, Serialize};

use super::key_filter::{KeyFilter, WantedKeys};

/// The rows that a series of changes removes from a table, and those that it adds.
pub(super) struct NetChanges {
    /// The columns that say which row a change is about.
    identity: Vec<usize>,
    is_keyed: bool,
    changes: Chunk,
    /// The hashes of the rows to remove.
    pub wanted: WantedKeys,
    /// For each of those hashes, in their order: one of the changes to the row, and how many copies have yet to go.
    removals: Vec<(u32, AtomicI64)>,
    pub added: Chunk,
}

impl NetChanges {
    /// Nets `changes`, which are in order, with a diff of 1 for an upsert and -1 for a delete.
    pub(super) fn of(table: &Table, changes: &Chunk) -> Self {
        let identity = identity(table);
        let is_keyed = !table.key.is_empty();
        if !is_keyed && changes.diffs().iter().all(|&diff| diff > 0) {
            let wanted = WantedKeys::new(identity.clone(), Vec::new());
            return Self {
                identity,
                is_keyed,
                changes: changes.clone(),
                wanted,
                removals: Vec::new(),
                added: changes.clone(),
            };
        }
        // For each distinct row or key, find its last change, and count the copies to remove and to add.
        let (mut latest, groups) = changes.group(identity.iter().copied());
        let mut effects: Vec<(Diff, Diff)> = vec![(0, 0); latest.len()];
        for ((row, group), &diff) in changes.positions().zip(groups).zip(changes.diffs()) {
            let (removes, adds) = effects[group as usize];
            effects[group as usize] = match adds + diff {
                _ if is_keyed => (1, diff.max(0)),
                ..0 => (removes + 1, 0),
                adds => (removes, adds),
            };
            latest[group as usize] = row;
        }

        // The last change has the values to add.
        let copies = latest.iter().zip(&effects).flat_map(|(&row, &(_, adds))| std::iter::repeat_n(row, adds as usize));
        let added = changes.gather(&copies.collect::<Vec<u32>>());
        let added = added.with_diffs(vec![1; added.len()]);
        // Sort the removals by hash, so that earlier rows can be looked up among them. A client can give all its keys
        // one hash, so ties are sorted by key.
        let order = RowOrder::by_columns(changes, changes, identity.iter().copied());
        let hashes = changes.hashes(identity.iter().copied());
        let wanted = latest.iter().zip(&effects).map(|(&row, &(removes, _))| (hashes[row as usize], row, removes));
        let mut wanted: Vec<_> = wanted.filter(|&(.., removes)| removes > 0).collect();
        wanted.sort_unstable_by(|this, that| {
            this.0.cmp(&that.0).then_with(|| order.compare(this.1 as usize, that.1 as usize))
        });
        let removals = wanted.iter().map(|&(_, change, copies)| (change, copies.into())).collect();
        let wanted = WantedKeys::new(identity.clone(), wanted.into_iter().map(|(hash, ..)| hash).collect());
        Self { identity, is_keyed, changes: changes.clone(), wanted, removals, added }
    }

    /// The deletes that have yet to remove a row. Followed by the added rows, they have the effect that the changes still have.
    pub(super) fn unused_deletes(&self) -> Chunk {
        let deletes = self.removals.iter().filter(|(row, _)| !self.is_keyed || self.changes.diffs()[*row as usize] < 0);
        let copies = deletes.flat_map(|(row, left)| std::iter::repeat_n(*row, left.load(Relaxed).max(0) as usize));
        let rows = self.changes.gather(&Vec::from_iter(copies));
        rows.with_diffs(vec![1; rows.len()])
    }

    /// The filter of the keys of some earlier `rows`.
    pub(super) fn filter_of(&self, rows: &Chunk) -> KeyFilter {
        KeyFilter::new(self.identity.clone(), rows.hashes(self.identity.iter().copied()))
    }

    /// Returns the earlier `rows` that the changes do not remove. Each removal is used only once, even across calls
    /// from several threads.
    pub(super) fn remove_from(&self, rows: &Chunk) -> Chunk {
        let hashes = rows.hashes(self.identity.iter().copied());
        let order = RowOrder::by_columns(&self.changes, rows, self.identity.iter().copied());
        rows.filter(|row| {
            let candidates = &self.removals[self.wanted.positions_of(hashes[row], 0)];
            let found = candidates.binary_search_by(|(change, _)| order.compare(*change as usize, row));
            !found.is_ok_and(|at| candidates[at].1.fetch_sub(1, Relaxed) > 0)
        })
    }
}

/// The smallest and largest key prefix among some rows. Where keys are assigned in order, this lets compaction skip
/// nearly every file.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct KeySpan {
    pub min: Prefix,
    pub max: Prefix,
}

/// The first bytes of a key. It is long enough to reach the digits that change in `shipment-eu-west-000001234567`.
pub(super) type Prefix = [u8; 32];

impl KeySpan {
    pub(super) const EMPTY: Self = Self { min: [u8::MAX; _], max: [0; _] };

    pub(super) fn of(table: &Table, rows: &Chunk) -> Self {
        Self::around(table, rows, |_| true)
    }

    /// The keys of the earlier rows that these changes may remove.
    pub(super) fn hit_by(table: &Table, changes: &Chunk) -> Self {
        Self::around(table, changes, |diff| diff < 0 || !table.key.is_empty())
    }

    pub(super) fn union(self, other: Self) -> Self {
        Self { min: self.min.min(other.min), max: self.max.max(other.max) }
    }

    pub(super) fn overlaps(self, other: Self) -> bool {
        self.min.max(other.min) <= self.max.min(other.max)
    }

    fn around(table: &Table, rows: &Chunk, counts: impl Fn(Diff) -> bool) -> Self {
        if table.only_grows() {
            return Self::EMPTY;
        }
        let keys = prefixes(table, rows).zip(rows.diffs()).filter(|&(_, &diff)| counts(diff)).map(|(key, _)| key);
        keys.fold(Self::EMPTY, |span, key| span.union(Self { min: key, max: key }))
    }
}

/// The prefix of each row's key.
pub(super) fn prefixes(table: &Table, rows: &Chunk) -> impl Iterator<Item = Prefix> {
    // The rows may lack columns that the table has gained. Those are null, and so add nothing to a prefix.
    let identity = Vec::from_iter(identity(table).into_iter().filter(|&column| column < rows.width()));
    (0..rows.len()).map(move |row| prefix(identity.iter().map(|&column| rows.column(column).get(row))))
}

fn identity(table: &Table) -> Vec<usize> {
    if table.key.is_empty() { (0..table.fields.len()).collect() } else { table.key.clone() }
}

/// The prefix of a key. Correctness needs only that equal keys have equal prefixes. Prefixes mostly sort like their
/// keys too, which keeps spans narrow.
fn prefix<'a>(key: impl Iterator<Item = ValueRef<'a>>) -> Prefix {
    let mut prefix = Prefix::default();
    let mut room = &mut prefix[..];
    for value in key {
        // What doesn't fit is left out.
        match value {
            ValueRef::Word(word) => room.write_all(&(word ^ i64::MIN).to_be_bytes()).ok(),
            ValueRef::Bytes(bytes) => room.write_all(bytes).ok(),
            ValueRef::Null => None,
        };
    }
    prefix
}

#[cfg(test)]
mod tests {
    use deltaflow_model::{Field, TableId, Type};

    use super::*;

    /// To compare each of these rows with every change would take many minutes.
    #[test]
    fn keys_that_were_chosen_to_collide_are_removed_without_comparing_all_pairs() {
        // The second column is XORed into the hash of the first, so it can cancel that hash.
        let colliding = |firsts: Vec<i64>| {
            let diffs = vec![1; firsts.len()];
            let firsts = Chunk::new(vec![firsts.into()], diffs);
            let seconds = Vec::from_iter(firsts.hashes([0]).into_iter().map(|hash| hash as i64));
            firsts.with_columns(vec![firsts.column(0).clone(), seconds.into()])
        };
        let fields = ["a", "b"].map(|name| Field { name: name.into(), ty: Type::Int8, nullable: false });
        let table = Table { key: vec![0, 1], ..Table::new(TableId(0), "t", fields.into()) };
        let changes = NetChanges::of(&table, &colliding((0..800_000).step_by(2).collect()));
        let kept = changes.remove_from(&colliding((0..800_000).collect()));
        assert!(kept == colliding((1..800_000).step_by(2).collect()));
    }
}
