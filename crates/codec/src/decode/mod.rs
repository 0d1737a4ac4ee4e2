//! Turns the body of a batch into rows of its table.
//!
//! Invariant: no body makes this panic, or costs more than its [`Quota`]. A fault in one row is reported
//! against that row, and only a fault in the body as a whole is an error. See `journal/gateway-input-cost.md`.

mod arrow;
mod builder;
mod csv;
mod ndjson;
mod notation;
mod objects;
mod quota;

use bytes::Bytes;
use deltaflow_model::{Chunk, Code, Error, Op, Result, Table, ValueRef};

use self::builder::BatchBuilder;
pub use self::notation::{Notation, Notations};
pub use self::objects::Objects;
pub use self::quota::Quota;

pub const MAX_ROWS: usize = 100_000;
/// For a body as it is sent, and again for what its compression and its dictionaries stand for.
pub const MAX_BYTES: usize = 64 << 20;

/// Text of this size usually takes well under a millisecond to decode.
pub const QUICK_TEXT_BYTES: usize = 32 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BatchFormat {
    Ndjson,
    Csv,
    Arrow,
}

#[derive(Debug)]
pub struct Decoded {
    /// The well-formed rows, in the order sent.
    pub rows: Chunk,
    /// The position in the body of each other row, rising, and what is wrong with it.
    pub malformed: Vec<(u32, String)>,
}

impl BatchFormat {
    /// Decodes a batch within the quota for its size.
    pub fn decode(self, body: Bytes, table: &Table, op: Op) -> Result<Decoded> {
        self.decode_within(Quota::for_input(body.len()), body, table, op)
    }

    /// Fails with [`Code::TooLarge`] if the batch would take more than `quota`.
    pub fn decode_within(self, quota: Quota, body: Bytes, table: &Table, op: Op) -> Result<Decoded> {
        let mut builder = BatchBuilder::new(table, op, quota);
        match self {
            Self::Ndjson => ndjson::read(&body, &mut builder)?,
            Self::Csv => csv::read(&body, &mut builder)?,
            Self::Arrow => arrow::read(body, &mut builder)?,
        }
        builder.pay_for_missing_values()?;
        Ok(builder.finish())
    }

    /// The largest body that usually takes well under a millisecond, and so is first tried within [`Quota::QUICK`].
    pub fn quick_bytes(self) -> usize {
        match self {
            Self::Ndjson | Self::Csv => QUICK_TEXT_BYTES,
            Self::Arrow => 256 << 10,
        }
    }
}

/// What a value adds to the size of its row, as a table's `max_row_bytes` counts it.
#[inline]
pub fn variable_bytes(value: ValueRef<'_>) -> usize {
    match value {
        ValueRef::Bytes(bytes) => bytes.len(),
        ValueRef::Word(_) | ValueRef::Null => 0,
    }
}

pub(crate) fn too_large() -> Error {
    let message = format!("a batch may hold at most {MAX_ROWS} rows and {} MiB", MAX_BYTES >> 20);
    Error::new(Code::TooLarge, message).with_hint("Send it as several batches.")
}

#[cfg(test)]
mod tests;
