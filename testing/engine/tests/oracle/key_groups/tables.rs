//! Tables that share a key, and the rows that come and go in them.
//!
//! `s` is a stream with a retention, and `e` another stream or a multiset. `m` and `p` are keyed, and `p` may have
//! versions. `z` is a multiset that is empty until it makes a view overflow. All those have the same columns. `d` is a
//! small table that is looked up by `g`.

use std::collections::BTreeMap;

use deltaflow_model::{CommitTime, Op};
use deltaflow_scalar::text;
use deltaflow_tests::dice::Dice;
use deltaflow_tests::rig::Batch;
use itertools::Itertools;

use crate::script::{Removal, Row, Step, TableDefinition};

/// The key is `k`, or `k` and `j`. `g` has few values, `at` is the event time, and `due` is a deadline.
pub(super) const COLUMNS: [&str; 7] = ["k", "j", "g", "v", "t", "at", "due"];
const G: usize = 2;
const V: usize = 3;
const AT: usize = 5;
const DUE: usize = 6;

/// So many copies of a row overflow a count if they are joined seven times.
const COPIES: usize = 600;

/// Gives the text of the key that has a number.
type KeyText = fn(usize) -> String;

/// Each type of `k`, with its keys.
const KEY_TYPES: [(&str, KeyText); 8] = [
    ("int", |number| number.to_string()),
    ("bigint", |number| number.to_string()),
    ("bigint", |number| (number as i64).wrapping_mul(0x5851_F42D_4C95_7F2D).to_string()),
    ("text", |number| format!("P{number}")),
    ("text", |number| format!("PARCEL-0000-0000-{number:08}")),
    // The empty text, and texts on both sides of the longest that fits in a slot.
    ("text", |number| if number == 0 { String::new() } else { format!("{number:x>0$}", 12 + number % 7) }),
    // A few keys are too long for a key table.
    ("text", |number| format!("{number:y>0$}", if number % 61 == 47 { 1100 } else { number % 20 })),
    ("uuid", |number| format!("00000000-0000-4000-8000-{number:012x}")),
];

/// What stays the same throughout a script.
pub(super) struct Schema {
    pub(super) tables: Vec<TableDefinition>,
    /// The names of the key's columns.
    pub(super) key: &'static [&'static str],
    /// Retentions, windows and the gaps between ticks are a few of these. The planner treats brief retentions otherwise.
    pub(super) unit_ms: u64,
    /// The number of values of `g`.
    pub(super) groups: usize,
    /// About the number of values of `v` at one time.
    pub(super) values: usize,
    key_text: KeyText,
    has_null_keys: bool,
}

impl Schema {
    pub(super) fn new(dice: &Dice) -> Self {
        let (key_type, key_text) = dice.pick(&KEY_TYPES);
        let key = &COLUMNS[..dice.pick(&[1, 1, 1, 2])];
        let second_type = dice.pick(&["int", "text"]);
        let unit_ms = dice.pick(&[1000, 100_000, 100_000, 3_600_000]);
        let has_null_keys = dice.percent(30);
        let table = |name: &str, is_keyed: bool, options: String, units: Option<i64>| {
            let required = if is_keyed || !has_null_keys { " NOT NULL" } else { "" };
            let primary = if is_keyed { format!(", PRIMARY KEY ({})", key.join(", ")) } else { String::new() };
            let retention = units.map(|units| (AT, units as u64 * unit_ms / 1000));
            let expiry = retention.map(|(_, seconds)| format!(", event_time = 'at', retention = '{seconds} seconds'"));
            TableDefinition {
                name: name.into(),
                columns: format!(
                    "k {key_type}{required}, j {second_type}{required}, g int NOT NULL, v int, t text, \
                     at timestamptz NOT NULL, due timestamptz{primary}"
                ),
                options: options + &expiry.unwrap_or_default(),
                key_width: if is_keyed { key.len() } else { 0 },
                indexed: vec!["k"],
                retention,
            }
        };
        let stream = |hinted_percent| match dice.percent(hinted_percent) {
            true => format!("append_only = true, partition_by = '{}'", key.join(", ")),
            false => dice
                .pick(&["append_only = true", "append_only = true", "append_only = true, partition_by = 'k'"])
                .into(),
        };
        let changing = || "append_only = false".to_owned();
        let units = |percent| dice.percent(percent).then(|| dice.within(4..=10));
        let tables = vec![
            table("s", false, stream(80), units(100)),
            table("e", false, if dice.percent(75) { stream(80) } else { changing() }, units(70)),
            table("m", true, changing(), units(75)),
            match dice.percent(30) {
                true => table("p", true, "version_column = 'g'".into(), None),
                false => table("p", true, changing(), units(30)),
            },
            table("z", false, changing(), None),
            TableDefinition {
                name: "d".into(),
                columns: "g int NOT NULL, r int NOT NULL, PRIMARY KEY (g)".into(),
                options: format!("replicated = {}", dice.percent(85)),
                key_width: 1,
                indexed: Vec::new(),
                retention: None,
            },
        ];
        let (groups, values) = (dice.pick(&[2, 2, 3, 5, 12]), dice.pick(&[3, 12, 1000, 1000]));
        Self { tables, key, unit_ms, groups, values, key_text, has_null_keys }
    }
}

