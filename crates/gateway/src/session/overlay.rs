//! Lets a transaction read its own changes, though no worker knows of them.
//!
//! The query is rewritten to mention only what is committed. A table that the transaction has changed becomes that
//! table less one constant and plus another; a materialized view that this affects, or that is new, becomes its query.

use deltaflow_codec::decode::variable_bytes;
use deltaflow_ir::{JoinType, Operator, Relation};
use deltaflow_model::{Chunk, CommitTime, Diff, Table, Type, Value, ValueRef};
use deltaflow_scalar::{Comparison, Expr};
use foldhash::HashMap;

use super::expiry::unexpired;
use super::transaction::Transaction;

/// How many times a constant's rows are in memory while its query is planned and run, as measured in one process.
const COPIES_OF_A_CONSTANT: usize = 10;

/// Estimates the memory that the constants which [`apply`] puts in `relation` take until the query has ended.
pub(super) fn estimate_bytes(relation: &Relation, transaction: &Transaction) -> usize {
    if transaction.changes.is_empty() {
        return 0;
    }
    let of_table = |name: &String| {
        let net = transaction.changes.net(name)?;
        let has_key = !transaction.catalog().get(name)?.as_table()?.key.is_empty();
        let of_row = |(row, diff): (usize, &Diff)| {
            let values = net.row(row).map(|value| size_of::<Value>() + variable_bytes(value)).sum::<usize>();
            // A key's change is listed once to remove its old row, and once more if there is a new one.
            let listings = if has_key { 1 + usize::from(*diff > 0) } else { diff.unsigned_abs() as usize };
            listings * (size_of::<Vec<Value>>() + values)
        };
        Some(net.diffs().iter().enumerate().map(of_row).sum::<usize>())
    };
    COPIES_OF_A_CONSTANT * transaction.catalog().tables_under(relation).iter().filter_map(of_table).sum::<usize>()
}

/// Rewrites `relation` so that it includes the transaction's uncommitted changes.
pub(super) fn apply(relation: &Relation, transaction: &Transaction) -> Relation {
    if transaction.is_empty() {
        return relation.clone();
    }
    let mut overlay = Overlay { transaction, rewritten: HashMap::default() };
    // Views are rewritten from the bottom up, so that a long chain of them takes no deep recursion.
    for query in transaction.catalog().views_under(relation).into_values() {
        overlay.rewrite(query);
    }
    overlay.rewrite(relation)
}

struct Overlay<'a> {
    transaction: &'a Transaction,
    rewritten: HashMap<Relation, Relation>,
}

impl Overlay<'_> {
    fn rewrite(&mut self, relation: &Relation) -> Relation {
        for part in relation.parts() {
            if !self.rewritten.contains_key(part) {
                let rewritten = self.rewrite_part(part);
                self.rewritten.insert(part.clone(), rewritten);
            }
        }
        self.rewritten[relation].clone()
    }

    /// Rewrites one operator, whose inputs have been rewritten already.
    fn rewrite_part(&mut self, part: &Relation) -> Relation {
        let transaction = self.transaction;
        let committed = &transaction.head().catalog;
        let is_revised =
            |stored: &Table| transaction.catalog().table(stored.id).is_some_and(|it| it.revision > stored.revision);
        match part.operator() {
            Operator::Table(shape) => match (committed.table(shape.id), transaction.unexpired_changes(&shape.name)) {
                (Some(stored), None) if stored.fields.len() >= part.width() && !is_revised(stored) => part.clone(),
                (stored, net) => {
                    // A view may be older than some of the table's columns, and some may not be committed. Nor
                    // may a new retention, which must not reach the workers until it is.
                    let table = transaction.catalog().table(shape.id).expect("it was just bound");
                    let none = Chunk::empty(&table.layouts());
                    let old = stored.map_or(constant(table, &none), |stored| {
                        let added = table.fields[stored.fields.len()..].iter().map(|field| Expr::null(field.ty));
                        Relation::from(Operator::Table(stored.clone())).extend(added)
                    });
                    let cutoff = transaction.cutoff(table).filter(|_| table.retention_since() == CommitTime::END);
                    unexpired(changed(old, table, &net.unwrap_or(none)), table, cutoff).select(0..part.width())
                }
            },
            Operator::View { id, types } => {
                let query = &transaction.catalog().view(*id).expect("it was just bound").relation;
                let rewritten = self.rewrite(query);
                let is_untouched = committed.view(*id).is_some() && rewritten == *query;
                if is_untouched { part.clone() } else { rewritten.select(0..types.len()) }
            }
            operator => operator.map_inputs(|input| self.rewritten[input].clone()).into(),
        }
    }
}

/// Applies the `net` changes to the relation `old`.
///
/// For example, with the key `id`, the changes `+(1, b), -(2, c)` give the rows of `old` whose `id` is neither 1 nor 2,
/// plus `(1, b)`.
fn changed(old: Relation, table: &Table, net: &Chunk) -> Relation {
    // These conditions are on a row of the table's shape that is joined with another.
    let compared = |column: usize, comparison| {
        let ty = table.fields[column].ty;
        Expr::Column(column, ty).compare(comparison, Expr::Column(table.fields.len() + column, ty))
    };
    let same_key = Expr::and(table.key.iter().map(|&column| compared(column, Comparison::Eq)));
    // With versions, each side loses what the other displaces, and the transaction's changes win a tie.
    if let Some(versioning) = table.versioning {
        let own = constant(table, &table.with_tombstones(net.clone()));
        let displaced = |comparison| Expr::and([same_key.clone(), compared(versioning.column, comparison)]);
        let kept = old.clone().join(own.clone(), JoinType::Anti, displaced(Comparison::Le));
        return Operator::Union { inputs: vec![kept, own.join(old, JoinType::Anti, displaced(Comparison::Lt))] }.into();
    }
    // Remove every row whose key was changed or, without a key, the copies that were deleted.
    let kept = if !table.key.is_empty() {
        old.join(constant(table, &net.with_diffs(vec![1; net.len()])), JoinType::Anti, same_key)
    } else if net.diffs().iter().any(|&diff| diff < 0) {
        Operator::Except { left: old, right: constant(table, &net.negate()), all: true }.into()
    } else {
        old
    };
    Operator::Union { inputs: vec![kept, constant(table, net)] }.into()
}

/// Makes a constant relation of the rows that have a positive diff, each repeated that many times.
fn constant(table: &Table, rows: &Chunk) -> Relation {
    constant_of(table.fields.iter().map(|field| field.ty).collect(), rows)
}

/// Like [`constant`], for rows that have these `types`.
pub(super) fn constant_of(types: Vec<Type>, rows: &Chunk) -> Relation {
    let copies =
        |row| std::iter::repeat_n(rows.row(row).map(ValueRef::to_value).collect(), rows.diffs()[row].max(0) as usize);
    Operator::Constant { types, rows: (0..rows.len()).flat_map(copies).collect() }.into()
}
