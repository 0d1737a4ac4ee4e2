//! Bounds the time and the memory that decoding may take, in proportion to the bytes that were sent.
//!
//! Invariant: a decoder spends from its quota before it does the work or allocates the memory, so an input that is
//! refused has cost no more than one that is accepted. See `journal/the-cost-of-decoding.md`.

use deltaflow_model::{Code, Error, Result, Table, Type, ValueRef};
use deltaflow_scalar::Cost;
use deltaflow_scalar::text::{LocalTime, TimeFormat};

use super::limits::{MAX_BYTES, MAX_PART_ROWS, MAX_ROWS};

/// Input may expand to this many times its size. With the floor below, that keeps an input of 64 KiB within 100 MB,
/// counting its buffers, its cells, its values and their copies. A body of 512 KiB may expand to a whole batch.
const EXPANSION: usize = 128;
/// The size to which even the smallest input may expand.
const MIN_EXPANDED_BYTES: usize = 8 << 20;
/// The most memory that an input's cells may take. A wide table has many cells even when they are null. The limit is
/// half of a gateway's budget for input.
const MAX_CELL_BYTES: usize = 256 << 20;
/// The estimated time that each byte sent pays for. Dense `jsonb`, the costliest ordinary input, needs a tenth of it.
const NANOS_PER_BYTE: usize = 1_500;
/// The time that even the smallest input may take. It is a tenth of the one second that we promise, since a slow
/// machine or a fuzzer's build is several times slower than the estimate.
const MIN_NANOS: usize = 100_000_000;
/// The most time that any input may take. It is enough for a whole batch of dense `jsonb`.
const MAX_NANOS: usize = 16_000_000_000;
/// The time that one source record gets besides [`NANOS_PER_BYTE`]. It is enough for a few numbers of a thousand
/// digits.
const RECORD_NANOS: usize = 100_000;

/// The memory and the estimated time that decoding one input may still use.
#[derive(Clone, Copy)]
pub struct Quota {
    buffer_bytes: usize,
    cell_bytes: usize,
    value_bytes: usize,
    pub(super) max_rows: usize,
    /// The estimated time that is left, or `None` once it has been exceeded.
    nanos: Option<usize>,
}

/// A decoded value, or the fault that makes its row malformed.
pub(super) type Cell<'a> = Result<ValueRef<'a>>;

impl Quota {
    /// The quota for decoding on an async thread, where the work delays other clients. An ordinary Arrow batch of 256
    /// KiB fits.
    pub const QUICK: Self = Self {
        buffer_bytes: 1 << 20,
        cell_bytes: 1 << 20,
        value_bytes: 1 << 20,
        max_rows: MAX_ROWS,
        nanos: Some(2_000_000),
    };

    /// The quota for an input of this size.
    pub fn for_input(sent_bytes: usize) -> Self {
        let expanded_bytes = sent_bytes.saturating_mul(EXPANSION).max(MIN_EXPANDED_BYTES);
        Self {
            buffer_bytes: expanded_bytes.min(MAX_BYTES),
            cell_bytes: expanded_bytes.min(MAX_CELL_BYTES),
            value_bytes: expanded_bytes.min(MAX_BYTES),
            max_rows: MAX_ROWS,
            nanos: Some(sent_bytes.saturating_mul(NANOS_PER_BYTE).clamp(MIN_NANOS, MAX_NANOS)),
        }
    }

    /// This quota, with as many rows as a part of an import may have.
    pub fn for_import(self) -> Self {
        Self { max_rows: MAX_PART_ROWS, ..self }
    }

    /// This quota with at most `limit_bytes` for each of its buffers, its cells and its values.
    pub fn at_most(self, limit_bytes: usize) -> Self {
        self.with_values_at_most(limit_bytes).with_cells_at_most(limit_bytes)
    }

    /// This quota with at most `limit_bytes` for each of its buffers and its values.
    pub fn with_values_at_most(self, limit_bytes: usize) -> Self {
        Self {
            buffer_bytes: self.buffer_bytes.min(limit_bytes),
            value_bytes: self.value_bytes.min(limit_bytes),
            ..self
        }
    }

    /// This quota with at most `limit_bytes` for its cells.
    pub fn with_cells_at_most(self, limit_bytes: usize) -> Self {
        Self { cell_bytes: self.cell_bytes.min(limit_bytes), ..self }
    }

    /// The most memory that decoding within this quota takes. A column that grows may have twice the room that it uses.
    pub fn peak_bytes(self) -> usize {
        self.buffer_bytes + 2 * (self.cell_bytes + self.value_bytes)
    }

