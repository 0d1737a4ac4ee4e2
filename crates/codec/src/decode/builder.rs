//! The part of decoding that every format shares: matching names to columns, recording malformed rows, and enforcing
//! the table's rules on nulls and on the size of a row.

use std::collections::BTreeMap;
use std::fmt::Display;

use deltaflow_model::{
    Chunk, Code, Column, ColumnBuilder, CommitTime, Error, Field, Layout, Op, Result, Table, Type, Value, ValueRef,
};
use deltaflow_scalar::text::TimeFormat;
use deltaflow_scalar::{Cost, rules};

use super::defaults::Defaults;
use super::exact::ValueFit;
use super::limits::{MAX_ROWS, too_large};
use super::names::ColumnMatcher;
use super::quota::{Cell, Quota};

/// The longest message that is kept for a malformed row. A message may quote a value, and a value may be huge.
const MAX_FAULT_BYTES: usize = 300;
/// JSON's escapes make a value at most this many times as long.
const MAX_JSON_EXPANSION: usize = 6;
/// A string of up to this length is not charged for parsing, since scanning it costs about as much as its cell did.
const SHORT_STRING_BYTES: usize = 32;
/// The estimated time to record one fault, which takes a few allocations and some formatting.
const FAULT_NANOS: usize = 1_000;
/// The estimated time to compare a name with the name of one column.
const COMPARISON_NANOS: usize = 4;

/// The time that is charged for a batch's `CHECK` constraints. One row can take longer than any async thread may be held
/// up, so this is more than [`Quota::QUICK`] has.
const CONSTRAINT_NANOS: usize = 5_000_000;

/// Builds the columns of one batch. Rows are opened first and then filled, by row or by column. A cell that is never
/// filled gets its column's default, or is null.
///
/// For example, with columns `(id, hub)`, `open_rows(2)` followed by pushing `1` and a fault to `id` and `"a"` to `hub`
/// finishes as the row `(1, "a")`, with row 1 listed as malformed.
///
/// A method that returns an error has exceeded the quota or the limits of a batch, unless it says otherwise.
pub(super) struct BatchBuilder<'a> {
    table: &'a Table,
    op: Op,
    rows: usize,
    columns: Vec<ColumnBuilder>,
    pub(super) quota: Quota,
    matcher: ColumnMatcher<'a>,
    /// How many names that fill no column are passed over.
    pub(super) max_extra_names: usize,
    pub(super) times: TimeFormat,
    /// Whether the values that the input gives may be rounded. Defaults always may.
    pub(super) fit: ValueFit,
    /// The bytes that the cells of one row take, apart from their values of variable length.
    cell_bytes_per_row: usize,
    /// The bytes of variable-length values that each row has so far.
    row_bytes: Vec<usize>,
    scratch: Vec<u8>,
    /// The first fault in each row that has one.
    faults: BTreeMap<u32, String>,
    /// This is `None` if the table has no defaults, and for a delete, which names rows that exist.
    defaults: Option<Defaults>,
    /// The defaults that the input brings: each column, its value, and the bytes that the value's numbers expand to.
    given_defaults: Vec<(usize, Result<Value>, usize)>,
}

impl<'a> BatchBuilder<'a> {
    pub(super) fn new(table: &'a Table, op: Op, quota: Quota) -> Self {
        // A cell is a word or a reference to a string, and a flag for null.
        let cell_bytes = |layout| if layout == Layout::Word { 9 } else { 17 };
        Self {
            table,
            op,
            rows: 0,
            columns: empty_columns(table, 0),
            quota,
            matcher: ColumnMatcher::new(table),
            max_extra_names: 0,
            times: TimeFormat::default(),
            fit: ValueFit::Rounded,
            given_defaults: Vec::new(),
            cell_bytes_per_row: table.layouts().into_iter().map(cell_bytes).sum(),
            row_bytes: Vec::new(),
            scratch: Vec::new(),
            faults: BTreeMap::new(),
            defaults: (op == Op::Upsert && !table.defaults.is_empty()).then(|| Defaults::new(None)),
        }
    }

    /// Computes the defaults as of this time, and not by the machine's clock.
    pub(super) fn set_now(&mut self, now: CommitTime) {
        self.defaults.iter_mut().for_each(|defaults| *defaults = Defaults::new(Some(now)));
    }

