//! Two well-known suites of tables, rows and queries, which the oracle checks and `rates` times.

mod nexmark;
mod tpch;

use std::fmt::Display;

use deltaflow_model::Op;

pub use self::nexmark::nexmark;
pub use self::tpch::tpch;
use crate::rig::Batch;

pub struct Suite {
    pub tables: Vec<Table>,
    pub queries: Vec<Query>,
}

pub struct Table {
    pub name: &'static str,
    /// As in `CREATE TABLE`.
    pub columns: &'static str,
    /// The primary key is the first so many columns.
    pub key_width: usize,
    pub rows: Vec<Vec<Option<String>>>,
}

pub struct Query {
    pub name: String,
    pub sql: String,
    pub in_postgres: String,
}

impl Table {
    /// Each of the `lines` is a row, with `|` after each value.
    fn new(
        name: &'static str,
        columns: &'static str,
        key_width: usize,
        lines: impl IntoIterator<Item: Display>,
    ) -> Self {
        let row = |line: String| line.split_terminator('|').map(|value| Some(value.into())).collect();
        Self { name, columns, key_width, rows: lines.into_iter().map(|line| row(line.to_string())).collect() }
    }

    /// The rows at these `positions`.
    pub fn batch(&self, op: Op, positions: impl Iterator<Item = usize>) -> Batch {
        Batch { table: self.name.into(), op, rows: positions.map(|position| self.rows[position].clone()).collect() }
    }
}
