//! Reads rows whose values are in PostgreSQL's text format, as logical replication sends them.

use deltaflow_model::{Op, Result, Table};

use super::builder::{BatchBuilder, Decoded};
use super::exact::ValueFit;
use super::limits::MAX_BYTES;
use super::quota::Quota;

/// Decodes rows of text values, one at a time, into rows of a table. No value is rounded or cut to fit.
pub struct TextRows<'a> {
    builder: BatchBuilder<'a>,
}

impl<'a> TextRows<'a> {
    /// Starts with no rows. `op` says whether they are rows to upsert or keys to delete.
    pub fn new(table: &'a Table, op: Op) -> Self {
        let mut builder = BatchBuilder::new(table, op, Quota::for_input(MAX_BYTES));
        builder.fit = ValueFit::Exact;
        Self { builder }
    }

    /// Adds a row, given the text of each of the table's columns, `None` for a null, or the reason why a value is not
    /// to be had. The texts have `text_bytes` in all. Fails only if the rows have become too large.
    pub fn push<'v>(&mut self, values: impl Iterator<Item = Result<Option<&'v str>>>, text_bytes: usize) -> Result<()> {
        self.builder.quota.begin_record(text_bytes);
        self.builder.open_rows(1)?;
        match values.enumerate().try_for_each(|(column, text)| self.builder.push_text(column, text)) {
            Err(fault) if self.builder.quota.is_out_of_time() => {
                self.builder.quota.begin_record(0);
                self.builder.reject_row(fault)
            }
            outcome => outcome,
        }
    }

    /// Returns the rows. A malformed row's position counts the calls to [`Self::push`].
    pub fn finish(self) -> Decoded {
        self.builder.finish()
    }
}
