//! The rows that a transaction has added to tables and removed from them.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltaflow_catalog::{Catalog, Item};
use deltaflow_codec::decode::{MAX_BYTES, variable_bytes};
use deltaflow_log::Write;
use deltaflow_model::{Chunk, Code, Column, Error, Op, Result, Table, ValueRef};
use deltaflow_scalar::rules;

use crate::budget::Allowance;

const MAX_ROWS: usize = 1_000_000;

/// The uncommitted row changes of one transaction, within the limits on its size.
pub(super) struct TransactionChanges {
    /// The changes by table name, since an uncommitted table's id may still change.
    tables: BTreeMap<String, Pending>,
    rows: usize,
    allowance: Allowance,
}

struct Pending {
    table: Arc<Table>,
    /// The changes, in the order of their statements. A negative diff is a delete.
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

    /// Adds one statement's changes, after checking them against the table's rules and the transaction's limits.
    pub(super) fn add(&mut self, table: Arc<Table>, changes: &Chunk) -> Result<()> {
        let mut bytes = 0_usize;
        for (row, &diff) in changes.diffs().iter().enumerate() {
            let row_bytes = changes.row(row).map(variable_bytes).sum::<usize>();
            if diff > 0 && row_bytes > table.max_row_bytes {
                return Err(table.row_too_large());
            }
            let copies = diff.unsigned_abs() as usize;
            let size = row_bytes + changes.width() * size_of::<i64>();
            self.rows = self.rows.saturating_add(copies);
            bytes = bytes.saturating_add(size.saturating_mul(copies));
        }
        if self.rows > MAX_ROWS || bytes > MAX_BYTES - self.allowance.bytes() {
            return Err(too_large());
        }
        self.allowance.grow(bytes)?;
        refuse_nulls(&table, changes)?;
        if !table.checks.is_empty() {
            let added = changes.filter(|row| changes.diffs()[row] > 0);
            rules::violations(&table, &added).into_iter().next().map_or(Ok(()), |(_, error)| Err(error))?;
        }
        if !changes.is_empty() {
            let pending = self.tables.entry(table.name.clone()).or_insert(Pending { table, chunks: Vec::new() });
            pending.chunks.push(changes.clone());
        }
        Ok(())
    }

    pub(super) fn forget(&mut self, table: &str) {
        self.tables.remove(table);
    }

    pub(super) fn rename(&mut self, from: &str, to: &str) {
        if let Some(mut pending) = self.tables.remove(from) {
            Arc::make_mut(&mut pending.table).name = to.into();
            self.tables.insert(to.into(), pending);
        }
    }

    /// Finds each table again in a later catalog.
    pub(super) fn follow(&mut self, catalog: &Catalog) -> Result<()> {
        for pending in self.tables.values_mut() {
            pending.table = find_again(&pending.table, catalog)?;
        }
        Ok(())
    }

    /// Returns the net changes to a table: the last change to each key or, if the table has no key, the sum of each
    /// row's diffs.
    ///
    /// For example, with the key `id`, the changes `+(1, a), -(1, a), +(1, b), -(2, c)` come to `+(1, b), -(2, c)`.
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

    /// Returns the net changes as writes to the log, with each table's deletes before its upserts.
    pub(super) fn writes(&self) -> Vec<Write> {
        let mut writes = Vec::new();
        for (name, Pending { table, .. }) in &self.tables {
            let net = self.net(name).expect("it is one of ours");
            writes.push((table.id, Op::Delete, as_deletes(table, &net.negate().listed())));
            writes.push((table.id, Op::Upsert, net.listed()));
        }
        writes.retain(|(.., rows)| !rows.is_empty());
        writes
    }
}

pub(crate) fn too_large() -> Error {
    let message = format!("a transaction may change at most {MAX_ROWS} rows and {} MiB", MAX_BYTES >> 20);
    Error::new(Code::TooLarge, message).with_hint("Commit more often, or send a large file with `deltaflow load`.")
}

/// Finds the same table in a later catalog, where it may have more columns or other limits, and its enums more labels. Rows that were
/// checked against `table` are valid for the result.
pub(super) fn find_again(table: &Table, catalog: &Catalog) -> Result<Arc<Table>> {
    let old = table.storage();
    let is_same = |later: &&Arc<Table>| {
        let new = later.storage();
        let has_labels =
            table.fields.iter().zip(&later.fields).all(|(old, new)| match (old.ty.enum_type(), new.ty.enum_type()) {
                (Some(these), Some(those)) => {
                    these.is_part_of(those) && old.ty.element().is_some() == new.ty.element().is_some()
                }
                (these, those) => these == those,
            });
        // Another table may have taken the name, and rows would go into its columns by position.
        let has_names = table.fields.iter().zip(&later.fields).all(|(old, new)| old.name == new.name);
        let Table { id, fields, partition_by, precisions, event_time, retention, revision, .. } = new.clone();
        has_labels
            && (has_names || later.id == table.id)
            && later
                .checks
                .iter()
                .all(|(name, check)| table.checks.get(name).is_some_and(|known| known.sql == check.sql))
            && fields.starts_with(&old.fields)
            && new == Table { id, fields, partition_by, precisions, event_time, retention, revision, ..old.clone() }
    };
    catalog.get(&table.name).and_then(Item::as_table).filter(is_same).cloned().ok_or_else(|| {
        Error::new(
            Code::UndefinedTable,
            format!("table \"{}\" was dropped or redefined during this transaction", table.name),
        )
    })
}

/// Sets every column outside the key to null, if the table has a key. Such a delete has no event time, and so cannot be
/// refused as late.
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
    let column = &field.name;
    let table = &table.name;
    let message = format!("null value in column \"{column}\" of relation \"{table}\" violates not-null constraint");
    Err(Error::new(Code::NotNull, message))
}
