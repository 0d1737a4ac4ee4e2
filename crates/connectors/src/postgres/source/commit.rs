//! Turns whole upstream transactions into the writes of one stamp.
//!
//! PostgreSQL sends neither the rows that a `TRUNCATE` removes nor the large values that an update leaves alone, so
//! those are read from our own tables.
//!
//! Invariant: only the source writes to its tables, and it has one commit in flight at a time. So a read finds them as
//! the last commit left them, unless another instance has committed, in which case this commit will be refused.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use deltaflow_catalog::Catalog;
use deltaflow_ir::{JoinType, Operator, Relation};
use deltaflow_log::Write;
use deltaflow_model::{Chunk, Code, CommitTime, Field, Op, Result, Table, Value, ValueRef};
use deltaflow_scalar::{Comparison, Expr, text};

use super::PostgresSource;
use super::missing::MissingRows;
use super::net::{NetRowChanges, fill_unchanged};
use super::pgoutput::UpstreamTransaction;
use super::rows::{SourceWrites, TargetTable, TupleValue};
use crate::context::required_table;
use crate::postgres::offload;

impl PostgresSource<'_> {
    /// Returns the writes that have the effect of `transactions`, or `None` if those and the rows that must be read for
    /// them take more memory than one stamp may. Also returns what becomes of the counts of `missing` rows.
    pub(super) async fn writes_for(
        &self,
        targets: &Arc<[TargetTable]>,
        refused: &Arc<Table>,
        transactions: &[Arc<UpstreamTransaction>],
        mut missing: MissingRows,
    ) -> Result<Option<(SourceWrites, MissingRows)>> {
        let mut left_bytes = self.max_stamp_bytes.saturating_sub(transactions.iter().map(|it| it.bytes).sum());
        let reduce = {
            let targets = targets.clone();
            let transactions = transactions.to_vec();
            move || {
                let mut nets = Vec::from_iter(targets.iter().map(|_| NetRowChanges::default()));
                for transaction in &transactions {
                    for (table, change) in &transaction.changes {
                        nets[*table].add(&targets[*table], change, transaction.end);
                    }
                }
                nets
            }
        };
        let mut nets = offload(reduce).await?;

        let mut writes = SourceWrites::new(refused.clone(), self.context.writer.latest().time);
        let mut still_missing = Vec::new();
        for (target, net) in targets.iter().zip(&mut nets) {
            let mut lacked = if net.is_truncated { 0 } else { missing.of(target) };
            if net.is_truncated {
                missing.forget_keys(target);
            } else if let Some(changed) = missing.count_among(target, &net.former_keys) {
                lacked -= changed;
            } else if lacked > 0 {
                let Some(absent) = self.count_absent(target, &net.former_keys, &mut left_bytes).await? else {
                    return Ok(None);
                };
                // A row that has expired or been purged is absent too, and only a snapshot tells it from a refused one.
                if absent > 0 {
                    let catalog = self.context.writer.head().await?.catalog;
                    writes.lacks_values |= target.table.expired_through(CommitTime::END).is_some()
                        || catalog.purges_since(&Catalog::default()).any(|it| it.table.id == target.table.id);
                }
                lacked = lacked.saturating_sub(absent);
            }
            still_missing.push(lacked);
            if net.is_truncated {
                let Some(deletes) = self.deletes_of_all_rows(target, &mut left_bytes).await? else { return Ok(None) };
                writes.writes.push(deletes);
            } else if !self.complete_rows(target, net, &mut left_bytes).await? {
                return Ok(None);
            }
        }

        let targets = targets.clone();
        let mut reloaded = std::mem::take(&mut *self.reloaded_rows.lock());
        let source = self.connector.name.clone();
        let refused = refused.clone();
        let decode = move || {
            for ((target, net), mut lacked) in targets.iter().zip(nets).zip(still_missing) {
                // A row without a key comes with all its values when it goes, and was missing if those do not fit.
                if lacked > 0 {
                    let unfit = writes.count_unfit(target, &Vec::from_iter(net.removed_copies()))?;
                    lacked = lacked.saturating_sub(unfit as u64);
                }
                let refused_before = writes.refused;
                net.write(target, &mut writes)?;
                missing.note_keys(target, &net.former_keys, std::mem::take(&mut writes.refused_keys));
                lacked += (writes.refused - refused_before) as u64;
                writes.writes.extend(missing.set(target, lacked, &source, &refused.name));

                let name = &target.table.name;
                let lacking = net.keys_that_only_lack_values(target);
                reloaded.retain(|(table, key), _| table != name || lacking.contains_key(key) || !net.has_changed(key));
                for (key, left_out) in lacking {
                    writes.lacks_values |= reloaded.insert((name.clone(), key), left_out).is_none();
                }
            }
            Ok((writes, missing, reloaded))
        };
        let decoded: Result<_> = offload(decode).await?;
        let (writes, missing, reloaded) = decoded?;
        *self.reloaded_rows.lock() = reloaded;
        Ok(Some((writes, missing)))
    }

    /// Returns the write that empties a table, or `None` if that would take more than `left_bytes`.
    async fn deletes_of_all_rows(&self, target: &TargetTable, left_bytes: &mut usize) -> Result<Option<Write>> {
        let table = self.current_definition(target)?;
        let value = |(column, field): (usize, &Field)| {
            let is_needed = table.key.is_empty() || table.key.contains(&column);
            if is_needed { Expr::Column(column, field.ty) } else { Expr::null(field.ty) }
        };
        let values = table.fields.iter().enumerate().map(value).collect();
        let relation = Relation::from(Operator::Table(table.clone())).project(values);
        let Some(rows) = self.read(relation, left_bytes).await? else { return Ok(None) };

        // A delete removes one copy of its row, so a row is listed as often as the table has it.
        let copies = rows.diffs().iter().map(|&copies| copies as usize);
        let bytes = rows.long_string_bytes_by_row().into_iter().map(|long| long + rows.fixed_row_bytes());
        let extra_bytes: usize = copies.clone().zip(bytes).map(|(copies, bytes)| (copies - 1) * bytes).sum();
        let Some(left) = left_bytes.checked_sub(extra_bytes) else { return Ok(None) };
        *left_bytes = left;
        let listing = Vec::from_iter(rows.positions().zip(copies).flat_map(|(row, n)| std::iter::repeat_n(row, n)));
        Ok(Some((table.id, Op::Delete, Chunk::new(rows.gather_columns(&listing), vec![1; listing.len()]))))
    }

    /// Fills in the unchanged values of `net`'s rows from the table. Returns false if they take more than `left_bytes`.
    async fn complete_rows(
        &self,
        target: &TargetTable,
        net: &mut NetRowChanges,
        left_bytes: &mut usize,
    ) -> Result<bool> {
        let parse_key = |key: &[TupleValue]| parse_key(&target.table, key);
        let keys = BTreeSet::from_iter(net.incomplete_rows().filter_map(|row| parse_key(row.base_key.as_ref()?)));
        if keys.is_empty() {
            return Ok(true);
        }

        // Read the rows that have those keys.
        let table = self.current_definition(target)?;
        let Some(found) = self.read(rows_with_keys(&table, keys), left_bytes).await? else { return Ok(false) };

        // Copy their values, as text, into the rows that lack them.
        let key_of = |row| Vec::from_iter(table.key.iter().map(|&column| found.column(column).get(row).to_value()));
        let positions: HashMap<Vec<Value>, usize> = (0..found.len()).map(|row| (key_of(row), row)).collect();
        for row in net.incomplete_rows() {
            let key = row.base_key.as_deref().and_then(parse_key);
            let Some(&position) = key.and_then(|key| positions.get(&key)) else { continue };
            let as_text = |(value, field): (ValueRef<'_>, &Field)| match value {
                ValueRef::Null => TupleValue::Null,
                value => TupleValue::Text(text::to_string(value, field.ty).into()),
            };
            fill_unchanged(&mut row.values, &found.row(position).zip(&table.fields).map(as_text).collect());
        }
        Ok(true)
    }

    /// How many of these `keys` the table has no row for, or `None` if the answer takes more than `left_bytes`.
    async fn count_absent(
        &self,
        target: &TargetTable,
        keys: &[Vec<TupleValue>],
        left_bytes: &mut usize,
    ) -> Result<Option<u64>> {
        let parsed = BTreeSet::from_iter(keys.iter().filter_map(|key| parse_key(&target.table, key)));
        if parsed.is_empty() {
            return Ok(Some(keys.len() as u64));
        }
        let present = rows_with_keys(&self.current_definition(target)?, parsed).select(target.table.key.clone());
        Ok(self.read(present, left_bytes).await?.map(|present| (keys.len() - present.len()) as u64))
    }

    /// Runs a query, and subtracts the size of its rows from `left_bytes`. Returns `None` if they are larger than that.
    async fn read(&self, relation: Relation, left_bytes: &mut usize) -> Result<Option<Chunk>> {
        let replicas = &self.context.replicas;
        let rows = match replicas.while_live(replicas.query(relation, self.context.writer.latest().time, None)).await {
            Err(error) if error.code == Code::TooLarge => return Ok(None),
            answer => answer?.rows,
        };
        // The rows are held twice until they are committed: as they were read, and as they will be written.
        let Some(left) = left_bytes.checked_sub(2 * rows.value_bytes()) else { return Ok(None) };
        *left_bytes = left;
        offload(move || Some(rows.to_chunk())).await
    }

    /// The table as it is now, which has more columns than `target` if a user has added some.
    fn current_definition(&self, target: &TargetTable) -> Result<Arc<Table>> {
        required_table(&self.context.writer.latest().catalog, &target.table.name)
    }
}

/// The values that `table` stores for a key, or `None` if it can hold no row with that key.
fn parse_key(table: &Table, key: &[TupleValue]) -> Option<Vec<Value>> {
    let parse = |(value, column): (&TupleValue, &usize)| {
        Some(text::parse(value.text(table).ok()??, table.fields[*column].ty, &mut Vec::new()).ok()?.to_value())
    };
    key.iter().zip(&table.key).map(parse).collect()
}

/// The query for the rows of `table` that have one of these `keys`.
fn rows_with_keys(table: &Arc<Table>, keys: BTreeSet<Vec<Value>>) -> Relation {
    let types = Vec::from_iter(table.key.iter().map(|&column| table.fields[column].ty));
    let is_equal = |(position, (&column, &ty))| {
        Expr::Column(column, ty).compare(Comparison::Eq, Expr::Column(table.fields.len() + position, ty))
    };
    let on = Expr::and(table.key.iter().zip(&types).enumerate().map(is_equal));
    let wanted = Relation::from(Operator::Constant { types, rows: Vec::from_iter(keys) });
    Relation::from(Operator::Table(table.clone())).join(wanted, JoinType::Semi, on)
}