    /// Charges the quota for looking up `count` names among the columns.
    pub(super) fn charge_for_names(&mut self, count: usize) -> Result<()> {
        self.quota.spend_nanos(count * self.columns.len() * COMPARISON_NANOS)
    }

    /// Returns the column that each of `names` fills, or `None` for a name that is ignored or that a delete does not
    /// need. Fails if a name is repeated or unknown. Where extra columns are ignored, it is enough that one name is
    /// known.
    pub(super) fn match_names(&self, names: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Vec<Option<usize>>> {
        let columns = self.matcher.columns(names, self.max_extra_names)?;
        if !columns.is_empty() && columns.iter().all(Option::is_none) {
            return Err(self.names_no_column());
        }
        Ok(columns.into_iter().map(|column| column.filter(|&column| self.needs(column))).collect())
    }

    pub(super) fn names_no_column(&self) -> Error {
        Error::new(Code::UndefinedColumn, format!("it names no column of \"{}\"", self.table.name))
    }

    /// Has the columns that `texts` names take those values in place of their defaults. One that does not fit
    /// makes malformed only the rows that take it.
    pub(super) fn set_defaults(&mut self, texts: &BTreeMap<String, Option<String>>) -> Result<()> {
        for (column, text) in self.matcher.columns(texts.keys(), 0)?.into_iter().flatten().zip(texts.values()) {
            let value = match text {
                Some(text) => self.parse(column, text)?,
                None => Ok(ValueRef::Null.to_value()),
            };
            let growth_bytes =
                text.as_ref().map_or(0, |text| Cost::of_text(text.as_bytes(), self.ty(column)).growth_bytes);
            self.given_defaults.push((column, value, growth_bytes));
        }
        Ok(())
    }

    pub(super) fn name(&self, column: usize) -> &'a str {
        &self.table.fields[column].name
    }

    pub(super) fn ty(&self, column: usize) -> Type {
        self.table.fields[column].ty
    }

    /// Adds `count` rows, whose cells are filled next. The cells of earlier rows can no longer be filled.
    pub(super) fn open_rows(&mut self, count: usize) -> Result<()> {
        if count > self.quota.max_rows - self.rows {
            return Err(too_large());
        }
        self.quota.spend_on_cells(count * self.cell_bytes_per_row)?;
        if self.rows == 0 {
            // An Arrow stream usually has all its rows in one message, and then no column has to grow.
            self.columns = empty_columns(self.table, count);
        }
        self.fill_defaults()?;
        self.fill_with_nulls();
        self.rows += count;
        self.row_bytes.resize(self.rows, 0);
        Ok(())
    }

    /// Fills the column's next cell.
    #[inline]
    pub(super) fn push(&mut self, column: usize, cell: Cell<'_>) -> Result<()> {
        debug_assert!(self.columns[column].len() < self.rows, "a row must be opened before it is filled");
        let value = match cell {
            Ok(value) => value,
            Err(fault) => return self.push_fault(column, &fault),
        };
        if let ValueRef::Bytes(bytes) = value {
            let row_bytes = &mut self.row_bytes[self.columns[column].len()];
            *row_bytes += bytes.len();
            if *row_bytes > self.table.max_row_bytes {
                return self.push_fault(column, &self.table.row_too_large());
            }
            self.quota.spend_on_value(bytes.len())?;
        }
        self.columns[column].push(value);
        Ok(())
    }

    /// Fills the column's next cell with the value that `text` stands for, or with null if there is no text.
    #[inline]
    pub(super) fn push_text(&mut self, column: usize, text: Result<Option<&str>>) -> Result<()> {
        let text = match text {
            Ok(Some(text)) => text,
            Ok(None) => return self.push(column, Ok(ValueRef::Null)),
            Err(fault) => return self.push_fault(column, &fault),
        };
        let mut scratch = std::mem::take(&mut self.scratch);
        let cell = self.quota.parse_as(&self.times, text, self.ty(column), self.table, &mut scratch)?;
        if self.fit == ValueFit::Rounded {
            self.push(column, cell)?;
        } else {
            let cell = cell.and_then(|value| self.fit.check(text, value, self.ty(column), &self.times).map(|()| value));
            self.push_given(column, cell)?;
        }
        self.scratch = scratch;
        Ok(())
    }

