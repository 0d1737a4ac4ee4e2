//! Turns the body of a batch into rows of its table.
//!
//! Invariant: no body makes this panic, or costs more than its [`Quota`]. A fault in one row is reported
//! against that row, and only a fault in the body as a whole is an error. See `journal/gateway-input-cost.md`.

mod arrow;
mod builder;
mod csv;
mod defaults;
mod exact;
mod limits;
mod names;
mod ndjson;
mod notation;
mod objects;
mod quota;
mod separators;
mod text_rows;

use std::collections::BTreeMap;

use bytes::Bytes;
use deltaflow_model::{Chunk, ColumnBuilder, CommitTime, Op, Result, Table, ValueRef};
use deltaflow_scalar::text::TimeFormat;

use self::builder::BatchBuilder;
pub use self::builder::Decoded;
use self::defaults::Defaults;
pub use self::exact::may_round;
pub use self::limits::{MAX_BYTES, MAX_ROWS};
pub use self::names::folded_name;
pub use self::notation::{DeclaredMember, EventEvidence, Notation, NotationAmbiguity, Notations};
pub use self::objects::Objects;
pub use self::quota::Quota;
pub use self::separators::{CsvSeparators, HEADER_BYTES};
pub use self::text_rows::TextRows;

/// Text of this size usually takes well under a millisecond to decode.
pub const QUICK_TEXT_BYTES: usize = 32 << 10;

/// The most extra columns that are ignored, which bounds the time to match a header. PostgreSQL's tables have at most
/// 1,600.
const MAX_EXTRA_NAMES: usize = 2_000;

/// The format of a batch's body.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BatchFormat {
    /// One JSON object on each line.
    Ndjson,
    /// A JSON array of objects, or objects that follow each other.
    Json,
    /// Comma-separated values, with a header that names the columns.
    Csv,
    /// An Arrow IPC stream.
    Arrow,
}

/// How to read a batch that was not written for its table.
#[derive(Clone, Debug, Default)]
pub struct BatchDialect {
    /// The text that stands for a null in CSV when it is not quoted, as an empty field does.
    pub null: Option<String>,
    /// How CSV parts its fields and writes its fractions.
    pub separators: CsvSeparators,
    /// Whether columns that the table lacks are ignored. Otherwise they are an error.
    pub ignores_extra_columns: bool,
    /// How dates and timestamps are written.
    pub times: TimeFormat,
    /// The text, or null, that a column takes in place of its default, by the name of a field that would fill it.
    pub defaults: BTreeMap<String, Option<String>>,
    /// What `now()` gives in a column's default. Without this it reads the machine's clock.
    pub now: Option<CommitTime>,
}

impl BatchFormat {
    /// Decodes a batch within the quota for its size.
    pub fn decode(self, body: Bytes, table: &Table, op: Op) -> Result<Decoded> {
        self.decode_within(Quota::for_input(body.len()), body, table, op, &BatchDialect::default())
    }

    /// Decodes a batch, and fails with `Code::TooLarge` if that would take more than `quota`.
    pub fn decode_within(
        self,
        quota: Quota,
        body: Bytes,
        table: &Table,
        op: Op,
        dialect: &BatchDialect,
    ) -> Result<Decoded> {
        let mut builder = BatchBuilder::new(table, op, quota);
        builder.times = dialect.times.clone();
        builder.set_defaults(&dialect.defaults)?;
        builder.max_extra_names = if dialect.ignores_extra_columns { MAX_EXTRA_NAMES } else { 0 };
        dialect.now.into_iter().for_each(|now| builder.set_now(now));
        match self {
            Self::Ndjson => ndjson::read(&body, &mut builder)?,
            Self::Json => ndjson::read_document(&body, &mut builder)?,
            Self::Csv => csv::read(&body, dialect, &mut builder)?,
            Self::Arrow => arrow::read(body, &mut builder)?,
        }
        builder.fill_defaults()?;
        builder.charge_for_missing_values()?;
        builder.charge_for_constraints()?;
        Some(builder.finish())
            .filter(|decoded| decoded.malformed.len() <= MAX_ROWS)
            .ok_or_else(limits::too_many_malformed)
    }

    /// The size of the largest body that usually decodes in well under a millisecond, and so is worth trying within
    /// [`Quota::QUICK`] first.
    pub fn quick_bytes(self) -> usize {
        match self {
            Self::Ndjson | Self::Json | Self::Csv => QUICK_TEXT_BYTES,
            Self::Arrow => 256 << 10,
        }
    }
}

/// Gives their defaults to all the `rows`, in each column that has one and is not among those that were `given`.
pub fn with_defaults(table: &Table, given: &[usize], rows: Chunk, now: CommitTime, quota: &mut Quota) -> Result<Chunk> {
    let mut defaults = Defaults::new(Some(now));
    let mut columns = rows.columns().to_vec();
    for &column in table.defaults.keys().filter(|column| !given.contains(column)) {
        let mut values = ColumnBuilder::new(columns[column].layout(), rows.len());
        defaults.for_each(table, column, rows.positions(), |value| {
            let value = value?;
            quota.spend_on_value(variable_bytes(value)).map(|()| values.push(value))
        })?;
        columns[column] = values.finish();
    }
    Ok(rows.with_columns(columns))
}

/// The bytes that a value adds to the size of its row, as a table's `max_row_bytes` counts them.
#[inline]
pub fn variable_bytes(value: ValueRef<'_>) -> usize {
    match value {
        ValueRef::Bytes(bytes) => bytes.len(),
        ValueRef::Word(_) | ValueRef::Null => 0,
    }
}

#[cfg(test)]
mod tests;
