//! Turns rows of PostgreSQL's text values into writes to the log. This module does no I/O.
//!
//! Invariant: each row that is to be added ends up in its table or among the refused records, whatever its values, so
//! no row can stop a source.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use deltaflow_catalog::{Catalog, ReplicatedTable, TableGuard, UpstreamColumn};
use deltaflow_codec::decode::{Decoded, TextRows, may_round};
use deltaflow_log::Write;
use deltaflow_model::{CommitTime, Error, Op, Result, Table, Type, Value, ranges_within, round_time};
use deltaflow_scalar::text;

use super::slot::Lsn;
use super::types::local_type;
use crate::context::required_table;
use crate::refused::{self, RefusedRecord, bad};

/// The rows that are decoded together take about this much memory, which is far within the limits of one batch.
const PIECE_BYTES: usize = 2 << 20;
/// What a row takes in memory besides its values: its allocations, and its entries in lists and hash tables.
const ROW_OVERHEAD_BYTES: usize = 128;
/// How much of each value of a refused row is recorded.
const MAX_REFUSED_VALUE_BYTES: usize = 64 << 10;

/// One value of a row, as PostgreSQL sends it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum TupleValue {
    Null,
    Text(Bytes),
    /// A large value that an update left alone, and that PostgreSQL therefore did not send.
    Unchanged,
    /// A value of a row that is too large to receive.
    TooLarge,
    /// A value of a key that its column here would round or cut, so that two rows could come to share the key.
    Inexact(Bytes),
}

/// A value for each column of a table here, in that table's order.
pub(super) type Tuple = Vec<TupleValue>;

/// A table that a source writes, with the record of where its rows come from.
pub(super) struct TargetTable {
    pub table: Arc<Table>,
    pub replicated: ReplicatedTable,
    pub guard: Option<TableGuard>,
    /// The key's columns whose types here are not those that they have upstream, each with the latter.
    retyped_keys: Vec<(usize, Type)>,
}

/// The writes of one commit.
pub(super) struct SourceWrites {
    pub writes: Vec<Write>,
    pub accepted: usize,
    pub refused: usize,
    /// The keys of the refused rows that have one.
    pub refused_keys: Vec<Vec<TupleValue>>,
    /// Whether only a snapshot can say what has become of a row that the table does not have.
    pub lacks_values: bool,
    refused_table: Arc<Table>,
    now: CommitTime,
}

impl TargetTable {
    /// The table called `name`, which is that of `replicated` or its staging table.
    pub(super) fn new(catalog: &Catalog, name: &str, replicated: &ReplicatedTable) -> Result<Self> {
        let table = required_table(catalog, name)?;
        let retyped = |(upstream, target): (&UpstreamColumn, &Option<usize>)| {
            let column =
                target.filter(|column| table.key.contains(column) && table.fields[*column].ty != Type::Text)?;
            let ty = local_type(catalog, &UpstreamColumn { is_key: false, ..upstream.clone() }).unwrap_or(Type::Text);
            (ty != table.fields[column].ty || table.precisions.contains_key(&column)).then_some((column, ty))
        };
        let retyped_keys = replicated.upstream.columns.iter().zip(&replicated.targets).filter_map(retyped).collect();
        Ok(Self { retyped_keys, guard: catalog.guard(table.id), table, replicated: replicated.clone() })
    }

    /// Whether a column has another type here than upstream, by which releases before 0.5.0 may have rounded its values.
    pub(super) fn has_narrowing_column(&self, catalog: &Catalog) -> bool {
        self.replicated.upstream.columns.iter().zip(&self.replicated.targets).any(|(upstream, &target)| {
            let Some(column) = target else { return false };
            let ty = self.table.fields[column].ty;
            match self.table.precisions.get(&column) {
                Some(&decimals) => {
                    !upstream.type_name.as_ref().is_some_and(|it| it.contains(&format!("({decimals}) with")))
                }
                None => may_round(ty) && local_type(catalog, upstream) != Some(ty),
            }
        })
    }