    /// Resets the remaining time to the allowance for one source record, so that each record is judged alone.
    pub(super) fn begin_record(&mut self, sent_bytes: usize) {
        self.nanos = Some((RECORD_NANOS + sent_bytes * NANOS_PER_BYTE).min(MAX_NANOS));
    }

    /// The memory that values of variable length may still take.
    pub(super) fn value_bytes_left(&self) -> usize {
        self.value_bytes
    }

    /// Whether it was time, rather than memory, that ran out.
    pub(super) fn is_out_of_time(&self) -> bool {
        self.nanos.is_none()
    }

    /// Charges estimated time.
    #[inline]
    pub(super) fn spend_nanos(&mut self, nanos: usize) -> Result<()> {
        self.nanos = self.nanos.and_then(|left| left.checked_sub(nanos));
        self.nanos.map(drop).ok_or_else(too_slow)
    }

    /// Charges an Arrow buffer, at its decompressed size.
    pub(super) fn spend_on_buffer(&mut self, bytes: usize) -> Result<()> {
        spend(&mut self.buffer_bytes, bytes)?;
        self.spend_nanos(bytes)
    }

    /// Charges the fixed-size part of some cells.
    #[inline]
    pub fn spend_on_cells(&mut self, bytes: usize) -> Result<()> {
        self.cell_bytes = self.cell_bytes.checked_sub(bytes).ok_or_else(too_many_cells)?;
        self.spend_nanos(bytes / 2)
    }

    /// Charges the memory for a value of variable length.
    #[inline]
    pub fn spend_on_value(&mut self, bytes: usize) -> Result<()> {
        spend(&mut self.value_bytes, bytes)
    }

    /// Charges the time to parse a value, and the memory for the digits that its numbers expand to.
    #[inline]
    pub fn spend_on_parsing(&mut self, cost: Cost) -> Result<()> {
        self.spend_on_value(cost.growth_bytes)?;
        self.spend_nanos(cost.nanos)
    }

    /// Parses a value for a row of `table`. The inner error makes the row malformed, as for a text that is too long for
    /// any row and so is not parsed. The outer error means that the quota is spent.
    #[inline]
    pub fn parse<'a>(
        &mut self,
        times: &LocalTime,
        text: &'a str,
        ty: Type,
        table: &Table,
        scratch: &'a mut Vec<u8>,
    ) -> Result<Cell<'a>> {
        Ok(self.admit(text, ty, table)?.and_then(|()| times.parse(text, ty, scratch)))
    }

    /// Like [`Self::parse`], for text whose `times` need not have the meaning that they have in SQL.
    #[inline]
    pub(super) fn parse_as<'a>(
        &mut self,
        times: &TimeFormat,
        text: &'a str,
        ty: Type,
        table: &Table,
        scratch: &'a mut Vec<u8>,
    ) -> Result<Cell<'a>> {
        Ok(self.admit(text, ty, table)?.and_then(|()| times.parse(text, ty, scratch)))
    }

    /// Charges for parsing `text`, unless it is too long for any row of `table`.
    #[inline]
    fn admit(&mut self, text: &str, ty: Type, table: &Table) -> Result<Result<()>> {
        // A byte of a `bytea` is written as two hexadecimal digits, or as an escape of four characters.
        let is_bytea = ty.element().unwrap_or(ty) == Type::Bytea;
        if text.len() > if is_bytea { 4 * table.max_row_bytes } else { table.max_row_bytes } {
            return Ok(Err(table.row_too_large()));
        }
        self.spend_on_parsing(Cost::of_text(text.as_bytes(), ty)).map(Ok)
    }
}

#[inline]
fn spend(left_bytes: &mut usize, bytes: usize) -> Result<()> {
    *left_bytes = left_bytes.checked_sub(bytes).ok_or_else(expands_too_far)?;
    Ok(())
}

#[cold]
fn expands_too_far() -> Error {
    let least = MIN_EXPANDED_BYTES >> 20;
    let most = MAX_BYTES >> 20;
    Error::new(Code::TooLarge, "the input expands to more than its size allows")
        .with_detail(format!(
            "It may expand to {least} MiB or {EXPANSION} times its size, and at most {most} MiB, or less if --memory is small."
        ))
        .with_hint("Send fewer rows at a time, or send them without compression and dictionaries.")
}

#[cold]
fn too_many_cells() -> Error {
    expands_too_far()
        .with_detail("Each row takes 9 or 17 bytes for every column of its table, even for one that is null.")
        .with_hint("Send fewer rows at a time. They may take a sixteenth of --memory, from 32 MiB to 256 MiB.")
}

#[cold]
fn too_slow() -> Error {
    Error::new(Code::TooLarge, "the input would take longer to decode than its size allows")
        .with_hint("Send fewer rows at a time. Numbers with thousands of digits and deeply nested jsonb cost the most.")
}
