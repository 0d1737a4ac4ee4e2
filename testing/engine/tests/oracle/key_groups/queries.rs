//! Random queries that join, rank and count the rows of a key.
//!
//! Every relation here has the same [`COLUMNS`], so that any can be built on any other. A script has a few that most of
//! its views read, and so share.

use std::ops::Range;

use deltaflow_tests::dice::Dice;
use itertools::Itertools;

use super::tables::{COLUMNS, Schema};
use crate::generate::Kind;
use crate::script::{Comparison, OracleQuery};

/// True of every row, but slow enough that what follows it lags. PostgreSQL is spared it.
const SLOW: &str = "md5(repeat('slow', 1000 + g)) <> ''";
/// The number of kinds of [`Queries::summary`].
const SUMMARIES: usize = 25;
const ALL: &str = "k, j, g, v, t, at, due";

/// A table's name or a subquery.
#[derive(Clone)]
struct Rows {
    sql: String,
    /// Whether it has about one row for a key. Joins of others multiply rows.
    is_unique: bool,
}

pub(super) struct Queries<'a> {
    dice: &'a Dice,
    schema: &'a Schema,
    /// The key's columns, as a list in SQL.
    key: String,
    /// Tables and what is computed from one of them, key by key.
    members: Vec<Rows>,
    /// Joins of those.
    joins: Vec<Rows>,
    /// The kinds of [summary](Self::summary) that half of the views have, so that they can share their operators.
    favourites: Range<usize>,
}

impl<'a> Queries<'a> {
    pub(super) fn new(dice: &'a Dice, schema: &'a Schema) -> Self {
        let (key, favourites) = (schema.key.join(", "), dice.pick(&[0..SUMMARIES, 8..11, 5..8, 11..16, 11..16]));
        let mut queries = Self { dice, schema, key, members: Vec::new(), joins: Vec::new(), favourites };
        queries.members = vec![table("m"), queries.first_rows(&table("s"), "at DESC")];
        queries.members.extend(dice.several(1..=4, || queries.member()));
        queries.joins = vec![queries.inner_join_of_first_members()];
        queries.joins.extend(dice.several(1..=3, || queries.join()));
        queries
    }

    pub(super) fn view(&self, name: String) -> OracleQuery {
        let dice = self.dice;
        let kind = if dice.percent(50) { dice.among(self.favourites.clone()) } else { None };
        let kind = kind.unwrap_or_else(|| dice.roll(SUMMARIES));
        let rows = match dice.roll(10) {
            _ if matches!(kind, 8..11 | 21..) && dice.percent(60) => table(dice.pick(&["s", "s", "s", "e"])),
            0 => self.member(),
            1 => table(dice.pick(&["s", "s", "e"])),
            2 => dice.pick(&self.members),
            3 | 4 => self.join(),
            _ => dice.pick(&self.joins),
        };
        let conditions = (0..dice.pick(&[0, 0, 1, 1, 2])).map(|_| self.condition("x", 50)).collect_vec();
        let from =
            format!("{} x WHERE {}", rows.sql, conditions.iter().map(String::as_str).chain(["true"]).join(" AND "));
        let (sql, width, comparison) = self.summary(kind, &from);
        query(name, &sql, width, comparison)
    }

    /// A one-off query, which often wants the rows of one `key`.
    pub(super) fn one_off(&self, name: String, key: &str) -> OracleQuery {
        let sql = format!("SELECT {ALL} FROM {} WHERE k = {key}", self.dice.pick(&["s", "s", "e"]));
        if self.dice.percent(40) { query(name, &sql, COLUMNS.len(), Comparison::Rows) } else { self.view(name) }
    }

    /// Reads the rows of some `keys`, or of a range of them.
    pub(super) fn lookup(&self, name: String, keys: &[String]) -> OracleQuery {
        let dice = self.dice;
        let rows = match dice.roll(6) {
            0..4 => table(dice.pick(&["s", "s", "e", "m", "m", "p"])),
            4 => dice.pick(&self.members),
            _ => dice.pick(&self.joins),
        };
        let second =
            if self.schema.key.len() > 1 { dice.pick(&[" AND j = '0'", " AND j IN ('0', '1')", ""]) } else { "" };
        let condition = match dice.roll(10) {
            0 => format!("k BETWEEN {} AND {}", keys[0], keys[keys.len() - 1]),
            1 => format!("k >= {} ORDER BY {ALL} LIMIT 9", keys[0]),
            2 => format!("g = {}", dice.roll(self.schema.groups)),
            _ => format!("k IN ({}){second}", keys.join(", ")),
        };
        query(name, &format!("SELECT {ALL} FROM {} x WHERE {condition}", rows.sql), COLUMNS.len(), Comparison::Rows)
    }

