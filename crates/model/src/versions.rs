//! Decides which row a key keeps in a table with a `version_column`.
//!
//! A delete is remembered as a *tombstone*: a stored row that has the key, the version and a mark in a hidden column, and
//! nulls elsewhere. So whatever copies, saves or expires rows does the same for deletes, and only readers leave them out.
//!
//! Invariant: a key's version is the highest that it has been sent, and a change takes effect unless its own is lower.
//! The workers, the compactor, backups and transactions all ask [`Versioning::judge`]. See `journal/versioned-rows.md`.

use serde::{Deserialize, Serialize};

use crate::{Chunk, Column, Field, Op, Table, ValueRef};

/// The two columns by which a table orders the changes to a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Versioning {
    /// The version, which is an integer, a date or a timestamp. It is null only in a delete that is yet to be applied.
    pub column: usize,
    /// The hidden boolean column. It is null in a row, and true in a tombstone.
    pub mark: usize,
}

/// What some changes do to one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VersionVerdict {
    /// The key keeps what it has.
    Keep,
    /// The key is left with nothing, not even a tombstone.
    Forget,
    /// The key gets the row or tombstone at this position.
    Take(u32),
    /// The key gets a tombstone with this version, since the delete at this position has none of its own.
    Bury(u32, i64),
}

impl Versioning {
    /// The name of the hidden column. Only the condition of a `PURGE` can mention it.
    pub const MARK_NAME: &str = "_deleted";
    /// The version of a key that has neither a row nor a tombstone. No change is lower.
    pub const NONE: i64 = i64::MIN;

    /// Judges `changes`, which are in order, and whose `keys` are positions in `held`, the versions that they find.
    ///
    /// A negative diff takes a stored row back, as a purge does, and is not a delete that a client has sent.
    ///
    /// For example, a key with version 5 passes over a row of version 4, takes one of version 5, and then gets a tombstone
    /// of version 5 from a delete without a version.
    pub fn judge(self, changes: &Chunk, keys: &[u32], mut held: Vec<i64>) -> Vec<VersionVerdict> {
        let mut verdicts = vec![VersionVerdict::Keep; held.len()];
        for (row, &key) in changes.positions().zip(keys) {
            let key = key as usize;
            (verdicts[key], held[key]) = match self.of(changes, row as usize) {
                _ if changes.diffs()[row as usize] < 0 => (VersionVerdict::Forget, Self::NONE),
                None if held[key] == Self::NONE => (VersionVerdict::Forget, Self::NONE),
                None => (VersionVerdict::Bury(row, held[key]), held[key]),
                Some(version) if version >= held[key] => (VersionVerdict::Take(row), version),
                Some(_) => continue,
            };
        }
        verdicts
    }

    /// For each of `count` keys, the highest version that the `changes` displace. At any higher one, their verdict is
    /// [`VersionVerdict::Keep`]. No diff may be negative.
    pub fn reach(self, changes: &Chunk, keys: &[u32], count: usize) -> Vec<i64> {
        let mut reach = vec![Self::NONE; count];
        for (row, &key) in keys.iter().enumerate() {
            reach[key as usize] = reach[key as usize].max(self.of(changes, row).unwrap_or(i64::MAX));
        }
        reach
    }

    /// The version of one of the `rows`.
    pub fn of(self, rows: &Chunk, row: usize) -> Option<i64> {
        let column = rows.column(self.column);
        (!column.is_null(row)).then(|| column.words()[row])
    }

    /// The tombstones that those `verdicts` on `changes` call for which are [`VersionVerdict::Bury`].
    pub fn buried(self, changes: &Chunk, verdicts: &[VersionVerdict]) -> Chunk {
        let buried = |verdict: &_| if let VersionVerdict::Bury(row, it) = *verdict { Some((row, it)) } else { None };
        let (rows, versions): (Vec<u32>, Vec<i64>) = verdicts.iter().filter_map(buried).unzip();
        let deletes = changes.gather(&rows);
        let mut columns = deletes.columns().to_vec();
        columns[self.column] = versions.into();
        deletes.with_columns(columns)
    }
}

impl Table {
    /// Whether users know of this column.
    pub fn is_visible(&self, column: usize) -> bool {
        self.versioning.is_none_or(|versioning| versioning.mark != column)
    }

    /// The positions of the columns that users know of.
    pub fn visible_columns(&self) -> impl Iterator<Item = usize> {
        (0..self.fields.len()).filter(|&column| self.is_visible(column))
    }

    /// The columns that users know of.
    pub fn visible_fields(&self) -> Vec<Field> {
        self.visible_columns().map(|column| self.fields[column].clone()).collect()
    }

    /// Whether a delete may have a value in this column.
    pub fn is_part_of_delete(&self, column: usize) -> bool {
        self.key.is_empty() || self.key.contains(&column) || self.versioning.is_some_and(|it| it.column == column)
    }

    /// The changes that a batch of the log stands for. A delete has a negative diff, or else is a tombstone.
    pub fn changes_of(&self, op: Op, rows: Chunk) -> Chunk {
        if op == Op::Delete { self.with_tombstones(rows.negate()) } else { rows }
    }

    /// If the table has a version column, turns those of the `changes` that have a negative diff into tombstones.
    pub fn with_tombstones(&self, changes: Chunk) -> Chunk {
        let Some(versioning) = self.versioning else { return changes };
        let column = |(at, column): (usize, &Column)| {
            let in_tombstone = if at == versioning.mark { ValueRef::Word(1) } else { ValueRef::Null };
            let values =
                column.iter().zip(changes.diffs()).map(|(value, &diff)| if diff < 0 { in_tombstone } else { value });
            if self.is_part_of_delete(at) { column.clone() } else { Column::from_values(column.layout(), values) }
        };
        Chunk::new(changes.columns().iter().enumerate().map(column).collect(), vec![1; changes.len()])
    }

    /// The `rows` that are not tombstones.
    pub fn without_tombstones(&self, rows: &Chunk) -> Chunk {
        match self.versioning.filter(|_| !rows.is_empty()) {
            Some(versioning) => rows.filter(|row| rows.column(versioning.mark).is_null(row)),
            None => rows.clone(),
        }
    }
}
