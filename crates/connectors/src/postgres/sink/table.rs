//! Creates the table for one view, and inserts and deletes its rows.
//!
//! A view need not have a key, and may hold a row many times. So a row to delete is found by all its values, through an
//! index on their hash.
//!
//! Invariant: rows are deleted only from a table that was empty when a sink took it. The sink's index marks such a
//! table, because a name says nothing: the table may have been dropped, and another made in its place.

use std::sync::Arc;

use deltaflow_catalog::{View, split_name};
use deltaflow_cluster::{RowSet, RowStream};
use deltaflow_model::{Chunk, Code, Diff, Error, Field, Result, Type, ValueRef};
use deltaflow_scalar::{MAX_PRECISION, text};
use deltaflow_sql::FinalWindows;
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

use crate::postgres::connection::{PostgresConnection, malformed};
use crate::postgres::{identifier, literal, offload};

/// Rows are sent to a `COPY` in messages of about this size.
const COPY_MESSAGE_BYTES: usize = 256 << 10;
/// PostgreSQL cuts a longer name short, so that two views could come to share a table.
const MAX_NAME_BYTES: usize = 63;
/// How the names of a sink's indexes begin.
const INDEX_PREFIX: &str = "deltaflow_rows_";

/// A table in PostgreSQL that has a column for each of a view's.
pub(super) struct SinkTable {
    pub(super) view: Arc<View>,
    /// The view's windows, if the table keeps them after they have left the view.
    pub(super) windows: Option<FinalWindows>,
    /// The table's name in SQL.
    relation: String,
    /// The type that each of the view's columns has in the table.
    pub(super) types: Vec<String>,
    /// The file that held the table's rows when this instance began. It changes if the table is replaced, truncated or
    /// rewritten.
    file: String,
    /// The id of the sink's index, which goes if one of the view's columns is dropped or given another type.
    index_id: String,
    /// The numbers that the view's columns have in the table, which change if another column takes the name of one.
    column_numbers: String,
}

/// What the progress table says about who wrote the rows of a table.
pub(super) enum Authorship {
    /// No sink has written a table of this name.
    Nobody,
    /// This sink may have written them.
    ThisSink,
    /// A former sink wrote none after the transaction with the id `last`, nor in one that had not ended by its
    /// `snapshot`, if that is known. The table may have been put to another use since.
    FormerSink { last: String, snapshot: Option<String> },
}