    /// A query whose count overflows once `z` has many copies of a row.
    pub(super) fn overflowing(&self) -> String {
        let joins = (0..7).map(|number| format!("JOIN z z{number} USING ({})", self.key)).join(" ");
        format!("SELECT x.g, count(*) FROM {} x {joins} GROUP BY 1", self.dice.pick(&self.members[..2]).sql)
    }

    /// What a view makes of the rows that it reads `from`, with the number of its columns.
    fn summary(&self, kind: usize, from: &str) -> (String, usize, Comparison) {
        let (dice, key) = (self.dice, &self.key);
        let order = self.order();
        let column = order.split(' ').next().expect("it names a column");
        let limit = dice.pick(&[1, 1, 2, 3, 5, 20]);
        let group = dice.pick(&["g", "g", "g", "g % 2", "t", "j"]);
        let (sql, width) = match kind {
            0 | 1 => (format!("SELECT {ALL} FROM {from}"), 7),
            2 => (format!("SELECT k, {} FROM {from}", dice.pick(&COLUMNS[1..])), 2),
            3 | 4 => (format!("SELECT {group}, count(*), sum(v) FROM {from} GROUP BY 1"), 3),
            5 | 6 => {
                let extreme = dice.pick(&["min(due)", "max(v)", "min(v)", "min(at)", "max(at)", "max(t)"]);
                (format!("SELECT {group}, count(*), {extreme} FROM {from} GROUP BY 1"), 3)
            }
            7 => (format!("SELECT min(v), max(v), min(due) AS due, min(at) AS at FROM {from}"), 4),
            8 | 9 => {
                let period = format!("date_bin({}, at, '2000-01-01')", self.span(3));
                let second = dice.pick(&[period.as_str(), "j", "v > 1"]);
                (format!("SELECT g, {second} AS second, count(DISTINCT k) FROM {from} GROUP BY 1, 2"), 3)
            }
            10 => (format!("SELECT DISTINCT k, j, {} FROM {from}", dice.pick(&["g", "t", "v > 1"])), 3),
            11..14 => {
                let offset = dice.pick(&[0, 0, 0, 2]);
                let bounds = format!("LIMIT {limit} OFFSET {offset}");
                (format!("SELECT k, j, {column} FROM {from} ORDER BY {order}, k, j {bounds}"), 3)
            }
            14 | 15 => {
                let order = format!("ORDER BY {group}, {order}, k");
                (format!("SELECT DISTINCT ON ({group}) {group} AS part, k, {column} FROM {from} {order}"), 3)
            }
            16..19 => {
                // Rows that tie are either all there, or alike in all that is selected.
                let (ranking, selected) = dice.pick(&[("row_number", "0"), ("rank", "k"), ("dense_rank", "k")]);
                let place = format!("{ranking}() OVER (PARTITION BY {group} ORDER BY {order})");
                let ranked = format!("SELECT {group} AS part, k, {column}, {place} AS place FROM {from}");
                let place = dice.pick(&["place", "1 AS place"]);
                (format!("SELECT part, {selected}, {column}, {place} FROM ({ranked}) r WHERE place <= {limit}"), 4)
            }
            19 => {
                let sql = match dice.percent(50) {
                    true => format!("SELECT k, g, v FROM {from} ORDER BY {order} LIMIT {limit}"),
                    false => format!("SELECT DISTINCT ON ({key}) k, g, v FROM {from} ORDER BY {key}, {order}"),
                };
                return (sql, 3, Comparison::Ambiguous);
            }
            20 => {
                let sql = format!("SELECT k, 100 / (v - {}) FROM {from}", dice.roll(self.schema.values));
                return (sql, 2, Comparison::MayFail);
            }
            21 => {
                let window = format!("PARTITION BY {key} ORDER BY at, v, g");
                (format!("SELECT k, v, lag(v) OVER w, lead(g) OVER w FROM {from} WINDOW w AS ({window})"), 4)
            }
            22 => {
                let ranked =
                    format!("SELECT k, {column}, rank() OVER (PARTITION BY {key} ORDER BY {order}) FROM {from}");
                (format!("SELECT * FROM ({ranked}) r WHERE rank <= 2"), 3)
            }
            23 => (format!("SELECT k, g, max(at) FROM {from} GROUP BY {key}, g"), 3),
            _ => {
                let counts = format!("SELECT k, count(*) AS n FROM {from} GROUP BY {key}");
                (format!("{counts} ORDER BY 2 DESC, 1 LIMIT {limit}"), 2)
            }
        };
        (sql, width, Comparison::Rows)
    }

