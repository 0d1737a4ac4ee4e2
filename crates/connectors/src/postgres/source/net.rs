//! Reduces the changes that some transactions make to one table to their net effect. This module does no I/O.
//!
//! Invariant: emptying the table if it was truncated, then applying the deletes, and then the upserts, has the effect
//! of the changes in their order.

use foldhash::HashMap;
use itertools::Itertools;

use deltaflow_model::Result;

use super::pgoutput::UpstreamChange;
use super::rows::{SourceWrites, TargetTable, Tuple, TupleValue};
use super::slot::Lsn;

/// The net changes to one table.
#[derive(Default)]
pub(super) struct NetRowChanges {
    /// Whether all the rows that the table has now must go.
    pub is_truncated: bool,
    /// For a table with a key, the last row of each key, or `None` if that row was deleted.
    by_key: HashMap<Vec<TupleValue>, Option<NetRow>>,
    /// For a table with a key, the keys among those that PostgreSQL had before the first change.
    pub former_keys: Vec<Vec<TupleValue>>,
    /// For a table without a key, how many copies each row gains or loses, and the LSN of its last change.
    copies: HashMap<Tuple, (i64, Lsn)>,
}

/// The last version of a row.
pub(super) struct NetRow {
    pub values: Tuple,
    /// If some values are [`TupleValue::Unchanged`], the key of the row in the table that has them.
    pub base_key: Option<Vec<TupleValue>>,
    lsn: Lsn,
}

impl NetRowChanges {
    /// Adds the next change, which is part of the transaction that ends at `lsn`.
    ///
    /// For example, take a table `(id, body)` that holds `(1, long)`. The update `(1, _) → (2, unchanged)` gives a
    /// delete of key 1, and the row `(2, unchanged)` with base key 1. A further update `(2, _) → (3, unchanged)` gives
    /// a delete of key 2, and the row `(3, unchanged)`, still with base key 1.
    pub(super) fn add(&mut self, target: &TargetTable, change: &UpstreamChange, lsn: Lsn) {
        let UpstreamChange::Row { old, new, is_insert } = change else {
            *self = Self { is_truncated: true, ..Self::default() };
            return;
        };
        let key_columns = &target.table.key;

        // Take what the update left out from the old row, which has it if the replica identity is full or it is in the
        // key.
        let mut new = new.clone();
        if let (Some(old), Some(new)) = (old, &mut new) {
            fill_unchanged(new, old);
        }
        if key_columns.is_empty() {
            for (tuple, diff) in old.iter().map(|old| (old.clone(), -1)).chain(new.map(|new| (new, 1))) {
                let entry = self.copies.entry(tuple).or_default();
                *entry = (entry.0 + diff, lsn);
            }
            return;
        }

        // Remove the old version of the row.
        let key = |tuple: &Tuple| Vec::from_iter(key_columns.iter().map(|&column| tuple[column].clone()));
        let Some(old_key) = old.as_ref().or(new.as_ref()).map(key) else { return };
        let earlier = self.by_key.insert(old_key.clone(), None);
        if earlier.is_none() && !is_insert {
            self.former_keys.push(old_key.clone());
        }
        let Some(mut values) = new else { return };

        // Take what is still missing from an earlier change to the row, or note where the table has it.
        let base_key = match earlier {
            _ if !values.contains(&TupleValue::Unchanged) => None,
            Some(Some(earlier)) => {
                fill_unchanged(&mut values, &earlier.values);
                earlier.base_key.filter(|_| values.contains(&TupleValue::Unchanged))
            }
            Some(None) => None,
            None => Some(old_key),
        };
        self.by_key.insert(key(&values), Some(NetRow { values, base_key, lsn }));
    }

    /// The rows that need values from the table.
    pub(super) fn incomplete_rows(&mut self) -> impl Iterator<Item = &mut NetRow> {
        self.by_key.values_mut().flatten().filter(|row| row.base_key.is_some())
    }

    /// For a table without a key, each copy of a row that is removed.
    pub(super) fn removed_copies(&self) -> impl Iterator<Item = &Tuple> {
        self.copies.iter().flat_map(|(tuple, &(copies, _))| (copies..0).map(move |_| tuple))
    }

    /// Whether the row of `key` has changed.
    pub(super) fn has_changed(&self, key: &[TupleValue]) -> bool {
        self.is_truncated || self.by_key.contains_key(key)
    }

    /// The keys of the rows that fit `target`, as far as can be told while they lack some unchanged values, each with
    /// the columns of those values.
    pub(super) fn keys_that_only_lack_values(&self, target: &TargetTable) -> HashMap<Vec<TupleValue>, Vec<usize>> {
        let only_lacks = |row: &NetRow| row.values.contains(&TupleValue::Unchanged) && target.may_fit(&row.values);
        let left_out = |row: &NetRow| row.values.iter().positions(|value| *value == TupleValue::Unchanged).collect();
        let rows = self.by_key.iter().filter_map(|(key, row)| Some((key, row.as_ref()?)));
        rows.filter(|(_, row)| only_lacks(row)).map(|(key, row)| (key.clone(), left_out(row))).collect()
    }

    /// Adds the deletes and the upserts to `writes`.
    pub(super) fn write(&self, target: &TargetTable, writes: &mut SourceWrites) -> Result<()> {
        let as_delete = |key: &Vec<TupleValue>| {
            let mut tuple = vec![TupleValue::Null; target.table.fields.len()];
            target.table.key.iter().zip(key).for_each(|(&column, value)| tuple[column] = value.clone());
            tuple
        };
        let deleted_keys =
            Vec::from_iter(self.by_key.iter().filter(|(_, row)| row.is_none()).map(|(key, _)| as_delete(key)));
        let deletes = Vec::from_iter(deleted_keys.iter().chain(self.removed_copies()));
        let mut upserts = Vec::from_iter(self.by_key.values().flatten().map(|row| (&row.values, row.lsn)));
        for (tuple, &(copies, lsn)) in &self.copies {
            upserts.extend((0..copies).map(|_| (tuple, lsn)));
        }
        writes.delete(target, &deletes)?;
        writes.upsert(target, &upserts)
    }
}

/// Replaces each unchanged value of `new` by the value in `old`. PostgreSQL never leaves out a null, so a null in `old`
/// only means that `old` lacks the value too.
pub(super) fn fill_unchanged(new: &mut Tuple, old: &Tuple) {
    for (new, old) in new.iter_mut().zip(old) {
        if *new == TupleValue::Unchanged && *old != TupleValue::Null {
            *new = old.clone();
        }
    }
}
