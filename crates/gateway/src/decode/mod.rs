//! Turns the body of a batch into rows of its table.
//!
//! Invariant: no body makes this panic, or hold much more memory than [`MOST_BYTES`]. A fault in one row is reported
//! against that row, and only a fault in the body as a whole is an error. See `journal/gateway-input-cost.md`.

mod arrow;
mod csv;
mod ndjson;
mod notation;
mod objects;
mod sheet;

use bytes::Bytes;
use deltaflow_model::{Chunk, Code, Error, Op, Result, Table};

pub(crate) use self::notation::{Notation, Notations};
pub(crate) use self::objects::Objects;
use self::sheet::Sheet;

pub(crate) const MOST_ROWS: usize = 100_000;
/// For a body as it is sent, and again for what its compression and its dictionaries stand for.
pub(crate) const MOST_BYTES: usize = 64 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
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

impl Format {
    pub fn decode(self, body: Bytes, table: &Table, op: Op) -> Result<Decoded> {
        let mut sheet = Sheet::new(table, op);
        match self {
            Self::Ndjson => ndjson::read(&body, &mut sheet)?,
            Self::Csv => csv::read(&body, &mut sheet)?,
            Self::Arrow => arrow::read(body, &mut sheet)?,
        }
        Ok(sheet.finish())
    }

    /// The largest body that takes well under a millisecond, and so isn't worth handing to another thread.
    pub(crate) fn quick_bytes(self) -> usize {
        match self {
            Self::Ndjson | Self::Csv => 32 << 10,
            Self::Arrow => 256 << 10,
        }
    }
}

pub(crate) fn too_large() -> Error {
    let message = format!("a batch may hold at most {MOST_ROWS} rows and {} MiB", MOST_BYTES >> 20);
    Error::new(Code::TooLarge, message).with_hint("Send it as several batches.")
}

#[cfg(test)]
mod tests;
