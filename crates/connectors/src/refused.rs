//! Makes the rows of a source's table of refused records.

use deltaflow_log::Write;
use deltaflow_model::{Chunk, Code, CommitTime, Error, Op, Table, Value};

/// The longest key, value or message that is stored. It is Kafka's usual limit on a record, so few are ever truncated.
const MAX_TEXT_BYTES: usize = 1 << 20;

/// A record that a source sets aside, because it cannot become a row.
pub(crate) struct RefusedRecord<'a> {
    /// Where the record came from: a partition and an offset, or an upstream table and an LSN.
    pub origin: [Value; 2],
    pub key: Option<&'a [u8]>,
    pub value: Option<&'a [u8]>,
    pub why: &'a Error,
}

/// Makes the write that adds each refused record, with the reason for its refusal, to `table`.
pub(crate) fn write<'a>(table: &Table, refused: impl Iterator<Item = RefusedRecord<'a>>, now: CommitTime) -> Write {
    let row = |RefusedRecord { origin: [place, position], key, value, why }| {
        let mut row = vec![
            place,
            position,
            text(key),
            text(value),
            why.code.name().into(),
            text(Some(why.message.as_bytes())),
            Value::Word(now.as_event_time().0),
        ];
        // Columns that a user has added to the table are null.
        row.resize(table.fields.len(), Value::Null);
        (row, 1)
    };
    (table.id, Op::Upsert, Chunk::from_rows(&table.layouts(), refused.map(row)))
}

/// Converts bytes to a `text` value. Bytes that are not valid text are given in hexadecimal, as PostgreSQL prints a
/// `bytea`.
fn text(bytes: Option<&[u8]>) -> Value {
    let Some(bytes) = bytes else { return Value::Null };
    match str::from_utf8(bytes) {
        Ok(text) if !text.contains('\0') => text[..text.floor_char_boundary(MAX_TEXT_BYTES)].into(),
        _ => {
            let digits: String = bytes.iter().take(MAX_TEXT_BYTES).map(|byte| format!("{byte:02x}")).collect();
            format!("\\x{digits}").as_str().into()
        }
    }
}

/// The error for a record that is refused as malformed.
pub(crate) fn bad(fault: impl Into<String>) -> Error {
    Error::new(Code::BadRow, fault)
}
