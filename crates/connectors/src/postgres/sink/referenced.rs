//! Writes a table that a foreign key with an action, such as `ON DELETE CASCADE`, refers to.
//!
//! Invariant: a row of such a table is deleted only if its key leaves the view. The new rows are first copied to a
//! temporary table, and those whose key is there already are updated in place.

use deltaflow_cluster::RowSet;
use deltaflow_model::{Field, Result, Type};
use itertools::Itertools;

use super::table::SinkTable;
use crate::postgres::connection::{PostgresConnection, malformed};
use crate::postgres::identifier;

/// The rows of `pg_constraint` for foreign keys that change their own rows when the row that they refer to is deleted.
const ACTS_ON_DELETE: &str = "contype = 'f' AND confdeltype IN ('c', 'n', 'd')";

/// The key by which other rows refer to those of a table.
pub(super) struct ReferencedKey {
    /// The names of its columns in SQL.
    columns: Vec<String>,
    /// The name of the temporary table for the new rows of one transaction.
    staging: String,
}

impl SinkTable {
    /// Finds the key that foreign keys with an action refer to, if any do, and creates the temporary table. Fails if the sink could
    /// not keep a changed row's key.
    pub(super) async fn provide_key(&self, connection: &mut PostgresConnection) -> Result<Option<ReferencedKey>> {
        let listing = format!(
            "SELECT oid, attname FROM pg_constraint JOIN pg_attribute ON attrelid = confrelid AND attnum = ANY (confkey) \
             WHERE confrelid = {} AND {ACTS_ON_DELETE} ORDER BY attnum",
            self.id
        );
        let pairs = connection.query(&listing).await?.rows.into_iter().flatten().flatten().tuples::<(_, _)>();
        let keys = pairs.into_group_map().into_values().unique().collect_vec();
        let is_of_view = |name: &String| self.view.fields.iter().any(|field| field.name == *name);
        let columns = match &keys[..] {
            [] => return Ok(None),
            [key] if key.iter().all(is_of_view) => key.iter().map(|name| identifier(name)).collect_vec(),
            _ => {
                return Err(self.unfit(
                    "a change to a row would set off a foreign key's ON DELETE; have all such keys refer to the same \
                     columns of the view, or take that action off them",
                ));
            }
        };
        let staging = format!("pg_temp.deltaflow_new_{}", self.index_id);
        let creation = format!(
            "CREATE TEMPORARY TABLE {staging} ON COMMIT DELETE ROWS AS SELECT {} FROM {} WITH NO DATA; \
             CREATE UNIQUE INDEX ON {staging} ({})",
            self.columns().join(", "),
            self.relation,
            columns.join(", ")
        );
        connection.query(&creation).await.map(|_| Some(ReferencedKey { columns, staging }))
    }

    /// The positions of the `tables`, each after those that it refers to unless they form a cycle.
    pub(super) async fn referenced_first(connection: &mut PostgresConnection, tables: &[Self]) -> Result<Vec<usize>> {
        let place = |oid| {
            format!("array_position(ARRAY[{}]::oid[], {oid}) - 1", tables.iter().map(|table| &table.id).join(", "))
        };
        let listing = format!(
            "SELECT * FROM (SELECT {}, {} FROM pg_constraint WHERE contype = 'f') AS keys (child, parent) WHERE child <> parent",
            place("conrelid"),
            place("confrelid")
        );
        let places = connection.query(&listing).await?.rows.into_iter().flatten().filter_map(|it| it?.parse().ok());
        let references: Vec<(usize, usize)> = places.tuples().collect();
        let mut left = Vec::from_iter(0..tables.len());
        let mut order = Vec::new();
        while !left.is_empty() {
            let is_free =
                |table: &usize| !references.iter().any(|(child, parent)| child == table && left.contains(parent));
            let next = left.iter().position(is_free).unwrap_or(0);
            order.push(left.remove(next));
        }
        Ok(order)
    }

    /// Copies the `rows` that have positive diffs to the temporary table, if there is one.
    pub(super) async fn stage(&self, connection: &mut PostgresConnection, rows: &RowSet) -> Result<()> {
        let Some(key) = &self.key else { return Ok(()) };
        self.copy(connection, &key.staging, rows).await.map(drop)
    }

    /// Gives the values of the staged rows to those that have their keys and meet the `condition`, and inserts the ones whose
    /// keys are new. Returns how many it has updated and inserted.
    pub(super) async fn upsert(
        &self,
        connection: &mut PostgresConnection,
        key: &ReferencedKey,
        condition: &str,
    ) -> Result<(u64, u64)> {
        let relation = &self.relation;
        let staging = &key.staging;
        let is_equal = key.is_equal();
        // Equal keys may differ in form, as 1.0 and 1.00 do. Integers cannot, and an identity column may not be set.
        let may_differ = |(column, field): &(String, &Field)| {
            !(key.columns.contains(column) && matches!(field.ty, Type::Int2 | Type::Int4 | Type::Int8))
        };
        let settings = self.columns().zip(&self.view.fields).filter(may_differ);
        let settings = settings.map(|(column, _)| format!("{column} = new.{column}")).join(", ");
        let matches = format!("{staging} AS new WHERE {is_equal} AND {condition}");
        let update = match settings.is_empty() {
            true => format!("SELECT FROM ONLY {relation} AS stored, {matches}"),
            false => format!("UPDATE ONLY {relation} AS stored SET {settings} FROM {matches} RETURNING 1"),
        };
        // Foreign keys are checked at the end of a statement, so a row may come to refer to a new one of its own table.
        let statement = format!(
            "WITH updated AS ({update}), inserted AS (INSERT INTO {relation} ({}) OVERRIDING SYSTEM VALUE \
             SELECT * FROM {staging} AS new WHERE NOT EXISTS (SELECT FROM ONLY {relation} AS stored WHERE {is_equal}) RETURNING 1) \
             SELECT (SELECT count(*) FROM updated), (SELECT count(*) FROM inserted)",
            self.columns().join(", "),
        );
        let counts = connection.query(&statement).await?.rows.into_iter().flatten();
        counts.filter_map(|count| count?.parse().ok()).collect_tuple().ok_or_else(malformed)
    }
}

impl ReferencedKey {
    /// The condition that no new row has the key of the row called `stored`.
    pub(super) fn is_gone(&self) -> String {
        format!("NOT EXISTS (SELECT FROM {} AS new WHERE {})", self.staging, self.is_equal())
    }

    fn is_equal(&self) -> String {
        self.columns.iter().map(|column| format!("stored.{column} = new.{column}")).join(" AND ")
    }
}
