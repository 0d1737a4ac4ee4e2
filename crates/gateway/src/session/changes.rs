//! The rows that a transaction has added to tables and removed from them.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltaflow_catalog::{Catalog, Item};
use deltaflow_cluster::RowSet;
use deltaflow_codec::decode::variable_bytes;
use deltaflow_log::Write;
use deltaflow_model::{Chunk, Code, Column, Error, Field, Op, Result, Table, ValueRef, VersionVerdict, Versioning};
use parking_lot::Mutex;

use super::trail::Trail;
use crate::budget::Allowance;
use crate::transaction_memory::{MAX_ROWS, TransactionAllowance, too_large};

/// One statement's rows may take this many times what a transaction may. For an `UPDATE` they are the new rows, the old
/// ones and those returned.
const MAX_FOUND_FACTOR: usize = 4;

/// The uncommitted row changes of one transaction, within the limits on its size.
#[derive(Clone)]
pub(super) struct TransactionChanges {
    /// The changes by table name, since an uncommitted table's id may still change.
    tables: BTreeMap<String, Pending>,
    /// For each table that has been created anew with a copy of its rows, the changes other than that copy. Only these
    /// arrive at the table, and so can be late.
    arrivals: BTreeMap<String, Trail<Chunk>>,
    rows: usize,
    bytes: usize,
    /// The size of the changes, as a part of all the gateway's input and of its uncommitted rows. The copies in
    /// savepoints share this, as they share the rows.
    charges: Arc<Mutex<(Allowance, TransactionAllowance)>>,
}

#[derive(Clone)]
struct Pending {
    table: Arc<Table>,
    /// The changes, in the order of their statements. A negative diff is a delete.
    chunks: Trail<Chunk>,
    /// Whether any of the changes could differ if the transaction ran again.
    is_computed: bool,
}

/// Where the rows of a change come from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RowOrigin {
    /// The client has listed them.
    Listed,
    /// A query has computed them.
    Computed,
}

