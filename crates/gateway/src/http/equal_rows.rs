//! Finds the rows that a batch deletes from a table without a key.
//!
//! The log and the workers match rows by their stored bytes, but some types store equal values in several ways, as
//! `numeric` does 1.5 and 1.50. A row that has such a value is therefore looked up, and deleted as it is stored.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_cluster::unreadable;
use deltaflow_ir::{JoinType, Operator, Relation};
use deltaflow_log::{Batch, Position, Reading, Receipt};
use deltaflow_model::containment::contain;
use deltaflow_model::{
    Chunk, Code, Column, ColumnBuilder, CommitTime, Diff, Error, Field, Op, Result, Table, Type, Value, ValueRef,
};
use deltaflow_scalar::{Expr, Function, Map};

use crate::Gateway;
use crate::access::Principal;
use crate::offload::offload_decoding;
use crate::read::Freshness;

/// One query looks up rows of about this size, since they are constants in its plan.
const BYTES_PER_QUERY: usize = 4 << 20;
/// After a conflict, other writers are kept out of the table for this long, and for longer at each further attempt.
const LEASE_MS: [Option<u64>; 5] = [None, Some(500), Some(1_000), Some(2_000), Some(3_000)];

/// Whether the batch deletes a row that `table` may hold in another form.
pub(super) fn must_look_up(table: &Table, batch: &Batch) -> bool {
    let may_differ = |(field, values): (&Field, &Column)| {
        let column = Expr::Column(0, field.ty);
        column.clone().canonical() != column && (0..batch.rows.len()).any(|row| !values.is_null(row))
    };
    batch.op == Op::Delete && table.key.is_empty() && table.fields.iter().zip(batch.rows.columns()).any(may_differ)
}

/// Deletes rows that equal those of the batch, as long as `authorize` allows it.
pub(super) async fn delete(
    gateway: &Gateway,
    caller: &Principal,
    table: &Arc<Table>,
    batch: Batch,
    authorize: impl Fn() -> Result<()>,
) -> Result<Receipt> {
    // A token has as few of these queries at a time as it has inputs being decoded.
    let _permit = gateway.decoding_permit(caller).await;
    let timeout = gateway.statement_timeout(caller, None).unwrap_or(Duration::MAX);
    let timed_out =
        |_| Error::new(Code::Cancelled, "finding the rows to delete took longer than the statement_timeout");
    // A position at which the table is known to have had no row in another form.
    let mut searched = None;
    for lease_ms in LEASE_MS {
        let lease = match lease_ms {
            Some(ms) => Some(gateway.writer.lease_tables(vec![table.id], Duration::from_millis(ms)).await?),
            None => None,
        };
        let head = gateway.writer.head().await?;
        if head.catalog.table(table.id) != Some(table) {
            return Err(Error::new(Code::Conflict, "the table was altered after the batch had been decoded"));
        }
        let lookup = async {
            // The table may be too large to read within a lease, but what it has been sent since the last attempt is not.
            match &searched {
                Some(from) if !may_have_arrived(gateway, table, &batch.rows, from, &head).await => Ok(None),
                _ => as_stored(gateway, caller, table, batch.rows.clone(), head.time).await,
            }
        };
        let respelled = tokio::time::timeout(timeout, lookup).await.map_err(timed_out)?.map_err(without_rows)?;
        authorize()?;
        // Another batch may choose the same copy meanwhile, or insert an equal row in another form.
        let reading = Reading { tables: vec![table.id], time: head.time, expires: None };
        searched = respelled.is_none().then_some(head);
        let batch = Batch { rows: respelled.unwrap_or_else(|| batch.rows.clone()), ..batch.clone() };
        let outcome = gateway.writer.submit_if(batch, reading, lease).await;
        if !outcome.as_ref().is_err_and(|error| error.code == Code::Conflict) {
            return outcome;
        }
    }
    Err(Error::new(Code::Overloaded, "others kept writing to the table while the rows to delete were looked up")
        .with_hint("Send it again, with fewer rows or with the values written as they are stored."))
}