    /// Like [`Self::push`], for a value of the input that may be a time with more decimals than its column keeps.
    pub(super) fn push_given(&mut self, column: usize, cell: Cell<'_>) -> Result<()> {
        let Some(&decimals) = self.table.precisions.get(&column) else { return self.push(column, cell) };
        self.push(column, cell.and_then(|time| self.fit.check_decimals(time, self.ty(column), decimals).map(|()| time)))
    }

    /// Fails if a JSON value is an array that is too long for any row. It must not be split into its elements then,
    /// which would take many times its size.
    pub(super) fn check_json_length(&self, json: &str) -> Result<()> {
        let is_too_long = json.starts_with('[') && json.len() > MAX_JSON_EXPANSION * self.table.max_row_bytes;
        if is_too_long { Err(self.table.row_too_large()) } else { Ok(()) }
    }

    /// Fills a `text` column's next cell. A short string, which is what most batches hold, needs no parsing.
    #[inline]
    pub(super) fn push_string(&mut self, column: usize, text: &str) -> Result<()> {
        debug_assert_eq!(self.ty(column), Type::Text);
        if text.len() <= SHORT_STRING_BYTES && text.bytes().all(|byte| byte != 0) {
            self.push(column, Ok(ValueRef::Bytes(text.as_bytes())))
        } else {
            self.push_text(column, Ok(Some(text)))
        }
    }

    /// Parses a value that several of the column's cells will have.
    pub(super) fn parse(&mut self, column: usize, text: &str) -> Result<Result<Value>> {
        let ty = self.ty(column);
        Ok(self.quota.parse_as(&self.times, text, ty, self.table, &mut self.scratch)?.map(ValueRef::to_value))
    }