impl TransactionChanges {
    pub(super) fn new(allowance: Allowance, room: TransactionAllowance) -> Self {
        let charges = Arc::new(Mutex::new((allowance, room)));
        Self { tables: BTreeMap::new(), arrivals: BTreeMap::new(), rows: 0, bytes: 0, charges }
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Gives back the memory of the changes that were made after this copy, and have been rolled back.
    pub(super) fn release_later(&self) {
        let (allowance, room) = &mut *self.charges.lock();
        allowance.shrink_to(self.bytes);
        room.shrink_to(self.bytes);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.tables.is_empty()
    }

    /// Whether a query has computed any of the changes to `table`.
    pub(super) fn is_computed(&self, table: &str) -> bool {
        self.tables.get(table).is_some_and(|pending| pending.is_computed)
    }

    /// Adds one statement's changes, after checking them for nulls and against the transaction's limits. The caller
    /// has checked the table's other constraints.
    pub(super) fn add(&mut self, table: Arc<Table>, changes: &Chunk, origin: RowOrigin) -> Result<()> {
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
        let (allowance, room) = &mut *self.charges.lock();
        let max_bytes = room.max_bytes();
        if self.rows > MAX_ROWS || bytes > max_bytes - self.bytes {
            return Err(too_large(max_bytes));
        }
        room.grow(bytes)?;
        allowance.grow(bytes)?;
        self.bytes += bytes;
        refuse_nulls(&table, &table.without_tombstones(changes))?;
        if !changes.is_empty() {
            if let Some(arrivals) = self.arrivals.get_mut(&table.name) {
                arrivals.push(changes.clone());
            }
            let name = table.name.clone();
            let pending =
                self.tables.entry(name).or_insert(Pending { table, chunks: Trail::default(), is_computed: false });
            pending.chunks.push(changes.clone());
            pending.is_computed |= origin == RowOrigin::Computed;
        }
        Ok(())
    }

    /// The changes to `table` so far, apart from any copy of its rows.
    pub(super) fn arrivals_at(&self, table: &str) -> Trail<Chunk> {
        let all = || self.tables.get(table).map(|pending| &pending.chunks);
        self.arrivals.get(table).or_else(all).cloned().unwrap_or_default()
    }

    /// Fills a table that has been created anew with a copy of its `rows`, which include the effect of `arrivals`.
    pub(super) fn add_copy(&mut self, table: Arc<Table>, rows: &Chunk, arrivals: Trail<Chunk>) -> Result<()> {
        let name = table.name.clone();
        self.add(table.clone(), rows, RowOrigin::Computed)?;
        // The arrivals must be judged even if they have deleted every row.
        if !arrivals.is_empty() {
            let chunks = Trail::from_iter([rows.clone()]);
            self.tables.entry(name.clone()).or_insert(Pending { table, chunks, is_computed: true });
        }
        self.arrivals.insert(name, arrivals);
        Ok(())
    }

    pub(super) fn forget(&mut self, table: &str) {
        self.tables.remove(table);
        self.arrivals.remove(table);
    }

    pub(super) fn rename(&mut self, from: &str, to: &str) {
        if let Some(mut pending) = self.tables.remove(from) {
            Arc::make_mut(&mut pending.table).name = to.into();
            self.tables.insert(to.into(), pending);
        }
        if let Some(arrivals) = self.arrivals.remove(from) {
            self.arrivals.insert(to.into(), arrivals);
        }
    }

    /// Finds each table again in a later catalog.
    pub(super) fn follow(&mut self, catalog: &Catalog) -> Result<()> {
        for pending in self.tables.values_mut() {
            pending.table = find_again(&pending.table, catalog)?;
        }
        Ok(())
    }

    /// Returns the net changes to a table: the last or the newest change to each key or, if the table has no key, the sum of each
    /// row's diffs.
    ///
    /// For example, with the key `id`, the changes `+(1, a), -(1, a), +(1, b), -(2, c)` come to `+(1, b), -(2, c)`.
    pub(super) fn net(&self, table: &str) -> Option<Chunk> {
        self.tables.get(table).map(|Pending { table, chunks, .. }| net(table, chunks))
    }

    /// Returns the net changes as writes to the log, with each table's deletes before its upserts.
    pub(super) fn writes(&self) -> Vec<Write> {
        self.tables.values().flat_map(|Pending { table, chunks, .. }| writes(table, chunks)).collect()
    }

    /// If a table has been filled with a copy of its rows, returns what [`Self::writes`] would be without such copies.
    pub(super) fn arrivals(&self) -> Option<Vec<Write>> {
        let arrivals =
            |Pending { table, chunks, .. }: &Pending| writes(table, self.arrivals.get(&table.name).unwrap_or(chunks));
        (!self.arrivals.is_empty()).then(|| self.tables.values().flat_map(arrivals).collect())
    }
}

fn net(table: &Table, chunks: &Trail<Chunk>) -> Chunk {
    let all = Chunk::concat(&Vec::from_iter(chunks.iter().map(|rows| table.fit(rows.clone()))));
    if table.key.is_empty() {
        return all.consolidate();
    }
    let (mut lasts, keys) = all.group(table.key.iter().copied());
    if let Some(versioning) = table.versioning {
        // A statement deletes a row that it has read, so each delete has a version.
        let verdicts =
            versioning.judge(&table.with_tombstones(all.clone()), &keys, vec![Versioning::NONE; lasts.len()]);
        let taken = |verdict| if let VersionVerdict::Take(row) = verdict { Some(row) } else { None };
        return all.gather(&Vec::from_iter(verdicts.into_iter().filter_map(taken)));
    }
    all.positions().zip(keys).for_each(|(row, key)| lasts[key as usize] = row);
    all.gather(&lasts)
}

fn writes(table: &Table, chunks: &Trail<Chunk>) -> Vec<Write> {
    if chunks.is_empty() {
        return Vec::new();
    }
    let net = net(table, chunks);
    let deletes = (table.id, Op::Delete, as_deletes(table, &net.negate().listed()));
    [deletes, (table.id, Op::Upsert, net.listed())].into_iter().filter(|(.., rows)| !rows.is_empty()).collect()
}

/// Gathers the `rows` that a statement has found, of which the first `width` columns are to be written. It fails as soon
/// as they prove too many for a transaction, since a query may find far more than fits in memory. They are charged to
/// `room` as they come, since many statements may be gathering at once.
pub(super) fn gather_within_limits(rows: &RowSet, width: usize, room: &mut TransactionAllowance) -> Result<Chunk> {
    let max_bytes = room.max_bytes();
    let mut chunks = vec![Chunk::empty(&Vec::from_iter(rows.chunk().columns().iter().map(Column::layout)))];
    let mut count = 0;
    let mut written_bytes = 0;
    let mut all_bytes = 0;
    for chunk in rows.stream() {
        count += chunk.len();
        let values = (0..chunk.len()).flat_map(|row| chunk.row(row).take(width));
        let chunk_bytes: usize = values.map(|value| variable_bytes(value) + size_of::<i64>()).sum();
        written_bytes += chunk_bytes;
        all_bytes += chunk.value_bytes();
        if count > MAX_ROWS || written_bytes > max_bytes || all_bytes > MAX_FOUND_FACTOR * max_bytes {
            return Err(too_large(max_bytes));
        }
        room.grow(chunk_bytes)?;
        chunks.push(chunk);
    }
    Ok(Chunk::concat(&chunks))
}

/// Finds the same table in a later catalog, where it may have more columns or other limits, and its enums more labels. Rows that were
/// checked against `table` are valid for the result.
fn find_again(table: &Table, catalog: &Catalog) -> Result<Arc<Table>> {
    let old = table.storage();
    let is_same = |later: &&Arc<Table>| {
        let new = Table { purge_digest: old.purge_digest, ..later.storage() };
        let has_labels = table.fields.iter().zip(&later.fields).all(|(old, new)| has_labels(old, new));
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

/// Whether a statement that made rows for `table` would make the same rows for `later`, but for nulls in added columns.
pub(super) fn takes_same_rows(table: &Table, later: &Table) -> bool {
    let is_same = |(old, new): (&Field, &Field)| {
        old.name == new.name && has_labels(old, new) && (old.ty == new.ty || old.ty.enum_type().is_some())
    };
    table.fields.len() <= later.fields.len()
        && table.fields.iter().zip(&later.fields).all(is_same)
        && (&table.defaults, &table.precisions, &table.key) == (&later.defaults, &later.precisions, &later.key)
}

/// Whether `new` has all the labels of `old` if that is of an enum, and is otherwise not of an enum either.
fn has_labels(old: &Field, new: &Field) -> bool {
    match (old.ty.enum_type(), new.ty.enum_type()) {
        (Some(these), Some(those)) => {
            these.is_part_of(those) && old.ty.element().is_some() == new.ty.element().is_some()
        }
        (these, those) => these == those,
    }
}

/// Sets every column outside the key and the version to null, if the table has a key. Such a delete cannot be refused as late.
fn as_deletes(table: &Table, rows: &Chunk) -> Chunk {
    let column = |(index, column): (usize, &Column)| match table.is_part_of_delete(index) {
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

#[cfg(test)]
mod tests {
    use deltaflow_model::{Layout, Value};

    use super::*;

    #[test]
    fn gathering_stops_at_the_limits_of_a_transaction() {
        let rows = |count: i64, bytes: usize| {
            let row = |number| ([Value::Word(number), Value::Bytes(vec![0; bytes])], 1);
            RowSet::from(Chunk::from_rows(&[Layout::Word, Layout::Bytes], (0..count).map(row)))
        };
        let room = || TransactionAllowance::new(&deltaflow_memory::MemoryTree::new(usize::MAX), None, 0);
        let gathered = |rows: &RowSet, width| gather_within_limits(rows, width, &mut room()).map(|rows| rows.len());
        assert_eq!(gathered(&rows(MAX_ROWS as i64 + 1, 0), 2), Err(too_large(64 << 20)));
        // Only the columns that are written count towards the transaction's size.
        let wide = rows(65, 1 << 20);
        assert_eq!(gathered(&wide, 2), Err(too_large(64 << 20)));
        assert_eq!(gathered(&wide, 1), Ok(65));
    }
}