/// Makes the batches of each tick.
pub(super) struct Traffic<'a> {
    dice: &'a Dice,
    schema: &'a Schema,
    /// The schema's, with the retentions that they have now.
    tables: Vec<TableDefinition>,
    /// Most rows have a key from this many, which move on as time passes.
    keys: usize,
    /// By how many keys they move on in a tick, and by how much the values of `v` do.
    drifts: (usize, i64),
    hot_percent: usize,
    ticks: usize,
    /// The last row that was written for each key of each table, whether or not it is still there.
    written: BTreeMap<String, BTreeMap<Row, Row>>,
}

impl<'a> Traffic<'a> {
    pub(super) fn new(dice: &'a Dice, schema: &'a Schema) -> Self {
        let keys = if dice.percent(4) { dice.pick(&[150, 400]) } else { dice.pick(&[4, 12, 12, 24, 24, 40, 40, 80]) };
        let drifts = (dice.pick(&[0, 1, keys / 8, keys / 3]), dice.pick(&[0, 0, 1, -1]) * schema.values as i64 / 3);
        let (tables, hot_percent) = (schema.tables.clone(), dice.pick(&[0, 0, 5, 25]));
        Self { dice, schema, tables, keys, drifts, hot_percent, ticks: 0, written: BTreeMap::new() }
    }

    pub(super) fn batches(&mut self, now: CommitTime) -> Vec<Batch> {
        let dice = self.dice;
        self.ticks += 1;
        let mut batches = Vec::new();
        if self.ticks == 1 || dice.percent(25) {
            let groups = (0..self.schema.groups).filter(|_| dice.percent(if self.ticks == 1 { 90 } else { 30 }));
            let rows = groups.map(|g| vec![Some(g.to_string()), Some(dice.roll(3).to_string())]).collect();
            let op = if self.ticks > 1 && dice.percent(25) { Op::Delete } else { Op::Upsert };
            batches.push(Batch { table: "d".into(), op, rows });
        }
        let busy_percent = dice.pick(&[0, 30, 80, 80, 100, 100]);
        for (table, share) in [("s", 1), ("e", 6), ("m", 2), ("p", 3), ("s", 4), ("m", 8)] {
            let most = 1 + self.keys / share;
            let rows = dice.several(1..=most as i64, || vec![self.row(table, now); dice.pick(&[1, 1, 1, 1, 1, 2])]);
            if dice.percent(busy_percent) {
                batches.push(Batch { table: table.into(), op: Op::Upsert, rows: rows.concat() });
            }
        }
        for table in ["m", "p", "e"] {
            if !self.table(table).options.contains("append_only = true") && dice.percent(busy_percent / 2) {
                batches.extend(self.churn(table, now));
            }
        }
        if dice.percent(15) {
            batches.extend(self.drain(now));
        }
        batches.retain(|batch| !batch.rows.is_empty());
        for Batch { table, rows, .. } in batches.iter().filter(|batch| batch.op == Op::Upsert && batch.table != "d") {
            let by_key = rows.iter().map(|row| (row[..self.schema.key.len()].to_vec(), row.clone()));
            self.written.entry(table.clone()).or_default().extend(by_key);
        }
        batches
    }

    /// A row of a new key for each table, and very many copies of it for `z`.
    pub(super) fn overflowing(&self, now: CommitTime) -> Vec<Batch> {
        let mut row = self.row("m", now);
        (row[0], row[AT]) = (Some((self.schema.key_text)(1_000_001)), Some(timestamp(now, 0)));
        let batch = |(table, copies): (&str, usize)| Batch {
            table: table.into(),
            op: Op::Upsert,
            rows: vec![row.clone(); copies],
        };
        [("s", 1), ("m", 1), ("p", 1), ("z", COPIES)].map(batch).into()
    }

    /// A purge or a shorter retention.
    pub(super) fn removal(&mut self) -> Step {
        let dice = self.dice;
        let tables = self.tables[..4].iter_mut().filter(|table| table.version_column().is_none());
        let table = dice.among(tables).expect("only one has versions");
        let name = table.name.clone();
        if let Some((_, seconds)) = table.retention.as_mut().filter(|(_, seconds)| *seconds > 2 && dice.percent(25)) {
            *seconds = *seconds * 3 / 4;
            return Step::Remove(name, Removal::Retention(*seconds));
        }
        let (column, value) = match dice.percent(70) {
            true => (G, dice.roll(self.schema.groups).to_string()),
            false => (0, (self.schema.key_text)(self.key_number())),
        };
        Step::Remove(name, Removal::Purge { column: (column, COLUMNS[column]), value, is_in_place: dice.percent(60) })
    }

