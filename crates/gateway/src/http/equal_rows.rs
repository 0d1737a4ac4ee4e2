//! Finds the rows that a batch deletes from a table without a key.
//!
//! The log and the workers match rows by their stored bytes, but some types store equal values in several ways, as
//! `numeric` does 1.5 and 1.50. A row that has such a value is therefore looked up, and deleted as it is stored.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use deltaflow_cluster::unreadable;
use deltaflow_ir::{JoinType, Operator, Relation};
use deltaflow_model::containment::contain;
use deltaflow_model::{Chunk, ColumnBuilder, Diff, Result, Table, Type, Value, ValueRef};
use deltaflow_scalar::{Expr, Function, Map};

use crate::Gateway;
use crate::access::Principal;
use crate::offload::offload_decoding;
use crate::read::Freshness;

/// One query looks up rows of about this size, since they are constants in its plan.
const BYTES_PER_QUERY: usize = 4 << 20;

/// Replaces each of `rows` that the table lacks by an equal row that it has, if there is one.
pub(super) async fn as_stored(gateway: &Gateway, caller: &Principal, table: &Arc<Table>, rows: Chunk) -> Result<Chunk> {
    let stored = Relation::from(Operator::Table(table.clone()));
    let keys = Vec::from_iter(stored.columns().into_iter().map(Expr::canonical));
    let may_differ = |(at, key): (usize, &Expr)| {
        *key != stored.column(at) && (0..rows.len()).any(|row| !rows.column(at).is_null(row))
    };
    if !table.key.is_empty() || !keys.iter().enumerate().any(may_differ) {
        return Ok(rows);
    }
    let freshness = Freshness { at_least: gateway.writer.head().await?.time, may_be_stale: false };
    let rights = gateway.rights(caller)?;

    // Give each row its key, which equal rows share. All the rows with one key go into the same query.
    let to_keys = Map { filter: Vec::new(), project: keys.clone() };
    let sent = rows.clone();
    let (sent_keys, distinct_keys) = offload_decoding(move || {
        let sent_keys = to_keys.prepare().apply(&sent).rows;
        let distinct_keys = sent_keys.consolidate();
        (sent_keys, distinct_keys)
    })
    .await;
    let queries =
        (distinct_keys.value_bytes() + distinct_keys.len() * keys.len() * size_of::<Value>()) / BYTES_PER_QUERY;
    let rows_per_query = distinct_keys.len().div_ceil(queries + 1);
    let mut found = Vec::new();
    for first in (0..distinct_keys.len()).step_by(rows_per_query) {
        let wanted = (first..distinct_keys.len().min(first + rows_per_query)).map(|row| values(&distinct_keys, row));
        let content = gateway.query(having_keys(&stored, &keys, wanted.collect()), freshness, &rights).await?;
        found.push(offload_decoding(move || contain(|| content.rows.to_chunk())).await.map_err(unreadable)?);
    }
    Ok(offload_decoding(move || respell(&rows, &sent_keys, &found)).await)
}

/// The `stored` rows whose `keys` are among those `wanted`, each followed by its keys.
fn having_keys(stored: &Relation, keys: &[Expr], wanted: Vec<Vec<Value>>) -> Relation {
    let width = keys.len();
    let wanted = Relation::from(Operator::Constant { types: keys.iter().map(Expr::ty).collect(), rows: wanted });
    let is_same = |(at, key): (usize, &Expr)| {
        Expr::Call(Function::Same, vec![key.clone(), Expr::Column(width + at, key.ty())], Type::Bool)
    };
    stored.clone().join(wanted, JoinType::Semi, Expr::and(keys.iter().enumerate().map(is_same))).extend(keys.to_vec())
}

/// Gives each of the `sent` rows one copy of a row that was `found` with its key. A copy that is written as the row is
/// comes first.
///
/// For example, if 1.5 is sent three times and 1.5 and 1.50 are found, the result is 1.5, 1.50 and 1.5. The last
/// deletes nothing.
fn respell(sent: &Chunk, sent_keys: &Chunk, found: &[Chunk]) -> Chunk {
    type Cells<'a> = Vec<ValueRef<'a>>;
    let width = sent.width();
    let mut copies: HashMap<Cells<'_>, HashMap<Cells<'_>, Diff>> = HashMap::new();
    for (rows, row) in found.iter().flat_map(|rows| (0..rows.len()).map(move |row| (rows, row))) {
        let equals = copies.entry(rows.row(row).skip(width).collect()).or_default();
        equals.insert(rows.row(row).take(width).collect(), rows.diffs()[row]);
    }
    let mut builders = Vec::from_iter(sent.columns().iter().map(|it| ColumnBuilder::new(it.layout(), sent.len())));
    for row in 0..sent.len() {
        let mut chosen = Cells::from_iter(sent.row(row));
        if let Some(equals) = copies.get_mut(&Cells::from_iter(sent_keys.row(row))) {
            if let Some(other) = equals.keys().next().filter(|_| !equals.contains_key(&chosen)) {
                chosen = other.clone();
            }
            if let Entry::Occupied(mut left) = equals.entry(chosen.clone()) {
                *left.get_mut() -= 1;
                if *left.get() == 0 {
                    left.remove();
                }
            }
        }
        builders.iter_mut().zip(chosen).for_each(|(builder, value)| builder.push(value));
    }
    sent.with_columns(builders.into_iter().map(ColumnBuilder::finish).collect())
}

fn values(rows: &Chunk, row: usize) -> Vec<Value> {
    rows.row(row).map(ValueRef::to_value).collect()
}
