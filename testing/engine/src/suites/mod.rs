//! Two well-known suites of tables, rows and queries, which the oracle checks and `rates` times.

mod nexmark;
mod tpch;

use std::fmt::Display;

use deltaflow_model::Op;

pub use self::nexmark::nexmark;
pub use self::tpch::tpch;
use crate::rig::Batch;

/// A standard benchmark's data and queries.
pub struct Suite {
    /// The tables, with their generated rows.
    pub tables: Vec<Table>,
    /// The queries, each of which can be a materialized view.
    pub queries: Vec<Query>,
}

/// One table of a [`Suite`].
pub struct Table {
    /// The name by which the queries refer to the table.
    pub name: &'static str,
    /// As in `CREATE TABLE`.
    pub columns: &'static str,
    /// The primary key is the first so many columns.
    pub key_width: usize,
    /// Each row's values as text, with `None` for null.
    pub rows: Vec<Vec<Option<String>>>,
}

/// One query of a [`Suite`].
pub struct Query {
    /// The query's name in its suite, such as `q1`.
    pub name: String,
    /// The query in DeltaFlow's dialect.
    pub sql: String,
    /// The same query in a form that PostgreSQL accepts.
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
