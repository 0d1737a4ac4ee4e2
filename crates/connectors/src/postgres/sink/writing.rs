//! Writes the rows of one transaction to all of a sink's tables.
//!
//! Invariant: the transaction may commit only if the tables hold what was written. A trigger or a foreign key that has
//! changed the rows of any sink's table makes it fail instead.

use std::collections::BTreeMap;

use deltaflow_cluster::RowSet;
use deltaflow_model::{Code, Error, Result};
use itertools::{Itertools, izip};

use super::table::{INDEX_PREFIX, SinkTable};
use crate::postgres::connection::PostgresConnection;

/// What a transaction does to one table.
pub(super) struct TableWrite {
    pub rows: RowSet,
    /// The condition for the rows, called `stored`, that `rows` replace. Without one, they are changes.
    pub replacing: Option<String>,
}

/// Makes the `writes`, one or none for each of the `tables`, in the open transaction. In `order`, a table comes after those
/// that it refers to. Returns false if a table lacks rows that were to be deleted, and the transaction must be rolled back.
pub(super) async fn write(
    connection: &mut PostgresConnection,
    tables: &[SinkTable],
    order: &[usize],
    writes: &[Option<TableWrite>],
) -> Result<bool> {
    SinkTable::lock_all(connection, tables).await?;
    let steps = Vec::from_iter(order.iter().filter_map(|&at| Some((&tables[at], writes[at].as_ref()?))));
    // A row must let go of another before that is deleted. But one that takes over a unique value must wait for the delete.
    if steps.iter().any(|(table, _)| table.key.is_some()) {
        connection.query("SAVEPOINT unwritten").await?;
        match write_in_order(connection, &steps, true).await {
            Ok(is_whole) => return Ok(is_whole),
            Err(error) => connection.roll_back_to("unwritten").await.map_err(|_| error)?,
        }
    }
    write_in_order(connection, &steps, false).await
}

/// Deletes from the referring tables first, and then adds to the others first. If it `upserts_first`, the tables with a
/// referenced key get their new rows before all that.
async fn write_in_order(
    connection: &mut PostgresConnection,
    steps: &[(&SinkTable, &TableWrite)],
    upserts_first: bool,
) -> Result<bool> {
    // A foreign key acts through triggers too.
    let has_triggers = steps.iter().any(|(table, _)| table.has_triggers());
    let mut expected = if has_triggers { rows_written(connection).await? } else { BTreeMap::new() };

    let mut added = Vec::new();
    for &(table, write) in steps {
        table.stage(connection, &write.rows).await?;
        added.push(if upserts_first && table.key.is_some() {
            Some(add(connection, table, write).await?)
        } else {
            None
        });
    }
    let mut deleted = Vec::new();
    for &(table, write) in steps.iter().rev() {
        deleted.push(match &write.replacing {
            Some(condition) => table.delete_where(connection, condition).await?,
            None => table.delete(connection, &write.rows).await?,
        });
    }
    for (&(table, write), added, deleted) in izip!(steps, added, deleted.into_iter().rev()).collect_vec() {
        let retracted = if write.replacing.is_none() { Some(table.copies(&write.rows, -1).await?) } else { None };
        let lacks_rows = |updated| retracted.is_some_and(|retracted| updated + deleted != retracted);
        let (updated, inserted) = match added {
            Some(counts) => counts,
            // A row that someone has changed could be in the way of a new one.
            None if table.key.is_none() && lacks_rows(0) => (0, 0),
            None => add(connection, table, write).await?,
        };
        if lacks_rows(updated) {
            tracing::warn!("table \"{}\" lacks rows that its sink wrote, and is loaded again", table.name());
            return Ok(false);
        }
        if updated + inserted != table.copies(&write.rows, 1).await? {
            return Err(table.unfit("a trigger or a key keeps some of the view's rows out of it"));
        }
        if let Some(condition) = write.replacing.as_ref().filter(|_| table.has_row_triggers)
            && table.count(connection, condition).await? > updated + inserted
        {
            return Err(table.unfit("a trigger keeps rows from being deleted"));
        }
        expected.entry(table.id.clone()).or_default().1 += updated + deleted + inserted;
    }

    if !has_triggers {
        return Ok(true);
    }
    connection.query("SET CONSTRAINTS ALL IMMEDIATE").await?;
    for (id, (name, written)) in rows_written(connection).await? {
        if expected.get(&id).is_some_and(|&(_, expected)| written > expected) {
            let message = format!(
                "a foreign key or a trigger would change rows of {name}, which must equal its view; drop it, or make the \
                 views agree with it"
            );
            return Err(Error::new(Code::InvalidDefinition, message));
        }
    }
    for &(table, write) in steps.iter().filter(|(table, _)| table.has_row_triggers) {
        if table.count_among(connection, &write.rows).await? != table.copies(&write.rows, 1).await? {
            return Err(table.unfit("a trigger changes the view's rows as they are written"));
        }
    }
    Ok(true)
}

/// Writes the rows that have positive diffs, and returns how many it has updated and inserted.
async fn add(connection: &mut PostgresConnection, table: &SinkTable, write: &TableWrite) -> Result<(u64, u64)> {
    match &table.key {
        Some(key) => table.upsert(connection, key, write.replacing.as_deref().unwrap_or("true")).await,
        None => Ok((0, table.copy(connection, &table.relation, &write.rows).await?)),
    }
}

/// For the table of every sink in the database, by its id: its name, and a count that grows by one for each of its rows
/// that this transaction inserts, updates or deletes.
async fn rows_written(connection: &mut PostgresConnection) -> Result<BTreeMap<String, (String, u64)>> {
    let count =
        ["inserted", "updated", "deleted"].map(|verb| format!("pg_stat_get_xact_tuples_{verb}(indrelid)")).join(" + ");
    let listing = format!(
        "SELECT indrelid, indrelid::regclass, {count} FROM pg_index JOIN pg_class ON oid = indexrelid \
         WHERE relname ~ '^{INDEX_PREFIX}'"
    );
    let values = connection.query(&listing).await?.rows.into_iter().flatten().flatten();
    Ok(values.tuples().filter_map(|(id, name, count)| Some((id, (name, count.parse().ok()?)))).collect())
}
