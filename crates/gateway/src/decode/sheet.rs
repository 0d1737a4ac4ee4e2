//! The part of decoding that every format shares: matching names, noting faults, and the table's rules on nulls.

use std::collections::BTreeMap;
use std::fmt::Display;

use deltaflow_model::{Chunk, Code, Column, ColumnBuilder, Error, Op, Result, Table, Type, ValueRef};

use super::{Decoded, MOST_BYTES, MOST_ROWS, too_large};

/// A message may quote a value, and a value may be huge.
const LONGEST_FAULT_BYTES: usize = 300;

/// A table's columns, being filled. Rows are opened first and then filled, by row or by column. A cell that is never
/// filled is null.
pub(super) struct Sheet<'a> {
    table: &'a Table,
    op: Op,
    rows: usize,
    columns: Vec<ColumnBuilder>,
    string_bytes: usize,
    /// The first fault in each row that has one.
    faults: BTreeMap<u32, String>,
}

impl<'a> Sheet<'a> {
    pub(super) fn new(table: &'a Table, op: Op) -> Self {
        Self { table, op, rows: 0, columns: empty_columns(table, 0), string_bytes: 0, faults: BTreeMap::new() }
    }

    /// The column that each of `names` fills. There is none for a name outside the key of a row to delete.
    pub(super) fn match_names(&self, names: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Vec<Option<usize>>> {
        let mut named = vec![false; self.columns.len()];
        let mut find = |name: &str| {
            let column =
                self.table.fields.iter().position(|field| field.name == name).ok_or_else(|| self.unknown(name))?;
            if std::mem::replace(&mut named[column], true) {
                return Err(Error::new(Code::DuplicateColumn, format!("column \"{name}\" is given more than once")));
            }
            Ok(self.needs(column).then_some(column))
        };
        names.into_iter().map(|name| find(name.as_ref())).collect()
    }

    pub(super) fn name(&self, column: usize) -> &'a str {
        &self.table.fields[column].name
    }

    pub(super) fn ty(&self, column: usize) -> Type {
        self.table.fields[column].ty
    }

    pub(super) fn open_rows(&mut self, count: usize) -> Result<()> {
        if count > MOST_ROWS - self.rows {
            return Err(too_large());
        }
        if self.rows == 0 {
            // An Arrow stream usually has all its rows in one message, and then no column has to grow.
            self.columns = empty_columns(self.table, count);
        }
        self.fill_with_nulls();
        self.rows += count;
        Ok(())
    }

    /// Fills the column's next cell.
    #[inline]
    pub(super) fn push(&mut self, column: usize, cell: Result<ValueRef<'_>>) -> Result<()> {
        let value = cell.unwrap_or_else(|fault| {
            self.spoil_cell(column, self.columns[column].len(), &fault);
            ValueRef::Null
        });
        if let ValueRef::Bytes(bytes) = value {
            self.string_bytes += bytes.len();
            if self.string_bytes > MOST_BYTES {
                return Err(too_large());
            }
        }
        self.columns[column].push(value);
        Ok(())
    }

    /// Fills the column's next cells with words that are known to be in range.
    pub(super) fn push_words(&mut self, column: usize, words: Vec<i64>) {
        let cells = 0..words.len();
        self.columns[column].extend_from(&words.into(), cells);
    }

    /// Notes a fault in the row that was opened last.
    pub(super) fn spoil_row(&mut self, fault: impl Display) {
        self.spoil(self.rows - 1, fault);
    }

    pub(super) fn finish(mut self) -> Decoded {
        self.fill_with_nulls();
        let columns: Vec<Column> = std::mem::take(&mut self.columns).into_iter().map(ColumnBuilder::finish).collect();
        for (index, column) in columns.iter().enumerate() {
            if let Some(nulls) = column.nulls().filter(|_| self.needs(index) && !self.table.fields[index].nullable) {
                for row in (0..nulls.len()).filter(|&row| nulls[row]) {
                    self.spoil_cell(index, row, &"a value is required, since the column is NOT NULL");
                }
            }
        }
        let mut rows = Chunk::new(columns, vec![1; self.rows]);
        if !self.faults.is_empty() {
            rows = rows.filter(|row| !self.faults.contains_key(&(row as u32)));
        }
        Decoded { rows, malformed: self.faults.into_iter().collect() }
    }

    fn needs(&self, column: usize) -> bool {
        self.op == Op::Upsert || self.table.key.is_empty() || self.table.key.contains(&column)
    }

    fn fill_with_nulls(&mut self) {
        for column in &mut self.columns {
            (column.len()..self.rows).for_each(|_| column.push(ValueRef::Null));
        }
    }

    #[cold]
    fn spoil_cell(&mut self, column: usize, row: usize, fault: &dyn Display) {
        let name = self.name(column);
        self.spoil(row, format_args!("column \"{name}\": {fault}"));
    }

    fn spoil(&mut self, row: usize, fault: impl Display) {
        self.faults.entry(row as u32).or_insert_with(|| {
            let fault = fault.to_string();
            fault[..fault.floor_char_boundary(LONGEST_FAULT_BYTES)].to_owned()
        });
    }

    fn unknown(&self, name: &str) -> Error {
        let names: Vec<&str> = self.table.fields.iter().map(|field| field.name.as_str()).collect();
        Error::new(Code::UndefinedColumn, format!("table \"{}\" has no column \"{name}\"", self.table.name))
            .with_hint(format!("Its columns are {}.", names.join(", ")))
    }
}

fn empty_columns(table: &Table, capacity: usize) -> Vec<ColumnBuilder> {
    table.fields.iter().map(|field| ColumnBuilder::new(field.ty.layout(), capacity)).collect()
}
