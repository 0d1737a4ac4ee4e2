//! The batches that the producers send: how they are drawn, and how they look on the wire.

use std::fmt::{self, Write};

use chrono::DateTime;
use fastrand::Rng;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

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
        let (table, is_delete, most_rows) = match rng.u8(..100) {
            0..22 => (Table::Members, false, 4),
            22..28 => (Table::Members, true, 3),
            28..40 => (Table::Stock, false, 4),
            40..58 => (Table::Stock, true, 6),
            58..88 => (Table::Sales, false, 10),
            _ => (Table::Takings, false, 2),
        };
        let rows = (0..rng.usize(1..=most_rows)).map(|_| draw_row(table, is_delete, rng)).collect();
        Self { name, table, is_delete, rows }
    }

    pub(crate) fn wave(table: Table, name: BatchName, wave: u64) -> Self {
        let age = if table == Table::Backlog { BACKLOG_AGE } else { 0 };
        Self { name, table, is_delete: false, rows: vec![vec![json!(wave), json!(clock() - age)]] }
    }

    /// Other content under the same name.
    pub(crate) fn impostor(&self) -> Self {
        let mut other = self.clone();
        other.rows.push(self.rows[0].clone());
        other
    }

    pub(crate) fn path(&self) -> String {
        format!("/v1/tables/{}/rows{}", self.table.name(), if self.is_delete { "?op=delete" } else { "" })
    }

    /// The content type and the body.
    pub(crate) fn encode(&self) -> (&'static str, String) {
        if let Table::Flood | Table::Backlog = self.table {
            let rows = if self.table == Table::Flood { FLOOD_ROWS } else { BACKLOG_ROWS };
            let rest = format!(",{},{}\n", self.rows[0][0], timestamp(&self.rows[0][1]));
            let mut body = String::from("n,wave,at\n");
            (0..rows).for_each(|n| write!(body, "{n}{rest}").expect("a string takes any text"));
            return ("text/csv", body);
        }
        let field = |(&column, value): (&&str, &Value)| {
            (column.to_owned(), if column == "at" { timestamp(value).into() } else { value.clone() })
        };
        let object = |row: &Vec<Value>| Value::from(Map::from_iter(self.table.columns().iter().zip(row).map(field)));
        ("application/x-ndjson", self.rows.iter().map(object).join("\n"))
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
        Table::Takings | Table::Flood | Table::Backlog => vec![json!(rng.u8(..8)), json!(rng.u32(..1_000_000))],
    }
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
