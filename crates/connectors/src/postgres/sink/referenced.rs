//! Writes a table that a foreign key with an action, such as `ON DELETE CASCADE`, refers to.
//!
//! Invariant: a row of such a table is deleted only if its key leaves the view. The new rows are first copied to a
//! temporary table, and those whose key is there already are updated in place.

use deltaflow_cluster::RowSet;
use deltaflow_model::Result;
use itertools::Itertools;

use super::table::SinkTable;
use crate::postgres::connection::PostgresConnection;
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

    /// Copies the `rows` that have positive diffs to the temporary table, and gives their values to the rows that have
    /// their keys and meet the `condition`. Returns how many those are.
    pub(super) async fn update(
        &self,
        connection: &mut PostgresConnection,
        key: &ReferencedKey,
        rows: &RowSet,
        condition: &str,
    ) -> Result<u64> {
        self.copy(connection, &key.staging, rows).await?;
        let update = format!(
            "UPDATE ONLY {} AS stored SET {} FROM {} AS new WHERE {} AND {condition}",
            self.relation,
            self.columns().map(|column| format!("{column} = new.{column}")).join(", "),
            key.staging,
            key.is_equal()
        );
        Ok(connection.query(&update).await?.changed)
    }

    /// Inserts the rows of the temporary table that [`Self::update`] has found no place for, and returns how many.
    pub(super) async fn insert_staged(&self, connection: &mut PostgresConnection, key: &ReferencedKey) -> Result<u64> {
        let relation = &self.relation;
        let insert = format!(
            "INSERT INTO {relation} ({}) OVERRIDING SYSTEM VALUE SELECT * FROM {} AS new \
             WHERE NOT EXISTS (SELECT FROM ONLY {relation} AS stored WHERE {})",
            self.columns().join(", "),
            key.staging,
            key.is_equal()
        );
        Ok(connection.query(&insert).await?.changed)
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
