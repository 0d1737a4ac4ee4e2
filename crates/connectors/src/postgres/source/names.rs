//! Checks that the objects which streamed values name still have those names.
//!
//! The stream prints a value of `regclass` or a similar type with the name that its object had when the row was written.
//! A comparison of PostgreSQL's catalog at two times misses a name that came and went between them, so the names
//! themselves are looked up.
//!
//! That comparison also leaves out temporary objects, which come and go all the time, unless a row of the snapshot names
//! one. So the first such name in the stream leads to a snapshot.

use std::collections::BTreeSet;
use std::sync::Arc;

use deltaflow_model::Result;
use itertools::Itertools;

use super::pgoutput::{UpstreamChange, UpstreamTransaction};
use super::rows::TargetTable;
use crate::postgres::connection::{PostgresConnection, malformed};
use crate::postgres::literal;

/// Lists the table, the name and the type of each column of the tables `$1` whose type names objects, even within a
/// domain, an array, a range or a composite, and a query that prints the column's values.
const COLUMNS_QUERY: &str = "
    WITH RECURSIVE used (owner, name, declared, id) AS (
        SELECT attrelid, attname, atttypid, atttypid FROM pg_attribute
        WHERE attrelid = ANY ('{$1}'::oid[]) AND attnum > 0 AND NOT attisdropped
        UNION SELECT owner, name, declared, unnest((
            SELECT ARRAY[typelem, typbasetype]
                || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid)
                || ARRAY(SELECT rngsubtype FROM pg_range WHERE id IN (rngtypid, rngmultitypid))
            FROM pg_type WHERE oid = id))
        FROM used WHERE id >= 16384)
    SELECT DISTINCT owner, name, format_type(declared, NULL),
        format('SELECT concat(%I) FROM %s', name, owner::regclass)
    FROM used JOIN pg_type ON oid = id
    WHERE id < 16384 AND typname ~ '^_?(reg|aclitem)'";
const MAX_VALUES_PER_QUERY: usize = 10_000;
/// The name of a temporary object has one of these. A TOAST table counts as one, since a rewrite replaces it.
const TEMPORARY_SCHEMAS: [&str; 2] = ["pg_temp_", "pg_toast"];

/// A replicated column whose values name objects.
pub(super) struct NamingColumn {
    /// The index of its table among the source's.
    table: usize,
    /// Its position in the table here.
    position: usize,
    upstream_type: String,
    /// The query that prints the values which the column holds upstream.
    held_query: String,
}

/// Finds the columns of `targets` whose values name objects.
pub(super) async fn naming_columns(
    control: &mut PostgresConnection,
    targets: &[TargetTable],
) -> Result<Vec<NamingColumn>> {
    let oids = Vec::from_iter(targets.iter().map(|target| target.replicated.upstream.oid.to_string()));
    let mut columns = Vec::new();
    for row in control.query(&COLUMNS_QUERY.replace("$1", &oids.join(","))).await?.rows {
        let (oid, name, upstream_type, held_query) = row.into_iter().flatten().collect_tuple().ok_or_else(malformed)?;
        let table = oids.iter().position(|it| *it == oid).ok_or_else(malformed)?;
        let replicated = &targets[table].replicated;
        let published = replicated.upstream.columns.iter().position(|column| column.name == name);
        let position = published.and_then(|published| replicated.targets[published]);
        columns.extend(position.map(|position| NamingColumn { table, position, upstream_type, held_query }));
    }
    Ok(columns)
}

/// Returns a hash of the versions of all relations and types, temporary or not.
pub(super) async fn all_objects(connection: &mut PostgresConnection) -> Result<Option<String>> {
    let query = "SELECT sum(hashtext(concat_ws(' ', oid, xmin))) \
        FROM (SELECT oid, xmin FROM pg_class UNION ALL SELECT oid, xmin FROM pg_type) AS objects";
    connection.query_value(query).await
}

