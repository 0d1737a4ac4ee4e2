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
use deltaflow_model::{Chunk, Code, CommitTime, Diff, Error, Field, Result, Type, ValueRef};
use deltaflow_scalar::{MAX_PRECISION, text};
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

use super::referenced::ReferencedKey;
use crate::postgres::connection::{PostgresConnection, malformed};
use crate::postgres::{identifier, literal, offload};

/// Rows are sent to a `COPY` in messages of about this size.
const COPY_MESSAGE_BYTES: usize = 256 << 10;
/// PostgreSQL cuts a longer name short, so that two views could come to share a table.
const MAX_NAME_BYTES: usize = 63;
/// How the names of a sink's indexes begin.
pub(super) const INDEX_PREFIX: &str = "deltaflow_rows_";

/// A table in PostgreSQL that has a column for each of a view's.
pub(super) struct SinkTable {
    pub(super) view: Arc<View>,
    /// The table's name in SQL.
    pub(super) relation: String,
    /// The table's id in PostgreSQL.
    pub(super) id: String,
    /// The type that each of the view's columns has in the table.
    pub(super) types: Vec<String>,
    /// The file that held the table's rows when this instance began. It changes if the table is replaced, truncated or
    /// rewritten.
    file: String,
    /// The id of the sink's index, which goes if one of the view's columns is dropped or given another type.
    pub(super) index_id: String,
    /// The numbers that the view's columns have in the table, which change if another column takes the name of one.
    column_numbers: String,
    /// The ids of the table's triggers, which include those of the foreign keys on both sides.
    triggers: String,
    /// Whether a trigger runs before each row is written, and so may change it.
    pub(super) has_row_triggers: bool,
    /// The time that the table is at, if that is known.
    pub(super) complete: Option<CommitTime>,
    /// The key that changed rows must keep, if there is one.
    pub(super) key: Option<ReferencedKey>,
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
    /// Creates the view's table, its columns and its index where they are missing, and also returns whether it is
    /// now at no complete time. A table that exists must be empty, unless it has a sink's index and, by its
    /// `authorship`, a sink's rows.
    pub(super) async fn provide(
        connection: &mut PostgresConnection,
        schema: &str,
        view: &Arc<View>,
        authorship: Authorship,
    ) -> Result<(Self, bool)> {
        let relation = format!("{}.{}", identifier(schema), identifier(split_name(&view.name).1));
        let oid = format!("to_regclass({})", literal(&relation));
        let unfit = |why| unfit(&relation, why);
        if split_name(&view.name).1.len() > MAX_NAME_BYTES {
            return Err(unfit("PostgreSQL allows a name only 63 bytes; give the view a shorter one"));
        }
        let kind = format!("SELECT concat(relkind, relpersistence) FROM pg_class WHERE oid = {oid}");
        let kind = connection.query_value(&kind).await?;
        if connection.query_value(&format!("SELECT {}", is_diverted(&oid))).await?.as_deref() == Some("t") {
            return Err(unfit("it has child tables or rules, so its rows need not be those that the sink writes"));
        }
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
                    // The time of a table of final windows says which of them it has, whatever its columns are.
                    is_created |= !view.is_final();
                    ty
                }
            });
        }

        let file =
            connection.query_value(&format!("SELECT pg_relation_filenode({oid})")).await?.ok_or_else(malformed)?;
        let id = connection.query_value(&format!("SELECT {oid}::oid")).await?.ok_or_else(malformed)?;
        // The two bits stand for FOR EACH ROW and BEFORE.
        let row_trigger = format!("SELECT 1 FROM pg_trigger WHERE tgrelid = {id} AND tgtype & 3 = 3");
        let triggers = connection.query_value(&triggers_query(&id)).await?.unwrap_or_default();
        let mut table = Self {
            view: view.clone(),
            relation,
            id,
            triggers,
            has_row_triggers: connection.query_value(&row_trigger).await?.is_some(),
            complete: None,
            key: None,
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
        table.key = table.provide_key(connection).await?;
        Ok((table, is_created))
    }

    pub(super) fn has_triggers(&self) -> bool {
        !self.triggers.is_empty()
    }

    /// The error that says `why` the table cannot be kept equal to its view.
    pub(super) fn unfit(&self, why: &str) -> Error {
        unfit(&self.relation, why)
    }

    pub(super) fn name(&self) -> &str {
        &self.view.name
    }

    /// Locks the tables for the open transaction, and fails unless they are still those that this instance began with.
    pub(super) async fn lock_all(connection: &mut PostgresConnection, tables: &[Self]) -> Result<()> {
        let names = tables.iter().map(|table| format!("ONLY {}", table.relation)).join(", ");
        let is_same = |table: &Self| {
            let Self { relation, id, file, index_id, column_numbers, triggers, .. } = table;
            format!(
                "pg_relation_filenode({}) = {file} AND pg_relation_filenode({index_id}) IS NOT NULL \
                 AND ({}) = '{column_numbers}' AND ({}) = '{triggers}' AND NOT {}",
                literal(relation),
                table.column_numbers_query(),
                triggers_query(id),
                is_diverted(id)
            )
        };
        let check = format!("LOCK {names} IN ROW EXCLUSIVE MODE; SELECT {}", tables.iter().map(is_same).join(" AND "));
        if connection.query_value(&check).await?.as_deref() != Some("t") {
            return Err(Error::new(Code::Unavailable, "one of its tables has been replaced, truncated or altered"));
        }
        Ok(())
    }

    /// How many of the table's rows, called `stored`, meet the `condition`.
    pub(super) async fn count(&self, connection: &mut PostgresConnection, condition: &str) -> Result<u64> {
        let count = format!("SELECT count(*) FROM ONLY {} AS stored WHERE {condition}", self.relation);
        connection.query_value(&count).await?.and_then(|count| count.parse().ok()).ok_or_else(malformed)
    }

    /// How many copies there are of the `rows` whose diffs have this `sign`.
    pub(super) async fn copies(&self, rows: &RowSet, sign: Diff) -> Result<u64> {
        let stream = rows.stream_leading(self.view.fields.len());
        let of_chunk = move |rows: Chunk| rows.diffs().iter().map(|diff| (diff * sign).max(0) as u64).sum::<u64>();
        offload(move || stream.map(of_chunk).sum()).await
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

    /// Deletes the rows, called `stored`, that meet the `condition` and have not been updated, and returns how many. Unlike
    /// `TRUNCATE`, this blocks no reader, and shows none an empty table.
    pub(super) async fn delete_where(&self, connection: &mut PostgresConnection, condition: &str) -> Result<u64> {
        let is_gone = self.key.as_ref().map_or("true".into(), ReferencedKey::is_gone);
        let delete = format!("DELETE FROM ONLY {} AS stored WHERE {condition} AND {is_gone}", self.relation);
        Ok(connection.query(&delete).await?.changed)
    }

    /// The same for the rows that have negative diffs.
    pub(super) async fn delete(&self, connection: &mut PostgresConnection, changes: &RowSet) -> Result<u64> {
        let mut deleted = 0;
        let mut unread = SignedRows::of(changes, &self.view, -1);
        while let Some(arrays) = unread.next(as_arrays).await? {
            deleted += self.delete_where(connection, &format!("ctid = ANY ({})", self.places_of(&arrays))).await?;
        }
        Ok(deleted)
    }

    /// How many the table has of the `rows` that have positive diffs.
    pub(super) async fn count_among(&self, connection: &mut PostgresConnection, rows: &RowSet) -> Result<u64> {
        let mut found = 0;
        let mut unread = SignedRows::of(rows, &self.view, 1);
        while let Some(arrays) = unread.next(as_arrays).await? {
            let count = connection.query_value(&format!("SELECT cardinality({})", self.places_of(&arrays))).await?;
            found += count.and_then(|count| count.parse::<u64>().ok()).ok_or_else(malformed)?;
        }
        Ok(found)
    }

    /// The SQL array of the places of the table's rows that are in the [`arrays`](as_arrays).
    fn places_of(&self, arrays: &str) -> String {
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
        format!(
            "ARRAY(SELECT found.ctid FROM unnest({arrays}) AS gone (copies, {names}), \
             LATERAL (SELECT ctid FROM ONLY {relation} AS stored WHERE {is_same} LIMIT gone.copies) AS found)"
        )
    }

    /// Inserts the rows that have positive diffs, each that many times, into the table `target`. Returns how many it took.
    pub(super) async fn copy(
        &self,
        connection: &mut PostgresConnection,
        target: &str,
        changes: &RowSet,
    ) -> Result<u64> {
        self.check_values_fit(connection, changes).await?;
        let mut unread = SignedRows::of(changes, &self.view, 1);
        let mut next = unread.next(as_copy_lines).await?;
        if next.is_none() {
            return Ok(0);
        }
        connection.begin_copy(&format!("COPY {target} ({}) FROM STDIN", self.columns().join(", "))).await?;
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
        Ok(connection.end_copy().await?.changed)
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
                // The type `json` has no equality.
                let compared = if ty.element().unwrap_or(*ty) == Type::Json {
                    wanted.replace("json", "jsonb")
                } else {
                    wanted.clone()
                };
                let changed = format!(
                    "SELECT 1 FROM unnest({}) AS given WHERE given::{declared}::text::{compared} <> given::{compared} LIMIT 1",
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
    pub(super) fn columns(&self) -> impl Iterator<Item = String> {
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

fn unfit(relation: &str, why: &str) -> Error {
    Error::new(Code::InvalidDefinition, format!("cannot write to {relation}: {why}"))
}

/// The condition that the table with this `oid` has child tables or rules.
fn is_diverted(oid: &str) -> String {
    format!(
        "(EXISTS (SELECT FROM pg_inherits WHERE inhparent = {oid}) OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class = {oid}))"
    )
}

fn triggers_query(oid: &str) -> String {
    format!("SELECT coalesce(string_agg(oid::text, ' ' ORDER BY oid), '') FROM pg_trigger WHERE tgrelid = {oid}")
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

/// Writes rows as SQL arrays: one of how many copies each has, and one of the texts of each column.
fn as_arrays(rows: &Chunk, fields: &[Field]) -> String {
    let copies = rows.diffs().iter().map(|diff| diff.unsigned_abs()).join(",");
    format!("'{{{copies}}}'::bigint[], {}", as_text_arrays(rows, fields).join(", "))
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
    let is_integer = matches!(ty, Type::Int2 | Type::Int4 | Type::Int8);
    // The first two hold any text as it is, and an integer refuses another that it cannot hold.
    let is_exact =
        matches!(declared, "text" | "json") || is_integer && matches!(declared, "smallint" | "integer" | "bigint");
    !is_exact && declared != postgres_type(ty)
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
