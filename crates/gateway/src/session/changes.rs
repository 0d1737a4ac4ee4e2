//! The rows that a transaction has added to tables and removed from them.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltaflow_catalog::{Catalog, Item};
use deltaflow_codec::decode::{MAX_BYTES, variable_bytes};
use deltaflow_log::Write;
use deltaflow_model::{Chunk, Code, Column, Error, Op, Result, Table, ValueRef};

use crate::budget::Allowance;

const MAX_ROWS: usize = 1_000_000;

pub(super) struct TransactionChanges {
    /// By name, since a table that is not yet committed may still be given another id.
    tables: BTreeMap<String, Pending>,
    rows: usize,
    allowance: Allowance,
}

struct Pending {
    table: Arc<Table>,
    /// In the order of their statements. A negative diff deletes.
    chunks: Vec<Chunk>,
}

impl TransactionChanges {
    pub(super) fn new(allowance: Allowance) -> Self {
        Self { tables: BTreeMap::new(), rows: 0, allowance }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.tables.is_empty()
    }

    pub(super) fn touches(&self, table: &str) -> bool {
        self.tables.contains_key(table)
    }

    pub(super) fn add(&mut self, table: Arc<Table>, changes: &Chunk) -> Result<()> {
        let mut bytes = 0_usize;
        for (row, &diff) in changes.diffs().iter().enumerate() {
            let row_bytes = changes.row(row).map(variable_bytes).sum::<usize>();
            if diff > 0 && row_bytes > table.max_row_bytes {
                return Err(table.row_too_large());
            }
            let copies = diff.unsigned_abs() as usize;
            let size = row_bytes + changes.width() * size_of::<i64>();
            (self.rows, bytes) = (self.rows.saturating_add(copies), bytes.saturating_add(size.saturating_mul(copies)));
        }
        if self.rows > MAX_ROWS || bytes > MAX_BYTES - self.allowance.bytes() {
            return Err(too_large());
        }
        self.allowance.grow(bytes)?;
        refuse_nulls(&table, changes)?;
        if !changes.is_empty() {
            let pending = self.tables.entry(table.name.clone()).or_insert(Pending { table, chunks: Vec::new() });
            pending.chunks.push(changes.clone());
        }
        Ok(())
    }

    pub(super) fn forget(&mut self, table: &str) {
        self.tables.remove(table);
    }

    /// Finds each table again in a later catalog.
    pub(super) fn follow(&mut self, catalog: &Catalog) -> Result<()> {
        for pending in self.tables.values_mut() {
            pending.table = find_again(&pending.table, catalog)?;
        }
        Ok(())
    }

    /// What they come to for a table: the last word on each key, or without one, the net copies of each row.
    pub(super) fn net(&self, table: &str) -> Option<Chunk> {
        let Pending { table, chunks } = self.tables.get(table)?;
        let all = Chunk::concat(&Vec::from_iter(chunks.iter().map(|rows| table.fit(rows.clone()))));
        if table.key.is_empty() {
            return Some(all.consolidate());
        }
        let (mut lasts, keys) = all.group(table.key.iter().copied());
        all.positions().zip(keys).for_each(|(row, key)| lasts[key as usize] = row);
        Some(all.gather(&lasts))
    }

    pub(super) fn writes(&self) -> Vec<Write> {
        let mut writes = Vec::new();
        for (name, Pending { table, .. }) in &self.tables {
            let net = self.net(name).expect("it is one of ours");
            writes.push((table.id, Op::Delete, as_deletes(table, &listed(&net.negate()))));
            writes.push((table.id, Op::Upsert, listed(&net)));
        }
        writes.retain(|(.., rows)| !rows.is_empty());
        writes
    }
}

pub(crate) fn too_large() -> Error {
    let message = format!("a transaction may change at most {MAX_ROWS} rows and {} MiB", MAX_BYTES >> 20);
    Error::new(Code::TooLarge, message).with_hint("Commit more often, or send a large file with `deltaflow load`.")
}

/// The same table in a later catalog, where it may have more columns.
pub(super) fn find_again(table: &Table, catalog: &Catalog) -> Result<Arc<Table>> {
    let is_same = |later: &&Arc<Table>| {
        let Table { id, fields, partition_by, .. } = Table::clone(later);
        fields.starts_with(&table.fields) && ***later == Table { id, fields, partition_by, ..table.clone() }
    };
    catalog.get(&table.name).and_then(Item::as_table).filter(is_same).cloned().ok_or_else(|| {
        Error::new(Code::UndefinedTable, format!("table \"{}\" was dropped during this transaction", table.name))
    })
}

/// Each copy of the rows that have a positive diff.
fn listed(rows: &Chunk) -> Chunk {
    let copies = |(row, &diff): (u32, &i64)| std::iter::repeat_n(row, diff.max(0) as usize);
    let listing: Vec<u32> = rows.positions().zip(rows.diffs()).flat_map(copies).collect();
    Chunk::new(rows.gather_columns(&listing), vec![1; listing.len()])
}

/// A delete by key has nothing else, and so can't be too late.
fn as_deletes(table: &Table, rows: &Chunk) -> Chunk {
    let column = |(index, column): (usize, &Column)| match table.key.is_empty() || table.key.contains(&index) {
        true => column.clone(),
        false => Column::repeat(column.layout(), ValueRef::Null, rows.len()),
    };
    rows.with_columns(rows.columns().iter().enumerate().map(column).collect())
}

fn refuse_nulls(table: &Table, rows: &Chunk) -> Result<()> {
    let has_null = |column: &Column| column.nulls().is_some_and(|nulls| nulls.contains(&true));
    let mut columns = table.fields.iter().zip(rows.columns());
    let Some((field, _)) = columns.find(|(field, column)| !field.nullable && has_null(column)) else {
        return Ok(());
    };
    let (column, table) = (&field.name, &table.name);
    let message = format!("null value in column \"{column}\" of relation \"{table}\" violates not-null constraint");
    Err(Error::new(Code::NotNull, message))
}