    fn member(&self) -> Rows {
        let (dice, key) = (self.dice, &self.key);
        let stream = table(dice.pick(&["s", "s", "s", "e"]));
        let stream = if dice.percent(30) { self.filtered(&stream) } else { stream };
        let second = if self.schema.key.len() > 1 { "j" } else { "min(j) AS j" };
        let rows = match dice.roll(12) {
            0..3 => table(dice.pick(&["m", "p", "p"])),
            3 | 4 => stream,
            5..7 => self.first_rows(&stream, "at DESC"),
            7 | 8 => self.first_rows(&stream, self.order()),
            9 => {
                let sums = "count(*)::int % 4 AS g, sum(v)::int AS v, 'sum' AS t, max(at) AS at, max(at) AS due";
                Rows {
                    sql: format!("(SELECT k, {second}, {sums} FROM {} x GROUP BY {key})", stream.sql),
                    is_unique: true,
                }
            }
            10 => {
                let extremes = "count(DISTINCT g)::int AS g, max(v) AS v, min(t) AS t, min(at) AS at, min(due) AS due";
                let sql = format!("(SELECT k, {second}, {extremes} FROM {} x GROUP BY {key})", stream.sql);
                Rows { sql, is_unique: true }
            }
            _ => {
                let period = format!("date_bin({}, at, '2000-01-01')", self.span(4));
                let columns = format!("k, j, g, g AS v, 'once' AS t, {period} AS at, {period} AS due");
                Rows { sql: format!("(SELECT DISTINCT {columns} FROM {} x)", stream.sql), is_unique: false }
            }
        };
        if dice.percent(25) { self.filtered(&rows) } else { rows }
    }

    /// The first row of each key by `order`, and then by all the other columns.
    fn first_rows(&self, rows: &Rows, order: &str) -> Rows {
        let (key, rows) = (&self.key, &rows.sql);
        let direction = self.dice.pick(&["", " DESC"]);
        let others = COLUMNS[self.schema.key.len()..].iter().filter(|&&column| order.split(' ').next() != Some(column));
        let order = format!("{order}, {}", others.map(|column| format!("{column}{direction}")).join(", "));
        let sql = match self.dice.percent(75) {
            true => format!("(SELECT DISTINCT ON ({key}) {ALL} FROM {rows} x ORDER BY {key}, {order})"),
            false => {
                let place = format!("row_number() OVER (PARTITION BY {key} ORDER BY {order})");
                format!("(SELECT {ALL} FROM (SELECT {ALL}, {place} AS place FROM {rows} x) x WHERE place = 1)")
            }
        };
        Rows { sql, is_unique: true }
    }

    fn filtered(&self, rows: &Rows) -> Rows {
        let condition = if self.dice.percent(12) { SLOW.into() } else { self.condition("x", 30) };
        Rows { sql: format!("(SELECT {ALL} FROM {} x WHERE {condition})", rows.sql), ..*rows }
    }

    /// The latest row of each key with its row of `m`, and perhaps with what `d` says of that.
    fn inner_join_of_first_members(&self) -> Rows {
        let rows = self.paired(&self.members[0], "JOIN", &self.members[1], "");
        if self.dice.percent(50) { self.with_dimension(&rows) } else { rows }
    }

