//! A slow and obvious model of what tables hold after some writes, against which tests check the log. It also
//! follows the few rows that a purge may have removed.

use std::collections::BTreeMap;

use deltaflow_catalog::{Catalog, Purge};
use deltaflow_model::{Chunk, Op, Result, Table, TableId, Value, ValueRef, Versioning};
use itertools::Itertools;

use crate::{Base, Position, Write};

type Row = Vec<Value>;

/// The rows of every table, in memory.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PlainTables {
    /// Each row and its number of copies, by its table and its key. Without a key, the whole row is the key.
    rows: BTreeMap<(TableId, Row), (Row, usize)>,
}

impl PlainTables {
    /// Reads all the rows of a base, except those that have expired.
    pub async fn load(base: &mut Base) -> Result<Self> {
        let mut tables = Self::default();
        while let Some(write) = base.next().await? {
            tables.apply(&write, &base.position.catalog);
        }
        Ok(tables.at(&base.position))
    }

    /// The number of rows in all the tables, counting copies.
    pub fn rows(&self) -> usize {
        self.rows.values().map(|(_, copies)| copies).sum()
    }

    /// Applies a write to a table of this `catalog`.
    pub fn apply(&mut self, (id, op, rows): &Write, catalog: &Catalog) {
        self.apply_to(catalog.table(*id).expect("rows are admitted only to tables that exist"), *op, rows);
    }

    /// The rows and the tombstones of a `table`, with their numbers of copies.
    pub(crate) fn rows_of(&self, table: &Table) -> Chunk {
        let held = self.rows.iter().filter(|((id, _), _)| *id == table.id);
        let widened = |row: &Row| Vec::from_iter(row.iter().cloned().pad_using(table.fields.len(), |_| Value::Null));
        Chunk::from_rows(&table.layouts(), held.map(|(_, (row, copies))| (widened(row), *copies as i64)))
    }

    pub(crate) fn apply_to(&mut self, table: &Table, op: Op, rows: &Chunk) {
        let Table { id, key, .. } = table;
        assert_eq!(rows.layouts(), table.layouts());
        for mut row in (0..rows.len()).map(|row| rows.row(row).map(ValueRef::to_value).collect::<Row>()) {
            let mut op = op;
            // A delete from a table with a version column is kept as a row with a mark.
            if let Some(Versioning { column, mark }) = table.versioning {
                let held = self.rows.get(&(*id, key.iter().map(|&column| row[column].clone()).collect()));
                let held = held.map_or(Value::Null, |(held, _)| held[column].clone());
                if row[column] == Value::Null {
                    row[column] = held.clone();
                }
                if row[column] == Value::Null || held != Value::Null && row[column] < held {
                    continue;
                } else if std::mem::replace(&mut op, Op::Upsert) == Op::Delete {
                    row[mark] = Value::Word(1);
                }
            }
            // Drop trailing nulls, so that a row stays the same when its table gains a column.
            while row.pop_if(|last| *last == Value::Null).is_some() {}
            let identity =
                if key.is_empty() { row.clone() } else { key.iter().map(|&column| row[column].clone()).collect() };
            let before = self.rows.remove(&(*id, identity.clone())).map_or(0, |(_, copies)| copies);
            let copies = match op {
                Op::Upsert if key.is_empty() => before + 1,
                Op::Upsert => 1,
                Op::Delete => before.saturating_sub(1),
            };
            if copies > 0 {
                self.rows.insert((*id, identity), (row, copies));
            }
        }
    }

    /// Removes the rows that a purge does.
    pub fn purge(&mut self, purge: &Purge) {
        let layouts = purge.table.layouts();
        self.rows.retain(|(id, _), (row, _)| {
            let values = Vec::from_iter(row.iter().cloned().chain(std::iter::repeat(Value::Null)).take(layouts.len()));
            *id != purge.table.id || purge.find_in(&Chunk::from_rows(&layouts, [(values, 1)])).is_empty()
        });
    }

    /// A copy without the rows that have expired by `position`, or whose table has been dropped.
    pub fn at(&self, position: &Position) -> Self {
        let mut rows = self.rows.clone();
        rows.retain(|(id, _), (row, _)| {
            position.catalog.table(*id).is_some_and(|table| {
                let expired = table.event_time.zip(table.expired_through(position.time));
                expired.is_none_or(|(column, through)| row[column] > Value::Word(through.0))
            })
        });
        Self { rows }
    }
}
