//! The batches that the producers send: how they are drawn, and how they look on the wire.

use std::fmt::{self, Write};
use std::iter::repeat_n;
use std::sync::Arc;

use anyhow::Result;
use arrow_array::{ArrayRef, Int64Array, RecordBatch, StringArray, TimestampMillisecondArray};
use arrow_ipc::writer::StreamWriter;
use chrono::DateTime;
use fastrand::Rng;
use itertools::Itertools;
use md5::{Digest, Md5};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};
use xxhash_rust::xxh3::xxh3_64;

use crate::record::{Millis, clock};
use crate::schema::{BACKLOG_AGE, BACKLOG_ROWS, FLOOD_ROWS, LATENESS, Table};

#[derive(Serialize, Deserialize, Clone, PartialEq, Eq, Hash)]
pub(crate) struct BatchName {
    pub producer: String,
    pub sequence: u64,
}

impl fmt::Display for BatchName {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "batch {} of {}", self.sequence, self.producer)
    }
}

#[derive(Serialize, Deserialize, Clone)]
pub(crate) struct Batch {
    pub name: BatchName,
    pub table: Table,
    pub is_delete: bool,
    /// In the order of the table's columns, with event times in milliseconds.
    pub rows: Vec<Vec<Value>>,
}

impl Batch {
    /// Keys are few, so that batches of one stamp often touch the same one and their order matters.
    pub(crate) fn draw(name: BatchName, rng: &mut Rng) -> Self {
        let (table, is_delete, max_rows) = match rng.u8(..106) {
            0..22 => (Table::Members, false, 4),
            22..28 => (Table::Members, true, 3),
            28..40 => (Table::Stock, false, 4),
            40..58 => (Table::Stock, true, 6),
            58..88 => (Table::Sales, false, 10),
            88..100 => (Table::Takings, false, 2),
            _ => (Table::Inbox, false, 2),
        };
        let rows = (0..rng.usize(1..=max_rows)).map(|_| draw_row(table, is_delete, rng)).collect();
        Self { name, table, is_delete, rows }
    }

    pub(crate) fn wave(table: Table, name: BatchName, wave: u64) -> Self {
        let age = if table == Table::Backlog { BACKLOG_AGE } else { 0 };
        Self { name, table, is_delete: false, rows: vec![vec![json!(wave), json!(clock() - age)]] }
    }

    /// A few photos, or the ids of some to delete. About one batch in forty has a photo of nearly 1 MiB.
    pub(crate) fn photos(name: BatchName, rng: &mut Rng) -> Self {
        let is_delete = rng.u8(..10) == 0;
        let draw = |rng: &mut Rng| {
            let id = json!(rng.u16(..600));
            if is_delete {
                return vec![id];
            }
            let seed = rng.u64(..10_u64.pow(15));
            let width = if rng.u8(..250) == 0 { rng.u64(900_000..1_040_000) } else { rng.u64(1_000..8_000) };
            let digest = format!("{:02x}", Md5::digest(photo(seed, width)).iter().format(""));
            vec![id, json!(seed), json!(width), json!(digest)]
        };
        let rows = (0..rng.usize(1..=12)).map(|_| draw(rng)).collect();
        Self { name, table: Table::Photos, is_delete, rows }
    }

    /// Returns a batch with the same name and different rows.
    pub(crate) fn impostor(&self) -> Self {
        let mut other = self.clone();
        other.rows.push(self.rows[0].clone());
        other
    }

    pub(crate) fn path(&self) -> String {
        format!("/v1/tables/{}/rows{}", self.table.name(), if self.is_delete { "?op=delete" } else { "" })
    }

    /// The content type and the body. The name picks the format, since a resend must be the very same bytes.
    pub(crate) fn encode(&self) -> (&'static str, Vec<u8>) {
        if self.table != Table::Photos || self.is_delete {
            return self.encode_rows();
        }
        let number = |value: &Value| value.as_u64().expect("we drew this number");
        let rows = self.rows.iter().map(|row| vec![row[0].clone(), photo(number(&row[1]), number(&row[2])).into()]);
        Self { rows: rows.collect(), ..self.clone() }.encode_rows()
    }

    fn encode_rows(&self) -> (&'static str, Vec<u8>) {
        let is_arrow = xxh3_64(self.name.to_string().as_bytes()).is_multiple_of(3);
        match self.copies() {
            _ if is_arrow => ("application/vnd.apache.arrow.stream", self.arrow().expect("the columns are alike")),
            Some(copies) => ("text/csv", self.csv(copies).into()),
            None => ("application/x-ndjson", self.ndjson().into()),
        }
    }

