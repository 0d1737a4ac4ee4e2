//! What the views should hold: their SQL, run from scratch by SQLite over the batches that were acknowledged.

use std::num::NonZero;
use std::ops::Add;
use std::thread;

use anyhow::Result;
use itertools::Itertools;
use rusqlite::types::{Value as SqlValue, ValueRef};
use rusqlite::{Connection, params_from_iter};
use serde_json::Value;
use xxhash_rust::xxh3::xxh3_64;

use super::writes::Applied;
use crate::record::Millis;
use crate::schema::{BACKLOG_RETENTION, EXPIRING, FLOOD_RETENTION, SALES_RETENTION, SQLITE_TABLES, Table, VIEWS, View};

/// A multiset of rows, as the sum of their hashes, so that changes can be added to it.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Content {
    hash: u64,
    pub errors: i64,
}

impl Content {
    pub(super) fn of(rows: &[Value]) -> Self {
        let mut content = Self::default();
        rows.iter().for_each(|row| content.add_row(row, 1));
        content
    }

    pub(super) fn add_row(&mut self, row: &Value, copies: i64) {
        self.hash = self.hash.wrapping_add(xxh3_64(row.to_string().as_bytes()).wrapping_mul(copies as u64));
    }
}

impl Add for Content {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { hash: self.hash.wrapping_add(other.hash), errors: self.errors + other.errors }
    }
}

type ByView<T> = [T; VIEWS.len()];

/// For each of `times`, the content of the views that are `wanted` then.
pub(super) fn contents(applied: &[Applied], times: &[Millis], wanted: &[ByView<bool>]) -> Result<Vec<ByView<Content>>> {
    let threads = thread::available_parallelism().map_or(1, NonZero::get).min(8);
    let share = times.len().div_ceil(threads).max(1);
    thread::scope(|scope| {
        let work = |times: &[Millis], wanted: &[ByView<bool>]| {
            let mut oracle = Oracle::new(applied)?;
            times.iter().zip(wanted).map(|(&time, wanted)| oracle.contents_at(time, wanted)).collect::<Result<Vec<_>>>()
        };
        let shares = times.chunks(share).zip(wanted.chunks(share));
        let threads = shares.map(|(times, wanted)| scope.spawn(move || work(times, wanted))).collect_vec();
        threads.into_iter().map(|thread| thread.join().expect("the oracle doesn't panic")).flatten_ok().collect()
    })
}

pub(super) fn rows_at(applied: &[Applied], view: &str, time: Millis) -> Result<Vec<String>> {
    let mut oracle = Oracle::new(applied)?;
    oracle.advance(time)?;
    Ok(oracle.rows(&VIEWS[View::index_of(view)])?.iter().map(Value::to_string).sorted().collect())
}

struct Oracle<'a> {
    sqlite: Connection,
    pending: &'a [Applied<'a>],
    /// The cached answers of views whose tables have not changed since the answers were computed.
    known: ByView<Option<Content>>,
}

impl<'a> Oracle<'a> {
    fn new(pending: &'a [Applied]) -> Result<Self> {
        let sqlite = Connection::open_in_memory()?;
        sqlite.set_prepared_statement_cache_capacity(64);
        sqlite.execute_batch("PRAGMA journal_mode = OFF; PRAGMA temp_store = MEMORY")?;
        sqlite.execute_batch(SQLITE_TABLES)?;
        Ok(Self { sqlite, pending, known: [None; VIEWS.len()] })
    }

    fn contents_at(&mut self, time: Millis, wanted: &ByView<bool>) -> Result<ByView<Content>> {
        self.advance(time)?;
        for view in wanted.iter().positions(|&is_wanted| is_wanted) {
            if self.known[view].is_none() {
                let is_error = |row: &Value| row.as_array().is_some_and(|values| values.iter().all(Value::is_null));
                let (errors, rows): (Vec<_>, Vec<_>) = self.rows(&VIEWS[view])?.into_iter().partition(is_error);
                self.known[view] = Some(Content { errors: errors.len() as i64, ..Content::of(&rows) });
            }
        }
        Ok(self.known.map(Option::unwrap_or_default))
    }

    fn advance(&mut self, time: Millis) -> Result<()> {
        let due;
        (due, self.pending) = self.pending.split_at(self.pending.partition_point(|batch| batch.receipt.stamp <= time));
        for applied in due {
            let mut statement = self.sqlite.prepare_cached(statement(applied.batch.table, applied.batch.is_delete))?;
            for row in applied.rows() {
                statement.execute(params_from_iter(row.iter().map(to_sqlite)))?;
            }
        }
        self.sqlite.execute("UPDATE clock SET now = ?", [time])?;
        self.sqlite.execute("DELETE FROM sales WHERE at <= ?", [time - SALES_RETENTION])?;
        self.sqlite.execute("DELETE FROM flood WHERE at <= ?", [time - FLOOD_RETENTION])?;
        self.sqlite.execute("DELETE FROM backlog WHERE at <= ?", [time - BACKLOG_RETENTION])?;
        for table in due.iter().map(|applied| applied.batch.table).chain(EXPIRING).unique() {
            VIEWS.iter().positions(|view| view.reads(table)).for_each(|view| self.known[view] = None);
        }
        Ok(())
    }

    fn rows(&self, view: &View) -> Result<Vec<Value>> {
        let mut statement = self.sqlite.prepare_cached(view.sqlite)?;
        let columns = statement.column_count();
        let rows =
            statement.query_map([], |row| (0..columns).map(|column| row.get_ref(column).map(to_json)).collect())?;
        Ok(rows.try_collect()?)
    }
}

fn statement(table: Table, is_delete: bool) -> &'static str {
    match table {
        Table::Members if is_delete => "DELETE FROM members WHERE name = ?",
        Table::Members => "INSERT OR REPLACE INTO members VALUES (?, ?, ?)",
        Table::Stock if is_delete => {
            "DELETE FROM stock WHERE rowid = (SELECT rowid FROM stock WHERE item = ? AND shelf IS ?)"
        }
        Table::Stock => "INSERT INTO stock VALUES (?, ?)",
        Table::Sales => "INSERT INTO sales VALUES (?, ?, ?, ?)",
        Table::Takings => "INSERT INTO takings VALUES (?, ?)",
        Table::Inbox => "INSERT INTO inbox VALUES (?, ?)",
        Table::Flood => "INSERT INTO flood VALUES (?, ?)",
        Table::Backlog => "INSERT INTO backlog VALUES (?, ?)",
        Table::Photos if is_delete => "DELETE FROM photos WHERE id = ?",
        Table::Photos => "INSERT OR REPLACE INTO photos VALUES (?, ?, ?, ?)",
    }
}

fn to_sqlite(value: &Value) -> SqlValue {
    value.as_str().map_or_else(|| value.as_i64().into(), |text| text.to_owned().into())
}

fn to_json(value: ValueRef) -> Value {
    match value {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(number) => number.into(),
        ValueRef::Real(number) => number.into(),
        ValueRef::Text(bytes) | ValueRef::Blob(bytes) => String::from_utf8_lossy(bytes).into(),
    }
}