/// Returns [`all_objects`] if a row of `targets` names a temporary object upstream.
pub(super) async fn all_objects_if_needed(
    connection: &mut PostgresConnection,
    targets: &[TargetTable],
) -> Result<Option<String>> {
    let pattern = TEMPORARY_SCHEMAS.join("|");
    for NamingColumn { held_query, .. } in naming_columns(connection, targets).await? {
        let query = format!("SELECT 1 FROM ({held_query}) AS held (value) WHERE value ~ '{pattern}' LIMIT 1");
        if connection.query_value(&query).await?.is_some() {
            return all_objects(connection).await;
        }
    }
    Ok(None)
}

/// Whether PostgreSQL would still print each value that `transactions` have in `columns` as the stream did, and a later
/// change of its name would be noticed.
pub(super) async fn are_current(
    control: &mut PostgresConnection,
    columns: &[NamingColumn],
    transactions: &[Arc<UpstreamTransaction>],
    watches_all_objects: bool,
) -> Result<bool> {
    for column in columns {
        let mut values = BTreeSet::new();
        for (table, change) in transactions.iter().flat_map(|transaction| &transaction.changes) {
            if let UpstreamChange::Row { old, new } = change
                && *table == column.table
            {
                values
                    .extend(old.iter().chain(new).filter_map(|row| str::from_utf8(row[column.position].bytes()?).ok()));
            }
        }
        let is_temporary = |value: &&str| TEMPORARY_SCHEMAS.iter().any(|schema| value.contains(schema));
        if !watches_all_objects && values.iter().any(is_temporary) {
            return Ok(false);
        }
        for values in Vec::from_iter(values).chunks(MAX_VALUES_PER_QUERY) {
            let values = values.iter().map(|value| literal(value)).join(",");
            let values = format!("unnest(ARRAY[{values}]::text[]) AS value");
            let mut is_stale = has_rows(control, &stale_values_query(&column.upstream_type, &values)).await?;
            // A cast may fail for a name that is not gone. A value is also current if the table holds one that prints so.
            if is_stale.is_none() {
                let query = format!("SELECT value FROM {values} EXCEPT {} LIMIT 1", column.held_query);
                is_stale = has_rows(control, &query).await?;
            }
            if is_stale != Some(false) {
                return Ok(false);
            }
        }
    }
    Ok(true)
}

/// Whether `query` gives a row, or `None` if PostgreSQL answers it with an error.
async fn has_rows(control: &mut PostgresConnection, query: &str) -> Result<Option<bool>> {
    match control.query_value(query).await {
        Ok(value) => Ok(Some(value.is_some())),
        // If the connection is what failed, reading on fails too.
        Err(_) => control.reply().await.map(|_| None),
    }
}

/// The query that gives a row, or fails, if one of the `values` of this type has a name that no object has now.
fn stale_values_query(ty: &str, values: &str) -> String {
    let (element, name) = ty.strip_suffix("[]").map_or((ty, "value"), |element| (element, "unnest(value::text[])"));
    // A cast also fails for an overloaded function, or without the right to use a schema, so it is the last resort.
    let catalog = match element {
        "regclass" => "pg_class",
        "regtype" => "pg_type",
        "regproc" | "regprocedure" => "pg_proc",
        "regoper" | "regoperator" => "pg_operator",
        "regconfig" => "pg_ts_config",
        "regdictionary" => "pg_ts_dict",
        "regcollation" => "pg_collation",
        _ => return format!("SELECT 1 FROM {values} WHERE value::{ty}::text <> value LIMIT 1"),
    };
    // An id that no object has is printed as a number, or as a dash.
    format!(
        "SELECT name FROM (SELECT {name} AS name FROM {values}) AS names WHERE name !~ '^([0-9]+|-)$' \
         EXCEPT SELECT oid::{element}::text FROM {catalog} LIMIT 1"
    )
}