    /// Returns how many rows in the engine this batch's single row stands for, if it is a bulk batch.
    pub(crate) fn copies(&self) -> Option<usize> {
        match self.table {
            Table::Flood => Some(FLOOD_ROWS),
            Table::Backlog => Some(BACKLOG_ROWS),
            _ => None,
        }
    }

    fn csv(&self, copies: usize) -> String {
        let rest = format!(",{},{}\n", self.rows[0][0], timestamp(&self.rows[0][1]));
        let mut body = String::from("n,wave,at\n");
        (0..copies).for_each(|n| write!(body, "{n}{rest}").expect("a string takes any text"));
        body
    }

    fn ndjson(&self) -> String {
        let field = |(&column, value): (&&str, &Value)| {
            (column.to_owned(), if column == "at" { timestamp(value).into() } else { value.clone() })
        };
        let object = |row: &Vec<Value>| Value::from(Map::from_iter(self.table.columns().iter().zip(row).map(field)));
        self.rows.iter().map(object).join("\n")
    }

    fn arrow(&self) -> Result<Vec<u8>> {
        let column = |(place, &name): (usize, &&'static str)| -> (&str, ArrayRef) {
            let values = self.rows.iter().flat_map(|row| repeat_n(&row[place], self.copies().unwrap_or(1)));
            let numbers = values.clone().map(Value::as_i64);
            match &self.rows[0][place] {
                Value::String(_) => (name, Arc::new(StringArray::from_iter(values.map(Value::as_str)))),
                _ if name == "at" => {
                    (name, Arc::new(TimestampMillisecondArray::from_iter(numbers).with_timezone_utc()))
                }
                _ => (name, Arc::new(Int64Array::from_iter(numbers))),
            }
        };
        let columns = self.table.columns()[..self.rows[0].len()].iter().enumerate().map(column);
        let counter = self.copies().map(|n| ("n", Arc::new(Int64Array::from_iter_values(0..n as i64)) as ArrayRef));
        let rows = RecordBatch::try_from_iter(columns.chain(counter))?;
        let mut writer = StreamWriter::try_new(Vec::new(), &rows.schema())?;
        writer.write(&rows)?;
        Ok(writer.into_inner()?)
    }

    /// Each row's event time, if the table has a lateness.
    pub(crate) fn event_times(&self) -> Option<Vec<Millis>> {
        (self.table == Table::Sales).then(|| self.rows.iter().filter_map(|row| row[3].as_i64()).collect())
    }
}

fn draw_row(table: Table, is_delete: bool, rng: &mut Rng) -> Vec<Value> {
    let member = json!(format!("{}{}", ["Ann ", "zoë-", "O'\"", "李"][rng.usize(..4)], rng.u8(..15)));
    let item = json!(format!("item/{}", rng.u8(..12)));
    match table {
        Table::Members if is_delete => vec![member],
        Table::Members => {
            vec![member, json!(["chess", "choir", "Rowing", "ski"][rng.usize(..4)]), json!(rng.i8(-9..40))]
        }
        Table::Stock => vec![item, json!(Some(rng.u8(..5)).filter(|&shelf| shelf > 0))],
        Table::Sales => vec![member, item, json!(rng.u8(..100)), json!(clock() - draw_age(rng))],
        Table::Takings | Table::Inbox | Table::Flood | Table::Backlog => {
            vec![json!(rng.u8(..8)), json!(rng.u32(..1_000_000))]
        }
        Table::Photos => unreachable!("photos are drawn by `Batch::photos`"),
    }
}

/// A text of `width` characters that begins with its `seed`, and hardly compresses.
fn photo(seed: u64, width: u64) -> String {
    let mut rng = Rng::with_seed(seed);
    format!("{seed:015}").chars().chain(std::iter::repeat_with(|| rng.alphanumeric())).take(width as usize).collect()
}

fn draw_age(rng: &mut Rng) -> Millis {
    match rng.u16(..2_000) {
        0 => -86_400_000,
        1..100 => rng.i64(-3_000..0),
        100..300 => LATENESS + rng.i64(-300..300),
        300..500 => LATENESS + rng.i64(0..7_000),
        500..900 => rng.i64(0..LATENESS),
        _ => rng.i64(0..500),
    }
}

fn timestamp(millis: &Value) -> String {
    millis.as_i64().and_then(DateTime::from_timestamp_millis).expect("we drew this time").to_rfc3339()
}