impl SinkTable {
    /// Creates the view's table, its columns and its index where they are missing, and also returns whether any of
    /// those was created. A table that exists must be empty, unless it has a sink's index and, by its
    /// `authorship`, a sink's rows.
    pub(super) async fn provide(
        connection: &mut PostgresConnection,
        schema: &str,
        view: &Arc<View>,
        authorship: Authorship,
    ) -> Result<(Self, bool)> {
        let relation = format!("{}.{}", identifier(schema), identifier(split_name(&view.name).1));
        let oid = format!("to_regclass({})", literal(&relation));
        let unfit = |why| Error::new(Code::InvalidDefinition, format!("cannot write to {relation}: {why}"));
        if split_name(&view.name).1.len() > MAX_NAME_BYTES {
            return Err(unfit("PostgreSQL allows a name only 63 bytes; give the view a shorter one"));
        }
        let kind = format!("SELECT concat(relkind, relpersistence) FROM pg_class WHERE oid = {oid}");
        let kind = connection.query_value(&kind).await?;
        let indexes = format!(
            "SELECT relname FROM pg_index JOIN pg_class ON oid = indexrelid \
             WHERE indrelid = {oid} AND starts_with(relname, '{INDEX_PREFIX}')"
        );
        let indexes = Vec::from_iter(connection.query(&indexes).await?.rows.into_iter().flatten().flatten());
        let is_ours = match authorship {
            _ if indexes.is_empty() => false,
            Authorship::Nobody => false,
            Authorship::ThisSink => true,
            Authorship::FormerSink { last, snapshot } => {
                let snapshot = format!("{}::pg_snapshot", snapshot.as_deref().map_or("NULL".into(), literal));
                let later = format!(
                    "SELECT 1 FROM ONLY {relation} WHERE age(xmin) < age('{last}'::xid) OR xmin <> '{last}'::xid AND (\
                         age(xmin) <= age(pg_snapshot_xmax({snapshot})::xid) \
                         OR xmin = ANY (ARRAY(SELECT pg_snapshot_xip({snapshot})::xid))) LIMIT 1"
                );
                connection.query_value(&later).await?.is_none()
            }
        };
        match kind.as_deref() {
            None => drop(connection.query(&format!("CREATE TABLE {relation} ()")).await?),
            Some("rp") if is_ours => {}
            Some("rp") => {
                // The lock keeps the table empty until it has been marked.
                let any_row = format!("LOCK {relation} IN SHARE MODE; SELECT 1 FROM {relation} LIMIT 1");
                if connection.query_value(&any_row).await?.is_some() {
                    return Err(unfit("it has rows that no sink wrote, which would be deleted; empty it or drop it"));
                }
            }
            Some("ru") => {
                return Err(unfit("it is unlogged, so a crash would empty it; run ALTER TABLE ... SET LOGGED"));
            }
            Some(_) => return Err(unfit("it is not an ordinary table")),
        }

        let mut is_created = !is_ours;
        let mut types = Vec::new();
        for Field { name, ty, .. } in &view.fields {
            let declared = format!(
                "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = {oid} AND attname = {}",
                literal(name)
            );
            types.push(match connection.query_value(&declared).await? {
                Some(declared) => declared,
                None => {
                    let ty = postgres_type(*ty);
                    connection.query(&format!("ALTER TABLE {relation} ADD {} {ty}", identifier(name))).await?;
                    is_created = true;
                    ty
                }
            });
        }

        let file =
            connection.query_value(&format!("SELECT pg_relation_filenode({oid})")).await?.ok_or_else(malformed)?;
        let mut table = Self {
            view: view.clone(),
            windows: None,
            relation,
            types,
            file,
            index_id: String::new(),
            column_numbers: String::new(),
        };
        table.column_numbers = connection.query_value(&table.column_numbers_query()).await?.unwrap_or_default();
        let definition = format!("{} ({})", table.relation, table.hash(table.columns()));
        // An index follows a column that is renamed, so the same definition may need another index, under another name.
        let is_in_order = table.column_numbers == (1..=view.fields.len()).join(" ");
        let numbers = if is_in_order { "" } else { &table.column_numbers };
        let mut index = format!("{INDEX_PREFIX}{:016x}", xxh3_64(format!("{definition}{numbers}").as_bytes()));
        if !indexes.iter().any(|existing| existing.starts_with(&index)) {
            // An earlier table of this name may have been renamed, and still have an index of this name.
            let existing = format!("SELECT to_regclass({})", literal(&format!("{}.{index}", identifier(schema))));
            if connection.query_value(&existing).await?.is_some() {
                index += &format!("_{}", table.file);
            }
            connection.query(&format!("CREATE INDEX {index} ON {definition}")).await?;
        }
        let index_id = format!(
            "SELECT min(oid) FROM pg_index JOIN pg_class ON oid = indexrelid \
             WHERE indrelid = {oid} AND starts_with(relname, '{index}')"
        );
        table.index_id = connection.query_value(&index_id).await?.ok_or_else(malformed)?;
        Ok((table, is_created))
    }

    pub(super) fn name(&self) -> &str {
        &self.view.name
    }

    /// Locks the tables for the open transaction, and fails unless they are still those that this instance began with.
    pub(super) async fn lock_all(connection: &mut PostgresConnection, tables: &[Self]) -> Result<()> {
        let names = tables.iter().map(|table| format!("ONLY {}", table.relation)).join(", ");
        let is_same = |table: &Self| {
            let Self { relation, file, index_id, column_numbers, .. } = table;
            format!(
                "pg_relation_filenode({}) = {file} AND pg_relation_filenode({index_id}) IS NOT NULL \
                 AND ({}) = '{column_numbers}'",
                literal(relation),
                table.column_numbers_query()
            )
        };
        let check = format!("LOCK {names} IN ROW EXCLUSIVE MODE; SELECT {}", tables.iter().map(is_same).join(" AND "));
        if connection.query_value(&check).await?.as_deref() != Some("t") {
            return Err(Error::new(Code::Unavailable, "one of its tables has been replaced, truncated or rewritten"));
        }
        Ok(())
    }

    /// Whether the table has as many rows as `rows`, in their windows. It does not if somebody has emptied it or added to it.
    pub(super) async fn has_count_of(&self, connection: &mut PostgresConnection, rows: &RowSet) -> Result<bool> {
        let stream = rows.stream();
        let count: Diff = offload(move || stream.map(|rows| rows.diffs().iter().sum::<Diff>()).sum()).await?;
        let scope = self.scope_of(rows).await?;
        let held =
            connection.query_value(&format!("SELECT count(*) FROM ONLY {} WHERE {scope}", self.relation)).await?;
        Ok(held == Some(count.to_string()))
    }

    /// The checksum of the table when it holds `rows`. The checksum of any changes can be added to it.
    ///
    /// It covers the columns' names and types too, and the table's file and index, so that no later instance resumes in a
    /// table whose values may have been replaced.
    pub(super) fn checksum_of_content(&self, rows: &RowSet) -> u64 {
        let columns =
            self.view.fields.iter().map(|field| format!("{} {}", identifier(&field.name), field.ty)).join(", ");
        xxh3_64(format!("{columns} {} {}", self.file, self.index_id).as_bytes()).wrapping_add(rows.checksum())
    }