    fn join(&self) -> Rows {
        let dice = self.dice;
        let member = || if dice.percent(75) { dice.pick(&self.members) } else { self.member() };
        let left = match dice.roll(8) {
            0 | 1 => dice.pick(&self.joins),
            2 => table("s"),
            _ => member(),
        };
        let right = member();
        let further = match dice.roll(10) {
            0 => format!(" AND {}", self.condition("b", 0)),
            1 => dice.pick(&[" AND a.at < b.at", " AND a.g <> b.g", " AND a.g = b.g", " AND a.at <= b.due"]).into(),
            _ => String::new(),
        };
        // Pairs of two streams are kept few, by a narrow band of time.
        let is_many = !left.is_unique && !right.is_unique;
        let band = format!(" AND a.g = 0 AND b.at > a.at AND b.at <= a.at + {}", self.span(1));
        let rows =
            match dice.pick(&["JOIN", "JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "FULL JOIN", "EXISTS", "NOT EXISTS"]) {
                kind if kind.ends_with("JOIN") && is_many => self.paired(&left, "JOIN", &right, &band),
                kind if kind.ends_with("JOIN") => self.paired(&left, kind, &right, &further),
                exists => {
                    let partner = format!("SELECT FROM {} b WHERE {}{further}", right.sql, self.same_key());
                    Rows { sql: format!("(SELECT {ALL} FROM {} a WHERE {exists} ({partner}))", left.sql), ..left }
                }
            };
        match dice.roll(10) {
            0 | 1 => self.with_dimension(&rows),
            2 if !rows.is_unique => self.first_rows(&rows, self.order()),
            _ => rows,
        }
    }

    fn paired(&self, left: &Rows, kind: &str, right: &Rows, further: &str) -> Rows {
        let column = |(position, name): (usize, &&str)| match position < self.schema.key.len() {
            true if kind == "FULL JOIN" => format!("coalesce(a.{name}, b.{name}) AS {name}"),
            true => format!("a.{name}"),
            false => format!("{}.{name}", self.dice.pick(&["a", "b"])),
        };
        let columns = COLUMNS.iter().enumerate().map(column).join(", ");
        let sql =
            format!("(SELECT {columns} FROM {} a {kind} {} b ON {}{further})", left.sql, right.sql, self.same_key());
        Rows { sql, is_unique: left.is_unique && right.is_unique }
    }

    fn with_dimension(&self, rows: &Rows) -> Rows {
        let kind = self.dice.pick(&["JOIN", "JOIN", "LEFT JOIN"]);
        Rows {
            sql: format!("(SELECT k, j, d.r AS g, v, t, at, due FROM {} a {kind} d ON d.g = a.g)", rows.sql),
            ..*rows
        }
    }

    fn same_key(&self) -> String {
        self.schema.key.iter().map(|column| format!("a.{column} = b.{column}")).join(" AND ")
    }

    /// A condition on the rows of `alias`, which compares with `now()` in so many percent of the cases.
    fn condition(&self, alias: &str, timed_percent: usize) -> String {
        let dice = self.dice;
        let brief = format!("interval '{} ms'", self.schema.unit_ms / 4);
        let span = if dice.percent(25) { brief } else { self.span(dice.within(1..=4) as u64) };
        let condition = match (dice.percent(timed_percent), dice.roll(6)) {
            (true, 0 | 1) => "$due < now()".into(),
            (true, 2) => format!("$due > now() AND $due - {span} <= now()"),
            (true, 3) => dice.pick(&[format!("$at + {span} > now()"), format!("$at > now() - {span}")]),
            (true, 4) => format!("$at + {span} < now()"),
            (true, _) => "$due >= now()".into(),
            (false, 0) => "$t <> 'delivered'".into(),
            (false, 1) => format!("$g = {}", dice.roll(2)),
            (false, 2) => format!("$g <> {}", dice.roll(2)),
            (false, 3) => format!("$v {} {}", dice.pick(&["<", ">"]), self.schema.values / 2),
            (false, 4) => "$at < $due".into(),
            (false, _) => "($v IS NULL OR $v % 3 = 0)".to_owned(),
        };
        condition.replace('$', &format!("{alias}."))
    }

    fn order(&self) -> &'static str {
        self.dice.pick(&["v", "v DESC", "v DESC NULLS LAST", "due", "due", "due DESC", "at", "at DESC", "t"])
    }

    fn span(&self, units: u64) -> String {
        format!("interval '{} seconds'", units * self.schema.unit_ms / 1000)
    }
}

fn table(name: &str) -> Rows {
    Rows { sql: name.into(), is_unique: matches!(name, "m" | "p") }
}

fn query(name: String, sql: &str, width: usize, comparison: Comparison) -> OracleQuery {
    OracleQuery {
        name,
        sql: sql.into(),
        in_postgres: sql.replace(SLOW, "true"),
        kinds: vec![Kind::Text; width],
        comparison,
    }
}