    /// Decodes the `count` elements of some arrays that are meant for `column`, within this builder's quota. `fill`
    /// pushes them to the only column of another builder. Returns each element or its fault.
    pub(super) fn decode_elements(
        &mut self,
        column: usize,
        count: usize,
        fill: impl FnOnce(&mut BatchBuilder<'_>) -> Result<()>,
    ) -> Result<(Column, BTreeMap<u32, String>)> {
        let ty = self.ty(column).element().expect("the column holds arrays");
        let field = Field { name: self.name(column).into(), ty, nullable: true };
        let table = Table { max_row_bytes: self.table.max_row_bytes, ..Table::new(self.table.id, "", vec![field]) };
        let mut elements = BatchBuilder::new(&table, Op::Upsert, self.quota);
        elements.quota.spend_on_cells(count * (elements.cell_bytes_per_row + size_of::<usize>()))?;
        elements.times = self.times.clone();
        elements.rows = count;
        elements.row_bytes.resize(count, 0);
        fill(&mut elements)?;
        elements.fill_with_nulls();
        self.quota = elements.quota;
        Ok((elements.columns.remove(0).finish(), elements.faults))
    }

    /// Leaves the column's next cell null, and marks its row as malformed.
    #[cold]
    pub(super) fn push_fault(&mut self, column: usize, fault: &Error) -> Result<()> {
        self.quota.spend_nanos(FAULT_NANOS)?;
        self.reject_cell(column, self.columns[column].len(), fault);
        self.columns[column].push(ValueRef::Null);
        Ok(())
    }

    /// Charges the quota for the faults that [`Self::finish`] will find where the input has left out a `NOT NULL`
    /// column.
    pub(super) fn charge_for_missing_values(&mut self) -> Result<()> {
        let required = (0..self.columns.len()).filter(|&column| self.requires(column));
        let missing = required.map(|column| self.rows - self.columns[column].len()).max();
        self.quota.spend_nanos(missing.unwrap_or(0) * FAULT_NANOS)
    }

    /// Charges the quota for the constraints that [`Self::finish`] will evaluate.
    pub(super) fn charge_for_constraints(&mut self) -> Result<()> {
        let has_checks = self.op == Op::Upsert && !self.table.checks.is_empty();
        self.quota.spend_nanos(if has_checks { CONSTRAINT_NANOS } else { 0 })
    }

    /// Fills the column's next cells with words that are known to be in range.
    pub(super) fn push_words(&mut self, column: usize, words: Vec<i64>) {
        let cells = 0..words.len();
        self.columns[column].extend_from(&words.into(), cells);
    }

    /// Marks the row that was opened last as malformed.
    pub(super) fn reject_row(&mut self, fault: impl Display) -> Result<()> {
        self.reject(self.rows - 1, fault);
        self.quota.spend_nanos(FAULT_NANOS)
    }

    /// Checks `NOT NULL` columns and constraints, and separates the well-formed rows from the malformed ones.
    pub(super) fn finish(mut self) -> Decoded {
        self.fill_with_nulls();
        let columns: Vec<Column> = std::mem::take(&mut self.columns).into_iter().map(ColumnBuilder::finish).collect();
        for (index, column) in columns.iter().enumerate() {
            if let Some(nulls) = column.nulls().filter(|_| self.requires(index)) {
                for row in (0..nulls.len()).filter(|&row| nulls[row]) {
                    self.reject_cell(index, row, &"a value is required, since the column is NOT NULL");
                }
            }
        }
        // A malformed row has kept its position until now, so that all columns stayed aligned.
        let mut rows = self.table.round_times(Chunk::new(columns, vec![1; self.rows]));
        if self.op == Op::Upsert {
            rules::violations(self.table, &rows).for_each(|(row, fault)| self.reject(row as usize, fault));
        }
        if !self.faults.is_empty() {
            rows = rows.filter(|row| !self.faults.contains_key(&(row as u32)));
        }
        Decoded { rows, malformed: self.faults.into_iter().collect() }
    }

    /// Whether the operation needs this column. A delete from a table with a primary key needs only the key, and
    /// takes a version if there is one.
    fn needs(&self, column: usize) -> bool {
        self.op == Op::Upsert || self.table.is_part_of_delete(column)
    }

    /// Whether this column must have a value.
    fn requires(&self, column: usize) -> bool {
        let is_version = self.table.versioning.is_some_and(|versioning| versioning.column == column);
        self.needs(column) && !self.table.fields[column].nullable && !(is_version && self.op == Op::Delete)
    }

    /// Fills the cells that the input has left out so far, in the columns that have defaults.
    pub(super) fn fill_defaults(&mut self) -> Result<()> {
        let table = self.table;
        if !self.given_defaults.is_empty() {
            let given = std::mem::take(&mut self.given_defaults);
            for (column, value, growth_bytes) in &given {
                for _ in self.columns[*column].len()..self.rows {
                    self.quota.spend_on_value(*growth_bytes)?;
                    self.push(*column, value.as_ref().map(Value::as_ref).map_err(Error::clone))?;
                }
            }
            self.given_defaults = given;
        }
        if let Some(mut defaults) = self.defaults.take() {
            let filled = table.defaults.keys().try_for_each(|&column| {
                let omitted = self.columns[column].len() as u32..self.rows as u32;
                defaults.for_each(table, column, omitted, |value| self.push(column, value))
            });
            self.defaults = Some(defaults);
            filled?;
        }
        Ok(())
    }

    fn fill_with_nulls(&mut self) {
        for column in &mut self.columns {
            (column.len()..self.rows).for_each(|_| column.push(ValueRef::Null));
        }
    }

    #[cold]
    fn reject_cell(&mut self, column: usize, row: usize, fault: &dyn Display) {
        let name = self.name(column);
        self.reject(row, format_args!("column \"{name}\": {fault}"));
    }

    fn reject(&mut self, row: usize, fault: impl Display) {
        // Only a part of an import can have more, and it is then refused whole.
        if self.faults.len() <= MAX_ROWS {
            self.faults.entry(row as u32).or_insert_with(|| excerpt(&fault.to_string()).to_owned());
        }
    }
}

/// As much of `text` as a message may quote.
pub(super) fn excerpt(text: &str) -> &str {
    &text[..text.floor_char_boundary(MAX_FAULT_BYTES)]
}

fn empty_columns(table: &Table, capacity: usize) -> Vec<ColumnBuilder> {
    table.fields.iter().map(|field| ColumnBuilder::new(field.ty.layout(), capacity)).collect()
}

/// The result of decoding a batch.
#[derive(Debug)]
pub struct Decoded {
    /// The well-formed rows, in the order sent.
    pub rows: Chunk,
    /// Each malformed row's position in the body, in ascending order, with what is wrong with the row.
    pub malformed: Vec<(u32, String)>,
}