    /// Arranges the values of the published columns as a row of the table. Other columns are null.
    pub(super) fn arrange(&self, values: impl Iterator<Item = Result<TupleValue>>) -> Result<Tuple> {
        let mut tuple = vec![TupleValue::Null; self.table.fields.len()];
        for (value, target) in values.zip(&self.replicated.targets) {
            let value = value?;
            if let Some(target) = *target {
                tuple[target] = value;
            }
        }
        for &(column, upstream) in &self.retyped_keys {
            if let TupleValue::Text(bytes) = &tuple[column]
                && self.would_change(column, upstream, bytes) == Some(true)
            {
                tuple[column] = TupleValue::Inexact(bytes.clone());
            }
        }
        Ok(tuple)
    }

    /// Whether `column` would hold another value of the type `upstream` than the one `given`. It is `None` if either type
    /// cannot hold it at all.
    fn would_change(&self, column: usize, upstream: Type, given: &[u8]) -> Option<bool> {
        let parse = |text: &str, ty| text::parse(text, ty, &mut Vec::new()).ok().map(|value| value.to_value());
        let given = str::from_utf8(given).ok()?;
        let ty = self.table.fields[column].ty;
        let stored = match (parse(given, ty)?, self.table.precisions.get(&column)) {
            (Value::Word(micros), Some(&decimals)) => Value::Word(round_time(micros, ty, decimals)),
            (value, _) => value,
        };
        let stored = text::to_string(stored.as_ref(), ty);
        let stored = if matches!(ty, Type::Char(_)) { stored.trim_end_matches(' ') } else { &stored };
        let is_exact_number = matches!(upstream, Type::Int2 | Type::Int4 | Type::Int8 | Type::Numeric(_));
        let common = if is_exact_number { Type::Numeric(None) } else { upstream };
        let spelling = |text| {
            let text = text::to_string(parse(text, common)?.as_ref(), common);
            let has_fraction = is_exact_number && text.contains('.');
            Some(if has_fraction { text.trim_end_matches('0').trim_end_matches('.').into() } else { text })
        };
        Some(spelling(stored) != Some(spelling(given)?))
    }

    /// Returns a row that has only the key of `tuple`, and null elsewhere, as a delete needs.
    pub(super) fn key_of(&self, tuple: &Tuple) -> Tuple {
        let mut key = vec![TupleValue::Null; tuple.len()];
        self.table.key.iter().for_each(|&column| key[column] = tuple[column].clone());
        key
    }

    /// Whether the values that `tuple` has fit the table, whatever its unchanged ones are.
    pub(super) fn may_fit(&self, tuple: &Tuple) -> bool {
        let mut table = Table { checks: BTreeMap::new(), ..Table::clone(&self.table) };
        for (field, value) in table.fields.iter_mut().zip(tuple) {
            field.nullable |= *value == TupleValue::Unchanged;
        }
        let texts =
            tuple.iter().map(|value| if *value == TupleValue::Unchanged { Ok(None) } else { value.text(&table) });
        let mut decoder = TextRows::new(&table, Op::Upsert);
        decoder.push(texts, text_bytes(tuple)).is_ok() && decoder.finish().malformed.is_empty()
    }

    /// Writes these `columns` of a row as a JSON object of their texts.
    fn json(&self, tuple: &Tuple, columns: impl Iterator<Item = usize>) -> String {
        let member = |column: usize| {
            let text = tuple[column].bytes().map(|text| &text[..text.len().min(MAX_REFUSED_VALUE_BYTES)]);
            (self.table.fields[column].name.clone(), text.map(String::from_utf8_lossy).into())
        };
        serde_json::Value::Object(columns.map(member).collect()).to_string()
    }
}

impl TupleValue {
    pub(super) fn bytes(&self) -> Option<&[u8]> {
        if let Self::Text(bytes) | Self::Inexact(bytes) = self { Some(bytes) } else { None }
    }

    pub(super) fn text(&self, table: &Table) -> Result<Option<&str>> {
        match self {
            Self::Null => Ok(None),
            Self::Text(bytes) => str::from_utf8(bytes)
                .map(Some)
                .map_err(|_| bad("the value is not in UTF-8, and has no equivalent in it")),
            Self::Unchanged => {
                Err(bad("the update leaves this value out, and the row that has it is not in the table"))
            }
            Self::Inexact(_) => {
                Err(bad("the key's type here would change this value; create the table with PostgreSQL's"))
            }
            Self::TooLarge => Err(table.row_too_large()),
        }
    }
}