    /// Deletes the rows that the view's `content` replaces. Unlike `TRUNCATE`, this blocks no reader, and shows none an
    /// empty table.
    pub(super) async fn make_way_for(&self, connection: &mut PostgresConnection, content: &RowSet) -> Result<()> {
        let scope = self.scope_of(content).await?;
        connection.query(&format!("DELETE FROM ONLY {} WHERE {scope}", self.relation)).await.map(drop)
    }

    /// Deletes the rows that have negative diffs, and returns whether the table had them all.
    pub(super) async fn delete(&self, connection: &mut PostgresConnection, changes: &RowSet) -> Result<bool> {
        let relation = &self.relation;
        let given = || self.types.iter().enumerate().map(|(column, ty)| format!("gone.c{column}::{ty}"));
        let stored = || self.columns().map(|column| format!("stored.{column}"));
        let names = (0..self.types.len()).map(|column| format!("c{column}")).join(", ");
        // The texts are compared because some values that are equal differ in form, as 1.0 and 1.00 do.
        let is_same = format!(
            "{} = {} AND ROW({})::text = ROW({})::text",
            self.hash(stored()),
            self.hash(given()),
            stored().join(", "),
            given().join(", ")
        );
        let mut unread = SignedRows::of(changes, &self.view, -1);
        while let Some((arrays, copies)) = unread.next(as_arrays).await? {
            let statement = format!(
                "DELETE FROM ONLY {relation} WHERE ctid = ANY (ARRAY(\
                     SELECT found.ctid FROM unnest({arrays}) AS gone (copies, {names}), \
                     LATERAL (SELECT ctid FROM ONLY {relation} AS stored WHERE {is_same} LIMIT gone.copies) AS found))"
            );
            if connection.query(&statement).await?.changed != copies {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Inserts the rows that have positive diffs, each that many times.
    pub(super) async fn insert(&self, connection: &mut PostgresConnection, changes: &RowSet) -> Result<()> {
        self.check_values_fit(connection, changes).await?;
        let mut unread = SignedRows::of(changes, &self.view, 1);
        let mut next = unread.next(as_copy_lines).await?;
        if next.is_none() {
            return Ok(());
        }
        connection.begin_copy(&format!("COPY {} ({}) FROM STDIN", self.relation, self.columns().join(", "))).await?;
        let mut message = Vec::new();
        while let Some(lines) = next {
            for (line, copies) in lines {
                for _ in 0..copies {
                    message.extend_from_slice(&line);
                    if message.len() >= COPY_MESSAGE_BYTES {
                        connection.send_copy_data(&message).await?;
                        message.clear();
                    }
                }
            }
            next = unread.next(as_copy_lines).await?;
        }
        connection.send_copy_data(&message).await?;
        connection.end_copy().await
    }

    /// Fails if a column that has another type than the view's would round or cut a value that is to be inserted.
    async fn check_values_fit(&self, connection: &mut PostgresConnection, changes: &RowSet) -> Result<()> {
        let columns = self.view.fields.iter().zip(&self.types).enumerate();
        let doubtful = Vec::from_iter(columns.filter(|(_, (field, declared))| may_change_values(field.ty, declared)));
        let mut unread = SignedRows::of(changes, &self.view, 1);
        while !doubtful.is_empty()
            && let Some(arrays) = unread.next(as_text_arrays).await?
        {
            for &(column, (Field { name, ty, .. }, declared)) in &doubtful {
                let wanted = postgres_type(*ty);
                let changed = format!(
                    "SELECT 1 FROM unnest({}) AS given WHERE given::{declared}::text::{wanted} <> given::{wanted} LIMIT 1",
                    arrays[column]
                );
                if connection.query_value(&changed).await?.is_some() {
                    let message = format!(
                        "cannot write to {}: column \"{name}\" has the type {declared}, which would change the view's \
                         values; give it the type {wanted}, or drop the table",
                        self.relation
                    );
                    return Err(Error::new(Code::InvalidDefinition, message));
                }
            }
        }
        Ok(())
    }

    fn column_numbers_query(&self) -> String {
        let names = self.view.fields.iter().map(|field| literal(&field.name)).join(", ");
        format!(
            "SELECT coalesce(string_agg(attnum::text, ' ' ORDER BY place), '') \
             FROM unnest(ARRAY[{names}]::name[]) WITH ORDINALITY AS wanted (name, place) \
             JOIN pg_attribute ON attrelid = {}::regclass AND attname = name",
            literal(&self.relation)
        )
    }

    /// The names of the view's columns in SQL.
    fn columns(&self) -> impl Iterator<Item = String> {
        self.view.fields.iter().map(|field| identifier(&field.name))
    }

    /// The expression that hashes a row of these `values`. The type `json` and its arrays have no hash of their own.
    fn hash(&self, values: impl Iterator<Item = String>) -> String {
        let hashable = |(value, ty): (String, &String)| match &**ty {
            "json" => format!("{value}::text"),
            "json[]" => format!("cardinality({value})"),
            _ => value,
        };
        format!("hash_record_extended(ROW({}), 0)", values.zip(&self.types).map(hashable).join(", "))
    }
}

/// Reads the rows of a set whose diffs have one sign, a chunk at a time. The set may be on disk.
struct SignedRows {
    /// The rows that are yet to be read. It is `None` while they are being read, and at their end.
    stream: Option<RowStream>,
    view: Arc<View>,
    sign: Diff,
}

impl SignedRows {
    fn of(rows: &RowSet, view: &Arc<View>, sign: Diff) -> Self {
        Self { stream: Some(rows.stream_leading(view.fields.len())), view: view.clone(), sign }
    }

    /// Returns what `render` makes of the next chunk, which is not empty.
    async fn next<T: Send + 'static>(&mut self, render: fn(&Chunk, &[Field]) -> T) -> Result<Option<T>> {
        let Some(mut stream) = self.stream.take() else { return Ok(None) };
        let view = self.view.clone();
        let sign = self.sign;
        let read = move || {
            let of_sign = |rows: Chunk| rows.filter(|row| rows.diffs()[row].signum() == sign);
            let rows = stream.by_ref().map(of_sign).find(|rows| !rows.is_empty())?;
            Some((stream, render(&rows, &view.fields)))
        };
        let (stream, rendered) = offload(read).await?.unzip();
        self.stream = stream;
        Ok(rendered)
    }
}

/// Writes rows with negative diffs as SQL arrays: one of how many copies go, and one of the texts of each column. Also
/// returns how many copies go in all.
fn as_arrays(rows: &Chunk, fields: &[Field]) -> (String, u64) {
    let copies = || rows.diffs().iter().map(|diff| diff.unsigned_abs());
    let arrays = format!("'{{{}}}'::bigint[], {}", copies().join(","), as_text_arrays(rows, fields).join(", "));
    (arrays, copies().sum())
}

/// Writes each column as an SQL array of the texts of its values.
fn as_text_arrays(rows: &Chunk, fields: &[Field]) -> Vec<String> {
    let mut arrays = Vec::new();
    for (column, field) in rows.columns().iter().zip(fields) {
        let element = |value| match value {
            ValueRef::Null => "NULL".into(),
            value => format!("\"{}\"", text::to_string(value, field.ty).replace('\\', "\\\\").replace('"', "\\\"")),
        };
        arrays.push(format!("{}::text[]", literal(&format!("{{{}}}", column.iter().map(element).join(",")))));
    }
    arrays
}

/// Writes each row as a line of `COPY`'s text format, with its diff.
fn as_copy_lines(rows: &Chunk, fields: &[Field]) -> Vec<(Vec<u8>, Diff)> {
    let mut printed = Vec::new();
    let line = |row| {
        let mut line = Vec::new();
        for (value, field) in rows.row(row).zip(fields) {
            printed.clear();
            text::print(value, field.ty, &mut printed);
            for &byte in &printed {
                match byte {
                    b'\\' => line.extend_from_slice(b"\\\\"),
                    b'\n' => line.extend_from_slice(b"\\n"),
                    b'\r' => line.extend_from_slice(b"\\r"),
                    b'\t' => line.extend_from_slice(b"\\t"),
                    _ => line.push(byte),
                }
            }
            line.extend_from_slice(if value == ValueRef::Null { b"\\N\t" } else { b"\t" });
        }
        line.pop();
        line.push(b'\n');
        (line, rows.diffs()[row])
    };
    (0..rows.len()).map(line).collect()
}

/// Whether a column of the `declared` type might take a value of the type `ty` without an error, and yet hold another.
fn may_change_values(ty: Type, declared: &str) -> bool {
    // The first two of these hold any text as it is, and the others refuse what they cannot hold.
    let is_exact = matches!(declared, "text" | "json" | "jsonb" | "uuid" | "smallint" | "integer" | "bigint");
    let is_json = ty.element().unwrap_or(ty) == Type::Json;
    !is_exact && !is_json && declared != postgres_type(ty)
}

/// The type that a new column gets in PostgreSQL. A computed numeric has the highest precision, and is a plain
/// `numeric`. An enum need not exist there, so it is a text.
fn postgres_type(ty: Type) -> String {
    match ty {
        Type::Numeric(Some((MAX_PRECISION, _))) => "numeric".into(),
        _ if ty.enum_type().is_some() => if ty.element().is_some() { "text[]" } else { "text" }.into(),
        _ => ty.to_string(),
    }
}