/// Whether the ticks after `from` and up to `through` may have given `table` one of `rows` in another form.
async fn may_have_arrived(
    gateway: &Gateway,
    table: &Arc<Table>,
    rows: &Chunk,
    from: &Position,
    through: &Position,
) -> bool {
    let columns = Relation::from(Operator::Table(table.clone())).columns();
    let keys = Vec::from_iter(columns.iter().cloned().map(Expr::canonical));
    let mut next = from.next;
    let mut reader = gateway.writer.log().read_after(from.clone());
    while next < through.next {
        let mut arrived = Vec::new();
        let mut bytes = 0;
        while next < through.next && bytes < BYTES_PER_QUERY {
            let Ok(tick) = reader.next().await else { return true };
            next = tick.position.next;
            for (.., rows) in tick.batches.into_iter().filter(|&(id, op, _)| id == table.id && op == Op::Upsert) {
                bytes += rows.value_bytes();
                arrived.push(rows);
            }
        }
        let to_keys = Map { filter: Vec::new(), project: keys.clone() };
        let with_keys = Map { filter: Vec::new(), project: [columns.clone(), keys.clone()].concat() };
        let sent = rows.clone();
        let has_other_form = move || {
            let found = Vec::from_iter(arrived.iter().map(|rows| with_keys.prepare().apply(rows).rows));
            respell(&sent, &to_keys.prepare().apply(&sent).rows, &found).is_some()
        };
        if offload_decoding(has_other_form).await {
            return true;
        }
    }
    false
}

/// The caller may have no right to read the table, and the message of a query's error may quote a row.
fn without_rows(error: Error) -> Error {
    Error::new(error.code, format!("the rows to delete could not be looked up ({})", error.code.name()))
}

/// Replaces each of `rows` that the table lacks by an equal row that it has at the time `at_least` or later. Returns
/// `None` if all the equal rows are stored as they were sent.
async fn as_stored(
    gateway: &Gateway,
    caller: &Principal,
    table: &Arc<Table>,
    rows: Chunk,
    at_least: CommitTime,
) -> Result<Option<Chunk>> {
    let stored = Relation::from(Operator::Table(table.clone()));
    let keys = Vec::from_iter(stored.columns().into_iter().map(Expr::canonical));
    let freshness = Freshness { at_least, may_be_stale: false };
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
/// comes first. Returns `None` if there are no others.
///
/// For example, if 1.5 is sent three times and 1.5 and 1.50 are found, the result is 1.5, 1.50 and 1.5. The last
/// deletes nothing.
fn respell(sent: &Chunk, sent_keys: &Chunk, found: &[Chunk]) -> Option<Chunk> {
    type Cells<'a> = Vec<ValueRef<'a>>;
    let width = sent.width();
    let mut copies: HashMap<Cells<'_>, HashMap<Cells<'_>, Diff>> = HashMap::new();
    for (rows, row) in found.iter().flat_map(|rows| (0..rows.len()).map(move |row| (rows, row))) {
        let equals = copies.entry(rows.row(row).skip(width).collect()).or_default();
        equals.insert(rows.row(row).take(width).collect(), rows.diffs()[row]);
    }
    let has_other_form = |row| {
        let equals = copies.get(&Cells::from_iter(sent_keys.row(row)));
        equals.is_some_and(|equals| equals.keys().any(|copy| !sent.row(row).eq(copy.iter().copied())))
    };
    if !(0..sent.len()).any(has_other_form) {
        return None;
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
    Some(sent.with_columns(builders.into_iter().map(ColumnBuilder::finish).collect()))
}

fn values(rows: &Chunk, row: usize) -> Vec<Value> {
    rows.row(row).map(ValueRef::to_value).collect()
}