/// Roughly how much memory a row takes.
pub(super) fn tuple_bytes(tuple: &Tuple) -> usize {
    ROW_OVERHEAD_BYTES + size_of_val(&tuple[..]) + text_bytes(tuple)
}

fn text_bytes(tuple: &Tuple) -> usize {
    tuple.iter().filter_map(TupleValue::bytes).map(<[u8]>::len).sum()
}

impl SourceWrites {
    pub(super) fn new(refused_table: Arc<Table>, now: CommitTime) -> Self {
        Self {
            writes: Vec::new(),
            accepted: 0,
            refused: 0,
            refused_keys: Vec::new(),
            lacks_values: false,
            refused_table,
            now,
        }
    }

    /// Adds deletes. One that cannot be decoded is left out, because its row was refused and so is not in the table.
    pub(super) fn delete(&mut self, target: &TargetTable, tuples: &[&Tuple]) -> Result<()> {
        self.decode(&target.table, Op::Delete, tuples).map(drop)
    }

    /// How many of the `tuples` an upsert would refuse.
    pub(super) fn count_unfit(&self, target: &TargetTable, tuples: &[&Tuple]) -> Result<usize> {
        Ok(Self::new(self.refused_table.clone(), self.now).decode(&target.table, Op::Upsert, tuples)?.len())
    }

    /// Adds upserts, each with the LSN of its transaction. A row that does not fit the table is set aside, and its
    /// earlier version is deleted, so that the table never shows a row that PostgreSQL no longer has.
    pub(super) fn upsert(&mut self, target: &TargetTable, rows: &[(&Tuple, Lsn)]) -> Result<()> {
        let table = &target.table;
        let faults = self.decode(table, Op::Upsert, &Vec::from_iter(rows.iter().map(|(tuple, _)| *tuple)))?;
        let upstream = &target.replicated.upstream;
        let origin = format!("{}.{}", upstream.schema, upstream.name);
        let mut stale_keys = Vec::new();
        let mut described = Vec::new();
        for (row, why) in &faults {
            let (tuple, lsn) = rows[*row];
            let key = (!table.key.is_empty()).then(|| target.json(tuple, table.key.iter().copied()));
            self.refused_keys.extend(key.is_some().then(|| table.key.iter().map(|&it| tuple[it].clone()).collect()));
            stale_keys.extend(key.is_some().then(|| target.key_of(tuple)));
            described.push((lsn.to_string(), key, target.json(tuple, 0..tuple.len()), why));
        }
        let records = described.iter().map(|(lsn, key, value, why)| RefusedRecord {
            origin: [origin.as_str(), lsn].map(Value::from),
            key: key.as_deref().map(str::as_bytes),
            value: Some(value.as_bytes()),
            why,
        });
        self.writes.push(refused::write(&self.refused_table, records, self.now));
        self.refused += faults.len();
        self.delete(target, &Vec::from_iter(&stale_keys))
    }

    /// Adds a write of the rows that can be decoded, and returns the position and the fault of each other row.
    fn decode(&mut self, table: &Table, op: Op, tuples: &[&Tuple]) -> Result<Vec<(usize, Error)>> {
        let mut faults = Vec::new();
        let mut pieces = VecDeque::from_iter(ranges_within(PIECE_BYTES, tuples.iter().map(|tuple| tuple_bytes(tuple))));
        while let Some(piece) = pieces.pop_front() {
            let mut decoder = TextRows::new(table, op);
            let push = |tuple: &&Tuple| decoder.push(tuple.iter().map(|value| value.text(table)), text_bytes(tuple));
            // A piece whose values expand too far is halved, until a row that does so by itself can be refused.
            if let Err(fault) = tuples[piece.clone()].iter().try_for_each(push) {
                if piece.len() == 1 {
                    faults.push((piece.start, fault));
                } else {
                    let middle = piece.start.midpoint(piece.end);
                    pieces.push_front(middle..piece.end);
                    pieces.push_front(piece.start..middle);
                }
                continue;
            }
            let Decoded { rows, malformed } = decoder.finish();
            faults.extend(malformed.into_iter().map(|(row, fault)| (piece.start + row as usize, bad(fault))));
            self.accepted += rows.len();
            self.writes.push((table.id, op, rows));
        }
        Ok(faults)
    }
}