    /// A value of `k` that is likely to have rows, in SQL.
    pub(super) fn key_literal(&self) -> String {
        format!("'{}'", (self.schema.key_text)(self.key_number()))
    }

    /// Deletes and upserts of the same few rows, several times over. Some put back just what was there.
    fn churn(&self, table: &str, now: CommitTime) -> Vec<Batch> {
        let dice = self.dice;
        let mut known = dice.shuffled(self.written.get(table).into_iter().flat_map(BTreeMap::values).cloned());
        known.truncate(1 + dice.roll(1 + self.keys / 4));
        known.extend(dice.several(0..=2, || self.row(table, now)));
        let batch = || {
            let op = dice.pick(&[Op::Upsert, Op::Delete]);
            let rows = known.iter().filter(|_| dice.percent(70)).map(|row| {
                let mut row = row.clone();
                if op == Op::Upsert && dice.percent(60) {
                    let column = dice.pick(&[G, V, V, 4, AT, DUE]);
                    row[column] = self.row(table, now).swap_remove(column);
                }
                row
            });
            Batch { table: table.into(), op, rows: rows.collect() }
        };
        dice.several(1..=4, batch)
    }

    /// Takes the first keys by some order out of their rankings, by deleting them or by giving them other values.
    fn drain(&self, now: CommitTime) -> Option<Batch> {
        let dice = self.dice;
        let table = dice.pick(&["m", "m", "p", "s"]);
        let column = dice.pick(&[V, V, DUE, AT]);
        let number = |row: &Row| row[column].as_ref().and_then(|text| text.parse::<i64>().ok());
        let mut rows = self.written.get(table)?.values().sorted_by_key(|row| (number(row), &row[column])).collect_vec();
        if dice.percent(50) {
            rows.reverse();
        }
        rows.truncate(rows.len() * dice.pick(&[20, 50, 90, 100]) / 100);
        if dice.percent(40) {
            let group = Some(dice.roll(self.schema.groups).to_string());
            rows.retain(|row| row[G] == group);
        }
        let op = if table != "s" && dice.percent(60) { Op::Delete } else { Op::Upsert };
        let changed = |row: &Row| [&row[..G], &self.row(table, now)[G..]].concat();
        let rows = rows.into_iter().map(|row| if op == Op::Delete { row.clone() } else { changed(row) });
        Some(Batch { table: table.into(), op, rows: rows.collect() })
    }

    fn table(&self, name: &str) -> &TableDefinition {
        self.tables.iter().find(|table| table.name == name).expect("there is such a table")
    }

    fn key_number(&self) -> usize {
        let first = self.ticks * self.drifts.0;
        match self.dice.roll(100) {
            roll if roll < self.hot_percent => self.dice.roll(2),
            90.. => self.dice.roll(first + self.keys),
            _ => first + self.dice.roll(self.keys),
        }
    }

    fn row(&self, table: &str, now: CommitTime) -> Row {
        let (dice, schema) = (self.dice, self.schema);
        let unit = schema.unit_ms as i64;
        let number = self.key_number();
        let is_present = || self.table(table).key_width > 0 || !schema.has_null_keys || dice.percent(93);
        // Whole units make ties, and rows that expire at the very time of a tick.
        let offset_us = match dice.roll(20) {
            0..8 => 0,
            8..13 => dice.within(-unit * 300..=0),
            13..16 => dice.within(-10..=1) * unit * 1000 + dice.pick(&[0, 0, 1, -1]),
            16..19 => dice.within(-unit * 11_000..=0),
            _ => dice.within(0..=unit * 4000),
        };
        let due_us = offset_us + dice.pick(&[dice.within(-1..=6) * unit * 1000, dice.within(-unit..=12 * unit) * 1000]);
        let value = dice.roll(schema.values) as i64 + self.ticks as i64 * self.drifts.1;
        let note = match dice.roll(6) {
            0 => format!("a note that is too long for a slot, number {}", dice.roll(50)),
            1 => format!("n{}", dice.roll(50)),
            _ => dice.pick(&["arrived", "sorted", "delivered", ""]).into(),
        };
        // Two keys have each `k` if `j` is part of the key.
        let first = if schema.key.len() > 1 { number / 2 } else { number };
        vec![
            is_present().then(|| (schema.key_text)(first)),
            is_present().then(|| (number % 2).to_string()),
            Some(dice.roll(schema.groups).to_string()),
            dice.percent(93).then(|| value.to_string()),
            dice.percent(93).then_some(note),
            Some(timestamp(now, offset_us)),
            dice.percent(93).then(|| timestamp(now, due_us)),
        ]
    }
}

fn timestamp(now: CommitTime, offset_us: i64) -> String {
    let mut printed = Vec::new();
    text::print_rfc3339(now.0 as i64 * 1000 + offset_us, &mut printed);
    String::from_utf8(printed).expect("a timestamp is ASCII")
}
